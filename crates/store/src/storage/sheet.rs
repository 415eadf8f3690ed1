//! Lets the memory that a thread has received into become a frame, which that thread writes.
//!
//! Where a write is only a copy, that spares a copy, and the write finds the bytes in the core's cache. A
//! device needs longer writes, and may hang, so it gets its bytes through a [`Fill`]. See `journal/receiving.md`.

use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tagflow_protocol::io::Piece;

use crate::buffer::{BUFFER_BYTES, Buffer, Pool};
use crate::catalog::space::OVERHEAD_SHARE;
use crate::disk::BLOCK;
use crate::frame::HEADER_BYTES;
use crate::index::STEP_ITEMS;
use crate::queue::batch::{Batch, Shape};
use crate::queue::era::Era;
use crate::segment::lane::Lane;
use crate::segment::table::Entry;
use crate::storage::fill::{Fill, sums_of};
use crate::storage::{Storage, crew};

/// With less, a frame's own costs would pass what it saves. The end of a flow is written at once in any case.
const LEAST_BYTES: usize = 128 << 10;
const LEAST_ENDING_BYTES: usize = 16 << 10;
/// These leave room for the frame's table, even if each piece is cut in two places.
const MOST_BYTES: usize = BUFFER_BYTES / 4 * 3;
const MOST_PIECES: usize = STEP_ITEMS / 3;

/// Memory for flow bytes, with arbitrary contents.
pub struct Sheet(Option<Buffer>);

impl Default for Sheet {
    fn default() -> Self {
        Self(Some(Pool::default().take(BUFFER_BYTES, false)))
    }
}

impl Deref for Sheet {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0.as_ref().expect("only `save` takes it")[HEADER_BYTES..]
    }
}

impl DerefMut for Sheet {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0.as_mut().expect("only `save` takes it")[HEADER_BYTES..]
    }
}

/// A [`Fill`] that no longer borrows its sheet: each piece, and where its bytes start.
#[must_use = "its pieces are lost unless it is saved"]
pub struct Written {
    storage: Arc<Storage>,
    era: Arc<Era>,
    pieces: Vec<(Piece, usize)>,
}

impl Sheet {
    /// The fill's bytes must lie on this sheet, in order.
    pub fn locate(&self, mut fill: Fill) -> Written {
        let (mut pieces, mut end) = (Vec::with_capacity(fill.pieces.len()), 0);
        for (piece, bytes) in take(&mut fill.pieces) {
            let start = bytes.as_ptr().addr().wrapping_sub(self.as_ptr().addr());
            assert!((end..=self.len()).contains(&start));
            pieces.push((piece, start));
            end = start + bytes.len();
        }
        Written {
            storage: fill.storage.clone(),
            era: fill.era.clone(),
            pieces,
        }
    }

    /// The same as dropping the fill, but it may take as long as a write to memory. It overwrites the sheet.
    pub fn save(&mut self, written: Written) {
        let Written {
            storage,
            era,
            pieces,
        } = written;
        if !make_a_frame(&pieces) || !storage.queue.lock().is_one_quick_memory() {
            let bytes_of = |(piece, at): (Piece, _)| (piece, &self[at..at + piece.length as usize]);
            let pieces = pieces.into_iter().map(bytes_of).collect();
            return drop(Fill {
                storage,
                era,
                pieces,
            });
        }
        let buffer = self.0.take().expect("it is put back below");
        let (place, batch) = (buffer.place(), lay_out(buffer, &era, &pieces));
        let counts = pieces.iter().map(|it| u64::from(it.0.length.max(1)));
        storage.meters.appended.fetch_add(counts.sum(), Relaxed);
        (storage.meters.buffered_bytes).fetch_add(batch.bytes(), Relaxed);
        let mut queue = storage.queue.lock();
        let lanes = Vec::from_iter(batch.pieces.iter().map(|it| queue.sizes.lane_of(it)));
        queue.backlog.add_whole(Instant::now(), batch, &lanes);
        crew::write_one(&storage, queue);
        self.0 = Some(storage.pool.take_again(place));
    }
}

/// Whether the pieces fit a frame, and are worth one of their own.
fn make_a_frame(pieces: &[(Piece, usize)]) -> bool {
    let bytes: usize = pieces.iter().map(|it| it.0.length as usize).sum();
    let ends_flow = (pieces.iter()).any(|(it, _)| it.range().end == it.meta.length);
    // Room is promised on the strength of this share.
    let table_bytes = (pieces.len() + 2) * Entry::BYTES;
    let overhead = (HEADER_BYTES + bytes + table_bytes).next_multiple_of(BLOCK) - bytes;
    let least = match ends_flow {
        true => LEAST_ENDING_BYTES,
        false => LEAST_BYTES.max(overhead * OVERHEAD_SHARE as usize),
    };
    (least..=MOST_BYTES).contains(&bytes) && pieces.len() <= MOST_PIECES
}

/// Makes a batch of the pieces in `buffer`, and closes any gaps between them.
fn lay_out(buffer: Buffer, era: &Arc<Era>, pieces: &[(Piece, usize)]) -> Batch {
    let shape = Shape {
        least_bytes: 0,
        most_bytes: BUFFER_BYTES,
    };
    let mut batch = Batch::new(buffer, 0, (0, Lane::Bulk, shape), era, Instant::now());
    for &(mut piece, start) in pieces {
        let mut from = HEADER_BYTES + start;
        loop {
            let to = HEADER_BYTES + batch.data_bytes;
            let gap = batch.push(piece, era);
            let count = gap.bytes();
            if from != to {
                batch.buffer.copy_within(from..from + count, to);
            }
            let (crc32c, partial) = sums_of(&piece, &batch.buffer[to..to + count]);
            batch.filled(gap, crc32c, partial);
            from += count;
            (piece.offset, piece.length) =
                (piece.offset + count as u64, piece.length - count as u32);
            if piece.length == 0 {
                break;
            }
        }
    }
    batch.close();
    batch
}
