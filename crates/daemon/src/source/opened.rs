//! A source that has been checked and measured. It holds no descriptor, so any number can be live.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use tagflow_protocol::io::SourceInfo;

use super::roots::Version;
use super::run::Run;

/// A source's bytes: its runs, joined.
#[derive(Debug, Default)]
pub struct Opened {
    pub(super) runs: Vec<Run>,
    /// Where each receiver's bytes start, and the last one's end. Empty if each gets them all.
    pub(super) bounds: Vec<u64>,
    pub(super) parts: u32,
    pub(super) stamp: u64,
}

/// What a stamp is made from. Stamps are stored, so no release may change these.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Basis {
    /// The checksums of all the bytes.
    Content,
    /// The files' numbers, lengths and times.
    Times,
    /// The same without the status-change times, as disk format 1 has them.
    Format1,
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

    pub(super) fn stamp_by(&mut self, basis: Basis) {
        let mut stamp = Digest::new(CrcAlgorithm::Crc64Nvme);
        let mut add = |word: u64| stamp.update(&word.to_le_bytes());
        for Run {
            file, range, sums, ..
        } in &self.runs
        {
            let Version {
                inode,
                length,
                modified_ns,
            } = file.version;
            if basis == Basis::Content {
                add(range.end - range.start);
                sums.iter().for_each(|&sum| add(sum.into()));
                continue;
            }
            let words = [inode, length, modified_ns, range.start, range.end];
            words.into_iter().for_each(&mut add);
            if basis == Basis::Times {
                add(file.changed_ns);
            }
        }
        // The lengths, which go with every stamp, settle the other bounds.
        if basis != Basis::Format1 {
            add(self.bounds.first().copied().unwrap_or(0));
        }
        self.stamp = stamp.finalize();
    }

    pub fn info(&self) -> SourceInfo {
        let parts = (0..self.parts).map(|part| self.part(part));
        SourceInfo {
            lengths: parts.map(|range| range.end - range.start).collect(),
            stamp: self.stamp,
        }
    }
}
