//! A peer that cannot use its credit, turn or seat holds up no stage between healthy hosts.

use super::*;

const HALF_GIGABIT: u64 = 62_500_000;

fn net(policy: Policy, hosts: u16) -> Net {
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
fn assert_shares(least: u64, hosts: u16, case: impl Fn(&mut Net) -> u64) {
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

/// An open bug: the kernel counts what waits in the machine by socket, and every peer's bytes take
/// every socket. See `journal/bugs/one-queued-path-holds-whole-uplink.md`.
#[test]
#[should_panic(expected = "percent of the uplink")]
fn a_queue_in_the_machine_to_one_receiver_holds_up_no_other() {
    const STEP: Nanos = MILLISECOND / 4;
    let mut net = net(Policy::FifoTiers, 3);
    net.start(&[0], &[2], HALF_GIGABIT);
    let (healthy, mut left) = (net.start(&[0], &[1], 100 * HALF_GIGABIT), 0);
    while net.now < 2 * SECOND {
        // Host 2's bytes leave the machine at a hundredth of the link's rate.
        let sent = net.hosts[2].counters().bytes_received;
        left = sent.min(left + net.config.bytes_in(STEP) / 100);
        if sent - left > net.hosts[0].most_unsent() {
            net.hosts[0].hold_uplink(net.now);
        }
        net.run_until(net.now + STEP);
    }
    let share = 50 * net.hosts[1].saved(healthy.ticket).1 / HALF_GIGABIT;
    assert!(share > 30, "{share} percent of the uplink");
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
            net.hosts[usize::from(host)] = Transport::new(host, slower.clone(), host.into());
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
