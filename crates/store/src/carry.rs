//! Lets the journal go along when an operator moves a stopped store's `segment-*` files to a new disk.
//!
//! A clean stop gives its two files second names that match. A directory with no journal of its own
//! takes those for it, and any other drops them.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::fs::AtFlags;

use crate::catalog::random;
use crate::journal::NAMES;

const PREFIX: &str = "segment-with-";

/// The names differ for each disk, whose files may all be moved to one directory.
pub fn leave(directory: BorrowedFd) -> io::Result<()> {
    let tag = random();
    for name in NAMES {
        let link = format!("{PREFIX}{tag:016x}-{name}");
        rustix::fs::linkat(directory, name, directory, link, AtFlags::empty())?;
    }
    Ok(rustix::fs::fsync(directory)?)
}

/// The directory has these `files`. A crash at any step leaves enough to take the same one again.
pub fn take(directory: BorrowedFd, files: &[String]) -> io::Result<()> {
    let mut carried = Vec::from_iter(files.iter().filter(|file| file.starts_with(PREFIX)));
    carried.sort();
    for name in NAMES
        .iter()
        .filter(|name| !files.iter().any(|it| it == *name))
    {
        if let Some(at) = carried.iter().position(|file| file.ends_with(name)) {
            rustix::fs::renameat(directory, carried.remove(at), directory, *name)?;
        }
    }
    for file in carried {
        rustix::fs::unlinkat(directory, file, AtFlags::empty())?;
    }
    Ok(())
}
