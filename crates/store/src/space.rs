//! Which parts of the segments are in use, and which can go back to the file system.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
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
    /// Segments that have lost bytes or been closed since the last look.
    changed: BTreeSet<SegmentId>,
    /// Segments that are still needed, and may have holes to punch.
    thinned: BTreeSet<SegmentId>,
    /// The bytes that have fallen out of use since holes were last punched.
    pub vacated_bytes: u64,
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

    /// Closes the segment if it is indexed up to `end`, and has nothing in use or is about to be
    /// punched, which would hold up its writes.
    pub fn retire(&mut self, id: SegmentId, end: u32, punching: bool) -> bool {
        let Some(segment) = self.segments.get(&id).filter(|segment| segment.end == end) else {
            return false;
        };
        let retired = segment.live.is_empty() || (punching && self.thinned.contains(&id));
        if retired {
            self.close(id);
        }
        retired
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
            self.vacated_bytes += u64::from(extent.length);
        }
    }

    pub fn forget(&mut self, id: SegmentId) {
        let held = self.segments.remove(&id).unwrap_or_default().held;
        self.held_bytes -= held.iter().map(|range| range.len() as u64).sum::<u64>();
        self.changed.remove(&id);
        self.thinned.remove(&id);
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn may_have_holes(&self) -> bool {
        !self.thinned.is_empty()
    }

    /// Lists the segments that have fallen out of use, and with `punch` the unused parts of the
    /// others. It counts them all as free.
    pub fn take_reclaims(&mut self, punch: bool) -> Vec<Reclaim> {
        let mut reclaims = Vec::new();
        for id in take(&mut self.changed) {
            if self
                .segments
                .get(&id)
                .is_some_and(|s| s.live.is_empty() && !s.open)
            {
                self.forget(id);
                reclaims.push(Reclaim::Remove(id));
            } else {
                self.thinned.insert(id);
            }
        }
        if punch {
            reclaims.extend(
                take(&mut self.thinned)
                    .into_iter()
                    .filter_map(|id| self.punch(id)),
            );
        }
        if self.thinned.is_empty() {
            self.vacated_bytes = 0;
        }
        reclaims
    }

    fn punch(&mut self, id: SegmentId) -> Option<Reclaim> {
        let segment = self.segments.get_mut(&id)?;
        let holes = segment.holes();
        for hole in &holes {
            segment.held.remove(hole.clone());
            self.held_bytes -= hole.len() as u64;
        }
        (!holes.is_empty()).then_some(Reclaim::Punch(id, holes))
    }
}
