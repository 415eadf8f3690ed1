//! The daemon's own files, which no caller may send even if they lie under a root.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use super::links::{Resolved, resolve, resolve_all};
use super::rights::proc_path;
use crate::config::files::staged_name;
use crate::ops::rekey::BOTH_KEYS_FILE;

#[derive(Clone, Debug, Default)]
pub struct Private {
    /// As they are configured. A link among them may come to lead elsewhere.
    files: Vec<PathBuf>,
    /// Where the files and the directories were at the start.
    places: Vec<Resolved>,
    /// For a file that is a link: its directory, and the name that it leads to. A mounted secret
    /// keeps its earlier and later versions under those.
    versions: Vec<(PathBuf, PathBuf)>,
}

impl Private {
    pub fn new(files: &[&Path], directories: &[PathBuf]) -> Self {
        let files = Vec::from_iter(files.iter().map(PathBuf::from));
        let real = |path: &Path| resolve(path, |_, _| true);
        let versions = |link: &PathBuf| {
            let (directory, target) = (real(link.parent()?), real(link));
            let name = target.file_name()?.into();
            (link.is_symlink() && target.starts_with(&directory)).then_some((directory, name))
        };
        Self {
            places: resolve_all(&[&files, directories].concat(), |_| true),
            versions: files.iter().filter_map(versions).collect(),
            files,
        }
    }

    pub(super) fn add(&mut self, more: &Self) {
        self.files.extend_from_slice(&more.files);
        self.places.extend_from_slice(&more.places);
        self.versions.extend_from_slice(&more.versions);
    }

    /// Forgets the places that no root leads to.
    pub(super) fn keep_near(&mut self, is_near: impl Fn(&Path) -> bool) {
        self.places
            .retain(|place| place.whole().is_none_or(&is_near));
        self.versions.retain(|(directory, _)| is_near(directory));
    }

    /// `meta` is the file's.
    pub(super) fn has(&self, file: &File, meta: &Metadata) -> io::Result<bool> {
        let is_at = |path: &PathBuf| path.metadata().is_ok_and(|it| is_same(&it, meta));
        if self.files.iter().any(is_at) {
            return Ok(true);
        }
        let real = proc_path(file.as_fd()).read_link()?;
        let is_version = |(directory, name): &(_, PathBuf)| {
            real.starts_with(directory)
                && (real.ends_with(name) || real.ends_with(staged_name(name)))
        };
        // A new key lies beside the old one until its rename, or for good after a crash.
        let is_beside = |own: &PathBuf| {
            let own = resolve(own, |_, _| true);
            let former = own.with_file_name(BOTH_KEYS_FILE);
            [staged_name(&own), staged_name(&former), former, own]
                .iter()
                .any(is_at)
        };
        let may_be_beside = real == staged_name(&real) || real.ends_with(BOTH_KEYS_FILE);
        Ok(self
            .places
            .iter()
            .any(|place| real.starts_with(place.path()))
            || self.versions.iter().any(is_version)
            || (may_be_beside && self.files.iter().any(is_beside))
            || is_of_a_store(&real, meta)?)
    }
}

fn is_same(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

/// A store's files are known by their names and by the marker beside them. That holds under any mount,
/// on a new disk and in a backup, and asks nothing of a disk that may hang.
fn is_of_a_store(real: &Path, meta: &Metadata) -> io::Result<bool> {
    let (Some(directory), Some(name)) = (real.parent(), real.file_name()) else {
        return Ok(false);
    };
    if !tagflow_store::may_hold_data(name) {
        return Ok(false);
    }
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::open(directory, flags, Mode::empty())?;
    let pinned = proc_path(directory.as_fd());
    for marker in tagflow_store::markers() {
        if pinned.join(marker).try_exists()? {
            return Ok(true);
        }
    }
    // If it has moved meanwhile, that was another directory.
    Ok(!is_same(&pinned.join(name).symlink_metadata()?, meta))
}
