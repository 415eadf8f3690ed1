//! Whether a hard link may have been made by a user who cannot read its file.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use super::rights::proc_path;

/// Some kernels show it only to root, and it then counts as off.
const PROTECTION: &str = "/proc/sys/fs/protected_hardlinks";

pub(super) fn may_be_planted(file: &File, meta: &Metadata) -> io::Result<bool> {
    let is_protected = || fs::read(PROTECTION).is_ok_and(|it| it.starts_with(b"1"));
    if meta.mode() & 0o444 == 0o444 || is_protected() {
        return Ok(false);
    }
    let mut path = fs::read_link(proc_path(file.as_fd()))?;
    path.pop();
    let directory = path.symlink_metadata()?;
    Ok(directory.uid() != meta.uid() || directory.mode() & 0o022 != 0)
}
