//! The bytes that a receiver has taken and not yet synced, and how long its disk keeps it waiting.

use crate::{Nanos, SECOND};

/// A slow sync is remembered for about this much of the disk's busy time.
const MEMORY: Nanos = 2 * SECOND;

#[derive(Default)]
pub(super) struct Unsynced {
    pub bytes: u64,
    /// The longest of the recent waits for the disk's next answer. Unlike the time that a byte
    /// takes, it does not grow with the backlog, so a limit that follows it cannot feed on itself.
    pub longest_pause: Nanos,
    waiting_since: Nanos,
}

impl Unsynced {
    pub fn add(&mut self, now: Nanos, bytes: u64) {
        if self.bytes == 0 {
            self.waiting_since = now;
        }
        self.bytes += bytes;
    }

    pub fn synced(&mut self, now: Nanos, bytes: u64) {
        if bytes == 0 {
            return;
        }
        self.bytes = self.bytes.saturating_sub(bytes);
        let pause = now.saturating_sub(self.waiting_since).min(MEMORY);
        let faded = self.longest_pause - self.longest_pause * pause / MEMORY;
        (self.longest_pause, self.waiting_since) = (faded.max(pause), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    #[test]
    fn a_slow_sync_counts_for_a_while_and_neither_a_backlog_nor_a_rest_does() {
        let mut unsynced = Unsynced::default();
        unsynced.add(60 * SECOND, 1 << 30);
        let mut now = 60 * SECOND;
        let mut sync_every = |ms, times| {
            for _ in 0..times {
                now += ms * MILLISECOND;
                unsynced.synced(now, 1000);
            }
            unsynced.longest_pause / MILLISECOND
        };
        assert_eq!(sync_every(1, 100), 1);
        assert_eq!(sync_every(40, 1), 40);
        assert!(sync_every(1, 500) > 25);
        assert_eq!(sync_every(1, 10_000), 1);
    }
}
