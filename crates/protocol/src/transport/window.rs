//! How much credit a receiver may have outstanding, and when: what its link, the path, its sockets
//! and its disk can take.

use super::Config;
use super::timing::RoundTrip;
use super::unsynced::Unsynced;
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// The window on a short path. It covers late threads and a short wait at the senders. Half of it
/// is added to what a long path needs: any more would only stand in a queue.
const SPARE_QUANTA: u64 = 8;
/// The span in which the round trip's least sample is taken.
const SAMPLING_QUANTA: u64 = 50;
/// The most of the link that a round trip counts for, in bytes.
const MOST_IN_FLIGHT: u64 = 48 << 20;

/// Unsynced bytes may stand for this many of the disk's pauses, to ride out a slow sync. More would
/// only queue, unranked, at the disk.
const DISK_PAUSES: u64 = 3;
const MOST_DISK_BUFFER: Nanos = 50 * MILLISECOND;
const MOST_DISK_BUFFER_BYTES: u64 = 24 << 20;

/// How far grants may run ahead of the link.
const LEAD_QUANTA: u64 = 1;
/// One sender cannot overflow the link, so a flow that has most of the credit may run this much
/// further ahead. That covers a late thread here.
const SURPLUS: Nanos = 600 * MICROSECOND;
/// Grants are paced a little below the link's rate, so that a queue that has formed drains.
const PACE_SLACK: f64 = 1.005;

/// After a loss, this many tenths of the credit may stay outstanding, as in CUBIC.
const KEPT_TENTHS: u64 = 7;
/// If this host's own flows fill this much of the link, a lone loss only shows that several senders
/// spent their credit at once, and more of the window is kept. Traffic that wants the link causes
/// more losses, until they follow each other or the share is below this.
const OWN_PERCENT: u64 = 80;
const OWN_KEPT_PERCENT: u64 = 94;
/// With less than this outstanding, too many losses would have no later data to reveal them.
const LEAST_QUANTA: u64 = 2;
const LEAST_BURSTS: u64 = 4;
/// The limit regrows by this in each round trip. All of a host's flows then push about as hard as
/// a few TCP connections, which is less than they did as TCP.
const GROWTH_BYTES: u64 = 48_000;

/// When a grant was made, how much credit was outstanding with it, and what the link had brought.
#[derive(Clone, Copy, Debug)]
pub(super) struct Issue {
    pub at: Nanos,
    granted: u64,
    brought: u64,
}

pub(super) struct Window {
    sizes: Sizes,
    /// What all outstanding credit counts for.
    pub granted: u64,
    /// The most that the path is thought to carry beside other traffic.
    limit: u64,
    /// When the limit was last cut, and from what.
    cut: (Nanos, u64),
    /// From a grant to its data, less what the credit waited at the sender.
    pub round_trip: RoundTrip,
    pub unsynced: Unsynced,
    /// All the bytes that the link has brought.
    brought: u64,
    /// When the link will have carried all that was granted.
    idle_at: Nanos,
    arrived_at: Nanos,
}

/// What follows from the configuration.
struct Sizes {
    quantum: u64,
    least: u64,
    spare: u64,
    disk_buffer: u64,
    nanos_per_byte: f64,
}

impl Sizes {
    fn new(config: &Config) -> Self {
        let quantum = config.quantum();
        let spare =
            (crate::tune!("SPARE", SPARE_QUANTA) * quantum).min(config.receive_buffer_bytes);
        let datagram_time = config.time_of((config.datagram_bytes + config.framing_bytes).into());
        let disk_buffer = config
            .bytes_in(MOST_DISK_BUFFER)
            .min(MOST_DISK_BUFFER_BYTES);
        Self {
            quantum,
            least: (LEAST_QUANTA * quantum).max(LEAST_BURSTS * u64::from(config.burst_bytes)),
            spare: spare.max(quantum),
            disk_buffer: disk_buffer.max(2 * spare),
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
            round_trip: RoundTrip::new(config.time_of(SAMPLING_QUANTA * config.quantum())),
            unsynced: Unsynced::default(),
            brought: 0,
            idle_at: 0,
            arrived_at: 0,
        }
    }

    pub fn resize(&mut self, config: &Config) {
        self.sizes = Sizes::new(config);
    }

    /// The bytes that the link carries in a round trip.
    fn in_flight(&self) -> u64 {
        self.bytes_in(self.round_trip.get()).min(MOST_IN_FLIGHT)
    }

    /// The window on a path that loses nothing.
    fn most(&self) -> u64 {
        let spare = self.sizes.spare;
        spare.max(self.in_flight() * 5 / 4 + spare / 2)
    }

    /// When a flow that holds `own` of the credit and needs `need` more may have its next grant,
    /// unless it has to wait for data.
    pub fn opens_at(&self, own: u64, need: u64, passed: u64) -> Option<Nanos> {
        let Sizes { quantum, .. } = self.sizes;
        let surplus = own.saturating_sub(self.granted - own);
        let lead = self.time_of(crate::tune!("LEAD", LEAD_QUANTA * 4) * quantum / 4)
            + self.time_of(surplus).min(SURPLUS);
        let has_room = self.granted + quantum.min(need) <= self.most().min(self.limit);
        let paced = self.idle_at.saturating_sub(lead);
        let lean = self.in_flight() + crate::tune!("LEAN", 400) * quantum / 4;
        let quiet = self.arrived_at + self.time_of(crate::tune!("GAP", 6) * quantum / 8);
        has_room.then(|| {
            if self.granted - passed * crate::tune!("PASS", 0) / 4 + quantum.min(need) <= lean {
                paced
            } else {
                paced.max(quiet)
            }
        })
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self) -> bool {
        let spare = self.sizes.spare;
        self.granted < self.most() + spare
            && self.granted + self.unsynced.bytes < self.disk_room() + spare
    }

    fn disk_room(&self) -> u64 {
        let Sizes { spare, .. } = self.sizes;
        let pauses = self.bytes_in(DISK_PAUSES * self.unsynced.longest_pause);
        (spare + pauses.max(spare / 2)).min(self.sizes.disk_buffer) + self.in_flight()
    }

    pub fn is_disk_bound(&self) -> bool {
        self.granted + self.unsynced.bytes >= self.disk_room()
    }

    pub fn is_loss_bound(&self) -> bool {
        self.limit < self.most() / 2
    }

    pub fn issue(&self, now: Nanos, bytes: u64) -> Issue {
        Issue {
            at: now,
            granted: self.granted + bytes,
            brought: self.brought,
        }
    }

    /// Sets aside the link's time for a grant.
    pub fn book(&mut self, now: Nanos, bytes: u64) {
        self.idle_at = self.idle_at.max(now) + self.time_of(bytes);
    }

    /// Frees the link's time of credit that was handed back.
    pub fn refund(&mut self, bytes: u64) {
        self.idle_at = self.idle_at.saturating_sub(self.time_of(bytes));
    }

    /// Raises the limit for bytes that came over the link.
    pub fn arrived(&mut self, now: Nanos, bytes: u64) {
        self.arrived_at = now;
        self.brought += bytes;
        let growth = bytes * GROWTH_BYTES / self.limit;
        self.limit = self.limit.saturating_add(growth);
    }

    /// Cuts the limit, once for all the credit that was outstanding together.
    pub fn lost(&mut self, now: Nanos, issue: Issue) {
        if issue.at >= self.cut.0 {
            let isolated = issue.at >= self.cut.0 + self.round_trip.get();
            self.cut = (now, self.limit);
            let full = self.bytes_in(now.saturating_sub(issue.at)) * OWN_PERCENT / 100;
            let kept = match isolated && self.brought - issue.brought > full {
                true => self.limit.min(self.most()) * OWN_KEPT_PERCENT / 100,
                false => self.limit.min(issue.granted.max(self.granted)) * KEPT_TENTHS / 10,
            };
            self.limit = kept.max(self.sizes.least);
        }
    }

    /// What seemed lost was only late.
    pub fn undo_cut(&mut self) {
        self.limit = self.limit.max(self.cut.1);
    }

    fn bytes_in(&self, time: Nanos) -> u64 {
        (time as f64 / self.sizes.nanos_per_byte) as u64
    }

    fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * self.sizes.nanos_per_byte) as Nanos
    }
}
