//! Which parts of the segments are in use, and which can go back to the file system.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use crate::disk::BLOCK;
use crate::index::{Extent, SegmentId};

/// Smaller holes, such as those between frames, would cost more in fragments than they free.
const LEAST_HOLE: u32 = 16 << 10;

/// Space to give back, once the journal says that it is unused.
#[derive(Debug)]
pub enum Reclaim {
    Remove(SegmentId),
    Punch(SegmentId, Vec<Range<u32>>),
}

#[derive(Default)]
struct Segment {
    /// The end of the last indexed frame.
    end: u32,
    /// More frames may follow, so the file must stay even if all of it is unused.
    open: bool,
    /// The bytes that the index points at.
    live: RangeSet<u32>,
    /// The bytes that take disk space.
    held: RangeSet<u32>,
}

impl Segment {
    fn holes(&self) -> Vec<Range<u32>> {
        let block = BLOCK as u32;
        self.held
            .iter()
            .flat_map(|held| self.live.gaps(held))
            .map(|gap| gap.start.next_multiple_of(block)..gap.end - gap.end % block)
            .filter(|hole| hole.end >= hole.start + LEAST_HOLE)
            .collect()
    }
}

#[derive(Default)]
pub struct Space {
    segments: BTreeMap<SegmentId, Segment>,
    /// Segments that may have something to reclaim.
    changed: BTreeSet<SegmentId>,
    pub held_bytes: u64,
}

impl Space {
    pub fn segment_count(&self) -> u64 {
        self.segments.len() as u64
    }

    /// Each segment, with the end of its last indexed frame.
    pub fn ends(&self) -> impl Iterator<Item = (SegmentId, u32)> {
        self.segments.iter().map(|(id, segment)| (*id, segment.end))
    }

    pub fn end(&self, id: SegmentId) -> u32 {
        self.segments.get(&id).map_or(0, |segment| segment.end)
    }

    /// Notes that a segment's frames are indexed up to `end`.
    pub fn extend(&mut self, id: SegmentId, end: u32) {
        let segment = self.segments.entry(id).or_default();
        segment.open = true;
        if end > segment.end {
            segment.held.insert(segment.end..end);
            self.held_bytes += u64::from(end - segment.end);
            segment.end = end;
        }
    }

    pub fn close(&mut self, id: SegmentId) {
        self.segments.entry(id).or_default().open = false;
        self.changed.insert(id);
    }

    /// Closes the segment if it is indexed up to `end` and nothing in it is in use.
    pub fn close_if_unused(&mut self, id: SegmentId, end: u32) -> bool {
        let unused = self
            .segments
            .get(&id)
            .is_some_and(|s| s.end == end && s.live.is_empty());
        if unused {
            self.close(id);
        }
        unused
    }

    pub fn occupy(&mut self, extent: &Extent) {
        self.segments
            .entry(extent.segment)
            .or_default()
            .live
            .insert(extent.place());
    }

    pub fn vacate(&mut self, extent: &Extent) {
        if let Some(segment) = self.segments.get_mut(&extent.segment) {
            segment.live.remove(extent.place());
            self.changed.insert(extent.segment);
        }
    }

    pub fn forget(&mut self, id: SegmentId) {
        let held = self.segments.remove(&id).unwrap_or_default().held;
        self.held_bytes -= held.iter().map(|range| range.len() as u64).sum::<u64>();
        self.changed.remove(&id);
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Lists what has fallen out of use since the last call, and counts it as free.
    pub fn take_reclaims(&mut self) -> Vec<Reclaim> {
        let mut reclaims = Vec::new();
        for id in std::mem::take(&mut self.changed) {
            let Some(segment) = self.segments.get_mut(&id) else {
                continue;
            };
            if segment.live.is_empty() && !segment.open {
                self.forget(id);
                reclaims.push(Reclaim::Remove(id));
                continue;
            }
            let holes = segment.holes();
            for hole in &holes {
                segment.held.remove(hole.clone());
                self.held_bytes -= hole.len() as u64;
            }
            if !holes.is_empty() {
                reclaims.push(Reclaim::Punch(id, holes));
            }
        }
        reclaims
    }
}
