//! Tells a host that has moved from a second machine with its key. Both could vote as one host.
//!
//! **A host gets a session at another address only once the chain's address has stopped answering.** Each
//! `Hello` from the new address causes one to the old, so this needs no timer.

use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

/// The old address must leave so many handshakes unanswered, over so long a time.
const FEWEST_TRIES: u32 = 3;
const PATIENCE: Nanos = 500 * MILLISECOND;
/// A contest starts afresh after this long with no claim.
const MEMORY: Nanos = 60 * SECOND;

#[derive(Clone, Copy, Default)]
pub struct Contest {
    since: Nanos,
    last: Nanos,
    tries: u32,
    is_defended: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ruling {
    Open,
    Moved,
    Twin,
}

impl Contest {
    /// A `Hello` has named another address.
    pub fn claim(&mut self, now: Nanos) -> Ruling {
        let is_fresh = self.tries == 0 || now > self.last + MEMORY;
        let is_defended = std::mem::take(&mut self.is_defended) && !is_fresh;
        if is_fresh || is_defended {
            (self.since, self.tries) = (now, 0);
        }
        (self.last, self.tries) = (now, self.tries.saturating_add(1));
        if is_defended {
            Ruling::Twin
        } else if self.tries > FEWEST_TRIES && now >= self.since + PATIENCE {
            Ruling::Moved
        } else {
            Ruling::Open
        }
    }

    /// The chain's address has answered.
    pub fn defend(&mut self) {
        self.is_defended = true;
    }
}
