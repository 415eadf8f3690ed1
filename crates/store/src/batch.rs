//! Pieces gathered in memory, to be written as one frame.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{ArcRwLockReadGuard, RawRwLock, RwLock};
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
    /// Shared by those who are still copying into the buffer.
    pub filling: Arc<RwLock<()>>,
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
            filling: Arc::default(),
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

    /// Reserves as much of `bytes` as fits in one extent, as the flow's bytes from `piece.offset`.
    /// Returns how many that was.
    pub fn push<'a>(&mut self, piece: Piece, bytes: &'a [u8], copies: &mut Vec<Copy<'a>>) -> usize {
        let to_stride = (STRIDE - piece.offset % STRIDE) as usize;
        let count = bytes.len().min(self.room()).min(to_stride);
        copies.push(Copy {
            from: &bytes[..count],
            to: self.buffer.pointer(HEADER_BYTES + self.data_bytes),
            _filling: self.filling.read_arc(),
        });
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
        drop(self.filling.write());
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

impl Drop for Batch {
    fn drop(&mut self) {
        drop(self.filling.write());
    }
}

/// Bytes that have a place in a batch. Dropping it copies them there, under no shared lock.
pub struct Copy<'a> {
    from: &'a [u8],
    to: *mut u8,
    _filling: ArcRwLockReadGuard<RawRwLock, ()>,
}

impl Drop for Copy<'_> {
    fn drop(&mut self) {
        // SAFETY: the place is this copy's alone, and the batch is neither read nor freed until
        // `_filling` is released.
        unsafe { copy_past_cache(self.from, self.to) }
    }
}

unsafe fn copy_past_cache(from: &[u8], to: *mut u8) {
    static PAST: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var("TF_NT").map_or(true, |v| v == "1"));
    let mut done = 0;
    #[cfg(target_arch = "x86_64")]
    if from.len() >= 4096 && *PAST {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
        done = to.align_offset(64);
        unsafe {
            to.copy_from_nonoverlapping(from.as_ptr(), done);
            while done + 64 <= from.len() {
                for at in [done, done + 16, done + 32, done + 48] {
                    _mm_stream_si128(
                        to.add(at).cast(),
                        _mm_loadu_si128(from.as_ptr().add(at).cast()),
                    );
                }
                done += 64;
            }
            _mm_sfence();
        }
    }
    unsafe {
        to.add(done)
            .copy_from_nonoverlapping(from.as_ptr().add(done), from.len() - done)
    }
}

fn continues(last: &Piece, next: &Piece) -> bool {
    (last.handle, last.key, last.meta) == (next.handle, next.key, next.meta)
        && last.offset + u64::from(last.length) == next.offset
        && !next.offset.is_multiple_of(STRIDE)
}
