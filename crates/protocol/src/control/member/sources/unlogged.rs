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

    /// Asks for all to be logged. Returns whether those are that had been asked for `by` then.
    pub fn log_sums(&mut self, now: Nanos, by: Nanos) -> bool {
        let mut are_logged = true;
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
