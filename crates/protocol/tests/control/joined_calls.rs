//! An opening that brings its first batch, and a batch that seals. Time here is virtual, so costs are exact.

use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Status, Verdict};
use tagflow_protocol::{CoflowId, HostId, Nanos, SECOND};

use crate::cluster::*;

fn open_with(first: Batch) -> Call {
    Call::OpenWith {
        first,
        estimate: None,
        lease_ms: None,
    }
}

fn add(number: u32, batch: Batch) -> Call {
    Call::Add { number, batch }
}

fn then_wait(first: Call) -> Call {
    let (first, wait_ms) = (first.into(), 10_000);
    Call::ThenWait { first, wait_ms }
}

fn sealing<T>(cluster: &mut Cluster, calls: impl FnOnce(&mut Cluster) -> T) -> T {
    cluster.caller.seals = Some(true);
    let outcome = calls(cluster);
    cluster.caller.seals = None;
    outcome
}

fn add_last(cluster: &mut Cluster, host: HostId, id: CoflowId, call: Call) -> Status {
    sealing(cluster, |it| it.ok(host, id, call))
}

/// How long a stage's calls take, and how many of the keepers' syncs they wait for.
fn cost(stage: impl FnOnce(&mut Cluster, CoflowId, Batch) -> Status) -> (Nanos, usize) {
    let mut cluster = Cluster::new(6);
    cluster.submit(0, shuffle(&[1, 2], &[3]));
    cluster.sleep(2 * SECOND);
    let (id, began, syncs) = (cluster.id(), cluster.now, cluster.awaited_syncs.len());
    let status = stage(&mut cluster, id, shuffle(&[1, 2], &[3]));
    assert_eq!((status.verdict, status.flows), (Some(Verdict::Complete), 2));
    (cluster.now - began, cluster.awaited_syncs.len() - syncs)
}

#[test]
fn each_joined_call_saves_rounds_of_the_keepers() {
    let whole = cost(|it, id, batch| it.ok(0, id, then_wait(whole(batch))));
    let apart = cost(|it, id, batch| {
        it.ok(0, id, open());
        it.ok(0, id, add(0, batch));
        it.ok(0, id, then_wait(Call::Seal))
    });
    let opened = cost(|it, id, batch| {
        it.ok(0, id, open_with(batch));
        it.ok(0, id, then_wait(Call::Seal))
    });
    let sealed = cost(|it, id, batch| {
        it.ok(0, id, open());
        add_last(it, 0, id, then_wait(add(0, batch)))
    });
    let costs = format!("{whole:?} {apart:?} {opened:?} {sealed:?}");
    assert!(opened.0 <= whole.0 + 2 * HOP + SYNC, "{costs}");
    assert!(sealed.0 <= apart.0, "{costs}");
    // Promises, and then one write for each call. The sealing batch has a second, for the verdict.
    assert_eq!((opened.1, sealed.1), (3 * 6, 4 * 6), "{costs}");
}

#[test]
fn a_coflow_that_opens_with_a_batch_takes_more_from_its_next_steward() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    let status = cluster.ok(0, id, open_with(shuffle(&[1, 2], &[3])));
    assert_eq!((status.sealed, status.flows), (false, 2));
    cluster.kill(0);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.ok(4, id, Call::Status).verdict, None);
    let status = add_last(&mut cluster, 4, id, then_wait(add(7, shuffle(&[1], &[5]))));
    assert_eq!((status.verdict, status.flows), (Some(Verdict::Complete), 3));
    assert_eq!(cluster.stored_bytes(3), 2 * FLOW_BYTES);
    assert_eq!(cluster.stored_bytes(5), FLOW_BYTES);
}

#[test]
fn only_the_same_batch_repeats_an_opening() {
    let mut cluster = Cluster::new(6);
    let (batch, other) = (|| shuffle(&[1], &[2]), || shuffle(&[1], &[3]));
    let (id, empty, sealed) = (cluster.id(), cluster.id(), cluster.submit(0, batch()));
    cluster.ok(0, id, open_with(batch()));
    cluster.ok(0, empty, open());
    assert_eq!(cluster.ok(4, id, open_with(batch())).flows, 1);
    assert_eq!(cluster.ok(4, id, add(0, batch())).flows, 1);
    for (id, call) in [
        (id, open_with(other())),
        (id, add(0, other())),
        (id, whole(batch())),
        (empty, open_with(batch())),
        (sealed, open_with(batch())),
    ] {
        assert_eq!(cluster.refusal(4, id, call).code, Code::Conflict);
    }
    cluster.ok(0, id, Call::Release);
    let refusal = cluster.refusal(4, id, open_with(other()));
    assert_eq!(refusal.code, Code::Released);
}

#[test]
fn a_refused_first_batch_opens_nothing() {
    let mut cluster = Cluster::new(6);
    let (id, call) = (cluster.id(), || open_with(shuffle(&[1], &[2])));
    cluster.caller.is_independent = true;
    assert_eq!(cluster.refusal(0, id, call()).code, Code::BadManifest);
    cluster.caller.is_independent = false;
    cluster.files.insert("data-1".into(), None);
    assert_eq!(cluster.refusal(0, id, call()).code, Code::SourceMissing);
    assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::NotFound);
    cluster.files.remove("data-1");
    assert_eq!(cluster.ok(0, id, call()).flows, 1);
}

#[test]
fn an_opening_that_has_been_answered_holds_its_sources_to_their_bytes() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.kill(2);
    cluster.ok(0, id, open_with(shuffle(&[1], &[2])));
    cluster.kill(0);
    cluster.files.insert("data-1".into(), Some(99));
    cluster.replace(1);
    cluster.boot(2);
    let Some(Verdict::Failed(error)) = cluster
        .ok(3, id, then_wait(Call::Seal))
        .verdict
        .or_else(|| cluster.ok(3, id, Call::Wait).verdict)
    else {
        panic!("it has completed with later bytes");
    };
    assert_eq!(error.code, Code::SourceChanged);
}

#[test]
fn only_a_batch_that_is_taken_seals() {
    let mut cluster = Cluster::new(6);
    let (id, batch) = (cluster.id(), || shuffle(&[1], &[2]));
    cluster.ok(0, id, open_with(batch()));
    let refusal = sealing(&mut cluster, |it| {
        it.refusal(3, id, add(0, shuffle(&[1], &[3])))
    });
    assert_eq!(refusal.code, Code::Conflict);
    assert!(!cluster.ok(3, id, Call::Status).sealed);
    for host in [3, 4] {
        assert!(add_last(&mut cluster, host, id, add(0, batch())).sealed);
    }
    assert_eq!(cluster.refusal(3, id, add(1, batch())).code, Code::Sealed);
    assert_eq!(
        cluster.ok(3, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn an_independent_batch_never_seals() {
    let mut cluster = Cluster::new(6);
    cluster.caller.is_independent = true;
    let id = cluster.id();
    cluster.ok(0, id, open());
    let last = add(0, shuffle(&[1], &[2]));
    let refusal = sealing(&mut cluster, |it| it.refusal(3, id, last));
    let status = cluster.ok(3, id, Call::Status);
    assert_eq!((refusal.code, status.sealed), (Code::Conflict, false));
    assert_eq!(status.flows, 0);
}
