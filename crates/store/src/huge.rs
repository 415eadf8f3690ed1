//! Huge pages for files in memory, which take half the processor time to fill and almost none to
//! free (`journal/store-threads.md`).

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use memmap2::MmapMut;

use crate::buffer::BUFFER_BYTES;

/// Grows a file that ends before the last byte of the huge page at `offset` to the end of that page.
pub fn grow(file: &File, offset: u64) -> io::Result<()> {
    // The kernel collapses only a range that has a page, and is mapped at a huge page's start.
    file.write_all_at(&[0], offset + BUFFER_BYTES as u64 - 1)?;
    let mut room = MmapMut::map_anon(2 * BUFFER_BYTES)?;
    let skip = room.as_ptr().align_offset(BUFFER_BYTES);
    let start = room.as_mut_ptr().wrapping_add(skip).cast();
    let (flags, file) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd());
    // SAFETY: the range lies in `room`, which is never read, and which unmaps it when dropped.
    let failed = unsafe {
        libc::mmap(
            start,
            BUFFER_BYTES,
            libc::PROT_READ,
            flags,
            file,
            offset as _,
        ) != start
            || libc::madvise(start, BUFFER_BYTES, MADV_COLLAPSE) != 0
    };
    if failed {
        Err(io::Error::last_os_error())
    } else {
        Ok(())
    }
}

/// Since Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;
