//! Lets the journal go along when an operator moves a stopped store's `segment-*` files to a new disk.
//!
//! A clean stop gives its two files second names that match. A directory with no journal of its own
//! takes those for it. Any other drops them, once it has read those that have another history than its own.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::fs::AtFlags;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Version, random};
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::journal::{Journal, NAMES};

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
    let inode = |name: &str| Ok(rustix::fs::statat(directory, name, AtFlags::empty())?.st_ino);
    let own: [io::Result<_>; 2] = NAMES.map(inode);
    for file in carried {
        let inode = inode(file)?;
        if own.iter().flatten().any(|own| *own == inode) {
            rustix::fs::unlinkat(directory, file, AtFlags::empty())?;
        }
    }
    Ok(())
}

/// The journals that were moved here and know what `ours` does not, as when a daemon was started on
/// this directory before the move.
pub fn others(disk: &dyn Disk, pool: &Pool, ours: Version) -> Result<Vec<Catalog>, Error> {
    let (files, mut others) = (disk.list().to("list", &disk.name())?, Vec::new());
    let carried = files.iter().filter(|file| file.starts_with(PREFIX));
    for stem in carried.filter_map(|file| file.strip_suffix(NAMES[0])) {
        let [first, second] = NAMES.map(|name| format!("{stem}{name}"));
        if files.contains(&second) {
            let (names, mut theirs) = ([&*first, &*second], Catalog::default());
            let (_, found) =
                Journal::recover_from(disk, names, Access::Read, pool, Some(&mut theirs))?;
            let is_other = |it: Version| (it.lineage, it.life) != (ours.lineage, ours.life);
            others.extend(found.version.is_some_and(is_other).then_some(theirs));
        }
    }
    Ok(others)
}

/// Call it once a journal has all that they had. Any that stays is only read again.
pub fn drop_all(disk: &dyn Disk) {
    let files = disk.list().unwrap_or_default();
    let carried = files.iter().filter(|file| file.starts_with(PREFIX));
    carried.for_each(|file| _ = disk.remove(file));
}
