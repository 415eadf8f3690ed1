//! Host lists that the hosts which are up have forgotten, or would like to.

use tagflow_protocol::control::Roster;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND, control};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;
use crate::membership::{await_handovers, change_list};
use crate::proof::{brisk, complete, drop_tombstones, forgetful};
use crate::restored::{issue, power_cut};

/// Open coflows, half of them under issued IDs.
fn admit(cluster: &mut Cluster, at: HostId) -> Vec<CoflowId> {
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
fn ask(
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

/// A client's own ID may wait only if it has a keeper that is down.
#[track_caller]
fn assert_new_ids_are_prompt(cluster: &mut Cluster, at: HostId) {
    let (start, list) = (
        cluster.now,
        Roster::new(cluster.list.clone(), &cluster.limits.racks),
    );
    let is_up = |cluster: &Cluster, id: CoflowId| {
        (list.keepers(xxh3_64(&id.0)).iter()).all(|host| cluster.hosts.contains_key(host))
    };
    for _ in 0..4 {
        let mut own = cluster.id();
        while !is_up(cluster, own) {
            own = cluster.id();
        }
        cluster.ok(at, own, open());
        let issued = issue(cluster, at);
        cluster.ok(at, issued, open());
    }
    assert!(cluster.now - start < 100 * MILLISECOND);
}

#[test]
fn empty_disks_under_a_new_list_deny_no_coflow_that_a_former_keeper_remembers() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 0);
    power_cut(&mut cluster, 0);
    cluster.list = (0..16).collect();
    (1..16).for_each(|host| cluster.replace(host));
    // Their disks look just like a new cluster's with a host down, and still do after a restart.
    for _ in 0..2 {
        cluster.sleep(70 * SECOND);
        let (start, issued) = (cluster.now, issue(&mut cluster, 1));
        cluster.ok(1, issued, open());
        assert!(cluster.now - start < 100 * MILLISECOND);
        for call in [Call::Status, open()] {
            assert_eq!(
                ask(&mut cluster, 1, &ids, call),
                vec![Err(Code::Unavailable); 8]
            );
        }
        (1..16).for_each(|host| cluster.boot(host));
    }
    cluster.boot(0);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn nor_do_old_disks_that_missed_a_list() {
    let mut cluster = Cluster::new(2);
    let backup = cluster.disks.clone();
    change_list(&mut cluster, 0..6);
    await_handovers(&mut cluster);
    let ids = admit(&mut cluster, 5);
    power_cut(&mut cluster, 0);
    cluster.disks.retain(|&host, _| host == 5);
    cluster.disks.extend(backup);
    cluster.list = (0..16).collect();
    (0..16)
        .filter(|&host| host != 5)
        .for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    assert_eq!(
        ask(&mut cluster, 1, &ids, Call::Status),
        vec![Err(Code::Unavailable); 8]
    );
    cluster.boot(5);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn a_host_that_knows_the_lists_passes_that_on_however_many_are_dead() {
    let mut cluster = Cluster::new(40);
    let unused = Vec::from_iter((0..20).map(|_| cluster.id()));
    (36..40).for_each(|host| cluster.kill(host));
    for host in 0..36 {
        cluster.replace(host);
        cluster.sleep(SECOND / 4);
    }
    let answers = ask(&mut cluster, 0, &unused, Call::Status);
    assert!(
        answers
            .iter()
            .filter(|it| **it == Err(Code::NotFound))
            .count()
            >= 19,
        "{answers:?}"
    );
}

#[test]
fn the_previous_list_counts_for_as_long_as_a_quorum_under_it_is_down() {
    let limits = control::Config {
        host_timeout: 2 * SECOND,
        retention: 30 * SECOND,
        ..control::Config::default()
    };
    let mut cluster = Cluster::with(6, limits);
    let ids = admit(&mut cluster, 0);
    (4..6).for_each(|host| cluster.kill(host));
    ask(&mut cluster, 0, &ids, Call::Seal);
    let complete = vec![Ok(Some(Verdict::Complete)); 8];
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Wait), complete);
    power_cut(&mut cluster, 0);
    cluster.list = (0..24).collect();
    (4..24).for_each(|host| cluster.boot(host));
    cluster.sleep(40 * SECOND);
    assert_eq!(
        ask(&mut cluster, 4, &ids, Call::Cancel),
        vec![Err(Code::Unavailable); 8]
    );
    (0..4).for_each(|host| cluster.boot(host));
    assert_eq!(ask(&mut cluster, 4, &ids, Call::Cancel), complete);

    // Then it goes, and the old hosts are no longer needed.
    cluster.sleep(40 * SECOND);
    (0..3).for_each(|host| cluster.kill(host));
    assert!(ask(&mut cluster, 4, &ids, Call::Cancel).contains(&complete[0]));
}

#[test]
fn an_empty_disk_asks_a_few_peers_at_a_time_and_a_promise_waits_only_for_the_ids_keepers() {
    let mut cluster = Cluster::new(6);
    admit(&mut cluster, 0);
    change_list(&mut cluster, 0..120);
    cluster.sleep(SECOND / 10);
    assert_new_ids_are_prompt(&mut cluster, 119);
    assert!(cluster.hosts[&119].stats().handovers_left > 40);
    cluster.sleep(3 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn nor_does_it_call_on_hundreds_of_silent_hosts_at_once() {
    let mut cluster = Cluster::new(6);
    admit(&mut cluster, 0);
    cluster.list = (0..300).collect();
    for host in 0..6 {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    }
    cluster.sleep(SECOND / 4);
    cluster.datagrams.clear();
    cluster.boot(299);
    cluster.sleep(5 * MILLISECOND);
    assert!(cluster.datagrams.len() < 200, "{}", cluster.datagrams.len());
}

#[test]
fn a_keeper_that_has_voted_knows_its_list_though_its_repair_never_ended() {
    let mut cluster = Cluster::starting(0, control::Config::default(), Cluster::new(1).transport);
    cluster.list = (0..6).collect();
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(3 * SECOND);
    let ids = Vec::from_iter((0..60).map(|_| issue(&mut cluster, 0)));
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 60]);
    // Only a stored list can show that this one removes too many.
    let stored = Vec::from_iter(cluster.disks[&1].records.clone());
    assert!(control::check_boot(&stored, &[0, 1]).is_err());
    power_cut(&mut cluster, 0);
    cluster.list = (0..16).collect();
    (0..16)
        .filter(|&host| host != 1)
        .for_each(|host| cluster.replace(host));
    cluster.sleep(3 * SECOND);
    let requests = Vec::from_iter(ids.iter().map(|&id| cluster.start(0, id, Call::Status)));
    cluster.sleep(3 * SECOND);
    // Its word on the lists reaches the added hosts before its registers do.
    cluster.boot(1);
    for request in requests {
        let answer = cluster.finish(request);
        assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    }
}

#[test]
fn hosts_restored_to_before_two_changes_give_no_second_verdict() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    let backup = cluster.disks.clone();
    for size in [60, 61] {
        change_list(&mut cluster, 0..size);
        await_handovers(&mut cluster);
    }
    ask(&mut cluster, 60, &ids, Call::Seal);
    let complete = vec![Ok(Some(Verdict::Complete)); 8];
    assert_eq!(ask(&mut cluster, 60, &ids, Call::Wait), complete);
    for (&id, host) in ids.iter().zip(0..) {
        // One keeper remembers the verdict, and stays down.
        let has_it = |disk: &Disk| (disk.records.keys()).any(|key| key.ends_with(&id.0));
        let (&last, disk) = cluster.disks.iter().rfind(|it| has_it(it.1)).unwrap();
        let (disk, all) = (disk.clone(), cluster.disks.clone());
        power_cut(&mut cluster, 0);
        cluster.disks = backup.clone();
        cluster.disks.insert(last, disk);
        (0..61).filter(|&h| h != last).for_each(|h| cluster.boot(h));
        assert_eq!(
            cluster.refusal(host, id, Call::Cancel).code,
            Code::Unavailable
        );
        cluster.boot(last);
        assert_eq!(ask(&mut cluster, host, &[id], Call::Cancel), complete[..1]);
        cluster.disks = all;
    }
}

#[test]
fn the_previous_list_counts_until_added_hosts_have_started() {
    let mut cluster = forgetful(6);
    let ids = complete(&mut cluster, 30);
    drop_tombstones(&mut cluster);
    cluster.list = (0..24).collect();
    for host in 0..6 {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    }
    cluster.sleep(200 * SECOND);
    for host in 6..24 {
        cluster.boot(host);
        cluster.sleep(SECOND / 10);
    }
    for _ in 0..2 {
        cluster.sleep(100 * SECOND);
        assert!(
            ask(&mut cluster, 0, &ids, Call::Status)
                .iter()
                .all(Result::is_ok)
        );
    }
}

#[test]
fn a_host_that_missed_a_change_does_not_bring_the_old_list_back() {
    let mut cluster = forgetful(7);
    let ids = complete(&mut cluster, 30);
    cluster.kill(6);
    change_list(&mut cluster, 0..14);
    cluster.kill(6);
    let backup = brisk(7).disks[&6].clone();
    cluster.sleep(200 * SECOND);
    drop_tombstones(&mut cluster);
    drop_tombstones(&mut cluster);
    cluster.disks.insert(6, backup);
    cluster.boot(6);
    cluster.sleep(8 * SECOND);
    assert!(
        ask(&mut cluster, 0, &ids, Call::Status)
            .iter()
            .all(Result::is_ok)
    );
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);

    // Its terms need no quorum under the old list.
    (0..4).for_each(|host| cluster.kill(host));
    let new = Vec::from_iter((0..20).map(|_| cluster.id()));
    let answers = ask(&mut cluster, 6, &new, open());
    assert!(
        answers.iter().filter(|it| it.is_ok()).count() > 10,
        "{answers:?}"
    );
}

#[test]
fn a_former_keeper_drops_a_copy_that_a_host_with_the_old_list_has_passed_it() {
    let mut cluster = brisk(6);
    change_list(&mut cluster, 0..10);
    cluster.sleep(50 * SECOND);
    cluster.boot(0);
    cluster.sleep(15 * SECOND);
    (0..100).for_each(|_| _ = cluster.submit(9, shuffle(&[7], &[8])));
    for host in [1, 2] {
        cluster.boot(host);
        cluster.sleep(15 * SECOND);
        assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
    }
}

#[test]
fn an_empty_disk_that_hears_nobody_is_never_done() {
    for size in [6, 30] {
        let mut cluster = brisk(size);
        complete(&mut cluster, 30);
        let kept = cluster.hosts[&5].stats().coflows_kept;
        cluster.network.cuts = (0..size).map(|host| (host, 5)).collect();
        cluster.replace(5);
        for _ in 0..100 {
            cluster.sleep(SECOND);
            assert!(cluster.hosts[&5].stats().handovers_left > 0);
        }
        cluster.network.cuts.clear();
        cluster.sleep(30 * SECOND);
        let stats = cluster.hosts[&5].stats();
        assert_eq!((stats.handovers_left, stats.coflows_kept), (0, kept));
    }
}

#[test]
fn the_previous_list_counts_for_as_long_as_a_roll_out_is_paused() {
    let mut cluster = brisk(8);
    let ids = Vec::from_iter((0..200).map(|_| cluster.submit(7, shuffle(&[6], &[7]))));
    cluster.list = (0..24).collect();
    let list = cluster.list.clone();
    (cluster.on(0, |host, now| host.set_hosts(now, list))).unwrap();
    (8..24).for_each(|host| cluster.boot(host));
    for _ in 0..2_000 {
        // Each list has a keeper that is first to take over, and the two must not outbid each other for ever.
        cluster.datagrams.clear();
        cluster.sleep(SECOND / 10);
        assert!(cluster.datagrams.len() < 10_000);
    }
    let complete = vec![Ok(Some(Verdict::Complete)); 200];
    assert_eq!(ask(&mut cluster, 9, &ids, Call::Status), complete);

    // Then it goes, and the old hosts are no longer needed.
    change_list(&mut cluster, 0..24);
    cluster.sleep(200 * SECOND);
    (0..4).for_each(|host| cluster.kill(host));
    let answers = ask(&mut cluster, 9, &ids, Call::Status);
    assert!(answers.iter().filter(|it| **it == complete[0]).count() > 150);
}

#[test]
fn a_host_that_has_never_started_holds_up_only_the_coflows_that_it_keeps() {
    let mut cluster = Cluster::starting(0, control::Config::default(), Cluster::new(1).transport);
    cluster.list = (0..18).collect();
    (0..17).for_each(|host| cluster.boot(host));
    cluster.sleep(70 * SECOND);
    let ids = Vec::from_iter((0..40).map(|_| issue(&mut cluster, 0)));
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 40]);
    cluster.sleep(SECOND);
    let keepers = |id: &CoflowId| {
        let has_it = |disk: &&Disk| (disk.records.keys()).any(|key| key.ends_with(&id.0));
        cluster.disks.values().filter(has_it).count()
    };
    let whole = Vec::from_iter(ids.into_iter().filter(|id| keepers(id) == 6));
    assert!(whole.len() > 20);
    for _ in 0..2 {
        power_cut(&mut cluster, 17);
        assert!(
            ask(&mut cluster, 0, &whole, Call::Status)
                .iter()
                .all(Result::is_ok)
        );
    }
}

#[test]
fn no_clocks_make_empty_disks_admit_a_clients_id_twice_after_hosts_are_added() {
    [true, false].into_iter().for_each(add_hosts_to_empty_disks);
}

fn add_hosts_to_empty_disks(with_joins: bool) {
    let mut cluster = Cluster::new(6);
    let (made, ids) = (cluster.now, Vec::from_iter((0..100).map(|_| cluster.id())));
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 100]);
    power_cut(&mut cluster, 0);
    cluster.list = (0..9).collect();
    cluster.clock_jumps = (0..9)
        .map(|host| (host, made as i64 - cluster.now as i64))
        .collect();
    for host in 1..9 {
        cluster.limits.joins = with_joins && host >= 6;
        cluster.replace(host);
    }
    cluster.sleep(5 * SECOND);
    assert_eq!(
        ask(&mut cluster, 1, &ids, open()),
        vec![Err(Code::Unavailable); 100]
    );
}

#[test]
fn in_a_new_cluster_with_racks_a_clients_id_waits_only_for_its_keepers() {
    let mut cluster = Cluster::starting(0, control::Config::default(), Cluster::new(1).transport);
    cluster.list = (0..18).collect();
    let rack = |host: HostId| (host, (host / 6).to_string());
    cluster.limits.racks = std::sync::Arc::new((0..18).map(rack).collect());
    (0..17).for_each(|host| cluster.boot(host));
    cluster.sleep(70 * SECOND);
    (0..5).for_each(|_| assert_new_ids_are_prompt(&mut cluster, 0));
}

#[test]
fn a_lone_host_decides_no_older_coflow_while_its_journal_is_away() {
    let mut cluster = Cluster::new(1);
    let [undecided, cancelled] = [(); 2].map(|()| cluster.id());
    for id in [undecided, cancelled] {
        cluster.ok(0, id, open());
    }
    cluster.ok(0, cancelled, Call::Cancel);
    let unknown = cluster.id();
    cluster.sleep(SECOND);
    cluster.moved_journal = Some("segment-journal-1-2-*".into());
    cluster.boot(0);
    assert_eq!(cluster.refusal(0, unknown, open()).code, Code::Unavailable);
    let error = cluster.refusal(0, undecided, Call::Cancel);
    assert!(error.code == Code::Unavailable && error.message.contains("segment-journal-1-2-*"));
    for id in [cancelled, cluster.id()] {
        assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::Unavailable);
    }
    let new = issue(&mut cluster, 0);
    cluster.ok(0, new, open());
    cluster.ok(0, new, Call::Cancel);
    cluster.moved_journal = None;
    cluster.boot(0);
    cluster.ok(0, undecided, Call::Cancel);
}

#[test]
fn a_lone_host_votes_on_no_older_id_while_a_disk_is_missing() {
    let mut cluster = Cluster::new(1);
    let mut ids = admit(&mut cluster, 0);
    cluster.missing_disk = Some("/mnt/a".into());
    cluster.boot(0);
    ids.push(cluster.id());
    for &id in &ids {
        let error = cluster.refusal(0, id, Call::Status);
        assert!(error.code == Code::Unavailable && error.message.contains("/mnt/a"));
    }
    let issued = issue(&mut cluster, 0);
    cluster.ok(0, issued, open());
    cluster.on(0, |host, _| host.handle_all_disks_read());
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 9]);
}

/// Six hosts, of which the first is dead, have grown to ten, and the previous list has had its time.
fn grown_beside_a_dead_host() -> Cluster {
    let mut cluster = brisk(6);
    admit(&mut cluster, 1);
    cluster.kill(0);
    grow_without_host_0(&mut cluster, 10);
    cluster.sleep(200 * SECOND);
    cluster
}

fn grow_without_host_0(cluster: &mut Cluster, size: HostId) {
    let was = cluster.list.len() as HostId;
    cluster.list = (0..size).collect();
    for host in 1..was {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    }
    (was..size).for_each(|host| cluster.boot(host));
    await_handovers(cluster);
}

/// How many of 100 IDs that a client has made are refused.
fn refused_own_ids(cluster: &mut Cluster) -> usize {
    let ids = Vec::from_iter((0..100).map(|_| cluster.id()));
    let answers = ask(cluster, 1, &ids, open());
    answers.iter().filter(|it| it.is_err()).count()
}

#[test]
fn hosts_added_beside_a_dead_one_refuse_no_id_once_the_previous_list_has_had_its_time() {
    let mut cluster = grown_beside_a_dead_host();
    assert_eq!(refused_own_ids(&mut cluster), 0);
    for host in 1..10 {
        cluster.boot(host);
        cluster.sleep(7 * SECOND);
        assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
    }
    cluster.sleep(200 * SECOND);
    assert_eq!(refused_own_ids(&mut cluster), 0);
}

#[test]
fn that_list_goes_once_the_dead_host_is_back_though_another_has_died() {
    for other_dies in [false, true] {
        let mut cluster = brisk(6);
        cluster.kill(0);
        grow_without_host_0(&mut cluster, 10);
        if other_dies {
            cluster.kill(5);
        }
        cluster.sleep(200 * SECOND);
        cluster.boot(0);
        cluster.sleep(200 * SECOND);
        assert!((cluster.hosts.values()).all(|host| host.previous_list().is_none()));
        assert_eq!(refused_own_ids(&mut cluster), 0);
    }
}

#[test]
fn removing_the_dead_host_ends_the_need_for_that_list() {
    let mut cluster = grown_beside_a_dead_host();
    change_list(&mut cluster, 1..10);
    await_handovers(&mut cluster);
    assert_eq!(refused_own_ids(&mut cluster), 0);
    cluster.sleep(200 * SECOND);
    assert!((cluster.hosts.values()).all(|host| host.previous_list().is_none()));
    assert_eq!(refused_own_ids(&mut cluster), 0);
}

/// An open bug. See `journal/bugs/hosts-added-beside-dead-one-refuse-ids.md`.
#[test]
#[should_panic(expected = "refused after the second change")]
fn a_second_change_beside_a_dead_host_refuses_no_id() {
    let mut cluster = grown_beside_a_dead_host();
    grow_without_host_0(&mut cluster, 11);
    assert_eq!(
        refused_own_ids(&mut cluster),
        0,
        "refused after the second change"
    );
}

/// A cluster grows twice and completes coflows. Then the added hosts are down, and all old ones but the
/// last are restored with their disks and host lists from before. Returns the coflows that some keeper remembers.
fn restored_beside_an_intact_host(size: HostId) -> (Cluster, Vec<CoflowId>) {
    let mut cluster = brisk(size);
    cluster.sleep(SECOND);
    let backup = cluster.disks.clone();
    for size in [size + 6, size + 12] {
        change_list(&mut cluster, 0..size);
        await_handovers(&mut cluster);
    }
    let mut ids = complete(&mut cluster, 100);
    let has = |disk: &Disk, id: &CoflowId| (disk.records.keys()).any(|key| key.ends_with(&id.0));
    ids.retain(|id| cluster.disks.range(size - 1..).any(|it| has(it.1, id)));
    ((0..size - 1).chain(size..size + 12)).for_each(|host| cluster.kill(host));
    cluster.list = (0..size).collect();
    for host in 0..size - 1 {
        cluster.disks.insert(host, backup[&host].clone());
        cluster.boot(host);
    }
    cluster.sleep(3 * SECOND);
    (cluster, ids)
}

#[track_caller]
fn assert_none_is_denied(cluster: &mut Cluster, ids: &[CoflowId]) {
    for call in [Call::Status, open()] {
        for answer in ask(cluster, 0, ids, call) {
            let is_right = matches!(
                answer,
                Ok(Some(Verdict::Complete)) | Err(Code::Unavailable | Code::Conflict)
            );
            assert!(is_right, "{answer:?}");
        }
    }
}

#[test]
fn copies_with_an_old_list_deny_no_coflow_even_beside_an_empty_disk() {
    for copies in [6, 5] {
        let mut cluster = brisk(6);
        cluster.sleep(SECOND);
        let backup = cluster.disks.clone();
        for size in [12, 18] {
            change_list(&mut cluster, 0..size);
            await_handovers(&mut cluster);
        }
        let ids = complete(&mut cluster, 20);
        (0..18).for_each(|host| cluster.kill(host));
        (cluster.list, cluster.copies) = ((0..6).collect(), (0..copies).collect());
        for host in 0..6 {
            let disk = (host < copies).then(|| backup[&host].clone());
            cluster.disks.insert(host, disk.unwrap_or_default());
            cluster.boot(host);
        }
        cluster.sleep(10 * SECOND);
        assert_none_is_denied(&mut cluster, &ids);
    }
}

#[test]
fn copies_vote_once_one_host_is_an_original_or_has_been_accepted() {
    for copies in [2, 3] {
        let mut cluster = brisk(3);
        let ids = complete(&mut cluster, 3);
        cluster.copies = (0..copies).collect();
        (0..3).for_each(|host| cluster.boot(host));
        if copies == 3 {
            let error = cluster.refusal(0, ids[0], Call::Status);
            assert!(error.code == Code::Unavailable && error.message.contains("restore accept"));
            cluster.on(2, |host, now| host.handle_restore_accepted(now));
        }
        cluster.sleep(3 * SECOND);
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        assert_eq!(answers, vec![Ok(Some(Verdict::Complete)); 3]);
        assert!((0..3).all(|host| cluster.on(host, |host, _| !host.is_copy())));
    }
}

#[test]
fn hosts_restored_with_an_old_list_deny_no_coflow_while_one_of_that_list_knows_better() {
    for size in [6, 12] {
        let (mut cluster, ids) = restored_beside_an_intact_host(size);
        assert_none_is_denied(&mut cluster, &ids);
        // They take up the present list by reloads, which pass over the one between.
        cluster.list = (0..size + 12).collect();
        for host in 0..size - 1 {
            let list = cluster.list.clone();
            (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
            cluster.sleep(SECOND);
        }
        assert_none_is_denied(&mut cluster, &ids);
        change_list(&mut cluster, 0..size + 12);
        cluster.sleep(30 * SECOND);
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        let wrong = answers
            .iter()
            .find(|it| **it != Ok(Some(Verdict::Complete)));
        assert_eq!(wrong, None, "among {size}");
    }
}

#[test]
fn a_live_host_with_an_old_list_holds_up_no_restart_in_turn() {
    let mut cluster = brisk(12);
    cluster.list = (0..14).collect();
    for host in 0..11 {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    }
    (12..14).for_each(|host| cluster.boot(host));
    cluster.sleep(200 * SECOND);
    for host in (0..14).filter(|&host| host != 11) {
        cluster.boot(host);
        cluster.sleep(7 * SECOND);
        assert_eq!(cluster.hosts[&host].stats().handovers_left, 0);
    }
    assert_eq!(refused_own_ids(&mut cluster), 0);
}

#[test]
fn nor_a_cluster_that_it_starts_with_after_a_power_cut() {
    let mut cluster = brisk(12);
    let ids = complete(&mut cluster, 30);
    cluster.kill(11);
    let backup = cluster.disks[&11].clone();
    change_list(&mut cluster, 0..14);
    cluster.sleep(200 * SECOND);
    power_cut(&mut cluster, 0);
    (0..14).filter(|&h| h != 11).for_each(|h| cluster.boot(h));
    cluster.disks.insert(11, backup);
    cluster.list = (0..12).collect();
    cluster.boot(11);
    cluster.sleep(7 * SECOND);
    assert_eq!(refused_own_ids(&mut cluster), 0);
    assert!((ask(&mut cluster, 0, &ids, Call::Status).iter()).all(Result::is_ok));
}

/// Four hosts, of which the first is dead, have grown to ten, and the previous list has had its time.
fn outgrown_beside_a_dead_host() -> (Cluster, Vec<CoflowId>) {
    let mut cluster = brisk(4);
    let ids = admit(&mut cluster, 1);
    cluster.kill(0);
    grow_without_host_0(&mut cluster, 10);
    cluster.sleep(200 * SECOND);
    (cluster, ids)
}

#[test]
fn a_list_that_bears_fewer_faults_is_not_held() {
    let (mut cluster, ids) = outgrown_beside_a_dead_host();
    cluster.kill(2);
    let issued = issue(&mut cluster, 1);
    cluster.ok(1, issued, open());
    let answers = ask(&mut cluster, 1, &ids, Call::Status);
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
}

/// An open bug. See `journal/bugs/held-list-halts-grown-cluster.md`.
#[test]
#[should_panic(expected = "refused after growth")]
fn a_small_cluster_that_grows_beside_a_dead_host_refuses_no_id() {
    let (mut cluster, _) = outgrown_beside_a_dead_host();
    assert_eq!(refused_own_ids(&mut cluster), 0, "refused after growth");
}

/// One old host dies, the added ones restart in turn, and the one that was dead comes back.
fn swap_dead_host(cluster: &mut Cluster, dies: HostId, returns: HostId) {
    cluster.kill(dies);
    for host in (8..12).chain([returns]) {
        cluster.boot(host);
        cluster.sleep(7 * SECOND);
    }
    cluster.sleep(200 * SECOND);
}

fn held_beside_another_dead_host() -> Cluster {
    let mut cluster = brisk(8);
    cluster.kill(0);
    grow_without_host_0(&mut cluster, 12);
    cluster.sleep(200 * SECOND);
    swap_dead_host(&mut cluster, 2, 0);
    cluster
}

#[test]
fn a_held_list_does_not_end_on_the_answer_of_a_host_that_has_since_died() {
    let mut cluster = held_beside_another_dead_host();
    assert_eq!(refused_own_ids(&mut cluster), 0);
    cluster.boot(2);
    cluster.sleep(200 * SECOND);
    assert!((cluster.hosts.values()).all(|host| host.previous_list().is_none()));
    assert_eq!(refused_own_ids(&mut cluster), 0);
}

#[test]
fn a_held_list_outlasts_a_third_death() {
    let mut cluster = held_beside_another_dead_host();
    swap_dead_host(&mut cluster, 3, 2);
    let refused = refused_own_ids(&mut cluster);
    assert_eq!(refused, 0, "refused after the second return");
    cluster.boot(3);
    cluster.sleep(200 * SECOND);
    assert!((cluster.hosts.values()).all(|host| host.previous_list().is_none()));
    assert_eq!(refused_own_ids(&mut cluster), 0);
}

#[test]
fn the_wait_for_a_host_with_an_old_list_ends_when_it_reloads() {
    let mut cluster = Cluster::new(6);
    cluster.sleep(SECOND);
    cluster.list = (0..8).collect();
    let reload = |cluster: &mut Cluster, host| {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    };
    (1..6).for_each(|host| reload(&mut cluster, host));
    (6..8).for_each(|host| cluster.boot(host));
    cluster.sleep(cluster.limits.retention.max(600 * SECOND) + 300 * SECOND);
    assert!((cluster.hosts.values()).all(|host| host.previous_list().is_none()));
    (1..8).for_each(|host| cluster.kill(host));
    (1..8).for_each(|host| cluster.boot(host));
    cluster.sleep(8 * SECOND);
    reload(&mut cluster, 0);
    cluster.sleep(10 * SECOND);
    assert_eq!(refused_own_ids(&mut cluster), 0);
}
