//! What a steward knows of one member, and the orders that it numbers for it.

use std::collections::BTreeSet;

use super::Clearance;
use super::receipts::{Speaker, Told};
use super::waivers::Waiver;
use crate::control::context::Context;
use crate::control::message::{Decision, Order, ToMember, Upkeep};
use crate::control::record::{Record, Saved};
use crate::control::shares::{self, Part};
use crate::request::Holdup;
use crate::sparse::Sparse;
use crate::transport::Gait;
use crate::{Digest, FlowId, HostId, Nanos, Ticket};

#[derive(Default)]
pub(super) struct MemberView {
    pub host: HostId,
    /// Serials: of the last order sent, the last that gave it work, and the last it reported on.
    pub serial: u32,
    pub busy_serial: u32,
    pub heard_serial: u32,
    /// That of the last order that dropped a batch. An earlier report may count its flows.
    pub drop_serial: u32,
    /// That of its last share, unless it may have restarted or missed something since.
    pub brief_serial: Option<u32>,
    /// It has parts in the log's first `shared` batches, and has checked the first `checked`.
    pub shared: u32,
    pub checked: u32,
    /// What its reports must say of reroutes. Any other is about flows that it has had or will have.
    pub routed: u32,
    /// How many flows it receives and sends, and what it last said of them.
    pub receives: u32,
    pub sends: u32,
    /// It knows that the ticket is admitted, and the verdict. With both it serves readers unaided.
    pub confirmed: bool,
    pub knows_verdict: bool,
    pub saved: u32,
    pub opened: u32,
    pub content: Option<Digest>,
    pub revised: bool,
    /// See [`Finish::moved`](crate::control::record::receipt::Finish::moved).
    pub moved: u32,
    pub told: Option<Box<Told>>,
    pub speaker: Speaker,
    /// The serial of the order to tell the terms of all its flows.
    pub retell_serial: Option<u32>,
    /// The sums differ, and it may be the one that can mend that.
    pub is_questioned: bool,
    /// It has been told of all the silent receivers that need no offers.
    pub is_spared: bool,
    /// A reroute has taken flows from it, whose copies it keeps until the gate lets them go.
    pub has_former_copies: bool,
    /// The verdict waits for a copy of its lot.
    pub owes_copy: bool,
    /// See [`Report::departure`](crate::control::message::Report::departure).
    pub departure: Option<u32>,
    /// The one under which it has been told that an open independent coflow can do without its former copies.
    pub excused_departure: Option<u32>,
    pub upkeep: Option<Upkeep>,
    pub held: Option<Box<Digest>>,
    /// Each batch that it sends in has a fate, so nothing waits for its sources.
    pub is_settled: bool,
    /// See [`Record::debtors`].
    pub is_in_debt: bool,
    /// Its sources that another opening may have sent, until the log has its own sum for them.
    pub unnoted: Sparse<BTreeSet<FlowId>>,
    /// The batches whose sums it has been asked for since its last whole share.
    pub summed_batches: Sparse<BTreeSet<u32>>,
    /// For a status. Unlike `saved`, it stands until the next report.
    pub progress: Saved,
    /// That counts nothing of the batches from this position on.
    pub progress_below: u32,
    /// It has refused its last share.
    pub has_refused: bool,
    pub sending: bool,
    /// All that it sends may have been saved at some time: it has said so, or has had its share before.
    pub may_have_delivered: bool,
    pub waiver: Option<Box<Waiver>>,
    pub holdup: Option<Holdup>,
    pub gaits: [Gait; 2],
    /// When its answer to a poll was due, if it has not reported since.
    pub answer_by: Option<Nanos>,
    /// When it last came to have work. Its silence before then does not count against it.
    pub awaited_since: Nanos,
}

impl MemberView {
    pub(super) fn is_saved(&self) -> bool {
        self.saved == self.receives
    }

    pub(super) fn has_opened(&self) -> bool {
        self.is_settled || (self.opened == self.sends && self.unnoted.is_empty())
    }

    /// Whether a verdict may do without its word on its sources. The log has every version but the first.
    pub(super) fn is_excused(&self, cx: &Context) -> bool {
        self.unnoted.is_empty() && (cx.link().is_suspect(self.host) || self.waiver.is_some())
    }

    /// Whether reroutes have taken all its flows. It stays in the crew, to hear of that.
    pub(super) fn is_replaced(&self) -> bool {
        self.receives == 0 && self.sends == 0
    }

    pub(super) fn has_content(&self) -> bool {
        self.is_saved() && (self.receives == 0 || self.content.is_some())
    }

    /// Whether it has said all that a verdict needs, if that has its word on its sources or can do without.
    pub(super) fn has_reported(&self, has_opened: bool) -> bool {
        self.has_content() && has_opened && !self.owes_check()
    }

    /// One whose sources have all been rerouted owes none.
    pub(super) fn owes_check(&self) -> bool {
        self.is_in_debt && self.sends > 0 && !self.is_settled
    }

    pub(super) fn has_sent(&self) -> bool {
        let is_waived =
            self.waiver.as_ref().is_some_and(|it| it.is_settled()) && self.unnoted.is_empty();
        self.is_settled
            || ((is_waived || (self.has_opened() && !self.sending)) && !self.owes_check())
    }

    /// Whether the verdict needs nothing more from it. Only then may it be silent for good.
    pub(super) fn is_done(&self) -> bool {
        self.has_content() && self.has_sent() && !self.is_questioned && !self.owes_copy
    }

    /// It is about to be given work.
    pub(super) fn rouse(&mut self, cx: &Context) {
        if self.is_done() {
            self.awaited_since = cx.now();
        }
    }

    /// The same for a question that the verdict needs answered. A receipt buys no time for that.
    pub(super) fn rouse_to_answer(&mut self, cx: &Context) {
        if self.speaker != Speaker::Receipt {
            self.rouse(cx);
        }
    }

    pub(super) fn order(&mut self, cx: &mut Context, ticket: Ticket, order: Order) {
        self.serial += 1;
        cx.tell_member(self.host, ticket, ToMember::Order(self.serial, order));
    }

    pub(super) fn confirm(&mut self, cx: &mut Context, record: &Record) {
        if !std::mem::replace(&mut self.confirmed, true) {
            let order = Order::Confirm {
                key: record.key,
                kept: record.lease.keeps_flows(),
            };
            self.order(cx, record.ticket, order);
        }
        if !self.knows_verdict {
            self.tell_verdict(cx, record);
        }
    }

    pub(super) fn decision(&self, record: &Record) -> Option<Decision> {
        Some(Decision {
            keeps_formers: self.has_former_copies.then_some(true),
            ..record.decision_for(self.host)?
        })
    }

    pub(super) fn drop_former_copies(&mut self, cx: &mut Context, record: &Record, _: Clearance) {
        self.has_former_copies = false;
        self.tell_verdict(cx, record);
    }

    pub(super) fn tell_verdict(&mut self, cx: &mut Context, record: &Record) {
        if let Some(decision) = self.decision(record) {
            self.knows_verdict = true;
            self.order(cx, record.ticket, Order::Decided(decision));
        }
    }

    pub(super) fn take_on(&mut self, parts: &[Part], upto: u32) {
        self.receives += parts.iter().map(Part::flows_in).sum::<u64>() as u32;
        self.sends += parts.iter().map(Part::flows_out).sum::<u64>() as u32;
        for part in parts {
            let Some(change) = &part.change else { continue };
            if !change.leaving.is_empty() || !part.receives.is_empty() {
                self.moved = self.moved.max(change.position + 1);
            }
            self.receives -= change.flows_in() as u32;
            self.sends -= change.flows_out as u32;
            self.has_former_copies |= !change.leaving.is_empty();
        }
        self.routed = self.routed.max(shares::routed(parts));
        self.sending |= self.sends > 0 && parts.iter().any(|part| !part.sends.is_empty());
        if parts.iter().any(|part| !part.sends.is_empty()) {
            self.may_have_delivered = false;
            if let Some(waiver) = &mut self.waiver {
                waiver.note_need(parts.iter().map(|it| it.batch));
            }
            let is_reroute = parts.iter().any(|it| it.change.is_some());
            (self.waiver).take_if(|it| is_reroute || !it.hinders_nothing());
        }
        self.busy_serial = self.serial + 1;
        self.shared = upto;
    }
}
