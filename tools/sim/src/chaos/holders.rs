//! Runs in which flows have other holders than their receivers. Most coflows want two copies, clients
//! reroute receivers after the verdict, and the operator moves hosts' flows to others.
//!
//! The history's checkers follow each flow on its receiver alone, so the other holders are checked here.

use std::collections::BTreeMap;

use tagflow_measure::draw::Draw;
use tagflow_measure::history::Event;
use tagflow_protocol::request::{Call, Code, Error, Request, RequestId, Status, Verdict};
use tagflow_protocol::reroute::{Move, Reroute};
use tagflow_protocol::{FlowId, HostId, Nanos, Run, SECOND, Ticket};

use super::job::{Ask, Job, Phase, spread};
use super::operator::Task;
use super::{Alarm, Chaos, recorder};
use crate::world::{Image, Input, Node, World, Written};

/// Runs with seeds from this one on have holders.
pub const FIRST_SEED_WITH_HOLDERS: u64 = 1_000_000_000;
/// Beside half the host timeout, how long a healed cluster may take to restore every copy.
const REPAIR_TIME: Nanos = 15 * SECOND;

#[derive(Default)]
pub struct Holders {
    /// By job, when it last asked for a reroute after the verdict.
    pub rehomed_at: BTreeMap<usize, Nanos>,
    /// By job, its ticket and where it was last told to read each flow.
    tickets: BTreeMap<usize, Ticket>,
    hints: BTreeMap<(usize, FlowId), HostId>,
    /// By read, the call that lets it borrow its flow.
    loans: BTreeMap<RequestId, RequestId>,
}

/// When a host last came upon new damage in a receiver's lot. No simulated host scans its disk, so that repair could begin no sooner.
fn last_found_damage(world: &World, (job, coflow): (&Job, Ticket), receiver: HostId) -> Nanos {
    let processes = world.nodes.iter().filter_map(|it| it.process.as_ref());
    let found = processes.flat_map(|it| &it.damage_found_at);
    let found = found.filter(|(key, _)| key.ticket == coflow || key.ticket.is_copy_of(coflow));
    let found = found.filter(|(key, _)| job.receiver_of(key.with_copy(0).flow) == receiver);
    found.map(|(_, &at)| at).max().unwrap_or(0)
}

impl Job<'_> {
    pub fn rehome(&self, from: HostId, to: HostId) -> Call {
        let reroute = Reroute {
            receivers: vec![Move {
                from,
                to,
                flow: None,
            }],
            ..Reroute::default()
        };
        let number = 1_000_000 + from * 1_000 + to;
        Call::Reroute { number, reroute }
    }
}

impl Chaos<'_> {
    pub(super) fn plan_holders(&mut self, world: &World) {
        let hosts = self.operator.first_spare;
        self.holders = Some(Holders::default());
        for (number, job) in self.jobs.iter_mut().enumerate() {
            job.spare_copies = u8::from(self.rng.u32(..4) > 0);
            job.rehomes_among = if self.rng.u32(..3) == 0 { hosts } else { 0 };
            // A copy may cross any link of its receiver, so a cut there can rightly fail the coflow.
            for &from in job.receivers.iter().filter(|_| job.spare_copies > 0) {
                for to in 0..world.nodes.len() as HostId {
                    let (batch, index) = (u32::MAX, to);
                    let (flow, content) = (
                        recorder::flow(number, FlowId { batch, index }),
                        recorder::content(0, None),
                    );
                    self.recorder.record(
                        0,
                        Event::Written {
                            flow,
                            from,
                            to,
                            content,
                        },
                    );
                }
            }
        }
    }

    pub(super) fn plan_moves(&mut self, world: &mut World) {
        let hosts = self.operator.first_spare;
        for _ in 0..self.rng.u32(..4) {
            let (host, start) = (self.rng.host(..hosts), self.rng.u64(..=self.healed));
            let end =
                start + 1 + spread(&mut self.rng, 2 * self.limits.host_timeout.min(4 * SECOND));
            self.recorder.record(0, Event::Rationed);
            self.later(world, start, Alarm::Operator(Task::Move(host, true)));
            self.later(world, end, Alarm::Operator(Task::Move(host, false)));
            self.healed = self.healed.max(end);
        }
        // A host may have been down when its move was called off, or have had an old disk since.
        for host in 0..hosts {
            for pause in [1, SECOND / 2] {
                let task = Alarm::Operator(Task::Move(host, false));
                self.later(world, self.healed + pause, task);
            }
        }
    }

    /// The history has only receivers' writes.
    pub(super) fn check_origin(&mut self, now: Nanos, host: HostId, written: Written) {
        let piece = written.append.piece;
        let (ticket, flow) = (piece.key.ticket, piece.key.with_copy(0).flow);
        // A loan's salt has its borrower mixed in.
        let salt = ticket.salt ^ if ticket.is_loan() { host } else { 0 };
        if let Some(origin) = written.append.origin
            && (origin.salt, origin.flow, origin.offset) != (salt, flow, piece.offset)
        {
            let (coflow, what) = (
                origin.coflow.into(),
                format!("host {host} stored {origin:?} as {piece:?}"),
            );
            self.recorder.record(now, Event::Wrong { coflow, what });
        }
    }

    /// Whether a host may have given up a flow that it has just located: with its whole lot, or from a loan.
    pub(super) fn may_have_dropped(&self, number: usize, image: &Image, ticket: Ticket) -> bool {
        self.holders.as_ref().is_some_and(|holders| {
            let is_loan = holders
                .tickets
                .get(&number)
                .is_some_and(|&it| ticket.is_loan_of(it));
            is_loan || !image.flows.contains_key(&ticket)
        })
    }

    /// A call or a second copy may wait long for room only if a status says so.
    pub(super) fn ask_after_room(&mut self, world: &mut World) {
        for number in 0..self.jobs.len() {
            let job = &self.jobs[number];
            let is_running = job.admitted && job.verdict.is_none() && job.phase < Phase::Away;
            let is_slow = job.spare_copies > 0 || self.has_waited_long(world.now, number);
            if self.operator.rationed && is_slow && is_running {
                self.ask(world, number, Ask::Renew);
            }
        }
    }

    /// Where a job reads a flow next.
    pub(super) fn reading_host(&mut self, now: Nanos, number: usize, flow: FlowId) -> HostId {
        let receiver = self.jobs[number].receiver_of(flow);
        let Some(holders) = &mut self.holders else {
            return receiver;
        };
        match holders.hints.remove(&(number, flow)) {
            Some(host)
                if self.operator.list.contains(&host) || !self.leavers.contains_key(&host) =>
            {
                host
            }
            _ if self.jobs[number].verdict.is_some() && self.rng.bool() => self.any_host(now),
            _ if !self.operator.is_member(receiver) => self.any_host(now),
            _ => receiver,
        }
    }

    /// Lets one read in three fetch its flow from another host, along with the next few.
    pub(super) fn perhaps_borrow(
        &mut self,
        world: &mut World,
        (host, read): (HostId, RequestId),
        request: &mut Request,
    ) {
        if let (Some(_), &Call::Locate { flow: first }) = (&self.holders, &request.call)
            && self.rng.u32(..3) == 0
        {
            let (count, stride) = (self.rng.u32(1..=3), 1);
            self.borrow(
                world,
                (host, read),
                request,
                Run {
                    first,
                    count,
                    stride,
                },
            );
        }
    }

    pub(super) fn borrow(
        &mut self,
        world: &mut World,
        (host, read): (HostId, RequestId),
        request: &mut Request,
        flows: Run,
    ) {
        let Some(holders) = &mut self.holders else {
            return;
        };
        self.calls_made += 1;
        holders.loans.insert(read, self.calls_made);
        request.caller.loan = Some(read);
        let call = Call::Borrow {
            flows: vec![flows],
            in_order: true,
        };
        let borrow = Box::new(Request {
            call,
            ..request.clone()
        });
        world.input(host, Input::Request(self.calls_made, borrow));
    }

    pub(super) fn has_loan(&self, read: RequestId) -> bool {
        self.holders
            .as_ref()
            .is_some_and(|it| it.loans.contains_key(&read))
    }

    pub(super) fn end_loan(&mut self, world: &mut World, host: HostId, read: RequestId) {
        if let Some(loan) = self.holders.as_mut().and_then(|it| it.loans.remove(&read)) {
            world.input(host, Input::Abandon(loan));
        }
    }

    /// The operator removes hosts without moving their flows.
    pub(super) fn may_have_lost_flows(&self, host: HostId) -> bool {
        self.saved.lost_at.contains_key(&host)
            || self.misreading.contains_key(&host)
            || !self.operator.is_member(host)
    }

    /// Whether every copy of a flow may be gone, and its source too.
    fn may_be_lost(&self, holders: &Holders, number: usize, flow: FlowId) -> bool {
        let (job, ticket) = (&self.jobs[number], holders.tickets[&number]);
        let losers = self
            .saved
            .holders(ticket, flow)
            .filter(|&it| self.may_have_lost_flows(it));
        // A flow that only its lot's sum could prove needs the lot's other sources too.
        let lacks_source = job.files.iter().any(|it| it.version > 0)
            || job.senders.iter().any(|&it| !self.operator.is_member(it));
        losers.count() > job.spare_copies.into() && lacks_source
    }

    /// Judges a read that failed for where its flow is. Returns whether that is final, or why it is wrong.
    pub(super) fn judge_holders_error(
        &mut self,
        world: &World,
        number: usize,
        flow: FlowId,
        error: &Error,
    ) -> Option<Result<bool, String>> {
        let holders = self.holders.as_ref()?;
        match (error.code, self.jobs[number].is_complete()) {
            (Code::WrongHost, true) => {
                self.holders
                    .as_mut()?
                    .hints
                    .insert((number, flow), error.host?);
                Some(Ok(false))
            }
            // It may have completed, and been moved.
            (Code::WrongHost, false) => Some(Ok(true)),
            // Its sources have left with their host.
            (Code::HostLost, true)
                if error.host.is_some_and(|it| self.was_let_go(it))
                    && self.may_be_lost(holders, number, flow)
                    && self
                        .members_with(world, (holders.tickets[&number], flow), world.now)
                        .is_empty() =>
            {
                Some(Ok(true))
            }
            // A loan may have no room.
            (Code::HostLost | Code::NoSpace | Code::OverQuota, true) => Some(Ok(false)),
            (Code::DataLost, true) if self.may_be_lost(holders, number, flow) => Some(Ok(true)),
            (Code::DataLost, true) => Some(Err(error.message.clone())),
            _ => None,
        }
    }

    /// Checks a complete coflow's status against the disks.
    pub(super) fn check_holders(
        &mut self,
        world: &World,
        number: usize,
        status: &Status,
    ) -> Result<(), String> {
        let Some(holders) = &mut self.holders else {
            return Ok(());
        };
        holders.tickets.insert(number, status.ticket);
        if status.verdict != Some(Verdict::Complete) {
            return Ok(());
        }
        let (holders, job) = (
            self.holders.as_ref().expect("it was just seen"),
            &self.jobs[number],
        );
        let (ticket, wanted) = (status.ticket, 1 + usize::from(job.spare_copies));
        for flow in job.added_flows() {
            let synced = Vec::from_iter(self.saved.holders(ticket, flow));
            if synced.len() < wanted {
                return Err(format!(
                    "complete, though only {synced:?} have synced {flow:?}"
                ));
            }
        }
        let calm = self
            .healed
            .max(self.operator.calm_since())
            .max(job.advanced);
        let calm = calm.max(holders.rehomed_at.get(&number).copied().unwrap_or(0));
        let calm = calm.max(job.verdict.as_ref().map_or(world.now, |it| it.0));
        let due_since = world
            .now
            .saturating_sub(REPAIR_TIME + self.limits.host_timeout / 2);
        if calm >= due_since || status.released || job.left {
            return Ok(());
        }
        for &receiver in &job.receivers {
            let lot = || {
                job.added_flows()
                    .filter(|&it| job.receiver_of(it) == receiver)
            };
            let is_lost = |flow| {
                self.may_be_lost(holders, number, flow)
                    && self
                        .members_with(world, (ticket, flow), due_since)
                        .is_empty()
            };
            if last_found_damage(world, (job, ticket), receiver) >= due_since || lot().any(is_lost)
            {
                continue;
            }
            // No healing lifts a tight limit, so a lot may then wait, if its status says so.
            let lacks_room =
                |it: &Error| self.lacked_room(world, it, job.bytes_for(receiver), due_since);
            match status.risks.iter().find(|it| it.receiver == receiver) {
                Some(risk) if risk.obstacle.as_ref().is_some_and(lacks_room) => {}
                Some(risk) => return Err(format!("{risk:?} in a healed cluster")),
                None => {
                    lot().try_for_each(|flow| self.check_count(world, (ticket, flow), wanted))?
                }
            }
        }
        match status
            .risks
            .iter()
            .find(|it| !job.receivers.contains(&it.receiver))
        {
            Some(risk) if !job.may_be_rerouted() => Err(format!("{risk:?}, of no receiver")),
            _ => Ok(()),
        }
    }

    fn check_count(
        &self,
        world: &World,
        (ticket, flow): (Ticket, FlowId),
        wanted: usize,
    ) -> Result<(), String> {
        let members = world
            .nodes
            .iter()
            .filter(|it| self.operator.is_member(it.id));
        let has_it = |node: &&Node| {
            node.disk
                .image
                .copies(ticket, flow)
                .any(|it| it.sums().is_some())
        };
        match Vec::from_iter(members.filter(has_it).map(|it| it.id)) {
            holding if holding.len() == wanted => Ok(()),
            holding => Err(format!("no risk, though {holding:?} have {flow:?}")),
        }
    }
}
