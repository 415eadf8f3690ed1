//! A file as it was when its source was opened.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::{ReadWriteFlags, preadv2};
use tagflow_protocol::request::Code;

use super::quiet::{Guard, changed_ns};
use super::roots::{Roots, Version, io_fault};
use super::{Fault, Wait, unusable};

/// File system types, from `statfs(2)`: ext4, XFS and Btrfs, and then others.
const DISKS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const OVERLAY: u32 = 0x794c_7630;
const TMPFS: u32 = 0x0102_1994;

/// Where a file's bytes are, which decides whether they can be read without waiting.
#[derive(Debug, PartialEq, Eq)]
enum Medium {
    Memory,
    /// A local disk. The kernel can be told to read only what it has cached.
    Disk,
    /// Even opening the file may wait for a server.
    Other,
}

#[derive(Debug)]
pub(super) struct Pinned {
    pub path: Box<str>,
    pub version: Version,
    pub changed_ns: u64,
    device: u64,
    medium: Medium,
    /// Without one, only checksums can show that the file's bytes are the same.
    guard: Option<Guard>,
    /// A read has missed the cache. Even one that does not wait for its bytes starts the disk on
    /// them, which can block, so no other is tried.
    cold: AtomicBool,
}

impl Pinned {
    /// With `guarded`, also tries to show that the file has no writer.
    pub fn open(roots: &Roots, path: &str, guarded: bool) -> Result<(File, Arc<Self>), Fault> {
        let file = roots.open(path, Wait::AsNeeded)?.0;
        let kind = rustix::fs::fstatfs(&file).map_or(0, |stats| stats.f_type as u32);
        let disk = DISKS.contains(&kind);
        let medium = match kind {
            TMPFS => Medium::Memory,
            // The first read may also write the access time, which must not fall to the engine.
            _ if (disk || kind == OVERLAY) && read_cached(&file, 0, &mut [0]).is_ok() => {
                Medium::Disk
            }
            _ => Medium::Other,
        };
        // Elsewhere a lease misses writers: those on other hosts, or that map an overlay's file.
        let found = match guarded && (disk || kind == TMPFS) {
            true => Guard::new(&file, disk),
            false => file.metadata().map(|meta| (None, meta)),
        };
        let (guard, meta) = found.map_err(|cause| io_fault(path, cause))?;
        let pinned = Self {
            path: path.into(),
            version: Version::from(&meta),
            changed_ns: changed_ns(&meta),
            device: meta.dev(),
            medium,
            guard,
            cold: AtomicBool::new(false),
        };
        Ok((file, Arc::new(pinned)))
    }

    pub fn is_quiet(&self) -> bool {
        self.guard.is_some()
    }

    pub fn is_in_memory(&self) -> bool {
        self.medium == Medium::Memory
    }

    /// Whether a descriptor opened for `other` serves for this too.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let name = |file: &Self| (file.device, file.version.inode);
        name(self) == name(other) && self.path == other.path
    }

    /// Whether a caller that may not wait can try to open and read the file.
    pub fn seems_cached(&self) -> bool {
        self.medium != Medium::Other && !self.cold.load(Relaxed)
    }

    /// Reads from `file`, which was opened at this path. Nothing vouches for the bytes: use
    /// [`Pinned::read_guarded`], or check them.
    pub fn read(&self, file: &File, at: u64, buffer: &mut [u8], wait: Wait) -> Result<(), Fault> {
        self.read_with(file, at, buffer, wait, None)
    }

    /// Reads the bytes that a quiet file had when it was pinned.
    pub fn read_guarded(
        &self,
        file: &File,
        at: u64,
        buffer: &mut [u8],
        wait: Wait,
    ) -> Result<(), Fault> {
        let guard = self.guard.as_ref().ok_or_else(|| self.changed())?;
        self.read_with(file, at, buffer, wait, Some(guard))
    }

    /// A writer shows itself before it changes any byte, so a check after the read covers it.
    fn read_with(
        &self,
        file: &File,
        at: u64,
        buffer: &mut [u8],
        wait: Wait,
        guard: Option<&Guard>,
    ) -> Result<(), Fault> {
        let read = if wait == Wait::AsNeeded || self.medium == Medium::Memory {
            file.read_exact_at(buffer, at)
        } else if read_cached(file, at, buffer).is_ok_and(|read| read == buffer.len()) {
            Ok(())
        } else {
            self.cold.store(true, Relaxed);
            return Err(Fault::Busy);
        };
        let fault = |cause| io_fault(&self.path, cause);
        let meta = file.metadata().map_err(fault)?;
        let Version { inode, length, .. } = self.version;
        let same = (meta.dev(), meta.ino(), meta.len()) == (self.device, inode, length)
            && guard
                .map_or(Some(true), |guard| guard.holds(file, &meta, wait))
                .ok_or(Fault::Busy)?;
        if !same {
            return Err(self.changed());
        }
        read.map_err(fault)
    }

    pub fn changed(&self) -> Fault {
        let cause = "changed, or was opened for writing, after its flow was admitted";
        unusable(Code::SourceChanged, &self.path, cause)
    }
}

fn read_cached(file: &File, at: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let buffers = &mut [IoSliceMut::new(buffer)];
    Ok(preadv2(file, buffers, at, ReadWriteFlags::NOWAIT)?)
}
