//! A steward works on a large coflow in steps, and acts on no half of a picture.

use tagflow_protocol::control::Config;
use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::reroutes::reroute;

const STEWARD: HostId = 0;

/// Each batch has so many flows from host 1 to host 2, and one to host 3.
fn filled(limits: Config, batches: u32, flows: usize) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::with(5, limits);
    let id = cluster.id();
    cluster.ok(STEWARD, id, open());
    for number in 0..batches {
        let mut batch = shuffle(&vec![1; flows], &[2]);
        batch.groups.extend(shuffle(&[1], &[3]).groups);
        cluster.ok(STEWARD, id, Call::Add { number, batch });
    }
    cluster.sleep(3 * SECOND);
    (cluster, id)
}

fn tiny_steps() -> Config {
    Config {
        step: 1,
        ..Config::default()
    }
}

/// Gives a batch's first source to host 4.
fn move_source(number: u32, batch: u32) -> Call {
    let mut call = reroute(number, &[(1, 4)], &[]);
    if let Call::Reroute { reroute, .. } = &mut call {
        reroute.senders[0].hosts.flow = Some(FlowId { batch, index: 0 });
    }
    call
}

fn time_of(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> Nanos {
    let began = cluster.now;
    work(cluster);
    cluster.now - began
}

#[test]
fn other_stages_pass_a_coflow_that_is_being_dealt() {
    let limits = Config {
        step: MILLISECOND / 10,
        ..Config::default()
    };
    let (mut cluster, id) = filled(limits, 100, 100);
    let call = cluster.start(STEWARD, id, reroute(0, &[], &[(3, 4)]));
    let mut passed = 0;
    while cluster.take_reply(call).is_none() {
        let other = cluster.submit(STEWARD, shuffle(&[1], &[2]));
        cluster.ok(STEWARD, other, Call::Wait);
        passed += 1;
    }
    assert!(passed > 5, "{passed}");
}

#[test]
fn a_receiver_that_loses_its_disk_at_any_step_has_its_flows_again_by_the_verdict() {
    for is_takeover in [false, true] {
        for after in (0..60).map(|it| it * MILLISECOND) {
            let (mut cluster, id) = filled(tiny_steps(), 6, 2);
            match is_takeover {
                true => cluster.boot(STEWARD),
                false => _ = cluster.start(STEWARD, id, reroute(0, &[], &[(3, 4)])),
            }
            cluster.start(STEWARD, id, Call::Status);
            cluster.sleep(after);
            cluster.replace(2);
            cluster.sleep(20 * SECOND);
            cluster.ok(1, id, Call::Seal);
            let status = cluster.ok(1, id, Call::Wait);
            assert_eq!(status.verdict, Some(Verdict::Complete), "{after}");
            assert_eq!(cluster.stored_bytes(2), 12 * FLOW_BYTES, "{after}");
        }
    }
}

#[test]
fn a_term_that_has_dealt_to_some_members_decides_nothing() {
    // The senders have nothing left to do, and come first. Host 3 never gets the last flow.
    let (mut cluster, id) = filled(tiny_steps(), 3, 2);
    cluster.kill(3);
    let (number, batch) = (3, shuffle(&[1], &[3]));
    cluster.ok_unbound(STEWARD, id, Call::Add { number, batch });
    cluster.ok(STEWARD, id, Call::Seal);
    cluster.boot(STEWARD);
    for _ in 0..200 {
        cluster.sleep(50 * MILLISECOND);
        assert_eq!(cluster.ok(1, id, Call::Status).verdict, None);
    }
    cluster.boot(3);
    let verdict = cluster.ok(1, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_release_at_any_step_leaves_nothing() {
    for after in (0..60).map(|it| it * MILLISECOND) {
        let (mut cluster, id) = filled(tiny_steps(), 6, 2);
        cluster.start(STEWARD, id, reroute(0, &[], &[(3, 4)]));
        cluster.sleep(after);
        assert!(cluster.ok(1, id, Call::Release).released);
        cluster.sleep(SECOND);
        assert_eq!(cluster.total(|it| it.coflows_joined), 0, "{after}");
    }
}

#[test]
fn a_call_outlasts_a_deal_that_is_longer_than_its_timeout() {
    let limits = Config {
        call_timeout: SECOND / 4,
        ..tiny_steps()
    };
    let (mut cluster, id) = filled(limits, 300, 1);
    let moves = reroute(0, &[], &[(3, 4)]);
    let took = time_of(&mut cluster, |it| _ = it.ok(1, id, moves));
    assert!(took > SECOND / 2, "{took}");
}

#[test]
fn a_reroute_that_is_refused_in_a_later_step_changes_nothing() {
    let (mut cluster, id) = filled(tiny_steps(), 6, 2);
    cluster.ok(1, id, move_source(0, 5));
    let back = cluster.start(1, id, reroute(1, &[(4, 1)], &[]));
    let (number, batch) = (6, shuffle(&[1], &[2]));
    cluster.ok(1, id, Call::Add { number, batch });
    assert!(matches!(cluster.finish(back), Response::Error(it) if it.code == Code::Conflict));
    cluster.ok(1, id, reroute(1, &[], &[(3, 4)]));
    cluster.ok(1, id, Call::Seal);
    let verdict = cluster.ok(1, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_reroute_of_one_source_is_charged_for_its_batch_alone() {
    let (mut cluster, id) = filled(Config::default(), 150, 30);
    let calls = (0..150).map(|it| cluster.start(STEWARD, id, move_source(it, it)));
    for call in Vec::from_iter(calls) {
        let answer = cluster.finish(call);
        assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    }
}

#[test]
fn empty_batches_count_for_the_memory_that_they_take() {
    let mut limits = Config::default();
    limits.default_quota.bytes = Some(100_000);
    let mut cluster = Cluster::with(3, limits);
    let id = cluster.id();
    cluster.ok(STEWARD, id, open());
    let is_taken = |&number: &u32| {
        let batch = Batch { groups: Vec::new() };
        let answer = cluster.call(STEWARD, id, Call::Add { number, batch });
        matches!(answer, Response::Status(_))
    };
    let taken = (0..1_000).take_while(is_taken).count();
    assert!((200..400).contains(&taken), "{taken}");
}

#[test]
fn a_steward_that_is_always_at_work_blames_a_dead_member_in_time() {
    let limits = Config {
        host_timeout: 2 * SECOND,
        ..tiny_steps()
    };
    let (mut cluster, id) = filled(limits, 0, 0);
    cluster.kill(3);
    let (number, batch) = (0, shuffle(&[1], &[3]));
    cluster.ok_unbound(STEWARD, id, Call::Add { number, batch });
    // More calls are always waiting than one round has answered.
    let (until, mut calls, mut number) = (cluster.now + 5 * SECOND / 2, Vec::new(), 0);
    while cluster.now < until && cluster.total(|it| it.failed) == 0 {
        calls.retain(|&call| cluster.take_reply(call).is_none());
        if calls.len() < 50 {
            number += 1;
            let batch = Batch { groups: Vec::new() };
            calls.push(cluster.start(STEWARD, id, Call::Add { number, batch }));
        }
        cluster.sleep(MILLISECOND / 2);
    }
    assert_eq!(cluster.total(|it| it.failed), 1);
}
