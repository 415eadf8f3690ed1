//! What a finished member has told its steward, as the log keeps it for the next one.

use minicbor::{Decode, Encode};

use super::sums::Summands;
use super::tally::Tally;
use crate::{Digest, FlowId, HostId};

pub type Row = (FlowId, Digest);

/// The part of a report that a verdict needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Finish {
    #[n(0)]
    pub routed: u32,
    #[n(1)]
    pub saved: Tally,
    #[n(2)]
    pub opened: Tally,
    #[n(3)]
    pub content: Digest,
    #[n(4)]
    pub reopened: bool,
    #[n(5)]
    pub revised: bool,
    #[n(6)]
    pub bytes: u64,
}

impl Finish {
    /// Its sum, if the host had had each flow in one version.
    pub fn unrevised(&self) -> Option<Digest> {
        (!self.revised).then_some(self.content)
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Receipt {
    #[n(0)]
    pub host: HostId,
    /// With no flows, it only takes back the host's last.
    #[n(1)]
    pub finish: Finish,
    /// Those since its last receipt, or else from the first.
    #[n(2)]
    pub summands: Summands,
}

/// How many rows a receipt counts for beside its summands, in the pacing of notes.
pub const HEAD_ROWS: usize = 4;
