//! Clients that are busy for longer than their lease, and make no call but a hold meanwhile.

use tagflow_protocol::request::{Call, Caller, Request, RequestId, Response};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use super::job::Phase;
use super::{Alarm, Chaos};
use crate::world::{Input, World, millis};

const REPEAT: Nanos = 100 * MILLISECOND;

#[derive(Clone, Copy)]
pub struct Hold {
    host: HostId,
    call: Option<RequestId>,
    /// How long its host had been out of reach before it began.
    away_ms: f64,
}

#[derive(Clone, Copy)]
pub enum Task {
    Call,
    End,
}

impl Chaos<'_> {
    /// Has some jobs hold their coflow before they seal or read it. Returns for how long the phase's calls are put off.
    pub(super) fn perhaps_hold(&mut self, world: &mut World, number: usize, phase: Phase) -> Nanos {
        let (job, lease) = (&self.jobs[number], self.limits.lease);
        let may_hold = match phase {
            Phase::Waiting => !job.whole,
            Phase::Reading | Phase::Rereading => true,
            _ => false,
        };
        if !self.has_leavers || !may_hold || job.left || job.lapsed || self.rng.u32(..4) > 0 {
            return 0;
        }
        let host = self.any_host(world.now);
        let (call, away_ms) = (None, self.away_ms(world.now, host));
        self.jobs[number].hold = Some(Hold {
            host,
            call,
            away_ms,
        });
        let length = self.rng.u64(..3 * lease);
        self.later(world, 0, Alarm::Hold(number, Task::Call));
        self.later(world, length, Alarm::Hold(number, Task::End));
        self.latest_progress = self.latest_progress.max(world.now + length);
        length + 1
    }

    pub(super) fn run_hold(&mut self, world: &mut World, number: usize, task: Task) {
        self.renew_by_hold(world, number);
        let job = &mut self.jobs[number];
        let Some(hold) = &mut job.hold else {
            return;
        };
        let host = hold.host;
        match task {
            Task::End => self.end_hold(world, number),
            Task::Call if hold.call.is_some() => {}
            Task::Call if world.node(host).process.is_none() => {
                self.later(world, REPEAT, Alarm::Hold(number, task))
            }
            Task::Call => {
                self.calls_made += 1;
                hold.call = Some(self.calls_made);
                let request = Request {
                    coflow: job.id,
                    caller: Caller::default(),
                    call: Call::Hold,
                };
                self.trace(world, host, format_args!("holds job {number}"));
                world.input(host, Input::Request(self.calls_made, Box::new(request)));
            }
        }
    }

    fn end_hold(&mut self, world: &mut World, number: usize) {
        if let Some(Hold { host, call, .. }) = self.jobs[number].hold.take() {
            self.trace(world, host, format_args!("no longer holds job {number}"));
            call.inspect(|&call| world.input(host, Input::Abandon(call)));
        }
    }

    /// A hold on a host that has joined renews the lease, until that has been out of reach for most of the host timeout, or has left.
    /// Returns whether the job still has one.
    pub(super) fn renew_by_hold(&mut self, world: &mut World, number: usize) -> bool {
        let Some(hold) = self.jobs[number].hold else {
            return false;
        };
        let away_ms = self.away_ms(world.now, hold.host) - hold.away_ms;
        if away_ms >= millis(self.blame_after()) || !self.operator.is_member(hold.host) {
            self.end_hold(world, number);
            self.lapse(world.now, number);
        } else if hold.call.is_some()
            && world
                .node(hold.host)
                .running()
                .is_some_and(|it| it.chain().is_member(hold.host))
        {
            self.jobs[number].renewed = world.now;
        }
        self.jobs[number].hold.is_some()
    }

    /// A hold that is refused is repeated, as in the daemon. One with nothing to hold is still relied on.
    pub(super) fn reply_to_hold(&mut self, world: &mut World, id: RequestId, response: &Response) {
        if let Response::Error(_) = response {
            self.repeat_holds(world, |hold| hold.call == Some(id));
        }
    }

    pub(super) fn break_holds(&mut self, world: &mut World, host: HostId) {
        self.repeat_holds(world, |hold| hold.host == host);
    }

    fn repeat_holds(&mut self, world: &mut World, has_ended: impl Fn(&Hold) -> bool) {
        for number in 0..self.jobs.len() {
            if let Some(hold) = self.jobs[number].hold.as_mut().filter(|it| has_ended(it)) {
                hold.call = None;
                self.later(world, REPEAT, Alarm::Hold(number, Task::Call));
            }
        }
    }
}
