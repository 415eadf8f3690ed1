//! Whether a keeper's latest votes may be in a journal that is not at hand, and when its mates have made up for that.
//!
//! A quorum of such keepers wait for an operator after a power cut. So **one that has caught up stops awaiting the
//! journal,** or single losses would add up to that over the months.

use super::Keeper;
use crate::control::context::Context;

impl Context {
    /// The missing disk, unless an earlier boot has made up for its votes.
    pub fn disk_with_votes(&self) -> Option<&String> {
        (self.missing_disk.as_ref()).filter(|_| !self.disks.are_excused)
    }

    pub fn lacks_votes(&self) -> bool {
        self.disk_with_votes().is_some() || self.moved_journal.is_some()
    }
}

impl Keeper {
    /// Whether it has synced all that it can have voted on before this boot, with a mate's word in every group.
    pub fn is_vouched_for(&self, cx: &Context) -> bool {
        let has_recalled = |group| {
            (self.office(group))
                .is_some_and(|it| it.recall.is_whole() && it.voters().hosts.len() > 1)
        };
        let is_current =
            cx.lag.has_heard_root && cx.is_confirmed() && !cx.is_copy && !cx.is_behind();
        is_current && self.groups().all(has_recalled) && self.repairs(cx) == 0
    }
}
