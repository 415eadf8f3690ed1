//! What a [`Host`](crate::Host) asks of its driver, and what the driver hands back.

use std::any::Any;
use std::sync::Arc;

use crate::manifest::Source;
use crate::request::{Error, RequestId, Response};
pub use crate::transport::{
    Burst, Cargo, ENVELOPE_BYTES, FlowCopy, Fresh, Piece, SourceRef, StoredFlow,
};
use crate::{CoflowId, Digest, FlowKey, HostId, Nanos, Ticket};

/// The version that brought the envelope, its ciphers, the handshake and the control header. A host refuses any other by
/// name. A later version that keeps all of those is agreed in the handshake instead.
pub const WIRE_VERSION: u8 = 6;

/// The small flows of so many sources may be sent in turns, so that each reader's lie together.
pub const MOST_WOVEN_SOURCES: usize = 16;

/// The first byte of an unsealed datagram without flow bytes.
pub mod kind {
    /// Admission, verdicts and liveness. Any other datagram has the transport's frames.
    pub const CONTROL: u8 = 3;
}

/// Whether an unsealed datagram asks again after getting no answer, or answers one that did. Either way,
/// what its host last sent to that peer may have taken a dead path.
pub fn is_retry(datagram: &[u8]) -> bool {
    match datagram.first() {
        Some(&kind::CONTROL) => crate::control::is_retry(datagram),
        _ => crate::transport::has_ping_or_pong(datagram),
    }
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
    /// Store this ID with every later piece of the ticket, until that is discarded. See [`Boot::names`].
    Name(Ticket, CoflowId),
    /// Append an empty flow's only piece.
    AppendEmpty(Piece),
    /// Delete one copy of a flow.
    DiscardFlow(FlowKey),
    /// Read all of a copy from the disk, then call `handle_reread`.
    Reread(FlowKey),
    /// Read from each disk that has flows of the ticket, then call `handle_probed` with this number.
    Probe(Ticket, u64),
    /// Delete all of a coflow's stored bytes.
    Discard(Ticket),
    /// Check and measure a source for `parts` receivers, then call `handle_source`. If it is
    /// `late`, first wait for it to exist, and call `handle_absent_source` if the first look does not open it.
    OpenSource {
        token: u64,
        ticket: Ticket,
        source: Source,
        parts: u32,
        /// Each receiver gets one of its extents, which are all of one file. If that is not quiet, give
        /// `source_changed`.
        is_sheaf: bool,
        late: bool,
        /// Give its digests, of a state that it really had, because some of it may have been sent.
        check: bool,
        writers: Writers,
        /// Unless it is final, or a sum or a declared CRC will show whether it has the bytes that were submitted.
        history: Option<History>,
    },
    /// Read an open source that has no digests for those, then call `handle_source` again.
    SumSource {
        token: u64,
        ticket: Ticket,
        /// The lowest goes first.
        rank: u64,
    },
    /// Make a source of these saved copies, which have these lengths. Each is one part. It is open at
    /// once, so call `handle_source` only if a read of it fails.
    OpenSaved {
        token: u64,
        flows: Vec<(FlowKey, u64)>,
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
    /// For the log: nobody can tell whether this coflow was released, so it waits for an operator.
    Disputed(CoflowId),
    /// For the log: a message that this host `sent` to `peer`, or else got from it, did not decode.
    Unknown {
        peer: HostId,
        sent: bool,
    },
}

/// What an opening does about a file that has a writer, who may be half-way through another version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writers {
    /// It waits for the writer to go. Where one could hide and no sum is known, it needs a call to `ready`.
    Await,
    /// It takes the file's digest. Something else must show that those are the right bytes.
    Allow,
}

/// What is known of a source's past. The driver opens it only if that shows that the kernel has lost none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Its call was made while this process ran.
    pub is_current: bool,
    pub footing: Option<Footing>,
    /// Set once a [doubt](SourceInfo::doubted_until) has gone unexcused. Its call's first second lasted until then at
    /// least, and the driver must prove that no page was lost later.
    pub excused_until: Option<i64>,
}

/// What the bytes of a source without digests rest on. It is stored, so no release may change its hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Footing {
    /// Releases before 0.8.0 kept a hash of its files' mounts here. Nothing reads it.
    #[n(0)]
    pub mounts: u64,
    /// A hash of its files' versions, once they are all synced.
    #[n(1)]
    pub synced: Option<u64>,
}

/// An opened source.
#[derive(Clone, Debug)]
pub struct SourceInfo {
    /// Bytes for each receiver.
    pub lengths: Vec<u64>,
    /// Differs at each opening.
    pub opening: u64,
    /// One for each receiver. With none, the driver vouches for each read that it lets through.
    pub digests: Vec<Digest>,
    /// In the order in which it names them.
    pub files: Vec<FileState>,
    /// The local disk that has all its bytes, if they are in few places. Its flows may then share reads
    /// with those of other such sources.
    pub disk: Option<u64>,
    /// Pages of it may have been lost unseen before then, which may be before this process began, and none since.
    pub doubted_until: Option<i64>,
}

/// A file as an opening found it.
#[derive(Clone, Debug)]
pub struct FileState {
    /// The [key](Self::key) of its path, and a hash of its identity, length and times.
    pub path: u64,
    pub state: u64,
    pub length: u64,
    /// The number of a watch that has seen no writer, if it has none now either.
    pub watch: Option<i32>,
    pub assurance: Assurance,
    /// Why it may not be the file that an earlier opening found, though that one is whole.
    pub doubt: Option<Box<Error>>,
}

impl FileState {
    pub fn key(path: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64(path.as_bytes())
    }
}

/// What will show a later opening that a file has not changed. Its state alone misses a store through a
/// map, and a second write within one tick of the clock.
#[derive(Clone, Debug)]
pub enum Assurance {
    /// Any write will move its times.
    Settled,
    /// The same [`FileState::watch`]. That lasts for as long as somebody has the `handle`.
    Watched {
        id: i32,
        handle: Arc<dyn Any + Send + Sync>,
    },
    Nothing,
}

impl Assurance {
    pub fn forget_watch(&mut self) {
        if matches!(self, Self::Watched { .. }) {
            *self = Self::Nothing;
        }
    }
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
    /// Every host starts now, for the first time, so no keeper has anything to recall. Only a
    /// simulator can know that.
    pub founding: bool,
    /// One of its disks that could not be read, and so may have later records than these.
    pub missing_disk: Option<String>,
    /// Words for an error on a journal that is on no listed disk, and may have later records too.
    pub moved_journal: Option<String>,
    /// Its directories are copies, so the cluster may have had later host lists than they know.
    pub is_copy: bool,
}

/// No later piece of what a record concerns is reported saved until the record is synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    Nothing,
    Coflow(Ticket),
    All,
}
