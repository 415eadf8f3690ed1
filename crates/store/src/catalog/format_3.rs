//! What a journal of format 3 says of itself.

use serde::{Deserialize, Serialize};

use super::history::{self, Header, StartId, State};
use super::owner::Owner;
use crate::index::SegmentId;

/// Each start added this to the count.
pub const COUNT_OF_START: u64 = 1 << 40;

/// Starts each frame of a journal of format 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Random, or 0 if the store began with a disk missing.
    pub lineage: u64,
    pub count: u64,
    pub life: u64,
    pub first_segment: SegmentId,
    /// How many the last start was given.
    pub disks: u32,
}

impl Version {
    /// Formats 1 and 2 had none.
    pub fn of_stream(stream: u64) -> Self {
        Self {
            lineage: stream,
            ..Self::default()
        }
    }

    /// The journal's `digest` names its start, so only the same bytes pass for the same state.
    pub fn state(self, digest: StartId) -> State {
        let (start, count) = (digest, self.count);
        let mut owner = Owner::default();
        if self.lineage != 0 {
            owner.add_origin(self.lineage, self.first_segment);
        }
        State {
            version: history::Version { start, count },
            header: Header {
                owner,
                depth: count / COUNT_OF_START,
                first_segment: self.first_segment,
                ..Header::default()
            },
        }
    }
}
