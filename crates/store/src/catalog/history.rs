//! What a journal says of itself: whose it is, and which earlier journals it has absorbed.
//!
//! Each start of a store has a random name, and its changes are counted. All copies of the journal
//! that one start writes have one history, so a [`Version`] names a state wherever it is found.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::catalog::owner::Owner;
use crate::index::SegmentId;

/// A header remembers this many ancestors, and as many journals that it has taken or awaits. To forget
/// an ancestor is safe, since its journal is then merged again.
const MOST_REMEMBERED: usize = 1_024;

pub type StartId = u64;

/// In [`Header::taken`], it marks an [expected](Header::expect) directory. Format 4 has no field for those, and
/// 0.5.0 passes such a name on without using it.
const EXPECTED: StartId = u64::MAX;

/// In the same way it marks the start that [keeps](Header::keep_expectations) those, whose name is in the disk's place.
const KEEPS_EXPECTATIONS: StartId = u64::MAX - 1;

/// And this marks a [retired](Header::retire) ID.
const RETIRED: StartId = u64::MAX - 2;

/// Stands for a directory that may have had a journal, and that no journal at hand names.
pub const UNNAMED_DISK: DiskId = u64::MAX;

/// Names a directory, for as long as it keeps its own journal and is not copied.
pub type DiskId = u64;

/// A state of the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    #[serde(with = "postcard::fixint::le")]
    pub start: StartId,
    /// Grows by one with each change.
    #[serde(with = "postcard::fixint::le")]
    pub count: u64,
}

impl Version {
    /// What its change takes when encoded.
    pub const BYTES: usize = 17;

    fn includes(self, other: Self) -> bool {
        self.start == other.start && self.count >= other.count
    }
}

/// The copy of the journal that one start wrote on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub disk: DiskId,
    pub start: StartId,
}

/// Follows the version in each snapshot, and is nowhere else.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub owner: Owner,
    /// Greater than that of every ancestor.
    pub depth: u64,
    /// The states whose records and flows it has taken up, oldest first, and one for each start.
    pub ancestors: Vec<Version>,
    /// This start's segments are numbered from here.
    pub first_segment: SegmentId,
    /// The directories that this start may have written to.
    pub disks: BTreeSet<DiskId>,
    /// Journals that were absorbed away from their directories, or given up.
    pub taken: Vec<Name>,
    /// Journals that have left their directories, and may have gone on elsewhere.
    pub awaited: Vec<Name>,
    /// The store was started from copies of its directories, and nobody has vouched for it since.
    pub is_copy: bool,
}

impl Header {
    /// Names another journal as an ancestor, with all of its own.
    pub fn absorb(&mut self, other: &State) {
        for &version in other.header.ancestors.iter().chain([&other.version]) {
            let mut known = self.ancestors.iter_mut();
            match known.find(|known| known.start == version.start) {
                Some(known) => known.count = known.count.max(version.count),
                None => remember(&mut self.ancestors, version),
            }
        }
        self.depth = self.depth.max(other.header.depth + 1);
        for &name in &other.header.taken {
            if name.start != KEEPS_EXPECTATIONS {
                self.take(name);
            }
        }
        for &name in &other.header.awaited {
            self.wait_for(name);
        }
    }

    pub fn take(&mut self, name: Name) {
        self.awaited.retain(|&awaited| awaited != name);
        remember(&mut self.taken, name);
    }

    pub fn wait_for(&mut self, name: Name) {
        if !self.taken.contains(&name) {
            remember(&mut self.awaited, name);
        }
    }

    /// Has later starts look for this directory's journal, which may come to be the only one with some change.
    pub fn expect(&mut self, disk: DiskId) {
        let start = EXPECTED;
        remember(&mut self.taken, Name { disk, start });
    }

    /// Says that this start adds and drops expected directories as they come and go, which one of 0.5.0 does not.
    pub fn keep_expectations(&mut self, start: StartId) {
        remember(&mut self.taken, mark_of(start));
    }

    pub fn stop_expecting(&mut self, is_settled: impl Fn(DiskId) -> bool) {
        (self.taken).retain(|it| it.start != EXPECTED || !is_settled(it.disk));
    }

    /// Says that this journal has all of that directory's, and that no directory will have the ID again. So a
    /// journal that expects it is wrong, whenever it is merged.
    pub fn retire(&mut self, disk: DiskId) {
        let start = RETIRED;
        remember(&mut self.taken, Name { disk, start });
    }

    /// Whether an expected directory is not among this start's.
    pub fn lacks_journal(&self) -> bool {
        let marked = |mark| self.taken.iter().filter(move |it| it.start == mark);
        let is_retired = |disk| marked(RETIRED).any(|it| it.disk == disk);
        marked(EXPECTED).any(|it| !self.disks.contains(&it.disk) && !is_retired(it.disk))
    }

    /// The operator has said that no later state is to be expected. It stays a copy until its owner has recorded that.
    pub fn accept(&mut self) {
        for name in self.awaited.clone() {
            self.take(name);
        }
    }

    /// The most that it takes when encoded.
    pub fn most_bytes(&self) -> u64 {
        let lists = self.ancestors.len() + self.disks.len() + self.taken.len() + self.awaited.len();
        64 + 20 * lists as u64 + self.owner.most_bytes()
    }
}

fn mark_of(start: StartId) -> Name {
    Name {
        disk: start,
        start: KEEPS_EXPECTATIONS,
    }
}

fn remember<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
        list.drain(..list.len().saturating_sub(MOST_REMEMBERED));
    }
}

/// How far a journal has come, and from where.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub version: Version,
    pub header: Header,
}

impl State {
    /// Whether it has taken up all of that state.
    pub fn covers(&self, other: Version) -> bool {
        let mut known = self.header.ancestors.iter().chain([&self.version]);
        known.any(|version| version.includes(other))
    }

    pub fn has_kept_expectations(&self) -> bool {
        self.header.taken.contains(&mark_of(self.version.start))
    }

    /// A state ranks at least as high as any that it covers.
    pub fn rank(&self) -> (u64, u64) {
        (self.header.depth, self.version.count)
    }
}
