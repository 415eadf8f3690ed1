//! Counts the opener's threads on each device, so that a dead disk or mount cannot take them all.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, makedev, openat2, statx};

/// No more than this many work at once, so a device is full only if some of them hang.
pub(super) const MOST_VISITS: usize = 16;

static VISITS: Mutex<BTreeMap<u64, usize>> = Mutex::new(BTreeMap::new());

/// A thread's leave to make calls that wait for one device.
pub(super) struct Visit(u64);

impl Visit {
    pub fn to(device: u64) -> Option<Self> {
        let mut visits = VISITS.lock().unwrap();
        let count = visits.entry(device).or_default();
        (*count < MOST_VISITS).then(|| {
            *count += 1;
            Self(device)
        })
    }

    /// To the device that a walk of `path` would have to ask first.
    pub fn along(path: &Path) -> Option<Self> {
        Self::to(path.ancestors().find_map(cached_device).unwrap_or(0))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut visits = VISITS.lock().unwrap();
        visits.entry(self.0).and_modify(|count| *count -= 1);
        visits.retain(|_, count| *count > 0);
    }
}

/// The device that a file is on, if that can be told without asking a disk or a server.
fn cached_device(path: &Path) -> Option<u64> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(file, "", cached, StatxFlags::empty()).ok()?;
    Some(makedev(found.stx_dev_major, found.stx_dev_minor))
}
