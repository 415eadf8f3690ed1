//! Who gets a link: hosts of two speeds, overdue coflows, tenants, priorities and turns.

use std::num::NonZeroU16;

use super::*;

impl Net {
    fn set_rate(&mut self, host: HostId, rate: u64) {
        let config = Config::new(self.config.policy, rate, 8972);
        self.hosts[host as usize] = Transport::new(host, config, host.into());
    }

    fn act_as(&mut self, tenant: u32, weight: u16) {
        (self.tenant, self.basis.weight) = (tenant, NonZeroU16::new(weight));
    }

    fn saved_bytes(&self, profile: &Profile) -> u64 {
        let saved = self.hosts.iter().map(|host| host.saved(profile.ticket).1);
        saved.sum()
    }

    fn is_done(&self, profile: &Profile) -> bool {
        Some(self.saved_bytes(profile)) == profile.size.map(|size| size.total)
    }

    /// The seconds that its rank adds to its ticket, on each link that has its flows.
    fn lateness(&self, profile: Profile) -> BTreeSet<u64> {
        let queues = (self.hosts.iter()).flat_map(|host| [host.uplink(9), host.downlink(9)]);
        let own = queues.flatten().filter(|at| at.ticket == profile.ticket);
        own.map(|at| (at.rank - profile.ticket.micros) / 1_000_000)
            .collect()
    }

    /// Keeps one coflow of `length` under way on each route until `end`, and returns them all.
    fn crowd(&mut self, routes: &[(HostId, HostId)], length: u64, end: Nanos) -> Vec<Profile> {
        let (mut all, mut latest) = (Vec::new(), vec![None; routes.len()]);
        while self.now < end {
            for (&(from, to), latest) in routes.iter().zip(&mut latest) {
                if latest.is_none_or(|profile| self.is_done(&profile)) {
                    all.push(*latest.insert(self.start(&[from], &[to], length)));
                }
            }
            self.run_until(self.now + 5 * MILLISECOND);
        }
        all
    }
}

#[test]
fn hosts_of_any_speed_rank_by_the_time_that_the_slowest_part_takes() {
    // Each of the four senders has a quarter of the 64 s that the receiver has at the usual rate.
    for (slow, divisor, seconds) in [(None, 1, 64), (Some(4), 2, 128), (Some(0), 2, 64)]
        .into_iter()
        .chain([(Some(0), 8, 128)])
    {
        for submitted_at in [RATE / 4, RATE, 4 * RATE] {
            let mut net = Net::new(Policy::FifoTiers, 5, 1);
            slow.inspect(|&host| net.set_rate(host, RATE / divisor));
            net.basis.rate = Basis::rate_of(submitted_at);
            let gather = net.start(&[0, 1, 2, 3], &[4], 16 * RATE);
            net.run_until(600 * MILLISECOND);
            let lateness = Vec::from_iter(net.lateness(gather));
            let tier = 128 * seconds..128 * seconds * 5 / 4;
            assert!(
                matches!(lateness[..], [one] if tier.contains(&one)),
                "{slow:?} at 1/{divisor}, from {submitted_at}: {lateness:?}"
            );
        }
    }
}

#[test]
fn a_slow_host_stops_counting_once_its_own_part_is_done() {
    let mut net = Net::new(Policy::FifoTiers, 5, 1);
    net.set_rate(0, RATE / 8);
    net.basis.rate = Basis::rate_of(RATE);
    // The slow sender needs 32 s, and the receiver 16 s. The other senders start late.
    net.dead = vec![1, 2, 3];
    let gather = net.start(&[0, 1, 2, 3], &[4], 4 * RATE);
    net.run_until(34 * SECOND);
    net.dead.clear();
    net.run_until(35 * SECOND);
    let lateness = net.lateness(gather);
    let is_right = |late: &u64| (128 * 11..128 * 15).contains(late);
    assert!(lateness.iter().all(is_right), "{lateness:?}");
}

#[test]
fn a_stream_of_small_coflows_delays_a_large_one_by_a_bounded_factor() {
    for (large, small) in [((0, 1), [(2, 1), (3, 1)]), ((1, 0), [(1, 2), (1, 3)])] {
        let mut net = Net::new(Policy::FifoTiers, 4, 1);
        let large = net.start(&[large.0], &[large.1], RATE);
        let small = net.crowd(&small, RATE / 10, 12 * SECOND);
        // As one of three it would take 3 s, and each of the others 0.3 s.
        assert!(net.is_done(&large) && (5000..10_000).contains(&net.finish_ms(large)));
        for profile in small.into_iter().filter(|profile| net.is_done(profile)) {
            let took = net.finish_ms(profile) - profile.ticket.micros / 1000;
            assert!(took < 1000, "{took} ms");
        }
    }
}

#[test]
fn a_tenant_gets_its_share_however_another_splits_its_work() {
    let (gather, scatter) = ([(2, 1), (3, 1)], [(0, 2), (0, 3)]);
    // The last tenant has no coflow on the link between one and the next.
    for routes in [&gather[..], &scatter, &[(0, 1), (0, 1)], &[(2, 1)]] {
        for (weight, others, percent) in [(1, 1, 50), (3, 1, 75), (100, 400, 20), (1, 0, 50)] {
            let mut net = Net::new(Policy::FifoTiers, 4, 1);
            net.act_as(1, weight);
            let large = net.start(&[0], &[1], 100 * RATE);
            net.act_as(2, others);
            let small = net.crowd(routes, RATE / 25, 2 * SECOND);
            let shares = [&[large][..], &small].map(|coflows| {
                let bytes: u64 = coflows.iter().map(|one| net.saved_bytes(one)).sum();
                bytes * 100 / (2 * RATE)
            });
            // One coflow at a time does not always have work waiting.
            let other_percent = (100 - percent) * u64::from(routes.len() > 1);
            assert!(
                shares[0] * 10 >= percent * 8 && shares[1] * 10 >= other_percent * 8,
                "{routes:?}, {weight} to {others}: {shares:?}"
            );
        }
    }
}

#[test]
fn a_tenant_that_cannot_use_its_share_leaves_it_to_the_others_by_weight() {
    let mut net = Net::new(Policy::FifoTiers, 5, 1);
    let tenants = [(0, 1, 10), (2, 2, 20), (3, 5, 40)].map(|(from, weight, seconds)| {
        net.act_as(from, weight);
        net.tenant += 1;
        net.start(&[from], &[1], seconds * RATE)
    });
    net.run_until(100 * MILLISECOND);
    net.dead.push(3);
    let before = tenants.map(|one| net.saved_bytes(&one));
    net.run_until(net.now + 3 * SECOND);
    let tenths = |at: usize| (net.saved_bytes(&tenants[at]) - before[at] + RATE / 20) * 10 / RATE;
    assert!(
        tenths(0) >= 9 && tenths(1) >= 18,
        "{}, {}",
        tenths(0),
        tenths(1)
    );
}

#[test]
fn a_coflow_that_proves_larger_is_no_longer_overdue() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    let understated = net.start(&[0], &[1], RATE / 10);
    let more = Outgoing {
        key: FlowKey {
            flow: FlowId { batch: 1, index: 0 },
            ..net.flows[0].key
        },
        meta: FlowMeta {
            length: 100 * RATE,
            ..net.flows[0].meta
        },
        source: SourceRef { token: 0, part: 1 },
        ..net.flows[0]
    };
    net.flows.push(more);
    net.hosts[0].send(0, more);
    net.crowd(&[(2, 1), (2, 1)], RATE / 50, SECOND);
    let honest = net.start(&[2], &[1], RATE / 5);
    net.run_until(3 * SECOND);
    assert!(net.saved_bytes(&understated) > RATE && net.finish_ms(honest) < 1500);
}

#[test]
fn the_rank_holds_within_a_tenant_and_among_those_with_no_weight() {
    for (weight, second_tenant) in [(5, 1), (0, 2)] {
        let mut net = Net::new(Policy::FifoTiers, 3, 1);
        net.act_as(1, weight);
        net.start(&[0], &[1], 10 * RATE);
        net.act_as(second_tenant, weight);
        let light = net.start(&[2], &[1], RATE);
        net.run_until(2 * SECOND);
        assert!(net.finish_ms(light) < 1100);
    }
}

#[test]
fn a_higher_priority_passes_any_size_and_weight_and_the_lowest_still_moves() {
    for (from, to) in [(2, 1), (0, 2)] {
        let mut net = Net::new(Policy::FifoTiers, 3, 1);
        net.basis.priority = *PRIORITIES.start();
        let lowest = net.start(&[from], &[to], RATE / 10);
        net.basis.priority = 1;
        let urgent = net.start(&[0], &[1], 2 * RATE);
        net.basis.priority = 0;
        net.act_as(1, 1000);
        let mut before = 0;
        for _ in 0..5 {
            net.crowd(&[(from, to)], RATE / 10, net.now + 360 * MILLISECOND);
            let saved = net.saved_bytes(&lowest);
            assert!(saved > before && saved < RATE / 50, "{before} then {saved}");
            before = saved;
        }
        net.run_until(3 * SECOND);
        assert!(net.finish_ms(urgent) < 2200);
    }
}

#[test]
fn turns_take_three_percent_of_a_link_however_many_starve() {
    for (from, to) in [(2, 1), (0, 2)] {
        let mut net = Net::new(Policy::FifoTiers, 3, 1);
        net.start(&[0], &[1], 3 * RATE);
        // A turn for each of them in each 250 ms would take over half of the link.
        let starved = Vec::from_iter((0..200).map(|_| net.start(&[from], &[to], 100 * RATE)));
        net.run_until(PATIENCE + 2 * SECOND);
        let bytes: u64 = starved.iter().map(|one| net.saved_bytes(one)).sum();
        let per_mille = bytes * 1000 / (2 * RATE);
        assert!((25..=35).contains(&per_mille), "{per_mille}");
    }
}

#[test]
fn the_senders_of_a_mesh_start_on_different_receivers() {
    let mut net = Net::new(Policy::FifoTiers, 32, 1);
    let hosts = Vec::from_iter(0..32);
    net.start(&hosts[..16], &hosts[16..], RATE);
    let first_offer = |host: &mut Transport| Some(host.poll_datagram(0)?.0);
    let firsts = BTreeSet::from_iter(net.hosts.iter_mut().filter_map(first_offer));
    assert!(firsts.len() >= 8, "{firsts:?}");
}

#[test]
fn a_long_line_to_a_busy_receiver_is_not_all_offered_before_other_work() {
    let mut net = Net::new(Policy::FifoTiers, 4, 1);
    net.basis.priority = 1;
    let urgent = net.start(&[3], &[1], RATE / 4);
    net.basis.priority = 0;
    let many = net.start(&[0], &[1; 5_000], 1_000);
    net.basis.priority = -1;
    let other = net.start(&[0], &[2], RATE / 10);
    net.run_until(200 * MILLISECOND);
    let queued = net.hosts[1].downlink(2)[1];
    assert!(queued.ticket == many.ticket && queued.flows <= 512);
    net.run_until(4_000 * MILLISECOND);
    assert!(net.finish_ms(other) < 120);
    // At the pace of the budget for control bytes.
    assert!(net.finish_ms(many) < net.finish_ms(urgent) + 3_200);
}

#[test]
fn a_pairs_flows_finish_one_after_another_and_the_pairs_together() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    let senders = [[0; 30].as_slice(), &[1; 10]].concat();
    let gather = net.start(&senders, &[2], RATE / 20);
    net.run_until(3 * SECOND);
    let end = net.finish_ms(gather);
    let saved = Vec::from_iter(net.saved_at.values().map(|at| at / MILLISECOND));
    // Each flow takes 50 ms alone, and the first sender has the link until it has only ten left.
    for (nth, &ms) in (1..).zip(&saved[..15]) {
        assert!(ms < 50 * (nth + 4), "{saved:?}");
    }
    assert!(
        end < 2_100 && saved[29].min(saved[39]) > end - 50,
        "{saved:?}"
    );
}
