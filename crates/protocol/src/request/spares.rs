//! The hosts that a steward may give a receiver's flows to, and what it has given them.

use minicbor::{Decode, Encode};

use crate::HostId;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Spares {
    /// Any host that is stable at the time.
    #[n(0)]
    Stable,
    /// With none, the coflow only waits for room.
    #[n(1)]
    Listed(#[n(0)] Vec<HostId>),
}

/// Flows that the steward has given to a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Moved {
    #[n(0)]
    pub from: HostId,
    #[n(1)]
    pub to: HostId,
    #[n(2)]
    pub why: Unfitness,
    #[n(3)]
    pub flows: u64,
}

/// Why a receiver is not to have its flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Unfitness {
    #[n(0)]
    Silent,
    #[n(1)]
    Slow,
    /// Its disk or the tenant's quota has no room for them.
    #[n(2)]
    Full,
    /// It drains, has left, or has reached another limit.
    #[n(3)]
    Refused,
}
