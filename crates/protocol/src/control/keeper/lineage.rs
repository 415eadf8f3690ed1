//! Whether a keeper knows every host list that a register may still be kept under.
//!
//! Under a list that it does not know, other hosts may have admitted an ID, so its own recall of that
//! ID's keepers shows nothing. `journal/forgotten-lists.md` has the argument.

use super::Keeper;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::message::Welcome;
use crate::control::register::Recall;
use crate::{CoflowId, HostId};

#[derive(Default)]
pub struct Lineage {
    /// It started with no list, or another than it had stored, and nobody has yet told it what came between.
    pub gap: bool,
    /// A peer has a list that this host has no place for, so it cannot close a peer's gap.
    incomplete: bool,
    /// Once the previous list has had its time: the hosts that have passed on what they keep since.
    leaving: Option<Recall>,
}

impl Lineage {
    pub fn lacks_answer(&self, peer: HostId) -> bool {
        (self.leaving.as_ref()).is_some_and(|recall| recall.lacks_answer(peer))
    }

    pub fn on_new_list(&mut self) {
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

    /// Whether the ID can have been admitted only under a list that this keeper knows, or else it has a trace of it.
    pub(super) fn can_place(&self, id: CoflowId) -> bool {
        !self.catch_up.lineage.gap || self.boot.recall.is_whole() || self.boot.has_issued(id)
    }

    /// Takes in the lists that an answer shows.
    pub(super) fn learn_lists(&mut self, cx: &mut Context, welcome: &Welcome) {
        if let Some(list) = &welcome.list
            && cx.placement().previous().is_none()
        {
            self.adopt_previous_list(cx, list.clone());
        }
        let (own, peers) = (cx.placement().digests(), welcome.lists);
        let known = match peers.current == own.current {
            true => [0, own.previous].contains(&peers.previous),
            false => peers.current == own.previous,
        };
        self.catch_up.lineage.incomplete |= !known;
        if known && !welcome.gap {
            self.catch_up.lineage.set_gap(cx, false);
        }
    }

    /// Every register should have moved by now. One whose former keepers have been down all this time
    /// has not, so the list counts until enough of its hosts have passed on what they keep.
    pub fn start_leaving_previous_list(&mut self, cx: &mut Context) {
        self.catch_up.lineage.leaving.get_or_insert_default();
        self.start_recall(cx);
    }

    pub(super) fn on_passed_on(&mut self, peer: HostId, whole: bool) {
        if let Some(recall) = &mut self.catch_up.lineage.leaving {
            recall.on_answer(peer, whole);
        }
    }

    pub(super) fn review_lineage(&mut self, cx: &mut Context) {
        if self.boot.recall.is_whole() && !self.catch_up.lineage.incomplete {
            self.catch_up.lineage.set_gap(cx, false);
        }
        let has_left = |recall: &mut Recall| {
            let mut former = cx.placement().all_keepers().skip(1);
            former.all(|(all, listed)| recall.covers(cx.host(), &all, listed))
        };
        if self.catch_up.lineage.leaving.take_if(has_left).is_some() {
            self.forget_previous_list(cx);
        }
    }
}
