//! Tells an empty mount point from a new disk, by where disks are meant to be mounted: the places
//! that fstab lists, and those that the store's other directories remember.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::directory::FORMAT_PREFIX;
use crate::frame;

/// Starts the name of an empty file that stands for a mount point. A checksum of its path follows.
pub const MOUNT_PREFIX: &str = "mount-";

/// Mount points, by the names of their markers.
#[derive(Clone)]
pub struct Mounts {
    listed: BTreeSet<String>,
    /// Those of all the store's directories, which each of them keeps.
    pub remembered: BTreeSet<String>,
}

impl Mounts {
    pub fn survey(directories: &[&Path], fstab: &str) -> Self {
        let files = directories.iter().flat_map(|directory| names(directory));
        let before: BTreeSet<_> = files.collect();
        let mut remembered = BTreeSet::new();
        for directory in directories.iter().filter(|_| directories.len() > 1) {
            let is_known = has_store(directory);
            for path in spellings(directory) {
                let nearest = path.ancestors().find(|point| is_mounted(point));
                remembered.extend(nearest.map(marker));
                let awaited = path.ancestors().map(marker).filter(|_| !is_known);
                remembered.extend(awaited.filter(|marker| before.contains(marker)));
            }
        }
        remembered.remove(&marker("/".as_ref()));
        let listed = fstab.lines().filter_map(mount_point);
        let listed = listed.map(|point| marker(&point)).collect();
        Self { listed, remembered }
    }

    /// Where a disk must be mounted before a store may be made in `directory`, if anywhere.
    pub fn awaited(&self, directory: &Path) -> Option<PathBuf> {
        let is_meant = |point: &&Path| {
            let marker = marker(point);
            self.listed.contains(&marker) || self.remembered.contains(&marker)
        };
        let awaited = spellings(directory).find_map(|path| {
            let mut bare = path.ancestors().take_while(|point| !is_mounted(point));
            bare.find(is_meant).map(Path::to_owned)
        });
        awaited.filter(|_| !has_store(directory))
    }
}

fn names(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    (entries.map_while(Result::ok)).map(|entry| entry.file_name().to_string_lossy().into_owned())
}

fn has_store(directory: &Path) -> bool {
    names(directory).any(|name| name.starts_with(FORMAT_PREFIX))
}

fn marker(point: &Path) -> String {
    let point: PathBuf = point.components().collect();
    let checksum = frame::checksum(point.as_os_str().as_bytes());
    format!("{MOUNT_PREFIX}{checksum:08x}")
}

/// A path as it is given, and with its links followed as far as it exists.
fn spellings(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let given = std::path::absolute(path).ok();
    let followed = given.as_ref().and_then(|given| {
        let mut parts = given.ancestors();
        parts.find_map(|part| {
            Some(
                part.canonicalize()
                    .ok()?
                    .join(given.strip_prefix(part).ok()?),
            )
        })
    });
    given.into_iter().chain(followed)
}

/// By device, because a service's sandbox binds even an empty mount point onto itself.
fn is_mounted(point: &Path) -> bool {
    let device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    (point.parent()).is_none_or(|parent| device(point).is_some_and(|d| Some(d) != device(parent)))
}

/// Of a line of fstab, unless it is a bind mount, which need not show as another device.
fn mount_point(line: &str) -> Option<PathBuf> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let mut options = fields.get(3).into_iter().flat_map(|all| all.split(','));
    let counts = !fields.first()?.starts_with('#') && !options.any(|o| o.ends_with("bind"));
    let point = fields.get(1).filter(|_| counts)?;
    Some(point.replace("\\040", " ").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_directory_awaits_what_fstab_lists_unless_it_has_a_store() {
        let root = tempfile::tempdir().unwrap();
        let point = root.path().join("my disk");
        let (directory, link) = (point.join("tagflow"), root.path().join("link"));
        fs::create_dir(&point).unwrap();
        std::os::unix::fs::symlink(&point, &link).unwrap();
        let escaped = point.display().to_string().replace(' ', "\\040");
        let awaited = |directory: &Path, line: &str| {
            let fstab = format!("\nLABEL=a / ext4\n{}\n", line.replace("POINT", &escaped));
            Mounts::survey(&[directory], &fstab).awaited(directory)
        };
        let line = "LABEL=b\tPOINT/  xfs defaults,nofail 0 2";
        assert_eq!(awaited(&directory, line), Some(point.clone()));
        assert!(awaited(&link.join("tagflow"), line).is_some());
        for other in ["", "#LABEL=b POINT xfs", "/srv POINT none rw,bind"] {
            assert_eq!(awaited(&directory, other), None);
        }
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("format-3"), "").unwrap();
        assert_eq!(awaited(&directory, line), None);
    }
}
