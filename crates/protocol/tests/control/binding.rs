//! A call succeeds only once its sources are bound, and no other bytes are sent after that.

use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Error, Logging, Response, Trouble, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::content::{outcome, rewrite};
use crate::moves::isolate;
use crate::reroutes::{reroute, rerun};

/// The kinds of call that can give host 1 the file `data-1` to send to host 2.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Submit,
    Add,
    Reroute,
}

const KINDS: [Kind; 3] = [Kind::Submit, Kind::Add, Kind::Reroute];

fn call_of(kind: Kind, batch: Batch) -> Call {
    match kind {
        Kind::Submit => whole(batch),
        Kind::Add => Call::Add { number: 0, batch },
        Kind::Reroute => {
            let mut call = rerun(0, 0, 3, 1);
            if let Call::Reroute { reroute, .. } = &mut call {
                reroute.senders[0].source = Some((batch.groups[0].senders[0].source.clone(), None));
            }
            call
        }
    }
}

fn call(kind: Kind) -> Call {
    call_of(kind, shuffle(&[1], &[2]))
}

/// A coflow of host 0's that is ready for such a call.
fn prepare(kind: Kind) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.hung.insert(3);
    match kind {
        Kind::Submit => {}
        Kind::Add => _ = cluster.ok(0, id, open()),
        Kind::Reroute => _ = cluster.ok_unbound(0, id, whole(shuffle(&[3], &[2]))),
    }
    (cluster, id)
}

/// Repeats a call for as long as it is unbound.
fn repeat(cluster: &mut Cluster, host: HostId, id: CoflowId, call: Call) -> Response {
    loop {
        match cluster.call(host, id, call.clone()) {
            Response::Unbound(..) => {}
            other => return other,
        }
    }
}

#[track_caller]
fn awaited(response: Response) -> Vec<HostId> {
    match response {
        Response::Unbound(_, senders) => senders,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn assert_succeeds(response: Response) {
    let has_failed = |verdict| matches!(verdict, &Some(Verdict::Failed(_)));
    assert!(
        matches!(&response, Response::Status(it) if !has_failed(&it.verdict)),
        "{response:?}"
    );
}

fn failure(response: Response) -> Error {
    match response {
        Response::Status(ref status) if let Some(Verdict::Failed(error)) = &status.verdict => {
            (**error).clone()
        }
        Response::Error(error) => error,
        other => panic!("{other:?}"),
    }
}

fn seal(cluster: &mut Cluster, id: CoflowId) -> Result<(), Code> {
    cluster.network.cuts.clear();
    cluster.ok(5, id, Call::Seal);
    let outcome = outcome(cluster, id);
    assert_eq!(cluster.stored_bytes(2) > 0, outcome.is_ok());
    outcome
}

/// Nothing reaches host 2, so no acknowledgement gives a sum.
fn hold_flows(cluster: &mut Cluster) {
    cluster.network.cuts.extend((0..8).map(|from| (from, 2)));
}

fn then_wait(first: Call, wait_ms: u64) -> Call {
    let first = first.into();
    Call::ThenWait { first, wait_ms }
}

fn then_watch(first: Call, wait_ms: u64) -> Call {
    let (first, known) = (first.into(), Vec::new());
    Call::ThenWatch {
        first,
        wait_ms,
        known,
    }
}

#[test]
fn the_sum_outlasts_the_senders_disk_and_the_steward_from_the_moment_of_the_answer() {
    for (kind, has_writer, version) in KINDS
        .into_iter()
        .flat_map(|it| [(it, false, 0), (it, false, 1), (it, true, 0), (it, true, 1)])
    {
        let (mut cluster, id) = prepare(kind);
        cluster
            .written
            .extend(has_writer.then(|| ("data-1".into(), 3 * SECOND)));
        cluster.sum_time = 3 * SECOND;
        hold_flows(&mut cluster);
        assert_succeeds(cluster.call(0, id, call(kind)));
        rewrite(&mut cluster, 1, version);
        cluster.kill(1);
        cluster.boot(0);
        cluster.replace(1);
        // The last word on a file that differs is that of an opening which waits for its writer.
        cluster.written.retain(|_, _| version == 0);
        let expected = [Ok(()), Err(Code::SourceChanged)][version as usize];
        assert_eq!(seal(&mut cluster, id), expected, "{kind:?}, {has_writer}");
    }
}

#[test]
fn a_sum_that_no_quorum_has_answers_no_call() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.sum_time = 2 * SECOND;
    hold_flows(&mut cluster);
    let request = cluster.start(0, id, call(Kind::Add));
    cluster.sleep(1_900 * MILLISECOND);
    isolate(&mut cluster, &[0, 1]);
    let answer = cluster.finish(request);
    assert!(!matches!(answer, Response::Status(_)), "{answer:?}");
}

#[test]
fn the_first_sum_stands_though_its_sender_was_never_told_it() {
    let (mut cluster, id) = prepare(Kind::Add);
    // So it keeps no note, and the log has only what its receiver says.
    cluster.sum_time = 600 * SECOND;
    cluster.paces.insert(2, (FLOW_BYTES * 10, 0));
    let request = cluster.start(0, id, call(Kind::Add));
    cluster.sleep(50 * MILLISECOND);
    isolate(&mut cluster, &[1]);
    assert_succeeds(cluster.finish(request));
    cluster.kill(2);
    cluster.replace(2);
    rewrite(&mut cluster, 1, 1);
    assert_eq!(seal(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_call_waits_for_a_sender_that_is_away_and_fails_nothing() {
    for (kind, takes_over) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, id) = prepare(kind);
        cluster.kill(1);
        assert_eq!(awaited(cluster.call(0, id, call(kind))), [1]);
        takes_over.then(|| cluster.boot(0));
        assert_eq!(awaited(cluster.call(4, id, call(kind))), [1]);
        cluster.boot(1);
        assert_succeeds(cluster.call(4, id, call(kind)));
        assert_eq!(seal(&mut cluster, id), Ok(()), "{kind:?}");
    }
}

#[test]
fn a_call_that_waits_for_a_dead_sender_ends_at_the_host_timeout() {
    for kind in KINDS {
        let (mut cluster, id) = prepare(kind);
        cluster.kill(1);
        let began = cluster.now;
        let error = failure(repeat(&mut cluster, 0, id, call(kind)));
        assert_eq!((error.code, error.host), (Code::HostLost, Some(1)));
        assert!((60..63).contains(&((cluster.now - began) / SECOND)));
    }
}

#[test]
fn status_reroutes_and_release_work_while_a_submission_waits() {
    for ends_it in [rerun(0, 0, 1, 4), Call::Release, Call::Cancel] {
        let (mut cluster, id) = prepare(Kind::Submit);
        cluster.kill(1);
        let request = cluster.start(0, id, call(Kind::Submit));
        cluster.sleep(1_600 * MILLISECOND);
        let began = cluster.now;
        assert_eq!(
            cluster.ok(5, id, Call::Status).troubles,
            [(1, Trouble::Silent)]
        );
        assert!(cluster.take_reply(request).is_none());
        cluster.ok(5, id, ends_it);
        assert!(matches!(cluster.finish(request), Response::Status(_)));
        assert!(cluster.now - began < SECOND / 2);
    }
}

#[test]
fn a_caller_that_watches_or_opts_in_hears_of_a_dead_sender_within_two_seconds() {
    for (kind, wait_ms, watches) in KINDS
        .into_iter()
        .flat_map(|it| [(it, 0, false), (it, 0, true), (it, 30_000, true)])
    {
        let (mut cluster, id) = prepare(kind);
        cluster.kill(1);
        cluster.caller.allows_unbound = !watches;
        let began = cluster.now;
        let answer = cluster.call(
            0,
            id,
            if watches {
                then_watch(call(kind), wait_ms)
            } else {
                call(kind)
            },
        );
        let says_so = matches!(&answer, Response::Unbound(status, senders) if status.troubles == [(1, Trouble::Silent)] && *senders == [1]);
        assert!(says_so && cluster.now - began < 2 * SECOND, "{answer:?}");
    }
}

#[test]
fn a_dead_receiver_ends_a_watch_with_a_success_only_if_the_sums_come_soon() {
    for (sum_time, is_bound) in [(MILLISECOND, true), (5 * SECOND, false)] {
        let (mut cluster, id) = prepare(Kind::Submit);
        cluster.kill(2);
        cluster.sum_time = sum_time;
        let began = cluster.now;
        let answer = cluster.call(0, id, then_watch(call(Kind::Submit), 30_000));
        assert_eq!(
            matches!(answer, Response::Status(_)),
            is_bound,
            "{answer:?}"
        );
        assert!(cluster.now - began < 2 * SECOND);
    }
}

fn final_batch(from: &[HostId]) -> Batch {
    let mut batch = shuffle(from, &[2]);
    let sender = &mut batch.groups[0].senders[0];
    sender.source = sender.source.clone().marked_final(true);
    batch
}

#[test]
fn a_final_source_holds_no_call_and_needs_no_proof() {
    for kind in KINDS {
        let (mut cluster, id) = prepare(kind);
        cluster.kill(1);
        cluster.doubted.insert("data-1".into(), None);
        let began = cluster.now;
        assert_succeeds(cluster.call(0, id, call_of(kind, final_batch(&[1]))));
        assert!(cluster.now - began < 1_600 * MILLISECOND);
        cluster.sleep(10 * SECOND);
        cluster.boot(1);
        assert_eq!(seal(&mut cluster, id), Ok(()));
        assert_eq!(cluster.second_reads, []);
    }
}

#[test]
fn only_the_senders_of_a_calls_own_unbound_sources_are_awaited() {
    let (mut cluster, id) = prepare(Kind::Add);
    [1, 4, 6].into_iter().for_each(|host| cluster.kill(host));
    let mut batch = final_batch(&[1, 3, 4, 5, 6]);
    batch.groups[0].senders[4].late = true;
    assert_eq!(
        awaited(cluster.call(0, id, Call::Add { number: 0, batch })),
        [4, 3]
    );
    let batch = shuffle(&[5], &[2]);
    assert_succeeds(cluster.call(0, id, Call::Add { number: 1, batch }));
}

#[test]
fn a_source_is_read_a_second_time_only_when_an_answer_is_due() {
    let slow_stage = |call: Call, allows_unbound| {
        let (mut cluster, id) = prepare(Kind::Submit);
        cluster.caller.allows_unbound = allows_unbound;
        cluster.paces.insert(2, (FLOW_BYTES / 5, 0));
        let request = cluster.start(0, id, call);
        cluster.sleep(SECOND);
        let early = cluster.second_reads.len();
        cluster.finish(request);
        assert_eq!(seal(&mut cluster, id), Ok(()));
        (early, cluster.second_reads.len(), cluster.checks)
    };
    let submit = || call(Kind::Submit);
    assert_eq!(slow_stage(then_wait(submit(), 30_000), false), (0, 0, 0));
    assert_eq!(slow_stage(then_wait(submit(), 2_000), false), (0, 1, 0));
    assert_eq!(slow_stage(submit(), false), (1, 1, 0));
    assert_eq!(slow_stage(submit(), true), (0, 0, 0));
    assert_eq!(slow_stage(then_wait(submit(), 2_000), true), (0, 0, 0));
}

#[test]
fn a_wait_that_runs_out_still_needs_the_sums() {
    let (mut cluster, id) = prepare(Kind::Submit);
    cluster.kill(1);
    assert_eq!(
        awaited(cluster.call(0, id, then_wait(call(Kind::Submit), 3_000))),
        [1]
    );
}

#[test]
fn acknowledgements_bind_a_source_whose_second_read_is_slow() {
    for receivers in [1, 40] {
        let (mut cluster, id) = prepare(Kind::Add);
        cluster.sum_time = 600 * SECOND;
        let began = cluster.now;
        cluster.ok(
            0,
            id,
            call_of(Kind::Add, shuffle(&[1], &vec![2; receivers])),
        );
        assert!(cluster.now - began < 50 * MILLISECOND);
    }
}

#[test]
fn receivers_bind_the_source_of_a_sender_that_has_died_after_its_last_byte() {
    for receivers in [1, 40] {
        let (mut cluster, id) = prepare(Kind::Add);
        cluster.sum_time = 600 * SECOND;
        cluster
            .paces
            .insert(2, (receivers as u64 * FLOW_BYTES * 10, 0));
        let request = cluster.start(
            0,
            id,
            call_of(Kind::Add, shuffle(&[1], &vec![2; receivers])),
        );
        cluster.sleep(50 * MILLISECOND);
        cluster.kill(1);
        assert_succeeds(cluster.finish(request));
        assert_eq!(seal(&mut cluster, id), Ok(()));
    }
}

#[test]
fn second_reads_carry_their_coflows_ranks() {
    let mut cluster = Cluster::new(8);
    hold_flows(&mut cluster);
    for priority in [0, 0, 1] {
        cluster.caller.priority = priority;
        cluster.submit(0, shuffle(&[1], &[2]));
    }
    let [first, second, urgent] = cluster.second_reads[..] else {
        panic!()
    };
    assert!(urgent < first && first < second);
}

#[test]
fn an_open_file_is_sent_however_long_its_digest_takes() {
    for (kind, seconds) in KINDS.into_iter().flat_map(|it| [(it, 15), (it, 130)]) {
        let (mut cluster, id) = prepare(kind);
        cluster.written.insert("data-1".into(), seconds * SECOND);
        let began = cluster.now;
        assert_succeeds(repeat(&mut cluster, 0, id, call(kind)));
        assert_eq!((cluster.now - began) / SECOND, seconds);
        assert_eq!(seal(&mut cluster, id), Ok(()), "{kind:?}, {seconds} s");
    }
}

#[test]
fn a_sender_that_restarts_during_the_call_or_after_it_still_sends_an_open_file() {
    for (kind, ms) in KINDS.into_iter().flat_map(|it| [(it, 100), (it, 5_000)]) {
        let (mut cluster, id) = prepare(kind);
        cluster.written.insert("data-1".into(), 3 * SECOND);
        cluster.kill(2);
        let request = cluster.start(0, id, call(kind));
        cluster.sleep(ms * MILLISECOND);
        cluster.boot(1);
        assert_succeeds(cluster.finish(request));
        cluster.sleep(SECOND);
        cluster.boot(1);
        cluster.boot(2);
        assert_eq!(seal(&mut cluster, id), Ok(()), "{kind:?}, {ms} ms");
    }
}

#[test]
fn a_call_does_not_wait_for_its_senders_disk() {
    for kind in KINDS {
        let (mut cluster, id) = prepare(kind);
        cluster.record_times.insert(1, 4 * SECOND);
        let began = cluster.now;
        cluster.ok(0, id, call(kind));
        assert!(cluster.now - began < 50 * MILLISECOND);
    }
}

#[test]
fn a_blocked_source_does_not_hold_later_calls() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.queued.insert("data-1".into(), 50 * SECOND);
    cluster.ok_unbound(0, id, call(Kind::Add));
    cluster.sleep(2 * SECOND);
    for number in 1..4 {
        let (began, mut batch) = (cluster.now, shuffle(&[4], &[2]));
        batch.groups[0].senders[0].host = 1;
        cluster.ok(0, id, Call::Add { number, batch });
        assert!(cluster.now - began < 50 * MILLISECOND);
    }
}

#[test]
fn a_batch_that_is_dropped_ends_its_calls_wait() {
    let mut cluster = Cluster::new(8);
    cluster.caller.is_independent = true;
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.kill(1);
    let request = cluster.start(0, id, call(Kind::Add));
    cluster.sleep(3 * SECOND);
    cluster.ok(4, id, Call::Withdraw { number: 0 });
    assert_eq!(failure(cluster.finish(request)).code, Code::Withdrawn);
}

#[test]
fn the_lease_does_not_run_while_a_submission_waits() {
    let (mut cluster, id) = prepare(Kind::Submit);
    cluster.written.insert("data-1".into(), 8 * SECOND);
    let (whole, estimate, lease_ms) = (Some(shuffle(&[1], &[2])), None, Some(1_000));
    assert_succeeds(cluster.call(
        0,
        id,
        Call::Submit {
            whole,
            estimate,
            lease_ms,
        },
    ));
}

fn is_logged(cluster: &mut Cluster, id: CoflowId) -> bool {
    matches!(
        cluster.call(1, id, Call::LogSums(Nanos::MAX)),
        Response::Logging(Logging::Done)
    )
}

#[test]
fn ready_binds_a_late_source() {
    for version in [0, 1] {
        let (mut cluster, id) = prepare(Kind::Add);
        cluster.sum_time = 3 * SECOND;
        hold_flows(&mut cluster);
        let mut batch = shuffle(&[1], &[2]);
        batch.groups[0].senders[0].late = true;
        cluster.ok(0, id, call_of(Kind::Add, batch));
        assert_eq!(cluster.second_reads, []);
        let began = cluster.now;
        while !is_logged(&mut cluster, id) {
            cluster.sleep(HOP);
        }
        assert_eq!((cluster.now - began) / SECOND, 3);
        rewrite(&mut cluster, 1, version);
        cluster.kill(1);
        cluster.boot(0);
        cluster.replace(1);
        assert_eq!(
            seal(&mut cluster, id),
            [Ok(()), Err(Code::SourceChanged)][version as usize]
        );
    }
}

#[test]
fn ready_waits_for_a_share_that_its_sender_has_yet_to_hear_of() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.ok(0, id, call(Kind::Add));
    cluster.sum_time = 3 * SECOND;
    hold_flows(&mut cluster);
    cluster.network.deaf_to_control.insert(1);
    let mut batch = shuffle(&[4], &[2]);
    let sender = &mut batch.groups[0].senders[0];
    (sender.host, sender.late) = (1, true);
    cluster.ok(0, id, Call::Add { number: 1, batch });
    let permit = cluster.start(1, id, Call::Permit);
    cluster.network.deaf_to_control.clear();
    assert!(!matches!(cluster.finish(permit), Response::Error(_)));
    assert!(!is_logged(&mut cluster, id));
}

#[test]
fn a_move_that_is_repeated_under_another_number_still_waits_for_its_sum() {
    let moves: [fn(u32) -> Call; 2] = [|it| rerun(it, 0, 3, 1), |it| reroute(it, &[(3, 1)], &[])];
    for (first, second) in moves
        .into_iter()
        .flat_map(|it| moves.map(|other| (it, other)))
    {
        let (mut cluster, id) = prepare(Kind::Reroute);
        cluster.kill(1);
        cluster.ok_unbound(0, id, first(0));
        match cluster.call(0, id, second(1)) {
            // It gives the entry other files.
            Response::Error(error) if error.code == Code::Conflict => continue,
            answer => assert_eq!(awaited(answer), [1]),
        }
        cluster.boot(1);
        assert_succeeds(cluster.call(0, id, second(1)));
    }
}

/// Host 1 is away for 4 s from before the call, and may have lost pages until so long after that began.
fn with_doubt(
    kind: Kind,
    doubt_ms: i64,
    takes_over: bool,
    away: fn(&mut Cluster),
) -> Result<(), Code> {
    let (mut cluster, id) = prepare(kind);
    away(&mut cluster);
    let until = cluster.now.strict_add_signed(doubt_ms * MILLISECOND as i64);
    cluster.doubted.insert("data-1".into(), Some(until));
    cluster.ok_unbound(0, id, call(kind));
    takes_over.then(|| cluster.boot(0));
    cluster.sleep(4 * SECOND);
    (!cluster.hosts.contains_key(&1)).then(|| cluster.boot(1));
    seal(&mut cluster, id)
}

#[test]
fn only_a_calls_first_second_excuses_a_doubt_under_any_steward() {
    let absences: [fn(&mut Cluster); 2] = [|it| it.kill(1), |it| isolate(it, &[1])];
    for (kind, takes_over) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for away in absences {
            let outcomes = [-500, 900, 1_100].map(|ms| with_doubt(kind, ms, takes_over, away));
            assert_eq!(
                outcomes,
                [Ok(()), Ok(()), Err(Code::SourceMissing)],
                "{kind:?}, {takes_over}"
            );
        }
    }
}

/// Host 4 takes the call, and reaches no other for 3 s.
#[test]
fn a_call_that_waits_for_its_steward_is_dated_by_its_front() {
    for (kind, takes_over) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let outcomes = [900, 1_100].map(|doubt_ms| {
            let (mut cluster, id) = prepare(kind);
            cluster.sleep(SECOND);
            let until = cluster.now + doubt_ms * MILLISECOND;
            cluster.doubted.insert("data-1".into(), Some(until));
            isolate(&mut cluster, &[4]);
            let request = cluster.start(4, id, call(kind));
            takes_over.then(|| cluster.boot(0));
            cluster.sleep(3 * SECOND);
            cluster.network.cuts.clear();
            match cluster.finish(request) {
                Response::Error(error) => Err(error.code),
                _ => seal(&mut cluster, id),
            }
        });
        let expected = [Ok(()), Err(Code::SourceMissing)];
        assert_eq!(outcomes, expected, "{kind:?}, {takes_over}");
    }
}

#[test]
fn a_call_that_waited_through_its_senders_restart_is_not_of_that_boot() {
    for restarts in [false, true] {
        let (mut cluster, id) = prepare(Kind::Add);
        cluster.sleep(SECOND);
        isolate(&mut cluster, &[4]);
        let request = cluster.start(4, id, call(Kind::Add));
        cluster.sleep(100 * MILLISECOND);
        restarts.then(|| cluster.boot(1));
        cluster.sleep(2 * SECOND);
        cluster.network.cuts.clear();
        assert_succeeds(cluster.finish(request));
        assert_eq!(cluster.history.unwrap().is_current, !restarts);
    }
}

#[test]
fn a_front_that_has_heard_no_peer_yet_fails_no_doubted_source() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.sleep(5 * SECOND);
    cluster.doubted.insert("data-1".into(), None);
    cluster.boot(4);
    assert_succeeds(cluster.call(4, id, call(Kind::Add)));
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_takeover_between_a_batchs_write_and_its_share_fails_no_doubted_source() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.doubted.insert("data-1".into(), None);
    let request = cluster.start(4, id, call(Kind::Add));
    cluster.sleep(2 * HOP + SYNC);
    assert!(cluster.history.is_none());
    cluster.boot(0);
    assert_succeeds(cluster.finish(request));
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_question_that_is_held_up_does_not_fail_a_source_that_was_opened_in_time() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.doubted.insert("data-1".into(), None);
    cluster.queued.insert("data-1".into(), 100 * MILLISECOND);
    let request = cluster.start(0, id, call(Kind::Add));
    cluster.sleep(50 * MILLISECOND);
    isolate(&mut cluster, &[1]);
    cluster.sleep(3 * SECOND);
    cluster.network.cuts.clear();
    assert_succeeds(cluster.finish(request));
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

/// Host 1 has had the share of a batch whose flow is held up, and has summed its source if the call `is_bound`.
/// All hosts then stop.
fn stopped(batch: Batch, is_bound: bool) -> (Cluster, CoflowId) {
    let (mut cluster, id) = prepare(Kind::Add);
    hold_flows(&mut cluster);
    match is_bound {
        true => cluster.ok(0, id, call_of(Kind::Add, batch)),
        false => cluster.ok_unbound(0, id, call_of(Kind::Add, batch)),
    };
    cluster.sleep(SECOND);
    (0..8).for_each(|host| cluster.kill(host));
    cluster.network.cuts.clear();
    (cluster, id)
}

/// Makes the stored entries those of a release whose calls waited for no sums.
fn make_older(cluster: &mut Cluster) {
    let values = cluster
        .disks
        .values_mut()
        .flat_map(|it| it.records.values_mut());
    let mut count = 0;
    for value in values {
        // No task, an unused tag, `is_binding`, and then a date.
        if let Some(at) = value
            .windows(5)
            .position(|it| it == [0xf6, 0xf6, 0xf5, 0x82, 0x1a])
        {
            (value[at + 2], count) = (0xf6, count + 1);
        }
    }
    assert!(count >= 3, "a quorum has the batch");
}

#[test]
fn an_older_releases_source_is_sent_only_against_a_sum() {
    for is_bound in [false, true] {
        let (mut cluster, id) = stopped(shuffle(&[1], &[2]), is_bound);
        make_older(&mut cluster);
        (0..8).for_each(|host| cluster.boot(host));
        assert_eq!(seal(&mut cluster, id).is_ok(), is_bound);
        if !is_bound {
            let error = failure(cluster.call(0, id, Call::Status));
            assert!(error.message.contains("before 0.7.0"), "{error}");
        }
    }
}

#[test]
fn a_log_that_may_have_lost_sums_has_no_unread_source_sent() {
    for (batch, is_bound) in [
        (shuffle(&[1], &[2]), false),
        (shuffle(&[1], &[2]), true),
        (final_batch(&[1]), true),
    ] {
        let (mut cluster, id) = stopped(batch, is_bound);
        cluster.copies = (0..8).collect();
        (0..8).for_each(|host| cluster.boot(host));
        cluster.on(0, |host, now| host.handle_restore_accepted(now));
        cluster.sleep(30 * SECOND);
        assert_eq!(cluster.refusal(0, id, Call::Seal).code, Code::Conflict);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

/// The call is 4 s old, and every clock is put back by 3.5 s.
#[test]
fn clocks_that_all_go_back_over_a_restart_excuse_no_doubt() {
    let (mut cluster, id) = prepare(Kind::Add);
    cluster.kill(1);
    cluster.doubted.insert("data-1".into(), None);
    let began = cluster.now;
    cluster.ok_unbound(0, id, call(Kind::Add));
    cluster.sleep(began + 4 * SECOND - cluster.now);
    (0..8).for_each(|host| cluster.kill(host));
    cluster
        .clock_jumps
        .extend((0..8).map(|host| (host, -3_500 * MILLISECOND as i64)));
    (0..8).for_each(|host| cluster.boot(host));
    assert_eq!(seal(&mut cluster, id), Err(Code::SourceMissing));
}

#[test]
fn an_older_releases_bound_source_that_is_rewritten_during_the_stop_has_changed() {
    let (mut cluster, id) = stopped(shuffle(&[1], &[2]), true);
    make_older(&mut cluster);
    rewrite(&mut cluster, 1, 1);
    (0..8).for_each(|host| cluster.boot(host));
    assert_eq!(seal(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_deposed_steward_that_awaits_a_sender_does_not_deny_the_coflow() {
    // An admission waits 1.5 s for its sender. Only before that can another manifest take the ID.
    for (seconds, elsewhere) in [(1, open()), (2, Call::Status)] {
        let mut cluster = Cluster::new(6);
        cluster.written.insert("data-1".into(), 15 * SECOND);
        let id = cluster.id();
        cluster.start(0, id, call(Kind::Submit));
        cluster.sleep(seconds * SECOND);
        isolate(&mut cluster, &[0, 1]);
        cluster.ok(3, id, elsewhere);
        let lookup = cluster.start(0, id, Call::Status);
        cluster.sleep(SECOND);
        cluster.network.cuts.clear();
        let answer = cluster.finish(lookup);
        assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    }
}

/// Makes each call while there is no quorum, and requires that its open file is sent. Says which first answers were unbound.
fn unbound_after_no_quorum() -> Vec<(Kind, u64)> {
    let mut unbound = Vec::new();
    for kind in [Kind::Add, Kind::Reroute] {
        for seconds in [3, 12] {
            let (mut cluster, id) = prepare(kind);
            cluster.written.insert("data-1".into(), 100 * MILLISECOND);
            (2..8).for_each(|host| cluster.kill(host));
            let request = cluster.start(0, id, call(kind));
            cluster.sleep(seconds * SECOND);
            assert!(
                cluster.take_reply(request).is_none(),
                "{kind:?}, {seconds} s"
            );
            (2..8).for_each(|host| cluster.boot(host));
            let mut answer = cluster.finish(request);
            if let Response::Unbound(..) = answer {
                unbound.push((kind, seconds));
                answer = repeat(&mut cluster, 0, id, call(kind));
            }
            assert_succeeds(answer);
            assert_eq!(seal(&mut cluster, id), Ok(()), "{kind:?}, {seconds} s");
        }
    }
    unbound
}

#[test]
fn a_call_that_waited_for_a_quorum_sends_its_open_file_if_it_is_repeated() {
    unbound_after_no_quorum();
}

#[test]
#[should_panic(expected = "the sender had no time")] // Expected to fail
fn the_wait_for_a_sender_starts_when_the_keepers_have_chosen_its_work() {
    let unbound = unbound_after_no_quorum();
    assert!(unbound.is_empty(), "the sender had no time: {unbound:?}");
}
