//! Counts the opener's threads on each device, so that a dead disk or mount cannot take them all.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, Statx, StatxFlags, makedev, openat2,
    readlinkat, statx,
};

/// No more than this many work at once, so a device is full only if some of them hang.
pub(super) const MOST_VISITS: usize = 16;
const MOST_LINKS: usize = 8;

/// By device: the visits that are on, and how many have ended since there was none.
static VISITS: Mutex<BTreeMap<u64, (usize, u64)>> = Mutex::new(BTreeMap::new());

/// A thread's leave to make calls that wait for one device.
pub(super) struct Visit(u64);

/// A device has no room. This stays the same until a visit to it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Full(u64);

impl Visit {
    pub fn to(device: u64) -> Result<Self, Full> {
        let mut visits = VISITS.lock().unwrap();
        let (on, ended) = visits.entry(device).or_default();
        if *on >= MOST_VISITS {
            return Err(Full(*ended));
        }
        *on += 1;
        Ok(Self(device))
    }

    /// For a question to the sentinel. Those have a count of their own, so they keep no opening from the device.
    pub fn about(device: u64) -> Result<Self, Full> {
        Self::to(!device)
    }

    /// To the device that a walk of `path` would have to ask first.
    pub fn along(path: &Path) -> Result<Self, Full> {
        let mut path = PathBuf::from(path);
        for _ in 0..MOST_LINKS {
            let Some((known, file, found)) = path.ancestors().find_map(cached) else {
                break;
            };
            let visit = Self::to(makedev(found.stx_dev_major, found.stx_dev_minor))?;
            let is_link = FileType::from_raw_mode(found.stx_mode.into()) == FileType::Symlink;
            let Some(Ok(target)) = is_link.then(|| readlinkat(file, "", [])) else {
                return Ok(visit);
            };
            let rest = path.strip_prefix(known).unwrap_or(known);
            let target = known.with_file_name(OsStr::from_bytes(target.as_bytes()));
            path = target.iter().chain(rest).collect();
        }
        Self::to(0)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut visits = VISITS.lock().unwrap();
        (visits.entry(self.0)).and_modify(|(on, ended)| (*on, *ended) = (*on - 1, *ended + 1));
        visits.retain(|_, (on, _)| *on > 0);
    }
}

/// What has this name, if that can be told without asking a disk or a server.
pub(super) fn cached(path: &Path) -> Option<(&Path, OwnedFd, Statx)> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let at_hand = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(&file, "", at_hand, StatxFlags::BASIC_STATS).ok()?;
    Some((path, file, found))
}

#[cfg(test)]
#[test]
fn a_path_counts_against_the_device_that_its_links_lead_to() {
    use std::os::unix::fs::{MetadataExt, symlink};

    let dir = tempfile::tempdir().unwrap();
    symlink("/dev/shm/none/there", dir.path().join("link")).unwrap();
    for name in ["link", "link/below"] {
        // Another test may have filled the device for a while.
        let tries = (0..6_000).find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            Visit::along(&dir.path().join(name)).ok()
        });
        let visit = tries.expect("the device stays full");
        assert_eq!(visit.0, Path::new("/dev/shm").metadata().unwrap().dev());
    }
}
