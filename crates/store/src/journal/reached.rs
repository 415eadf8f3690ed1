//! The one fact that a directory keeps apart from its journal: which journal it has, and how far that
//! has come. It is the name of an empty file, the *mark*, which also has that file's own
//! [birthmark](Disk::birthmarks).
//!
//! - A move of the `segment-*` files leaves the mark behind, without its journal.
//! - A backup that is copied over the directory takes no name away, so the mark is ahead of the journal.
//! - A copy of the mark has another birthmark than its name says. No `chown`, mount or restart changes that.
//! - A backup of a busy host can miss a file that is renamed each second. So each start also leaves a *fixed*
//!   mark, with a count of 0, which can show a copy but never an original.
//!
//! `journal/journals-with-ancestors.md` has the alternatives.

use std::io;
use std::mem::{replace, take};
use std::time::{Duration, Instant};

use crate::catalog::history::{Name, Version};
use crate::disk::{Access, Disk};
use crate::index::SegmentId;
use crate::options::Options;

pub const PREFIX: &str = "reached-";
/// A mark's name until its birthmark is known.
const UNBORN: &str = "reached-new";

/// How far the mark may lag behind the journal.
const LAG: Duration = Duration::from_secs(1);

/// A mark, as it was found.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub journal: Name,
    pub count: u64,
    /// The file is not the one that the store made.
    pub is_copy: bool,
}

impl Mark {
    pub fn read(disk: &dyn Disk, file: &str) -> io::Result<Option<Self>> {
        let Some([id, start, count, born]) = file.strip_prefix(PREFIX).and_then(parse_fields)
        else {
            return Ok(None);
        };
        Ok(Some(Self {
            journal: Name { disk: id, start },
            count,
            is_copy: is_copy(born, &disk.birthmarks(file)?),
        }))
    }

    /// Whether it shows that the directory's files are the store's own, as far as its count.
    pub fn vouches(&self) -> bool {
        !self.is_copy && self.count > 0
    }

    pub fn version(&self) -> Version {
        let (start, count) = (self.journal.start, self.count);
        Version { start, count }
    }
}

/// Whether a file with these `birthmarks` is a copy of the one whose first was `noted`, or 0 if it had none.
pub fn is_copy(noted: u64, birthmarks: &[u64]) -> bool {
    noted != 0 && !birthmarks.is_empty() && !birthmarks.contains(&noted)
}

/// Hexadecimal numbers between hyphens.
pub fn parse_fields<const N: usize>(text: &str) -> Option<[u64; N]> {
    let fields = text.split('-').map(|it| u64::from_str_radix(it, 16).ok());
    fields.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Keeps the mark in step with one copy of the journal.
#[derive(Default)]
pub struct Reached {
    /// The mark's present name. It is only ever renamed, which a full disk allows.
    file: Option<String>,
    /// A later count that is synced, and when it is to be noted.
    pending: Option<(u64, Instant)>,
    /// None for the first.
    lag: Duration,
    /// The journal's `next_segment` at that count.
    next_segment: SegmentId,
    /// That has moved since the last note.
    has_new_segment: bool,
}

impl Reached {
    pub fn new(file: Option<String>) -> Self {
        Self {
            file,
            ..Self::default()
        }
    }

    pub fn advance(&mut self, count: u64) {
        let due = self
            .due()
            .unwrap_or_else(|| Instant::now() + replace(&mut self.lag, LAG));
        self.pending = Some((count, due));
    }

    /// A segment that is newer than a backup outlasts its restore, so the mark must not lag behind one.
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

    /// Notes what is pending, if it can. Returns whether the mark now names that `journal`.
    pub fn note(&mut self, disk: &dyn Disk, journal: Option<Name>, options: &Options) -> bool {
        let (Some((count, _)), Some(journal)) = (self.pending.take(), journal) else {
            return false;
        };
        let renamed = self.rename(disk, journal, count);
        if (renamed.as_ref()).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            self.file = None;
        }
        if renamed.is_ok() && (take(&mut self.has_new_segment) || options.is_alone) {
            let _ = disk.sync();
        }
        renamed.is_ok()
    }

    pub fn leave_fixed(disk: &dyn Disk, journal: Name) -> io::Result<()> {
        Self::default().rename(disk, journal, 0)
    }

    fn rename(&mut self, disk: &dyn Disk, journal: Name, count: u64) -> io::Result<()> {
        let old = match &mut self.file {
            Some(old) => old,
            None => {
                disk.open(UNBORN, Access::Create)?;
                self.file.insert(UNBORN.into())
            }
        };
        let (Name { disk: id, start }, born) =
            (journal, disk.birthmarks(old)?.first().map_or(0, |it| *it));
        let new = format!("{PREFIX}{id:016x}-{start:016x}-{count:x}-{born:x}");
        disk.rename(old, &new)?;
        *old = new;
        Ok(())
    }
}
