//! Voters of the root that start with empty disks. Fewer than a quorum need nobody, and a quorum waits for an operator.

use tagflow_protocol::control::membership::{Change, GroupId, Groups, Proposal};
use tagflow_protocol::request::{Call, Code, Response, SEE_RECOVERY};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::founding::{admit_issued, root_voters};
use crate::lost_quorums::accept;
use crate::membership::await_handovers;
use crate::moves::{admit, ask};

/// Hosts, and how many of the root's voters are a quorum.
const QUORUMS: [(HostId, usize); 5] = [(2, 2), (3, 2), (4, 3), (6, 4), (9, 4)];

fn cut_power_everywhere(cluster: &mut Cluster) {
    let hosts = cluster.list.clone();
    hosts.iter().for_each(|&host| cluster.cut_power(host));
    hosts.iter().for_each(|&host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
}

#[test]
fn a_wiped_quorum_waits_over_any_restarts_for_one_acceptance_at_any_voter() {
    for (size, quorum) in &QUORUMS[1..] {
        for accepter in [0, *quorum] {
            let mut cluster = Cluster::new(*size);
            let (root, ids) = (root_voters(&cluster), admit(&mut cluster, 0));
            let verdicts = ask(&mut cluster, 0, &ids, Call::Cancel);
            cluster.sleep(SECOND);
            let wiped = &root[..*quorum];
            wiped.iter().for_each(|&host| cluster.kill(host));
            wiped.iter().for_each(|&host| cluster.replace(host));
            for _ in 0..3 {
                cluster.sleep(60 * SECOND);
                assert!(wiped.iter().all(|it| !cluster.hosts[it].is_confirmed()));
                cut_power_everywhere(&mut cluster);
            }
            for &host in &root {
                let id = cluster.id();
                let error = cluster.refusal(host, id, open());
                assert_eq!(error.code, Code::Unavailable);
                assert!(error.message.ends_with(SEE_RECOVERY), "{error}");
            }
            accept(&mut cluster, root[accepter]);
            await_handovers(&mut cluster);
            assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), verdicts);
            admit_issued(&mut cluster, 0);
        }
    }
}

#[test]
fn an_acceptance_counts_that_comes_before_an_empty_disk_has_a_chain() {
    let mut cluster = Cluster::new(3);
    (0..3).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.replace(host));
    accept(&mut cluster, 0);
    cluster.boot(2);
    await_handovers(&mut cluster);
}

#[test]
fn fewer_than_a_quorum_may_be_wiped_in_a_power_cut_and_are_back_at_once() {
    for (size, quorum) in QUORUMS {
        let mut cluster = Cluster::new(size);
        let (root, ids) = (root_voters(&cluster), admit(&mut cluster, 0));
        (0..size).for_each(|host| cluster.cut_power(host));
        (cluster.disks).retain(|host, _| !root[..quorum - 1].contains(host));
        (0..size).for_each(|host| cluster.boot(host));
        cluster.sleep(SECOND / 2);
        assert!(cluster.hosts.values().all(|it| it.is_confirmed()), "{size}");
        let answers = ask(&mut cluster, 0, &ids, Call::Seal);
        assert!(answers.iter().all(Result::is_ok), "{size}: {answers:?}");
    }
}

#[test]
fn losses_that_were_mended_one_by_one_never_add_up_to_stop_a_power_cut() {
    for (size, _) in QUORUMS {
        let mut cluster = Cluster::new(size);
        let mut ids = Vec::new();
        for (turn, host) in (0..size).cycle().take(3 * size as usize).enumerate() {
            ids.push(admit_issued(&mut cluster, host));
            match turn / size as usize {
                0 => cluster.replace(host),
                1 => {
                    cluster.copies.push(host);
                    cluster.boot(host);
                }
                _ => {
                    cluster.boot(host);
                    cluster.on(host, |it, now| it.handle_lost_journal(now));
                }
            }
            cluster.sleep(10 * SECOND);
            await_handovers(&mut cluster);
            cluster.copies.clear();
        }
        cut_power_everywhere(&mut cluster);
        ids.extend(admit(&mut cluster, 0));
        let answers = ask(&mut cluster, 0, &ids, Call::Seal);
        assert!(answers.iter().all(Result::is_ok), "{size}: {answers:?}");
    }
}

/// The others start too late for their `founder` files, or were not given them.
#[test]
fn one_founder_that_has_never_voted_shows_that_the_other_empty_disks_are_new() {
    for size in [2, 3, 4, 6] {
        let mut cluster = Cluster::new(0);
        cluster.found(size);
        (1..size).for_each(|host| cluster.replace(host));
        await_handovers(&mut cluster);
        admit_issued(&mut cluster, 1);
    }
}

#[test]
fn a_keeper_outside_the_root_remembers_over_a_restart_that_it_was_wiped() {
    let mut cluster = Cluster::new(9);
    let root = root_voters(&cluster);
    let ids = [(); 8].map(|()| admit(&mut cluster, 0)).concat();
    cluster.sleep(SECOND);
    cluster.disks.retain(|host, _| root[..2].contains(host));
    (0..9).for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    cut_power_everywhere(&mut cluster);
    accept(&mut cluster, root[0]);
    cluster.sleep(30 * SECOND);
    let answers = ask(&mut cluster, root[0], &ids, Call::Seal);
    assert!(answers.iter().all(Result::is_err), "{answers:?}");
}

/// Others finish its move to six voters. Four of those are wiped, and hear first from the mover.
#[test]
fn a_mover_that_was_paused_makes_no_wiped_voter_pass_for_a_newcomer() {
    let propose = |cluster: &mut Cluster, at, proposal| {
        cluster.start(at, CoflowId([0; 16]), Call::Propose(proposal))
    };
    let mut played = 0;
    for steps in (0..400).step_by(8) {
        let mut cluster = Cluster::with_groups(3, Groups::few(1));
        for host in 3..6 {
            cluster.join(host, false);
            cluster.boot(host);
        }
        cluster.sleep(SECOND);
        let root = |cluster: &Cluster, host| {
            let voters = cluster.hosts[&host].chain().voters(GroupId::ROOT);
            voters.unwrap().hosts.clone()
        };
        let [mover, intact, wiped] = root(&cluster, 0)[..] else {
            panic!("three founders vote");
        };
        for host in 3..6 {
            let change = Change::SetStable { host, stable: true };
            propose(&mut cluster, intact, Proposal::Change(change));
        }
        for _ in 0..steps {
            cluster.step(cluster.now + 5 * SECOND);
        }
        let paused = cluster.hosts.remove(&mover).unwrap();
        cluster.sleep(15 * SECOND);
        if root(&cluster, intact).len() < 6 {
            continue;
        }
        played += 1;
        (0..6)
            .filter(|&it| it != mover)
            .for_each(|host| cluster.kill(host));
        [wiped, 3, 4, 5]
            .into_iter()
            .for_each(|host| cluster.replace(host));
        cluster.hosts.insert(mover, paused);
        cluster.on(mover, |host, now| host.handle_timeout(now));
        cluster.sleep(5 * SECOND);
        cluster.boot(intact);
        cluster.sleep(5 * SECOND);
        let confirmation = propose(&mut cluster, intact, Proposal::Confirm);
        let answer = cluster.finish(confirmation);
        assert!(matches!(answer, Response::Error(_)), "{steps}");
    }
    assert!(played > 10);
}
