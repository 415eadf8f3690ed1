//! Batches laid out as frames, to be written with one sync.
//!
//! A load stays in memory until some write of it has been synced. So a volume that fails or hangs
//! loses nothing that was on its way there.

use std::sync::Arc;
use std::time::Instant;

use tagflow_protocol::io::Piece;
use tagflow_protocol::{CoflowId, Ticket};

use crate::buffer::{Buffer, Pool};
use crate::frame::{self, HEADER_BYTES, Header};
use crate::index::SegmentId;
use crate::latch::Latch;
use crate::queue::batch::{Batch, Table};
use crate::queue::landing::Saved;
use crate::segment::Writer;
use crate::segment::lane::Standing;
use crate::segment::reused::Layout;
use crate::segment::table::Frame;

/// What a write is given.
pub enum Cargo {
    Fresh(Taken),
    /// Its last write has failed or is taking too long.
    Again(Arc<Load>),
}

/// Batches as they leave the backlog.
pub struct Taken {
    /// Each with the IDs of its coflows.
    pub batches: Vec<(Batch, Vec<(Ticket, CoflowId)>)>,
    /// Later discards cover its pieces by their numbers.
    pub era: u64,
    pub awaits: u64,
    pub begun: Begun,
}

/// A write of batches, as its volume's seat knows it.
#[derive(Clone, Copy)]
pub struct Begun {
    pub first_piece: u64,
    pub at: Instant,
    pub bytes: usize,
    pub standing: Standing,
    /// Small batches of its lane [wait](super::seat::Seat::starts_group) for it.
    pub starts_group: bool,
    /// The device has had all of its bytes.
    pub is_syncing: bool,
}

pub struct Load {
    pub first_piece: u64,
    /// How many records and discards are synced before its pieces are reported.
    pub awaits: u64,
    pub memory_bytes: usize,
    pub images: Vec<Image>,
    /// Taken by the first write to end.
    pub contents: Latch<Option<Contents>>,
}

pub struct Contents {
    /// One for each image.
    pub tables: Vec<Table>,
    /// With those that were discarded, which their owner still counts as unsynced.
    pub pieces: Vec<Piece>,
}

/// A frame in memory. Its header names its segment, and is put in by whoever writes it.
pub struct Image {
    pub buffer: Buffer,
    header: Header,
}

impl Load {
    pub fn new(taken: Taken) -> Self {
        let (mut images, mut tables, mut pieces) = (Vec::new(), Vec::new(), Vec::new());
        let (mut number, mut memory_bytes) = (taken.begun.first_piece, 0);
        for (mut batch, names) in taken.batches {
            memory_bytes += batch.bytes();
            let (table, data_bytes) = batch.finish(taken.era);
            let (mut buffer, count) = (batch.buffer, batch.pieces.len() as u64);
            pieces.append(&mut batch.pieces);
            if !table.entries.is_empty() {
                let place = &mut buffer[HEADER_BYTES + data_bytes..];
                let encoded = postcard::to_slice(&(&table.entries, names), place);
                let table_bytes = encoded.expect("a batch leaves room for its table").len();
                let header = frame::lay_out(&mut buffer, number, data_bytes, table_bytes);
                images.push(Image { buffer, header });
                tables.push(table);
            }
            number += count;
        }
        Self {
            first_piece: taken.begun.first_piece,
            awaits: taken.awaits,
            memory_bytes,
            images,
            contents: Latch::new(Some(Contents { tables, pieces })),
        }
    }

    /// What the ledger needs, once the `writer` has appended it. One with no frame needs no writer.
    pub fn saved(&self, contents: Contents, writer: Option<&Writer>) -> Saved {
        let (segment, end) = writer.map_or((0, 0), |it| (it.id, it.end));
        let mut end = end - self.frame_bytes() as u32;
        let frame = |(image, table): (&Image, Table)| {
            let start = end;
            end += image.bytes() as u32;
            Frame {
                segment,
                start,
                end,
                first_piece: image.header.sequence.get(),
                entries: table.entries,
                partials: table.partials,
            }
        };
        Saved {
            first_piece: self.first_piece,
            awaits: self.awaits,
            frames: self.images.iter().zip(contents.tables).map(frame).collect(),
            pieces: contents.pieces,
        }
    }

    pub fn frame_bytes(&self) -> usize {
        self.images.iter().map(Image::bytes).sum()
    }
}

impl Image {
    pub fn bytes(&self) -> usize {
        self.header.frame_bytes()
    }

    /// Another image of the same frame, for a later write. The first may still be under way.
    pub fn copy(&self, pool: &Pool) -> Self {
        let (mut buffer, body) = (pool.take(self.bytes(), false), HEADER_BYTES..self.bytes());
        // SAFETY: the range is within the buffer, and only the header is ever written to again.
        buffer[body.clone()].copy_from_slice(unsafe {
            let start = self.buffer.place().cast::<u8>().add(body.start);
            std::slice::from_raw_parts(start, body.len())
        });
        Self { buffer, ..*self }
    }

    /// The whole frame, as it is to lie in `segment`, with its [end](Layout::put_end).
    ///
    /// # Safety
    /// Only one thread may ever call this, and not while it has an earlier result.
    pub unsafe fn for_segment(&self, segment: SegmentId, layout: Layout) -> &[u8] {
        let header = self.header.for_stream(layout.stream(segment));
        let (place, mark_bytes) = (self.buffer.place(), layout.mark_bytes() as usize);
        assert!(self.bytes() + mark_bytes <= place.len());
        // SAFETY: both are within the buffer. Other threads touch that only through `copy`, which reads
        // what lies between them.
        unsafe {
            place.cast::<Header>().write(header);
            let end = place.cast::<u8>().add(self.bytes());
            layout.put_end(std::slice::from_raw_parts_mut(end, mark_bytes));
        }
        &self.buffer[..self.bytes() + mark_bytes]
    }
}
