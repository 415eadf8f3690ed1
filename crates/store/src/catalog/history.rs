//! What a journal says of itself: whose it is, and which earlier journals it has absorbed.
//!
//! Each start of a store has a random name, and its changes are counted. All copies of the journal
//! that one start writes have one history, so a [`Version`] names a state wherever it is found.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::catalog::owner::Owner;
use crate::catalog::roster::{Claim, Entry, Roster};
use crate::index::SegmentId;

/// A header remembers this many ancestors, and as many of each kind of journal. To forget
/// an ancestor is safe, since its journal is then merged again.
const MOST_REMEMBERED: usize = 1_024;

pub type StartId = u64;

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
    pub roster: Roster,
}

impl Header {
    /// Names another journal as an ancestor, with all of its own.
    pub fn absorb(&mut self, other: &State) {
        let we_know = |entry: &Entry| self.ancestors.iter().any(|it| it.includes(entry.since));
        // A disk that is here may have gained changes since they struck it off.
        let they_know = |it: &Entry| other.covers(it.since) && !self.disks.contains(&it.disk);
        (self.roster).merge(&other.header.roster, we_know, they_know);
        for &version in other.header.ancestors.iter().chain([&other.version]) {
            let mut known = self.ancestors.iter_mut();
            match known.find(|known| known.start == version.start) {
                Some(known) => known.count = known.count.max(version.count),
                None => remember(&mut self.ancestors, version),
            }
        }
        self.depth = self.depth.max(other.header.depth + 1);
        for &name in &other.header.taken {
            self.take(name);
        }
        for &name in &other.header.awaited {
            self.wait_for(name);
        }
    }

    pub fn knows(&self, start: StartId) -> bool {
        self.ancestors.iter().any(|it| it.start == start)
    }

    pub fn take(&mut self, name: Name) {
        (self.awaited).retain(|&awaited| !continues(&self.ancestors, name, awaited));
        remember(&mut self.taken, name);
    }

    pub fn wait_for(&mut self, name: Name) {
        if !(self.taken.iter()).any(|&taken| continues(&self.ancestors, taken, name)) {
            remember(&mut self.awaited, name);
        }
    }

    /// The disks with this claim that are neither here nor known to have had their journals moved.
    pub fn absent(&self, claim: Claim) -> BTreeSet<DiskId> {
        let entries = self.roster.entries.iter().filter(|it| it.claim == claim);
        let is_moved = |disk| self.awaited.iter().any(|it| it.disk == disk);
        let is_absent = |disk: &DiskId| !self.disks.contains(disk) && !is_moved(*disk);
        entries.map(|it| it.disk).filter(is_absent).collect()
    }

    /// Whether records are lost, unless a directory that has yet to be read has them.
    pub fn lacks_journal(&self) -> bool {
        self.roster.has_unnamed_loss || !self.absent(Claim::Due).is_empty()
    }

    /// Whether every disk on the roster is here or excused.
    pub fn is_whole(&self) -> bool {
        !self.lacks_journal() && self.awaited.is_empty() && self.absent(Claim::Unsure).is_empty()
    }

    /// The owner has noted that records are lost.
    pub fn give_up(&mut self) {
        for claim in [Claim::Due, Claim::Unsure] {
            let absent = self.absent(claim);
            (self.roster).change(&[claim], Claim::GivenUp, |it| absent.contains(&it));
        }
        self.roster.has_unnamed_loss = false;
    }

    /// The operator has said that no later state is to be expected, so what was awaited is lost. It stays a copy until
    /// its owner has recorded that.
    pub fn accept(&mut self) {
        self.roster.has_unnamed_loss |= !self.awaited.is_empty();
        self.end_waits();
        self.roster.change(&[Claim::Unsure], Claim::Due, |_| true);
    }

    /// Excuses the disks that this start has read, besides the `working` ones. If the owner `is_vouched_for`, all
    /// others are excused too.
    pub fn excuse(&mut self, working: &[DiskId], is_vouched_for: bool) {
        if is_vouched_for {
            self.end_waits();
            self.roster.has_unnamed_loss = false;
        }
        let is_out = |it| !working.contains(&it) && (is_vouched_for || self.disks.contains(&it));
        (self.roster).change(&[Claim::Due, Claim::Unsure], Claim::Excused, is_out);
    }

    fn end_waits(&mut self) {
        for name in self.awaited.clone() {
            self.take(name);
        }
    }

    /// The most that it takes when encoded.
    pub fn most_bytes(&self) -> u64 {
        let lists = self.ancestors.len() + self.disks.len() + self.taken.len() + self.awaited.len();
        64 + 20 * lists as u64 + self.owner.most_bytes() + self.roster.most_bytes()
    }
}

/// Whether a journal is `earlier`, or what a later start has made of that. A start that is cut short can rename a
/// journal and not its mark.
fn continues(ancestors: &[Version], journal: Name, earlier: Name) -> bool {
    let place = |name: Name| ancestors.iter().position(|it| it.start == name.start);
    let is_later = || place(earlier).is_some() && place(journal) > place(earlier);
    journal == earlier || (journal.disk == earlier.disk && is_later())
}

pub fn remember<T: PartialEq>(list: &mut Vec<T>, item: T) {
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

    /// A state ranks at least as high as any that it covers.
    pub fn rank(&self) -> (u64, u64) {
        (self.header.depth, self.version.count)
    }
}
