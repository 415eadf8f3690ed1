//! Whether a term is asking the right keepers.
//!
//! The register may be kept under a host list that a keeper with a gap has never heard of. So such a
//! keeper's promise counts only if it was asked for after one without a gap had named its lists.

use crate::HostId;
use crate::control::context::Context;
use crate::control::message::Promise;
use crate::sparse::Sparse;

pub enum Placing {
    /// Only these have promised, each with a gap.
    Unknown(Sparse<Vec<HostId>>),
    /// No keeper that has promised has a gap.
    Known,
    /// Any promise counts from this poll on.
    Since(u32),
}

pub enum Standing {
    Counts,
    Void,
    /// The keepers must be asked again, in the next poll.
    News,
}

impl Placing {
    pub fn new() -> Self {
        Self::Unknown(Sparse::default())
    }

    pub fn on_promise(
        &mut self,
        cx: &Context,
        from: HostId,
        promise: &Promise,
        poll: u32,
    ) -> Standing {
        match (&mut *self, promise.placed) {
            (Self::Unknown(gapped), true) if gapped.is_empty() => *self = Self::Known,
            (Self::Known | Self::Since(_), true) => {}
            (Self::Since(since), false) if promise.poll < *since => return Standing::Void,
            (Self::Since(_), false) => {}
            (Self::Unknown(gapped), false) => {
                if !gapped.contains(&from) {
                    gapped.edit(|all| all.push(from));
                }
                // Where every host has promised, there is no other that could keep it.
                if !(cx.placement().current().iter()).all(|host| gapped.contains(host)) {
                    return Standing::Void;
                }
                return self.ask_again(poll);
            }
            (Self::Unknown(_), true) | (Self::Known, false) => return self.ask_again(poll),
        }
        Standing::Counts
    }

    fn ask_again(&mut self, poll: u32) -> Standing {
        *self = Self::Since(poll + 1);
        Standing::News
    }
}
