//! Huge pages for files in memory. They take a third of the processor time to fill, and almost none
//! to free (`journal/store-threads.md`).

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate};

pub const PAGE_BYTES: u32 = 2 << 20;

/// Since Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

/// Puts a range of whole pages on huge ones, and grows the file to its end. It changes no byte. It
/// waits for every core, however long the range is.
pub fn provide(file: &File, range: Range<u32>) -> io::Result<()> {
    // The kernel collapses only a range that has a page, and is mapped at a huge page's start.
    for page in range.clone().step_by(PAGE_BYTES as usize) {
        let last = page + PAGE_BYTES - 1;
        fallocate(file, FallocateFlags::empty(), last.into(), 1)?;
    }
    let mut room = MmapMut::map_anon(range.len() + PAGE_BYTES as usize)?;
    let skip = room.as_ptr().align_offset(PAGE_BYTES as usize);
    let (start, bytes) = (room.as_mut_ptr().wrapping_add(skip).cast(), range.len());
    let (flags, file) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd());
    let offset = range.start.into();
    // SAFETY: the range lies in `room`, which is never read, and which unmaps it when dropped.
    let done = unsafe {
        libc::mmap(start, bytes, libc::PROT_READ, flags, file, offset) == start
            && libc::madvise(start, bytes, MADV_COLLAPSE) == 0
    };
    done.then_some(()).ok_or_else(io::Error::last_os_error)
}
