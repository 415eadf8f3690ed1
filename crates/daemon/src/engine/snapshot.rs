//! What a running host reports about itself.

use std::time::Duration;

use tagflow_protocol::transport::{Counters, Queued};
use tagflow_protocol::{CoflowId, control};

use crate::net::Traffic;
use crate::seal::SealingCounters;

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
    /// What it waits for, if it has lost state.
    pub as_copy: Option<String>,
    pub stalls: super::Stalls,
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
