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
}

#[test]
fn new_coflows_do_not_wait_after_a_power_cut_with_a_host_still_down() {
    for size in [4, 5, 6] {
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
fn among_three_no_clocks_make_a_restored_keeper_admit_an_id_twice() {
    // Host 2 may keep running, and is then rightly sure that it has never voted.
    for (front, slow, power_cut) in [(0, 1, false), (2, 1, false), (2, 3, false), (0, 3, true)] {
        let mut cluster = Cluster::new(3);
        cluster.sleep(4_000 * SECOND);
        let backup = cluster.disks[&0].clone();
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
        let back = -((cluster.now - made) as i64);
        cluster.clock_jumps = (0..slow).map(|host| (host, back)).collect();
        cluster.network.cuts.clear();
        cluster.boot(0);
        if power_cut {
            cluster.boot(2);
        }
        cluster.sleep(SECOND);
        assert_eq!(cluster.refusal(front, id, open()).code, Code::Unavailable);
        cluster.boot(1);
        let verdict = cluster.ok(front, id, Call::Cancel).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
}

#[test]
fn among_three_new_coflows_wait_only_for_a_host_that_is_unheard_since_a_start() {
    let is_prompt = |cluster: &mut Cluster, ahead_ms| {
        let (id, start) = (dated(cluster, ahead_ms), cluster.now);
        let answer = cluster.call(0, id, open());
        matches!(answer, Response::Status(_)) && cluster.now - start < 10 * MILLISECOND
    };
    let power_cut = |cluster: &mut Cluster, back: HostId| {
        (0..3).for_each(|host| cluster.kill(host));
        (0..back).for_each(|host| cluster.boot(host));
        cluster.sleep(SECOND / 10);
    };
    let mut cluster = Cluster::new(3);
    power_cut(&mut cluster, 3);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
    cluster.kill(2);
    assert!(
        [0, 600_000, -600_000]
            .iter()
            .all(|&ms| is_prompt(&mut cluster, ms))
    );

    let mends: [fn(&mut Cluster); 3] = [
        |cluster| cluster.boot(2),
        |cluster| cluster.replace(2),
        |cluster| crate::membership::change_list(cluster, 0..2),
    ];
    for mend in mends {
        power_cut(&mut cluster, 2);
        assert!(!is_prompt(&mut cluster, 0));
        mend(&mut cluster);
        cluster.sleep(5 * SECOND);
        assert!(is_prompt(&mut cluster, 0));
        assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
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
