//! Passes a loan through less room than its flows take together.
//!
//! Once a loan is short of room, it deletes the flows that its read has had, and fetches only those that
//! the read waits for. A read that takes them in order needs its next flow most, so the others give way to that.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::Member;
use crate::control::context::Context;
use crate::transport::Port;
use crate::{FlowId, Run};

#[derive(Default)]
pub struct Borrowed {
    /// The [read](crate::request::Caller::loan) that it is for.
    pub number: u64,
    /// The read's flows, if it takes them in order, until the loan is short.
    order: Vec<Run>,
    pub is_short: bool,
    /// Sources spend no flow, and have their own way to wait for room.
    pub is_for_sources: bool,
    /// From then on the same flows, from the first that the read has not had, and the place of each.
    line: VecDeque<FlowId>,
    places: FxHashMap<FlowId, u64>,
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

    pub fn place_of(&self, flow: FlowId) -> Option<u64> {
        self.places.get(&flow).copied()
    }
}

impl Member {
    /// Frees what a loan can do without. Returns whether more room will come of that, or of its read.
    pub(super) fn thin_loan(&mut self, cx: &mut Context, net: &mut Port) -> bool {
        let Some(loan) = &mut self.loan else {
            return false;
        };
        loan.is_short = true;
        let order = loan.order.drain(..).flat_map(Run::flows);
        for flow in order.filter(|it| self.incoming.contains_key(it)) {
            loan.places.entry(flow).or_insert(loan.line.len() as u64);
            loan.line.push_back(flow);
        }
        while loan.line.front().is_some_and(|it| loan.spent.contains(it)) {
            loan.line.pop_front();
        }
        let mut unneeded = std::mem::take(&mut loan.kept);
        let is_next_waiting =
            (loan.line.front()).is_some_and(|it| self.room.waiting.contains_key(it));
        // The room of what was last deleted takes a moment to come back.
        let is_stuck = self.room.retry_at.is_some_and(|at| at <= cx.now()) && unneeded.is_empty();
        if is_next_waiting && is_stuck && self.saved > 0 {
            unneeded.extend(
                self.incoming
                    .iter()
                    .filter_map(|(&flow, it)| it.and(Some(flow))),
            );
        }
        let has_flows = self.saved > 0 && !loan.is_for_sources;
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
