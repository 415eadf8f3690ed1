//! The daemon's own files, which no caller may send even if they lie under a root.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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

    /// Forgets the places that no root leads to.
    pub(super) fn keep_near(&mut self, is_near: impl Fn(&Path) -> bool) {
        self.places
            .retain(|place| place.whole().is_none_or(&is_near));
        self.versions.retain(|(directory, _)| is_near(directory));
    }

    /// `meta` is the file's.
    pub(super) fn has(&self, file: &File, meta: &Metadata) -> io::Result<bool> {
        let is_it = |own: Metadata| (own.dev(), own.ino()) == (meta.dev(), meta.ino());
        if (self.files.iter()).any(|path| path.metadata().is_ok_and(is_it)) {
            return Ok(true);
        } else if self.places.is_empty() && self.versions.is_empty() {
            return Ok(false);
        }
        let real = proc_path(file.as_fd()).read_link()?;
        let is_version = |(directory, name): &(_, PathBuf)| {
            real.starts_with(directory)
                && (real.ends_with(name) || real.ends_with(staged_name(name)))
        };
        let is_former = |place: &Path| {
            let former = place.with_file_name(BOTH_KEYS_FILE);
            real == former || real == staged_name(&former)
        };
        // A new key lies beside the old one until its rename, or for good after a crash.
        let is_at = |place: &Path| {
            real.starts_with(place) || real == staged_name(place) || is_former(place)
        };
        Ok(self.places.iter().any(|place| is_at(place.path()))
            || self.versions.iter().any(is_version))
    }
}
