//! Has the threads that move bulk offer their cores to others after each load.
//!
//! The kernel often wakes a thread on a busy core, and leaves it there until the next tick, up to 4 ms later.
//! A real-time thread would not even make way then. But a program that never sleeps keeps a core that it is
//! offered, so ordinary threads stop offering where they meet such. See `journal/receiving.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos};

use super::clock;

/// Threads that take turns give a core back sooner than this.
const KEPT: Nanos = 2_500 * MICROSECOND;
/// It takes so many offers that end well to make up for one core that was kept.
const OFFERS_PER_KEPT: u32 = 12;
const MOST_GRUDGE: u32 = 5 * OFFERS_PER_KEPT;
const PAUSE: Nanos = 400 * MILLISECOND;

#[derive(Default)]
pub struct Courtesy {
    grudge: AtomicU32,
    paused_until: AtomicU64,
}

impl Courtesy {
    /// Call it with no work in hand.
    pub fn offer_core(&self, realtime: bool) {
        let began = clock::now();
        if realtime || !self.is_paused(began) {
            std::thread::yield_now();
            self.note(began, clock::now() - began);
        }
    }

    /// Whether other programs have lately kept the cores.
    pub fn is_paused(&self, now: Nanos) -> bool {
        now < self.paused_until.load(Relaxed)
    }

    /// Threads that race here may lose a count, which does no harm.
    fn note(&self, began: Nanos, took: Nanos) {
        let before = self.grudge.load(Relaxed);
        let grudge = match took < KEPT {
            true => before.saturating_sub(1),
            false => MOST_GRUDGE.min(before + OFFERS_PER_KEPT),
        };
        if grudge != before {
            self.grudge.store(grudge, Relaxed);
        }
        if grudge == MOST_GRUDGE {
            self.paused_until.store(began + PAUSE, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of 10 s for which it offers a core each 0.1 ms, if one in so many is kept.
    fn percent_offered(offers_per_kept: u64) -> u64 {
        let (courtesy, mut offers) = (Courtesy::default(), 0);
        for now in (0..100_000).map(|step| step * 100 * MICROSECOND) {
            if !courtesy.is_paused(now) {
                offers += 1;
                courtesy.note(now, KEPT * u64::from(offers % offers_per_kept == 0));
            }
        }
        offers / 1_000
    }

    #[test]
    fn offers_stop_only_where_cores_are_often_kept() {
        assert_eq!([1, 4, 20].map(percent_offered), [0, 0, 100]);
    }
}
