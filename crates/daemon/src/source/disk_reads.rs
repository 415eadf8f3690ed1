//! Counts the reads of files that the disks of XFS and Btrfs have served.
//!
//! A page whose writeback fails keeps its bytes until it is evicted. Wrong ones come only with a later read of the
//! disk. So while that count stands still, no cached page is lost. A read that is under way can put the count one
//! too low, so trust only two that agree and are some time apart.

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

/// For the mount that has this directory in sysfs. Btrfs does not tell its own reads from those of files.
pub(super) fn count(mount: &Path) -> Option<u64> {
    let Ok(name) = mount.strip_prefix(XFS) else {
        let devices = fs::read_dir(mount.join("devices")).ok()?;
        return devices.map(|it| reads_of(it.ok()?.path())).sum();
    };
    // The last of these is `xb_get_read`.
    let statistics = fs::read_to_string(mount.join("stats/stats")).ok()?;
    let buffers = statistics.lines().find(|it| it.starts_with("buf "))?;
    let of_metadata = buffers.split_whitespace().nth(9)?.parse().ok()?;
    reads_of(Path::new("/sys/class/block").join(name))?.checked_sub(of_metadata)
}

/// Those that were merged included. `None` unless the device keeps its statistics.
fn reads_of(device: PathBuf) -> Option<u64> {
    let read = |name| fs::read_to_string(device.join(name)).ok();
    // A partition has the queue of its disk.
    let switch = read("queue/iostats").or_else(|| read("../queue/iostats"))?;
    let statistics = read("stat").filter(|_| switch.trim() == "1")?;
    let numbers = statistics.split_whitespace().take(2);
    let reads: Option<u64> = numbers.map(|it| it.parse::<u64>().ok()).sum();
    // To mount it has taken some.
    reads.filter(|&it| it > 0)
}
