//! Where `tagflow read` puts bytes. A script releases the coflow next, so they and their names must
//! outlast a power cut.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, PROC_SUPER_MAGIC, linkat, statfs};
use rustix::io::Errno;
use tagflow_daemon::config::copy_acl;
use tempfile::NamedTempFile;

/// As many as the kernel follows.
const LINKS_MAX: usize = 40;

pub enum Destination {
    /// A device, a pipe, or a file that some process has open, as /dev/stdout names one.
    InPlace(File),
    /// It has no name until it is whole and synced, so nothing is left however the command ends.
    Unnamed(File, PathBuf),
    /// It has a hidden name until then, on a file system that needs one.
    Staged(NamedTempFile, PathBuf),
}

impl Destination {
    pub fn open(path: &Path) -> io::Result<Self> {
        let found = path.metadata().ok();
        let special = found.as_ref().is_some_and(|found| !found.is_file());
        let Some(name) = own_name(path)?.filter(|_| !special) else {
            return in_place(path, found).map(Self::InPlace);
        };
        // It is private until it has the old file's owners.
        let mode = if found.is_some() { 0o600 } else { 0o666 };
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let this = match rustix::fs::open(parent(&name), flags, Mode::from_raw_mode(mode)) {
            Ok(file) => Self::Unnamed(file.into(), name.clone()),
            Err(Errno::OPNOTSUPP) => {
                let mut staged = hidden();
                let staged = staged.permissions(Permissions::from_mode(mode));
                Self::Staged(staged.tempfile_in(parent(&name))?, name.clone())
            }
            Err(errno) => return Err(errno.into()),
        };
        if let Some(old) = found {
            take_rights(this.file(), &name, &old);
        }
        Ok(this)
    }

    pub fn file(&self) -> &File {
        match self {
            Self::InPlace(file) | Self::Unnamed(file, _) => file,
            Self::Staged(staged, _) => staged.as_file(),
        }
    }

    /// Returns the directory that must still be synced, if any.
    pub fn finish(self) -> io::Result<Option<PathBuf>> {
        if self.file().metadata()?.is_file() {
            self.file().sync_all()?;
        }
        let (staged, name) = match self {
            Self::InPlace(_) => return Ok(None),
            Self::Staged(staged, name) => (staged.into_temp_path(), name),
            // A link cannot replace a file, as a rename does.
            Self::Unnamed(file, name) => {
                let open = format!("/proc/self/fd/{}", file.as_raw_fd());
                let link = |new: &Path| Ok(linkat(CWD, &open, CWD, new, AtFlags::SYMLINK_FOLLOW)?);
                let staged = hidden().make_in(parent(&name), link)?;
                (staged.into_temp_path(), name)
            }
        };
        staged.persist(&name)?;
        Ok(Some(parent(&name).into()))
    }
}

fn hidden() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.suffix(".partial");
    builder
}

/// Where the links from `path` end, even if nothing is there yet. A link in /proc leads to an open
/// file, and not to a name.
fn own_name(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut name = std::path::absolute(path)?;
    for _ in 0..LINKS_MAX {
        let Ok(target) = name.read_link() else {
            return Ok(Some(name));
        };
        if statfs(parent(&name))?.f_type == PROC_SUPER_MAGIC {
            return Ok(None);
        }
        name = parent(&name).join(target);
    }
    Err(Errno::LOOP.into())
}

/// An open file keeps what it holds. Standard output also keeps its place in that.
fn in_place(path: &Path, found: Option<Metadata>) -> io::Result<File> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let identity = |file: &Metadata| (file.dev(), file.ino());
    if found.as_ref().map(identity) == Some(identity(&output.metadata()?)) {
        return Ok(output);
    }
    let append = found.is_some_and(|found| found.is_file());
    File::options().write(true).append(append).open(path)
}

/// Gives a file the owners, mode and ACL of the one that it replaces, and never opens it to more users.
fn take_rights(file: &File, name: &Path, old: &Metadata) {
    let same_group = fchown(file, None, Some(old.gid())).is_ok();
    // With an ACL, the group's bits are a mask, which may allow more than the group had.
    let same_acl = same_group && copy_acl(name, file).is_ok();
    let mode = old.mode() & if same_acl { 0o777 } else { 0o707 };
    // Only root may give a file away, and some file systems have no modes.
    let _ = file.set_permissions(Permissions::from_mode(mode));
    let _ = fchown(file, Some(old.uid()), None);
}

fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

pub fn create_directory(dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    let new: Vec<_> = dir.ancestors().take_while(|dir| !dir.exists()).collect();
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    new.into_iter().map(parent).try_for_each(sync_directory)
}

pub fn sync_directory(dir: &Path) -> Result<()> {
    match File::open(dir).and_then(|dir| dir.sync_all()) {
        // A directory may take files and not be readable.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        synced => synced.with_context(|| format!("cannot sync {}", dir.display())),
    }
}
