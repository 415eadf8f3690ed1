//! What a term's keepers say of state that they have lost, and what follows if those are a quorum.
//!
//! Together they may have chosen what no other keeper has. So **an ID with no record may have been used, and a
//! record with no settled verdict may have another.**

use smallvec::SmallVec;

use crate::control::context::Context;
use crate::control::keeper;
use crate::control::message::Promise;
use crate::control::record::{LastLoss, Record};
use crate::control::register::Proposer;
use crate::{CoflowId, HostId};

type Hosts = SmallVec<[HostId; 6]>;

#[derive(Default)]
pub struct Losses {
    /// The keepers that have lost state, and have yet to catch up on this register.
    forgetful: Hosts,
    /// Those that have run since the ID was issued, and so would have any record that they had voted for.
    told_of_issue: Hosts,
    /// The boots that have told of a loss in their promises.
    counted: Vec<(HostId, u32)>,
    /// The latest date of a lost quorum, by the word of a keeper that has no record.
    lost_ms: Option<u64>,
    /// The ID may be from before that loss by the steward's own clock.
    is_barred_here: bool,
    /// The last loss that any keeper has named.
    pub last: Option<LastLoss>,
}

impl Losses {
    pub fn is_shown_by(promise: &Promise) -> bool {
        promise.has_lost_state.is_some()
            || promise.is_issued.is_some()
            || promise.lost_ms.is_some()
            || promise.last_loss.is_some()
    }

    pub fn on_promise(&mut self, cx: &Context, id: CoflowId, from: HostId, promise: &Promise) {
        let age_ms = promise.loss_age_ms.filter(|_| promise.is_issued.is_none());
        self.is_barred_here |= age_ms.is_some_and(|ms| keeper::may_predate_loss(cx, id, ms));
        if promise.has_lost_state.is_some() {
            self.set_forgetful(from, true);
        }
        self.counted.retain(|it| it.0 != from);
        self.counted.extend(promise.boot.map(|boot| (from, boot)));
        self.told_of_issue.retain(|it| *it != from);
        (self.told_of_issue).extend(promise.is_issued.map(|_| from));
        self.lost_ms = self.lost_ms.max(promise.lost_ms);
        self.last = self.last.max(promise.last_loss);
    }

    pub fn counted_boot(&self, keeper: HostId) -> Option<u32> {
        Some(self.counted.iter().find(|it| it.0 == keeper)?.1)
    }

    pub fn set_forgetful(&mut self, keeper: HostId, is_forgetful: bool) {
        self.forgetful.retain(|it| *it != keeper);
        self.forgetful.extend(is_forgetful.then_some(keeper));
    }

    pub fn are_quorum<V>(&self, votes: &Proposer<V>) -> bool {
        votes.has_quorum_of(|it| self.forgetful.contains(&it))
    }

    /// Whether the latest record that is left may not be the latest that was chosen. A write from before the loss
    /// can reach one keeper after the others have caught up.
    pub fn may_hide_end_of<V>(&self, record: &Record, votes: &Proposer<V>) -> bool {
        self.are_quorum(votes) || record.predates_loss(self.last, self.lost_ms)
    }

    /// Whether a lost quorum may have given a settled coflow's flows to holders that this record lacks.
    pub fn may_hide_holders_of<V>(&self, record: &Record, votes: &Proposer<V>) -> bool {
        self.are_quorum(votes) || record.was_admitted_before(self.last, self.last.map(|it| it.ms))
    }

    /// Whether an ID that no keeper has a record of may have had one.
    pub fn may_hide_id<V>(&self, votes: &Proposer<V>) -> bool {
        (self.lost_ms.is_some() || self.is_barred_here || self.are_quorum(votes))
            && votes.has_quorum_of(|it| !self.told_of_issue.contains(&it))
    }

    /// Whether more promises could show that the ID is new.
    pub fn may_clear_id<V>(&self, votes: &Proposer<V>) -> bool {
        !self.told_of_issue.is_empty() && self.may_hide_id(votes)
    }
}
