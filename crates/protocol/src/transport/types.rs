//! What the control plane tells the transport, and what it hears back.

use serde::{Deserialize, Serialize};

use super::{Chunk, Level};
use crate::io::{Piece, SourceRef};
use crate::{FlowKey, FlowMeta, HostId, Nanos, Ticket};

/// What every participant is told about a coflow, and ranks it by. Loads leave out flows within
/// one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub ticket: Ticket,
    /// Declared or estimated sizes.
    pub size: Option<Size>,
    /// Distinct sending and receiving hosts, or 0 if the coflow was admitted open.
    pub senders: u32,
    pub receivers: u32,
    /// The coflow was admitted whole, and every sending host has a flow to every receiving one.
    pub mesh: bool,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub total: u64,
    pub most_sent: u64,
    pub most_received: u64,
}

/// This host's declared part of a coflow; 0 where undeclared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub sends: u64,
    pub receives: u64,
}

/// A flow whose bytes are ready on this host.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing {
    pub key: FlowKey,
    pub to: HostId,
    pub meta: FlowMeta,
    pub source: SourceRef,
    /// The receiving host's declared load in this coflow, if known.
    pub receiver_load: Option<Level>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This host has durably stored the whole flow. Raised once, and never for a restored one.
    Saved {
        key: FlowKey,
        length: u64,
    },
    /// The receiver acknowledged the whole flow as durable.
    Delivered {
        key: FlowKey,
    },
    /// The sender offered other bytes than those that this host has begun to store.
    Changed {
        key: FlowKey,
        sender: HostId,
    },
    AppendEmpty(Piece),
}

/// One coflow's place in a link's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queued {
    pub ticket: Ticket,
    pub rank: u64,
    pub flows: u32,
    pub bytes_left: u64,
    pub bytes_moved: u64,
    pub last_served: Nanos,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub bytes_saved: u64,
    pub bytes_lost: u64,
    pub bytes_duplicate: u64,
    pub offers: u64,
    pub grants: u64,
    pub grants_returned: u64,
    pub grants_lapsed: u64,
    pub turns: u64,
    /// The longest that a coflow with flows waiting for one of this host's links went unserved.
    pub longest_wait: Nanos,
}

/// The unsent part of a flow, for the driver's lanes to cut into records.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub handle: u64,
    pub to: HostId,
    pub source: SourceRef,
    /// The next chunk's header, but for its length.
    pub next: Chunk,
    pub end: u64,
}

/// What the lanes send, in order, until the next plan replaces it.
#[derive(Debug, Default)]
pub struct Plan {
    pub runs: Vec<Run>,
    /// Report the claims once they come to this many bytes of the link, or the runs end.
    pub report_after: u64,
}
