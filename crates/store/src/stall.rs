//! Gives up on reads that do not end, and keeps later ones from waiting in the same place.
//!
//! One block may hang while the rest of its disk works, so each read is judged by itself.

use std::ops::Range;
use std::sync::{Arc, Weak};

use crate::index::SegmentId;
use crate::latch::Latch;
use crate::volume::VolumeId;

/// Each keeps a thread. With so many on a disk, none of it is read until one ends.
const MOST_STUCK: usize = 64;

/// What a read is waiting for.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Spot {
    pub volume: VolumeId,
    pub segment: SegmentId,
    /// Empty while the file is being opened.
    pub blocks: Range<usize>,
}

pub type Progress = Arc<Latch<Spot>>;

/// The reads that were given up on, until they end.
#[derive(Default)]
pub struct Stuck(Latch<Vec<Weak<Latch<Spot>>>>);

impl Stuck {
    pub fn add(&self, read: &Progress) {
        self.0.lock().push(Arc::downgrade(read));
    }

    pub fn forget(&self, volume: VolumeId) {
        let is_other = |read: Progress| read.lock().volume != volume;
        (self.0.lock()).retain(|read| read.upgrade().is_some_and(is_other));
    }

    /// Whether a read of `spot` would only join them.
    pub fn bars(&self, spot: &Spot) -> bool {
        let mut reads = self.0.lock();
        reads.retain(|read| read.strong_count() > 0);
        let spots = reads
            .iter()
            .filter_map(|read| Some(read.upgrade()?.lock().clone()));
        let spots = Vec::from_iter(spots.filter(|it| it.volume == spot.volume));
        let is_within =
            |it: &Spot| spot.blocks.start <= it.blocks.start && it.blocks.end <= spot.blocks.end;
        spots.len() >= MOST_STUCK
            || spots
                .iter()
                .any(|it| it.segment == spot.segment && is_within(it))
    }
}
