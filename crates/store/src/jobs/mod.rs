//! What a store's threads do. Each job holds a lock only between its uses of a disk.

mod commit;
mod compact;
mod evacuate;
mod land;
mod mend;
mod prime;
mod relocate;
mod renew;
mod tidy;
mod write;

use std::sync::Arc;

use crate::queue::Job;
use crate::storage::Storage;

pub use commit::apply_queued;
pub use tidy::HOLE_TIDYINGS;

/// The caller then announces what it has posted.
pub fn run(storage: &Arc<Storage>, job: Job) {
    match job {
        Job::Write(volume, writer, cargo) => write::write(storage, volume, writer, cargo),
        Job::Index => land::index(storage),
        Job::Prime(volume, writer) => prime::prime(storage, volume, writer),
        Job::Commit(volume, journal, floor) => commit::commit(storage, volume, journal, floor),
        Job::Renew(volume, renewal) => renew::renew(storage, volume, renewal),
        Job::Reclaim(volume, reclaims) => tidy::reclaim(storage, volume, reclaims),
        Job::Mend(volume, writers) => mend::mend(storage, volume, writers),
        Job::Compact(volume) => compact::compact(storage, volume),
        Job::Evacuate(volume) => evacuate::evacuate(storage, volume),
        Job::Sweep => tidy::sweep(storage),
        Job::Tidy => tidy::tidy(storage),
    }
}
