//! What a disk may hold that the journal has not heard of.
//!
//! The journal's copies lag behind the frames, and recovery makes up for that by reading the ends
//! of the segments. A start that lacks a disk cannot. So it notes where such frames may be, and
//! those segments are left alone until a start has read them (`journal/several-disks.md`).

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tagflow_protocol::FlowKey;

use crate::index::{SegmentId, Target};

/// A disk that is dead for good leaves its notes behind. Past this many, the oldest go.
const MOST_NOTES: usize = 4_096;

/// Where a segment's unheard frames begin, and the least number that their pieces can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub start: u32,
    pub first_piece: u64,
}

#[derive(Default)]
pub struct Unheard {
    pub tails: RangeMap<SegmentId, Tail>,
    /// The discarded copies of live coflows' flows, whose pieces below a number must not return.
    /// Those of a released coflow may: the owner asks what became of flows that it does not know.
    pub barred: BTreeMap<FlowKey, u64>,
}

impl Unheard {
    pub fn tail(&self, id: SegmentId) -> Option<Tail> {
        self.tails.get(&id).copied()
    }

    /// An earlier note of a segment stands.
    pub fn note(&mut self, segments: Range<SegmentId>, tail: Tail) {
        for new in Vec::from_iter(self.tails.gaps(&segments)) {
            self.tails.insert(new, tail);
        }
        while self.tails.len() > MOST_NOTES
            && let Some((oldest, _)) = self.tails.first_range_value()
        {
            self.tails.remove(oldest.clone());
        }
    }

    /// The segment's file has been read.
    pub fn hear(&mut self, id: SegmentId) {
        self.tails.remove(id..id.saturating_add(1));
    }

    /// Whether unheard frames may fill the gaps between the pieces in this segment.
    pub fn may_complete(&self, id: SegmentId) -> bool {
        (self.tails.last_range_value()).is_some_and(|(last, _)| id < last.end)
    }

    pub fn discard(&mut self, target: Target, before: u64) {
        match target {
            _ if self.tails.is_empty() => {}
            Target::Flow(key) => drop(self.barred.insert(key, before)),
            Target::Coflow(_) => {
                (self.barred.extract_if(target.keys(), |_, _| true)).for_each(drop)
            }
        }
    }

    pub fn bars(&self, key: FlowKey, piece: u64) -> bool {
        self.barred.get(&key).is_some_and(|before| piece < *before)
    }
}
