//! Keepers that may have forgotten, and how they tell a new ID from one that they have.

use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::overload::dated;

pub fn issue(cluster: &mut Cluster, host: HostId) -> CoflowId {
    let id = cluster.id().as_issued();
    issue_as(cluster, host, id)
}

/// Issues an ID of the same date as this one.
pub fn issue_as(cluster: &mut Cluster, host: HostId, id: CoflowId) -> CoflowId {
    match cluster.call(host, id, Call::Issue) {
        Response::Issued(id) => id,
        other => panic!("{other:?}"),
    }
}

pub fn submit_issued(cluster: &mut Cluster, host: HostId, batch: Batch) -> CoflowId {
    let id = issue(cluster, host);
    cluster.ok(host, id, whole(batch));
    id
}

/// Kills every host, and starts the first so many again.
pub fn power_cut(cluster: &mut Cluster, back: HostId) {
    (0..cluster.list.len() as HostId).for_each(|host| cluster.kill(host));
    cluster.sleep(SECOND);
    (0..back).for_each(|host| cluster.boot(host));
}

pub fn is_prompt(cluster: &mut Cluster, id: CoflowId) -> bool {
    let start = cluster.now;
    let answer = cluster.call(0, id, open());
    matches!(answer, Response::Status(_)) && cluster.now - start < 10 * MILLISECOND
}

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
fn no_clocks_make_restored_keepers_admit_an_id_twice() {
    for (size, issued) in [3, 4, 6]
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let mut cluster = Cluster::new(size);
        cluster.sleep(100 * SECOND);
        let id = if issued {
            issue(&mut cluster, 0)
        } else {
            cluster.id()
        };
        let last = forget_verdict(&mut cluster, id, false);
        cluster.clock_jumps = (0..size).map(|host| (host, -10 * SECOND as i64)).collect();
        cluster.sleep(10 * SECOND);
        for call in [open(), Call::Status] {
            assert_eq!(cluster.refusal(0, id, call).code, Code::Unavailable);
        }
        cluster.boot(last);
        let verdict = cluster.ok(0, id, Call::Cancel).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
}

#[test]
fn any_number_may_forget_while_one_keeper_remembers() {
    for (size, empty) in [(3, false), (4, true), (6, false), (6, true)] {
        let mut cluster = Cluster::new(size);
        let backup = cluster.disks.clone();
        let id = issue(&mut cluster, 0);
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Seal);
        cluster.ok(0, id, Call::Wait);
        cluster.sleep(SECOND);
        cluster.kill(0);
        (1..size).for_each(|host| cluster.kill(host));
        cluster.disks.extend(backup.into_iter().skip(1));
        cluster.disks.retain(|&host, _| host == 0 || !empty);
        (1..size).for_each(|host| cluster.boot(host));
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.refusal(1, id, open()).code, Code::Unavailable);
        cluster.boot(0);
        if empty {
            assert_eq!(cluster.refusal(1, id, Call::Cancel).code, Code::Unavailable);
            crate::lost_quorums::accept(&mut cluster, 0);
        }
        let verdict = cluster.ok(1, id, Call::Cancel).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
}

#[test]
fn an_id_from_the_future_needs_only_a_quorum() {
    for (size, quorum) in [(4, 3), (6, 4)] {
        let mut cluster = Cluster::new(size);
        (quorum..size).for_each(|host| cluster.kill(host));
        let id = dated(&mut cluster, 30_000);
        assert!(is_prompt(&mut cluster, id));
        cluster.clock_jumps.insert(0, 3_600 * SECOND as i64);
        let id = dated(&mut cluster, 3_600_000).as_issued();
        let id = issue_as(&mut cluster, 0, id);
        assert!(is_prompt(&mut cluster, id));
    }
}

#[test]
fn nor_does_it_pass_for_a_new_one_among_restored_keepers() {
    for backup_has_it in [true, false] {
        let mut cluster = Cluster::new(6);
        let id = dated(&mut cluster, 10_000);
        forget_verdict(&mut cluster, id, backup_has_it);
        assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);
    }
}

#[test]
fn after_a_power_cut_a_clients_own_id_waits_for_its_last_keeper() {
    let mut cluster = Cluster::new(6);
    power_cut(&mut cluster, 5);
    cluster.sleep(SECOND);
    let id = cluster.id();
    let error = cluster.refusal(0, id, open());
    assert_eq!(error.code, Code::Unavailable);
    assert!(error.message.contains("Start host 5,"), "{error}");
    let request = cluster.start(0, id, open());
    cluster.sleep(SECOND / 2);
    cluster.boot(5);
    assert!(matches!(cluster.finish(request), Response::Status(_)));
}

#[test]
fn issued_ids_do_not_wait_after_a_power_cut_whatever_the_clocks() {
    for (size, back) in [(3, 3), (7, 6), (12, 10), (40, 38)] {
        let mut cluster = Cluster::new(size);
        let error = |host| (i64::from(host) % 5 - 2) * 600 * SECOND as i64;
        cluster.clock_jumps = (0..size).map(|host| (host, error(host))).collect();
        power_cut(&mut cluster, back);
        cluster.sleep(SECOND / 10);
        for front in 0..back {
            let start = cluster.now;
            let id = issue(&mut cluster, front);
            cluster.sleep(HOP);
            assert!(cluster.now - start < 10 * MILLISECOND && is_prompt(&mut cluster, id));
        }
    }
}

#[test]
fn no_id_is_issued_without_a_quorum_and_none_waits_in_a_sound_cluster() {
    let mut cluster = Cluster::new(6);
    let start = cluster.now;
    let id = issue(&mut cluster, 0);
    assert_eq!(cluster.now, start);
    power_cut(&mut cluster, 3);
    assert_eq!(cluster.refusal(0, id, Call::Issue).code, Code::Unavailable);
}

#[test]
fn hosts_can_restart_in_turn_beside_dead_ones_and_need_no_date() {
    for (size, up, at_once) in [(4, 3, 1), (6, 4, 1), (6, 5, 2), (40, 39, 2)] {
        let mut cluster = Cluster::new(size);
        (up..size).for_each(|host| cluster.kill(host));
        let turns = Vec::from_iter((0..up).chain((0..up.min(6)).rev()));
        for hosts in turns.chunks(at_once) {
            hosts.iter().for_each(|&host| cluster.boot(host));
            cluster.sleep(2 * SECOND);
            assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
        }
        for _ in 0..size {
            let id = cluster.id();
            assert!(is_prompt(&mut cluster, id), "{size} hosts");
        }
    }
}

#[test]
fn a_peer_that_was_cut_off_for_long_is_recalled_from_when_it_can_be() {
    let mut cluster = Cluster::new(3);
    cluster
        .network
        .cuts
        .extend([(0, 2), (2, 0), (1, 2), (2, 1)]);
    cluster.boot(0);
    cluster.sleep(1_000 * SECOND);
    cluster.network.cuts.clear();
    cluster.sleep(300 * SECOND);
    cluster.kill(2);
    let id = cluster.id();
    assert!(is_prompt(&mut cluster, id));
}

#[test]
fn new_coflows_do_not_wait_after_a_power_cut_with_a_host_still_down() {
    // With fewer hosts, every group has that one.
    for size in [5, 7, 12] {
        let mut cluster = Cluster::new(size);
        let chain = cluster.hosts[&0].chain().clone();
        let has_last = |id: &CoflowId| {
            chain
                .voters(chain.groups().of(*id))
                .unwrap()
                .hosts
                .contains(&(size - 1))
        };
        let old = std::iter::repeat_with(|| cluster.id())
            .find(has_last)
            .unwrap();
        cluster.ok(0, old, whole(shuffle(&[0], &[1])));
        power_cut(&mut cluster, size - 1);
        let start = cluster.now;
        submit_issued(&mut cluster, 0, shuffle(&[0], &[1]));
        assert!(cluster.now - start < 200 * MILLISECOND);
        // By then the others have missed that host.
        cluster.sleep(SECOND / 10);
        let start = cluster.now;
        let new = submit_issued(&mut cluster, 0, shuffle(&[0], &[1]));
        let verdict = cluster.ok(0, new, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        assert!(cluster.now - start < 10 * MILLISECOND);
        assert_eq!(
            cluster.refusal(1, old, locate(0, 0)).code,
            Code::Unavailable
        );
        assert!(cluster.total(|stats| stats.handovers_left) > 0);

        // The host never returns, and the operator says so.
        crate::membership::destroy(&mut cluster, size - 1);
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
fn among_three_clients_own_ids_wait_only_for_a_host_that_is_unheard_since_a_start() {
    let is_prompt = |cluster: &mut Cluster, ahead_ms| {
        let id = dated(cluster, ahead_ms);
        is_prompt(cluster, id)
    };
    let power_cut = |cluster: &mut Cluster, back: HostId| {
        power_cut(cluster, back);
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
        |cluster| crate::membership::destroy(cluster, 2),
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

/// An operator may then wipe its mate, and a power cut may follow.
#[test]
fn a_keeper_is_repaired_only_once_the_releases_that_it_recalled_are_synced() {
    let mut cluster = Cluster::new(2);
    let id = cluster.submit(0, shuffle(&[0], &[1]));
    cluster.ok(0, id, Call::Release);
    cluster.sleep(SECOND);
    cluster.replace(0);
    let end = cluster.now + 10 * SECOND;
    while !cluster.disks[&0]
        .records
        .keys()
        .any(|key| key.ends_with(&id.0))
    {
        assert!(cluster.step(end));
    }
    let written_at = cluster.now;
    while cluster.total(|stats| stats.handovers_left) > 0 {
        assert!(cluster.step(end));
    }
    let covers =
        |&(host, at): &(HostId, u64)| host == 0 && written_at <= at && at + SYNC <= cluster.now;
    assert!(cluster.awaited_syncs.iter().any(covers));
}
