//! Keepers that may have forgotten: any that has started since a coflow's ID was made.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::overload::dated;

/// Has only the first quorum of a cluster of keepers complete an open coflow. All of those but the
/// last then go back to a backup, and the last stays down. Returns that host.
fn forget_verdict(cluster: &mut Cluster, id: CoflowId, backup_has_it: bool) -> HostId {
    let size = cluster.list.len() as HostId;
    let last = size / 2;
    let mut backup = cluster.disks.clone();
    (last + 1..size).for_each(|host| cluster.kill(host));
    cluster.ok(last, id, open());
    cluster.sleep(SECOND);
    if backup_has_it {
        backup = cluster.disks.clone();
    }
    cluster.ok(last, id, Call::Seal);
    let verdict = cluster.ok(last, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
    (0..size).for_each(|host| cluster.kill(host));
    cluster.sleep(2 * SECOND);
    for host in 0..last {
        cluster.disks.insert(host, backup[&host].clone());
    }
    (0..size)
        .filter(|&h| h != last)
        .for_each(|h| cluster.boot(h));
    last
}

#[test]
fn restored_keepers_give_no_second_verdict_while_one_remembers() {
    for size in [3, 4, 6] {
        for backup_has_it in [true, false] {
            let mut cluster = Cluster::new(size);
            let id = cluster.id();
            let last = forget_verdict(&mut cluster, id, backup_has_it);
            for call in [Call::Cancel, open(), Call::Status] {
                assert_eq!(cluster.refusal(0, id, call).code, Code::Unavailable);
            }
            cluster.boot(last);
            let verdict = cluster.ok(0, id, Call::Cancel).verdict;
            assert_eq!(verdict, Some(Verdict::Complete));
        }
    }
}

#[test]
fn an_id_from_the_future_does_not_pass_for_a_new_one() {
    let mut cluster = Cluster::new(6);
    cluster.sleep(4_000 * SECOND);
    let id = dated(&mut cluster, 3_600_000);
    forget_verdict(&mut cluster, id, false);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);

    // Its time comes, but the keepers have a trace of it.
    let mut cluster = Cluster::new(6);
    cluster.sleep(4_000 * SECOND);
    let id = dated(&mut cluster, 10_000);
    forget_verdict(&mut cluster, id, true);
    assert_eq!(cluster.refusal(0, id, Call::Cancel).code, Code::Unavailable);

    // Among three it could, in time, so all must vote on it until then.
    let mut cluster = Cluster::new(3);
    cluster.sleep(4_000 * SECOND);
    let id = dated(&mut cluster, 30_000);
    cluster.kill(2);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);
    cluster.ok(0, id, open());
}

#[test]
fn new_coflows_do_not_wait_after_a_power_cut_with_a_host_still_down() {
    for size in [3, 4, 6] {
        let mut cluster = Cluster::new(size);
        let old = cluster.submit(0, shuffle(&[0], &[1]));
        (0..size).for_each(|host| cluster.kill(host));
        cluster.sleep(SECOND);
        (0..size - 1).for_each(|host| cluster.boot(host));
        let start = cluster.now;
        let new = cluster.submit(0, shuffle(&[0], &[1]));
        let verdict = cluster.ok(0, new, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        assert!(cluster.now - start < 10 * MILLISECOND);
        assert_eq!(
            cluster.refusal(1, old, locate(0, 0)).code,
            Code::Unavailable
        );
        assert!(cluster.total(|stats| stats.handovers_left) > 0);

        // The host never returns, and the operator removes it.
        crate::membership::change_list(&mut cluster, 0..size - 1);
        let read = cluster.call(1, old, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
    }
}

#[test]
fn every_keeper_can_restart_in_turn_while_others_are_down() {
    for (size, up) in [(4, 3), (6, 4), (6, 5)] {
        let mut cluster = Cluster::new(size);
        let id = cluster.id();
        cluster.ok(0, id, open());
        (up..size).for_each(|host| cluster.kill(host));
        for host in 0..up {
            cluster.boot(host);
            assert!(cluster.hosts[&host].stats().handovers_left > 0);
            cluster.sleep(5 * SECOND);
            assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
        }
        cluster.ok(1, id, Call::Cancel);
    }
}

#[test]
fn a_restarted_steward_takes_over_at_once_with_the_fewest_witnesses() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, open());
    (4..6).for_each(|host| cluster.kill(host));
    cluster.boot(0);
    let start = cluster.now;
    cluster.ok(0, id, Call::Cancel);
    assert!(cluster.now - start < SECOND / 4, "{}", cluster.now - start);
}

#[test]
fn word_that_an_earlier_boot_has_caught_up_makes_no_keeper_sure() {
    let mut cluster = Cluster::new(4);
    let id = cluster.id();
    cluster.ok(0, id, open());
    // The keeper restarts again at each point of its catching up.
    for steps in 0..60 {
        cluster.boot(1);
        (0..steps).for_each(|_| _ = cluster.step(cluster.now + SECOND));
        let cuts = [2, 3].into_iter().flat_map(|h| [(h, 0), (h, 1)]);
        cluster.network.cuts.extend(cuts);
        cluster.boot(1);
        cluster.sleep(SECOND / 4);
        assert!(cluster.hosts[&1].stats().handovers_left > 0, "{steps}");
        cluster.network.cuts.clear();
        cluster.sleep(5 * SECOND);
    }
}

#[test]
fn among_three_a_restored_keeper_whose_clock_is_slow_admits_no_id_twice() {
    for front in [0, 2] {
        let mut cluster = Cluster::new(3);
        cluster.sleep(4_000 * SECOND);
        let backup = cluster.disks[&0].clone();
        // Host 2 keeps running, so it is rightly sure that it has never voted.
        let cuts = [(0, 2), (2, 0), (1, 2), (2, 1)];
        cluster.network.cuts.extend(cuts);
        let (id, made) = (cluster.id(), cluster.now);
        cluster.ok(1, id, open());
        cluster.ok(1, id, Call::Seal);
        cluster.ok(1, id, Call::Wait);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.sleep(3_000 * SECOND);

        // As in a machine's snapshot, the clock goes back with the disk.
        cluster.disks.insert(0, backup);
        cluster
            .clock_jumps
            .insert(0, -((cluster.now - made) as i64));
        cluster.network.cuts.clear();
        cluster.boot(0);
        cluster.sleep(SECOND);
        assert_eq!(cluster.refusal(front, id, open()).code, Code::Unavailable);
        cluster.boot(1);
        let verdict = cluster.ok(front, id, Call::Cancel).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
}

#[test]
fn among_three_a_dead_host_with_a_wrong_clock_holds_up_no_new_coflow() {
    let mut cluster = Cluster::new(3);
    cluster.clock_jumps.insert(2, 3_600 * SECOND as i64);
    cluster.boot(0);
    for front in [1, 2] {
        let id = cluster.submit(front, shuffle(&[front], &[0]));
        cluster.ok(front, id, Call::Wait);
    }
    cluster.kill(2);
    let start = cluster.now;
    cluster.submit(0, shuffle(&[0], &[1]));
    assert!(cluster.now - start < 10 * MILLISECOND);
}
