//! Passes a loan through less room than its flows take together.
//!
//! Once a loan is short of room, it deletes the flows that its read has had, and fetches only those that
//! the read waits for. A read that takes them in order needs its next flow most, so later ones give way to that.
//!
//! A read may pause for ever. So a loan of several flows is short unless it leaves others far more room than it holds.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::Member;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::transport::Port;
use crate::{FlowId, Run};

/// How many bytes a loan leaves for each that it holds.
const LEFT_FOR_EACH: u64 = 3;
/// However large its flows, a short loan considers so many at once.
const LEAST_REACH: u64 = 16;

#[derive(Default)]
pub struct Borrowed {
    /// The [read](crate::request::Caller::loan) that it is for.
    pub number: u64,
    /// The read's flows, if it takes them in order, until the loan is short.
    order: Vec<Run>,
    pub is_short: bool,
    /// Sources spend no flow, and have their own way to wait for room.
    pub is_for_sources: bool,
    /// From then on the place of each.
    places: FxHashMap<FlowId, u64>,
    /// About how many flows it has room for.
    reach: u64,
    /// The flows that the read has had, and those of them that may still be on the disk.
    pub spent: BTreeSet<FlowId>,
    kept: Vec<FlowId>,
}

impl Borrowed {
    pub fn new(number: u64, order: Vec<Run>, is_for_sources: bool) -> Self {
        Self {
            is_for_sources,
            number,
            order,
            ..Self::default()
        }
    }

    pub fn spend(&mut self, flows: Vec<FlowId>) {
        self.spent.extend(&flows);
        self.kept.extend(flows);
    }

    /// Tells the flows that would have to make way again before their turn, given those that the read waits for.
    pub fn too_early(&self, awaited: &[FlowId]) -> impl Fn(FlowId) -> bool + use<'_> {
        let next = awaited.iter().filter_map(|&it| self.place_of(it)).min();
        let end =
            (next.filter(|_| !self.is_for_sources)).map(|it| it + self.reach.max(LEAST_REACH));
        move |flow| end.is_some() && self.place_of(flow) >= end
    }

    pub fn place_of(&self, flow: FlowId) -> Option<u64> {
        self.places.get(&flow).copied()
    }
}

impl Member {
    /// The room that there must be for so many more `flows`, which take `more` bytes.
    pub(super) fn room_needed_for(&self, flows: usize, more: u64) -> u64 {
        let held = self.room.charge.allowed;
        let is_read_ahead = more > 0 && (held > 0 || flows > 1);
        match &self.loan {
            Some(loan) if is_read_ahead && !loan.is_for_sources => {
                more.saturating_add(held.saturating_add(more).saturating_mul(LEFT_FOR_EACH))
            }
            _ => more,
        }
    }

    /// A flow has come. If the read has had it from this host's own copy, nothing else would free its room.
    pub(super) fn note_borrowed(&mut self, all: &Resources, flow: FlowId) {
        let key = self.key_of(flow);
        if let Some(loan) = &mut self.loan
            && loan.spent.contains(&flow)
            && !all.readers.wait_for(key)
        {
            loan.kept.push(flow);
        }
    }

    /// Holders go on offering all that the loan asked for before it was short, a few flows at a time.
    pub(super) fn decline_early_offers(&mut self, cx: &Context, all: &Resources, net: &mut Port) {
        let is_asked = !self.room.waiting.is_empty();
        let Some(loan) = self.loan.as_ref().filter(|it| it.is_short && is_asked) else {
            return;
        };
        let is_early = loan.too_early(&all.readers.flows(self.ticket));
        let waiting = self.room.waiting.keys().copied();
        let early = waiting.filter(move |&it| is_early(it));
        for flow in Vec::from_iter(early.filter(|it| self.incoming.get(it) == Some(&None))) {
            self.room.waiting.edit(|all| all.remove(&flow));
            self.give_up_on(cx, net, flow);
        }
    }

    /// No waiting flow fits. Gives up on those that have room and no reader, since they may never be asked for again.
    /// Returns whether a reader waits for any that has room.
    pub(super) fn keep_awaited(&mut self, cx: &Context, all: &Resources, net: &mut Port) -> bool {
        let offered = self.room.lent.iter().copied();
        let (awaited, others): (Vec<_>, Vec<_>) = offered
            .filter(|it| {
                self.incoming.get(it) == Some(&None) && !self.room.waiting.contains_key(it)
            })
            .partition(|&it| all.readers.wait_for(self.key_of(it)));
        for flow in others {
            self.give_up_on(cx, net, flow);
        }
        !awaited.is_empty()
    }

    /// Frees what a loan can do without. Returns whether more room will come of that, or of its read.
    pub(super) fn thin_loan(&mut self, cx: &mut Context, all: &Resources, net: &mut Port) -> bool {
        let Some(loan) = &mut self.loan else {
            return false;
        };
        loan.is_short = true;
        let offered = self.room.waiting.values().sum::<u64>();
        if let Some(usual) = offered.checked_div(self.room.waiting.len() as u64) {
            let room = all
                .ledger
                .unpromised()
                .saturating_add(self.room.charge.allowed);
            loan.reach = room / (LEFT_FOR_EACH + 1) / usual.max(1);
        }
        for (flow, place) in loan.order.drain(..).flat_map(Run::flows).zip(0..) {
            loan.places.entry(flow).or_insert(place);
        }
        let mut unneeded = std::mem::take(&mut loan.kept);
        let place_of = |flow| self.loan.as_ref()?.place_of(flow);
        let waiting = self.room.waiting.keys().copied();
        let awaited = waiting.filter(|&it| all.readers.wait_for(self.key_of(it)));
        // The room of what was last deleted takes a moment to come back.
        let is_stuck = self.room.retry_at.is_some_and(|at| at <= cx.now()) && unneeded.is_empty();
        if is_stuck && let Some(next) = awaited.filter_map(place_of).min() {
            let saved = (self.incoming.iter()).filter_map(|(&flow, it)| it.and(Some(flow)));
            unneeded.extend(saved.filter(|&it| place_of(it) > Some(next)));
        }
        let has_flows = self.saved > 0 && self.loan.as_ref().is_some_and(|it| !it.is_for_sources);
        for flow in unneeded {
            if let Some(copy) = self.count(flow, None) {
                net.forget(self.key_of(flow).with_copy(copy.number));
                self.discard(cx, flow, copy);
            }
        }
        if has_flows {
            self.room.waiting_since = cx.now();
        }
        has_flows
    }
}
