//! Whether a source that has no sum to be compared with can still have the bytes that were submitted.
//!
//! A power cut leaves a file that was not synced empty, short or full of zeros, and that looks like any
//! other file. So a source is sent only on proof that its file systems have stayed mounted since its
//! call, or that it was synced before they went. `journal/unsynced-sources.md` has the reasons.

use std::collections::BTreeMap;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crc_fast::{CrcAlgorithm, Digest};
use rustix::time::{ClockId, clock_gettime};
use tagflow_protocol::Ticket;
use tagflow_protocol::io::{Footing, History};
use tagflow_protocol::request::Code;

use super::mounts::{self, BOOT, Mount};
use super::pinned::Pinned;
use super::{Fault, unusable};
use crate::clock;

/// How far another host's clock must put a ticket past a mount, for the coflow to count as later. A
/// share is taken to have been on its way for as long, though the host timeout ends that far sooner.
const SLACK: Duration = Duration::from_secs(600);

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

/// Whether some mount on this machine is new enough to matter. As a rule none is.
pub(super) fn is_doubted(history: History, ticket: Ticket, files: &[Arc<Pinned>]) -> bool {
    let is_exposed = |mounted_for| {
        files
            .iter()
            .any(|it| precedes(it, (history, ticket), mounted_for))
    };
    !files.is_empty() && (history.footing.is_some() || is_exposed(mounts::least_age()))
}

/// Whether both a file and its call may be older than a mount of this age.
fn precedes(file: &Pinned, (history, ticket): (History, Ticket), mounted_for: Duration) -> bool {
    // The kernel's own, which dates the files.
    let now = Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default();
    let age_of = |time: SystemTime| (SystemTime::UNIX_EPOCH + now).duration_since(time).ok();
    let call_age = match history.heard_at {
        Some(heard_at) => {
            let running_for = Duration::from_nanos(clock::now());
            Some(running_for.min(running_for - Duration::from_nanos(heard_at) + SLACK))
        }
        None => age_of(SystemTime::UNIX_EPOCH + Duration::from_micros(ticket.micros))
            .map(|age| age + SLACK),
    };
    let mut ages = [call_age, file.born().and_then(age_of)]
        .into_iter()
        .flatten();
    !ages.any(|age| age <= mounted_for)
}

/// Whether these are the very files that were synced.
pub(super) fn were_synced(history: History, files: &[Arc<Pinned>]) -> bool {
    let synced = history.footing.and_then(|footing| footing.synced);
    synced.is_some_and(|synced| synced == hash_versions(files))
}

/// Succeeds if the file systems of these files have been mounted ever since their call.
pub(super) fn check_unbroken(
    (history, ticket): (History, Ticket),
    files: &[Arc<Pinned>],
    mounts: &Mounts,
) -> Result<(), Fault> {
    let is_exposed = |file: &&Arc<Pinned>| {
        precedes(
            file,
            (history, ticket),
            mounts::age(mounts.0[&file.device()]),
        )
    };
    let exposed = match history.footing {
        Some(Footing { mounts: then, .. }) => files.first().filter(|_| then != mounts.hash()),
        None => files.iter().find(is_exposed),
    };
    let cause = "may have lost bytes: its file system has been mounted again, perhaps after a \
                 power cut, and it is not known to have been synced before; write it again, and \
                 submit a new coflow";
    exposed.map_or(Ok(()), |file| {
        Err(unusable(Code::SourceChanged, &file.path, cause))
    })
}
