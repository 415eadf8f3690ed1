//! Resolves the links in a path, following only those that the caller trusts.

use std::cell::Cell;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use super::mounts;
use super::quiet::changed_ns;
use crate::user_ids;

/// As the kernel allows in one path.
const MAX_LINKS: u32 = 40;
const PATIENCE: Duration = Duration::from_secs(5);

/// Replaces `..` and each link that `follow` accepts. Other links stay in the result, and so do
/// names that do not exist. Files can change meanwhile, so open it with links forbidden.
pub fn resolve(path: &Path, follow: impl Fn(&Path, &Metadata) -> bool) -> PathBuf {
    resolve_in_steps(path, follow, drop)
}

/// The latest time at which a link, directory or mount on the way to a file may have got its name. A rename moves its own change
/// time and its parent's, and so does a new entry in each. Above the roots, where `is_clients` is false and only an
/// operator moves directories, one whose last change was to its entries is taken to have stayed. So is a root that is
/// a mount point, since a container gets another parent for it at each start.
pub(super) fn last_redirected(file: &Path, is_clients: impl Fn(&Path) -> bool) -> u64 {
    let named_at = |path: &Path| {
        let meta = path.symlink_metadata().ok()?;
        let is_moved = (meta.ctime(), meta.ctime_nsec()) != (meta.mtime(), meta.mtime_nsec());
        // What is bound here is renamed in another parent.
        let is_swapped = |parent| match is_moved {
            true => mounts::is_point(path),
            false => is_clients(parent) && mounts::is_bound(path),
        };
        if meta.is_dir() && path.parent().is_some_and(is_swapped) {
            return Some(changed_ns(&meta));
        }
        let counts = |parent: &&Path| {
            let is_movable = || is_clients(parent) || (is_clients(path) && !mounts::is_point(path));
            meta.is_symlink() || (meta.is_dir() && (is_moved || is_movable()))
        };
        let parent = path.parent().filter(counts)?.symlink_metadata().ok()?;
        Some(changed_ns(&meta).min(changed_ns(&parent)))
    };
    let latest = Cell::new(0);
    let note = |path: &Path| {
        let times = path.ancestors().filter_map(named_at);
        let is_undated = |it: &Path| it.parent().is_some_and(&is_clients) && mounts::is_bound(it);
        let upgrade = path.ancestors().any(is_undated).then(mounts::last_upgrade);
        let times = times.chain(upgrade);
        latest.set(times.fold(latest.get().max(mounts::last_change(path)), u64::max));
    };
    note(&resolve(file, |link, _| {
        note(link);
        true
    }));
    latest.get()
}

/// When a root last became another directory, as far as this boot's daemons have seen. It may wait for a disk.
pub(super) fn last_swap(root: &Path) -> u64 {
    // What is bound may have been swapped with a directory above it, which cannot be seen from here.
    let shows_date = || !resolve(root, |_, _| true).ancestors().any(mounts::is_bound);
    mounts::note_root(root, || {
        shows_date().then(|| last_redirected(root, |_| true))
    })
}

/// Records which directories these are, on a thread since one may hang. Call it after [`mounts::follow_mounts`].
pub fn note_roots(roots: Vec<PathBuf>) -> io::Result<()> {
    let note = move || roots.iter().for_each(|root| _ = last_swap(root));
    thread::Builder::new().spawn(note).map(drop)
}

/// `step` is shown the path after each link.
fn resolve_in_steps(
    path: &Path,
    follow: impl Fn(&Path, &Metadata) -> bool,
    step: impl Fn(PathBuf),
) -> PathBuf {
    let mut rest = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let (mut real, mut links) = (PathBuf::new(), 0);
    loop {
        let mut parts = rest.components();
        match parts.next() {
            None => return real,
            Some(Component::CurDir) => {}
            Some(Component::ParentDir) => drop(real.pop()),
            Some(name) => real.push(name),
        }
        rest = parts.as_path().into();
        let wanted = |meta: Metadata| meta.is_symlink() && follow(&real, &meta);
        if links < MAX_LINKS
            && real.symlink_metadata().is_ok_and(wanted)
            && let Ok(target) = real.read_link()
        {
            links += 1;
            real.pop();
            rest = target.join(rest);
            step(real.join(&rest));
        }
    }
}

/// A path that is resolved up to a mount that does not answer, and the rest of the way once it does.
#[derive(Clone, Debug)]
pub struct Resolved {
    so_far: PathBuf,
    whole: Arc<OnceLock<PathBuf>>,
}

impl Resolved {
    pub fn path(&self) -> &Path {
        self.whole().unwrap_or(&self.so_far)
    }

    pub fn whole(&self) -> Option<&Path> {
        self.whole.get().map(PathBuf::as_path)
    }
}

/// Resolves each path on a thread of its own.
pub fn resolve_all(paths: &[PathBuf], follow: fn(&Metadata) -> bool) -> Vec<Resolved> {
    let start = |path: &PathBuf| {
        let (path, (report, steps)) = (path.clone(), mpsc::channel());
        let (so_far, whole) = (path.clone(), Arc::<OnceLock<_>>::default());
        let result = whole.clone();
        let work = move || {
            let step = |path| drop(report.send(path));
            result.get_or_init(|| resolve_in_steps(&path, |_, link| follow(link), step));
        };
        if thread::Builder::new().spawn(work.clone()).is_err() {
            work();
        }
        (Resolved { so_far, whole }, steps)
    };
    let (started, until) = (
        Vec::from_iter(paths.iter().map(start)),
        Instant::now() + PATIENCE,
    );
    let finish = |(mut found, steps): (Resolved, mpsc::Receiver<_>)| {
        while let Ok(next) = steps.recv_timeout(until.saturating_duration_since(Instant::now())) {
            found.so_far = next;
        }
        if found.whole().is_none() {
            tracing::warn!(path = ?found.so_far, "this path does not answer yet");
        }
        found
    };
    started.into_iter().map(finish).collect()
}

/// Whether root or the daemon's user made a link.
pub fn is_operators(link: &Metadata) -> bool {
    user_ids::is_operator(link.uid())
}
