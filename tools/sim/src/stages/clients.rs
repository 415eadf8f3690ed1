//! Submits each stage at its arrival, waits for the verdict, and releases it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use tagflow_measure::report::{Outcome, Timeline};
use tagflow_measure::workload::{Numbering, Stage, Workload};
use tagflow_protocol::request::{Call, Code, Error, Estimate, Request, Response, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, Nanos, SECOND, Ticket};

use super::divergence::View;
use super::ledger::Account;
use crate::alarms::Alarms;
use crate::shuffle;
use crate::world::{
    Input, Notice, Opened, Scenario, SourceRequest, Wire, World, Written, millis, nanos,
};
use crate::{Mix, Options, Outage};

/// Long enough that no stage needs to renew it.
pub const LEASE: Nanos = 86_400 * SECOND;
/// Coflows further back than this get no share of a link, so their order does not matter.
const VIEW_DEPTH: usize = 16;
const MOST_VIOLATIONS: usize = 20;

/// Where clients get their IDs.
#[derive(Clone, Copy)]
pub enum Ids {
    Own,
    Issued,
    /// Their own, from this host's groups. It then keeps as many as in a far longer run.
    KeptBy(HostId),
}

/// What all shards share.
pub struct Cast<'a> {
    pub workload: &'a Workload,
    pub outage: &'a Outage,
    pub ids: Ids,
    /// The stages that are never released, and their leases.
    pub abandoned: BTreeMap<usize, Nanos>,
    mix: Mix,
    numberings: Vec<Numbering>,
    accounts: Vec<Mutex<Account>>,
    /// The stage of each ticket whose sources have been opened.
    tickets: Mutex<BTreeMap<Ticket, usize>>,
    pub stages_left: AtomicUsize,
    /// Queues are sampled at this many multiples of this interval.
    pub samples: (usize, Nanos),
    quanta: Vec<(Nanos, HostId, u32)>,
}

impl<'a> Cast<'a> {
    pub fn new(
        workload: &'a Workload,
        wire: &Wire,
        options: &'a Options,
        samples: (usize, Nanos),
    ) -> Self {
        Self {
            quanta: super::focus::schedule(workload, wire),
            workload,
            outage: &options.outage,
            ids: Ids::Own,
            abandoned: BTreeMap::new(),
            mix: options.mix,
            numberings: workload.stages.iter().map(Stage::numbering).collect(),
            accounts: workload
                .stages
                .iter()
                .map(|stage| Mutex::new(Account::new(stage)))
                .collect(),
            tickets: Mutex::default(),
            stages_left: AtomicUsize::new(workload.stages.len()),
            samples,
        }
    }

    pub fn account(&self, stage: usize) -> MutexGuard<'_, Account> {
        self.accounts[stage].lock().expect("no shard panicked")
    }

    fn tickets(&self) -> MutexGuard<'_, BTreeMap<Ticket, usize>> {
        self.tickets.lock().expect("no shard panicked")
    }
}

pub struct Ending {
    pub stage: usize,
    pub at: Nanos,
    pub outcome: Outcome,
    pub reason: Option<String>,
}

enum Alarm {
    Arrival(usize),
    SourceReady(Box<SourceRequest>),
    Sample(usize),
    Quantum(u32),
    Stop,
    Return,
}

/// Where a stage's client is. Each step ends when all its calls are answered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Issue,
    Submit,
    Add { unanswered: usize },
    Seal,
    Wait,
}

/// The clients on one shard's hosts.
pub struct Clients<'a> {
    cast: &'a Cast<'a>,
    alarms: Alarms<Alarm>,
    /// Stages without an outcome, each with its step and the ID of that step's calls: the stage in
    /// the low 32 bits, then a count of steps. The top 16 bits tell a step's calls apart.
    calls: BTreeMap<usize, (CoflowId, Step, u64)>,
    pub endings: Vec<Ending>,
    pub violations: Vec<(Nanos, String)>,
    pub views: Vec<Vec<View>>,
    pub timeline: Option<Timeline>,
}

impl<'a> Clients<'a> {
    pub fn new(cast: &'a Cast<'a>, world: &mut World) -> Self {
        let timeline = Timeline::new(cast.workload);
        let mut clients = Self {
            cast,
            alarms: Alarms::new(),
            calls: BTreeMap::new(),
            endings: Vec::new(),
            violations: Vec::new(),
            views: (0..cast.samples.0).map(|_| Vec::new()).collect(),
            timeline: world.has(timeline.host).then_some(timeline),
        };
        for (number, stage) in cast.workload.stages.iter().enumerate() {
            let host = client_host(number, stage);
            if world.has(host) {
                clients
                    .alarms
                    .set(world, host, nanos(stage.arrival_ms), Alarm::Arrival(number));
            }
        }
        for &(at, host, bytes) in &cast.quanta {
            if world.has(host) {
                clients.alarms.set(world, host, at, Alarm::Quantum(bytes));
            }
        }
        for index in 0..world.nodes.len() {
            let host = world.nodes[index].id;
            clients
                .alarms
                .set(world, host, cast.samples.1, Alarm::Sample(0));
            if cast.outage.hits(host) {
                let Outage { at_ms, for_ms, .. } = *cast.outage;
                clients.alarms.set(world, host, nanos(at_ms), Alarm::Stop);
                clients
                    .alarms
                    .set(world, host, nanos(at_ms + for_ms), Alarm::Return);
            }
        }
        clients
    }

    fn alarm(&mut self, world: &mut World, host: HostId, alarm: Alarm) {
        match alarm {
            Alarm::Arrival(stage) => {
                let (coflow, step) = self.first_step(world, host);
                self.calls.insert(stage, (coflow, step, stage as u64));
                self.call_again(world, host, stage);
            }
            Alarm::Stop if self.cast.outage.killed.contains(&host) => world.crash(host),
            Alarm::Stop | Alarm::Return if self.cast.outage.slowed.contains(&host) => {
                world.set_gray(host, matches!(alarm, Alarm::Stop))
            }
            Alarm::Stop => world.pause(host),
            Alarm::Return if self.cast.outage.killed.contains(&host) => {
                world.boot(host);
                let here =
                    |&stage: &usize| client_host(stage, &self.cast.workload.stages[stage]) == host;
                for stage in self.calls.keys().copied().filter(here).collect::<Vec<_>>() {
                    self.call_again(world, host, stage);
                }
            }
            Alarm::Return => world.resume(host),
            Alarm::SourceReady(request) => self.open_source(world, host, request),
            Alarm::Quantum(bytes) => world.set_quantum(host, bytes),
            Alarm::Sample(sample) => {
                if let Some(transport) = world.node(host).running().map(|host| host.transport()) {
                    let queues = [transport.uplink(VIEW_DEPTH), transport.downlink(VIEW_DEPTH)];
                    self.views[sample].extend(queues.map(|queue| View::new(host, queue)));
                }
                if sample + 1 < self.views.len() {
                    let at = world.now + self.cast.samples.1;
                    self.alarms.set(world, host, at, Alarm::Sample(sample + 1));
                }
            }
        }
    }

    fn first_step(&self, world: &mut World, host: HostId) -> (CoflowId, Step) {
        loop {
            let id = world.coflow_id(host);
            match self.cast.ids {
                Ids::Issued => return (id.as_issued(), Step::Issue),
                Ids::KeptBy(keeper) if !world.first_keepers(id).contains(&keeper) => {}
                Ids::Own | Ids::KeptBy(_) => return (id, Step::Submit),
            }
        }
    }

    /// Makes all the calls of a stage's step. Answers to earlier calls are ignored from now on.
    fn call_again(&mut self, world: &mut World, host: HostId, number: usize) {
        let (coflow, step, id) = self.calls.get_mut(&number).expect("the stage is under way");
        *id = (*id + (1 << 32)) % (1 << 48);
        let stage = &self.cast.workload.stages[number];
        let batch = |senders| shuffle::batch(number, stage, stage.groups(senders));
        let estimate = || {
            let (total_bytes, bottleneck_bytes) = stage.estimate();
            Estimate {
                total_bytes,
                bottleneck_bytes,
            }
        };
        let open = stage.open_batches.is_some();
        let lease = self.cast.abandoned.get(&number).copied().unwrap_or(LEASE);
        let calls = match step {
            Step::Issue => vec![Call::Issue],
            Step::Submit => vec![Call::Submit {
                whole: (!open).then(|| batch(0..stage.senders.len())),
                estimate: (open && stage.declared).then(estimate),
                lease_ms: Some(millis(lease) as u64),
            }],
            Step::Add { unanswered } => {
                *unanswered = stage.batches().count();
                let batches = (0..).zip(stage.batches().map(batch));
                let add = |(number, batch)| Call::Add { number, batch };
                batches.map(add).collect()
            }
            Step::Seal => vec![Call::Seal],
            Step::Wait => vec![Call::Wait],
        };
        for (nth, one) in (0..).zip(calls) {
            call(world, self.cast, host, *id | nth << 48, *coflow, one);
        }
    }

    fn reply(&mut self, world: &mut World, host: HostId, id: u64, response: Response) {
        let stage = id as u32 as usize;
        let Some((coflow, step, _)) = self
            .calls
            .get_mut(&stage)
            .filter(|call| call.2 == id % (1 << 48))
        else {
            return;
        };
        let (outcome, error) = match response {
            Response::Issued(issued) => {
                (*coflow, *step) = (issued, Step::Submit);
                return self.call_again(world, host, stage);
            }
            Response::Status(status) => match status.verdict {
                Some(Verdict::Complete) => (Outcome::Complete, None),
                Some(Verdict::Failed(error)) => (Outcome::Failed, Some(*error)),
                None => {
                    *step = match step {
                        _ if status.sealed => Step::Wait,
                        Step::Submit => Step::Add { unanswered: 0 },
                        Step::Add {
                            unanswered: left @ 2..,
                        } => return *left -= 1,
                        _ => Step::Seal,
                    };
                    return self.call_again(world, host, stage);
                }
            },
            Response::Unbound(..)
            | Response::Error(Error {
                code: Code::Unavailable,
                ..
            }) => {
                return self.call_again(world, host, stage);
            }
            Response::Error(error) if *step == Step::Submit => (Outcome::Refused, Some(error)),
            Response::Error(error) => (Outcome::Failed, Some(error)),
            _ => return,
        };
        if !self.cast.abandoned.contains_key(&stage) {
            call(world, self.cast, host, stage as u64, *coflow, Call::Release);
        }
        self.calls.remove(&stage);
        let shortfall = self.cast.account(stage).shortfall();
        if let (Outcome::Complete, Some(shortfall)) = (outcome, shortfall) {
            self.violate(
                world,
                stage,
                format!("was reported complete with {shortfall}"),
            );
        }
        let reason = error.map(|error| error.message);
        self.endings.push(Ending {
            stage,
            at: world.now,
            outcome,
            reason,
        });
        self.cast.stages_left.fetch_sub(1, Ordering::Relaxed);
    }

    fn open_source(&mut self, world: &mut World, host: HostId, request: Box<SourceRequest>) {
        let (number, entry) = shuffle::entry_of(&request.source);
        let stage = &self.cast.workload.stages[number];
        let ready = nanos(stage.arrival_ms + stage.senders[entry].ready_ms);
        if request.late && ready > world.now {
            return self
                .alarms
                .set(world, host, ready, Alarm::SourceReady(request));
        }
        let lengths: Vec<_> = stage.flows_of(entry).map(|(_, length)| length).collect();
        if (host, request.parts as usize) != (stage.senders[entry].host, lengths.len()) {
            self.violate(
                world,
                number,
                format!("had source {entry} opened wrongly on host {host}"),
            );
        }
        self.cast.tickets().insert(request.ticket, number);
        let (batch, index) = self.cast.numberings[number].first(entry);
        let opened = Opened {
            coflow: number as u32,
            first: FlowId { batch, index },
            version: number as u32,
            lengths,
            has_writer: false,
            is_doubted: false,
        };
        world.open_source(host, &request, Ok(opened));
    }

    /// Checks that a piece is the right range of the right flow, on the right host, and new.
    fn written(&mut self, world: &World, host: HostId, written: Written) {
        let (piece, origin) = (written.append.piece, written.append.origin);
        // An empty flow has only its source's stamp to say where it came from, and a digest does not.
        let number = match (origin, piece.meta.stamp.opening()) {
            (Some(origin), _) => origin.coflow as usize,
            (None, Some(opening)) => opening as u32 as usize,
            (None, None) => self.cast.tickets()[&piece.key.ticket],
        };
        let stage = &self.cast.workload.stages[number];
        let FlowId { batch, index } = piece.key.flow;
        let Some((sender, receiver)) = self.cast.numberings[number].ends(stage, batch, index)
        else {
            return self.violate(world, number, format!("has no flow for {piece:?}"));
        };
        let placed = (piece.key.ticket.salt, piece.key.flow, piece.offset);
        if origin.is_some_and(|origin| (origin.salt, origin.flow, origin.offset) != placed) {
            self.violate(world, number, format!("had {origin:?} stored as {piece:?}"));
        } else if stage.receivers[receiver].host != host {
            self.violate(
                world,
                number,
                format!("had {piece:?} stored on host {host}"),
            );
        } else if !written.fresh {
            self.violate(world, number, format!("had {piece:?} stored twice"));
        } else {
            let bytes = u64::from(piece.length);
            let window_start = world.now - world.now % world.window();
            self.cast
                .account(number)
                .save(window_start, bytes, written.whole);
            let watched = self
                .timeline
                .as_mut()
                .filter(|timeline| timeline.host == host);
            if let Some(timeline) = watched.filter(|_| stage.senders[sender].host != host) {
                timeline.record(millis(world.now), number, bytes);
            }
        }
    }

    fn violate(&mut self, world: &World, stage: usize, what: String) {
        if self.violations.len() < MOST_VIOLATIONS {
            let id = &self.cast.workload.stages[stage].id;
            self.violations
                .push((world.now, format!("stage {id} {what}")));
        }
    }
}

impl Scenario for Clients<'_> {
    fn notice(&mut self, world: &mut World, host: HostId, notice: Notice) {
        match notice {
            Notice::Written(written) => self.written(world, host, written),
            Notice::Reply(id, response) => self.reply(world, host, id, *response),
            Notice::OpenSource(request) => self.open_source(world, host, request),
            Notice::Wake(token) => {
                let alarm = self.alarms.take(token);
                self.alarm(world, host, alarm);
            }
            Notice::Discarded(..) | Notice::Booted(_) | Notice::Crashed => {}
        }
    }
}

/// A stage is submitted on one of its receivers, as a job's driver or first task would do.
fn client_host(number: usize, stage: &Stage) -> HostId {
    stage.receivers[number % stage.receivers.len()].host
}

fn call(world: &mut World, cast: &Cast, host: HostId, id: u64, coflow: CoflowId, call: Call) {
    let request = Request {
        coflow,
        caller: cast.mix.caller(id as u32 as usize),
        call,
    };
    world.input(host, Input::Request(id, Box::new(request)));
}
