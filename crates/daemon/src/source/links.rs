//! Resolves the links in a path, following only those that the caller trusts.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crate::user_ids;

/// As the kernel allows in one path.
const MAX_LINKS: u32 = 40;
const PATIENCE: Duration = Duration::from_secs(5);

/// Replaces `..` and each link that `follow` accepts. Other links stay in the result, and so do
/// names that do not exist. Files can change meanwhile, so open it with links forbidden.
pub fn resolve(path: &Path, follow: impl Fn(&Path, &Metadata) -> bool) -> PathBuf {
    resolve_in_steps(path, follow, drop)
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
