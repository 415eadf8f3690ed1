//! The in-memory network of this crate's tests, for whole hosts and for bare transports.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_protocol::io::{Burst, kind};
use tagflow_protocol::transport::{self, Transport};
use tagflow_protocol::{Host, HostId, MILLISECOND, Nanos, SECOND};

/// The relay drops a packet that would wait longer.
const RELAY_QUEUE: Nanos = 2 * SECOND;
const NARROW_QUEUE_BYTES: u64 = 256 << 10;
/// A copy comes up to this long after its packet.
const LATEST_COPY: Nanos = 100 * MILLISECOND;

#[derive(Clone)]
pub enum Packet {
    Datagram(Vec<u8>),
    Data(Burst),
}

impl Packet {
    fn bytes(&self) -> u64 {
        match self {
            Self::Datagram(bytes) => bytes.len() as u64,
            Self::Data(burst) => burst.length.into(),
        }
    }
}

pub trait Endpoint {
    /// The next packet, and where it goes.
    fn poll_packet(&mut self, now: Nanos) -> Option<(HostId, Packet)>;
    fn next_wake(&self) -> Option<Nanos>;
}

macro_rules! endpoints {
    ($($kind:ty),*) => {$(
        impl Endpoint for $kind {
            fn poll_packet(&mut self, now: Nanos) -> Option<(HostId, Packet)> {
                let datagram = self.poll_datagram(now);
                (datagram.map(|(to, bytes)| (to, Packet::Datagram(bytes))))
                    .or_else(|| self.poll_burst(now).map(|burst| (burst.to, Packet::Data(burst))))
            }

            fn next_wake(&self) -> Option<Nanos> {
                self.next_deadline().into_iter().chain(self.next_burst()).min()
            }
        }
    )*};
}

endpoints!(Host, Transport);

/// A packet passes the relay, then the delay, then its receiver's downlink. Until their fields are
/// set, the first and last take no time. `Input` is a packet and its sender, or whatever else a
/// test has a host wait for.
pub struct Network<Input> {
    pub delay: Nanos,
    /// What flow bytes take on top of that.
    pub data_delay: Nanos,
    /// The chances that a packet is lost, and that a copy of it comes.
    pub loss: f64,
    pub copies: f64,
    /// Pairs that cannot send, from the first to the second.
    pub cuts: BTreeSet<(HostId, HostId)>,
    /// Hosts that get flows' datagrams, and no others.
    pub deaf_to_control: BTreeSet<HostId>,
    /// All packets between hosts pass through one queue, and each takes this long to leave it.
    pub relay_time: Nanos,
    /// How many have been handed to that queue.
    pub relayed: u64,
    /// Gives each downlink its rate.
    pub link: Option<transport::Config>,
    /// Senders whose path takes so long for each byte, behind a queue.
    pub narrow: BTreeMap<HostId, Nanos>,
    narrows_idle_at: BTreeMap<HostId, Nanos>,
    /// How much that queue holds.
    pub narrow_queue_bytes: u64,
    /// Hosts that take so long to read each packet, from a socket that holds 500.
    pub starved: BTreeMap<HostId, Nanos>,
    sockets_empty_at: BTreeMap<HostId, Nanos>,
    /// The largest datagram that passes, and whether batches of them vanish.
    pub mtu: u32,
    pub drops_batches: bool,
    /// A bit for each stripe on which all bursts vanish.
    pub dead_stripes: u16,
    /// Downlinks take so many times as long as they should.
    pub slowness: u64,
    /// The longest that a packet has taken, late copies aside.
    pub slowest: Nanos,
    relay_idle_at: Nanos,
    downlinks_idle_at: BTreeMap<HostId, Nanos>,
    inputs: BTreeMap<(Nanos, u64), (HostId, Input)>,
    scheduled: u64,
    rng: fastrand::Rng,
}

impl<Input: From<(HostId, Packet)>> Network<Input> {
    pub fn new(delay: Nanos, seed: u64) -> Self {
        Self {
            delay,
            data_delay: 0,
            loss: 0.0,
            copies: 0.0,
            cuts: BTreeSet::new(),
            deaf_to_control: BTreeSet::new(),
            relay_time: 0,
            relayed: 0,
            link: None,
            narrow: BTreeMap::new(),
            narrows_idle_at: BTreeMap::new(),
            narrow_queue_bytes: NARROW_QUEUE_BYTES,
            starved: BTreeMap::new(),
            sockets_empty_at: BTreeMap::new(),
            mtu: u32::MAX,
            drops_batches: false,
            dead_stripes: 0,
            slowness: 1,
            slowest: 0,
            relay_idle_at: 0,
            downlinks_idle_at: BTreeMap::new(),
            inputs: BTreeMap::new(),
            scheduled: 0,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn send(&mut self, now: Nanos, from: HostId, to: HostId, packet: Packet) {
        if self.cuts.contains(&(from, to)) || (from != to && !self.carries(&packet)) {
            return;
        }
        if matches!(&packet, Packet::Datagram(bytes) if bytes[0] == kind::CONTROL)
            && self.deaf_to_control.contains(&to)
        {
            return;
        }
        let count =
            usize::from(self.rng.f64() >= self.loss) + usize::from(self.rng.f64() < self.copies);
        for copy in 0..count as u64 {
            let Some(relayed_at) = (from == to).then_some(now).or_else(|| self.relay(now)) else {
                continue;
            };
            let mut at = relayed_at + self.delay;
            if let Packet::Data(_) = packet {
                at += self.data_delay;
            }
            let direct_at = at;
            if let Some(per_byte) = self.narrow.get(&from) {
                let idle_at = self.narrows_idle_at.entry(from).or_default();
                if *idle_at > at + per_byte * self.narrow_queue_bytes {
                    continue;
                }
                at = at.max(*idle_at) + per_byte * packet.bytes();
                *idle_at = at;
            }
            if let Some(link) = &self.link {
                let idle_at = self.downlinks_idle_at.entry(to).or_default();
                // A packet that is still in a narrow path's queue holds up no other.
                let time = link.time_of(self.slowness * packet.bytes());
                *idle_at = direct_at.max(*idle_at) + time;
                at = (at + time).max(*idle_at);
            }
            if let Some(per_packet) = self.starved.get(&to).filter(|_| from != to) {
                let empty_at = self.sockets_empty_at.entry(to).or_default();
                if *empty_at > at + 500 * per_packet {
                    continue;
                }
                at = at.max(*empty_at) + per_packet;
                *empty_at = at;
            }
            self.slowest = self.slowest.max(at - now);
            at += copy * self.rng.u64(..LATEST_COPY);
            self.schedule(at, to, (from, packet.clone()).into());
        }
    }

    fn carries(&self, packet: &Packet) -> bool {
        let Packet::Data(Burst {
            shape,
            length,
            stripe,
            ..
        }) = *packet
        else {
            return true;
        };
        let is_batch = shape.batched && length > shape.datagram_bytes;
        self.dead_stripes >> stripe & 1 == 0
            && length.min(shape.datagram_bytes) <= self.mtu
            && !(is_batch && self.drops_batches)
    }

    /// When a packet leaves the relay, if there is room for it.
    fn relay(&mut self, now: Nanos) -> Option<Nanos> {
        self.relayed += 1;
        (self.relay_idle_at <= now + RELAY_QUEUE).then(|| {
            self.relay_idle_at = self.relay_idle_at.max(now) + self.relay_time;
            self.relay_idle_at
        })
    }

    pub fn schedule(&mut self, at: Nanos, to: HostId, input: Input) {
        self.scheduled += 1;
        self.inputs.insert((at, self.scheduled), (to, input));
    }

    pub fn next_at(&self) -> Option<Nanos> {
        self.inputs.first_key_value().map(|(key, _)| key.0)
    }

    /// The next input that is due, and whom it is for.
    pub fn poll(&mut self, now: Nanos) -> Option<(HostId, Input)> {
        let first = self.inputs.first_entry()?;
        (first.key().0 <= now).then(|| first.remove())
    }

    /// Drops all that is on its way to `host`.
    pub fn forget(&mut self, host: HostId) {
        self.inputs.retain(|_, input| input.0 != host);
    }
}
