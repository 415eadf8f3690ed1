//! Who leads a coflow of many hosts, and what does not hold up or end its draft.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Response};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::reroutes::{completes, cut_off, flows_received};

const STABLE: HostId = 6;

fn with_transient_hosts(count: HostId) -> Cluster {
    let (mut cluster, hosts) = (Cluster::new(STABLE), STABLE..STABLE + count);
    let join = |host| Change::Join {
        host,
        machine: cluster.machine(host),
        stable: false,
    };
    cluster.propose_all(Vec::from_iter(hosts.clone().map(join)));
    cluster.list = (0..hosts.end).collect();
    hosts.take(41).for_each(|host| cluster.boot(host));
    cluster.sleep(2 * SECOND);
    cluster
}

#[test]
fn a_member_that_hears_its_steward_again_has_no_keeper_end_the_draft() {
    let mut cluster = with_transient_hosts(3);
    let ([steward, sender, receiver], id) = ([0, 1, 2].map(|it| STABLE + it), cluster.id());
    let from_keepers = (0..STABLE).flat_map(|it| [(it, steward), (steward, it)]);
    cluster.network.cuts.extend(from_keepers.clone());
    let request = cluster.start(steward, id, whole(shuffle(&[sender], &[receiver])));
    cluster.sleep(HOP);
    cut_off(&mut cluster, steward);
    cluster.sleep(2 * SECOND);
    cluster.network.cuts = from_keepers.collect();
    cluster.sleep(8 * SECOND);
    cluster.network.cuts.clear();
    assert!(matches!(cluster.finish(request), Response::Status(_)));
    completes(&mut cluster, id);
    assert_eq!(flows_received(&cluster, receiver), 1);
}

/// Loses the first sending of a share, while a dead member holds up the admission. Returns whether the sender's flow is
/// saved within `span` all the same, from a source that was read once.
fn sends_after_a_lost_share(cluster: &mut Cluster, span: Nanos) -> bool {
    let ([steward, sender, dead], id) = ([0, 1, 2].map(|it| STABLE + it), cluster.id());
    cluster.kill(dead);
    cluster.network.cuts.insert((steward, sender));
    cluster.start(steward, id, whole(shuffle(&[sender], &[0, dead])));
    cluster.network.cuts.clear();
    cluster.sleep(span);
    (flows_received(cluster, 0), cluster.checks) == (1, 0)
}

#[test]
fn a_host_that_has_restarted_acts_on_a_repeated_share_after_one_round_trip() {
    let mut cluster = with_transient_hosts(3);
    cluster.boot(STABLE + 1);
    cluster.sleep(SECOND);
    assert!(sends_after_a_lost_share(&mut cluster, 50 * MILLISECOND));
}

#[test]
fn a_first_boot_doubts_no_share_however_young_it_is() {
    let mut cluster = with_transient_hosts(3);
    cluster.boot(STABLE + 1);
    cluster.on(STABLE + 1, |host, _| host.handle_first_start());
    assert!(sends_after_a_lost_share(&mut cluster, 50 * MILLISECOND));
}

fn stewards(cluster: &Cluster) -> Vec<HostId> {
    let hosts = cluster.hosts.iter();
    Vec::from_iter(hosts.filter_map(|(&id, it)| (it.stats().coflows_stewarded > 0).then_some(id)))
}

fn from_senders(count: HostId, receivers: &[HostId]) -> Batch {
    shuffle(&Vec::from_iter(STABLE + 1..=STABLE + count), receivers)
}

#[test]
fn a_transient_host_leaves_a_submission_to_a_keeper_only_if_it_would_have_to_greet_many_members() {
    for (transient, senders, is_left) in [(300, 17, true), (300, 16, false), (200, 40, false)] {
        let mut cluster = with_transient_hosts(transient);
        let id = cluster.submit(STABLE, from_senders(senders, &[0, 1]));
        completes(&mut cluster, id);
        let stewards = stewards(&cluster);
        assert_eq!((stewards.len(), stewards[0] < STABLE), (1, is_left));
    }
}

#[test]
fn a_wide_submission_waits_for_no_dead_keeper() {
    for dead in 0..STABLE {
        let mut cluster = with_transient_hosts(300);
        cluster.kill(dead);
        let began = cluster.now;
        cluster.submit(STABLE, from_senders(40, &[(dead + 1) % STABLE]));
        assert!(cluster.now - began < SECOND / 10);
        assert!(stewards(&cluster)[0] < STABLE);
    }
}

#[test]
fn a_wide_submission_waits_for_the_keeper_that_has_it_and_outlives_that() {
    for dies in [false, true] {
        let mut cluster = with_transient_hosts(300);
        let (id, receiver) = (cluster.id(), STABLE + 1);
        let request = cluster.start(STABLE, id, whole(from_senders(40, &[receiver])));
        while stewards(&cluster).is_empty() {
            assert!(cluster.step(Nanos::MAX));
        }
        let first = stewards(&cluster)[0];
        cut_off(&mut cluster, first);
        cluster.sleep(SECOND / 2);
        match dies {
            true => cluster.kill(first),
            false => cluster.network.cuts.clear(),
        }
        assert!(matches!(cluster.finish(request), Response::Status(_)));
        completes(&mut cluster, id);
        assert_eq!(stewards(&cluster) == [first], !dies);
        assert!(dies || flows_received(&cluster, receiver) == 40);
    }
}

#[test]
fn a_member_that_hears_its_steward_again_asks_for_nothing() {
    let mut cluster = with_transient_hosts(3);
    let [steward, sender, receiver] = [0, 1, 2].map(|it| STABLE + it);
    cluster.hung.insert(sender);
    let id = cluster.submit_unbound(steward, shuffle(&[sender], &[receiver]));
    // Its next probe is due within 5 s, and it would ask 4 s after that.
    cut_off(&mut cluster, receiver);
    while cluster.hosts[&receiver].stats().peers_silent == 0 {
        assert!(cluster.step(Nanos::MAX));
    }
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    cluster.datagrams.clear();
    cluster.sleep(4 * SECOND);
    let names_it = |it: &Vec<u8>| it.windows(id.0.len()).any(|it| it == id.0);
    assert!(!cluster.datagrams.iter().any(names_it));
}

#[test]
fn a_whole_coflow_costs_no_more_datagrams_among_old_strangers_than_the_next_one() {
    let mut cluster = with_transient_hosts(9);
    cluster.sleep(125 * SECOND);
    let [first, next] = [(); 2].map(|()| {
        cluster.datagrams.clear();
        let (id, first) = (cluster.id(), Box::new(whole(from_senders(8, &[0, 1]))));
        let wait_ms = 1_000;
        cluster.ok(STABLE, id, Call::ThenWait { first, wait_ms });
        cluster.sleep(20 * MILLISECOND);
        cluster.datagrams.len()
    });
    assert!(first < next + 5, "{first}, and then {next}");
}

#[test]
fn no_member_waits_for_the_draft_of_a_steward_that_is_destroyed() {
    let mut cluster = with_transient_hosts(2);
    let (steward, sender, id) = (STABLE, STABLE + 1, cluster.id());
    cluster.start(steward, id, whole(shuffle(&[sender], &[0])));
    cluster.kill(steward);
    cluster.propose(Change::Destroyed(steward));
    assert_eq!(cluster.hosts[&sender].stats().coflows_joined, 1);
    cluster.sleep(12 * SECOND);
    assert_eq!(cluster.hosts[&sender].stats().coflows_joined, 0);
}
