//! Keeps the whole copies of a flow that neither count nor are set aside.
//!
//! A disk that returns can bring any number, and any of them may be the verdict's. So they wait on a
//! *shelf* until one is proved. They take turns at being the one [set aside](super::replace) while
//! the flow has no copy that can be read, and go once they are known to be another version.

use super::Member;
use crate::control::context::{Context, Flows};
use crate::control::member::content::differs;
use crate::control::member::copy_states::{Aside, LastRead};
use crate::control::member::resources::Resources;
use crate::io::{FlowCopy, Output, StoredFlow};
use crate::request::Error;
use crate::transport::Port;
use crate::{Checksums, FlowId, FlowKey, Stamp};

impl Member {
    /// Whether a host may leave with this copy on its shelf. It must be lost, or have the bytes of the one that counts.
    /// Only a complete coflow's verdict can show that another version is of no use.
    pub(super) fn is_spare(&self, flow: FlowId, other: &Aside) -> bool {
        let is_same = |it: FlowCopy| other.copy.digest().is_some() && !differs(other.copy, it);
        let is_proved = self.is_complete() && !self.copies.withholds(flow);
        let is_lost = other.last_read == LastRead::Damaged && self.incoming.contains_key(&flow);
        is_lost
            || self
                .copy_of(flow)
                .is_some_and(|it| is_proved || is_same(it))
    }

    /// Reads the copies that could prove [spare](Self::is_spare) if they had their digests.
    pub(super) fn digest_shelf(&mut self, cx: &mut Context, flow: FlowId) {
        if cx.is_moving && self.incoming.contains_key(&flow) {
            let copies = self.copies.shelf(flow).into_iter().map(|it| it.copy);
            for copy in copies.filter(|it| it.digest().is_none()) {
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
        match &self.batches {
            Some(batches) if batches.is_dropped(flow.batch) => return self.discard(cx, flow, copy),
            // Like the rest of its batch, it stays until the release and counts for nothing.
            Some(batches) if self.failure().is_some() && !batches.is_saved(flow.batch) => return,
            _ => self.copies.shelve(flow, Aside::new(copy, false, None)),
        }
        self.read_shelf_again();
        self.digest_shelf(cx, flow);
        match self.copies.aside(flow) {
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
        let is_free = |&n: &u8| self.copies.others(flow).all(|it| it.copy.number != n);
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
        let unproven = self.copies.is_unproven(flow);
        self.copies.shelve(flow, Aside::new(copy, unproven, None));
        let next = Some(self.redirect(cx, net, flow, copy));
        self.copies.amend_aside(flow, |aside| aside.next = next);
        self.recharge(cx, all, net);
    }

    /// Makes a copy on the shelf the one that is set aside, whose place on the shelf is the last.
    fn bring_forward(&mut self, flow: FlowId, Aside { copy, unproven, .. }: Aside) {
        let is_doubted = matches!(copy.meta.stamp, Stamp::Doubted(_));
        let unproven =
            unproven || is_doubted || (self.is_complete() && self.is_suspect(flow, copy));
        let mut aside = Aside::new(copy, unproven, None);
        if let Some(old) = self.copies.aside(flow) {
            aside.next = old.next;
            self.copies.shelve(flow, old);
        }
        self.copies.set_aside(flow, aside);
    }

    /// Tries the first copy on the shelf of a flow that has no other.
    pub(super) fn call_up(&mut self, cx: &mut Context, flow: FlowId) {
        if let (None, &[first, ..]) = (self.copies.aside(flow), &self.copies.shelf(flow)[..]) {
            self.bring_forward(flow, first);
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
        let Some(Aside { turn, .. }) = self.copies.aside(flow) else {
            return false;
        };
        self.copies.amend_aside(flow, |failed| failed.turn = 0);
        let shelf = self.copies.shelf(flow);
        if usize::from(turn) >= shelf.len() {
            return false;
        }
        self.bring_forward(flow, shelf[0]);
        self.copies.amend_aside(flow, |next| next.turn = turn + 1);
        self.read_or_refuse(cx, flow, shelf[0].copy, refusal.clone());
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
        for Aside { copy, .. } in self.copies.shelf(flow) {
            if differs(copy, right) {
                self.discard(cx, flow, copy);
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
        self.copies
            .note_read(key.with_copy(0).flow, key.copy(), sums, last_read);
        if last_read == LastRead::Doubted {
            self.copies.retry_after(cx.now(), cx.link().patience());
        }
    }
}
