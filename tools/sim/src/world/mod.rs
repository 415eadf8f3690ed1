//! Hosts, their disks and the network between them, on a virtual clock.

mod calendar;
mod disk;
mod network;
mod node;
mod origin;
mod steal;

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;
use tagflow_fabric::model::{Faults, Hop};
use tagflow_protocol::control::membership::{Chain, SharedChains};
use tagflow_protocol::io::{History, StoredFlow};
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{RequestId, Response};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, Nanos, SECOND, Ticket};
use tagflow_protocol::{control, transport};

use crate::Mix;
use calendar::Calendar;
use disk::Disk;
pub use disk::{DiskSpeed, Image, Written};
pub use network::Wire;
use network::{Packet, Port};
pub use node::{Input, Node, Opened};
pub use origin::Origin;
use origin::Origins;

pub const NEVER: u64 = u64::MAX;
/// The true wall clock's reading at time zero.
const EPOCH_UNIX_NANOS: u64 = 1_800_000_000 * SECOND;

/// Everything that is fixed for a run.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    /// Numbered from 0, with no gap.
    pub hosts: Arc<[HostId]>,
    /// The cluster's first epoch. Any other host must join.
    pub first: Arc<Chain>,
    pub chains: SharedChains,
    pub shards: u16,
    /// The scenario may act on any host at any time, so all events must run in order of time.
    /// Otherwise each rack runs a whole window at once, which is faster and changes no result.
    pub in_step: bool,
    /// Each keeper recalls from its mates at the start, as real ones do. Otherwise that is long past.
    pub meets_at_start: bool,
    /// The delay between any two hosts, and so the span that shards can run without each other.
    pub window: Nanos,
    pub wire: Wire,
    /// In place of the size that the wire gives them.
    pub switch_queue_bytes: Option<u64>,
    pub disk: DiskSpeed,
    pub transport: transport::Config,
    pub control: control::Config,
    pub mix: Mix,
    /// Each host withholds news of progress for its own time, up to this.
    pub most_stale: Nanos,
    pub bug: Option<Bug>,
}

/// A mistake that a test plants in every host, to show that a checker notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    ReadsWrongOffset,
    AcknowledgesBeforeSync,
    ForgetsStoredFlows,
    SleepsAfterRestart,
    NeverSyncsRecords,
    NeverDeletes,
    LeasesCompleteCoflows,
    LeavesAtOnce,
    DropsHolds,
    TrustsFailedDisks,
    TakesUnboundForBound,
    ExcusesLateOpenings,
}

impl Setup {
    fn has_bug(&self, bug: Bug) -> bool {
        cfg!(test) && self.bug == Some(bug)
    }

    fn transport_of(&self, host: HostId) -> transport::Config {
        let mut config = self.transport.clone();
        config.link_bytes_per_s = (config.link_bytes_per_s as f64 * self.mix.speed(host)) as u64;
        // A coarse run has one size of chunk.
        if config.quantum_bytes == self.wire.real_quantum_bytes {
            let (rate, datagram) = (config.link_bytes_per_s, config.datagram_bytes);
            let real = transport::Config::new(config.policy, rate, datagram);
            (config.quantum_bytes, config.burst_bytes) = (real.quantum_bytes, real.burst_bytes);
        }
        config
    }

    fn rack_size(&self) -> u32 {
        self.wire
            .topology
            .racks
            .map_or(1, |racks| racks.hosts_per_rack)
    }

    /// Racks are dealt out to shards in turn, since neighbours tend to be busy together.
    fn shard_of(&self, host: HostId) -> usize {
        (host / self.rack_size() % u32::from(self.shards)) as usize
    }
}

/// A [`Setup`], and each host's place within its shard.
struct Layout {
    setup: Setup,
    indices: Vec<u32>,
}

impl Layout {
    fn index_of(&self, host: HostId) -> usize {
        (self.indices[host as usize]) as usize
    }
}

impl std::ops::Deref for Layout {
    type Target = Setup;

    fn deref(&self) -> &Setup {
        &self.setup
    }
}

/// A host's wish to open a source.
#[derive(Debug)]
pub struct SourceRequest {
    pub token: u64,
    pub boot: u32,

    pub ticket: Ticket,
    pub source: Source,
    pub parts: u32,
    pub late: bool,
    pub history: Option<History>,
}

/// What a scenario is told about one host.
#[derive(Debug)]
pub enum Notice {
    /// The time asked for with [`World::wake`] has come.
    Wake(u64),
    Reply(RequestId, Box<Response>),
    OpenSource(Box<SourceRequest>),
    Written(Written),
    /// One flow of a coflow was deleted, or all of them. The list has those that were sound, with their versions.
    Discarded(Ticket, Option<FlowId>, Vec<(FlowId, u32)>),
    Booted(Vec<StoredFlow>),
    Crashed,
}

/// The clients and their files. Unless the world runs in step, it may act only on the host that a
/// notice is about.
pub trait Scenario {
    fn notice(&mut self, world: &mut World, host: HostId, notice: Notice);
}

#[derive(Debug)]
enum Action {
    Cross(Hop, Packet),
    Input(Input),
    Timer,
    Wake(u64),
    /// For up to so long.
    TakeCores(Nanos),
    GiveCores,
}

impl Action {
    fn arrival(packet: Packet) -> Self {
        Self::Input(Input::Packet(packet))
    }
}

#[derive(Debug)]
pub struct Event {
    pub at: Nanos,
    /// Who scheduled it, and as which of its events. Unlike the order in which events were added,
    /// this does not depend on how hosts are dealt to shards.
    order: u64,
    host: HostId,
    action: Action,
}

/// The hosts of one shard.
pub struct World {
    pub now: Nanos,
    pub faults: Faults,
    pub nodes: Vec<Node>,
    pub events_run: u64,
    setup: Layout,
    shard: usize,
    calendar: Calendar<(HostId, Action)>,
    outbox: Vec<(usize, Event)>,
    notices: VecDeque<(HostId, Notice)>,
    /// The last long record that was stored. Every host stores the same snapshot of the chain.
    long_record: Arc<[u8]>,
}

impl World {
    /// One of the setup's shards, with every host still down.
    pub fn new(setup: Setup, shard: usize) -> Self {
        let mut rng = Rng::with_seed(setup.seed);
        let (mut nodes, mut indices) = (Vec::new(), Vec::new());
        for &host in setup.hosts.iter() {
            let (rng, mine) = (rng.fork(), setup.shard_of(host) == shard);
            indices.push(if mine { nodes.len() as u32 } else { u32::MAX });
            if mine {
                let mut switch = setup.wire.topology;
                switch.queue_bytes = setup.switch_queue_bytes.or(switch.queue_bytes);
                let (mut port, mut disk) = (Port::new(&switch, host), setup.disk);
                let (speed, mut own) = (setup.mix.speed(host), setup.wire.topology);
                own.bits_per_second *= speed;
                port.uplink = own.link(Hop::Uplink(host));
                own.queue_bytes = switch.queue_bytes;
                port.downlink = own.link(Hop::Downlink(host));
                disk.bytes_per_s = (disk.bytes_per_s as f64 * speed).ceil() as u64;
                nodes.push(Node::new(
                    host,
                    setup.first.is_active(host),
                    Disk::new(disk),
                    port,
                    rng,
                ));
            }
        }
        Self {
            now: 0,
            faults: Faults::default(),
            nodes,
            events_run: 0,
            calendar: Calendar::new(setup.window),
            setup: Layout { setup, indices },
            shard,
            outbox: Vec::new(),
            notices: VecDeque::new(),
            long_record: Arc::default(),
        }
    }

    pub fn window(&self) -> Nanos {
        self.setup.window
    }

    pub fn has(&self, host: HostId) -> bool {
        self.setup.shard_of(host) == self.shard
    }

    pub fn node(&self, host: HostId) -> &Node {
        &self.nodes[self.setup.index_of(host)]
    }

    pub fn node_mut(&mut self, host: HostId) -> &mut Node {
        &mut self.nodes[self.setup.index_of(host)]
    }

    /// Asks for a [`Notice::Wake`].
    pub fn wake(&mut self, host: HostId, at: Nanos, token: u64) {
        self.schedule(host, at.max(self.now), host, Action::Wake(token));
    }

    /// A new ID, made by a client on `host`.
    pub fn coflow_id(&mut self, host: HostId) -> CoflowId {
        let (now, node) = (self.now, self.node_mut(host));
        let millis = u128::from(node.unix_nanos(now) / MILLISECOND);
        let (version, variant) = (0x7 << 76, 0b10 << 62);
        let random = u128::from(node.rng.u64(..) >> 2);
        CoflowId((millis << 80 | version | variant | random).to_be_bytes())
    }

    /// The voters of the ID's group in the first epoch.
    pub fn first_keepers(&self, id: CoflowId) -> &[HostId] {
        let first = &self.setup.first;
        (first.voters(first.groups().of(id))).map_or(&[], |it| &it.hosts)
    }

    /// Takes an event from another shard.
    pub fn accept(&mut self, event: Event) {
        let Event {
            at,
            order,
            host,
            action,
        } = event;
        let group = match self.setup.in_step {
            true => 0,
            false => host / self.setup.rack_size(),
        };
        self.calendar.push(group, at, order, (host, action));
    }

    /// Events for other shards, by shard.
    pub fn drain_outbox(&mut self) -> impl Iterator<Item = (usize, Event)> {
        self.outbox.drain(..)
    }

    fn schedule(&mut self, by: HostId, at: Nanos, host: HostId, action: Action) {
        let node = self.node_mut(by);
        node.scheduled += 1;
        let order = u64::from(by) << 48 | node.scheduled;
        let event = Event {
            at,
            order,
            host,
            action,
        };
        if self.setup.indices[host as usize] != u32::MAX {
            self.accept(event);
        } else {
            self.outbox.push((self.setup.shard_of(host), event));
        }
    }
}

/// Some hosts, and the scenario that plays their clients.
pub struct Shard<S> {
    pub world: World,
    pub scenario: S,
}

impl<S: Scenario> Shard<S> {
    /// Runs one window's events, and returns the next window that has any.
    pub fn run_window(&mut self, window: u64) -> u64 {
        let world = &mut self.world;
        world.calendar.open(window);
        loop {
            while let Some((host, notice)) = world.notices.pop_front() {
                self.scenario.notice(world, host, notice);
            }
            let Some((at, (host, action))) = world.calendar.pop() else {
                return world.calendar.next_window();
            };
            world.now = at;
            world.events_run += 1;
            match action {
                Action::Cross(hop, packet) => world.cross(host, hop, packet),
                Action::Input(input) => world.input(host, input),
                Action::Timer => world.timer(host),
                Action::TakeCores(longest) => world.take_cores(host, longest),
                Action::GiveCores => world.give_cores(host),
                Action::Wake(token) => self.scenario.notice(world, host, Notice::Wake(token)),
            }
        }
    }
}

/// The worst shares of any link for control bytes and for overhead, in a run that ended at `end`.
pub fn worst_shares<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
    end: Nanos,
    link_bytes_per_s: u64,
) -> (f64, f64) {
    let meters = nodes
        .into_iter()
        .flat_map(|node| [&node.port.sent, &node.port.received]);
    let shares = meters.map(|meter| meter.shares(end, link_bytes_per_s));
    shares.fold((0.0, 0.0), |worst, share| {
        (share.0.max(worst.0), share.1.max(worst.1))
    })
}

/// The longest that a coflow went unserved on one link.
pub fn longest_queue_wait<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Nanos {
    let boots = nodes.into_iter().flat_map(Node::counted);
    boots
        .map(|boot| boot.transport.longest_wait)
        .fold(0, Nanos::max)
}

pub fn nanos(ms: f64) -> Nanos {
    (ms * MILLISECOND as f64).round() as Nanos
}

pub fn millis(nanos: Nanos) -> f64 {
    nanos as f64 / MILLISECOND as f64
}
