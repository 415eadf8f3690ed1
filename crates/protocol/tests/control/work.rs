//! A steward's work grows with what happens to its coflow, and not with that times the coflow's members or waiters.
//! These tests count what it looks at, so time plays no part.

use tagflow_protocol::request::{Call, Response, Verdict};
use tagflow_protocol::{HostId, SECOND};

use crate::cluster::*;
use crate::reroutes::rerun;

const STEWARD: HostId = 0;

/// Fails unless each further unit of size takes about as many looks as the last. The cluster has so many hosts more.
#[track_caller]
fn assert_linear(other_hosts: HostId, run: impl Fn(&mut Cluster, HostId)) {
    let looks = [16, 32, 64].map(|size| {
        let mut cluster = Cluster::new(other_hosts + size);
        run(&mut cluster, size);
        cluster.hosts[&STEWARD].stats().looks
    });
    let [small, middle, large] = looks;
    assert!(small > 0 && large <= 5 * small, "{looks:?}");
    assert!(2 * (large - middle) <= 5 * (middle - small), "{looks:?}");
}

#[track_caller]
fn assert_completes(response: Response) {
    let Response::Status(status) = response else {
        panic!("{response:?}");
    };
    assert_eq!(status.verdict, Some(Verdict::Complete));
}

#[test]
fn a_submission_that_waits_for_sums_takes_work_in_proportion_to_its_senders() {
    assert_linear(2, |cluster, size| {
        let id = cluster.submit(STEWARD, shuffle(&Vec::from_iter(2..2 + size), &[1]));
        assert_completes(cluster.call(STEWARD, id, Call::Wait));
    });
}

#[test]
fn a_watched_stage_takes_work_in_proportion_to_its_senders() {
    assert_linear(2, |cluster, size| {
        let id = cluster.id();
        let call = Call::ThenWatch {
            first: whole(shuffle(&Vec::from_iter(2..2 + size), &[1])).into(),
            wait_ms: 10_000,
            known: Vec::new(),
        };
        assert_completes(cluster.call(STEWARD, id, call));
    });
}

#[test]
fn wide_sources_whose_sums_come_after_their_flows_take_work_in_proportion_to_their_senders() {
    assert_linear(34, |cluster, size| {
        let (senders, receivers) = (Vec::from_iter(34..34 + size), Vec::from_iter(1..34));
        let (id, first) = (cluster.id(), whole(shuffle(&senders, &receivers)).into());
        let wait_ms = 10_000;
        // A sender has its sum once its flows are saved, and the first reports get through before that.
        let request = cluster.start(STEWARD, id, Call::ThenWait { first, wait_ms });
        cluster.sleep(8 * HOP);
        (cluster.network.cuts).extend(senders.iter().map(|&it| (it, STEWARD)));
        let all = FLOW_BYTES * u64::from(size);
        while receivers.iter().any(|&it| cluster.stored_bytes(it) < all) {
            cluster.sleep(HOP);
        }
        cluster.sleep(SECOND / 50);
        assert!(cluster.take_reply(request).is_none());
        cluster.network.cuts.clear();
        assert_completes(cluster.finish(request));
    });
}

#[test]
fn batches_from_many_senders_beside_as_many_waiters_take_work_in_proportion_to_their_number() {
    assert_linear(2, |cluster, size| {
        let id = cluster.id();
        cluster.ok(STEWARD, id, open());
        let mut calls = Vec::new();
        for sender in 2..2 + size {
            let (number, batch) = (sender, shuffle(&[sender], &[1]));
            calls.push(cluster.start(sender, id, Call::Wait));
            calls.push(cluster.start(sender, id, Call::Watch(Vec::new())));
            let add = cluster.start(sender, id, Call::Add { number, batch });
            assert!(matches!(cluster.finish(add), Response::Status(_)));
        }
        cluster.ok(STEWARD, id, Call::Seal);
        (calls.into_iter()).for_each(|call| assert_completes(cluster.finish(call)));
    });
}

#[test]
fn batches_that_wait_for_their_sums_together_take_work_in_proportion_to_their_number() {
    assert_linear(2, |cluster, size| {
        cluster.sum_time = SECOND / 10;
        let id = cluster.id();
        cluster.ok(STEWARD, id, open());
        let add = |number| {
            let batch = shuffle(&[number], &[1]);
            cluster.start(STEWARD, id, Call::Add { number, batch })
        };
        for call in Vec::from_iter((2..2 + size).map(add)) {
            assert!(matches!(cluster.finish(call), Response::Status(_)));
        }
    });
}

#[test]
fn a_reroute_of_one_source_has_the_steward_look_for_unbound_sources_in_its_batch_alone() {
    let [few, many] = [4, 64].map(|batches| {
        let mut cluster = Cluster::new(4);
        let id = cluster.id();
        cluster.ok(STEWARD, id, open());
        for number in 0..batches {
            let batch = shuffle(&[1], &[2]);
            cluster.ok(STEWARD, id, Call::Add { number, batch });
        }
        cluster.sleep(10 * SECOND);
        let before = cluster.hosts[&STEWARD].stats().looks;
        cluster.ok(STEWARD, id, rerun(0, 0, 1, 3));
        cluster.hosts[&STEWARD].stats().looks - before
    });
    assert!(many < few + 30, "{few} and {many} looks");
}

#[test]
fn waits_that_have_ended_cost_the_steward_nothing_later() {
    let looks = |waits| {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        cluster.ok(STEWARD, id, open());
        for front in (0..waits).map(|it| it % 2) {
            let (first, wait_ms) = (Call::Renew.into(), 5);
            cluster.ok(front, id, Call::ThenWait { first, wait_ms });
        }
        cluster.sleep(SECOND / 2);
        let before = cluster.hosts[&STEWARD].stats().looks;
        cluster.ok(STEWARD, id, Call::Cancel);
        cluster.hosts[&STEWARD].stats().looks - before
    };
    assert_eq!(looks(50), looks(0));
}

#[test]
fn calls_that_come_together_share_one_write() {
    let sent = |calls: u64| {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        cluster.ok(STEWARD, id, open());
        let (before, caller) = (cluster.hosts[&STEWARD].stats(), cluster.caller.clone());
        cluster.on(STEWARD, |host, now| {
            for number in 1_000..1_000 + calls {
                let request = tagflow_protocol::request::Request {
                    coflow: id,
                    caller: caller.clone(),
                    call: Call::Status,
                };
                host.handle_request(now, number, request);
            }
        });
        for number in 1_000..1_000 + calls {
            assert!(matches!(cluster.finish(number), Response::Status(_)));
        }
        cluster.hosts[&STEWARD].stats().bytes_sent - before.bytes_sent
    };
    assert_eq!(sent(100), sent(1));
}
