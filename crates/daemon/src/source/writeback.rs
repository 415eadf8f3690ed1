//! Shows that the kernel has not failed to write a file to its disk.
//!
//! After such a failure the file's pages count as clean. Once they are evicted it reads as zeros or as
//! older bytes, and none of its times has moved. Only a descriptor that was open at the time is sure
//! to be told, so one is kept until the file is synced or no source needs it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, Mutex};

use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};
use tagflow_protocol::Nanos;

use super::pinned::Identity;
use crate::clock;

const FS_IOC_FIEMAP: libc::Ioctl = 0xc020_660b_u32 as _;
const FS_IOC_FSGETXATTR: libc::Ioctl = 0x801c_581f_u32 as _;
/// `FS_XFLAG_REALTIME`, `FS_XFLAG_PREALLOC` and `FS_XFLAG_EXTSIZE`.
const ALLOCATES_AHEAD: u32 = 0x1 | 0x2 | 0x800;
/// `FIEMAP_EXTENT_DELALLOC` and `FIEMAP_EXTENT_UNWRITTEN`.
const DELAYED: u32 = 0x4;
const UNWRITTEN: u32 = 0x800;
const PROBE_BYTES: usize = 16 << 10;
const EXTENTS_AT_ONCE: usize = 32;

/// By file and status-change time, so that the sources of one version share a descriptor.
type Table = FxHashMap<(Identity, u64), Arc<Writeback>>;
static FOLLOWED: LazyLock<Mutex<Table>> = LazyLock::new(Mutex::default);

/// Clients' connections may take five eighths of the descriptors.
static MOST_FOLLOWED: LazyLock<u64> =
    LazyLock::new(|| getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4);

#[derive(Debug)]
pub(super) struct Writeback {
    state: Mutex<State>,
    /// When the descriptor was kept.
    pub since: Nanos,
}

#[derive(Debug)]
enum State {
    Pending(File),
    Synced,
    /// The kernel tells a descriptor only once, so its error number is kept.
    Failed(i32),
}

impl Writeback {
    /// `None` if no descriptor can be spared.
    pub fn follow(file: &File, version: (Identity, u64)) -> Option<Arc<Self>> {
        let table = FOLLOWED.lock().unwrap();
        if let Some(known) = table.get(&version) {
            return Some(known.clone());
        }
        let has_room = (table.len() as u64) < *MOST_FOLLOWED;
        drop(table);
        let state = State::Pending(has_room.then(|| file.try_clone().ok())??);
        let new = Arc::new(Self {
            state: Mutex::new(state),
            since: clock::now(),
        });
        let mut table = FOLLOWED.lock().unwrap();
        Some(table.entry(version).or_insert_with(|| new.clone()).clone())
    }

    /// Succeeds if all that has been read so far was the file's own bytes. It waits for no disk.
    pub fn check(&self) -> io::Result<()> {
        self.hear(take_error)
    }

    /// The same on any file system. It writes the file out.
    pub fn flush(&self) -> io::Result<()> {
        self.hear(|file| match file.sync_data() {
            // Its file system writes nothing.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            synced => synced,
        })
    }

    fn hear(&self, ask: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock().unwrap();
        match &*state {
            State::Pending(file) => ask(file).inspect_err(|error| {
                *state = State::Failed(error.raw_os_error().unwrap_or(libc::EIO))
            }),
            State::Synced => Ok(()),
            State::Failed(number) => Err(io::Error::from_raw_os_error(*number)),
        }
    }

    pub fn is_synced(&self) -> bool {
        matches!(*self.state.lock().unwrap(), State::Synced)
    }

    /// Syncs the file by `another` opening of it, which leaves any error for the kept one to hear.
    pub fn sync(&self, another: &File) -> io::Result<()> {
        another.sync_all()?;
        self.check()?;
        let _closed_after_the_lock =
            std::mem::replace(&mut *self.state.lock().unwrap(), State::Synced);
        Ok(())
    }
}

/// Closes the descriptors that no source needs. Returns whether any others are left.
pub(super) fn sweep() -> bool {
    let mut table = FOLLOWED.lock().unwrap();
    let unused = Vec::from_iter(table.extract_if(|_, it| Arc::strong_count(it) == 1));
    let left = table.len();
    table.shrink_to(4 * left);
    // To close a deleted file waits for its disk.
    drop((table, unused));
    left > 0
}

/// Gives any failure since the file was opened, or an earlier one that nobody has been told of.
pub(super) fn take_error(file: &File) -> io::Result<()> {
    const PAST_ANY_PAGE: i64 = 1 << 62;
    let (fd, only_wait) = (file.as_raw_fd(), libc::SYNC_FILE_RANGE_WAIT_AFTER);
    // SAFETY: the descriptor is open, and the call takes only integers.
    match unsafe { libc::sync_file_range(fd, PAST_ANY_PAGE, 1, only_wait) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// `struct fiemap`.
#[repr(C)]
#[derive(Default)]
struct ExtentMap {
    start: u64,
    length: u64,
    flags: u32,
    found: u32,
    room: u32,
    reserved: u32,
    extents: [MappedExtent; EXTENTS_AT_ONCE],
}

#[repr(C)]
#[derive(Default)]
struct MappedExtent {
    start: u64,
    physical: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    padding: [u32; 3],
}

/// Whether some of these bytes have yet to be written out. Blocks that were allocated and left as zeros never will be.
pub(super) fn has_pending(file: &File, bytes: Range<u64>) -> bool {
    let has_data = |range: Range<u64>| {
        let mut buffer = vec![0; PROBE_BYTES];
        range.clone().step_by(PROBE_BYTES).any(|at| {
            let step = &mut buffer[..PROBE_BYTES.min((range.end - at) as usize)];
            file.read_exact_at(step, at).is_err() || step.iter().any(|&byte| byte != 0)
        })
    };
    any_extent(file, bytes, |flags, range| {
        flags & DELAYED != 0 || (flags & UNWRITTEN != 0 && has_data(range))
    })
}

/// For a file on XFS. Unless it was asked to, that allocates spare blocks only after bytes that were written.
/// So a first block that stays unwritten has lost its bytes. It may write the file out.
pub(super) fn has_lost_first_block(file: &File) -> io::Result<bool> {
    let is_unwritten = || any_extent(file, 0..1, |flags, _| flags & UNWRITTEN != 0);
    Ok(is_unwritten()
        && flags(file)? & ALLOCATES_AHEAD == 0
        && file.sync_data().map(|()| is_unwritten())?)
}

fn flags(file: &File) -> io::Result<u32> {
    let mut attributes = [0u32; 7];
    // SAFETY: the descriptor is open, and the buffer has the size that the request names.
    match unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FSGETXATTR, attributes.as_mut_ptr()) } {
        0 => Ok(attributes[0]),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Asks `test` about the flags of each extent, and its part of these bytes. Some file systems show none.
fn any_extent(file: &File, mut bytes: Range<u64>, test: impl Fn(u32, Range<u64>) -> bool) -> bool {
    while !bytes.is_empty() {
        let mut map = ExtentMap {
            start: bytes.start,
            length: bytes.end - bytes.start,
            room: EXTENTS_AT_ONCE as u32,
            ..ExtentMap::default()
        };
        // SAFETY: the descriptor is open, and the map has room for as many extents as it says.
        let status = unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, &raw mut map) };
        if status != 0 || map.found == 0 {
            break;
        }
        for extent in &map.extents[..map.found as usize] {
            let end = bytes.end.min(extent.start + extent.length);
            if test(extent.flags, extent.start.max(bytes.start)..end) {
                return true;
            }
            bytes.start = end;
        }
    }
    false
}
