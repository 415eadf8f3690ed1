//! This host's part in one coflow.

mod batches;
mod borrowed;
mod former;
mod given_up;
mod holding;
mod judge;
mod lease;
mod proofs;
mod readings;
mod refused;
mod repair;
mod replace;
mod report;
mod reroute;
mod room;
mod shelf;
mod terms;
mod undigested;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::batches::Batches;
pub use self::borrowed::Borrowed;
use self::given_up::GivenUp;
pub use self::holding::Availability;
use self::lease::Lease;
pub use self::proofs::ProofPage;
use self::proofs::Proofs;
use self::readings::Read;
use self::repair::refetch_interval;
use self::reroute::Rerouted;
use self::terms::Terms;
use super::content::Content;
use super::ledger::{Charge, draining};
use super::resources::Resources;
use super::room::Room;
use super::source::too_short;
use super::sources::Sources;
use super::state::{Admission, Orders, Outcome, Past, Tie};
use crate::control::context::{Context, Flows, Records, Timer};
use crate::control::disk::Key;
use crate::control::link::Watch;
use crate::control::message::{Brief, Decision, Excuse, Finding, Order, Role, Share};
use crate::control::record::sums::ContentSum;
use crate::control::register::Ballot;
use crate::control::shares::{self, Receives};
use crate::io::{FlowCopy, Output, SourceInfo};
use crate::request::{Error, Verdict};
use crate::small_map::SmallMap;
use crate::sparse::Sparse;
use crate::transport::{Port, Question};
use crate::{CoflowId, Digest, FlowId, FlowKey, HostId, Nanos, Ticket};

pub struct Member {
    pub id: CoflowId,
    pub ticket: Ticket,
    /// The coflow's own ticket, if this one names a [copy](crate::control::record::holdings) or a loan.
    pub copy_of: Option<Box<Ticket>>,
    /// See [`ToMember::AskAgain`](crate::control::message::ToMember::AskAgain).
    silent_holder: Option<HostId>,
    pub loan: Option<Box<Borrowed>>,
    /// See [`Role::Relieved`].
    pub is_relieved: bool,
    /// See [`ToMember::Excused`](crate::control::message::ToMember::Excused).
    excuse: Option<Box<Excuse>>,
    /// The number of the last departure that it has read its flows for.
    prepared: Option<u32>,
    /// By sender, the last departure that it was asked to vouch for, with the flows if it has yet to look at them.
    vouchings: Sparse<BTreeMap<HostId, (u32, Vec<crate::Run>)>>,
    /// The host's running time when it joined.
    pub since_ms: u64,
    pub tie: Tie,
    pub admission: Admission,
    outcome: Outcome,
    /// Why sources cannot be sent, by first flow. Each fault goes if its source is rerouted.
    source_faults: Sparse<BTreeMap<FlowId, Error>>,
    past: Past,
    pub tenant: Arc<str>,
    pub label: Box<str>,
    pub lease: Lease,
    /// The flows that this host receives, with what it has saved of each.
    pub incoming: SmallMap<FlowId, Option<FlowCopy>>,
    saved: u32,
    /// By batch, the entries whose declared sizes have yet to be compared with what came.
    declared: Sparse<Vec<(u32, Receives)>>,
    /// Those that have been, until the verdict. Shorter copies may yet take the place of theirs.
    met: Sparse<Vec<(u32, Receives)>>,
    pub content: Content,
    pub sources: Sources,
    pub room: Room,
    rerouted: Option<Box<Rerouted>>,
    /// If the coflow is independent.
    batches: Option<Box<Batches>>,
    read: Option<Box<Read>>,
    proofs: Option<Box<Proofs>>,
    terms: Option<Box<Terms>>,
    /// Of its last order, and its last share.
    serial: u32,
    brief_serial: u32,
    orders: Orders,
    upto: u32,
    /// What the last report said of `checked`, unless one is owed.
    reported: Option<u32>,
    reported_sum: Option<Digest>,
    report_at: Option<Nanos>,
    /// A client wants the next report, so it is worth looking at every flow for a holdup.
    pub polled: bool,
    fetch_at: Option<Nanos>,
    /// It has asked for flows again, and does not have them all yet.
    fetching: bool,
    /// It has asked for a steward in vain, since its last share.
    pub is_stranded: bool,
    given_up: Option<Box<GivenUp>>,
    check_at: Nanos,
    /// The bytes stored by the last check.
    stored_bytes: u64,
    /// The silent receivers that it has flows for, and since when it has seen them so.
    unanswered: Sparse<Vec<(HostId, Nanos)>>,
    /// Until then, a stall is no reason to ask for flows.
    stall_excused_until: Nanos,
}

impl Member {
    pub fn new(id: CoflowId, ticket: Ticket, now: Nanos) -> Self {
        Self {
            id,
            ticket,
            copy_of: None,
            loan: None,
            is_relieved: false,
            excuse: None,
            prepared: None,
            vouchings: Sparse::default(),
            silent_holder: None,
            since_ms: 0,
            tie: Tie::Unbriefed { ask_at: now },
            admission: Admission::Unheard,
            outcome: Outcome::Open,
            source_faults: Sparse::default(),
            past: Past::Settled,
            tenant: Arc::default(),
            label: Box::default(),
            lease: Lease::default(),
            incoming: SmallMap::default(),
            saved: 0,
            declared: Sparse::default(),
            met: Sparse::default(),
            content: Content::default(),
            sources: Sources::new(ticket),
            room: Room::default(),
            rerouted: None,
            batches: None,
            read: None,
            proofs: None,
            terms: None,
            serial: 0,
            brief_serial: 0,
            orders: Orders::Whole,
            upto: 0,
            reported: None,
            reported_sum: None,
            report_at: None,
            polled: false,
            fetch_at: None,
            fetching: false,
            is_stranded: false,
            given_up: None,
            check_at: Nanos::MAX,
            stored_bytes: 0,
            unanswered: Sparse::default(),
            stall_excused_until: 0,
        }
    }

    /// What the ledger holds for it, if anything.
    pub fn charge(&self) -> Option<Charge> {
        self.term()
            .map(|_| self.room.charge)
            .or(self.room.restored())
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let saved = || {
            self.incoming
                .iter()
                .filter_map(|(&flow, &copy)| Some((flow, copy?.meta)))
        };
        assert_eq!(self.saved as usize, saved().count());
        assert_eq!(
            self.room.saved,
            saved().map(|(_, meta)| meta.length).sum::<u64>()
        );
        1 + self.incoming.len() + self.sources.audit()
    }

    pub fn failure(&self) -> Option<&Error> {
        match &self.outcome {
            Outcome::Failed(error) => Some(error),
            _ => None,
        }
    }

    /// Whether it has found why the coflow cannot complete, and awaits the verdict.
    pub fn is_doomed(&self) -> bool {
        self.outcome.fault().is_some()
    }

    pub fn is_decided(&self) -> bool {
        self.outcome.is_decided()
    }

    pub fn term(&self) -> Option<Ballot> {
        self.tie.term()
    }

    pub fn lacks_flows(&self) -> bool {
        (self.saved as usize) < self.incoming.len()
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.outcome, Outcome::Complete)
    }

    pub fn join(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        brief: Brief,
        share: Share,
    ) {
        match brief.role {
            Some(Role::Copy(coflow) | Role::Loan(coflow)) => self.copy_of = Some(Box::new(coflow)),
            Some(Role::Relieved) => self.is_relieved = true,
            None => {}
        }
        let (fresh, restored) = (self.term().is_none(), self.room.restored());
        if fresh {
            self.tenant = all.ledger.name(&brief.tenant);
            self.batches = brief.fates.is_some().then(Box::default);
            self.sources.are_independent = brief.fates.is_some();
            net.open(brief.profile);
            self.restore(cx, all, net);
            self.keep_room(all, net);
            self.label = brief.label.into();
            self.lease = Lease::new(cx, brief.lease_ms, brief.again);
        }
        (self.lease.keeps_flows, self.lease.is_closing) = (brief.kept, false);
        let old = std::mem::replace(&mut self.tie, Tie::Led(brief.ballot)).term();
        cx.rewatch(
            old.map(|term| term.host),
            Some(brief.ballot.host),
            Watch::Loose,
        );
        self.excuse = None;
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
        if let Some(error) = refusal {
            self.doom(error);
        }
        let excess = (undecided && unproven)
            .then(|| self.vet(cx, (all, net), &share, restored))
            .flatten();
        let again = brief.again || brief.replayed || restarted;
        self.content.first_hand |= fresh && !again;
        self.content.replayed_draft = fresh && !brief.again && !restarted && brief.key.is_none();
        self.content.restarted |= restarted;
        self.sources.expect(brief.sums);
        (self.sources).review_calls(cx, (net, &mut all.tokens), &share.parts);
        self.take_on(cx, all, net, share, undecided.then_some(again));
        self.sources.expect(Vec::new());
        self.sources.review_debt(brief.is_in_debt && undecided);
        if brief.sealed {
            self.sources.seal(cx, (net, &mut all.tokens));
        }
        self.take_readings(cx, brief.read);
        if let Some(fates) = brief.fates {
            self.follow_fates(cx, all, net, *fates);
        }
        self.retell();
        if let Some(error) = excess.filter(|_| self.lacks_flows()) {
            self.fail(error);
        }
        if let Some(decision) = brief.decision {
            self.doubt_restored(&decision);
            self.learn(cx, all, net, decision);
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
                self.excuse.take_if(|_| self.copy_of.is_none());
                let (had, demand) = (self.room.charge, self.demand(net, &share.parts));
                // An operator may have been told that this host can go.
                let admitted =
                    match self.batches.is_some() && cx.is_draining() && !self.needs_host(cx) {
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
                        if self.copy_of.is_some() {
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
                    Err(error) => self.fail(error),
                }
            }
            Order::Fates(mut fates) => {
                if self.orders != Orders::Whole {
                    // A lost reroute may have taken flows from it, whose copies it must not serve.
                    fates.saved.clear();
                }
                self.hear_fates(cx, all, net, &fates);
                self.follow_fates(cx, all, net, *fates);
                self.settle(cx, all, net);
                self.check_room(cx, all, net);
            }
            Order::Resend(flows, sums, terms) if self.failure().is_none() => {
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
            Order::Confirm {
                key,
                kept,
                is_closing,
            } => {
                (self.lease.keeps_flows, self.lease.is_closing) = (kept, is_closing);
                self.admission.hear(key);
            }
            Order::Decided(decision) => {
                // The verdict may rest on a receipt from before this host took other bytes, or an old disk.
                let has_same = decision.content == self.content_sum().map(ContentSum::Digests);
                if self.past == Past::Replayed || !has_same {
                    self.doubt_restored(&decision);
                }
                self.learn(cx, all, net, decision)
            }
            Order::ReadBack => self.reread_all(cx, |_| true),
            Order::TakeStock => self.report_stock(cx),
            Order::Poll(senders) if senders.is_empty() => net.ask(self.ticket, Question::Report),
            Order::Poll(senders) => self.report_deliveries(cx, senders),
        }
    }

    /// With `send` it also sends its sources, and is told whether an earlier boot may have.
    fn take_on(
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
                let flow = FlowId {
                    batch: part.batch,
                    index,
                };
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

    fn check_declared(&mut self, cx: &Context) {
        if self.lacks_flows() {
            return;
        }
        while let Some(&(batch, _)) = self.declared.last() {
            let last = self.declared.iter().rposition(|it| it.0 != batch);
            let start = last.map_or(0, |other| other + 1);
            let runs = Vec::from_iter(self.declared[start..].iter().map(|it| it.1));
            if let Err(error) = self.check_sizes(cx, batch, &runs) {
                return self.blame(batch, error);
            }
            self.met.edit(|all| {
                all.extend(
                    self.declared
                        .edit(|all| all.split_off(start))
                        .into_iter()
                        .rev(),
                )
            });
        }
    }

    /// No sender can tell that a receiver got too little, as from an index of zeros.
    fn check_sizes(&self, cx: &Context, batch: u32, runs: &[Receives]) -> Result<(), Error> {
        let mut sums = vec![0; runs.len()];
        for (at, index) in Receives::woven(runs) {
            let saved = self.incoming[&FlowId { batch, index }];
            sums[at] += saved.map_or(0, |copy| copy.meta.length);
        }
        for (run, bytes) in runs.iter().zip(sums).rev() {
            if let Some(declared) = run.bytes.filter(|&declared| bytes < declared) {
                let (host, first) = (cx.host(), run.indexes().next().unwrap_or(0));
                let what = format!("host {host}, the receiver of flow {first} in batch {batch},");
                return Err(too_short(&what, bytes, declared).at(host));
            }
        }
        Ok(())
    }

    fn learn(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port, decision: Decision) {
        let verdict = decision.verdict.clone();
        if !self.is_decided() {
            self.sources.untold.clear();
        }
        if verdict != Verdict::Complete {
            // What was saved can still be read, but nothing more moves.
            net.close_and_count(self.ticket);
            self.sources.close_all(cx, (net, &mut all.tokens));
        } else {
            self.sources.complete(cx, (net, &mut all.tokens));
            self.content.hear(&decision);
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
            if let Some(batches) = &mut self.batches {
                batches.terms.extend(read.iter().flatten().copied());
            }
            self.take_proofs(read.unwrap_or_default());
        }
        self.settle_former_copies(cx, net);
        let aside = self.content.doubts.iter().flat_map(|it| it.aside.keys());
        for flow in Vec::from_iter(aside.copied().chain(all.readers.flows(self.ticket))) {
            self.try_spares(cx, all, net, flow);
        }
        self.settle(cx, all, net);
        (unrecorded.into_iter()).for_each(|flow| self.serve(cx, all, flow));
        (awaited.into_iter()).for_each(|flow| self.serve(cx, all, flow));
        self.recharge(cx, all, net);
    }

    /// This host lacks room for the coflow, or for one of its independent batches.
    pub fn fail(&mut self, error: Error) {
        match &mut self.batches {
            Some(batches) => batches.fail_largest(error),
            None => self.doom(error),
        }
    }

    /// Tells the steward that the coflow cannot complete.
    fn doom(&mut self, error: Error) {
        if matches!(self.outcome, Outcome::Open | Outcome::Blaming(_)) {
            (self.outcome, self.report_at) = (Outcome::Doomed(Box::new(error)), Some(0));
        }
    }

    /// The same, for what a peer has sent or failed to answer in this batch.
    fn blame(&mut self, batch: u32, error: Error) {
        if let Some(batches) = &mut self.batches {
            batches.fail(batch, error);
        } else if matches!(self.outcome, Outcome::Open) {
            (self.outcome, self.report_at) = (Outcome::Blaming(Box::new(error)), Some(0));
        }
    }

    /// Stores that the ticket is admitted, once that is known to a host that may save its bytes.
    pub fn note_admission(&mut self, cx: &mut Context) {
        if let Admission::Heard(key) = self.admission
            && !self.incoming.is_empty()
        {
            self.admission = Admission::Stored(key);
            cx.store_since(Key::Admitted(self.ticket), &self.id, self.since_ms);
            cx.erase(Key::Member(self.ticket));
        }
    }

    pub fn on_saved(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        mut flows: Vec<FlowId>,
    ) {
        flows.retain(|&flow| {
            // A flow can arrive before the order that names it. It is counted when that comes.
            let is_awaited = matches!(self.incoming.get(&flow), Some(None));
            let Some(copy) = is_awaited
                .then(|| net.take_saved(self.key_of(flow)))
                .flatten()
            else {
                return false;
            };
            self.receive(flow, copy);
            true
        });
        if flows.is_empty() {
            return;
        }
        self.recharge(cx, all, net);
        for flow in flows {
            self.serve(cx, all, flow);
        }
        self.settle(cx, all, net);
        if !self.lacks_flows() {
            (self.report_at, self.fetching) = (Some(cx.now()), false);
            self.check_declared(cx);
        }
    }

    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        first: FlowId,
        result: Result<SourceInfo, Error>,
    ) {
        let before = self.sources.opened();
        let faulty = result
            .is_err()
            .then(|| self.sources.sharing_faults_of(first));
        match self
            .sources
            .on_opened(cx, (net, &mut all.tokens), first, result)
        {
            Ok(()) if self.sources.opened() != before && self.sources.is_vouched_for() => {
                self.report_at = Some(cx.now())
            }
            Err(error) if !self.is_decided() && !self.is_saved_batch(first.batch) => {
                if let Some(batches) = &mut self.batches {
                    batches.fail(first.batch, error.clone());
                }
                for first in faulty.unwrap_or_else(|| vec![first]) {
                    self.source_faults
                        .edit(|all| all.insert(first, error.clone()));
                }
                self.report_at = Some(0);
            }
            _ => {}
        }
    }

    pub fn on_witnessed(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        question: u64,
        finding: Finding,
    ) {
        let links = (&mut *net, &mut all.tokens);
        let found = self.sources.on_witnessed(cx, links, question, finding);
        for (first, info) in found.unwrap_or_default() {
            self.on_opened(cx, all, net, first, Ok(info));
        }
    }

    pub fn on_delivered(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        digest: Option<Digest>,
    ) {
        (self.sources).on_delivered(cx, (net, &mut all.tokens), flow, digest);
        if !self.sources.is_busy() {
            // This only matters if the host dies, so it waits: most coflows are released first.
            self.report_at
                .get_or_insert(cx.now() + cx.link().patience());
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &Port,
        question: Question,
    ) {
        match question {
            Question::Report => (self.polled, self.report_at) = (true, Some(cx.now())),
            Question::Check => self.check(cx, all, net),
            Question::Supply => {}
        }
    }

    /// The steward seems to be gone. A keeper that takes over will call; if none does, ask.
    pub fn lose_steward(&mut self, cx: &Context) {
        self.tie.loosen(cx.now() + 3 * cx.link().patience());
    }

    pub fn miss_orders(&mut self, cx: &Context) {
        self.orders = self.orders.max(Orders::Broken);
        self.lose_steward(cx);
    }

    /// Returns whether it is time to ask for a steward.
    pub fn on_timer(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) -> bool {
        if self.room.deadline().is_some_and(|at| at <= cx.now()) {
            self.check_room(cx, all, net);
        }
        let was_vouched_for = self.sources.is_vouched_for();
        self.sources.on_timer(cx, (net, &mut all.tokens));
        if !was_vouched_for && self.sources.is_vouched_for() {
            // The sources that were to be checked have gone to another sender.
            self.report_at = Some(cx.now());
        }
        self.retry_if_due(cx, all);
        self.repair_batches(cx, all, net);
        if self.review_deadline().is_some_and(|at| at <= cx.now()) {
            self.settle(cx, all, net);
        }
        if self.fetch_at.take_if(|at| *at <= cx.now()).is_some() {
            self.fetch_missing(cx, all, net);
        }
        if self.check_at <= cx.now() {
            self.check_at = cx.now() + if self.is_idle() { 4 } else { 1 } * check_interval(cx);
            net.ask(self.ticket, Question::Check);
        }
        let rejoin = self.tie.ask_at().is_some_and(|at| at <= cx.now());
        if rejoin {
            self.tie
                .postpone(cx.now() + cx.config().call_timeout + cx.link().patience());
        }
        rejoin && !self.is_loan()
    }

    pub fn deadline(&self, cx: &Context) -> Option<Nanos> {
        // With nothing to move and its steward on this host, a member has nothing to check.
        let at_rest = self.is_idle() && self.term().is_some_and(|term| term.host == cx.host());
        let check_at = self.term().filter(|_| !at_rest).and(Some(self.check_at));
        let times = [
            self.term().and(self.report_at),
            self.fetch_at,
            self.batches.as_ref().and_then(|it| it.repair_at),
            self.sources.deadline(),
            self.content.deadline(),
            self.proofs_deadline(),
            self.review_deadline(),
            self.room.deadline(),
            self.tie.ask_at(),
            check_at,
        ];
        times.into_iter().flatten().min()
    }

    fn is_idle(&self) -> bool {
        !self.lacks_flows() && !self.sources.is_busy()
    }

    /// Frees everything that the coflow has on this host.
    pub fn leave(mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        net.close(self.ticket);
        self.sources.close_all(cx, (net, &mut all.tokens));
        self.sources.erase(cx);
        self.erase_proofs(cx);
        all.stored.remove(&self.ticket);
        all.damaged.remove(&self.ticket);
        all.rejoining.remove(&self.ticket);
        cx.output(Output::Discard(self.ticket));
        cx.erase(Key::Member(self.ticket));
        if self.admission.is_stored() {
            cx.erase(Key::Admitted(self.ticket));
        }
        cx.erase(Key::Charge(self.ticket));

        all.unowned.remove(&self.ticket);
        if let charge @ Some(_) = self.charge() {
            all.ledger.update(self.ticket, &self.tenant, charge, None);
        }
        if let Some(term) = self.term() {
            cx.rewatch(Some(term.host), None, Watch::Loose);
        }
        cx.set_timer(Timer::Member(self.ticket), None);
        cx.set_timer(Timer::Renewal(self.ticket), None);
        cx.set_timer(Timer::Readings(self.ticket), None);
    }

    pub fn key_of(&self, flow: FlowId) -> FlowKey {
        let ticket = self.ticket;
        FlowKey { ticket, flow }
    }
}

fn check_interval(cx: &Context) -> Nanos {
    cx.config().host_timeout / 2
}
