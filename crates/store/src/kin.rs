//! Tells the store's own directories from those of another store.
//!
//! As a rule their journals' lineages do. But a store that began while a disk was missing has none,
//! since that disk may have the rest of it. Then the host's keys tell, of which each directory keeps a trace.
//! They also join the two lineages of a host that was started on an empty directory before a move.

use std::collections::BTreeSet;
use std::path::PathBuf;

use crate::catalog::Version;
use crate::disk::{Access, Disk};
use crate::{Error, mounts};

const KEY_PREFIX: &str = "key-";

/// The keys of the hosts that have used a directory, by the names of empty files.
#[derive(Clone, Default)]
pub struct Keys(BTreeSet<String>);

impl Keys {
    pub fn new(keys: &[String]) -> Self {
        Self(
            keys.iter()
                .map(|key| format!("{KEY_PREFIX}{key}"))
                .collect(),
        )
    }

    pub fn among(names: Vec<String>) -> Self {
        Self(
            names
                .into_iter()
                .filter(|it| it.starts_with(KEY_PREFIX))
                .collect(),
        )
    }

    pub fn include(&self, other: &Self) -> bool {
        self.0.is_superset(&other.0)
    }

    pub fn add(&mut self, more: &Self) {
        self.0.extend(more.0.iter().cloned());
    }

    pub fn overlap(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remember(&self, states: &[PathBuf]) {
        (states.iter()).for_each(|state| mounts::add_markers(state, &self.0));
    }

    /// A disk that takes no new file can still keep its journal.
    pub fn mark(&self, disk: &dyn Disk) {
        (self.0.iter()).for_each(|name| _ = disk.open(name, Access::Create));
    }
}

/// The keys that state directories [remember](Keys::remember).
pub fn remembered(states: &[PathBuf]) -> Vec<String> {
    let names = states.iter().flat_map(|state| mounts::names(state));
    Vec::from_iter(names.filter_map(|name| Some(name.strip_prefix(KEY_PREFIX)?.to_owned())))
}

/// Admits a directory to the store, which takes its lineage if it has none. One of another lineage
/// is given another life, since its history is its own.
pub fn admit(
    (ours, our_keys): (&mut Version, &Keys),
    (theirs, their_keys): (&mut Version, &Keys),
    disk: &dyn Disk,
) -> Result<(), Error> {
    let is_open = ours.lineage == 0 || theirs.lineage == 0;
    let are_known = !our_keys.0.is_empty() && !their_keys.0.is_empty();
    if is_open && are_known && !our_keys.overlap(their_keys) {
        Err(Error::OtherKey(disk.name()))
    } else if ours.share_lineage(*theirs) {
        Ok(())
    } else if our_keys.overlap(their_keys) && ours.first_segment.max(theirs.first_segment) > 0 {
        // Unless both have numbered their segments from 0, as 0.3.0 did.
        theirs.life ^= theirs.lineage;
        Ok(())
    } else {
        Err(Error::Unrelated(disk.name()))
    }
}
