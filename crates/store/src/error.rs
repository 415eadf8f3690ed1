//! What keeps a store from opening, or a disk from being written.

use std::io;
use std::path::PathBuf;

use tagflow_protocol::HostId;

use crate::FORMAT_VERSION;

/// Why a store or one of its disks cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error(
        "{} has disk format version {found}, and this program reads up to version {FORMAT_VERSION}",
        .directory.display()
    )]
    UnknownFormat { directory: PathBuf, found: String },
    #[error(
        "{} holds the data of host {owner}, and this is host {host}: mount the right disk, or \
         empty the directory",
        .directory.display()
    )]
    OtherHost {
        directory: PathBuf,
        owner: HostId,
        host: HostId,
    },
    #[error(
        "{0} and the other directories were not written as parts of one store: take it off \
         the list. It may hold flows that are still wanted, and to empty it destroys them"
    )]
    Unrelated(String),
    #[error(
        "{0} was written by a host with another key, and so as part of another store: take it off \
         the list, or if it is this host's, start once on it alone"
    )]
    OtherKey(String),
    #[error("{0} is no host's data directory, or its disk is not mounted")]
    NoStore(String),
    #[error("cannot read {0}: it has a sound table that this version cannot decode")]
    Undecodable(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    /// Never tried again to acknowledge a write, whatever the cause: Linux reports lost writes to one sync only, so a
    /// second would succeed without them.
    #[error("cannot sync {file}: {cause}")]
    Sync { file: String, cause: io::Error },
}

impl Error {
    pub(crate) fn sync(file: &str, cause: io::Error) -> Self {
        Self::Sync {
            file: file.into(),
            cause,
        }
    }

    /// Whether the disk is at fault, and not the choice of directories or of program.
    pub(crate) fn is_fault(&self) -> bool {
        matches!(self, Self::Io { .. } | Self::Sync { .. })
    }

    pub(crate) fn is_hang(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::TimedOut)
    }

    /// Whether trying again can succeed once space is freed.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_full(cause))
    }
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Says what was being done to which file when a system call failed.
pub(crate) trait Context<T> {
    fn to(self, verb: &str, file: &str) -> Result<T, Error>;
}

impl<T> Context<T> for io::Result<T> {
    fn to(self, verb: &str, file: &str) -> Result<T, Error> {
        self.map_err(|cause| Error::Io {
            action: format!("{verb} {file}"),
            cause,
        })
    }
}
