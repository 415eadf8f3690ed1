//! The relay on real sockets. Its rates are only bounded from above here, since a slow machine
//! delays datagrams; `examples/rates.rs` measures them.

use std::net::UdpSocket;
use std::ops::Range;
use std::time::{Duration, Instant};

use tagflow_fabric::address::{Claim, attachment};
use tagflow_fabric::model::{Cut, Faults, Racks, Topology};
use tagflow_fabric::relay::{Config, Counters, Relay};

const HOSTS: u32 = 8;

struct Network {
    relays: Vec<Relay>,
    sockets: Vec<UdpSocket>,
    _claim: Claim,
}

impl Network {
    fn new(topology: Topology, parts: impl IntoIterator<Item = Range<u32>>) -> Self {
        let claim = Claim::loopback().unwrap();
        let hosts: Vec<_> = (0..HOSTS).map(|h| attachment(claim.address, h)).collect();
        let relays = parts.into_iter().map(|local| Config {
            spares: 0,
            topology,
            hosts: hosts.clone(),
            local,
            threads: 3,
            seed: 1,
        });
        let sockets = hosts.iter().map(|attachment| {
            let socket = UdpSocket::bind(attachment.host).unwrap();
            socket.connect(attachment.port).unwrap();
            let patience = Some(Duration::from_secs(20));
            socket.set_read_timeout(patience).unwrap();
            socket
        });
        Self {
            relays: relays.map(|config| Relay::start(config).unwrap()).collect(),
            sockets: sockets.collect(),
            _claim: claim,
        }
    }

    fn single(topology: Topology) -> Self {
        Self::new(topology, Some(0..HOSTS))
    }

    fn send(&self, from: u32, to: u32, mark: u8, length: usize) -> Vec<u8> {
        let mut datagram = [from, to].map(|it| (it as u16).to_le_bytes()).concat();
        datagram.resize(length, mark);
        self.sockets[from as usize].send(&datagram).unwrap();
        datagram
    }

    fn receive(&self, host: u32) -> Vec<u8> {
        let mut datagram = vec![0; 9000];
        let length = self.sockets[host as usize].recv(&mut datagram).unwrap();
        datagram[..length].to_vec()
    }

    fn counters_once(&self, ready: impl Fn(&Counters) -> bool) -> Counters {
        let start = Instant::now();
        loop {
            let counters = self.relays[0].status().counters;
            if ready(&counters) {
                return counters;
            }
            assert!(start.elapsed().as_secs() < 20, "stuck at {counters:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

fn racks_of_two(bits_per_second: f64) -> Topology {
    Topology {
        racks: Some(Racks {
            hosts_per_rack: 2,
            oversubscription: 4.0,
        }),
        ..Topology::flat(bits_per_second)
    }
}

#[test]
fn every_pair_gets_its_datagrams_whole_and_in_order_across_relays() {
    for topology in [Topology::flat(10e9), racks_of_two(10e9)] {
        let network = Network::new(topology, [0..2, 2..HOSTS]);
        for (from, to) in (0..HOSTS).flat_map(|from| (0..HOSTS).map(move |to| (from, to))) {
            let lengths = [900, 900, 40, 40, 900, 8972, 8972, 5].into_iter().zip(0..);
            let send = |(length, mark)| network.send(from, to, mark, length);
            for sent in lengths.map(send).collect::<Vec<_>>() {
                assert_eq!(network.receive(to), sent);
            }
        }
    }
}

#[test]
fn no_link_runs_above_its_rate() {
    let fan_out = [(0, 2), (0, 3), (0, 4), (0, 5)];
    let fan_in = [(2, 0), (3, 0), (4, 0), (5, 0)];
    let rack_to_rack = [(0, 2), (0, 3), (1, 2), (1, 3)];
    for (topology, pairs) in [
        (Topology::flat(8e6), fan_out),
        (Topology::flat(8e6), fan_in),
        (racks_of_two(16e6), rack_to_rack),
    ] {
        let network = Network::single(topology);
        let start = Instant::now();
        for (from, to) in pairs.repeat(20) {
            network.send(from, to, 0, 1000);
        }
        for (_, to) in pairs.repeat(20) {
            network.receive(to);
        }
        assert!(start.elapsed() >= Duration::from_millis(80));
    }
}

#[test]
fn a_full_queue_drops_and_counts() {
    let network = Network::single(Topology {
        queue_bytes: Some(3000),
        ..Topology::flat(1e3)
    });
    for mark in 0..10 {
        network.send(0, 1, mark, 1000);
    }
    let uplinks = (network.counters_once(|c| c.uplinks.datagrams + c.uplinks.drops == 10)).uplinks;
    assert_eq!((uplinks.datagrams, uplinks.drops), (3, 7));
}

#[test]
fn faults_switch_on_and_off_while_it_runs() {
    let network = Network::single(Topology::flat(1e9));
    let set = |faults| network.relays[0].set_faults(faults).unwrap();
    set(Faults {
        cuts: vec![Cut {
            from: vec![0],
            to: vec![1],
        }],
        duplicate: 1.0,
        delay_nanos: 30_000_000,
        ..Faults::default()
    });
    network.send(0, 1, 1, 100);
    let start = Instant::now();
    let back = network.send(1, 0, 2, 100);
    assert_eq!([network.receive(0), network.receive(0)], [&back[..]; 2]);
    assert!(start.elapsed() >= Duration::from_millis(30));
    network.counters_once(|counters| counters.cut == 1);
    set(Faults::default());
    assert_eq!(network.send(0, 1, 3, 100), network.receive(1));
}

#[test]
fn malformed_and_misaddressed_datagrams_are_counted_and_dropped() {
    let network = Network::single(Topology::flat(1e9));
    for stray in [&[0, 0, 1][..], &[0, 0, 99, 0], &[2, 0, 1, 0], &[2, 0, 0, 0]] {
        network.sockets[0].send(stray).unwrap();
    }
    assert_eq!(network.send(0, 1, 7, 100), network.receive(1));
    assert_eq!(
        network.counters_once(|c| c.strays == 4).uplinks.datagrams,
        1
    );
}
