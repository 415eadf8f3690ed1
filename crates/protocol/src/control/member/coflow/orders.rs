//! Acts on the steward's briefs, shares and orders, and on the verdict.

use super::lease::Lease;
use super::repair::refetch_interval;
use super::{Member, check_interval};
use crate::FlowId;
use crate::control::context::Context;
use crate::control::link::Watch;
use crate::control::member::ledger::draining;
use crate::control::member::resources::Resources;
use crate::control::member::state::{Orders, Past, Tie};
use crate::control::message::{Brief, Decision, Order, Role, Share};
use crate::control::record::sums::ContentSum;
use crate::control::shares::{self, Part};
use crate::request::Verdict;
use crate::transport::{Port, Question};

impl Member {
    pub fn join(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        mut brief: Brief,
        share: Share,
    ) {
        match brief.role {
            Some(Role::Copy(coflow) | Role::Loan(coflow)) => {
                self.derived_from = Some(Box::new(coflow))
            }
            Some(Role::Relieved) => self.is_relieved = true,
            None => {}
        }
        self.remembrance.was_disowned = false;
        let has_gone_back = brief.has_gone_back == Some(true);
        if has_gone_back {
            brief.decision = self.note_gone_back(cx, all, &share);
        }
        self.room.was_whole |= brief.again && matches!(brief.role, Some(Role::Copy(_)));
        let (fresh, restored) = (self.term().is_none(), self.room.restored());
        if fresh {
            let lease = Lease::new(cx, &brief);
            self.tenant = all.ledger.name(&brief.tenant);
            self.batches = brief.fates.is_some().then(Box::default);
            self.sources.are_independent = brief.fates.is_some();
            self.sources.rank = cx.first_rank(&brief.profile);
            net.open(brief.profile);
            self.restore(cx, all, net);
            self.keep_room(all, net);
            self.label = brief.label.into();
            self.lease = lease;
        }
        self.lease.keeps_flows = brief.kept;
        self.lease.is_undecided = brief.is_undecided == Some(true);
        let old = std::mem::replace(&mut self.tie, Tie::Led(brief.ballot)).term();
        cx.rewatch(
            old.map(|term| term.host),
            Some(brief.ballot.host),
            Watch::Loose,
        );
        (self.excuse, self.is_unlisted) = (None, false);
        self.rerouted
            .iter_mut()
            .for_each(|it| it.was_cleared = false);
        self.vouchings.clear();
        self.seeks_proof = false;
        self.seek_again();
        (self.reported, self.upto, self.is_stranded) = (None, 0, false);
        (self.serial, self.brief_serial, self.orders) = (brief.serial, brief.serial, Orders::Whole);
        if let Some(key) = self.admission.key().or(brief.key) {
            self.admission.hear(key);
        }
        self.check_at = cx.now() + check_interval(cx);
        let undecided = brief.decision.is_none() && !self.is_decided();
        let restarted = all.rejoining.remove(&self.ticket);
        if let Some(batches) = &mut self.batches {
            batches.start_again();
        }
        if let Some(fates) = &brief.fates {
            self.hear_fates(cx, all, net, fates);
        }
        // Any other share has just been admitted, though against the known tenants' bytes only.
        let unproven = brief.again || restarted || !all.unowned.is_empty();
        let refusal = (undecided && !fresh)
            .then(|| self.vet_reroutes(cx, (all, net), &share))
            .flatten();
        let gains = |part: &&Part| part.flows_in() + part.flows_out() > 0 && !self.has(part);
        let gained = Vec::from_iter(
            share
                .parts
                .iter()
                .filter(|it| refusal.is_some() && gains(it))
                .map(|it| it.batch),
        );
        if let Some(error) = refusal.clone().filter(|_| self.batches.is_none()) {
            self.doom(error);
        }
        let excess = (undecided && unproven && !(refusal.is_some() && self.batches.is_some()))
            .then(|| self.vet(cx, (all, net), &share, restored))
            .flatten();
        let again = brief.again || brief.replayed || restarted;
        self.content.first_hand |= fresh && !again;
        self.content.replayed_draft = fresh && !brief.again && !restarted && brief.key.is_none();
        self.content.restarted |= restarted;
        self.sources.expect(brief.sums);
        self.sources.has_gone_back |= has_gone_back;
        self.sources.ask_ages_again();
        let is_closed = undecided
            && if fresh {
                cx.may_stop || (cx.is_draining() && !restarted)
            } else {
                self.takes_no_more(cx)
            };
        let sends = undecided && !has_gone_back;
        self.take_on(cx, all, net, share, sends.then_some(again));
        if has_gone_back {
            self.hold_verdicts_flows(cx, all, net);
        }
        if let Some(batches) = self.batches.as_ref().filter(|_| is_closed) {
            self.refuse_batches(batches.newcomers(), &draining(cx));
        } else if let Some(error) = &refusal {
            self.refuse_batches(gained, error);
        }
        self.sources.expect(Vec::new());
        self.sources.review_debt(brief.is_in_debt && undecided);
        if brief.sealed {
            self.sources.seal(cx, (net, &mut all.tokens));
        }
        if (brief.decision.as_ref()).is_some_and(|it| it.verdict == Verdict::Complete) {
            (self.logged_terms).edit(|all| all.extend(brief.read.iter().copied()));
        }
        self.take_readings(cx, brief.read);
        if let Some(fates) = brief.fates {
            self.follow_fates(cx, all, net, *fates);
        }
        self.retell();
        if let Some(error) = excess.filter(|_| self.lacks_flows()) {
            self.fail(cx, all, error);
        }
        if let Some(decision) = brief.decision {
            self.doubt_restored(&decision);
            self.learn(cx, all, net, decision);
            self.seek_permit(cx);
            // The verdict may have called off a check of its sources, which a report would wait for.
            self.report_now(cx);
        }
        self.settle(cx, all, net);
        // A new steward changes nothing between members, unless a request died with the old one.
        let unsure =
            self.past == Past::Unsure || (fresh && (brief.again || cx.link().is_young(cx.now())));
        let asks = (unsure && (brief.again || brief.replayed)) || self.fetching;
        self.past = match unsure {
            true if brief.replayed && !brief.again => Past::Replayed,
            true if !asks => Past::Unsure,
            _ => Past::Settled,
        };
        if asks {
            self.fetch_missing(cx, all, net);
        }
        self.check_room(cx, all, net);
    }

    pub fn obey(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        serial: u32,
        order: Order,
    ) {
        if self.orders == Orders::Broken && matches!(order, Order::Decided(_)) {
            self.orders = Orders::Ignored;
            self.tie.seek(cx.now());
        }
        if self.orders == Orders::Ignored {
            return;
        }
        self.serial = serial;
        let soon = cx.now() + check_interval(cx);
        self.check_at = if self.check_at <= cx.now() {
            soon
        } else {
            self.check_at.min(soon)
        };
        match order {
            Order::Add(share) => {
                // An independent coflow's excuse is only for the batches that it has handed on.
                (self.excuse).take_if(|_| self.derived_from.is_none() && self.batches.is_none());
                let (had, demand) = (self.room.charge, self.demand(net, &share.parts));
                let admitted = match self.takes_no_more(cx) {
                    true => Err(draining(cx)),
                    false => all.ledger.admit(cx, &self.tenant, Some(had), demand),
                };
                match admitted {
                    Ok(()) => {
                        let grows = demand.charge.bytes() > had.bytes();
                        self.room.in_doubt |= grows && !all.unowned.is_empty();
                        let doubted = self.perhaps_acknowledged(cx, &share);
                        let again = self.past == Past::Replayed && cx.link().is_young(cx.now());
                        self.take_on(cx, all, net, share, (!self.is_decided()).then_some(again));
                        self.settle(cx, all, net);
                        self.fetch_unsaved(cx, doubted);
                        if self.derived_from.is_some() {
                            // Its flows may have come first, and it has no check of sources to report.
                            self.report_sum(cx);
                        }
                    }
                    Err(error) if let Some(batches) = &mut self.batches => {
                        for part in share.parts {
                            batches.fail(part.batch, error.clone());
                        }
                        self.upto = share.upto;
                    }
                    Err(error) => self.fail(cx, all, error),
                }
            }
            Order::Fates(mut fates) => {
                if self.orders != Orders::Whole {
                    // A lost reroute may have taken flows from it, whose copies it must not serve.
                    fates.saved.clear();
                }
                self.hear_fates(cx, all, net, &fates);
                self.read_back(cx, &fates.owed);
                self.follow_fates(cx, all, net, *fates);
                self.settle(cx, all, net);
                self.check_room(cx, all, net);
            }
            Order::Resend(flows, sums, terms) if !self.is_closed() => {
                (self.sources).set_recorded(cx, (net, &mut all.tokens), sums, terms);
                self.sources.resend(cx, (net, &mut all.tokens), flows);
            }
            Order::Recheck if !self.is_decided() => {
                self.sources.check_again(cx, (net, &mut all.tokens));
            }
            Order::Resend(..) | Order::Recheck => {}
            Order::Offer(sums) => self.sources.offer_noted(cx, net, sums),
            Order::Spare(hosts) => {
                self.sources.spare(cx, (net, &mut all.tokens), &hosts);
                if !self.sources.is_busy() {
                    self.report_at = Some(cx.now());
                }
            }
            Order::Retell => {
                self.sources.untold.tells_all = true;
                self.retell();
                self.report_at = Some(cx.now());
            }
            Order::Confirm { key, kept } => {
                self.lease.keeps_flows = kept;
                self.admission.hear(key);
                self.seek_permit(cx);
            }
            Order::Decided(decision) => {
                // The verdict may rest on a receipt from before this host took other bytes, or an old disk.
                let has_same = decision.content == self.content_sum().map(ContentSum::Digests);
                if self.past == Past::Replayed || !has_same {
                    self.doubt_restored(&decision);
                }
                self.learn(cx, all, net, decision);
                self.seek_permit(cx);
            }
            Order::ReadBack => {
                self.reread_all(cx, |_| true);
                (self.told_reading, self.report_at) = (Some(true), Some(cx.now()));
            }
            Order::Probe(question) => {
                self.seeks_proof = false;
                self.probe(cx, Some(question));
            }
            Order::TakeStock => self.report_stock(cx),
            Order::Poll(senders) if senders.is_empty() => net.ask(self.ticket, Question::Report),
            Order::Poll(senders) => self.report_deliveries(cx, senders),
        }
    }

    /// With `send` it also sends its sources, and is told whether an earlier boot may have.
    pub(super) fn take_on(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        share: Share,
        send: Option<bool>,
    ) {
        let routed = shares::routed(&share.parts);
        for part in share.parts {
            if self.has(&part) {
                continue;
            }
            self.reserve(all, net, &part);
            if let Some(batches) = &mut self.batches {
                batches.take_on(&part, part.footprint(self.room.charge.weights));
            }
            if let Some(change) = &part.change {
                self.change(cx, all, net, (part.batch, change), send.is_some());
                // A reader may have begun with the former receiver's copies.
                self.content.first_hand &= part.receives.is_empty();
                self.content.replayed_draft &= part.receives.is_empty();
            }
            net.extend(self.ticket, &part.stake);
            self.sources.untold.take_on(&part);
            let declared = part
                .receives
                .iter()
                .filter(|run| send.is_some() && run.bytes.is_some() && self.batches.is_none());
            (self.declared).edit(|all| all.extend(declared.map(|run| (part.batch, *run))));
            self.incoming.reserve(part.flows_in() as usize);
            for index in part.incoming() {
                let batch = part.batch;
                self.expect_flow(cx, all, net, FlowId { batch, index });
            }
            let again = send != Some(false);
            let start = (send.is_some() && !self.is_saved_batch(part.batch)).then_some(self.upto);
            let from = (again, self.term().map(|term| term.host));
            (self.sources).add(cx, (net, &mut all.tokens), part, start, from);
        }
        self.set_routed(routed);
        self.upto = self.upto.max(share.upto);
        self.recharge(cx, all, net);
        self.check_declared(cx);
    }

    /// The flow is this host's to receive, and may be on its disk already.
    pub(super) fn expect_flow(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) {
        let known = self.incoming.len();
        self.incoming.get_or_insert(flow, None);
        if self.incoming.len() > known
            && let Some(copy) = net.take_saved(self.key_of(flow))
        {
            self.receive(flow, copy);
            let key = self.key_of(flow).with_copy(copy.number);
            if all.take_damage(key) {
                self.on_damage(cx, key);
            }
        }
    }

    fn learn(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port, decision: Decision) {
        let verdict = decision.verdict.clone();
        if !self.is_decided() {
            self.sources.untold.clear();
            // An independent coflow's excuse was only for the batches that it has handed on.
            self.excuse.take_if(|_| self.batches.is_some());
            if cx.is_moving {
                // It may need an excuse only from now on, and the steward may not know that it leaves.
                self.report_at = Some(cx.now());
            }
        }
        if let Verdict::Failed(failure) = &verdict {
            // What was saved can still be read, but only saved batches move.
            if self.batches.is_some() {
                self.stop_unsaved_batches(cx, all, net, failure);
                self.report_at = Some(cx.now());
            } else {
                net.close_and_count(self.ticket);
                self.sources.close_all(cx, (net, &mut all.tokens));
            }
            if self.batches.is_none() {
                self.content.revised = decision.revised;
                self.forget_unrecorded();
            }
            if self.derived_from.is_none() && (self.content.has_fed || !self.content.first_hand) {
                // Its lot may have copies, which are now compared with it.
                self.report_at = Some(cx.now());
            }
        } else {
            self.sources.complete(cx, (net, &mut all.tokens));
            self.content.hear(&decision);
            self.store_completion(cx);
            if self.lacks_flows() && self.fetch_at.is_none() {
                self.fetch_at = Some(cx.now() + refetch_interval(cx));
            }
        }
        // The verdict has counted these copies, or else they are unproven by now.
        let awaited = Vec::from_iter(self.awaiting_stand_ins());
        self.outcome = verdict.into();
        self.source_faults.clear();
        self.met.clear();
        let mut unrecorded = self.take_unrecorded();
        if self.batches.is_some() {
            unrecorded.extend(all.readers.flows(self.ticket));
        }
        if self.is_complete() {
            let read = self.read.take().map(|read| read.recorded());
            let read = read.unwrap_or_default();
            if self.batches.is_some() {
                self.logged_terms
                    .edit(|all| all.extend(read.iter().copied()));
            }
            self.take_proofs(read);
        }
        self.settle_former_copies(cx, net);
        let aside = self.copies.asides().map(|it| it.0);
        for flow in Vec::from_iter(aside.chain(all.readers.flows(self.ticket))) {
            self.try_spares(cx, all, net, flow);
        }
        self.settle(cx, all, net);
        (unrecorded.into_iter()).for_each(|flow| self.serve(cx, all, flow));
        (awaited.into_iter()).for_each(|flow| self.serve(cx, all, flow));
        self.recharge(cx, all, net);
    }
}
