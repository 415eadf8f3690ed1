//! A steward that is cut off, or no longer leads, tells and decides nothing.

use tagflow_protocol::request::{Call, Code, Following, PartitionQuery, Response, Verdict};
use tagflow_protocol::{CoflowId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::reroutes::{cut_off, saved_and_open};

#[test]
fn it_reports_no_trouble_of_a_coflow_that_another_has_decided() {
    let mut cluster = Cluster::new(6);
    let id = saved_and_open(&mut cluster);
    cut_off(&mut cluster, 0);
    cluster.sleep(8 * SECOND);
    cluster.ok(5, id, Call::Cancel);
    let error = cluster.refusal(0, id, Call::Watch(Vec::new()));
    assert_eq!(error.code, Code::Unavailable);
}

#[test]
fn it_gives_no_status_of_a_decided_coflow_however_recent_its_last_write() {
    for call in [Call::Status, Call::Wait] {
        let mut cluster = Cluster::new(6);
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        cluster.sleep(100 * MILLISECOND);
        cut_off(&mut cluster, 0);
        let answer = cluster.call(0, id, call);
        assert!(matches!(answer, Response::Error(_)), "{answer:?}");
    }
}

#[test]
fn it_blames_no_member_on_the_far_side_of_a_split() {
    for seconds in [58, 64, 66, 72, 90] {
        let mut cluster = Cluster::new(6);
        let (id, batch) = (cluster.id(), shuffle(&[3], &[4]));
        cluster.paces.insert(4, (FLOW_BYTES, 0));
        cluster.ok(0, id, whole(batch));
        let across = (0..3).flat_map(|a| (3..6).flat_map(move |b| [(a, b), (b, a)]));
        cluster.network.cuts.extend(across);
        cluster.sleep(seconds * SECOND);
        cluster.network.cuts.clear();
        let verdict = cluster.ok(4, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete), "after {seconds} s");
    }
}

#[test]
fn a_watch_goes_on_if_its_trouble_has_passed_when_the_quorum_is_back() {
    let mut cluster = Cluster::new(6);
    let id = saved_and_open(&mut cluster);
    let watch = cluster.start(0, id, Call::Watch(Vec::new()));
    cluster.network.deaf_to_control.extend([1, 3, 5]);
    cluster.sleep(3 * SECOND);
    // The member is the first to be back, and makes the quorum.
    cluster.network.deaf_to_control.remove(&3);
    cluster.sleep(SECOND);
    cluster.network.deaf_to_control.clear();
    cluster.sleep(20 * SECOND);
    let answer = cluster.take_reply(watch);
    assert!(answer.is_none(), "{answer:?}");
}

/// Host 0 runs an independent coflow with one saved batch.
fn with_saved_batch(lease_ms: Option<u64>) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    cluster.caller.is_independent = true;
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    let opening = Call::Submit {
        whole: None,
        estimate: None,
        lease_ms,
    };
    cluster.ok(0, id, opening);
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND / 10);
    (cluster, id)
}

fn follow(waits: bool) -> Call {
    Call::Follow(Following {
        after: 0,
        waits,
        watch: None,
    })
}

fn partitions() -> Call {
    Call::Partitions(PartitionQuery {
        partitions: 0..1,
        batches: Some(vec![0]),
    })
}

#[test]
fn under_a_lease_that_deletes_it_answers_no_kind_of_call() {
    let batch = shuffle(&[1], &[2]);
    let calls = [
        follow(true),
        follow(false),
        partitions(),
        Call::Add { number: 0, batch },
        Call::Status,
        Call::Wait,
        Call::Watch(Vec::new()),
        Call::Inventory,
        Call::Renew,
        Call::Seal,
        Call::Cancel,
    ];
    for (call, is_decided) in calls.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, id) = with_saved_batch(Some(600_000));
        if is_decided {
            cluster.ok(0, id, Call::Seal);
            cluster.ok(0, id, Call::Wait);
        }
        cut_off(&mut cluster, 0);
        let error = cluster.refusal(0, id, call.clone());
        assert_eq!(error.code, Code::Unavailable, "{call:?}");
    }
}

#[test]
fn under_any_lease_it_gives_a_follower_no_news() {
    let (mut cluster, id) = with_saved_batch(None);
    assert!(matches!(
        cluster.call(0, id, follow(true)),
        Response::Batches(_)
    ));
    cut_off(&mut cluster, 0);
    assert_eq!(cluster.refusal(0, id, follow(true)).code, Code::Unavailable);
}

#[test]
fn followers_that_come_together_share_one_write() {
    let (mut cluster, id) = with_saved_batch(None);
    cluster.sleep(SECOND);
    let before = cluster.awaited_syncs.len();
    for request in [1, 3, 4].map(|host| cluster.start(host, id, follow(true))) {
        assert!(matches!(cluster.finish(request), Response::Batches(_)));
    }
    cluster.sleep(SECOND / 10);
    assert!(cluster.awaited_syncs.len() - before <= 2 * 6);
}
