//! Carries packets over the fabric's links.
//!
//! A packet is one datagram, or in a coarse run a chunk: a train of datagrams that travel together.
//! The head of a train enters the next link while its tail is still on this one. A control datagram
//! would pass between a train's datagrams, so it waits only for the backlog scaled down to the size
//! of a real queue. It is still charged to the link in full.

use tagflow_fabric::model::{Hop, Link, Topology, standard_queue_bytes};
use tagflow_protocol::io::{Burst, ENVELOPE_BYTES, kind};
use tagflow_protocol::meter::{Meter, Spent};
use tagflow_protocol::transport::{self, DataHeader, News};
use tagflow_protocol::{HostId, MICROSECOND, Nanos};

use super::{Action, Bug, Node, Origins, World};

/// How long a host takes to hand a packet to itself.
const LOOPBACK: Nanos = MICROSECOND;
/// A queue's capacity in a coarse run.
const QUEUE_CHUNKS: u64 = 32;
/// A gray link's share of its rate.
const GRAY: f64 = 0.1;
/// There a message waits only for the rest of one batch of data.
const FAIR_TURN_BYTES: u64 = 64 << 10;
const DATA_HEADERS: u64 = transport::DATA_OVERHEAD as u64;

#[derive(Clone, Debug)]
pub enum Body {
    Datagram(Vec<u8>),
    Data {
        header: DataHeader,
        length: u32,
        origins: Origins,
    },
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: HostId,
    pub to: HostId,
    pub body: Body,
    /// The time from its first datagram to its last, at this point of the path.
    pub spread: Nanos,
}

/// How flow bytes are cut into packets, and what the links make of them.
#[derive(Clone, Debug)]
pub struct Wire {
    pub topology: Topology,
    /// Flow bytes in a full packet.
    pub packet_bytes: u32,
    /// Flow bytes in a full datagram.
    payload_bytes: u32,
    /// The quantum of credit in a real run.
    pub real_quantum_bytes: u32,
    /// A real queue's capacity over that of the simulated one.
    backlog_scale: f64,
}

impl Wire {
    /// With `chunk_bytes` over a quantum, also makes the transport work in chunks.
    pub fn new(
        mut topology: Topology,
        config: &mut transport::Config,
        chunk_bytes: Option<u32>,
    ) -> Self {
        let real_quantum_bytes = config.quantum_bytes;
        let real_queue = standard_queue_bytes(topology.bits_per_second);
        // Chunks within a real quantum leave the daemon's credit, bursts and queues as they are.
        let coarse = chunk_bytes.filter(|&chunk| chunk > real_quantum_bytes);
        let queue = coarse.map_or(real_queue, |chunk| QUEUE_CHUNKS * u64::from(chunk));
        if let Some(chunk) = coarse {
            topology.queue_bytes = Some(queue);
            (config.quantum_bytes, config.burst_bytes) = (chunk, chunk);
            config.receive_buffer_bytes = config.receive_buffer_bytes.max(queue);
        }
        Self {
            topology,
            packet_bytes: chunk_bytes.unwrap_or(config.payload_bytes()),
            payload_bytes: config.payload_bytes(),
            real_quantum_bytes,
            backlog_scale: (real_queue as f64 / queue as f64).min(1.0),
        }
    }

    /// A packet's UDP payload bytes, and the datagrams that it stands for.
    fn measure(&self, body: &Body) -> (u64, u64) {
        match *body {
            Body::Datagram(ref bytes) => ((ENVELOPE_BYTES + bytes.len()) as u64, 1),
            Body::Data { header, length, .. } => {
                let bytes = u64::from(length) + news_bytes(&header);
                let datagrams = bytes.div_ceil(self.payload_bytes.into()).max(1);
                (bytes + datagrams * DATA_HEADERS, datagrams)
            }
        }
    }
}

fn news_bytes(header: &DataHeader) -> u64 {
    header.news_bytes() as u64
}

/// A host's end of the network.
pub struct Port {
    pub uplink: Link,
    pub downlink: Link,
    /// The rack's links to and from the core, on its first host.
    pub rack: Option<Box<[Link; 2]>>,
    is_gray: bool,
    /// When its last packet reaches the next link, if there is jitter.
    forwarded_at: Nanos,
    pub sent: Meter,
    pub received: Meter,
    /// The control plane's datagrams that it has sent.
    pub control_datagrams: u64,
    /// Running means of a credit datagram's size, sent and received.
    credit_bytes: [f32; 2],
}

impl Port {
    pub fn new(topology: &Topology, host: HostId) -> Self {
        let rack = topology.rack_of(host);
        let first = topology
            .racks
            .is_some_and(|racks| host.is_multiple_of(racks.hosts_per_rack));
        let rack_links =
            || [Hop::RackUplink(rack), Hop::RackDownlink(rack)].map(|hop| topology.link(hop));
        Self {
            uplink: topology.link(Hop::Uplink(host)),
            downlink: topology.link(Hop::Downlink(host)),
            rack: first.then(|| Box::new(rack_links())),
            is_gray: false,
            forwarded_at: 0,
            sent: Meter::default(),
            received: Meter::default(),
            control_datagrams: 0,
            credit_bytes: [0.0; 2],
        }
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let rack = self.rack.iter().flat_map(|links| links.iter());
        [&self.uplink, &self.downlink].into_iter().chain(rack)
    }

    /// Whether more than `most` bytes wait for a gray uplink, as a daemon can ask its kernel.
    pub fn is_backed_up(&self, now: Nanos, most: impl FnOnce() -> u64) -> bool {
        self.is_gray && self.uplink.depth_bytes(now) > most()
    }

    fn meter(&mut self, wire: &Wire, now: Nanos, body: &Body, outward: bool) {
        let (bytes, datagrams) = wire.measure(body);
        let (along, against) = match outward {
            true => (&mut self.sent, &mut self.received),
            false => (&mut self.received, &mut self.sent),
        };
        let plain = |bytes| Spent {
            control: bytes,
            overhead: bytes,
        };
        match *body {
            Body::Datagram(ref datagram) => {
                along.add(now, plain(bytes));
                if datagram.first() == Some(&kind::CONTROL) {
                    self.control_datagrams += u64::from(outward);
                } else {
                    let mean = &mut self.credit_bytes[usize::from(outward)];
                    *mean += (bytes as f32 - *mean) / 16.0;
                }
            }
            Body::Data { header, length, .. } => {
                // A real run would have sent news and a credit datagram for each quantum of the chunk.
                let unseen = length.div_ceil(wire.real_quantum_bytes).saturating_sub(1);
                let news = news_bytes(&header) + u64::from(unseen) * News::MOST_BYTES as u64;
                along.add(
                    now,
                    Spent {
                        control: news + datagrams * DataHeader::CONTROL_BYTES as u64,
                        overhead: news + datagrams * DATA_HEADERS,
                    },
                );
                let each = self.credit_bytes[usize::from(!outward)] as u64;
                against.add(now, plain(u64::from(unseen) * each));
            }
        }
    }
}

impl World {
    /// Slows a host's links without a word to it, or ends that. A slow uplink drops nothing, like `fq`.
    pub fn set_gray(&mut self, host: HostId, is_gray: bool) {
        let share = self.setup.mix.speed(host) * if is_gray { GRAY } else { 1.0 };
        let rate = self.setup.wire.topology.bits_per_second * share;
        let port = &mut self.node_mut(host).port;
        let queue = port.downlink.queue_bytes();
        port.is_gray = is_gray;
        port.downlink.change(rate, queue);
        (port.uplink).change(rate, if is_gray { u64::MAX / 2 } else { queue });
    }

    pub(super) fn send_burst(&mut self, from: HostId, burst: Burst, mut origins: Origins) {
        let Burst {
            to,
            mut header,

            mut length,
            ..
        } = burst;
        for (origin, _) in &mut origins.0 {
            origin.offset += u64::from(self.setup.has_bug(Bug::ReadsWrongOffset));
        }
        // Nothing is gained by cutting what crosses no link.
        while length > 0 {
            let wire = &self.setup.wire;
            let most = match wire.packet_bytes {
                _ if to == from => length,
                bytes if bytes == wire.payload_bytes => bytes - news_bytes(&header) as u32,
                chunk => chunk,
            };
            let cut = length.min(most);

            self.send(
                from,
                to,
                Body::Data {
                    header,
                    length: cut,
                    origins: origins.slice(burst.length - length, cut),
                },
            );
            header = header.after(cut as usize);

            length -= cut;
        }
    }

    pub(super) fn send(&mut self, from: HostId, to: HostId, body: Body) {
        let packet = Packet {
            from,
            to,
            body,
            spread: 0,
        };
        if from == to {
            self.schedule(from, self.now + LOOPBACK, to, Action::arrival(packet));
        } else {
            self.cross(from, Hop::Uplink(from), packet);
        }
    }

    /// Queues a packet whose first datagram has reached `hop`, a link that `host` looks after.
    pub(super) fn cross(&mut self, host: HostId, hop: Hop, mut packet: Packet) {
        let (now, wire) = (self.now, &self.setup.wire);
        let port = &mut self.nodes[self.setup.index_of(host)].port;
        if let Hop::Uplink(_) | Hop::Downlink(_) = hop {
            port.meter(wire, now, &packet.body, hop == Hop::Uplink(host));
        }
        let is_fair = port.is_gray && hop == Hop::Uplink(host);
        let link = match (hop, &mut port.rack) {
            (Hop::RackUplink(_), Some(rack)) => &mut rack[0],
            (Hop::RackDownlink(_), Some(rack)) => &mut rack[1],
            (Hop::Uplink(_), _) => &mut port.uplink,
            _ => &mut port.downlink,
        };
        let (bytes, datagrams) = wire.measure(&packet.body);
        let waiting = link.depth_bytes(now);
        let Some(end) = link.admit(now, bytes) else {
            return;
        };
        let ahead = match packet.body {
            Body::Datagram(_) if is_fair => (waiting % FAIR_TURN_BYTES) as f64,
            Body::Datagram(_) => waiting as f64 * wire.backlog_scale,
            Body::Data { .. } => waiting as f64,
        };
        let nanos_per_byte = (end - now) as f64 / (waiting + bytes) as f64;
        let first_datagram = bytes as f64 / datagrams as f64;
        let head = now + ((ahead + first_datagram) * nanos_per_byte).ceil() as Nanos;
        if datagrams > 1 {
            let last_datagram = now + packet.spread + (first_datagram * nanos_per_byte) as Nanos;
            packet.spread = end.max(last_datagram).saturating_sub(head);
        }
        match wire.topology.next_hop(hop, packet.to) {
            Some(next) => self.forward(host, head, (hop, next), packet),
            None => self.schedule(host, head + packet.spread, host, Action::arrival(packet)),
        }
    }

    fn forward(&mut self, host: HostId, head: Nanos, hops: (Hop, Hop), packet: Packet) {
        let rack_size = self.setup.rack_size();
        let keeper = match hops.1 {
            Hop::Uplink(host) | Hop::Downlink(host) => host,
            Hop::RackUplink(rack) | Hop::RackDownlink(rack) => rack * rack_size,
        };
        // A path's whole delay is put on the one step that may lead to another shard.
        let at = match hops {
            (_, Hop::RackUplink(_)) | (Hop::RackDownlink(_), _) => head,
            _ => head + self.setup.window,
        };
        if hops.0 != Hop::Uplink(host) {
            return self.schedule(host, at, keeper, Action::Cross(hops.1, packet));
        }
        let mut at = at + self.setup.mix.lateness(host);
        let Node { rng, port, .. } = &mut self.nodes[self.setup.index_of(host)];
        if self.setup.mix.jitter > 0 {
            let jitter = -(1.0 - rng.f64()).ln() * self.setup.mix.jitter as f64;
            at = port.forwarded_at.max(at + jitter as Nanos);
            port.forwarded_at = at;
        }
        // Sealing turns a flipped bit into a loss, so the size does not matter.
        let mut copies = self.faults.fate(rng, packet.from, packet.to, 0).arrivals();
        let Some(first) = copies.next() else {
            return;
        };
        if let Some(second) = copies.next() {
            self.schedule(
                host,
                at + second.delay,
                keeper,
                Action::Cross(hops.1, packet.clone()),
            );
        }
        self.schedule(
            host,
            at + first.delay,
            keeper,
            Action::Cross(hops.1, packet),
        );
    }
}
