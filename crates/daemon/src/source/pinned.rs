//! A file as it was when its source was opened.

use std::fs::{File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use rustix::fs::{SeekFrom, makedev, seek};
use rustix::io::{ReadWriteFlags, preadv, preadv2, retry_on_intr};
use tagflow_protocol::SECOND;
use tagflow_protocol::io::{Assurance, FileState};
use tagflow_protocol::request::{Code, Error};

use super::quiet::{Guard, Unrest, changed_ns, is_old, lacks_writer};
use super::roots::{Roots, io_fault};
use super::visits::cached;
use super::writeback::{Writeback, has_lost_first_block, take_error};
use super::{Fault, Wait, error, unusable};

/// File system types, from `statfs(2)`.
const XFS: u32 = 0x5846_5342;
const EXT4: u32 = 0xef53;
const BTRFS: u32 = 0x9123_683e;
const DISKS: [u32; 3] = [XFS, EXT4, BTRFS];
const OVERLAY: u32 = 0x794c_7630;
const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
/// NFS and the two of SMB. They refuse a lease whenever their server has granted none.
const NEEDS_SERVERS_LEASE: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Where a file's bytes are, which decides whether they can be read without waiting.
#[derive(Debug, PartialEq, Eq)]
enum Medium {
    Memory,
    /// A local disk. The kernel can be told to read only what it has cached.
    Disk,
    /// Even opening the file may wait for a server.
    Other,
}

/// A file's device, number and time of birth. Its caller's right to read it was checked, and holds
/// for no other file that takes its name or its number.
pub(super) type Identity = (u64, u64, Option<SystemTime>);

fn identity(meta: &Metadata) -> Identity {
    (meta.dev(), meta.ino(), meta.created().ok())
}

#[derive(Debug)]
pub(super) struct Pinned {
    pub path: Box<str>,
    pub length: u64,
    pub identity: Identity,
    modified_ns: u64,
    changed_ns: u64,
    /// Its next change would move that time.
    was_old: bool,
    medium: Medium,
    /// Without one, only a digest can show that the file's bytes are the same.
    guard: Result<Guard, Unrest>,
    pub is_on_local_disk: bool,
    is_on_xfs: bool,
    /// Kept unless the file is in memory, if there was room. Without, it has no guard.
    pub writeback: Option<Arc<Writeback>>,
    /// A lease is refused only for a writer.
    shows_writers: bool,
    /// It has no guard, and can have a writer that no lease shows.
    pub hides_writers: bool,
    /// A read has missed the cache. Even one that does not wait for its bytes starts the disk on
    /// them, which can block, so no other is tried.
    cold: AtomicBool,
    /// For [`FileState::doubt`].
    pub doubt: OnceLock<Box<Error>>,
}

impl Pinned {
    /// With `guarded`, also tries to show that the file gets no writer from now on.
    pub fn open(roots: &Roots, path: &str, guarded: bool) -> Result<(File, Arc<Self>), Fault> {
        let file = roots.open(path, Wait::AsNeeded)?;
        let kind = kind_of(&file);
        let disk = DISKS.contains(&kind);
        let medium = match kind {
            TMPFS | RAMFS => Medium::Memory,
            // The first read may also write the access time, which must not fall to the engine.
            _ if (disk || kind == OVERLAY)
                && read_cached(&file, 0, &mut [IoSliceMut::new(&mut [0])]).is_ok() =>
            {
                Medium::Disk
            }
            _ => Medium::Other,
        };
        // Elsewhere a lease may miss writers: those on other hosts, or that map an overlay's file.
        let is_local = disk || kind == TMPFS;
        let shows_writers = !NEEDS_SERVERS_LEASE.contains(&kind);
        let found = match guarded && is_local {
            true => Guard::new(&file, disk),
            false => file.metadata().map(|meta| {
                let seen = shows_writers.then(|| lacks_writer(&file).err());
                (Err(seen.flatten().unwrap_or(Unrest::Unknown)), meta)
            }),
        };
        let (guard, meta) = found.map_err(|cause| io_fault(path, cause))?;
        let version = (identity(&meta), changed_ns(&meta));
        let writeback = (medium != Medium::Memory)
            .then(|| Writeback::follow(&file, version))
            .flatten();
        let guard = match disk && writeback.is_none() {
            true => guard.and(Err(Unrest::Unknown)),
            false => guard,
        };
        let pinned = Self {
            path: path.into(),
            length: meta.len(),
            identity: identity(&meta),
            modified_ns: (meta.mtime() as u64)
                .wrapping_mul(SECOND)
                .wrapping_add(meta.mtime_nsec() as u64),
            changed_ns: changed_ns(&meta),
            was_old: is_old(&meta),
            medium,
            hides_writers: !is_local || matches!(guard, Err(Unrest::NoLease)),
            guard,
            is_on_local_disk: disk,
            is_on_xfs: kind == XFS,
            writeback,
            shows_writers,
            cold: AtomicBool::new(false),
            doubt: OnceLock::new(),
        };
        Ok((file, Arc::new(pinned)))
    }

    /// Opens whatever has the file's name now.
    pub fn reopen(&self, roots: &Roots, wait: Wait) -> Result<File, Fault> {
        roots.open(&self.path, wait)
    }

    /// Whether the name is seen to have this file still, with its old times. It opens nothing, and
    /// never waits.
    pub fn is_plainly_unchanged(&self) -> bool {
        let found = (self.is_quiet() && self.was_old).then(|| cached(Path::new(&*self.path)));
        found.flatten().is_some_and(|(.., it)| {
            let (device, time) = (makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ctime);
            let changed_ns = (time.tv_sec as u64)
                .wrapping_mul(SECOND)
                .wrapping_add(time.tv_nsec.into());
            (device, it.stx_ino, changed_ns) == (self.identity.0, self.identity.1, self.changed_ns)
        })
    }

    /// Succeeds if the name still has this file, at its old length unless it `may_grow`, and no
    /// writer is to be seen.
    pub fn is_at_rest(&self, roots: &Roots, may_grow: bool) -> Result<(), Fault> {
        let file = self.reopen(roots, Wait::AsNeeded)?;
        if self.shows_writers && lacks_writer(&file) == Err(Unrest::Writer) {
            return Err(self.unfinished());
        }
        let has_grown =
            |meta: Metadata| identity(&meta) == self.identity && meta.len() > self.length;
        match may_grow && file.metadata().is_ok_and(has_grown) {
            true => Ok(()),
            false => self.has_its_length(&file).map(drop),
        }
    }

    /// Succeeds if `file` is this one, at its old length. Says whether its times are the same too.
    pub fn has_its_length(&self, file: &File) -> Result<bool, Fault> {
        let meta = file.metadata();
        let meta = meta.map_err(|cause| io_fault(&self.path, cause))?;
        match identity(&meta) == self.identity && meta.len() == self.length {
            true => Ok(changed_ns(&meta) == self.changed_ns),
            false => Err(self.changed()),
        }
    }

    pub fn device(&self) -> u64 {
        self.identity.0
    }

    /// What tells it from other files and other versions, also after a boot.
    pub fn version(&self) -> [u64; 4] {
        let born = (self.identity.2).and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
        let born_ns = born.unwrap_or_default().as_nanos() as u64;
        [self.identity.1, born_ns, self.length, self.modified_ns]
    }

    /// A power cut takes a file in memory whole, and can leave any other with wrong bytes.
    pub fn is_at_risk(&self) -> bool {
        self.medium != Medium::Memory
    }

    pub fn awaits_sync(&self) -> bool {
        self.is_at_risk() && !self.writeback.as_ref().is_some_and(|it| it.is_synced())
    }

    /// `file` is a new opening of it.
    pub fn sync(&self, file: &File) -> io::Result<()> {
        (self.writeback.as_ref()).map_or_else(|| file.sync_all(), |it| it.sync(file))
    }

    /// Fails on what a local disk still shows of a failed writeback, even of one before the call. It proves nothing.
    pub fn check_traces(&self, roots: &Roots) -> Result<(), Fault> {
        if !self.is_on_xfs && (self.writeback.is_some() || !self.is_on_local_disk) {
            return Ok(());
        }
        let file = self.reopen(roots, Wait::AsNeeded)?;
        let lost =
            take_error(&file).and_then(|()| Ok(self.is_on_xfs && has_lost_first_block(&file)?));
        match lost.map_err(|cause| self.unwritten(cause))? {
            true => Err(self.unwritten(io::Error::other(
                "its first block was never written; write it again",
            ))),
            false => Ok(()),
        }
    }

    /// On a local disk. Blocks that no write has reached count too.
    pub fn has_holes(&self, roots: &Roots) -> Result<bool, Fault> {
        let has_one = |file| seek(file, SeekFrom::Hole(0)).is_ok_and(|at| at < self.length);
        Ok(self.is_on_local_disk && has_one(self.reopen(roots, Wait::AsNeeded)?))
    }

    pub fn unwritten(&self, cause: io::Error) -> Fault {
        let cause = format_args!("may have lost bytes on the way to its disk: {cause}");
        unusable(Code::HostLost, &self.path, cause)
    }

    pub fn state(&self) -> FileState {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let watch = self.guard.as_ref().ok().and_then(|it| it.watch.as_ref());
        let lacked_writer = !self.had_writer() && !self.hides_writers;
        FileState {
            path: FileState::key(&self.path),
            state: hasher.hash_one((self.identity, self.length, self.changed_ns)),
            length: self.length,
            watch: watch.map(|watch| watch.id),
            doubt: self.doubt.get().cloned(),
            assurance: match watch {
                _ if self.is_on_local_disk && self.was_old && lacked_writer => Assurance::Settled,
                Some(watch) => Assurance::Watched {
                    id: watch.id,
                    handle: watch.clone(),
                },
                None => Assurance::Nothing,
            },
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.guard.is_ok()
    }

    pub fn had_writer(&self) -> bool {
        matches!(self.guard, Err(Unrest::Writer))
    }

    /// Whether a descriptor opened for `other` serves for this too.
    pub fn is_same_file(&self, other: &Self) -> bool {
        self.identity == other.identity && self.path == other.path
    }

    /// Whether it can be read without a server.
    pub fn is_local(&self) -> bool {
        self.medium != Medium::Other
    }

    /// Whether a caller that may not wait can try to open and read the file.
    pub fn seems_cached(&self) -> bool {
        self.is_local() && !self.cold.load(Relaxed)
    }

    /// Reads from `file`, which was opened at this path. With `guarded`, gives only the bytes that a
    /// quiet file had when it was pinned: a writer shows itself before it changes any, so a check
    /// after the read covers it. So does a failed writeback, before its pages can go.
    pub fn read(
        &self,
        file: &File,
        at: u64,
        buffers: &mut [IoSliceMut],
        wait: Wait,
        guarded: bool,
    ) -> Result<(), Fault> {
        let end = at + length_of(buffers);
        self.fetch(file, at, buffers, wait, guarded)?;
        self.vouch(file, end, wait, guarded)
    }

    /// The first half of [`Self::read`]. The bytes may be used only once [`Self::vouch`] has followed.
    pub fn fetch(
        &self,
        file: &File,
        at: u64,
        buffers: &mut [IoSliceMut],
        wait: Wait,
        guarded: bool,
    ) -> Result<(), Fault> {
        let length = length_of(buffers);
        if wait == Wait::AsNeeded || self.medium == Medium::Memory {
            read_whole(file, at, buffers).or_else(|cause| {
                self.vouch(file, at + length, wait, guarded)?;
                Err(io_fault(&self.path, cause))
            })
        } else if read_cached(file, at, buffers).is_ok_and(|read| read as u64 == length) {
            Ok(())
        } else {
            self.cold.store(true, Relaxed);
            Err(Fault::Busy)
        }
    }

    /// The second half, for any number of reads that went no further than `end`.
    pub fn vouch(&self, file: &File, end: u64, wait: Wait, guarded: bool) -> Result<(), Fault> {
        if let Some(writeback) = self.writeback.as_ref().filter(|_| guarded) {
            writeback.check().map_err(|cause| self.unwritten(cause))?;
        }
        let fault = |cause| io_fault(&self.path, cause);
        let meta = file.metadata().map_err(fault)?;
        let holds = || match &self.guard {
            Ok(guard) => guard.holds(file, &meta, wait).ok_or(Fault::Busy),
            Err(_) => Ok(false),
        };
        let same = identity(&meta) == self.identity
            && meta.len() >= end
            && (!guarded || (meta.len() == self.length && holds()?));
        if !same {
            return Err(self.changed());
        }
        Ok(())
    }

    pub fn changed(&self) -> Fault {
        let cause = "changed while it was being read";
        Fault::Passing(error(Code::SourceChanged, &self.path, cause))
    }

    /// For a late file that can hide a writer.
    pub fn unreadied(&self) -> Fault {
        let cause = "is late, and could have a writer that the daemon cannot see; call `ready` on its \
                     sender once it is in place, or declare `final` or its `crc32c`, or keep it on ext4, \
                     XFS, Btrfs or tmpfs and give the daemon CAP_LEASE";
        Fault::Passing(error(Code::SourceChanged, &self.path, cause))
    }

    pub fn unfinished(&self) -> Fault {
        let cause = "is still open for writing, and may have changed since it was submitted; close it, or declare its `crc32c`";
        Fault::Passing(error(Code::SourceChanged, &self.path, cause))
    }
}

fn kind_of(file: &File) -> u32 {
    retry_on_intr(|| rustix::fs::fstatfs(file)).map_or(0, |it| it.f_type as u32)
}

fn read_cached(file: &File, at: u64, buffers: &mut [IoSliceMut]) -> io::Result<usize> {
    Ok(preadv2(file, buffers, at, ReadWriteFlags::NOWAIT)?)
}

fn read_whole(file: &File, mut at: u64, mut buffers: &mut [IoSliceMut]) -> io::Result<()> {
    while !buffers.is_empty() {
        let count = retry_on_intr(|| preadv(file, buffers, at))?;
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        IoSliceMut::advance_slices(&mut buffers, count);
        at += count as u64;
    }
    Ok(())
}

pub(super) fn length_of(buffers: &[IoSliceMut]) -> u64 {
    buffers.iter().map(|buffer| buffer.len() as u64).sum()
}
