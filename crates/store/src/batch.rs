//! Pieces gathered in memory, to be written as one frame.

use std::time::Instant;

use tagflow_protocol::io::Piece;

use crate::buffer::{BUFFER_BYTES, Buffer};
use crate::catalog::Entry;
use crate::frame::{self, HEADER_BYTES};
use crate::index::STRIDE;

/// Room for the count that leads an encoded table.
const TABLE_LEAD_BYTES: usize = 8;

pub struct Batch {
    pub buffer: Buffer,
    pub data_bytes: usize,
    pub pieces: Vec<Piece>,
    pub first_piece: u64,
    /// How many records and discards were queued before the last piece. They are synced before
    /// any piece here is reported saved.
    pub changes_before: u64,
    /// When to write the batch even if it is not full.
    pub due: Instant,
    /// The last piece may still grow. A discard ends that, since it applies to whole pieces.
    pub joinable: bool,
}

impl Batch {
    pub fn new(buffer: Buffer, first_piece: u64, due: Instant) -> Self {
        let pieces = Vec::new();
        Self {
            buffer,
            data_bytes: 0,
            pieces,
            first_piece,
            changes_before: 0,
            due,
            joinable: false,
        }
    }

    pub fn next_piece(&self) -> u64 {
        self.first_piece + self.pieces.len() as u64
    }

    /// The memory in use, with the table at its largest.
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.data_bytes + TABLE_LEAD_BYTES + self.pieces.len() * Entry::BYTES
    }

    /// Flow bytes that another piece could bring.
    pub fn room(&self) -> usize {
        BUFFER_BYTES.saturating_sub(self.bytes() + Entry::BYTES)
    }

    /// Copies as much of `bytes` as fits in one extent, as the flow's bytes from `piece.offset`.
    /// Returns how many that was.
    pub fn push(&mut self, piece: Piece, bytes: &[u8]) -> usize {
        let to_stride = (STRIDE - piece.offset % STRIDE) as usize;
        let count = bytes.len().min(self.room()).min(to_stride);
        self.buffer[HEADER_BYTES + self.data_bytes..][..count].copy_from_slice(&bytes[..count]);
        self.data_bytes += count;
        let piece = Piece {
            length: count as u32,
            ..piece
        };
        match self.pieces.last_mut() {
            Some(last) if self.joinable && continues(last, &piece) => last.length += piece.length,
            _ => self.pieces.push(piece),
        }
        self.joinable = true;
        count
    }

    /// The frame's table, with the checksum of each piece.
    pub fn entries(&self) -> Vec<Entry> {
        let mut data = &self.buffer[HEADER_BYTES..];
        let entry = |&Piece {
                         key,
                         meta,
                         offset,
                         length,
                         ..
                     }| {
            let (bytes, rest) = data.split_at(length as usize);
            data = rest;
            Entry {
                key,
                meta,
                offset,
                length,
                checksum: frame::checksum(bytes),
            }
        };
        self.pieces.iter().map(entry).collect()
    }
}

fn continues(last: &Piece, next: &Piece) -> bool {
    (last.handle, last.key, last.meta) == (next.handle, next.key, next.meta)
        && last.offset + u64::from(last.length) == next.offset
        && !next.offset.is_multiple_of(STRIDE)
}
