//! Settles which of two handshakes goes on when hosts greet each other at once, as all do in a wide stage.
//!
//! The host with the lower number *leads*: it passes over the other's `Hello`, before any work on the curve.
//! **It does so only for a while after its own greeting,** which may have no way to arrive.

use tagflow_protocol::{MILLISECOND, Nanos};

use super::handshake::Message;

const LEAD: Nanos = 250 * MILLISECOND;

/// What a host that leads does with a `Hello`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    Answer,
    /// Its own may have come before the peer was there.
    GreetAgain,
    /// Its own has been answered, and the peer has yet to see the new keys in use.
    Confirm,
}

/// The last `Hello` that was passed over, and until when its repeats are too.
#[derive(Default)]
pub(super) struct Crossing(Option<(Message, Nanos)>);

impl Crossing {
    /// `greeted_at` is when this host began a handshake that has not ended.
    pub fn reply(&mut self, now: Nanos, greeted_at: Option<Nanos>, hello: &Message) -> Reply {
        self.0.take_if(|(_, until)| *until <= now);
        match greeted_at.map(|at| at + LEAD) {
            Some(until) if now < until => {
                self.0 = Some((hello.clone(), until));
                Reply::GreetAgain
            }
            None if self.0.as_ref().is_some_and(|it| it.0 == *hello) => Reply::Confirm,
            _ => Reply::Answer,
        }
    }
}
