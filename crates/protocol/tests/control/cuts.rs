//! Live hosts that cannot reach each other, while others can reach both.

use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;

/// Runs a coflow from host 0 to host 1, with calls at `first` and `then`. Returns how long it took.
#[track_caller]
fn run(cluster: &mut Cluster, first: HostId, then: HostId) -> Nanos {
    let (start, id) = (cluster.now, cluster.id());
    cluster.ok(first, id, open());
    let batch = shuffle(&[0], &[1]);
    cluster.ok(then, id, Call::Add { number: 0, batch });
    cluster.ok(first, id, Call::Seal);
    let verdict = cluster.ok(then, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
    cluster.now - start
}

#[test]
fn a_cut_link_costs_other_coflows_seconds_at_most() {
    let one_way = vec![(5, 4)];
    let steward_and_member = vec![(5, 1), (1, 5)];
    let bridged = [2, 3, 4].into_iter().flat_map(|h| [(5, h), (h, 5)]);
    for cuts in [one_way, steward_and_member, bridged.collect()] {
        for size in [6, 20] {
            let mut cluster = Cluster::new(size);
            cluster.network.cuts.extend(&cuts);
            for pair in 0..72 {
                let took = run(&mut cluster, pair % 6, pair / 6 % 6);
                assert!(took < 4 * SECOND, "{cuts:?}, {size} hosts: {took}");
                cluster.sleep(2 * SECOND);
            }
        }
    }
}

#[test]
fn the_direct_path_is_used_again_when_it_heals() {
    let mut cluster = Cluster::new(6);
    let direct = run(&mut cluster, 5, 4);
    cluster.network.cuts.insert((5, 4));
    run(&mut cluster, 5, 4);
    assert!(run(&mut cluster, 5, 4) < direct + 5 * MILLISECOND);
    cluster.network.cuts.clear();
    cluster.sleep(SECOND);
    assert!(run(&mut cluster, 5, 4) <= direct);
}

#[test]
fn a_member_that_has_yet_to_hear_of_a_new_host_is_not_blamed() {
    let mut cluster = Cluster::new(8);
    cluster.kill(1);
    cluster.join(8, true);
    cluster.boot(8);
    cluster.sleep(5 * SECOND);
    cluster.boot(1);
    assert!(run(&mut cluster, 8, 8) < 4 * SECOND);
}

#[test]
fn a_healed_path_is_used_again_though_traffic_never_pauses() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(4, id, open());
    // Host 5 keeps calling the steward, faster than a datagram goes round.
    let keep_calling = |cluster: &mut Cluster, span: Nanos| {
        let until = cluster.now + span;
        cluster.datagrams.clear();
        while cluster.now < until {
            cluster.start(5, id, Call::Status);
            cluster.sleep(HOP / 2);
        }
        cluster.datagrams.iter().filter(|d| d[1] == 0).count()
    };
    cluster.network.cuts.insert((5, 4));
    cluster.ok(5, id, Call::Status);
    assert!(keep_calling(&mut cluster, 100 * MILLISECOND) > 0);
    cluster.network.cuts.clear();
    keep_calling(&mut cluster, SECOND);
    assert_eq!(keep_calling(&mut cluster, 100 * MILLISECOND), 0);
}

#[test]
fn hosts_started_long_before_they_join_blame_no_one() {
    const OLD: HostId = 200;
    let mut cluster = Cluster::new(OLD);
    (OLD..OLD + 10).for_each(|host| cluster.boot(host));
    // Clients keep calling one, so it has tried most hosts in vain for longer than the timeout.
    let mut calls = Vec::new();
    for sender in (0..OLD).cycle().take(400) {
        let (id, call) = (cluster.id(), whole(shuffle(&[sender], &[OLD])));
        cluster.start(OLD, id, call.clone());
        cluster.sleep(250 * MILLISECOND);
        calls.push((id, call));
    }
    (OLD..OLD + 10).for_each(|host| cluster.join(host, true));
    cluster.sleep(10 * SECOND);
    for (id, call) in calls {
        cluster.ok(OLD, id, call);
        let verdict = cluster.ok(OLD, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
}

#[test]
fn a_coflow_whose_messages_pass_and_whose_data_does_not_fails() {
    let mut cluster = Cluster::new(4);
    cluster.network.mtu = 0;
    let id = cluster.id();
    cluster.ok(2, id, open());
    let batch = shuffle(&[0], &[1]);
    cluster.ok(2, id, Call::Add { number: 0, batch });
    cluster.ok(2, id, Call::Seal);
    cluster.sleep(100 * SECOND);
    let verdict = format!("{:?}", cluster.ok(2, id, Call::Status).verdict);
    assert!(verdict.contains("gets none of its data"), "{verdict}");
}

#[test]
fn the_one_host_that_reaches_a_receiver_is_found_long_before_the_host_timeout() {
    let mut cluster = Cluster::new(20);
    cluster.sleep(10 * SECOND);
    let cuts = (2..20).flat_map(|host| [(0, host), (host, 0)]);
    cluster.network.cuts.extend(cuts);
    let mut times = Vec::from_iter((2..20).map(|steward| {
        cluster.sleep(10 * SECOND);
        let (start, id) = (cluster.now, cluster.submit(steward, shuffle(&[1], &[0])));
        let verdict = cluster.ok(steward, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        (cluster.now - start) / MILLISECOND
    }));
    times.sort_unstable();
    assert!(times[9] < 6_000 && times[17] < 30_000, "{times:?} ms");
}
