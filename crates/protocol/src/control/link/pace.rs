//! How fast control datagrams leave, and how long they are waited for.

use crate::delay::Delay;
use crate::{MILLISECOND, Nanos, SECOND};

/// What may leave at once before pacing starts.
const BURST_BYTES: u64 = 32 << 10;
/// The queue that a datagram may wait in at each link.
const QUEUE_BYTES: u64 = 256 << 10;
/// Repeats to peers that have long been silent are this far apart, in the link's bytes and in time.
/// The first keeps them to a tenth of a slow link. The second spares the CPU beside a fast one.
const LINK_BYTES_PER_REPEAT: u64 = 1_000;
const TIME_PER_REPEAT: Nanos = MILLISECOND;
/// How many of them may leave at once.
const REPEAT_BURST: u64 = 64;

/// One estimate serves all peers, because most are spoken to only a few times.
pub struct Pace {
    bytes_per_s: u64,
    /// When the link will have carried all that was sent.
    drained_at: Nanos,
    /// When the repeats booked so far will have been paid for.
    repeats_paid_at: Nanos,
    delay: Delay,
}

impl Pace {
    pub fn new(bytes_per_s: u64) -> Self {
        let mut pace = Self {
            bytes_per_s: bytes_per_s.max(1),
            drained_at: 0,
            repeats_paid_at: 0,
            delay: Delay::new(0),
        };
        pace.delay = Delay::new(pace.ack_delay());
        pace
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s
    }

    pub fn time_of(&self, bytes: u64) -> Nanos {
        (u128::from(bytes) * u128::from(SECOND) / u128::from(self.bytes_per_s)) as Nanos
    }

    pub fn queue_time(&self) -> Nanos {
        self.time_of(QUEUE_BYTES)
    }

    /// How long an acknowledgement waits for a reply to ride on. It outlasts a quick sync.
    pub fn ack_delay(&self) -> Nanos {
        self.time_of(16 << 10).max(4 * MILLISECOND)
    }

    pub fn timeout(&self) -> Nanos {
        self.delay.longest() + 2 * self.ack_delay()
    }

    /// A sample may span a peer's pause, so one can raise the estimate only so far.
    pub fn sample(&mut self, round_trip: Nanos) {
        self.delay.sample(round_trip.min(self.timeout()));
    }

    pub fn ready_at(&self) -> Nanos {
        let burst = self.time_of(BURST_BYTES).max(MILLISECOND / 4);
        self.drained_at.saturating_sub(burst)
    }

    /// When one more repeat may leave. They have a budget of their own, so that acknowledgements
    /// to live peers never wait behind them.
    pub fn book_repeat(&mut self, now: Nanos) -> Nanos {
        let cost = self.time_of(LINK_BYTES_PER_REPEAT).max(TIME_PER_REPEAT);
        self.repeats_paid_at = self.repeats_paid_at.max(now) + cost;
        self.repeats_paid_at.saturating_sub(REPEAT_BURST * cost)
    }

    pub fn charge(&mut self, now: Nanos, bytes: usize) {
        self.drained_at = self.drained_at.max(now) + self.time_of(bytes as u64);
    }
}
