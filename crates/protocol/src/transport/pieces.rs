//! Flow bytes, as the transport and its driver name them to each other.

use super::shape::Shape;
use super::wire::DataHeader;
use crate::{FlowKey, FlowMeta, HostId};

/// A run of one flow's bytes. The driver reads them and cuts them into datagrams: the first ends
/// with `header`, and each other with what [`DataHeader::after`] makes of the one before.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    pub to: HostId,
    pub header: DataHeader,
    pub source: SourceRef,
    pub offset: u64,
    pub length: u32,
    pub shape: Shape,
}

/// One receiver's part of an opened source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceRef {
    pub token: u64,
    pub part: u32,
}

/// Received bytes to append to the log. Pieces of a flow come in any order, and overlap only
/// those of an earlier boot. An empty flow is one empty piece. Once it is synced, the driver
/// passes it to `handle_saved`; it may first join adjacent pieces of a flow by adding lengths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub key: FlowKey,
    pub meta: FlowMeta,
    pub offset: u64,
    pub length: u32,
    /// The protocol's own name for the flow.
    pub handle: u64,
    /// Its coflow's place in the link's order. The lowest goes to the disk first.
    pub rank: u64,
    /// Credit may soon wait for it, so it should not linger to share a sync.
    pub awaited: bool,
}

/// The part of some received bytes that is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fresh {
    /// How many of the bytes come before it.
    pub skip: u32,
    pub piece: Piece,
}

/// A flow found on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredFlow {
    pub key: FlowKey,
    pub meta: FlowMeta,
    /// Synced bytes from the start, with no gap.
    pub durable: u64,
}
