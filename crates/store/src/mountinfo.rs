//! What the kernel says of the mount that a path is on.

use std::fs;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

pub struct Mount {
    /// Of its whole file system. Each Btrfs subvolume has another in its files' metadata.
    pub device: u64,
    /// The directory of that file system that it shows, and where.
    pub root: PathBuf,
    pub point: PathBuf,
}

impl Mount {
    /// Of a path, or of its nearest ancestor that exists.
    pub fn under(path: &Path) -> Option<Self> {
        let open = |path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Self::of(path.ancestors().find_map(|path| open(path).ok())?)
    }

    pub fn of(file: impl AsFd) -> Option<Self> {
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_fd().as_raw_fd()));
        let info = info.ok()?;
        let id = info.lines().find_map(|line| line.strip_prefix("mnt_id:"))?;
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let table = String::from_utf8_lossy(&table);
        let mut lines = table.lines().map(|line| Vec::from_iter(line.split(' ')));
        let [_, _, device, root, point, ..] = lines.find(|it| it[0] == id.trim())?[..] else {
            return None;
        };
        let (major, minor) = device.split_once(':')?;
        Some(Self {
            device: rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?),
            root: unescape(root),
            point: unescape(point),
        })
    }
}

/// A path as fstab and mountinfo write it.
pub fn unescape(field: &str) -> PathBuf {
    field.replace("\\040", " ").into()
}
