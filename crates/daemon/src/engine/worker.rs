//! The threads that do all of a host's prompt work. They are alike: in its turn, each takes whatever
//! messages, control work, timers and bursts are waiting, and any data that has no thread of its own. [`super::rota`] says when.
//!
//! `journal/workers.md` has the measurements behind its numbers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tagflow_protocol::{MICROSECOND, Nanos, SECOND};

use super::clock;
use super::errand::Errand;
use super::hub::{Hub, State};
use super::node::Berth;
use super::rota::Sleep;
use super::waiters::Waiters;
use crate::net::{Job, Reader, Shipped, Shipper};

/// A turn that moves this much is a sign of bulk data.
const BULK_BYTES: usize = 96 << 10;
/// A worker takes small bursts until it has this much, so that they share one hold of the latch.
const TAKE_BYTES: u32 = 32 << 10;
/// After a turn that has taken this long, a worker offers its core to others.
const LONG_TURN: Nanos = 100 * MICROSECOND;
/// A worker gives up its buffers when it has not used them for this long.
pub const QUIET: Nanos = 2 * SECOND;
/// It keeps a source open for this long at most. That holds the file's disk space.
const KEEP_OPEN: Nanos = SECOND / 10;

pub struct Worker {
    pub berth: Arc<Berth>,
    pub waiters: Arc<Waiters>,
    pub hub: Arc<Hub>,
    pub number: usize,
    pub realtime: bool,
    pub patience: Nanos,
    pub reader: Reader,
    pub shipper: Shipper,
    /// When it will close its source, and give up its buffers.
    pub close_at: Option<Nanos>,
    pub shrink_at: Option<Nanos>,
}

impl Worker {
    pub fn run(mut self) {
        let (mut worked, mut patience) = (false, self.patience);
        loop {
            let began = clock::now();
            self.reader.batch.clear();
            let more = self.reader.drain(0) | self.reader.drain_neglected(began, patience);
            match self.take_turn() {
                Some(found) => worked |= found,
                None => return,
            }
            let (mut rota, now) = (self.hub.rota.lock(), clock::now());
            rota.put_down(self.number);
            // A timer gives up on nothing until every socket has been read past its time.
            patience = if rota.awaits_timer(now) {
                0
            } else {
                self.patience
            };
            // An ordinary thread that does not sleep soon loses its core with work in hand.
            let was_long = now > began + LONG_TURN;
            let steps_aside = was_long && !self.realtime && rota.is_polling(now);
            if (more || rota.is_overdue(now)) && !steps_aside {
                drop(rota);
                // A real-time thread would otherwise keep its core from others of its priority.
                if self.realtime && was_long {
                    std::thread::yield_now();
                }
                continue;
            }
            let (sleep, called) = (rota.sleep(self.number, now, worked), rota.call(now));
            drop(rota);
            self.hub.wake(called);
            let mut next = Some(sleep);
            while let Some(sleep) = next {
                self.sleep(sleep);
                next = self.hub.rota.lock().sleep_on(self.number, clock::now());
            }
            worked = false;
        }
    }

    /// Tells the transport all that has happened, in one hold of the latch, and does what is then
    /// due. Returns whether there was anything,
    /// or `None` once the host stops.
    fn take_turn(&mut self) -> Option<bool> {
        let (hub, batch) = (&*self.hub, &mut self.reader.batch);
        let (received, any_received) = (batch.bytes(), !batch.items.is_empty());
        hub.outside.mailer.bell.answer();
        let most_unsent = hub.most_unsent.load(Relaxed);
        let is_backed_up = hub.outside.sockets.is_backed_up(most_unsent);
        let (mut state, now) = (hub.lock(), clock::now());
        if state.stopped {
            return None;
        }
        let (fills, any_news) = hub.take_news(now, &mut state, batch);
        if state.transport.most_unsent() != most_unsent {
            (hub.most_unsent).store(state.transport.most_unsent(), Relaxed);
        }
        if is_backed_up {
            state.transport.hold_uplink(now);
        }
        if hub.outside.mailer.has_mail() {
            state.node_due = 0;
        }
        let is_due = state.control_due().is_some_and(|due| due <= now);
        let mut node = is_due.then(|| self.berth.take(&mut state));
        let errands = match &mut node {
            Some(node) => {
                node.collect(now, &mut state);
                Vec::new()
            }
            None => take_errands(now, hub, &mut state),
        };
        let taken: u32 = errands.iter().map(|errand| errand.burst.length).sum();
        hub.release_with(now, state, |rota| {
            let large = (errands.last()).filter(|last| last.burst.length as usize >= BULK_BYTES);
            rota.begin_turn(self.number, now, large.cloned());
            if received.max(taken as usize) >= BULK_BYTES {
                rota.note_bulk(now);
            }
        });
        drop(fills);

        let worked = any_news || node.is_some() || !errands.is_empty();
        if let Some(node) = node {
            node.run(hub, &self.berth);
        }
        if any_received || !errands.is_empty() {
            self.shrink_at = Some(now + QUIET);
        }
        errands
            .into_iter()
            .for_each(|errand| self.ship(now, errand));
        Some(worked)
    }

    fn ship(&mut self, now: Nanos, errand: Errand) {
        let Some(job) = self.hub.job_for(now, errand.burst) else {
            return;
        };
        // Even a call that is told not to wait can hang, on a disk's full queue or on a virus scanner.
        // So one worker always stays out of the sources, and the host goes on answering.
        let others = self.hub.shipping.fetch_add(1, Relaxed);
        let is_last = (self.hub.workers.get()).is_some_and(|all| others + 1 >= all.len());
        let shipped = match is_last {
            true => Shipped::NotReady,
            false => self.shipper.ship(&job, &errand.progress),
        };
        self.hub.shipping.fetch_sub(1, Relaxed);
        if !self.hub.settle(&job, shipped, &self.shipper)
            && let Some(burst) = errand.progress.take_over(job.burst)
        {
            self.waiters.push(&self.hub, Job { burst, ..job }, is_last);
            let mut state = self.hub.lock();
            state.node_due = 0;
            self.hub.release(clock::now(), state);
        }
        if self.shipper.cursor.is_open() {
            self.close_at.get_or_insert(now + KEEP_OPEN);
        }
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
                (outside.mailer.bell).watch(outside.sockets.listening(0), timeout)
            }
            (_, Some(timeout)) => std::thread::park_timeout(Duration::from_nanos(timeout)),
            (_, None) => std::thread::park(),
        }
    }
}

/// The rest of a burst whose worker must have lost its core, or else the bursts that are due.
fn take_errands(now: Nanos, hub: &Hub, state: &mut State) -> Vec<Errand> {
    let abandoned = hub.rota.lock().take_abandoned(now);
    if let Some(errand) = abandoned
        && let Some(rest) = errand.progress.take_over(errand.burst)
    {
        state.stalls.bytes_taken_over += u64::from(rest.length);
        return vec![Errand::new(rest)];
    }
    let (mut errands, mut taken) = (Vec::new(), 0);
    while taken < TAKE_BYTES
        && hub.full_until.load(Relaxed) <= now
        && let Some(burst) = state.transport.poll_burst(now)
    {
        taken += burst.length;
        errands.push(Errand::new(burst));
    }
    errands
}
