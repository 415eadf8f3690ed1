//! Whether a keeper knows every host list that a register may still be kept under.
//!
//! Under a list that it does not know, other hosts may have admitted an ID, so its own recall of that
//! ID's keepers shows nothing. `journal/forgotten-lists.md` has the argument.

use std::collections::BTreeSet;

use super::Keeper;
use super::membership::previous_list_time;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::Key;
use crate::control::message::Welcome;
use crate::control::register::Recall;
use crate::{CoflowId, HostId, MILLISECOND};

#[derive(Default)]
pub struct Lineage {
    /// It started with no list, or another than it had stored, and nobody has yet told it what came between.
    pub gap: bool,
    /// A peer has a list that this host has no place for, or is a copy, so it cannot close a peer's gap.
    incomplete: bool,
    /// Once the previous list has had its time.
    leaving: Option<Leaving>,
    /// The peers that have this list, no gap and no previous one, until those are most of the hosts.
    done: BTreeSet<HostId>,
    most_are_done: bool,
    /// The peers that recalled under another list than this host's. Its answer may be of no use to them.
    pub apart: BTreeSet<HostId>,
}

/// The hosts that have passed on what they keep, since this one began to leave the previous list.
#[derive(Default)]
struct Leaving {
    /// Each counts as vouching.
    answered: Recall,
    /// Only those that have forgotten nothing do.
    whole: Recall,
    /// The list stays only because too few hosts of the new one are whole.
    is_held: bool,
    /// The peers that have been silent to a question while it was.
    silent: BTreeSet<HostId>,
    /// The peers that were down, and answered while it was. They would count it for its whole time again.
    returned: BTreeSet<HostId>,
}

impl Lineage {
    pub fn lacks_answer(&self, peer: HostId) -> bool {
        (self.leaving.as_ref()).is_some_and(|it| it.whole.lacks_answer(peer))
    }

    pub fn on_silent(&mut self, peers: Vec<HostId>) {
        if let Some(leaving) = self.leaving.as_mut().filter(|it| it.is_held) {
            leaving.silent.extend(peers);
        }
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

    /// The operator vouches for this host's list, so that it can confirm those of other copies.
    pub fn accept_restore(&mut self, cx: &mut Context) {
        (cx.is_copy, cx.moved_journal) = (false, None);
        self.catch_up.lineage.set_gap(cx, false);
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
        !self.has_gap(cx)
            || self.boot.has_issued(id)
            || (self.boot.recall.is_whole() && is_keeper())
    }

    pub(super) fn has_gap(&self, cx: &Context) -> bool {
        self.catch_up.lineage.gap || self.is_contradicted(cx)
    }

    /// A host whose list was contradicted may pass over others on its way to the next, like one that
    /// starts with another list. Call it before the list changes.
    pub(super) fn keep_gap_if_contradicted(&mut self, cx: &mut Context) {
        if self.is_contradicted(cx) {
            self.catch_up.lineage.set_gap(cx, true);
            for (&id, copy) in self.copies.iter_mut().filter(|it| it.1.placed) {
                copy.placed = false;
                copy.store_slot(cx, id, None);
            }
        }
    }

    pub(super) fn is_contradicted(&self, cx: &Context) -> bool {
        (self.boot.recall).is_contradicted(|peer| cx.placement().contains(peer))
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
        self.catch_up.lineage.incomplete |= !known || welcome.is_copy;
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
        let leaving = self.catch_up.lineage.leaving.get_or_insert_default();
        if std::mem::take(&mut leaving.is_held) {
            // They may have recalled since.
            leaving.whole.forget_unvouched();
        }
        self.start_recall(cx);
    }

    /// A peer that has yet to take up this list has passed on nothing that it gives to this host.
    pub(super) fn on_passed_on(&mut self, cx: &mut Context, peer: HostId, welcome: &Welcome) {
        let has_list = [welcome.lists.current, welcome.lists.previous]
            .contains(&cx.placement().digests().current);
        if let Some(leaving) = self.catch_up.lineage.leaving.as_mut().filter(|_| has_list) {
            let was_down = leaving.silent.remove(&peer) || leaving.answered.lacks_answer(peer);
            if leaving.is_held && was_down {
                leaving.returned.insert(peer);
                // The other answers are old: some of those hosts may have died or restarted since.
                leaving.whole = Recall::default();
                cx.hasten_timer(Timer::Recall, cx.now());
            }
            leaving.answered.on_answer(peer, true);
            leaving.whole.on_answer(peer, welcome.whole);
        }
    }

    pub(super) fn review_lineage(&mut self, cx: &mut Context) {
        if self.boot.recall.is_whole() && !self.catch_up.lineage.incomplete {
            self.catch_up.lineage.set_gap(cx, false);
        }
        let Some(leaving) = &mut self.catch_up.lineage.leaving else {
            return;
        };
        let covers = |((all, listed), recall): (_, &Recall)| recall.covers(cx.host(), &all, listed);
        let lists = || cx.placement().all_keepers();
        if !lists().zip([&leaving.answered, &leaving.whole]).all(covers) {
            return;
        }
        // Hosts that were added together cannot vouch for each other, so beside a dead one they stay
        // unsure of every new ID. Only the former keepers can then tell that one is unused.
        // But every call needs their quorum, so a list that fewer faults would halt is not worth that.
        let is_sturdy = (cx.placement().previous())
            .is_some_and(|list| list.bears_as_much_as(cx.placement().roster()));
        leaving.is_held = is_sturdy && !lists().zip([&leaving.whole]).all(covers);
        if self.catch_up.lineage.most_are_done {
            // What it has yet to hand over is stale.
            self.set_previous_list(cx, None);
            self.catch_up.lineage.set_gap(cx, false);
        } else if leaving.is_held {
            cx.hasten_timer(Timer::PreviousList, cx.now() + previous_list_time(cx));
        } else if self.handovers.is_empty() {
            let returned = std::mem::take(&mut leaving.returned);
            self.forget_previous_list(cx);
            returned
                .into_iter()
                .for_each(|peer| self.show_lists(cx, peer));
        } else {
            cx.hasten_timer(Timer::PreviousList, cx.now() + cx.config().host_timeout);
        }
    }
}
