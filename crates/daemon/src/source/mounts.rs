//! Since when each local file system has been mounted without a break. Bytes that nobody has synced
//! last as long as that, and no longer.
//!
//! The kernel gives each mounted ext4, XFS or Btrfs a directory in sysfs, whose inode number no later
//! mount gets before the next boot. It is the same in every mount namespace, unlike a mount's ID.
//! The kernel does not say when it was made, so the daemon notes when it first sees each. That
//! record outlasts the daemon and its data disks. It also dates the other changes that no file's times show.

mod points;
mod steps;

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{major, minor};
use rustix::io::retry_on_intr;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use tagflow_protocol::Nanos;

use self::points::MountPoints;
use self::steps::Steps;
use crate::clock;

const DIRECTORIES: [&str; 3] = ["/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/btrfs"];
const MOUNTINFO: &str = "/proc/self/mountinfo";
const BTRFS_IOC_FS_INFO: libc::Ioctl = 0x8400_941f_u32 as _;
/// In place of the inode of a root that has yet to be found.
const UNSEEN: u64 = 0;

/// Names this boot of the machine. Without the kernel's name, no earlier daemon is taken to share it.
pub(super) static BOOT: LazyLock<String> = LazyLock::new(|| {
    let name = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    name.unwrap_or_else(|_| crate::random::random().to_string())
});

/// Tells of changes while the thread that follows them is behind, as when the process has just been woken.
static CHANGES: OnceLock<File> = OnceLock::new();
static TABLE: LazyLock<Mutex<Table>> = LazyLock::new(|| Mutex::new(Table::as_of_boot()));

/// The file that keeps the table, and what that has.
static RECORD: Mutex<Option<(PathBuf, Option<Table>)>> = Mutex::new(None);

/// One time of a file system's being mounted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Mount(pub u64);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Table {
    boot: String,
    /// The machine's uptime when each was first seen.
    seen_at: BTreeMap<Mount, Duration>,
    /// The failures that each has counted, if any, and when that count was first seen.
    #[serde(default)]
    failures: BTreeMap<Mount, (u64, SystemTime)>,
    #[serde(default = "MountPoints::as_of_boot")]
    points: MountPoints,
    /// The inode that each root was last seen to name, and since when, as in [`last_change`].
    #[serde(default)]
    roots: BTreeMap<String, (u64, Nanos)>,
    #[serde(default)]
    steps: Steps,
    /// The uptime when a daemon last followed one of 0.5.0, whose record lacks this.
    #[serde(default = "uptime")]
    upgraded_at: Duration,
}

impl Table {
    /// For the first daemon of a boot, which takes the mounts that it finds for the boot's own.
    fn as_of_boot() -> Self {
        Self {
            points: MountPoints::as_of_boot(),
            boot: BOOT.clone(),
            seen_at: present().map(|mount| (mount, Duration::ZERO)).collect(),
            failures: BTreeMap::new(),
            roots: BTreeMap::new(),
            steps: Steps::default(),
            upgraded_at: Duration::ZERO,
        }
    }

    /// Gives the uptime.
    fn read_clocks(&mut self) -> Duration {
        let (uptime, wall) = clock::now_with(|| (uptime(), clock::kernel_time())).1;
        self.steps.note(uptime, wall.saturating_sub(uptime));
        uptime
    }

    fn refresh(&mut self) {
        self.read_clocks();
        self.points
            .refresh(clock::kernel_time().as_nanos() as Nanos);
        let dated = |mount| {
            (
                mount,
                self.seen_at.get(&mount).copied().unwrap_or_else(uptime),
            )
        };
        self.seen_at = present().map(dated).collect();
        self.failures
            .retain(|mount, _| self.seen_at.contains_key(mount));
    }

    fn save(&self, record: &Path) -> io::Result<()> {
        let draft = record.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_data()?;
        fs::rename(draft, record)
    }
}

impl Mount {
    /// `None` for other kinds of file system.
    pub fn of(file: &File) -> Option<Self> {
        directory_of(file).map(|(mount, _)| mount)
    }
}

/// The mount that has this file, and its directory in sysfs.
pub(super) fn directory_of(file: &File) -> Option<(Mount, PathBuf)> {
    let device = file.metadata().ok()?.dev();
    let name = match major(device) {
        0 => btrfs_name(file)?,
        major => fs::read_link(format!("/sys/dev/block/{major}:{}", minor(device))).ok()?,
    };
    let name = name.file_name()?;
    DIRECTORIES.iter().find_map(|kind| {
        let directory = Path::new(kind).join(name);
        Some((Mount(directory.metadata().ok()?.ino()), directory))
    })
}

/// For how long a file system has been mounted, at least. One whose mounts cannot be told apart
/// counts from the boot.
pub(super) fn age(mount: Option<Mount>) -> Duration {
    let Some(mount) = mount else {
        return uptime();
    };
    let mut table = TABLE.lock().unwrap();
    if !table.seen_at.contains_key(&mount) {
        table.refresh();
    }
    (table.seen_at.get(&mount)).map_or(Duration::ZERO, |&seen_at| uptime().saturating_sub(seen_at))
}

/// The same for the newest of all.
pub(super) fn least_age() -> Duration {
    let newest = current().seen_at.values().copied().max();
    uptime().saturating_sub(newest.unwrap_or_default())
}

/// When something was last seen to be mounted or unmounted along a path with no links, on the clock that dates files.
pub(super) fn last_change(path: &Path) -> Nanos {
    current().points.last_change(path)
}

/// When a daemon last followed one of 0.5.0, which dated no binds, as in [`last_change`]. It is 0 if none has.
pub(super) fn last_upgrade() -> Nanos {
    match TABLE.lock().unwrap().upgraded_at {
        Duration::ZERO => 0,
        at => (clock::kernel_time() + at)
            .saturating_sub(uptime())
            .as_nanos() as Nanos,
    }
}

pub(super) fn is_point(path: &Path) -> bool {
    current().points.has(path)
}

/// Whether it shows a part of a file system, and so a directory that could be swapped unseen.
pub(super) fn is_bound(path: &Path) -> bool {
    current().points.is_bound(path)
}

/// Records which directory a root is, and gives when it became that, as in [`last_change`]. A difference is dated now,
/// unless `date` knows better. It may wait for a disk.
pub(super) fn note_root(root: &Path, date: impl FnOnce() -> Option<Nanos>) -> Nanos {
    // Btrfs repeats its inode numbers in each subvolume, which has a device with no driver.
    let number = |it: Metadata| match major(it.dev()) {
        0 => it.ino() ^ it.dev().rotate_left(32),
        _ => it.ino(),
    };
    let (found, name) = (
        root.metadata().map_or(UNSEEN, number),
        root.to_string_lossy(),
    );
    let seen = TABLE.lock().unwrap().roots.get(&*name).copied();
    let since = match seen {
        Some((number, since)) if found == number || found == UNSEEN => return since,
        Some(_) => date().unwrap_or_else(|| clock::kernel_time().as_nanos() as Nanos),
        None => 0,
    };
    let mut table = TABLE.lock().unwrap();
    let seen = table.roots.entry(name.into()).or_default();
    let since = since.max(seen.1);
    *seen = (found, since);
    drop(table);
    update_record();
    since
}

/// Has those of these roots that are new dated when they are first seen, as if they had been missing until then.
pub fn expect_roots<'a>(roots: impl Iterator<Item = &'a PathBuf>) {
    let mut table = TABLE.lock().unwrap();
    for root in roots {
        (table.roots.entry(root.to_string_lossy().into())).or_insert((UNSEEN, 0));
    }
    drop(table);
    update_record();
}

/// What has happened to this machine since some moment.
pub(super) struct Events {
    /// How far the clock that dates files may have stepped forward.
    pub clock_gain: Duration,
    /// A daemon of 0.5.0 has given way to a later release.
    pub has_upgraded: bool,
}

pub(super) fn events_within(age: Duration) -> Events {
    let mut table = TABLE.lock().unwrap();
    let then = table.read_clocks().saturating_sub(age);
    Events {
        clock_gain: table.steps.gain_since(then),
        has_upgraded: table.upgraded_at > then,
    }
}

fn current() -> MutexGuard<'static, Table> {
    let mut table = TABLE.lock().unwrap();
    let at_once = Some(&Timespec::default());
    if CHANGES.get().map(|it| await_change(it, at_once)) != Some(Ok(0)) {
        table.refresh();
    }
    table
}

/// Gives 1 if the mounts have changed since this descriptor last said so.
fn await_change(mountinfo: &File, limit: Option<&Timespec>) -> rustix::io::Result<usize> {
    retry_on_intr(|| poll(&mut [PollFd::new(mountinfo, PollFlags::PRI)], limit))
}

/// Takes up what earlier daemons of this boot left in the file `record`, and keeps it up to date.
pub fn follow_mounts(record: PathBuf) -> io::Result<()> {
    let changes = File::open(MOUNTINFO)?;
    let _ = CHANGES.set(File::open(MOUNTINFO)?);
    let mut table = TABLE.lock().unwrap();
    match fs::read(&record).map(|bytes| serde_json::from_slice::<Table>(&bytes)) {
        Ok(Ok(earlier)) if earlier.boot == *BOOT => *table = earlier,
        Ok(Ok(_)) => {}
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        // Any mount may be later than the record that was lost.
        Ok(Err(_)) | Err(_) => table.seen_at.clear(),
    }
    table.refresh();
    drop(table);
    *RECORD.lock().unwrap() = Some((record, None));
    // Otherwise the next daemon could date a mount after files that this one was asked to send.
    update_record();
    let follow = move || {
        loop {
            let _ = await_change(&changes, None);
            TABLE.lock().unwrap().refresh();
            update_record();
        }
    };
    let builder = std::thread::Builder::new().name("source-mounts".into());
    builder.spawn(follow).map(drop)
}

fn update_record() {
    let Some((record, saved)) = &mut *RECORD.lock().unwrap() else {
        return;
    };
    let table = TABLE.lock().unwrap().clone();
    if saved.as_ref() != Some(&table) {
        match table.save(record) {
            Ok(()) => *saved = Some(table),
            Err(error) => tracing::warn!(%error, ?record, "cannot record the mounts"),
        }
    }
}

/// When a daemon first saw this count of failures on this mount. None can have happened since.
pub(super) fn first_sight(mount: Mount, count: u64) -> SystemTime {
    let (mut table, now) = (TABLE.lock().unwrap(), SystemTime::now());
    if let Some(&(_, since)) = table.failures.get(&mount).filter(|it| it.0 == count) {
        return since;
    }
    table.failures.insert(mount, (count, now));
    drop(table);
    update_record();
    now
}

fn present() -> impl Iterator<Item = Mount> {
    let entries = DIRECTORIES.iter().flat_map(fs::read_dir).flatten();
    entries.flatten().map(|entry| Mount(entry.ino()))
}

fn uptime() -> Duration {
    (clock_gettime(ClockId::Boottime).try_into()).expect("the uptime is positive")
}

/// The UUID of the Btrfs that has this file.
fn btrfs_name(file: &File) -> Option<PathBuf> {
    let mut info = [0u8; 1024];
    // SAFETY: the descriptor is open, and the buffer has the size that the request names.
    let status = unsafe { libc::ioctl(file.as_raw_fd(), BTRFS_IOC_FS_INFO, info.as_mut_ptr()) };
    let groups = [16..20, 20..22, 22..24, 24..26, 26..32].map(|range| hex::encode(&info[range]));
    (status == 0).then(|| groups.join("-").into())
}
