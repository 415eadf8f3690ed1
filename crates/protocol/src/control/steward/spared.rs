//! A term that may soon be over speaks only to a quorum of its keepers, which spares the others every wake-up and
//! sync. To them its requests are only late or lost, so the register needs no rule for it.
//!
//! **They are asked as soon as the quorum is late or does not suffice, and otherwise when the term has lasted.** From
//! then on it asks all, and the quickest decide. `journal/cost-of-a-stage.md` has the measurements.

use smallvec::SmallVec;

use crate::control::context::Context;
use crate::{HostId, Nanos};

type Hosts = SmallVec<[HostId; 6]>;

/// The keepers that have yet to be sent a term's latest requests.
pub struct Spared {
    pub keepers: Hosts,
    /// They are asked then, even if the term waits for nothing.
    pub until: Nanos,
    /// How much of the log they were sent, unless they have not even been asked for promises.
    pub sent: Option<u32>,
    asked: Hosts,
    /// Those of the others that have yet to answer the latest request.
    awaited: Hosts,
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
        let mut asked = Hosts::from_iter(keepers);
        asked.sort_by_key(|&host| (host != cx.host(), is_late(host), !hears_anyway(host)));
        let quorum = (1..asked.len()).find(|&count| is_quorum(&asked[..count]))?;
        Some(Box::new(Self {
            keepers: asked.drain(quorum..).collect(),
            until: cx.now() + cx.link().patience() / 2,
            sent: None,
            awaited: asked.clone(),
            asked,
        }))
    }

    pub fn on_request(&mut self) {
        self.awaited.clone_from(&self.asked);
    }

    /// Returns whether all that were asked have now answered.
    pub fn on_answer(&mut self, from: HostId) -> bool {
        self.awaited.retain(|host| *host != from);
        self.awaited.is_empty()
    }
}
