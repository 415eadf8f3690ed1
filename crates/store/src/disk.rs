//! The store's only way to the file system, and so the place to inject faults.

use std::fs::{self, TryLockError};
use std::io;
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::Errno;
use tagflow_protocol::HostId;

use crate::FORMAT_VERSION;
use crate::error::{Context, Error};

/// Every read and write is aligned to this, in the file and in memory, as direct I/O needs.
/// Because a block is never written twice in one file's life as a log, a torn write cannot harm
/// bytes that were synced before.
pub const BLOCK: usize = 4096;

/// One flat directory.
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    fn open(&self, name: &str, create: bool) -> io::Result<Box<dyn File>>;
    /// Opens a file to read it through the page cache.
    fn open_cached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open(name, false)
    }
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes created and removed names durable.
    fn sync(&self) -> io::Result<()>;
    fn available_bytes(&self) -> io::Result<u64>;
    /// The size of the whole file system.
    fn total_bytes(&self) -> io::Result<u64>;
    /// Whether reads and writes bypass the page cache.
    fn is_direct(&self) -> bool;
    /// Whether a write is a copy by the calling thread, and not a request to a device.
    fn writes_by_copying(&self) -> bool {
        !self.is_direct()
    }
}

/// An open file of a [`Disk`].
pub trait File: Send + Sync {
    /// Returns less than `buffer.len()` only at the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Starts to bring a range into the page cache.
    fn prefetch(&self, _offset: u64, _length: u64) {}
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Makes the contents durable. Later reads see what the disk holds, not what a cache does.
    fn sync(&self) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    /// Grows the file to at least `size`, with space set aside for all of it.
    fn reserve(&self, size: u64) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Frees a range's space. It reads as zeros afterwards.
    fn punch(&self, offset: u64, length: u64) -> io::Result<()>;
}

/// The version is in an empty file's name, where a flipped bit in the data cannot reach it.
const FORMAT_PREFIX: &str = "format-";

/// So is the number of the host that the directory belongs to.
const HOST_PREFIX: &str = "host-";

/// A file system type of `statfs(2)`. It accepts direct I/O, and still copies.
const TMPFS: u32 = 0x0102_1994;

/// Keeps other processes out of a directory until it is dropped.
pub(crate) struct Lock(fs::File);

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child between fork and exec shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// A real directory.
pub(crate) struct Directory {
    path: PathBuf,
    handle: fs::File,
    direct: bool,
}

impl Directory {
    /// Creates the directory if needed, locks it, and checks its format version.
    pub fn claim(path: &Path, direct: bool) -> Result<(Self, Lock), Error> {
        let name = path.display().to_string();
        create_durably(path).to("create", &name)?;
        let lock = fs::File::open(path).to("open", &name)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(path.into())),
            Err(TryLockError::Error(cause)) => return Err(cause).to("lock", &name),
        }
        let lock = Lock(lock);
        let handle = fs::File::open(path).to("open", &name)?;
        let mut directory = Self {
            path: path.into(),
            handle,
            direct,
        };

        let marker = format!("{FORMAT_PREFIX}{FORMAT_VERSION}");
        for file in directory.list().to("list", &name)? {
            let Some(found) = file.strip_prefix(FORMAT_PREFIX).filter(|_| file != marker) else {
                continue;
            };
            if !(1..FORMAT_VERSION).any(|older| older.to_string() == found) {
                return Err(Error::UnknownFormat {
                    directory: path.into(),
                    found: found.into(),
                });
            }
            // An older daemon would drop the records that it does not know. Recovery syncs the
            // directory before any is written.
            fs::rename(path.join(&file), path.join(&marker)).to("write in", &name)?;
        }
        let mut opened = directory.open(&marker, true);
        // This is how open(2) says that the file system has no direct I/O.
        if opened
            .as_ref()
            .is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput)
        {
            directory.direct = false;
            opened = directory.open(&marker, true);
        }
        opened.to("write in", &name)?;
        Ok((directory, lock))
    }

    /// Marks the directory as this host's, unless it is another's. A host that took up another's
    /// records would break the promises that it has made as a keeper.
    pub fn belong_to(&self, host: HostId) -> Result<(), Error> {
        let name = self.path.display().to_string();
        for file in self.list().to("list", &name)? {
            let owner = file.strip_prefix(HOST_PREFIX).and_then(|n| n.parse().ok());
            if let Some(owner) = owner.filter(|&owner| owner != host) {
                let directory = self.path.clone();
                return Err(Error::OtherHost {
                    directory,
                    owner,
                    host,
                });
            }
        }
        // A disk that takes no new file can still serve what it has.
        let _ = self.open(&format!("{HOST_PREFIX}{host}"), true);
        Ok(())
    }
}

/// Creates a directory and its missing parents so that they outlast a power cut.
fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    for parent in path.ancestors().skip(1).take(missing) {
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Box<dyn File>> {
        let flags = if self.direct {
            OFlags::DIRECT
        } else {
            OFlags::empty()
        };
        let file = fs::OpenOptions::new()
            .read(true)
            .write(true)
            .create(create)
            .mode(0o600)
            .custom_flags(flags.bits() as i32)
            .open(self.path.join(name))?;
        Ok(Box::new(RealFile {
            file,
            direct: self.direct,
        }))
    }

    fn open_cached(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::open(self.path.join(name))?;
        // The reader chooses what to prefetch. The kernel would guess at megabytes.
        rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        Ok(Box::new(RealFile {
            file,
            direct: false,
        }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    fn total_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        Ok(stats.f_blocks.saturating_mul(stats.f_frsize))
    }

    fn is_direct(&self) -> bool {
        self.direct
    }

    fn writes_by_copying(&self) -> bool {
        let kind = rustix::fs::fstatfs(&self.handle).map(|stats| stats.f_type as u32);
        !self.direct || kind == Ok(TMPFS)
    }
}

struct RealFile {
    file: fs::File,
    direct: bool,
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

    fn prefetch(&self, offset: u64, length: u64) {
        // Only advice: the read that follows reports any error.
        let _ = rustix::fs::fadvise(&self.file, offset, NonZero::new(length), Advice::WillNeed);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        if self.file.metadata()?.nlink() == 0 {
            let cause = "the file has been deleted";
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        if !self.direct {
            // Linux marks pages clean when their write fails, so the cache can hold bytes that
            // the disk never got. Dropping it also doubles the rate of buffered writes.
            rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn reserve(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, size) {
            Err(Errno::OPNOTSUPP) => self.file.set_len(size.max(self.size()?)),
            other => Ok(other?),
        }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn punch(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, offset, length)?)
    }
}
