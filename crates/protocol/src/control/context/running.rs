//! How long a host has run, over all its boots. Ages that lead to a deletion are differences of that:
//! unlike a wall clock it never runs fast, and unlike the uptime it does not start again.

use std::collections::BTreeMap;

use crate::control::disk::Key;
use crate::{MILLISECOND, Nanos};

pub struct Running {
    /// The latest time that the disk shows, and when this boot went on from there.
    before_ms: u64,
    booted_at: Nanos,
    /// During the boot, the time with which each record was stored.
    stamps: BTreeMap<Key, u64>,
}

impl Running {
    pub fn new(now: Nanos, stamps: BTreeMap<Key, u64>) -> Self {
        Self {
            before_ms: stamps.values().copied().max().unwrap_or(0),
            booted_at: now,
            stamps,
        }
    }

    pub fn ms(&self, now: Nanos) -> u64 {
        self.before_ms + (now - self.booted_at) / MILLISECOND
    }

    /// Since when the host has had a record that it booted with. An earlier format may not say.
    pub fn since_ms(&self, key: Key) -> u64 {
        self.stamps.get(&key).copied().unwrap_or(self.before_ms)
    }

    pub fn end_boot(&mut self) {
        self.stamps.clear();
    }
}
