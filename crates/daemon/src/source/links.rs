//! Resolves the links in a path, following only those that the caller trusts.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use rustix::process::geteuid;

/// As the kernel allows in one path.
const MAX_LINKS: u32 = 40;

/// Replaces `..` and each link that `follow` accepts. Other links stay in the result, and so do
/// names that do not exist. Files can change meanwhile, so open it with links forbidden.
pub fn resolve(path: &Path, follow: impl Fn(&Path, &Metadata) -> bool) -> PathBuf {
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
        }
    }
}

/// Whether root or the daemon's user made a link.
pub fn is_operators(link: &Metadata) -> bool {
    link.uid() == 0 || link.uid() == geteuid().as_raw()
}
