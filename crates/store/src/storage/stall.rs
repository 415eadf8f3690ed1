//! Gives up on reads that do not end, and keeps later ones from waiting in the same place.
//!
//! One block may hang while the rest of its disk works, so each read is judged by itself.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::index::{SegmentId, VolumeId};
use crate::latch::Latch;

/// Each keeps a thread. With so many on a disk, none of it is read until one ends.
const MOST_STUCK: usize = 64;

/// With so many on a disk that answers no other read either, the next waits this long after the last.
const SEVERAL_STUCK: usize = 4;
const REST: Duration = Duration::from_secs(2);

/// What a read is waiting for.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Spot {
    pub volume: VolumeId,
    pub segment: SegmentId,
    /// Empty while the file is being opened.
    pub blocks: Range<usize>,
}

pub type Progress = Arc<Latch<Spot>>;

/// The reads that were given up on, and when, until they end.
#[derive(Default)]
pub struct Stuck(Latch<Vec<(Weak<Latch<Spot>>, Instant)>>);

impl Stuck {
    pub fn add(&self, read: &Progress) {
        self.0.lock().push((Arc::downgrade(read), Instant::now()));
    }

    pub fn has_any_on(&self, volume: VolumeId) -> bool {
        let is_own = |read: Progress| read.lock().volume == volume;
        (self.0.lock().iter()).any(|(read, _)| read.upgrade().is_some_and(is_own))
    }

    pub fn forget(&self, volume: VolumeId) {
        let is_other = |read: Progress| read.lock().volume != volume;
        (self.0.lock()).retain(|(read, _)| read.upgrade().is_some_and(is_other));
    }

    /// Whether a read of `spot` would only join them, on a disk that `is_silent` or not.
    pub fn bars(&self, spot: &Spot, is_silent: impl FnOnce() -> bool) -> bool {
        let mut reads = self.0.lock();
        reads.retain(|(read, _)| read.strong_count() > 0);
        let all =
            (reads.iter()).filter_map(|(read, at)| Some((read.upgrade()?.lock().clone(), *at)));
        let own = Vec::from_iter(all.filter(|(it, _)| it.volume == spot.volume));
        drop(reads);
        let is_within = |(it, _): &(Spot, _)| {
            it.segment == spot.segment
                && spot.blocks.start <= it.blocks.start
                && it.blocks.end <= spot.blocks.end
        };
        let rests = own.len() >= SEVERAL_STUCK && own.iter().any(|(_, at)| at.elapsed() < REST);
        own.len() >= MOST_STUCK || own.iter().any(is_within) || (rests && is_silent())
    }
}

#[cfg(test)]
#[test]
fn stuck_reads_bar_their_own_blocks_and_others_only_if_many_or_on_a_silent_disk() {
    let spot = |block: usize| Spot {
        blocks: block..block + 1,
        ..Spot::default()
    };
    let (stuck, mut reads) = (Stuck::default(), Vec::new());
    for count in 1..=MOST_STUCK {
        reads.push(Progress::new(Latch::new(spot(count))));
        stuck.add(&reads[count - 1]);
        assert!(stuck.bars(&spot(1), || false));
        assert_eq!(stuck.bars(&spot(0), || false), count == 64);
        assert_eq!(stuck.bars(&spot(0), || true), count >= 4);
    }
    reads.clear();
    assert!(!stuck.bars(&spot(1), || true));
}
