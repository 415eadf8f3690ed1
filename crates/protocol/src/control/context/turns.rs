//! When each of a host's stewards may next write readings, call the roll or reroute, so that all of them
//! keep to one budget for each.

mod bookings;
mod chores;
mod steps;

use std::collections::BTreeMap;

use self::bookings::{Booking, Bookings};
pub use self::chores::Chore;
use self::chores::Chores;
pub use self::steps::Pause;
use self::steps::Steps;
use super::Context;
use crate::control::link::Pace;
use crate::control::record::payer::Payer;
use crate::{CoflowId, Nanos, SECOND};

/// Readings take one part in so many of the link. Short writes need not queue while they keep to less.
const LINK_PER_WRITES: u64 = 150;
const LINK_PER_SHORT_WRITES: u64 = 500;
/// Nobody waits for receipts, which have a part of their own.
const LINK_PER_RECEIPTS: u64 = 1_000;
const SHORT_WRITE_READINGS: usize = 16;
/// About what a write to six keepers takes of the steward's link, and each reading in it.
const WRITE_BYTES: u64 = 1_500;
const READING_BYTES: u64 = 120;
/// The same for roll calls, and for each host that one asks, with the acknowledgement of its answer.
const LINK_PER_ROLL_CALLS: u64 = 400;
const QUESTION_BYTES: u64 = 200;
/// To ask so many costs no more than the two writes of a lapse.
const FREE_QUESTIONS: usize = 16;
/// While a host is silent, each tick looks at so many of its coflows that nobody waits for.
const IDLE_PER_TICK: usize = 512;
/// Each expanded byte of the batches that a reroute concerns counts for several times its CPU time.
const TIME_PER_REROUTED_BYTE: Nanos = 100;
const REROUTE_BURST: Nanos = 4 * SECOND;
/// A reroute of no more costs about as much as any call.
const FREE_REROUTED_BYTES: u64 = 64 << 10;

/// How many readings a turn is for: a tenth of a second's worth, or enough to be worth a write.
pub fn most_readings(pace: &Pace) -> usize {
    (pace.bytes_per_s() / (10 * LINK_PER_WRITES * READING_BYTES)).max(128) as usize
}

fn cost(pace: &Pace, link_per_writes: u64, readings: usize) -> Nanos {
    pace.time_of(link_per_writes * (WRITE_BYTES + READING_BYTES * readings as u64))
}

pub struct Turn {
    pub at: Nanos,
    /// Calls that come meanwhile may share it, up to so many readings.
    pub room: usize,
    booking: Booking,
}

#[derive(Default)]
pub struct Turns {
    writes: Bookings,
    short_writes: Bookings,
    receipts_paid_at: Nanos,
    roll_calls: Bookings,
    reroutes_paid_at: BTreeMap<Payer, Nanos>,
    pub(super) chores: Chores,
    steps: Steps,
    /// The last idle coflow that a tick has looked at, and about how much longer than a tick it takes to see all.
    last_idle: Option<CoflowId>,
    idle_lag: Nanos,
}

impl Context {
    /// Takes the idle coflows that have a silent host, in order, and keeps those whose turn it is at this tick.
    pub fn choose_idle(&mut self, idle: &mut Vec<CoflowId>) {
        let turns = &mut self.turns;
        turns.idle_lag = (idle.len() / IDLE_PER_TICK) as u64 * self.link.patience() / 2;
        let seen = idle.partition_point(|&id| Some(id) <= turns.last_idle);
        idle.rotate_left(seen);
        idle.truncate(IDLE_PER_TICK);
        turns.last_idle = idle.last().copied().filter(|_| turns.idle_lag > 0);
    }

    pub fn idle_lag(&self) -> Nanos {
        self.turns.idle_lag
    }

    pub fn has_queued(&self, chore: Chore) -> bool {
        self.turns.chores.has(chore)
    }

    pub fn may_begin_chore(&self) -> bool {
        self.turns.chores.is_free(self.now)
    }

    pub fn charge_chore(&mut self) {
        self.turns.chores.charge(self.now, self.link.pace());
    }

    pub fn queue_chore(&mut self, tenant: &str, chore: Chore) {
        self.turns.chores.push(Payer::of(tenant), chore);
    }

    /// Returns whether the chore is to begin now. If not, it is queued.
    pub fn begin_chore(&mut self, tenant: &str, chore: Chore) -> bool {
        let begins = self.may_begin_chore();
        match begins {
            true => self.charge_chore(),
            false => self.queue_chore(tenant, chore),
        }
        begins
    }
}

impl Turns {
    /// Whether to take a reroute that may concern so many bytes.
    pub fn may_reroute(&mut self, now: Nanos, payer: Payer, most_bytes: u64) -> bool {
        self.reroutes_paid_at.retain(|_, at| *at > now);
        let paid_at = self.reroutes_paid_at.get(&payer);
        most_bytes <= FREE_REROUTED_BYTES || paid_at.is_none_or(|&at| at <= now + REROUTE_BURST)
    }

    pub fn charge_reroute(&mut self, now: Nanos, payer: Payer, bytes: u64) {
        if bytes > FREE_REROUTED_BYTES {
            let paid_at = self.reroutes_paid_at.entry(payer).or_default();
            *paid_at = now.max(*paid_at) + bytes * TIME_PER_REROUTED_BYTE;
        }
    }

    /// Charges for a roll call, unless it must wait. Those that wait try again about once a second.
    pub fn take_roll_call(&mut self, now: Nanos, pace: &Pace, payer: Payer, hosts: usize) -> bool {
        let bytes = QUESTION_BYTES * hosts.saturating_sub(FREE_QUESTIONS) as u64;
        let may_start = self.roll_calls.next(now, payer) <= now + SECOND;
        if may_start {
            (self.roll_calls).book(now, payer, pace.time_of(LINK_PER_ROLL_CALLS * bytes));
        }
        may_start
    }

    pub fn book(&mut self, now: Nanos, pace: &Pace, payer: Payer, readings: usize) -> Turn {
        let booking = (self.writes).book(now, payer, cost(pace, LINK_PER_WRITES, readings));
        let (mut at, mut room) = (booking.at, most_readings(pace));
        if readings <= SHORT_WRITE_READINGS && self.short_writes.next(now, payer) < at {
            let cost = cost(pace, LINK_PER_SHORT_WRITES, readings);
            (at, room) = (self.short_writes.book(now, payer, cost).at, readings);
        }
        Turn { at, room, booking }
    }

    /// When so many rows of receipts may be written, unless that is after `latest`.
    pub fn book_receipts(
        &mut self,
        now: Nanos,
        latest: Nanos,
        pace: &Pace,
        rows: usize,
    ) -> Option<Nanos> {
        let at = Some(self.receipts_paid_at.max(now)).filter(|&at| at <= latest)?;
        self.receipts_paid_at = at + cost(pace, LINK_PER_RECEIPTS, rows);
        Some(at)
    }

    /// Charges for what was written in a turn, in place of what was booked.
    pub fn end(&mut self, pace: &Pace, turn: Turn, readings: usize) {
        let used = (readings > 0).then(|| cost(pace, LINK_PER_WRITES, readings));
        self.writes.settle(turn.booking, used.unwrap_or(0));
    }
}
