//! Where a decided coflow's time went. Only the steward that decided it knows, and no keeper stores it.

use super::{Code, Holdup, Moved};
use crate::{CoflowId, HostId, Ticket};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    pub id: CoflowId,
    pub ticket: Ticket,
    pub tenant: String,
    pub label: String,
    pub failure: Option<Code>,
    /// Those that were saved.
    pub bytes: u64,
    pub duration_micros: u64,
    /// How long its busiest link needs for it, if it is complete.
    pub alone_micros: Option<u64>,
    /// How long it took batches, if it was seen to.
    pub open_micros: Option<u64>,
    /// Another steward had it first, and took what that one knew with it.
    pub was_taken_over: bool,
    /// For each kind of cause, those of the one host that it held up for longest. The longest is first.
    pub delays: Vec<Delay>,
    /// The first few members that restarted, or whose messages were lost.
    pub restarted: Vec<HostId>,
    /// The first few.
    pub moved: Vec<Moved>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delay {
    pub host: HostId,
    pub cause: Hindrance,
    pub ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// [`Holdup::NoAnswer`] is a host's own word that it did not run.
    Holdup(Holdup),
    /// See [`Trouble::Slow`](super::Trouble::Slow).
    Slow,
}

/// For how many milliseconds one member has had each holdup.
pub type Waits = Vec<(Holdup, u32)>;

impl Holdup {
    /// Stands for the coflows that there was no room to name.
    pub const BEHIND_OTHERS: Self = Self::Behind(CoflowId([0; 16]));
}

impl Explanation {
    /// A member first looks at what holds it up after this long, so a shorter coflow has no delays.
    pub const FIRST_LOOK_MS: u64 = 100;

    /// The time that nothing accounts for. Delays can overlap, so there may be more.
    pub fn unknown_micros(&self) -> u64 {
        let delayed: u64 = self.delays.iter().map(|it| u64::from(it.ms) * 1_000).sum();
        let known = delayed.saturating_add(self.alone_micros.unwrap_or(0));
        (self.duration_micros).saturating_sub(known.max(self.open_micros.unwrap_or(0)))
    }
}
