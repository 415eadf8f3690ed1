//! The threads that do a host's prompt work: messages, timers, the control plane and short bursts,
//! and on a slow link all the data. [`super::rota`] says which of them wake.
//!
//! `journal/senders-and-receivers.md` has the measurements behind its numbers.

use std::sync::Arc;

use tagflow_protocol::{MICROSECOND, Nanos};

use super::alarms::Ears;
use super::courier::Courier;
use super::rota::{Load, NEVER, Sleep};
use super::sizing::Timing;
use super::turns::{Hands, Outcome, Turns};
use super::{QUIET, clock, crew};
use crate::net::Reader;

/// After a turn that has taken this long, a worker offers its core to others.
const LONG_TURN: Nanos = 100 * MICROSECOND;

pub struct Worker {
    pub turns: Arc<Turns>,
    pub number: usize,
    pub realtime: bool,
    pub timing: Timing,
    pub ears: Ears,
    pub reader: Reader,
    pub courier: Courier,
    /// When it will give up the reader's buffers.
    pub shrink_at: Option<Nanos>,
}

impl Worker {
    pub fn run(mut self) {
        let turns = self.turns.clone();
        let (hub, bell) = (&*turns.hub, &turns.hub.outside.mailer.bell);
        let (mut worked, mut last) = (false, Outcome::default());
        while !hub.is_stopped() {
            let began = clock::now();
            let more = self.read(began);
            bell.answer();
            let hands = Hands {
                worker: self.number,
                batch: &mut self.reader.batch,
                courier: &mut self.courier,
            };
            last = turns.take(Some(hands), last);
            worked |= last.worked;
            let (mut rota, now) = (hub.rota.lock(), clock::now());
            if more || last.owes_turn || rota.is_overdue(now) || bell.is_rung() {
                drop(rota);
                // A real-time thread would otherwise keep its core from others of its priority.
                if self.realtime && now > began + LONG_TURN {
                    std::thread::yield_now();
                }
                continue;
            }
            let (old, sleep) = (rota.times(), rota.sleep(self.number, now, worked));
            let new = rota.times();
            drop(rota);
            hub.set_alarms(old, new);
            self.sleep(sleep);
            worked = false;
        }
    }

    /// Reads the messages, and stands in for receivers that have lost their cores. Returns whether
    /// more may be there.
    fn read(&mut self, now: Nanos) -> bool {
        let hub = &*self.turns.hub;
        self.reader.batch.clear();
        let mut more = self.reader.drain(0);
        let (mut expects_data, outlook) = (hub.inflow.is_polled(), hub.rota.lock().outlook);
        // A timer gives up on nothing until every socket has been read past its time.
        let awaits_timer = outlook.timer.is_some_and(|at| at <= now);
        if !expects_data && (awaits_timer || outlook.load != Load::None) {
            let patience = if awaits_timer {
                0
            } else {
                self.timing.patience
            };
            expects_data = self.reader.drain_neglected(now, patience);
            more |= expects_data;
        }
        if expects_data {
            let called = hub.shifts.lock().call_if_late(now, self.timing.patience);
            hub.receivers.wake(called);
        }
        if !self.reader.batch.items.is_empty() {
            self.shrink_at = Some(now + QUIET);
        }
        more
    }

    fn sleep(&mut self, sleep: Sleep) {
        let now = clock::now();
        if self.shrink_at.take_if(|at| *at <= now).is_some() {
            self.reader.rest();
        }
        let times = [self.courier.tidy(now), self.shrink_at];
        let (tidy_at, bell) = (
            times.into_iter().flatten().min(),
            &self.turns.hub.outside.mailer.bell,
        );
        match sleep {
            Sleep::Nap(until) => crew::park(Some(until)),
            Sleep::Listen => bell.sleep_unless_rung(|| self.ears.listening.wait(tidy_at)),
            Sleep::StandBy(NEVER) => self.ears.standing_by.wait(tidy_at),
            Sleep::StandBy(until) => self.ears.standing_by.wait(Some(until)),
        }
    }
}
