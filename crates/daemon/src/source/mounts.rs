//! Since when each local file system has been mounted without a break. Bytes that nobody has synced
//! last as long as that, and no longer.
//!
//! The kernel gives each mounted ext4, XFS or Btrfs a directory in sysfs, whose inode number no later
//! mount gets before the next boot. It is the same in every mount namespace, unlike a mount's ID.
//! The kernel does not say when it was made, so the daemon notes when it first sees each. That
//! record outlasts the daemon and its data disks. It also dates each one's counts of failures and of reads.

use std::collections::BTreeMap;
use std::fs::{self, File};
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

use super::disk_reads;

const DIRECTORIES: [&str; 3] = ["/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/btrfs"];
const MOUNTINFO: &str = "/proc/self/mountinfo";
const BTRFS_IOC_FS_INFO: libc::Ioctl = 0x8400_941f_u32 as _;
/// How often the disks' counts of reads are sampled.
const SAMPLE_PAUSE: Timespec = Timespec {
    tv_sec: 1,
    tv_nsec: 0,
};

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
    /// The last count of [`disk_reads`] that stood still for a while, and the uptime when it was first seen.
    #[serde(default)]
    reads: BTreeMap<Mount, (u64, Duration)>,
}

impl Table {
    /// For the first daemon of a boot, which takes the mounts that it finds for the boot's own.
    fn as_of_boot() -> Self {
        Self {
            boot: BOOT.clone(),
            seen_at: present().map(|mount| (mount, Duration::ZERO)).collect(),
            failures: BTreeMap::new(),
            reads: BTreeMap::new(),
        }
    }

    fn refresh(&mut self) {
        let dated = |mount| {
            (
                mount,
                self.seen_at.get(&mount).copied().unwrap_or_else(uptime),
            )
        };
        self.seen_at = present().map(dated).collect();
        self.failures
            .retain(|mount, _| self.seen_at.contains_key(mount));
        self.reads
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

/// For how long the disks of this file's file system have served no read of a file, at least.
pub(super) fn unread_for(file: &File) -> Option<Duration> {
    let (mount, directory) = directory_of(file)?;
    let (count, since) = *TABLE.lock().unwrap().reads.get(&mount)?;
    (disk_reads::count(&directory)? == count).then(|| uptime().saturating_sub(since))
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
        let mut samples = BTreeMap::new();
        loop {
            samples = sample_reads(&samples);
            update_record();
            if await_change(&changes, (!samples.is_empty()).then_some(&SAMPLE_PAUSE)) != Ok(0) {
                TABLE.lock().unwrap().refresh();
            }
        }
    };
    let builder = std::thread::Builder::new().name("source-mounts".into());
    builder.spawn(follow).map(drop)
}

/// A count is noted only once it has stood still since the `last` samples, so a busy disk costs no writes.
fn sample_reads(last: &BTreeMap<Mount, (u64, Duration)>) -> BTreeMap<Mount, (u64, Duration)> {
    let counts = disk_reads::all().map(|(mount, count)| (mount, (count, uptime())));
    let samples = BTreeMap::from_iter(counts);
    let reads = &mut TABLE.lock().unwrap().reads;
    for (&mount, &(count, since)) in last {
        let has = |all: &BTreeMap<_, (u64, _)>| all.get(&mount).is_some_and(|it| it.0 == count);
        if has(&samples) && !has(reads) {
            reads.insert(mount, (count, since));
        }
    }
    samples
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
