//! Reads a disk that has missed a start by its own copy of the journal.
//!
//! That copy and the ends of the disk's segments tell all that it holds, however long it was away and
//! whatever it did meanwhile. The bytes that the store has not heard of go to [spares](crate::spare).
//! Only then is the copy overwritten, or any of the disk's space freed (`journal/several-disks.md`).

use std::collections::BTreeMap;

use tagflow_protocol::FlowKey;
use tagflow_protocol::io::StoredFlow;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Change};
use crate::disk::Disk;
use crate::error::Error;
use crate::index::{Extent, SegmentId};
use crate::ledger::Ledger;
use crate::opening::{Files, Opened};
use crate::spare::{self, Part};

/// What a disk's own journal says, and where its segments' frames end.
pub struct Returned {
    theirs: Catalog,
    tails: BTreeMap<FlowKey, Vec<Part>>,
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
        let mut theirs = opened.replay(disk, pool)?;
        let known = |id| Some(heard(id)?.max(theirs.space.end(id)));
        let mut files = opened.list(disk, pool, 0, known)?;
        let mut tails = BTreeMap::<_, Vec<Part>>::new();
        for frame in files.values_mut().flat_map(|file| file.tail.drain(..)) {
            for (number, entry, extent) in frame.pieces() {
                let extent = (extent.length > 0).then_some(extent);
                Part::new(entry.meta, extent.as_slice())
                    .add_to(tails.entry(entry.key).or_default());
                theirs.unused_piece = theirs.unused_piece.max(number + 1);
            }
            theirs.extend_segment(frame.segment, frame.end);
        }
        let ends = Vec::from_iter(files.keys().map(|&id| (id, theirs.space.end(id))));
        let returned = Self {
            theirs,
            tails,
            ends,
        };
        Ok((returned, files))
    }

    /// Keeps each flow with unheard bytes in a segment that `may_exist`, and returns its spares. The
    /// owner finds out which were released: this copy may be too old to know.
    pub fn hear(
        self,
        ledger: &mut Ledger,
        may_exist: impl Fn(SegmentId) -> bool,
    ) -> Vec<StoredFlow> {
        let (mut parts, ours) = (self.tails, &ledger.catalog);
        let is_unheard =
            |e: &Extent| e.position >= ours.space.end(e.segment) && may_exist(e.segment);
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
