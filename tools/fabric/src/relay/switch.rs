//! One thread's links, and the datagrams that are on their way through them.

use std::cmp::Ordering;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};

use fastrand::Rng;

use super::{Config, Counters, Crossbar};
use crate::model::{Fate, Faults, Hop, HostId, Link, Nanos};

/// A thread's cap on datagrams in flight. Link queues keep far below it, but a long delay on fast
/// links does not.
pub(super) const MAX_HELD_BYTES: usize = 256 << 20;

pub(super) struct Packet {
    /// When the next step is due.
    pub at: Nanos,
    /// The link to enter then. With none, the datagram is sent to its host.
    pub hop: Option<Hop>,
    pub to: HostId,
    pub bytes: Vec<u8>,
}

pub(super) struct Switch {
    pub faults: Faults,
    /// Its link totals stay zero: the links keep those.
    pub counters: Counters,
    /// Datagrams for each other thread's links.
    pub handovers: Vec<Vec<Packet>>,
    thread: usize,
    rng: Rng,
    links: HashMap<Hop, Link>,
    pending: BinaryHeap<Packet>,
    pending_bytes: usize,
}

impl Switch {
    pub fn new(config: &Config, thread: usize) -> Self {
        let stream = u64::from(config.local.start) << 8 | thread as u64;
        Self {
            faults: Faults::default(),
            counters: Counters::default(),
            handovers: (0..config.threads).map(|_| Vec::new()).collect(),
            thread,
            rng: Rng::with_seed(config.seed ^ Rng::with_seed(stream).u64(..)),
            links: HashMap::new(),
            pending: BinaryHeap::new(),
            pending_bytes: 0,
        }
    }

    /// Takes a datagram that reached `port` at time `at`.
    pub fn receive(&mut self, crossbar: &Crossbar, port: HostId, at: Nanos, datagram: &[u8]) {
        let config = &crossbar.config;
        match crossbar.ports_of(port, datagram) {
            Some((from, to)) if from == port => self.enter_uplink(config, at, from, to, datagram),
            Some((from, to)) if to == port && !config.local.contains(&from) => {
                // The sender's relay has taken it as far as the core.
                let hop = match config.topology.racks {
                    Some(_) => Hop::RackDownlink(config.topology.rack_of(to)),
                    None => Hop::Downlink(to),
                };
                let packet = Packet {
                    at,
                    hop: Some(hop),
                    to,
                    bytes: datagram.to_vec(),
                };
                self.route(config, packet);
            }
            _ => self.counters.strays += 1,
        }
    }

    /// Keeps a datagram until its next step is due.
    pub fn hold(&mut self, packet: Packet) {
        if self.pending_bytes > MAX_HELD_BYTES {
            self.counters.overruns += 1;
        } else {
            self.pending_bytes += packet.held_bytes();
            self.pending.push(packet);
        }
    }

    /// Takes every step that is due, each at its own time and not at `now`, so that waking late
    /// delays datagrams without slowing links. Adds those that leave this relay to `leaving`.
    pub fn advance(&mut self, config: &Config, now: Nanos, leaving: &mut Vec<Packet>) {
        while let Some(mut packet) = self.pop_due(now) {
            let here = |hop: &Hop| config.local.contains(&keeper_of(config, *hop));
            let Some(hop) = packet.hop.filter(here) else {
                leaving.push(packet);
                continue;
            };
            let size = packet.bytes.len() as u64;
            if let Some(departure) = self.link(config, hop).admit(packet.at, size) {
                packet.at = departure;
                packet.hop = config.topology.next_hop(hop, packet.to);
                self.route(config, packet);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Nanos> {
        self.pending.peek().map(|packet| packet.at)
    }

    pub fn add_counters(&self, total: &mut Counters) {
        for (hop, link) in &self.links {
            let kind = match hop {
                Hop::Uplink(_) => &mut total.uplinks,
                Hop::RackUplink(_) | Hop::RackDownlink(_) => &mut total.rack_links,
                Hop::Downlink(_) => &mut total.downlinks,
            };
            *kind = kind.merge(link.counters());
        }
        total.cut += self.counters.cut;
        total.lost += self.counters.lost;
        total.strays += self.counters.strays;
        total.overruns += self.counters.overruns;
        total.sent += self.counters.sent;
        total.late_nanos += self.counters.late_nanos;
        total.most_late_nanos = total.most_late_nanos.max(self.counters.most_late_nanos);
    }

    fn enter_uplink(&mut self, config: &Config, at: Nanos, from: HostId, to: HostId, data: &[u8]) {
        let (uplink, size) = (config.topology.first_hop(from), data.len() as u64);
        let Some(departure) = self.link(config, uplink).admit(at, size) else {
            return;
        };
        let fate = self.faults.fate(&mut self.rng, from, to, size);
        self.counters.cut += u64::from(fate == Fate::Cut);
        self.counters.lost += u64::from(fate == Fate::Lost);
        for arrival in fate.arrivals() {
            let mut packet = Packet {
                at: departure + arrival.delay,
                hop: config.topology.next_hop(uplink, to),
                to,
                bytes: data.to_vec(),
            };
            arrival.damage(&mut packet.bytes);
            self.route(config, packet);
        }
    }

    /// Gives a datagram to the thread that has its next link. One bound for another relay stays
    /// here until it is due.
    fn route(&mut self, config: &Config, packet: Packet) {
        let keeper = packet.hop.map(|hop| keeper_of(config, hop));
        match keeper.and_then(|host| config.thread_of(host)) {
            Some(thread) if thread != self.thread => self.handovers[thread].push(packet),
            _ => self.hold(packet),
        }
    }

    fn pop_due(&mut self, now: Nanos) -> Option<Packet> {
        let packet = PeekMut::pop(self.pending.peek_mut().filter(|next| next.at <= now)?);
        self.pending_bytes -= packet.held_bytes();
        Some(packet)
    }

    fn link(&mut self, config: &Config, hop: Hop) -> &mut Link {
        let entry = self.links.entry(hop);
        entry.or_insert_with(|| config.topology.link(hop))
    }
}

/// The host whose thread has a link. A rack's links are with its first host.
fn keeper_of(config: &Config, hop: Hop) -> HostId {
    match hop {
        Hop::Uplink(host) | Hop::Downlink(host) => host,
        Hop::RackUplink(rack) | Hop::RackDownlink(rack) => {
            rack * config
                .topology
                .racks
                .map_or(0, |racks| racks.hosts_per_rack)
        }
    }
}

impl Packet {
    pub fn held_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

// The earliest datagram is the greatest, and so is on top of the heap. No link or port gives two
// datagrams the same time, so ties cannot reorder a path.
impl Ord for Packet {
    fn cmp(&self, other: &Self) -> Ordering {
        other.at.cmp(&self.at)
    }
}

impl PartialOrd for Packet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Packet {
    fn eq(&self, other: &Self) -> bool {
        self.at == other.at
    }
}

impl Eq for Packet {}
