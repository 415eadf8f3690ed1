//! Tells an empty mount point from a new disk, by where disks are meant to be mounted: the places
//! that fstab lists, and those that the store's other directories or the state directory remember.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::frame;

/// The version is in an empty file's name, where a flipped bit in the data cannot reach it.
pub const FORMAT_PREFIX: &str = "format-";

/// Starts the name of an empty file that stands for a mount point. A checksum of its path follows.
pub const MOUNT_PREFIX: &str = "mount-";

/// Mount points, by the names of their markers.
#[derive(Clone)]
pub struct Mounts {
    listed: BTreeSet<String>,
    /// The source and the point of each bind mount in fstab, which need not show as another device.
    binds: Vec<(PathBuf, PathBuf)>,
    /// Those of all the store's directories, which each of them keeps.
    pub remembered: BTreeSet<String>,
}

impl Mounts {
    /// It leaves what it finds in the `state` directory, if it can.
    pub fn survey(directories: &[&Path], fstab: &str, state: Option<&Path>) -> Self {
        let files = directories
            .iter()
            .chain(&state)
            .flat_map(|path| names(path));
        let before: BTreeSet<_> = files.collect();
        let mut remembered = BTreeSet::new();
        for directory in (directories.iter()).filter(|_| directories.len() > 1 || state.is_some()) {
            let is_known = has_store(directory);
            for path in spellings(directory) {
                let nearest = path.ancestors().find(|point| is_mounted(point));
                remembered.extend(nearest.map(marker));
                let awaited = path.ancestors().map(marker).filter(|_| !is_known);
                remembered.extend(awaited.filter(|marker| before.contains(marker)));
            }
        }
        remembered.remove(&marker("/".as_ref()));
        state.inspect(|state| remember(state, &remembered));
        let (binds, disks): (Vec<_>, Vec<_>) = fstab.lines().filter_map(parse).partition(|l| l.0);
        Self {
            listed: disks.iter().map(|(_, _, point)| marker(point)).collect(),
            binds: Vec::from_iter(binds.into_iter().map(|(_, source, point)| (source, point))),
            remembered,
        }
    }

    /// Where a disk must be mounted before a store may be made in `directory`, if anywhere.
    pub fn awaited(&self, directory: &Path) -> Option<PathBuf> {
        let mut paths = spellings(directory);
        let awaited = paths.find_map(|path| self.bare_point(&path).or(self.behind_bind(&path)));
        awaited.filter(|_| !has_store(directory))
    }

    fn bare_point(&self, path: &Path) -> Option<PathBuf> {
        let is_meant = |point: &&Path| {
            let marker = marker(point);
            self.listed.contains(&marker) || self.remembered.contains(&marker)
        };
        let mut bare = path.ancestors().take_while(|point| !is_mounted(point));
        bare.find(is_meant).map(Path::to_owned)
    }

    /// A bind mount above `path` that has not been made, or the empty mount point that it shows.
    fn behind_bind(&self, path: &Path) -> Option<PathBuf> {
        let identity = |path: &Path| path.metadata().map(|m| (m.dev(), m.ino())).ok();
        for point in path.ancestors() {
            let shows =
                |source: &Path| identity(source).is_some_and(|s| Some(s) == identity(point));
            match self.binds.iter().rfind(|bind| bind.1 == point) {
                Some((source, _)) if shows(source) => {
                    let shown = source.join(path.strip_prefix(point).ok()?);
                    return spellings(&shown).find_map(|shown| self.bare_point(&shown));
                }
                _ if is_mounted(point) => return None,
                Some(_) => return Some(point.to_owned()),
                None => {}
            }
        }
        None
    }
}

/// A state directory that cannot be written only leaves the other ways to tell.
fn remember(state: &Path, markers: &BTreeSet<String>) {
    let kept = BTreeSet::from_iter(names(state).filter(|name| name.starts_with(MOUNT_PREFIX)));
    for old in kept.difference(markers) {
        let _ = fs::remove_file(state.join(old));
    }
    for new in markers.difference(&kept) {
        let created = fs::File::create(state.join(new));
        let _ = created.and_then(|_| fs::File::open(state)?.sync_all());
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

/// Whether a line of fstab is a bind mount, its source, and its mount point.
fn parse(line: &str) -> Option<(bool, PathBuf, PathBuf)> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let mut options = fields.get(3).into_iter().flat_map(|all| all.split(','));
    let path = |at: usize| Some(PathBuf::from(fields.get(at)?.replace("\\040", " ")));
    let parsed = (options.any(|o| o.ends_with("bind")), path(0)?, path(1)?);
    (!fields[0].starts_with('#')).then_some(parsed)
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
            Mounts::survey(&[directory], &fstab, None).awaited(directory)
        };
        let line = "LABEL=b\tPOINT/  xfs defaults,nofail 0 2";
        assert_eq!(awaited(&directory, line), Some(point.clone()));
        assert!(awaited(&link.join("tagflow"), line).is_some());
        for other in ["", "#LABEL=b POINT xfs"] {
            assert_eq!(awaited(&directory, other), None);
        }
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("format-3"), "").unwrap();
        assert_eq!(awaited(&directory, line), None);
    }

    /// A link stands for a bind mount that has been made.
    #[test]
    fn a_bind_mount_awaits_being_made_and_the_disk_behind_it() {
        let root = tempfile::tempdir().unwrap();
        let [disk, point] = ["disk", "point"].map(|name| root.path().join(name));
        let (source, directory) = (disk.join("data"), point.join("tagflow"));
        let bind = format!("{} {} none rw,bind\n", source.display(), point.display());
        let awaited = |fstab: &str| Mounts::survey(&[&directory], fstab, None).awaited(&directory);
        fs::create_dir(&point).unwrap();
        assert_eq!(awaited(&bind), Some(point.clone()));
        fs::create_dir_all(&source).unwrap();
        assert_eq!(awaited(&bind), Some(point.clone()));
        fs::remove_dir(&point).unwrap();
        std::os::unix::fs::symlink(&source, &point).unwrap();
        assert_eq!(awaited(&bind), None);
        let both = format!("LABEL=a {} xfs\n{bind}", disk.display());
        let mounts = Mounts::survey(&[&directory], &both, None);
        assert_eq!(mounts.behind_bind(&directory), Some(disk));
    }
}
