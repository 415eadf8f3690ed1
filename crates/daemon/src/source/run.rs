//! A range of one file, and how its bytes are known to be those that the source was opened with.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use crc_fast::crc32_iscsi;

use super::pinned::Pinned;
use super::{Fault, Wait};

/// A read must fetch whole blocks to check them. They grow with the run, so that a terabyte takes
/// 4 MiB of checksums.
const LEAST_BLOCK_BYTES: u64 = 16 << 10;
pub(super) const MOST_BLOCK_BYTES: u64 = 1 << 20;
const BLOCKS: u64 = 1 << 16;

#[derive(Debug)]
pub(super) struct Run {
    pub file: Arc<Pinned>,
    pub range: Range<u64>,
    /// Where its bytes end among the source's.
    pub end: u64,
    /// The CRC-32C of each block. With none, the file's guard vouches for the bytes.
    pub sums: Box<[u32]>,
}

pub(super) fn block_bytes(range: &Range<u64>) -> u64 {
    let even = ((range.end - range.start) / BLOCKS).next_power_of_two();
    even.clamp(LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES)
}

impl Run {
    /// Whether its bytes can be read as it is, with no checksums taken first.
    pub fn is_vouched_for(&self) -> bool {
        self.range.is_empty() || !self.sums.is_empty() || self.file.is_quiet()
    }

    /// Fills `buffer` from position `at` of `file`.
    pub fn read(&self, file: &File, at: u64, buffer: &mut [u8], wait: Wait) -> Result<(), Fault> {
        if self.sums.is_empty() {
            return self.file.read_guarded(file, at, buffer, wait);
        }
        let (block, start) = (block_bytes(&self.range), self.range.start);
        let first = (at - start) / block;
        let end = start + (at - start + buffer.len() as u64).next_multiple_of(block);
        let (from, end) = (start + first * block, end.min(self.range.end));
        let mut blocks = vec![0; (end - from) as usize];
        self.file.read(file, from, &mut blocks, wait)?;
        let mut sums = blocks
            .chunks(block as usize)
            .zip(&self.sums[first as usize..]);
        if sums.any(|(bytes, &sum)| crc32_iscsi(bytes) != sum) {
            return Err(self.file.changed());
        }
        buffer.copy_from_slice(&blocks[(at - from) as usize..][..buffer.len()]);
        Ok(())
    }
}
