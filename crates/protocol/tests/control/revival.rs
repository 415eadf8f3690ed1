//! Keepers that return with a coflow whose release the others have let expire.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::membership::change_list;
use crate::overload::{HOUR_MS, dated};
use crate::proof::{
    RETENTION, TOMBSTONES, brisk, bury, complete, drop_tombstones, forgetful, release_unused,
};

#[track_caller]
fn assert_disputed(cluster: &mut Cluster, id: CoflowId) {
    // Operators hear of it though nobody calls, and the keepers stay calm.
    cluster.disputed.clear();
    cluster.datagrams.clear();
    cluster.sleep(60 * SECOND);
    assert_eq!(cluster.disputed, [id].into());
    assert!(
        cluster.datagrams.len() < 10_000,
        "{}",
        cluster.datagrams.len()
    );
    for call in [Call::Status, Call::Cancel, locate(0, 0), open()] {
        let error = cluster.refusal(1, id, call);
        assert_eq!(error.code, Code::Unavailable);
        assert!(error.message.contains("may have been released"), "{error}");
    }
}

#[test]
fn a_keeper_that_missed_a_release_and_one_that_forgot_it_revive_nothing() {
    let mut cluster = forgetful(4);
    let id = complete(&mut cluster, 1)[0];
    let backup = cluster.disks[&1].clone();
    cluster.kill(3);
    cluster.ok(0, id, Call::Release);
    drop_tombstones(&mut cluster);
    cluster.disks.insert(1, backup);
    [1, 3].into_iter().for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert_disputed(&mut cluster, id);

    // Only one who may release it can end that.
    cluster.caller.tenant = "other".into();
    cluster.refusal(2, id, Call::Release);
    cluster.caller.tenant = String::new();
    assert_disputed(&mut cluster, id);
    assert_eq!(cluster.refusal(2, id, Call::Release).code, Code::Expired);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.refusal(3, id, Call::Status).code, Code::Expired);
    let left = cluster.total(|stats| stats.handovers_left + stats.coflows_joined);
    assert_eq!((left, cluster.stored_bytes(1)), (0, 0));
}

#[test]
fn a_live_coflow_that_looks_the_same_is_kept_and_can_be_had_again() {
    let mut cluster = forgetful(4);
    let id = complete(&mut cluster, 1)[0];
    drop_tombstones(&mut cluster);
    // Its copy is all that the blank keeper loses in a power cut.
    (0..4).for_each(|host| cluster.kill(host));
    let records = &mut cluster.disks.get_mut(&2).unwrap().records;
    records.retain(|key, _| !key.windows(16).any(|part| part == id.0));
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert_disputed(&mut cluster, id);
    assert_eq!(cluster.refusal(0, id, Call::Status).host, Some(2));
    cluster.replace(2);
    // The term answers from the old disk's promise until it hears of the restart.
    cluster.sleep(SECOND / 2);
    let read = cluster.call(1, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
    cluster.sleep(5 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn among_three_a_stale_copy_that_is_passed_on_revives_nothing() {
    let mut cluster = brisk(3);
    let most = std::mem::replace(&mut cluster.limits.max_tombstones, TOMBSTONES);
    cluster.boot(1);
    cluster.limits.max_tombstones = most;
    let id = complete(&mut cluster, 1)[0];
    cluster.kill(2);
    cluster.ok(0, id, Call::Release);
    drop_tombstones(&mut cluster);
    // The keeper with the tombstone is out of reach, and the blank one asks for registers.
    cluster.kill(0);
    cluster.boot(2);
    cluster.boot(1);
    assert_eq!(cluster.refusal(2, id, Call::Status).code, Code::Unavailable);
    cluster.boot(0);
    assert_eq!(cluster.refusal(2, id, Call::Status).code, Code::Expired);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn a_stale_promise_that_is_passed_on_hides_no_tombstone() {
    let mut cluster = brisk(4);
    let id = cluster.id();
    cluster.network.loss = 1.0;
    cluster.start(3, id, open());
    cluster.sleep(SECOND / 10);
    cluster.kill(3);
    cluster.network.loss = 0.0;
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Release);
    // By these clocks the ID is not old, so no low-water mark stands for it.
    cluster.clock_jumps = (0..4).map(|host| (host, -3_600 * SECOND as i64)).collect();
    cluster.sleep(2 * RETENTION);
    cluster.boot(3);
    for host in 0..3 {
        // The promise reaches each empty disk before the tombstone does.
        cluster.network.cuts = (0..3).filter(|&h| h != host).map(|h| (h, host)).collect();
        cluster.replace(host);
        cluster.sleep(SECOND / 10);
        cluster.network.cuts.clear();
        cluster.sleep(2 * SECOND);
    }
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Expired);
}

#[test]
fn a_full_host_still_says_that_an_id_has_expired() {
    let mut cluster = brisk(1);
    let id = cluster.id();
    cluster.call(0, id, Call::Release);
    cluster.sleep(2 * RETENTION);
    cluster.limits.max_coflows = 1;
    cluster.boot(0);
    cluster.submit(0, shuffle(&[0], &[0]));
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Expired);
}

#[test]
fn a_keeper_that_drops_its_copy_for_a_tombstone_keeps_the_tombstone() {
    let mut cluster = brisk(2);
    let id = complete(&mut cluster, 1)[0];
    let backup = cluster.disks[&0].clone();
    cluster.ok(0, id, Call::Release);
    cluster.sleep(2 * RETENTION);
    // By this clock the ID is not old, so no low-water mark stands for it.
    cluster.clock_jumps.insert(0, -3_600 * SECOND as i64);
    cluster.disks.insert(0, backup);
    cluster.boot(0);
    cluster.sleep(5 * SECOND);
    crate::membership::destroy(&mut cluster, 1);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Expired);
}

#[test]
fn empty_disks_call_no_coflow_expired_while_a_keeper_that_remembers_it_is_down() {
    for tombstones_are_gone in [false, true] {
        let mut cluster = forgetful(5);
        let ids = complete(&mut cluster, 20);
        match tombstones_are_gone {
            true => drop_tombstones(&mut cluster),
            false => bury(&mut cluster, TOMBSTONES / 2, 0),
        }
        (0..4).for_each(|host| cluster.kill(host));
        (0..3).for_each(|host| cluster.replace(host));
        cluster.sleep(20 * SECOND);
        for &id in &ids {
            let answer = cluster.call(4, id, Call::Status);
            assert!(!matches!(answer, Response::Error(e) if e.code != Code::Unavailable));
        }
        cluster.boot(3);
        cluster.sleep(20 * SECOND);
        for &id in &ids {
            match cluster.call(4, id, Call::Status) {
                Response::Error(e) => assert!(tombstones_are_gone && e.code == Code::Unavailable),
                other => assert!(matches!(other, Response::Status(_))),
            }
        }
    }
}

#[test]
fn a_keeper_that_missed_a_coflow_is_not_blank_for_what_its_peers_have_dropped() {
    let mut cluster = forgetful(7);
    cluster.kill(6);
    let ids = complete(&mut cluster, 30);
    drop_tombstones(&mut cluster);
    (0..6).for_each(|host| cluster.kill(host));
    for host in (0..7).rev() {
        cluster.boot(host);
        cluster.sleep(SECOND);
    }
    ids.iter()
        .for_each(|&id| drop(cluster.ok(0, id, Call::Status)));
}

#[test]
fn an_expired_id_is_not_admitted_again_whatever_its_date_or_the_clocks() {
    for (ahead_ms, replaced) in [
        (0, false),
        (0, true),
        (3 * HOUR_MS, false),
        (3 * HOUR_MS, true),
    ] {
        let mut cluster = forgetful(3);
        let (id, made) = (dated(&mut cluster, ahead_ms), cluster.now);
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Release);
        drop_tombstones(&mut cluster);
        let back = made as i64 - cluster.now as i64;
        cluster.clock_jumps = (0..3).map(|host| (host, back)).collect();
        for host in (0..3).filter(|_| replaced) {
            cluster.replace(host);
            cluster.sleep(SECOND);
        }
        // Only the tombstone of an ID from the future is left.
        let code = if ahead_ms > 0 {
            Code::Expired
        } else {
            Code::Conflict
        };
        assert_eq!(cluster.refusal(0, id, open()).code, code);

        // An issued ID is new, whatever its date.
        let new = dated(&mut cluster, back / MILLISECOND as i64).as_issued();
        let new = crate::restored::issue_as(&mut cluster, 0, new);
        cluster.sleep(HOP);
        cluster.ok(0, new, open());
    }
}

/// Releases so many IDs from a year ahead, and then one that fast clocks admitted. Gives the refusal of that one at its date.
fn reuse_beside_ids_from_the_future(count: usize, meanwhile: fn(&mut Cluster)) -> Code {
    let mut cluster = forgetful(3);
    // Only clocks that are as wild take these.
    let wild_ms = 9_000 * HOUR_MS;
    cluster.clock_jumps = (0..3)
        .map(|it| (it, wild_ms * MILLISECOND as i64))
        .collect();
    assert_eq!(release_unused(&mut cluster, count, wild_ms), 0);
    cluster.clock_jumps.clear();
    (0..3).for_each(|host| cluster.boot(host));
    cluster.sleep(2 * RETENTION);
    let fast = || (0..3).map(|host| (host, 48 * HOUR_MS * MILLISECOND as i64));
    let (id, made) = (dated(&mut cluster, 48 * HOUR_MS), cluster.now);
    cluster.clock_jumps = fast().collect();
    cluster.ok(0, id, open());
    cluster.clock_jumps.clear();
    (0..3).for_each(|host| cluster.boot(host));
    cluster.ok(0, id, Call::Release);
    bury(&mut cluster, 9, 0);
    drop_tombstones(&mut cluster);
    meanwhile(&mut cluster);
    let back = made as i64 - cluster.now as i64;
    cluster.clock_jumps = fast().map(|(host, lead)| (host, lead + back)).collect();
    cluster.refusal(0, id, open()).code
}

#[test]
fn an_id_that_fast_clocks_admitted_leaves_a_tombstone_though_the_room_ahead_is_full() {
    let code = reuse_beside_ids_from_the_future(TOMBSTONES / 2, |it| drop(complete(it, 1)));
    assert_eq!(code, Code::Expired);
}

/// The mark then shuts out clients' own IDs, and not issued ones.
#[test]
fn an_id_that_fast_clocks_admitted_is_refused_though_every_tombstone_is_ahead() {
    let code = reuse_beside_ids_from_the_future(TOMBSTONES, |cluster| {
        let id = crate::restored::issue(cluster, 0);
        cluster.sleep(HOP);
        cluster.ok(0, id, open());
    });
    assert_eq!(code, Code::Expired);
}

#[test]
fn no_number_of_ids_that_are_dated_ahead_shuts_out_new_ones() {
    let mut cluster = forgetful(3);
    for _ in 0..3 {
        bury(&mut cluster, TOMBSTONES, 3 * HOUR_MS);
        let id = cluster.id();
        drop_tombstones(&mut cluster);
        cluster.refusal(0, id, open());
        complete(&mut cluster, 1);
    }
}

#[test]
fn a_longer_retention_revives_no_id_on_added_hosts() {
    for tombstones_are_gone in [false, true] {
        let mut cluster = forgetful(6);
        let ids = complete(&mut cluster, 50);
        ids.iter()
            .for_each(|&id| drop(cluster.ok(0, id, Call::Release)));
        match tombstones_are_gone {
            true => drop_tombstones(&mut cluster),
            false => bury(&mut cluster, TOMBSTONES / 2, 0),
        }
        change_list(&mut cluster, 0..18);
        cluster.sleep(100 * SECOND);
        cluster.limits.retention *= 1_000;
        (0..18).for_each(|host| cluster.boot(host));
        for id in ids {
            let code = if tombstones_are_gone {
                Code::Conflict
            } else {
                Code::Expired
            };
            assert_eq!(cluster.refusal(17, id, open()).code, code);
        }
    }
}

#[test]
fn neither_a_slow_keeper_nor_a_wild_client_makes_records_pile_up() {
    for (slow_ms, ahead_ms) in [(10 * HOUR_MS, 0), (0, 9_000 * HOUR_MS)] {
        let mut cluster = forgetful(3);
        cluster.clock_jumps.insert(2, -slow_ms * MILLISECOND as i64);
        for _ in 0..3 {
            let refused = release_unused(&mut cluster, TOMBSTONES, ahead_ms);
            assert_eq!(refused, if ahead_ms > 0 { TOMBSTONES } else { 0 });
            cluster.sleep(2 * RETENTION);
            assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
        }
        complete(&mut cluster, 1);
    }
}

#[test]
fn a_clock_that_was_fast_leaves_no_keeper_unsure_of_new_ids() {
    let mut cluster = forgetful(6);
    cluster
        .clock_jumps
        .insert(0, 3 * HOUR_MS * MILLISECOND as i64);
    bury(&mut cluster, TOMBSTONES / 4, 3 * HOUR_MS);
    for host in [1, 2, 3, 4, 5, 0, 1] {
        cluster.boot(host);
        cluster.sleep(2 * SECOND);
        cluster.clock_jumps.clear();
    }
    cluster.kill(5);
    complete(&mut cluster, 1);
}

#[test]
fn a_keeper_whose_clock_went_back_with_its_disk_recalls_every_tombstone_since() {
    let mut cluster = forgetful(4);
    let (backup, made, id) = (cluster.disks.clone(), cluster.now, cluster.id());
    cluster.kill(3);
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Release);
    bury(&mut cluster, TOMBSTONES / 2, 0);
    for host in 1..4 {
        cluster.kill(host);
        cluster.disks.insert(host, backup[&host].clone());
        cluster
            .clock_jumps
            .insert(host, made as i64 - cluster.now as i64);
    }
    (1..4).for_each(|host| cluster.boot(host));
    cluster.sleep(SECOND);
    cluster.kill(0);
    assert_eq!(cluster.refusal(1, id, open()).code, Code::Expired);
}

#[test]
fn a_move_beside_a_slow_voter_leaves_no_keeper_blank() {
    let mut cluster = forgetful(4);
    let ids = complete(&mut cluster, 1);
    cluster.sleep(2 * RETENTION);
    bury(&mut cluster, TOMBSTONES / 2, 0);
    // Its recall brings only the latest tombstones.
    cluster.boot(1);
    cluster.sleep(5 * SECOND);
    cluster.record_times.insert(3, 100 * MILLISECOND);
    change_list(&mut cluster, 0..5);
    cluster.sleep(30 * SECOND);
    (0..5).for_each(|host| cluster.kill(host));
    let records = &mut cluster.disks.get_mut(&2).unwrap().records;
    records.retain(|key, _| !key.windows(16).any(|part| part == ids[0].0));
    (0..5).for_each(|host| cluster.boot(host));
    cluster.sleep(10 * SECOND);
    crate::proof::assert_readable(&mut cluster, &ids);
}

#[test]
fn the_release_of_an_unused_id_from_days_ahead_promises_nothing() {
    let mut cluster = forgetful(3);
    let id = dated(&mut cluster, 48 * HOUR_MS);
    for call in [Call::Release, open()] {
        assert_eq!(cluster.refusal(0, id, call).code, Code::BadManifest);
    }
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
}

/// Only a wrong clock lets such a release through.
#[test]
fn a_released_id_from_days_ahead_is_not_admitted_however_many_there_are() {
    let mut cluster = forgetful(3);
    let fast = || (0..3).map(|host| (host, 48 * HOUR_MS * MILLISECOND as i64));
    cluster.clock_jumps = fast().collect();
    bury(&mut cluster, TOMBSTONES / 2, 70 * HOUR_MS);
    let id = dated(&mut cluster, 49 * HOUR_MS);
    assert_eq!(cluster.refusal(0, id, Call::Release).code, Code::NotFound);
    cluster.clock_jumps.clear();
    (0..3).for_each(|host| cluster.boot(host));
    bury(&mut cluster, 9, 0);
    cluster.sleep(2 * RETENTION);
    cluster.clock_jumps = fast().collect();
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Expired);
}

/// The keepers have just what they would if the ID had been used, and their clocks had then gone back.
#[test]
fn a_new_id_is_not_called_expired_after_many_releases_under_fast_clocks() {
    let mut cluster = forgetful(3);
    cluster.clock_jumps = (0..3).map(|host| (host, 8 * HOUR_MS * 1_000_000)).collect();
    bury(&mut cluster, 2 * TOMBSTONES, 8 * HOUR_MS);
    cluster.clock_jumps.clear();
    let own = cluster.id();
    let error = cluster.refusal(0, own, open());
    assert_eq!(error.code, Code::Conflict);
    assert!(error.message.contains("issue a new ID"), "{error}");
    let issued = crate::restored::issue(&mut cluster, 0);
    cluster.ok(0, issued, open());
}

#[test]
fn an_issued_id_is_then_admitted_though_its_submission_overtakes_the_issuers_word() {
    let mut cluster = forgetful(3);
    cluster.clock_jumps = (0..3).map(|host| (host, 8 * HOUR_MS * 1_000_000)).collect();
    bury(&mut cluster, 2 * TOMBSTONES, 8 * HOUR_MS);
    cluster.clock_jumps.clear();
    cluster.network.cuts.extend([(0, 1), (0, 2)]);
    let issued = crate::restored::issue(&mut cluster, 0);
    let submission = cluster.start(1, issued, open());
    cluster.sleep(20 * MILLISECOND);
    cluster.network.cuts.clear();
    let answer = cluster.finish(submission);
    assert!(matches!(answer, Response::Status(_)), "{answer:?}");
}

#[test]
fn clocks_that_go_back_revive_no_id_whose_only_trace_is_a_mark() {
    let mut cluster = forgetful(3);
    cluster.limits.max_tombstones = 1;
    (0..3).for_each(|host| cluster.boot(host));
    let id = complete(&mut cluster, 1)[0];
    cluster.ok(0, id, Call::Release);
    (0..3).for_each(|_| bury(&mut cluster, 1, 0));
    cluster.clock_jumps = (0..3).map(|host| (host, -(cluster.now as i64))).collect();
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Conflict);
}

#[test]
fn clocks_that_go_back_revive_no_id_whose_only_trace_is_a_mates_mark() {
    let mut cluster = forgetful(3);
    let backup = cluster.disks[&0].clone();
    cluster.kill(2);
    let id = complete(&mut cluster, 1)[0];
    cluster.ok(0, id, Call::Release);
    drop_tombstones(&mut cluster);
    cluster.clock_jumps = (0..3).map(|host| (host, -(cluster.now as i64))).collect();
    cluster.disks.insert(0, backup);
    [0, 2].into_iter().for_each(|host| cluster.boot(host));
    cluster.sleep(SECOND);
    cluster.kill(1);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Unavailable);
}

/// Its backup has dropped the tombstones of other groups, and is from before it voted in theirs.
#[test]
fn a_restored_newcomer_and_a_power_cut_leave_no_old_coflow_disputed() {
    let mut cluster = forgetful(5);
    let ids = complete(&mut cluster, 16);
    drop_tombstones(&mut cluster);
    let backup = cluster.disks[&2].clone();
    change_list(&mut cluster, 0..4);
    cluster.sleep(10 * SECOND);
    (0..4).for_each(|host| cluster.kill(host));
    cluster.disks.insert(2, backup);
    cluster.copies.push(2);
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(30 * SECOND);
    for id in ids {
        assert!(cluster.ok(0, id, Call::Status).verdict.is_some());
    }
}
