//! What a file system shows of writebacks that failed before the sender had a descriptor of the file.
//!
//! The kernel reports such a failure only to the first program that asks. So this goes by the marks
//! that nobody can take: the counts of ext4 and Btrfs, unwritten blocks on XFS, and holes on Btrfs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use rustix::fs::{SeekFrom, major, seek};

use super::mounts::{self, Mount};
use super::writeback::{has_unwritten, is_inline};

const EXT4_COUNTERS: [&str; 2] = ["warning_count", "errors_count"];
const FS_IOC_FSGETXATTR: libc::Ioctl = 0x801c_581f_u32 as _;
/// `FS_XFLAG_REALTIME`: its bytes are on another device than its file system.
const REALTIME: u32 = 0x1;
/// That, `FS_XFLAG_PREALLOC` and `FS_XFLAG_EXTSIZE`.
const ALLOCATES_AHEAD: u32 = REALTIME | 0x2 | 0x800;
/// Btrfs writes a longer file to blocks of its own.
const MOST_INLINE_BYTES: u64 = 2_048;

/// By device. The kernel fails their reads once the mount has ended.
static KEPT: Mutex<BTreeMap<u64, Arc<Counters>>> = Mutex::new(BTreeMap::new());

/// A sign that a file may have lost bytes.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sign {
    /// Its file system may have counted a failure since it was created.
    Counted,
    /// Some of its blocks are unwritten, which they also are until a writeback ends.
    Unwritten,
    /// It has holes, which is all that Btrfs shows of a write that a full thin volume refused.
    Holes,
}

impl Sign {
    /// For a file on ext4 or Btrfs. Also says whether both of the counts of ext4 could be read.
    pub fn counted(file: &File, device: u64, born: Option<SystemTime>) -> (Option<Self>, bool) {
        let Some((mount, count, is_whole)) = Counters::read_for(file, device) else {
            return (None, false);
        };
        let since = (count > 0).then(|| mounts::first_sight(mount, count));
        let is_older = since.is_some_and(|since| born.is_none_or(|born| born <= since));
        (is_older.then_some(Self::Counted), is_whole)
    }

    /// For a file on XFS.
    pub fn unwritten(file: &File, length: u64) -> Option<Self> {
        has_unwritten(file, 0..length).then_some(Self::Unwritten)
    }

    /// For a file on Btrfs.
    pub fn holes(file: &File, length: u64) -> Option<Self> {
        has_hole(file, 0..length).then_some(Self::Holes)
    }

    /// Succeeds if these bytes prove whole after all. It may write the file out.
    pub fn refute(self, file: &File, bytes: Range<u64>) -> io::Result<()> {
        let sign = match self {
            Self::Counted => "its file system has counted errors or warnings",
            Self::Holes if has_hole(file, bytes.clone()) => "it has holes",
            Self::Unwritten if file.sync_data().map(|()| has_unwritten(file, bytes))? => {
                "it has blocks that were never written"
            }
            Self::Holes | Self::Unwritten => return Ok(()),
        };
        Err(io::Error::other(format!(
            "{sign}, and its sender has not had it open since its call; submit a new coflow, or \
             declare `final` or its `crc32c`"
        )))
    }
}

/// The open files in which one mount counts its failures. Finding them takes ten times as long as reading them.
struct Counters {
    mount: Mount,
    files: Vec<File>,
}

impl Counters {
    /// The mount that has this file, its count as of now, and whether that is all that ext4 counts.
    fn read_for(file: &File, device: u64) -> Option<(Mount, u64, bool)> {
        let kept = KEPT.lock().unwrap().get(&device).cloned();
        if let Some(kept) = kept
            && let Some(count) = kept.counts().sum()
        {
            return Some((kept.mount, count, true));
        }
        let (mount, directory) = mounts::directory_of(file)?;
        let files = counters(&directory)
            .filter_map(|path| File::open(path).ok())
            .collect();
        let found = Arc::new(Self { mount, files });
        // Btrfs has no device number of its own, and may gain devices with further counters.
        let is_fixed = major(device) != 0 && found.files.len() == EXT4_COUNTERS.len();
        match is_fixed {
            true => KEPT.lock().unwrap().insert(device, found.clone()),
            false => KEPT.lock().unwrap().remove(&device),
        };
        let is_whole = is_fixed && found.counts().all(|it| it.is_some());
        Some((mount, found.counts().flatten().sum(), is_whole))
    }

    fn counts(&self) -> impl Iterator<Item = Option<u64>> {
        self.files.iter().map(|file| {
            let mut text = [0; 256];
            let length = file.read_at(&mut text, 0).ok().filter(|&it| it > 0)?;
            Some(failures(str::from_utf8(&text[..length]).ok()?))
        })
    }
}

/// Closes the counters, so that an idle host keeps none.
pub(super) fn sweep() {
    KEPT.lock().unwrap().clear();
}

/// For a file on XFS. Unless it was asked to, that allocates spare blocks only after bytes that were written.
/// So a first block that stays unwritten has lost its bytes. It may write the file out.
pub(super) fn check_first_block(file: &File) -> io::Result<()> {
    let is_unwritten = || has_unwritten(file, 0..1);
    if flags(file)? & ALLOCATES_AHEAD == 0
        && is_unwritten()
        && file.sync_data().map(|()| is_unwritten())?
    {
        return Err(io::Error::other(
            "its first block was never written; write it again",
        ));
    }
    Ok(())
}

/// Whether this file can come back into the page cache only by reads of its disk. The last byte is read, so
/// that a file which has become shorter causes one.
pub(super) fn needs_disk(file: &File, length: u64) -> bool {
    length > 0
        && !has_hole(file, 0..length)
        && (length <= MOST_INLINE_BYTES || !is_inline(file))
        && flags(file).is_ok_and(|it| it & REALTIME == 0)
        && file.read_exact_at(&mut [0], length - 1).is_ok()
}

fn flags(file: &File) -> io::Result<u32> {
    let mut attributes = [0u32; 7];
    // SAFETY: the descriptor is open, and the buffer has the size that the request names.
    match unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FSGETXATTR, attributes.as_mut_ptr()) } {
        0 => Ok(attributes[0]),
        _ => Err(io::Error::last_os_error()),
    }
}

fn has_hole(file: &File, bytes: Range<u64>) -> bool {
    seek(file, SeekFrom::Hole(bytes.start)).is_ok_and(|hole| hole < bytes.end)
}

/// The files that ext4 or Btrfs would keep its counts in.
fn counters(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let devices = fs::read_dir(directory.join("devinfo")).into_iter();
    let btrfs = (devices.flatten().flatten()).map(|device| device.path().join("error_stats"));
    btrfs.chain(EXT4_COUNTERS.map(|name| directory.join(name)))
}

/// A file of ext4 has one number, and one of Btrfs has a name before each of several.
fn failures(counter: &str) -> u64 {
    let count = |line: &str| line.trim_start_matches("write_errs ").parse::<u64>().ok();
    counter.lines().filter_map(count).sum()
}
