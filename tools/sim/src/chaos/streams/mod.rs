//! Runs in which some clients keep independent coflows open. Such a *stream* has a task for each of its
//! stage's senders. It makes attempts at each until one is saved, deletes most sources then, withdraws batches,
//! reroutes hosts, reads, and at last seals.

mod judge;
mod keeping;
mod steps;

use std::collections::{BTreeMap, BTreeSet};

use tagflow_measure::history::{Coflow, Event};
use tagflow_measure::workload::{Stage, Workload};
use tagflow_protocol::request::{
    BatchEvent, Call, Caller, Code, Error, Request, RequestId, Response, Verdict,
};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, Nanos, Ticket};

use self::keeping::Kind;
use super::binding::allows_unbound;
use super::job::spread;
use super::{Alarm, Chaos};
use crate::world::{Input, NEVER, SourceRequest, World, nanos};

/// Runs with seeds from this one on have streams.
pub const FIRST_SEED_WITH_STREAMS: u64 = 3_000_000_000;
/// Streams are numbered from here, apart from jobs.
pub const FIRST_STREAM: usize = 1 << 20;

pub enum Task {
    Step(usize),
    Ask(usize, Ask),
    GiveUp(RequestId),
}

/// A call that is repeated, at any host, until it has a final answer.
#[derive(Clone, Debug)]
pub enum Ask {
    Open,
    /// By batch, which is also a place in [`Stream::attempts`].
    Add(u32),
    Withdraw(u32),
    Follow,
    /// For all the events again.
    Replay,
    Reroute(Box<Call>),
    Read(FlowId),
    /// For the flows that have one receiver's partitions. It may wait for the verdict.
    Partitions(u32),
    Seal,
    Release,
}

impl Ask {
    fn allows_unbound(&self) -> bool {
        matches!(*self, Self::Add(batch) if allows_unbound(batch as usize))
    }
}

pub struct Pending {
    stream: usize,
    ask: Ask,
    host: HostId,
    /// How many events the stream had heard when it made the call.
    heard: usize,
    made: Nanos,
    /// It reads a saved batch after the verdict, in a healed cluster.
    is_last_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Unborn,
    Opening,
    Adding,
    Sealed,
    /// It reads all that was saved, once the cluster is healed.
    Reading,
    Releasing,
    Gone,
}

#[derive(Default)]
struct Attempt {
    task: usize,
    kind: Kind,
    sender: HostId,
    receivers: Vec<HostId>,
    is_added: bool,
    /// It names a host that has left, so it will have no fate unless it is withdrawn.
    is_refused: bool,
    /// Its file: every host has one under the same name.
    version: u32,
    is_removed: bool,
    differs_elsewhere: bool,
    /// On its first sender, once its call had succeeded.
    is_rewritten: bool,
    is_saved: bool,
    /// When the stream heard so.
    saved_at: Nanos,
    is_dropped: bool,
    is_withdrawing: bool,
    /// The version that readers have had of any of its flows.
    read: Option<u32>,
}

struct Stream<'a> {
    stage: &'a Stage,
    id: CoflowId,
    ticket: Option<Ticket>,
    phase: Phase,
    /// It makes no needless call after this.
    busy_until: Nanos,
    attempts: Vec<Attempt>,
    receivers: Vec<HostId>,
    formers: BTreeSet<HostId>,
    senders: BTreeSet<HostId>,
    former_receivers: BTreeSet<HostId>,
    events: Vec<BatchEvent>,
    next: u32,
    verdict: Option<Verdict>,
    /// Its coflow had not failed by then.
    wanted_until: Nanos,
    /// The batches that a reader of partitions was told of.
    listed: Option<Vec<u32>>,
    /// Its calls that have no final answer yet, apart from those that wait for the verdict.
    unanswered: usize,
    /// Where it was last told to read each flow.
    hints: BTreeMap<FlowId, HostId>,
}

#[derive(Default)]
pub struct Streams<'a> {
    all: Vec<Stream<'a>>,
    calls: BTreeMap<RequestId, Pending>,
    /// The sources that wait for their kept flows to be located.
    openings: BTreeMap<RequestId, (HostId, Box<SourceRequest>)>,
    /// By host, boot and token, since when such a source has had no room to borrow.
    cramped: BTreeMap<(HostId, u32, u64), Nanos>,
    /// By stream, the host and the words of each refusal for which such a source was given up.
    lasting_refusals: BTreeSet<(usize, HostId, String)>,
}

impl Streams<'_> {
    fn lacked_room_for(&self, number: usize, error: &Error) -> bool {
        self.lasting_refusals.iter().any(|(stream, host, words)| {
            (*stream, Some(*host)) == (number, error.host) && error.message.ends_with(words)
        })
    }

    pub fn have_ended(&self) -> bool {
        self.all.iter().all(|it| it.phase == Phase::Gone)
    }

    pub fn ids(&self) -> impl Iterator<Item = CoflowId> {
        self.all.iter().map(|it| it.id)
    }

    pub fn releasing_ids(&self) -> impl Iterator<Item = CoflowId> {
        let all = self.all.iter().filter(|it| it.phase >= Phase::Releasing);
        all.map(|it| it.id)
    }

    pub fn released_ids(&self) -> impl Iterator<Item = CoflowId> {
        let is_released = |it: &&Stream| it.phase == Phase::Gone && it.ticket.is_some();
        self.all.iter().filter(is_released).map(|it| it.id)
    }

    pub fn stuck(&self) -> impl Iterator<Item = Event> {
        let stuck = self
            .all
            .iter()
            .enumerate()
            .filter(|it| it.1.phase != Phase::Gone);
        stuck.map(|(number, stream)| {
            let calls = self.calls.values().filter(|call| call.stream == number);
            let calls = Vec::from_iter(calls.take(3).map(|call| (&call.ask, call.host)));
            let open = Vec::from_iter(stream.batches(|it| !it.is_saved && !it.is_dropped));
            let what = format!(
                "{:?}, with batches {open:?} and calls {calls:?}",
                stream.phase
            );
            Event::Stuck {
                coflow: coflow(number),
                what,
            }
        })
    }

    /// The stream's ticket, if it knows the batch to be saved and has not given it up.
    pub fn ticket_if_owed(&self, number: usize, batch: u32) -> Option<Ticket> {
        let stream = &self.all[number];
        let attempt = &stream.attempts[batch as usize];
        let is_owed = attempt.is_kept() && !attempt.is_withdrawing;
        stream
            .ticket
            .filter(|_| is_owed && stream.phase < Phase::Releasing)
    }

    pub fn wanted_until(&self, number: usize) -> Nanos {
        self.all[number].wanted_until
    }

    /// The unreleased streams that name the host, each with the most bytes that it could be charged there.
    pub fn parts_of(&self, host: HostId) -> impl Iterator<Item = (Option<Ticket>, u64)> {
        let receives =
            move |it: &Stream| it.receivers.contains(&host) || it.formers.contains(&host);
        let live = self
            .all
            .iter()
            .filter(|it| it.phase != Phase::Gone && !it.attempts.is_empty());
        live.filter(move |it| receives(it) || it.senders.contains(&host))
            .map(move |stream| {
                let bytes = |attempt: &Attempt| {
                    let is_here = |index: usize| match attempt.kind {
                        Kind::Keeping => attempt.sender == host || !stream.formers.is_empty(),
                        _ => [attempt.receivers[index], stream.receivers[index]].contains(&host),
                    };
                    let lengths = stream.lengths(attempt).into_iter().enumerate();
                    lengths
                        .filter(|it| is_here(it.0))
                        .map(|it| it.1)
                        .sum::<u64>()
                };
                let attempts = stream.attempts.iter().filter(|it| !it.is_dropped);
                (stream.ticket, attempts.map(bytes).sum())
            })
    }

    /// How many batches were saved, and how many dropped.
    pub fn fates(&self) -> [u64; 2] {
        let count = |has: fn(&Attempt) -> bool| {
            self.all.iter().flat_map(|it| it.batches(has)).count() as u64
        };
        [count(|it| it.is_saved), count(|it| it.is_dropped)]
    }
}

impl Stream<'_> {
    fn batches(&self, wanted: impl Fn(&Attempt) -> bool) -> impl Iterator<Item = u32> {
        (0..)
            .zip(&self.attempts)
            .filter(move |it| wanted(it.1))
            .map(|it| it.0)
    }
}

impl Attempt {
    fn is_kept(&self) -> bool {
        self.is_saved && !self.is_dropped
    }
}

fn coflow(stream: usize) -> Coflow {
    (FIRST_STREAM + stream) as Coflow
}

impl<'a> Chaos<'a> {
    pub(super) fn hire_streams(&mut self, world: &mut World, workload: &'a Workload) {
        for (number, stage) in workload.stages.iter().take(4).enumerate() {
            let start = nanos(stage.arrival_ms);
            self.streams.all.push(Stream {
                stage,
                id: CoflowId([0; 16]),
                ticket: None,
                phase: Phase::Unborn,
                busy_until: start + self.rng.u64(..=self.healed.min(self.limits.lease)),
                attempts: Vec::new(),
                receivers: stage.receivers.iter().map(|it| it.host).collect(),
                formers: BTreeSet::new(),
                senders: BTreeSet::new(),
                former_receivers: BTreeSet::new(),
                events: Vec::new(),
                next: 0,
                verdict: None,
                wanted_until: 0,
                listed: None,
                unanswered: 0,
                hints: BTreeMap::new(),
            });
            self.later(world, start, Alarm::Stream(Task::Step(number)));
        }
    }

    pub(super) fn run_stream(&mut self, world: &mut World, task: Task) {
        match task {
            Task::Step(number) => self.step_stream(world, number),
            Task::Ask(number, ask) => self.call_for_stream(world, number, ask),
            Task::GiveUp(id) => {
                if let Some(call) = self.streams.calls.remove(&id) {
                    world.input(call.host, Input::Abandon(id));
                    self.end_loan(world, call.host, id);
                    self.repeat_for_stream(world, call.stream, call.ask);
                }
            }
        }
    }

    pub(super) fn break_stream_calls(&mut self, world: &mut World, host: HostId) {
        let broken = self.streams.calls.iter().filter(|it| it.1.host == host);
        for id in Vec::from_iter(broken.map(|it| *it.0)) {
            self.run_stream(world, Task::GiveUp(id));
        }
    }

    fn ask_for_stream(&mut self, world: &mut World, number: usize, ask: Ask) {
        self.streams.all[number].unanswered +=
            usize::from(!matches!(ask, Ask::Follow | Ask::Partitions(_)));
        self.call_for_stream(world, number, ask);
    }

    fn repeat_for_stream(&mut self, world: &mut World, number: usize, ask: Ask) {
        let pause = self.rng.u64(..200 * MILLISECOND);
        self.later(world, pause, Alarm::Stream(Task::Ask(number, ask)));
    }

    fn call_for_stream(&mut self, world: &mut World, number: usize, ask: Ask) {
        let any_host = self.any_host(world.now);
        let stream = &mut self.streams.all[number];
        let host = match ask {
            Ask::Read(flow) if self.rng.u32(..3) > 0 => stream
                .hints
                .remove(&flow)
                .unwrap_or(stream.receivers[flow.index as usize]),
            _ => any_host,
        };
        let host = if self.was_let_go(host) {
            any_host
        } else {
            host
        };
        let stream = &self.streams.all[number];
        if stream.phase == Phase::Gone {
            return;
        } else if world.node(host).process.is_none() {
            return self.repeat_for_stream(world, number, ask);
        }
        let mut request = Request {
            coflow: stream.id,
            caller: Caller {
                is_independent: true,
                allows_unbound: ask.allows_unbound(),
                ..Caller::default()
            },
            call: stream.call(number, &ask),
        };
        let heard = stream.events.len();
        let is_last_read = stream.phase == Phase::Reading
            && matches!(ask, Ask::Read(flow) if stream.attempts[flow.batch as usize].is_kept());
        self.calls_made += 1;
        let id = self.calls_made;
        self.trace(
            world,
            host,
            format_args!("call {id} of stream {number}: {ask:?}"),
        );
        self.streams.calls.insert(
            id,
            Pending {
                stream: number,
                ask,
                host,
                heard,
                made: world.now,
                is_last_read,
            },
        );
        self.perhaps_borrow(world, (host, id), &mut request);
        world.input(host, Input::Request(id, Box::new(request)));
        // Once all is healed, a host that cannot leave must answer.
        if world.now <= self.healed
            || host >= self.operator.first_spare
            || self.leavers.contains_key(&host)
        {
            let patience = 4 * spread(&mut self.rng, self.limits.host_timeout).max(MILLISECOND);
            self.later(world, patience, Alarm::Stream(Task::GiveUp(id)));
        }
    }

    pub(super) fn reply_to_stream(&mut self, world: &mut World, id: RequestId, response: Response) {
        if let Some(opening) = self.streams.openings.remove(&id) {
            let host = opening.0;
            self.on_kept_located(world, opening, response);
            return self.end_loan(world, host, id);
        }
        let Some(call) = self.streams.calls.remove(&id) else {
            return;
        };
        let stream = &mut self.streams.all[call.stream];
        let verdict = match &response {
            Response::Status(status) => Some(&status.verdict),
            Response::Batches(news) => Some(&news.status.verdict),
            _ => None,
        };
        match verdict {
            Some(None) => stream.wanted_until = stream.wanted_until.max(call.made),
            Some(Some(Verdict::Complete)) => stream.wanted_until = NEVER,
            _ => {}
        }
        let named = (coflow(call.stream), stream.id, stream.ticket);
        let is_withheld = self.is_withheld(world, named, false, &response);
        if is_withheld && self.streams.all[call.stream].phase < Phase::Releasing {
            self.streams.all[call.stream].phase = Phase::Releasing;
            self.ask_for_stream(world, call.stream, Ask::Release);
        }
        let stream = &self.streams.all[call.stream];
        let failure = match &stream.verdict {
            Some(Verdict::Failed(error)) => Some(&**error),
            _ => None,
        };
        let is_final = match response {
            _ if is_withheld => Ok(true),
            Response::Error(Error {
                code: Code::Unavailable,
                ..
            }) => Ok(false),
            // A loan may cross a link that is cut, and must succeed once that is mended.
            Response::Error(error)
                if error.code == Code::HostLost
                    && self.has_loan(id)
                    && failure != Some(&error)
                    && !self.is_out_of_reach_for_good(world, &call, &error) =>
            {
                Ok(false)
            }
            // After a failure, only a loan finds a flow that is still on its former receiver.
            Response::Error(Error { code, .. })
                if failure.is_some()
                    && !stream.former_receivers.is_empty()
                    && call.is_last_read
                    && code != Code::WrongHost
                    && !self.has_loan(id) =>
            {
                Ok(false)
            }
            response => self.judge_for_stream(world, &call, response),
        };
        let is_final = is_final.unwrap_or_else(|answer| {
            let what = format!("host {} answered {:?} with {answer}", call.host, call.ask);
            self.recorder.record(
                world.now,
                Event::Wrong {
                    coflow: coflow(call.stream),
                    what,
                },
            );
            self.streams.all[call.stream].phase = Phase::Gone;
            true
        });
        self.end_loan(world, call.host, id);
        if !is_final {
            self.repeat_for_stream(world, call.stream, call.ask);
        } else if !matches!(call.ask, Ask::Follow | Ask::Partitions(_)) {
            self.streams.all[call.stream].unanswered -= 1;
        }
    }
}
