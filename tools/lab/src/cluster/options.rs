//! What a local cluster is made of.

use std::net::IpAddr;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tagflow_daemon::config::Link;
use tagflow_fabric::address::MAX_HOSTS;
use tagflow_fabric::model::{Faults, HostId, Racks, Topology};
use tagflow_protocol::transport::Policy;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    pub hosts: HostId,
    /// How many more may have joined at any one time.
    pub room: HostId,
    /// Each host's rate in each direction, in 10^9 bits a second.
    pub link_gbps: f64,
    pub policy: Policy,
    /// The largest UDP payload.
    pub datagram_bytes: u32,
    /// Without the fabric, hosts send straight to each other and nothing enforces the rate.
    pub fabric: bool,
    pub racks: Option<Racks>,
    /// The size of the fabric's queues, if not the standard one.
    pub queue_bytes: Option<u64>,
    /// `None` chooses by the total rate and the number of cores.
    pub fabric_threads: Option<usize>,
    /// The network's faults at the start.
    pub faults: Faults,
    /// Seeds the faults.
    pub seed: u64,
    /// How many storage directories each host has.
    pub directories: usize,
    /// A cap on each host's write rate.
    pub disk_gbps: Option<f64>,
    /// Lets [`Cluster`](super::Cluster) fail hosts' disks and set their clocks.
    pub host_faults: bool,
    /// The hosts' disks and the source directory go in a new directory under this one.
    pub data_root: PathBuf,
    /// More directories that hosts may send from.
    pub roots: Vec<PathBuf>,
    /// Lines of TOML for every host's configuration, such as `limits.lease_ms = 5000`.
    pub settings: Vec<String>,
    /// The hosts log at the level `debug`, which has their stalls.
    pub debug_log: bool,
    /// The name that other processes know the cluster by. `None` draws one.
    pub name: Option<String>,
    pub span: Option<Span>,
    /// The `tagflow` binary. `None` is the running program.
    pub program: Option<PathBuf>,
}

/// This machine's place in a cluster that spans several. Hosts are dealt out in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    /// The same list on every machine.
    pub machines: Vec<IpAddr>,
    /// This machine's position in the list.
    pub machine: usize,
    /// Every machine derives the same keys from it.
    pub secret: String,
}

const MIN_SECRET_CHARS: usize = 16;

/// One relay thread keeps time well up to about this rate and this many hosts.
const GBPS_PER_THREAD: f64 = 1.6;
const HOSTS_PER_THREAD: usize = 128;

impl Options {
    /// `hosts` hosts at 100 Mbps behind a fabric, with the default policy.
    pub fn new(hosts: HostId) -> Self {
        Self {
            hosts,
            room: 0,
            link_gbps: 0.1,
            policy: Policy::default(),
            datagram_bytes: Link::default().datagram_bytes,
            fabric: true,
            racks: None,
            queue_bytes: None,
            fabric_threads: None,
            faults: Faults::default(),
            seed: 1,
            directories: 1,
            disk_gbps: None,
            host_faults: false,
            data_root: std::env::temp_dir(),
            roots: Vec::new(),
            settings: Vec::new(),
            debug_log: false,
            name: None,
            span: None,
            program: None,
        }
    }

    pub(super) fn has_switches(&self) -> bool {
        self.host_faults || self.disk_gbps.is_some()
    }

    /// The hosts that run on this machine.
    pub fn local_hosts(&self) -> Range<HostId> {
        let machine = self.span.as_ref().map_or(0, |span| span.machine);
        self.first_host(machine)..self.first_host(machine + 1)
    }

    /// The fabric's ports for hosts that join.
    pub fn spare_ports(&self) -> Range<HostId> {
        let room = self.span.as_ref().map_or(self.room, |_| 0);
        self.hosts..self.hosts.saturating_add(room).min(MAX_HOSTS)
    }

    /// The position of the machine that runs `host`.
    pub fn machine_of(&self, host: HostId) -> usize {
        (1..self.machines())
            .take_while(|&machine| self.first_host(machine) <= host)
            .count()
    }

    pub(crate) fn topology(&self) -> Topology {
        Topology {
            bits_per_second: self.link_gbps * 1e9,
            queue_bytes: self.queue_bytes,
            racks: self.racks,
        }
    }

    pub(super) fn relay_threads(&self) -> usize {
        let hosts = self.local_hosts().len();
        let for_rate = (hosts as f64 * self.link_gbps / GBPS_PER_THREAD).ceil() as usize;
        let wanted = for_rate.max(hosts.div_ceil(HOSTS_PER_THREAD));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (self.fabric_threads).unwrap_or(wanted.min(cores / 2).clamp(1, 16))
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            (1..=MAX_HOSTS).contains(&self.hosts),
            "a local cluster has from 1 to {MAX_HOSTS} hosts"
        );
        self.topology().check().map_err(anyhow::Error::msg)?;
        self.faults.check().map_err(anyhow::Error::msg)?;
        ensure!(
            self.fabric || (self.racks.is_none() && self.faults == Faults::default()),
            "racks and network faults need the fabric"
        );
        ensure!(
            self.disk_gbps.is_none_or(|gbps| gbps >= 1e-6),
            "the disk's rate must be at least 1 kbps"
        );
        if let Some(span) = &self.span {
            let count = span.machines.len();
            ensure!(
                span.machine < count,
                "the list has {count} machines, numbered from 0"
            );
            ensure!(count <= self.units(), "some machines would have no host");
            ensure!(
                span.secret.chars().count() >= MIN_SECRET_CHARS,
                "the secret needs at least {MIN_SECRET_CHARS} characters"
            );
        }
        let (hosts, room) = (self.local_hosts().len(), self.spare_ports().len());
        let most = super::most_ports() as usize;
        ensure!(
            !self.fabric || hosts + room <= most,
            "the fabric needs a socket for each of {hosts} hosts and the {room} more that may join, \
             and the hard limit on open files leaves it {most}: raise `ulimit -Hn`, or ask for fewer"
        );
        Ok(())
    }

    fn machines(&self) -> usize {
        self.span.as_ref().map_or(1, |span| span.machines.len())
    }

    /// Racks are dealt out whole.
    fn hosts_per_unit(&self) -> usize {
        self.racks.map_or(1, |racks| racks.hosts_per_rack as usize)
    }

    fn units(&self) -> usize {
        (self.hosts as usize).div_ceil(self.hosts_per_unit())
    }

    fn first_host(&self, machine: usize) -> HostId {
        let first = self.units() * machine / self.machines() * self.hosts_per_unit();
        first.min(self.hosts as usize) as HostId
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_share_out_every_host_in_whole_racks() {
        let part = |machine| Options {
            racks: Some(Racks {
                hosts_per_rack: 12,
                oversubscription: 4.0,
            }),
            span: Some(Span {
                machines: vec![IpAddr::from([127, 0, 0, 1]); 3],
                machine,
                secret: String::new(),
            }),
            ..Options::new(50)
        };
        let parts = [0, 1, 2].map(|machine| part(machine).local_hosts());
        assert_eq!(parts, [0..12, 12..36, 36..50]);
        let machines = [0, 11, 12, 35, 36, 49].map(|host| part(0).machine_of(host));
        assert_eq!(machines, [0, 0, 1, 1, 2, 2]);
    }
}
