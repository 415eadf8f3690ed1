//! A host that has been paused blames no peer for that time.
//!
//! The threads that carry its datagrams may have been paused with it, so its sockets can be empty when it wakes.

use super::config::LATE;
use crate::Nanos;

/// A timer that is later than this shows a pause.
const PAUSE: Nanos = 2 * LATE;

#[derive(Default)]
pub(super) struct Thaw {
    /// When the pause began, at the latest.
    since: Nanos,
    /// Until when the answers that it has missed may be on their way.
    until: Nanos,
}

impl Thaw {
    /// The timer for an answer that was `due` has run. It is put off only once, however late it is next.
    pub fn wake(&mut self, now: Nanos, due: Nanos, round_trip: Nanos) {
        if self.until < due && due + PAUSE < now {
            (self.since, self.until) = (due - 1, now + PAUSE + round_trip);
        }
    }

    /// When to look whether an answer that is `due` has come.
    pub fn put_off(&self, due: Nanos) -> Nanos {
        due.max(self.until)
    }

    /// The time by which answers are judged.
    pub fn clock(&self, now: Nanos) -> Nanos {
        if now < self.until { self.since } else { now }
    }
}
