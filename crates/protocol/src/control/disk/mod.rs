//! The control plane's records on disk: their keys, and the envelope around each value.
//! The roles define most of the values, and `stored` reads those of earlier formats.
//!
//! Invariants:
//!
//! 1. **A key's bytes never change.** A new kind of record is a new last variant of [`Key`].
//! 2. **No key of an earlier format is taken for a present one,** since their first bytes differ.

mod concern;
mod found;

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::found::Found;
use crate::codec::{self, Owned, Skipped};
use crate::control::chain::{Epoch, GroupId, HostList};
use crate::control::positional;
use crate::control::record::Value;
use crate::control::register::Slot;
use crate::{CoflowId, FlowId, Ticket};

/// Starts every key of format 4 and later. Those of earlier formats start with a lower byte.
const KEY_MARK: u8 = 0x40;

/// Pages of last records are numbered from 1, which leaves room for `None` in a keeper's index.
pub type PageNumber = std::num::NonZeroU32;

/// Names a record. The store's format version covers these and their values. Variants are stored
/// by position, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// The host lists that a disk of formats 1 to 3 had.
    Hosts,
    Draining,
    /// The low-water mark of expired IDs.
    Mark,
    /// One batch of a keeper's copy, under the hash of the log that ends with it.
    Batch(CoflowId, u64),
    /// A keeper's copy of an unreleased coflow's register.
    Slot(CoflowId),
    /// A released coflow's last record, until it is in a page.
    Final(CoflowId),
    /// The ID of a coflow that this host takes part in.
    Member(Ticket),
    /// The fingerprint of a source, under its first flow, from a disk of formats 1 to 3.
    Stamp(Ticket, FlowId),
    /// The tenant of a coflow that this host takes part in, and the room promised to it.
    Charge(Ticket),
    /// Takes the place of `Member`, once a receiver knows that the ticket is admitted.
    Admitted(Ticket),
    /// A numbered page of released tickets whose records have expired.
    Tombstones(u32),
    /// A keeper's standing in a group.
    Group(GroupId),
    /// There may have been a host list that a disk of format 3 did not know of.
    Gap,
    /// A numbered page of a receiver's proofs.
    Proofs(Ticket, u32),
    /// A numbered page of a sender's notes about its sources.
    Notes(Ticket, u32),
    /// A snapshot of the chain.
    Chain,
    /// The entry that made an epoch after that snapshot.
    Epoch(Epoch),
    /// The disk was empty, and the root has yet to confirm its chain. It has a time once a boot was young.
    Unconfirmed,
    /// A voter's copy of the root's register.
    Root,
    /// A numbered page of last records.
    Finals(PageNumber),
    /// The host has asked for its saved flows to be moved to others. It has a time once the host may stop.
    Moving,
    /// The disk is that of a [bare](crate::control::register::Substitute::Bare) substitute.
    Bare,
    /// What the verdict of a complete coflow says of this holder.
    Completed(Ticket),
    /// A keeper's wall clock, in milliseconds.
    Latest,
}

impl Key {
    pub fn to_bytes(self) -> Vec<u8> {
        positional::encode(&(KEY_MARK, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        positional::decode(bytes.strip_prefix(&[KEY_MARK])?)
    }
}

/// The value under [`Key::Hosts`].
#[derive(Debug, Encode, Decode)]
pub struct StoredLists {
    #[n(0)]
    pub current: HostList,
    /// The list before it, if registers may still have been kept under that.
    #[n(1)]
    pub previous: Option<HostList>,
    /// The disk had been empty, and was still being repaired.
    #[n(2)]
    pub under_repair: bool,
}

/// The value under [`Key::Slot`].
#[derive(Debug, Encode, Decode)]
pub struct StoredSlot {
    #[n(0)]
    pub slot: Slot<Value>,
    /// The keeper has caught up on it since the boot of this name found that state was lost.
    #[n(1)]
    pub mended_loss: Option<u32>,
}

impl From<Slot<Value>> for StoredSlot {
    fn from(slot: Slot<Value>) -> Self {
        let mended_loss = None;
        Self { slot, mended_loss }
    }
}

/// The value under [`Key::Charge`].
#[derive(Debug, Encode, Decode)]
pub struct StoredCharge {
    #[cbor(n(0), with = "codec::arc")]
    pub tenant: Arc<str>,
    #[n(1)]
    pub promise: Reservation,
    /// The coflow is charged for all of its memory. One that began under 0.3.0 is charged only for names.
    #[n(2)]
    pub is_weighed: bool,
}

/// What is stored of a charge. The flows on disk may show more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Reservation {
    /// The room that it had been given, for whatever bytes.
    #[n(0)]
    pub declared: u64,
    #[n(1)]
    pub flows: u64,
    #[n(2)]
    pub source_bytes: u64,
}

/// Every value on disk has this around it.
#[derive(Encode, Decode)]
pub struct Stored<T> {
    #[n(0)]
    pub value: T,
    /// The [running time](crate::control::context::running) at which the host got it, if its age matters.
    #[n(1)]
    pub since_ms: Option<u64>,
}

pub fn encode(value: &impl Encode<()>) -> Vec<u8> {
    encode_since(value, None)
}

pub fn encode_since(value: &impl Encode<()>, since_ms: impl Into<Option<u64>>) -> Vec<u8> {
    let since_ms = since_ms.into();
    codec::encode(&Stored { value, since_ms })
}

pub fn decode<T: Owned>(bytes: &[u8]) -> Option<T> {
    codec::decode(bytes).map(|stored: Stored<T>| stored.value)
}

pub fn since_ms(value: &[u8]) -> Option<u64> {
    codec::decode::<Stored<Skipped>>(value)?.since_ms
}
