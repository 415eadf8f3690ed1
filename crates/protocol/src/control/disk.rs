//! The control plane's records on disk, and the encoding that they share with messages.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{CoflowId, FlowId, Ticket};

/// Names a record. The store's format version covers these and their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// The current and previous host lists.
    Hosts,
    Draining,
    /// The low-water mark of expired IDs.
    Mark,
    /// A keeper's copy of an unreleased coflow's register.
    Slot(CoflowId),
    /// One batch of that copy, under the hash of the log that ends with it.
    Batch(CoflowId, u64),
    /// A released coflow's last record.
    Final(CoflowId),
    /// The ID of a coflow that this host takes part in.
    Member(Ticket),
    /// The fingerprint of a source, under its first flow.
    Stamp(Ticket, FlowId),
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every protocol type can be encoded")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
