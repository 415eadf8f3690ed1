//! What clients are told of where a coflow stands.

use std::num::NonZeroU64;

use minicbor::{Decode, Encode};

use super::Error;
use crate::{CoflowId, HostId, Run, Ticket, codec};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub label: String,
    #[n(2)]
    pub sealed: bool,
    #[cbor(n(3), decode_with = "codec::strict")]
    pub verdict: Option<Verdict>,
    #[n(4)]
    pub released: bool,
    #[n(5)]
    pub flows: u64,
    #[n(6)]
    pub flows_saved: u64,
    /// The declared total, if there is one.
    #[n(7)]
    pub bytes: Option<u64>,
    #[n(8)]
    pub bytes_saved: u64,
    /// From its admission to its verdict, if that is known.
    #[n(9)]
    pub duration_micros: Option<NonZeroU64>,
    /// Some of the hosts that the coflow is waiting for.
    #[n(10)]
    pub holdups: Vec<(HostId, Holdup)>,
    #[n(11)]
    pub troubles: Troubles,
    /// How many hosts should hold each flow.
    #[n(12)]
    pub copies: u8,
    /// Some of a complete coflow's lots that are on fewer hosts or racks than that.
    #[n(13)]
    pub risks: Vec<Risk>,
    /// The shortest lease that it can have from now on, or 0 for none. A steward says so until the release.
    #[n(14)]
    pub lease_ms: Option<u64>,
}

/// The flows of one receiver, which too few hosts hold.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Risk {
    #[n(0)]
    pub receiver: HostId,
    #[n(1)]
    pub flows: u32,
    #[n(2)]
    pub holders: Vec<Holding>,
    /// Why the last host that was to get them could not.
    #[cbor(n(3), decode_with = "codec::strict")]
    pub obstacle: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Holding {
    #[n(0)]
    pub host: HostId,
    #[n(1)]
    pub state: HolderState,
}

/// In the order in which a reader should try them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum HolderState {
    #[n(0)]
    Whole,
    /// It has the flows, and gives them up once another host has them.
    #[n(1)]
    Leaving,
    #[n(2)]
    Copying,
    /// It lacks flows that it has no room for, or that cannot reach it.
    #[n(3)]
    Blocked,
    #[n(4)]
    Silent,
}

/// The members that an undecided coflow needs, and would do better without.
pub type Troubles = Vec<(HostId, Trouble)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Trouble {
    #[n(0)]
    Silent,
    /// It is far slower than the rest.
    #[n(1)]
    Slow,
}

/// One receiver's flows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Inventory {
    #[n(0)]
    pub host: HostId,
    #[n(1)]
    pub flows: u32,
    /// `None` if it did not answer.
    #[n(2)]
    pub stock: Option<Stock>,
    /// All the hosts that hold these flows, starting with `host`.
    #[n(3)]
    pub holders: Vec<Holding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Stock {
    #[n(0)]
    pub saved: Vec<Run>,
    #[n(1)]
    pub missing: Vec<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Holdup {
    #[n(0)]
    Silent,
    #[n(1)]
    LateSource,
    #[n(2)]
    SlowDisk,
    /// Flows of undeclared size wait for disk space or quota.
    #[n(3)]
    NoRoom,
    /// The host is serving a better-ranked coflow.
    #[n(4)]
    Behind(#[n(0)] CoflowId),
    #[n(5)]
    Transferring,
    /// The host left a poll unanswered, but not yet for long enough to be silent.
    #[n(6)]
    NoAnswer,
    /// A source has yet to open, or a read of it hangs.
    #[n(7)]
    BlockedSource,
    /// Much or all of what is sent to or from the host is lost.
    #[n(8)]
    LossyLink,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Verdict {
    #[n(0)]
    Complete,
    #[n(1)]
    Failed(#[n(0)] Box<Error>),
}
