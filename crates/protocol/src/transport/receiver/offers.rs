//! Takes in senders' offers, whatever their order or boot.

use super::{Receiver, claim};

use crate::transport::common::Common;
use crate::transport::pieces::{Piece, StoredFlow};
use crate::transport::queue::Slot;
use crate::transport::side::Side;
use crate::transport::types::Event;
use crate::transport::wire::{FIELD_MASK, Frame, Handle, Offer, Reoffer};
use crate::{HostId, Nanos};

/// Whether a sender made `later` after `earlier` in one boot. Should that be chance, the offer that
/// stands is withdrawn as soon as its credit comes back.
fn follows(later: Handle, earlier: Handle) -> bool {
    (1..1 << 32).contains(&(later.wrapping_sub(earlier) & FIELD_MASK))
}

impl Receiver {
    pub fn handle_offer(
        &mut self,
        now: Nanos,
        common: &mut Common,
        slot: Slot,
        from: HostId,
        offer: Offer,
    ) {
        let Offer {
            key,
            meta,
            sender,
            demand,
            report,
            ..
        } = offer;
        if meta.length > FIELD_MASK || key.copy() != 0 {
            return;
        }
        self.count_arrivals(now, common);
        self.single_out(common, slot, key.flow);
        let coflow = &common.coflows.all[slot];
        if let Some(&(_, digest)) = coflow.saved.get(&key.flow) {
            let report = Some(coflow.progress.report(Side::Receives));
            common.events.extend(claim(key, meta, from));
            return common.outbox.push(
                from,
                Frame::Saved {
                    sender,
                    digest,
                    report,
                },
            );
        }
        let handle = coflow.incoming.get(&key.flow).copied().unwrap_or_else(|| {
            let key = key.with_copy(self.copies.get(&key).copied().unwrap_or(0));
            let handle = self.add(common, slot, StoredFlow::none_of(key, meta));
            if meta.length == 0 {
                common
                    .events
                    .push_back(Event::AppendEmpty(Piece::empty(key, meta, handle)));
            } else {
                self.ask_room(common, slot, handle);
            }
            handle
        });
        let flow = self.flows.get_mut(&handle).expect("a coflow's flows exist");
        let epoch = demand.epoch;
        if flow.abandoned {
            return common.outbox.push(from, Frame::Later { sender, epoch });
        }
        let Some(meta) = flow.meta.joined(meta) else {
            common.events.push_back(Event::Changed {
                key: flow.stored_as(),
                sender: from,
                resized: flow.meta.length != meta.length,
            });
            return common.outbox.push(from, Frame::Later { sender, epoch });
        };
        flow.meta = meta;
        common
            .coflows
            .hear(now, &mut flow.place, from, Side::Sends, Some(report));
        flow.named = false;
        if flow.sender == Some((from, sender)) {
            flow.demand.renew(demand);
        } else if flow.demand.quanta > 0
            && flow
                .sender
                .is_some_and(|(_, standing)| follows(standing, sender))
        {
            return;
        } else {
            flow.displaced = flow
                .sender
                .map(|sender| (sender, flow.demand))
                .filter(|old| old.1.quanta > 0);
            flow.demand = demand;
        }
        if let Some((former, _)) = flow.sender.filter(|former| former.0 != from) {
            self.reserve.left((flow.place.slot, former), handle);
        }
        if flow.sender.replace((from, sender)).is_none() {
            common.coflows.advance(
                &mut flow.place,
                Side::Receives,
                from,
                flow.received.prefix(),
            );
        }
        self.owe_answer(now, common, handle);
    }

    pub fn handle_reoffer(
        &mut self,
        now: Nanos,
        common: &mut Common,
        from: HostId,
        offer: Reoffer,
    ) {
        let (sender, epoch) = (offer.sender, offer.demand.epoch);
        let flow = self.flows.get_mut(&offer.receiver);
        let Some(flow) = flow.filter(|flow| flow.sender == Some((from, sender))) else {
            // The sender then makes its offer in full.
            return common.outbox.push(from, Frame::Later { sender, epoch });
        };
        (common.coflows).hear(now, &mut flow.place, from, Side::Sends, offer.report);
        flow.demand.renew(offer.demand);
        flow.named = true;
        self.owe_answer(now, common, offer.receiver);
    }

    /// Takes a flow from a sender that has been barred. What has arrived stays, for the next one.
    pub fn dismiss(&mut self, now: Nanos, common: &mut Common, handle: Handle, host: HostId) {
        let flow = self.flows.get_mut(&handle).expect("a coflow's flows exist");
        flow.displaced.take_if(|((from, _), _)| *from == host);
        // A flow that only awaits its sync keeps the name of its sender, so that its copy can give
        // way to a stand-in's.
        let is_whole = flow.bytes_left == 0;
        if (flow.sender.take_if(|(from, _)| *from == host && !is_whole)).is_some() {
            (flow.sender, flow.demand) = match flow.displaced.take() {
                Some((sender, demand)) => (Some(sender), demand),
                None => Default::default(),
            };
            self.outstanding.void(handle, 0..u64::MAX);
            flow.unclaim(0..flow.meta.length);
            flow.named = false;
        }
        self.reserve.left((flow.place.slot, host), handle);
        self.wake(now, common, handle);
    }

    pub(super) fn owe_answer(&mut self, now: Nanos, common: &mut Common, handle: Handle) {
        let flow = self.flows.get_mut(&handle).expect("the caller found it");
        // Its sender is alive, and may be another host than the one that fell silent.
        flow.asleep = false;
        if !std::mem::replace(&mut flow.owes_answer, true) {
            self.answers.push(handle);
        }
        self.settle(now, common, handle);
    }
}
