//! Round-trip estimates, and pacing of the uplink.

use super::config::Config;

use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// A thread that was late may make up this much of the time that its link lost. The queue that this
/// builds is no longer than the one that drained meanwhile, and rides out the next delay.
const CATCH_UP: Nanos = 500 * MICROSECOND;

/// When to count work as begun that was ready at `ready`, and is done `now`.
pub(super) fn catch_up(ready: Nanos, now: Nanos) -> Nanos {
    ready.clamp(now.saturating_sub(CATCH_UP), now)
}

/// How long to wait for an answer, from smoothed samples as in RFC 6298.
pub(super) struct Timeout {
    mean: Nanos,
    deviation: Nanos,
    least: Nanos,
    /// A floor that holds only while overload lasts. The estimate is too slow to follow its end.
    pub strained: Nanos,
}

impl Timeout {
    pub fn new(config: &Config) -> Self {
        // A thread may also be descheduled.
        let queued = (config.margins().timeout * config.quantum())
            .max(32 * u64::from(config.datagram_bytes));
        let least = config.time_of(queued).max(10 * MILLISECOND);
        Self {
            mean: 0,
            deviation: 0,
            least,
            strained: 0,
        }
    }

    pub fn sample(&mut self, took: Nanos) {
        self.deviation = (3 * self.deviation + self.mean.abs_diff(took)) / 4;
        self.mean = (7 * self.mean + took) / 8;
    }

    /// An answer came after it was given up on, so it gave no sample.
    pub fn back_off(&mut self) {
        self.sample(2 * self.get());
    }

    pub fn get(&self) -> Nanos {
        // On a steady path the deviation falls to nothing, and any jitter would be a timeout.
        let margin = (4 * self.deviation).max(self.mean / 2);
        (self.mean + margin)
            .min(SECOND)
            .max(self.least)
            .max(self.strained)
    }
}

/// The path's round trip: the least sample of a recent span. Queues of a host's own making come and
/// go within that, while those of other traffic stand. A mean would feed on itself, since more credit
/// makes longer queues.
pub(super) struct RoundTrip {
    span: Nanos,
    current: Nanos,
    /// The least sample since `current` was chosen, and when it takes over.
    next: (Nanos, Nanos),
}

impl RoundTrip {
    pub fn new(span: Nanos) -> Self {
        Self {
            span,
            current: 0,
            next: (Nanos::MAX, 0),
        }
    }

    pub fn sample(&mut self, now: Nanos, took: Nanos) {
        let least = self.next.0.min(took);
        (self.current, self.next.0) = (self.current.min(least), least);
        if now >= self.next.1 {
            self.current = least;
            self.next = (took, now + self.span.max(least / 2));
        }
    }

    pub fn get(&self) -> Nanos {
        self.current
    }
}

/// Keeps the queue before the uplink short, so that a change of order takes effect at once.
pub(super) struct Pacer {
    /// When the link will have carried everything handed to it.
    idle_at: Nanos,
    lead: Nanos,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let burst = config.time_of(config.burst_bytes.into());
        let (least, most) = config.margins().send_lead;
        let lead = burst.clamp(least, most);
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
