//! When a silent steward is replaced, and when it is not.

use tagflow_protocol::request::{Call, Response};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::reroutes::cut_off;

fn stewards(cluster: &Cluster) -> Vec<HostId> {
    let hosts = cluster.hosts.iter();
    Vec::from_iter(hosts.filter_map(|(&id, it)| (it.stats().coflows_stewarded > 0).then_some(id)))
}

fn opened_at(steward: HostId) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    for host in 6..8 {
        cluster.join(host, false);
        cluster.boot(host);
    }
    cluster.sleep(2 * SECOND);
    let id = cluster.id();
    cluster.ok(steward, id, open());
    cluster.sleep(SECOND);
    (cluster, id)
}

#[test]
fn a_clients_call_replaces_no_steward_that_the_keepers_hear() {
    let (mut cluster, id) = opened_at(6);
    let (number, batch) = (0, shuffle(&[7], &[0]));
    cluster.ok(6, id, Call::Add { number, batch });
    cut_off(&mut cluster, 7);
    let call = cluster.start(7, id, Call::Status);
    cluster.sleep(2 * SECOND);
    cluster.network.cuts.clear();
    assert!(matches!(cluster.finish(call), Response::Status(_)));
    cluster.sleep(5 * SECOND);
    assert_eq!(stewards(&cluster), [6]);
}

#[test]
fn a_clients_call_still_has_a_dead_steward_replaced_soon() {
    let (mut cluster, id) = opened_at(6);
    cluster.kill(6);
    let began = cluster.now;
    cluster.ok(7, id, Call::Status);
    assert!(cluster.now - began < 3 * SECOND, "{}", cluster.now - began);
}

/// Silences each new steward for so long, as a step would that it cannot divide. Returns how many there were.
fn stewards_that_each_stall_for(stall: Nanos) -> usize {
    let (mut cluster, id) = opened_at(6);
    let mut steward = 6;
    for count in 1..10 {
        cut_off(&mut cluster, steward);
        let until = cluster.now + stall;
        while cluster.now < until && stewards(&cluster) == [steward] {
            cluster.sleep(10 * MILLISECOND);
        }
        cluster.sleep(50 * MILLISECOND);
        cluster.network.cuts.clear();
        cluster.sleep(SECOND);
        cluster.ok(7, id, Call::Status);
        match stewards(&cluster)[..] {
            [same] if same == steward => return count,
            [next] => steward = next,
            ref others => panic!("{others:?}"),
        }
    }
    10
}

#[test]
fn stewards_that_stall_in_turn_are_given_ever_more_time() {
    let count = stewards_that_each_stall_for(4 * SECOND);
    assert!((3..=5).contains(&count), "{count}");
}
