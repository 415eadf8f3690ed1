//! Runs a workload with unruly clients under seeded faults, heals, and checks the history.
//!
//! Clients call any host, across partitions too, and repeat a call elsewhere when it is slow. They
//! submit whole or in batches, race each other for an ID, cancel, vanish, and read bytes back.

mod ageing;
mod ailments;
mod binding;
mod blackout;
mod calls;
mod drafts;
mod faults;
mod forgetting;
mod holders;
mod holds;
mod job;
mod leavers;
mod lost_quorums;
mod operator;
mod recorder;
mod reroutes;
mod room;
mod saved;
mod soak;
mod streams;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use fastrand::Rng;
use tagflow_fabric::model::Cut;
use tagflow_measure::history::{self, Budget, Event, Fault, FaultKind, History, Plan, Violation};
use tagflow_measure::report::{Conditions, Kind, Outcome, Report, StageResult};
use tagflow_measure::workload::Workload;
use tagflow_protocol::request::{
    Call, Caller, Code, Error, Request, RequestId, Selection, Verdict,
};
use tagflow_protocol::{
    CoflowId, FlowId, HostId, MICROSECOND, MILLISECOND, Nanos, SECOND, Ticket, control,
};

use crate::alarms::Alarms;
use crate::world::{
    Bug, Image, Input, NEVER, Notice, Opened, Scenario, Shard, SourceRequest, World, millis, nanos,
};
use crate::{Options, shuffle};
pub use binding::FIRST_SEED_WITH_REWRITES;
use blackout::Ids;
use calls::Pending;
pub use holders::FIRST_SEED_WITH_HOLDERS;
use holders::Holders;
use job::{Ask, Job, Phase};
pub use leavers::FIRST_SEED_WITH_LEAVERS;
pub use lost_quorums::SEEDS_WITH_LOST_QUORUMS;
use operator::{Operator, Task};
use recorder::Recorder;
pub use soak::{Totals, small_case, soak};
pub use streams::FIRST_SEED_WITH_STREAMS;
use streams::{FIRST_STREAM, Streams};

/// A run is stuck once it is healed and nothing has been saved for this many host timeouts.
const STALL_TIMEOUTS: u64 = 30;
/// In a healed cluster, a flow that is saved this often is going round in circles.
const MOST_TIMES_SAVED: u32 = 20;

/// The work of a cluster's first start grows with the square of its size.
const MOST_HOSTS_THAT_MEET: usize = 64;

/// Between a host's transport and its control plane.
const LONGEST_LAG: Nanos = 5 * MILLISECOND;

/// A finished run.
pub struct Run {
    pub history: History,
    pub violations: Vec<Violation>,
    /// Everything that clients did and heard, if it was asked for.
    pub trace: Vec<(f64, String)>,
    stages: Vec<StageResult>,
    shares: (f64, f64),
    /// How many independent batches were saved, and how many dropped.
    fates: [u64; 2],
    longest_wait_ms: f64,
    queue_wait: Nanos,
}

enum Alarm {
    Start(usize),
    Ask(usize, u32, Ask),
    GiveUp(RequestId),
    Relocate(RequestId),
    Renew(usize),
    Quit(usize),
    Source(HostId, Box<SourceRequest>),
    Fault(Fault),
    CutLinks(Vec<(HostId, HostId)>),
    /// The host's reads begin to fail, or succeed again.
    FailReads(HostId, bool),
    Ail(HostId, ailments::Ailment),
    Hold(usize, holds::Task),
    Leaver(HostId),
    Binding(binding::Task),
    Loss(lost_quorums::Task),
    Operator(Task),
    Stream(streams::Task),
    Audit,
    Sweep,
    End,
}

struct Chaos<'a> {
    rng: Rng,
    operator: Operator,
    limits: control::Config,
    standing_loss: f64,
    cut_links: Vec<Cut>,
    /// The hosts whose reads have failed, and until when.
    misreading: BTreeMap<HostId, Nanos>,
    awaiting_disks: BTreeSet<HostId>,
    /// About as long as a stage takes, and when the last fault is mended.
    short: Nanos,
    healed: Nanos,
    jobs: Vec<Job<'a>>,
    calls: BTreeMap<RequestId, Pending>,
    calls_made: u64,
    alarms: Alarms<Alarm>,
    snapshots: BTreeMap<HostId, Image>,
    recorder: Recorder,
    trace: Option<Vec<(f64, String)>>,
    latest_progress: Nanos,
    /// By job, since each draft of one has another ticket.
    times_saved: BTreeMap<(Option<u32>, HostId, FlowId), u32>,
    unswept: bool,
    /// The tickets that some status has had.
    admitted: BTreeSet<Ticket>,
    has_freed_drafts: bool,
    /// Some clock has been wrong by a day or more.
    wild_clocks: bool,
    recalls: Vec<forgetting::Recall>,
    holders: Option<Holders>,
    saved: saved::SavedFlows,
    loads: room::Loads,
    /// Its seed is one that may draw leavers, ailing disks and holds.
    has_leavers: bool,
    has_rewrites: bool,
    leavers: BTreeMap<HostId, leavers::Leaver>,
    loss: Option<lost_quorums::Loss>,
    streams: Streams<'a>,
    ids: Ids,
    ended: bool,
}

/// Runs `workload` under the faults and clients that `options.seed` gives.
pub fn run(workload: &Workload, options: &Options, trace: bool) -> Run {
    run_with(workload, options, trace, None)
}

fn run_with(workload: &Workload, options: &Options, trace: bool, bug: Option<Bug>) -> Run {
    let mut rng = Rng::with_seed(options.seed);
    let mut setup = options.setup(workload);
    (setup.shards, setup.in_step, setup.bug) = (1, true, bug);
    setup.meets_at_start = workload.hosts <= MOST_HOSTS_THAT_MEET;
    let mut habits = Rng::with_seed(options.seed.rotate_left(16));
    let loses = SEEDS_WITH_LOST_QUORUMS.contains(&options.seed);
    let aged = habits.u32(..3) == 0 && !loses;
    let moves = !aged && !loses && Rng::with_seed(options.seed.rotate_left(48)).u32(..12) == 0;
    let operator = Operator::new(&mut rng, &mut setup, workload.stages.len(), aged, moves);
    let (seed, limits) = (rng.u64(..), &setup.control);
    let budget = budget(&mut rng, workload, limits, &operator);
    let (mut aims, mut ids) = (Rng::with_seed(options.seed.rotate_left(40)), Ids::Mixed);
    let aimed = (aims.u32(..8) == 0 || moves) && budget.hosts >= 3 && budget.forgetful_hosts > 0;
    let (plan, second_act) = match aged {
        true => ageing::draw(&mut habits, &budget, limits.retention),
        false if aimed => {
            let plan;
            (plan, ids) = blackout::draw(&mut aims, &budget, limits.host_timeout, moves);
            (plan, 0)
        }
        false => (Plan::draw(seed, &budget), 0),
    };
    // Some clients read again when all is healed, which should be after the operator's first change.
    let settled = second_act + u64::from(aged) * (nanos(workload.span_ms()) + 12 * SECOND);
    let link = workload.link_bytes_per_s();
    let alone = workload.stages.iter().map(|stage| stage.alone_ms(link));
    let has_leavers = options.seed >= FIRST_SEED_WITH_LEAVERS;
    let mut chaos = Chaos {
        rng,
        operator,
        limits: setup.control.clone(),
        standing_loss: options.loss,
        cut_links: Vec::new(),
        misreading: BTreeMap::new(),
        awaiting_disks: BTreeSet::new(),
        short: nanos(10.0 + 2.0 * alone.sum::<f64>() / workload.stages.len().max(1) as f64),
        healed: settled.max(plan.healed_ms() * MILLISECOND),
        jobs: Vec::new(),
        calls: BTreeMap::new(),
        calls_made: 0,
        alarms: Alarms::new(),
        snapshots: BTreeMap::new(),
        recorder: Recorder::default(),
        trace: trace.then(Vec::new),
        latest_progress: 0,
        times_saved: BTreeMap::new(),
        unswept: setup.control.complete_lease.is_none(),
        admitted: BTreeSet::new(),
        has_freed_drafts: false,
        wild_clocks: false,
        recalls: Vec::new(),
        holders: None,
        saved: saved::SavedFlows::default(),
        loads: room::Loads::new(),
        has_leavers,
        has_rewrites: false,
        leavers: BTreeMap::new(),
        loss: None,
        streams: Streams::default(),
        ids,
        ended: false,
    };
    let mut world = options.world(setup, 0);
    chaos.plan_lags(&mut world, &mut habits);
    chaos.plan_link_cuts(&mut world, &mut Rng::with_seed(!options.seed));
    let misreader = chaos.plan_read_errors(&mut world, &mut habits);
    if has_leavers {
        chaos.plan_ailments(&mut world, misreader);
        chaos.plan_leavers(&mut world);
    }
    if options.seed >= FIRST_SEED_WITH_REWRITES {
        chaos.plan_rewrites(&mut world, &mut habits);
    }
    let has_holders = options.seed >= FIRST_SEED_WITH_HOLDERS && workload.hosts > 1;
    if has_holders {
        chaos.plan_moves(&mut world);
    }
    if loses {
        chaos.plan_loss(&mut world, nanos(workload.span_ms()));
    }
    chaos.hire(&mut world, workload, second_act);
    if has_holders {
        chaos.plan_holders(&world);
        if options.seed >= FIRST_SEED_WITH_STREAMS {
            chaos.hire_streams(&mut world, workload);
        }
    }
    // Reroutes fail or finish many coflows that would otherwise wait for a fault to end.
    let reroutes = Rng::with_seed(options.seed.rotate_left(24)).bool();
    (chaos.jobs.iter_mut()).for_each(|job| (job.reroutes, job.salvages) = (reroutes, has_leavers));
    chaos.start_operator(
        &mut world,
        second_act,
        nanos(workload.span_ms()) + chaos.short,
    );
    for step in plan.steps {
        chaos.later(
            &mut world,
            step.at_ms * MILLISECOND,
            Alarm::Fault(step.fault),
        );
    }
    let first_audit = chaos.healed.max(nanos(workload.span_ms())) + SECOND;
    chaos.latest_progress = chaos.latest_progress.max(first_audit);
    chaos.later(&mut world, first_audit, Alarm::Audit);

    let mut shard = Shard {
        world,
        scenario: chaos,
    };
    let mut window = 0;
    while window != NEVER && !shard.scenario.ended {
        window = shard.run_window(window);
    }
    shard.scenario.finish(&shard.world, workload)
}

fn budget(
    rng: &mut Rng,
    workload: &Workload,
    limits: &control::Config,
    operator: &Operator,
) -> Budget {
    // Runs with few kinds of fault reach states that the other kinds would disturb.
    let kinds = rng.usize(1..=FaultKind::ALL.len() + 4);
    let duration_ms = workload.span_ms() as u64 + 200;
    Budget {
        hosts: workload.hosts as HostId,
        duration_ms,
        faults: rng.usize(3..=30) * (1 + duration_ms as usize / 10_000),
        longest_ms: (limits.host_timeout.min(4 * SECOND) / MILLISECOND) << rng.u32(..5) >> 2,
        clock_offset_ms: 10i64.pow(rng.u32(2..=7)),
        forgetful_hosts: operator.may_forget(),
        kinds: rng.choose_multiple(FaultKind::ALL, kinds),
    }
}

impl<'a> Chaos<'a> {
    /// Makes a job for each stage, in order, then the rivals, a few for any second act, and last
    /// some that come when all is healed, to show that service has returned.
    fn hire(&mut self, world: &mut World, workload: &'a Workload, second_act: Nanos) {
        for stage in &workload.stages {
            self.jobs
                .push(Job::new(stage, self.rng.u32(..3) > 0, &mut self.rng));
        }
        for (first, stage) in workload.stages.iter().enumerate() {
            let arrival = nanos(stage.arrival_ms);
            self.later(world, arrival, Alarm::Start(first));
            if self.rng.u32(..8) == 0 {
                let job = Job::new(stage, true, &mut self.rng);
                self.jobs[first].rival = Some(self.jobs.len());
                self.jobs.push(Job {
                    rival: Some(first),
                    ..job
                });
                let start = arrival + job::spread(&mut self.rng, self.short / 4);
                self.later(world, start, Alarm::Start(self.jobs.len() - 1));
            }
        }
        let stages = || workload.stages.iter();
        let again = stages().take(if second_act > 0 { 4 } else { 0 });
        let again = again.map(|stage| (stage, second_act + nanos(stage.arrival_ms)));
        let last = stages().take(2).map(|stage| (stage, self.healed + SECOND));
        for (stage, start) in Vec::from_iter(again.chain(last)) {
            self.jobs.push(Job::new(stage, true, &mut self.rng));
            self.later(world, start, Alarm::Start(self.jobs.len() - 1));
        }
    }

    fn plan_lags(&mut self, world: &mut World, rng: &mut Rng) {
        for node in &mut world.nodes {
            node.lag = [0, 50 * MICROSECOND, LONGEST_LAG][rng.usize(..3)];
            if let Some(process) = &mut node.process {
                process.host.set_lag(node.lag);
            }
        }
    }

    fn later(&mut self, world: &mut World, pause: Nanos, alarm: Alarm) {
        self.alarms.set(world, 0, world.now + pause, alarm);
    }

    /// Until all is healed, it may be one that has left.
    fn any_host(&mut self, now: Nanos) -> HostId {
        let mut hosts = self.operator.list.clone();
        hosts.retain(|&host| now <= self.healed || self.operator.is_member(host));
        hosts[self.rng.usize(..hosts.len())]
    }

    fn trace(&mut self, world: &World, host: HostId, what: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            trace.push((millis(world.now), format!("host {host}: {what}")));
        }
    }

    fn alarm(&mut self, world: &mut World, alarm: Alarm) {
        match alarm {
            Alarm::Start(job) => self.start_job(world, job),
            Alarm::Ask(job, phase, ask) if self.jobs[job].phases_entered == phase => {
                self.ask(world, job, ask)
            }
            Alarm::Ask(..) => {}
            Alarm::GiveUp(call) => self.give_up(world, call),
            Alarm::Relocate(call) => self.relocate(world, call),
            Alarm::Renew(job) => self.renew(world, job),
            Alarm::Quit(job) => self.quit(world, job),
            Alarm::Source(host, request) => self.open_source(world, host, request),
            Alarm::Fault(fault) => self.inject(world, fault),
            Alarm::CutLinks(cuts) => self.cut_links(world, cuts),
            Alarm::FailReads(host, failing) => self.fail_reads(world, host, failing),
            Alarm::Ail(host, ailment) => self.ail(world, host, ailment),
            Alarm::Hold(job, task) => self.run_hold(world, job, task),
            Alarm::Leaver(host) => self.poll_leaver(world, host),
            Alarm::Binding(task) => self.run_binding(world, task),
            Alarm::Loss(task) => self.run_loss(world, task),
            Alarm::Operator(task) => self.operate(world, task),
            Alarm::Stream(task) => self.run_stream(world, task),
            Alarm::Audit => self.audit(world),
            Alarm::Sweep => self.sweep(world),
            Alarm::End if self.free_after_loss(world) => self.later(world, 0, Alarm::Audit),
            // A draft keeps its host from leaving.
            Alarm::End
                if !self.has_freed_drafts
                    && (!self.kept_drafts(world).is_empty() || !self.leavers.is_empty()) =>
            {
                self.free_drafts(world)
            }
            Alarm::End => {
                self.list_coflows(world);
                for node in world
                    .nodes
                    .iter()
                    .filter(|it| self.operator.is_member(it.id))
                {
                    for what in faults::leftovers(node) {
                        self.recorder.record(
                            world.now,
                            Event::Leftover {
                                host: node.id,
                                what,
                            },
                        );
                    }
                }
                self.ended = true;
            }
        }
    }

    /// Ends the run some time after the last client, or when it is stuck.
    fn audit(&mut self, world: &mut World) {
        if self.record_long_wait(world.now) {
            self.ended = true;
            return;
        }
        self.note_loads(world);
        self.accept_copies(world);
        self.ask_after_room(world);
        self.dismiss_leavers(world);
        let limits = &self.limits;
        if self.have_clients_gone()
            && !self.operator.is_busy()
            && self.loss.as_ref().is_none_or(|it| it.is_over())
            && !(self.has_freed_drafts && self.has_leavers_running())
        {
            // A record whose ID is ahead of the clock is held for up to one retention time more.
            let made = self.jobs.iter().map(|job| job.id.created_ms()).max();
            let clock = world.node(0).unix_nanos(world.now);
            let lead = (made.unwrap_or(0) * MILLISECOND).saturating_sub(clock);
            let expiry = lead.min(limits.retention) + 4 * (limits.lease + limits.retention);
            let next = if self.unswept && !self.unclaimed().is_empty() {
                Alarm::Sweep
            } else {
                Alarm::End
            };
            self.later(world, expiry, next);
        } else if world.now > self.latest_progress + STALL_TIMEOUTS * limits.host_timeout {
            self.list_coflows(world);
            self.record_stuck(world.now);
            self.ended = true;
        } else {
            self.later(world, SECOND, Alarm::Audit);
        }
    }

    /// Puts what each host still has into the trace.
    fn list_coflows(&mut self, world: &mut World) {
        for host in self.operator.list.clone() {
            let (after, limit) = (None, 100);
            let request = Request {
                coflow: CoflowId([0; 16]),
                caller: Caller::default(),
                call: Call::List(Selection::Page { after, limit }),
            };
            self.calls_made += 1;
            world.input(host, Input::Request(self.calls_made, Box::new(request)));
        }
    }

    fn have_clients_gone(&self) -> bool {
        self.jobs.iter().all(|job| job.phase == Phase::Gone) && self.streams.have_ended()
    }

    /// The jobs whose ID no client knows to be admitted.
    fn unclaimed(&self) -> Vec<usize> {
        let admitted = |number: usize| self.jobs[number].admitted;
        let claimed = |number| admitted(number) || self.jobs[number].rival.is_some_and(admitted);
        (0..self.jobs.len()).filter(|&job| !claimed(job)).collect()
    }

    /// A call that got no answer may have admitted a coflow, which stays if it has completed.
    fn sweep(&mut self, world: &mut World) {
        self.unswept = false;
        for number in self.unclaimed() {
            self.enter(world, number, Phase::Sweeping);
        }
        self.later(world, SECOND, Alarm::Audit);
    }

    fn record_file(&mut self, now: Nanos, number: usize, entry: usize) {
        let job = &self.jobs[number];
        for event in job.written(number, entry, job.senders[entry], &job.receivers) {
            self.recorder.record(now, event);
        }
    }

    fn open_source(&mut self, world: &mut World, host: HostId, request: Box<SourceRequest>) {
        let (number, entry) = shuffle::entry_of(&request.source);
        if number >= FIRST_STREAM {
            return self.open_stream_source(world, host, request);
        }
        let job = &self.jobs[number];
        let ready = nanos(job.stage.arrival_ms + job.stage.senders[entry].ready_ms);
        if request.late && ready > world.now {
            self.latest_progress = self.latest_progress.max(ready);
            return self.later(world, ready - world.now, Alarm::Source(host, request));
        }
        let file = job.file_on(host, entry);
        // A host would wait for a late file for ever, so those are only ever rewritten.
        let result = if file.removed && !request.late {
            let message = "the source is gone".into();
            Err(Error {
                code: Code::SourceMissing,
                message,
                host: Some(host),
                retry_after_ms: None,
            })
        } else {
            let doubt = self.doubt(world, &request, (number, entry), file.has_lost_pages);
            doubt.map(|is_doubted| Opened {
                coflow: number as u32,
                first: job.first_flow(entry),
                version: file.version,
                lengths: job.lengths(entry, file).collect(),
                has_writer: binding::has_writer(number, entry),
                is_doubted,
            })
        };
        world.open_source(host, &request, result);
    }

    /// For how long in all the host has been down, or cut off from any other.
    fn away_ms(&self, now: Nanos, host: HostId) -> f64 {
        (self.recorder.outages).out_of_reach_ms(millis(now), Some(host), |_, _| true)
    }

    /// Whether the host has been away at some time `since` then, or may be blamed anyway.
    fn may_be_silent(&self, now: Nanos, host: HostId, since: Nanos) -> bool {
        (self.recorder.outages).is_felt_within(host, millis(since)..millis(now))
            || self.away_ms(now, host) >= millis(self.blame_after())
    }

    /// A host may be blamed once it has been away for most of its timeout.
    fn blame_after(&self) -> Nanos {
        self.limits.host_timeout * 3 / 4
    }

    fn finish(self, world: &World, workload: &Workload) -> Run {
        let link = workload.link_bytes_per_s();
        let result = |job: &Job| {
            let (at, outcome, reason) = match job.verdict.clone() {
                Some((at, Verdict::Complete)) => (millis(at), Outcome::Complete, None),
                Some((at, Verdict::Failed(error))) => {
                    (millis(at), Outcome::Failed, Some(error.message))
                }
                None if job.refusal.is_some() => (0.0, Outcome::Refused, job.refusal.clone()),
                None => (
                    0.0,
                    Outcome::Failed,
                    Some("the client left before the verdict".into()),
                ),
            };
            let completion_ms = (at - job.stage.arrival_ms).max(0.0);
            StageResult {
                reason,
                ..StageResult::new(job.stage, link, outcome, completion_ms)
            }
        };
        let wait_ms = |job: &Job| {
            let stuck_at = (job.verdict.is_none() && !job.left).then_some(world.now);
            (job.waits).longest_ms(stuck_at, job.stage, &self.recorder.outages)
        };
        let longest_wait_ms = self.jobs.iter().map(wait_ms).fold(0.0, f64::max);
        let blame_after = self.blame_after();
        let history = self.recorder.finish(blame_after);
        Run {
            violations: history::check(&history),
            history,
            trace: self.trace.unwrap_or_default(),
            stages: self.jobs[..workload.stages.len()]
                .iter()
                .map(result)
                .collect(),
            shares: crate::world::worst_shares(&world.nodes, world.now, link),
            fates: self.streams.fates(),
            longest_wait_ms,
            queue_wait: crate::world::longest_queue_wait(&world.nodes),
        }
    }
}

impl Scenario for Chaos<'_> {
    fn notice(&mut self, world: &mut World, host: HostId, notice: Notice) {
        if !matches!(notice, Notice::Wake(_) | Notice::Written(_)) {
            self.trace(world, host, format_args!("{notice:?}"));
        }
        match notice {
            Notice::Wake(token) => {
                let alarm = self.alarms.take(token);
                self.alarm(world, alarm);
            }
            Notice::Reply(id, response) => self.reply(world, id, *response),
            Notice::OpenSource(request) => {
                let job = self.jobs.get(shuffle::entry_of(&request.source).0);
                if let Some((loss, job)) = self.loss.as_mut().zip(job) {
                    loss.note_draft(job.id, request.ticket);
                }
                let pause = job::spread(&mut self.rng, 20 * MILLISECOND);
                self.later(world, pause, Alarm::Source(host, request));
            }
            Notice::Written(written) => {
                let job = written.append.origin.map(|it| it.coflow);
                let times = self
                    .times_saved
                    .entry((job, host, written.append.piece.key.with_copy(0).flow))
                    .or_default();
                *times += u32::from(written.whole && world.now > self.healed);
                let progress = if *times < MOST_TIMES_SAVED {
                    world.now
                } else {
                    0
                };
                self.latest_progress = self.latest_progress.max(progress);
                if let Some(origin) = written.append.origin
                    && let Some(job) = self.jobs.get_mut(origin.coflow as usize)
                {
                    job.advanced = job.advanced.max(progress);
                    let ended = written.whole.then_some(origin.flow);
                    (job.waits).advance(world.now, ended, job.stage, &self.recorder.outages);
                }
                self.saved.note_write(world.now, host, written);
                self.check_origin(world.now, host, written);
                self.recorder.written(world.now, host, written);
            }
            Notice::Discarded(ticket, only, sound) => {
                self.check_copies_remain(world, (host, "deleted", 0), ticket, sound);
                self.recorder.discarded(world.now, host, ticket, only)
            }
            Notice::Booted(found) => {
                self.recorder.booted(world.now, host, found);
                self.note_recall(world, host);
                self.end_revived_drain(world, host);
            }
            Notice::Crashed => {
                self.break_stream_calls(world, host);
                self.break_holds(world, host);
                let broken = self.calls.iter().filter(|(_, call)| call.host == host);
                for id in broken.map(|(&id, _)| id).collect::<Vec<_>>() {
                    self.give_up(world, id);
                }
            }
        }
    }
}

impl Run {
    pub fn report(
        self,
        workload: &Workload,
        mut conditions: Conditions,
        options: &Options,
    ) -> Report {
        options.echo(&mut conditions, &options.setup(workload));
        conditions.chaos_seed = Some(options.seed);
        Report {
            verified: self.violations.is_empty(),
            control_share_max: self.shares.0,
            overhead_share_max: self.shares.1,
            longest_wait_ms: self.longest_wait_ms,
            figures: [("queue_wait_max_ms".into(), millis(self.queue_wait))].into(),
            violations: self
                .violations
                .iter()
                .take(20)
                .map(Violation::to_string)
                .collect(),
            stages: self.stages,
            ..Report::new(options.policy, Kind::Simulated, conditions)
        }
    }
}

#[cfg(test)]
mod tests {
    use tagflow_measure::history::Promise;

    use super::*;

    #[test]
    fn faults_break_no_promise() {
        let tally = soak(0..200, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(
            tally.complete > tally.failed && tally.failed > 0 && tally.reads > 0,
            "{tally:?}"
        );
    }

    #[test]
    fn faults_break_no_promise_of_copies_and_moves() {
        let first = FIRST_SEED_WITH_HOLDERS;
        let tally = soak(first..first + 100, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(
            tally.complete > tally.failed && tally.reads > 0,
            "{tally:?}"
        );
    }

    #[test]
    fn faults_break_no_promise_of_independent_batches() {
        let first = FIRST_SEED_WITH_STREAMS;
        let tally = soak(first..first + 60, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(
            tally.batches_saved > 0 && tally.batches_dropped > 0,
            "{tally:?}"
        );
    }

    #[test]
    fn faults_break_no_promise_of_leavers_and_holds() {
        let first = FIRST_SEED_WITH_LEAVERS;
        let tally = soak(first..first + 30, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(tally.complete > 0 && tally.reads > 0, "{tally:?}");
    }

    #[test]
    fn no_reader_gets_bytes_that_were_written_after_their_call() {
        let first = FIRST_SEED_WITH_REWRITES;
        let tally = soak(first..first + 40, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(tally.complete > 0 && tally.reads > 0, "{tally:?}");
    }

    #[test]
    fn a_lost_quorum_breaks_no_promise() {
        let first = SEEDS_WITH_LOST_QUORUMS.start;
        let tally = soak(first..first + 40, 2, |seed, violations| {
            panic!("seed {seed}: {}", violations[0])
        });
        assert!(tally.complete > 0 && tally.reads > 0, "{tally:?}");
    }

    #[test]
    fn a_lost_quorum_leaves_no_call_waiting_and_nothing_behind() {
        for seed in [22, 82, 167, 179, 208, 242] {
            let (workload, options) = small_case(SEEDS_WITH_LOST_QUORUMS.start + seed);
            let violations = run(&workload, &options, false).violations;
            assert_eq!(violations, [], "seed {seed}, after a lost quorum");
        }
    }

    #[test]
    fn the_checks_of_disks_and_holds_catch_their_planted_bugs() {
        let planted = [
            (Bug::LeavesAtOnce, "left with the last sound copy"),
            (Bug::DropsHolds, "a release that no one asked for"),
            (Bug::TrustsFailedDisks, "has had a sound copy all along"),
        ];
        assert_caught(FIRST_SEED_WITH_LEAVERS, &planted);
    }

    #[test]
    fn the_check_of_later_bytes_catches_its_planted_bugs() {
        let planted = [Bug::TakesUnboundForBound, Bug::ExcusesLateOpenings];
        assert_caught(
            FIRST_SEED_WITH_REWRITES,
            &planted.map(|bug| (bug, "later bytes")),
        );
    }

    fn assert_caught(first_seed: u64, planted: &[(Bug, &str)]) {
        for &(bug, sign) in planted {
            let catches = |seed| {
                let (workload, options) = small_case(first_seed + seed);
                let run = run_with(&workload, &options, false, Some(bug));
                run.violations.iter().any(|it| it.detail.contains(sign))
            };
            assert!((0..400).any(catches), "no run noticed {bug:?}");
        }
    }

    /// In the first, a sender returns after its receiver was told that it is lost. In the second, a
    /// batch is replayed to a receiver that has lost its disk.
    #[test]
    fn rare_returns_stall_no_flow() {
        for seed in [51_909, 146_552] {
            let (workload, options) = small_case(seed);
            let violations = run(&workload, &options, false).violations;
            assert!(violations.is_empty(), "seed {seed}: {}", violations[0]);
        }
    }

    /// A host with an empty disk starts a term during a removal, after a power cut.
    #[test]
    fn a_term_does_not_wait_for_a_removed_keeper() {
        let (workload, options) = small_case(7_000_293);
        assert_eq!(run(&workload, &options, false).violations, []);
    }

    /// Five founders with slow syncs lose power during the root's first write, and then each ask another steward.
    #[test]
    fn rival_stewards_of_the_root_let_one_finish() {
        let (workload, options) = small_case(502_467);
        assert_eq!(run(&workload, &options, false).violations, []);
    }

    #[test]
    fn a_slow_disk_is_a_wait_though_no_link_is_busy() {
        // A wait counts from the client's answer, which slow syncs delay too. So one source comes well after that.
        let text = r#"{"hosts": 6, "link_gbps": 0.1}
            {"id": "s", "arrival_ms": 0, "senders": [[0, 1, 0], [1, 1, 30000]], "receivers": [[2, 2000]]}"#;
        let workload = Workload::parse(text).unwrap();
        let waits_ms = |sync_ms| {
            let of_seed = |seed| {
                let options = Options {
                    seed,
                    sync_ms,
                    ..Options::default()
                };
                run(&workload, &options, false).longest_wait_ms
            };
            let mut waits = Vec::from_iter((0..21).map(of_seed));
            waits.sort_by(f64::total_cmp);
            waits[10]
        };
        let (quick, slow) = (waits_ms(1.0), waits_ms(200.0));
        assert!(quick < 100.0 && slow >= 200.0, "{quick} ms and {slow} ms");
    }

    #[test]
    fn one_seed_gives_one_history() {
        let (workload, options) = small_case(7);
        let history = || run(&workload, &options, false).history.entries;
        assert_eq!(history(), history());
    }

    #[test]
    fn each_checker_catches_its_planted_bug() {
        let planted = [
            (Bug::ReadsWrongOffset, Promise::P1),
            (Bug::AcknowledgesBeforeSync, Promise::P2),
            (Bug::ForgetsStoredFlows, Promise::P3),
            (Bug::LeasesCompleteCoflows, Promise::P3),
            (Bug::SleepsAfterRestart, Promise::P4),
            (Bug::NeverSyncsRecords, Promise::P5),
            (Bug::NeverDeletes, Promise::Baseline),
        ];
        for (bug, promise) in planted {
            let catches = |seed| {
                let (workload, options) = small_case(seed);
                let run = run_with(&workload, &options, false, Some(bug));
                run.violations
                    .iter()
                    .any(|violation| violation.promise == promise)
            };
            assert!((0..100).any(catches), "{promise:?} missed {bug:?}");
        }
    }
}
