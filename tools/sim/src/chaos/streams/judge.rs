//! Checks what streams are told against the invariants of `docs/batches.md`.

use tagflow_measure::history::Event;
use tagflow_protocol::request::{
    BatchEvent, BatchNews, Code, Column, Error, Fate, Location, Response, Status, Verdict,
};
use tagflow_protocol::{FlowId, HostId, Nanos, Run};

use super::{Ask, Attempt, Kind, Pending, Phase, Stream, coflow};
use crate::chaos::Chaos;
use crate::chaos::binding::LATER;
use crate::chaos::calls::cause;
use crate::world::{Input, World, millis};

/// Whether an answer is final, or why it is wrong.
type Ruling = Result<bool, String>;

fn ensure(holds: bool, otherwise: &str) -> Result<(), String> {
    holds.then_some(()).ok_or_else(|| otherwise.into())
}

impl Stream<'_> {
    /// Every reader of partitions gets the batches that the coflow completes with.
    fn list(&mut self, batches: Vec<u32>) -> Result<(), String> {
        let before = self.listed.replace(batches);
        ensure(
            before.is_none() || before == self.listed,
            "partitions of other batches than were kept",
        )
    }
}

impl Chaos<'_> {
    pub(super) fn judge_for_stream(
        &mut self,
        world: &mut World,
        call: &Pending,
        response: Response,
    ) -> Ruling {
        let is_bound = matches!(response, Response::Status(_));
        match (response, &call.ask) {
            (Response::Status(status), ask)
            | (Response::Unbound(status, _), ask @ (Ask::Add(_) | Ask::Reroute(_))) => {
                if let (&Ask::Add(batch), true) = (ask, is_bound) {
                    self.rewrite_attempt(world, call.stream, batch, &status);
                }
                let stream = &mut self.streams.all[call.stream];
                if let Ask::Add(batch) = *ask {
                    stream.attempts[batch as usize].is_added = true;
                }
                ensure(
                    *stream.ticket.get_or_insert(status.ticket) == status.ticket,
                    "another ticket",
                )
                .map(|()| is_bound || ask.allows_unbound())
            }
            (Response::Batches(news), Ask::Follow) => self.take_news(world, call.stream, *news),
            (Response::Batches(news), _) => {
                let stream = &self.streams.all[call.stream];
                let agrees = news.events.iter().zip(&stream.events).all(|(a, b)| a == b);
                ensure(
                    agrees && news.events.len() >= call.heard,
                    "other events than before",
                )
                .map(|()| true)
            }
            (Response::Columns(columns), &Ask::Partitions(receiver)) => {
                let flows =
                    Vec::from_iter(columns.iter().flat_map(Column::runs).flat_map(Run::flows));
                ensure(
                    flows.iter().all(|it| it.index == receiver),
                    "another receiver's flows",
                )?;
                self.streams.all[call.stream]
                    .list(flows.iter().map(|it| it.batch).collect())
                    .map(|()| true)
            }
            (Response::Located(location), &Ask::Read(flow)) => {
                self.read_for_stream(world, call, flow, location)
            }
            (Response::Error(error), &Ask::Read(flow))
                if error.code == Code::DataLost
                    && let Some(holder) = self.holder_of(world, call.stream, flow, call.made) =>
            {
                Err(format!("{error:?}, though host {holder} has it"))
            }
            (Response::Error(error), _) if self.is_out_of_reach_for_good(world, call, &error) => {
                Ok(true)
            }
            (Response::Error(error), _) => self
                .judge_refusal(world.now, call, &error)
                .map_err(|why| format!("{error:?}: {why}")),
            (other, _) => Err(format!("{other:?}")),
        }
    }

    /// A member that has had a sound copy of a saved batch's flow since then.
    fn holder_of(
        &self,
        world: &World,
        number: usize,
        flow: FlowId,
        since: Nanos,
    ) -> Option<HostId> {
        let ticket = self.streams.all[number].ticket?;
        self.members_with(world, (ticket, flow), since).pop()
    }

    /// Whether a read fails for a host that has left, and no member has its flow.
    pub(super) fn is_out_of_reach_for_good(
        &self,
        world: &World,
        call: &Pending,
        error: &Error,
    ) -> bool {
        let has_left = |host| self.was_let_go(host);
        let is_gone = |flow| {
            self.holder_of(world, call.stream, flow, world.now)
                .is_none()
        };
        error.code == Code::HostLost
            && error.host.is_some_and(has_left)
            && matches!(call.ask, Ask::Read(flow) if is_gone(flow))
    }

    fn take_news(&mut self, world: &mut World, number: usize, news: BatchNews) -> Ruling {
        for event in news.events {
            self.take_event(world, number, &event)
                .map_err(|why| format!("{event:?}: {why}"))?;
            self.streams.all[number].events.push(event);
            self.latest_progress = self.latest_progress.max(world.now);
        }
        self.streams.all[number].next = news.next;
        if news.is_over {
            self.take_verdict(world.now, number, news.status)?;
        }
        Ok(news.is_over)
    }

    fn take_event(
        &mut self,
        world: &mut World,
        number: usize,
        event: &BatchEvent,
    ) -> Result<(), String> {
        let (stream, batch) = (&self.streams.all[number], event.batch);
        let attempt = &stream.attempts[batch as usize];
        let has_won = |it: &Attempt| {
            it.task == attempt.task
                && it.is_kept()
                && ![it.kind, attempt.kind].contains(&Kind::Keeping)
        };
        let is_won = stream.attempts.iter().any(has_won);
        ensure(!attempt.is_dropped, "the batch was dropped")?;
        match &event.fate {
            Fate::Saved => {
                ensure(!is_won, "its task was won")?;
                let ticket = stream.ticket.expect("it comes before any batch");
                let is_synced =
                    |index| self.saved.holders(ticket, FlowId { batch, index }).count() > 0;
                ensure(
                    (0..stream.lengths(attempt).len() as u32).all(is_synced),
                    "a flow was never synced",
                )?;
            }
            Fate::Lost(cause) => {
                ensure(attempt.is_saved, "it was not saved")?;
                let exists = |index| {
                    self.holder_of(world, number, FlowId { batch, index }, attempt.saved_at)
                        .is_some()
                };
                ensure(
                    cause.code != Code::DataLost
                        || !(0..stream.lengths(attempt).len() as u32).all(exists),
                    "each of its flows has had a sound copy all along",
                )?;
                self.explain((world.now, None), number, Some(batch), cause)?;
            }
            Fate::Dropped(cause) if cause.code == Code::Withdrawn => {
                ensure(attempt.is_withdrawing, "nobody asked")?
            }
            Fate::Dropped(_) if attempt.is_saved => return Err("it was saved".into()),
            Fate::Dropped(cause) if cause.code == Code::Superseded => {
                ensure(is_won, "its task was not won")?
            }
            Fate::Dropped(cause) => self.explain((world.now, None), number, Some(batch), cause)?,
        }
        let attempt = &mut self.streams.all[number].attempts[batch as usize];
        match event.fate {
            Fate::Saved => {
                (attempt.is_saved, attempt.saved_at) = (true, world.now);
                match self.rng.u32(..4) {
                    0 => {}
                    1 => attempt.version += 1,
                    _ => attempt.is_removed = true,
                }
                self.touch_file(world, number, batch);
                if self.streams.all[number].attempts[batch as usize].kind == Kind::Keeping {
                    self.send_kept(world, number, batch);
                }
            }
            Fate::Lost(_) if self.rng.bool() => {
                attempt.is_withdrawing = true;
                self.ask_for_stream(world, number, Ask::Withdraw(batch));
            }
            Fate::Lost(_) => {}
            Fate::Dropped(_) => {
                attempt.is_dropped = true;
                ensure(
                    attempt.is_saved || attempt.read.is_none(),
                    "it was read, and never saved",
                )?;
            }
        }
        Ok(())
    }

    fn take_verdict(&mut self, now: Nanos, number: usize, status: Status) -> Result<(), String> {
        let stream = &mut self.streams.all[number];
        stream.verdict = status.verdict.clone();
        ensure(
            stream
                .attempts
                .iter()
                .all(|it| it.is_saved || it.read.is_none()),
            "a batch was read, and never saved",
        )?;
        match status.verdict {
            Some(Verdict::Complete) => {
                stream.list(
                    stream
                        .batches(|it| it.is_kept() && it.kind != Kind::Keeping)
                        .collect(),
                )?;
                let flows = stream
                    .attempts
                    .iter()
                    .filter(|it| it.is_kept())
                    .map(|it| stream.lengths(it).len())
                    .sum::<usize>();
                let is_open = |it: &Attempt| it.is_added && !it.is_saved && !it.is_dropped;
                ensure(
                    !stream.attempts.iter().any(is_open),
                    "complete, with a batch that has no fate",
                )?;
                ensure(
                    [status.flows, status.flows_saved] == [flows as u64; 2],
                    "complete, with other flows than were saved",
                )
            }
            Some(Verdict::Failed(error)) => {
                // Only the refusal of a reroute, or the loss of a saved batch at the end, fails the whole.
                let is_lost =
                    stream.phase >= Phase::Sealed && stream.attempts.iter().any(Attempt::is_kept);
                let is_source = matches!(error.code, Code::SourceMissing | Code::SourceChanged);
                ensure(
                    (is_lost || !stream.formers.is_empty()) && !is_source,
                    &error.message,
                )?;
                self.explain((now, None), number, None, &error)
            }
            None => Err("no verdict at the end".into()),
        }
    }

    /// The hosts that have ever had a flow of the batch synced.
    fn holders_of_batch(&self, stream: &Stream, batch: u32) -> impl Iterator<Item = HostId> {
        let flows = stream.lengths(&stream.attempts[batch as usize]).len() as u32;
        let of_ticket = move |ticket| {
            (0..flows).flat_map(move |index| self.saved.holders(ticket, FlowId { batch, index }))
        };
        stream.ticket.into_iter().flat_map(of_ticket)
    }

    fn may_have_lost_copy(&self, stream: &Stream, batch: u32) -> bool {
        (self.holders_of_batch(stream, batch)).any(|host| self.may_have_lost_flows(host))
    }

    /// A receiver may have asked for a saved batch's flow again from then on.
    fn at_risk_since(&self, stream: &Stream, batch: u32) -> Nanos {
        let holders = self.holders_of_batch(stream, batch);
        let losses = holders.filter_map(|host| self.saved.lost_at.get(&host).copied());
        losses.fold(stream.attempts[batch as usize].saved_at, Nanos::min)
    }

    /// Whether a receiver that was to hand the batch on has been out of reach for most of the host timeout.
    fn had_lost_former(&self, now: Nanos, stream: &Stream, batch: u32) -> bool {
        self.holders_of_batch(stream, batch).any(|host| {
            stream.former_receivers.contains(&host)
                && self.away_ms(now, host) >= millis(self.blame_after())
        })
    }

    /// Checks that the cause of a failure, of this batch or any, has occurred. A read's has the time of its call.
    fn explain(
        &mut self,
        (now, read_at): (Nanos, Option<Nanos>),
        number: usize,
        batch: Option<u32>,
        error: &Error,
    ) -> Result<(), String> {
        let stream = &self.streams.all[number];
        let is_spoiled = |it: &Attempt| match it.kind {
            // Neither a restart nor the deletion of its file is an excuse.
            Kind::Kept(batch) => {
                self.may_have_lost_copy(stream, batch)
                    || !stream.formers.is_empty()
                    || stream.attempts[batch as usize].is_withdrawing
                    || stream.phase >= Phase::Releasing
            }
            _ => {
                it.is_removed
                    || it.version > 0
                    || it.is_rewritten
                    || !self.operator.is_member(it.sender)
                    || (it.differs_elsewhere && !stream.formers.is_empty())
            }
        };
        let spoiled = stream.batches(is_spoiled);
        let spoiled = Vec::from_iter(spoiled.filter(|&it| batch.is_none_or(|batch| batch == it)));
        let may_lack = |&batch: &u32| {
            self.may_have_lost_copy(stream, batch) || self.had_lost_former(now, stream, batch)
        };
        match error.code {
            Code::SourceMissing | Code::SourceChanged => {
                ensure(!spoiled.is_empty(), "the source is sound")
            }
            Code::DataLost => ensure(
                spoiled.iter().any(may_lack),
                "a copy or the source is sound",
            ),
            // Only another of its receivers could show that a changed source still has a saved batch's lost flow.
            Code::HostLost
                if let Some(host) = error.host
                    && spoiled.iter().any(|batch| {
                        let since = read_at.unwrap_or_else(|| self.at_risk_since(stream, *batch));
                        stream.attempts[*batch as usize].is_saved
                            && self.may_be_silent(now, host, since)
                            && may_lack(batch)
                            && self.holders_of_batch(stream, *batch).any(|it| it == host)
                    }) =>
            {
                Ok(())
            }
            // Its source is a saved flow, and the refusal of that loan has been judged.
            Code::HostLost if self.streams.lacked_room_for(number, error) => Ok(()),
            _ => {
                let event = Event::TurnedAway {
                    coflow: coflow(number),
                    cause: cause(error),
                };
                self.recorder.record(now, event);
                Ok(())
            }
        }
    }

    fn read_for_stream(
        &mut self,
        world: &mut World,
        call: &Pending,
        flow: FlowId,
        Location { key, length, .. }: Location,
    ) -> Ruling {
        let node = world.node(call.host);
        let Some(replica) = node.disk.image.replica(key) else {
            // It has just been dropped or moved.
            return Ok(false);
        };
        if !node.disk.reaches(key) || replica.damaged {
            world.input(call.host, Input::Damage(key));
            return Ok(false);
        }
        let stream = &mut self.streams.all[call.stream];
        let attempt = &stream.attempts[flow.batch as usize];
        let is_whole = stream.lengths(attempt)[flow.index as usize] == length
            && replica.held.prefix() == length;
        ensure(
            is_whole && key.with_copy(0).flow == flow,
            "other bytes than the flow's",
        )?;
        ensure(
            attempt.is_saved || !attempt.is_dropped,
            "a flow of a batch that was never saved",
        )?;
        if length > 0 {
            let version = replica.version.ok_or("a mixture")?;
            ensure(version < LATER, "later bytes than its call's")?;
            let origin = match attempt.kind {
                Kind::Kept(batch) => batch,
                _ => flow.batch,
            };
            let attempt = &mut stream.attempts[origin as usize];
            ensure(
                *attempt.read.get_or_insert(version) == version,
                "another version than its batch has had",
            )?;
        }
        Ok(true)
    }

    fn judge_refusal(&mut self, now: Nanos, call: &Pending, error: &Error) -> Ruling {
        let names_leaver = self.names_leaver(error);
        let stream = &mut self.streams.all[call.stream];
        match (error.code, &call.ask) {
            (_, &Ask::Add(batch)) if names_leaver => {
                stream.attempts[batch as usize].is_refused = true
            }
            (_, Ask::Reroute(_)) if names_leaver => {}
            (Code::Released | Code::Expired, _) if stream.phase >= Phase::Releasing => {}
            (Code::NotFound, Ask::Release) if stream.ticket.is_none() => {}
            (Code::BadManifest, Ask::Release)
                if stream.ticket.is_none() && error.message.contains("over a day ahead") => {}
            // The coflow has kept only batches that took files over.
            (Code::NotFound, Ask::Partitions(_)) => stream.list(Vec::new())?,
            // Jobs check the refusals of submissions.
            (_, Ask::Open) => {}
            (Code::Overloaded, _) if error.retry_after_ms.is_some() => return Ok(false),
            (Code::WrongHost, &Ask::Read(flow)) => {
                stream.hints.extend(error.host.map(|host| (flow, host)));
                return Ok(false);
            }
            (Code::Withdrawn, &Ask::Add(batch) | &Ask::Read(FlowId { batch, .. })) => ensure(
                stream.attempts[batch as usize].is_withdrawing,
                "nobody asked",
            )?,
            (Code::Superseded, &Ask::Add(batch) | &Ask::Read(FlowId { batch, .. })) => {
                ensure(!stream.attempts[batch as usize].is_saved, "it was saved")?
            }
            (Code::Decided, Ask::Withdraw(_)) if stream.phase >= Phase::Sealed => {}
            // A silent host has returned by now, with its copy.
            (_, &Ask::Read(FlowId { batch, .. }))
                if call.is_last_read
                    && !self.may_have_lost_copy(&self.streams.all[call.stream], batch) =>
            {
                let lacks_room = matches!(error.code, Code::NoSpace | Code::OverQuota);
                ensure(lacks_room && self.operator.rationed, "its copy is sound")?;
                return Ok(false);
            }
            // A reader does not wait for the host timeout, if the only copy is on a silent former receiver.
            (Code::HostLost, Ask::Read(_))
                if let Some(host) = error.host
                    && self.streams.all[call.stream]
                        .former_receivers
                        .contains(&host)
                    && self.may_be_silent(now, host, call.made)
                    && !call.is_last_read => {}
            // A failed coflow's cause may be another batch's.
            (
                _,
                Ask::Add(_)
                | Ask::Read(_)
                | Ask::Withdraw(_)
                | Ask::Reroute(_)
                | Ask::Partitions(_),
            ) => {
                let read_at = matches!(call.ask, Ask::Read(_)).then_some(call.made);
                self.explain((now, read_at), call.stream, None, error)?
            }
            _ => return Err("no such answer is due".into()),
        }
        Ok(true)
    }
}
