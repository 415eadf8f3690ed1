//! Writes the operator's files so that neither a reload nor a power cut finds half of one.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use rustix::process::geteuid;

/// Only its owner can open the file.
pub const PRIVATE: u32 = 0o600;

const ACL: &str = "system.posix_acl_access";
const ACL_BYTES_MAX: usize = 64 << 10;

/// Creates a private file. It never replaces one.
pub fn create(path: &Path, text: &str) -> Result<()> {
    let create = || {
        written(path, text, PRIVATE)?.sync_all()?;
        sync_name(path)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Replaces a file in one step, or the one that it links to. Where hosts run in place it may be the
/// daemon's, so it keeps its owner and ACL. `mode` is given the old one's, if there is one.
pub fn replace(path: &Path, text: &str, mode: impl Fn(Option<&fs::Metadata>) -> u32) -> Result<()> {
    let replace = || {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        let (staged, old) = (staged_name(&path), path.metadata().ok());
        let _ = fs::remove_file(&staged);
        let file = written(&staged, text, mode(old.as_ref()))?;
        if let Some(old) = &old {
            let owner = geteuid().is_root().then_some(old.uid());
            let owned = fchown(&file, owner, Some(old.gid()));
            // Anyone but root can give it only to a group of its own.
            owner.map_or(Ok(()), |_| owned)?;
            copy_acl(&path, &file)?;
            file.set_permissions(Permissions::from_mode(mode(Some(old))))?;
        }
        file.sync_all()?;
        fs::rename(&staged, &path)?;
        sync_name(&path)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// Gives a file the ACL that `from` has, or none if that has none.
pub fn copy_acl(from: &Path, to: &File) -> io::Result<()> {
    let mut acl = vec![0; ACL_BYTES_MAX];
    match getxattr(from, ACL, &mut acl[..]) {
        Ok(length) => Ok(fsetxattr(to, ACL, &acl[..length], XattrFlags::empty())?),
        Err(_) => match fremovexattr(to, ACL) {
            Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            Err(error) => Err(error.into()),
        },
    }
}

/// Where [`replace`] writes a file before it takes this name.
pub fn staged_name(path: &Path) -> PathBuf {
    path.with_extension("new")
}

/// The `mode` for a file that keeps the one it has.
pub fn same_mode(old: Option<&fs::Metadata>) -> u32 {
    old.map_or(0o666, |old| old.mode() & 0o777)
}

/// Creates a directory, and those above it.
pub fn create_dir(path: &Path) -> Result<()> {
    let create = || {
        let path = path::absolute(path)?;
        let new = Vec::from_iter(path.ancestors().take_while(|path| !path.exists()));
        fs::create_dir_all(&path)?;
        new.into_iter().try_for_each(sync_name)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

fn written(path: &Path, text: &str, mode: u32) -> io::Result<File> {
    let mut options = File::options();
    let mut file = options.write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

fn sync_name(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}
