//! The threads that do all of a host's prompt work. They are alike: in its turn, each takes whatever
//! messages, control work, data, timers and bursts are waiting. [`super::rota`] says when.

use std::sync::Arc;
use std::time::Duration;

use tagflow_protocol::{Nanos, SECOND};

use super::clock;
use super::hub::{Hub, State};
use super::rota::Sleep;
use crate::net::{Job, Reader, Shipper};

/// A turn that moves this much is a sign of bulk data.
const BULK_BYTES: usize = 96 << 10;
/// A worker takes small bursts until it has this much, so that they share one hold of the latch.
const TAKE_BYTES: u32 = 32 << 10;
/// A worker gives up its buffers when it has not used them for this long.
const QUIET: Nanos = 2 * SECOND;
/// It keeps a source open for this long at most. That holds the file's disk space.
const KEEP_OPEN: Nanos = SECOND / 10;

pub struct Worker {
    pub hub: Arc<Hub>,
    pub number: usize,
    pub reader: Reader,
    pub shipper: Shipper,
    /// When it will close its source, and give up its buffers.
    pub close_at: Option<Nanos>,
    pub shrink_at: Option<Nanos>,
}

/// What a turn has found so far.
#[derive(Default)]
struct Turn {
    worked: bool,
    /// All that had arrived by this time has been read.
    read_up_to: Option<Nanos>,
}

impl Worker {
    pub fn run(mut self) {
        let (hub, mut turn) = (self.hub.clone(), Turn::default());
        loop {
            let began = clock::now();
            hub.outside.mailer.bell.answer();
            let more_messages = self.reader.receive_messages();
            turn.worked |= self.deliver(began);
            let Some(worked) = self.control() else {
                return;
            };
            let more_data = self.reader.receive_data();
            turn.worked |= self.deliver(began) || worked;
            turn.read_up_to = (!more_messages && !more_data).then_some(began);
            if let Some(sleep) = self.send(&mut turn) {
                self.sleep(sleep);
                turn = Turn::default();
            }
        }
    }

    fn deliver(&mut self, now: Nanos) -> bool {
        let bulk = self.reader.batch.bytes() >= BULK_BYTES;
        let any = !self.reader.batch.items.is_empty();
        if any {
            self.hub.deliver(&mut self.reader.batch, bulk);
            self.shrink_at = Some(now + QUIET);
        }
        any
    }

    /// Takes the disk's news, and runs the control plane if it has work and no other worker has it.
    /// Returns whether there was either, or `None` once the boot has ended.
    fn control(&mut self) -> Option<bool> {
        let hub = &*self.hub;
        let (mut state, now) = (hub.lock(), clock::now());
        if state.end.is_some() {
            return None;
        }
        state.rota.begin_turn(self.number, now);
        let synced = hub.poll_store(now, &mut state);
        if hub.outside.mailer.has_mail() {
            state.node_due = 0;
        }
        if state.control_due().is_none_or(|due| now < due) {
            if synced {
                hub.release(now, state);
            }
            return Some(synced);
        }
        let node = state.node.take().expect("it is due");
        node.run(hub, now, state);
        Some(true)
    }

    /// Fires the timers, and sends what is due. Returns how to sleep, if nothing more is.
    fn send(&mut self, turn: &mut Turn) -> Option<Sleep> {
        let hub = self.hub.clone();
        let (mut state, now) = (hub.lock(), clock::now());
        if let Some(time) = turn.read_up_to {
            state.transport.set_read_up_to(time);
        }
        if state
            .transport
            .next_deadline()
            .is_some_and(|due| due <= now)
        {
            state.transport.handle_timeout(now);
            turn.worked = true;
        }
        let (mut bursts, mut taken, mut frames) = (Vec::new(), 0, Vec::new());
        let abandoned = take_abandoned(now, &mut state);
        while abandoned.is_none()
            && taken < TAKE_BYTES
            && hub.waiters.has_room()
            && let Some(burst) = state.transport.poll_burst(now)
        {
            taken += burst.length;
            bursts.push((burst, state.next_stripe()));
        }
        if abandoned.is_none() && bursts.is_empty() {
            hub.take_frames(now, &mut state, &mut frames);
            if frames.is_empty() {
                return self.finish(now, state, turn);
            }
        }
        if taken as usize >= BULK_BYTES {
            state.rota.note_bulk(now);
        }
        hub.release(now, state);
        hub.send_messages(now, frames);
        let jobs = bursts.into_iter();
        let jobs = jobs.filter_map(|(burst, stripe)| hub.job_for(now, burst, stripe));
        for job in abandoned.into_iter().chain(jobs) {
            self.ship(now, Arc::new(job));
        }
        turn.worked = true;
        let (mut state, now) = (hub.lock(), clock::now());
        state.in_hand[self.number] = None;
        self.finish(now, state, turn)
    }

    fn ship(&mut self, now: Nanos, job: Arc<Job>) {
        if job.burst.length as usize >= BULK_BYTES && job.route.is_some() {
            self.hub.lock().in_hand[self.number] = Some((now, job.clone()));
        }
        let shipped = self.shipper.ship(&job);
        if !self.hub.settle(&job, shipped, &self.shipper)
            && let Some(rest) = job.take_over()
        {
            self.hub.waiters.push(rest);
            self.hub.lock().node_due = 0;
        }
        if self.shipper.cursor.is_open() {
            self.close_at.get_or_insert(now + KEEP_OPEN);
        }
        self.shrink_at = Some(now + QUIET);
    }

    /// Ends the turn, unless work is overdue.
    fn finish(
        &self,
        now: Nanos,
        mut state: std::sync::MutexGuard<State>,
        turn: &Turn,
    ) -> Option<Sleep> {
        let next_burst = state.transport.next_burst();
        let times = [
            next_burst.filter(|_| self.hub.waiters.has_room()),
            state.control_due(),
            // Under bulk data the next turn is soon enough for these.
            (state.transport.next_deadline()).filter(|_| !state.rota.is_polling(now)),
        ];
        let due = times.into_iter().flatten().min().unwrap_or(Nanos::MAX);
        if due <= now || turn.read_up_to.is_none() || state.end.is_some() {
            return None;
        }
        let moving = state.is_moving();
        let sleep = (state.rota).sleep(self.number, now, due, (turn.worked, moving));
        let called = state.rota.call(now, moving);
        drop(state);
        self.hub.wake(called);
        Some(sleep)
    }

    fn sleep(&mut self, sleep: Sleep) {
        let now = clock::now();
        if self.close_at.take_if(|at| *at <= now).is_some() {
            self.shipper.cursor.close();
        }
        if self.shrink_at.take_if(|at| *at <= now).is_some() {
            self.reader.rest();
            self.shipper.rest();
        }
        let until = match sleep {
            Sleep::Nap(until) | Sleep::Watch(until) => Some(until).filter(|&at| at < Nanos::MAX),
            Sleep::Rest => None,
        };
        let until = [until, self.close_at, self.shrink_at].into_iter().flatten();
        let timeout = until.min().map(|at| at.saturating_sub(now));
        let outside = &self.hub.outside;
        match (sleep, timeout) {
            (Sleep::Watch(_), _) => {
                (outside.mailer.bell).watch(outside.sockets.listening(), timeout)
            }
            (_, Some(timeout)) => std::thread::park_timeout(Duration::from_nanos(timeout)),
            (_, None) => std::thread::park(),
        }
    }
}

/// The rest of a burst whose worker has had it for so long that it must have lost its core.
fn take_abandoned(now: Nanos, state: &mut State) -> Option<Job> {
    let patience = state.rota.timing.patience;
    let mut overdue = (state.in_hand.iter_mut())
        .filter_map(|held| held.take_if(|(since, _)| *since + 2 * patience <= now));
    overdue.find_map(|(_, job)| job.take_over())
}
