//! Checksums flow bytes and copies them into the log's buffers, from several threads at once.

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use smallvec::SmallVec;
use tagflow_protocol::io::Piece;

use crate::digest::{self, Partial};
use crate::queue::backlog::WantsBuffer;
use crate::queue::batch::Gap;
use crate::queue::era::Era;

use crate::frame;
use crate::queue::placement::Placement;
use crate::storage::{Storage, crew};

/// Pieces whose order among the discards is fixed. Dropping this copies their bytes to the log.
pub struct Fill<'a> {
    pub(crate) storage: Arc<Storage>,
    pub(crate) era: Arc<Era>,
    pub(crate) pieces: SmallVec<[(Piece, &'a [u8]); 1]>,
}

/// Some or all of a piece, and its place in the log.
type Placed<'a> = (Gap, Piece, &'a [u8]);

impl<'a> Fill<'a> {
    pub(crate) fn new(
        storage: Arc<Storage>,
        pieces: impl Iterator<Item = (Piece, &'a [u8])>,
    ) -> Self {
        let pieces: SmallVec<_> = pieces.collect();
        let era = storage.era.lock().clone();
        let this = Self {
            storage,
            era,
            pieces,
        };
        assert!(
            this.pieces
                .iter()
                .all(|(piece, bytes)| piece.length as usize == bytes.len())
        );
        this
    }

    /// Makes room for all the pieces, end to end unless a new buffer is needed.
    fn take_gaps(&self) -> SmallVec<[Placed<'a>; 2]> {
        let (storage, mut spare, mut placed) = (
            &self.storage,
            None,
            SmallVec::with_capacity(self.pieces.len() + 1),
        );
        let (now, mut queue) = (Instant::now(), storage.queue.lock());
        for &(mut piece, mut bytes) in &self.pieces {
            let lane = queue.sizes.lane_of(&piece);
            loop {
                let home = Placement::new(&queue.seats, now).home_of(piece.key);
                let shape = queue.shape(home, storage.options.batch_bytes);
                let gap = match (queue.backlog).place(
                    now,
                    (piece, &self.era),
                    (home, lane, shape),
                    &mut spare,
                ) {
                    Ok(gap) => gap,
                    Err(WantsBuffer { huge }) => {
                        drop(queue);
                        spare = Some(storage.pool.take_promptly(huge));
                        queue = storage.queue.lock();
                        continue;
                    }
                };
                let (first, later) = bytes.split_at(gap.bytes());
                placed.push((gap, piece, first));
                if later.is_empty() {
                    break;
                }
                piece.offset += first.len() as u64;
                (piece.length, bytes) = (later.len() as u32, later);
            }
        }
        // A buffer that was not needed after all goes back with no lock held.
        drop(queue);
        placed
    }
}

/// The CRC of a piece's bytes, and the digest of their whole blocks.
pub(crate) fn sums_of(piece: &Piece, bytes: &[u8]) -> (u32, Partial) {
    let (length, offset) = (piece.meta.length, piece.offset);
    let blocks = digest::whole_blocks(length, offset, bytes.len());
    let partial = Partial::of(length, offset + blocks.start as u64, &bytes[blocks]);
    (frame::checksum(bytes), partial)
}

/// Copies bytes to their gap, and gives that back with their sums.
fn fill((gap, piece, bytes): Placed) -> (Gap, u32, Partial) {
    let (crc32c, partial) = sums_of(&piece, bytes);
    // SAFETY: a gap's place is its holder's alone, and its batch stays until the gap is back.
    copy_past_cache(unsafe { &mut *gap.place }, bytes);
    (gap, crc32c, partial)
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        if self.pieces.is_empty() {
            return;
        }
        let (storage, meters) = (&self.storage, &self.storage.meters);
        let counts = self.pieces.iter().map(|it| u64::from(it.0.length.max(1)));
        meters.appended.fetch_add(counts.sum(), Relaxed);
        let placed = self.take_gaps();
        let memory_bytes = placed.iter().map(|it| it.0.memory_bytes);
        meters.buffered_bytes.fetch_add(memory_bytes.sum(), Relaxed);
        let filled: SmallVec<[_; 2]> = placed.into_iter().map(fill).collect();

        let (now, mut queue, mut news) = (Instant::now(), storage.queue.lock(), false);
        for (gap, crc32c, partial) in filled {
            let batch = queue.backlog.filling(gap.serial);
            batch.filled(gap, crc32c, partial);
            // The bytes in the middle of a batch change nothing of what is due.
            news |= !batch.is_filling() && (batch.due <= now || !replace(&mut batch.timed, true));
        }
        if news || queue.roll.has_unanswered_call() {
            crew::help(storage, queue);
        }
    }
}

/// An ordinary copy first fetches each line that it overwrites, from whichever core last wrote
/// the buffer to disk. That runs at about the rate of a fast link.
#[cfg(target_arch = "x86_64")]
fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    #[repr(align(64))]
    struct Line {
        _bytes: [u8; 64],
    }

    // SAFETY: any bytes are a valid `Line`.
    let (head, lines, tail) = unsafe { to.align_to_mut::<Line>() };
    let (from_head, from) = from.split_at(head.len());
    let (from, from_tail) = from.split_at(size_of_val(lines));
    head.copy_from_slice(from_head);
    tail.copy_from_slice(from_tail);
    // SAFETY: SSE2 is part of x86-64, each access is to 16 borrowed bytes, the targets are aligned,
    // and the fence comes before anything else can touch them.
    unsafe {
        let (to, from) = (
            lines.as_mut_ptr().cast::<__m128i>(),
            from.as_ptr().cast::<__m128i>(),
        );
        for at in 0..size_of_val(lines) / size_of::<__m128i>() {
            _mm_stream_si128(to.add(at), _mm_loadu_si128(from.add(at)));
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    to.copy_from_slice(from);
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_copy_is_exact_at_every_alignment() {
        let from: Vec<u8> = (1..=250).collect();
        for (start, length) in (0..70).flat_map(|start| (0..250).map(move |n| (start, n))) {
            let (mut to, mut expected) = ([0; 330], [0; 330]);
            super::copy_past_cache(&mut to[start..][..length], &from[..length]);
            expected[start..][..length].copy_from_slice(&from[..length]);
            assert_eq!(to, expected);
        }
    }
}
