//! Hosts that have gone back to before a move, and the root's voters that are declared destroyed.

use tagflow_protocol::control::membership::{Change, Proposal};
use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::membership::{await_handovers, change_list};
use crate::moves::{admit, ask, isolate};
use crate::restored::issue;

pub fn declare(cluster: &mut Cluster, at: HostId, hosts: &[HostId]) -> bool {
    let call = |host| Call::Propose(Proposal::Change(Change::Destroyed(host)));
    let calls = Vec::from_iter(
        hosts
            .iter()
            .map(|&it| cluster.start(at, CoflowId([0; 16]), call(it))),
    );
    (calls.into_iter()).all(|it| matches!(cluster.finish(it), Response::Chain(_)))
}

#[test]
fn one_sign_at_one_voter_keeps_an_old_generation_from_running() {
    for (founders, by_call) in (1..=4).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(founders);
        let mut ids = admit(&mut cluster, 0);
        let snapshots = cluster.disks.clone();
        change_list(&mut cluster, 0..8);
        await_handovers(&mut cluster);
        ids.extend(admit(&mut cluster, 7));
        let cancelled = ask(&mut cluster, 7, &ids, Call::Cancel);
        let progress = cluster.hosts[&0].progress();
        isolate(&mut cluster, &Vec::from_iter(0..founders));
        cluster.disks.extend(snapshots);
        (0..founders).for_each(|host| cluster.boot(host));
        cluster.on(0, |host, now| match by_call {
            true => host.handle_call(now, 7),
            false => host.handle_witness(progress),
        });
        cluster.sleep(5 * SECOND);
        let last = founders - 1;
        let answers = ask(&mut cluster, last, &ids, Call::Seal);
        assert_eq!(answers, vec![Err(Code::Unavailable); 16]);
        let new = issue(&mut cluster, last);
        assert_eq!(cluster.refusal(last, new, open()).code, Code::Unavailable);
        cluster.network.cuts.clear();
        cluster.on(0, |host, now| host.add_contacts(now, &[7]));
        cluster.sleep(100 * SECOND);
        assert_eq!(ask(&mut cluster, last, &ids, Call::Status), cancelled);
        await_handovers(&mut cluster);
    }
}

#[test]
fn a_copy_admits_no_issued_id() {
    let mut cluster = Cluster::new(1);
    cluster.copies.push(0);
    cluster.boot(0);
    let id = issue(&mut cluster, 0);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);
    cluster.on(0, |host, now| host.handle_restore_accepted(now));
    cluster.ok(0, id, open());
}

#[test]
fn a_copy_finds_the_new_voters_through_a_host_with_no_vote() {
    let mut cluster = Cluster::new(1);
    cluster.join(1, false);
    cluster.boot(1);
    let ids = admit(&mut cluster, 0);
    let backup = cluster.disks[&0].clone();
    change_list(&mut cluster, 0..4);
    await_handovers(&mut cluster);
    let cancelled = ask(&mut cluster, 3, &ids, Call::Cancel);
    cluster.disks.insert(0, backup);
    cluster.copies.push(0);
    cluster.boot(0);
    cluster.sleep(3 * SECOND);
    assert!(!cluster.hosts[&0].is_copy());
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), cancelled);
}

#[test]
fn exactly_one_side_of_any_cut_can_declare_the_other_destroyed() {
    for size in [2, 3, 4, 6] {
        for sides in 1..1 << (size - 1) {
            let (near, far): (Vec<_>, Vec<_>) = (0..size).partition(|it| sides >> it & 1 == 1);
            let mut cluster = Cluster::new(size);
            isolate(&mut cluster, &near);
            let granted = [(&near, &far), (&far, &near)].map(|(own, others)| {
                let chain = cluster.hosts[&own[0]].chain();
                chain.check_destroyed(others, 1).is_ok() && declare(&mut cluster, own[0], others)
            });
            assert!(
                granted[0] != granted[1],
                "{near:?} and {far:?}: {granted:?}"
            );
        }
    }
}

#[test]
fn the_other_half_goes_on_once_an_operator_accepts_that() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 5);
    let cancelled = ask(&mut cluster, 5, &ids, Call::Cancel);
    (0..3).for_each(|host| cluster.kill(host));
    assert!(!declare(&mut cluster, 5, &[0, 1, 2]));
    cluster.on(5, |host, now| host.handle_restore_accepted(now));
    assert!(declare(&mut cluster, 5, &[0, 1, 2]));
    cluster.sleep(10 * SECOND);
    assert_eq!(ask(&mut cluster, 3, &ids, Call::Status), cancelled);
}

#[test]
fn an_empty_disk_and_a_destroyed_host_count_together_as_a_lost_quorum() {
    let mut cluster = Cluster::new(3);
    cluster.kill(2);
    cluster.replace(1);
    cluster.sleep(5 * SECOND);
    assert!(!declare(&mut cluster, 0, &[2]) && !declare(&mut cluster, 1, &[2]));
    cluster.on(1, |host, now| host.handle_restore_accepted(now));
    cluster.sleep(60 * SECOND);
    assert!(declare(&mut cluster, 1, &[2]));
}

#[test]
fn a_founder_that_died_in_the_first_write_can_be_declared_after_a_power_cut() {
    for steps in (0..400).step_by(10) {
        let mut cluster = Cluster::new(0);
        cluster.found(4);
        for _ in 0..steps {
            cluster.step(cluster.now + SECOND);
        }
        cluster.kill(3);
        cluster.sleep(SECOND);
        (0..3).for_each(|host| cluster.boot(host));
        cluster.sleep(5 * SECOND);
        assert!(declare(&mut cluster, 0, &[3]), "{steps}");
    }
}

/// A cluster grows from one host to six. Three then go back to any earlier state or an empty disk, or are
/// destroyed, and any cut follows. Each side declares whom it cannot reach.
#[test]
fn no_mix_of_old_disks_cuts_and_declarations_gives_a_second_verdict() {
    for (seed, settles) in (0..30).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut rng, mut cluster) = (fastrand::Rng::with_seed(seed), Cluster::new(1));
        let (mut ids, mut snapshots) = (Vec::new(), Vec::new());
        for size in 2..=6 {
            ids.push(admit(&mut cluster, 0)[seed as usize % 2]);
            snapshots.push(cluster.disks.clone());
            change_list(&mut cluster, 0..size);
            cluster.sleep(rng.u64(..SECOND / 50));
            snapshots.push(cluster.disks.clone());
            await_handovers(&mut cluster);
        }
        let cancelled = ask(&mut cluster, 5, &ids, Call::Cancel);
        // Declarations can cost a quorum, which only a settled verdict outlasts.
        if settles {
            cluster.sleep(SECOND);
        }
        let witnessed = cluster.hosts[&0].progress();
        let (mut snapshot, mut destroyed) = (rng.usize(..snapshots.len()), Vec::new());
        for host in 0..3 {
            match rng.u32(..6) {
                0 => destroyed.push(host),
                1 => _ = cluster.disks.remove(&host),
                kind => {
                    snapshot = if kind == 2 {
                        rng.usize(..snapshots.len())
                    } else {
                        snapshot
                    };
                    let disk = snapshots[snapshot].get(&host).cloned();
                    cluster.disks.insert(host, disk.unwrap_or_default());
                }
            }
            cluster.kill(host);
        }
        let near = Vec::from_iter(0..rng.u32(1..5));
        isolate(&mut cluster, &near);
        for host in (0..3).filter(|it| !destroyed.contains(it)) {
            cluster.boot(host);
            cluster.on(host, |it, _| it.handle_witness(witnessed));
        }
        for host in Vec::from_iter(cluster.hosts.keys().copied()) {
            let chain = cluster.hosts[&host].chain().clone();
            let is_silent =
                |it: &HostId| destroyed.contains(it) || near.contains(it) != near.contains(&host);
            let silent = Vec::from_iter(chain.all_voters().filter(is_silent));
            if chain.check_destroyed(&silent, chain.epoch()).is_ok() {
                declare(&mut cluster, host, &silent);
            }
            let answers = ask(&mut cluster, host, &ids, Call::Seal);
            for (answer, verdict) in answers.iter().zip(&cancelled) {
                let is_right = answer == verdict || *answer == Err(Code::Unavailable);
                let is_refused = !settles && *answer == Err(Code::Conflict);
                assert!(
                    is_right || is_refused,
                    "seed {seed}, {settles}: host {host} says {answer:?}"
                );
            }
        }
    }
}

#[test]
fn founders_may_restart_at_any_point_of_declaring_one_that_never_ran() {
    for steps in 0..60 {
        let mut cluster = Cluster::new(0);
        cluster.found(3);
        cluster.kill(2);
        cluster.sleep(5 * SECOND);
        let declaration = Call::Propose(Proposal::Change(Change::Destroyed(2)));
        cluster.start(0, CoflowId([0; 16]), declaration);
        for _ in 0..steps {
            cluster.step(cluster.now + SECOND);
        }
        (0..2).for_each(|host| cluster.boot(host));
        cluster.sleep(5 * SECOND);
        assert!(declare(&mut cluster, 0, &[2]), "{steps}");
    }
}

/// The declared hosts are only cut off, and both sides are asked for a verdict.
pub fn verdicts_agree_beside_declared_hosts_that_run(size: HostId, declared: HostId) -> bool {
    let mut cluster = Cluster::new(size);
    let (far, last) = (Vec::from_iter(size - declared..size), size - 1);
    let ids = admit(&mut cluster, last);
    let decided = ask(&mut cluster, last, &ids[..4], Call::Cancel);
    cluster.sleep(SECOND);
    isolate(&mut cluster, &far);
    if !declare(&mut cluster, 0, &far) {
        cluster.on(0, |host, now| host.handle_restore_accepted(now));
        assert!(declare(&mut cluster, 0, &far));
    }
    ask(&mut cluster, last, &ids[4..], Call::Seal);
    let there = ask(&mut cluster, last, &ids, Call::Status);
    let here = ask(&mut cluster, 0, &ids, Call::Cancel);
    let new = issue(&mut cluster, 0);
    cluster.ok(0, new, open());
    let own = [ask(&mut cluster, 0, &[new], Call::Cancel), here].concat();
    ask(&mut cluster, last, &[new], open());
    ask(&mut cluster, last, &[new], Call::Seal);
    let theirs = [ask(&mut cluster, last, &[new], Call::Status), there].concat();
    assert_eq!(own[1..5], decided);
    let differ = |(a, b)| matches!((a, b), (&Ok(Some(_)), &Ok(Some(_)))) && a != b;
    !own.iter().zip(&theirs).any(differ)
}

#[test]
fn fewer_than_a_quorum_of_declared_hosts_may_run_on_and_change_no_verdict() {
    for (size, quorum) in [(2, 2), (3, 2), (4, 3), (6, 4), (9, 4)] {
        for declared in 1..quorum {
            let agree = verdicts_agree_beside_declared_hosts_that_run(size, declared);
            assert!(agree, "{declared} of {size}");
        }
    }
}
