//! One end's names for its flows.

use super::wire::{FIELD_MASK, Handle, Tail};

/// Counts up from a random start, so that a datagram for an earlier flow or boot finds nothing.
pub(super) struct Handles {
    last: Handle,
    /// How many of the latest may still be in use.
    recent: u64,
}

impl Handles {
    pub fn new(rng: &mut fastrand::Rng) -> Self {
        Self {
            last: rng.u64(..FIELD_MASK),
            recent: 0,
        }
    }

    pub fn issue(&mut self) -> Handle {
        self.skip(1);
        self.last
    }

    pub fn skip(&mut self, count: u64) {
        self.last = (self.last + count) & FIELD_MASK;
        self.recent += count;
    }

    /// None is in use any more.
    pub fn retire_all(&mut self) {
        self.recent = 0;
    }

    /// Those that may be in use and have this tail, latest first. There is seldom more than one.
    pub fn ending_in(&self, tail: Tail) -> impl Iterator<Item = Handle> + use<> {
        tail.among(self.last, self.recent)
    }
}
