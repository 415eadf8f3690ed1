//! Attempts whose sender takes their file over first. As the daemon does, it saves the file as a batch to itself, and
//! opens the attempt's source by locating or borrowing that batch's flow.

use tagflow_measure::history::Event;
use tagflow_protocol::request::{Call, Caller, Code, Error, Location, Request, Response};
use tagflow_protocol::{FlowId, HostId, MILLISECOND, Run};

use super::{Attempt, FIRST_STREAM, Stream};
use crate::chaos::{Alarm, Chaos};
use crate::shuffle;
use crate::world::{Input, Opened, SourceRequest, World};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Kind {
    /// It sends a file to the receivers.
    #[default]
    File,
    /// Its one flow takes a file into its sender's store. It is an attempt at no task.
    Keeping,
    /// It sends what that batch has kept.
    Kept(u32),
}

impl Stream<'_> {
    pub(super) fn lengths(&self, attempt: &Attempt) -> Vec<u64> {
        let lengths = self.stage.sent_by(attempt.task);
        match attempt.kind {
            Kind::Keeping => vec![lengths.sum()],
            Kind::File | Kind::Kept(_) => lengths.collect(),
        }
    }
}

impl Chaos<'_> {
    pub(super) fn locate_kept(
        &mut self,
        world: &mut World,
        host: HostId,
        request: Box<SourceRequest>,
        batch: u32,
    ) {
        let stream = &self.streams.all[shuffle::entry_of(&request.source).0 - FIRST_STREAM];
        let first = FlowId { batch, index: 0 };
        let call = Call::Locate { flow: first };
        let mut locate = Request {
            coflow: stream.id,
            caller: Caller::default(),
            call,
        };
        if world.node(host).is_opening(&request) {
            self.calls_made += 1;
            let (id, count, stride) = (self.calls_made, 1, 1);
            self.streams.openings.insert(id, (host, request));
            self.borrow(
                world,
                (host, id),
                &mut locate,
                Run {
                    first,
                    count,
                    stride,
                },
            );
            world.input(host, Input::Request(id, Box::new(locate)));
        }
    }

    pub(super) fn on_kept_located(
        &mut self,
        world: &mut World,
        (host, request): (HostId, Box<SourceRequest>),
        response: Response,
    ) {
        let (number, batch) = shuffle::entry_of(&request.source);
        let (stream, node) = (&self.streams.all[number - FIRST_STREAM], world.node(host));
        let result = match response {
            Response::Located(Location { key, .. }) => match node.disk.image.replica(key) {
                Some(replica) if !replica.damaged && node.disk.reaches(key) => Some(Ok(Opened {
                    coflow: number as u32,
                    first: FlowId {
                        batch: batch as u32,
                        index: 0,
                    },
                    version: replica.version.unwrap_or(u32::MAX),
                    lengths: stream.lengths(&stream.attempts[batch]),
                    has_writer: false,
                    is_doubted: false,
                })),
                _ => {
                    world.input(host, Input::Damage(key));
                    None
                }
            },
            Response::Error(error)
                if error.retry_after_ms.is_none()
                    && !matches!(error.code, Code::Unavailable | Code::HostLost) =>
            {
                Some(Err(Error::new(Code::SourceMissing, error.message)))
            }
            Response::Error(error) if !matches!(error.code, Code::Unavailable | Code::HostLost) => {
                let source = (host, request.boot, request.token);
                let since = *self.streams.cramped.entry(source).or_insert(world.now);
                let is_over = since + self.limits.host_timeout <= world.now;
                let bytes = stream.lengths(&stream.attempts[batch]).iter().sum();
                let is_true = match error.code {
                    Code::Draining => node.running().is_some_and(|it| it.stats().draining),
                    _ => self.lacked_room(world, &error, bytes, since),
                };
                if is_over && !is_true {
                    let what = format!("host {host} refused a kept source's loan with {error:?}");
                    let coflow = number as u64;
                    self.recorder
                        .record(world.now, Event::Wrong { coflow, what });
                }
                let lasting = is_over.then(|| (number - FIRST_STREAM, host, error.message.clone()));
                self.streams.lasting_refusals.extend(lasting);
                is_over.then(|| Err(Error::new(Code::HostLost, error.message)))
            }
            _ => None,
        };
        match result {
            Some(result) => world.open_source(host, &request, result),
            None => self.later(world, 200 * MILLISECOND, Alarm::Source(host, request)),
        }
    }
}
