//! The file by which `init` lets a host found its cluster. An empty disk alone never does.
//!
//! While the chain is at its first epoch, to found it again gives the same chain. After that it would
//! give a second cluster with the same hosts, so the daemon then empties the file. It cannot empty a
//! copy, so the name is none of the `host.*` that are kept and installed again.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tagflow_protocol::HostId;

use super::{files, read_text};

pub fn path(key_file: &Path) -> PathBuf {
    key_file.with_file_name("founder")
}

/// The founders are the listed hosts up to `last`.
pub fn grant(key_file: &Path, last: HostId) -> Result<()> {
    files::replace(&path(key_file), &format!("{last}\n"), |_| 0o644)
}

/// The highest number among the founders, if this host may still found the cluster.
pub fn read(key_file: &Path) -> Result<Option<HostId>> {
    let path = path(key_file);
    let text = path.exists().then(|| read_text(&path)).transpose()?;
    let last = text.as_deref().map(str::trim).filter(|it| !it.is_empty());
    let last = last.map(str::parse).transpose();
    last.with_context(|| format!("{} must hold a host number, or nothing", path.display()))
}

/// It empties the file, since the daemon may not be allowed to write its directory.
pub fn revoke(key_file: &Path) -> std::io::Result<()> {
    match File::options()
        .write(true)
        .truncate(true)
        .open(path(key_file))
    {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        file => file?.sync_all(),
    }
}
