//! Whether the downlink has lost much lately. It is only reported, and steers nothing.

use super::types::Counters;

/// "Lately" is the last one or two spans of this many quanta, received or lost.
const SPAN_QUANTA: u64 = 64;
/// Busy cores alone make a few percent of credit lapse, so much is one byte in this many.
const MUCH: u64 = 10;

#[derive(Clone, Copy, Default)]
struct Reading {
    granted: u64,
    lost: u64,
}

impl Reading {
    fn of(counters: &Counters) -> Self {
        Self {
            granted: counters.bytes_received + counters.bytes_lost,
            lost: counters.bytes_lost,
        }
    }
}

/// The counters at the starts of the last span and of this one.
#[derive(Default)]
pub(super) struct RecentLoss {
    last: Reading,
    this: Reading,
}

impl RecentLoss {
    pub fn advance(&mut self, counters: &Counters, quantum: u64) {
        let now = Reading::of(counters);
        if now.granted - self.this.granted >= SPAN_QUANTA * quantum {
            self.last = std::mem::replace(&mut self.this, now);
        }
    }

    pub fn is_much(&self, counters: &Counters) -> bool {
        let now = Reading::of(counters);
        MUCH * (now.lost - self.last.lost) > now.granted - self.last.granted
    }
}
