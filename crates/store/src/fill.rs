//! Checksums flow bytes and copies them into the log's buffers, from several threads at once.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{ArcRwLockReadGuard, Mutex, RawRwLock};
use smallvec::SmallVec;
use tagflow_protocol::io::Piece;

use crate::buffer::Buffer;
use crate::digest::Partial;
use crate::storage::Storage;
use crate::{frame, worker};

/// A batch's memory.
pub struct Body {
    pub buffer: Buffer,
    /// One for each filled gap. They are taken while the bytes are in the filling core's cache.
    pub sums: Mutex<Vec<Sum>>,
}

/// The checksums of a part of a buffer.
pub struct Sum {
    pub place: Range<u32>,
    pub crc32c: u32,
    pub partial: Partial,
}

/// A part of a batch's buffer that is its holder's alone. The batch is not written while it lives.
pub struct Gap {
    body: ArcRwLockReadGuard<RawRwLock, Body>,
    range: Range<usize>,
    /// The length of its flow, and where it lies in that.
    in_flow: (u64, u64),
}

pub type Gaps = SmallVec<[Gap; 2]>;

impl Gap {
    /// # Safety
    /// No other gap may overlap `range`, and nobody may borrow the bytes under a read lock.
    pub unsafe fn new(
        body: ArcRwLockReadGuard<RawRwLock, Body>,
        range: Range<usize>,
        piece: &Piece,
    ) -> Self {
        assert!(range.end <= body.buffer.place().len());
        let in_flow = (piece.meta.length, piece.offset);
        Self {
            body,
            range,
            in_flow,
        }
    }

    pub fn bytes(&self) -> usize {
        self.range.len()
    }

    fn fill(self, bytes: &[u8]) {
        // SAFETY: the range is within the buffer, and exclusive by the contract of `new`.
        let place = unsafe {
            let start = self.body.buffer.place().cast::<u8>().add(self.range.start);
            std::slice::from_raw_parts_mut(start, self.bytes())
        };
        let crc32c = frame::checksum(bytes);
        let partial = Partial::of(self.in_flow.0, self.in_flow.1, bytes);
        copy_past_cache(place, bytes);
        if !bytes.is_empty() {
            let place = self.range.start as u32..self.range.end as u32;
            self.body.sums.lock().push(Sum {
                place,
                crc32c,
                partial,
            });
        }
    }
}

/// A piece whose place in the log is fixed. Dropping this copies its bytes there.
pub struct Fill<'a> {
    storage: Arc<Storage>,
    gaps: Gaps,
    bytes: &'a [u8],
}

impl<'a> Fill<'a> {
    pub(crate) fn new(storage: Arc<Storage>, gaps: Gaps, bytes: &'a [u8]) -> Self {
        assert_eq!(gaps.iter().map(Gap::bytes).sum::<usize>(), bytes.len());
        Self {
            storage,
            gaps,
            bytes,
        }
    }
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        for gap in self.gaps.drain(..) {
            let (now, later) = self.bytes.split_at(gap.bytes());
            gap.fill(now);
            self.bytes = later;
        }
        worker::schedule(&self.storage, &mut self.storage.queue.lock());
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
