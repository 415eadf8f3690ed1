//! Resolves the links in a path, following only those that the caller trusts.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::geteuid;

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

/// Resolves each path on a thread of its own. One on a mount that does not answer is resolved up to there.
pub fn resolve_all(paths: &[PathBuf], follow: fn(&Metadata) -> bool) -> Vec<PathBuf> {
    let start = |path: &PathBuf| {
        let (path, (report, found)) = (path.clone(), mpsc::channel());
        let work = move || {
            let step = |path| drop(report.send((path, false)));
            drop(report.send((resolve_in_steps(&path, |_, link| follow(link), step), true)));
        };
        if thread::Builder::new().spawn(work.clone()).is_err() {
            work();
        }
        found
    };
    let (started, until) = (
        Vec::from_iter(paths.iter().map(start)),
        Instant::now() + PATIENCE,
    );
    let finish = |(found, path): (mpsc::Receiver<_>, &PathBuf)| {
        let mut path = path.clone();
        while let Ok((next, is_last)) =
            found.recv_timeout(until.saturating_duration_since(Instant::now()))
        {
            if is_last {
                return next;
            }
            path = next;
        }
        tracing::warn!(
            ?path,
            "this path does not answer, so until a restart no further link in it is followed"
        );
        path
    };
    started.into_iter().zip(paths).map(finish).collect()
}

/// Whether root or the daemon's user made a link.
pub fn is_operators(link: &Metadata) -> bool {
    link.uid() == 0 || link.uid() == geteuid().as_raw()
}
