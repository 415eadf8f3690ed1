//! A file as it was when its source was opened.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use rustix::io::{ReadWriteFlags, preadv2};
use tagflow_protocol::request::Code;

use super::roots::{Roots, Version, io_fault};
use super::{Fault, Wait, unusable};

/// File system types, from `statfs(2)`: ext4, XFS, Btrfs and overlayfs, and then tmpfs.
const LOCAL: [u32; 4] = [0xef53, 0x5846_5342, 0x9123_683e, 0x794c_7630];
const TMPFS: u32 = 0x0102_1994;
const MAX_PINS: usize = 4_096;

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
    medium: Medium,
    /// A read has missed the cache. Even one that does not wait for its bytes starts the disk on
    /// them, which can block, so no other is tried.
    cold: AtomicBool,
}

/// Pins files for sources that were asked for together, each file once. A later request must not
/// reuse these, because the client may have rewritten a file in between.
pub(super) struct Pins {
    pub roots: Arc<Roots>,
    files: FxHashMap<Box<str>, Arc<Pinned>>,
}

impl Pins {
    pub fn new(roots: Arc<Roots>) -> Self {
        let files = FxHashMap::default();
        Self { roots, files }
    }

    pub fn get(&mut self, path: &str) -> Result<Arc<Pinned>, Fault> {
        if let Some(pinned) = self.files.get(path) {
            return Ok(pinned.clone());
        }
        let pinned = Pinned::open(&self.roots, path)?.1;
        if self.files.len() < MAX_PINS {
            self.files.insert(path.into(), pinned.clone());
        }
        Ok(pinned)
    }
}

impl Pinned {
    pub fn open(roots: &Roots, path: &str) -> Result<(File, Arc<Self>), Fault> {
        let (file, version) = roots.open(path, Wait::AsNeeded)?;
        let medium = match rustix::fs::fstatfs(&file).map(|stats| stats.f_type as u32) {
            Ok(TMPFS) => Medium::Memory,
            // The first read may also write the access time, which must not fall to the engine.
            Ok(kind) if LOCAL.contains(&kind) && read_cached(&file, 0, &mut [0]).is_ok() => {
                Medium::Disk
            }
            _ => Medium::Other,
        };
        let pinned = Self {
            path: path.into(),
            version,
            medium,
            cold: AtomicBool::new(false),
        };
        Ok((file, Arc::new(pinned)))
    }

    /// Whether a descriptor opened for `other` serves for this too.
    pub fn is_same_file(&self, other: &Self) -> bool {
        (&self.path, self.version) == (&other.path, other.version)
    }

    /// Whether a caller that may not wait can try to open and read the file.
    pub fn seems_cached(&self) -> bool {
        self.medium != Medium::Other && !self.cold.load(Relaxed)
    }

    /// Reads from `file`, which was opened at this path. A writer moves the file's modification
    /// time before it changes any byte, so a check after the read covers what was read.
    pub fn read(&self, file: &File, at: u64, buffer: &mut [u8], wait: Wait) -> Result<(), Fault> {
        let read = if wait == Wait::AsNeeded || self.medium == Medium::Memory {
            file.read_exact_at(buffer, at)
        } else if read_cached(file, at, buffer).is_ok_and(|read| read == buffer.len()) {
            Ok(())
        } else {
            self.cold.store(true, Relaxed);
            return Err(Fault::Busy);
        };
        let fault = |cause| io_fault(&self.path, cause);
        if Version::from(&file.metadata().map_err(fault)?) != self.version {
            let cause = "changed after its flow was admitted";
            return Err(unusable(Code::SourceChanged, &self.path, cause));
        }
        read.map_err(fault)
    }
}

fn read_cached(file: &File, at: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let buffers = &mut [IoSliceMut::new(buffer)];
    Ok(preadv2(file, buffers, at, ReadWriteFlags::NOWAIT)?)
}
