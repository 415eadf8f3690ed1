//! An index says where its data is cut, so it is part of the source. A map's output is committed by
//! two renames, and a source that is opened between them has one run's data and another's index.
//! So both names are looked up again before a flow's last bytes leave.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tagflow_protocol::{MILLISECOND, Nanos};

use super::pinned::Pinned;
use super::{Fault, Opened, Place, Roots, Wait};
use crate::clock;

/// The size of an index file's entries.
pub(super) const ENTRY_BYTES: u64 = 8;
/// One look that finds an index untouched serves all the flows that end within this time.
const FRESH: Nanos = MILLISECOND;

/// The index of a source that has a part for each receiver.
#[derive(Debug)]
pub(super) struct Index {
    pub file: Arc<Pinned>,
    /// If its parts are ranges of partitions, the place and value of the entry at each of their bounds.
    entries: Box<[(u64, u64)]>,
    fresh_until: AtomicU64,
}

impl Index {
    pub fn new(file: Arc<Pinned>, entries: Box<[(u64, u64)]>) -> Self {
        let fresh_until = AtomicU64::new(0);
        Self {
            file,
            entries,
            fresh_until,
        }
    }
}

/// A range of a data file, and where its index says so.
pub(super) struct Cut<'a> {
    pub index: &'a Pinned,
    /// The places of its two entries, and their values.
    entries: [(u64, u64); 2],
    guarded: bool,
    fresh_until: Option<&'a AtomicU64>,
}

impl Opened {
    /// The cut to look at before `bytes` of this partition are sent.
    pub(super) fn cut_ended_by(&self, part: u32, bytes: &Range<u64>) -> Option<Cut<'_>> {
        let Index {
            file,
            entries,
            fresh_until,
        } = self.index.as_ref()?;
        let (cut, at) = (self.part(part), u64::from(part) * ENTRY_BYTES);
        let is_due = bytes.end == cut.end && fresh_until.load(Relaxed) <= clock::now();
        is_due.then(|| Cut {
            index: file,
            entries: match entries.get(part as usize..) {
                Some(&[start, end, ..]) => [start, end],
                _ => [(at, cut.start), (at + ENTRY_BYTES, cut.end)],
            },
            guarded: false,
            fresh_until: Some(fresh_until),
        })
    }

    /// Whether `bytes` are the last of a flow of slices.
    pub(super) fn ends_slices(&self, bytes: &Range<u64>) -> bool {
        bytes.end == self.length() && self.runs.iter().any(|run| run.is_slice)
    }

    /// Succeeds if the files of the slices that start before `at` are as they were. Those of the
    /// later ones are about to be read.
    pub(super) fn check_slices(
        &self,
        at: u64,
        roots: &Roots,
        wait: Wait,
        place: &Place,
    ) -> Result<(), Fault> {
        let earlier = self.runs.len() - self.runs_from(at).len();
        for (number, run) in self
            .runs
            .iter()
            .enumerate()
            .take(earlier + usize::from(at > 0))
        {
            match self.runs.get(number + 1).filter(|data| data.is_slice) {
                _ if run.file.is_plainly_unchanged() => {}
                Some(data) => Cut {
                    index: &run.file,
                    entries: [
                        (run.range.start, data.range.start),
                        (run.range.end - ENTRY_BYTES, data.range.end),
                    ],
                    guarded: self.digests.is_empty(),
                    fresh_until: None,
                }
                .check(roots, wait, place)?,
                None => {
                    place.enter(&run.file);
                    let file = run.file.reopen(roots, wait)?;
                    (run.file).read(&file, 0, &mut [], wait, self.digests.is_empty())?
                }
            }
        }
        Ok(())
    }
}

impl Cut<'_> {
    /// Succeeds if the index is still the same file, and still says so.
    pub fn check(&self, roots: &Roots, wait: Wait, place: &Place) -> Result<(), Fault> {
        if wait == Wait::Never && !self.index.seems_cached() {
            return Err(Fault::Busy);
        }
        place.enter(self.index);
        let (began, file) = (clock::now(), self.index.reopen(roots, wait)?);
        for (at, bound) in self.entries {
            let mut entry = [0; ENTRY_BYTES as usize];
            let buffers = &mut [IoSliceMut::new(&mut entry)];
            self.index.read(&file, at, buffers, wait, self.guarded)?;
            if u64::from_be_bytes(entry) != bound {
                return Err(self.index.changed());
            }
        }
        if let Some(fresh_until) = self.fresh_until
            && self.index.has_its_length(&file)?
        {
            fresh_until.store(began + FRESH, Relaxed);
        }
        Ok(())
    }
}
