//! What a member does as one of several holders of its flows.

use super::Member;
use crate::control::context::Context;
use crate::control::member::state::Outcome;
use crate::control::message::{Departure, Excuse, Shortage, ToSteward};
use crate::io::FlowCopy;
use crate::request::{Caller, Code, Error};
use crate::{Digest, FlowId, FlowKey, FlowMeta, HostId, Run, Stamp, Ticket};

/// When a flow could be sent to another holder.
pub enum Availability {
    /// From this copy, as this says.
    Now(FlowKey, FlowMeta),
    /// It has yet to be saved, or is being read again. [`Member::serve`] follows if it turns out sound.
    Later,
    /// The coflow is complete, and this host has lost the flow or cannot prove it.
    Lacking(Shortage),
}

impl Member {
    pub fn coflow_ticket(&self) -> Ticket {
        self.derived_from.as_deref().copied().unwrap_or(self.ticket)
    }

    /// Whether it has flows that a reader may come for, or is to get some.
    pub fn holds_flows(&self) -> bool {
        match self.failure() {
            Some(_) => self.saved > 0 || !self.copies.are_all_plain(),
            None => !self.incoming.is_empty(),
        }
    }

    /// Some flow of which it has a whole copy, in any state.
    pub fn sample(&self) -> Option<FlowId> {
        let mut counted = self
            .incoming
            .iter()
            .filter(|it| it.1.is_some())
            .map(|it| *it.0);
        let mut others = self.copies.asides().chain(self.copies.shelved());
        counted.next().or_else(|| Some(others.next()?.0))
    }

    /// A source may be its flow's last copy, until the steward says otherwise.
    pub fn needs_host(&self, cx: &Context) -> bool {
        if self.may_have_forgotten_flows
            || self.awaits_choice()
            || (self.may_have_unreadable_copies() && self.doubt(cx).is_some())
        {
            return true;
        }
        // Only a steward that leads can take an excuse back.
        let excuse = (self.excuse.as_ref())
            .filter(|it| it.number == cx.departures && !self.tie.is_seeking());
        let is_handed_over = excuse.is_some_and(|it| Some(it.held) == self.held_sum());
        let is_sender = self.derived_from.is_none() && !self.sources.is_empty();
        let is_busy = self.sources.is_busy();
        match (&self.outcome, &self.batches) {
            (Outcome::Complete, _) => {
                (self.holds_flows() && !(is_handed_over && self.lacks_flows()))
                    || is_busy
                    || self.former_flows().next().is_some()
                    || (is_sender && excuse.is_none())
            }
            (Outcome::Failed(_), _) => self.holds_flows() && !is_handed_over,
            (_, Some(batches)) => {
                self.has_batches_left(cx) || (excuse.is_none() && batches.has_handed_on())
            }
            (_, None) => {
                let is_succeeded =
                    self.incoming.is_empty() && excuse.is_some_and(|it| it.is_succeeded.is_some());
                self.lacks_flows() || is_busy || !(is_handed_over || is_succeeded)
            }
        }
    }

    /// A host stays a member of an independent coflow when all its batches have been dropped.
    pub fn has_part(&self, cx: &Context) -> bool {
        self.batches.is_none()
            || !self.incoming.is_empty()
            || !self.sources.is_empty()
            || self.has_given_up_flows()
            || self.needs_host(cx)
    }

    /// An operator may have been told that this host can go, and an independent coflow's sources go before its verdict.
    pub(super) fn takes_no_more(&self, cx: &Context) -> bool {
        // Not `needs_host`: an order withdraws the excuse, but cannot withdraw what the operator was told.
        cx.may_stop || (self.batches.is_some() && cx.is_draining() && !self.has_batches_left(cx))
    }

    fn has_batches_left(&self, cx: &Context) -> bool {
        self.incoming.len() > self.batches.as_ref().map_or(0, |it| it.refused_flows(cx))
            || self.sources.is_busy()
            || self.batches.as_ref().is_some_and(|it| it.is_moving())
            || self.owes_former_copies()
    }

    /// See [`Report::held`](crate::control::message::Report::held).
    pub(super) fn held_sum(&self) -> Option<Digest> {
        let is_open = self.copies.any_questioned()
            || self.copies.any_being_read()
            || !self.copies.shelved().all(|it| self.is_spare(it.0, it.1));
        match self.saved {
            _ if is_open => None,
            0 => Some(Digest::default()),
            saved => self.content.sum(saved as usize),
        }
    }

    /// Why it cannot tell which flows it lacks, if it cannot.
    pub(super) fn doubt(&self, cx: &Context) -> Option<Error> {
        self.doubt_given(cx, self.copies.doubted().next().is_some())
    }

    /// The same for some flows, given whether a disk has kept it from reading a copy of one of them.
    pub(super) fn doubt_given(&self, cx: &Context, has_unread_copy: bool) -> Option<Error> {
        cx.disk_in_doubt(self.ticket).or_else(|| {
            has_unread_copy.then_some(())?;
            let message = format!(
                "host {} has yet to read a disk that has just returned",
                cx.host()
            );
            Some(
                Error::new(Code::Unavailable, message)
                    .at(cx.host())
                    .retry_after(1_000),
            )
        })
    }

    /// Any flow that it lacks may be on a disk which this boot has never read.
    fn may_have_unreadable_copies(&self) -> bool {
        let is_owing = !self.is_decided() && self.batches.as_ref().is_some_and(|it| it.is_owing());
        self.lacks_flows()
            || is_owing
            || ((!self.is_complete() || self.content.keeps_formers) && self.has_given_up_flows())
    }

    pub(super) fn reread_all(&mut self, cx: &mut Context, wanted: impl Fn(&FlowCopy) -> bool) {
        let saved = (self.incoming.iter()).filter_map(|(&flow, &copy)| Some((flow, copy?)));
        for (flow, copy) in Vec::from_iter(saved.filter(|it| wanted(&it.1))) {
            self.reread(cx, flow, copy);
        }
    }

    /// Reads the copies that have no digest, and tries again those that could not be read.
    pub fn prepare_to_move(&mut self, cx: &mut Context) {
        for flow in Vec::from_iter(self.copies.shelved().map(|it| it.0)) {
            self.digest_shelf(cx, flow);
        }
        if !self.is_decided() {
            // Its reports need both of the others anyway.
            return;
        }
        self.reread_all(cx, |it| it.digest().is_none());
        for flow in Vec::from_iter(self.copies.asides().map(|it| it.0)) {
            self.retry_aside(cx, flow);
        }
    }

    pub fn on_excused(&mut self, steward: HostId, excuse: Option<Excuse>) {
        if self.term().is_some_and(|term| term.host == steward) {
            self.excuse = excuse.map(Box::new);
        }
    }

    /// Tells the steward if each of these flows can be served from here, or has a source that is of no use.
    pub fn vouch(&mut self, cx: &mut Context, steward: HostId, of: Departure, flows: Vec<Run>) {
        if self.term().is_none_or(|term| term.host != steward) {
            return;
        }
        let asked = self
            .vouchings
            .edit(|all| all.insert(of.sender, (of.number, flows.clone())));
        if asked.is_none_or(|it| it.0 != of.number) {
            if self.is_complete() {
                // No word on a source counts that is older than the departure.
                self.ask_again(cx);
            }
            for flow in flows.into_iter().flat_map(Run::flows) {
                self.copy_of(flow)
                    .inspect(|&copy| self.reread(cx, flow, copy));
            }
        }
        self.probe_for_vouchings(cx);
    }

    /// An index proves no bytes, so each departure's flows are first read back. That may be long ago by the answer.
    pub(super) fn probe_for_vouchings(&mut self, cx: &mut Context) {
        if !self.withholds_sum() && self.vouchings.values().any(|it| !it.1.is_empty()) {
            self.probe(cx, None);
        }
    }

    pub(super) fn answer_vouchings(&mut self, cx: &mut Context) {
        let Some(term) = self.term().filter(|_| !self.withholds_sum()) else {
            return;
        };
        let mut vouchings = self.vouchings.take();
        for (&sender, &mut (number, ref mut runs)) in
            vouchings.iter_mut().filter(|it| !it.1.1.is_empty())
        {
            let is_exposed = |&flow: &FlowId| {
                !matches!(self.availability(cx, flow), Availability::Now(..))
                    && !self.has_spoilt_source(flow)
            };
            let exposed = runs.drain(..).flat_map(Run::flows).find(is_exposed);
            let obstacle = exposed.and_then(|it| self.obstacle_to_source(it));
            if exposed.is_none() || obstacle.is_some() {
                let word = ToSteward::Vouched(self.ticket, Departure { sender, number }, obstacle);
                cx.tell_steward(term.host, self.id, word);
            }
        }
        self.vouchings.edit(|all| *all = vouchings);
    }

    /// Whether a reader must turn to the steward, for a flow that some other place may serve. The coflow has
    /// failed without it, or this host has refused it.
    pub fn sends_on(&self, cx: &Context, flow: FlowId) -> bool {
        let is_not_coming = self.failure().is_some() || self.refusal_of(cx, flow).is_some();
        let may_be_served = self.batches.is_none() || self.is_saved_batch(flow.batch);
        (is_not_coming && may_be_served && self.copy_of(flow).is_none())
            || self.is_chosen_elsewhere(flow)
    }

    /// Whether it waits for its disk to read the flow.
    pub fn is_reading(&self, flow: FlowId) -> bool {
        let others = self.copies.others(flow).map(|it| it.copy);
        others
            .chain(self.copy_of(flow))
            .any(|it| self.copies.is_being_read(flow, it))
    }

    pub fn is_loan(&self) -> bool {
        self.ticket.is_loan_of(self.coflow_ticket())
    }

    pub fn is_seen_by(&self, caller: &Caller) -> bool {
        (self.loan.as_ref()).is_none_or(|it| Some(it.number) == caller.loan)
    }

    pub fn report_now(&mut self, cx: &Context) {
        self.report_at = Some(cx.now());
    }

    /// A loan gets what a reader would.
    pub fn availability_for(
        &mut self,
        cx: &mut Context,
        flow: FlowId,
        loan: Option<Ticket>,
    ) -> Availability {
        let Some(loan) = loan else {
            return self.availability(cx, flow);
        };
        if self.goes_by_readings() {
            return self.availability_as_read(cx, flow);
        }
        match self.availability(cx, flow) {
            Availability::Now(..) if self.is_contested() && !self.may_be_read(flow) => {
                self.availability_as_read(cx, flow)
            }
            Availability::Now(
                key,
                FlowMeta {
                    length,
                    stamp: Stamp::First(digest),
                },
            ) if self.failure().is_some() => Availability::Now(
                key,
                FlowMeta {
                    length,
                    stamp: Stamp::Proven(digest),
                },
            ),
            Availability::Lacking(Shortage::Passing) => {
                Availability::Lacking(self.tell_loan(cx, flow, loan))
            }
            Availability::Later if self.failure().is_some() && self.copy_of(flow).is_none() => {
                Availability::Lacking(self.tell_loan(cx, flow, loan))
            }
            other => other,
        }
    }

    fn availability(&mut self, cx: &mut Context, flow: FlowId) -> Availability {
        if self.batches.is_some() && !self.is_complete() {
            return self.availability_in_batch(cx, flow);
        } else if !self.incoming.contains_key(&flow) && !self.copies.shelf(flow).is_empty() {
            return self.availability_of_former(cx, flow);
        }
        let Some(copy) = self.copy_of(flow) else {
            // An error that has passed must not cost another holder the flow.
            if self.is_complete() && self.incoming.contains_key(&flow) {
                self.call_up(cx, flow);
                self.retry_aside(cx, flow);
            }
            return match self.is_complete() {
                true => Availability::Lacking(self.shortage(cx)),
                false => Availability::Later,
            };
        };
        let Some(digest) = copy.digest() else {
            self.reread(cx, flow, copy);
            return Availability::Later;
        };
        let is_in_review =
            self.copies.is_being_read(flow, copy) || self.review_deadline().is_some();
        let stamp = match self.is_complete() {
            true if self.copies.is_unproven(flow) && !is_in_review => {
                return Availability::Lacking(self.shortage(cx));
            }
            _ if self.copies.withholds(flow) => return Availability::Later,
            true => Stamp::Proven(digest),
            false => Stamp::First(digest),
        };
        self.content.has_fed |= !self.is_decided();
        let (key, length) = (self.key_of(flow).with_copy(copy.number), copy.meta.length);
        Availability::Now(key, FlowMeta { length, stamp })
    }

    fn shortage(&mut self, cx: &Context) -> Shortage {
        self.content.has_readers = true;
        self.fetch_at.get_or_insert(cx.now());
        Shortage::Passing
    }

    /// The copy may only have been replaced since it was offered.
    pub fn on_unreadable_supply(&mut self, cx: &mut Context, key: FlowKey) {
        let (flow, is_it) = (key.with_copy(0).flow, |it: &FlowCopy| {
            it.number == key.copy()
        });
        if self.copy_of(flow).is_some_and(|it| is_it(&it)) {
            self.on_damage(cx, key);
        } else if !self.incoming.contains_key(&flow)
            && let Some(former) = self.copies.shelf(flow).iter().map(|it| it.copy).find(is_it)
        {
            self.reread(cx, flow, former);
        }
    }

    /// The other holders have changed, so what could not be had before is worth asking for at once.
    pub fn ask_again(&mut self, cx: &Context) {
        self.given_up = None;
        self.forget_answers();
        self.fetch_at = Some(cx.now());
    }
}
