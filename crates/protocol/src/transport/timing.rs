//! Pacing of the uplink, and what either link allows for late threads.

use super::config::{Config, LATE};
use crate::Nanos;

/// When to count work as begun that was ready at `ready`, and is done `now`.
pub(super) fn catch_up(ready: Nanos, now: Nanos) -> Nanos {
    ready.clamp(now.saturating_sub(LATE), now)
}

/// Keeps the queue before the uplink short, so that a change of order takes effect at once.
pub(super) struct Pacer {
    /// When the link will have carried everything handed to it.
    idle_at: Nanos,
    lead: Nanos,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let lead = config.lead();
        Self { idle_at: 0, lead }
    }

    pub fn charge(&mut self, now: Nanos, time: Nanos) {
        self.idle_at = self.idle_at.max(now) + time;
    }

    /// Keeps it shut for `time`.
    pub fn hold(&mut self, now: Nanos, time: Nanos) {
        self.idle_at = self.idle_at.max(now + self.lead + time);
    }

    pub fn is_open(&self, now: Nanos) -> bool {
        self.idle_at <= now + self.lead
    }

    /// A little after the pacer opens, so that a fast link wakes once for several bursts.
    pub fn deadline(&self) -> Nanos {
        self.idle_at.saturating_sub(self.lead * 2 / 3)
    }
}
