//! How much credit a receiver may have outstanding, and when: what its link, the path, its sockets
//! and its disk can take.

use super::config::Config;
use super::limit::{Bounds, Loss};
use super::paths::Paths;
use super::timing::RoundTrip;
use super::unsynced::Unsynced;
use crate::{HostId, MICROSECOND, Nanos};

/// The span in which the round trip's least sample is taken.
const SAMPLING_QUANTA: u64 = 50;
/// The most of the link that a round trip counts for, in bytes.
const MOST_IN_FLIGHT: u64 = 48 << 20;

/// One sender cannot overflow the link, so a flow that has most of the credit may run this much
/// further ahead. That covers a late thread here.
const SURPLUS: Nanos = 600 * MICROSECOND;

/// This host's own flows count as filling the link from this share of it.
const OWN_PERCENT: u64 = 80;
/// With less than this outstanding, too many losses would have no later data to reveal them.
const LEAST_QUANTA: u64 = 2;
const LEAST_BURSTS: u64 = 4;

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
    /// From a grant to its data, less what the credit waited at the sender.
    pub round_trip: RoundTrip,
    pub unsynced: Unsynced,
    /// All the bytes that the link has brought.
    brought: u64,
    /// When the link will have carried all that was granted.
    idle_at: Nanos,
}

/// What follows from the configuration.
struct Sizes {
    quantum: u64,
    lead: u64,
    least: u64,
    growth: u64,
    spare: u64,
    nanos_per_byte: f64,
}

impl Sizes {
    fn new(config: &Config) -> Self {
        let (quantum, margins) = (config.quantum(), config.margins());
        let spare = (margins.window * quantum).min(config.receive_buffer_bytes);
        let datagram_time = config.time_of((config.datagram_bytes + config.framing_bytes).into());
        Self {
            quantum,
            lead: config.quanta(margins.grant_lead),
            least: (LEAST_QUANTA * quantum).max(LEAST_BURSTS * u64::from(config.burst_bytes)),
            growth: margins.growth_bytes,
            spare: spare.max(quantum),
            nanos_per_byte: (1.0 + margins.pace_slack) * datagram_time as f64
                / f64::from(config.payload_bytes()),
        }
    }
}

impl Window {
    pub fn new(config: &Config) -> Self {
        Self {
            sizes: Sizes::new(config),
            granted: 0,
            round_trip: RoundTrip::new(config.time_of(SAMPLING_QUANTA * config.quantum())),
            unsynced: Unsynced::new(config),
            brought: 0,
            idle_at: 0,
        }
    }

    pub fn resize(&mut self, config: &Config) {
        self.sizes = Sizes::new(config);
    }

    /// The bytes that the link carries in a round trip.
    fn in_flight(&self) -> u64 {
        self.bytes_in(self.round_trip.get()).min(MOST_IN_FLIGHT)
    }

    /// The window on a path that loses nothing. A long one gets only half of the spare credit on top
    /// of its needs: any more would stand in a queue.
    fn most(&self) -> u64 {
        let spare = self.sizes.spare;
        spare.max(self.in_flight() * 5 / 4 + spare / 2)
    }

    /// When a flow that holds `own` of the credit and needs `need` more may have its next grant,
    /// unless it has to wait for data.
    pub fn opens_at(&self, paths: &Paths, own: u64, need: u64) -> Option<Nanos> {
        let Sizes { quantum, lead, .. } = self.sizes;
        let surplus = own.saturating_sub(self.granted - own);
        let lead = self.time_of(lead) + self.time_of(surplus).min(SURPLUS);
        // The limit may have been cut when the simulator had made the quantum smaller.
        let limit = paths.downlink_limit().max(self.sizes.least);
        let has_room = self.granted + quantum.min(need) <= self.most().min(limit);
        has_room.then(|| self.idle_at.saturating_sub(lead))
    }

    /// The most in one grant to a sender whose limit is too low for whole quanta.
    pub fn narrow_grant(&self, config: &Config, limit: Option<u64>) -> Option<u64> {
        let is_narrow = |limit: &u64| *limit < self.sizes.least;
        let part = limit.filter(is_narrow)? / LEAST_BURSTS;
        let bytes = config.bytes_of(part as u32 / config.payload_bytes());
        Some(config.quantum().min(bytes.into()))
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self) -> bool {
        let spare = self.sizes.spare;
        self.granted < self.most() + spare
            && self.granted + self.unsynced.bytes < self.disk_room() + spare
    }

    fn disk_room(&self) -> u64 {
        self.unsynced.limit(self.most())
    }

    /// Counts bytes as unsynced. Returns whether credit may soon wait for them.
    pub fn store(&mut self, now: Nanos, bytes: u64) -> bool {
        self.unsynced.add(now, bytes, self.most())
    }

    pub fn is_disk_bound(&self) -> bool {
        self.granted + self.unsynced.bytes >= self.disk_room()
    }

    pub fn is_loss_bound(&self, paths: &Paths) -> bool {
        paths.lowest_limit() < self.most() / 2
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

    /// Raises the limits for bytes that came over the link.
    pub fn arrived(&mut self, now: Nanos, paths: &mut Paths, sender: HostId, bytes: u64) {
        self.brought += bytes;
        paths.arrived(now, sender, bytes, self.bounds());
    }

    /// What is known of bytes that did not come, and may yet do so within `timeout`.
    pub fn loss(&self, now: Nanos, issue: Issue, bytes: u64, timeout: Nanos) -> Loss {
        let full = self.bytes_in(now.saturating_sub(issue.at)) * OWN_PERCENT / 100;
        Loss {
            timeout,
            bytes,
            granted_at: issue.at,
            round_trip: self.round_trip.get(),
            used: issue.granted.max(self.granted),
            link_was_full: self.brought - issue.brought > full,
            took_long: self.in_flight() > 2 * self.sizes.least,
        }
    }

    pub fn bounds(&self) -> Bounds {
        Bounds {
            least: self.sizes.least,
            most: self.most(),
            growth: self.sizes.growth,
        }
    }

    fn bytes_in(&self, time: Nanos) -> u64 {
        (time as f64 / self.sizes.nanos_per_byte) as u64
    }

    fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * self.sizes.nanos_per_byte) as Nanos
    }
}
