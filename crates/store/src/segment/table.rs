//! A frame's table of pieces, and the frame's place in its segment.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagflow_protocol::{FlowKey, FlowMeta};

use crate::digest::Partial;
use crate::frame::HEADER_BYTES;
use crate::index::{Extent, SegmentId};

/// A piece in a frame's table. The pieces' bytes lie end to end, in the table's order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub key: FlowKey,
    pub meta: FlowMeta,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

impl Entry {
    /// The most that one takes when encoded.
    pub const BYTES: usize = 80;
}

/// A frame of flow data, and where it is.
#[derive(Debug, Serialize, Deserialize)]
pub struct Frame {
    pub segment: SegmentId,
    pub start: u32,
    pub end: u32,
    /// Pieces are numbered in the order in which their writes begin, across all segments.
    pub first_piece: u64,
    pub entries: Vec<Entry>,
    /// One for each entry, in the boot that wrote them.
    #[serde(skip)]
    pub partials: Vec<Partial>,
}

impl Frame {
    /// Each entry, with its piece's number and place.
    pub fn pieces(&self) -> impl Iterator<Item = (u64, &Entry, Extent)> + Clone {
        let mut position = self.start + HEADER_BYTES as u32;
        (self.first_piece..)
            .zip(&self.entries)
            .map(move |(number, entry)| {
                let extent = Extent {
                    offset: entry.offset,
                    segment: self.segment,
                    position,
                    length: entry.length,
                    checksum: entry.checksum,
                };
                position += entry.length;
                (number, entry, extent)
            })
    }

    pub fn place(&self) -> Place {
        Place {
            segment: self.segment,
            range: self.start..self.end,
            data_bytes: self.entries.iter().map(|e| e.length as usize).sum(),
        }
    }
}

/// Where a frame lies.
pub struct Place {
    pub segment: SegmentId,
    pub range: Range<u32>,
    pub data_bytes: usize,
}
