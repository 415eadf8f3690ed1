//! A host's disks, and their removal.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One directory of `storage.dir`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    pub path: String,
    pub state: DiskState,
    pub stored_bytes: u64,
    /// What its file system may be promised. Other directories may share that.
    pub free_bytes: u64,
    /// Why it is out of use, or what its removal is waiting for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    InUse,
    /// It is missing, has failed or hangs. It is used again as soon as it works.
    OutOfUse,
    /// Its flows are being moved to the others.
    Leaving,
    /// The host needs nothing that is on it, and does not use its path until that is added again.
    Removed,
}
