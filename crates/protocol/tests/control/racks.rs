//! Whole racks that die, leave, or are replaced.

use std::ops::Range;

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{HostId, SECOND};

use crate::cluster::*;
use crate::membership::{assert_all_complete, await_handovers, change_list, load};

fn racked(racks: HostId, size: HostId) -> Cluster {
    let mut cluster = Cluster::new(0);
    cluster.rack_size = Some(size);
    cluster.found(racks * size);
    cluster.sleep(SECOND);
    cluster
}

fn kill(cluster: &mut Cluster, hosts: Range<HostId>) {
    hosts.for_each(|host| cluster.kill(host));
}

#[track_caller]
fn assert_prompt(cluster: &mut Cluster) {
    for _ in 0..100 {
        let start = cluster.now;
        let id = cluster.submit(0, shuffle(&[0], &[1]));
        let verdict = cluster.ok(0, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        assert!(cluster.now - start < SECOND / 100);
    }
}

#[test]
fn a_dead_rack_blocks_no_coflow_outside_it() {
    for (racks, size) in [(3, 2), (3, 10), (4, 4)] {
        let mut cluster = racked(racks, size);
        let ids = load(&mut cluster);
        kill(&mut cluster, size..2 * size);
        assert_prompt(&mut cluster);
        assert_all_complete(&mut cluster, 0, &ids);
    }
}

#[test]
fn a_call_does_not_wait_to_learn_that_a_keeper_is_dead() {
    let mut cluster = racked(3, 10);
    let ids: Vec<_> = (0..20)
        .map(|_| cluster.submit(0, shuffle(&[0], &[1])))
        .collect();
    cluster.sleep(10 * SECOND);
    kill(&mut cluster, 20..30);
    for (host, id) in (0..).zip(ids) {
        let start = cluster.now;
        cluster.ok(host, id, Call::Status);
        assert!(cluster.now - start < SECOND / 4, "{}", cluster.now - start);
    }
}

#[test]
fn registers_placed_before_racks_were_named_are_still_found() {
    let mut cluster = Cluster::new(12);
    let ids = load(&mut cluster);
    cluster.rack_size = Some(4);
    let machines = Vec::from_iter((0..12).map(|host| (host, cluster.machine(host))));
    cluster.propose_all(
        machines
            .into_iter()
            .map(|(host, machine)| Change::Update { host, machine }),
    );
    assert_all_complete(&mut cluster, 11, &ids);
    await_handovers(&mut cluster);
    kill(&mut cluster, 4..8);
    assert_prompt(&mut cluster);
    assert_all_complete(&mut cluster, 11, &ids);
}

#[test]
fn a_dead_rack_of_40_is_removed_and_hundreds_are_added_in_one_step() {
    let mut cluster = racked(3, 40);
    let ids = load(&mut cluster);
    kill(&mut cluster, 80..120);
    change_list(&mut cluster, (0..80).chain(120..320));
    assert_all_complete(&mut cluster, 319, &ids);
    await_handovers(&mut cluster);
    assert_prompt(&mut cluster);
}

#[test]
fn handovers_end_while_a_rack_is_dead() {
    let mut cluster = racked(4, 4);
    let ids = load(&mut cluster);
    kill(&mut cluster, 4..8);
    change_list(&mut cluster, 0..20);
    cluster.sleep(40 * SECOND);
    await_handovers(&mut cluster);
    assert_all_complete(&mut cluster, 19, &ids);
}

#[test]
fn every_rack_of_40_can_be_replaced_in_turn() {
    let mut cluster = racked(3, 40);
    let ids = load(&mut cluster);
    for rack in [0..40, 40..80, 80..120] {
        kill(&mut cluster, rack.clone());
        rack.for_each(|host| cluster.replace(host));
        await_handovers(&mut cluster);
        assert_eq!(cluster.total(|stats| stats.coflows_kept), 6 * 60);
    }
    assert_all_complete(&mut cluster, 0, &ids);
}
