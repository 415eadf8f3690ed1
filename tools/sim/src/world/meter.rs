//! Control bytes and overhead on one host's link, as a real run would send them.

use std::collections::VecDeque;

use tagflow_protocol::{Nanos, SECOND};

/// Shares are those of the worst span of this many seconds.
const SPAN_SECONDS: u64 = 10;

/// UDP payload bytes other than flow data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub control: u64,
    /// Control bytes, and the rest of the headers on data.
    pub overhead: u64,
}

/// One direction of one link.
#[derive(Debug, Default)]
pub struct Meter {
    /// Whole seconds with traffic, oldest first.
    earlier: VecDeque<(u64, Spent)>,
    second: u64,
    current: Spent,
    worst: Spent,
}

impl Meter {
    pub fn add(&mut self, now: Nanos, spent: Spent) {
        if now / SECOND > self.second {
            self.worst = self.worst();
            let ended = (self.second, std::mem::take(&mut self.current));
            self.earlier.push_back(ended);
            self.second = now / SECOND;
            self.earlier
                .retain(|old| old.0 + SPAN_SECONDS > self.second);
        }
        self.current.control += spent.control;
        self.current.overhead += spent.overhead;
    }

    /// The worst shares of the link for control and overhead. A run shorter than the span is
    /// judged on its own length.
    pub fn shares(&self, run: Nanos, link_bytes_per_s: u64) -> (f64, f64) {
        let seconds = run.clamp(1, SPAN_SECONDS * SECOND) as f64 / SECOND as f64;
        let capacity = seconds * link_bytes_per_s as f64;
        let worst = self.worst();
        (
            worst.control as f64 / capacity,
            worst.overhead as f64 / capacity,
        )
    }

    fn worst(&self) -> Spent {
        let span = || self.earlier.iter().map(|old| old.1).chain([self.current]);
        Spent {
            control: self
                .worst
                .control
                .max(span().map(|spent| spent.control).sum()),
            overhead: self
                .worst
                .overhead
                .max(span().map(|spent| spent.overhead).sum()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_span_need_not_start_at_a_multiple_of_its_length() {
        let mut meter = Meter::default();
        for (second, control) in [(1, 1), (8, 30), (17, 20), (18, 10), (40, 5)] {
            let overhead = 2 * control;
            meter.add(second * SECOND, Spent { control, overhead });
        }
        assert_eq!(meter.shares(50 * SECOND, 100), (0.05, 0.1));
    }
}
