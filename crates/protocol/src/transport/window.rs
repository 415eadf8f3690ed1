//! How much credit a receiver may have outstanding: what its link, its socket and its disk can take.

use super::Config;
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// Covers the round trip and a short wait at the senders.
const BASE_QUANTA: u64 = 8;
/// Covers late timers and threads too, as far as a switch port's queue of about 30 quanta allows.
const JITTER: Nanos = 6 * MILLISECOND;
const MOST_QUANTA: u64 = 20;

/// Enough unsynced bytes to ride out a slow sync. More would only queue, unranked, at the disk.
const DISK_BUFFER: Nanos = 50 * MILLISECOND;
const MOST_DISK_BUFFER_BYTES: u64 = 32 << 20;

/// How far grants may run ahead of the link.
const LEAD_QUANTA: u64 = 4;
const LEAST_LEAD: Nanos = 500 * MICROSECOND;
/// Grants are paced a little below the link's rate, so that a queue that has formed drains.
const PACE_SLACK: f64 = 1.005;

/// The window shrinks by this many bytes for each one lost. In proportion to loss, a lossy cable
/// costs little and an overloaded core a lot.
const CUT_PER_BYTE: u64 = 2;

pub(super) struct Window {
    quantum: u64,
    /// The window on a clear path.
    most: u64,
    size: u64,
    granted: u64,
    /// Bytes received and not yet synced, and the most that may be.
    unsynced: u64,
    disk_buffer: u64,
    /// When the link will have carried all that was granted.
    idle_at: Nanos,
    lead: Nanos,
    nanos_per_byte: f64,
}

impl Window {
    pub fn new(config: &Config) -> Self {
        let quantum = config.quantum();
        let most = (BASE_QUANTA * quantum + config.bytes_in(JITTER))
            .min(MOST_QUANTA * quantum)
            .min(config.receive_buffer_bytes)
            .max(quantum);
        let datagram_time =
            config.time_of((config.datagram_bytes + config.framing_bytes).into()) as f64;
        Self {
            quantum,
            most,
            size: most,
            granted: 0,
            unsynced: 0,
            disk_buffer: config
                .bytes_in(DISK_BUFFER)
                .min(MOST_DISK_BUFFER_BYTES)
                .max(2 * most),
            idle_at: 0,
            lead: config.time_of(LEAD_QUANTA * quantum).max(LEAST_LEAD),
            nanos_per_byte: PACE_SLACK * datagram_time / f64::from(config.payload_bytes()),
        }
    }

    pub fn resize(&mut self, config: &Config) {
        *self = Self {
            granted: self.granted,
            unsynced: self.unsynced,
            idle_at: self.idle_at,
            ..Self::new(config)
        };
    }

    /// When the next grant may go, unless it has to wait for data or for the disk.
    pub fn opens_at(&self) -> Option<Nanos> {
        let has_room = self.granted + self.quantum <= self.size && !self.is_disk_bound();
        has_room.then(|| self.idle_at.saturating_sub(self.lead))
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self) -> bool {
        self.granted < 2 * self.most && self.granted + self.unsynced < self.disk_buffer + self.most
    }

    pub fn is_disk_bound(&self) -> bool {
        self.granted + self.unsynced >= self.disk_buffer
    }

    pub fn take(&mut self, now: Nanos, bytes: u64) {
        self.idle_at = self.idle_at.max(now) + self.time_of(bytes);
        self.granted += bytes;
    }

    /// Frees credit whose data has come, or is given up on.
    pub fn release(&mut self, bytes: u64) {
        self.granted -= bytes;
    }

    /// Frees credit that was handed back, and so took none of the link's time.
    pub fn refund(&mut self, bytes: u64) {
        self.idle_at = self.idle_at.saturating_sub(self.time_of(bytes));
        self.release(bytes);
    }

    /// Grows the window by a quantum for each window's worth that arrives.
    pub fn arrived(&mut self, bytes: u64) {
        self.unsynced += bytes;
        self.size = (self.size + bytes * self.quantum / self.size).min(self.most);
    }

    pub fn lost(&mut self, bytes: u64) {
        let cut = (CUT_PER_BYTE * bytes).min(self.size / 2);
        self.size = (self.size - cut).max(self.quantum);
    }

    pub fn saved(&mut self, bytes: u64) {
        self.unsynced = self.unsynced.saturating_sub(bytes);
    }

    fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * self.nanos_per_byte) as Nanos
    }
}
