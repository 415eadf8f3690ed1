//! Draining, adding, removing and replacing hosts.

use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;

/// Open coflows with a saved flow, half of them then completed and released.
pub fn load(cluster: &mut Cluster) -> Vec<CoflowId> {
    let one = |number: u16| {
        let (id, home) = (
            cluster.id(),
            cluster.list[usize::from(number) % cluster.list.len()],
        );
        cluster.ok(home, id, open());
        cluster.ok(
            home,
            id,
            Call::Add {
                number: 0,
                batch: shuffle(&[0], &[1]),
            },
        );
        if number.is_multiple_of(2) {
            cluster.ok(home, id, Call::Seal);
            cluster.ok(home, id, Call::Wait);
            cluster.ok(home, id, Call::Release);
        }
        id
    };
    (0..60).map(one).collect()
}

#[track_caller]
pub fn assert_all_complete(cluster: &mut Cluster, at: HostId, ids: &[CoflowId]) {
    for &id in ids {
        assert_eq!(cluster.ok(at, id, open()).flows, 1);
        cluster.ok(at, id, Call::Seal);
        assert_eq!(
            cluster.ok(at, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
    }
}

pub fn change_list(cluster: &mut Cluster, list: impl IntoIterator<Item = HostId>) {
    cluster.list = list.into_iter().collect();
    let list = cluster.list.clone();
    cluster.hosts.retain(|host, _| list.contains(host));
    for &host in list.iter() {
        if cluster.hosts.contains_key(&host) {
            cluster
                .on(host, |host, now| host.set_hosts(now, list.clone()))
                .unwrap();
        } else {
            cluster.boot(host);
        }
    }
}

pub fn await_handovers(cluster: &mut Cluster) {
    cluster.sleep(30 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn a_handover_ends_though_a_peers_copy_outruns_the_new_terms_write() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[0], &[1]));
    cluster.ok(0, id, Call::Wait);
    cluster.kill(2);
    cluster.kill(5);
    cluster.list = (0..5).collect();
    for host in [0, 1, 3, 4] {
        let list = cluster.list.clone();
        cluster
            .on(host, |host, now| host.set_hosts(now, list))
            .unwrap();
    }
    cluster.sleep(10 * SYNC);
    // The late host hears from every keeper before it hears from the steward.
    cluster.network.cuts.insert((0, 2));
    cluster.boot(2);
    cluster.sleep(SECOND / 10);
    cluster.network.cuts.clear();
    await_handovers(&mut cluster);
}

#[test]
fn a_cluster_can_grow_many_times_over() {
    for size in [2, 3, 6] {
        let mut cluster = Cluster::new(size);
        let ids = load(&mut cluster);
        change_list(&mut cluster, 0..40);
        // A new host is asked at once, before anything has been handed over.
        assert_all_complete(&mut cluster, 39, &ids);
        await_handovers(&mut cluster);
    }
}

#[test]
fn verdicts_outlive_all_but_two_of_the_hosts_that_made_them() {
    let mut cluster = Cluster::new(8);
    let ids = load(&mut cluster);
    change_list(&mut cluster, 0..16);
    for first in [4, 6, 8] {
        await_handovers(&mut cluster);
        change_list(&mut cluster, (0..2).chain(first..16));
    }
    await_handovers(&mut cluster);
    assert_all_complete(&mut cluster, 15, &ids);
}

#[test]
fn every_host_can_be_replaced_in_turn() {
    for size in [3, 4, 8] {
        let mut cluster = Cluster::new(size);
        let ids = load(&mut cluster);
        for host in 0..size {
            cluster.replace(host);
            cluster.sleep(30 * SECOND);
        }
        assert_all_complete(&mut cluster, 0, &ids);
    }
}

#[test]
fn an_empty_disk_is_restocked_with_more_than_a_link_can_queue() {
    let mut limits = tagflow_protocol::control::Config::default();
    limits.max_host_flows *= 3;
    let mut cluster = Cluster::with(2, limits);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || (0..4_096).map(|_| rng.alphanumeric()).collect();
    let mut batch = shuffle(&[0], &[0]);
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: String::new(),
        files: (0..(8 << 20) / 8_192).map(|_| (name(), name())).collect(),
        first: 0,
        end: 0,
    };
    for _ in 0..34 {
        cluster.submit(0, batch.clone());
        cluster.datagrams.clear();
    }
    cluster.replace(1);
    for _ in 0..200 {
        cluster.sleep(SECOND / 50);
        cluster.datagrams.clear();
    }
    let stats = cluster.hosts[&1].stats();
    assert_eq!((stats.coflows_kept, stats.handovers_left), (34, 0));
}

#[test]
fn removing_too_many_hosts_at_once_is_refused() {
    let mut cluster = Cluster::new(12);
    let refusal = cluster.on(0, |host, now| host.set_hosts(now, (0..9).collect()));
    assert_eq!(refusal.unwrap_err().code, Code::Conflict);
}

#[test]
fn a_draining_host_finishes_its_coflows_and_takes_no_new_ones() {
    let mut cluster = Cluster::new(6);
    let (old, new) = (cluster.id(), cluster.id());
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[2]),
    };
    cluster.ok(0, old, open());
    cluster.ok(0, old, add(0));
    cluster.on(2, |host, _| host.set_draining(true));
    cluster.boot(2);
    cluster.ok(2, old, add(1));
    let error = cluster.refusal(0, new, whole(shuffle(&[1], &[2])));
    assert_eq!((error.code, error.host), (Code::Draining, Some(2)));
    cluster.ok(2, new, whole(shuffle(&[1], &[3])));
    cluster.ok(0, old, Call::Seal);
    assert_eq!(
        cluster.ok(0, old, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn added_hosts_that_start_too_early_form_no_cluster_of_their_own() {
    for (old, all) in [(1, 10), (3, 40)] {
        let mut cluster = Cluster::new(old);
        let ids = Vec::from_iter((0..10).map(|_| cluster.submit(0, shuffle(&[0], &[0]))));
        (cluster.list, cluster.limits.joins) = ((0..all).collect(), true);
        (old..all).for_each(|host| cluster.boot(host));
        for &id in &ids[..3] {
            assert_eq!(cluster.refusal(all - 1, id, open()).code, Code::Unavailable);
        }
        assert_eq!(cluster.total(|s| s.joining.into()), u64::from(all - old));
        // The guide that most of them ask never gets the list.
        if old > 1 {
            cluster.kill(0);
        }
        for host in old.min(2) - 1..old {
            let list = cluster.list.clone();
            (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
        }
        cluster.sleep(20 * SECOND);
        assert_eq!(cluster.total(|s| s.joining.into()), 0);
        for id in ids {
            assert_eq!(cluster.refusal(all - 1, id, open()).code, Code::Conflict);
        }
    }
}

#[test]
fn an_old_host_that_has_lost_its_disk_vouches_for_no_added_one() {
    let mut cluster = Cluster::new(2);
    let id = cluster.submit(0, shuffle(&[0], &[0]));
    cluster.kill(0);
    cluster.list = (0..11).collect();
    cluster.replace(1);
    cluster.sleep(5 * SECOND);
    cluster.limits.joins = true;
    (2..11).for_each(|host| cluster.boot(host));
    assert_eq!(cluster.refusal(1, id, open()).code, Code::Unavailable);
    cluster.boot(0);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.refusal(1, id, open()).code, Code::Conflict);
}

#[test]
fn nor_does_it_if_released_records_were_handed_to_it_without_the_previous_list() {
    // The only host with a past dies at each point of its handover.
    for steps in 0..40 {
        let mut cluster = Cluster::new(2);
        let [id, released] = [(); 2].map(|()| cluster.submit(0, shuffle(&[0], &[0])));
        cluster.ok(0, released, Call::Release);
        cluster.sleep(10 * SECOND);
        cluster.list = (0..8).collect();
        cluster.network.cuts.insert((1, 0));
        cluster.replace(1);
        let list = cluster.list.clone();
        (cluster.on(0, |host, now| host.set_hosts(now, list))).unwrap();
        (0..steps).for_each(|_| _ = cluster.step(cluster.now + SECOND));
        cluster.kill(0);
        cluster.network.cuts.clear();
        cluster.sleep(100 * SECOND);
        if steps % 2 == 0 {
            cluster.boot(1);
        }
        cluster.limits.joins = true;
        (2..8).for_each(|host| cluster.boot(host));
        assert_eq!(cluster.refusal(2, id, open()).code, Code::Unavailable);
    }
}

#[test]
fn hosts_that_were_added_before_the_cluster_first_ran_join_once_all_have_answered() {
    let mut cluster = Cluster::new(2);
    (cluster.list, cluster.limits.joins) = ((0..20).collect(), true);
    (0..20).for_each(|host| cluster.replace(host));
    cluster.submit(19, shuffle(&[0], &[1]));
}
