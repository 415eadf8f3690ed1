//! Pieces gathered in memory, to be written as one frame.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;
use tagflow_protocol::Ticket;
use tagflow_protocol::io::Piece;

use crate::buffer::{BUFFER_BYTES, Buffer};
use crate::catalog::Entry;
use crate::crc;
use crate::digest::Partial;
use crate::fill::{Body, Gap, Sum};
use crate::frame::HEADER_BYTES;
use crate::index::STRIDE;

/// Room for the count that leads an encoded table.
const TABLE_LEAD_BYTES: usize = 8;

pub struct Batch {
    /// Each [`Gap`] holds a read lock, so whoever has the write lock finds every byte in place.
    pub body: Arc<RwLock<Body>>,
    pub data_bytes: usize,
    pub pieces: Vec<Piece>,
    /// The coflows that they belong to.
    pub tickets: FxHashSet<Ticket>,
    /// How many batches were begun before it.
    pub serial: u64,
    /// It has bytes of a light coflow.
    pub light: bool,
    /// `None` until its place among the frames is fixed.
    pub first_piece: Option<u64>,
    /// How many records and discards were queued before the last piece. They are synced before
    /// any piece here is reported saved.
    pub changes_before: u64,
    /// When to write the batch even if it is not full.
    pub due: Instant,
    /// The last piece may still grow. A discard ends that, since it applies to whole pieces.
    pub joinable: bool,
}

impl Batch {
    pub fn new(buffer: Buffer, serial: u64, due: Instant) -> Self {
        Self {
            body: Arc::new(RwLock::new(Body {
                buffer,
                sums: Mutex::default(),
            })),
            data_bytes: 0,
            pieces: Vec::new(),
            tickets: FxHashSet::default(),
            serial,
            light: false,
            first_piece: None,
            changes_before: 0,
            due,
            joinable: false,
        }
    }

    /// Numbers its pieces from `next` on, unless they have numbers. Returns the first.
    pub fn number(&mut self, next: &mut u64) -> u64 {
        let count = self.pieces.len() as u64;
        *self
            .first_piece
            .get_or_insert_with(|| std::mem::replace(next, *next + count))
    }

    pub fn is_full(&self) -> bool {
        self.room() == 0
    }

    /// The memory in use, with the table at its largest.
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.data_bytes + TABLE_LEAD_BYTES + self.pieces.len() * Entry::BYTES
    }

    /// Flow bytes that another piece could bring.
    fn room(&self) -> usize {
        BUFFER_BYTES.saturating_sub(self.bytes() + Entry::BYTES)
    }

    /// Makes room for as much of `length` as fits in one extent, as the flow's bytes from
    /// `piece.offset`.
    pub fn push(&mut self, piece: Piece, length: usize) -> Gap {
        let to_stride = (STRIDE - piece.offset % STRIDE) as usize;
        let count = length.min(self.room()).min(to_stride);
        let start = HEADER_BYTES + self.data_bytes;
        // SAFETY: `data_bytes` only grows, so no range is given out twice.
        let gap = unsafe { Gap::new(self.body.read_arc(), start..start + count, &piece) };
        self.data_bytes += count;
        let piece = Piece {
            length: count as u32,
            ..piece
        };
        match self.pieces.last_mut() {
            Some(last) if self.joinable && continues(last, &piece) => last.length += piece.length,
            _ => self.pieces.push(piece),
        }
        self.tickets.insert(piece.key.ticket);
        self.joinable = true;
        gap
    }

    /// The frame's table, with the checksum of each piece.
    pub fn entries(&self, sums: &mut [Sum]) -> Vec<Entry> {
        sums.sort_unstable_by_key(|sum| sum.place.start);
        let (mut sums, mut end) = (sums.iter().peekable(), HEADER_BYTES as u32);
        let entry = |piece: &Piece| {
            let Piece {
                key,
                meta,
                offset,
                length,
                ..
            } = *piece;
            end += length;
            let parts = std::iter::from_fn(|| sums.next_if(|sum| sum.place.end <= end));
            let join = |crc, sum: &Sum| crc::join(crc, sum.crc32c, sum.place.len() as u32);
            Entry {
                key,
                meta,
                offset,
                length,
                checksum: parts.fold(0, join),
            }
        };
        self.pieces.iter().map(entry).collect()
    }

    /// What each piece gives towards its flow's digest. [`Batch::entries`] must have sorted `sums`.
    pub fn partials(&self, sums: Vec<Sum>) -> Vec<Partial> {
        let (mut sums, mut end) = (sums.into_iter().peekable(), HEADER_BYTES as u32);
        let partial = |piece: &Piece| {
            end += piece.length;
            let mut partial = Partial::default();
            while let Some(sum) = sums.next_if(|sum| sum.place.end <= end) {
                partial.merge(sum.partial);
            }
            partial
        };
        self.pieces.iter().map(partial).collect()
    }
}

fn continues(last: &Piece, next: &Piece) -> bool {
    (last.handle, last.key, last.meta) == (next.handle, next.key, next.meta)
        && last.offset + u64::from(last.length) == next.offset
        && !next.offset.is_multiple_of(STRIDE)
}
