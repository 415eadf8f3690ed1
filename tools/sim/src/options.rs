//! The conditions of a run, and the world that follows from them.

use std::sync::Arc;

use tagflow_fabric::model::{Racks, Topology, standard_queue_bytes};
use tagflow_measure::report::{Conditions, STANDARD_DATAGRAM_BYTES};
use tagflow_measure::workload::Workload;
use tagflow_protocol::control::membership::{Chain, Machine};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::{HostId, MICROSECOND, Nanos, control};

use crate::Mix;
use crate::world::{DiskSpeed, Setup, Wire, World, millis, nanos};

/// Every host lists the numbers of all the others, so some memory grows with the square of this.
const MOST_HOSTS: usize = 20_000;
/// A window has too few events to share out unless each shard has this many data packets in it.
const PACKETS_PER_SHARD: usize = 1;

/// The size of the packets that carry flow bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grain {
    /// As fine as the workload's size allows.
    #[default]
    Auto,
    Datagrams,
    Chunks(u32),
}

/// Hosts that stop or slow down together, and come back later.
#[derive(Clone, Debug, Default)]
pub struct Outage {
    pub killed: Vec<HostId>,
    pub paused: Vec<HostId>,
    /// Their links run at a tenth of their rate, and they are not told.
    pub slowed: Vec<HostId>,
    pub at_ms: f64,
    pub for_ms: f64,
}

impl Outage {
    pub fn hits(&self, host: HostId) -> bool {
        self.hosts().any(|hit| hit == host)
    }

    fn hosts(&self) -> impl Iterator<Item = HostId> {
        let lists = [&self.killed, &self.paused, &self.slowed];
        lists.into_iter().flatten().copied()
    }
}

/// The default is the standard conditions.
#[derive(Clone, Debug)]
pub struct Options {
    pub policy: Policy,
    pub seed: u64,
    /// The most threads to use. It changes no result.
    pub threads: usize,
    pub grain: Grain,
    pub datagram_bytes: u32,
    pub round_trip_us: u32,
    pub stale_ms: f64,
    /// The hosts' wall clocks are spread evenly over this span.
    pub clock_skew_ms: f64,
    /// The share of packets that is lost.
    pub loss: f64,
    /// The disk's rate over the link's.
    pub disk_ratio: f64,
    pub sync_ms: f64,
    pub racks: Option<Racks>,
    /// The size of the switches' queues, if not the standard one. Hosts keep theirs.
    pub queue_bytes: Option<u64>,
    pub outage: Outage,
    pub mix: Mix,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            policy: Policy::default(),
            seed: 1,
            threads: 1,
            grain: Grain::Auto,
            datagram_bytes: STANDARD_DATAGRAM_BYTES,
            round_trip_us: 100,
            stale_ms: 0.0,
            clock_skew_ms: 0.0,
            loss: 0.0,
            disk_ratio: 1.0,
            sync_ms: 1.0,
            racks: None,
            queue_bytes: None,
            outage: Outage::default(),
            mix: Mix::default(),
        }
    }
}

impl Options {
    /// Names the first value that makes no sense.
    pub fn check(&self, workload: &Workload) -> Result<(), &'static str> {
        if (self.outage.hosts()).any(|host| host as usize >= workload.hosts) {
            return Err("a host to kill, pause or slow is not in the workload");
        }
        let times = [self.sync_ms, self.outage.at_ms, self.outage.for_ms];
        if workload.hosts > MOST_HOSTS {
            return Err("the simulator runs 20,000 hosts at most");
        } else if times.iter().any(|&ms| ms > 86_400_000.0) {
            return Err("the times of a sync and of an outage can be a day at most");
        } else if matches!(self.grain, Grain::Chunks(bytes) if bytes < self.datagram_bytes) {
            return Err("a chunk must be no smaller than a datagram");
        } else if self.queue_bytes.is_some() && self.grain != Grain::Datagrams {
            return Err("a queue's size can be set only for single datagrams");
        } else if self.mix.stolen.is_some() && !self.outage.paused.is_empty() {
            return Err("hosts cannot be paused while their time is stolen");
        } else if !(0.01..=100.0).contains(&self.mix.speed(0)) {
            return Err("the slow hosts' ratio must be between 0.01 and 100");
        }
        self.topology(workload).check()
    }

    pub(crate) fn setup(&self, workload: &Workload) -> Setup {
        let link = workload.link_bytes_per_s();
        let mut transport = transport::Config::new(self.policy, link, self.datagram_bytes);
        let chunk_bytes = match self.grain {
            Grain::Auto => chunk_for(workload.nominal_bytes(), &transport),
            Grain::Datagrams => None,
            Grain::Chunks(bytes) => Some(bytes),
        };
        let wire = Wire::new(self.topology(workload), &mut transport, chunk_bytes);
        let window = (u64::from(self.round_trip_us) * MICROSECOND / 2).max(1);
        let threads = self.threads.min(useful_threads(workload, &wire, window));
        let hosts: Arc<[HostId]> = (0..workload.hosts).map(|host| host as HostId).collect();
        let machine = |&host: &HostId| {
            let rack = self.racks.map(|it| (host / it.hosts_per_rack).to_string());
            (host, Machine::imagined(host, rack))
        };
        Setup {
            seed: self.seed,
            first: Arc::new(Chain::found(hosts.iter().map(machine))),
            hosts,
            chains: Default::default(),
            shards: threads.clamp(1, workload.hosts) as u16,
            in_step: false,
            meets_at_start: false,
            window,
            wire,
            switch_queue_bytes: self.queue_bytes,
            disk: DiskSpeed {
                bytes_per_s: ((link as f64 * self.disk_ratio) as u64).max(1),
                sync: nanos(self.sync_ms),
            },
            transport,
            control: control::Config::default(),
            mix: self.mix,
            bug: None,
            most_stale: nanos(self.stale_ms),
        }
    }

    /// One shard of the setup, with its hosts started.
    pub(crate) fn world(&self, setup: Setup, shard: usize) -> World {
        let mut world = World::new(setup, shard);
        world.faults.loss = self.loss;
        for index in 0..world.nodes.len() {
            let node = &mut world.nodes[index];
            node.clock_offset = (nanos(self.clock_skew_ms) as f64 * (node.rng.f64() - 0.5)) as i64;
            let host = node.id;
            if node.is_founder {
                world.boot(host);
            }
            world.give_cores(host);
        }
        world
    }

    pub(crate) fn echo(&self, conditions: &mut Conditions, setup: &Setup) {
        let topology = setup.wire.topology;
        let standard = standard_queue_bytes(topology.bits_per_second);
        conditions.datagram_bytes = self.datagram_bytes;
        conditions.round_trip_us = 2e3 * millis(setup.window);
        conditions.queue_bytes = (self.queue_bytes.or(topology.queue_bytes)).unwrap_or(standard);
        conditions.loss = self.loss;
        conditions.set("seed", self.seed);
        conditions.set("chunk_bytes", setup.wire.packet_bytes);
        conditions.set("sync_ms", self.sync_ms);
        conditions.set("disk_ratio", self.disk_ratio);
        conditions.set("stale_ms", self.stale_ms);
        conditions.set("clock_skew_ms", self.clock_skew_ms);
        self.mix.echo(conditions);
        let Outage {
            killed,
            paused,
            slowed,
            at_ms,
            for_ms,
        } = self.outage.clone();
        if self.outage.hosts().next().is_some() {
            conditions.set("killed", killed);
            conditions.set("paused", paused);
            conditions.set("slowed", slowed);
            conditions.set("outage_ms", vec![at_ms, at_ms + for_ms]);
        }
        if let Some(racks) = self.racks {
            conditions.set("rack_hosts", racks.hosts_per_rack);
            conditions.set("oversubscription", racks.oversubscription);
        }
    }

    fn topology(&self, workload: &Workload) -> Topology {
        Topology {
            racks: self.racks,
            ..Topology::flat(8.0 * workload.link_bytes_per_s() as f64)
        }
    }
}

/// The most threads that a run can keep busy.
fn useful_threads(workload: &Workload, wire: &Wire, window: Nanos) -> usize {
    let packets = workload.nominal_bytes() / u64::from(wire.packet_bytes) + workload.flows();
    (packets / (busy_span(workload) / window).max(1)) as usize / PACKETS_PER_SHARD
}

/// Real datagrams if they are few. Otherwise chunks of up to 1 MiB, or 8 MiB for the largest runs.
fn chunk_for(bytes: u64, transport: &transport::Config) -> Option<u32> {
    const FEW: u64 = 4_000_000;
    const TOO_MANY: u64 = 50_000_000;
    if bytes / u64::from(transport.payload_bytes()) <= FEW {
        None
    } else if bytes >> 20 > TOO_MANY {
        Some(8 << 20)
    } else {
        let chunk = (bytes / FEW).next_power_of_two().min(1 << 20) as u32;
        Some(chunk.max(transport.quantum_bytes))
    }
}

/// Roughly how long the cluster is busy.
pub(crate) fn busy_span(workload: &Workload) -> Nanos {
    let capacity = workload.link_bytes_per_s() as f64 * workload.hosts as f64;
    nanos(
        workload
            .span_ms()
            .max(1e3 * workload.nominal_bytes() as f64 / capacity),
    )
}
