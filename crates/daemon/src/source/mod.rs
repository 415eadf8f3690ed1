//! The files that flows are read from.

mod ahead;
mod backlog;
mod confined;
mod cursor;
mod cuts;
mod descriptors;
mod digests;
mod fileless;
mod filler;
mod footing;
mod hard_links;
mod homes;
mod late;
mod links;
mod losses;
mod measure;
mod mounts;
mod nfs4;
mod opened;
mod opener;
mod pace;
mod pinned;
mod place;
mod present;
mod private;
mod quiet;
mod rights;
mod roots;
mod saved;
pub mod sentinel;
mod stretch;
mod syncer;
#[cfg(test)]
mod tests;
mod users;
mod visits;
mod writeback;

use tagflow_protocol::request::{Code, Error};

pub use backlog::{Ready, Reports, Summand, Wanted};
pub use confined::Confined;
pub use cursor::Cursor;
pub use fileless::{Blob, Pieces};
pub use homes::remember_disks;
pub use links::resolve;
pub use mounts::follow_mounts;
pub use opened::{Obstacle, Opened};
pub use opener::Opener;
pub use pace::unanswered;
pub use place::Place;
pub use present::check_kept;
pub use private::Private;
pub use roots::Roots;
pub use stretch::Stretch;
pub use syncer::{Footings, Syncer};

/// Whether a call may wait for a disk, or for room in a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    AsNeeded,
    Never,
}

/// Why a source cannot be used.
#[derive(Debug)]
enum Fault {
    /// Nothing has the name, which a late source may yet mend.
    Absent(Error),
    /// The process is short of descriptors or memory, or may not wait. The source may be sound.
    Busy,
    /// A later try may succeed. This is the error if none does.
    Passing(Error),
    Unusable(Error),
}

fn error(code: Code, path: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(code, format!("source {path:?} {cause}"))
}

fn unusable(code: Code, path: &str, cause: impl std::fmt::Display) -> Fault {
    Fault::Unusable(error(code, path, cause))
}
