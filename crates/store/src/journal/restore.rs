//! What an operator says of a restore. It is left in a directory as an empty file, which needs no lock
//! and no running daemon. The store moves it to its journal, and removes the file.

use std::path::Path;
use std::{fs, io};

use crate::directory::birthmarks;
use crate::directory::mounts::{FORMAT_PREFIX, names};
use crate::disk::Disk;
use crate::journal::reached::{is_copy, parse_fields};
use crate::journal::stem_of;

pub const PREFIX: &str = "restore-";
const MARKED: &str = "restore-marked";
/// The file's birthmark follows, so that a backup which has it accepts no later restore.
const ACCEPTED_PREFIX: &str = "restore-accepted-";
const UNBORN: &str = "restore-new";

/// An operator's word on a host's directories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restore {
    /// No later state is to be expected: the store awaits no journal, and its owner may confirm it.
    Accepted,
    /// They are [copies](crate::Recovered::is_copy), although they do not show it, as after a snapshot of
    /// their block devices.
    Marked,
}

impl Restore {
    /// Leaves it in a directory, in place of any earlier acceptance. Returns false if that has no store.
    pub fn leave_in(self, directory: &Path) -> io::Result<bool> {
        let is_stores = |name: String| name.starts_with(FORMAT_PREFIX) || stem_of(&name).is_some();
        if !names(directory).any(is_stores) {
            return Ok(false);
        }
        let unborn = directory.join(UNBORN);
        let file = fs::File::create(&unborn)?;
        let name = match self {
            Self::Marked => MARKED.to_owned(),
            Self::Accepted => format!(
                "{ACCEPTED_PREFIX}{:x}",
                birthmarks::of(&file)?.first().unwrap_or(&0)
            ),
        };
        fs::rename(unborn, directory.join(&name))?;
        for earlier in names(directory) {
            if earlier.starts_with(PREFIX) && earlier != name && earlier != MARKED {
                fs::remove_file(directory.join(earlier))?;
            }
        }
        fs::File::open(directory)?.sync_all()?;
        Ok(true)
    }

    pub(crate) fn read(disk: &dyn Disk, file: &str) -> io::Result<Option<Self>> {
        Ok(
            match file.strip_prefix(ACCEPTED_PREFIX).and_then(parse_fields) {
                Some([noted]) => {
                    (!is_copy(noted, &disk.birthmarks(file)?)).then_some(Self::Accepted)
                }
                None => (file == MARKED).then_some(Self::Marked),
            },
        )
    }
}
