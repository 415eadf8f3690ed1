//! Whether a keeper knows every host list that a register may still be kept under.
//!
//! Under a list that it does not know, other hosts may have admitted an ID, so its own recall of that
//! ID's keepers shows nothing. `journal/forgotten-lists.md` has the argument.

use std::collections::BTreeSet;

use super::Keeper;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::Key;
use crate::control::message::Welcome;
use crate::control::register::Recall;
use crate::{CoflowId, HostId, MILLISECOND};

#[derive(Default)]
pub struct Lineage {
    /// It started with no list, or another than it had stored, and nobody has yet told it what came between.
    pub gap: bool,
    /// A peer has a list that this host has no place for, so it cannot close a peer's gap.
    incomplete: bool,
    /// Once the previous list has had its time: the hosts that have passed on what they keep since, for
    /// each list. Under the new one an answer is enough: hosts that were added together cannot vouch for
    /// each other while any is dead, and had nothing to forget.
    leaving: Option<[Recall; 2]>,
    /// The peers that have this list, no gap and no previous one, until those are most of the hosts.
    done: BTreeSet<HostId>,
    most_are_done: bool,
}

impl Lineage {
    pub fn lacks_answer(&self, peer: HostId) -> bool {
        (self.leaving.as_ref()).is_some_and(|[new, _]| new.lacks_answer(peer))
    }

    pub fn on_new_list(&mut self) {
        (self.done, self.most_are_done) = Default::default();
    }

    pub fn stop_leaving(&mut self) {
        self.leaving = None;
    }

    fn set_gap(&mut self, cx: &mut Context, gap: bool) {
        match (std::mem::replace(&mut self.gap, gap), gap) {
            (false, true) => cx.store(Key::Gap, &()),
            (true, false) => cx.erase(Key::Gap),
            _ => {}
        }
    }
}

impl Keeper {
    /// Call it before the lists are stored.
    pub fn open_gap(&mut self, cx: &mut Context) {
        self.catch_up
            .lineage
            .set_gap(cx, !self.boot.recall.is_whole());
    }

    /// A disk that was empty has a gap only before its first start, so what was placed stays so. One
    /// that starts with another list may have missed a later one. Call it before the lists are stored.
    pub fn restore_placed(
        &mut self,
        cx: &mut Context,
        ids: BTreeSet<CoflowId>,
        has_new_list: bool,
    ) {
        for id in ids {
            match self.copies.get_mut(&id) {
                Some(copy) if has_new_list => copy.store_slot(cx, id, None),
                Some(copy) => copy.placed = true,
                None => {}
            }
        }
    }

    /// Whether the ID can have been admitted only under a list that this keeper knows, or else it has a trace of it.
    pub(super) fn can_place(&self, cx: &Context, id: CoflowId) -> bool {
        // Peers with other lists have passed the register only to those that keep it now.
        let is_keeper = || cx.placement().keepers(id).hosts.contains(&cx.host());
        !self.catch_up.lineage.gap
            || self.boot.has_issued(id)
            || (self.boot.recall.is_whole() && is_keeper())
    }

    /// Whether this is a new cluster, in which no other list can have had other keepers for a client's
    /// new ID. Only the list itself can say so. The rest proves nothing: it narrows this to what programs
    /// that make their own IDs need, in case a host was given a copy of the first list long after.
    pub(super) fn is_first_list(&self, cx: &Context, id: CoflowId) -> bool {
        let uptime_ms = (cx.now() - self.boot.at) / MILLISECOND;
        self.catch_up.lineage.gap
            && cx.config().first_list
            && !(id.is_issued() || cx.config().joins)
            && id.created_ms().abs_diff(cx.wall_ms()) <= uptime_ms
            && cx.placement().previous().is_none()
    }

    /// Takes in the lists that an answer shows.
    pub(super) fn learn_lists(&mut self, cx: &mut Context, from: HostId, welcome: &Welcome) {
        let same = welcome.lists.current == cx.placement().digests().current;
        let is_over = same && self.catch_up.lineage.most_are_done;
        if welcome.list.is_some() && cx.placement().previous().is_none() && !is_over {
            self.set_previous_list(cx, welcome.list.clone());
        }
        let (own, peers) = (cx.placement().digests(), welcome.lists);
        // Where the previous list is over, the new keepers have long done more than agree.
        let known = match same {
            true => peers.previous == own.previous || (peers.previous == 0 && welcome.gap),
            false => peers.current == own.previous,
        };
        self.catch_up.lineage.incomplete |= !known;
        if known && !welcome.gap {
            self.catch_up.lineage.set_gap(cx, false);
        }
        if same && peers.previous == 0 && !welcome.gap && !is_over {
            self.on_peer_done(cx, from);
        }
    }

    /// A host that missed a change, or restarted since, need not wait out the time of a list that the
    /// others have left. One peer's word is too little: it may have missed a change that was then undone.
    fn on_peer_done(&mut self, cx: &mut Context, peer: HostId) {
        let lineage = &mut self.catch_up.lineage;
        lineage.done.insert(peer);
        if 2 * lineage.done.len() > cx.placement().current().len() {
            (lineage.done, lineage.most_are_done) = (BTreeSet::new(), true);
            if cx.placement().previous().is_some() {
                cx.hasten_timer(Timer::PreviousList, cx.now());
            }
        }
    }

    /// Every register should have moved by now. One whose keepers under either list have been down all this
    /// time has not, so the list counts until enough hosts of each have passed on what they keep.
    pub fn start_leaving_previous_list(&mut self, cx: &mut Context) {
        self.catch_up.lineage.leaving.get_or_insert_default();
        self.start_recall(cx);
    }

    /// A peer that has yet to take up this list has passed on nothing that it gives to this host.
    pub(super) fn on_passed_on(&mut self, cx: &Context, peer: HostId, welcome: &Welcome) {
        let has_list = [welcome.lists.current, welcome.lists.previous]
            .contains(&cx.placement().digests().current);
        if let Some([new, old]) = self.catch_up.lineage.leaving.as_mut().filter(|_| has_list) {
            new.on_answer(peer, true);
            old.on_answer(peer, welcome.whole);
        }
    }

    pub(super) fn review_lineage(&mut self, cx: &mut Context) {
        if self.boot.recall.is_whole() && !self.catch_up.lineage.incomplete {
            self.catch_up.lineage.set_gap(cx, false);
        }
        let Some(recalls) = &self.catch_up.lineage.leaving else {
            return;
        };
        let covers = |((all, listed), recall): (_, &Recall)| recall.covers(cx.host(), &all, listed);
        if !cx.placement().all_keepers().zip(recalls).all(covers) {
            return;
        }
        if self.catch_up.lineage.most_are_done {
            // What it has yet to hand over is stale.
            self.set_previous_list(cx, None);
            self.catch_up.lineage.set_gap(cx, false);
        } else if self.handovers.is_empty() {
            self.forget_previous_list(cx);
        } else {
            cx.hasten_timer(Timer::PreviousList, cx.now() + cx.config().host_timeout);
        }
    }
}
