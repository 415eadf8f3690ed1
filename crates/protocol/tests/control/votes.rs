//! What must be on disk or on record before anyone is told.

use tagflow_protocol::SECOND;
use tagflow_protocol::request::{Call, Code, Response, Verdict};

use crate::cluster::*;

/// A later term may have written another value to a minority. If the keepers' disks did not show
/// that this one came after it, that value would win once they restart.
#[test]
fn a_new_term_stores_the_value_that_it_found_and_a_repeat_stores_nothing() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.sleep(SECOND);
    let register = |cluster: &Cluster| {
        let mut records = cluster.disks[&5].records.clone();
        records.retain(|key, _| key.ends_with(&id.0));
        records
    };
    let writes_for_status = |cluster: &mut Cluster| {
        let mut states = vec![register(cluster)];
        let (call, until) = (cluster.start(1, id, Call::Status), cluster.now + SECOND);
        while cluster.step(until) {
            states.push(register(cluster));
            states.dedup();
        }
        assert!(matches!(cluster.finish(call), Response::Status(_)));
        states.len() - 1
    };
    assert_eq!(writes_for_status(&mut cluster), 0);
    cluster.boot(0);
    // A promise and a write.
    assert_eq!(writes_for_status(&mut cluster), 2);
}

#[test]
fn a_verdict_waits_for_a_live_sender_to_say_what_it_sent() {
    let mut cluster = Cluster::new(6);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    cluster.hung.insert(1);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    cluster.ok(0, id, Call::Seal);
    let status = cluster.ok(0, id, Call::Status);
    assert_eq!((status.flows_saved, status.verdict), (1, None));
    cluster.hung.clear();
    cluster.boot(1);
    let verdict = cluster.ok(0, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_late_refusal_from_a_host_that_no_longer_has_the_call_is_not_passed_on() {
    // One of these is the keeper that is asked first.
    for full in 0..5 {
        let mut cluster = Cluster::new(6);
        let mut limits = cluster.limits.clone();
        limits.default_quota.coflows = Some(0);
        cluster.on(full, |host, _| host.set_limits(limits));
        cluster.network.cuts.insert((full, 5));
        // A draining front asks a keeper to be steward, and its draft waits a second for the sender.
        cluster.on(5, |host, _| host.set_draining(true));
        let member = (full + 1) % 5;
        cluster.hung.insert(member);
        let id = cluster.id();
        cluster.caller.allows_unbound = true;
        let submit = cluster.start(5, id, whole(shuffle(&[member], &[member])));
        cluster.sleep(SECOND / 4);
        cluster.network.cuts.clear();
        let answer = cluster.finish(submit);
        assert!(matches!(answer, Response::Unbound(..)), "{answer:?}");
    }
}

#[test]
fn the_release_of_an_unknown_id_tells_no_one_that_it_exists() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    for call in [Call::Release, Call::Release, Call::Status, locate(0, 0)] {
        assert_eq!(cluster.refusal(1, id, call).code, Code::NotFound);
    }
}
