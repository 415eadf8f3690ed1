//! What a journal of format 4 says of itself. That had no [roster](super::roster): 0.5.0 kept none, and 0.6.0 put
//! its own among the journals that it had taken, under the names of starts that never were.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::history::{self, DiskId, Name, StartId, Version};
use super::owner::Owner;
use super::roster::{Claim, Entry, Roster};
use crate::index::SegmentId;

/// The disk is expected. So is an unknown one, which was given up unread, under this ID.
const EXPECTED: StartId = u64::MAX;
const UNNAMED_DISK: DiskId = u64::MAX;
/// 0.6.0 wrote the start whose name is in the disk's place.
const KEEPS_EXPECTATIONS: StartId = u64::MAX - 1;
/// The disk is not expected, whatever else the journal says.
const RETIRED: StartId = u64::MAX - 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct Header {
    pub owner: Owner,
    pub depth: u64,
    pub ancestors: Vec<Version>,
    pub first_segment: SegmentId,
    pub disks: BTreeSet<DiskId>,
    pub taken: Vec<Name>,
    pub awaited: Vec<Name>,
    pub is_copy: bool,
}

impl Header {
    /// Of a journal that has come to this `version`, and bears the name of that `own` disk.
    pub fn renew(mut self, version: Version, own: Option<DiskId>) -> history::Header {
        let [mut named, keepers, retired] = [EXPECTED, KEEPS_EXPECTATIONS, RETIRED].map(|start| {
            let marked = self.taken.extract_if(.., |it| it.start == start);
            BTreeSet::from_iter(marked.map(|it| it.disk))
        });
        let has_unnamed_loss = named.remove(&UNNAMED_DISK);
        let is_of_0_6 = keepers.contains(&version.start);
        named.extend(self.disks.iter().filter(|_| !is_of_0_6));
        named.extend(own);
        let entry = |&disk| Entry {
            disk,
            since: version,
            claim: match is_of_0_6 || Some(disk) == own {
                true => Claim::Due,
                false => Claim::Unsure,
            },
        };
        history::Header {
            owner: self.owner,
            depth: self.depth,
            ancestors: self.ancestors,
            first_segment: self.first_segment,
            disks: self.disks,
            taken: self.taken,
            awaited: self.awaited,
            is_copy: self.is_copy,
            roster: Roster {
                entries: named.difference(&retired).map(entry).collect(),
                excused_paths: BTreeSet::new(),
                has_unnamed_loss,
            },
        }
    }
}
