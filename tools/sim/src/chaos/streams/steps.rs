//! What a stream does next, and the files that its attempts have.

use tagflow_measure::history::Event;
use tagflow_protocol::manifest::{Few, Receiver};
use tagflow_protocol::request::{Call, Code, Error, Following, PartitionQuery, Status};
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};
use tagflow_protocol::{FlowId, HostId, MILLISECOND, SECOND};

use super::{Ask, Attempt, FIRST_STREAM, Kind, Phase, Stream, Task, coflow};
use crate::chaos::binding::{LATER, has_writer};
use crate::chaos::job::spread;
use crate::chaos::{Alarm, Chaos, recorder};
use crate::shuffle;
use crate::world::{Opened, SourceRequest, World};

/// Past so many for each task, a stream seals without the tasks that are left.
const MOST_ATTEMPTS: usize = 8;
/// For each receiver.
const PARTITIONS: u32 = 3;

impl Stream<'_> {
    pub(super) fn call(&self, stream: usize, ask: &Ask) -> Call {
        let follow = |after, waits| {
            Call::Follow(Following {
                after,
                waits,
                watch: None,
            })
        };
        match *ask {
            Ask::Open => Call::Submit {
                whole: None,
                estimate: None,
                lease_ms: Some(3_600_000),
            },
            Ask::Add(number) => {
                let attempt = &self.attempts[number as usize];
                let mesh = self.stage.mesh(attempt.task..attempt.task + 1);
                let mut batch = shuffle::batch(0, self.stage, vec![mesh]);
                let group = &mut batch.groups[0];
                group.senders[0].host = attempt.sender;
                if attempt.kind == Kind::Keeping {
                    let sender = &mut group.senders[0];
                    (sender.source, sender.bytes) = (
                        shuffle::source(FIRST_STREAM + stream, number as usize),
                        None,
                    );
                    group.receivers = Few::from([Receiver {
                        host: attempt.sender,
                        bytes: None,
                    }]);
                    return Call::Add { number, batch };
                }
                let bounds =
                    Vec::from_iter((0..=attempt.receivers.len() as u32).map(|it| it * PARTITIONS));
                group.senders[0].source = shuffle::source(FIRST_STREAM + stream, number as usize)
                    .with_bounds(&bounds)
                    .expect("it has an index");
                for (receiver, &host) in group.receivers.iter_mut().zip(&attempt.receivers) {
                    receiver.host = host;
                }
                Call::Attempt {
                    number,
                    task: attempt.task as u32,
                    batch,
                }
            }
            Ask::Withdraw(number) => Call::Withdraw { number },
            Ask::Follow => follow(self.next, true),
            Ask::Replay => follow(0, false),
            Ask::Reroute(ref call) => (**call).clone(),
            Ask::Read(flow) => Call::Locate { flow },
            Ask::Partitions(receiver) => Call::Partitions(PartitionQuery {
                partitions: receiver * PARTITIONS + 1..(receiver + 1) * PARTITIONS,
                batches: None,
            }),
            Ask::Seal => Call::Seal,
            Ask::Release => Call::Release,
        }
    }

    /// A task with no attempt that is saved or may yet be.
    fn unattempted(&self) -> Option<usize> {
        let is_left = |&task: &usize| {
            self.batches(|it| {
                let is_over =
                    it.is_dropped || it.is_refused || (it.kind == Kind::Keeping && it.is_saved);
                it.task == task && !is_over
            })
            .next()
            .is_none()
        };
        (0..self.stage.senders.len())
            .find(is_left)
            .filter(|_| self.may_attempt())
    }

    fn may_attempt(&self) -> bool {
        self.attempts.len() < MOST_ATTEMPTS * self.stage.senders.len()
    }
}

impl Chaos<'_> {
    pub(super) fn step_stream(&mut self, world: &mut World, number: usize) {
        let any_host = self.any_host(world.now);
        let stream = &mut self.streams.all[number];
        let is_idle = stream.unanswered == 0;
        let mut asks = Vec::new();
        match stream.phase {
            Phase::Gone => return,
            Phase::Unborn => {
                (stream.phase, stream.id) = (Phase::Opening, world.coflow_id(any_host));
                asks.push(Ask::Open);
            }
            Phase::Opening if is_idle && stream.ticket.is_some() => {
                stream.phase = Phase::Adding;
                asks.push(Ask::Follow);
                asks.push(Ask::Partitions(
                    self.rng.u32(..stream.receivers.len() as u32),
                ));
            }
            Phase::Adding if stream.verdict.is_some() => stream.phase = Phase::Sealed,
            Phase::Adding if let Some(task) = stream.unattempted() => {
                asks.push(self.attempt(number, task))
            }
            Phase::Adding if world.now < stream.busy_until => asks.extend(self.whim(world, number)),
            Phase::Adding if is_idle => {
                stream.phase = Phase::Sealed;
                asks.push(Ask::Seal);
            }
            Phase::Sealed if stream.verdict.is_none() && self.rng.u32(..16) == 0 => {
                let batch = self.rng.u32(..stream.attempts.len() as u32);
                stream.attempts[batch as usize].is_withdrawing = true;
                asks.extend((world.now < self.healed).then_some(Ask::Withdraw(batch)));
            }
            Phase::Sealed if stream.verdict.is_some() && world.now > self.healed => {
                stream.phase = Phase::Reading;
                asks.push(Ask::Replay);
                asks.push(Ask::Partitions(0));
                for batch in stream.batches(Attempt::is_kept) {
                    asks.extend(
                        (0..stream.lengths(&stream.attempts[batch as usize]).len() as u32)
                            .map(|index| Ask::Read(FlowId { batch, index })),
                    );
                }
            }
            Phase::Opening | Phase::Reading if is_idle => {
                stream.phase = Phase::Releasing;
                asks.push(Ask::Release);
            }
            Phase::Releasing if is_idle => stream.phase = Phase::Gone,
            _ => {}
        }
        // A stream takes some dozens of steps while it is busy, however long that is.
        let left = self.streams.all[number]
            .busy_until
            .saturating_sub(world.now);
        let pause = match left {
            0 => self.rng.u64(..SECOND),
            _ => MILLISECOND + spread(&mut self.rng, self.short.max(left / 2)),
        };
        self.later(world, pause, Alarm::Stream(Task::Step(number)));
        for ask in asks {
            self.ask_for_stream(world, number, ask);
        }
    }

    fn attempt(&mut self, number: usize, task: usize) -> Ask {
        let stream = &mut self.streams.all[number];
        let attempt = Attempt {
            task,
            kind: if self.rng.u32(..3) == 0 {
                Kind::Keeping
            } else {
                Kind::File
            },
            sender: self
                .rng
                .choice(0..self.operator.first_spare)
                .expect("there are hosts"),
            receivers: stream.receivers.clone(),
            is_removed: self.rng.u32(..12) == 0 && stream.stage.senders[task].ready_ms == 0.0,
            differs_elsewhere: self.rng.u32(..3) == 0,
            ..Attempt::default()
        };
        let sender = attempt.sender;
        stream.attempts.push(attempt);
        let batch = stream.attempts.len() as u32 - 1;
        self.note_pairs(number, sender);
        Ask::Add(batch)
    }

    /// Sends on what a batch has just kept.
    pub(super) fn send_kept(&mut self, world: &mut World, number: usize, batch: u32) {
        let stream = &mut self.streams.all[number];
        let Attempt { task, sender, .. } = stream.attempts[batch as usize];
        if stream.phase == Phase::Adding {
            let (kind, receivers) = (Kind::Kept(batch), stream.receivers.clone());
            stream.attempts.push(Attempt {
                task,
                kind,
                sender,
                receivers,
                ..Attempt::default()
            });
            let ask = Ask::Add(stream.attempts.len() as u32 - 1);
            self.ask_for_stream(world, number, ask);
        }
    }

    /// A cut between this sender and any of the stream's receivers, or the other senders and theirs, can rightly fail a batch.
    fn note_pairs(&mut self, number: usize, sender: HostId) {
        let stream = &mut self.streams.all[number];
        stream.senders.insert(sender);
        for &from in &stream.senders {
            for &to in stream
                .receivers
                .iter()
                .chain(stream.senders.iter().filter(|_| !stream.formers.is_empty()))
            {
                let flow = recorder::flow(
                    FIRST_STREAM + number,
                    FlowId {
                        batch: u32::MAX,
                        index: 0,
                    },
                );
                let content = recorder::content(0, None);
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

    fn whim(&mut self, world: &mut World, number: usize) -> Option<Ask> {
        let stream = &mut self.streams.all[number];
        let batch = self.rng.u32(..stream.attempts.len() as u32);
        let (may_attempt, attempt) = (stream.may_attempt(), &mut stream.attempts[batch as usize]);
        match self.rng.u32(..24) {
            0..4 if may_attempt => {
                let task = attempt.task;
                Some(self.attempt(number, task))
            }
            4..7 => {
                attempt.is_withdrawing = true;
                Some(Ask::Withdraw(batch))
            }
            7..12 if attempt.is_added => {
                let index = self
                    .rng
                    .u32(..stream.lengths(&stream.attempts[batch as usize]).len() as u32);
                Some(Ask::Read(FlowId { batch, index }))
            }
            12 => {
                attempt.version += self.rng.u32(..2);
                self.touch_file(world, number, batch);
                None
            }
            13 => Some(Ask::Replay),
            14 if number % 2 == 1 => self.reroute_stream(number),
            _ => None,
        }
    }

    fn reroute_stream(&mut self, number: usize) -> Option<Ask> {
        let stream = &mut self.streams.all[number];
        let hosts = Vec::from_iter(
            (0..self.operator.first_spare).filter(|it| !stream.formers.contains(it)),
        );
        let (&from, &to) = self
            .rng
            .choice(&hosts)
            .zip(self.rng.choice(&hosts))
            .filter(|it| it.0 != it.1)?;
        stream.formers.insert(from);
        let (hosts, mut reroute) = (
            Move {
                from,
                to,
                flow: None,
            },
            Reroute::default(),
        );
        if self.rng.bool() {
            reroute.senders.push(SenderMove {
                hosts,
                source: None,
                late: false,
            });
        } else {
            reroute.receivers.push(hosts);
            stream.former_receivers.insert(from);
            for receiver in stream.receivers.iter_mut().filter(|it| **it == from) {
                *receiver = to;
            }
        }
        let call = Call::Reroute {
            number: stream.formers.len() as u32,
            reroute,
        };
        self.note_pairs(number, to);
        Some(Ask::Reroute(Box::new(call)))
    }

    /// For a batch whose call has just succeeded.
    pub(super) fn rewrite_attempt(
        &mut self,
        world: &mut World,
        number: usize,
        batch: u32,
        status: &Status,
    ) {
        let stream = &mut self.streams.all[number];
        let attempt = &mut stream.attempts[batch as usize];
        let is_named = stream.stage.senders[attempt.task].ready_ms == 0.0
            && !stream.formers.contains(&attempt.sender);
        let is_file = !matches!(attempt.kind, Kind::Kept(_));
        if self.has_rewrites && is_named && is_file && status.verdict.is_none() && batch % 4 != 3 {
            let sender = attempt.sender;
            attempt.is_rewritten = true;
            self.touch_file(world, number, batch);
            self.strike_after_answer(world, status, sender);
        }
    }

    pub(super) fn touch_file(&mut self, world: &mut World, number: usize, batch: u32) {
        let attempt = &self.streams.all[number].attempts[batch as usize];
        // A kept source is no file.
        if matches!(attempt.kind, Kind::Kept(_)) {
            return;
        }
        for node in &mut world.nodes {
            node.change_source(
                coflow(number) as u32,
                FlowId { batch, index: 0 },
                attempt.version_on(node.id),
            );
        }
    }

    pub(in crate::chaos) fn open_stream_source(
        &mut self,
        world: &mut World,
        host: HostId,
        request: Box<SourceRequest>,
    ) {
        let (number, batch) = shuffle::entry_of(&request.source);
        let stream = &self.streams.all[number - FIRST_STREAM];
        let attempt = &stream.attempts[batch];
        let result = if let Kind::Kept(batch) = attempt.kind {
            return self.locate_kept(world, host, request, batch);
        } else if attempt.is_removed {
            Err(Error::new(Code::SourceMissing, "the source is gone"))
        } else {
            Ok(Opened {
                coflow: number as u32,
                first: FlowId {
                    batch: batch as u32,
                    index: 0,
                },
                version: attempt.version_on(host),
                lengths: stream.lengths(attempt),
                has_writer: has_writer(number, batch),
                is_doubted: false,
            })
        };
        world.open_source(host, &request, result);
    }
}

impl Attempt {
    fn version_on(&self, host: HostId) -> u32 {
        match host == self.sender {
            true if self.is_rewritten => self.version + LATER,
            false if self.differs_elsewhere => self.version + 1_000,
            _ => self.version,
        }
    }
}
