//! A real directory. Every file is reached through its handle and never by its path, which may
//! come to lead to another file system. But the next start has only the path, so a sync counts only if
//! that still leads here.

pub mod abandoned;
pub mod birthmarks;
pub mod mountinfo;
pub mod mounts;
pub mod read_only;
pub mod watch;

use std::fs::{self, TryLockError};
use std::io::{self, IoSlice};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags, SeekFrom, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags, preadv2, pwritev};
use smallvec::SmallVec;
use tagflow_protocol::HostId;

use self::mountinfo::{Mount, is_mounted};
use self::mounts::{FORMAT_PREFIX, MOUNT_PREFIX, Mounts};
use crate::FORMAT_VERSION;
use crate::disk::{Access, BLOCK, Disk, File};
use crate::error::{Context, Error};
use crate::latch::Latch;

/// Starts the name of an empty file, which has the number of the host that the directory belongs to.
const HOST_PREFIX: &str = "host-";

/// Takes the place of the format's marker in a directory that has been removed, which so is no store.
pub const REMOVED: &str = "removed";

/// A file system type of `statfs(2)`. It accepts direct I/O, and still copies.
const TMPFS: u32 = 0x0102_1994;

/// A command of `fcntl(2)`, which the `libc` crate lacks.
const F_SETSIG: libc::c_int = 10;

/// Every directory that is or was a store's has a file with one of these names.
pub fn markers() -> impl Iterator<Item = String> {
    let formats = (1..=FORMAT_VERSION).map(|version| format!("{FORMAT_PREFIX}{version}"));
    formats.chain([REMOVED.into()])
}

pub(crate) struct Directory {
    path: PathBuf,
    host: HostId,
    wants_direct: bool,
    mounts: Mounts,
    attached: Latch<Option<Arc<Attached>>>,
    /// What was mounted there when an attempt to attach began, until it is detached.
    tried: Latch<Option<Arc<Mount>>>,
    /// An operator has said that whatever is there is meant.
    is_added: AtomicBool,
    /// How often it has been detached.
    detachments: AtomicU32,
    /// The other file systems on its path, which show through if its own is unmounted.
    beneath: Latch<Vec<u64>>,
    /// Where its own was last mounted. That tells for a bind mount, which need not be another device.
    point: Latch<Option<PathBuf>>,
}

/// A directory's path, and the device and inode that it led to.
struct Address {
    path: PathBuf,
    identity: (u64, u64),
}

impl Address {
    fn check(&self) -> io::Result<()> {
        match self.path.metadata() {
            Ok(now) if (now.dev(), now.ino()) == self.identity => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other("it has been unmounted or moved")),
        }
    }
}

/// An open directory, which is locked against other processes.
struct Attached {
    handle: fs::File,
    address: Arc<Address>,
    mount: Option<Mount>,
    direct: bool,
    in_memory: bool,
    keeps_holes: bool,
}

impl Directory {
    /// It touches nothing until [`Disk::attach`].
    pub fn new(path: &Path, host: HostId, wants_direct: bool, mounts: Mounts) -> Self {
        Self {
            path: path.into(),
            host,
            wants_direct,
            mounts,
            attached: Latch::default(),
            tried: Latch::default(),
            is_added: false.into(),
            detachments: 0.into(),
            beneath: Latch::default(),
            point: Latch::default(),
        }
    }

    fn attached(&self) -> io::Result<Arc<Attached>> {
        let missing = || io::Error::new(io::ErrorKind::NotFound, "its directory is not open");
        self.attached.lock().clone().ok_or_else(missing)
    }

    fn shows_beneath(&self, path: &Path) -> bool {
        let point = self.point.lock().clone();
        let is_bare = |point: PathBuf| {
            Mount::under(path).is_some_and(|now| now.point != point && point.starts_with(now.point))
        };
        (devices(path).first()).is_some_and(|device| self.beneath.lock().contains(device))
            || point.is_some_and(is_bare)
    }

    /// Creates the directory if needed, locks it, and checks that it is this program's and host's.
    fn claim(&self) -> Result<Attached, Error> {
        let name = self.name();
        let path = std::path::absolute(&self.path).to("find", &name)?;
        if self.shows_beneath(&path) {
            return Err(io::Error::other("its disk is not mounted")).to("use", &name);
        }
        if let Some(point) = self.mounts.awaited(&path) {
            let cause = format!(
                "nothing is mounted at {}: mount its disk, or to use the file system beneath, put \
                 an empty file {FORMAT_PREFIX}{FORMAT_VERSION} in the directory and restart",
                point.display()
            );
            return Err(io::Error::other(cause)).to("use", &name);
        }
        if self.mounts.needs_adding(&path) && !self.is_added.load(SeqCst) {
            let cause = format!(
                "its volume has been in use, and is now empty: mount the right one and restart, or if it is a \
                 new disk, run `tagflow disk add {name}`. If no other directory works, put an empty file \
                 {FORMAT_PREFIX}{FORMAT_VERSION} in it instead"
            );
            return Err(io::Error::other(cause)).to("use", &name);
        }
        create_durably(&path).to("create", &name)?;
        let handle = fs::File::open(&path).to("open", &name)?;
        match handle.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(self.path.clone())),
            Err(TryLockError::Error(cause)) => return Err(cause).to("lock", &name),
        }
        let metadata = handle.metadata().to("open", &name)?;
        let mut beneath = devices(&path.canonicalize().to("find", &name)?);
        let own = beneath.first().copied();
        beneath.retain(|device| Some(*device) != own);
        *self.beneath.lock() = beneath;
        let kind = rustix::fs::fstatfs(&handle).map(|stats| stats.f_type as u32);
        let (mount, identity) = (Mount::of(&handle), (metadata.dev(), metadata.ino()));
        *self.point.lock() = mount.as_ref().map(|it| it.point.clone());
        let mut attached = Attached {
            mount,
            handle,
            address: Arc::new(Address { path, identity }),
            direct: self.wants_direct,
            in_memory: kind == Ok(TMPFS),
            keeps_holes: kind == Ok(libc::BTRFS_SUPER_MAGIC as u32),
        };
        let files = attached.list().to("list", &name)?;
        files.iter().try_for_each(|file| self.check_marker(file))?;
        self.mounts.note(&attached.address.path);
        let marker = files.into_iter().find(|f| f.starts_with(FORMAT_PREFIX));
        let opened = match marker {
            Some(marker) => attached.open(&marker, Access::Read),
            None => attached.open(&format!("{FORMAT_PREFIX}{FORMAT_VERSION}"), Access::Create),
        };
        // This is how open(2) says that the file system has no direct I/O.
        attached.direct &= !opened.is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput);
        Ok(attached)
    }

    /// A host that took up another's records would break the promises that it has made as a keeper.
    fn check_marker(&self, file: &str) -> Result<(), Error> {
        let (directory, host) = (self.path.clone(), self.host);
        let is_known = |found: &str| (1..=FORMAT_VERSION).any(|known| known.to_string() == found);
        let owner = file.strip_prefix(HOST_PREFIX).and_then(|n| n.parse().ok());
        if let Some(found) = file.strip_prefix(FORMAT_PREFIX).filter(|f| !is_known(f)) {
            let found = found.into();
            Err(Error::UnknownFormat { directory, found })
        } else if let Some(owner) = owner.filter(|&owner| owner != host) {
            Err(Error::OtherHost {
                directory,
                owner,
                host,
            })
        } else {
            Ok(())
        }
    }

    /// An older daemon would drop the records that it does not know. The directory is synced before
    /// any is written.
    fn mark(&self, attached: &Attached) -> io::Result<()> {
        let (marker, handle) = (format!("{FORMAT_PREFIX}{FORMAT_VERSION}"), &attached.handle);
        for file in attached.list()? {
            if file.starts_with(FORMAT_PREFIX) && file != marker {
                rustix::fs::renameat(handle, &file, handle, &marker)?;
            } else if file == REMOVED
                || (file.starts_with(MOUNT_PREFIX) && !self.mounts.remembered.contains(&file))
            {
                rustix::fs::unlinkat(handle, &file, AtFlags::empty())?;
            }
        }
        attached.open(&marker, Access::Create)?;
        // A disk that takes no new file can still keep its journal.
        let host = format!("{HOST_PREFIX}{}", self.host);
        for marker in self.mounts.remembered.iter().chain([&host]) {
            let _ = attached.open(marker, Access::Create);
        }
        Ok(())
    }
}

impl Attached {
    fn list(&self) -> io::Result<Vec<String>> {
        rustix::fs::Dir::read_from(&self.handle)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<RealFile> {
        let direct = self.direct && access != Access::ReadCached;
        let mut flags = match access {
            Access::Read | Access::ReadCached | Access::ReadDevice => OFlags::RDONLY,
            Access::Write => OFlags::RDWR,
            Access::Create => OFlags::RDWR | OFlags::CREATE,
        };
        flags.set(OFlags::DIRECT, direct);
        let mode = Mode::RUSR | Mode::WUSR;
        let file = rustix::fs::openat(&self.handle, name, flags | OFlags::CLOEXEC, mode)?.into();
        if access == Access::ReadCached {
            // The reader chooses what to prefetch. The kernel would guess at megabytes.
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        } else if access == Access::ReadDevice && !direct {
            rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
        }
        let directory = self.address.clone();
        Ok(RealFile {
            file,
            direct,
            is_cached: !direct && !self.in_memory,
            directory,
        })
    }
}

impl Drop for Attached {
    fn drop(&mut self) {
        // Closing is not enough while a child between fork and exec shares the descriptor.
        let _ = self.handle.unlock();
    }
}

/// Of the file systems that are mounted on a path, from its own outwards.
fn devices(path: &Path) -> Vec<u64> {
    let points = path.ancestors().filter(|path| is_mounted(path));
    Vec::from_iter(points.filter_map(|point| Some(point.metadata().ok()?.dev())))
}

/// Creates a directory and its missing parents so that they outlast a power cut. Only this user may open them.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let missing = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)?;
    for parent in path.ancestors().skip(1).take(missing) {
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

impl Disk for Directory {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn attach(&self) -> Result<(), Error> {
        abandoned::check(&self.path).to("use", &self.name())?;
        let detachments = self.detachments.load(SeqCst);
        let path = std::path::absolute(&self.path).to("find", &self.name())?;
        Mount::trace(&path, |mount| {
            let mut tried = self.tried.lock();
            if self.detachments.load(SeqCst) == detachments {
                *tried = mount.map(Arc::new);
            }
        });
        let same = (self.attached().ok()).filter(|old| old.address.check().is_ok());
        let attached = match same {
            Some(same) => same,
            None => Arc::new(self.claim()?),
        };
        let mut current = self.attached.lock();
        if self.detachments.load(SeqCst) != detachments {
            // This attempt has hung, and another disk may have taken its place.
            return Err(crate::directory::watch::hang()).to("use", &self.name());
        }
        let _before = current.replace(attached.clone());
        drop(current);
        self.mark(&attached).to("write in", &self.name())
    }

    fn accept_empty(&self) {
        self.is_added.store(true, SeqCst);
    }

    fn detach(&self) {
        self.detachments.fetch_add(1, SeqCst);
        *self.tried.lock() = None;
        let attached = self.attached.lock().take();
        // A read may still have the handle.
        attached.map(|attached| attached.handle.unlock());
    }

    fn is_replaced(&self) -> bool {
        let Ok(path) = std::path::absolute(&self.path) else {
            return false;
        };
        let (attached, tried) = (self.attached().ok(), self.tried.lock().clone());
        let old = attached
            .as_ref()
            .map_or(tried.as_deref(), |it| it.mount.as_ref());
        // On the same disk mounted again, a late write could undo what has been written since.
        let is_other = |old: &Mount| Mount::under(&path).is_some_and(|it| it.device != old.device);
        old.is_some_and(|old| old.is_unmounted() && is_other(old)) && !self.shows_beneath(&path)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.attached()?.list()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.attached()?.open(name, access)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let handle = &self.attached()?.handle;
        Ok(rustix::fs::unlinkat(handle, name, AtFlags::empty())?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let handle = &self.attached()?.handle;
        Ok(rustix::fs::renameat(handle, from, handle, to)?)
    }

    fn birthmarks(&self, name: &str) -> io::Result<Vec<u64>> {
        // The file may be an operator's, which the daemon cannot open.
        let (handle, flags) = (&self.attached()?.handle, OFlags::PATH | OFlags::CLOEXEC);
        birthmarks::of(&rustix::fs::openat(handle, name, flags, Mode::empty())?.into())
    }

    fn sync(&self) -> io::Result<()> {
        let attached = self.attached()?;
        attached.handle.sync_all()?;
        attached.address.check()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.attached()?.handle)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    fn total_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.attached()?.handle)?;
        Ok(stats.f_blocks.saturating_mul(stats.f_frsize))
    }

    fn file_system(&self) -> Option<u64> {
        let attached = self.attached().ok()?;
        Some((attached.mount.as_ref()).map_or(attached.address.identity.0, |mount| mount.device))
    }

    fn is_direct(&self) -> bool {
        self.attached().map_or(self.wants_direct, |a| a.direct)
    }

    fn is_memory(&self) -> bool {
        self.attached().is_ok_and(|attached| attached.in_memory)
    }

    fn keeps_holes(&self) -> bool {
        self.attached().is_ok_and(|attached| attached.keeps_holes)
    }

    fn writes_by_copying(&self) -> bool {
        self.attached().is_ok_and(|a| !a.direct || a.in_memory)
    }
}

struct RealFile {
    file: fs::File,
    direct: bool,
    /// Its writes go through the page cache to a device.
    is_cached: bool,
    directory: Arc<Address>,
}

impl RealFile {
    /// It asks for no times, since the next write would then have to store a new one.
    fn links(&self) -> io::Result<u32> {
        Ok(rustix::fs::statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink)
    }
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        // Part of a block can only be the file's end, and direct I/O could not go on from there.
        while filled < buffer.len() && filled % BLOCK == 0 {
            let at = offset + filled as u64;
            match rustix::io::retry_on_intr(|| {
                rustix::io::pread(&self.file, &mut buffer[filled..], at)
            })? {
                0 => break,
                count => filled += count,
            }
        }
        Ok(filled)
    }

    fn is_cached(&self, offset: u64) -> bool {
        let mut byte = [0];
        let (first, flags) = (
            &mut [io::IoSliceMut::new(&mut byte)],
            ReadWriteFlags::NOWAIT,
        );
        preadv2(&self.file, first, offset, flags).is_ok()
    }

    fn prefetch(&self, offset: u64, length: u64) {
        // Only advice: the read that follows reports any error.
        let _ = rustix::fs::fadvise(&self.file, offset, NonZero::new(length), Advice::WillNeed);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_runs_at(&[bytes], offset)
    }

    fn write_runs_at(&self, runs: &[&[u8]], mut offset: u64) -> io::Result<()> {
        // XFS sets space aside past a cached write that extends a file, which would look like another program's.
        let end = offset + runs.iter().map(|it| it.len() as u64).sum::<u64>();
        if self.is_cached && self.size()? < end {
            self.file.set_len(end)?;
        }
        let mut slices = SmallVec::<[_; 4]>::from_iter(runs.iter().map(|it| IoSlice::new(it)));
        let mut left = &mut slices[..];
        while offset < end {
            match rustix::io::retry_on_intr(|| pwritev(&self.file, left, offset))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => {
                    IoSlice::advance_slices(&mut left, count);
                    offset += count as u64;
                }
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        if self.links()? == 0 {
            let cause = "the file has been deleted";
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        if !self.direct {
            // Linux marks pages clean when their write fails, so the cache can hold bytes that
            // the disk never got. Dropping it also doubles the rate of buffered writes.
            rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?;
        }
        self.directory.check()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        let (metadata, mut ranges) = (self.file.metadata()?, Vec::<Range<u64>>::new());
        // To look for holes, tmpfs visits every page.
        if metadata.blocks() * 512 >= metadata.len() {
            ranges.push(0..metadata.len());
            return Ok(ranges);
        }
        loop {
            let after = ranges.last().map_or(0, |last| last.end);
            match rustix::fs::seek(&self.file, SeekFrom::Data(after)) {
                Err(Errno::NXIO) => return Ok(ranges),
                start => ranges.push(start?..rustix::fs::seek(&self.file, SeekFrom::Hole(start?))?),
            }
        }
    }

    fn reserve(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, size) {
            Err(Errno::OPNOTSUPP) => self.file.set_len(size.max(self.size()?)),
            other => Ok(other?),
        }
    }

    fn check_sole_use(&self) -> io::Result<()> {
        if self.links()? != 1 {
            return Err(Errno::MLINK.into());
        }
        // Only a sole opening gets a write lease. Whoever opens the file meanwhile causes a signal, which
        // is changed to one that is ignored.
        for (command, argument) in [
            (F_SETSIG, libc::SIGURG),
            (libc::F_SETLEASE, libc::F_WRLCK),
            (libc::F_SETLEASE, libc::F_UNLCK),
        ] {
            // SAFETY: the descriptor is open, and these commands take an integer.
            if unsafe { libc::fcntl(self.file.as_raw_fd(), command, argument) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn punch(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, offset, length)?)
    }
}
