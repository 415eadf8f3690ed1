//! Keeps the whole copies of a flow that neither count nor are set aside.
//!
//! A disk that returns can bring any number, and any of them may be the verdict's. So they wait on a
//! *shelf* until one is proved. They take turns at being the one [set aside](super::replace) while
//! the flow has no copy that can be read, and are [rivals](super::rivals) if its copy fails the verdict.

use std::collections::BTreeMap;
use std::mem::take;

use super::Member;
use crate::control::context::{Context, Flows};
use crate::control::member::content::Aside;
use crate::control::member::resources::Resources;
use crate::io::{FlowCopy, Output, StoredFlow};
use crate::request::Error;
use crate::transport::Port;
use crate::{Checksums, FlowId, FlowKey, Stamp};

pub fn each(shelf: &BTreeMap<FlowId, Vec<Aside>>) -> impl Iterator<Item = (FlowId, Aside)> {
    (shelf.iter()).flat_map(|(&flow, copies)| copies.iter().map(move |&copy| (flow, copy)))
}

impl Member {
    pub(super) fn shelve(&mut self, flow: FlowId, copy: Aside) {
        let shelf = &mut self.content.doubts().shelf;
        shelf.entry(flow).or_default().push(copy);
    }

    pub(super) fn shelf_of(&self, flow: FlowId) -> &[Aside] {
        let copies = (self.content.doubts.as_ref()).and_then(|doubts| doubts.shelf.get(&flow));
        copies.map_or(&[], Vec::as_slice)
    }

    /// A disk has returned with a copy that this boot never had.
    pub fn on_found(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        found: StoredFlow,
    ) {
        let (flow, Some(copy)) = (found.key.with_copy(0).flow, found.whole()) else {
            return;
        };
        self.shelve(flow, Aside::new(copy, false, None));
        // Readers wait for it, whatever the copies before it were found to be.
        let doubts = self.content.doubts();
        (doubts.disproved_at, doubts.consulted) = (None, false);
        match self.content.aside(flow) {
            _ if self.incoming.get(&flow) != Some(&None) => {}
            Some(aside) if aside.readable => self.put_back(cx, all, net, flow, aside),
            Some(_) => _ = self.retry_aside(cx, flow),
            None => self.call_up(cx, flow),
        }
        self.settle_former_copies(cx, net);
        self.settle(cx, all, net);
    }

    /// Sends a flow's next bytes to the first number after `copy`'s that no other has.
    pub(super) fn redirect(
        &self,
        cx: &mut Context,
        net: &mut Port,
        flow: FlowId,
        copy: FlowCopy,
    ) -> u8 {
        let (shelf, aside) = (self.shelf_of(flow), self.content.aside(flow));
        let is_free = |&n: &u8| shelf.iter().chain(&aside).all(|it| it.copy.number != n);
        let after = |step| copy.number.wrapping_add(step) % FlowKey::FIRST_SPARE;
        let next = (1..FlowKey::FIRST_SPARE).map(after).find(is_free);
        let key = self.key_of(flow).with_copy(next.unwrap_or(after(1)));
        net.forget(key);
        if copy.number >= FlowKey::FIRST_SPARE {
            // A fetch may have been under way there when this one was found.
            cx.output(Output::DiscardFlow(key));
        }
        key.copy()
    }

    /// A replacement yields to the copy that is set aside. One that this boot did not fetch may have
    /// been counted or proved in another, so it stays.
    pub(super) fn give_way(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) {
        let Some(copy) = self.copy_of(flow).filter(|copy| copy.sender.is_none()) else {
            self.drop_copy(cx, all, net, flow);
            return;
        };
        self.count(flow, None);
        let unproven = self.content.doubts().forget(flow);
        self.shelve(flow, Aside::new(copy, unproven, None));
        let next = Some(self.redirect(cx, net, flow, copy));
        (self.content.doubts().aside.entry(flow)).and_modify(|aside| aside.next = next);
        self.recharge(cx, all, net);
    }

    /// Makes a copy on the shelf the one that is set aside, whose place on the shelf is the last.
    pub(super) fn bring_forward(&mut self, flow: FlowId, number: u8) {
        let mut shelf = self.shelf_of(flow).to_vec();
        let Some(at) = shelf.iter().position(|it| it.copy.number == number) else {
            return;
        };
        let (Aside { copy, unproven, .. }, old) = (shelf.remove(at), self.content.aside(flow));
        let may_differ = self.content.may_differ() || self.is_inherited(flow);
        let unproven = unproven
            || matches!(copy.meta.stamp, Stamp::Doubted(_))
            || (self.is_complete() && may_differ && !copy.meta.stamp.is_vouched_for());
        let mut aside = Aside::new(copy, unproven, None);
        if let Some(old) = old {
            (aside.next, aside.resting) = (old.next, old.resting);
            shelf.push(old);
        }
        let doubts = self.content.doubts();
        doubts.aside.insert(flow, aside);
        match shelf.is_empty() {
            true => doubts.shelf.remove(&flow),
            false => doubts.shelf.insert(flow, shelf),
        };
    }

    /// Tries the first copy on the shelf of a flow that has no other.
    pub(super) fn call_up(&mut self, cx: &mut Context, flow: FlowId) {
        if let (None, [first, ..]) = (self.content.aside(flow), self.shelf_of(flow)) {
            self.bring_forward(flow, first.copy.number);
            self.retry_aside(cx, flow);
        }
    }

    /// The copy that is set aside cannot be read. Goes on to the next, unless all have had their turn.
    pub(super) fn try_next(
        &mut self,
        cx: &mut Context,
        flow: FlowId,
        refusal: &Option<Error>,
    ) -> bool {
        let shelf = self.shelf_of(flow).to_vec();
        let Some(failed) = self.content.doubts().aside.get_mut(&flow) else {
            return false;
        };
        let turn = take(&mut failed.turn);
        if usize::from(turn) >= shelf.len() {
            return false;
        }
        // As a rival it would be chosen by its digest, and fail again.
        (failed.copy.sums.iter_mut()).for_each(|sums| sums.digest = None);
        let next = shelf[0].copy;
        self.bring_forward(flow, next.number);
        (self.content.doubts().aside.entry(flow)).and_modify(|aside| aside.turn = turn + 1);
        match refusal {
            Some(error) => self.try_once_more(cx, flow, next, error.clone()),
            None => self.reread(cx, flow, next),
        }
        true
    }

    /// Reads the copies on the shelf that have no digest, once for each doubt. Returns whether any has none.
    pub(super) fn consult_shelf(&mut self, cx: &mut Context) -> bool {
        let doubts = self.content.doubts();
        let unread = each(&doubts.shelf).filter(|(_, it)| it.copy.digest().is_none());
        let unread = Vec::from_iter(unread.filter(|_| !doubts.consulted));
        doubts.consulted |= !unread.is_empty();
        (unread.iter()).for_each(|&(flow, it)| self.reread(cx, flow, it.copy));
        !unread.is_empty()
    }

    pub(super) fn note_reading(&mut self, key: FlowKey, sums: Option<Checksums>) {
        let copies = (self.content.doubts().shelf).get_mut(&key.with_copy(0).flow);
        for it in copies.into_iter().flatten() {
            it.copy.sums = sums
                .filter(|_| it.copy.number == key.copy())
                .or(it.copy.sums);
        }
    }
}
