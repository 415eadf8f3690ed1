//! Flow bytes, as the transport and its driver name them to each other.

use std::ops::Range;
use std::sync::Arc;

use super::bundle::{Lineup, Row};
use super::types::Outgoing;
use super::wire::{DataHeader, FIELD_MASK};
use crate::{Checksums, Digest, FlowKey, FlowMeta, HostId, Stamp};

/// A run of one flow's or bundle's bytes. The driver reads them and cuts them into datagrams: the first ends
/// with `header`, and each other with what [`DataHeader::after`] makes of the one before.
#[derive(Clone, Debug)]
pub struct Burst {
    pub to: HostId,
    pub header: DataHeader,
    pub cargo: Cargo,
    pub offset: u64,
    pub length: u32,
    pub shape: Shape,
    /// Which of the [`STRIPES`](super::STRIPES) it leaves by.
    pub stripe: u8,
    /// Its coflow has so little to move that it should wait behind no bulk in the receiver's sockets.
    pub is_short: bool,
    /// Its coflow's place in the link's order. The lowest is read from its disk first.
    pub rank: u64,
}

impl Burst {
    /// Where its bytes are, in order.
    pub fn parts(&self) -> impl Iterator<Item = (SourceRef, Range<u64>)> {
        self.cargo
            .parts(self.offset..self.offset + u64::from(self.length))
    }
}

/// What a burst has some of.
#[derive(Clone, Debug)]
pub enum Cargo {
    Flow(SourceRef),
    Bundle {
        token: u64,
        flows: Arc<Lineup<Outgoing>>,
    },
}

impl Cargo {
    /// Its first flow, which tells it from all others.
    pub fn first(&self) -> SourceRef {
        match self {
            Self::Flow(source) => *source,
            Self::Bundle { flows, .. } => flows[0].source,
        }
    }

    /// By this the driver can [set it aside](super::Transport::set_stalled). It is its source's token,
    /// unless it has several.
    pub fn token(&self) -> u64 {
        match *self {
            Self::Flow(SourceRef { token, .. }) | Self::Bundle { token, .. } => token,
        }
    }

    /// Where these of its bytes are, in order.
    pub fn parts(&self, bytes: Range<u64>) -> impl Iterator<Item = (SourceRef, Range<u64>)> {
        let (lone, cuts) = match self {
            Self::Flow(source) => (Some((*source, bytes)), None),
            Self::Bundle { flows, .. } => {
                let part = |(number, bytes): (usize, _)| (flows[number].source, bytes);
                (None, Some(flows.cut(bytes).map(part)))
            }
        };
        lone.into_iter().chain(cuts.into_iter().flatten())
    }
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

impl Piece {
    /// An empty flow's only piece.
    pub(super) fn empty(key: FlowKey, meta: FlowMeta, handle: u64) -> Self {
        Self {
            key,
            meta,
            offset: 0,
            length: 0,
            handle,
            rank: 0,
            awaited: true,
        }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    /// A piece of one flow of this bundle. Its handle has the flow's number above the bundle's handle.
    pub(super) fn of_row(self, number: usize, row: Row, bytes: Range<u64>) -> Self {
        Self {
            key: FlowKey {
                flow: row.flow,
                ..self.key
            },
            meta: row.meta,
            offset: bytes.start,
            length: (bytes.end - bytes.start) as u32,
            handle: self.handle + (number as u64 + 1) * (FIELD_MASK + 1),
            ..self
        }
    }

    pub fn is_bundled(&self) -> bool {
        self.row().is_some()
    }

    /// If it came in a bundle, that one's handle and the number of its flow.
    pub(super) fn row(&self) -> Option<(u64, usize)> {
        let number = (self.handle / (FIELD_MASK + 1)).checked_sub(1)?;
        Some((self.handle & FIELD_MASK, number as usize))
    }
}

/// The part of some received bytes that is new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fresh {
    /// How many of the bytes come before it.
    pub(super) skip: u32,
    /// Of the flow, or of the bundle as if that were one.
    pub(super) piece: Piece,
    pub(super) bundle: Option<Arc<Lineup<Row>>>,
}

impl Fresh {
    /// The same flow's `new` bytes, of those that came from `offset` on.
    pub(super) fn of(mut self, offset: u64, new: Range<u64>) -> Self {
        self.skip = (new.start - offset) as u32;
        (self.piece.offset, self.piece.length) = (new.start, (new.end - new.start) as u32);
        self
    }

    /// What to store, each with how many of the received bytes come before it.
    pub fn pieces(&self) -> impl Iterator<Item = (u32, Piece)> {
        let (whole, mut skip) = (self.piece, self.skip);
        let lone = self.bundle.is_none().then_some((skip, whole));
        let cuts = self.bundle.as_deref().map(|rows| {
            rows.cut(whole.range()).map(move |(number, bytes)| {
                let piece = whole.of_row(number, rows[number], bytes);
                skip += piece.length;
                (skip - piece.length, piece)
            })
        });
        lone.into_iter().chain(cuts.into_iter().flatten())
    }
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
    pub(super) fn none_of(key: FlowKey, meta: FlowMeta) -> Self {
        Self {
            key,
            meta,
            durable: 0,
            sums: None,
        }
    }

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
