//! Tells an empty mount point from a new disk, by where disks are meant to be mounted: the places
//! that fstab lists, and those that the store's other directories or the state directory remember.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::directory::abandoned;
use crate::directory::mountinfo::{Mount, are_same, is_covered, is_mounted, unescape};
use crate::directory::watch::HUNG_TICKS;
use crate::errand::{self, Errands};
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
    /// When each was first seen mounted.
    since: BTreeMap<String, SystemTime>,
    /// Where a [blind volume](blind_volume) has had a directory of the store, and now has none.
    emptied: BTreeSet<PathBuf>,
    /// The state directories that are to hear of disks which are mounted later.
    pub states: Vec<PathBuf>,
}

impl Mounts {
    pub fn of_system(directories: &[&Path], states: &[PathBuf]) -> Self {
        let fstab = fs::read("/etc/fstab").unwrap_or_default();
        Self::survey(directories, &String::from_utf8_lossy(&fstab), states)
    }

    pub fn survey(directories: &[&Path], fstab: &str, states: &[PathBuf]) -> Self {
        let answering = answering(directories);
        let places = answering
            .iter()
            .copied()
            .chain(states.iter().map(|it| &**it));
        let (now, mut since) = (SystemTime::now(), BTreeMap::new());
        for place in places {
            for name in names(place).filter(|name| name.starts_with(MOUNT_PREFIX)) {
                let made = fs::metadata(place.join(&name)).and_then(|it| it.modified());
                let first = since.entry(name).or_insert(now);
                *first = made.unwrap_or(now).min(*first);
            }
        }
        // A disk that is off the list may be listed again. So only a store beneath a mount point
        // has that forgotten, and only if no directory may be waiting for it.
        let (mut remembered, mut beneath, mut wanted) = <(BTreeSet<_>, Vec<_>, Vec<_>)>::default();
        for directory in (answering.iter()).filter(|_| directories.len() > 1 || !states.is_empty())
        {
            let awaited = match has_store(directory) {
                true => &mut beneath,
                false => &mut wanted,
            };
            let volume = volume_of(directory);
            for path in spellings(directory).chain(volume.iter().flat_map(Mount::sources)) {
                let nearest = path.ancestors().find(|point| is_mounted(point));
                remembered.extend(nearest.map(marker));
                remembered.extend(nearest_bind(&path));
                awaited.extend(path.ancestors().map(marker));
                awaited.extend(path.ancestors().map(bind_marker));
            }
            if let Some(mount) = volume {
                remembered.extend(mount.aliases().iter().filter_map(|it| bind_of(it)));
                remembered.insert(volume_marker(&mount.point, &mount.root));
                awaited.extend(deeper_markers(&mount));
            }
        }
        let emptied = note_blind_volumes(&answering, &since, &mut remembered);
        let all_answer = answering.len() == directories.len();
        let stays = |it: &&String| !all_answer || !beneath.contains(it) || wanted.contains(it);
        remembered.extend(since.keys().filter(stays).cloned());
        (remembered.iter()).for_each(|it| _ = since.entry(it.clone()).or_insert(now));
        remembered.remove(&marker("/".as_ref()));
        let (binds, disks): (Vec<_>, Vec<_>) = fstab.lines().filter_map(parse).partition(|l| l.0);
        Self {
            listed: disks.iter().map(|(_, _, point)| marker(point)).collect(),
            binds: Vec::from_iter(binds.into_iter().map(|(_, source, point)| (source, point))),
            remembered,
            since,
            emptied,
            states: Vec::new(),
        }
    }

    /// Leaves what it has found in those of the `states` that are not themselves on a missing disk.
    pub fn remember(&self, states: &[PathBuf]) {
        let present = states.iter().filter(|state| self.awaited(state).is_none());
        present.for_each(|state| remember(state, &self.remembered));
    }

    /// Has the next start await the disk under `directory`, which may have been mounted since the survey.
    pub fn note(&self, directory: &Path) {
        if !self.states.is_empty() {
            let now = Self::survey(&[directory], "", &self.states);
            (self.states.iter()).for_each(|state| add_markers(state, &now.remembered));
        }
    }

    /// Those of the `states` that are neither on a missing disk nor one of a store's directories.
    pub fn apart(&self, states: &[PathBuf]) -> Vec<PathBuf> {
        let is_apart = |state: &&PathBuf| self.awaited(state).is_none() && !has_store(state);
        states.iter().filter(is_apart).cloned().collect()
    }

    /// Where a disk must be mounted before a store may be made in `directory`, if anywhere.
    pub fn awaited(&self, directory: &Path) -> Option<PathBuf> {
        let mut paths = spellings(directory);
        let awaited = paths.find_map(|path| self.bare_point(&path).or(self.behind_bind(&path)));
        let sources = || volume_of(directory).into_iter().flat_map(|it| it.sources());
        let awaited = awaited
            .or_else(|| (spellings(directory).chain(sources())).find_map(|it| self.bare_bind(&it)));
        (awaited.or_else(|| self.bare_volume(directory))).filter(|_| !has_store(directory))
    }

    /// Whether `directory` is empty, in a volume that may as well be a new disk as show the wrong directory.
    pub fn needs_adding(&self, directory: &Path) -> bool {
        !has_store(directory)
            && blind_volume(directory).is_some_and(|it| self.emptied.contains(&it))
    }

    /// Where a bind mount has been seen above `path`, and nothing is mounted now.
    fn bare_bind(&self, path: &Path) -> Option<PathBuf> {
        let mut bare = below_mount(path).take_while(|point| !is_covered(point));
        let was_bound = |point: &&Path| self.remembered.contains(&bind_marker(point));
        bare.find(was_bound).map(Path::to_owned)
    }

    fn bare_volume(&self, directory: &Path) -> Option<PathBuf> {
        let mount = volume_of(directory)?;
        let deeper = deeper_markers(&mount)
            .into_iter()
            .filter(|it| self.remembered.contains(it));
        let since = deeper.filter_map(|it| self.since.get(&it)).max()?;
        // A mount point is older than any mount on it.
        let is_new =
            || (mount.point.metadata().and_then(|it| it.created())).is_ok_and(|it| it > *since);
        // A new disk may be mounted by a longer path too. Where its source is in sight, that tells.
        let may_be_bare = || {
            let mut sources = mount.sources();
            // A subvolume may be an empty mount point too.
            if (mount.is_on_system_disk() || !is_new())
                && !self.listed.contains(&marker(&mount.point))
            {
                sources.retain(|source| *source != mount.point);
            }
            sources.is_empty() || sources.iter().any(|it| self.bare_point(it).is_some())
        };
        may_be_bare().then_some(mount.point)
    }

    fn bare_point(&self, path: &Path) -> Option<PathBuf> {
        let is_meant = |point: &&Path| {
            let marker = marker(point);
            self.listed.contains(&marker) || self.remembered.contains(&marker)
        };
        below_mount(path).find(is_meant).map(Path::to_owned)
    }

    /// A bind mount above `path` that has not been made, or the empty mount point that it shows.
    fn behind_bind(&self, path: &Path) -> Option<PathBuf> {
        for point in path.ancestors() {
            match self.binds.iter().rfind(|bind| bind.1 == point) {
                Some((source, _)) if are_same(source, point) => {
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

/// Where a disk must be mounted before a daemon would use `directory`, which is one of its
/// `directories`. This writes nothing.
pub fn awaited_mount(
    directories: &[PathBuf],
    states: &[PathBuf],
    directory: &Path,
) -> Option<PathBuf> {
    let directories = Vec::from_iter(directories.iter().map(|it| &**it));
    Mounts::of_system(&directories, states).awaited(directory)
}

/// Leaves out those of several that hang.
fn answering<'a>(directories: &[&'a Path]) -> Vec<&'a Path> {
    let answers = |directory: &&Path| {
        let directory = directory.to_path_buf();
        let look = move || (has_store(&directory), directory.canonicalize().is_ok());
        errand::wait(&Errands::default().run(look), HUNG_TICKS).is_some()
    };
    let all = (directories.iter().copied()).filter(|it| abandoned::check(it).is_ok());
    Vec::from_iter(all.filter(|it| directories.len() == 1 || answers(it)))
}

fn volume_of(directory: &Path) -> Option<Mount> {
    let mount = Mount::under(&std::path::absolute(directory).ok()?);
    mount.filter(|mount| mount.point.parent().is_some())
}

/// Where the volume with this directory is mounted, if it is part of a file system that is not in sight, as in a
/// container. Nothing here then shows whether a bind mount behind it has been made.
fn blind_volume(directory: &Path) -> Option<PathBuf> {
    let volume = volume_of(directory).filter(|it| it.sources().is_empty());
    volume.map(|it| it.point)
}

/// Has the blind volumes of several `remembered`. Returns those that were `known` before, and have no store.
fn note_blind_volumes(
    directories: &[&Path],
    known: &BTreeMap<String, SystemTime>,
    remembered: &mut BTreeSet<String>,
) -> BTreeSet<PathBuf> {
    let mut volumes = BTreeMap::<_, bool>::new();
    for directory in directories {
        *volumes.entry(blind_volume(directory)).or_default() |= has_store(directory);
    }
    let (has_several, mut emptied) = (volumes.len() > 1, BTreeSet::new());
    for (point, has_store) in volumes {
        if let Some(point) = point.filter(|_| has_several) {
            let name = marker(&point.join("\0volume"));
            emptied.extend((!has_store && known.contains_key(&name)).then_some(point));
            remembered.insert(name);
        }
    }
    emptied
}

/// A path and its ancestors, short of the nearest where another file system is mounted.
fn below_mount(path: &Path) -> impl Iterator<Item = &Path> {
    path.ancestors().take_while(|point| !is_mounted(point))
}

/// The marker of the nearest bind mount above a path, if it is from the file system beneath.
fn nearest_bind(path: &Path) -> Option<String> {
    (below_mount(path).find(|point| is_covered(point))).map(bind_marker)
}

/// The marker of the bind mount that an alias lies in, from whichever file system.
fn bind_of(alias: &Path) -> Option<String> {
    let point = (alias.ancestors()).find(|point| is_mounted(point) || is_covered(point));
    point.map(bind_marker)
}

/// Stands for a bind mount at `point`. A disk's marker would not do:
/// such a bind may show an empty mount point, so it must not end the wait for a disk.
fn bind_marker(point: &Path) -> String {
    marker(&point.join("\0bind"))
}

/// Stands for a mount at `point` of the directory `root` of its file system.
fn volume_marker(point: &Path, root: &Path) -> String {
    marker(
        &point
            .join("\0")
            .join(root.strip_prefix("/").unwrap_or(root)),
    )
}

/// A container's volume is mounted whatever lies behind it. But one that showed `/data` of a disk shows
/// `/mnt/a/data` of the system's once that disk is away, and `/data` again with a new one. These are
/// the markers that it would have had with a disk mounted further down.
fn deeper_markers(mount: &Mount) -> Vec<String> {
    let roots = mount.root.ancestors().filter(|it| it.parent().is_some());
    let rests = roots.filter_map(|above| mount.root.strip_prefix(above).ok());
    Vec::from_iter(rests.map(|rest| volume_marker(&mount.point, rest)))
}

/// A state directory that cannot be written only leaves the other ways to tell.
fn remember(state: &Path, markers: &BTreeSet<String>) {
    let kept = BTreeSet::from_iter(names(state).filter(|name| name.starts_with(MOUNT_PREFIX)));
    for old in kept.difference(markers) {
        let _ = fs::remove_file(state.join(old));
    }
    add_markers(state, markers);
}

/// Creates those of the empty files that a state directory lacks, if it can.
pub fn add_markers(state: &Path, markers: &BTreeSet<String>) {
    for new in markers.difference(&names(state).collect()) {
        let created = fs::File::create(state.join(new));
        let _ = created.and_then(|_| fs::File::open(state)?.sync_all());
    }
}

pub fn names(directory: &Path) -> impl Iterator<Item = String> + use<> {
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

/// Whether a line of fstab is a bind mount, its source, and its mount point.
fn parse(line: &str) -> Option<(bool, PathBuf, PathBuf)> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let mut options = fields.get(3).into_iter().flat_map(|all| all.split(','));
    let path = |at: usize| Some(unescape(fields.get(at)?));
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
            Mounts::survey(&[directory], &fstab, &[]).awaited(directory)
        };
        let line = "LABEL=b\tPOINT/  xfs defaults,nofail 0 2";
        assert_eq!(awaited(&directory, line), Some(point.clone()));
        assert!(awaited(&link.join("tagflow"), line).is_some());
        for other in ["", "#LABEL=b POINT xfs"] {
            assert_eq!(awaited(&directory, other), None);
        }
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("format-4"), "").unwrap();
        assert_eq!(awaited(&directory, line), None);
    }

    #[test]
    fn a_remembered_bind_is_awaited_until_a_store_lies_beneath() {
        let root = tempfile::tempdir().unwrap();
        let (point, states) = (root.path().join("point"), [root.path().to_owned()]);
        let (directory, marker) = (point.join("tagflow"), bind_marker(&point));
        let survey = || Mounts::survey(&[&directory], "", &states);
        fs::create_dir_all(&directory).unwrap();
        assert_eq!(survey().awaited(&directory), None);
        fs::write(states[0].join(&marker), "").unwrap();
        assert_eq!(survey().awaited(&directory), Some(point));
        fs::write(directory.join("format-4"), "").unwrap();
        assert_eq!(survey().awaited(&directory), None);
        assert!(!survey().remembered.contains(&marker));
    }

    /// A link stands for a bind mount that has been made.
    #[test]
    fn a_bind_mount_awaits_being_made_and_the_disk_behind_it() {
        let root = tempfile::tempdir().unwrap();
        let [disk, point] = ["disk", "point"].map(|name| root.path().join(name));
        let (source, directory) = (disk.join("data"), point.join("tagflow"));
        let bind = format!("{} {} none rw,bind\n", source.display(), point.display());
        let awaited = |fstab: &str| Mounts::survey(&[&directory], fstab, &[]).awaited(&directory);
        fs::create_dir(&point).unwrap();
        assert_eq!(awaited(&bind), Some(point.clone()));
        fs::create_dir_all(&source).unwrap();
        assert_eq!(awaited(&bind), Some(point.clone()));
        fs::remove_dir(&point).unwrap();
        std::os::unix::fs::symlink(&source, &point).unwrap();
        assert_eq!(awaited(&bind), None);
        let both = format!("LABEL=a {} xfs\n{bind}", disk.display());
        let mounts = Mounts::survey(&[&directory], &both, &[]);
        assert_eq!(mounts.behind_bind(&directory), Some(disk));
    }
}
