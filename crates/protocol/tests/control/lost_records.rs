//! After a lost quorum, only a settled verdict stands, and no ID from before it counts as unused.

use tagflow_protocol::control::membership::{Change, GroupId, Groups, Proposal};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::behind::declare;
use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};
use crate::overload::{HOUR_MS, dated};
use crate::reroutes::reroute;
use crate::restored::{issue, issue_as, power_cut};

const CONFLICT: Result<Option<Verdict>, Code> = Err(Code::Conflict);

fn accept(cluster: &mut Cluster, host: HostId) {
    cluster.on(host, |host, now| host.handle_restore_accepted(now));
    cluster.sleep(10 * SECOND);
}

/// Three keepers, and host 3, which has no vote.
fn with_worker() -> Cluster {
    let mut cluster = Cluster::with_groups(3, Groups::few(2));
    cluster.join(3, false);
    cluster.boot(3);
    cluster.sleep(SECOND);
    cluster
}

/// Wipes hosts 0 and 1, and starts host 2 again.
fn wipe_quorum(cluster: &mut Cluster) {
    (0..3).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.replace(host));
    cluster.boot(2);
    accept(cluster, 2);
}

#[test]
fn survivors_of_a_lost_quorum_give_no_verdict_that_it_overruled() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    isolate(&mut cluster, &[0]);
    ask(&mut cluster, 0, &ids, Call::Cancel);
    ask(&mut cluster, 1, &ids, Call::Seal);
    ask(&mut cluster, 1, &ids, Call::Wait);
    (1..3).for_each(|host| cluster.kill(host));
    accept(&mut cluster, 0);
    assert!(declare(&mut cluster, 0, &[1, 2]));
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), [CONFLICT; 8]);
    for id in [ids[0], ids[0]] {
        let status = cluster.ok(0, id, Call::Release);
        assert_eq!((status.released, status.verdict), (true, None));
        for call in [Call::Status, Call::Wait, Call::Cancel, open()] {
            assert_eq!(cluster.refusal(0, id, call).code, Code::Released);
        }
    }
}

#[test]
fn a_coflow_that_only_a_wiped_quorum_had_is_not_denied() {
    let mut cluster = Cluster::new(3);
    cluster.kill(2);
    let ids = admit(&mut cluster, 0);
    wipe_quorum(&mut cluster);
    for call in [Call::Status, Call::Release, Call::Status, open()] {
        assert_eq!(ask(&mut cluster, 2, &ids, call), [CONFLICT; 8]);
    }
}

/// Its flows are served either way.
#[test]
fn a_verdict_is_settled_within_a_second_however_often_it_is_asked_for() {
    let complete = Ok(Some(Verdict::Complete));
    for (is_heard, calls, expected) in [
        (false, 0, CONFLICT),
        (true, 0, CONFLICT),
        (true, 10, complete),
    ] {
        let mut cluster = Cluster::new(3);
        let id = cluster.submit(1, shuffle(&[0, 1], &[2]));
        cluster.ok(1, id, Call::Wait);
        if is_heard {
            cluster.sleep(10 * MILLISECOND);
        }
        for _ in 0..calls {
            cluster.ok(1, id, Call::Status);
            cluster.sleep(90 * MILLISECOND);
        }
        wipe_quorum(&mut cluster);
        cluster.sleep(2_000 * SECOND);
        assert_eq!(ask(&mut cluster, 2, &[id], Call::Status), [expected]);
        assert_eq!(cluster.stored_bytes(2), 2 * FLOW_BYTES);
        match cluster.call(2, id, locate(0, 0)) {
            Response::Located(_) if is_heard => {}
            Response::Error(error) if !is_heard && error.code == Code::Conflict => {
                assert!(error.message.contains("tagflow rescue"), "{error}")
            }
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn settling_takes_one_sync_and_none_if_the_release_comes_first() {
    let mut cluster = Cluster::new(3);
    let [short, long] = [0, 5 * SECOND].map(|pause| {
        cluster.sleep(5 * SECOND);
        cluster.awaited_syncs.clear();
        let id = cluster.submit(1, shuffle(&[0], &[2]));
        cluster.ok(1, id, Call::Wait);
        let syncs = cluster.awaited_syncs.len();
        cluster.ok(1, id, Call::Status);
        cluster.sleep(400 * MILLISECOND);
        assert_eq!(cluster.awaited_syncs.len(), syncs);
        cluster.sleep(pause);
        cluster.ok(1, id, Call::Release);
        cluster.sleep(5 * SECOND);
        cluster.awaited_syncs.len()
    });
    assert_eq!(long, short + 3, "one at each keeper");
}

/// A client may date its ID a day ahead, and so may a daemon whose clock is fast.
#[test]
fn an_id_that_was_dated_past_the_recovery_is_not_admitted_twice() {
    let mut cluster = Cluster::new(3);
    cluster.kill(2);
    let [own, draft] = [(); 2].map(|()| dated(&mut cluster, 23 * HOUR_MS));
    let ids = [own, issue_as(&mut cluster, 0, draft.as_issued())];
    assert_eq!(ask(&mut cluster, 0, &ids, open()), [Ok(None), Ok(None)]);
    wipe_quorum(&mut cluster);
    assert_eq!(ask(&mut cluster, 2, &ids, open()), [CONFLICT; 2]);
    set_clocks(&mut cluster, 25 * HOUR_MS);
    assert_eq!(ask(&mut cluster, 2, &ids, open()), [CONFLICT; 2]);
    set_clocks(&mut cluster, 0);
    cluster.sleep(25 * 3_600 * SECOND);
    for _ in 0..2 {
        assert_eq!(ask(&mut cluster, 2, &ids, open()), [CONFLICT; 2]);
        let next_day = cluster.id();
        cluster.ok(2, next_day, open());
        power_cut(&mut cluster, 3);
    }
}

fn set_clocks(cluster: &mut Cluster, offset_ms: i64) {
    cluster.clock_jumps = (0..3).map(|it| (it, offset_ms * 1_000_000)).collect();
}

/// The keepers that found the loss may all have been replaced by then.
#[test]
fn an_id_is_not_admitted_twice_once_clocks_that_were_slow_at_the_loss_are_put_right() {
    for moves in [false, true] {
        let mut cluster = with_worker();
        cluster.kill(2);
        let ids = admit(&mut cluster, 0);
        set_clocks(&mut cluster, -72 * HOUR_MS);
        wipe_quorum(&mut cluster);
        if moves {
            let change = |host| Change::SetStable {
                host,
                stable: host == 3,
            };
            for host in (0..4).rev() {
                cluster.propose(change(host));
            }
            await_handovers(&mut cluster);
        }
        set_clocks(&mut cluster, 0);
        (0..4).for_each(|host| cluster.boot(host));
        assert_eq!(
            ask(&mut cluster, 3, &ids, open()),
            vec![CONFLICT; ids.len()]
        );
    }
}

/// The survivor has idled for days before it misses the admission.
#[test]
fn clocks_that_stay_slow_after_a_loss_admit_no_id_twice() {
    for (idle_hours, are_destroyed) in [(0, false), (50, false), (0, true)] {
        let mut cluster = Cluster::new(3);
        cluster.sleep(idle_hours * 3_600 * SECOND);
        cluster.kill(2);
        let id = admit(&mut cluster, 0)[0];
        set_clocks(&mut cluster, -30 * HOUR_MS);
        if are_destroyed {
            (0..2).for_each(|host| cluster.kill(host));
            cluster.boot(2);
            accept(&mut cluster, 2);
            assert!(declare(&mut cluster, 2, &[0, 1]));
        } else {
            wipe_quorum(&mut cluster);
        }
        cluster.sleep(7 * 3_600 * SECOND);
        assert_eq!(ask(&mut cluster, 2, &[id], open()), [CONFLICT]);
    }
}

/// It has not restarted, so it finds no loss itself.
#[test]
fn a_survivor_gives_its_time_to_a_wiped_quorum_whose_clocks_stay_slow() {
    let mut cluster = Cluster::new(3);
    isolate(&mut cluster, &[2]);
    let id = admit(&mut cluster, 0)[0];
    set_clocks(&mut cluster, -30 * HOUR_MS);
    cluster.clock_jumps.remove(&2);
    (0..2).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.replace(host));
    cluster.network.cuts.clear();
    accept(&mut cluster, 2);
    cluster.sleep(7 * 3_600 * SECOND);
    cluster.kill(2);
    assert_eq!(ask(&mut cluster, 0, &[id], open()), [CONFLICT]);
}

#[test]
fn a_clock_that_was_fast_over_a_day_before_a_loss_bars_no_later_id() {
    let mut cluster = Cluster::new(3);
    set_clocks(&mut cluster, 1_000 * HOUR_MS);
    power_cut(&mut cluster, 3);
    set_clocks(&mut cluster, 0);
    cluster.sleep(26 * 3_600 * SECOND);
    wipe_quorum(&mut cluster);
    cluster.sleep(25 * 3_600 * SECOND);
    admit(&mut cluster, 0);
}

#[test]
fn a_clock_that_is_fast_for_a_while_after_a_loss_bars_no_later_id() {
    let mut cluster = Cluster::new(3);
    wipe_quorum(&mut cluster);
    set_clocks(&mut cluster, 1_000 * HOUR_MS);
    power_cut(&mut cluster, 3);
    cluster.sleep(10 * SECOND);
    set_clocks(&mut cluster, 0);
    power_cut(&mut cluster, 3);
    cluster.sleep(25 * 3_600 * SECOND);
    admit(&mut cluster, 0);
}

#[test]
fn issued_ids_go_on_though_any_one_keeper_restarts_before_the_submission() {
    let mut cluster = with_worker();
    issue(&mut cluster, 3);
    wipe_quorum(&mut cluster);
    for (issuer, restarted) in [(3, None), (0, Some(0)), (1, Some(2)), (2, Some(1))] {
        let id = issue(&mut cluster, issuer);
        cluster.sleep(SECOND);
        restarted.into_iter().for_each(|host| cluster.boot(host));
        cluster.sleep(SECOND);
        cluster.ok(3, id, open());
    }
}

/// Nothing tells the worker of the keepers' new boots. After a second its links to them have yet to lapse.
#[test]
fn the_ids_that_a_host_issues_after_its_keepers_restart_are_admitted() {
    for (pause, admitted) in [(0, 1..2), (SECOND, 0..2)] {
        let mut cluster = with_worker();
        wipe_quorum(&mut cluster);
        issue(&mut cluster, 3);
        cluster.sleep(pause + 10 * MILLISECOND);
        (0..3).for_each(|host| cluster.boot(host));
        cluster.sleep(pause);
        for turn in 0..2 {
            let id = issue(&mut cluster, 3);
            let answer = ask(&mut cluster, 3, &[id], open()).remove(0);
            assert!(
                answer == Ok(None) || (answer == CONFLICT && !admitted.contains(&turn)),
                "{answer:?}"
            );
        }
    }
}

#[test]
fn a_dropped_batch_that_comes_back_brings_all_its_reroutes() {
    let mut cluster = Cluster::with_groups(1, Groups::few(2));
    for host in 1..5 {
        cluster.join(host, false);
        cluster.boot(host);
    }
    cluster.sleep(SECOND);
    let id = cluster.id();
    cluster.caller.is_independent = true;
    cluster.ok(0, id, open());
    cluster.hung.insert(1);
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[4]),
    };
    for call in [
        add(0),
        add(1),
        Call::Withdraw { number: 0 },
        reroute(0, &[(1, 2)], &[]),
        // Batch 1 is saved by now, so this moves only the dropped one.
        reroute(1, &[(2, 3)], &[]),
    ] {
        cluster.start(0, id, call);
        cluster.sleep(SECOND);
    }

    cluster.copies.push(0);
    cluster.boot(0);
    accept(&mut cluster, 0);
    assert_eq!(ask(&mut cluster, 0, &[id], Call::Status), [CONFLICT]);
    assert!(cluster.ok(0, id, Call::Release).released);
}

#[test]
fn a_record_that_has_gone_back_drops_no_batch() {
    let mut cluster = Cluster::with_groups(1, Groups::few(2));
    for host in 1..4 {
        cluster.join(host, false);
        cluster.boot(host);
    }
    cluster.sleep(SECOND);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2, 3]));
    cluster.caller.is_independent = true;
    cluster.ok(0, id, open());
    cluster.hung.insert(1);
    cluster.start(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    let backup = cluster.disks[&0].clone();
    cluster.hung.clear();
    cluster.boot(1);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    let saved = cluster.stored_bytes(2);
    assert!(saved > 0);

    cluster.files.insert("data-1".into(), None);
    cluster.disks.insert(0, backup);
    cluster.copies.push(0);
    cluster.boot(0);
    cluster.boot(1);
    cluster.replace(3);
    accept(&mut cluster, 0);
    cluster.sleep(100 * SECOND);
    assert_eq!(ask(&mut cluster, 0, &[id], Call::Status), [CONFLICT]);
    assert_eq!(cluster.stored_bytes(2), saved);
}

#[test]
fn a_copy_keeps_its_mark_until_its_loss_is_on_its_disk() {
    for writes in 0..16 {
        let mut cluster = Cluster::with_groups(1, Groups::few(2));
        cluster.sleep(SECOND);
        let backup = cluster.disks[&0].clone();
        let ids = admit(&mut cluster, 0);
        cluster.disks.insert(0, backup);
        cluster.copies.push(0);
        cluster.writes_left.insert(0, writes);
        cluster.boot(0);
        accept(&mut cluster, 0);
        cluster.copies.retain(|host| cluster.hosts[host].is_copy());
        cluster.writes_left.clear();
        cluster.boot(0);
        accept(&mut cluster, 0);
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        assert_eq!(answers, vec![CONFLICT; ids.len()], "{writes}");
    }
}

#[test]
fn a_wiped_host_is_confirmed_only_behind_the_notes_of_its_loss() {
    for writes in 0..24 {
        let mut cluster = Cluster::with_groups(3, Groups::few(2));
        cluster.sleep(SECOND);
        isolate(&mut cluster, &[2]);
        let ids = admit(&mut cluster, 0);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.network.cuts.clear();
        cluster.writes_left.extend([(0, writes), (1, writes)]);
        (0..2).for_each(|host| cluster.replace(host));
        accept(&mut cluster, 2);
        cluster.writes_left.clear();
        (0..2).for_each(|host| cluster.boot(host));
        accept(&mut cluster, 2);
        let answers = ask(&mut cluster, 2, &ids, Call::Status);
        assert_eq!(answers, vec![CONFLICT; ids.len()], "{writes}");
    }
}

#[test]
fn a_rival_of_a_coflow_that_went_back_and_was_released_gets_a_conflict() {
    let mut cluster = with_worker();
    let id = admit(&mut cluster, 0)[0];
    cluster.sleep(SECOND);
    wipe_quorum(&mut cluster);
    cluster.ok(2, id, Call::Release);
    let rival = whole(shuffle(&[2], &[3]));
    assert_eq!(ask(&mut cluster, 2, &[id], rival), [CONFLICT]);
}

/// Each hears of the second epoch, and stops before the root has answered it.
#[test]
fn founders_that_restart_before_they_are_confirmed_have_lost_nothing() {
    let mut cluster = Cluster::with_groups(0, Groups::few(16));
    cluster.found(12);
    let root = cluster.hosts[&0]
        .chain()
        .voters(GroupId::ROOT)
        .unwrap()
        .hosts
        .clone();
    let late = Vec::from_iter((0..12).filter(|it| !root.contains(it)));
    late.iter().for_each(|&host| cluster.kill(host));
    cluster.sleep(SECOND);
    let machine = cluster.machine(12);
    let join = Change::Join {
        host: 12,
        machine,
        stable: false,
    };
    cluster.call(
        root[0],
        CoflowId([0; 16]),
        Call::Propose(Proposal::Change(join)),
    );
    for &host in &late {
        cluster.boot(host);
        while cluster.hosts[&host].chain().epoch() == 1 {
            cluster.step(cluster.now + SECOND);
        }
        assert!(!cluster.hosts[&host].is_confirmed());
        cluster.kill(host);
    }
    late.iter().for_each(|&host| cluster.boot(host));
    cluster.sleep(10 * SECOND);
    for _ in 0..16 {
        admit(&mut cluster, 0);
    }
}

#[test]
fn a_survivor_that_knew_of_the_issue_does_not_admit_the_id_again() {
    let mut cluster = Cluster::new(3);
    wipe_quorum(&mut cluster);
    let id = issue(&mut cluster, 1);
    cluster.sleep(SECOND);
    isolate(&mut cluster, &[0]);
    cluster.ok(1, id, open());
    (1..3).for_each(|host| cluster.kill(host));
    accept(&mut cluster, 0);
    assert!(declare(&mut cluster, 0, &[1, 2]));
    assert_eq!(ask(&mut cluster, 0, &[id], open()), [CONFLICT]);
}

/// The steward is paused while the others decide, lose their disks and catch up. Then it writes to some of them.
#[test]
fn a_steward_that_sleeps_through_the_loss_gives_no_second_verdict() {
    for (unheard, offset_ms) in [
        (&[][..], 0),
        (&[0, 1], 0),
        (&[], -60_000),
        (&[0, 1], -60_000),
    ] {
        let mut cluster = with_worker();
        cluster.network.cuts.extend([(3, 2), (0, 2), (1, 2)]);
        let id = cluster.id();
        cluster.ok(3, id, open());
        let asleep = cluster.hosts.remove(&3).unwrap();
        cluster.ok(0, id, Call::Cancel);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.sleep(SECOND);
        cluster.network.cuts.clear();
        set_clocks(&mut cluster, offset_ms);
        wipe_quorum(&mut cluster);
        cluster.hosts.insert(3, asleep);
        for &host in unheard {
            cluster.network.cuts.extend([(3, host), (2, host)]);
        }
        let first = cluster.start(3, id, Call::Seal);
        cluster.sleep(SECOND);
        if unheard.is_empty() {
            let answer = cluster.finish(first);
            let is_conflict = matches!(&answer, Response::Error(it) if it.code == Code::Conflict);
            assert!(is_conflict, "{answer:?}");
        }
        cluster.kill(3);
        cluster.network.cuts.clear();
        assert_eq!(ask(&mut cluster, 2, &[id], Call::Seal), [CONFLICT]);
    }
}

#[test]
fn flows_of_a_forgotten_coflow_stay_until_an_operator_releases_it_on_their_host() {
    let mut cluster = with_worker();
    cluster.kill(2);
    let id = cluster.id();
    cluster.start(0, id, whole(shuffle(&[0], &[3])));
    // The receiver has its flow, and never hears of the admission.
    while cluster.stored_bytes(3) == 0 {
        cluster.step(cluster.now + SECOND);
    }
    isolate(&mut cluster, &[3]);
    cluster.sleep(100 * MILLISECOND);
    (0..2).for_each(|host| cluster.kill(host));
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    wipe_quorum(&mut cluster);
    for (is_operator, left) in [(false, FLOW_BYTES), (true, 0)] {
        cluster.sleep(1_000 * SECOND);
        cluster.caller.operator = is_operator;
        assert_eq!(ask(&mut cluster, 3, &[id], Call::Release), [CONFLICT]);
        assert_eq!(cluster.stored_bytes(3), left);
    }
}

#[test]
fn a_power_cut_after_any_number_of_single_losses_costs_nothing() {
    for size in [2, 3, 4, 6, 9] {
        let mut cluster = Cluster::new(size);
        let (open_ids, decided) = (admit(&mut cluster, 0), admit(&mut cluster, 0));
        let cancelled = ask(&mut cluster, 0, &decided, Call::Cancel);
        for (turn, host) in (0..2 * size).map(|it| (it / size, it % size)) {
            if turn == 0 {
                cluster.replace(host);
            } else {
                cluster.copies = vec![host];
                cluster.boot(host);
                cluster.copies.clear();
            }
            cluster.sleep(SECOND);
            if cluster.hosts[&host].is_copy() {
                accept(&mut cluster, host);
            }
            await_handovers(&mut cluster);
        }
        power_cut(&mut cluster, size);
        assert_eq!(ask(&mut cluster, 0, &decided, Call::Status), cancelled);
        let answers = ask(&mut cluster, 0, &open_ids, Call::Seal);
        assert!(answers.iter().all(Result::is_ok), "{size}: {answers:?}");
        let unused = dated(&mut cluster, -60_000);
        assert_eq!(
            cluster.refusal(0, unused, Call::Status).code,
            Code::NotFound
        );
        admit(&mut cluster, 0);
    }
}

/// An operator who saw no handovers left would go on to replace the next disk.
#[test]
fn a_keeper_has_handovers_left_for_as_long_as_it_counts_towards_a_lost_quorum() {
    let mut cluster = Cluster::new(6);
    power_cut(&mut cluster, 4);
    cluster.copies = vec![4];
    cluster.boot(4);
    cluster.sleep(200 * SECOND);
    assert!(cluster.hosts[&4].stats().handovers_left > 0);
    cluster.boot(5);
    await_handovers(&mut cluster);
}

/// Host 0 hears of the first two losses, and sleeps while those are mended and a fourth begins.
#[test]
fn losses_that_one_recall_hears_of_at_different_times_are_no_lost_quorum() {
    let mut cluster = Cluster::new(6);
    cluster.copies = vec![0, 1, 2];
    power_cut(&mut cluster, 5);
    cluster.sleep(SECOND);
    let asleep = cluster.hosts.remove(&0).unwrap();
    cluster.boot(5);
    cluster.sleep(3 * SECOND);
    cluster.copies = vec![5];
    cluster.kill(5);
    cluster.hosts.insert(0, asleep);
    cluster.on(0, |host, now| host.handle_timeout(now));
    cluster.network.cuts.extend((1..5).map(|host| (host, 5)));
    cluster.boot(5);
    cluster.sleep(5 * SECOND);
    cluster.network.cuts.clear();
    await_handovers(&mut cluster);
    admit(&mut cluster, 0);
}

/// Three keepers, a sender and a receiver.
fn with_two_workers() -> Cluster {
    let mut cluster = with_worker();
    cluster.join(4, false);
    cluster.boot(4);
    cluster.sleep(SECOND);
    cluster
}

#[test]
fn a_drop_that_a_lost_quorum_never_heard_of_deletes_and_denies_nothing() {
    let mut cluster = with_two_workers();
    let (id, batch) = (cluster.id(), shuffle(&[3], &[4]));
    cluster.caller.is_independent = true;
    cluster.ok(2, id, open());
    cluster.ok(2, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    isolate(&mut cluster, &[2]);
    cluster.start(2, id, Call::Withdraw { number: 0 });
    cluster.ok(3, id, Call::Seal);
    assert_eq!(
        cluster.ok(3, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    (0..3).for_each(|host| cluster.kill(host));
    cluster.network.cuts.clear();
    wipe_quorum(&mut cluster);
    for _ in 0..2 {
        let read = cluster.call(4, id, locate(0, 0));
        assert!(matches!(read, Response::Located(_)), "{read:?}");
        assert_eq!(cluster.refusal(3, id, locate(0, 0)).host, Some(4));
        cluster.boot(4);
        cluster.sleep(10 * SECOND);
    }
}

#[test]
fn a_receiver_that_missed_a_forgotten_verdict_serves_only_what_it_had_served() {
    let mut cluster = with_two_workers();
    let (id, batch) = (cluster.id(), shuffle(&[3, 3], &[4]));
    cluster.ok(2, id, open());
    cluster.ok(2, id, Call::Add { number: 0, batch });
    assert!(matches!(
        cluster.call(4, id, locate(0, 0)),
        Response::Located(_)
    ));
    cluster.sleep(SECOND);
    wipe_quorum(&mut cluster);
    assert!(matches!(
        cluster.call(4, id, locate(0, 0)),
        Response::Located(_)
    ));
    assert_eq!(cluster.refusal(4, id, locate(0, 1)).code, Code::Conflict);
}

#[test]
fn a_flow_that_was_read_is_fetched_again_under_a_record_that_has_gone_back() {
    let mut cluster = with_two_workers();
    let (id, batch) = (cluster.id(), shuffle(&[3, 3], &[4]));
    cluster.ok(2, id, open());
    cluster.ok(2, id, Call::Add { number: 0, batch });
    cluster.call(4, id, locate(0, 0));
    cluster.sleep(SECOND);
    wipe_quorum(&mut cluster);
    cluster.replace(4);
    cluster.sleep(10 * SECOND);
    let read = cluster.call(4, id, locate(0, 0));
    assert!(matches!(read, Response::Located(_)), "{read:?}");
    assert_eq!(cluster.stored_bytes(4), FLOW_BYTES);
}

#[test]
fn a_draft_that_only_the_survivors_accepted_deletes_no_flow_of_the_chosen_one() {
    let mut lost_drafts = 0;
    for steps in (0..120).step_by(3) {
        let mut cluster = with_two_workers();
        let (id, submit) = (cluster.id(), whole(shuffle(&[3], &[4])));
        cluster.start(2, id, submit.clone());
        for _ in 0..steps {
            cluster.step(cluster.now + SECOND);
        }
        isolate(&mut cluster, &[2]);
        // The receiver hears of no admission.
        let (second, until) = (cluster.start(0, id, submit), cluster.now + 20 * SECOND);
        let own = |cluster: &Cluster| cluster.disks[&4].flows.keys().any(|it| it.ticket.host == 0);
        while !own(&cluster) && cluster.step(until) {}
        if !own(&cluster) {
            continue;
        }
        lost_drafts += 1;
        cluster.kill(4);
        cluster.finish(second);
        (0..3).for_each(|host| cluster.kill(host));
        cluster.network.cuts.clear();
        wipe_quorum(&mut cluster);
        cluster.boot(4);
        cluster.sleep(100 * SECOND);
        assert!(own(&cluster), "{steps}");
    }
    assert!(lost_drafts > 0);
}

#[test]
fn a_host_with_no_vote_in_the_root_goes_on_when_all_others_are_destroyed() {
    let mut cluster = Cluster::with_groups(5, Groups::few(8));
    let root = cluster.hosts[&0]
        .chain()
        .voters(GroupId::ROOT)
        .unwrap()
        .hosts
        .clone();
    let last = (0..5).find(|it| !root.contains(it)).unwrap();
    let ids = [(); 4].map(|()| admit(&mut cluster, last)).concat();
    let verdicts = ask(&mut cluster, last, &ids, Call::Cancel);
    cluster.sleep(SECOND);
    let is_kept = |&id: &CoflowId| {
        let chain = cluster.hosts[&last].chain();
        chain
            .voters(chain.groups().of(id))
            .unwrap()
            .hosts
            .contains(&last)
    };
    let expected = ids
        .iter()
        .zip(verdicts)
        .map(|(id, verdict)| if is_kept(id) { verdict } else { CONFLICT });
    let expected = Vec::from_iter(expected);
    assert!(expected.contains(&CONFLICT));
    root.iter().for_each(|&host| cluster.kill(host));
    accept(&mut cluster, last);
    assert!(declare(&mut cluster, last, &root));
    for _ in 0..2 {
        cluster.sleep(30 * SECOND);
        assert_eq!(ask(&mut cluster, last, &ids, open()), expected);
        for _ in 0..32 {
            let id = issue(&mut cluster, last);
            cluster.ok(last, id, open());
        }
        cluster.boot(last);
    }
}

#[test]
fn a_rerouted_receiver_keeps_its_copies_when_no_record_is_left() {
    let mut cluster = with_worker();
    let (id, batch) = (cluster.id(), shuffle(&[0], &[3]));
    cluster.kill(2);
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    cluster.ok(0, id, crate::reroutes::reroute(0, &[], &[(3, 1)]));
    cluster.sleep(SECOND);
    wipe_quorum(&mut cluster);
    cluster.sleep(100 * SECOND);
    assert_eq!(ask(&mut cluster, 2, &[id], Call::Status), [CONFLICT]);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
}

/// Its request for a promise reaches one of them only after the loss, when the term no longer counts promises.
#[test]
fn a_late_request_of_a_deposed_steward_hides_no_keepers_loss() {
    for late in [0, 1] {
        let mut cluster = with_worker();
        cluster.network.cuts.insert((3, late));
        let id = cluster.id();
        cluster.ok(3, id, open());
        let asleep = cluster.hosts.remove(&3).unwrap();
        isolate(&mut cluster, &[2]);
        let survivor = cluster.hosts.remove(&2).unwrap();
        cluster.ok(1 - late, id, Call::Cancel);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.network.cuts.clear();
        (0..2).for_each(|host| cluster.replace(host));
        cluster.hosts.extend([(2, survivor), (3, asleep)]);
        let seal = cluster.start(3, id, Call::Seal);
        cluster.sleep(SECOND / 2);
        accept(&mut cluster, 2);
        assert!(matches!(cluster.finish(seal), Response::Error(_)), "{late}");
        assert_eq!(ask(&mut cluster, 2, &[id], Call::Status), [CONFLICT]);
    }
}

/// At some of these moments the keepers have the reading, and the receiver has yet to hear so.
#[test]
fn a_reader_is_answered_whenever_the_quorum_is_lost_as_its_reading_is_recorded() {
    let mut were_served = Vec::new();
    for steps in 0..30 {
        let mut cluster = with_two_workers();
        let (id, batch) = (cluster.id(), shuffle(&[3], &[4]));
        cluster.ok(2, id, open());
        cluster.ok(2, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        let read = cluster.start(4, id, locate(0, 0));
        (0..steps).for_each(|_| _ = cluster.step(cluster.now + SECOND));
        wipe_quorum(&mut cluster);
        let answer = cluster.take_reply(read);
        assert!(answer.is_some(), "{steps}");
        were_served.push(matches!(answer, Some(Response::Located(_))));
    }
    assert!(were_served.contains(&true) && were_served.contains(&false));
}

/// Takes out of every disk what format 6 has added on lost quorums: the last two fields of a tenure, and the last of a record.
fn rewrite_in_format_5(cluster: &mut Cluster) {
    let shorten = |value: &mut Vec<u8>, at: usize, kept: u64| {
        let mut decoder = minicbor::Decoder::new(&value[at..]);
        let fields = decoder.array().unwrap().unwrap();
        let (header, mut ends) = (at + decoder.position(), Vec::new());
        for _ in 0..fields {
            decoder.skip().unwrap();
            ends.push(at + decoder.position());
        }
        if fields > kept {
            value.drain(ends[kept as usize - 1]..ends[fields as usize - 1]);
            value[header - 1] -= (fields - kept) as u8;
        }
    };
    for (key, value) in (cluster.disks.values_mut()).flat_map(|disk| &mut disk.records) {
        let record_at = value
            .windows(3)
            .position(|it| matches!(it, [0x98, 34..=64, 0x83]));
        match (key[1], record_at) {
            (11, _) => shorten(value, 1, 7),
            (4, Some(at)) => shorten(value, at, 33),
            _ => {}
        }
    }
}

/// Host 2 has missed the admissions, so it cannot tell by itself that they came after the loss.
#[test]
fn a_loss_under_format_5_still_bars_only_what_came_before_it() {
    let mut cluster = with_worker();
    let before = admit(&mut cluster, 0);
    wipe_quorum(&mut cluster);
    let after = [(); 8].map(|()| issue(&mut cluster, 0));
    cluster.kill(2);
    assert_eq!(
        ask(&mut cluster, 0, &after, open()),
        [const { Ok(None) }; 8]
    );
    cluster.sleep(SECOND);
    (0..2).for_each(|host| cluster.kill(host));
    rewrite_in_format_5(&mut cluster);
    (0..3).for_each(|host| cluster.boot(host));
    let states = ask(&mut cluster, 2, &after, Call::Status);
    assert_eq!(states, [const { Ok(None) }; 8]);
    assert_eq!(ask(&mut cluster, 2, &before, Call::Status), [CONFLICT; 8]);

    // The day of refusals is counted from the loss, and not from the upgrade.
    (0..3).for_each(|host| cluster.kill(host));
    cluster.sleep(25 * 3_600 * SECOND);
    (0..3).for_each(|host| cluster.boot(host));
    cluster.sleep(SECOND);
    let own = cluster.id();
    assert_eq!(ask(&mut cluster, 0, &[own], open()), [Ok(None)]);
}

/// Host 0 has run throughout, so it has found no loss itself. Without its word, host 1 would be the only one told.
#[test]
fn an_issued_id_is_admitted_after_a_lost_quorum_though_one_keeper_was_not_told() {
    let mut cluster = with_worker();
    cluster.sleep(10 * SECOND);
    (1..3).for_each(|host| cluster.kill(host));
    (1..3).for_each(|host| cluster.replace(host));
    cluster.sleep(SECOND);
    accept(&mut cluster, 0);
    let ids = [(); 8].map(|()| issue(&mut cluster, 3));
    cluster.sleep(SECOND);
    cluster.boot(2);
    cluster.sleep(SECOND);
    assert_eq!(ask(&mut cluster, 3, &ids, open()), [const { Ok(None) }; 8]);
}

/// All three keepers are restored with their clocks, which stay slow. The worker's is right.
#[test]
fn a_client_beside_a_right_clock_gets_no_id_admitted_twice_by_slow_keepers() {
    let mut cluster = with_worker();
    let backups = cluster.disks.clone();
    cluster.sleep(30 * 3_600 * SECOND);
    let id = admit(&mut cluster, 3)[0];
    for host in 0..3 {
        cluster.kill(host);
        cluster.disks.insert(host, backups[&host].clone());
        cluster
            .clock_jumps
            .insert(host, -30 * 3_600 * SECOND as i64);
    }
    cluster.copies = vec![0, 1, 2];
    (0..4).for_each(|host| cluster.boot(host));
    accept(&mut cluster, 0);
    for hours in [0, 7, 12, 30] {
        cluster.sleep(hours * 3_600 * SECOND);
        assert_eq!(ask(&mut cluster, 3, &[id], open()), [CONFLICT], "{hours}");
        let issued = issue(&mut cluster, 3);
        assert_eq!(ask(&mut cluster, 3, &[issued], open()), [Ok(None)]);
    }
    let own = cluster.id();
    assert_eq!(ask(&mut cluster, 3, &[own], open()), [Ok(None)]);
}

/// Backups of all three, on machines whose clocks have gone back with them. Also gives an ID that they have forgotten.
pub fn thirty_hours_back() -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(3);
    let backups = cluster.disks.clone();
    cluster.sleep(30 * 3_600 * SECOND);
    let id = admit(&mut cluster, 0)[0];
    (0..3).for_each(|host| cluster.kill(host));
    (cluster.disks, cluster.copies) = (backups, vec![0, 1, 2]);
    cluster.clock_jumps = (0..3).map(|it| (it, -30 * 3_600 * SECOND as i64)).collect();
    (0..3).for_each(|host| cluster.boot(host));
    accept(&mut cluster, 0);
    (cluster, id)
}

#[test]
fn for_a_day_after_a_loss_no_clock_lets_a_forgotten_id_in() {
    let (mut cluster, id) = thirty_hours_back();
    for hours in [7, 16] {
        cluster.sleep(hours * 3_600 * SECOND);
        assert_eq!(ask(&mut cluster, 0, &[id], open()), [CONFLICT], "{hours}");
        let draft = dated(&mut cluster, -30 * HOUR_MS);
        let issued = issue_as(&mut cluster, 0, draft);
        assert_eq!(ask(&mut cluster, 0, &[issued], open()), [Ok(None)]);
    }
}

/// Nine hosts, of which the root's voters have died. Gives those, and the others, whose restores are accepted.
fn without_the_roots_voters() -> (Cluster, Vec<HostId>, [HostId; 3]) {
    let mut cluster = Cluster::with_groups(9, Groups::few(2));
    cluster.sleep(SECOND);
    let root = cluster.hosts[&0].chain().voters(GroupId::ROOT);
    let dead = root.unwrap().hosts.clone();
    dead.iter().for_each(|&it| cluster.kill(it));
    let live = Vec::from_iter(cluster.hosts.keys().copied());
    live.iter().for_each(|&host| accept(&mut cluster, host));
    (cluster, dead, live.try_into().unwrap())
}

/// One survivor is cut off before it is told, or at some moment after that. Another is told meanwhile.
#[test]
fn survivors_that_are_away_in_turns_get_one_root() {
    let moments = || {
        [None]
            .into_iter()
            .chain((0..8).map(|it| Some(it * HOP / 2)))
    };
    for (first, moment) in (0..3).flat_map(|first| moments().map(move |it| (first, it))) {
        let (mut cluster, dead, mut live) = without_the_roots_voters();
        live.rotate_left(first);
        isolate(&mut cluster, &[live[if moment.is_some() { 2 } else { 0 }]]);
        cluster.sleep(10 * SECOND);
        for &host in &dead {
            let call = Call::Propose(Proposal::Change(Change::Destroyed(host)));
            cluster.start(live[0], CoflowId([0; 16]), call);
        }
        cluster.sleep(moment.unwrap_or(0));
        cluster.network.cuts.clear();
        isolate(&mut cluster, &live[..1]);
        cluster.sleep(10 * SECOND);
        declare(&mut cluster, live[2], &dead);
        cluster.sleep(30 * SECOND);
        let tip = |cluster: &Cluster, host| cluster.hosts[&host].chain().tip();
        let [one, other] = [0, 2].map(|it| tip(&cluster, live[it]));
        assert!(
            one.epoch.min(other.epoch) == 1,
            "two roots: {first} {moment:?}"
        );
        cluster.network.cuts.clear();
        // One whose neighbours are dead asks stable hosts at random.
        cluster.sleep(240 * SECOND);
        let tips = live.map(|it| tip(&cluster, it));
        assert!(
            tips.iter().all(|it| *it == tips[0] && it.epoch > 1),
            "{first} {moment:?} {tips:?}"
        );
    }
}

#[test]
fn a_lone_survivor_names_the_hosts_that_it_waits_for_and_goes_on_once_they_are_declared() {
    let (mut cluster, mut dead, [last, one, other]) = without_the_roots_voters();
    [one, other].into_iter().for_each(|it| cluster.kill(it));
    assert!(!declare(&mut cluster, last, &dead));
    let call = Call::Propose(Proposal::Change(Change::Destroyed(dead[0])));
    let refusal = cluster.refusal(last, CoflowId([0; 16]), call);
    assert!(
        refusal.message.contains(&format!("{:?}", [one, other])),
        "{refusal}"
    );
    dead.extend([one, other]);
    assert!(declare(&mut cluster, last, &dead));
}

/// The declarations come at once, or up to a few round trips apart. One survivor may be down.
#[test]
fn survivors_that_all_declare_the_roots_voters_destroyed_get_one_root() {
    for case in 0..24 {
        let mut cluster = Cluster::with_groups(9, Groups::few(2));
        let root = |cluster: &Cluster, host| {
            let chain = cluster.hosts[&host].chain();
            chain.voters(GroupId::ROOT).unwrap().hosts.clone()
        };
        cluster.sleep(SECOND);
        let dead = root(&cluster, 0);
        let mut live = Vec::from_iter((0..9).filter(|it| !dead.contains(it)));
        fastrand::Rng::with_seed(case).shuffle(&mut live);
        let down = live.split_off(if case < 18 { 3 } else { 2 });
        dead.iter().chain(&down).for_each(|&it| cluster.kill(it));
        live.iter().for_each(|&host| accept(&mut cluster, host));
        let mut calls = Vec::new();
        for &at in &live {
            for &host in &dead {
                let call = Call::Propose(Proposal::Change(Change::Destroyed(host)));
                calls.push(cluster.start(at, CoflowId([0; 16]), call));
            }
            cluster.sleep(case % 6 * HOP);
        }
        for call in calls {
            let response = cluster.finish(call);
            assert!(
                matches!(response, Response::Chain(_)),
                "{case}: {response:?}"
            );
        }
        cluster.sleep(30 * SECOND);
        let tips = Vec::from_iter(live.iter().map(|it| cluster.hosts[it].chain().tip()));
        assert!(tips.iter().all(|it| *it == tips[0]), "{case}");
        assert!(root(&cluster, live[0]).iter().all(|it| !dead.contains(it)));
    }
}
