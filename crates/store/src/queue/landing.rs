//! Writes that have ended, on their way to the ledger.
//!
//! A write leaves its landing here and gives its writer back at once, so the next write waits for no ledger. Landings
//! are taken in order, and entered within one hold of the ledger. So **whoever holds the ledger knows all that a
//! segment has, unless a landing of it is listed here.** Until then it may be written to, but not closed.

use std::collections::VecDeque;

use tagflow_protocol::io::Piece;

use crate::index::{STEP_ITEMS, SegmentId, VolumeId};
use crate::segment::Writer;
use crate::segment::table::Frame;

pub struct Landing {
    pub volume: VolumeId,
    pub segment: Option<Reach>,
    /// Unless the write failed, or another of the same load ended first.
    pub saved: Option<Saved>,
    /// What its volume counts as being written, until the ledger has it.
    pub writing_bytes: u64,
}

/// How far a segment's frames are synced.
pub struct Reach {
    pub id: SegmentId,
    pub end: u32,
    pub is_last: bool,
}

impl Reach {
    pub fn of(writer: &Writer, is_last: bool) -> Self {
        let Writer { id, end, .. } = *writer;
        Self { id, end, is_last }
    }
}

/// A load that is synced.
pub struct Saved {
    pub first_piece: u64,
    /// How many records and discards the catalog must have first, and the journal before the pieces are reported.
    pub awaits: u64,
    pub frames: Vec<Frame>,
    pub pieces: Vec<Piece>,
}

#[derive(Default)]
pub struct Landings {
    waiting: VecDeque<Landing>,
    /// How many threads will look at them again. While any will, no other waits for the ledger.
    pub indexers: usize,
}

impl Landings {
    pub fn push(&mut self, landing: Landing) {
        self.waiting.push_back(landing);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn want_indexer(&self) -> bool {
        !self.is_empty() && self.indexers == 0
    }

    pub fn has_any_of(&self, id: SegmentId) -> bool {
        let mut segments = self.waiting.iter().flat_map(|it| &it.segment);
        segments.any(|it| it.id == id)
    }

    /// A step's worth of the first, as far as a catalog with so many changes `applied` can take them.
    pub fn take(&mut self, applied: u64) -> Vec<Landing> {
        let mut pieces = 0;
        let is_next = |landing: &&Landing| {
            let (saved, has_room) = (landing.saved.as_ref(), pieces < STEP_ITEMS);
            pieces += saved.map_or(0, |it| it.pieces.len());
            has_room && saved.is_none_or(|it| it.awaits <= applied)
        };
        let count = self.waiting.iter().take_while(is_next).count();
        self.waiting.drain(..count).collect()
    }
}
