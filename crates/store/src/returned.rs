//! Reads a disk that has missed a start by its own copy of the journal.
//!
//! That copy and the ends of the disk's segments tell all that it holds, however long it was away and
//! whatever it did meanwhile. The bytes that the store has not heard of go to [spares](crate::spare).
//! Only then is the copy overwritten, or any of the disk's space freed (`journal/several-disks.md`).

use std::collections::BTreeSet;

use tagflow_protocol::control::missed_records;
use tagflow_protocol::io::StoredFlow;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Change};
use crate::disk::Disk;
use crate::error::Error;
use crate::index::{Extent, SegmentId};
use crate::ledger::Ledger;
use crate::opening::{Files, Opened};
use crate::scan::Tail;
use crate::spare::{self, Part, Parts};

/// What a disk's own journal says, and where its segments' frames end.
pub struct Returned {
    theirs: Catalog,
    tails: Parts,
    ends: Vec<(SegmentId, u32)>,
}

impl Returned {
    /// `heard` is as for [`Opened::list`].
    pub fn read(
        disk: &dyn Disk,
        pool: &Pool,
        opened: &mut Opened,
        heard: impl Fn(SegmentId) -> Option<u32>,
    ) -> Result<(Self, Files), Error> {
        let theirs = opened.replay(disk, pool)?;
        let known = |id| Some(heard(id)?.max(theirs.space.end(id)));
        let mut files = opened.list(disk, pool, known)?;
        Ok((Self::of(theirs, disk, opened, &mut files)?, files))
    }

    /// Takes the tails from `files`.
    pub fn of(
        mut theirs: Catalog,
        disk: &dyn Disk,
        opened: &Opened,
        files: &mut Files,
    ) -> Result<Self, Error> {
        let mut tails = Parts::new();
        for (&id, file) in files.iter_mut() {
            opened.hold(disk, id, file)?;
            let Tail { frames, moved, .. } = std::mem::take(&mut file.tail);
            let ends = frames
                .iter()
                .map(|it| it.first_piece + it.entries.len() as u64);
            theirs.unused_piece = ends.fold(theirs.unused_piece, u64::max);
            for frame in frames.iter().chain(moved.iter().map(|(_, frame)| frame)) {
                for (_, entry, extent) in frame.pieces() {
                    Part::gather(&mut tails, entry, extent);
                }
                theirs.extend_segment(id, frame.end);
            }
        }
        let ends = Vec::from_iter(files.keys().map(|&id| (id, theirs.space.end(id))));
        Ok(Self {
            theirs,
            tails,
            ends,
        })
    }

    pub fn count(&self) -> u64 {
        self.theirs.version.count
    }

    /// The records that `ours` should gain from it.
    pub fn missed_records(&self, ours: &Catalog) -> Vec<(Vec<u8>, Vec<u8>)> {
        match self.theirs.records.bytes {
            0 => Vec::new(),
            _ => missed_records(ours.records.iter(), self.theirs.records.iter()),
        }
    }

    /// Keeps each flow with unheard bytes in a segment that `may_exist`, and returns its spares. The
    /// owner finds out which were released: this copy may be too old to know. Nothing in a `restored`
    /// segment counts as heard.
    pub fn hear(
        self,
        ledger: &mut Ledger,
        restored: &BTreeSet<SegmentId>,
        may_exist: impl Fn(SegmentId) -> bool,
    ) -> Vec<StoredFlow> {
        let (mut parts, ours) = (self.tails, &ledger.catalog);
        let is_heard = |e: &Extent| ours.space.has_heard(e) && !restored.contains(&e.segment);
        let is_unheard = |e: &Extent| !is_heard(e) && may_exist(e.segment);
        for (key, flow) in self.theirs.index.flows() {
            let is_new_and_empty = flow.meta.length == 0 && ours.index.get(key).is_none();
            if is_new_and_empty || flow.extents.iter().any(is_unheard) || parts.contains_key(&key) {
                parts.entry(key).or_default().insert(0, Part::of(flow));
            }
        }
        let mut spares = Vec::new();
        for (key, parts) in parts {
            spares.extend(
                parts
                    .iter()
                    .filter_map(|part| spare::keep(ledger, key, part)),
            );
        }
        for (id, end) in self.ends {
            ledger.record(Change::Segment { id, end });
        }
        // Were a removal undone by a crash, its frames must not pass for this life's latest.
        let catalog = &mut ledger.catalog;
        catalog.unused_piece = catalog.unused_piece.max(self.theirs.unused_piece);
        spares
    }
}
