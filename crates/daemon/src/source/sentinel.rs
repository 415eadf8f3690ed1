//! A directory that is kept open on a file system which counts no failed writebacks, while sources are opened or awaited there.
//!
//! A `syncfs` through it hears of every failure since it was opened, whoever else has been told. So it covers files
//! that are opened later. That writes the whole file system out, and so is the last resort.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex};

use procfs::KernelVersion;
use rustix::fs::syncfs;
use rustix::io::retry_on_intr;
use tagflow_protocol::Nanos;

use super::pinned::{Pinned, may_lack_signs};
use crate::clock;

/// One stops its file system from being unmounted, so it is closed after so many sweeps with no use.
const IDLE_SWEEPS: u32 = 10;

/// By device, each with the sweeps that it has left.
static POSTED: Mutex<BTreeMap<u64, (Arc<Sentinel>, u32)>> = Mutex::new(BTreeMap::new());
/// An older `syncfs` reports no failed writeback.
static CAN_HEAR: LazyLock<bool> =
    LazyLock::new(|| KernelVersion::current().is_ok_and(|it| it >= KernelVersion::new(5, 8, 0)));

/// It stays posted while anyone has it.
pub(super) struct Sentinel {
    directory: File,
    /// No writeback has failed between these times.
    sound: Mutex<(Nanos, Nanos)>,
}

/// Keeps one on this file's file system. It may wait for a disk.
pub(super) fn post(file: &Pinned) {
    if renew(file.device()).is_none() {
        post_above(Path::new(&*file.path));
    }
}

/// The same for a file that need not exist yet, if its file system needs one.
pub(super) fn post_above(path: &Path) -> Option<Arc<Sentinel>> {
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_DIRECTORY);
    let mut above = path.ancestors().skip(1).filter(|_| *CAN_HEAR);
    let directory = above.find_map(|it| options.open(it).ok())?;
    let device = directory.metadata().ok()?.dev();
    renew(device).or_else(|| {
        may_lack_signs(&directory, device).then_some(())?;
        let sound = Mutex::new((clock::now(), 0));
        let new = (Arc::new(Sentinel { directory, sound }), IDLE_SWEEPS);
        Some(
            POSTED
                .lock()
                .unwrap()
                .entry(device)
                .or_insert(new)
                .0
                .clone(),
        )
    })
}

fn renew(device: u64) -> Option<Arc<Sentinel>> {
    let mut posted = POSTED.lock().unwrap();
    let (sentinel, sweeps) = posted.get_mut(&device)?;
    *sweeps = IDLE_SWEEPS;
    Some(sentinel.clone())
}

/// Whether no writeback on this file's file system has failed between these times. It may wait long for a disk.
/// `None` while another thread does.
pub(super) fn vouches(file: &Pinned, from: i64, until: Nanos) -> Option<bool> {
    let Some(sentinel) = renew(file.device()) else {
        return Some(false);
    };
    let sound = &mut *sentinel.sound.try_lock().ok()?;
    if sound.0 as i64 <= from && sound.1 < until {
        sound.1 = clock::now();
        if retry_on_intr(|| syncfs(&sentinel.directory)).is_err() {
            sound.0 = clock::now();
        }
    }
    Some(sound.0 as i64 <= from)
}

/// Closes those that have been idle. Returns whether any others are left.
pub(super) fn sweep() -> bool {
    let mut posted = POSTED.lock().unwrap();
    let unheld = posted
        .values_mut()
        .filter(|it| Arc::strong_count(&it.0) == 1);
    unheld.for_each(|it| it.1 -= 1);
    let idle = Vec::from_iter(posted.extract_if(.., |_, it| it.1 == 0));
    let are_left = !posted.is_empty();
    // The last descriptor of a file system that was detached unmounts it.
    drop((posted, idle));
    are_left
}
