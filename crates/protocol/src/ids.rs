//! Names and units that every layer shares.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Stamp;

/// A host's number. No two machines of a cluster ever have the same one.
pub type HostId = u32;

/// Scatters hosts, in another order for each `salt`.
pub(crate) fn hash_host(host: HostId, salt: u64) -> u64 {
    xxh3_64_with_seed(&host.to_le_bytes()[..2], salt ^ u64::from(host >> 16) << 32)
}

/// A span of time, or an instant on one host's monotonic clock.
pub type Nanos = u64;
pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// The client's name for a coflow: a version 7 UUID, which starts with its creation time.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct CoflowId(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

impl CoflowId {
    /// Creation time, in milliseconds since the Unix epoch.
    pub fn created_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// A coflow's place in arrival order, issued once by the host that admits it. It also names the
/// coflow's bytes on the wire and on disk, so those of an admission that lost a race never count.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct Ticket {
    /// The admitting host's hybrid logical clock, in microseconds since the Unix epoch.
    #[n(0)]
    pub micros: u64,
    #[n(1)]
    pub host: HostId,
    /// Random, so that a host whose disk and clock both went back cannot repeat a ticket.
    #[n(2)]
    pub salt: u32,
}

impl Ticket {
    /// Whether this names a copy of some of that coflow's flows. Both must be tickets of one ID.
    pub fn is_copy_of(self, coflow: Self) -> bool {
        (self.host, self.salt) == (coflow.host, coflow.salt) && self.micros > coflow.micros
    }

    /// The ticket under which a host borrows some of this coflow's flows, at a time that it gives no other loan.
    pub fn of_loan(self, borrower: HostId, micros: u64) -> Self {
        Self {
            micros,
            host: HostId::MAX,
            salt: self.salt ^ borrower,
        }
    }

    /// No host has the last number, so flows that are found with no record still show that they were only borrowed.
    pub fn is_loan(self) -> bool {
        self.host == HostId::MAX
    }

    /// As [`Self::is_copy_of`]. On a disk of format 4 or 5, a loan may have its borrower's number and its coflow's salt.
    pub fn is_loan_of(self, coflow: Self) -> bool {
        self.is_loan() || (self.salt == coflow.salt && self.host != coflow.host)
    }

    pub fn derives_from(self, coflow: Self) -> bool {
        self.is_copy_of(coflow) || self.is_loan_of(coflow)
    }
}

/// A flow within its coflow: the batch that added it, and its position in that batch.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct FlowId {
    #[n(0)]
    pub batch: u32,
    #[n(1)]
    pub index: u32,
}

impl FlowId {
    pub fn all_of(batch: u32) -> std::ops::RangeInclusive<Self> {
        let flow = |index| Self { batch, index };
        flow(0)..=flow(u32::MAX)
    }
}

/// A flow within the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowKey {
    pub ticket: Ticket,
    pub flow: FlowId,
}

/// No coflow has so many flows that an index needs more bits than these.
const INDEX_BITS: u32 = 24;

impl FlowKey {
    /// The copy numbers from this one on are the store's own, for *spares*: what it has kept of a
    /// flow across the absence of a disk. Nothing is appended to them.
    pub const FIRST_SPARE: u8 = 128;

    /// The name under which a store keeps a copy of this flow. The first is number 0, and has the
    /// flow's own name. A replacement has the next, so that it can lie beside the copy before it.
    pub fn with_copy(mut self, copy: u8) -> Self {
        self.flow.index = self.flow.index % (1 << INDEX_BITS) + (u32::from(copy) << INDEX_BITS);
        self
    }

    pub fn copy(self) -> u8 {
        (self.flow.index >> INDEX_BITS) as u8
    }

    pub fn is_spare(self) -> bool {
        self.copy() >= Self::FIRST_SPARE
    }
}

/// What the sender found when it opened a flow's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowMeta {
    pub length: u64,
    pub stamp: Stamp,
}

impl FlowMeta {
    /// What describes a flow that has some bytes under this and some under `later`. They may be
    /// joined only if they are of one opening, or if a digest will show whether they belong together.
    pub fn joined(self, later: Self) -> Option<Self> {
        match (self.stamp.digest(), later.stamp.digest()) {
            _ if self.length != later.length => None,
            (_, Some(_)) => Some(later),
            (Some(_), None) => Some(self),
            (None, None) => (self == later).then_some(self),
        }
    }
}

/// The earlier of two deadlines.
#[inline]
pub(crate) fn earlier(a: Option<Nanos>, b: Option<Nanos>) -> Option<Nanos> {
    match (a, b) {
        (Some(a), Some(b)) => Some(a.min(b)),
        _ => a.or(b),
    }
}
