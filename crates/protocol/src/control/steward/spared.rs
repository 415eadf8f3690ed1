//! A step that needs only a quorum is at first asked of no more keepers than that, which spares the
//! others a wake-up and a sync. To them a request is only late or lost, so the register needs no rule for it.
//!
//! `journal/cost-of-a-stage.md` has the measurements.

use smallvec::SmallVec;

use crate::control::context::Context;
use crate::{HostId, Nanos};

/// The keepers that have yet to be sent a term's latest request.
pub struct Spared {
    pub keepers: SmallVec<[HostId; 2]>,
    /// They are asked then, or as soon as all the others have answered in vain.
    pub until: Nanos,
    awaited: SmallVec<[HostId; 6]>,
}

impl Spared {
    /// `None` if there is no keeper to spare. Those for which `hears_anyway` holds are asked first.
    pub fn choose(
        cx: &Context,
        keepers: impl Iterator<Item = HostId>,
        is_quorum: impl Fn(&[HostId]) -> bool,
        hears_anyway: impl Fn(HostId) -> bool,
    ) -> Option<Box<Self>> {
        let pace = cx.link().pace();
        let is_late = |host| cx.link().stall(cx.now(), host) > pace.timeout();
        let mut awaited = SmallVec::<[HostId; 6]>::from_iter(keepers);
        awaited.sort_by_key(|&host| (host != cx.host(), is_late(host), !hears_anyway(host)));
        let quorum = (1..awaited.len()).find(|&count| is_quorum(&awaited[..count]))?;
        Some(Box::new(Self {
            keepers: awaited.drain(quorum..).collect(),
            until: cx.now() + pace.ack_delay(),
            awaited,
        }))
    }

    /// Returns whether all that were asked have now answered.
    pub fn on_answer(&mut self, from: HostId) -> bool {
        self.awaited.retain(|host| *host != from);
        self.awaited.is_empty()
    }
}
