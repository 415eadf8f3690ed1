//! What hosts tell operators.

use tagflow_protocol::request::{Accounts, STAGE_CLASSES_MS};
use tagflow_protocol::request::{Call, Code, Interview, Note, Response, Selection};
use tagflow_protocol::{CoflowId, HostId, MICROSECOND, MILLISECOND, SECOND};

use crate::cluster::*;

const NO_ID: CoflowId = CoflowId([0; 16]);

fn accounts(cluster: &mut Cluster, host: HostId) -> Accounts {
    match cluster.call(host, NO_ID, Call::Accounts) {
        Response::Accounts(accounts) => accounts,
        other => panic!("{other:?}"),
    }
}

fn note(cluster: &mut Cluster, request: u64) -> Note {
    match cluster.finish(request) {
        Response::Note(note) => note,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_verdict_keeps_its_duration_whatever_the_stewards_clock_does() {
    let mut cluster = Cluster::new(8);
    cluster.caller.tenant = "etl".into();
    let (id, cancelled, start) = (cluster.id(), cluster.id(), cluster.now);
    assert_eq!(cluster.ok(0, id, open()).duration_micros, None);
    let (number, batch) = (0, shuffle(&[1, 2], &[3]));
    cluster.ok(0, id, Call::Add { number, batch });
    cluster.sleep(2 * SECOND);
    cluster.clock_jumps.insert(0, 20 * SECOND as i64);
    let sealed = (cluster.now - start) / MICROSECOND;
    cluster.ok(0, id, Call::Seal);
    let duration = cluster.ok(0, id, Call::Wait).duration_micros;
    assert_eq!(duration, sealed.try_into().ok());
    cluster.ok(0, cancelled, open());
    cluster.ok(0, cancelled, Call::Cancel);

    let decided = accounts(&mut cluster, 0).tenants["etl"].decided;
    assert_eq!((decided.micros, decided.failed), (sealed, 1));
    assert_eq!(decided.bytes, 2 * FLOW_BYTES);
    let class = decided.classes.iter().position(|&count| count == 1);
    assert_eq!(STAGE_CLASSES_MS[class.unwrap()], 3_000);
    let held = &accounts(&mut cluster, 3).tenants["etl"];
    assert_eq!((held.coflows, held.flows), (1, 2));

    cluster.kill(0);
    assert_eq!(cluster.ok(4, id, Call::Status).duration_micros, duration);
}

#[test]
fn a_steward_that_took_over_counts_from_the_admission() {
    let mut cluster = Cluster::new(8);
    let (id, start) = (cluster.id(), cluster.now);
    cluster.ok(0, id, open());
    cluster.kill(0);
    cluster.sleep(20 * SECOND);
    let duration = cluster.ok(1, id, Call::Cancel).duration_micros.unwrap();
    assert!((cluster.now - start).abs_diff(duration.get() * MICROSECOND) < 10 * MILLISECOND);
}

#[test]
fn a_coflow_is_named_by_its_steward_or_else_by_its_members() {
    let mut cluster = Cluster::new(5);
    let id = cluster.submit(0, shuffle(&[1], &[1]));
    cluster.ok(0, id, Call::Wait);
    let named = |cluster: &mut Cluster, host| match cluster.call(
        host,
        NO_ID,
        Call::List(Selection::These(vec![id])),
    ) {
        Response::Listed(listed) => (listed[0].all_bytes, listed[0].stray),
        other => panic!("{other:?}"),
    };
    assert_eq!(named(&mut cluster, 0), (Some(FLOW_BYTES), false));
    assert_eq!(named(&mut cluster, 1), (None, false));
    [0, 2, 3].into_iter().for_each(|host| cluster.kill(host));
    for _ in 0..10 {
        cluster.sleep(15 * SECOND);
        assert_eq!(named(&mut cluster, 1), (None, true));
    }
}

#[test]
fn a_question_needs_no_keeper_and_its_reply_fits_no_later_boot() {
    let mut cluster = Cluster::new(5);
    (2..5).for_each(|host| cluster.kill(host));
    let mut start = |host, step| cluster.start(host, NO_ID, Call::Interview(step));
    let asked = start(0, Interview::Ask(1, "how".into()));
    let (listening, _) = (start(1, Interview::Listen), start(0, Interview::Listen));
    let question = note(&mut cluster, listening);
    assert_eq!((question.host, &*question.text), (0, "how"));
    assert_eq!(cluster.total(|stats| stats.calls_in_progress), 1);
    let reply = Note {
        text: "well".into(),
        ..question
    };
    let answer = || Call::Interview(Interview::Answer(reply.clone()));
    cluster.call(1, NO_ID, answer());
    assert_eq!(note(&mut cluster, asked).text, "well");

    // A daemon numbers its requests afresh when it restarts.
    cluster.boot(0);
    let (coflow, caller) = (NO_ID, cluster.caller.clone());
    let call = Call::Interview(Interview::Ask(1, "again".into()));
    let request = tagflow_protocol::request::Request {
        coflow,
        caller,
        call,
    };
    cluster.on(0, |host, now| host.handle_request(now, asked, request));
    cluster.call(1, NO_ID, answer());
    cluster.sleep(SECOND);
    assert!(cluster.take_reply(asked).is_none());
    let unlisted = Call::Interview(Interview::Ask(9, String::new()));
    assert_eq!(cluster.refusal(0, NO_ID, unlisted).code, Code::NotFound);
}

#[test]
fn a_dead_host_counts_as_silent_only_where_a_coflow_waits_for_it() {
    let mut cluster = Cluster::new(8);
    cluster.kill(7);
    cluster.start(0, NO_ID, Call::Interview(Interview::Ask(7, String::new())));
    cluster.submit_unbound(1, shuffle(&[7], &[2]));
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.hosts[&1].stats().peers_silent, 1);
    assert_eq!(cluster.hosts[&0].stats().peers_silent, 0);
}

#[test]
fn a_daemon_that_takes_no_questions_keeps_only_the_latest() {
    let mut cluster = Cluster::new(2);
    for number in 0..100 {
        cluster.start(
            0,
            NO_ID,
            Call::Interview(Interview::Ask(1, number.to_string())),
        );
    }
    cluster.sleep(SECOND);
    let listening = cluster.start(1, NO_ID, Call::Interview(Interview::Listen));
    assert_eq!(note(&mut cluster, listening).text, "36");
}

#[test]
fn an_unfinished_flow_and_its_spare_are_listed_once_before_a_steward_speaks() {
    let mut cluster = Cluster::new(3);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.ok(0, id, Call::Wait);
    (0..3).for_each(|host| cluster.kill(host));
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    let mut flow = flows.pop_first().unwrap().1;
    (flow.durable, flow.sums) = (FLOW_BYTES - 1, None);
    for number in [0, tagflow_protocol::FlowKey::FIRST_SPARE] {
        flow.key = flow.key.with_copy(number);
        flows.insert(flow.key, flow);
    }
    cluster.boot(2);
    match cluster.call(2, NO_ID, Call::List(Selection::These(vec![id]))) {
        Response::Listed(listed) => assert_eq!(listed[0].bytes, FLOW_BYTES - 1),
        other => panic!("{other:?}"),
    }
}
