//! Whether a keeper knows that it has lost state: its disk was empty, a copy, or behind.
//!
//! A register survives that in fewer than a quorum of its keepers. Stewards and movers count them, so **a
//! keeper says so in each group until it has caught up there, whatever restarts and moves come between.**

use std::collections::BTreeSet;

use super::Keeper;
use super::copy::{Past, RegisterCopy};
use crate::CoflowId;
use crate::control::chain::GroupId;
use crate::control::context::Context;

fn is_undecided(copy: &RegisterCopy) -> bool {
    copy.value().is_some_and(|it| it.verdict.is_none())
}

impl RegisterCopy {
    pub fn may_have_lost_votes(&self, loss: Option<u32>) -> bool {
        loss.is_some() && self.past != Past::Known && self.mended_loss != loss
    }
}

impl Keeper {
    /// An empty disk that may found the cluster has lost nothing, unless a peer shows that it has voted before.
    pub(super) fn starts_with_loss(&self, cx: &Context) -> bool {
        let was_empty = !cx.is_confirmed() && self.inheritance.lists.is_none();
        let is_noted = self.tenures.values().any(|it| it.stored.loss.is_some());
        cx.is_copy || (was_empty && (cx.chain().epoch() != 1 || is_noted))
    }

    /// Call it when the host has found a loss, or may have caught up in the group.
    pub(super) fn review_loss(&mut self, cx: &mut Context, group: GroupId) {
        let Some(tenure) = self.office(group) else {
            return;
        };
        let noted = tenure.stored.loss;
        let loss = cx.lag.has_lost_state.then_some(self.boot.name).or(noted);
        let is_doubtful =
            |copy: &RegisterCopy| copy.may_have_lost_votes(loss) && is_undecided(copy);
        let loss = loss.filter(|_| {
            !cx.is_confirmed()
                || cx.is_provisional
                || !tenure.recall.is_whole()
                || self.copies.of(group, None).any(|it| is_doubtful(it.1))
        });
        if loss != noted
            && let Some(tenure) = self.tenures.get_mut(&group)
        {
            tenure.stored.loss = loss;
            self.store_tenure(cx, group);
            self.recalled_token = self.last_token;
        }
    }

    pub(super) fn remembered_since_loss(&self, group: GroupId) -> Option<BTreeSet<CoflowId>> {
        let loss = Some(self.office(group)?.stored.loss?);
        let all = self.copies.of(group, None);
        let sound = all.filter(|(_, it)| is_undecided(it) && !it.may_have_lost_votes(loss));
        Some(sound.map(|(id, _)| id).collect())
    }

    /// A mover has found that a quorum has lost these registers. The next voters will be sure of what they get, so
    /// the records must say it. All that count are sealed, so this is the last write of the generation.
    pub fn mark_gone_back(&mut self, cx: &mut Context, ids: impl Iterator<Item = CoflowId>) {
        for id in ids {
            if let Some(copy) = self.copies.get_mut(id).filter(|it| is_undecided(it))
                && let Some((version, Some(record))) = &mut copy.slot.accepted
            {
                version.write += 1;
                record.is_restored = Some(true);
                copy.store_slot(cx, id, None);
            }
        }
    }
}
