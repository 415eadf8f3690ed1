//! Makes sessions before they are needed. A handshake costs several times what a small flow does, and a wide stage
//! would need thousands at once on each receiver.
//!
//! So each host goes round its [companions](Chain::companions_of), and greets those that lack fresh keys. Nothing depends on that.
//!
//! `journal/cold-sessions.md` has the measurements behind its numbers.

use tagflow_protocol::control::membership::Chain;
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use crate::random::random;

/// The time between two greetings from one host, and to one host if all begin at once.
const FROM_ONE: Nanos = 20 * MILLISECOND;
const TO_ONE: Nanos = MILLISECOND;
/// The pause between rounds doubles from the first to the longest. Each is cut by up to half, at random.
const FIRST_PAUSE: Nanos = SECOND;
pub(super) const LONGEST_PAUSE: Nanos = 300 * SECOND;

/// A host that starts greets those that run, so later rounds only make up for losses and for age.
#[derive(Default)]
pub(super) struct Rounds {
    due: Option<Nanos>,
    pause: Nanos,
    /// How many companions this round has passed.
    passed: usize,
}

impl Rounds {
    pub fn deadline(&self) -> Option<Nanos> {
        self.due
    }

    /// The companion to greet now.
    pub fn poll(
        &mut self,
        now: Nanos,
        (chain, host): (&Chain, HostId),
        lacks_keys: impl Fn(HostId) -> bool,
    ) -> Option<HostId> {
        if self.due.is_some_and(|due| now < due) {
            return None;
        }
        let all = chain.companions_of(host);
        // Each host begins at another place.
        let ring = (self.passed..all.len()).map(|nth| all[(host as usize + nth) % all.len()]);
        let mut ring = ring.inspect(|_| self.passed += 1);
        let next = self
            .due
            .and_then(|_| ring.find(|&it| it != host && lacks_keys(it)));
        let wait = match next {
            Some(_) => FROM_ONE.max(TO_ONE * (chain.active().len() / all.len()) as u64),
            None => {
                (self.passed, self.pause) = (0, (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE));
                self.pause - random() % (self.pause / 2)
            }
        };
        self.due = Some(now + wait);
        next
    }
}
