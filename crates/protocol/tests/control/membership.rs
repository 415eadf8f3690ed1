//! Draining, adding, removing and replacing hosts.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::moves::ask;

/// Open coflows with a saved flow, half of them then completed and released.
pub fn load(cluster: &mut Cluster) -> Vec<CoflowId> {
    let one = |number: u32| {
        let (id, home) = (
            cluster.id(),
            cluster.list[number as usize % cluster.list.len()],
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

/// Has stable hosts join and start, and others leave. Those go on running.
#[track_caller]
pub fn change_list(cluster: &mut Cluster, list: impl IntoIterator<Item = HostId>) {
    let (old, list) = (cluster.list.clone(), Vec::from_iter(list));
    let added = Vec::from_iter(list.iter().copied().filter(|host| !old.contains(host)));
    let join = |&host: &HostId| Change::Join {
        host,
        machine: cluster.machine(host),
        stable: true,
    };
    let joins = Vec::from_iter(added.iter().map(join));
    let removed = old.iter().filter(|host| !list.contains(host));
    cluster.propose_all(
        joins
            .into_iter()
            .chain(removed.map(|&host| Change::Leave(host))),
    );
    cluster.list = old.iter().chain(&added).copied().collect();
    added.into_iter().for_each(|host| cluster.boot(host));
    cluster.list = list.into();
}

#[track_caller]
pub fn destroy(cluster: &mut Cluster, host: HostId) {
    cluster.kill(host);
    cluster.propose(Change::Destroyed(host));
    cluster.list = cluster
        .list
        .iter()
        .copied()
        .filter(|&it| it != host)
        .collect();
}

/// Waits until every group is where the chain wants it, and stops the hosts that have left.
#[track_caller]
pub fn await_handovers(cluster: &mut Cluster) {
    cluster.sleep(30 * SECOND);
    let list = cluster.list.clone();
    cluster.hosts.retain(|host, _| list.contains(host));
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
    let chain = cluster.hosts.values().next().unwrap().chain();
    assert!(chain.all_voters().all(|host| list.contains(&host)));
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
        cluster.submit_unbound(0, batch.clone());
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
fn any_number_of_hosts_may_leave_at_once() {
    let mut cluster = Cluster::new(12);
    let ids = load(&mut cluster);
    change_list(&mut cluster, 0..2);
    await_handovers(&mut cluster);
    assert_all_complete(&mut cluster, 1, &ids);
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
        (old..all).for_each(|host| cluster.boot(host));
        for &id in &ids[..3] {
            assert_eq!(cluster.refusal(all - 1, id, open()).code, Code::Unavailable);
        }
        assert_eq!(cluster.total(|s| s.joining.into()), u64::from(all - old));
        (old..all).for_each(|host| cluster.join(host, true));
        cluster.sleep(20 * SECOND);
        assert_eq!(cluster.total(|s| s.joining.into()), 0);
        for id in ids {
            assert_eq!(cluster.refusal(all - 1, id, open()).code, Code::Conflict);
        }
    }
}

#[test]
fn an_old_host_that_has_lost_its_disk_vouches_for_no_added_one() {
    // The only host with a past dies at each point of the growth.
    for delay_ms in (0..40).step_by(4) {
        let mut cluster = Cluster::new(2);
        let ids = Vec::from_iter((0..20).map(|_| cluster.submit(0, shuffle(&[0], &[0]))));
        change_list(&mut cluster, 0..8);
        cluster.sleep(delay_ms * MILLISECOND);
        cluster.kill(0);
        cluster.replace(1);
        cluster.sleep(5 * SECOND);
        for answer in ask(&mut cluster, 2, &ids, open()) {
            assert!(
                matches!(answer, Err(Code::Unavailable | Code::Conflict)),
                "{answer:?}"
            );
        }
        cluster.boot(0);
        cluster.sleep(10 * SECOND);
        assert_eq!(
            ask(&mut cluster, 2, &ids, open()),
            vec![Err(Code::Conflict); 20]
        );
    }
}

#[test]
fn a_front_that_is_behind_waits_for_the_host_that_a_manifest_names() {
    let mut cluster = Cluster::new(6);
    cluster.join(6, false);
    cluster.boot(6);
    cluster.sleep(SECOND);
    cluster.kill(6);
    cluster.join(7, false);
    cluster.boot(7);
    cluster.sleep(10 * SECOND);
    cluster.boot(6);
    let id = cluster.submit(6, shuffle(&[6], &[7]));
    let verdict = cluster.ok(6, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
    let id = cluster.id();
    let refusal = cluster.refusal(6, id, whole(shuffle(&[6], &[8])));
    assert_eq!(refusal.code, Code::BadManifest);
}
