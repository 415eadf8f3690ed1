//! Gives the replacement of a copy that has lost a disk all that the other disks still have of it,
//! so that only the rest is fetched (`journal/several-disks.md`).
//!
//! The two copies share those extents. The new one's digest is not known until it has been read, so
//! it is judged by all its bytes, like a flow that resumed after a restart.

use std::ops::Range;

use rangemap::RangeSet;
use tagflow_protocol::{FlowKey, Stamp};

use crate::catalog::Change;
use crate::catalog::ledger::Ledger;
use crate::index::{Extent, Flow};

/// Returns the ranges that the copy under `key` has gained, if any. An old copy gives only once,
/// in case its other bytes are damaged too.
pub fn salvage(ledger: &mut Ledger, key: FlowKey) -> Option<Vec<Range<u64>>> {
    let (catalog, old_key) = (&ledger.catalog, key.with_copy(key.copy().checked_sub(1)?));
    let old = catalog.index.get(old_key).filter(|old| !old.salvaged)?;
    let new = catalog.index.get(key).filter(|new| new.sums.is_none())?;
    let is_there = |extent: &&Extent| catalog.space.has_file_of(extent);
    let kept = Vec::from_iter(old.extents.iter().filter(is_there).copied());
    let applies = (1..old.extents.len()).contains(&kept.len()) && are_alike(&old, &new);
    let meta = new.meta;
    ledger.catalog.index.mark_salvaged(old_key);
    applies.then(|| {
        let ranges = RangeSet::from_iter(kept.iter().map(|extent| extent.offset..extent.end()));
        let extents = kept.into();
        ledger.record(Change::Flow { key, meta, extents });
        ranges.into_iter().collect()
    })
}

/// Whether the sender says that `new` has the bytes that `old` had.
fn are_alike(old: &Flow, new: &Flow) -> bool {
    let quiet = |stamp| matches!(stamp, Stamp::Quiet(_)).then(|| stamp.opening());
    let alike = match new.meta.stamp.digest() {
        Some(digest) => old.sums.is_some_and(|sums| sums.digest == Some(digest)),
        None => quiet(new.meta.stamp).is_some_and(|new| quiet(old.meta.stamp) == Some(new)),
    };
    alike && old.meta.length == new.meta.length
}
