//! Counts what the disks of XFS and Btrfs have read.
//!
//! A page whose writeback fails keeps its bytes until it is evicted. Wrong ones come only with a later read of the
//! disk, which the kernel counts before anybody sees them. So while that count stands still, no cached page is lost.

use std::fs;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use super::mounts::Mount;

const XFS: &str = "/sys/fs/xfs";
const BTRFS: &str = "/sys/fs/btrfs";

/// Each mount that has a count.
pub(super) fn all() -> impl Iterator<Item = (Mount, u64)> {
    let entries = [XFS, BTRFS].into_iter().flat_map(fs::read_dir).flatten();
    (entries.flatten()).filter_map(|it| Some((Mount(it.ino()), count(&it.path())?)))
}

/// The sectors that have been read from the devices of the mount that has this directory in sysfs.
pub(super) fn count(mount: &Path) -> Option<u64> {
    let sectors = match mount.strip_prefix(XFS) {
        Ok(name) => sectors_read(Path::new("/sys/class/block").join(name)),
        Err(_) => (fs::read_dir(mount.join("devices")).ok()?)
            .map(|device| sectors_read(device.ok()?.path()))
            .sum(),
    };
    // To mount it has read some.
    sectors.filter(|&it| it > 0)
}

/// `None` unless the device keeps its statistics.
fn sectors_read(device: PathBuf) -> Option<u64> {
    let read = |name| fs::read_to_string(device.join(name)).ok();
    // A partition has the queue of its disk.
    let switch = read("queue/iostats").or_else(|| read("../queue/iostats"))?;
    let statistics = read("stat").filter(|_| switch.trim() == "1")?;
    statistics.split_whitespace().nth(2)?.parse().ok()
}
