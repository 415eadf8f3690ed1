//! A file that has a writer is sent only if its digest was taken before its call was answered.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::reroutes::rerun;

fn add() -> Call {
    let (number, batch) = (0, shuffle(&[1], &[2]));
    Call::Add { number, batch }
}

/// Host 0 takes a submission or a batch, whose file on host 1 keeps its writer.
fn begin(is_batch: bool, digest_time: Nanos) -> (Cluster, CoflowId, u64) {
    begin_in(Cluster::new(6), is_batch, digest_time)
}

fn begin_in(mut cluster: Cluster, is_batch: bool, digest_time: Nanos) -> (Cluster, CoflowId, u64) {
    cluster.written.insert("data-1".into(), digest_time);
    let id = cluster.id();
    let call = if is_batch {
        cluster.ok(0, id, open());
        add()
    } else {
        whole(shuffle(&[1], &[2]))
    };
    let request = cluster.start(0, id, call);
    (cluster, id, request)
}

/// Returns how long that took.
fn await_answer(cluster: &mut Cluster, request: u64) -> Nanos {
    let before = cluster.now;
    let answer = cluster.finish(request);
    assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    cluster.now - before
}

fn is_sent(cluster: &mut Cluster, id: CoflowId) -> bool {
    cluster.ok(5, id, Call::Seal);
    cluster.sleep(30 * SECOND);
    let is_complete = cluster.ok(5, id, Call::Status).verdict == Some(Verdict::Complete);
    assert_eq!(cluster.stored_bytes(2) > 0, is_complete);
    is_complete
}

fn split_off(cluster: &mut Cluster, hosts: &[HostId]) {
    for other in (0..6).filter(|other| !hosts.contains(other)) {
        let across = hosts.iter().flat_map(|&it| [(it, other), (other, it)]);
        cluster.network.cuts.extend(across);
    }
}

#[test]
fn a_call_waits_ten_seconds_for_a_digest_that_hangs() {
    for is_batch in [false, true] {
        for ms in [1, 300, 5_000, 9_900, 10_100, 25_000] {
            let mut cluster = Cluster::new(6);
            cluster.hung_digests = true;
            let (mut cluster, id, request) = begin_in(cluster, is_batch, ms * MILLISECOND);
            let waited = await_answer(&mut cluster, request);
            assert!(waited.abs_diff(ms.min(10_000) * MILLISECOND) < 50 * MILLISECOND);
            assert_eq!(is_sent(&mut cluster, id), ms < 10_000, "{ms} ms");
        }
    }
}

#[test]
fn but_not_for_a_silent_sender_whose_digest_then_counts_for_nothing() {
    for is_batch in [false, true] {
        let (mut cluster, id, request) = begin(is_batch, 4 * SECOND);
        cluster.sleep(100 * MILLISECOND);
        split_off(&mut cluster, &[1]);
        assert!(await_answer(&mut cluster, request) < 3 * SECOND);
        cluster.network.cuts.clear();
        assert!(!is_sent(&mut cluster, id));
    }
}

#[test]
fn nor_does_it_count_on_the_word_of_a_steward_that_is_deposed() {
    let (mut cluster, id, _) = begin(true, 9 * SECOND);
    cluster.sleep(100 * MILLISECOND);
    split_off(&mut cluster, &[0, 1]);
    let repeat = cluster.start(5, id, add());
    assert!(await_answer(&mut cluster, repeat) < 8 * SECOND);
    cluster.sleep(10 * SECOND);
    cluster.network.cuts.clear();
    assert!(!is_sent(&mut cluster, id));
}

#[test]
fn a_sender_that_restarts_during_the_call_or_after_it_still_sends_the_file() {
    for is_batch in [false, true] {
        for ms in [100, 5_000] {
            let (mut cluster, id, request) = begin(is_batch, 3 * SECOND);
            cluster.kill(2);
            cluster.sleep(ms * MILLISECOND);
            cluster.boot(1);
            await_answer(&mut cluster, request);
            cluster.sleep(SECOND);
            cluster.boot(1);
            cluster.boot(2);
            assert!(is_sent(&mut cluster, id), "{is_batch}, {ms} ms");
        }
    }
}

#[test]
fn a_stand_in_may_send_an_open_file_for_its_reroute_but_not_for_a_repeat() {
    for misses_call in [false, true] {
        let mut cluster = Cluster::new(6);
        cluster.hung.insert(1);
        cluster.written.insert("rerun".into(), 3 * SECOND);
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        if misses_call {
            cluster.kill(3);
        }
        cluster.ok(0, id, rerun(0, 0, 1, 3));
        if misses_call {
            cluster.boot(0);
            cluster.boot(3);
            cluster.ok(0, id, rerun(0, 0, 1, 3));
        }
        assert_eq!(is_sent(&mut cluster, id), !misses_call);
    }
}

#[test]
fn a_call_waits_for_a_sender_that_is_getting_through_other_files_first() {
    let mut cluster = Cluster::new(6);
    let mut batch = shuffle(&[3, 1], &[2]);
    batch.groups[0].senders[0].host = 1;
    cluster.queued.insert("data-3".into(), SECOND / 2);
    cluster.queued.insert("data-1".into(), 3 * SECOND);
    cluster.written.insert("data-1".into(), MILLISECOND);
    let id = cluster.id();
    let request = cluster.start(0, id, whole(batch));
    assert!(await_answer(&mut cluster, request) < 3_100 * MILLISECOND);
    assert!(is_sent(&mut cluster, id));
}

/// Has host 1 send the files with these numbers, in a new coflow.
fn start_on_host_1(cluster: &mut Cluster, files: &[HostId]) -> (CoflowId, u64) {
    let (id, mut batch) = (cluster.id(), shuffle(files, &[2]));
    (batch.groups[0].senders.iter_mut()).for_each(|sender| sender.host = 1);
    (id, cluster.start(0, id, whole(batch)))
}

#[test]
fn a_call_waits_for_a_sender_that_is_getting_through_other_coflows_first() {
    let mut cluster = Cluster::new(6);
    for file in 10..34 {
        let wait = (file - 9) as Nanos * SECOND / 2;
        cluster.queued.insert(format!("data-{file}"), wait);
        start_on_host_1(&mut cluster, &[file]);
    }
    cluster.sleep(10 * MILLISECOND);
    cluster.queued.insert("data-1".into(), 12_500 * MILLISECOND);
    cluster.written.insert("data-1".into(), MILLISECOND);
    let (id, request) = start_on_host_1(&mut cluster, &[1]);
    assert!(await_answer(&mut cluster, request) < 12_600 * MILLISECOND);
    assert!(is_sent(&mut cluster, id));
}

#[test]
fn newer_work_does_not_keep_a_call_waiting_for_a_source_that_hangs() {
    let mut cluster = Cluster::new(6);
    cluster.queued.insert("data-1".into(), 50 * SECOND);
    let (_, request) = start_on_host_1(&mut cluster, &[1]);
    for _ in 0..11 {
        cluster.sleep(100 * MILLISECOND);
        start_on_host_1(&mut cluster, &[3]);
    }
    let answer = cluster.take_reply(request);
    assert!(matches!(answer, Some(Response::Status(_))), "{answer:?}");
}

#[test]
fn a_release_or_a_cancel_ends_a_submission_that_waits_for_its_sender() {
    for call in [Call::Release, Call::Cancel] {
        let (mut cluster, id, request) = begin(false, 15 * SECOND);
        cluster.sleep(3 * SECOND);
        let end = cluster.start(0, id, call);
        assert!(await_answer(&mut cluster, end) < 50 * MILLISECOND);
        let answer = cluster.finish(request);
        let has_failed = matches!(&answer, Response::Status(it) if matches!(it.verdict, Some(Verdict::Failed(_))));
        assert!(has_failed, "{answer:?}");
        cluster.sleep(30 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

#[test]
fn a_call_that_times_out_names_the_sender_that_it_waits_for() {
    for is_batch in [false, true] {
        let (mut cluster, _, request) = begin(is_batch, 40 * SECOND);
        let answer = cluster.finish(request);
        let names_it =
            matches!(&answer, Response::Error(it) if it.message.contains("waiting for host 1"));
        assert!(names_it, "{answer:?}");
    }
}

#[test]
fn a_source_that_hangs_holds_its_call_only_briefly() {
    let mut cluster = Cluster::new(6);
    let mut batch = shuffle(&[3, 1], &[2]);
    batch.groups[0].senders[0].host = 1;
    cluster.queued.insert("data-3".into(), 15 * SECOND);
    cluster.queued.insert("data-1".into(), 260 * MILLISECOND);
    let id = cluster.id();
    let request = cluster.start(0, id, whole(batch));
    assert!(await_answer(&mut cluster, request) < 3_500 * MILLISECOND);
    assert!(is_sent(&mut cluster, id));
}

#[test]
fn a_blocked_source_does_not_hold_later_calls() {
    for (hangs, most) in [(false, 50 * MILLISECOND), (true, 1_100 * MILLISECOND)] {
        let mut cluster = Cluster::new(6);
        cluster.hung_digests = true;
        match hangs {
            true => cluster.queued.insert("data-1".into(), 50 * SECOND),
            false => cluster.written.insert("data-1".into(), 11 * SECOND),
        };
        cluster.written.insert("data-3".into(), MILLISECOND);
        let id = cluster.id();
        cluster.ok(0, id, open());
        cluster.ok(0, id, add());
        cluster.sleep(2 * SECOND);
        for number in 1..4 {
            let mut batch = shuffle(&[3], &[2]);
            batch.groups[0].senders[0].host = 1;
            let request = cluster.start(0, id, Call::Add { number, batch });
            let waited = await_answer(&mut cluster, request);
            assert!(waited < most, "{hangs}: {waited} ns");
        }
    }
}

#[test]
fn nor_does_it_outlast_the_wait_of_a_later_steward() {
    for sender_restarts in [false, true] {
        let mut cluster = Cluster::new(6);
        cluster.caller.awaits_senders = true;
        cluster.written.insert("data-1".into(), MILLISECOND);
        let (id, began) = (cluster.id(), cluster.now);
        cluster.ok(0, id, open());
        split_off(&mut cluster, &[1]);
        cluster.start(0, id, add());
        cluster.sleep(SECOND / 10);
        cluster.boot(0);
        cluster.ok(3, id, Call::Status);
        sender_restarts.then(|| cluster.boot(1));
        cluster.network.cuts.clear();
        let (number, mut batch) = (1, shuffle(&[3], &[2]));
        batch.groups[0].senders[0].host = 1;
        let request = cluster.start(3, id, Call::Add { number, batch });
        await_answer(&mut cluster, request);
        assert!(cluster.now - began < 16 * SECOND, "{sender_restarts}");
        cluster.ok(3, id, Call::Seal);
        cluster.sleep(SECOND);
        assert_eq!(cluster.ok(3, id, Call::Status).verdict, None);
    }
}

#[test]
fn ready_waits_for_a_late_source_that_is_being_read_during_its_call() {
    let mut cluster = Cluster::new(6);
    cluster.written.insert("data-1".into(), 3 * SECOND);
    let (id, mut batch) = (cluster.id(), shuffle(&[1], &[2]));
    batch.groups[0].senders[0].late = true;
    cluster.ok(0, id, open());
    let request = cluster.start(0, id, Call::Add { number: 0, batch });
    let is_logged = |cluster: &mut Cluster| {
        cluster.sleep(SECOND);
        let answer = cluster.call(1, id, Call::LogSums(Nanos::MAX));
        matches!(answer, Response::Logged(true))
    };
    assert!(!is_logged(&mut cluster));
    await_answer(&mut cluster, request);
    assert!((0..2).any(|_| is_logged(&mut cluster)));
}

#[test]
fn the_wait_for_a_sender_starts_when_the_keepers_have_chosen_its_work() {
    for (is_reroute, seconds) in [(false, 3), (true, 3), (false, 12), (true, 12)] {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        let call = if is_reroute {
            cluster.hung.insert(3);
            cluster.ok(0, id, whole(shuffle(&[3], &[2])));
            rerun(0, 0, 3, 1)
        } else {
            cluster.ok(0, id, open());
            add()
        };
        for path in ["data-1", "rerun"] {
            cluster.written.insert(path.into(), 100 * MILLISECOND);
        }
        (2..6).for_each(|host| cluster.kill(host));
        let request = cluster.start(0, id, call);
        cluster.sleep(seconds * SECOND);
        assert!(cluster.take_reply(request).is_none());
        (2..6).for_each(|host| cluster.boot(host));
        await_answer(&mut cluster, request);
        assert!(is_sent(&mut cluster, id), "{is_reroute}, {seconds} s");
    }
}

#[test]
fn the_sum_outlasts_the_senders_disk_from_the_moment_of_the_answer() {
    for (is_batch, steward_dies) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, id, request) = begin(is_batch, MILLISECOND);
        cluster.network.cuts.insert((1, 2));
        await_answer(&mut cluster, request);
        cluster.replace(1);
        if steward_dies {
            cluster.kill(0);
        }
        cluster.network.cuts.clear();
        assert!(is_sent(&mut cluster, id), "{is_batch}, {steward_dies}");
    }
}

#[test]
fn a_call_does_not_wait_for_its_senders_disk() {
    for is_batch in [false, true] {
        let (mut cluster, _, request) = begin(is_batch, MILLISECOND);
        cluster.record_times.insert(1, 4 * SECOND);
        assert!(await_answer(&mut cluster, request) < 50 * MILLISECOND);
    }
}

#[test]
fn a_digest_that_is_in_time_counts_beside_one_that_is_not() {
    let mut cluster = Cluster::new(6);
    cluster.hung_digests = true;
    let mut batch = shuffle(&[3, 1], &[2]);
    batch.groups[0].senders[0].host = 1;
    cluster.written.insert("data-3".into(), 15 * SECOND);
    cluster.written.insert("data-1".into(), MILLISECOND);
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    assert_eq!(cluster.ok(0, id, Call::Status).flows_saved, 1);
}

#[test]
fn an_open_file_is_sent_however_long_its_digest_takes() {
    for (is_batch, seconds) in [(false, 15), (true, 15), (false, 130), (true, 130)] {
        let (mut cluster, id, mut request) = begin(is_batch, seconds * SECOND);
        let began = cluster.now;
        while let Response::Error(error) = cluster.finish(request) {
            assert_eq!(error.code, Code::Unavailable);
            let call = [whole(shuffle(&[1], &[2])), add()][usize::from(is_batch)].clone();
            request = cluster.start(0, id, call);
        }
        assert_eq!((cluster.now - began) / SECOND, seconds);
        assert!(is_sent(&mut cluster, id), "{is_batch}, {seconds} s");
    }
}

#[test]
fn a_coflow_can_have_its_calls_await_a_silent_sender_until_that_is_lost() {
    for (is_batch, returns) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut cluster = Cluster::new(6);
        cluster.caller.awaits_senders = true;
        cluster.kill(1);
        let (mut cluster, id, request) = begin_in(cluster, is_batch, MILLISECOND);
        cluster.sleep(15 * SECOND);
        assert!(cluster.take_reply(request).is_none());
        if returns {
            cluster.boot(1);
            await_answer(&mut cluster, request);
        } else {
            cluster.sleep(200 * SECOND);
        }
        assert_eq!(is_sent(&mut cluster, id), returns, "{is_batch}");
        assert!(cluster.ok(5, id, Call::Status).verdict.is_some());
    }
}

#[test]
fn other_calls_do_not_wait_behind_a_submission_that_awaits_its_sender() {
    let (mut cluster, id, request) = begin(false, 10 * SECOND);
    cluster.sleep(2 * SECOND);
    let (began, wait) = (cluster.now, cluster.start(4, id, Call::Wait));
    for (host, call) in [(0, Call::Status), (3, Call::Status), (5, Call::Seal)] {
        let error = cluster.refusal(host, id, call);
        assert_eq!((error.code, error.host), (Code::NotFound, Some(1)));
    }
    assert!(cluster.now - began < SECOND / 10);
    await_answer(&mut cluster, request);
    await_answer(&mut cluster, wait);
    assert!(is_sent(&mut cluster, id));
}

#[test]
fn a_deposed_steward_that_awaits_a_sender_does_not_deny_the_coflow() {
    let (mut cluster, id, _) = begin(false, 15 * SECOND);
    cluster.sleep(2 * SECOND);
    split_off(&mut cluster, &[0, 1]);
    cluster.ok(3, id, open());
    let lookup = cluster.start(0, id, Call::Status);
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    await_answer(&mut cluster, lookup);
}
