//! The networks of a testbed. Every link has a rate and a drop-tail queue in each direction.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tagflow_api::HostId;
use tagflow_fabric::model::Racks;

use super::namespace::Namespace;
use super::{Wire, machine};

pub const STANDARD_MTU: u32 = 9_000;
pub const STANDARD_QUEUE_MS: f64 = 1.3;

/// TCP's least timeout, as data centres set it. The kernel's own is 200 ms.
const LEAST_TIMEOUT: &str = "5ms";
/// A tuned host has this many queues, and picks a packet's by its source port.
const HOST_QUEUES: u32 = 128;
/// A card's interrupts go ahead of every program.
const POLLER_PRIORITY: i32 = 50;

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
        self.limit_to(1.0, namespace, device)
    }

    /// The queue holds the same bytes at any share of the rate.
    fn limit_to(self, share: f64, namespace: &Namespace, device: &str) -> Result<()> {
        let bytes_of = |ms: f64| (self.bytes_per_s() * ms / 1e3) as u64;
        // With a smaller bucket, the kernel's timers cannot keep a fast link full.
        let burst = bytes_of(0.5).max(128 << 10);
        let limit = burst + bytes_of(self.queue_ms).max(256 << 10);
        let rate = (self.gbps * share * 1e9) as u64;
        let bucket = format!("handle 1: tbf rate {rate}bit burst {burst} limit {limit}");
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
    pub racks: Option<Racks>,
    hosts: Vec<Namespace>,
    switches: Vec<Namespace>,
}

impl Network {
    /// With more, the hosts would overflow the table of neighbours that all namespaces share.
    pub const MAX_HOSTS: HostId = 32;

    /// Hosts on one switch.
    pub fn switched(hosts: HostId, links: Links) -> Result<Self> {
        Self::in_racks(hosts, links, None)
    }

    /// Hosts on a switch for each rack, and those on one more.
    pub fn in_racks(hosts: HostId, links: Links, racks: Option<Racks>) -> Result<Self> {
        let mut network = Self {
            links,
            racks,
            hosts: Vec::new(),
            switches: vec![Namespace::new()?],
        };
        let switches = &network.switches[0];
        let add = |name: &str| {
            switches.run(&format!(
                "ip link add name {name} mtu {} up type bridge",
                links.mtu
            ))
        };
        add("core")?;
        if let Some(racks) = racks {
            let gbps = links.gbps * f64::from(racks.hosts_per_rack) / racks.oversubscription;
            for rack in 0..hosts.div_ceil(racks.hosts_per_rack) {
                let (up, down) = (format!("up{rack}"), format!("down{rack}"));
                add(&format!("rack{rack}"))?;
                Links { gbps, ..links }.cable([(switches, &up), (switches, &down)])?;
                switches.run(&format!("ip link set dev {up} master rack{rack}"))?;
                switches.run(&format!("ip link set dev {down} master core"))?;
            }
        }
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
            racks: None,
            hosts,
            switches: routers,
        })
    }

    pub fn address(host: HostId) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(10, 80, 0, 1).to_bits() + host)
    }

    pub fn host(&self, host: HostId) -> &Namespace {
        &self.hosts[host as usize]
    }

    /// Changes the rate from the switch to `host`.
    pub fn set_downlink(&self, host: HostId, gbps: f64) -> Result<()> {
        Links { gbps, ..self.links }.limit(&self.switches[0], &format!("port{host}"))
    }

    pub fn rack_name(&self, host: HostId) -> Option<String> {
        Some(format!("rack{}", host / self.racks?.hosts_per_rack))
    }

    /// Leaves a host's link this share of its rate, both ways.
    pub fn set_link_share(&self, host: HostId, share: f64) -> Result<()> {
        self.links.limit_to(share, self.host(host), "eth0")?;
        (self.links).limit_to(share, &self.switches[0], &format!("port{host}"))
    }

    /// While it is cut, the switch drops all that a host sends or is sent, and tells no one.
    pub fn set_cut(&self, host: HostId, cut: bool) -> Result<()> {
        let state = if cut { "disabled" } else { "forwarding" };
        let line = format!("bridge link set dev port{host} state {state}");
        self.switches[0].run(&line).map(drop)
    }

    /// Sets hosts up as a data centre would for TCP: timeouts are short, and connections take turns
    /// in a host's own queue, which drops nothing. That is `fq`'s work, but many kernels lack it.
    pub fn tune(&self) -> Result<()> {
        let turn = (2 * self.links.mtu).max(16 << 10);
        let filter = "filter add dev eth0 parent 2: prio 1 protocol ip";
        // The source port leads the word after the IP header. Sockets that connect get even ones.
        let port_bits = (HOST_QUEUES - 1) << 17;
        let mut script = format!(
            "qdisc add dev eth0 parent 1:1 handle 2: htb default 1\n\
             {filter} handle a: u32 divisor {HOST_QUEUES}\n\
             {filter} u32 link a: hashkey at 20 mask {port_bits:#x} match u32 0 0\n"
        );
        for (bucket, class) in (0..HOST_QUEUES).zip(1..) {
            script += &format!(
                "class add dev eth0 classid 2:{class:x} htb quantum {turn} rate 400gbit burst 256m cburst 256m\n\
                 {filter} u32 ht a:{bucket:x}: match u32 0 0 classid 2:{class:x}\n"
            );
        }
        let file = tempfile::NamedTempFile::with_prefix_in("tagflow-testbed-", "/tmp")?;
        std::fs::write(&file, script)?;
        self.hosts.iter().try_for_each(|host| {
            host.run(&format!("tc -batch {}", file.path().display()))?;
            let tuning = format!("congctl cubic rto_min {LEAST_TIMEOUT}");
            (host.run(&format!(
                "ip route replace {HOSTS_SUBNET} dev eth0 {tuning}"
            )))
            .map(drop)
        })
    }

    /// Has the switch cut batches into packets, and each host join those that arrive, as a card
    /// does. Set up in any simpler way, this cripples TCP: see `measuring-against-tcp.md` in the
    /// journal.
    pub fn send_one_by_one(&self) -> Result<()> {
        let no_batches = "tso off tx-udp-segmentation off tx-gso-list off";
        let earlier = machine::device_pollers()?;
        for (number, host) in self.hosts.iter().enumerate() {
            let joined = host.run("ethtool -K eth0 gro on");
            joined.context("sending packets one by one needs `ethtool`")?;
            self.switches[0].run(&format!("ethtool -K port{number} {no_batches}"))?;
            // Only a new mount of sysfs shows the namespace's own devices.
            let script = "mount -t sysfs sysfs /sys && echo 1 > /sys/class/net/eth0/threaded";
            let mut command = host.command("unshare");
            let done = command.args(["--mount", "sh", "-c", script]).status()?;
            ensure!(done.success(), "cannot give a device a thread of its own");
        }
        for poller in machine::device_pollers()?.difference(&earlier) {
            machine::set_priority(*poller, POLLER_PRIORITY)?;
        }
        Ok(())
    }

    /// Packets that have found a queue full. One may be a batch of datagrams or segments.
    pub fn drops(&self) -> Result<u64> {
        #[derive(Deserialize)]
        struct Queue {
            kind: String,
            drops: u64,
        }
        let of_namespace = |namespace: &Namespace| {
            let queues: Vec<Queue> = serde_json::from_slice(&namespace.run("tc -s -j qdisc")?)?;
            // A limit's count includes those of the queues within it.
            let limits = queues.iter().filter(|queue| queue.kind == "tbf");
            Ok(limits.map(|queue| queue.drops).sum::<u64>())
        };
        let all = self.hosts.iter().chain(&self.switches);
        all.map(of_namespace).sum()
    }

    /// Adds a host, whose link `connect` makes.
    fn plug<T>(&mut self, connect: impl FnOnce([(&Namespace, &str); 2]) -> Result<T>) -> Result<T> {
        let (host, number) = (Namespace::new()?, self.hosts.len() as HostId);
        let (switch, port) = (&self.switches[0], format!("port{number}"));
        let made = connect([(&host, "eth0"), (switch, &port)])?;
        let own = self.rack_name(number).unwrap_or("core".into());
        switch.run(&format!("ip link set dev {port} master {own}"))?;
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
