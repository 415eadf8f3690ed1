//! The stamp that disk format 2 gave a source by its files' times. It is all that can show the source
//! of such a coflow to be unchanged, if a copy is lost before its digest has been read.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use crc_fast::{CrcAlgorithm, Digest};

use super::quiet::changed_ns;

/// A file's last modification, and its last change of status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Times([u64; 2]);

impl Times {
    /// Those of a file that a writer can change without moving them, as through a map on tmpfs.
    pub const UNSOUND: Self = Self([0; 2]);

    pub fn of(meta: &Metadata) -> Self {
        let seconds = meta.mtime().wrapping_mul(1_000_000_000);
        Self([
            seconds.wrapping_add(meta.mtime_nsec()) as u64,
            changed_ns(meta),
        ])
    }
}

/// `None` once a file's times are unsound.
pub(super) struct Stamper(Option<Digest>);

impl Stamper {
    pub fn new() -> Self {
        Self(Some(Digest::new(CrcAlgorithm::Crc64Nvme)))
    }

    pub fn add(&mut self, inode: u64, length: u64, times: Times, range: &Range<u64>) {
        self.0.take_if(|_| times == Times::UNSOUND);
        if let Some(stamp) = &mut self.0 {
            let Times([modified, changed]) = times;
            let words = [inode, length, modified, range.start, range.end, changed];
            stamp.update(words.map(u64::to_le_bytes).as_flattened());
        }
    }

    pub fn finish(&mut self, first_bound: u64) -> Option<u64> {
        let mut stamp = self.0.take()?;
        stamp.update(&first_bound.to_le_bytes());
        Some(stamp.finalize())
    }
}
