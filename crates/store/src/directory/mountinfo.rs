//! What the kernel says of the mount that a path is on.

use std::fs;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use procfs::process::MountInfo;
use rustix::fs::{Mode, OFlags};

const BTRFS: u32 = 0x9123_683e;
/// That of the top directory of every Btrfs subvolume.
const SUBVOLUME_INODE: u64 = 256;
/// How many links and steps up a path may take.
const MOST_LINKS: usize = 80;

#[derive(Clone, PartialEq, Eq)]
pub struct Mount {
    /// No other mount has it while a file of this one is open.
    pub id: i32,
    /// Of its whole file system. Each Btrfs subvolume has another in its files' metadata.
    pub device: u64,
    /// The directory of that file system that it shows, and where.
    pub root: PathBuf,
    pub point: PathBuf,
    pub kind: String,
    /// Where an overlay keeps what is written to it, as whoever mounted it named that.
    pub upper: Option<PathBuf>,
}

impl Mount {
    /// Of a path, or of its nearest ancestor that exists.
    pub fn under(path: &Path) -> Option<Self> {
        let open = |path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Self::of(path.ancestors().find_map(|path| open(path).ok())?)
    }

    /// The same by the table alone, which follows no link and asks no disk.
    fn listed_for(path: &Path) -> Option<Self> {
        let above = table().into_iter().filter(|it| path.starts_with(&it.point));
        above.max_by_key(|it| it.point.components().count())
    }

    /// Follows a path one name at a time, and before each shows `reach` the mount that the rest then
    /// leads to. So the last that it has seen is right even if that one's disk hangs.
    pub fn trace(path: &Path, mut reach: impl FnMut(Option<Self>)) {
        let (mut done, mut rest) = (PathBuf::new(), path.to_owned());
        for _ in 0..MOST_LINKS {
            reach(Self::listed_for(&done.join(&rest)));
            let mut names = rest.components();
            rest = loop {
                match names.next() {
                    None => return reach(Self::listed_for(&done)),
                    Some(Component::ParentDir) => {
                        done.pop();
                        break names.as_path().to_owned();
                    }
                    Some(name) => done.push(name),
                }
                if let Ok(target) = done.read_link() {
                    done.pop();
                    break target.join(names.as_path());
                }
            };
        }
    }

    pub fn of(file: impl AsFd) -> Option<Self> {
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_fd().as_raw_fd()));
        let info = info.ok()?;
        let id = info.lines().find_map(|line| line.strip_prefix("mnt_id:"))?;
        let id: i32 = id.trim().parse().ok()?;
        table().into_iter().find(|it| it.id == id)
    }

    pub fn is_unmounted(&self) -> bool {
        let all = table();
        !all.is_empty() && all.iter().all(|it| it.id != self.id)
    }

    /// Where the directory that it shows lies in mounts of a whole file system or subvolume, which
    /// may include this one. A container sees none for a volume that is part of a disk.
    pub fn sources(&self) -> Vec<PathBuf> {
        self.paths_in(Self::is_whole)
    }

    /// Where that directory lies in other bind mounts. This one may have been made from any of them.
    pub fn aliases(&self) -> Vec<PathBuf> {
        self.paths_in(|other| other.id != self.id && !other.is_whole())
    }

    fn paths_in(&self, counts: impl Fn(&Self) -> bool) -> Vec<PathBuf> {
        let source = |other: Self| {
            let rest = self.root.strip_prefix(&other.root).ok()?;
            let path = other.point.join(rest);
            (other.device == self.device && counts(&other) && are_same(&path, &self.point))
                .then_some(path)
        };
        table().into_iter().filter_map(source).collect()
    }

    /// Whether its file system has the root, or the files that a container is given from outside.
    pub fn is_on_system_disk(&self) -> bool {
        let is_on =
            |path: &str| Self::under(path.as_ref()).is_some_and(|it| it.device == self.device);
        is_on("/") || is_on("/etc/hosts")
    }

    fn is_whole(&self) -> bool {
        let is_btrfs = || rustix::fs::statfs(&self.point).is_ok_and(|it| it.f_type as u32 == BTRFS);
        let is_top = || (self.point.metadata()).is_ok_and(|it| it.ino() == SUBVOLUME_INODE);
        self.root.parent().is_none() || (is_btrfs() && is_top())
    }
}

/// Every mount. Lines are parsed one by one, so that another mount's odd name hides none.
pub fn table() -> Vec<Mount> {
    let parse = |line: &str| {
        let info = MountInfo::from_line(line).ok()?;
        let (major, minor) = info.majmin.split_once(':')?;
        Some(Mount {
            id: info.mnt_id,
            device: rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?),
            root: unescape(&info.root),
            point: unescape(info.mount_point.to_str()?),
            upper: (info.super_options.get("upperdir")).and_then(|it| Some(unescape(it.as_ref()?))),
            kind: info.fs_type,
        })
    };
    let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    Vec::from_iter(String::from_utf8_lossy(&table).lines().filter_map(parse))
}

/// By device, because a service's sandbox binds even an empty mount point onto itself. A Btrfs
/// subvolume has its own even where it only lies in its parent.
pub fn is_mounted(point: &Path) -> bool {
    let device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    point.parent().is_none_or(|parent| {
        device(point).is_some_and(|it| Some(it) != device(parent))
            && lies_in_parent(point) != Some(true)
    })
}

/// Whether it shows another directory than the one beneath, even of the same file system.
pub fn is_covered(point: &Path) -> bool {
    !point.is_symlink() && lies_in_parent(point) == Some(false)
}

fn lies_in_parent(point: &Path) -> Option<bool> {
    let ((device, own), (parents, above)) = (place(point)?, place(point.parent()?)?);
    Some(device == parents && own == above.join(point.file_name()?))
}

/// A file's file system, and its path there.
fn place(path: &Path) -> Option<(u64, PathBuf)> {
    let (mount, path) = (Mount::under(path)?, path.canonicalize().ok()?);
    let rest = path.strip_prefix(&mount.point).ok()?;
    Some((mount.device, mount.root.join(rest)))
}

/// Whether both paths lead to one file.
pub fn are_same(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().map(|m| (m.dev(), m.ino())).ok();
    identity(one).is_some_and(|it| Some(it) == identity(other))
}

/// A path as fstab and mountinfo write it.
pub fn unescape(field: &str) -> PathBuf {
    field.replace("\\040", " ").into()
}
