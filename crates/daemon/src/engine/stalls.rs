//! How long the transport is held, and how long its links stand still.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos};

use crate::clock;

const LINKS: [&str; 2] = ["uplink", "downlink"];
/// Credit covers about this long.
const LONG: Nanos = 2 * MILLISECOND;

/// A time for which some part of the host stood still.
pub struct Stall {
    part: &'static str,
    span: Range<Nanos>,
}

impl Stall {
    /// `None` if it was too short to matter.
    pub fn of(part: &'static str, span: Range<Nanos>) -> Option<Self> {
        (span.end > span.start + LONG).then_some(Self { part, span })
    }

    /// Logs it by the wall clock, to be compared with other programs' traces. Hold no latch.
    pub fn log(self) {
        let Self { part, span } = self;
        let began = SystemTime::now() - Duration::from_nanos(clock::now() - span.start);
        let began_us = began.duration_since(UNIX_EPOCH).unwrap_or_default();
        let (began_us, took_us) = (began_us.as_micros(), (span.end - span.start) / MICROSECOND);
        tracing::debug!(%part, %began_us, took_us, "stalled");
    }
}

/// Counts of durations, by their lengths.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spans {
    /// The last is of those beyond every bound.
    pub counts: [u64; Self::BOUNDS_MICROS.len() + 1],
    pub sum: Nanos,
}

impl Spans {
    /// Credit covers about 2 ms, so the classes are finest there.
    pub const BOUNDS_MICROS: [u64; 11] = [
        250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 8_000, 16_000, 64_000, 256_000,
    ];

    fn add(&mut self, span: Nanos) {
        let beyond = |&&bound: &&u64| span > bound * MICROSECOND;
        self.counts[Self::BOUNDS_MICROS.iter().take_while(beyond).count()] += 1;
        self.sum += span;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stalls {
    /// Of the transport's latch.
    pub holds: Spans,
    /// Between flow bytes on the uplink, and on the downlink, while it had more to move.
    pub gaps: [Spans; 2],
    /// Of bursts whose workers had lost their cores. These bytes may have left twice.
    pub bytes_taken_over: u64,
    /// What each link had moved, and since when, unless it has had no work meanwhile.
    moved: [(u64, Option<Nanos>); 2],
}

impl Stalls {
    /// Notes a hold of the latch, and the transport's `link_states` at its end. Returns the long
    /// stalls that it ends.
    pub fn note(&mut self, hold: Range<Nanos>, links: [(u64, u64); 2]) -> Vec<Stall> {
        let mut long = Vec::from_iter(Stall::of("latch", hold.clone()));
        self.holds.add(hold.end.saturating_sub(hold.start));
        for (link, (bytes, left)) in links.into_iter().enumerate() {
            let (before, since) = &mut self.moved[link];
            if std::mem::replace(before, bytes) != bytes
                && let Some(since) = since.replace(hold.start)
            {
                self.gaps[link].add(hold.start.saturating_sub(since));
                long.extend(Stall::of(LINKS[link], since..hold.start));
            }
            since.take_if(|_| left == 0);
        }
        long
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_counts_only_if_its_link_had_work_all_through_it() {
        let mut stalls = Stalls::default();
        let uplink = [(0, 1, 1), (1, 1, 1), (3, 2, 1), (4, 2, 0), (90, 3, 1)];
        for (ms, bytes, left) in uplink {
            let at = ms * MILLISECOND;
            stalls.note(at..at + 10, [(bytes, left), (0, 1)]);
        }
        assert_eq!(stalls.gaps.map(|gaps| gaps.sum), [3 * MILLISECOND, 0]);
        assert_eq!((stalls.gaps[0].counts[5], stalls.holds.counts[0]), (1, 5));
    }
}
