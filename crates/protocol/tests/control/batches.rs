//! Independent coflows, whose batches are saved or dropped on their own.

use tagflow_protocol::request::{Call, Code, Fate, Following, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::*;
use crate::holders::{start_moving, unmoved};
use crate::reroutes::reroute;

fn opened(hosts: HostId) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(hosts);
    cluster.caller.is_independent = true;
    let id = cluster.id();
    cluster.ok(0, id, open());
    (cluster, id)
}

fn add(number: u32, from: &[HostId], to: &[HostId]) -> Call {
    Call::Add {
        number,
        batch: shuffle(from, to),
    }
}

/// Each event's batch, and its cause unless it was saved.
pub fn events(cluster: &mut Cluster, id: CoflowId) -> Vec<(u32, Option<Code>)> {
    let follow = Call::Follow(Following {
        after: 0,
        waits: false,
        watch: None,
    });
    let Response::Batches(news) = cluster.call(1, id, follow) else {
        panic!("no news")
    };
    Vec::from_iter(news.events.into_iter().map(|event| match event.fate {
        Fate::Saved => (event.batch, None),
        Fate::Lost(cause) | Fate::Dropped(cause) => (event.batch, Some(cause.code)),
    }))
}

fn verdict(cluster: &mut Cluster, id: CoflowId) -> Result<u64, Code> {
    cluster.ok(1, id, Call::Seal);
    let status = cluster.ok(1, id, Call::Wait);
    match status.verdict.unwrap() {
        Verdict::Complete => Ok(status.flows),
        Verdict::Failed(cause) => Err(cause.code),
    }
}

#[test]
fn a_dead_host_fails_only_the_batches_that_wait_for_it() {
    let (mut cluster, id) = opened(8);
    cluster.ok(0, id, add(0, &[6], &[2]));
    cluster.sleep(SECOND);
    cluster.kill(6);
    cluster.ok_unbound(0, id, add(1, &[6], &[2]));
    cluster.ok(0, id, add(2, &[3], &[2, 6]));
    cluster.ok(0, id, add(3, &[3], &[2]));
    cluster.sleep(20 * SECOND);
    cluster.kill(0);
    cluster.sleep(80 * SECOND);
    let lost = Some(Code::HostLost);
    assert_eq!(
        events(&mut cluster, id),
        [(0, None), (3, None), (1, lost), (2, lost)]
    );
    cluster.ok_unbound(1, id, add(4, &[6], &[2]));
    cluster.sleep(70 * SECOND);
    assert_eq!(events(&mut cluster, id)[4..], [(4, lost)]);
    assert_eq!(cluster.ok(1, id, Call::Status).troubles, []);
    assert_eq!(verdict(&mut cluster, id), Ok(2));
    assert_eq!(cluster.stored_bytes(2), 2 * FLOW_BYTES);
}

#[test]
fn a_dead_receiver_s_saved_batch_waits_for_its_return() {
    let (mut cluster, id) = opened(8);
    cluster.ok(0, id, add(0, &[3], &[2, 6]));
    cluster.sleep(SECOND);
    cluster.files.insert("data-3".into(), None);
    cluster.kill(6);
    cluster.sleep(300 * SECOND);
    cluster.boot(3);
    cluster.boot(6);
    assert_eq!(verdict(&mut cluster, id), Ok(2));
    assert_eq!(events(&mut cluster, id), [(0, None)]);
}

#[test]
fn a_lost_batch_fails_the_verdict_unless_its_source_returns() {
    for returns in [false, true] {
        let (mut cluster, id) = opened(8);
        cluster.ok(0, id, add(0, &[3], &[2, 6]));
        cluster.sleep(SECOND);
        cluster.files.insert("data-3".into(), Some(1));
        cluster.replace(6);
        assert_eq!(cluster.refusal(6, id, locate(0, 1)).code, Code::DataLost);
        assert_eq!(
            events(&mut cluster, id),
            [(0, None), (0, Some(Code::DataLost))]
        );
        if returns {
            cluster.files.clear();
            assert!(matches!(
                cluster.call(6, id, locate(0, 1)),
                Response::Located(_)
            ));
        }
        assert_eq!(
            verdict(&mut cluster, id),
            if returns { Ok(2) } else { Err(Code::DataLost) }
        );
        assert!(matches!(
            cluster.call(2, id, locate(0, 0)),
            Response::Located(_)
        ));
    }
}

#[test]
fn a_draining_host_refuses_a_batch_and_takes_a_later_one() {
    let (mut cluster, id) = opened(4);
    cluster.on(3, |host, _| host.set_draining(true));
    assert_eq!(
        cluster.refusal(0, id, add(0, &[1], &[2, 3])).code,
        Code::Draining
    );
    cluster.on(3, |host, _| host.set_draining(false));
    cluster.ok(0, id, add(1, &[1], &[2, 3]));
    assert_eq!(verdict(&mut cluster, id), Ok(2));
}

#[test]
fn a_sender_whose_batches_are_saved_may_leave() {
    let (mut cluster, id) = opened(4);
    cluster.ok(0, id, add(0, &[3], &[2]));
    cluster.sleep(SECOND);
    for (host, unmoved) in [(3, 0), (2, 1)] {
        cluster.on(host, |host, now| {
            host.set_draining(true);
            host.set_moving(now, true);
        });
        cluster.sleep(SECOND);
        assert_eq!(cluster.hosts[&host].stats().coflows_unmoved, Some(unmoved));
    }
    assert_eq!(
        cluster.refusal(0, id, add(1, &[3], &[1])).code,
        Code::Draining
    );
}

#[test]
fn the_largest_batch_gives_way_and_a_withdrawal_frees_room() {
    let (mut cluster, id) = opened(4);
    cluster.capacities.insert(2, 9 * FLOW_BYTES / 2);
    cluster.report_space(2);
    let undeclared = |number, from: &[HostId]| {
        let mut batch = shuffle(from, &[2]);
        batch.groups[0].receivers[0].bytes = None;
        batch.groups[0].senders[0].bytes = None;
        Call::Add { number, batch }
    };
    cluster.ok(0, id, add(0, &[1, 1], &[2]));
    assert_eq!(
        cluster.refusal(0, id, add(1, &[1; 3], &[2])).code,
        Code::NoSpace
    );
    cluster.start(0, id, undeclared(2, &[1; 3]));
    cluster.start(0, id, undeclared(3, &[3]));
    cluster.sleep(15 * SECOND);
    let full = Some(Code::NoSpace);
    assert_eq!(
        events(&mut cluster, id),
        [(0, None), (1, full), (2, full), (3, None)]
    );
    cluster.ok(0, id, Call::Withdraw { number: 0 });
    cluster.report_space(2);
    cluster.ok(0, id, add(4, &[1; 3], &[2]));
    assert_eq!(verdict(&mut cluster, id), Ok(4));
}

#[test]
fn no_reader_sees_an_attempt_that_loses_or_a_batch_that_the_failure_overtakes() {
    let (mut cluster, id) = opened(5);
    cluster.hung.insert(4);
    let attempt = |number, from: &[HostId]| Call::Attempt {
        number,
        task: 9,
        batch: shuffle(from, &[2]),
    };
    cluster.start(0, id, attempt(0, &[3, 4]));
    cluster.start(0, id, add(1, &[3, 4], &[2]));
    cluster.sleep(SECOND);
    assert_eq!(cluster.stored_bytes(2), 2 * FLOW_BYTES);
    let reads = [0, 1].map(|batch| cluster.start(2, id, locate(batch, 0)));
    cluster.ok(0, id, attempt(2, &[3]));
    cluster.sleep(SECOND);
    cluster.ok(0, id, Call::Cancel);
    let codes = reads.map(|read| match cluster.finish(read) {
        Response::Error(error) => error.code,
        other => panic!("{other:?}"),
    });
    assert_eq!(codes, [Code::Superseded, Code::Cancelled]);
    assert!(matches!(
        cluster.call(2, id, locate(2, 0)),
        Response::Located(_)
    ));
}

#[test]
fn a_wide_source_needs_no_word_from_its_sender_once_it_is_saved() {
    let (mut cluster, id) = opened(8);
    for number in 0..2 {
        cluster.ok(0, id, add(number, &[6], &[2, 3].repeat(20)));
    }
    cluster.sleep(100 * MILLISECOND);
    cluster.ok(0, id, Call::Withdraw { number: 0 });
    cluster.kill(6);
    cluster.boot(0);
    let start = cluster.now;
    assert_eq!(verdict(&mut cluster, id), Ok(40));
    assert!(cluster.now < start + 5 * SECOND);
}

fn saved_only_on_host_6() -> (Cluster, CoflowId) {
    let (mut cluster, id) = opened(8);
    cluster.ok(0, id, add(0, &[3], &[6]));
    cluster.sleep(SECOND);
    cluster.files.insert("data-3".into(), None);
    (cluster, id)
}

#[test]
fn a_rerouted_receiver_hands_on_its_saved_batch_and_only_then_may_leave() {
    let (mut cluster, id) = saved_only_on_host_6();
    cluster.kill(7);
    cluster.start(0, id, reroute(0, &[], &[(6, 7)]));
    cluster.sleep(SECOND);
    let unmoved = |cluster: &mut Cluster, booted| {
        cluster.boot(booted);
        cluster.on(6, |host, now| {
            host.set_draining(true);
            host.set_moving(now, true);
        });
        cluster.sleep(10 * SECOND);
        cluster.hosts[&6].stats().coflows_unmoved
    };
    assert_eq!(unmoved(&mut cluster, 6), Some(1));
    assert_eq!(unmoved(&mut cluster, 7), Some(0));
    cluster.kill(6);
    assert_eq!(verdict(&mut cluster, id), Ok(1));
    assert_eq!(events(&mut cluster, id), [(0, None)]);
    assert_eq!(cluster.stored_bytes(7), FLOW_BYTES);
}

#[test]
fn a_batch_that_is_being_handed_on_follows_a_second_reroute() {
    let (mut cluster, id) = saved_only_on_host_6();
    cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
    cluster.ok(0, id, reroute(1, &[], &[(7, 5)]));
    assert_eq!(verdict(&mut cluster, id), Ok(1));
    assert_eq!(cluster.stored_bytes(5), FLOW_BYTES);
}

#[test]
fn a_silent_former_receiver_has_the_host_timeout_to_return() {
    for (away, outcome) in [(20, Ok(1)), (80, Err(Code::HostLost))] {
        let (mut cluster, id) = saved_only_on_host_6();
        cluster.kill(6);
        cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
        cluster.ok(0, id, Call::Seal);
        assert_eq!(cluster.refusal(7, id, locate(0, 0)).code, Code::HostLost);
        cluster.sleep(away * SECOND);
        cluster.boot(6);
        assert_eq!(verdict(&mut cluster, id), outcome);
    }
}

#[test]
fn a_cut_between_a_former_receiver_and_its_heir_has_the_host_timeout_to_heal() {
    for (cut, outcome) in [(45, Ok(1)), (90, Err(Code::HostLost))] {
        let (mut cluster, id) = saved_only_on_host_6();
        cluster.network.cuts.extend([(6, 7), (7, 6)]);
        cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
        cluster.ok(0, id, Call::Seal);
        cluster.sleep(cut * SECOND);
        cluster.network.cuts.clear();
        assert_eq!(verdict(&mut cluster, id), outcome);
    }
}

#[test]
fn an_heir_borrows_a_batch_that_the_failure_left_on_its_former_receiver() {
    let (mut cluster, id) = saved_only_on_host_6();
    cluster.network.cuts.extend([(6, 7)]);
    cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
    cluster.ok(0, id, Call::Cancel);
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    let refusal = cluster.refusal(7, id, locate(0, 0));
    assert_eq!((refusal.code, refusal.host), (Code::WrongHost, Some(6)));
    cluster.caller.loan = Some(1);
    let flows = Run::cover(vec![FlowId { batch: 0, index: 0 }]);
    let in_order = true;
    cluster.start(7, id, Call::Borrow { flows, in_order });
    let read = cluster.call(7, id, locate(0, 0));
    assert!(matches!(read, Response::Located(_)), "{read:?}");
}

#[test]
fn a_batch_that_was_dropped_while_its_receiver_refused_takes_no_room_there() {
    let (mut cluster, id) = opened(5);
    cluster.on(3, |host, _| host.set_draining(true));
    let refusal = cluster.refusal(0, id, add(0, &[1; 3], &[3]));
    assert_eq!(refusal.code, Code::Draining);
    cluster.on(3, |host, _| host.set_draining(false));
    cluster.capacities.insert(3, 5 * FLOW_BYTES / 2);
    cluster.report_space(3);
    cluster.ok(0, id, add(1, &[2], &[3]));
    cluster.sleep(SECOND);
    assert_eq!(events(&mut cluster, id)[1..], [(1, None)]);
}

#[test]
fn a_lost_kept_file_does_not_wait_for_the_source_that_sends_it_on() {
    let (mut cluster, id) = opened(8);
    cluster.ok(0, id, add(0, &[6], &[6]));
    cluster.ok(0, id, add(1, &[3], &[2, 6]));
    assert_eq!(verdict(&mut cluster, id), Ok(3));
    cluster.files.insert("data-6".into(), Some(1));
    cluster.hung.insert(3);
    cluster.replace(6);
    assert_eq!(cluster.refusal(6, id, locate(0, 0)).code, Code::DataLost);
}

#[test]
fn a_batch_is_not_saved_on_the_word_of_a_receiver_that_has_gone_silent() {
    for (away, fate) in [(30, None), (90, Some(Code::HostLost))] {
        let (mut cluster, id) = opened(8);
        cluster.network.cuts.extend([(3, 2)]);
        cluster.ok(0, id, add(0, &[3], &[2, 6]));
        cluster.sleep(SECOND);
        cluster.kill(6);
        cluster.sleep(20 * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep((away - 20) * SECOND);
        assert!(!events(&mut cluster, id).contains(&(0, None)));
        cluster.boot(6);
        cluster.sleep(5 * SECOND);
        assert_eq!(events(&mut cluster, id), [(0, fate)]);
    }
}

#[test]
fn a_former_receiver_keeps_its_copy_while_the_heir_is_silent() {
    for (away, outcome) in [(30, Ok(1)), (90, Err(Code::HostLost))] {
        let (mut cluster, id) = saved_only_on_host_6();
        cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
        start_moving(&mut cluster, 6);
        cluster.sleep(SECOND);
        assert_eq!(unmoved(&cluster, 6), Some(0));
        cluster.network.cuts.extend((0..7).map(|to| (7, to)));
        cluster.sleep(20 * SECOND);
        assert_eq!(unmoved(&cluster, 6), Some(1));
        cluster.ok(0, id, Call::Seal);
        cluster.sleep((away - 20) * SECOND);
        assert_eq!(cluster.stored_bytes(6), FLOW_BYTES);
        cluster.network.cuts.clear();
        assert_eq!(verdict(&mut cluster, id), outcome);
    }
}

#[test]
fn an_heir_that_restarts_loses_no_batch() {
    for pause in [100 * MILLISECOND, SECOND, 5 * SECOND] {
        let (mut cluster, id) = saved_only_on_host_6();
        cluster.ok(0, id, add(1, &[2], &[7]));
        cluster.sleep(SECOND);
        cluster.kill(7);
        cluster.start(0, id, reroute(0, &[], &[(6, 7)]));
        cluster.sleep(pause);
        // Its next share then comes well after its first request.
        let paused = [1, 2, 4, 5].map(|it| cluster.hosts.remove_entry(&it).unwrap());
        cluster.boot(7);
        cluster.sleep(SECOND);
        cluster.hosts.extend(paused);
        cluster.sleep(5 * SECOND);
        assert_eq!(events(&mut cluster, id), [(0, None), (1, None)]);
    }
}

#[test]
fn a_refused_reroute_fails_the_coflow_though_a_drop_crosses_the_refusal() {
    let (mut cluster, id) = saved_only_on_host_6();
    cluster.ok(0, id, add(1, &[2], &[6]));
    cluster.on(7, |host, _| host.set_draining(true));
    cluster.network.cuts.extend([(7, 0)]);
    cluster.start(0, id, reroute(0, &[], &[(6, 7)]));
    cluster.sleep(20 * MILLISECOND);
    cluster.start(0, id, Call::Withdraw { number: 1 });
    cluster.sleep(20 * MILLISECOND);
    cluster.network.cuts.clear();
    assert_eq!(verdict(&mut cluster, id), Err(Code::Draining));
}

#[test]
fn readers_are_told_that_an_heir_has_no_room() {
    let (mut cluster, id) = opened(8);
    for number in 0..2 {
        let mut batch = shuffle(&[3], &[6]);
        batch.groups[0].receivers[0].bytes = None;
        batch.groups[0].senders[0].bytes = None;
        cluster.ok(0, id, Call::Add { number, batch });
    }
    cluster.sleep(SECOND);
    cluster.capacities.insert(7, FLOW_BYTES / 2);
    cluster.report_space(7);
    cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
    for batch in 0..2 {
        assert_eq!(cluster.refusal(7, id, locate(batch, 0)).code, Code::NoSpace);
    }
}

#[test]
fn an_heir_reads_its_batch_back_before_the_former_copy_goes() {
    for leaves in [false, true] {
        let (mut cluster, id) = saved_only_on_host_6();
        cluster.ok(0, id, reroute(0, &[], &[(6, 7)]));
        cluster.sleep(SECOND);
        cluster.disks.get_mut(&7).unwrap().flows.clear();
        if leaves {
            start_moving(&mut cluster, 6);
            while unmoved(&cluster, 6) != Some(0) {
                assert!(cluster.step(60 * SECOND));
            }
            cluster.kill(6);
        }
        assert_eq!(verdict(&mut cluster, id), Ok(1));
        assert_eq!(cluster.stored_bytes(7), FLOW_BYTES);
    }
}

#[test]
fn a_refused_first_batch_fails_no_other() {
    let (mut cluster, id) = opened(4);
    cluster.capacities.insert(2, 5 * FLOW_BYTES / 2);
    cluster.report_space(2);
    for (number, senders) in [(0, 3), (1, 3), (2, 1)] {
        cluster.start(0, id, add(number, &vec![1; senders], &[2]));
    }
    cluster.sleep(SECOND);
    let full = Some(Code::NoSpace);
    assert_eq!(events(&mut cluster, id), [(0, full), (1, full), (2, None)]);
}

#[test]
fn each_batch_gives_a_dead_host_the_whole_timeout() {
    let (mut cluster, id) = opened(8);
    cluster.kill(6);
    cluster.ok(0, id, add(0, &[3], &[6]));
    cluster.sleep(50 * SECOND);
    cluster.ok(0, id, add(1, &[3], &[6]));
    cluster.sleep(40 * SECOND);
    cluster.boot(6);
    cluster.sleep(10 * SECOND);
    assert_eq!(
        events(&mut cluster, id),
        [(0, Some(Code::HostLost)), (1, None)]
    );
}

#[test]
fn so_does_a_reroute_to_a_dead_host_that_has_a_dropped_batch() {
    let (mut cluster, id) = saved_only_on_host_6();
    cluster.ok(0, id, add(1, &[2], &[6]));
    cluster.sleep(SECOND);
    cluster.kill(6);
    cluster.ok(0, id, Call::Withdraw { number: 1 });
    cluster.sleep(70 * SECOND);
    cluster.kill(7);
    cluster.ok(0, id, add(2, &[2], &[7]));
    cluster.sleep(50 * SECOND);
    cluster.ok(0, id, reroute(0, &[], &[(7, 6)]));
    cluster.sleep(40 * SECOND);
    cluster.boot(6);
    assert_eq!(verdict(&mut cluster, id), Ok(2));
}

#[test]
fn a_failed_coflow_counts_no_dropped_batch_as_saved() {
    for (is_down, shares_write) in [(true, false), (true, true), (false, true)] {
        let (mut cluster, id) = opened(6);
        cluster.ok(0, id, add(0, &[0, 1, 3], &[2]));
        cluster.ok(0, id, add(1, &[1], &[2]));
        cluster.ok(0, id, add(2, &[1], &[4]));
        cluster.sleep(SECOND);
        cluster.kill(4);
        cluster.ok(0, id, add(3, &[1], &[4]));
        cluster.ok(0, id, Call::Withdraw { number: 3 });
        if is_down {
            cluster.kill(2);
        }
        let withdrawal = cluster.start(0, id, Call::Withdraw { number: 0 });
        if !shares_write {
            cluster.finish(withdrawal);
        }
        let status = cluster.ok(0, id, Call::Cancel);
        assert_eq!((status.flows, status.flows_saved), (2, 2));
        assert!((FLOW_BYTES..=2 * FLOW_BYTES).contains(&status.bytes_saved));
    }
}

#[test]
fn every_status_of_two_copies_shows_a_holder_that_has_died() {
    for call in [add(0, &[1], &[2]), Call::Seal, Call::Cancel, Call::Wait] {
        let mut cluster = Cluster::new(6);
        cluster.caller.spare_copies = 1;
        let id = cluster.id();
        cluster.ok(0, id, open());
        cluster.ok(0, id, add(0, &[1], &[2]));
        assert_eq!(verdict(&mut cluster, id), Ok(1));
        cluster.sleep(SECOND);
        cluster.kill(2);
        let status = cluster.ok(0, id, call.clone());
        assert_eq!(status.risks.len(), 1, "{call:?}");
    }
}
