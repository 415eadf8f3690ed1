//! Saved flows that are on more hosts than their receivers, or on others.

use std::collections::BTreeSet;

use tagflow_protocol::control::{self, Quota};
use tagflow_protocol::request::{Call, Code, HolderState, Holdup, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::readings::read;
use crate::reroutes::{completes, cut_off, fails, reroute, rerun};

/// Hosts 0 and 1 send to host 2, and host 5 is the steward.
pub fn complete(cluster: &mut Cluster, copies: u8) -> CoflowId {
    cluster.caller.spare_copies = copies - 1;
    let id = cluster.submit(5, shuffle(&[0, 1], &[2]));
    completes(cluster, id);
    id
}

pub fn delete_sources(cluster: &mut Cluster) {
    (cluster.files).extend(["data-0", "data-1"].map(|path| (path.into(), None)));
}

/// The running hosts that have a flow on their disks.
pub fn holders(cluster: &Cluster, index: u32) -> Vec<HostId> {
    let has_it = |host: &HostId| {
        let mut keys = cluster.disks[host].flows.keys();
        keys.any(|key| key.with_copy(0).flow.index == index)
    };
    cluster.hosts.keys().copied().filter(has_it).collect()
}

pub fn second(cluster: &Cluster) -> HostId {
    let others = holders(cluster, 0).into_iter().filter(|&host| host != 2);
    let [second] = others.collect::<Vec<_>>()[..] else {
        panic!("{:?}", holders(cluster, 0));
    };
    second
}

pub fn risks(cluster: &mut Cluster, id: CoflowId) -> Vec<(HostId, HolderState)> {
    let at = *cluster.hosts.keys().last().unwrap();
    let risks = cluster.ok(at, id, Call::Status).risks.into_iter();
    let holders = risks.flat_map(|risk| risk.holders);
    holders.map(|it| (it.host, it.state)).collect()
}

pub fn start_moving(cluster: &mut Cluster, host: HostId) {
    cluster.on(host, |host, now| {
        host.set_draining(true);
        host.set_moving(now, true);
    });
}

pub fn unmoved(cluster: &Cluster, host: HostId) -> Option<u64> {
    cluster.hosts[&host].stats().coflows_unmoved
}

pub fn set_capacities(cluster: &mut Cluster, hosts: impl IntoIterator<Item = HostId>, bytes: u64) {
    for host in hosts {
        cluster.capacities.insert(host, bytes);
        cluster.report_space(host);
    }
}

#[track_caller]
pub fn releases_everything(cluster: &mut Cluster, id: CoflowId) {
    let at = *cluster.hosts.keys().last().unwrap();
    cluster.ok(at, id, Call::Release);
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|it| it.coflows_joined + it.bytes_reserved), 0);
    assert_eq!(holders(cluster, 0), []);
}

#[test]
fn at_the_verdict_each_flow_is_in_two_racks_and_the_copies_are_spread() {
    let mut cluster = Cluster::new(0);
    cluster.rack_size = Some(4);
    cluster.found(8);
    cluster.sleep(SECOND);
    cluster.caller.spare_copies = 1;
    let all = Vec::from_iter(0..8);
    let id = cluster.submit(5, shuffle(&all, &all));
    completes(&mut cluster, id);
    for index in 0..64 {
        let racks = holders(&cluster, index).into_iter().map(|host| host / 4);
        assert_eq!(Vec::from_iter(racks), [0, 1]);
    }
    assert!((0..8).all(|host| cluster.stored_bytes(host) == 16 * FLOW_BYTES));
    releases_everything(&mut cluster, id);
}

#[test]
fn the_verdict_waits_for_the_second_sync() {
    let mut cluster = Cluster::new(8);
    (cluster.paces).extend((0..8).filter(|&it| it != 2).map(|it| (it, (FLOW_BYTES, 0))));
    cluster.caller.spare_copies = 1;
    let id = cluster.submit(5, shuffle(&[0, 1], &[2]));
    cluster.sleep(1_900 * MILLISECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
    assert_eq!(read(&mut cluster, 2, id), Ok(0));
    let second = second(&cluster);
    assert_eq!(read(&mut cluster, second, id), Err(Code::WrongHost));
    completes(&mut cluster, id);
    assert_eq!(read(&mut cluster, second, id), Ok(0));

    cluster.caller.spare_copies = 0;
    let again = whole(shuffle(&[0, 1], &[2]));
    assert_eq!(cluster.refusal(3, id, again).code, Code::Conflict);
}

#[test]
fn second_copies_go_to_stable_hosts() {
    let mut cluster = Cluster::new(8);
    let stable = false;
    let demote = |host| control::membership::Change::SetStable { host, stable };
    cluster.propose_all([0, 1, 2, 3, 4].map(demote));
    cluster.sleep(30 * SECOND);
    for _ in 0..12 {
        complete(&mut cluster, 2);
    }
    assert_eq!(holders(&cluster, 0), [2, 5, 6, 7]);
}

#[test]
fn a_lone_host_refuses_two_copies() {
    let mut cluster = Cluster::new(1);
    let id = cluster.id();
    cluster.caller.spare_copies = 1;
    let refusal = cluster.refusal(0, id, whole(shuffle(&[0], &[0])));
    assert_eq!(refusal.code, Code::BadManifest);
}

#[test]
fn a_copy_goes_where_there_is_room_and_otherwise_waits_and_says_so() {
    for frees in [true, false] {
        let mut cluster = Cluster::new(8);
        set_capacities(&mut cluster, [0, 1, 3, 4, 5, 6, 7], FLOW_BYTES);
        cluster.caller.spare_copies = 1;
        let id = cluster.submit(5, shuffle(&[0, 1], &[2]));
        cluster.sleep(20 * SECOND);
        let status = cluster.ok(5, id, Call::Status);
        assert!(
            status.holdups.iter().any(|it| it.1 == Holdup::NoRoom),
            "{status:?}"
        );
        if frees {
            set_capacities(&mut cluster, [6], 1 << 20);
            assert_eq!(
                cluster.ok(5, id, Call::Wait).verdict,
                Some(Verdict::Complete)
            );
            assert_eq!(holders(&cluster, 0), [2, 6]);
        } else {
            assert_eq!(fails(&mut cluster, id), Code::NoSpace);
            assert_eq!(read(&mut cluster, 2, id), Ok(0));
        }
    }
}

#[test]
fn a_copy_counts_against_its_tenants_quota() {
    let default_quota = Quota {
        bytes: Some(3 * FLOW_BYTES),
        coflows: None,
    };
    let mut cluster = Cluster::with(
        2,
        control::Config {
            default_quota,
            ..Default::default()
        },
    );
    cluster.caller.spare_copies = 1;
    let id = cluster.submit(0, shuffle(&[0, 1], &[0]));
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    let next = cluster.id();
    let refusal = cluster.refusal(0, next, whole(shuffle(&[0, 1], &[1])));
    assert_eq!((refusal.code, refusal.host), (Code::OverQuota, Some(1)));
}

#[test]
fn dead_and_unreachable_holders_are_passed_over_before_the_verdict() {
    let mut cluster = Cluster::new(8);
    cluster.kill(7);
    cluster.network.cuts.extend([(2, 3), (4, 2)]);
    cluster.caller.spare_copies = 1;
    let ids = [(); 20].map(|()| cluster.submit(5, shuffle(&[0, 1], &[2])));
    for id in ids {
        assert_eq!(
            cluster.ok(5, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
    }
    assert_eq!(holders(&cluster, 0), [0, 1, 2, 5, 6]);
}

#[test]
fn a_receiver_that_dies_before_its_lot_is_copied_fails_the_coflow() {
    let mut cluster = Cluster::new(8);
    set_capacities(&mut cluster, [0, 1, 3, 4, 5, 6, 7], FLOW_BYTES);
    cluster.caller.spare_copies = 1;
    let id = cluster.submit(5, shuffle(&[0, 1], &[2]));
    cluster.sleep(3 * SECOND);
    cluster.kill(2);
    set_capacities(&mut cluster, [0, 1, 3, 4, 5, 6, 7], 1 << 20);
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
}

#[test]
fn two_copies_are_complete_only_on_two_hosts_that_answer() {
    for (dead_for, returns) in [(0, false), (10 * SECOND, false), (10 * SECOND, true)] {
        let mut cluster = Cluster::new(8);
        cluster.caller.spare_copies = 1;
        let (id, batch) = (cluster.id(), shuffle(&[0, 1], &[2]));
        cluster.ok(5, id, open());
        cluster.ok(5, id, Call::Add { number: 0, batch });
        cluster.sleep(2 * SECOND);
        cut_off(&mut cluster, 2);
        cluster.sleep(dead_for);
        cluster.ok(5, id, Call::Seal);
        cluster.sleep(10 * SECOND);
        assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
        if returns {
            cluster.network.cuts.clear();
            assert_eq!(
                cluster.ok(5, id, Call::Wait).verdict,
                Some(Verdict::Complete)
            );
        } else {
            assert_eq!(fails(&mut cluster, id), Code::HostLost);
        }
    }
}

#[test]
fn a_spare_copy_stays_until_a_receiver_that_returns_has_read_its_own() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    let damaged = *cluster.disks[&2].flows.keys().next().unwrap();
    cluster.kill(2);
    leave(&mut cluster, 0);
    cluster.unreadable.insert(damaged);
    cluster.sleep(SECOND);
    cluster.boot(2);
    cluster.sleep(20 * SECOND);
    assert!(!cluster.disks[&2].flows.contains_key(&damaged));
    assert_eq!(
        (holders(&cluster, 0), read(&mut cluster, 2, id)),
        (vec![2], Ok(0))
    );
}

#[test]
fn a_flow_that_is_lost_for_good_keeps_no_host_from_leaving() {
    let mut cluster = Cluster::new(12);
    let id = complete(&mut cluster, 1);
    delete_sources(&mut cluster);
    set_capacities(&mut cluster, [0, 1], 1);
    cluster
        .unreadable
        .extend(cluster.disks[&2].flows.keys().next_back());
    for _ in 0..2 {
        let leaver = holders(&cluster, 0)[0];
        leave(&mut cluster, leaver);
        cluster.propose_all([control::membership::Change::Leave(leaver)]);
        cluster.sleep(10 * SECOND);
    }
    let heir = holders(&cluster, 0)[0];
    assert_eq!(read(&mut cluster, heir, id), Ok(0));
    assert_eq!(cluster.refusal(heir, id, locate(0, 1)).code, Code::DataLost);
}

#[test]
fn copies_follow_batches_reroutes_and_a_stand_ins_other_bytes() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.caller.spare_copies = 1;
    cluster.ok(5, id, open());
    cluster.files.insert("rerun".into(), Some(4));
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[2, 3]),
    };
    for call in [
        add(0),
        add(1),
        reroute(0, &[], &[(3, 4)]),
        rerun(1, 0, 1, 6),
        add(2),
    ] {
        cluster.ok(5, id, call);
        cluster.sleep(SECOND);
    }
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.sleep(SECOND);
    let flows = cluster.disks.values().flat_map(|disk| disk.flows.values());
    assert_eq!(flows.clone().count(), 12);
    assert!(
        flows
            .clone()
            .all(|it| it.sums == Some(sums_of([4, 0, 0][it.key.flow.batch as usize])))
    );
}

#[test]
fn either_holder_is_refilled_from_the_other() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    delete_sources(&mut cluster);
    let both = holders(&cluster, 0);
    for &host in both.iter().cycle().take(4) {
        cluster.replace(host);
        cluster.sleep(10 * SECOND);
        assert_eq!(
            [holders(&cluster, 0), holders(&cluster, 1)],
            [both.clone(), both.clone()]
        );
        assert_eq!(read(&mut cluster, host, id), Ok(0));
    }
    releases_everything(&mut cluster, id);
}

#[test]
fn a_former_sender_refills_its_receiver_from_its_copy() {
    let mut cluster = Cluster::new(4);
    set_capacities(&mut cluster, [0, 3], FLOW_BYTES / 2);
    cluster.caller.spare_copies = 1;
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    let (add, moves) = (Call::Add { number: 0, batch }, reroute(0, &[(1, 0)], &[]));
    for call in [open(), add, moves, Call::Seal] {
        cluster.ok(3, id, call);
    }
    cluster.ok(3, id, Call::Wait);
    assert_eq!(holders(&cluster, 0), [1, 2]);
    delete_sources(&mut cluster);
    cluster.replace(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(holders(&cluster, 0), [1, 2]);
}

#[test]
fn a_damaged_flow_comes_from_the_other_holder_or_else_from_its_source() {
    for (damaged, has_source) in [(1, false), (2, true), (2, false)] {
        for first in 0..2 {
            let mut cluster = Cluster::new(8);
            let id = complete(&mut cluster, 2);
            if !has_source {
                delete_sources(&mut cluster);
            }
            let mut both = holders(&cluster, 0);
            both.rotate_left(first);
            for host in &both[..damaged] {
                let key = *cluster.disks[host].flows.keys().next().unwrap();
                cluster.unreadable.insert(key);
                cluster.on(*host, |host, now| host.handle_damage(now, key));
            }
            let wanted = (damaged == 1 || has_source)
                .then_some(0)
                .ok_or(Code::DataLost);
            for host in both {
                let start = cluster.now;
                assert_eq!(read(&mut cluster, host, id), wanted);
                assert!(cluster.now - start < SECOND);
            }
            releases_everything(&mut cluster, id);
        }
    }
}

#[test]
fn a_flow_is_not_called_lost_while_a_silent_holder_may_have_it() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    delete_sources(&mut cluster);
    let second = second(&cluster);
    cluster.kill(second);
    cluster.replace(2);
    for _ in 0..2 {
        assert_eq!(read(&mut cluster, 2, id), Err(Code::HostLost));
        cluster.sleep(100 * SECOND);
    }
    cluster.boot(second);
    cluster.sleep(10 * SECOND);
    assert_eq!(BTreeSet::from_iter(holders(&cluster, 0)).len(), 2);
    assert_eq!(read(&mut cluster, 2, id), Ok(0));
}

#[test]
fn a_dead_holder_is_shown_and_replaced_and_its_return_leaves_two_copies() {
    for is_receiver in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 2);
        delete_sources(&mut cluster);
        let [dead, live] = [[second(&cluster), 2], [2, second(&cluster)]][usize::from(is_receiver)];
        cluster.kill(dead);
        cluster.sleep(10 * SECOND);
        let shown = risks(&mut cluster, id);
        assert!(
            shown.contains(&(dead, HolderState::Silent))
                && shown.contains(&(live, HolderState::Whole))
        );
        let outsider = (0..8).find(|host| ![dead, live].contains(host)).unwrap();
        assert_eq!(cluster.refusal(outsider, id, locate(0, 0)).host, Some(live));
        cluster.sleep(15 * SECOND);
        assert_eq!(risks(&mut cluster, id), []);
        assert_eq!(holders(&cluster, 0).len(), 2);
        cluster.boot(dead);
        cluster.sleep(10 * SECOND);
        let left = holders(&cluster, 0);
        assert!(left.len() == 2 && left.contains(&2), "{left:?}");
        assert!(
            left.iter()
                .all(|&host| read(&mut cluster, host, id) == Ok(0))
        );
    }
}

#[test]
fn a_copy_whose_release_has_expired_is_deleted() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    cluster.sleep(SECOND);
    let second = second(&cluster);
    cluster.kill(second);
    releases_everything(&mut cluster, id);
    cluster.sleep(cluster.limits.retention + 200 * SECOND);
    cluster.boot(second);
    cluster.sleep(100 * SECOND);
    assert_eq!(holders(&cluster, 0), []);
}

#[test]
fn a_receiver_is_rerouted_after_the_verdict_from_its_copy_or_from_the_sources() {
    for (is_dead, to) in [(false, 6), (true, 6), (true, 1)] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 1);
        if is_dead {
            cluster.kill(2);
            cluster.sleep(100 * SECOND);
            assert_eq!(risks(&mut cluster, id), [(2, HolderState::Silent)]);
        } else {
            delete_sources(&mut cluster);
        }
        for at in [3, 4] {
            cluster.ok(at, id, reroute(0, &[], &[(2, to)]));
            assert_eq!(read(&mut cluster, to, id), Ok(0));
        }
        let other = reroute(0, &[], &[(2, 7)]);
        assert_eq!(cluster.refusal(3, id, other).code, Code::Conflict);
        cluster.boot(2);
        cluster.sleep(10 * SECOND);
        assert_eq!([holders(&cluster, 0), holders(&cluster, 1)], [[to], [to]]);
        assert_eq!(cluster.refusal(2, id, locate(0, 0)).host, Some(to));
        let Response::Inventory(all) = cluster.call(3, id, Call::Inventory) else {
            panic!("no inventory");
        };
        assert!(all.len() == 1 && all[0].host == to && all[0].stock.is_some());

        cluster.ok(3, id, reroute(1, &[], &[(to, 2)]));
        cluster.sleep(SECOND);
        assert_eq!(
            (holders(&cluster, 0), read(&mut cluster, 2, id)),
            (vec![2], Ok(0))
        );
        releases_everything(&mut cluster, id);
    }
}

#[test]
fn a_rerouted_receiver_keeps_its_flows_if_their_source_has_changed() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    cluster.files.insert("data-0".into(), Some(3));
    cut_off(&mut cluster, 2);
    cluster.ok(3, id, reroute(0, &[], &[(2, 6)]));
    assert_eq!(read(&mut cluster, 6, id), Err(Code::HostLost));
    cluster.sleep(100 * SECOND);
    assert_eq!(holders(&cluster, 0), [2]);
    cluster.network.cuts.clear();
    cluster.sleep(10 * SECOND);
    assert_eq!(
        (holders(&cluster, 0), read(&mut cluster, 6, id)),
        (vec![6], Ok(0))
    );
}

#[test]
fn a_host_that_leaves_spreads_its_flows_over_the_others() {
    let mut cluster = Cluster::new(8);
    let ids = [1, 2]
        .repeat(10)
        .into_iter()
        .map(|copies| complete(&mut cluster, copies));
    let ids = Vec::from_iter(ids);
    delete_sources(&mut cluster);
    for leaver in [0, 2] {
        start_moving(&mut cluster, leaver);
        if leaver == 2 {
            cluster.boot(leaver);
        }
        cluster.sleep(3 * SECOND);
        assert_eq!(
            (unmoved(&cluster, leaver), cluster.stored_bytes(leaver)),
            (Some(0), 0)
        );
    }
    assert_eq!(holders(&cluster, 0), [1, 3, 4, 5, 6, 7]);
    let bytes = (0..8).map(|host| cluster.stored_bytes(host));
    assert_eq!(bytes.sum::<u64>(), 60 * FLOW_BYTES);
    for id in ids {
        let home = cluster.refusal(2, id, locate(0, 0)).host.unwrap();
        assert_eq!(
            (read(&mut cluster, home, id), risks(&mut cluster, id)),
            (Ok(0), vec![])
        );
    }
}

/// Runs until the host may be stopped, and stops it at that very moment.
pub fn leave(cluster: &mut Cluster, host: HostId) {
    start_moving(cluster, host);
    let end = cluster.now + 60 * SECOND;
    while unmoved(cluster, host) != Some(0) {
        assert!(cluster.step(end), "host {host} cannot leave");
    }
    cluster.kill(host);
}

#[test]
fn a_sender_leaves_at_once_if_its_flows_are_safe() {
    let mut cluster = Cluster::new(8);
    complete(&mut cluster, 1);
    let start = cluster.now;
    leave(&mut cluster, 0);
    assert!(cluster.now - start < 10 * MILLISECOND);
    assert_eq!(holders(&cluster, 0), [2]);
}

#[test]
fn a_sender_does_not_leave_with_a_last_copy() {
    for (copies, was_excused, is_wiped) in [
        (1, false, false),
        (1, true, false),
        (2, false, false),
        (1, false, true),
        (1, true, true),
    ] {
        let mut cluster = Cluster::new(12);
        let id = complete(&mut cluster, copies);
        if was_excused {
            start_moving(&mut cluster, 0);
        }
        cluster.sleep(SECOND);
        for host in holders(&cluster, 0) {
            match is_wiped {
                true => cluster.replace(host),
                false => cluster.kill(host),
            }
        }
        leave(&mut cluster, 0);
        let holder = holders(&cluster, 0)[0];
        assert_eq!(read(&mut cluster, holder, id), Ok(0));
    }
}

#[test]
fn a_sender_mends_damage_that_nobody_has_seen_before_it_leaves() {
    let mut cluster = Cluster::new(8);
    complete(&mut cluster, 1);
    let damaged = *cluster.disks[&2].flows.keys().next().unwrap();
    cluster.unreadable.insert(damaged);
    leave(&mut cluster, 0);
    cluster.sleep(SECOND);
    assert!(!cluster.disks[&2].flows.contains_key(&damaged));
    assert_eq!(holders(&cluster, 0), [2]);
}

#[test]
fn a_sender_is_needed_again_once_its_receiver_dies_and_until_it_returns() {
    let mut cluster = Cluster::new(8);
    complete(&mut cluster, 1);
    set_capacities(&mut cluster, [0, 1, 3, 4, 5, 6, 7], 1);
    start_moving(&mut cluster, 0);
    cluster.sleep(SECOND);
    cluster.kill(2);
    cluster.sleep(100 * SECOND);
    assert_eq!(unmoved(&cluster, 0), Some(1));
    cluster.boot(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(unmoved(&cluster, 0), Some(0));
}

#[test]
fn a_sender_need_not_stay_for_a_source_that_is_spoilt_or_for_another_senders() {
    for (path, version) in [("data-0", None), ("data-0", Some(3)), ("data-1", None)] {
        let mut cluster = Cluster::new(8);
        complete(&mut cluster, 1);
        cluster.files.insert(path.into(), version);
        cluster.kill(2);
        leave(&mut cluster, 0);
        assert_eq!(holders(&cluster, 0).len(), usize::from(path == "data-1"));
    }
}

#[test]
fn a_move_with_no_room_waits_says_so_and_deletes_nothing() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    set_capacities(&mut cluster, [0, 1, 3, 4, 5, 6, 7], FLOW_BYTES);
    start_moving(&mut cluster, 2);
    cluster.sleep(200 * SECOND);
    assert_eq!(
        (unmoved(&cluster, 2), read(&mut cluster, 2, id)),
        (Some(1), Ok(0))
    );
    let obstacle = cluster.ok(3, id, Call::Status).risks.remove(0).obstacle;
    assert_eq!(obstacle.unwrap().code, Code::NoSpace);
    set_capacities(&mut cluster, [4], 1 << 20);
    cluster.sleep(40 * SECOND);
    assert_eq!(
        (unmoved(&cluster, 2), holders(&cluster, 0)),
        (Some(0), vec![4])
    );
}

#[test]
fn a_move_goes_to_the_only_sender_last() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[0], &[1, 2, 3, 4, 5]));
    completes(&mut cluster, id);
    start_moving(&mut cluster, 1);
    cluster.sleep(10 * SECOND);
    assert!(matches!(holders(&cluster, 0)[..], [2..=5]));

    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[0], &[1, 2, 3, 4, 5]));
    completes(&mut cluster, id);
    set_capacities(&mut cluster, 2..6, FLOW_BYTES);
    start_moving(&mut cluster, 1);
    cluster.sleep(60 * SECOND);
    assert_eq!(holders(&cluster, 0), [0]);
}

/// A copy is made, and then the receiver's lot is moved. After each event of that, one host loses its disk.
#[test]
fn no_single_loss_at_any_step_costs_a_flow() {
    for victim in 0..4 {
        for steps in (0..).step_by(3) {
            let mut cluster = Cluster::new(4);
            cluster.caller.spare_copies = 1;
            let (id, first) = (cluster.id(), Box::new(whole(shuffle(&[0, 1], &[2]))));
            let wait_ms = 10_000;
            let request = cluster.start(3, id, Call::ThenWait { first, wait_ms });
            let (end, mut is_moving, mut has_more) = (cluster.now + 50 * MILLISECOND, false, true);
            for _ in 0..steps {
                has_more = cluster.step(end);
                if cluster.take_reply(request).is_some() {
                    delete_sources(&mut cluster);
                    start_moving(&mut cluster, 2);
                    is_moving = true;
                }
            }
            cluster.replace(victim);
            if !is_moving {
                cluster.sleep(SECOND);
                cluster.ok(3, id, whole(shuffle(&[0, 1], &[2])));
            }
            cluster.sleep(15 * SECOND);
            let status = cluster.ok(3, id, Call::Status);
            assert_eq!(
                (status.verdict, status.risks),
                (Some(Verdict::Complete), vec![]),
                "{victim} {steps}"
            );
            let both = holders(&cluster, 0);
            assert_eq!(
                (both.len(), &both),
                (2, &holders(&cluster, 1)),
                "{victim} {steps}"
            );
            assert!(
                both.iter()
                    .all(|&host| read(&mut cluster, host, id) == Ok(0))
            );
            if !has_more {
                assert!(is_moving);
                break;
            }
        }
    }
}

#[test]
fn a_sources_late_answer_loses_no_flow_that_a_returned_holder_has() {
    let mut cluster = Cluster::new(12);
    set_capacities(&mut cluster, [0, 1, 5], FLOW_BYTES / 2);
    let id = complete(&mut cluster, 2);
    let second = second(&cluster);
    delete_sources(&mut cluster);
    cluster.kill(second);
    crate::moves::isolate(&mut cluster, &[0]);
    cluster.sleep(8 * SECOND);
    cluster.unreadable.extend(cluster.disks[&2].flows.keys());
    for key in cluster.unreadable.clone() {
        cluster.on(2, |host, now| host.handle_damage(now, key));
    }
    cluster.sleep(SECOND);
    cluster.network.data_delay = 2 * SECOND;
    cluster.boot(second);
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    assert_eq!(read(&mut cluster, 2, id), Ok(0));
}

#[test]
fn a_copy_gets_a_flow_again_though_its_request_overtakes_its_acknowledgement() {
    for steps in 0..12 {
        let mut cluster = Cluster::new(8);
        (cluster.caller.spare_copies, cluster.reread_time) = (1, 0);
        // The supplier hears of the acknowledgement late.
        cluster.on(2, |host, _| host.set_lag(20 * MILLISECOND));
        let (id, batch) = (cluster.id(), shuffle(&[0, 1], &[2]));
        cluster.ok(5, id, open());
        cluster.start(5, id, Call::Add { number: 0, batch });
        let (host, key) = loop {
            cluster.step(u64::MAX);
            let disks = cluster.disks.iter().filter(|it| *it.0 != 2);
            let mut flows =
                disks.flat_map(|(&host, it)| it.flows.values().map(move |it| (host, it)));
            if let Some((host, flow)) = flows.find(|it| it.1.sums.is_some()) {
                break (host, flow.key);
            }
        };
        (0..steps).for_each(|_| _ = cluster.step(u64::MAX));
        cluster.unreadable.insert(key);
        cluster.on(host, |host, now| host.handle_damage(now, key));
        cluster.ok(5, id, Call::Seal);
        cluster.sleep(3 * SECOND);
        assert_eq!(
            cluster.ok(5, id, Call::Status).verdict,
            Some(Verdict::Complete),
            "{steps}"
        );
    }
}

#[test]
fn a_reroute_back_to_the_receiver_stands_whenever_it_comes() {
    for events in 0.. {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 1);
        delete_sources(&mut cluster);
        cluster
            .record_times
            .extend((0..8).map(|it| (it, 5 * MILLISECOND)));
        cluster.ok(5, id, reroute(0, &[], &[(2, 6)]));
        (0..events).for_each(|_| _ = cluster.step(cluster.now + SECOND));
        let has_moved = holders(&cluster, 0) == [6];
        cluster.ok(5, id, reroute(1, &[], &[(6, 2)]));
        cluster.sleep(20 * SECOND);
        assert_eq!(holders(&cluster, 0), [2], "after {events} events");
        if has_moved {
            break;
        }
    }
}

#[test]
fn an_heir_that_lacks_a_flow_can_leave_once_another_has_more() {
    for has_failed in [false, true] {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[0, 1], &[2]));
        cluster.ok(5, id, open());
        cluster.ok(5, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        if has_failed {
            cluster.ok(5, id, Call::Cancel);
        }
        set_capacities(&mut cluster, [0, 1, 5], FLOW_BYTES / 2);
        start_moving(&mut cluster, 2);
        cluster.sleep(20 * SECOND);
        let heir = second(&cluster);
        cluster.kill(2);
        start_moving(&mut cluster, heir);
        cluster.sleep(20 * SECOND);
        let full = holders(&cluster, 0);
        assert_eq!(full.len(), 2);
        let others = [3, 4, 6, 7].into_iter().filter(|it| !full.contains(it));
        set_capacities(&mut cluster, others, FLOW_BYTES / 2);
        let (key, _) = cluster
            .disks
            .get_mut(&heir)
            .unwrap()
            .flows
            .pop_first()
            .unwrap();
        cluster.on(heir, |it, now| it.handle_damage(now, key));
        cluster.sleep(20 * SECOND);
        assert_eq!(unmoved(&cluster, heir), Some(0), "failed: {has_failed}");
        assert_eq!(holders(&cluster, 0).len(), 1);
    }
}
