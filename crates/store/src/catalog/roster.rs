//! The disks whose journals may have changes that no other has. A record is synced to any one disk, so
//! **a start is whole only if each disk on the roster is here, with its own journal.**
//!
//! - A disk is entered before it may be the only one with a record, and every working disk hears of that first.
//! - It is struck off only by a journal that has all of its own.
//! - Each entry has the version that made it. So a journal that has come that far, and lacks the entry, has struck
//!   it off, and no older journal brings it back.
//!
//! `journal/roster-of-disks.md` has the alternatives.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::history::{DiskId, Version, remember};

/// What it means if a disk is not here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Records are lost, unless a directory that has yet to be read turns out to be it.
    Due,
    /// 0.5.0 used it, and did not record whether it removed it. Only an operator can say.
    Unsure,
    /// Nothing: the journal has all that it held, from the disk itself or from the owner's peers.
    Excused,
    /// The owner has noted that loss. The entry stays, since a journal that has not must note it too.
    GivenUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub disk: DiskId,
    pub since: Version,
    pub claim: Claim,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// A merge can leave several for one disk.
    pub entries: Vec<Entry>,
    /// A directory that cannot be read may be a disk that no entry names, unless its path is one of these.
    pub excused_paths: BTreeSet<String>,
    /// Records may be lost that no entry accounts for, and the owner has yet to note that.
    pub has_unnamed_loss: bool,
}

impl Roster {
    pub fn names(&self, disk: DiskId) -> bool {
        self.entries.iter().any(|it| it.disk == disk)
    }

    /// Whether the disk may have changes that nobody has made up for.
    pub fn awaits(&self, disk: DiskId) -> bool {
        let is_open = |it: &Entry| matches!(it.claim, Claim::Due | Claim::Unsure);
        (self.entries.iter()).any(|it| it.disk == disk && is_open(it))
    }

    /// Whether to [enter](Self::enter) it would only renew its entry.
    pub fn has_in_use(&self, disk: DiskId, path: &str) -> bool {
        let own = self.entries.iter().filter(|it| it.disk == disk);
        own.map(|it| it.claim).eq([Claim::Due]) && !self.excuses(path)
    }

    pub fn excuses(&self, path: &str) -> bool {
        (self.excused_paths.iter()).any(|it| Path::new(it) == Path::new(path))
    }

    pub fn enter(&mut self, disk: DiskId, path: &str, since: Version) {
        self.strike_off(|it| it == disk);
        (self.excused_paths).retain(|it| Path::new(it) != Path::new(path));
        let claim = Claim::Due;
        remember(&mut self.entries, Entry { disk, since, claim });
    }

    pub fn strike_off(&mut self, is_meant: impl Fn(DiskId) -> bool) {
        self.entries.retain(|it| !is_meant(it.disk));
    }

    /// Changes claims of these kinds, for the disks that are meant.
    pub fn change(&mut self, from: &[Claim], to: Claim, is_meant: impl Fn(DiskId) -> bool) {
        for entry in &mut self.entries {
            if from.contains(&entry.claim) && is_meant(entry.disk) {
                entry.claim = to;
            }
        }
    }

    /// Each side says which of the other's entries it has heard of.
    pub fn merge(
        &mut self,
        theirs: &Self,
        we_know: impl Fn(&Entry) -> bool,
        they_know: impl Fn(&Entry) -> bool,
    ) {
        let is_news = |it: &&Entry| self.names(it.disk) || !we_know(it);
        let news = Vec::from_iter(theirs.entries.iter().filter(is_news));
        (self.entries).retain(|it| theirs.names(it.disk) || !they_know(it));
        for &entry in news {
            remember(&mut self.entries, entry);
        }
        self.excused_paths.extend(theirs.excused_paths.clone());
        self.has_unnamed_loss |= theirs.has_unnamed_loss;
    }

    /// The most that it takes when encoded.
    pub fn most_bytes(&self) -> u64 {
        let paths: usize = self.excused_paths.iter().map(|it| 4 + it.len()).sum();
        (16 + 28 * self.entries.len() + paths) as u64
    }
}
