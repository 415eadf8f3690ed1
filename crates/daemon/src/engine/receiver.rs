//! The threads that receive data on a fast link. Each reads all the sockets for data in turn, and
//! [`super::shifts`] says how many are awake.
//!
//! While much is coming they *stream*: data gathers between their turns and wakes nobody, and they
//! take the transport's timers and the disk's news, so that the workers can sleep. See
//! `journal/senders-and-receivers.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos};

use super::bell::Bell;
use super::hub::Hub;
use super::sizing::Timing;
use super::stalls::Stall;
use super::{QUIET, clock, crew};
use crate::net::Reader;

/// A stream ends once no data has come for this long.
const SILENCE: Nanos = 8 * MILLISECOND;
/// Under a backlog, grants, timers and the disk's news are attended to this often, and not for each batch.
const TURN_INTERVAL: Nanos = 150 * MICROSECOND;

/// What the receivers share.
pub struct Inflow {
    /// It changes only under the transport's latch, and before the store is polled there.
    streams: AtomicBool,
    /// The last turn that followed data.
    data_at: AtomicU64,
    /// While a stream pauses, when its receiver will wake at the latest. Otherwise 0.
    pauses_until: AtomicU64,
    /// Counts the sockets that have been read.
    visits: AtomicUsize,
    pub bell: Bell,
}

impl Inflow {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            streams: false.into(),
            data_at: 0.into(),
            pauses_until: 0.into(),
            visits: 0.into(),
            bell: Bell::new()?,
        })
    }

    pub fn streams(&self) -> bool {
        self.streams.load(SeqCst)
    }

    /// Whether receivers come back to the sockets unasked, and wait for no datagram to wake them.
    pub fn is_polled(&self) -> bool {
        self.streams() && self.pauses_until.load(Relaxed) == 0
    }

    /// Whether a receiver will take a turn by about that time.
    pub fn keeps_timer(&self, at: Nanos) -> bool {
        self.streams() && self.pauses_until.load(Relaxed) <= at.saturating_add(TURN_INTERVAL)
    }

    fn wants_turn(&self, now: Nanos) -> bool {
        now >= self.data_at.load(Relaxed) + TURN_INTERVAL
    }
}

pub struct Receiver {
    pub hub: Arc<Hub>,
    pub number: usize,
    pub realtime: bool,
    pub data_sockets: usize,
    pub timing: Timing,
    pub reader: Reader,
    /// The socket that it has yet to empty.
    pub unfinished: Option<usize>,
}

impl Receiver {
    pub fn run(mut self) {
        let (hub, mut shrink_at, mut owes_turn) = (self.hub.clone(), None, false);
        while !hub.is_stopped() {
            let is_behind = self.fill_batch();
            let found_data = !self.reader.batch.items.is_empty();
            let mut timer = None;
            owes_turn |= found_data;
            if is_behind && !hub.inflow.wants_turn(clock::now()) {
                self.hand_in();
            } else if owes_turn || hub.inflow.streams() || hub.inflow.bell.is_rung() {
                timer = self.take_turn(owes_turn, is_behind);
                owes_turn = is_behind;
            }
            let now = clock::now();
            if found_data {
                shrink_at = Some(now + QUIET);
            } else if shrink_at.take_if(|at| *at <= now).is_some() {
                self.reader.rest();
            }
            if !is_behind {
                self.sleep(now, found_data, timer, shrink_at);
                continue;
            }
            let called = hub.shifts.lock().is_behind(self.number, now);
            hub.receivers.wake(called);
            // A real-time thread would otherwise keep its core from others of its priority.
            if self.realtime {
                std::thread::yield_now();
            }
        }
    }

    /// Returns whether the batch was full before every socket had been emptied.
    ///
    /// It leaves a socket only once that is empty. So even under a lasting backlog each is emptied in
    /// every round, without which no loss would be repaired.
    fn fill_batch(&mut self) -> bool {
        self.reader.batch.clear();
        for _ in 0..self.data_sockets + usize::from(self.unfinished.is_some()) {
            let next = || 1 + self.hub.inflow.visits.fetch_add(1, Relaxed) % self.data_sockets;
            let socket = self.unfinished.unwrap_or_else(next);
            self.unfinished = self.reader.drain(socket).then_some(socket);
            if self.unfinished.is_some() || self.reader.is_full() {
                return true;
            }
        }
        false
    }

    /// Tells the transport of the batch, and leaves all that follows from it to the next turn.
    fn hand_in(&mut self) {
        let (mut state, now) = (self.hub.lock(), clock::now());
        let fills = self.hub.deliver(now, &mut state, &mut self.reader.batch);
        let stalls = state.end_hold(now);
        drop(state);
        drop(fills);
        stalls.into_iter().for_each(Stall::log);
    }

    /// Returns the transport's next timer, if the receivers keep that.
    fn take_turn(&mut self, found_data: bool, is_behind: bool) -> Option<Nanos> {
        let (hub, inflow) = (&*self.hub, &self.hub.inflow);
        inflow.bell.answer();
        let (mut state, now) = (hub.lock(), clock::now());
        if found_data {
            inflow.data_at.store(now, Relaxed);
        }
        let is_silent = now > inflow.data_at.load(Relaxed) + SILENCE;
        let streams = !is_silent && state.transport.has_much_left()[1];
        if streams != inflow.streams() {
            inflow.streams.store(streams, SeqCst);
        }
        state.transport.set_backlog(is_behind);
        let (fills, _) = hub.take_news(now, &mut state, &mut self.reader.batch);
        let timer = hub.release_aside(now, state);
        drop(fills);
        timer.filter(|_| streams)
    }

    fn sleep(&self, now: Nanos, found_data: bool, timer: Option<Nanos>, tidy_at: Option<Nanos>) {
        let (hub, streams) = (&*self.hub, self.hub.inflow.streams());
        let (gathered, at_latest) = (now + self.timing.inflow, now + SILENCE);
        // A timer gives up on nothing until the messages have been read past its time.
        if timer.is_some_and(|at| at + self.timing.inflow <= now) {
            hub.outside.mailer.bell.ring();
        }
        let next_look = match (streams, found_data) {
            (true, true) => gathered,
            (true, false) => timer.map_or(at_latest, |at| at.clamp(gathered, at_latest)),
            (false, _) => now,
        };
        let rests = (hub.shifts.lock()).has_caught_up(
            self.number,
            now,
            found_data,
            next_look.min(gathered),
        );
        if rests {
            crew::park(tidy_at);
        } else if streams && found_data {
            crew::park(Some(next_look));
        } else {
            let sockets = (1..=self.data_sockets).map(|it| hub.outside.sockets.listening(it));
            let until = if streams { Some(next_look) } else { tidy_at };
            hub.inflow.pauses_until.store(next_look, Relaxed);
            hub.inflow.bell.watch(sockets, until);
            hub.inflow.pauses_until.store(0, Relaxed);
        }
    }
}
