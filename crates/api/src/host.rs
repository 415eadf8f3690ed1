//! What a host says about itself.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CoflowId, HostId, Ticket};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct HostInfo {
    #[schema(value_type = u32)]
    pub host: HostId,
    /// How far it has followed the membership. It is 0 until an empty disk has heard from its cluster.
    pub epoch: u64,
    /// The groups that it votes in.
    pub groups: u32,
    /// It takes no more part in the cluster, and can be stopped.
    pub has_left: bool,
    pub version: String,
    pub pid: u32,
    /// Counters start from zero when this does.
    pub uptime_ms: u64,
    /// The host's wall clock, in microseconds since the Unix epoch.
    pub clock_micros: u64,
    pub policy: String,
    pub link_bytes_per_s: u64,
    pub datagram_bytes: u32,
    /// A host that moves off takes a coflow's batches until it has had none for a quarter of this.
    pub host_timeout_ms: u64,
    /// The directories that the caller's sources must be under.
    pub roots: Vec<String>,
    /// The host takes part in no new coflow.
    pub draining: bool,
    /// Credit is being withheld because the disk is behind.
    pub disk_bound: bool,
    /// Unreleased coflows that this host sends or receives for.
    pub live_coflows: u64,
    /// While the host moves its flows to others, those of them that are undecided or still have flows here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmoved_coflows: Option<u64>,
    /// Coflows whose admission and verdict this host keeps, released ones included.
    pub kept_coflows: u64,
    /// Records and peers that it has yet to catch up on, or to pass on, and work left from an upgrade.
    pub handovers_left: u64,
    pub calls_in_progress: u64,
    /// Peers that this host has keys for, having talked to them lately.
    pub peers_connected: u64,
    /// Peers that this host is waiting for and that do not answer.
    pub peers_silent: u64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    /// Limits of the machine that the daemon has met and is working around.
    pub warnings: Vec<String>,
    pub counters: Counters,
    /// The best-ranked coflows with flows to send, in order.
    pub uplink: Vec<Queued>,
    /// The best-ranked coflows with flows to receive, in order.
    pub downlink: Vec<Queued>,
}

/// Totals since the daemon started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Counters {
    /// Flow bytes.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub bytes_saved: u64,
    pub bytes_lost: u64,
    pub bytes_duplicate: u64,
    /// UDP payload bytes of every kind.
    pub wire_bytes_sent: u64,
    pub wire_bytes_received: u64,
    /// Credit, acks, manifests, verdicts, liveness, and the ID, rank and progress fields on data.
    pub control_bytes_sent: u64,
    pub control_bytes_received: u64,
    /// Datagrams dropped as forged, replayed or malformed.
    pub datagrams_rejected: u64,
    pub grants: u64,
    pub grants_returned: u64,
    pub grants_lapsed: u64,
    pub turns: u64,
    /// Control bytes as a share of the link, in the worst direction and the worst 10 s.
    pub control_share_max: f64,
    /// The same for every byte that is not flow data.
    pub overhead_share_max: f64,
    /// The longest gap between durable advances of a coflow with data on offer to this host.
    pub longest_wait_ms: f64,
}

/// One coflow's place in a link's queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Queued {
    #[schema(value_type = Option<uuid::Uuid>)]
    pub coflow: Option<CoflowId>,
    /// Only operators are told it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    pub ticket: Ticket,
    /// Higher goes first.
    #[serde(default)]
    pub priority: i8,
    /// It has been passed over for so long that it goes before those that are not.
    #[serde(default)]
    pub overdue: bool,
    /// Among those that are level in both, lower goes first.
    pub rank: u64,
    pub flows: u32,
    pub bytes_left: u64,
    pub bytes_moved: u64,
    /// Time since it was last served.
    pub idle_ms: f64,
}

/// An unreleased coflow that a host sends or receives for, or is steward of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Held {
    #[schema(value_type = uuid::Uuid)]
    pub id: CoflowId,
    /// After a restart, the host knows neither this nor the label until it has reached the keepers.
    pub tenant: Option<String>,
    pub label: Option<String>,
    /// How long the host has run since it heard of the coflow. No wall clock bears on it, and the coflow is at least so old.
    pub age_ms: u64,
    /// Stored on this host, or promised room there.
    pub bytes: u64,
}

/// An active host of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    #[schema(value_type = u32)]
    pub host: HostId,
    /// Its UDP address, as `ip:port`.
    pub address: String,
}

/// Whether the daemon can read what lies under its roots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// The daemon's user ID.
    pub user: u32,
    /// It may read files that are closed to that user.
    pub privileged: bool,
    pub roots: Vec<RootReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RootReport {
    pub path: String,
    /// Whose root it is, if not the host's.
    pub tenant: Option<String>,
    /// Why nothing can be sent from it.
    pub unusable: Option<String>,
    /// A file or directory that is closed to the daemon, if a sample found one.
    pub unreadable: Option<String>,
}
