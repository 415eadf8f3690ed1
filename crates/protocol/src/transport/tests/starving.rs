//! A peer that cannot use its credit, turn or seat holds up no stage between healthy hosts.

use std::collections::VecDeque;

use super::*;

const HALF_GIGABIT: u64 = 62_500_000;

fn net(policy: Policy, hosts: HostId) -> Net {
    let mut net = Net::with(Config::new(policy, HALF_GIGABIT, 8972), hosts, 1);
    net.basis.rate = Basis::rate_of(HALF_GIGABIT);
    net
}

impl Net {
    /// Gives these senders a part of their link's rate, behind a queue that drops nothing.
    fn slow_down(&mut self, senders: &[HostId], times: u64) {
        self.network.narrow_queue_bytes = 1 << 30;
        let per_byte = times * SECOND / HALF_GIGABIT;
        (self.network.narrow).extend(senders.iter().map(|&host| (host, per_byte)));
    }

    /// Runs for a second, in which the `throttled` hosts run for 10 ms of each 100.
    fn run_second(&mut self, throttled: &[HostId]) {
        for _ in 0..10 {
            (self.stopped).extend(throttled.iter().map(|&host| (host, Vec::new())));
            self.run_until(self.now + 90 * MILLISECOND);
            for (to, socket) in std::mem::take(&mut self.stopped) {
                (socket.into_iter()).for_each(|(from, packet)| self.deliver(from, to, packet));
            }
            self.run_until(self.now + 10 * MILLISECOND);
        }
    }

    /// The percentage of a link that a coflow to `receiver` has in two seconds, after two more.
    fn share(&mut self, coflow: Profile, receiver: usize, throttled: &[HostId]) -> u64 {
        let [before, after] = [(); 2].map(|()| {
            (0..2).for_each(|_| self.run_second(throttled));
            self.hosts[receiver].saved(coflow.ticket).1
        });
        50 * (after - before) / self.config.link_bytes_per_s
    }

    /// Starts a flow from host 1 to host 0 that ranks behind all else, and gives its share.
    fn healthy_share(&mut self, throttled: &[HostId]) -> u64 {
        self.run_until(self.now + 300 * MILLISECOND);
        let healthy = self.start(&[1], &[0], 10_000 * HALF_GIGABIT);
        self.share(healthy, 0, throttled)
    }
}

/// Runs a case under each policy, and checks the healthy stage's share.
#[track_caller]
fn assert_shares(least: u64, hosts: HostId, case: impl Fn(&mut Net) -> u64) {
    let shares = Policy::ALL.map(|policy| case(&mut net(policy, hosts)));
    assert!(shares.iter().all(|&share| share >= least), "{shares:?}");
}

#[test]
fn slow_senders_leave_the_rest_of_a_downlink() {
    for (count, times) in [
        (1, 2),
        (1, 3),
        (1, 10),
        (2, 10),
        (3, 5),
        (12, 25),
        (40, 100),
    ] {
        let left = 100 - 100 * u64::from(count) / times;
        assert_shares(left * 8 / 10, 2 + count, |net| {
            let slow = Vec::from_iter(2..2 + count);
            net.slow_down(&slow, times);
            net.start(&slow, &[0], 10 * HALF_GIGABIT / times);
            net.healthy_share(&[])
        });
    }
}

#[test]
fn slow_senders_that_lose_bytes_leave_the_rest_of_a_downlink() {
    assert_shares(55, 5, |net| {
        net.slow_down(&[2, 3, 4], 10);
        net.network.narrow_queue_bytes = 64 << 10;
        net.start(&[2, 3, 4], &[0], HALF_GIGABIT);
        net.healthy_share(&[])
    });
}

impl Net {
    /// Runs until `end`, while all that host 0 sends to the `slow` receivers leaves its machine through one
    /// queue, at a part of the link's rate. Returns the most that waited there.
    fn run_behind_queue(&mut self, queue: &mut MachineQueue, end: Nanos) -> u64 {
        let mut most = 0;
        while self.now < end {
            (self.stopped).extend(queue.slow.iter().map(|&host| (host, Vec::new())));
            let waiting = queue.packets.iter().map(|it| it.1).sum::<u64>();
            most = most.max(waiting);
            if waiting > self.hosts[0].most_unsent() {
                self.hosts[0].hold_uplink(self.now);
            }
            self.run_until(self.now + MILLISECOND / 4);
            for (to, socket) in std::mem::take(&mut self.stopped) {
                for (_, packet) in socket {
                    let bytes = match &packet {
                        Packet::Data(burst) => burst.length.into(),
                        Packet::Datagram(_) if queue.lets_messages_pass => {
                            self.deliver(0, to, packet);
                            continue;
                        }
                        Packet::Datagram(_) => 0,
                    };
                    let begins = queue.packets.back().map_or(self.now, |last| last.0);
                    let leaves = begins + self.config.time_of(queue.times * bytes);
                    queue.packets.push_back((leaves, bytes, to, packet));
                }
            }
            while let Some((.., to, packet)) = queue.packets.pop_front_if(|it| it.0 <= self.now) {
                self.deliver(0, to, packet);
            }
            queue.slow.iter().for_each(|&host| self.poll(host));
        }
        most
    }
}

#[derive(Default)]
struct MachineQueue {
    slow: Vec<HostId>,
    times: u64,
    lets_messages_pass: bool,
    /// When each leaves, its flow bytes and its receiver.
    packets: VecDeque<(Nanos, u64, HostId, Packet)>,
}

#[test]
fn a_queue_in_the_machine_to_some_receivers_holds_up_no_other() {
    for (slow, times) in [(vec![2], 100), (vec![2], 10), (vec![2, 3, 4], 100)] {
        assert_shares(70, 5, |net| {
            let mut queue = MachineQueue {
                slow: slow.clone(),
                times,
                ..MachineQueue::default()
            };
            net.start(&[0], &slow, HALF_GIGABIT);
            net.run_behind_queue(&mut queue, SECOND);
            let healthy = net.start(&[0], &[1], 100 * HALF_GIGABIT);
            net.run_behind_queue(&mut queue, 7 * SECOND);
            100 * net.hosts[1].saved(healthy.ticket).1 / (6 * HALF_GIGABIT)
        });
    }
}

/// The slow receivers have so many bytes each to come.
fn assert_uplink_is_left(mut queue: MachineQueue, bytes: u64) {
    let mut net = net(Policy::FifoTiers, 2 + queue.slow.len() as HostId);
    net.start(&[0], &queue.slow, bytes);
    net.run_behind_queue(&mut queue, SECOND);
    let healthy = net.start(&[0], &[1], 100 * HALF_GIGABIT);
    net.run_behind_queue(&mut queue, 7 * SECOND);
    let share = 100 * net.hosts[1].saved(healthy.ticket).1 / (6 * HALF_GIGABIT);
    assert!(share > 70, "{share} percent of the uplink");
}

/// An open bug: pings do not show such a queue. See `journal/bugs/one-queued-path-holds-whole-uplink.md`.
#[test]
#[should_panic(expected = "percent of the uplink")]
fn nor_does_a_queue_that_lets_messages_pass() {
    let queue = MachineQueue {
        slow: vec![2],
        times: 100,
        lets_messages_pass: true,
        ..MachineQueue::default()
    };
    assert_uplink_is_left(queue, HALF_GIGABIT);
}

/// An open bug, in the same journal entry.
#[test]
#[should_panic(expected = "percent of the uplink")]
fn nor_does_a_short_queue_that_several_receivers_share() {
    let queue = MachineQueue {
        slow: vec![2, 3, 4],
        times: 10,
        ..MachineQueue::default()
    };
    assert_uplink_is_left(queue, 10 * HALF_GIGABIT);
}

#[test]
fn a_queue_in_the_machine_to_all_receivers_stays_short() {
    let mut net = net(Policy::FifoTiers, 9);
    let mut queue = MachineQueue {
        slow: Vec::from_iter(1..9),
        times: 10,
        ..MachineQueue::default()
    };
    net.start(&[0], &queue.slow, HALF_GIGABIT);
    net.run_behind_queue(&mut queue, SECOND);
    let most = net.run_behind_queue(&mut queue, 5 * SECOND);
    assert!(most <= net.config.margins().window / 2, "{most}");
}

#[test]
fn light_coflows_of_a_throttled_peer_do_not_end_multiplexing() {
    for (count, outward) in [(60, false), (60, true), (200, false)] {
        let mut net = net(Policy::FifoLm, 4);
        let start = |net: &mut Net, peer, length| match outward {
            true => net.start(&[0], &[peer], length),
            false => net.start(&[peer], &[0], length),
        };
        start(&mut net, 1, 100 * HALF_GIGABIT);
        (0..count).for_each(|_| _ = start(&mut net, 3, 400_000));
        net.run_second(&[3]);
        let small = start(&mut net, 2, 400_000);
        (0..20).for_each(|_| net.run_second(&[3]));
        let took = net.finish_ms(small) - 1_000;
        assert!(took < 1_000, "{count}, {outward}: {took} ms");
    }
}

#[test]
fn a_slow_sender_hides_no_other_behind_its_many_flows_or_coflows() {
    for (coflows, flows) in [(1, 600), (200, 1)] {
        assert_shares(75, 3, |net| {
            net.slow_down(&[2], 10);
            let length = 2 * HALF_GIGABIT / coflows / flows;
            (0..coflows).for_each(|_| _ = net.start(&[2], &vec![0; flows as usize], length));
            net.healthy_share(&[])
        });
    }
}

#[test]
fn senders_with_slower_links_leave_the_rest_of_a_downlink() {
    assert_shares(55, 10, |net| {
        let slower = Config::new(net.config.policy, HALF_GIGABIT / 25, 8972);
        for host in 2..10 {
            net.hosts[host as usize] = Transport::new(host, slower.clone(), host.into());
        }
        net.start(&Vec::from_iter(2..10), &[0; 4], 8 << 20);
        net.healthy_share(&[])
    });
}

#[test]
fn throttled_senders_leave_the_rest_of_a_downlink() {
    assert_shares(60, 5, |net| {
        net.start(&[2, 3, 4], &[0], HALF_GIGABIT);
        net.healthy_share(&[2, 3, 4])
    });
}

#[test]
fn throttled_receivers_leave_the_rest_of_an_uplink() {
    for count in [3, 12] {
        assert_shares(55, 2 + count, |net| {
            let throttled = Vec::from_iter(2..2 + count);
            net.start(&[0], &throttled.repeat(600), 100_000);
            let healthy = net.start(&[0], &[1; 10_000], 400_000);
            net.share(healthy, 1, &throttled)
        });
    }
}

#[test]
fn under_fair_a_slow_sender_gains_its_coflows_other_flows_nothing() {
    let mut net = net(Policy::Fair, 4);
    net.slow_down(&[2], 20);
    let senders = [vec![2; 200], vec![3]].concat();
    net.start(&senders, &[0], 10 * HALF_GIGABIT);
    let share = net.healthy_share(&[]);
    assert!(share >= 40, "{share}");
}

#[test]
fn coflows_to_a_dead_host_do_not_end_multiplexing() {
    for (count, length) in [(1, 1_000), (100, 1_000), (100, RATE / 10)] {
        let mut net = Net::new(Policy::FifoLm, 4, 1);
        (0..count).for_each(|_| _ = net.start(&[0], &[3], length));
        // The long ones turn heavy first.
        net.run_until(if length > 1_000 { 2 * SECOND } else { 0 });
        net.dead = vec![3];
        net.start(&[0], &[1], 30 * RATE);
        net.run_until(3 * SECOND);
        let small = net.start(&[0], &[2], RATE / 5);
        net.run_until(40 * SECOND);
        let took = net.finish_ms(small) - 3_000;
        assert!(took < 450, "{count} of {length}: {took} ms");
    }
}

#[test]
fn a_turn_is_not_spent_on_a_dead_peer_or_a_hung_source() {
    for case in ["dead receiver", "dead sender", "hung source"] {
        let mut net = Net::new(Policy::FifoTiers, 5, 1);
        let start = |net: &mut Net, peers: &[HostId], length| match case {
            "dead sender" => net.start(peers, &[0], length),
            _ => net.start(&[0], peers, length),
        };
        net.basis.priority = 1;
        start(&mut net, &[1], 100 * RATE);
        net.basis.priority = 0;
        (0..9).for_each(|_| _ = start(&mut net, &[4], RATE));
        net.token = 1;
        let coflow = start(&mut net, &[3; 200], 2 * RATE);
        // Its last flow is between live hosts, from a sound source.
        let (mut flow, mut from) = (*net.flows.last().unwrap(), 2);
        (flow.key.flow.index, flow.source.part) = (flow.source.part + 1, flow.source.part + 1);
        (flow.meta.length, flow.source.token) = (RATE, 0);
        if case != "dead sender" {
            (from, flow.to) = (0, 2);
        }
        net.flows.push(flow);
        net.hosts[2].open(0, coflow);
        net.hosts[from].send(0, flow);
        net.run_until(100 * MILLISECOND);
        match case {
            "hung source" => net.hosts[0].set_stalled(1, true),
            _ => net.dead = vec![3],
        }
        let bound = PATIENCE + 10 * net.config.turn_interval();
        // One turn finds the peer dead.
        net.run_until(net.now + bound);
        for _ in 0..5 {
            let pieces = |net: &Net| net.stored.get(&flow.key).map_or(0, Vec::len);
            let before = pieces(&net);
            net.run_until(net.now + bound);
            assert!(pieces(&net) > before, "{case} at {}", net.now);
        }
    }
}

#[test]
fn a_turn_does_not_wait_for_the_disk_behind_better_coflows() {
    for sender in [1, 2] {
        let mut net = Net::new(Policy::FifoTiers, 3, 1);
        net.start(&[1], &[0], 10 * RATE);
        net.start(&[sender], &[0], 100 * RATE);
        net.run_until(4 * PATIENCE);
        let ranks = |flow: usize| net.disk_ranks[&net.flows[flow].key].iter();
        let turns = ranks(1).filter(|&rank| Some(rank) < ranks(0).min());
        assert!(turns.count() >= 3, "from {sender}");
    }
}

#[test]
fn a_lower_batch_passes_a_line_of_a_higher_one() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 1);
    let add = |net: &mut Net, batch, index| {
        let mut flow = net.flows[0];
        (flow.key.flow, flow.meta.length) = (FlowId { batch, index }, RATE / 25);
        flow.source.part = net.flows.len() as u32;
        net.flows.push(flow);
        net.hosts[0].send(net.now, flow);
        flow.key
    };
    (0..600).for_each(|index| _ = add(&mut net, 2, index));
    net.run_until(500 * MILLISECOND);
    let lower = add(&mut net, 1, 0);
    net.run_until(600 * MILLISECOND);
    assert!(net.saved_at.contains_key(&lower));
    net.run_until(30 * SECOND);
    net.assert_each_byte_stored_once();
}
