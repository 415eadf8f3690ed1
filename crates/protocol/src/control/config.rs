//! Limits, deadlines and counters.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::chain::{Chain, Groups, SharedChains};
use crate::{HostId, MILLISECOND, Nanos, SECOND, transport};

/// The most flows in one coflow.
pub const MAX_FLOWS: u64 = 4_000_000;
/// A steward goes through all of a coflow's reroutes whenever it deals a share again.
pub const MAX_REROUTES: usize = 1_000;
/// The most bytes that one batch may encode to.
pub const MAX_BATCH_BYTES: usize = 64 << 20;
/// The most bytes that a coflow's batches may compress to.
pub const MAX_MANIFEST_BYTES: usize = 64 << 20;
/// The most that a coflow's batches may expand to, and one of them.
pub const MAX_EXPANDED_BYTES: u64 = 1 << 30;
pub const MAX_EXPANDED_BATCH_BYTES: u64 = 256 << 20;

/// The default of [`Config::max_host_flows`].
pub const HOST_FLOWS: u64 = 2_000_000;

/// Limits and deadlines. Every host of a cluster should have the same deadlines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// How long a host may be silent before the coflows that wait for it fail.
    pub host_timeout: Nanos,
    /// How long a host may be silent before it is evicted.
    pub evict_after: Nanos,
    /// How long a call tries to reach a quorum of keepers before it answers `Unavailable`.
    pub call_timeout: Nanos,
    /// How long a coflow outlives its owner's last call, unless the owner asks for another lease:
    /// while it is undecided or failed, and once it is complete. `None` is until its release.
    pub lease: Nanos,
    pub complete_lease: Option<Nanos>,
    /// The longest lease that an owner may ask for.
    pub max_lease: Nanos,
    /// How long a verdict is kept after its coflow's release. An ID older than this may be refused.
    pub retention: Nanos,
    /// The most unreleased coflows that a host takes part in, keeps, or is steward of.
    pub max_coflows: usize,
    /// The most registers that a host keeps, those that wait to expire included. Each of those takes
    /// about 150 bytes in all: see `journal/released-records.md`.
    pub max_records: usize,
    /// The most tombstones that a host keeps. The default takes 17 MiB, and lasts four months at 60,000
    /// coflows an hour on 4,000 hosts. Only tests lower it.
    pub max_tombstones: usize,
    /// About how long a steward works on one coflow before its host does anything else. Only tests lower it.
    pub step: Nanos,
    /// The most flows of unreleased coflows that a host sends or receives. Past the default, it also
    /// raises the memory that manifests may take.
    pub max_host_flows: u64,
    /// The most calls in progress at a host.
    pub max_calls: usize,
    /// The quota of a tenant that `quotas` does not name.
    pub default_quota: Quota,
    pub quotas: BTreeMap<String, Quota>,
}

/// What both halves of a host are made from.
#[derive(Clone, Debug)]
pub struct HostConfig {
    pub host: HostId,
    /// Where peers reach this machine. `None` stands for wherever the chain has it.
    pub address: Option<std::net::SocketAddr>,
    /// The cluster's first epoch, for a disk that has no chain. Give it only to a founder at its first
    /// start, or with a disk from before there were chains. Any other empty disk must ask its `contacts`.
    pub first: Option<Arc<Chain>>,
    pub contacts: Vec<HostId>,
    pub groups: Groups,
    pub chains: SharedChains,
    pub transport: transport::Config,
    pub control: Config,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            host_timeout: 60 * SECOND,
            evict_after: 300 * SECOND,
            call_timeout: 20 * SECOND,
            lease: 600 * SECOND,
            complete_lease: None,
            max_lease: 86_400 * SECOND,
            retention: 3_600 * SECOND,
            max_coflows: 100_000,
            max_records: 4_000_000,
            max_tombstones: 262_144,
            step: 10 * MILLISECOND,
            max_host_flows: HOST_FLOWS,
            max_calls: 100_000,
            default_quota: Quota::default(),
            quotas: BTreeMap::new(),
        }
    }
}

impl Config {
    pub fn quota(&self, tenant: &str) -> Quota {
        *self.quotas.get(tenant).unwrap_or(&self.default_quota)
    }
}

/// What one tenant may hold on one host. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    /// Received or reserved bytes of unreleased coflows. It also bounds, each on its own, their
    /// flows and the manifests of those that the host is steward of.
    pub bytes: Option<u64>,
    /// Unreleased coflows that the host takes part in, and also that it is steward of.
    pub coflows: Option<u64>,
}

/// The control plane's gauges and counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Unreleased coflows that this host sends or receives for.
    pub coflows_joined: u64,
    /// While the host moves its flows to others, those of them that still need it.
    pub coflows_unmoved: Option<u64>,
    /// Registers that this host keeps, released ones included.
    pub coflows_kept: u64,
    /// Unreleased coflows that this host is steward of.
    pub coflows_stewarded: u64,
    /// Groups that this host has yet to move or recall, coflows that it has yet to catch up on, and saved
    /// flows that it has yet to read back.
    pub handovers_left: u64,
    pub calls_in_progress: u64,
    /// Disk space promised to coflows and not yet written.
    pub bytes_reserved: u64,
    /// Peers that this host is waiting for and that do not answer.
    pub peers_silent: u64,
    pub draining: bool,
    /// Its disk was empty, and the root has yet to confirm its chain.
    pub joining: bool,
    /// It is a new founder, and is in the first exchange with the others, which all seem to run.
    pub meeting: bool,
    /// Whether the drain, as it now stands, would survive a crash.
    pub settings_synced: bool,
    /// Admissions and verdicts that this host decided, and calls that it refused.
    pub admitted: u64,
    pub completed: u64,
    pub failed: u64,
    pub refused: u64,
    /// Control datagrams, envelope included.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub retransmits: u64,
    /// How often its stewards have looked at a member, a held call or a batch's sources. Tests bound their work by it.
    pub looks: u64,
}
