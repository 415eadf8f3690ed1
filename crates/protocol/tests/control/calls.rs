//! Calls on a healthy cluster.

use tagflow_protocol::request::{Call, Code, Holdup, Location, Response, Verdict};
use tagflow_protocol::{MILLISECOND, SECOND};

use crate::cluster::*;

#[test]
fn any_host_answers_in_clusters_of_every_size() {
    for size in [1, 2, 3, 4, 5, 6, 20] {
        let mut cluster = Cluster::new(size);
        let id = cluster.submit(0, shuffle(&[0, size - 1], &[size / 2]));
        for host in 0..size {
            let status = cluster.ok(host, id, Call::Wait);
            assert_eq!(status.verdict, Some(Verdict::Complete));
            assert_eq!(
                (status.flows_saved, status.bytes_saved),
                (2, 2 * FLOW_BYTES)
            );
        }
        let read = cluster.call(size / 2, id, locate(0, 1));
        assert!(matches!(
            read,
            Response::Located(Location {
                length: FLOW_BYTES,
                ..
            })
        ));
        cluster.ok(size - 1, id, Call::Release);
        cluster.sleep(SECOND);
        assert!((0..size).all(|host| cluster.ok(host, id, Call::Status).released));
        assert_eq!(
            cluster.refusal(size / 2, id, locate(0, 1)).code,
            Code::Released
        );
    }
}

#[test]
fn two_admissions_of_one_id_give_one_ticket_and_one_copy() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    let calls = [0, 1].map(|host| cluster.start(host, id, whole(shuffle(&[2], &[3]))));
    let [Response::Status(a), Response::Status(b)] = calls.map(|call| cluster.finish(call)) else {
        panic!("a submission was refused");
    };
    assert_eq!(a.ticket, b.ticket);
    cluster.sleep(10 * SECOND);
    let stored: Vec<_> = cluster.disks[&3]
        .flows
        .keys()
        .map(|key| key.ticket)
        .collect();
    assert_eq!(stored, [a.ticket]);
    assert_eq!(
        cluster.refusal(4, id, whole(shuffle(&[2], &[4]))).code,
        Code::Conflict
    );
}

#[test]
fn batches_join_from_many_hosts_and_are_read_before_the_seal() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let add = |number: u32| Call::Add {
        number: number * 7,
        batch: shuffle(&[1, 2], &[number % 8]),
    };
    let adds: Vec<_> = (0..200).map(|n| cluster.start(n % 8, id, add(n))).collect();
    for (n, call) in (0..).zip(adds) {
        assert!(matches!(cluster.finish(call), Response::Status(_)));
        let read = cluster.call(n % 8, id, locate(n * 7, 1));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
    }
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
    let other = Call::Add {
        number: 7,
        batch: shuffle(&[3], &[4]),
    };
    assert_eq!(cluster.refusal(3, id, other).code, Code::Conflict);
    cluster.ok(3, id, Call::Seal);
    assert_eq!(cluster.ok(2, id, add(5)).flows, 400);
    assert_eq!(cluster.refusal(2, id, add(200)).code, Code::Sealed);
    assert_eq!(
        cluster.ok(6, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_missing_source_is_named_and_leaves_the_id_unused() {
    let mut cluster = Cluster::new(6);
    cluster.files.insert("data-2".into(), None);
    let (id, call) = (cluster.id(), whole(shuffle(&[1, 2], &[3])));
    let error = cluster.refusal(0, id, call.clone());
    assert_eq!((error.code, error.host), (Code::SourceMissing, Some(2)));
    assert_eq!(cluster.refusal(4, id, Call::Status).code, Code::NotFound);
    cluster.files.clear();
    cluster.ok(0, id, call);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_bad_batch_fails_its_coflow_and_saved_flows_stay_readable() {
    let mut cluster = Cluster::new(6);
    cluster.files.insert("data-2".into(), None);
    let id = cluster.id();
    let add = |number, from| Call::Add {
        number,
        batch: shuffle(&[from], &[3]),
    };
    cluster.ok(0, id, open());
    cluster.ok(0, id, add(0, 1));
    cluster.sleep(SECOND);
    assert_eq!(cluster.refusal(0, id, add(1, 2)).code, Code::SourceMissing);
    cluster.boot(3);
    assert!(matches!(
        cluster.call(3, id, locate(0, 0)),
        Response::Located { .. }
    ));
    assert_eq!(
        cluster.refusal(3, id, locate(1, 0)).code,
        Code::SourceMissing
    );
}

#[test]
fn a_reader_is_told_where_a_flow_is_or_that_there_is_none() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2, 3]));
    let error = cluster.refusal(2, id, locate(0, 1));
    assert_eq!((error.code, error.host), (Code::WrongHost, Some(3)));
    assert_eq!(cluster.refusal(2, id, locate(0, 2)).code, Code::NotFound);
    assert_eq!(cluster.refusal(5, id, locate(1, 0)).code, Code::NotFound);
}

#[test]
fn only_the_owner_or_an_operator_may_use_a_coflow() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.call(2, id, locate(0, 0));
    cluster.caller.key = [1; 16];
    for call in [
        Call::Status,
        Call::Cancel,
        Call::Release,
        locate(0, 0),
        open(),
    ] {
        assert_eq!(cluster.refusal(2, id, call).code, Code::Forbidden);
    }
    cluster.caller.operator = true;
    assert!(cluster.ok(4, id, Call::Release).released);
}

#[test]
fn status_says_what_a_coflow_is_waiting_for() {
    let mut cluster = Cluster::new(8);
    cluster.files.insert("data-1".into(), None);
    cluster.kill(2);
    let mut batch = shuffle(&[1, 2, 4], &[3]);
    batch.groups[0].senders[0].late = true;
    let id = cluster.submit_unbound(0, batch);
    cluster.sleep(5 * SECOND);
    let status = cluster.ok(5, id, Call::Status);
    assert_eq!(
        status.holdups[..2],
        [(2, Holdup::Silent), (1, Holdup::LateSource)]
    );
    assert_eq!((status.flows, status.flows_saved), (3, 1));
}

#[test]
fn status_names_a_cut_link_and_a_host_that_has_just_died() {
    let mut cluster = Cluster::new(8);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.sleep(5 * SECOND);
    assert_eq!(
        cluster.ok(5, id, Call::Status).holdups,
        [(1, Holdup::LossyLink), (2, Holdup::Transferring)]
    );

    cluster.sleep(SECOND);
    cluster.kill(2);
    let holdups = cluster.ok(5, id, Call::Status).holdups;
    assert_eq!(holdups[0], (2, Holdup::NoAnswer));

    // Once its peer is known to be silent, the sender's link is no longer blamed.
    cluster.sleep(10 * SECOND);
    assert_eq!(
        cluster.ok(5, id, Call::Status).holdups,
        [(2, Holdup::Silent), (1, Holdup::Transferring)]
    );
}

#[test]
fn a_keeper_that_takes_over_names_a_dead_member_in_its_first_status() {
    let mut cluster = Cluster::new(20);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.kill(0);
    cluster.kill(2);
    let holdups = cluster.ok(5, id, Call::Status).holdups;
    let named = matches!(holdups[0], (2, Holdup::NoAnswer | Holdup::Silent));
    assert!(named, "{holdups:?}");
}

#[test]
fn status_names_a_source_that_does_not_open() {
    let mut cluster = Cluster::new(8);
    cluster.hung.insert(1);
    let id = cluster.submit_unbound(0, shuffle(&[1, 4], &[2]));
    assert_eq!(
        cluster.ok(5, id, Call::Status).holdups[..2],
        [(1, Holdup::BlockedSource), (2, Holdup::Transferring)]
    );
}

#[test]
fn status_names_a_source_whose_read_hangs() {
    let mut cluster = Cluster::new(8);
    cluster.flow_bytes = 1 << 30;
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    let first_token = 1;
    for (stalled, holdup) in [(true, Holdup::BlockedSource), (false, Holdup::Transferring)] {
        cluster.on(1, |host, _| {
            host.transport_mut().set_stalled(first_token, stalled)
        });
        cluster.sleep(100 * MILLISECOND);
        assert_eq!(cluster.ok(5, id, Call::Status).holdups[0], (1, holdup));
    }
}

#[test]
fn status_names_a_link_that_loses_data() {
    let mut cluster = Cluster::new(8);
    cluster.flow_bytes = 1 << 30;
    let id = cluster.submit(2, shuffle(&[1], &[2]));
    for (loss, holdup) in [(0.2, Holdup::LossyLink), (0.0, Holdup::Transferring)] {
        cluster.network.loss = loss;
        cluster.sleep(200 * MILLISECOND);
        let holdups = cluster.ok(2, id, Call::Status).holdups;
        assert!(holdups.contains(&(2, holdup)), "{holdups:?}");
    }
}

#[test]
fn status_names_the_coflow_that_starves_another_at_its_sender() {
    let mut cluster = Cluster::new(8);
    cluster.flow_bytes = 1 << 30;
    let [first, second] = [2, 3].map(|receiver| {
        let mut batch = shuffle(&[1], &[receiver]);
        batch.groups[0].senders[0].bytes = Some(cluster.flow_bytes);
        batch.groups[0].receivers[0].bytes = Some(cluster.flow_bytes);
        cluster.submit(0, batch)
    });
    for _ in 0..10 {
        cluster.sleep(60 * MILLISECOND);
        let holdups = cluster.ok(5, second, Call::Status).holdups;
        assert_eq!(holdups[0], (1, Holdup::Behind(first)));
    }
}

fn then_wait(first: Call, wait_ms: u64) -> Call {
    let first = Box::new(first);
    Call::ThenWait { first, wait_ms }
}

#[test]
fn a_submission_that_waits_has_its_verdict_as_soon_as_a_wait_would() {
    let time = |waits_itself| {
        let mut cluster = Cluster::new(8);
        let (id, start, submit) = (cluster.id(), cluster.now, whole(shuffle(&[2], &[3])));
        let last = match waits_itself {
            true => then_wait(submit, 1_000),
            false => (cluster.ok(0, id, submit), Call::Wait).1,
        };
        assert_eq!(cluster.ok(0, id, last).verdict, Some(Verdict::Complete));
        cluster.now - start
    };
    assert_eq!(time(true), time(false));
}

#[test]
fn a_submission_that_waits_in_vain_has_the_progress_on_time() {
    // These end before the admission, within one try of the wait, and after several.
    for wait_ms in [1, 500, 65_000] {
        let mut cluster = Cluster::new(8);
        let mut batch = shuffle(&[1, 2], &[3]);
        batch.groups[0].senders[1].late = true;
        cluster.files.insert("data-2".into(), None);
        let (id, due) = (cluster.id(), cluster.now + wait_ms * MILLISECOND);
        let status = cluster.ok(0, id, then_wait(whole(batch), wait_ms));
        assert!((due..due + 10 * MILLISECOND).contains(&cluster.now));
        assert_eq!(status.verdict, None);
        assert!(wait_ms == 1 || status.holdups.contains(&(2, Holdup::LateSource)));
    }
}

#[test]
fn a_submission_that_waits_is_refused_only_if_nothing_was_admitted() {
    let mut cluster = Cluster::new(8);
    cluster.files.insert("data-2".into(), None);
    let (id, missing) = (cluster.id(), whole(shuffle(&[2], &[3])));
    let refusal = cluster.refusal(0, id, then_wait(missing, 1_000));
    assert_eq!(refusal.code, Code::SourceMissing);

    let id = cluster.id();
    let waiting = cluster.start(0, id, then_wait(open(), 100_000));
    cluster.sleep(SECOND);
    cluster.ok(1, id, Call::Cancel);
    let Response::Status(status) = cluster.finish(waiting) else {
        panic!("a failed coflow is no refusal");
    };
    assert!(matches!(status.verdict, Some(Verdict::Failed(_))));
}
