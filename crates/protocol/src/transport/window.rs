//! How much credit a receiver may have outstanding, and when: what its link, the path, its sockets
//! and its disk can take.

use super::Config;
use super::timing::RoundTrip;
use crate::tune;
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// What flows other than the leader share beyond the round trip's bytes. It covers a short wait at
/// the senders, and about fits a switch port's queue.
const SHARED_QUANTA: u64 = 8;
const SHARED_TIME: Nanos = MILLISECOND;

/// What the leader may hold beyond that. It covers a thread that waits out another's time slice.
const RESERVE: Nanos = 2 * MILLISECOND;

/// Enough unsynced bytes to ride out a slow sync. More would only queue, unranked, at the disk.
const DISK_BUFFER: Nanos = 50 * MILLISECOND;
const MOST_DISK_BUFFER_BYTES: u64 = 32 << 20;
/// The most of the link that a round trip counts for, in bytes.
const MOST_IN_FLIGHT: u64 = 48 << 20;

/// How far grants may run ahead of the link.
const LEAD_QUANTA: u64 = 2;
const LEAST_LEAD: Nanos = 300 * MICROSECOND;
/// Grants are paced a little below the link's rate, so that a queue that has formed drains.
const PACE_SLACK: f64 = 1.005;

/// After a loss, this many tenths of the credit may stay outstanding, as in CUBIC.
const KEPT_TENTHS: u64 = 7;
const LEAST_QUANTA: u64 = 2;

/// When a grant was made, and how much credit was outstanding with it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Issue {
    pub at: Nanos,
    granted: u64,
}

pub(super) struct Window {
    sizes: Sizes,
    /// What all outstanding credit counts for.
    pub granted: u64,
    /// The most that the path is thought to carry beside other traffic.
    limit: u64,
    /// When the limit was last cut, and from what.
    cut: (Nanos, u64),
    round_trip: RoundTrip,
    /// The same over a shorter span. What it has more is a queue.
    latest_trip: RoundTrip,
    /// Bytes received and not yet synced.
    unsynced: u64,
    /// When the link will have carried all that was granted.
    idle_at: Nanos,
}

/// What follows from the configuration.
struct Sizes {
    quantum: u64,
    shared: u64,
    reserve: u64,
    disk_buffer: u64,
    lead: Nanos,
    nanos_per_byte: f64,
}

impl Sizes {
    fn new(config: &Config) -> Self {
        let quantum = config.quantum();
        let room = config.receive_buffer_bytes.max(quantum);
        let shared = (tune!("SHARED", SHARED_QUANTA) * quantum)
            .max(config.bytes_in(tune!("SHAREDT", SHARED_TIME / 1000) * 1000));
        let shared = shared.min(room);
        let datagram_time = config.time_of((config.datagram_bytes + config.framing_bytes).into());
        let disk_buffer = config.bytes_in(DISK_BUFFER).min(MOST_DISK_BUFFER_BYTES);
        Self {
            quantum,
            shared,
            reserve: config
                .bytes_in(tune!("RESERVE", RESERVE / 1000) * 1000)
                .min(room - shared),
            disk_buffer: disk_buffer.max(3 * shared),
            lead: config
                .time_of(tune!("LEAD", LEAD_QUANTA) * quantum)
                .max(tune!("LEADT", LEAST_LEAD / 1000) * 1000),
            nanos_per_byte: PACE_SLACK * datagram_time as f64 / f64::from(config.payload_bytes()),
        }
    }
}

impl Window {
    pub fn new(config: &Config) -> Self {
        Self {
            sizes: Sizes::new(config),
            granted: 0,
            limit: u64::MAX,
            cut: (0, u64::MAX),
            round_trip: RoundTrip::new(config.time_of(tune!("RSPAN", 200) * config.quantum())),
            latest_trip: RoundTrip::new(config.time_of(tune!("QSPAN", 2) * config.quantum())),
            unsynced: 0,
            idle_at: 0,
        }
    }

    pub fn resize(&mut self, config: &Config) {
        self.sizes = Sizes::new(config);
    }

    /// Takes the time from a grant to its data, less what the credit waited at the sender.
    pub fn sample(&mut self, now: Nanos, took: Nanos) {
        self.round_trip.sample(now, took);
        self.latest_trip.sample(now, took);
    }

    /// How much slower than the link to grant, so that a queue drains.
    fn slowdown(&self) -> f64 {
        let queue = self.latest_trip.get().saturating_sub(
            self.round_trip.get() + self.time_of(self.sizes.quantum) * tune!("TARGET", 4) / 4,
        );
        (queue as f64 / self.time_of(tune!("DRAIN", 8) * self.sizes.quantum) as f64)
            .min(tune!("SLOW", 0) as f64 / 100.0)
    }

    /// The bytes that the link carries in a round trip.
    fn in_flight(&self) -> u64 {
        let bytes = self.round_trip.get() as f64 / self.sizes.nanos_per_byte;
        (bytes as u64).min(MOST_IN_FLIGHT)
    }

    /// The room for all flows but the leader.
    fn shared(&self) -> u64 {
        self.sizes.shared + self.in_flight()
    }

    /// The room for the leader. It is granted much at a time, which saves messages.
    fn leading(&self) -> (u64, u64) {
        let Sizes { quantum, .. } = self.sizes;
        let room = self.shared() + self.in_flight() / 4 + self.sizes.reserve;
        let step = (self.sizes.shared + self.sizes.reserve).min(self.limit) / tune!("BATCH", 3);
        (room, (step / quantum).max(1) * quantum)
    }

    /// When the next quantum may be granted, unless it has to wait for data. The leader holds
    /// `leading` of the credit.
    pub fn opens_at(&self, leading: u64) -> Option<Nanos> {
        let granted = self.granted + self.sizes.quantum;
        let has_room = granted - leading <= self.shared() && granted <= self.limit;
        has_room.then(|| self.idle_at.saturating_sub(self.sizes.lead))
    }

    /// Whether the credit of the others fits their room, if a flow that holds `own` is to lead.
    pub fn can_share(&self, own: u64) -> bool {
        self.granted - own <= self.shared()
    }

    /// Whether a leader that holds `own` is due more.
    pub fn leader_wants(&self, own: u64) -> bool {
        let (room, step) = self.leading();
        own + step <= room
    }

    /// How much to grant now to a leader that holds `own`.
    pub fn leaders_room(&self, own: u64) -> Option<u64> {
        let (room, step) = self.leading();
        let free = self.limit.saturating_sub(self.granted);
        let quanta = room.saturating_sub(own).min(free) / self.sizes.quantum;
        (free >= step).then_some(quanta.max(1) * self.sizes.quantum)
    }

    /// How much of its credit a sender will have spent before a recall reaches it.
    pub fn past_recall(&self) -> u64 {
        (self.in_flight().div_ceil(self.sizes.quantum) + tune!("KEEP", 1)) * self.sizes.quantum
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self) -> bool {
        let spare = self.sizes.shared;
        self.granted < self.shared() + self.leading().0 + spare
            && self.granted + self.unsynced < self.disk_room() + self.leading().0 + spare
    }

    fn disk_room(&self) -> u64 {
        self.sizes.disk_buffer + self.in_flight()
    }

    pub fn is_disk_bound(&self) -> bool {
        self.granted + self.unsynced >= self.disk_room()
    }

    pub fn issue(&self, now: Nanos, bytes: u64) -> Issue {
        Issue {
            at: now,
            granted: self.granted + bytes,
        }
    }

    /// Sets aside the link's time for a grant. After the leader's `last`, the next flow is to start
    /// as that one ends, however far it had fallen behind.
    pub fn book(&mut self, now: Nanos, bytes: u64, last: bool) {
        let drained = now + self.time_of(self.granted);
        self.idle_at = match last {
            true => drained.saturating_sub(self.round_trip.get()),
            false => (self.idle_at.max(now)
                + (self.time_of(bytes) as f64 * (1.0 + self.slowdown())) as Nanos)
                .min(drained + self.time_of(bytes)),
        };
    }

    /// Frees the link's time of credit that was not used.
    pub fn refund(&mut self, now: Nanos, bytes: u64) {
        let drained = now + self.time_of(self.granted);
        self.idle_at = self
            .idle_at
            .saturating_sub(self.time_of(bytes))
            .min(drained);
    }

    /// Raises the limit by part of a quantum for each limit's worth that arrives.
    pub fn arrived(&mut self, bytes: u64) {
        self.unsynced += bytes;
        let growth = bytes * self.sizes.quantum / self.limit * tune!("AI", 4) / 4;
        self.limit = self.limit.saturating_add(growth);
    }

    /// Cuts the limit, once for all the credit that was outstanding together.
    pub fn lost(&mut self, now: Nanos, issue: Issue) {
        if issue.at >= self.cut.0 {
            self.cut = (now, self.limit);
            let kept =
                self.limit.min(issue.granted.max(self.granted)) * tune!("BETA", KEPT_TENTHS) / 10;
            self.limit = kept.max(tune!("LEASTQ", LEAST_QUANTA) * self.sizes.quantum);
        }
    }

    /// What seemed lost was only late.
    pub fn undo_cut(&mut self) {
        self.limit = self.limit.max(self.cut.1);
    }

    pub fn saved(&mut self, bytes: u64) {
        self.unsynced = self.unsynced.saturating_sub(bytes);
    }

    fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * self.sizes.nanos_per_byte) as Nanos
    }
}
