//! After a lost quorum, only a settled verdict stands, and no ID from before it counts as unused.

use tagflow_protocol::control::membership::Groups;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{HostId, MILLISECOND, SECOND};

use crate::behind::declare;
use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};
use crate::overload::{HOUR_MS, dated};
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
    for (calls, expected) in [(0, CONFLICT), (10, Ok(Some(Verdict::Complete)))] {
        let mut cluster = Cluster::new(3);
        let id = cluster.submit(1, shuffle(&[0, 1], &[2]));
        cluster.ok(1, id, Call::Wait);
        for _ in 0..calls {
            cluster.ok(1, id, Call::Status);
            cluster.sleep(90 * MILLISECOND);
        }
        wipe_quorum(&mut cluster);
        cluster.sleep(2_000 * SECOND);
        assert_eq!(ask(&mut cluster, 2, &[id], Call::Status), [expected]);
        assert_eq!(cluster.stored_bytes(2), 2 * FLOW_BYTES);
        let read = cluster.call(2, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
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
    cluster.clock_jumps = (0..3).map(|it| (it, 25 * HOUR_MS * 1_000_000)).collect();
    assert_eq!(ask(&mut cluster, 2, &ids, open()), [CONFLICT; 2]);
    let next_day = dated(&mut cluster, 25 * HOUR_MS);
    cluster.ok(2, next_day, open());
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

/// The keepers restart before the worker's links to them have lapsed, so nothing tells it of their new boots.
pub fn answers_to_ids_issued_after_unseen_restarts() -> [Result<Option<Verdict>, Code>; 2] {
    let mut cluster = with_worker();
    wipe_quorum(&mut cluster);
    issue(&mut cluster, 3);
    cluster.sleep(SECOND);
    (0..3).for_each(|host| cluster.boot(host));
    cluster.sleep(SECOND);
    [(); 2].map(|()| {
        let id = issue(&mut cluster, 3);
        ask(&mut cluster, 3, &[id], open()).remove(0)
    })
}

#[test]
fn a_host_whose_issued_id_was_refused_issues_a_good_one_next() {
    assert_eq!(answers_to_ids_issued_after_unseen_restarts()[1], Ok(None));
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
    for unheard in [&[][..], &[0, 1]] {
        let mut cluster = with_worker();
        cluster.network.cuts.extend([(3, 2), (0, 2), (1, 2)]);
        let id = cluster.id();
        cluster.ok(3, id, open());
        let asleep = cluster.hosts.remove(&3).unwrap();
        cluster.ok(0, id, Call::Cancel);
        (0..2).for_each(|host| cluster.kill(host));
        cluster.sleep(SECOND);
        cluster.network.cuts.clear();
        wipe_quorum(&mut cluster);
        cluster.hosts.insert(3, asleep);
        for &host in unheard {
            cluster.network.cuts.extend([(3, host), (2, host)]);
        }
        let first = cluster.start(3, id, Call::Seal);
        cluster.sleep(SECOND);
        if unheard.is_empty() {
            assert!(matches!(cluster.finish(first), Response::Error(_)));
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
