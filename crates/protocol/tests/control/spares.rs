//! Coflows whose steward gives the flows of a dead, slow or full receiver to spares.

use std::collections::BTreeSet;

use tagflow_protocol::control::Quota;
use tagflow_protocol::control::membership::Change;
use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::Unfitness::{self, *};
use tagflow_protocol::request::{Call, Code, Response, Spares, Status, Trouble, Verdict};
use tagflow_protocol::reroute::{Move, Reroute};
use tagflow_protocol::*;

use crate::cluster::*;

fn with_spares(hosts: HostId, spares: &[HostId]) -> Cluster {
    let mut c = Cluster::new(hosts);
    c.caller.spares = Some(Spares::Listed(spares.into()));
    c
}

/// The last sender's source is late, until [`finish`].
fn unfinished(c: &mut Cluster, from: &[HostId], to: &[HostId]) -> Batch {
    let mut batch = shuffle(from, to);
    batch.groups[0].senders.last_mut().unwrap().late = true;
    c.files
        .insert(format!("data-{}", from.last().unwrap()), None);
    batch
}

fn without_sizes(mut batch: Batch) -> Batch {
    let group = &mut batch.groups[0];
    group.senders.iter_mut().for_each(|it| it.bytes = None);
    group.receivers.iter_mut().for_each(|it| it.bytes = None);
    batch
}

fn limit(c: &mut Cluster, host: HostId, bytes: u64) {
    c.capacities.insert(host, bytes);
    c.report_space(host);
}

fn cut_off(c: &mut Cluster, hosts: &[HostId]) {
    let others = c.list.iter().filter(|it| !hosts.contains(it));
    let pairs = others.flat_map(|&other| hosts.iter().map(move |&host| (host, other)));
    (c.network.cuts).extend(pairs.flat_map(|(a, b)| [(a, b), (b, a)]));
}

fn moved(status: &Status) -> Vec<(HostId, HostId, Unfitness, u64)> {
    let all = status.moved.iter().flatten();
    all.map(|it| (it.from, it.to, it.why, it.flows)).collect()
}

/// Waits for the verdict, which must be `complete` and come within so many milliseconds.
#[track_caller]
fn completes(c: &mut Cluster, id: CoflowId, ms: u64) -> Status {
    let (start, front) = (c.now, *c.hosts.keys().next().unwrap());
    let status = c.ok(front, id, Call::Wait);
    assert_eq!(status.verdict, Some(Verdict::Complete));
    assert!(c.now - start < ms * MILLISECOND, "{} ns", c.now - start);
    status
}

/// Restarts the late senders with their sources, and waits for the verdict.
#[track_caller]
fn finish(c: &mut Cluster, id: CoflowId) -> Status {
    for name in std::mem::take(&mut c.files).into_keys() {
        c.boot(name["data-".len()..].parse().unwrap());
    }
    completes(c, id, 5_000)
}

#[track_caller]
fn has(c: &mut Cluster, host: HostId, id: CoflowId, batch: u32, index: u32) {
    let answer = c.call(host, id, locate(batch, index));
    assert!(matches!(answer, Response::Located(_)), "{answer:?}");
}

/// A stage from hosts 1 and 2 whose receivers' disks take about 200 ms for it.
fn under_way(c: &mut Cluster, to: &[HostId]) -> CoflowId {
    (c.paces).extend(to.iter().map(|&host| (host, (10 * FLOW_BYTES, 0))));
    c.submit(0, shuffle(&[1, 2], to))
}

#[test]
fn a_receivers_death_costs_a_client_that_only_waits_under_300_ms() {
    for after_ms in [0, 7, 45, 130] {
        let mut c = with_spares(9, &[7]);
        let id = under_way(&mut c, &[3, 4]);
        c.sleep(after_ms * MILLISECOND);
        c.kill(3);
        assert_eq!(moved(&completes(&mut c, id, 300)), [(3, 7, Silent, 2)]);
        has(&mut c, 7, id, 0, 2);
        has(&mut c, 4, id, 0, 1);
        let guide = c.refusal(4, id, locate(0, 0));
        assert_eq!((guide.host, guide.is_on_spare), (Some(7), Some(true)));
    }
}

#[test]
fn so_does_one_that_has_died_unnoticed_just_before_the_submission() {
    let mut c = with_spares(9, &[7]);
    c.kill(3);
    let (id, start) = (c.id(), c.now);
    c.ok(0, id, whole(shuffle(&[1, 2], &[3, 4])));
    assert_eq!(moved(&completes(&mut c, id, 300)), [(3, 7, Silent, 2)]);
    assert!(c.now - start < 300 * MILLISECOND);
}

#[test]
fn one_that_is_long_dead_or_has_left_costs_nothing_and_a_repeat_is_no_conflict() {
    for has_left in [false, true] {
        let mut c = with_spares(9, &[7]);
        c.kill(3);
        if has_left {
            c.propose(Change::Leave(3));
        }
        c.sleep(5 * SECOND);
        let (id, start, batch) = (c.id(), c.now, shuffle(&[1, 2], &[3, 4]));
        c.ok(0, id, whole(batch.clone()));
        let why = if has_left { Refused } else { Silent };
        assert_eq!(moved(&completes(&mut c, id, 20)), [(3, 7, why, 2)]);
        assert!(c.now - start < 20 * MILLISECOND);
        has(&mut c, 7, id, 0, 0);
        c.ok(5, id, whole(batch));
        let as_placed = whole(shuffle(&[1, 2], &[7, 4]));
        assert_eq!(c.refusal(5, id, as_placed).code, Code::Conflict);
    }
}

#[test]
fn more_batches_may_name_a_dead_receiver_than_a_coflow_has_reroutes() {
    for is_independent in [false, true] {
        let mut c = with_spares(9, &[6, 7, 8]);
        c.caller.is_independent = is_independent;
        let id = c.id();
        c.ok(0, id, open());
        let add = |number| Call::Add {
            number,
            batch: shuffle(&[1], &[3, 4]),
        };
        c.ok(0, id, add(0));
        c.kill(3);
        (1..1_100).for_each(|number| _ = c.ok(0, id, add(number)));
        c.ok(2, id, add(500));
        c.ok(0, id, Call::Seal);
        let moved = moved(&completes(&mut c, id, 300));
        assert_eq!(moved.iter().map(|it| it.3).sum::<u64>(), 1_100);
        assert_eq!(moved.len(), 1, "one reader wants them all: {moved:?}");
        has(&mut c, moved[0].1, id, 1_099, 0);
    }
}

#[test]
fn nothing_moves_without_spares_or_with_an_empty_list() {
    for spares in [None, Some(Spares::Listed(Vec::new()))] {
        let mut c = Cluster::new(9);
        c.caller.spares = spares;
        let id = under_way(&mut c, &[3, 4]);
        c.kill(3);
        let status = c.ok(0, id, Call::Wait);
        assert!(matches!(&status.verdict, Some(Verdict::Failed(it)) if it.code == Code::HostLost));
        assert_eq!(moved(&status), []);
    }
}

#[test]
fn spares_that_are_dead_full_or_draining_are_passed_over_before_anyone_knows() {
    let mut c = with_spares(20, &Vec::from_iter(5..20));
    let id = under_way(&mut c, &[3, 4]);
    c.kill(3);
    (5..7).for_each(|host| c.kill(host));
    (7..14).for_each(|host| limit(&mut c, host, FLOW_BYTES));
    (14..19).for_each(|host| c.on(host, |it, _| it.set_draining(true)));
    assert_eq!(moved(&completes(&mut c, id, 1_000)), [(3, 19, Silent, 2)]);
}

#[test]
fn a_receiver_that_was_only_cut_off_keeps_its_flows_if_no_spare_has_room() {
    let mut c = with_spares(9, &[7]);
    c.limits.default_quota.bytes = Some(FLOW_BYTES);
    c.boot(7);
    c.sleep(3 * SECOND);
    let id = under_way(&mut c, &[3, 4]);
    cut_off(&mut c, &[3]);
    c.sleep(10 * SECOND);
    c.network.cuts.clear();
    assert_eq!(moved(&completes(&mut c, id, 3_000)), []);
}

#[test]
fn a_spare_that_dies_is_replaced_in_its_turn_and_by_a_new_steward_too() {
    for steward_dies in [false, true] {
        let mut c = with_spares(12, &[7, 8]);
        let batch = unfinished(&mut c, &[1, 2], &[3, 4]);
        let id = c.submit(11, batch);
        c.kill(3);
        c.sleep(SECOND);
        let first = moved(&c.ok(0, id, Call::Status))[0].1;
        c.kill(first);
        if steward_dies {
            c.kill(11);
        }
        c.sleep(10 * SECOND);
        let second = 15 - first;
        let expected = [(3, first, Silent, 2), (first, second, Silent, 2)];
        assert_eq!(moved(&finish(&mut c, id)), expected);
        has(&mut c, second, id, 0, 0);
    }
}

#[test]
fn one_receivers_entries_are_spread_over_the_spares() {
    let mut c = with_spares(9, &[6, 7, 8]);
    let id = under_way(&mut c, &[3, 3, 3, 3, 3, 3]);
    c.kill(3);
    let mut moved = moved(&completes(&mut c, id, 300));
    moved.sort_by_key(|it| it.1);
    assert_eq!(moved, [6, 7, 8].map(|to| (3, to, Silent, 4)));
}

#[test]
fn any_stable_host_is_a_spare_and_no_transient_one() {
    let mut c = Cluster::new(9);
    let stable = false;
    c.propose_all((4..9).map(|host| Change::SetStable { host, stable }));
    c.caller.spares = Some(Spares::Stable);
    c.sleep(SECOND);
    let ids = [0; 12].map(|_| under_way(&mut c, &[5]));
    c.kill(5);
    let spares = BTreeSet::from_iter(ids.map(|id| moved(&completes(&mut c, id, 400))[0].1));
    assert!(spares.len() > 1 && spares.last() < Some(&4), "{spares:?}");
}

#[test]
fn a_rack_that_is_cut_off_costs_one_reroute_to_other_racks() {
    let mut c = Cluster::new(0);
    c.rack_size = Some(8);
    c.found(24);
    c.sleep(SECOND);
    c.caller.spares = Some(Spares::Stable);
    let batch = unfinished(&mut c, &[1, 2], &Vec::from_iter(8..14));
    let id = c.submit(0, batch);
    cut_off(&mut c, &Vec::from_iter(8..16));
    c.sleep(20 * SECOND);
    let moved = moved(&finish(&mut c, id));
    assert_eq!(moved.len(), 6, "{moved:?}");
    assert!(moved.iter().all(|it| it.1 / 8 != 1), "{moved:?}");
}

#[test]
fn a_steward_that_is_cut_off_with_its_rack_moves_nothing() {
    for seconds in [0.3, 0.9, 1.4, 2.2, 3.1, 5.0, 12.0] {
        let mut c = Cluster::new(0);
        c.rack_size = Some(8);
        c.found(24);
        c.sleep(SECOND);
        c.caller.spares = Some(Spares::Stable);
        let batch = unfinished(&mut c, &[9, 10], &Vec::from_iter(12..22));
        let id = c.submit(0, batch);
        cut_off(&mut c, &Vec::from_iter(0..8));
        c.sleep((seconds * SECOND as f64) as Nanos);
        c.network.cuts.clear();
        c.sleep(5 * SECOND);
        assert_eq!(moved(&finish(&mut c, id)), [], "{seconds}");
    }
}

#[test]
fn a_finished_receiver_stays_while_a_sender_is_silent_too() {
    let mut c = with_spares(9, &[7]);
    let id = c.id();
    c.ok(0, id, open());
    let (number, batch) = (0, shuffle(&[1, 3], &[3, 4]));
    c.ok(0, id, Call::Add { number, batch });
    c.sleep(3 * SECOND);
    cut_off(&mut c, &[3]);
    c.sleep(20 * SECOND);
    c.ok(0, id, Call::Seal);
    assert_eq!(moved(&completes(&mut c, id, 100)), []);
}

#[test]
fn a_false_suspicion_costs_only_time_though_a_sender_has_gone_with_its_source() {
    let mut c = with_spares(9, &[7]);
    let batch = unfinished(&mut c, &[1, 2], &[3, 4]);
    let id = c.submit(0, batch);
    c.sleep(2 * SECOND);
    c.kill(1);
    cut_off(&mut c, &[3]);
    c.sleep(5 * SECOND);
    c.network.cuts.clear();
    assert_eq!(moved(&finish(&mut c, id)), [(3, 7, Silent, 2)]);
    has(&mut c, 7, id, 0, 0);
}

#[test]
fn a_clients_own_reroute_may_race_the_stewards() {
    for after_ms in (100..220).step_by(3) {
        let mut c = with_spares(9, &[7]);
        let batch = unfinished(&mut c, &[1, 2], &[3, 4]);
        let id = c.submit(0, batch);
        c.kill(3);
        c.sleep(after_ms * MILLISECOND);
        let (from, to, flow) = (3, 8, None);
        let reroute = Reroute {
            receivers: vec![Move { from, to, flow }],
            ..Reroute::default()
        };
        // The steward's own has this position in the log.
        c.ok(5, id, Call::Reroute { number: 1, reroute });
        let home = moved(&finish(&mut c, id)).first().map_or(8, |it| it.1);
        has(&mut c, home, id, 0, 0);
    }
}

#[test]
fn two_copies_still_end_in_two_racks() {
    for spare in 3..9 {
        let mut c = Cluster::new(0);
        c.rack_size = Some(3);
        c.found(9);
        c.sleep(SECOND);
        (c.caller.spares, c.caller.spare_copies) = (Some(Spares::Listed(vec![spare])), 1);
        let batch = unfinished(&mut c, &[0, 1], &[2]);
        let id = c.submit(0, batch);
        c.sleep(SECOND);
        c.kill(2);
        c.sleep(SECOND);
        assert_eq!(moved(&finish(&mut c, id)), [(2, spare, Silent, 2)]);
        let holders = c.hosts.keys().filter(|it| c.disks[it].flows.len() >= 2);
        assert!(BTreeSet::from_iter(holders.map(|it| it / 3)).len() >= 2);
    }
}

#[test]
fn a_receiver_without_room_gives_up_only_the_entries_that_do_not_fit() {
    let mut c = with_spares(9, &[7]);
    c.limits.default_quota.bytes = Some(5 * FLOW_BYTES);
    c.boot(4);
    c.sleep(3 * SECOND);
    let id = c.submit(0, shuffle(&[1, 2], &[4, 4, 4]));
    assert_eq!(moved(&completes(&mut c, id, 50)), [(4, 7, Full, 2)]);
    assert_eq!(c.stored_bytes(4), 4 * FLOW_BYTES);
}

#[test]
fn an_independent_batch_that_a_full_host_sends_to_itself_waits_there() {
    let mut c = with_spares(9, &[7]);
    c.limits.default_quota.bytes = Some(FLOW_BYTES);
    c.boot(4);
    c.sleep(3 * SECOND);
    c.caller.is_independent = true;
    let id = c.id();
    c.ok(0, id, open());
    for number in 0..2 {
        let batch = shuffle(&[4], &[4]);
        c.ok(0, id, Call::Add { number, batch });
    }
    c.sleep(2 * SECOND);
    assert_eq!(moved(&c.ok(0, id, Call::Status)), []);
    c.ok(0, id, Call::Withdraw { number: 0 });
    has(&mut c, 4, id, 1, 0);
}

#[test]
fn but_its_own_piece_of_a_shuffle_moves_and_its_readers_room_is_never_given_away() {
    let mut c = with_spares(9, &[7]);
    c.limits.default_quota.bytes = Some(3 * FLOW_BYTES);
    [4, 7].into_iter().for_each(|host| c.boot(host));
    c.sleep(3 * SECOND);
    c.caller.is_independent = true;
    let id = c.id();
    c.ok(0, id, open());
    for number in 0..6 {
        let batch = shuffle(&[4], &[4, number % 4]);
        c.ok(0, id, Call::Add { number, batch });
        c.sleep(SECOND);
    }
    c.sleep(20 * SECOND);
    assert!(matches!(
        moved(&c.ok(0, id, Call::Status))[..],
        [(4, 7, Full, _)]
    ));
    assert_eq!([4, 7].map(|it| c.stored_bytes(it)), [2 * FLOW_BYTES; 2]);
}

#[test]
fn a_host_of_a_hot_partition_and_an_empty_one_keeps_room_for_the_hot_ones_pieces() {
    let mut c = with_spares(9, &[7]);
    c.limits.default_quota.bytes = Some(19 * FLOW_BYTES / 4);
    c.boot(4);
    c.sleep(3 * SECOND);
    let id = c.id();
    c.ok(0, id, open());
    for number in 0..4 {
        assert_eq!(moved(&c.ok(0, id, Call::Status)), []);
        let mut batch = unfinished(&mut c, &[1], &[4, 4]);
        batch.groups[0].receivers[1].bytes = Some(0);
        batch.groups[0].senders[0].bytes = Some(FLOW_BYTES);
        c.ok(0, id, Call::Add { number, batch });
        c.sleep(SECOND);
    }
    let status = c.ok(0, id, Call::Status);
    assert!(matches!(moved(&status)[..], [(4, 7, Full, _)]));
}

#[test]
fn a_disk_that_fills_in_mid_stage_keeps_what_it_has_saved() {
    for (is_independent, is_declared) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut c = with_spares(9, &[7]);
        c.caller.is_independent = is_independent;
        let id = c.id();
        c.ok(0, id, open());
        let batches = [shuffle(&[1], &[3, 4]), unfinished(&mut c, &[2], &[3, 4])];
        for (number, batch) in (0..).zip(batches) {
            let batch = if is_declared {
                batch
            } else {
                without_sizes(batch)
            };
            c.ok(0, id, Call::Add { number, batch });
        }
        c.sleep(SECOND);
        limit(&mut c, 3, FLOW_BYTES);
        c.sleep(100 * MILLISECOND);
        assert_eq!(moved(&c.ok(0, id, Call::Seal)), [(3, 7, Full, 1)]);
        finish(&mut c, id);
        has(&mut c, 3, id, 0, 0);
        has(&mut c, 7, id, 1, 0);
    }
}

#[test]
fn with_no_spare_a_coflow_waits_for_room_for_the_host_timeout_and_says_so() {
    for case in 0..8 {
        let (is_independent, is_declared, gets_room) = (case & 1 > 0, case & 2 > 0, case & 4 > 0);
        let mut c = with_spares(9, &[]);
        limit(&mut c, 3, 20 * FLOW_BYTES);
        let hog = c.submit(0, shuffle(&[1], &[3; 17]));
        completes(&mut c, hog, 50);
        c.caller.is_independent = is_independent;
        let (id, number, batch) = (c.id(), 0, shuffle(&[1, 2], &[3, 3, 4]));
        let batch = if is_declared {
            batch
        } else {
            without_sizes(batch)
        };
        c.ok(0, id, open());
        c.ok(0, id, Call::Add { number, batch });
        c.ok(0, id, Call::Seal);
        c.sleep(50 * SECOND);
        let status = c.ok(0, id, Call::Status);
        assert_eq!(
            (status.verdict, status.troubles),
            (None, vec![(3, Trouble::Full)]),
            "{case}"
        );
        if gets_room {
            c.ok(0, hog, Call::Release);
            assert_eq!(completes(&mut c, id, 300).flows, 6);
        } else if is_independent {
            assert_eq!(completes(&mut c, id, 11_000).flows, 0);
        } else {
            c.sleep(11 * SECOND);
            let verdict = c.ok(0, id, Call::Status).verdict;
            assert!(matches!(verdict, Some(Verdict::Failed(it)) if it.code == Code::NoSpace));
        }
    }
}

#[test]
fn batches_that_wait_for_room_get_it_in_the_logs_order() {
    for is_declared in [true, false] {
        let mut c = with_spares(9, &[]);
        c.limits.default_quota = Quota {
            bytes: Some(5 * FLOW_BYTES),
            coflows: None,
        };
        (3..7).for_each(|host| c.boot(host));
        c.sleep(3 * SECOND);
        c.caller.is_independent = true;
        let id = c.id();
        c.ok(0, id, open());
        for number in (0..8).rev() {
            let batch = shuffle(&[1, 2], &[3, 4, 5, 6]);
            let batch = if is_declared {
                batch
            } else {
                without_sizes(batch)
            };
            c.ok(0, id, Call::Add { number, batch });
        }
        for number in (0..8).rev() {
            let start = c.now;
            has(&mut c, 3, id, number, 4);
            assert!(c.now - start < 300 * MILLISECOND);
            assert!((3..7).all(|host| c.stored_bytes(host) <= 5 * FLOW_BYTES));
            let troubles = c.ok(0, id, Call::Status).troubles;
            assert_eq!(troubles.len(), if number > 1 { 4 } else { 0 }, "{number}");
            c.ok(0, id, Call::Withdraw { number });
            c.sleep(200 * MILLISECOND);
        }
    }
}

#[test]
fn a_receiver_that_refuses_for_another_cause_is_passed_over_or_refuses_as_ever() {
    for case in 0..6 {
        let (is_whole, is_independent, has_spare) = (case < 2, case >= 4, case % 2 == 0);
        let mut c = with_spares(9, if has_spare { &[7] } else { &[] });
        c.limits.default_quota.coflows = Some(0);
        c.boot(3);
        c.sleep(3 * SECOND);
        c.caller.is_independent = is_independent;
        let (id, number, batch) = (c.id(), 0, shuffle(&[1, 2], &[3, 4]));
        let call = match is_whole {
            true => whole(batch),
            false => (c.ok(0, id, open()), Call::Add { number, batch }).1,
        };
        if has_spare {
            c.ok(0, id, call);
            c.ok(0, id, Call::Seal);
            assert_eq!(moved(&completes(&mut c, id, 50)), [(3, 7, Refused, 2)]);
        } else {
            assert_eq!(c.refusal(0, id, call).code, Code::OverQuota);
            let is_admitted = matches!(c.call(0, id, Call::Status), Response::Status(_));
            assert_eq!(is_admitted, !is_whole);
        }
    }
}

/// Eight senders to these receivers, whose disks take 400 ms for each entry, or so many times as long.
fn race(receivers: &[HostId], slowness: u64) -> (Cluster, Batch) {
    let mut c = with_spares(16, &[15]);
    (c.paces).extend((8..16).map(|host| (host, (20 * FLOW_BYTES, 0))));
    c.paces.insert(8, (20 * FLOW_BYTES / slowness, 0));
    (c, shuffle(&[0, 1, 2, 3, 4, 5, 6, 7], receivers))
}

#[test]
fn a_receiver_that_is_far_behind_its_peers_is_left() {
    let (mut c, batch) = race(&[8, 9, 10, 11], 10);
    let id = c.submit(0, batch);
    assert_eq!(moved(&completes(&mut c, id, 1_300)), [(8, 15, Slow, 8)]);
}

#[test]
fn so_is_one_that_no_sender_reaches() {
    let mut c = with_spares(16, &[15]);
    (c.network.cuts).extend([(13, 8), (8, 13), (14, 8), (8, 14)]);
    let id = c.submit(0, without_sizes(shuffle(&[13, 14], &[8, 9, 10])));
    assert_eq!(moved(&completes(&mut c, id, 1_000)), [(8, 15, Slow, 2)]);
}

#[test]
fn but_not_for_a_spare_that_has_work_of_its_own() {
    let (mut c, batch) = race(&[8, 9, 10, 11, 12, 15, 15, 15, 15, 15, 15], 5);
    let id = c.submit(0, batch);
    assert_eq!(moved(&completes(&mut c, id, 3_000)), []);
}

#[test]
fn nor_one_that_is_a_little_behind_or_has_more_to_do() {
    for (receivers, slowness) in [
        (&[8, 9, 10, 11][..], 2),
        (&[8, 8, 8, 8, 8, 8, 9, 10, 11], 1),
    ] {
        let (mut c, batch) = race(receivers, slowness);
        let id = c.submit(0, batch);
        assert_eq!(moved(&completes(&mut c, id, 3_000)), []);
    }
}

#[test]
fn nor_one_that_waits_for_late_sources() {
    let (mut c, mut batch) = race(&[9, 10, 11], 1);
    let mut late = shuffle(&[12, 13, 14], &[8]).groups.remove(0);
    for sender in &mut late.senders {
        sender.late = true;
        c.files.insert(format!("data-{}", sender.host), None);
    }
    batch.groups.push(late);
    let id = c.submit(0, batch);
    c.sleep(20 * SECOND);
    assert_eq!(moved(&finish(&mut c, id)), []);
}
