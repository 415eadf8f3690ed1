//! Replaces a saved copy that cannot be read, or may not be the verdict's.
//!
//! The copy is first read again, since most errors pass. If that fails too it is set aside, and its
//! replacement is stored beside it under the next number. It is deleted only once the replacement is
//! saved and has been judged, and it counts again if it can be read before then.

use super::Member;
use super::repair::refetch_interval;
use crate::control::context::{Context, Flows};
use crate::control::member::content::differs;
use crate::control::member::copy_states::Aside;
use crate::control::member::resources::Resources;
use crate::control::member::source::source_changed;
use crate::io::{FlowCopy, Output};
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{Checksums, FlowId, FlowKey, MILLISECOND, Nanos, Stamp};

/// The pause before a copy that was set aside is tried again. It doubles each time.
const FIRST_RETRY: Nanos = 50 * MILLISECOND;

impl Member {
    /// Hands the transport what was found on the disk. A crash may have left two copies of a flow,
    /// and a missing disk any number.
    pub(super) fn restore(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        let mut found = all.stored.remove(&self.ticket).unwrap_or_default();
        found.retain(|flow| !flow.key.is_spare() || flow.whole().is_some());
        found.sort_unstable_by_key(|flow| (flow.key.with_copy(0), flow.key));
        for copies in found.chunk_by_mut(|a, b| a.key.with_copy(0) == b.key.with_copy(0)) {
            // Copy numbers wrap, below those of the spares.
            let first = copies[0].key.copy();
            let order =
                |key: FlowKey| (!key.is_spare(), (key.copy().wrapping_sub(first) << 1) as i8);
            copies.sort_unstable_by_key(|flow| (flow.whole().is_some(), order(flow.key)));
            let mut copies = copies.iter().rev().peekable();
            let latest = *copies.next().expect("no chunk is empty");
            let flow = latest.key.with_copy(0).flow;
            net.restore(latest);
            if latest.whole().is_none() && all.take_damage(latest.key) {
                self.on_damage(cx, latest.key);
            }
            if let Some(before) = copies.next_if(|it| it.whole().is_some() && !it.key.is_spare()) {
                let copy = before.whole().expect("it was just seen");
                let unproven = matches!(copy.meta.stamp, Stamp::Doubted(_));
                let aside = Aside::new(copy, unproven, Some(latest.key.copy()));
                self.copies.set_aside(flow, aside);
            }
            for other in copies {
                match other.whole() {
                    Some(copy) => self.copies.shelve(flow, Aside::new(copy, false, None)),
                    None => cx.output(Output::DiscardFlow(other.key)),
                }
            }
        }
    }

    /// A reader could not read this copy, or its disk has failed.
    pub fn on_damage(&mut self, cx: &mut Context, key: FlowKey) {
        let flow = key.with_copy(0).flow;
        if let Some(copy) = self.copy_of(flow).filter(|copy| copy.number == key.copy()) {
            self.copies.withhold(flow, copy);
            self.reread(cx, flow, copy);
            if self.withholds_sum() {
                self.report_at = Some(cx.now());
            }
        } else if self.copy_of(flow).is_none() {
            self.copies.taint(flow, key.copy());
        }
    }

    pub(super) fn reread(&mut self, cx: &mut Context, flow: FlowId, copy: FlowCopy) {
        self.read_or_refuse(cx, flow, copy, None);
    }

    /// With a `refusal` no replacement can be had, so readers get that unless the copy can be read by now.
    pub(super) fn read_or_refuse(
        &mut self,
        cx: &mut Context,
        flow: FlowId,
        copy: FlowCopy,
        refusal: Option<Error>,
    ) {
        if self.copies.begin_read(flow, copy, refusal) {
            cx.output(Output::Reread(self.key_of(flow).with_copy(copy.number)));
        }
    }

    pub fn on_reread(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        key: FlowKey,
        sums: Option<Checksums>,
    ) {
        let held_up = self.withholds_sum();
        let flow = key.with_copy(0).flow;
        let refusal = self.copies.end_read(flow, key.copy());
        let has_ended = self.told_reading == Some(true) && !self.copies.any_being_read();
        if has_ended || (held_up && !self.withholds_sum() && !self.lacks_flows()) {
            self.report_at = Some(cx.now());
        }

        self.note_reading(cx, key, sums);
        if !self.incoming.contains_key(&flow) {
            all.supplies.on_settled(key.with_copy(0));
        }
        let (saved, aside) = (self.copy_of(flow), self.copies.aside(flow));
        match (saved, aside, sums) {
            (Some(copy), _, Some(_)) if copy.number == key.copy() => {
                self.count(flow, Some(FlowCopy { sums, ..copy }));
                self.copies.question(flow, copy);
                if copy.digest().is_none() && self.content_sum().is_some() {
                    self.report_at = Some(cx.now());
                }
            }
            (Some(copy), _, None) if copy.number == key.copy() => {
                self.set_aside(cx, all, net, flow, false);
                self.note_reading(cx, key, None);
                self.try_spares(cx, all, net, flow);
            }
            (None, Some(aside), Some(_)) if aside.copy.number == key.copy() => {
                self.put_back(cx, all, net, flow, aside);
            }
            (Some(copy), Some(aside), Some(_)) if aside.copy.number == key.copy() => {
                self.copies.question(flow, copy);
            }
            (None, Some(aside), None) if aside.copy.number == key.copy() => {
                if self.try_next(cx, flow, &refusal) {
                    return;
                } else if let Some(error) = refusal {
                    self.deny(flow, error);
                } else {
                    self.hurry(cx);
                }
            }
            _ => {}
        }
        self.refuse_if_failed(cx, all, flow);
        self.settle(cx, all, net);
        self.probe_for_vouchings(cx);
        if cx.is_moving && self.held_sum().is_some() {
            self.report_now(cx);
        }
    }

    /// In a failed coflow nothing more arrives, so a flow's readers are refused once no copy of it
    /// counts or is being read.
    pub(super) fn refuse_if_failed(&mut self, cx: &mut Context, all: &mut Resources, flow: FlowId) {
        let is_being_read = |aside: Aside| self.copies.is_being_read(flow, aside.copy);
        if let Some(error) = self.failure()
            && self.copy_of(flow).is_none()
            && !self.copies.aside(flow).is_some_and(is_being_read)
            && (all.readers.wait_for(self.key_of(flow)) || self.is_borrowed(cx, flow))
        {
            match &self.batches {
                Some(batches) if !batches.is_saved(flow.batch) => {
                    self.refuse(cx, all, flow, &error.clone())
                }
                // Its source is being asked, and another place may serve it sooner.
                Some(_) if self.may_fetch(flow) => self.seek(flow),
                Some(_) => {
                    let message = format!(
                        "the flow's batch was saved, its copy is lost, and it is not fetched again since {error}"
                    );
                    self.deny(flow, Error::new(Code::DataLost, message).at(cx.host()))
                }
                None => self.deny(flow, error.clone()),
            }
        }
    }

    /// After a failure, goes on to the copies that a flow has left, if it has none that counts. After
    /// any verdict, no stand-in's bytes will come for one that they were to supersede.
    pub(super) fn try_spares(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) {
        if self.incoming.get(&flow) != Some(&None) {
            return;
        }
        match self.copies.aside(flow) {
            Some(aside) if aside.superseded && self.is_decided() => {
                let unproven = self.is_complete();
                self.put_back(cx, all, net, flow, Aside { unproven, ..aside })
            }
            _ if self.failure().is_none() => return,
            Some(_) => _ = self.retry_aside(cx, flow),
            None => self.call_up(cx, flow),
        }
        self.refuse_if_failed(cx, all, flow);
    }

    /// Stops counting a flow as saved, and asks for it again.
    pub(super) fn set_aside(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        superseded: bool,
    ) {
        if self.copies.aside(flow).is_some() {
            // It is a replacement that has yet to be judged.
            self.give_way(cx, all, net, flow);
        } else if let Some(copy) = self.count(flow, None) {
            let next = Some(self.redirect(cx, net, flow, copy));
            let aside = Aside::new(copy, self.copies.is_unproven(flow), next);
            self.copies.set_aside(
                flow,
                Aside {
                    superseded,
                    ..aside
                },
            );
            if !superseded {
                self.copies.retry_after(cx.now(), FIRST_RETRY);
            }
            self.recharge(cx, all, net);
        }
        // A lost segment takes many flows with it, and one request serves them all.
        let more_to_come = self.copies.any_being_read();
        let at = cx.now() + if more_to_come { FIRST_RETRY } else { 0 };
        self.fetch_at = Some(self.fetch_at.map_or(at, |before| before.min(at)));
        self.report_at = Some(self.report_at.map_or(at, |before| before.min(at)));
    }

    pub(super) fn put_back(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        Aside {
            copy,
            unproven,
            next,
            ..
        }: Aside,
    ) {
        let key = self.key_of(flow);
        net.keep(key, copy);
        if let Some(next) = next {
            cx.output(Output::DiscardFlow(key.with_copy(next)));
        }
        self.count(flow, Some(copy));
        self.copies.put_back(flow, copy, unproven);
        self.recharge(cx, all, net);
        if !self.lacks_flows() {
            (self.report_at, self.fetching) = (Some(cx.now()), false);
        }
    }

    /// Tries again to read a flow's copy that was set aside. Returns whether there is one to try.
    pub(super) fn retry_aside(&mut self, cx: &mut Context, flow: FlowId) -> bool {
        let Some(aside) = self.copies.aside(flow).filter(|it| !it.superseded) else {
            return false;
        };
        self.reread(cx, flow, aside.copy);
        self.copies.retry_after(cx.now(), FIRST_RETRY);
        true
    }

    /// While someone waits for copies that were set aside, tries them again from time to time. So it does
    /// with those that a disk has kept from it, once that is back or if the host is to leave.
    pub(super) fn retry_if_due(&mut self, cx: &mut Context, all: &Resources) {
        let awaited = !self.is_decided() || all.readers.any_of(self.ticket);
        let due = self.copies.take_due_retry(cx.now());
        let Some(pause) = due.filter(|_| awaited || self.copies.doubted().next().is_some()) else {
            return;
        };
        self.copies
            .retry_after(cx.now(), refetch_interval(cx).min(2 * pause));
        let is_worth_it = cx.is_moving || cx.disk_in_doubt(self.ticket).is_none();
        // Nothing else reads a former copy.
        let doubted = Vec::from_iter(
            self.copies
                .doubted()
                .filter(|it| is_worth_it || !self.incoming.contains_key(&it.0)),
        );
        for flow in Vec::from_iter(self.copies.asides().map(|it| it.0).filter(|_| awaited)) {
            self.retry_aside(cx, flow);
        }
        for (flow, copy) in doubted {
            self.reread(cx, flow, copy);
        }
    }

    /// Deletes the copy that `new` was fetched to replace, if any, unless that could be the right
    /// one of the two. Returns false if `new` is the wrong one.
    pub(super) fn take_place(&mut self, cx: &mut Context, flow: FlowId, new: FlowCopy) -> bool {
        let Some(aside) = self.copies.aside(flow) else {
            return true;
        };
        let (old, differs) = (aside.copy, differs(aside.copy, new));
        let stands_in = aside.superseded
            || (!new.meta.stamp.is_first() && self.may_supersede(flow, old, new.sender));
        let may_differ = match self.is_complete() {
            true => {
                aside.unproven || new.meta.stamp.is_vouched_for() || self.copies.is_unproven(flow)
            }
            false => stands_in,
        };
        if differs && !may_differ {
            return false;
        }
        let is_same = !differs && old.digest().is_some();
        let original = new.original || (is_same && old.original);
        self.count(flow, Some(FlowCopy { original, ..new }));

        if self.copies.is_unproven(flow) {
            self.copies.shelve(flow, aside);
        } else {
            self.discard(cx, flow, old);
        }
        true
    }

    /// Deletes a copy that is known to have the wrong bytes.
    pub(super) fn reject(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) {
        let sender = self
            .drop_copy(cx, all, net, flow)
            .and_then(|copy| copy.sender);
        if self.failure().is_some() {
            // Another place has the version that was chosen.
            self.content.first_hand = false;
            self.report_now(cx);
            self.try_spares(cx, all, net, flow);
        } else if !self.is_decided() && self.disinherit(flow) {
            self.fetch_at = Some(cx.now());
        } else if !self.is_decided() && !self.is_saved_batch(flow.batch) {
            self.blame(flow.batch, source_changed(flow, sender));
        } else {
            if let Some(sender) = sender.filter(|_| self.is_complete()) {
                self.spurn(flow, sender);
            }
            // The sender checks again only if it has had the acknowledgement by then.
            self.fetch_at = Some(cx.now() + FIRST_RETRY);
        }
    }

    pub(super) fn drop_copy(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) -> Option<FlowCopy> {
        let copy = self.count(flow, None)?;
        let key = self.key_of(flow).with_copy(copy.number);
        match key.is_spare() {
            true => _ = self.redirect(cx, net, flow, copy),
            false => net.forget(key),
        }
        self.discard(cx, flow, copy);
        self.recharge(cx, all, net);
        if self.is_decided() {
            self.call_up(cx, flow);
        }
        Some(copy)
    }

    /// Deletes a copy that does not count.
    pub(super) fn discard(&mut self, cx: &mut Context, flow: FlowId, copy: FlowCopy) {
        self.copies.forget(flow, copy.number);
        cx.output(Output::DiscardFlow(
            self.key_of(flow).with_copy(copy.number),
        ));
    }
}
