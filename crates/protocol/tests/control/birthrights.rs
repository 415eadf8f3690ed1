//! The host that has just issued an ID admits it with no promises.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::reroutes::completes;

fn issued(cluster: &mut Cluster, host: HostId) -> CoflowId {
    let draft = cluster.id().as_issued();
    match cluster.call(host, draft, Call::Issue) {
        Response::Issued(id) => id,
        other => panic!("{other:?}"),
    }
}

fn stage() -> Call {
    let (first, wait_ms) = (whole(shuffle(&[1], &[2])).into(), 10_000);
    Call::ThenWait { first, wait_ms }
}

#[test]
fn only_a_fresh_id_at_the_boot_that_issued_it_takes_no_promises() {
    type Between = fn(&mut Cluster);
    let cases: [(HostId, Between, usize); 4] = [
        (0, |_| {}, 6),
        (3, |_| {}, 4 + 6),
        (0, |cluster| cluster.sleep(2 * SECOND), 4 + 6),
        (
            0,
            |cluster| (cluster.boot(0), cluster.sleep(SECOND / 2)).1,
            4 + 6,
        ),
    ];
    for (front, between, syncs) in cases {
        let mut cluster = Cluster::new(6);
        let id = issued(&mut cluster, 0);
        between(&mut cluster);
        let before = cluster.awaited_syncs.len();
        assert_eq!(
            cluster.ok(front, id, stage()).verdict,
            Some(Verdict::Complete)
        );
        cluster.sleep(SECOND / 10);
        assert_eq!(cluster.awaited_syncs.len() - before, syncs);
    }
}

#[test]
fn opening_such_an_id_takes_one_round_trip_and_one_sync() {
    let mut cluster = Cluster::new(6);
    let id = issued(&mut cluster, 0);
    let began = cluster.now;
    cluster.ok(0, id, open());
    assert!(cluster.now - began <= 2 * HOP + SYNC);
}

#[test]
fn the_issuer_and_another_host_that_race_for_an_id_admit_it_once() {
    for hosts in [3, 6, 20] {
        for (first, second) in [(0, 2), (2, 0)] {
            for hops in (0..60).step_by(3) {
                let mut cluster = Cluster::new(hosts);
                let id = issued(&mut cluster, 0);
                let one = cluster.start(first, id, stage());
                cluster.sleep(hops * HOP);
                let other = cluster.start(second, id, stage());
                let [one, other] = [one, other].map(|request| match cluster.finish(request) {
                    Response::Status(status) => (status.ticket, status.verdict),
                    other => panic!("{other:?}"),
                });
                assert_eq!(one, other);
                assert_eq!(one.1, Some(Verdict::Complete));
                cluster.sleep(10 * SECOND);
                assert_eq!(
                    cluster.stored_bytes(2),
                    FLOW_BYTES,
                    "{hosts} hosts, {hops} hops"
                );
            }
        }
    }
}

#[test]
fn a_keeper_takes_over_from_a_steward_that_asked_for_no_promises() {
    let mut cluster = Cluster::new(20);
    let id = issued(&mut cluster, 0);
    let ticket = cluster.ok(0, id, open()).ticket;
    cluster.kill(0);
    assert_eq!(cluster.ok(3, id, Call::Seal).ticket, ticket);
    completes(&mut cluster, id);
}

#[test]
fn a_source_that_is_missing_at_the_issuer_refuses_no_id_that_another_host_has_admitted() {
    let mut cluster = Cluster::new(20);
    let id = issued(&mut cluster, 19);
    let first = cluster.ok(3, id, stage());
    cluster.files.insert("data-1".into(), None);
    let repeat = cluster.ok(19, id, stage());
    assert_eq!(
        (repeat.ticket, repeat.verdict),
        (first.ticket, first.verdict)
    );
}

#[test]
fn a_refusal_of_such_an_id_leaves_no_record() {
    let mut cluster = Cluster::new(6);
    cluster.files.insert("data-1".into(), None);
    let id = issued(&mut cluster, 0);
    assert_eq!(cluster.refusal(0, id, stage()).code, Code::SourceMissing);
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|it| it.coflows_kept + it.coflows_joined), 0);
}

#[test]
fn full_keepers_refuse_such_an_id_too() {
    let limits = Config {
        max_coflows: 8,
        ..Config::default()
    };
    let admitted = |is_issued: bool| {
        let mut cluster = Cluster::with(6, limits.clone());
        let admits = |turn: &HostId| {
            let front = turn % 6;
            let id = if is_issued {
                issued(&mut cluster, front)
            } else {
                cluster.id()
            };
            let is_admitted = matches!(cluster.call(front, id, open()), Response::Status(_));
            cluster.sleep(SECOND / 10);
            is_admitted
        };
        (0..30).filter(admits).count()
    };
    assert!(admitted(false) < 30);
    assert_eq!(admitted(true), admitted(false));
}
