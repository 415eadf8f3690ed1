//! What a [`Host`](crate::Host) asks of its driver, and what the driver hands back.

pub use crate::control::Fingerprint;
use crate::manifest::Source;
use crate::request::{RequestId, Response};
use crate::transport::DataHeader;
use crate::{FlowKey, FlowMeta, HostId, Nanos, Ticket};

/// Bytes that the driver adds to each datagram to address and seal it.
pub const ENVELOPE_BYTES: usize = 30;

/// The first byte of an unsealed datagram without flow bytes.
pub mod kind {
    /// Admission, verdicts and liveness. Any other datagram has the transport's frames.
    pub const CONTROL: u8 = 3;
}

/// A run of one flow's bytes. The driver reads them and cuts them into datagrams: the first ends
/// with `header`, and each other with what [`DataHeader::after`] makes of the one before.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    pub to: HostId,
    pub header: DataHeader,
    pub source: SourceRef,
    pub offset: u64,
    pub length: u32,
    /// These bytes were sent before, so the path may have lost them.
    pub repeat: bool,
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
}

/// The part of some received bytes that is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fresh {
    /// How many of the bytes come before it.
    pub skip: u32,
    pub piece: Piece,
}

/// Work for the driver. Disk operations take effect in the order given.
#[derive(Debug)]
pub enum Output {
    /// Set or delete a record. With a token, call `handle_persisted` once it is synced.
    Persist {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
        token: Option<u64>,
    },
    /// Append an empty flow's only piece.
    AppendEmpty(Piece),
    /// Delete one flow's stored bytes.
    DiscardFlow(FlowKey),
    /// Delete all of a coflow's stored bytes.
    Discard(Ticket),
    /// Check and measure a source for `parts` receivers, then call `handle_source`. If it is
    /// `late`, first wait for it to exist.
    OpenSource {
        token: u64,
        ticket: Ticket,
        source: Source,
        parts: u32,
        late: bool,
    },
    CloseSource {
        token: u64,
    },
    Reply {
        id: RequestId,
        response: Response,
    },
}

/// An opened source.
#[derive(Clone, Debug)]
pub struct SourceInfo {
    /// Bytes for each receiver.
    pub lengths: Vec<u64>,
    pub stamp: u64,
}

/// What a host starts from. After a failed write or sync the driver drops its `Host`, recovers
/// the disk, and boots a new one.
#[derive(Debug, Default)]
pub struct Boot {
    pub now: Nanos,
    pub unix_nanos: u64,
    /// Random, and new at every boot.
    pub seed: u64,
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
    pub flows: Vec<StoredFlow>,
}

/// A flow found on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredFlow {
    pub key: FlowKey,
    pub meta: FlowMeta,
    /// Synced bytes from the start, with no gap.
    pub durable: u64,
}
