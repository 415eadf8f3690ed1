//! What tells a file from its copies: its time of birth, and its handle, since NFS may give no such time.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::UNIX_EPOCH;

use twox_hash::XxHash3_128;

/// NFS, ext2 to ext4, and XFS, as `statfs(2)` has them. Their handles outlast a reboot, and no new file gets an old one.
const HAVE_LASTING_HANDLES: [u32; 3] = [0x6969, 0xef53, 0x5846_5342];

const MOST_HANDLE_BYTES: usize = 128;

/// A `file_handle` of `name_to_handle_at(2)`, with room for the longest.
#[repr(C)]
struct Handle {
    length: u32,
    kind: i32,
    bytes: [u8; MOST_HANDLE_BYTES],
}

/// As [`crate::disk::Disk::birthmarks`].
pub fn of(file: &File) -> io::Result<Vec<u64>> {
    let created = file.metadata()?.created().ok();
    let age = created.and_then(|created| created.duration_since(UNIX_EPOCH).ok());
    let time = age.map(|age| age.as_nanos() as u64);
    Ok(time.into_iter().chain(digest_of_handle(file)).collect())
}

fn digest_of_handle(file: &File) -> Option<u64> {
    let kind = rustix::fs::fstatfs(file).ok()?.f_type as u32;
    HAVE_LASTING_HANDLES.contains(&kind).then_some(())?;
    let (length, bytes) = (MOST_HANDLE_BYTES as u32, [0; MOST_HANDLE_BYTES]);
    let (mut handle, mut mount) = (
        Handle {
            length,
            kind: 0,
            bytes,
        },
        0 as libc::c_int,
    );
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes past the handle's two fields.
    let outcome = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    };
    (outcome == 0).then(|| XxHash3_128::oneshot(&handle.bytes) as u64)
}
