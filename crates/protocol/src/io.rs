//! What a [`Host`](crate::Host) asks of its driver, and what the driver hands back.

pub use crate::control::{Concern, Fingerprint};
use crate::manifest::Source;
use crate::request::{RequestId, Response};
pub use crate::transport::{Burst, ENVELOPE_BYTES, Fresh, Piece, SourceRef, StoredFlow};
use crate::{CoflowId, FlowKey, HostId, Nanos, Ticket};

/// The first byte of an unsealed datagram without flow bytes.
pub mod kind {
    /// Admission, verdicts and liveness. Any other datagram has the transport's frames.
    pub const CONTROL: u8 = 3;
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
    /// For the log: this host proposes to fail a coflow because `host` is silent.
    Blame {
        coflow: CoflowId,
        host: HostId,
    },
    /// For the log: a message that this host `sent` to `peer`, or else got from it, did not decode.
    Unknown {
        peer: HostId,
        sent: bool,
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
