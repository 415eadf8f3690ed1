//! Whether this host has gone slow, by its own account.
//!
//! Only the host sees all of its traffic. So it can tell a slow link or disk from a busy one, and can
//! say so to a coflow that has one small flow there. `journal/reroutes.md` has the constants' reasons.

use crate::transport::{Gait, Level};
use crate::{MILLISECOND, Nanos, SECOND};

/// A span is *slow* if the host's rate was put below this part of its link's, and it moved at least
/// half of that and no more than this part.
const SLOW_BELOW: u64 = 4;
const SPAN: Nanos = 150 * MILLISECOND;
/// It lags once slow spans add up to this, and until they are forgotten. Estimates flicker, so other
/// spans take off only a part of their time. One that moves more clears all.
const LAGS_AFTER: Nanos = 600 * MILLISECOND;
const FADES: u64 = 3;
/// Hosts that were held back together must not seem far apart because one's estimate rose first. So a host
/// that keeps up claims no more than held it back, for twice as long as another may go on lagging.
const MODEST_FOR: Nanos = 2 * FADES * LAGS_AFTER;

/// Follows one direction.
#[derive(Default)]
pub(super) struct Stride {
    /// When this span began, all the bytes that had been moved by then, and the least rate since.
    began: Nanos,
    moved: u64,
    least: Option<u64>,
    slow_for: Nanos,
    lag: Option<Level>,
    /// The least rate of its recent slow spans, and until when that counts.
    low: Option<(u64, Nanos)>,
}

impl Stride {
    /// The host can move `rate` of its `link`'s bytes a second, and has `moved` so many in all.
    pub fn gait(&mut self, now: Nanos, rate: Option<u64>, link: u64, moved: u64) -> Gait {
        let Some(rate) = rate else {
            return Gait::Unknown;
        };
        let least = *self.least.insert(self.least.unwrap_or(rate).min(rate));
        let span = now.saturating_sub(self.began);
        if span >= SPAN {
            let pace = ((moved - self.moved) as f64 * SECOND as f64 / span as f64) as u64;
            (self.began, self.moved, self.least) = (now, moved, None);
            // An estimate outlasts its cause until traffic renews it, so a trickle shows nothing.
            let is_slow = least < link / SLOW_BELOW && pace >= least / 2;
            // Nobody asked during a long span, so only its end is known.
            self.slow_for = match is_slow {
                _ if pace >= link / SLOW_BELOW => 0,
                true => (self.slow_for + span.min(2 * SPAN)).min(LAGS_AFTER),
                false => self.slow_for.saturating_sub(span / FADES),
            };
            self.low
                .take_if(|low| low.1 <= now || pace >= link / SLOW_BELOW);
            if is_slow && pace < link / SLOW_BELOW {
                let rate = self.low.map_or(least, |low| low.0.min(least));
                self.low = Some((rate, now + MODEST_FOR));
            }
            if self.slow_for == 0 {
                self.lag = None;
            } else if self.slow_for == LAGS_AFTER {
                self.lag = Some(Level::of(pace.max(least)));
            }
        }
        let rate = self.low.map_or(rate, |low| low.0.min(rate));
        self.lag.map_or(Gait::Keeps(Level::of(rate)), Gait::Lags)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each 100 ms: what the host can move and what it does, in percent of its link.
    fn gait(steps: &[(usize, u64, u64)]) -> Gait {
        let (mut stride, mut now, mut moved) = (Stride::default(), 0, 0);
        let steps = steps.iter().flat_map(|&step| vec![step; step.0]);
        let gaits = steps.map(|(_, can, does)| {
            (now, moved) = (now + 100 * MILLISECOND, moved + does * 100);
            stride.gait(now, Some(can * 1_000), 100_000, moved)
        });
        gaits.last().unwrap()
    }

    fn lags(steps: &[(usize, u64, u64)]) -> bool {
        matches!(gait(steps), Gait::Lags(_))
    }

    #[test]
    fn a_host_that_was_held_back_too_is_no_measure_for_one_that_still_lags() {
        let keeps = |percent: u64| Gait::Keeps(Level::of(percent * 1_000));
        assert!(lags(&[(20, 10, 9), (16, 10, 1)]));
        assert_eq!(gait(&[(4, 10, 9), (30, 80, 1)]), keeps(10));
        assert_eq!(gait(&[(4, 10, 9), (50, 80, 1)]), keeps(80));
        assert_eq!(gait(&[(4, 10, 9), (4, 80, 60)]), keeps(80));
    }

    #[test]
    fn a_host_lags_only_while_a_low_rate_holds_it_back() {
        assert!(lags(&[(20, 100, 90), (8, 10, 9)]));
        assert!(
            lags(&[(2, 10, 9), (2, 80, 9)].repeat(6)),
            "an estimate that flickers"
        );
        assert!(!lags(&[(20, 100, 90), (4, 10, 9)]), "a hiccup");
        assert!(!lags(&[(4, 10, 9), (2, 80, 80)].repeat(6)[..11]), "several");
        assert!(!lags(&[(20, 100, 5)]), "an idle host");
        assert!(!lags(&[(20, 40, 40)]), "a modest disk");
        assert!(!lags(&[(20, 10, 9), (20, 10, 1)]), "a stale estimate");
        assert!(!lags(&[(20, 10, 9), (2, 80, 60)]), "a recovery");
    }
}
