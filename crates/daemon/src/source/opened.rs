//! A source that has been checked and measured. It holds no descriptor, so any number can be live.

use std::ops::Range;
use std::sync::Arc;

use tagflow_protocol::Digest;
use tagflow_protocol::io::SourceInfo;

use super::pinned::Pinned;

/// A source's bytes: its runs, joined.
#[derive(Debug, Default)]
pub struct Opened {
    pub(super) runs: Vec<Run>,
    /// Where each receiver's bytes start, and the last one's end. Empty if each gets them all.
    pub(super) bounds: Vec<u64>,
    pub(super) parts: u32,
    /// One for each distinct part, if the source was read when it was opened. Receivers then check
    /// its bytes. Otherwise its files' guards vouch for each read.
    pub(super) digests: Vec<Digest>,
}

/// A range of one file, which is not empty.
#[derive(Debug)]
pub(super) struct Run {
    pub file: Arc<Pinned>,
    pub range: Range<u64>,
    /// Where its bytes end among the source's.
    pub end: u64,
}

impl Opened {
    pub(super) fn length(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end)
    }

    /// Where one receiver's bytes are among the source's.
    pub(super) fn part(&self, part: u32) -> Range<u64> {
        match self.bounds.get(part as usize..part as usize + 2) {
            Some(&[start, end]) => start..end,
            _ if self.bounds.is_empty() => 0..self.length(),
            _ => 0..0,
        }
    }

    /// The runs from the one that has the byte `at`.
    pub(super) fn runs_from(&self, at: u64) -> &[Run] {
        &self.runs[self.runs.partition_point(|run| run.end <= at)..]
    }

    pub fn info(&self) -> SourceInfo {
        let parts = (0..self.parts).map(|part| self.part(part));
        let digests = self.digests.iter().cycle().take(self.parts as usize);
        SourceInfo {
            lengths: parts.map(|range| range.end - range.start).collect(),
            // Short ones save bytes in every offer.
            opening: crate::engine::random() >> 32,
            digests: digests.copied().collect(),
        }
    }
}
