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
/// The first pauses between rounds make up for lost greetings. A host that has answered none of those is dead or cut off,
/// so all later pauses are the longest. Each is cut by up to a quarter, at random.
const FIRST_PAUSES: [Nanos; 4] = [SECOND, 2 * SECOND, 4 * SECOND, 8 * SECOND];
pub(super) const LONGEST_PAUSE: Nanos = 300 * SECOND;

/// A host that starts greets those that run, so later rounds only make up for losses and for age.
#[derive(Default)]
pub(super) struct Rounds {
    due: Option<Nanos>,
    pauses: usize,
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
                let pause = *FIRST_PAUSES.get(self.pauses).unwrap_or(&LONGEST_PAUSE);
                (self.passed, self.pauses) = (0, self.pauses + 1);
                pause - random() % (pause / 4)
            }
        };
        self.due = Some(now + wait);
        next
    }
}
