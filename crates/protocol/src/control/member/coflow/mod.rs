//! This host's part in one coflow.

mod batches;
mod borrowed;
mod denial;
mod events;
mod former;
mod given_up;
mod holding;
mod judge;
mod lease;
mod orders;
mod probe;
mod proofs;
mod readings;
mod refused;
mod repair;
mod replace;
mod report;
mod reroute;
mod restored;
mod room;
mod saved_terms;
mod shelf;
mod sizes;
mod terms;
mod undigested;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::batches::Batches;
pub use self::borrowed::Borrowed;
use self::denial::Denials;
use self::given_up::GivenUp;
pub use self::holding::Availability;
use self::lease::Lease;
use self::probe::Probe;
pub use self::proofs::ProofPage;
use self::proofs::Proofs;
use self::readings::Read;
use self::reroute::Rerouted;
pub use self::restored::Completion;
use self::restored::Remembrance;
use self::saved_terms::MissingTerms;
use self::terms::Terms;
use super::content::Content;
use super::copy_states::CopyStates;
use super::ledger::Charge;
use super::resources::Resources;
use super::room::Room;
use super::sources::Sources;
use super::state::{Admission, Orders, Outcome, Past, Tie};
use crate::control::context::turns::Chore;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::Key;
use crate::control::link::Watch;
use crate::control::message::Excuse;
use crate::control::register::Ballot;
use crate::control::shares::Receives;
use crate::io::FlowCopy;
use crate::request::Error;
use crate::small_map::SmallMap;
use crate::sparse::Sparse;
use crate::transport::{Port, Question};
use crate::{CoflowId, Digest, FlowId, FlowKey, HostId, Nanos, Ticket};

type Unanswered = (HostId, Nanos, BTreeMap<u32, Nanos>);

pub struct Member {
    pub id: CoflowId,
    pub ticket: Ticket,
    /// The coflow's own ticket, if this one names a [copy](crate::control::record::holdings) or a loan.
    pub derived_from: Option<Box<Ticket>>,
    denials: Option<Box<Denials>>,
    pub loan: Option<Box<Borrowed>>,
    /// See [`Role::Relieved`].
    pub is_relieved: bool,
    /// Since its last share, it has been told that the record has no place for the flows that it has.
    pub is_unlisted: bool,
    /// Its disks may have flows that a restored record does not name.
    may_have_forgotten_flows: bool,
    pub remembrance: Remembrance,
    /// See [`ToMember::Excused`](crate::control::message::ToMember::Excused).
    excuse: Option<Box<Excuse>>,
    /// The number of the last departure that it has read its flows for, and whether it had a verdict then.
    prepared: Option<(u32, bool)>,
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
    copies: CopyStates,
    pub sources: Sources,
    pub room: Room,
    rerouted: Option<Box<Rerouted>>,
    /// If the coflow is independent.
    batches: Option<Box<Batches>>,
    read: Option<Box<Read>>,
    proofs: Option<Box<Proofs>>,
    probe: Option<Box<Probe>>,
    /// The number of the probe that its next report answers.
    probed: Option<u64>,
    /// It has noticed that some of its copies are unproven.
    seeks_proof: bool,
    terms: Option<Box<Terms>>,
    missing_terms: Option<Box<MissingTerms>>,
    /// The verdict's terms that the log has, as a share after it has told them.
    logged_terms: Sparse<BTreeMap<FlowId, Digest>>,
    /// Of its last order, and its last share.
    serial: u32,
    brief_serial: u32,
    orders: Orders,
    upto: u32,
    /// What the last report said of `checked`, unless one is owed.
    reported: Option<u32>,
    reported_sum: Option<Digest>,
    /// Whether the steward takes it to be reading flows back, once that has mattered.
    told_reading: Option<bool>,
    /// Its last report said that a disk may yet bring flows.
    told_doubt: bool,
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
    /// At how many checks in a row the readers of a source's loan have waited, and nothing had come.
    checks_in_vain: u8,
    /// The bytes stored by the last check.
    stored_bytes: u64,
    /// The silent receivers that it has flows for, and since when it has seen them so: in all, and in each independent batch.
    unanswered: Sparse<Vec<Unanswered>>,
    /// Until then, a stall is no reason to ask for flows.
    stall_excused_until: Nanos,
}

impl Member {
    pub fn new(id: CoflowId, ticket: Ticket, now: Nanos) -> Self {
        Self {
            id,
            ticket,
            derived_from: None,
            loan: None,
            is_relieved: false,
            is_unlisted: false,
            may_have_forgotten_flows: false,
            remembrance: Remembrance::default(),
            excuse: None,
            prepared: None,
            vouchings: Sparse::default(),
            denials: None,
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
            copies: CopyStates::default(),
            sources: Sources::new(ticket),
            room: Room::default(),
            rerouted: None,
            batches: None,
            read: None,
            proofs: None,
            probe: None,
            probed: None,
            seeks_proof: false,
            terms: None,
            missing_terms: None,
            logged_terms: Sparse::default(),
            serial: 0,
            brief_serial: 0,
            orders: Orders::Whole,
            upto: 0,
            reported: None,
            reported_sum: None,
            told_reading: None,
            told_doubt: false,
            report_at: None,
            polled: false,
            fetch_at: None,
            fetching: false,
            is_stranded: false,
            given_up: None,
            check_at: Nanos::MAX,
            checks_in_vain: 0,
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
        let copies = self.copies.audit(|flow| self.copy_of(flow));
        1 + self.incoming.len() + copies + self.sources.audit()
    }

    pub fn failure(&self) -> Option<&Error> {
        match &self.outcome {
            Outcome::Failed(error) => Some(error),
            _ => None,
        }
    }

    /// Whether no flow moves any more.
    fn is_closed(&self) -> bool {
        self.failure().is_some() && self.batches.is_none()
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

    /// This host lacks room for the coflow, or for one of its independent batches.
    fn fail(&mut self, cx: &Context, all: &Resources, error: Error) {
        self.lack_room(cx, all, error, false);
    }

    /// The same. With `has_reserved`, it lacks room only for bytes that were not declared.
    fn lack_room(&mut self, cx: &Context, all: &Resources, error: Error, has_reserved: bool) {
        let (doubt, reserves) = (self.doubt(cx), has_reserved.then_some(&self.room.reserves));
        let fits_alone = |bytes| all.ledger.check_size(cx, Some(&self.tenant), bytes).is_ok();
        match &mut self.batches {
            Some(batches) => {
                let failed = batches.fail_largest((error, doubt), reserves, fits_alone);
                // No drop will end a saved batch's reservation.
                if let Some(number) = failed.filter(|&it| batches.is_saved(it)) {
                    self.room.reserves.remove(number);
                }
            }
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

    /// The steward seems to be gone. A keeper that takes over will call; if none does, ask.
    pub fn lose_steward(&mut self, cx: &Context, for_silence: bool) {
        // Only a share ends an excuse, which a later term may not know of.
        let for_silence = for_silence && self.excuse.is_none();
        (self.tie).loosen(cx.now() + 3 * cx.link().patience(), for_silence);
    }

    pub fn miss_orders(&mut self, cx: &Context) {
        self.orders = self.orders.max(Orders::Broken);
        self.lose_steward(cx, false);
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
        self.forget_borrowers(cx);
        self.report_overdue_probe(cx);
        self.seek_if_due(cx);
        self.retry_if_due(cx, all);
        self.repair_batches(cx, all, net);
        self.ask_for_terms(cx);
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
        // A steward that was only busy must not have to deal thousands of shares again.
        self.tie.tighten(|host| !cx.link().is_suspect(host));
        let rejoin = self.tie.ask_at().is_some_and(|at| at <= cx.now());
        if rejoin {
            self.tie
                .postpone(cx.now() + cx.config().call_timeout + cx.link().patience());
        }
        let can_wait = || self.term().is_some() && self.is_idle();
        rejoin
            && !self.is_loan()
            && (!can_wait() || cx.begin_chore(&self.tenant, Chore::Rejoin(self.ticket)))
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
            self.copies.deadline(),
            self.proofs_deadline(),
            self.probe_deadline(),
            self.missing_terms.as_ref().map(|it| it.deadline()),
            self.review_deadline(),
            self.search_deadline(),
            self.room.deadline(),
            self.tie.ask_at(),
            check_at,
        ];
        times.into_iter().flatten().min()
    }

    fn is_idle(&self) -> bool {
        !self.lacks_flows() && !self.sources.is_busy()
    }

    /// Frees everything that the coflow has on this host, but for its flows.
    pub fn leave(mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        net.close(self.ticket);
        self.sources.close_all(cx, (net, &mut all.tokens));
        self.sources.erase(cx);
        self.erase_completion(cx);
        self.erase_proofs(cx);
        all.stored.remove(&self.ticket);
        all.damaged.remove(&self.ticket);
        all.rejoining.remove(&self.ticket);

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
