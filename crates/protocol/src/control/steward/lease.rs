//! When a coflow's lease runs out. It counts only time in which its steward could have heard the
//! owner, so a pause of the steward, or of every host, lapses nothing.

use crate::Nanos;

/// The steward looks at a lease this many times in its length. If a look is late by one such step,
/// the steward was paused, and the lease starts afresh.
const STEPS: u64 = 8;

#[derive(Default)]
pub struct Lease {
    began: Nanos,
    looked_at: Nanos,
}

impl Lease {
    /// Starts it afresh, unless it already starts later.
    pub fn renew(&mut self, from: Nanos) {
        self.began = self.began.max(from);
        self.looked_at = self.looked_at.max(from);
    }

    /// `connected` says whether the steward hears a quorum, without which calls may not find it.
    pub fn has_lapsed(&mut self, now: Nanos, length: Nanos, connected: impl Fn() -> bool) -> bool {
        if now < self.next_look(length) {
            return false;
        } else if now > self.next_look(length) + length / STEPS || !connected() {
            self.began = now;
        }
        self.looked_at = now;
        self.began + length <= now
    }

    pub fn next_look(&self, length: Nanos) -> Nanos {
        (self.began + length).min(self.looked_at + length / STEPS)
    }
}
