//! The sums of late sources that the log may lack. No date vouches for such a source, and its producer may write
//! again after `ready`. So that call has them noted as those of later openings are, and waits for the answer.

use super::{Phase, Sources};
use crate::{FlowId, Nanos};

impl Sources {
    /// For a source that may just have got its sum.
    pub(super) fn note_unlogged(&mut self, first: FlowId) {
        let source = &self.own.sources[&first];
        if let Some(sum) = source.fingerprint.and_then(|it| it.content)
            && source.late
            && !source.declares_crc()
            && self.phase == Phase::Undecided
        {
            self.own.unlogged.edit(|all| all.insert(first, (sum, None)));
        }
    }

    /// Whether a late source that was named `by` then has no sum, and is in an opening that the driver's wait for a
    /// `ready` does not cover: one during its call, whose digests may not count, or a second one.
    fn has_unsettled(&self, by: Nanos) -> bool {
        let own = &*self.own;
        let checking = own.checking.iter().map(|it| &own.sources[&it.1]);
        let reopening = own.sources.values().take_while(|_| own.reopening > 0);
        (checking.filter(|it| it.call.is_some()))
            .chain(reopening.filter(|it| it.fingerprint.is_some()))
            .filter(|it| it.late && it.named_at <= by && it.is_opening())
            .any(|it| it.content().is_none() && !it.declares_crc())
    }

    /// Asks for all to be logged. Returns whether those are that had been asked for `by` then.
    pub fn log_sums(&mut self, now: Nanos, by: Nanos) -> bool {
        let mut are_logged = !self.has_unsettled(by);
        if let Some(own) = self.own.made() {
            own.unlogged.edit(|all| {
                for (&first, (sum, asked_at)) in all {
                    if asked_at.is_none() {
                        // So the steward sees that it is no second version.
                        (self.untold.firsts).edit(|all| own.sources[&first].list_narrow_sums(all));
                        self.untold.reopened.edit(|all| all.push((first, *sum)));
                    }
                    are_logged &= *asked_at.get_or_insert(now) > by;
                }
            });
        }
        are_logged
    }

    pub(super) fn forget_unlogged(&mut self, first: FlowId) {
        if let Some(own) = self.own.made() {
            own.unlogged.edit(|all| all.remove(&first));
        }
    }
}
