//! Transports wired together in memory, over links that lose, repeat and reorder.

mod brief;
mod budget;
mod bundles;
mod bursts;
mod due;
mod golden;
mod inlets;
mod many;
#[allow(dead_code, reason = "the control tests use the rest")]
#[path = "../../../tests/control/network.rs"]
mod network;
mod order;
mod paths;
mod port;
mod slight;
mod starving;
mod strangers;
mod stutter;

use std::collections::{BTreeMap, BTreeSet};

use self::network::{Endpoint, Network, Packet};
use super::*;
use crate::io::SourceRef;
use crate::{FlowId, FlowMeta, MICROSECOND, MILLISECOND, SECOND};

/// 100 Mbps, at which a quantum is two datagrams.
const RATE: u64 = 12_500_000;

struct Net {
    now: Nanos,
    config: Config,
    rng: fastrand::Rng,
    hosts: Vec<Transport>,
    network: Network<(HostId, Packet)>,
    dead: Vec<HostId>,
    /// Hosts that do not run, and what waits in their sockets.
    stopped: BTreeMap<HostId, Vec<(HostId, Packet)>>,
    /// Hosts, and the peers that they have found silent.
    awaited: BTreeSet<(HostId, HostId)>,
    /// Each new flow is a batch of its own.
    batch_per_flow: bool,
    /// The stores take digests.
    has_digests: bool,
    /// The source of new flows.
    token: u64,
    /// Of new coflows.
    basis: Basis,
    tenant: u32,
    flows: Vec<Outgoing>,
    stored: BTreeMap<FlowKey, Vec<(u64, u32)>>,
    /// Of each flow's pieces.
    disk_ranks: BTreeMap<FlowKey, Vec<u64>>,
    /// What the store finds that it has when the next piece comes.
    salvaged: Vec<std::ops::Range<u64>>,
    saved_at: BTreeMap<FlowKey, Nanos>,
    /// The control bytes that each host has sent, and that it was sent.
    control: BTreeMap<HostId, [usize; 2]>,
}

fn save(host: &mut Transport, now: Nanos, piece: Piece, has_digest: bool) {
    let digest = has_digest.then_some(crate::Digest([1; 16]));
    host.handle_whole(piece.key, Checksums { crc32c: 0, digest });
    host.handle_saved(now, piece);
}

impl Net {
    fn new(policy: Policy, hosts: HostId, seed: u64) -> Self {
        Self::with(Config::new(policy, RATE, 8972), hosts, seed)
    }

    fn with(config: Config, hosts: HostId, seed: u64) -> Self {
        let mut network = Network::new(50 * MICROSECOND, seed);
        network.link = Some(config.clone());
        Self {
            now: 0,
            rng: fastrand::Rng::with_seed(seed),
            hosts: (0..hosts)
                .map(|host| Transport::new(host, config.clone(), seed << 16 | u64::from(host)))
                .collect(),
            config,
            network,
            dead: Vec::new(),
            stopped: BTreeMap::new(),
            awaited: BTreeSet::new(),
            batch_per_flow: false,
            has_digests: false,
            token: 0,
            basis: Basis::default(),
            tenant: 0,
            flows: Vec::new(),
            salvaged: Vec::new(),
            stored: BTreeMap::new(),
            disk_ranks: BTreeMap::new(),
            saved_at: BTreeMap::new(),
            control: BTreeMap::new(),
        }
    }

    /// Starts a mesh with `length` bytes in each flow.
    fn start(&mut self, senders: &[HostId], receivers: &[HostId], length: u64) -> Profile {
        let ticket = Ticket {
            micros: self.now / MICROSECOND + self.flows.len() as u64,
            host: 0,
            salt: self.rng.u32(..),
        };
        let (sends, receives) = (
            length * receivers.len() as u64,
            length * senders.len() as u64,
        );
        let size = Size {
            total: sends * senders.len() as u64,
            most_sent: sends,
            most_received: receives,
        };
        let profile = Profile {
            ticket,
            basis: self.basis,
            tenant: self.tenant,
            size: Some(size),
            senders: senders.len() as u32,
            receivers: receivers.len() as u32,
            mesh: true,
        };
        for &host in BTreeSet::from_iter(senders.iter().chain(receivers)) {
            let load = |side: &[HostId], peers: &[HostId], bytes| Load {
                flows: peers.len() as u32 * u32::from(side.contains(&host)),
                bytes: Some(bytes * u64::from(side.contains(&host))),
            };
            let loads = [
                load(senders, receivers, sends),
                load(receivers, senders, receives),
            ];
            let transport = &mut self.hosts[host as usize];
            transport.open(self.now, profile);
            transport.extend(
                self.now,
                ticket,
                &Stake {
                    loads,
                    ..Stake::default()
                },
            );
        }
        for &from in senders {
            for &to in receivers {
                let index = self.flows.len() as u32;
                let key = FlowKey {
                    ticket,
                    flow: FlowId {
                        batch: index * u32::from(self.batch_per_flow),
                        index,
                    },
                };
                let source = SourceRef {
                    token: self.token,
                    part: index,
                };
                let flow = Outgoing {
                    key,
                    to,
                    meta: FlowMeta {
                        length,
                        stamp: crate::Stamp::Quiet(7),
                    },
                    source,
                    receiver_load: None,
                };
                self.flows.push(flow);
                self.hosts[from as usize].send(self.now, flow);
            }
        }
        profile
    }

    fn run_until(&mut self, end: Nanos) {
        loop {
            let live: Vec<_> = (0..self.hosts.len() as HostId)
                .filter(|host| !self.dead.contains(host) && !self.stopped.contains_key(host))
                .collect();
            live.iter().for_each(|&host| self.poll(host));
            let wakes = live
                .iter()
                .filter_map(|&host| self.hosts[host as usize].next_wake());
            let next = wakes.chain(self.network.next_at()).min();
            self.now = next.unwrap_or(end).clamp(self.now, end);
            if self.now == end {
                return;
            }
            while let Some((to, (from, packet))) = self.network.poll(self.now) {
                self.deliver(from, to, packet);
            }
        }
    }

    fn poll(&mut self, from: HostId) {
        let host = from as usize;
        self.hosts[host].handle_timeout(self.now);
        // In place of the control plane, which hears at once from any peer that lives.
        let silent = self.hosts[host].take_silent();
        self.awaited
            .extend(silent.into_iter().map(|peer| (from, peer)));
        let is_heard = |&(by, peer): &(_, _)| by == from && !self.dead.contains(&peer);
        for (_, peer) in self.awaited.extract_if(.., is_heard) {
            self.hosts[host].try_again(self.now, peer);
        }
        while let Some((to, packet)) = self.hosts[host].poll_packet(self.now) {
            let control = match &packet {
                Packet::Datagram(bytes) => bytes.len() + ENVELOPE_BYTES,
                Packet::Data(burst) => burst.header.news_bytes() + DataHeader::CONTROL_BYTES,
            };
            self.control.entry(from).or_default()[0] += control;
            self.control.entry(to).or_default()[1] += control;
            self.network.send(self.now, from, to, packet);
        }
        while let Some(event) = self.hosts[host].poll_event() {
            match event {
                Event::Saved { key, .. } => assert!(self.saved_at.insert(key, self.now).is_none()),
                Event::AppendEmpty(piece) => {
                    save(&mut self.hosts[host], self.now, piece, self.has_digests)
                }
                Event::Delivered { key, .. } => assert!(self.saved_at.contains_key(&key)),
                Event::Changed { .. } | Event::Abandoned { .. } | Event::Claimed { .. } => {
                    panic!("no source changed")
                }
                Event::WantsRoom(_) => {}
            }
        }
    }

    fn deliver(&mut self, from: HostId, to: HostId, packet: Packet) {
        if let Some(socket) = self.stopped.get_mut(&to) {
            return socket.push((from, packet));
        }
        let host = &mut self.hosts[to as usize];
        match packet {
            _ if self.dead.contains(&to) => {}
            Packet::Datagram(bytes) => assert!(host.handle_datagram(self.now, from, &bytes)),
            Packet::Data(Burst {
                header,
                length,
                cargo,
                offset,
                ..
            }) => {
                assert_eq!(
                    DataHeader::decode(&header.encode()),
                    Some((header, &[][..]))
                );
                let fresh = host.handle_data(self.now, from, header, length);
                for (skip, piece) in fresh.iter().flat_map(Fresh::pieces) {
                    let start = offset + u64::from(skip);
                    let (source, bytes) = cargo
                        .parts(start..start + u64::from(piece.length))
                        .next()
                        .unwrap();
                    assert_eq!(piece.range(), bytes);
                    assert_eq!(piece.key, self.flows[source.part as usize].key);
                    (self.disk_ranks.entry(piece.key).or_default()).push(piece.rank);
                    self.stored
                        .entry(piece.key)
                        .or_default()
                        .push((piece.offset, piece.length));
                    save(host, self.now, piece, self.has_digests);
                    if !self.salvaged.is_empty() {
                        host.handle_salvaged(self.now, piece, &std::mem::take(&mut self.salvaged));
                    }
                }
            }
        }
    }

    fn finish_ms(&self, profile: Profile) -> u64 {
        let flows = self
            .flows
            .iter()
            .filter(|flow| flow.key.ticket == profile.ticket);
        flows.map(|flow| self.saved_at[&flow.key]).max().unwrap() / MILLISECOND
    }

    fn assert_each_byte_stored_once(&mut self) {
        for flow in &self.flows {
            let pieces = self.stored.entry(flow.key).or_default();
            pieces.sort_unstable();
            let end = pieces.iter().fold(0, |end, &(offset, length)| {
                assert_eq!(offset, end);
                end + u64::from(length)
            });
            assert_eq!(end, flow.meta.length);
            assert!(self.saved_at.contains_key(&flow.key));
        }
    }
}

#[test]
fn every_byte_is_stored_once_despite_loss_and_late_copies() {
    for (seed, policy) in (0..30).zip(Policy::ALL.into_iter().cycle()) {
        let mut net = Net::new(policy, 6, seed);
        (net.network.loss, net.network.copies) = (0.1, 0.1);
        for length in [0, 1, 8922, 300_000, 40_000] {
            net.start(&[0, 1, 2, 3], &[2, 3, 4, 5], length);
            net.run_until(net.now + 20 * MILLISECOND);
        }
        net.run_until(8 * SECOND);
        net.assert_each_byte_stored_once();
    }
}

#[test]
fn only_a_light_coflows_bursts_are_short_and_only_under_tiers() {
    for policy in Policy::ALL {
        let are_short = [1_000, RATE].map(|length| {
            let mut net = Net::new(policy, 1, 1);
            net.start(&[0], &[0], length);
            while let Some((_, bytes)) = net.hosts[0].poll_datagram(0) {
                net.hosts[0].handle_datagram(0, 0, &bytes);
            }
            net.hosts[0].poll_burst(0).unwrap().is_short
        });
        assert_eq!(are_short, [policy == Policy::FifoTiers, false]);
    }
}

#[test]
fn a_light_coflow_passes_a_heavy_one_only_under_tiers() {
    let finish_ms = Policy::ALL.map(|policy| {
        let mut net = Net::new(policy, 6, 1);
        net.start(&[0, 1, 2, 3], &[5], RATE);
        net.run_until(100 * MILLISECOND);
        let light = net.start(&[4], &[5], RATE / 5);
        net.run_until(5 * SECOND);
        (net.finish_ms(light) - 100 + 50) / 100 * 100
    });
    // A fifth of the link as one flow of five, half as one coflow of two, then all of it.
    assert_eq!(finish_ms, [1000, 400, 200]);
}

#[test]
fn under_limited_multiplexing_only_so_many_heavy_coflows_share_a_link() {
    let mut net = Net::new(Policy::FifoLm, 2, 1);
    let coflows = Vec::from_iter((0..80).map(|_| net.start(&[0], &[1], RATE)));
    net.run_until(5 * SECOND);
    let saved = |coflow: &Profile| net.hosts[1].saved(coflow.ticket).1;
    let saved = Vec::from_iter(coflows.iter().map(saved));
    let sharing = saved.iter().filter(|&&bytes| bytes > RATE / 32).count();
    assert_eq!(sharing, 63, "{saved:?}");
}

#[test]
fn an_offer_that_its_receiver_forgot_is_made_again() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let profile = net.start(&[0], &[1], 1000);
    net.hosts[1].allow(profile.ticket, 0);
    net.run_until(SECOND);
    net.hosts[1] = Transport::new(1, net.config.clone(), 99);
    net.hosts[1].open(net.now, profile);
    net.run_until(25 * SECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn so_is_one_that_came_between_its_flows_being_abandoned_and_forgotten() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let ticket = net.start(&[0], &[1], 1000).ticket;
    let flow = net.flows[0];
    net.hosts[1].allow(ticket, 0);
    net.run_until(SECOND);
    net.hosts[1].abandon(flow.key);
    let event = net.hosts[1].poll_event();
    assert!(matches!(event, Some(Event::Abandoned { .. })));
    net.hosts[0].cancel(net.now, flow.key);
    net.hosts[0].send(net.now, flow);
    net.run_until(net.now + 10 * MILLISECOND);
    net.hosts[1].forget(flow.key);
    net.hosts[1].allow(ticket, 1000);
    net.run_until(net.now + 500 * MILLISECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn a_coflows_batches_finish_one_after_another() {
    let mut net = Net::new(Policy::FifoTiers, 4, 1);
    net.batch_per_flow = true;
    net.start(&[0, 1, 2], &[3], RATE / 10);
    net.run_until(SECOND);
    // Each takes a tenth of a second alone, and they would all end together if they shared.
    let tenths = |at: &Nanos| (at + 50 * MILLISECOND) / (100 * MILLISECOND);
    let saved: Vec<_> = net.saved_at.values().map(tenths).collect();
    assert_eq!(saved, [1, 2, 3]);
}

#[test]
fn a_starved_coflow_gets_turns_whichever_link_it_waits_for() {
    for (senders, receivers) in [([0], [2]), ([3], [1])] {
        let mut net = Net::new(Policy::FifoTiers, 4, 1);
        net.start(&[0], &[1], 10 * RATE);
        let starved = net.start(&senders, &receivers, 100 * RATE);
        let mut before = 0;
        for _ in 0..10 {
            net.run_until(net.now + PATIENCE + 50 * MILLISECOND);
            let saved = net.hosts[receivers[0] as usize].saved(starved.ticket).1;
            assert!(saved > before && saved < RATE / 10, "{before} then {saved}");
            before = saved;
        }
    }
}

#[test]
fn dead_senders_hold_no_credit_and_resume_on_return() {
    let mut net = Net::new(Policy::FifoTiers, 12, 1);
    let senders: Vec<_> = (0..10).collect();
    net.start(&senders, &[11], RATE / 10);
    let other = net.start(&[10], &[11], 2 * RATE);
    net.run_until(200 * MILLISECOND);
    net.dead = senders;
    net.run_until(3 * SECOND);
    assert!(net.finish_ms(other) < 200 + 2000 + 100);
    net.dead.clear();
    net.run_until(5 * SECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn a_restarted_receiver_asks_only_for_what_it_lacks() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let profile = net.start(&[0], &[1], RATE);
    net.run_until(500 * MILLISECOND);
    let (flow, durable) = (net.flows[0], net.hosts[1].saved(profile.ticket).1);
    net.hosts[1] = Transport::new(1, net.config.clone(), 99);
    net.hosts[1].open(net.now, profile);
    net.hosts[1].restore(StoredFlow {
        sums: None,
        key: flow.key,
        meta: flow.meta,
        durable,
    });
    net.hosts[0].send(net.now, flow);
    net.run_until(1100 * MILLISECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn what_the_store_has_salvaged_is_not_fetched_unless_it_had_credit() {
    for lost in [RATE / 2..RATE / 2 + RATE / 10, 0..1] {
        let mut net = Net::new(Policy::FifoTiers, 2, 1);
        let profile = net.start(&[0], &[1], RATE);
        net.salvaged = vec![0..lost.start, lost.end..RATE];
        net.run_until(SECOND);
        assert!(net.finish_ms(profile) < 130);
        assert_eq!(net.hosts[1].saved(profile.ticket).1, RATE);
        let stored = net.stored[&net.flows[0].key].iter();
        let ranges = stored.map(|&(offset, length)| offset..offset + u64::from(length));
        let of_lost = ranges.map(|new| {
            new.end
                .min(lost.end)
                .saturating_sub(new.start.max(lost.start))
        });
        assert_eq!(of_lost.sum::<u64>(), lost.end - lost.start);
    }
}

#[test]
fn a_round_trip_longer_than_the_timeouts_is_learned() {
    let mut net = Net::new(Policy::FifoTiers, 9, 1);
    net.network.delay = 50 * MILLISECOND;
    net.start(&[1, 2, 3, 4, 5, 6, 7, 8], &[0], 1_000_000);
    // At one window a round trip, the bytes take 6 s.
    net.run_until(9 * SECOND);
    assert_eq!(net.saved_at.len(), 8);
    assert!(net.hosts[0].counters().grants_lapsed <= 16);
}

#[test]
fn a_backlog_that_is_read_out_of_order_stays_within_the_window() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 50_000_000);
    net.run_until(100 * MILLISECOND);
    net.hosts[1].set_backlog(true);
    net.hosts[1].set_read_up_to(net.now);
    let (mut unread, window) = (Vec::new(), net.config.margins().window);
    for _ in 0..20 {
        net.stopped.insert(1, unread);
        net.run_until(net.now + 20 * MILLISECOND);
        unread = net.stopped.remove(&1).unwrap();
        // It reads only the newest datagram.
        let (from, newest) = unread.pop().unwrap();
        net.deliver(from, 1, newest);
        for _ in 0..8 {
            net.now += net.config.time_of(net.config.quantum());
            net.poll(1);
        }
        let [sender, receiver] = [0, 1].map(|host| net.hosts[host].counters());
        let waiting = sender.bytes_sent - receiver.bytes_received;
        assert!(waiting <= window, "{waiting} bytes wait");
    }
}

#[test]
fn incast_never_overflows_the_standard_queue() {
    let mut net = Net::new(Policy::FifoTiers, 101, 1);
    net.start(&(0..100).collect::<Vec<_>>(), &[100], 50_000);
    net.run_until(450 * MILLISECOND);
    net.assert_each_byte_stored_once();
    assert!(net.config.bytes_in(net.network.slowest) < 256 << 10);
}

#[test]
fn hosts_agree_on_a_rank_that_improves_as_the_bottleneck_drains() {
    let mut net = Net::new(Policy::FifoTiers, 8, 1);
    net.start(&[0, 1, 2, 3], &[4, 5, 6, 7], RATE);
    let first = net.hosts[0].uplink(1)[0].rank;
    net.run_until(3300 * MILLISECOND);
    let ranks: Vec<_> = net
        .hosts
        .iter()
        .map(|host| [host.uplink(1), host.downlink(1)].concat()[0].rank)
        .collect();
    assert!(
        ranks
            .iter()
            .all(|&rank| rank == ranks[0] && rank < first / 3),
        "{first} then {ranks:?}"
    );
}

#[test]
fn levels_round_up_by_at_most_a_quarter() {
    for bytes in
        (0..5000).chain((12..59).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1]))
    {
        let rounded = Level::of(bytes).bytes();
        assert!(
            bytes <= rounded && rounded <= bytes + bytes / 4,
            "{bytes} became {rounded}"
        );
    }
}

/// The flow that a sender serves first, given these grants of (flow, offset, turn).
fn first_spent(grants: &[(usize, u64, bool)]) -> (u32, u64) {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], RATE);
    net.start(&[0], &[1], 100 * RATE);
    let sender = &mut net.hosts[0];
    let Some((_, bytes)) = sender.poll_datagram(0) else {
        panic!("no offers")
    };
    let offers: Vec<_> = wire::frames(&bytes).collect();
    for &(flow, offset, turn) in grants {
        let Frame::Offer(wire::Offer {
            sender: handle,
            demand,
            report,
            ..
        }) = offers[flow]
        else {
            panic!("not an offer")
        };
        let grant = wire::Grant {
            sender: handle,
            receiver: 0,
            epoch: demand.epoch,
            offset,
            length: 1000,
            turn,
            report: Some(report),
        };
        sender.handle_frame(0, 1, Frame::Grant(grant));
    }
    let Some(burst) = sender.poll_burst(0) else {
        panic!("no data")
    };
    (burst.parts().next().unwrap().0.part, burst.offset)
}

#[test]
fn a_turn_passes_all_credit_even_its_own_flows() {
    assert_eq!(first_spent(&[(1, 0, false), (0, 0, false)]), (0, 0));
    assert_eq!(
        first_spent(&[(1, 0, false), (0, 0, false), (1, 1000, true)]),
        (1, 1000)
    );
}

#[test]
fn flows_past_the_allowance_store_nothing_until_it_grows() {
    let mut net = Net::new(Policy::ALL[0], 4, 1);
    let ticket = net.start(&[0, 1, 2], &[3], 100_000).ticket;
    net.hosts[3].allow(ticket, 150_000);
    net.run_until(3 * SECOND);
    assert_eq!(net.stored.len(), 1);
    assert_eq!(net.hosts[3].offered(ticket), (3, 300_000));
    net.hosts[3].allow(ticket, 300_000);
    net.run_until(net.now + 50 * MILLISECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn flows_may_add_up_to_more_bytes_than_a_count_holds() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let profile = net.start(&[0], &[1], wire::FIELD_MASK);
    let (mut flow, sender) = (net.flows[0], &mut net.hosts[0]);
    for index in 1..70_000 {
        flow.key.flow.index = index;
        sender.send(0, flow);
    }
    assert_eq!(sender.uplink(1)[0].bytes_left, u64::MAX);
    sender.close(profile.ticket);
    assert!(sender.uplink(1).is_empty());
}
