//! A source that has been checked and measured. It holds no descriptor, so any number can be live.
//!
//! `journal/source-queues.md` has the measurements behind its numbers.

use std::ops::Range;
use std::sync::Arc;

use tagflow_protocol::Digest;
use tagflow_protocol::io::{FileState, SourceInfo};

use super::Roots;
use super::cuts::Index;
use super::fileless::Fileless;
use super::pinned::Pinned;

/// The work that a thread which may not wait does for one burst, and the most that is not
/// [`Obstacle::Shreds`]. A run counts for 1, or about 5 us, and for more if its path is long.
const PROMPT_WORK: usize = 32;
const MOST_WORK: usize = 2_048;
const PATH_BYTES_PER_WORK: usize = 128;

/// What a burst has to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The device with this number.
    Disk(u64),
    /// The store, which has its bytes.
    Store,
    /// It has many runs, each of which may have a file to open.
    Fragments,
    /// It has so many that they take a long time.
    Shreds,
    /// Nothing that its source knows of.
    Other,
}

/// A source's bytes: its runs, joined.
#[derive(Debug, Default)]
pub struct Opened {
    pub(super) runs: Vec<Run>,
    /// Where each receiver's bytes start, and the last one's end. Empty if each gets them all.
    pub(super) bounds: Vec<u64>,
    /// The file that those are from.
    pub(super) index: Option<Index>,
    /// Its runs are all of one file, and no part has more than one.
    pub(super) is_sheaf: bool,
    /// What its caller was allowed when it was opened.
    pub(super) roots: Arc<Roots>,
    pub(super) parts: u32,
    /// Differs at each opening of the source. Sources that were asked for together share it.
    pub(super) number: u64,
    /// One for each distinct part, if the source was read when it was opened. Receivers then check
    /// its bytes. Otherwise its files' guards vouch for each read.
    pub(super) digests: Vec<Digest>,
    /// Its files that a power cut could change, empty ones too, unless it has digests.
    pub(super) at_risk: Vec<Arc<Pinned>>,
    /// For [`SourceInfo::doubted_until`].
    pub(super) doubted_until: Option<i64>,
    /// [`SourceInfo::files`], until they are taken.
    pub files: Vec<FileState>,
    /// Set if its bytes are in the store. It then has no files.
    pub(super) saved: Option<Box<Fileless>>,
}

/// A range of one file, which is not empty.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub file: Arc<Pinned>,
    pub range: Range<u64>,
    /// Where its bytes end among the source's.
    pub end: u64,
    /// The run before has the index's entries that gave this one its range.
    pub is_slice: bool,
}

impl Run {
    fn work(&self) -> usize {
        1 + self.file.path.len() / PATH_BYTES_PER_WORK
    }
}

impl Opened {
    /// Only where its bytes are.
    pub(super) fn layout(&self) -> Self {
        Self {
            runs: self.runs.clone(),
            bounds: self.bounds.clone(),
            parts: self.parts,
            roots: self.roots.clone(),
            ..Self::default()
        }
    }

    /// What it takes to read a part, counted until that is more than one prompt burst may take.
    pub(super) fn work(&self) -> usize {
        let most = if self.is_sheaf { 1 } else { PROMPT_WORK + 1 };
        self.runs.iter().take(most).map(Run::work).sum()
    }

    /// For [`SourceInfo::disk`]. A source with no bytes needs no device.
    fn only_disk(&self) -> Option<u64> {
        let device = self.runs.first().map_or(0, |run| run.file.device());
        let is_there = |(file, _): (&Arc<Pinned>, _)| file.is_local() && file.device() == device;
        (self.work() <= PROMPT_WORK && self.ranges().all(is_there)).then_some(device)
    }

    pub(super) fn length(&self) -> u64 {
        match self.saved.as_deref() {
            Some(Fileless::Named(_, pieces, ..)) => pieces.length(),
            _ => self.runs.last().map_or(0, |run| run.end),
        }
    }

    /// The bytes of files that it depends on.
    pub(super) fn ranges(&self) -> impl Iterator<Item = (&Arc<Pinned>, Range<u64>)> {
        let runs = self.runs.iter().map(|run| (&run.file, run.range.clone()));
        runs.chain(self.index.iter().map(|it| (&it.file, 0..it.file.length)))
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

    pub fn obstacle(&self, part: u32, offset: u64, length: u32) -> Obstacle {
        if self.saved.is_some() {
            return Obstacle::Store;
        }
        let at = self.part(part).start.saturating_add(offset);
        let bytes = at..at.saturating_add(length.into());
        if at > 0 && self.ends_slices(&bytes) {
            return self.obstacle_in(0..bytes.end);
        }
        let cold = self.cut_ended_by(part, &bytes).map(|cut| cut.index);
        match (
            self.obstacle_in(bytes),
            cold.filter(|it| !it.seems_cached()),
        ) {
            (Obstacle::Other, Some(index)) => Obstacle::Disk(index.device()),
            (obstacle, _) => obstacle,
        }
    }

    /// The device that has this byte.
    pub fn disk(&self, part: u32, offset: u64) -> Obstacle {
        let runs = self.runs_from(self.part(part).start.saturating_add(offset));
        (runs.first()).map_or(Obstacle::Other, |run| Obstacle::Disk(run.file.device()))
    }

    /// Whether a burst may have to wait for this device.
    pub fn needs(&self, device: u64, part: u32, offset: u64, length: u32) -> bool {
        let at = self.part(part).start.saturating_add(offset);
        let bytes = at..at.saturating_add(length.into());
        let runs = self.runs_from(if self.ends_slices(&bytes) { 0 } else { at });
        let count = runs.partition_point(|run| run.end < bytes.end) + 1;
        let index = self.cut_ended_by(part, &bytes).map(|cut| cut.index);
        let files = runs.iter().take(count).map(|run| &*run.file);
        files.chain(index).any(|file| file.device() == device)
    }

    pub(super) fn obstacle_in(&self, bytes: Range<u64>) -> Obstacle {
        let (mut work, mut disk) = (0, None);
        for run in self.runs_from(bytes.start) {
            work += run.work();
            disk = disk.or((!run.file.seems_cached()).then(|| run.file.device()));
            if run.end >= bytes.end || work > MOST_WORK {
                break;
            }
        }
        match disk {
            _ if work > MOST_WORK && !self.is_sheaf => Obstacle::Shreds,
            Some(device) => Obstacle::Disk(device),
            None if work > PROMPT_WORK && !self.is_sheaf => Obstacle::Fragments,
            None => Obstacle::Other,
        }
    }

    /// Its first file that has any of its bytes, to name it in a message.
    pub fn name(&self) -> &str {
        self.runs.first().map_or("", |run| &run.file.path)
    }

    pub fn info(&self) -> SourceInfo {
        let parts = (0..self.parts).map(|part| self.part(part));
        let digests = self.digests.iter().cycle().take(self.parts as usize);
        SourceInfo {
            lengths: parts.map(|range| range.end - range.start).collect(),
            opening: self.number,
            digests: digests.copied().collect(),
            files: Vec::new(),
            disk: self.only_disk().filter(|_| self.saved.is_none()),
            doubted_until: self.doubted_until,
        }
    }
}
