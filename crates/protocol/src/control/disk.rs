//! The control plane's records on disk, and the encoding that they share with messages.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::membership::Epoch;
use crate::{CoflowId, FlowId, Ticket};

/// Starts every key. Those of formats 1 and 2 start with a byte below 12.
const KEY_MARK: u8 = 0x30;
/// Far past the index of any flow.
const FIRST_PAGE: u32 = 1 << 31;

/// Names a record. The store's format version covers these and their values. Variants are stored
/// by position, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// The current and previous host lists.
    Hosts,
    Draining,
    /// The low-water mark of expired IDs.
    Mark,
    /// One batch of a keeper's copy, under the hash of the log that ends with it.
    Batch(CoflowId, u64),
    /// A keeper's copy of an unreleased coflow's register.
    Slot(CoflowId),
    /// A released coflow's last record.
    Final(CoflowId),
    /// The ID of a coflow that this host takes part in.
    Member(Ticket),
    /// The fingerprint of a source, under its first flow. See also [`Key::proofs`].
    Stamp(Ticket, FlowId),
    /// The tenant of a coflow that this host takes part in, and the room promised to it.
    Charge(Ticket),
    /// Takes the place of `Member`, once a receiver knows that the ticket is admitted.
    Admitted(Ticket),
    /// A numbered page of released tickets whose records have expired.
    Tombstones(u32),
    /// The disk was empty, and its keeper has neither voted nor been accepted since.
    Novice,
    /// There may have been a host list that this disk does not know of.
    Gap,
    /// A snapshot of the chain.
    Chain,
    /// The entry that made an epoch after that snapshot.
    Epoch(Epoch),
    /// The disk was empty, and the root has yet to confirm its chain.
    Unconfirmed,
    /// A voter's copy of the root's register.
    Root,
}

impl Key {
    /// A numbered page of a receiver's proofs. It is the addition to an empty fingerprint of a flow
    /// that no batch can have, which the release before keeps until the coflow is released.
    pub fn proofs(ticket: Ticket, page: u32) -> Self {
        let (batch, index) = (u32::MAX, FIRST_PAGE + page);
        Self::Stamp(ticket, FlowId { batch, index })
    }

    pub fn as_proofs(self) -> Option<(Ticket, u32)> {
        match self {
            Self::Stamp(ticket, flow) => Some((ticket, flow.index.checked_sub(FIRST_PAGE)?)),
            _ => None,
        }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        encode(&(KEY_MARK, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes.strip_prefix(&[KEY_MARK])?)
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every protocol type can be encoded")
}

/// Bytes left over mean that they were some other type.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}
