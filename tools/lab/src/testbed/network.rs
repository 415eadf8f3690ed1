//! The networks of a testbed. Every link has a rate and a drop-tail queue in each direction.

use std::net::Ipv4Addr;

use anyhow::Result;
use serde::Deserialize;
use tagflow_api::HostId;

use super::Wire;
use super::namespace::Namespace;

pub const STANDARD_QUEUE_MS: f64 = 1.3;

const HOSTS_SUBNET: &str = "10.80.0.0/16";
const GATEWAY: &str = "10.78.0.1";

/// Source and destination addresses and ports, and the protocol. The kernel's ready-made policy
/// would reuse the sending socket's own hash, which no switch can see.
const HASH_FIELDS: u32 = 0x37;
const HASH_CHOSEN_FIELDS: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Links {
    pub gbps: f64,
    pub mtu: u32,
    /// A queue holds this long of its link, or 256 KiB if that is more.
    pub queue_ms: f64,
}

impl Links {
    pub fn bytes_per_s(self) -> f64 {
        self.gbps * 1e9 / 8.0
    }

    fn limit(self, namespace: &Namespace, device: &str) -> Result<()> {
        let bytes_of = |ms: f64| (self.bytes_per_s() * ms / 1e3) as u64;
        // With a smaller bucket, the kernel's timers cannot keep a fast link full.
        let burst = bytes_of(0.5).max(128 << 10);
        let limit = burst + bytes_of(self.queue_ms).max(256 << 10);
        let rate = (self.gbps * 1e9) as u64;
        let bucket = format!("tbf rate {rate}bit burst {burst} limit {limit}");
        (namespace.run(&format!("tc qdisc replace dev {device} root {bucket}"))).map(drop)
    }

    /// Joins two namespaces with a pair of devices.
    fn cable(self, ends: [(&Namespace, &str); 2]) -> Result<()> {
        let [(near, device), (far, peer)] = ends;
        let far = far.path();
        near.run(&format!(
            "ip link add name {device} type veth peer name {peer} netns {far}"
        ))?;
        self.raise(ends)
    }

    fn raise(self, ends: [(&Namespace, &str); 2]) -> Result<()> {
        ends.into_iter().try_for_each(|(namespace, device)| {
            namespace.run(&format!("ip link set dev {device} mtu {} up", self.mtu))?;
            self.limit(namespace, device)
        })
    }
}

pub struct Network {
    pub links: Links,
    hosts: Vec<Namespace>,
    switches: Vec<Namespace>,
}

impl Network {
    /// With more, the hosts would overflow the table of neighbours that all namespaces share.
    pub const MAX_HOSTS: HostId = 32;

    /// Hosts on one switch.
    pub fn switched(hosts: HostId, links: Links) -> Result<Self> {
        let mut network = Self::bridge(links)?;
        for _ in 0..hosts {
            network.plug(|ends| links.cable(ends))?;
        }
        Ok(network)
    }

    /// Two hosts on one switch, and host 1's cable is a [`Wire`]. What it holds back therefore
    /// reaches host 1 without passing another queue.
    pub fn wired(links: Links) -> Result<(Self, Wire)> {
        let mut network = Self::switched(1, links)?;
        let wire = network.plug(|ends| {
            let wire = Wire::lay(ends)?;
            links.raise(ends)?;
            Ok(wire)
        })?;
        Ok((network, wire))
    }

    /// Two hosts, each on its own router. The routers choose between two paths of half the rate by
    /// a hash of each packet's addresses and ports.
    pub fn two_paths(links: Links) -> Result<Self> {
        let pair = || anyhow::Ok(vec![Namespace::new()?, Namespace::new()?]);
        let (hosts, routers) = (pair()?, pair()?);
        let gbps = links.gbps / 2.0;
        for path in ["path0", "path1"] {
            Links { gbps, ..links }.cable([(&routers[0], path), (&routers[1], path)])?;
        }
        for (side, (host, router)) in (0..).zip(hosts.iter().zip(&routers)) {
            links.cable([(host, "eth0"), (router, "port")])?;
            configure(host, side, &format!("via {GATEWAY} onlink"))?;
            router.set_ipv4("ip_forward", 1)?;
            router.set_ipv4("fib_multipath_hash_fields", HASH_FIELDS)?;
            router.set_ipv4("fib_multipath_hash_policy", HASH_CHOSEN_FIELDS)?;
            router.run(&format!("ip address add {GATEWAY}/32 dev port"))?;
            router.run(&format!("ip route add {} dev port", Self::address(side)))?;
            let (near, far) = (1 + side, 2 - side);
            let mut route = format!("ip route add {}", Self::address(1 - side));
            for path in 0..2 {
                router.run(&format!(
                    "ip address add 10.79.{path}.{near}/24 dev path{path}"
                ))?;
                route += &format!(" nexthop via 10.79.{path}.{far}");
            }
            router.run(&route)?;
        }
        Ok(Self {
            links,
            hosts,
            switches: routers,
        })
    }

    pub fn address(host: HostId) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(10, 80, 0, 1).to_bits() + u32::from(host))
    }

    pub fn host(&self, host: HostId) -> &Namespace {
        &self.hosts[usize::from(host)]
    }

    /// Changes the rate from the switch to `host`.
    pub fn set_downlink(&self, host: HostId, gbps: f64) -> Result<()> {
        Links { gbps, ..self.links }.limit(&self.switches[0], &format!("port{host}"))
    }

    /// Packets that have found a queue full. One may be a batch of datagrams or segments.
    pub fn drops(&self) -> Result<u64> {
        #[derive(Deserialize)]
        struct Queue {
            drops: u64,
        }
        let of_namespace = |namespace: &Namespace| {
            let queues: Vec<Queue> = serde_json::from_slice(&namespace.run("tc -s -j qdisc")?)?;
            Ok(queues.iter().map(|queue| queue.drops).sum::<u64>())
        };
        let all = self.hosts.iter().chain(&self.switches);
        all.map(of_namespace).sum()
    }

    fn bridge(links: Links) -> Result<Self> {
        let switch = Namespace::new()?;
        switch.run(&format!(
            "ip link add name switch mtu {} up type bridge",
            links.mtu
        ))?;
        Ok(Self {
            links,
            hosts: Vec::new(),
            switches: vec![switch],
        })
    }

    /// Adds a host, whose link `connect` makes.
    fn plug<T>(&mut self, connect: impl FnOnce([(&Namespace, &str); 2]) -> Result<T>) -> Result<T> {
        let (host, number) = (Namespace::new()?, self.hosts.len() as HostId);
        let (switch, port) = (&self.switches[0], format!("port{number}"));
        let made = connect([(&host, "eth0"), (switch, &port)])?;
        switch.run(&format!("ip link set dev {port} master switch"))?;
        configure(&host, number, "")?;
        self.hosts.push(host);
        Ok(made)
    }
}

/// The route names cubic, since a machine's own default may be another.
fn configure(host: &Namespace, number: HostId, via: &str) -> Result<()> {
    host.run("ip link set dev lo up")?;
    host.run(&format!(
        "ip address add {}/32 dev eth0",
        Network::address(number)
    ))?;
    host.run(&format!(
        "ip route add {HOSTS_SUBNET} dev eth0 {via} congctl cubic"
    ))?;
    Ok(())
}
