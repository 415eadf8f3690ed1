//! Flow bytes, as the transport and its driver name them to each other.

use super::wire::DataHeader;
use crate::{Checksums, Digest, FlowKey, FlowMeta, HostId, Stamp};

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
    /// Which of the [`STRIPES`](super::STRIPES) it leaves by.
    pub stripe: u8,
    /// Its coflow's place in the link's order. The lowest is read from its disk first.
    pub rank: u64,
}

/// How the driver cuts a burst and hands it to the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The largest UDP payload.
    pub datagram_bytes: u32,
    /// Several datagrams may go in one call.
    pub batched: bool,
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
    /// With the number of the copy.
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
    pub sums: Option<Checksums>,
}

impl StoredFlow {
    pub fn whole(&self) -> Option<FlowCopy> {
        (self.durable >= self.meta.length).then(|| FlowCopy::new(self.key, self.meta, self.sums))
    }
}

/// A whole flow on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowCopy {
    pub meta: FlowMeta,
    pub sums: Option<Checksums>,
    /// See [`FlowKey::with_copy`].
    pub number: u8,
    /// It has the bytes of its source's first opening, so no reader can have seen others.
    pub original: bool,
    /// Unless it was found on the disk.
    pub sender: Option<HostId>,
}

impl FlowCopy {
    pub(super) fn new(key: FlowKey, meta: FlowMeta, sums: Option<Checksums>) -> Self {
        Self {
            meta,
            sums,
            number: key.copy(),
            original: matches!(meta.stamp, Stamp::Quiet(_) | Stamp::First(_)),
            sender: None,
        }
    }

    pub fn digest(&self) -> Option<Digest> {
        self.sums?.digest
    }

    /// Whether its digest is known, and is the one that its stamp names, if that names any.
    pub fn fits_stamp(&self) -> bool {
        let wanted = self.meta.stamp.digest();
        self.digest()
            .is_some_and(|found| wanted.is_none_or(|wanted| wanted == found))
    }
}
