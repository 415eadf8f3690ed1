//! What a running host reports about itself.

use std::time::Duration;

use tagflow_protocol::transport::{Counters, Queued};
use tagflow_protocol::{CoflowId, control};

#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub uptime: Duration,
    pub transport: Counters,
    pub control: control::Stats,
    pub store: tagflow_store::Stats,
    /// The best-ranked coflows on each link, in order.
    pub uplink: Vec<QueueEntry>,
    pub downlink: Vec<QueueEntry>,
    /// Whether credit is being withheld because the disk is behind.
    pub disk_bound: bool,
    /// Failed writes or syncs.
    pub disk_failures: u64,
    /// Why the host can write no flow bytes.
    pub disk_fault: Option<String>,
    pub sent: Traffic,
    pub received: Traffic,
    pub sealing: SealingCounters,
    /// The limits of this machine or its network that the daemon has met, each as a sentence.
    pub limits_met: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct QueueEntry {
    pub coflow: Option<CoflowId>,
    pub queued: Queued,
    /// Time since the coflow was last served on this link.
    pub waited: Duration,
}

/// UDP payload bytes in one direction since the process started. Flows within a host are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    pub datagrams: u64,
    pub bytes: u64,
    /// Every datagram without flow bytes, whole, and the ID, rank and progress fields of the rest.
    pub control_bytes: u64,
    /// Everything but flow bytes.
    pub overhead_bytes: u64,
    /// The shares of the link's capacity in the worst 10 s so far.
    pub control_share_max: f64,
    pub overhead_share_max: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealingCounters {
    /// Peers with a session.
    pub peers: u64,
    /// Those of them that do not speak this host's newest wire version.
    pub older_peers: u64,
    pub handshakes: u64,
    /// Datagrams dropped as malformed, forged or from an unknown session.
    pub rejected: u64,
    pub replayed: u64,
    pub wrong_version: u64,
    /// Messages to or from this host whose receiver did not know them.
    pub unknown_messages: u64,
}
