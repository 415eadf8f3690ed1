//! Groups that move while their voters die, forget or are cut off.

use tagflow_protocol::control::membership::{Change, Groups};
use tagflow_protocol::control::missed_records;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::founding::root_voters;
use crate::membership::{assert_all_complete, await_handovers, change_list, destroy, load};
use crate::proof::{assert_readable, brisk, complete, drop_tombstones, forgetful};
use crate::reroutes::reroute;
use crate::restored::{issue, power_cut};

/// Open coflows, half of them under issued IDs.
pub fn admit(cluster: &mut Cluster, at: HostId) -> Vec<CoflowId> {
    let one = |number| {
        let id = match number % 2 {
            0 => cluster.id(),
            _ => issue(cluster, at),
        };
        cluster.ok(at, id, open());
        id
    };
    (0..8).map(one).collect()
}

/// Makes the call on all at once, and returns each verdict or error.
pub fn ask(
    cluster: &mut Cluster,
    at: HostId,
    ids: &[CoflowId],
    call: Call,
) -> Vec<Result<Option<Verdict>, Code>> {
    let requests = Vec::from_iter(ids.iter().map(|&id| cluster.start(at, id, call.clone())));
    let answer = |request| match cluster.finish(request) {
        Response::Status(status) => Ok(status.verdict),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    };
    requests.into_iter().map(answer).collect()
}

/// Cuts every link between these hosts and the others.
pub fn isolate(cluster: &mut Cluster, side: &[HostId]) {
    for other in (0..64).filter(|host| !side.contains(host)) {
        let both_ways = |&host: &HostId| [(host, other), (other, host)];
        cluster.network.cuts.extend(side.iter().flat_map(both_ways));
    }
}

fn voters_of(cluster: &Cluster, at: HostId, id: CoflowId) -> Vec<HostId> {
    let voters = cluster.hosts[&at].chain().voters(cluster.groups.of(id));
    voters.unwrap().hosts.clone()
}

#[test]
fn hosts_that_have_left_and_still_run_give_no_second_verdict() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 0);
    let backup = cluster.disks.clone();
    // Two of the old hosts miss it all.
    isolate(&mut cluster, &[0, 1]);
    change_list(&mut cluster, 6..12);
    cluster.sleep(60 * SECOND);
    let cancelled = ask(&mut cluster, 6, &ids, Call::Cancel);
    assert!(
        cancelled
            .iter()
            .all(|it| matches!(it, Ok(Some(Verdict::Failed(_)))))
    );
    // So, in effect, do two more.
    isolate(&mut cluster, &[0, 1, 2, 3]);
    cluster
        .network
        .cuts
        .retain(|&(from, to)| from > 3 || to > 3);
    for host in [2, 3] {
        cluster.disks.insert(host, backup[&host].clone());
        cluster.boot(host);
    }
    assert_eq!(
        ask(&mut cluster, 0, &ids, Call::Seal),
        vec![Err(Code::Unavailable); 8]
    );
}

#[test]
fn dead_hosts_leave_all_at_once_and_erase_no_verdict() {
    let mut cluster = brisk(18);
    let ids = complete(&mut cluster, 60);
    // The root keeps its quorum, and many other groups lose theirs.
    let root = root_voters(&cluster);
    let dead = Vec::from_iter((2..18).filter(|host| !root.contains(host)).take(8));
    dead.iter().for_each(|&host| cluster.kill(host));
    change_list(&mut cluster, (0..18).filter(|host| !dead.contains(host)));
    cluster.sleep(100 * SECOND);
    let answers = ask(&mut cluster, 0, &ids, Call::Status);
    for (&id, answer) in ids.iter().zip(&answers) {
        let lost = voters_of(&cluster, 0, id)
            .into_iter()
            .filter(|it| dead.contains(it));
        match lost.count() {
            0 => assert_eq!(*answer, Ok(Some(Verdict::Complete))),
            count => assert!(
                count > 2 && *answer == Err(Code::Unavailable),
                "{count}: {answer:?}"
            ),
        }
    }
    assert!(answers.contains(&Err(Code::Unavailable)));
    dead.iter().for_each(|&host| cluster.boot(host));
    await_handovers(&mut cluster);
    assert_readable(&mut cluster, &ids);
}

#[test]
fn a_move_ends_whoever_stops_at_any_point() {
    type Fault = fn(&mut Cluster);
    let faults: [Fault; 5] = [
        |cluster| cluster.kill(2),
        |cluster| cluster.kill(6),
        |cluster| cluster.replace(3),
        |cluster| cluster.replace(6),
        |cluster| power_cut(cluster, 7),
    ];
    for (number, delay_ms) in
        (0..25).map(|n| (n % 5, 4 + 7 * (n as u64 % 10) + 2 * (n as u64 / 10)))
    {
        let mut cluster = Cluster::new(6);
        let ids = load(&mut cluster);
        change_list(&mut cluster, 0..7);
        cluster.sleep(delay_ms * MILLISECOND);
        faults[number](&mut cluster);
        assert_all_complete(&mut cluster, 0, &ids);
        cluster.sleep(30 * SECOND);
        for host in 0..7 {
            if !cluster.hosts.contains_key(&host) {
                cluster.boot(host);
            }
        }
        cluster.sleep(40 * SECOND);
        await_handovers(&mut cluster);
        assert_all_complete(&mut cluster, 6, &ids);
    }
}

#[test]
fn no_group_is_sealed_for_a_host_that_has_never_started() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 0);
    cluster.join(6, true);
    for _ in 0..20 {
        cluster.sleep(SECOND);
        let start = cluster.now;
        assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
        assert!(cluster.now - start < 5 * MILLISECOND);
    }
    let chain = cluster.hosts[&0].chain();
    assert!(
        chain
            .groups()
            .all()
            .all(|it| chain.voters(it).unwrap().generation == 0)
    );
    cluster.boot(6);
    cluster.sleep(40 * SECOND);
    await_handovers(&mut cluster);
}

#[test]
fn transient_hosts_come_and_go_with_no_move() {
    let mut cluster = Cluster::new(3);
    for host in 3..9 {
        cluster.join(host, false);
        cluster.boot(host);
    }
    cluster.sleep(SECOND);
    let id = cluster.submit(8, shuffle(&[3, 4], &[5]));
    assert_eq!(
        cluster.ok(7, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    cluster.kill(8);
    cluster.propose(Change::Leave(8));
    assert_eq!(
        cluster.ok(7, id, Call::Status).verdict,
        Some(Verdict::Complete)
    );
    let chain = cluster.hosts[&0].chain();
    assert!(
        chain
            .groups()
            .all()
            .all(|it| chain.voters(it).unwrap().generation == 0)
    );
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 3);
}

#[test]
fn a_call_that_took_effect_may_be_repeated_after_a_host_that_it_names_has_left() {
    let mut cluster = Cluster::new(3);
    cluster.join(3, false);
    cluster.boot(3);
    let batch = || shuffle(&[3], &[1]);
    let add = |number| Call::Add {
        number,
        batch: batch(),
    };
    let (submitted, opened, unused) = (cluster.id(), cluster.id(), cluster.id());
    let calls = [
        (submitted, whole(batch())),
        (opened, open()),
        (opened, add(0)),
        (
            opened,
            Call::Add {
                number: 1,
                batch: shuffle(&[0], &[2]),
            },
        ),
        (opened, reroute(0, &[], &[(2, 3)])),
    ];
    let tickets = calls
        .clone()
        .map(|(id, call)| cluster.ok(0, id, call).ticket);
    cluster.sleep(SECOND);
    cluster.list = (0..3).collect();
    cluster.propose(Change::Leave(3));
    cluster.sleep(SECOND);
    for at in [0, 1] {
        assert_eq!(
            calls
                .clone()
                .map(|(id, call)| cluster.ok(at, id, call).ticket),
            tickets
        );
        for (id, call) in [
            (unused, whole(batch())),
            (opened, add(2)),
            (opened, reroute(1, &[], &[(1, 3)])),
        ] {
            assert_eq!(
                cluster.refusal(at, id, call).message,
                "host 3 has left the cluster"
            );
        }
    }
    cluster.ok(0, unused, open());
}

#[test]
fn a_restart_asks_only_the_hosts_that_share_a_group() {
    let mut cluster = Cluster::with_all_groups(6);
    (6..60).for_each(|host| cluster.join(host, false));
    (6..60).for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    for (host, most) in [(0, 400), (59, 40)] {
        cluster.datagrams.clear();
        cluster.boot(host);
        cluster.sleep(3 * SECOND);
        assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
        assert!(
            cluster.datagrams.len() < most,
            "{}",
            cluster.datagrams.len()
        );
    }
}

#[test]
fn coflows_run_while_the_root_is_down() {
    let mut cluster = Cluster::new(24);
    let root = root_voters(&cluster);
    root.iter().for_each(|&host| cluster.kill(host));
    let up = Vec::from_iter(cluster.hosts.keys().copied());
    cluster.boot(up[0]);
    cluster.sleep(3 * SECOND);
    for _ in 0..50 {
        let id = issue(&mut cluster, up[0]);
        cluster.ok(up[0], id, whole(shuffle(&up[..2], &up[2..3])));
        assert_eq!(
            cluster.ok(up[0], id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
    }
}

#[test]
fn wiped_former_voters_do_not_run_their_generation_again() {
    let mut cluster = Cluster::new(3);
    let stale = cluster.disks[&0].clone();
    change_list(&mut cluster, 0..9);
    await_handovers(&mut cluster);
    let ids = admit(&mut cluster, 8);
    // They take the first epoch from a restored host, and hear nobody else.
    isolate(&mut cluster, &[0, 1, 2]);
    cluster.disks.insert(0, stale);
    cluster.boot(0);
    cluster.replace(1);
    cluster.kill(2);
    assert_eq!(
        ask(&mut cluster, 1, &ids, open()),
        vec![Err(Code::Unavailable); 8]
    );
    cluster.network.cuts.clear();
    cluster.boot(2);
    cluster.sleep(40 * SECOND);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn a_voter_that_has_forgotten_its_seal_admits_no_issued_id() {
    let mut cluster = Cluster::new(3);
    let backup = cluster.disks[&0].clone();
    cluster.kill(2);
    change_list(&mut cluster, 3..6);
    cluster.sleep(60 * SECOND);
    isolate(&mut cluster, &[0, 2]);
    cluster.boot(2);
    cluster.disks.insert(0, backup);
    cluster.boot(0);
    cluster.sleep(5 * SECOND);
    let id = issue(&mut cluster, 0);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);
}

#[test]
fn a_move_undoes_no_release_that_a_voter_has_missed() {
    for is_up in [false, true] {
        let mut cluster = forgetful(6);
        let ids = complete(&mut cluster, 20);
        cluster.kill(5);
        for &id in &ids[10..] {
            cluster.ok(0, id, Call::Release);
        }
        drop_tombstones(&mut cluster);
        if is_up {
            cluster.boot(5);
        }
        // Each of the new groups has that voter, and two that were never in the old.
        change_list(&mut cluster, [0, 1, 2, 5, 6, 7]);
        cluster.sleep(30 * SECOND);
        cluster.boot(5);
        await_handovers(&mut cluster);
        assert_eq!(
            ask(&mut cluster, 5, &ids[10..], open()),
            vec![Err(Code::Expired); 10]
        );
        assert_readable(&mut cluster, &ids[..10]);
    }
}

#[test]
fn only_a_declaration_excuses_a_voter_after_a_power_cut() {
    for size in [2, 3, 4, 6] {
        let mut cluster = Cluster::new(size);
        let ids = admit(&mut cluster, 0);
        power_cut(&mut cluster, size - 1);
        // The time of an eviction passes.
        cluster.sleep(400 * SECOND);
        assert_eq!(
            ask(&mut cluster, 0, &ids, Call::Status),
            vec![Err(Code::Unavailable); 8]
        );
        destroy(&mut cluster, size - 1);
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), vec![Ok(None); 8]);
        await_handovers(&mut cluster);
    }
}

#[test]
fn a_silent_voter_is_evicted_and_gets_its_groups_back_when_it_returns() {
    let mut cluster = Cluster::new(8);
    let ids = load(&mut cluster);
    cluster.kill(7);
    cluster.sleep(400 * SECOND);
    assert_eq!(cluster.hosts[&0].chain().votes_of(7), 0);
    cluster.boot(7);
    await_handovers(&mut cluster);
    assert!(cluster.hosts[&0].chain().votes_of(7) > 0);
    assert_all_complete(&mut cluster, 7, &ids);
}

#[test]
fn hosts_that_leave_just_as_they_are_given_votes_take_no_group_with_them() {
    for delay_ms in (0..24).step_by(2) {
        let mut cluster = Cluster::new(2);
        let ids = admit(&mut cluster, 0);
        change_list(&mut cluster, 0..4);
        cluster.sleep(delay_ms * MILLISECOND);
        cluster.list = (0..2).collect();
        cluster.propose_all([2, 3].map(Change::Leave));
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), vec![Ok(None); 8]);
    }
}

#[test]
fn a_host_may_be_stopped_as_soon_as_the_chain_says_that_it_is_free() {
    let growing = || {
        // With so many, some groups move while the root can still record the leave.
        let mut cluster = Cluster::with_groups(2, Groups::few(96));
        let ids = admit(&mut cluster, 0);
        change_list(&mut cluster, 0..4);
        (cluster, ids)
    };
    let (mut first, _) = growing();
    while first.hosts[&0].chain().votes_of(3) == 0 {
        assert!(first.step(100 * SECOND));
    }
    for hops in (0..80).step_by(2) {
        let (mut cluster, ids) = growing();
        cluster.sleep(first.now - cluster.now - hops * HOP);
        cluster.list = (0..2).collect();
        cluster.propose_all([2, 3].map(Change::Leave));
        let limit = cluster.now + 100 * SECOND;
        while cluster.hosts.len() > 2 {
            let chain = cluster.hosts[&1].chain().clone();
            for host in [2, 3].into_iter().filter(|&it| chain.ties_of(it) == 0) {
                cluster.kill(host);
            }
            assert!(cluster.step(limit), "{hops} hops before its first vote");
        }
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), vec![Ok(None); 8]);
    }
}

#[test]
fn neither_a_restart_nor_a_move_sends_a_voter_what_it_has() {
    let mut cluster = Cluster::new(6);
    for number in 0..3_000 {
        let id = cluster.id();
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Release);
        if number == 2_980 {
            cluster.kill(5);
        }
    }
    let mut bytes_of = |change: fn(&mut Cluster)| {
        cluster.sleep(5 * SECOND);
        cluster.datagrams.clear();
        change(&mut cluster);
        await_handovers(&mut cluster);
        assert_eq!(cluster.hosts[&5].stats().coflows_kept, 3_000);
        cluster.datagrams.iter().map(Vec::len).sum::<usize>()
    };
    let restart = bytes_of(|cluster| cluster.boot(5));
    let five_copies = bytes_of(|cluster| cluster.replace(5));
    let growth = bytes_of(|cluster| change_list(cluster, 0..7));
    println!("{restart}, {growth} and {five_copies} bytes");
    assert!(restart < five_copies / 10 && growth < five_copies / 2);
}

#[test]
fn a_voter_may_be_put_on_a_copy_of_its_directories_during_a_move() {
    for step in 0..24 {
        let mut cluster = Cluster::new(3);
        let (ids, mut copy) = (admit(&mut cluster, 0), cluster.disks[&1].clone());
        let cancelled = ask(&mut cluster, 0, &ids, Call::Cancel);
        change_list(&mut cluster, 0..8);
        cluster.sleep(step * MILLISECOND);
        if step % 2 == 0 {
            copy = cluster.disks[&1].clone();
        }
        cluster.disks.insert(1, copy);
        cluster.copies.push(1);
        cluster.boot(1);
        assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), cancelled);
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 7, &ids, Call::Status), cancelled);
        assert!(!cluster.hosts[&1].is_copy());
    }
}

/// One of a host's disks comes back while it runs, with these records.
pub fn return_disk(cluster: &mut Cluster, host: HostId, disk: &Disk) {
    fn pairs(disk: &Disk) -> impl Iterator<Item = (&[u8], &[u8])> {
        disk.records.iter().map(|(key, it)| (&key[..], &it[..]))
    }
    let own = cluster.disks.get_mut(&host).unwrap();
    let missed = missed_records(pairs(own), pairs(disk));
    own.records.extend(missed.clone());
    cluster.missing_disk = None;
    cluster.on(host, |host, now| {
        host.handle_returned(now, missed);
        host.handle_all_disks_read(now);
    });
}

#[test]
fn a_disk_that_returns_from_either_side_of_a_move_brings_back_no_generation() {
    for (is_later, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Cluster::with_all_groups(1);
        let (ids, mut away) = (admit(&mut cluster, 0), cluster.disks[&0].clone());
        change_list(&mut cluster, 0..3);
        await_handovers(&mut cluster);
        isolate(&mut cluster, &[0]);
        let cancelled = ask(&mut cluster, 1, &ids, Call::Cancel);
        assert!(cancelled.iter().all(|it| matches!(it, Ok(Some(_)))));
        if is_later {
            away = cluster.disks.insert(0, away).unwrap();
        }
        cluster.missing_disk = Some("/b".into());
        cluster.boot(0);
        return_disk(&mut cluster, 0, &away);
        if restarts {
            cluster.boot(0);
        }
        assert_eq!(
            ask(&mut cluster, 0, &ids, Call::Seal),
            vec![Err(Code::Unavailable); 8]
        );
        cluster.network.cuts.clear();
        cluster.sleep(40 * SECOND);
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), cancelled);
    }
}

#[test]
fn a_voter_may_be_destroyed_at_any_point_of_a_move() {
    for (host, delay_ms) in (0..24).map(|it| ([2, 3][it % 2], it as u64)) {
        let mut cluster = Cluster::new(3);
        let ids = admit(&mut cluster, 0);
        change_list(&mut cluster, 0..4);
        cluster.sleep(delay_ms * MILLISECOND);
        cluster.kill(host);
        Vec::from_iter(cluster.hosts.keys().copied())
            .into_iter()
            .for_each(|it| cluster.boot(it));
        destroy(&mut cluster, host);
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), vec![Ok(None); 8]);
    }
}

#[test]
fn calls_wait_only_moments_for_a_move() {
    let mut cluster = Cluster::with_all_groups(6);
    let ids = admit(&mut cluster, 0);
    change_list(&mut cluster, 0..7);
    let (start, mut longest) = (cluster.now, 0);
    while cluster.total(|stats| stats.handovers_left) > 0 {
        let asked = cluster.now;
        assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
        longest = longest.max(cluster.now - asked);
    }
    let took = cluster.now - start;
    println!("{longest} ns of {took}");
    assert!(
        longest < 20 * MILLISECOND && took < SECOND,
        "{longest} ns of {took}"
    );
}

#[test]
fn a_recall_that_cannot_end_soon_leaves_the_dead_alone() {
    let mut cluster = Cluster::new(6);
    power_cut(&mut cluster, 5);
    cluster.limits.evict_after *= 1_000;
    (0..5).for_each(|host| cluster.boot(host));
    cluster.sleep(300 * SECOND);
    assert_eq!(cluster.total(|stats| stats.peers_silent), 0);
    cluster.boot(5);
    let id = cluster.id();
    cluster.ok(0, id, open());
}

#[test]
fn an_empty_disk_that_hears_nobody_is_never_done() {
    let mut cluster = Cluster::new(6);
    isolate(&mut cluster, &[0]);
    cluster.replace(0);
    cluster.sleep(200 * SECOND);
    assert!(cluster.hosts[&0].stats().handovers_left > 0);
    cluster.network.cuts.clear();
    await_handovers(&mut cluster);
}
