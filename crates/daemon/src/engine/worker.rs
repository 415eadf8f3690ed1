//! The threads that do a host's prompt work: messages, timers, the control plane and short bursts,
//! and on a slow link all the data. [`super::rota`] says which of them wake.
//!
//! `journal/senders-and-receivers.md` has the measurements behind its numbers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tagflow_protocol::io::Burst;
use tagflow_protocol::{MICROSECOND, Nanos};

use super::alarms::Ears;
use super::courier::Courier;
use super::errands::{Errand, cost_of};
use super::hub::{Hub, State};
use super::node::Berth;
use super::rota::{Load, NEVER, Sleep};
use super::sizing::Timing;
use super::{QUIET, clock, crew};
use crate::net::Reader;

/// With no senders, a worker takes short bursts until it has this much, so that they share a turn.
const LONE_BYTES: u64 = 32 << 10;
/// After a turn that has taken this long, a worker offers its core to others.
const LONG_TURN: Nanos = 100 * MICROSECOND;

pub struct Worker {
    pub berth: Arc<Berth>,
    pub hub: Arc<Hub>,
    pub number: usize,
    pub realtime: bool,
    pub timing: Timing,
    pub ears: Ears,
    pub reader: Reader,
    pub courier: Courier,
    /// When it will give up the reader's buffers.
    pub shrink_at: Option<Nanos>,
    /// Whether its last turn ran the control plane.
    pub controlled: bool,
}

impl Worker {
    pub fn run(mut self) {
        let mut worked = false;
        while !self.hub.is_stopped() {
            let began = clock::now();
            let more = self.read(began);
            worked |= self.take_turn();
            let (mut rota, now) = (self.hub.rota.lock(), clock::now());
            if more || rota.is_overdue(now) || self.hub.outside.mailer.bell.is_rung() {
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
            self.hub.set_alarms(old, new);
            self.sleep(sleep);
            worked = false;
        }
    }

    /// Reads the messages, and stands in for receivers that have lost their cores. Returns whether
    /// more may be there.
    fn read(&mut self, now: Nanos) -> bool {
        let hub = &*self.hub;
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

    /// Tells the transport all that has happened, in one hold of the latch, and does what is then
    /// due. Returns whether there was anything.
    fn take_turn(&mut self) -> bool {
        let (hub, batch) = (&*self.hub, &mut self.reader.batch);
        let any_received = !batch.items.is_empty();
        hub.outside.mailer.bell.answer();
        let most_unsent = hub.most_unsent.load(Relaxed);
        let is_backed_up = hub.outside.sockets.is_backed_up(most_unsent);
        let (mut state, now) = (hub.lock(), clock::now());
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
        // Control work that never ends leaves every other turn to the bursts.
        let is_due = |at: Option<Nanos>| at.is_some_and(|at| at <= now);
        let owes_bursts = self.controlled && is_due(state.transport.next_burst());
        let controls = is_due(state.control_due()) && !owes_bursts;
        self.controlled = controls;
        let mut node = controls.then(|| self.berth.take(&mut state));
        if let Some(node) = &mut node {
            node.collect(now, &mut state);
        }
        let (own, called) = dispatch(now, hub, &mut state, controls, self.timing.own_bytes);
        hub.release_with(now, state, |rota| rota.begin_turn(self.number, now));
        hub.senders.wake(called);
        drop(fills);

        let worked =
            any_received || (any_news && !hub.inflow.streams()) || controls || !own.is_empty();
        if let Some(node) = node {
            node.run(hub, &self.berth);
        }
        for burst in own {
            // Even a call that is told not to wait can hang, on a disk's full queue or on a virus scanner.
            // So one worker always stays out of the sources, and the host goes on answering.
            let others = hub.shipping.fetch_add(1, Relaxed);
            let tries = others + 1 < hub.workers;
            self.courier.ship(hub, now, &Errand::new(burst), tries);
            hub.shipping.fetch_sub(1, Relaxed);
        }
        worked
    }

    fn sleep(&mut self, sleep: Sleep) {
        let now = clock::now();
        if self.shrink_at.take_if(|at| *at <= now).is_some() {
            self.reader.rest();
        }
        let times = [self.courier.tidy(now), self.shrink_at];
        let (tidy_at, bell) = (
            times.into_iter().flatten().min(),
            &self.hub.outside.mailer.bell,
        );
        match sleep {
            Sleep::Nap(until) => crew::park(Some(until)),
            Sleep::Listen => bell.sleep_unless_rung(|| self.ears.listening.wait(tidy_at)),
            Sleep::StandBy(NEVER) => self.ears.standing_by.wait(tidy_at),
            Sleep::StandBy(until) => self.ears.standing_by.wait(Some(until)),
        }
    }
}

/// Takes the bursts that are due. Returns those that this worker is to send, which are none if it
/// `controls`, and the senders to wake for the others.
fn dispatch(
    now: Nanos,
    hub: &Hub,
    state: &mut State,
    controls: bool,
    own_bytes: u64,
) -> (Vec<Burst>, Vec<usize>) {
    let mut errands = hub.errands.lock();
    let is_stuck = errands.stuck_at().is_some_and(|at| at <= now);
    let is_alone = is_stuck || hub.senders.count() == 0;
    let is_light = errands.is_idle() && !state.transport.has_much_left()[0];
    if controls && (is_alone || is_light) {
        return Default::default();
    } else if is_alone {
        let mut own = errands.take_back(now);
        drop(errands);
        own.extend(take_bursts(now, hub, state, LONE_BYTES));
        return (own, Vec::new());
    }
    let (room, is_idle) = (errands.room(), errands.is_idle());
    drop(errands);
    let bursts = take_bursts(now, hub, state, room);
    if is_idle && !controls && bursts.iter().map(cost_of).sum::<u64>() <= own_bytes {
        return (bursts, Vec::new());
    }
    let mut errands = hub.errands.lock();
    for burst in bursts {
        errands.push(now, burst);
    }
    (Vec::new(), errands.call(now))
}

fn take_bursts(now: Nanos, hub: &Hub, state: &mut State, room: u64) -> Vec<Burst> {
    let (mut bursts, mut cost) = (Vec::new(), 0);
    while cost < room
        && hub.full_until.load(Relaxed) <= now
        && let Some(burst) = state.transport.poll_burst(now)
    {
        cost += cost_of(&burst);
        bursts.push(burst);
    }
    bursts
}
