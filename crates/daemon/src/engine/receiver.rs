//! The threads that receive data on a fast link. Each reads all the sockets for data in turn, and
//! [`super::shifts`] says how many are awake.
//!
//! While much is coming they *stream*: data gathers between their turns and wakes nobody, and they
//! take the transport's timers and the disk's news, so that the workers can sleep. See
//! `journal/senders-and-receivers.md`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos};

use super::bell::Bell;
use super::hub::{Hub, State, intake};
use super::shifts::Shift;
use super::sizing::{Sizing, Timing};
use super::stalls::Stall;
use super::{QUIET, clock, crew};
use crate::latch::Held;
use crate::net::Reader;

/// A stream ends once no data has come for this long.
const SILENCE: Nanos = 8 * MILLISECOND;
/// One batch in so many takes bulk first, which short coflows could else keep unread.
const BULK_FIRST: u32 = 4;
/// Under a backlog, each socket is emptied about this often.
const EMPTYING_INTERVAL: Nanos = 8 * MILLISECOND;
/// For bulk, grants, timers and the disk's news are attended to this often, and not for each batch.
const TURN_INTERVAL: Nanos = 150 * MICROSECOND;

/// What the receivers share.
pub struct Inflow {
    /// It changes only under the transport's latch, and before the store is polled there.
    streams: AtomicBool,
    /// The last turn, and when data last came.
    turn_at: AtomicU64,
    data_at: AtomicU64,
    /// Data has been taken since the last turn.
    owes_turn: AtomicBool,
    /// While a stream pauses, when its receiver will wake at the latest. Otherwise 0.
    pauses_until: AtomicU64,
    pub bell: Bell,
}

impl Inflow {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            streams: false.into(),
            turn_at: 0.into(),
            data_at: 0.into(),
            owes_turn: false.into(),
            pauses_until: 0.into(),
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

    fn has_news(&self) -> bool {
        self.owes_turn.load(SeqCst) || self.streams() || self.bell.is_rung()
    }

    fn wants_turn(&self, now: Nanos) -> bool {
        now >= self.turn_at.load(Relaxed) + TURN_INTERVAL
    }
}

pub struct Receiver {
    hub: Arc<Hub>,
    number: usize,
    sizing: Sizing,
    timing: Timing,
    reader: Reader,
    /// How many batches in a row have been of short coflows.
    short_batches: u32,
}

/// What a look at the sockets has found.
#[derive(Clone, Copy)]
struct Look {
    /// Some data was there, if only the start of a burst.
    saw_data: bool,
    /// It left some that was ready to be read.
    is_behind: bool,
    left_unripe: bool,
}

impl Receiver {
    pub fn new(
        hub: Arc<Hub>,
        number: usize,
        sizing: Sizing,
        timing: Timing,
        reader: Reader,
    ) -> Self {
        Self {
            hub,
            number,
            sizing,
            timing,
            reader,
            short_batches: 0,
        }
    }

    pub fn run(mut self) {
        let (hub, mut shrink_at) = (self.hub.clone(), None);
        while !hub.is_stopped() {
            hub.shifts.lock().look(self.number, clock::now());
            let (look, now) = (self.fill_batch(), clock::now());
            let mut shifts = hub.shifts.lock();
            shifts.callable = match hub.courtesy.is_paused(now) {
                true => self.sizing.receivers,
                false => self.sizing.usual_receivers,
            };
            let called = shifts.has_read(now, look.is_behind);
            drop(shifts);
            hub.receivers.wake(called);
            let found_data = !self.reader.batch.items.is_empty();
            self.save_batch(now, look);
            let (is_short, mut timer) = (found_data && self.short_batches > 0, None);
            let gathers = self.gathers(look);
            if !gathers && hub.inflow.has_news() {
                timer = self.take_turn(hub.lock(), look);
            } else if gathers
                && is_short
                && let Some(state) = hub.try_lock()
            {
                self.take_turn(state, look);
            }
            let now = clock::now();
            if found_data {
                shrink_at = Some(now + QUIET);
            } else if shrink_at.take_if(|at| *at <= now).is_some() {
                self.reader.rest();
            }
            let shift = hub.shifts.lock().next(self.number, now, gathers);
            match shift {
                Shift::Work => hub.courtesy.offer_core(self.sizing.realtime),
                Shift::Booked(at) => crew::park(Some(at)),
                Shift::Watch => self.watch(now, timer, shrink_at),
                Shift::Rest => crew::park(shrink_at),
            }
        }
    }

    /// Takes a batch of short coflows' data, or else of bulk.
    fn fill_batch(&mut self) -> Look {
        self.reader.batch.clear();
        let sockets = &self.hub.outside.sockets;
        let (waiting, now, sets) = (sockets.survey(), clock::now(), sockets.for_data());
        // Senders fill several sockets at once. A burst that is read whole is one piece for all later work.
        let ripening = if self.hub.inflow.streams() {
            self.timing.ripening
        } else {
            0
        };
        let unripe = (sets[1].clone()).filter(|&it| now < sockets.emptied_at(it) + ripening);
        let mut ready = unripe.fold(waiting, |ready, socket| ready & !(1 << socket));
        let left_unripe = ready != waiting;
        let order = match self.short_batches + 1 < BULK_FIRST {
            true => [0, 1],
            false => [1, 0],
        };
        for set in order {
            self.drain_set(now, sets[set].clone(), &mut ready);
            if !self.reader.batch.items.is_empty() {
                self.short_batches = [self.short_batches.saturating_add(1), 0][set];
                break;
            }
        }
        Look {
            saw_data: waiting != 0,
            is_behind: ready != 0,
            left_unripe,
        }
    }

    /// Reads those of a set's sockets that are `ready` in turn, until the batch is full.
    ///
    /// One that has long not been empty goes first. So even under a lasting backlog each is emptied,
    /// without which no loss would be repaired.
    fn drain_set(&mut self, now: Nanos, set: Range<usize>, ready: &mut u64) {
        let sockets = &self.hub.outside.sockets;
        let lately = now.saturating_sub(EMPTYING_INTERVAL);
        let turn = |&it: &usize| (sockets.emptied_at(it).min(lately), sockets.read_at(it));
        while !self.reader.is_full()
            && let Some(socket) = set
                .clone()
                .filter(|it| *ready & 1 << it != 0)
                .min_by_key(turn)
            && !self.reader.drain(socket)
        {
            *ready &= !(1 << socket);
        }
    }

    /// Gives the batch to the store. Only what no inlet takes waits for the transport.
    fn save_batch(&mut self, now: Nanos, look: Look) {
        let (hub, batch) = (&*self.hub, &mut self.reader.batch);
        if !batch.items.is_empty() {
            hub.inflow.data_at.store(now, Relaxed);
        }
        let fill = intake::let_in(
            (&hub.store, &hub.inlets),
            now,
            &mut batch.items,
            &batch.plain,
        );
        let written = fill.map(|fill| batch.plain.locate(fill));
        let has_others = !batch.items.is_empty() || !batch.marked.is_empty();
        if has_others {
            let (mut state, now) = (hub.lock(), clock::now());
            let fill = hub.deliver(now, &mut state, batch);
            let stalls = state.end_hold(now);
            drop(state);
            drop(fill);
            stalls.into_iter().for_each(Stall::log);
        }
        if written.is_some() || has_others {
            hub.inflow.owes_turn.store(true, SeqCst);
        }
        if self.gathers(look)
            && hub.inflow.wants_turn(now)
            && let Some(state) = hub.try_lock()
        {
            self.take_turn(state, look);
        }
        if let Some(written) = written {
            self.reader.batch.plain.save(written);
        }
    }

    /// Whether more data is sure to need a look soon.
    fn gathers(&self, look: Look) -> bool {
        look.is_behind || (look.saw_data && self.hub.inflow.streams())
    }

    /// Has the transport count what has come, and grant more. Returns its next timer, if the receivers keep that.
    fn take_turn(&self, mut state: Held<State>, look: Look) -> Option<Nanos> {
        let (hub, inflow, now) = (&*self.hub, &self.hub.inflow, clock::now());
        inflow.bell.answer();
        inflow.turn_at.store(now, Relaxed);
        inflow.owes_turn.store(false, SeqCst);
        let is_silent = now > inflow.data_at.load(Relaxed) + SILENCE;
        let streams = !is_silent && state.transport.has_much_left()[1];
        if streams != inflow.streams() {
            inflow.streams.store(streams, SeqCst);
        }
        state
            .transport
            .set_backlog(look.is_behind || look.left_unripe);
        hub.take_time(now, &mut state);
        let timer = hub.release_aside(now, state).filter(|_| streams);
        // A timer gives up on nothing until the messages have been read past its time.
        if timer.is_some_and(|at| at + self.timing.inflow <= now) && !look.is_behind {
            hub.outside.mailer.bell.ring();
        }
        timer
    }

    fn watch(&self, now: Nanos, timer: Option<Nanos>, tidy_at: Option<Nanos>) {
        let (inflow, sockets) = (&self.hub.inflow, &self.hub.outside.sockets);
        let (gathered, at_latest) = (now + self.timing.inflow, now + SILENCE);
        let next_look =
            (inflow.streams()).then(|| timer.map_or(at_latest, |at| at.clamp(gathered, at_latest)));
        let watched = sockets.for_data().into_iter().flatten();
        inflow
            .pauses_until
            .store(next_look.unwrap_or(Nanos::MAX), Relaxed);
        (inflow.bell).watch(
            watched.map(|it| sockets.listening(it)),
            next_look.or(tidy_at),
        );
        inflow.pauses_until.store(0, Relaxed);
    }
}
