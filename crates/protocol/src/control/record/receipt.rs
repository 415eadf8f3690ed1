//! What members have told their steward, as the log keeps it for the next one.

use minicbor::{Decode, Encode};

use crate::control::record::sums::{SourceSum, Summands};
use crate::{Digest, HostId};

/// What a verdict needs to know of a receiver that has saved all its flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Finish {
    /// The position in the log just past the last reroute that gave it flows or took some. With
    /// `flows`, that says which flows these are.
    #[n(0)]
    pub moved: u32,
    #[n(1)]
    pub flows: u32,
    #[n(2)]
    pub content: Digest,
    /// See [`Report::revised`](crate::control::message::Report::revised).
    #[n(3)]
    pub revised: bool,
    #[n(4)]
    pub bytes: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Receipt {
    /// A receiver has finished. Its summands are those of all the `Summands` receipts before this one.
    #[n(0)]
    Finished(#[n(0)] HostId, #[n(1)] Finish),
    /// Its last `Finished` no longer holds, and its list of summands goes on with these.
    #[n(1)]
    Summands(#[n(0)] HostId, #[n(1)] Summands),
    /// Its last `Finished` no longer holds.
    #[n(2)]
    TakenBack(#[n(0)] HostId),
    /// The sums of sources at their first openings.
    #[n(3)]
    Firsts(#[n(0)] Vec<SourceSum>),
}

/// The sum that a sender found when it opened a source again, or in another's place.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Reopening {
    #[n(0)]
    pub sender: HostId,
    #[n(1)]
    pub sum: SourceSum,
}
