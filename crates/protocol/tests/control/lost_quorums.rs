//! A quorum of a coflow's keepers has lost its state, and the others may have missed any write.

use tagflow_protocol::request::{Call, Code};
use tagflow_protocol::{HostId, SECOND};

use crate::behind::declare;
use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};
use crate::restored::issue;

pub fn accept(cluster: &mut Cluster, host: HostId) {
    cluster.on(host, |host, now| host.handle_restore_accepted(now));
}

#[track_caller]
fn assert_admits_issued_ids(cluster: &mut Cluster, at: HostId) {
    for _ in 0..8 {
        let id = issue(cluster, at);
        cluster.ok(at, id, open());
    }
}

#[test]
fn an_open_coflow_stops_only_if_a_quorum_was_restored_or_wiped() {
    for (size, quorum) in [(2, 2), (3, 2), (4, 3), (6, 4)] {
        for (lost, is_wiped) in (1..=size).flat_map(|it| [(it, false), (it.min(size - 1), true)]) {
            let mut cluster = Cluster::new(size);
            let id = cluster.id();
            cluster.ok(0, id, open());
            cluster.sleep(SECOND);
            (0..size).for_each(|host| cluster.kill(host));
            match is_wiped {
                true => cluster.disks.retain(|&host, _| host >= lost),
                false => cluster.copies = (0..lost).collect(),
            }
            (0..size).for_each(|host| cluster.boot(host));
            accept(&mut cluster, size - 1);
            cluster.sleep(10 * SECOND);
            cluster.copies.clear();
            (0..size).for_each(|host| cluster.boot(host));
            let refusal = ask(&mut cluster, 0, &[id], Call::Seal).remove(0).err();
            assert_eq!(
                refusal,
                (lost >= quorum).then_some(Code::Conflict),
                "{lost} of {size}, {is_wiped}"
            );
        }
    }
}

#[test]
fn no_restart_hides_that_a_forgotten_verdict_may_exist() {
    for (steps, is_wiped) in (0..400)
        .step_by(13)
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut cluster = Cluster::new(3);
        let ids = admit(&mut cluster, 0);
        cluster.sleep(SECOND);
        let backups = cluster.disks.clone();
        cluster.kill(2);
        ask(&mut cluster, 0, &ids, Call::Cancel);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.disks = backups;
        match is_wiped {
            true => cluster.disks.retain(|&host, _| host == 2),
            false => cluster.copies = vec![0, 1],
        }
        (0..3).for_each(|host| cluster.boot(host));
        accept(&mut cluster, 2);
        for _ in 0..steps {
            cluster.step(cluster.now + SECOND);
        }
        cluster.copies.retain(|host| cluster.hosts[host].is_copy());
        (0..3).for_each(|host| cluster.boot(host));
        cluster.sleep(5 * SECOND);
        assert_eq!(
            ask(&mut cluster, 2, &ids, Call::Seal),
            vec![Err(Code::Conflict); ids.len()],
            "{steps}, {is_wiped}"
        );
    }
}

#[test]
fn wiped_founders_learn_that_they_have_voted_before() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.unstarted.extend([0, 1]);
    (0..2).for_each(|host| cluster.replace(host));
    assert_eq!(
        ask(&mut cluster, 2, &ids, Call::Seal),
        vec![Err(Code::Conflict); ids.len()]
    );
}

#[test]
fn an_acceptance_outlasts_restarts_but_no_backup_of_it_accepts_again() {
    let mut cluster = Cluster::new(3);
    (1..3).for_each(|host| cluster.kill(host));
    accept(&mut cluster, 0);
    let backup = cluster.disks[&0].clone();
    (0..3).for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    let progress = cluster.hosts[&0].progress();
    assert!(progress.unwrap().restored_ms > 0);
    cluster.boot(0);
    assert!(!cluster.hosts[&0].is_accepting());
    for is_copy in [false, true] {
        cluster.disks.insert(0, backup.clone());
        cluster.copies.extend(is_copy.then_some(0));
        cluster.boot(0);
        cluster.on(0, |host, _| {
            host.handle_witness(progress.filter(|_| !is_copy))
        });
        assert!(!cluster.hosts[&0].is_accepting());
    }
}

#[test]
fn a_stable_host_that_has_yet_to_vote_confirms_no_lone_voter() {
    let mut cluster = Cluster::new(1);
    cluster.join(1, true);
    let backup = cluster.disks[&0].clone();
    cluster.boot(1);
    while !cluster.hosts[&1].is_confirmed() {
        cluster.step(cluster.now + 10 * SECOND);
    }
    cluster.disks.insert(0, backup);
    cluster.copies.push(0);
    cluster.boot(0);
    assert_eq!(
        cluster.hosts[&0].chain().tip(),
        cluster.hosts[&1].chain().tip()
    );
    cluster.sleep(10 * SECOND);
    assert!(cluster.hosts[&0].is_copy());
}

#[test]
fn survivors_of_a_lost_quorum_give_the_verdicts_that_they_know_and_no_others() {
    for size in [3, 4, 6] {
        let mut cluster = Cluster::new(size);
        let (left, lost) = (Vec::from_iter(0..size / 3), Vec::from_iter(size / 3..size));
        let (known, missed) = (admit(&mut cluster, size - 1), admit(&mut cluster, size - 1));
        let cancelled = ask(&mut cluster, size - 1, &known, Call::Cancel);
        cluster.sleep(SECOND);
        isolate(&mut cluster, &left);
        assert!(
            ask(&mut cluster, size - 1, &missed, Call::Seal)
                .iter()
                .all(Result::is_ok)
        );
        lost.iter().for_each(|&host| cluster.kill(host));
        assert!(!declare(&mut cluster, 0, &lost));
        accept(&mut cluster, 0);
        assert!(declare(&mut cluster, 0, &lost), "{size}");
        cluster.sleep(2_000 * SECOND);
        assert_eq!(ask(&mut cluster, 0, &known, Call::Status), cancelled);
        for call in [Call::Status, Call::Cancel, Call::Seal] {
            assert_eq!(
                ask(&mut cluster, 0, &missed, call),
                vec![Err(Code::Conflict); missed.len()]
            );
        }
        assert!(
            ask(&mut cluster, 0, &missed, Call::Release)
                .iter()
                .all(Result::is_ok)
        );
        assert_admits_issued_ids(&mut cluster, 0);
    }
}

#[test]
fn a_quorum_outside_the_root_is_given_up_only_just_after_an_acceptance() {
    let mut cluster = Cluster::new(9);
    let ids = [(); 8].map(|()| admit(&mut cluster, 0)).concat();
    let cancelled = ask(&mut cluster, 0, &ids, Call::Cancel);
    cluster.sleep(SECOND);
    let left = cluster.hosts[&0].chain().first_root_voters()[..5].to_vec();
    let lost = Vec::from_iter((0..9).filter(|host| !left.contains(host)));
    accept(&mut cluster, left[0]);
    cluster.sleep(700 * SECOND);
    lost.iter().for_each(|&host| cluster.kill(host));
    assert!(!declare(&mut cluster, left[0], &lost));
    accept(&mut cluster, left[0]);
    cluster.sleep(10 * SECOND);
    assert!(declare(&mut cluster, left[0], &lost));
    await_handovers(&mut cluster);
    assert_eq!(ask(&mut cluster, left[0], &ids, Call::Status), cancelled);
}

#[test]
fn one_acceptance_brings_back_backups_from_any_point_of_the_founding() {
    for (size, restored) in [(3, 2), (3, 3), (6, 5), (6, 6)] {
        for step in 0..24 {
            let mut cluster = Cluster::new(0);
            cluster.found(size);
            cluster.sleep(step * step * SECOND / 50_000);
            (0..restored).for_each(|host| cluster.kill(host));
            let mut backups = cluster.disks.clone();
            backups.retain(|&host, _| host < restored);
            (0..restored).for_each(|host| cluster.boot(host));
            admit(&mut cluster, 0);
            (0..size).for_each(|host| cluster.kill(host));
            cluster.disks.extend(backups);
            cluster.copies = (0..restored).collect();
            (0..size).for_each(|host| cluster.boot(host));
            cluster.sleep(3 * SECOND);
            accept(&mut cluster, 0);
            cluster.sleep(30 * SECOND);
            let left = cluster.total(|it| it.handovers_left);
            assert_eq!(left, 0, "{restored} of {size}, step {step}");
            assert_admits_issued_ids(&mut cluster, 0);
        }
    }
}

#[test]
fn a_deposed_steward_gives_no_second_verdict_with_a_wiped_quorum() {
    let deaths = (0..600).step_by(20).map(Some).chain([None]);
    for (size, dies_after) in deaths.flat_map(|it| [3, 4, 6].map(|size| (size, it))) {
        let mut cluster = Cluster::new(size);
        let ids = admit(&mut cluster, 0);
        cluster.sleep(SECOND);
        isolate(&mut cluster, &Vec::from_iter(0..size / 3));
        let verdicts = ask(&mut cluster, size - 1, &ids, Call::Cancel);
        assert!(verdicts.iter().all(Result::is_ok));
        (size / 3..size).for_each(|host| cluster.replace(host));
        accept(&mut cluster, 0);
        cluster.network.cuts.clear();
        if let Some(steps) = dies_after {
            (0..steps).for_each(|_| _ = cluster.step(cluster.now + SECOND));
            cluster.boot(0);
        }
        cluster.sleep(10 * SECOND);
        assert_eq!(
            ask(&mut cluster, 0, &ids, Call::Seal),
            vec![Err(Code::Conflict); ids.len()],
            "{size} hosts, {dies_after:?}"
        );
    }
}

/// A third host joins two. At each moment of its first steps, so many hosts restart, and host 0 on a copy.
/// Returns the moments after which calls fail until that copy is accepted.
fn waits_of_a_copy_beside_a_newcomer(restarts: HostId) -> Vec<u32> {
    let waits = |&steps: &u32| {
        let mut cluster = Cluster::new(2);
        let ids = admit(&mut cluster, 0);
        cluster.join(2, true);
        cluster.boot(2);
        for _ in 0..steps {
            cluster.step(cluster.now + SECOND);
        }
        cluster.copies.push(0);
        (0..restarts).for_each(|host| cluster.boot(host));
        cluster.sleep(20 * SECOND);
        let is_served = |cluster: &mut Cluster, call| {
            let answers = ask(cluster, 1, &ids, call);
            answers.iter().all(Result::is_ok)
        };
        let waits = !is_served(&mut cluster, Call::Status);
        if waits {
            accept(&mut cluster, 0);
            cluster.sleep(20 * SECOND);
        }
        assert!(is_served(&mut cluster, Call::Seal), "step {steps}");
        waits
    };
    (0..200).step_by(5).filter(waits).collect()
}

#[test]
fn a_newcomer_that_the_root_has_moved_to_confirms_a_copy() {
    assert_eq!(waits_of_a_copy_beside_a_newcomer(2), [0; 0]);
}

#[test]
fn a_newcomer_that_has_restarted_confirms_a_copy() {
    assert_eq!(waits_of_a_copy_beside_a_newcomer(3), [0; 0]);
}

#[test]
fn a_wiped_voter_confirms_no_copy() {
    let mut cluster = Cluster::new(3);
    cluster.copies.push(0);
    cluster.disks.remove(&1);
    (0..3).for_each(|host| cluster.boot(host));
    cluster.sleep(20 * SECOND);
    let tip = |host| cluster.hosts[&host].chain().tip();
    assert_eq!(tip(0), tip(1));
    assert!(cluster.hosts[&0].is_copy());
}
