//! Keeps the whole copies of a flow that neither count nor are set aside.
//!
//! A disk that returns can bring any number, and any of them may be the verdict's. So they wait on a
//! *shelf* until one is proved. They take turns at being the one [set aside](super::replace) while
//! the flow has no copy that can be read, and go once they are known to be another version.

use std::mem::take;

use super::Member;
use crate::control::context::{Context, Flows};
use crate::control::member::content::{Aside, LastRead, differs};
use crate::control::member::resources::Resources;
use crate::io::{FlowCopy, Output, StoredFlow};
use crate::request::Error;
use crate::transport::Port;
use crate::{Checksums, FlowId, FlowKey, Stamp};

impl Member {
    pub(super) fn shelve(&mut self, flow: FlowId, copy: Aside) {
        let shelf = &mut self.content.doubts().shelf;
        shelf.entry(flow).or_default().push(copy);
    }

    pub(super) fn shelf_of(&self, flow: FlowId) -> &[Aside] {
        let copies = (self.content.doubts.as_ref()).and_then(|doubts| doubts.shelf.get(&flow));
        copies.map_or(&[], Vec::as_slice)
    }

    /// Whether a host may leave with this copy on its shelf. A failed coflow never clears the shelf, and has
    /// no verdict to say which version is right. So the copy must have the bytes of the one that counts, or be lost.
    pub(super) fn is_spare(&self, flow: FlowId, other: &Aside) -> bool {
        let is_same = |it: FlowCopy| other.copy.digest().is_some() && !differs(other.copy, it);
        let adds_nothing = |it| is_same(it) || other.last_read == LastRead::Damaged;
        self.failure().is_some() && self.copy_of(flow).is_some_and(adds_nothing)
    }

    /// Reads the copies that could prove [spare](Self::is_spare) if they had their digests.
    pub(super) fn digest_shelf(&mut self, cx: &mut Context, flow: FlowId) {
        if cx.is_moving && self.failure().is_some() {
            let copies = self.shelf_of(flow).iter().map(|it| it.copy);
            for copy in Vec::from_iter(copies.filter(|it| it.digest().is_none())) {
                self.reread(cx, flow, copy);
            }
        }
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
        self.read_shelf_again();
        self.digest_shelf(cx, flow);
        match self.content.aside(flow) {
            _ if self.incoming.get(&flow) != Some(&None) => {}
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
        let is_doubted = matches!(copy.meta.stamp, Stamp::Doubted(_));
        let unproven =
            unproven || is_doubted || (self.is_complete() && self.is_suspect(flow, copy));
        let mut aside = Aside::new(copy, unproven, None);
        if let Some(old) = old {
            aside.next = old.next;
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
        let next = shelf[0].copy;
        self.bring_forward(flow, next.number);
        (self.content.doubts().aside.entry(flow)).and_modify(|aside| aside.turn = turn + 1);
        match refusal {
            Some(error) => self.try_once_more(cx, flow, next, error.clone()),
            None => self.reread(cx, flow, next),
        }
        true
    }

    /// This copy is proved, so those on the shelf that differ from it can go. The others stay, as it may
    /// turn out to be unreadable.
    pub(super) fn discard_other_versions(
        &mut self,
        cx: &mut Context,
        flow: FlowId,
        right: FlowCopy,
    ) {
        let shelf = self.content.doubts().shelf.remove(&flow);
        for other in shelf.into_iter().flatten() {
            if differs(other.copy, right) {
                let key = self.key_of(flow).with_copy(other.copy.number);
                cx.output(Output::DiscardFlow(key));
            } else {
                self.shelve(flow, other);
            }
        }
    }

    /// For a copy that does not count.
    pub(super) fn note_reading(&mut self, cx: &Context, key: FlowKey, sums: Option<Checksums>) {
        let last_read = match sums {
            Some(_) => LastRead::Sound,
            None if cx.disk_in_doubt(self.ticket).is_some() => LastRead::Doubted,
            None => LastRead::Damaged,
        };
        let (doubts, flow) = (self.content.doubts(), key.with_copy(0).flow);
        let shelved = doubts.shelf.get_mut(&flow).into_iter().flatten();
        for it in shelved
            .chain(doubts.aside.get_mut(&flow))
            .filter(|it| it.copy.number == key.copy())
        {
            (it.copy.sums, it.last_read) = (sums.or(it.copy.sums), last_read);
        }
        if last_read == LastRead::Doubted {
            let pause = cx.link().patience();
            doubts.retry.get_or_insert((cx.now() + pause, pause));
        }
    }
}
