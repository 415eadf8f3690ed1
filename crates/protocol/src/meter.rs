//! What one direction of a link carries besides flow data, and its worst 10 s. The daemon and the
//! simulator both report by it.

use std::collections::VecDeque;

use crate::{MILLISECOND, Nanos, SECOND};

/// Shares are those of the worst span of this length.
pub const SPAN: Nanos = 10 * SECOND;
/// Bytes count for up to this much longer than the span, so that no span is counted short.
const STEP: Nanos = 100 * MILLISECOND;

/// UDP payload bytes other than flow data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub control: u64,
    /// Control bytes, and the rest of the headers on data.
    pub overhead: u64,
}

impl Spent {
    pub fn add(&mut self, more: Self) {
        self.control += more.control;
        self.overhead += more.overhead;
    }
}

#[derive(Debug, Default)]
pub struct Meter {
    /// The span's steps that had traffic: the earlier ones, oldest first, the latest, and their sum.
    steps: VecDeque<(u64, Spent)>,
    latest: (u64, Spent),
    recent: Spent,
    worst: Spent,
    total: Spent,
}

impl Meter {
    pub fn add(&mut self, now: Nanos, spent: Spent) {
        let step = now / STEP;
        if step > self.latest.0 {
            let ended = std::mem::replace(&mut self.latest, (step, Spent::default()));
            self.steps.push_back(ended);
            while let Some((_, old)) = self.steps.pop_front_if(|old| old.0 + SPAN / STEP < step) {
                self.recent.control -= old.control;
                self.recent.overhead -= old.overhead;
            }
        }
        self.latest.1.add(spent);
        self.recent.add(spent);
        self.total.add(spent);
        self.worst.control = self.worst.control.max(self.recent.control);
        self.worst.overhead = self.worst.overhead.max(self.recent.overhead);
    }

    pub fn total(&self) -> Spent {
        self.total
    }

    /// The worst shares of the link for control and overhead. A run shorter than the span is
    /// judged on its own length.
    pub fn shares(&self, run: Nanos, link_bytes_per_s: u64) -> (f64, f64) {
        let capacity = run.clamp(1, SPAN) as f64 / SECOND as f64 * link_bytes_per_s as f64;
        let share = |bytes: u64| bytes as f64 / capacity;
        (share(self.worst.control), share(self.worst.overhead))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meter(control_by_ms: &[(u64, u64)]) -> Meter {
        let mut meter = Meter::default();
        for &(ms, control) in control_by_ms {
            let overhead = 2 * control;
            meter.add(ms * MILLISECOND, Spent { control, overhead });
        }
        meter
    }

    #[test]
    fn the_share_is_that_of_the_worst_ten_seconds() {
        let meter = meter(&[
            (0, 100),
            (15_000, 300),
            (24_000, 200),
            (26_000, 100),
            (900_000, 400),
        ]);
        assert_eq!(meter.total().control, 1_100);
        assert_eq!(meter.shares(SPAN, 1_000).0, 0.05);
    }

    #[test]
    fn the_worst_span_need_not_start_at_a_multiple_of_its_length() {
        let meter = meter(&[
            (1_000, 1),
            (8_000, 30),
            (17_000, 20),
            (18_100, 10),
            (40_000, 5),
        ]);
        assert_eq!(meter.shares(50 * SECOND, 100), (0.05, 0.1));
    }

    #[test]
    fn no_span_is_counted_short() {
        assert_eq!(
            meter(&[(8_099, 30), (18_098, 20)]).shares(SPAN, 100).0,
            0.05
        );
    }
}
