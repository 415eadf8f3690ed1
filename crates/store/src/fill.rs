//! Checksums flow bytes and copies them into the log's buffers, from several threads at once.

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tagflow_protocol::io::Piece;

use crate::backlog::WantsBuffer;
use crate::batch::Gap;
use crate::digest::{self, Partial};
use crate::era::Era;
use crate::lane::Lane;
use crate::placement::Placement;
use crate::storage::Storage;
use crate::{crew, frame};

/// A piece whose order among the discards is fixed. Dropping this copies its bytes to the log.
pub struct Fill<'a> {
    storage: Arc<Storage>,
    era: Arc<Era>,
    piece: Piece,
    /// Once the piece has been counted.
    lane: Option<Lane>,
    bytes: &'a [u8],
}

impl<'a> Fill<'a> {
    pub(crate) fn new(storage: Arc<Storage>, piece: Piece, bytes: &'a [u8]) -> Self {
        assert_eq!(piece.length as usize, bytes.len());
        let era = storage.era.lock().clone();
        Self {
            storage,
            era,
            piece,
            lane: None,
            bytes,
        }
    }

    /// Makes room for the start of what is left.
    fn take_gap(&mut self) -> Gap {
        let (storage, mut spare) = (&self.storage, None);
        loop {
            let (now, mut queue) = (Instant::now(), storage.queue.lock());
            let home = Placement::new(&queue.seats, now).home_of(self.piece.key);
            let shape = queue.shape(home, storage.options.batch_bytes);
            let lane = *(self.lane).get_or_insert_with(|| queue.sizes.lane_of(&self.piece));
            let placed = (queue.backlog).place(
                now,
                (self.piece, &self.era),
                (home, lane, shape),
                &mut spare,
            );
            drop(queue);
            match placed {
                Ok(gap) => return gap,
                Err(WantsBuffer { huge }) => spare = Some(storage.pool.take_promptly(huge)),
            }
        }
    }

    fn fill(&self, gap: Gap, bytes: &[u8]) {
        let (storage, piece) = (&self.storage, &self.piece);
        (storage.meters.buffered_bytes).fetch_add(gap.memory_bytes, Relaxed);
        let crc32c = frame::checksum(bytes);
        let (length, offset) = (piece.meta.length, piece.offset);
        let blocks = digest::whole_blocks(length, offset, bytes.len());
        let partial = Partial::of(length, offset + blocks.start as u64, &bytes[blocks]);
        // SAFETY: a gap's place is its holder's alone, and its batch stays until the gap is back.
        copy_past_cache(unsafe { &mut *gap.place }, bytes);

        let (now, mut queue) = (Instant::now(), storage.queue.lock());
        let batch = queue.backlog.filling(gap.serial);
        batch.filled(gap, crc32c, partial);
        // The bytes in the middle of a batch change nothing of what is due.
        let news = !batch.is_filling() && (batch.due <= now || !replace(&mut batch.timed, true));
        if news || queue.roll.has_unanswered_call() {
            crew::help(storage, queue);
        }
    }
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        let count = self.piece.length.max(1).into();
        self.storage.meters.appended.fetch_add(count, Relaxed);
        loop {
            let gap = self.take_gap();
            let (now, later) = self.bytes.split_at(gap.bytes());
            self.fill(gap, now);
            if later.is_empty() {
                return;
            }
            self.piece.offset += now.len() as u64;
            (self.piece.length, self.bytes) = (later.len() as u32, later);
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
