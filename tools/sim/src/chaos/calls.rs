//! Makes the jobs' calls, repeats them at other hosts, and records the answers.

use tagflow_measure::history::{Cause, Coflow, Event, Outcome};
use tagflow_protocol::request::{
    Caller, Code, Error, HolderState, Holdup, Location, Request, RequestId, Response, Status,
    Verdict,
};
use tagflow_protocol::{CoflowId, FlowId, FlowKey, HostId, MILLISECOND, Nanos, SECOND};

use super::binding::{LATER, allows_unbound};
use super::blackout::Ids;
use super::job::{Ask, Pauses, Phase, spread};
use super::recorder::{content, flow};
use super::{Alarm, Chaos};
use crate::world::{Input, World};

const LONGEST_RETRY_PAUSE: Nanos = 200 * MILLISECOND;
/// How long a call may wait in a healed cluster while its coflow makes no progress.
const LONGEST_WAIT: Nanos = 10 * SECOND;
/// A flow may wait 10 s for room from when it is offered, and after a restart that takes some seconds.
const LONGEST_WAIT_FOR_ROOM: Nanos = 13 * SECOND;

/// For so long the daemon repeats a read that has a loan, and is sent to another host.
const RECOVERY: Nanos = 3 * SECOND;

pub struct Pending {
    job: usize,
    ask: Ask,
    pub host: HostId,
    made: Nanos,
    /// The job had been told of its admission when it made the call.
    after_admission: bool,
    /// When a read with a loan was first sent to another host.
    misdirected_at: Option<Nanos>,
}

impl Chaos<'_> {
    pub(super) fn start_job(&mut self, world: &mut World, number: usize) {
        let ahead_ms = match (self.jobs[number].rival, self.ids) {
            (Some(first), _) if first < number => {
                if self.jobs[first].phase == Phase::Unborn {
                    return self.later(world, self.short / 16, Alarm::Start(number));
                }
                self.jobs[number].id = self.jobs[first].id;
                return self.begin_job(world, number);
            }
            (_, Ids::Ahead(ms)) if world.now < self.healed => ms,
            (_, Ids::Mixed) if self.rng.bool() => 0,
            _ => return self.ask(world, number, Ask::Issue),
        };
        let id = u128::from_be_bytes(world.coflow_id(self.any_host(world.now)).0);
        self.jobs[number].id = CoflowId((id + (u128::from(ahead_ms) << 80)).to_be_bytes());
        self.begin_job(world, number);
    }

    /// The job has its ID.
    fn begin_job(&mut self, world: &mut World, number: usize) {
        let names_leaver = self.leavers.keys().any(|&it| self.jobs[number].names(it));
        let job = &mut self.jobs[number];
        job.renewed = world.now;
        job.welcome = world.now > self.healed
            && job.rival.is_none()
            && !self.operator.rationed
            && !names_leaver;
        for entry in 0..self.jobs[number].files.len() {
            self.record_file(world.now, number, entry);
        }
        self.recorder.record(
            world.now,
            Event::Submitted {
                coflow: number as Coflow,
            },
        );
        self.later(world, self.limits.lease / 8, Alarm::Renew(number));
        if self.rng.u32(..10) == 0 {
            let pause = spread(&mut self.rng, 4 * self.short);
            self.later(world, pause, Alarm::Quit(number));
        }
        self.advance(world, number);
    }

    fn pauses(&self, now: Nanos) -> Pauses {
        let limits = &self.limits;
        let away = 2 * (limits.lease + limits.retention);
        Pauses {
            short: self.short,
            until_healed: self.healed.saturating_sub(now),
            retention: limits.retention,
            away: limits.complete_lease.is_none().then_some(away),
        }
    }

    /// Starts the job's next phase that has any calls.
    fn advance(&mut self, world: &mut World, number: usize) {
        let pauses = self.pauses(world.now);
        while self.jobs[number].unanswered == 0 && self.jobs[number].phase != Phase::Gone {
            let phase = self.jobs[number].next_phase(&mut self.rng, pauses);
            let job = &self.jobs[number];
            if let (Phase::Submitting, false, Some(reason)) =
                (job.phase, job.admitted, &job.refusal)
            {
                let (coflow, reason) = (number as Coflow, reason.clone());
                self.recorder
                    .record(world.now, Event::Refused { coflow, reason });
            }
            self.enter(world, number, phase);
        }
    }

    pub(super) fn enter(&mut self, world: &mut World, number: usize, phase: Phase) {
        let pauses = self.pauses(world.now);
        let held = self.perhaps_hold(world, number, phase);
        for (pause, ask) in self.jobs[number].enter(phase, &mut self.rng, pauses) {
            self.ask_later(world, held + pause, number, ask);
            if matches!(phase, Phase::Away | Phase::Sweeping) {
                self.latest_progress = self.latest_progress.max(world.now + pause);
            }
        }
        if phase == Phase::Away {
            self.lapse(world.now, number);
        } else if phase >= Phase::Releasing {
            self.leave(world.now, number);
        }
    }

    fn ask_later(&mut self, world: &mut World, pause: Nanos, number: usize, ask: Ask) {
        let alarm = Alarm::Ask(number, self.jobs[number].phases_entered, ask);
        self.later(world, pause, alarm);
    }

    fn leave(&mut self, now: Nanos, number: usize) {
        if !std::mem::replace(&mut self.jobs[number].left, true) {
            let coflow = number as Coflow;
            self.recorder.record(now, Event::Leaving { coflow });
        }
    }

    pub(super) fn lapse(&mut self, now: Nanos, number: usize) {
        if self.limits.complete_lease.is_some() {
            self.leave(now, number);
        } else if !std::mem::replace(&mut self.jobs[number].lapsed, true) {
            let coflow = number as Coflow;
            self.recorder.record(now, Event::Lapsing { coflow });
        }
    }

    /// The client drops all that it was doing. It may release the coflow, or just vanish. If no
    /// lease would free a complete coflow, it comes back for it.
    pub(super) fn quit(&mut self, world: &mut World, number: usize) {
        // One that left in the middle of a reroute could not tell where to read.
        if self.jobs[number].phase >= Phase::Away || self.jobs[number].phase == Phase::Rerouting {
            return;
        }
        for (id, call) in Vec::from_iter(self.calls.extract_if(.., |_, call| call.job == number)) {
            world.input(call.host, Input::Abandon(id));
            self.end_loan(world, call.host, id);
        }
        let phase = match self.jobs[number].admitted {
            true if self.rng.bool() => Phase::Releasing,
            true if self.limits.complete_lease.is_none() => Phase::Away,
            _ => Phase::Gone,
        };
        self.enter(world, number, phase);
    }

    pub(super) fn renew(&mut self, world: &mut World, number: usize) {
        let is_held = self.renew_by_hold(world, number);
        let job = &self.jobs[number];
        if job.phase >= Phase::Releasing {
            return;
        }
        let renews = job.admitted && job.phase != Phase::Away && !is_held;
        let interval = self.limits.lease / 8;
        if world.now + interval >= job.renewed + self.limits.lease {
            self.lapse(world.now, number);
        }
        if renews {
            self.ask(world, number, Ask::Renew);
        }
        self.later(world, interval, Alarm::Renew(number));
    }

    pub(super) fn ask(&mut self, world: &mut World, number: usize, ask: Ask) {
        if ask == Ask::Reroute && !self.draw_reroute(world, number) {
            self.jobs[number].unanswered -= 1;
            return self.advance(world, number);
        }
        let host = match ask {
            Ask::Read(flow) => self.reading_host(world.now, number, flow),
            _ => self.any_host(world.now),
        };
        if ask == Ask::Issue {
            self.jobs[number].id = world.coflow_id(host).as_issued();
        }
        let job = &self.jobs[number];
        let (made, after_admission) = (world.now, job.admitted);
        let call = Pending {
            job: number,
            ask,
            host,
            made,
            after_admission,
            misdirected_at: None,
        };
        if world.node(host).process.is_none() {
            return self.retry(world, &call);
        }
        if let (Ask::Rehome(..), Some(holders)) = (ask, &mut self.holders) {
            holders.rehomed_at.insert(number, made);
        } else if ask == Ask::Cancel {
            self.recorder.record(
                made,
                Event::Cancelling {
                    coflow: number as Coflow,
                },
            );
        }
        self.calls_made += 1;
        let id = self.calls_made;
        let mut request = Request {
            coflow: job.id,
            caller: Caller {
                spare_copies: job.spare_copies,
                allows_unbound: allows_unbound(number),
                ..Caller::default()
            },
            call: job.call(number, ask),
        };
        self.trace(
            world,
            host,
            format_args!("call {id} of job {number}: {ask:?}"),
        );
        self.calls.insert(id, call);
        // A loan waits for the verdict, and the job seals only once this read has ended.
        if self.jobs[number].whole || self.jobs[number].phase != Phase::Rerouting {
            self.perhaps_borrow(world, (host, id), &mut request);
        }
        world.input(host, Input::Request(id, Box::new(request)));
        // Once all is healed a host must answer, so that a lost call cannot hide behind a retry.
        if made <= self.healed {
            let patience = 4 * spread(&mut self.rng, self.limits.host_timeout).max(MILLISECOND);
            self.later(world, patience, Alarm::GiveUp(id));
        }
    }

    /// A daemon refuses its calls once a peer's handshake has told it that it has left. The simulator has no handshakes.
    pub(super) fn dismiss_leavers(&mut self, world: &mut World) {
        let is_dismissed = |host| {
            let mut chains = world
                .nodes
                .iter()
                .filter_map(|it| Some(it.running()?.chain()));
            !self.operator.is_member(host)
                && chains.any(|it| it.has_used(host) && !it.is_peer(host))
        };
        let calls = self
            .calls
            .iter()
            .filter(|(_, call)| is_dismissed(call.host));
        for id in Vec::from_iter(calls.map(|(&id, _)| id)) {
            self.give_up(world, id);
        }
    }

    pub(super) fn relocate(&mut self, world: &mut World, id: RequestId) {
        if let Some(call) = self.calls.get(&id) {
            let job = &self.jobs[call.job];
            let request = Request {
                coflow: job.id,
                caller: Caller {
                    loan: Some(id),
                    ..Caller::default()
                },
                call: job.call(call.job, call.ask),
            };
            world.input(call.host, Input::Request(id, Box::new(request)));
        }
    }

    /// Ends a call that will get no answer.
    pub(super) fn give_up(&mut self, world: &mut World, id: RequestId) {
        if let Some(call) = self.calls.remove(&id) {
            world.input(call.host, Input::Abandon(id));
            self.end_loan(world, call.host, id);
            self.retry(world, &call);
        }
    }

    fn retry(&mut self, world: &mut World, call: &Pending) {
        if call.ask != Ask::Renew {
            let pause = self.rng.u64(..LONGEST_RETRY_PAUSE);
            self.ask_later(world, pause, call.job, call.ask);
        }
    }

    pub(super) fn reply(&mut self, world: &mut World, id: RequestId, response: Response) {
        if let Response::Status(status) | Response::Unbound(status, _) = &response {
            self.admitted.insert(status.ticket);
        }
        self.note_loads(world);
        if matches!(&response, Response::Error(error) if error.code == Code::WrongHost)
            && self.has_loan(id)
            && let Some(call) = self.calls.get_mut(&id)
            && !self.jobs[call.job].formers.contains(&call.host)
            && world.now < *call.misdirected_at.get_or_insert(world.now) + RECOVERY
        {
            return self.later(world, RECOVERY / 100, Alarm::Relocate(id));
        }
        let Some(call) = self.calls.remove(&id) else {
            self.reply_to_hold(world, id, &response);
            return self.reply_to_stream(world, id, response);
        };
        let job = &self.jobs[call.job];
        let is_new = job.welcome && job.id.is_issued();
        if self.is_withheld(
            world,
            (call.job as Coflow, job.id, job.ticket),
            is_new,
            &response,
        ) {
            return self.end_call(world, id, &call, true);
        }
        if call.ask == Ask::Reroute
            && let Err(answer) = self.note_reroute(world.now, call.job, &response)
        {
            self.wrong(world.now, &call, answer);
        }

        if let Response::Status(status) = &response
            && let Err(answer) = self.check_holders(world, call.job, status)
        {
            self.wrong(world.now, &call, answer);
        }
        let answered = match (response, call.ask) {
            (Response::Error(error), Ask::Read(flow))
                if let Some(holder) = self.refuter(world, &call, flow, &error) =>
            {
                let answer = format!("{error:?}, though host {holder} has it");
                self.wrong(world.now, &call, answer)
            }
            (Response::Error(error), Ask::Read(_))
                if error.code == Code::WrongHost
                    && self.has_loan(id)
                    && !self.jobs[call.job].formers.contains(&call.host) =>
            {
                self.wrong(world.now, &call, error.message)
            }
            (Response::Error(error), Ask::Read(id))
                if let Some(ruling) = self.judge_holders_error(world, call.job, id, &error) =>
            {
                ruling.unwrap_or_else(|answer| self.wrong(world.now, &call, answer))
            }
            (Response::Issued(id), _) => {
                self.jobs[call.job].id = id;
                return self.begin_job(world, call.job);
            }
            (response, Ask::Sweep) => self.swept(world.now, &call, response),
            (Response::Status(status), ask) => {
                self.note_answer(world, (call.job, ask), &status, false);
                self.status(world.now, &call, status)
            }
            (Response::Unbound(status, _), ask @ (Ask::Submit | Ask::Add(_) | Ask::Reroute)) => {
                self.note_answer(world, (call.job, ask), &status, true);
                self.status(world.now, &call, status) && allows_unbound(call.job)
            }
            (Response::Located(Location { key, length, .. }), Ask::Read(id)) => {
                self.read(world, &call, id, key, length)
            }
            (Response::Error(error), _) => self.error(world, &call, error),
            (other, _) => self.wrong(world.now, &call, format!("{other:?}")),
        };
        self.end_call(world, id, &call, answered);
    }

    fn end_call(&mut self, world: &mut World, id: RequestId, call: &Pending, answered: bool) {
        self.end_loan(world, call.host, id);
        if !answered {
            self.retry(world, call);
        } else if call.ask != Ask::Renew {
            self.jobs[call.job].unanswered -= 1;
            self.advance(world, call.job);
        }
    }

    /// A host whose disk shows that this answer to a read is false.
    fn refuter(
        &self,
        world: &World,
        call: &Pending,
        flow: FlowId,
        error: &Error,
    ) -> Option<HostId> {
        let job = &self.jobs[call.job];
        let ticket = job.ticket?;
        // A flow that is synced after its coflow's failure is saved once the control plane hears of that.
        let has_failed = matches!(job.verdict, Some((_, Verdict::Failed(_))));
        let holders = self
            .members_with(world, (ticket, flow), call.made)
            .into_iter();
        let mut holders = holders
            .filter(|&it| !(has_failed && self.saved.was_just_synced(it, ticket, flow, call.made)));
        // The verdict's sum proves a lot that is whole.
        let lacks_some_of_lot = |host| {
            let mut lot =
                (job.added_flows()).filter(|&it| job.receiver_of(it) == job.receiver_of(flow));
            lot.any(|it| self.saved.lacks(world, host, ticket, it))
        };
        match &job.verdict {
            // Only its holders serve a failed coflow's flow.
            Some((at, Verdict::Failed(failure))) => {
                let is_denial =
                    *at <= call.made && (error.code == Code::DataLost || **failure == *error);
                holders.find(|&it| is_denial && it == call.host)
            }
            // An old disk's copy may have lost all that could prove it, which the error then says.
            _ => holders.find(|it| {
                let is_unprovable = error.message.contains(&format!(
                    "host {it} has a copy of the flow that may not be the verdict's"
                )) && self.saved.came_back_with(*it, job.ticket, flow)
                    && job.files[job.entry_of(flow)].version > 0
                    && lacks_some_of_lot(*it);
                error.code == Code::DataLost && !is_unprovable
            }),
        }
    }

    /// Every lease has run out long ago, so a coflow that is left has had its verdict, and has flows.
    fn swept(&mut self, now: Nanos, call: &Pending, response: Response) -> bool {
        match response {
            Response::Status(status) if status.verdict == Some(Verdict::Complete) => true,
            Response::Status(Status {
                verdict: Some(Verdict::Failed(error)),
                flows: 1..,
                ..
            }) if error.code != Code::Released => {
                // It must have failed for a cause that occurred. A rival's are not this job's.
                if self.jobs[call.job].rival.is_none() {
                    let verdict = Event::Verdict {
                        coflow: call.job as Coflow,
                        host: call.host,
                        outcome: Outcome::Failed(cause(&error)),
                    };
                    self.recorder.record(now, verdict);
                }
                true
            }
            Response::Error(error) if matches!(error.code, Code::NotFound | Code::Expired) => true,
            // Its ID is unused, and over a day ahead of the keepers' clocks.
            Response::Error(error)
                if error.code == Code::BadManifest
                    && self.wild_clocks
                    && self.jobs[call.job].ticket.is_none()
                    && error.message.contains("over a day ahead") =>
            {
                true
            }
            Response::Error(error)
                if matches!(error.code, Code::Unavailable | Code::Overloaded) =>
            {
                false
            }
            other => self.wrong(now, call, format!("{other:?}")),
        }
    }

    fn status(&mut self, now: Nanos, call: &Pending, status: Status) -> bool {
        let (coflow, host) = (call.job as Coflow, call.host);

        if self.jobs[call.job]
            .rival
            .is_some_and(|rival| self.jobs[rival].admitted)
        {
            return self.wrong(now, call, "a status, though a rival has the ID".into());
        }
        let is_complete = status.verdict == Some(Verdict::Complete);
        if status.released && (is_complete || status.flows > 0) && !self.jobs[call.job].left {
            return self.wrong(now, call, "a release that no one asked for".into());
        }
        let job = &mut self.jobs[call.job];
        self.recorder.admitted(now, coflow, host, status.ticket);
        (job.admitted, job.ticket) = (true, Some(status.ticket));
        job.released |= status.released;
        job.renewed = job.renewed.max(call.made);
        if job.phase <= Phase::Rerouting && call.ask != Ask::Renew {
            job.changed_at = now;
        }
        let mut holders = status.risks.iter().flat_map(|risk| &risk.holders);
        job.lacks_room = (status.holdups.iter()).any(|holdup| holdup.1 == Holdup::NoRoom)
            || holders.any(|it| it.state == HolderState::Blocked);
        let part = match call.ask {
            Ask::Submit if job.whole => job.batches.first_mut(),
            Ask::Add(part) => job.batches.get_mut(part),
            _ => None,
        };
        if let Some(part) = part.filter(|part| !part.added) {
            part.added = true;
            self.recorder.record(
                now,
                Event::Added {
                    coflow,
                    batch: part.number,
                },
            );
            for entry in part.entries.clone() {
                let first = job.first_flow(entry);
                job.waits.admit(now, job.stage, entry, first);
            }
        }
        let Some(verdict) = status.verdict else {
            let wanted_until = call.made.min(job.first_rerouted_at.unwrap_or(now));
            job.wanted_until = job.wanted_until.max(wanted_until);
            let due = matches!(call.ask, Ask::Wait | Ask::Cancel | Ask::Release);
            return !(due || job.was_decided_by(call.made))
                || self.wrong(now, call, "no verdict".into());
        };
        let outcome = match &verdict {
            Verdict::Complete => Outcome::Complete,
            Verdict::Failed(error) => Outcome::Failed(cause(error)),
        };
        job.verdict.get_or_insert((now, verdict));
        self.recorder.record(
            now,
            Event::Verdict {
                coflow,
                host,
                outcome,
            },
        );
        true
    }

    /// Reads a located flow as the daemon does, which reports damage and asks again.
    fn read(
        &mut self,
        world: &mut World,
        call: &Pending,
        id: FlowId,
        key: FlowKey,
        length: u64,
    ) -> bool {
        let replica = world.node(call.host).disk.image.replica(key);
        if !world.node(call.host).disk.reaches(key) {
            world.input(call.host, Input::Damage(key));
            // Without its source, this copy is the only one.
            if self.rng.u32(..8) == 0 {
                let sender = self
                    .rng
                    .choice(&self.jobs[call.job].stage.senders)
                    .map(|sender| sender.host);
                sender.inspect(|&host| self.change_source(world, host));
            }
            return false;
        } else if replica.is_some_and(|replica| replica.damaged) {
            world.input(call.host, Input::Damage(key));
            return false;
        }
        let job = &self.jobs[call.job];
        let may_have_moved =
            self.may_have_dropped(call.job, &world.node(call.host).disk.image, key.ticket)
                || job.may_be_rerouted();
        if replica.is_none() && (may_have_moved || call.host != job.receiver_of(id)) {
            // A former receiver has just deleted it.
            return false;
        }
        let whole = replica
            .filter(|replica| replica.held.prefix() == length && key.with_copy(0).flow == id);
        let version = whole.and_then(|replica| replica.version);
        if length > 0 && version >= Some(LATER) {
            return self.wrong(world.now, call, "later bytes than its call's".into());
        }
        let is_stale = |version| version < job.oldest_versions[job.entry_of(id)];
        if job.is_complete()
            && job.phase > Phase::Waiting
            && length > 0
            && version.is_some_and(is_stale)
        {
            return self.wrong(world.now, call, "a former sender's bytes".into());
        }
        if let Some((ticket, version)) = job.ticket.zip(version) {
            self.saved.note_read(ticket, id, version);
        }
        let result = Ok(content(length, version));
        self.recorder.record(
            world.now,
            Event::Read {
                flow: flow(call.job, id),
                result,
            },
        );
        true
    }

    fn error(&mut self, world: &World, call: &Pending, error: Error) -> bool {
        let (now, coflow, host) = (world.now, call.job as Coflow, call.host);
        let names_leaver = self.names_leaver(&error);
        let is_refused = names_leaver || self.may_be_forgotten(world, call.job, &error);
        let is_handed_over = self.is_handed_over(call.job, &error);
        let job = &mut self.jobs[call.job];

        let event = match (error.code, call.ask) {
            (Code::Unavailable, _) => return false,
            (_, Ask::Submit) if is_refused && !call.after_admission => {
                job.refusal = Some(error.message);
                return true;
            }
            (_, Ask::Add(part)) if names_leaver && !job.batches[part].added => return true,
            (_, Ask::Reroute | Ask::Rehome(..)) if names_leaver => return true,
            (Code::DataLost | Code::HostLost, Ask::Read(_))
                if self
                    .misreading
                    .get(&host)
                    .is_some_and(|&end| call.made < end) =>
            {
                return false;
            }
            (Code::Decided, Ask::Reroute) => return true,
            (_, Ask::Reroute) if is_handed_over && !job.was_decided_by(call.made) => return true,
            (Code::WrongHost, Ask::Read(id)) if call.host != job.receiver_of(id) => return false,
            (Code::WrongHost, Ask::Read(_)) if job.may_be_rerouted() => return true,
            (Code::Conflict, _) if job.rival.is_none() || job.admitted => {
                return self.wrong(now, call, error.message);
            }
            (
                Code::Overloaded
                | Code::NoSpace
                | Code::OverQuota
                | Code::Draining
                | Code::Expired
                | Code::Conflict,
                Ask::Submit,
            ) if !call.after_admission && !job.welcome => {
                job.refusal = Some(error.message);
                return true;
            }
            // Its ID is over a day ahead of the keepers' clocks.
            (Code::BadManifest, Ask::Submit)
                if !call.after_admission && self.wild_clocks && !job.welcome =>
            {
                job.refusal = Some(error.message);
                return true;
            }
            (Code::SourceMissing | Code::SourceChanged, Ask::Submit)
                if !call.after_admission && job.files.iter().any(|file| file.version > 0) =>
            {
                job.refusal = Some(error.message);
                return true;
            }
            // A coflow that failed for overload gives the same error to every later batch.
            (Code::Overloaded, Ask::Add(_) | Ask::Reroute) if job.verdict.is_some() => return true,
            (Code::Overloaded, Ask::Read(_))
                if matches!(job.verdict, Some((_, Verdict::Failed(_)))) =>
            {
                return true;
            }
            (Code::Overloaded, _) => return false,
            (Code::NotFound, _) if call.after_admission => Event::Denied { coflow, host },
            (_, Ask::Read(id)) => Event::Read {
                flow: flow(call.job, id),
                result: Err(cause(&error)),
            },
            (Code::Expired | Code::Released, _) if job.left || job.lapsed && !job.is_complete() => {
                return true;
            }
            // The batch came too late, or the coflow has failed.
            (Code::Sealed, Ask::Add(part)) if !job.batches[part].added => return true,
            (code, Ask::Add(_) | Ask::Reroute | Ask::Seal)
                if !matches!(cause(&error), Cause::Other(_)) && code != Code::Expired =>
            {
                return true;
            }
            _ => return self.wrong(now, call, format!("{error:?}")),
        };
        self.recorder.record(now, event);
        true
    }

    fn wrong(&mut self, now: Nanos, call: &Pending, answer: String) -> bool {
        let what = format!("host {} answered {:?} with {answer}", call.host, call.ask);
        self.recorder.record(
            now,
            Event::Wrong {
                coflow: call.job as Coflow,
                what,
            },
        );
        true
    }

    fn waits_since(&self, call: &Pending) -> Nanos {
        let calm = self.healed.max(self.operator.calm_since());
        call.made.max(self.jobs[call.job].advanced).max(calm)
    }

    /// Whether some call of the job has used up most of its time.
    pub(super) fn has_waited_long(&self, now: Nanos, number: usize) -> bool {
        let mut calls = self.calls.values().filter(|it| it.job == number);
        calls.any(|it| now > self.waits_since(it) + LONGEST_WAIT * 3 / 4)
    }

    /// Records a call that has waited too long. Returns whether there was one.
    pub(super) fn record_long_wait(&mut self, now: Nanos) -> bool {
        let since = |call| self.waits_since(call);
        let limit = |id, call: &Pending| match &self.jobs[call.job] {
            // Work that names a host which has already stopped waits for it as for any silent one.
            job if job.verdict.is_none()
                && (self.names_stopped_host(job)
                    || self.awaits_stopped_sender(call.job, call.ask)) =>
            {
                LONGEST_WAIT + self.limits.host_timeout
            }
            // Hosts may refuse a second copy for the host timeout.
            job if job.lacks_room && job.spare_copies > 0 && job.verdict.is_none() => {
                LONGEST_WAIT_FOR_ROOM + self.limits.host_timeout
            }
            // So does a read that needs a source on such a host.
            job if matches!(call.ask, Ask::Read(flow) if self.needs_leaver(job, flow)) => {
                LONGEST_WAIT + self.limits.host_timeout
            }
            job if job.lacks_room => LONGEST_WAIT_FOR_ROOM,
            // No status shows that a loan lacks room.
            _ if self.operator.rationed && self.has_loan(id) => LONGEST_WAIT_FOR_ROOM,
            _ => LONGEST_WAIT,
        };
        let Some((_, call)) = self
            .calls
            .iter()
            .find(|&(&id, call)| now > since(call) + limit(id, call))
        else {
            return false;
        };
        let what = format!(
            "{:?} at host {} since {} ms",
            call.ask,
            call.host,
            since(call) / MILLISECOND
        );
        self.recorder.record(
            now,
            Event::Stuck {
                coflow: call.job as Coflow,
                what,
            },
        );
        true
    }

    /// Records the jobs that have not come to an end.
    pub(super) fn record_stuck(&mut self, now: Nanos) {
        if self.operator.is_busy() {
            let what = "handovers that hold up the operator".into();
            self.recorder.record(now, Event::Leftover { host: 0, what });
        }
        for &host in self
            .leavers
            .keys()
            .filter(|it| self.operator.list.contains(it))
        {
            let what = "coflows or votes that keep it from leaving".into();
            self.recorder.record(now, Event::Leftover { host, what });
        }
        for event in self.streams.stuck() {
            self.recorder.record(now, event);
        }
        for (number, job) in self.jobs.iter().enumerate() {
            if job.phase != Phase::Gone {
                let calls = self.calls.values().filter(|call| call.job == number);
                let calls = calls.filter(|call| call.ask != Ask::Renew).take(3);
                let calls: Vec<_> = calls.map(|call| (call.ask, call.host)).collect();
                let what = format!("{:?}, with calls {calls:?}", job.phase);
                self.recorder.record(
                    now,
                    Event::Stuck {
                        coflow: number as Coflow,
                        what,
                    },
                );
            }
        }
    }
}

pub(super) fn cause(error: &Error) -> Cause {
    match error.code {
        Code::HostLost => Cause::HostLost(error.host),
        Code::SourceMissing | Code::SourceChanged => Cause::Source,
        Code::DataLost => Cause::DataLost,
        Code::NoSpace | Code::Overloaded | Code::OverQuota | Code::Draining => Cause::NoSpace,
        Code::Cancelled | Code::Released => Cause::Withdrawn,
        Code::LeaseExpired | Code::Expired => Cause::LeaseExpired,
        _ => Cause::Other(error.message.clone()),
    }
}
