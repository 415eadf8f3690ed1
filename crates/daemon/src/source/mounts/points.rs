//! When each mount point last came to show another directory. No file's times show that.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};
use tagflow_protocol::{Nanos, SECOND};

/// How long an unmount is remembered. No coflow waits so long for a sender that runs.
const MEMORY: Nanos = 3_600 * SECOND;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Point {
    /// A hash of all that is mounted there, or 0 if nothing is any more.
    shows: u64,
    /// When that was first seen, on the clock that dates files.
    since: Nanos,
    /// It shows only a part of its file system.
    #[serde(skip)]
    is_bound: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MountPoints(BTreeMap<String, Point>);

impl MountPoints {
    /// For a daemon that follows none which kept them. It takes those that it finds for the boot's own.
    pub fn as_of_boot() -> Self {
        let mut points = Self::default();
        points.refresh(0);
        points
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(&*path.to_string_lossy())
    }

    pub fn is_bound(&self, path: &Path) -> bool {
        (self.0.get(&*path.to_string_lossy())).is_some_and(|it| it.is_bound)
    }

    /// Reads the kernel's table, and dates every difference `now`.
    pub fn refresh(&mut self, now: Nanos) {
        let mut found =
            BTreeMap::from_iter(self.0.keys().map(|path| (path.clone(), (0u64, false))));
        for mount in tagflow_store::mount_table() {
            let (shows, is_bound) = found
                .entry(mount.point.to_string_lossy().into())
                .or_default();
            let numbers = [*shows, mount.device].map(u64::to_le_bytes);
            let bytes = [numbers.as_flattened(), mount.root.as_os_str().as_bytes()].concat();
            *shows = checksum(CrcAlgorithm::Crc64Nvme, &bytes);
            *is_bound = mount.root.parent().is_some();
        }
        for (path, (shows, is_bound)) in found {
            let same = self.0.get(&path).filter(|it| it.shows == shows);
            let since = same.map_or(now, |it| it.since);
            self.0.insert(
                path,
                Point {
                    shows,
                    since,
                    is_bound,
                },
            );
        }
        (self.0).retain(|_, it| it.shows != 0 || now < it.since + MEMORY);
    }

    /// For a path with no links. The top is left out, since a container gets another at each start.
    pub fn last_change(&self, path: &Path) -> Nanos {
        let below_top = path.ancestors().filter(|it| it.parent().is_some());
        let points = below_top.filter_map(|it| self.0.get(&*it.to_string_lossy()));
        points.map(|it| it.since).max().unwrap_or(0)
    }
}
