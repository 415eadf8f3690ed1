//! How much credit a receiver may have outstanding: what its link, its socket and its disk can take.

use super::Config;
use super::config::k;
use crate::{MILLISECOND, Nanos};

pub(super) struct Window {
    quantum: u64,
    /// The window on a clear path.
    most: u64,
    size: u64,
    granted: u64,
    /// Bytes received and not yet synced, and the most that may be.
    unsynced: u64,
    disk_buffer: u64,
    /// Paced credit: when the link will have carried all that was granted.
    idle_at: Nanos,
    nanos_per_byte: f64,
}

impl Window {
    pub fn new(config: &Config) -> Self {
        let quantum = config.quantum();
        let most = (k!("W", 8.0) as u64 * quantum
            + config
                .bytes_in(6 * MILLISECOND)
                .min(k!("W2", 8.0) as u64 * quantum))
        .min(config.receive_buffer_bytes)
        .max(quantum);
        // Enough to ride out a slow sync. More would only queue, first in first out, at the disk.
        let disk_buffer = config
            .bytes_in(50 * MILLISECOND)
            .min(64 << 20)
            .max(2 * most);
        Self {
            quantum,
            most,
            size: most,
            granted: 0,
            unsynced: 0,
            idle_at: 0,
            nanos_per_byte: k!("SLOW", 1.005)
                * 1e9
                * f64::from(config.datagram_bytes + config.framing_bytes)
                / f64::from(config.payload_bytes())
                / config.link_bytes_per_s as f64,
            disk_buffer,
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

    pub fn paced_until(&self) -> Option<Nanos> {
        let lead = (k!("PACE", 4.0)
            * (self.quantum as f64 * self.nanos_per_byte).max(k!("PLEAD", 125.0) * 1e3))
            as Nanos;
        (lead > 0 && self.granted + self.quantum <= self.size && !self.is_disk_bound())
            .then(|| self.idle_at.saturating_sub(lead))
    }

    pub fn has_room(&self, now: Nanos) -> bool {
        self.paced_until().is_none_or(|at| at <= now)
            && self.granted + self.quantum <= self.size
            && !self.is_disk_bound()
    }

    /// Turns have a little room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self) -> bool {
        self.granted < 2 * self.most && self.granted + self.unsynced < self.disk_buffer + self.most
    }

    pub fn is_disk_bound(&self) -> bool {
        self.granted + self.unsynced >= self.disk_buffer
    }

    pub fn take(&mut self, now: Nanos, bytes: u64) {
        self.idle_at = self.idle_at.max(now) + (bytes as f64 * self.nanos_per_byte) as Nanos;
        self.granted += bytes;
    }

    pub fn release(&mut self, bytes: u64) {
        self.granted -= bytes;
    }

    pub fn refund(&mut self, bytes: u64) {
        self.idle_at = self
            .idle_at
            .saturating_sub((bytes as f64 * self.nanos_per_byte) as Nanos);
        self.granted -= bytes;
    }

    /// Grows the window by a quantum for each window's worth that arrives.
    pub fn arrived(&mut self, bytes: u64) {
        self.unsynced += bytes;
        self.size = (self.size + bytes * self.quantum / self.size).min(self.most);
    }

    /// Shrinks it in proportion to loss: a lossy cable costs little, an overloaded core a lot.
    pub fn lost(&mut self, bytes: u64) {
        let cut = (k!("CUT", 2.0) as u64 * bytes).min(self.size / 2);
        self.size = (self.size - cut).max(self.quantum);
    }

    pub fn saved(&mut self, bytes: u64) {
        self.unsynced = self.unsynced.saturating_sub(bytes);
    }
}
