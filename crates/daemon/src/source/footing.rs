//! Tells whether a source's files are the very ones that were synced.

use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use tagflow_protocol::io::Footing;

use super::pinned::Pinned;

/// For files that have been synced. It leaves out their devices, whose numbers a boot may change.
pub(super) fn of_synced(files: &[Arc<Pinned>]) -> Footing {
    let mut hash = Digest::new(CrcAlgorithm::Crc64Nvme);
    for file in files {
        hash.update(file.version().map(u64::to_le_bytes).as_flattened());
    }
    let (mounts, synced) = (0, Some(hash.finalize()));
    Footing { mounts, synced }
}

pub(super) fn were_synced(footing: Footing, files: &[Arc<Pinned>]) -> bool {
    footing.synced == of_synced(files).synced
}
