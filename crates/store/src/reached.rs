//! Notes outside the journal how far it has come, in the name of an empty file.
//!
//! A backup that is copied over a directory puts an earlier journal there, which is sound, but takes
//! no name away. And 0.3.0 moves the journal on and leaves the name as it was
//! (`journal/bugs/backup-over-lone-host-deletes-segments.md`).

use std::mem::{replace, take};
use std::time::{Duration, Instant};

use crate::Options;
use crate::catalog::LEAP;
use crate::disk::{Access, Disk};
use crate::index::SegmentId;

const PREFIX: &str = "reached-";

/// How far the name may lag behind the journal.
const LAG: Duration = Duration::from_secs(1);

fn name(count: u64) -> String {
    format!("{PREFIX}{count:016x}")
}

fn counts(names: &[String]) -> impl Iterator<Item = u64> {
    (names.iter()).filter_map(|name| u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok())
}

/// The count of a version that the directory's journal has had.
pub fn among(names: &[String]) -> Option<u64> {
    counts(names).max()
}

/// Whether a journal with this `count` was last written by a start that noted nothing.
pub fn is_unnoted(reached: Option<u64>, count: u64) -> bool {
    reached.is_none_or(|reached| reached / LEAP < count / LEAP)
}

/// Keeps the name in step with one copy of the journal.
#[derive(Default)]
pub struct Reached {
    noted: Option<u64>,
    /// A later count that is synced, and when it is to be noted.
    pending: Option<(u64, Instant)>,
    /// The journal's `next_segment` at that count.
    next_segment: SegmentId,
    /// That has moved since the last note.
    has_new_segment: bool,
}

impl Reached {
    pub fn advance(&mut self, count: u64) {
        let first = || Instant::now() + self.noted.map_or(Duration::ZERO, |_| LAG);
        self.pending = Some((count, self.due().unwrap_or_else(first)));
    }

    /// A segment that is newer than a backup outlasts its restore, so the name must not lag behind one.
    pub fn cover(&mut self, next_segment: SegmentId) {
        if let Some((_, due)) = &mut self.pending
            && replace(&mut self.next_segment, next_segment) != next_segment
        {
            (*due, self.has_new_segment) = (Instant::now(), true);
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.pending.map(|(_, due)| due)
    }

    /// A disk that takes no new file can still keep its journal.
    pub fn note(&mut self, disk: &dyn Disk, options: &Options) {
        let Some((count, _)) = self.pending.take() else {
            return;
        };
        if disk.open(&name(count), Access::Create).is_ok() {
            if take(&mut self.has_new_segment) || options.is_alone {
                let _ = disk.sync();
            }
            let old = match self.noted.replace(count) {
                Some(old) => vec![old],
                None => Vec::from_iter(counts(&disk.list().unwrap_or_default())),
            };
            (old.into_iter().filter(|&old| old != count)).for_each(|it| _ = disk.remove(&name(it)));
        }
    }
}
