//! What a source that has no sum rests on: its files' mounts, and their versions once they are synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use tagflow_protocol::io::Footing;

use super::mounts::{BOOT, Mount};
use super::pinned::Pinned;

/// The mounts of one source's files, by device.
#[derive(Default)]
pub(super) struct Mounts(BTreeMap<u64, Option<Mount>>);

impl Mounts {
    pub fn lacks(&self, pinned: &Pinned) -> bool {
        !self.0.contains_key(&pinned.device())
    }

    pub fn add(&mut self, pinned: &Pinned, mount: Option<Mount>) {
        self.0.insert(pinned.device(), mount);
    }

    /// For [`Footing::mounts`].
    pub fn hash(&self) -> u64 {
        let mut hash = Digest::new(CrcAlgorithm::Crc64Nvme);
        hash.update(BOOT.as_bytes());
        for mount in self.0.values().flatten() {
            hash.update(&mount.0.to_le_bytes());
        }
        hash.finalize()
    }
}

/// For [`Footing::synced`]. It leaves out the devices, whose numbers a boot may change.
pub(super) fn hash_versions(files: &[Arc<Pinned>]) -> u64 {
    let mut hash = Digest::new(CrcAlgorithm::Crc64Nvme);
    for file in files {
        hash.update(file.version().map(u64::to_le_bytes).as_flattened());
    }
    hash.finalize()
}

/// Whether these are the very files that were synced.
pub(super) fn were_synced(footing: Footing, files: &[Arc<Pinned>]) -> bool {
    footing.synced == Some(hash_versions(files))
}
