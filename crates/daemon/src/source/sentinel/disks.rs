//! The sentinel's descriptors, and what it can say of a file by them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::thread;

use rustix::fs::{
    FileType, Mode, OFlags, ResolveFlags, fstat, major, minor, open, openat2, syncfs,
};
use rustix::io::{Errno, retry_on_intr};
use rustix::thread::{CapabilitySet, capabilities};
use tagflow_protocol::{Nanos, SECOND};
use tagflow_store::mountinfo::Mount;

use super::{Finding, Question};
use crate::clock;
use crate::source::mounts::{self, Log, mount_id};

/// Those that are known to report each failed writeback to `syncfs`.
const KINDS: [&str; 5] = ["ext2", "ext3", "ext4", "xfs", "btrfs"];
/// It looks at the mounts each second. After a longer gap, one may have come, had a call, and gone.
const LONGEST_GAP: Nanos = 3 * SECOND;
const LOCATION: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// Even a look at a mount can make an `umount` fail, so one that could not be copied gets none.
static MAY_COPY: LazyLock<bool> = LazyLock::new(|| {
    capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_ADMIN))
});

/// Empty while it is being opened, and `None` if it could not be.
type Slot = Arc<OnceLock<Option<Post>>>;

pub(super) struct Disks {
    log: Log,
    looked_at: Nanos,
    roots: Vec<PathBuf>,
    /// By the IDs of their mounts. Each is opened and closed on a thread of its own, since a disk may hang.
    posts: BTreeMap<i32, (Mount, Slot)>,
}

struct Post {
    held: File,
    device: u64,
    sound: Mutex<Span>,
}

/// No writeback has failed between these times.
struct Span {
    from: Nanos,
    until: Nanos,
    errors: Option<String>,
}

impl Disks {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            log: Log::new()?,
            looked_at: clock::now(),
            roots: Vec::new(),
            posts: BTreeMap::new(),
        })
    }

    pub fn set_roots(&mut self, roots: Vec<PathBuf>) {
        self.roots = roots;
        self.refresh();
        self.repost();
    }

    pub fn refresh(&mut self) {
        let (has_changed, now) = (self.log.refresh(), clock::now());
        if has_changed && now - self.looked_at > LONGEST_GAP {
            self.log.began_at = now;
        }
        self.looked_at = now;
        if has_changed {
            self.repost();
        }
    }

    fn repost(&mut self) {
        let table = &self.log.table;
        let has_root = |mount: &Mount, root: &PathBuf| {
            let mut above = table.iter().filter(|it| root.starts_with(&it.point));
            root.starts_with(&mount.point) && above.all(|it| mount.point.starts_with(&it.point))
        };
        let has_sources = |mount: &Mount| {
            (self.roots.iter()).any(|it| mount.point.starts_with(it) || has_root(mount, it))
        };
        let uppers = table
            .iter()
            .filter_map(|it| it.upper.as_ref().filter(|_| has_sources(it)));
        let roots = Vec::from_iter(self.roots.iter().chain(uppers));
        let mut old = std::mem::take(&mut self.posts);
        for mount in table.iter().filter(|it| KINDS.contains(&&*it.kind)) {
            let own_roots = roots.iter().filter(|it| has_root(mount, it));
            let own_roots = Vec::from_iter(own_roots.map(|it| it.to_path_buf()));
            if own_roots.is_empty() && !(*MAY_COPY && has_sources(mount)) {
                continue;
            }
            // One that could not be opened may have been covered by another mount.
            let kept = (old.get(&mount.id))
                .filter(|it| it.0 == *mount && !matches!(it.1.get(), Some(None)));
            let post = kept.map(|it| it.1.clone()).unwrap_or_else(|| {
                let post = Slot::default();
                let (mount, slot) = (mount.clone(), post.clone());
                let open = move || drop(slot.set(Post::open(&mount, &own_roots)));
                if thread::Builder::new().spawn(open).is_err() {
                    let _ = post.set(None);
                }
                post
            });
            self.posts.insert(mount.id, (mount.clone(), post));
        }
        old.retain(|_, it| Arc::strong_count(&it.1) == 1);
        for gone in old.into_values() {
            let _ = thread::Builder::new().spawn(|| drop(gone));
        }
    }
}

/// It may wait long for a disk.
pub(super) fn vouch(disks: &Mutex<Disks>, question: &Question) -> Finding {
    let is_the_file =
        |it: &OwnedFd| fstat(it).is_ok_and(|it| (it.st_dev, it.st_ino) == question.file);
    let found = open(&question.path, LOCATION, Mode::empty()).ok();
    let Some(found) = found.filter(is_the_file) else {
        return Finding::Moved;
    };
    let (mut way, mut id) = (mounts::way(&question.path), mount_id(&found));
    let excused_until = clock::from_machine(question.excused_until);
    if question.is_prompt {
        drop(found);
        return vouch_for_arrivals(disks, &way, excused_until - SECOND as i64);
    }
    let mount = id.and_then(|id| disks.lock().unwrap().log.mount(id));
    if let Some(name) = mount
        .zip(way.last())
        .and_then(|(mount, end)| upper_name(&mount, end))
    {
        id = open(&name, LOCATION, Mode::empty())
            .ok()
            .filter(|it| are_alike(it, &found))
            .and_then(mount_id);
        way.extend(mounts::way(&name));
    }
    drop(found);
    let mut disks = disks.lock().unwrap();
    disks.refresh();
    // A call's first second excuses no new mount, since a power cut can follow a call at once.
    if (disks.log.steady_since(&way) + SECOND) as i64 > excused_until {
        return Finding::Moved;
    }
    let post = id.and_then(|id| Some(disks.posts.get(&id)?.1.clone()));
    drop(disks);
    match post.as_ref().and_then(|it| it.get()?.as_ref()) {
        _ if question.is_in_memory => Finding::Sound,
        Some(post) => post.vouch(excused_until, clock::from_machine(question.watched_since)),
        None => Finding::Unwatched,
    }
}

/// A mount may come just before a call, and nobody knows which was first. That is no matter if it covers nothing.
fn vouch_for_arrivals(disks: &Mutex<Disks>, way: &[PathBuf], called_at: i64) -> Finding {
    let mut disks = disks.lock().unwrap();
    disks.refresh();
    let arrivals = disks.log.arrivals(way, called_at);
    drop(disks);
    let is_harmless = |(name, points): &(PathBuf, Vec<PathBuf>)| match &points[..] {
        [] => true,
        [point] => hides_nothing(point, name),
        // One may cover another, which no copy shows.
        _ => false,
    };
    match arrivals.iter().all(is_harmless) {
        true => Finding::Sound,
        false => Finding::Moved,
    }
}

/// An overlay reports no failure itself, so its file is judged as the one in its upper layer.
fn upper_name(mount: &Mount, path: &Path) -> Option<PathBuf> {
    let inside = mount.root.join(path.strip_prefix(&mount.point).ok()?);
    Some(mount.upper.as_ref()?.join(inside.strip_prefix("/").ok()?))
}

/// An overlay shows these of the file that has its bytes, and has numbers of its own. In another namespace, or for
/// a file of a lower layer, the upper name may lead anywhere.
fn are_alike(upper: &OwnedFd, shown: &OwnedFd) -> bool {
    let [upper, shown] = [upper, shown].map(|file| {
        let found = File::from(file.try_clone().ok()?).metadata().ok()?;
        Some((found.created().ok()?, found.len(), found.blocks()))
    });
    upper.is_some() && upper == shown
}

impl Post {
    /// A descriptor keeps its mount busy, so it is taken on a copy of the mount, which is in no namespace. Without the
    /// right to make one, it holds only a mount that has `roots`: one below may be a volume that others must unmount.
    fn open(mount: &Mount, roots: &[PathBuf]) -> Option<Self> {
        // A mount may be of one file, and its top may be closed to a user who can read a root.
        let held = std::iter::once(&mount.point)
            .chain(roots)
            .find_map(|name| {
                let top = open(name, LOCATION, Mode::empty()).ok()?;
                (mount_id(&top) == Some(mount.id)).then_some(())?;
                let top = copy_of(&top).or((!roots.is_empty()).then_some(top))?;
                let kind = FileType::from_raw_mode(fstat(&top).ok()?.st_mode);
                matches!(kind, FileType::Directory | FileType::RegularFile).then_some(())?;
                File::open(format!("/proc/self/fd/{}", top.as_raw_fd())).ok()
            })?;
        let span = Span {
            errors: errors_of(mount.device),
            from: clock::now(),
            until: 0,
        };
        Some(Self {
            held,
            device: mount.device,
            sound: Mutex::new(span),
        })
    }

    /// A sync writes the whole file system out, so one serves all the files that were opened before it.
    fn vouch(&self, from: i64, until: i64) -> Finding {
        let sound = &mut *self.sound.lock().unwrap();
        if sound.from as i64 <= from && (sound.until as i64) < until {
            sound.until = clock::now();
            let synced = retry_on_intr(|| syncfs(&self.held));
            let before = std::mem::replace(&mut sound.errors, errors_of(self.device));
            if synced.is_err() || before != sound.errors {
                sound.from = clock::now();
            }
        }
        match sound.from as i64 <= from {
            true => Finding::Sound,
            false if sound.until == 0 => Finding::Unwatched,
            false => Finding::Failed,
        }
    }
}

/// Whether the mount at `point` is known to cover no other file of this name. A copy of its parent shows what is beneath.
fn hides_nothing(point: &Path, name: &Path) -> bool {
    let look = || {
        let parent = point.parent().filter(|_| *MAY_COPY)?;
        let beneath = copy_of(&open(parent, LOCATION, Mode::empty()).ok()?)?;
        let (rest, flags) = (name.strip_prefix(parent).ok()?, LOCATION | OFlags::NOFOLLOW);
        match openat2(
            beneath,
            rest,
            flags,
            Mode::empty(),
            ResolveFlags::NO_SYMLINKS,
        ) {
            Ok(hidden) => {
                let (hidden, shown) = (fstat(hidden).ok()?, name.symlink_metadata().ok()?);
                Some((hidden.st_dev, hidden.st_ino) == (shown.dev(), shown.ino()))
            }
            Err(errno) => Some(errno == Errno::NOENT),
        }
    };
    look() == Some(true)
}

/// It needs `CAP_SYS_ADMIN`.
fn copy_of(top: &OwnedFd) -> Option<OwnedFd> {
    let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC | libc::AT_EMPTY_PATH as u32;
    // SAFETY: the descriptor is open, and the path is a C string.
    let copy = unsafe { libc::syscall(libc::SYS_open_tree, top.as_raw_fd(), c"".as_ptr(), flags) };
    // SAFETY: the call has just opened it.
    (copy >= 0).then(|| unsafe { OwnedFd::from_raw_fd(copy as i32) })
}

/// Where ext4 finds no blocks for a file, some kernels drop its pages, count an error and tell no descriptor.
fn errors_of(device: u64) -> Option<String> {
    let block = fs::read_link(format!(
        "/sys/dev/block/{}:{}",
        major(device),
        minor(device)
    ))
    .ok()?;
    let directory = Path::new("/sys/fs/ext4").join(block.file_name()?);
    fs::read_to_string(directory.join("errors_count")).ok()
}
