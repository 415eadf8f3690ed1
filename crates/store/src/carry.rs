//! Lets the journal go along when an operator moves a stopped store's `segment-*` files to a new disk.
//!
//! A clean stop gives its two files second names that match. A start reads each such copy like another
//! disk's, and drops it once the directory's own has been written. It never writes to one, which may
//! still be another directory's.
//!
//! The stop also leaves an empty file that does not go along. Found without those second names, it shows
//! that the journal has been taken away, and may have gone on elsewhere. The directory that takes it up
//! says so in another, which stays there too, and has a twin that goes along. A journal that is left while one is away is *stale*, and
//! its names pass the wait on.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::fs::{AtFlags, Mode, OFlags};

use crate::buffer::Pool;
use crate::catalog::{Catalog, Version, random};
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::journal::{Found, Journal, NAMES};
use crate::segment;

const PREFIX: &str = "segment-with-";
const STOP_PREFIX: &str = "stopped-";
const TOOK_PREFIX: &str = "took-";
const AWAITS_INFIX: &str = "-awaits-";
/// As many as fit in a file's name.
const MOST_AWAITED: usize = 8;

/// The names differ for each disk, whose files may all be moved to one directory.
pub fn leave(directory: BorrowedFd, files: &[String]) -> io::Result<()> {
    let (tag, stops) = (random(), stops(files).take(MOST_AWAITED));
    let awaited = String::from_iter(stops.flat_map(|stop| [AWAITS_INFIX, stop]));
    for name in NAMES {
        let link = format!("{PREFIX}{tag:016x}{awaited}-{name}");
        rustix::fs::linkat(directory, name, directory, link, AtFlags::empty())?;
    }
    rustix::fs::fsync(directory)?;
    mark(directory, &format!("{STOP_PREFIX}{tag:016x}"))?;
    for took in files.iter().filter(|it| it.starts_with(TOOK_PREFIX)) {
        // Without it, a start may only wait for longer than it needs to.
        let _ = mark(directory, &format!("{PREFIX}{took}"));
    }
    Ok(())
}

fn mark(directory: BorrowedFd, name: &str) -> io::Result<()> {
    let flags = OFlags::CREATE | OFlags::CLOEXEC;
    rustix::fs::openat(directory, name, flags, Mode::RUSR | Mode::WUSR)?;
    Ok(rustix::fs::fsync(directory)?)
}

fn stops(files: &[String]) -> impl Iterator<Item = &str> {
    files.iter().filter_map(|it| it.strip_prefix(STOP_PREFIX))
}

/// A copy's own tag, and then those of the stops that it awaits.
fn tags(copy: &Names) -> impl Iterator<Item = &str> {
    let parts = copy[0][PREFIX.len()..].split(AWAITS_INFIX);
    parts.filter_map(|part| part.split('-').next())
}

/// Drops the second names among these `files` that have stayed beside the first, and takes over the
/// waits of the others, and those that they have ended.
pub fn drop_own(directory: BorrowedFd, files: &[String]) -> io::Result<()> {
    let inode =
        |name: &str| rustix::fs::statat(directory, name, AtFlags::empty()).map(|it| it.st_ino);
    let own = NAMES.map(|name| inode(name).ok());
    for copy in copies(files) {
        if [Some(inode(&copy[0])?), Some(inode(&copy[1])?)] == own {
            let is_its = |tag: &str| tags(&copy).next() == Some(tag);
            for stop in files
                .iter()
                .filter(|it| it.strip_prefix(STOP_PREFIX).is_some_and(is_its))
            {
                rustix::fs::unlinkat(directory, stop, AtFlags::empty())?;
                rustix::fs::fsync(directory)?;
            }
            for name in copy {
                rustix::fs::unlinkat(directory, name, AtFlags::empty())?;
            }
        } else {
            // A disk that takes no new file can still be started on.
            tags(&copy)
                .skip(1)
                .for_each(|tag| _ = mark(directory, &format!("{STOP_PREFIX}{tag}")));
            let carried = files.iter().filter_map(|it| it.strip_prefix(PREFIX));
            (carried.filter(|it| it.starts_with(TOOK_PREFIX)))
                .for_each(|it| _ = mark(directory, it));
        }
    }
    Ok(())
}

/// The names of a copy's two files.
pub type Names = [String; 2];

fn copies(files: &[String]) -> impl Iterator<Item = Names> {
    let carried = files.iter().filter(|file| file.starts_with(PREFIX));
    let stems = carried.filter_map(|file| file.strip_suffix(NAMES[0]));
    let pairs = stems.map(|stem| NAMES.map(|name| format!("{stem}{name}")));
    pairs.filter(|pair| files.contains(&pair[1]))
}

pub fn read(
    disk: &dyn Disk,
    pool: &Pool,
    [first, second]: &Names,
    catalog: Option<&mut Catalog>,
) -> Result<Found, Error> {
    Ok(Journal::recover_from(disk, [first, second], Access::Read, pool, catalog)?.1)
}

/// The latest copy that was moved here, if it is later than the directory's `own` and of its store.
pub fn latest(
    disk: &dyn Disk,
    pool: &Pool,
    mut own: Option<Version>,
) -> Result<Option<(Names, Found)>, Error> {
    let (files, mut latest) = (disk.list().to("list", &disk.name())?, None);
    for names in copies(&files) {
        let found = read(disk, pool, &names, None)?;
        let is_later = |theirs: Version| {
            own.is_none_or(|mut own| own.share_lineage(theirs) && own.count < theirs.count)
        };
        if found.version.is_some_and(is_later) {
            (own, latest) = (found.version, Some((names, found)));
        }
    }
    Ok(latest)
}

/// The copies here that know what `ours` does not, as when a daemon was started on this directory before
/// the move. It leaves out the one that was `taken` for the directory's, and counts the own one then.
pub fn others(
    disk: &dyn Disk,
    pool: &Pool,
    ours: &Catalog,
    taken: Option<&Names>,
) -> Result<Vec<Catalog>, Error> {
    let (files, mut others) = (disk.list().to("list", &disk.name())?, Vec::new());
    let carried = copies(&files).filter(|names| Some(names) != taken);
    for names in carried.chain(taken.map(|_| NAMES.map(String::from))) {
        let mut theirs = Catalog::default();
        let found = read(disk, pool, &names, Some(&mut theirs))?;
        // A directory and a copy of it have one life, but each numbers its later segments differently.
        let is_strange = |id, _| ours.is_stranger(id) && files.contains(&segment::name(id));
        let is_other = |it: Version| {
            (it.lineage, it.life) != (ours.version.lineage, ours.version.life)
                || theirs.space.uses_any(is_strange)
        };
        others.extend(found.version.is_some_and(is_other).then_some(theirs));
    }
    Ok(others)
}

/// Whether the journal of the stop with this `tag` is among these `files`, or has gone on in one that is.
fn has_journal(files: &[String], tag: &str) -> bool {
    let took = format!("{TOOK_PREFIX}{tag}");
    (files.iter()).any(|it| it.strip_prefix(PREFIX).unwrap_or(it) == took)
        || copies(files).any(|copy| tags(&copy).next() == Some(tag))
}

/// The file that shows that a journal was taken from one of these disks that is among the latest, or
/// from one where that went on, and is on none of them.
pub fn taken_away<'a>(disks: impl Iterator<Item = (&'a dyn Disk, bool)>) -> Option<String> {
    let listed = disks.map(|(disk, is_latest)| (disk, disk.list().unwrap_or_default(), is_latest));
    let (mut due, mut rest): (Vec<_>, Vec<_>) = listed.partition(|it| it.2);
    let mut next = 0;
    while let Some((disk, files, _)) = due.get(next).cloned() {
        for tag in stops(&files) {
            due.extend(rest.extract_if(.., |(_, files, _)| has_journal(files, tag)));
            if !due.iter().any(|(_, files, _)| has_journal(files, tag)) {
                return Some(format!("{}/{STOP_PREFIX}{tag}", disk.name()));
            }
        }
        next += 1;
    }
    None
}

/// Call it once a journal has all that they had. Any that stays is only read again. The stops stay
/// while one `is_away`.
pub fn drop_all(disk: &dyn Disk, is_away: bool) {
    let files = disk.list().unwrap_or_default();
    for copy in copies(&files) {
        let tag = tags(&copy).next().unwrap_or_default();
        let _ = disk.open(&format!("{TOOK_PREFIX}{tag}"), Access::Create);
    }
    for prefix in (!is_away)
        .then_some(STOP_PREFIX)
        .into_iter()
        .chain([PREFIX])
    {
        let dropped = files.iter().filter(|file| file.starts_with(prefix));
        dropped.for_each(|file| _ = disk.remove(file));
    }
}
