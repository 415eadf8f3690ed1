//! Each of these shows a known issue, and is expected to fail.

use tagflow_protocol::request::{Call, Response, Verdict};
use tagflow_protocol::{MILLISECOND, SECOND};

use crate::cluster::{FLOW_BYTES, locate, shuffle};
use crate::stories::after;
use crate::world::{Start::*, Step::*, Who::*, *};

fn receiver_leaves(mut w: World) {
    w.set_moving(R, true);
    assert!((0..5).any(|_| w.may_stop(R)), "it must stay");
}

#[test]
#[should_panic = "it must stay"]
fn a_host_leaves_an_open_independent_coflow() {
    receiver_leaves(after(Independent, &[]));
}

#[test]
#[should_panic = "it must stay"]
fn a_host_leaves_an_open_coflow_with_two_copies() {
    receiver_leaves(after(OpenTwoCopies, &[]));
}

#[test]
#[should_panic = "it must stay"]
fn a_partly_rerouted_receiver_leaves_an_open_ordinary_coflow() {
    let mut w = after(Open, &[Add]);
    let mut call = reroute(0, R, STAND_IN);
    if let Call::Reroute { reroute, .. } = &mut call {
        reroute.receivers[0].flow = w.saved.first().copied();
    }
    assert!(w.call(call));
    receiver_leaves(w);
}

#[test]
#[should_panic = "it must stay"]
fn a_former_receiver_hands_over_what_its_successor_lacks() {
    receiver_leaves(after(Open, &[Reroute, Cancel, Wipe(Heir)]));
}

#[test]
#[should_panic = "it must stay"]
fn a_lot_moves_to_hosts_that_have_room_only_together() {
    let mut w = after(Complete, &[]);
    for host in STAND_IN..STEWARD {
        w.c.capacities.insert(host, FLOW_BYTES * 3 / 2);
        w.c.report_space(host);
    }
    receiver_leaves(w);
}

#[test]
#[should_panic = "it is not served"]
fn a_handed_over_flow_is_read_before_the_verdict() {
    let mut w = after(Open, &[Leave(Receiver)]);
    let read = w.c.call(w.find(Heir).unwrap(), w.id, locate(0, 0));
    assert!(matches!(read, Response::Located(_)), "it is not served");
}

#[test]
#[should_panic = "HostLost"]
fn a_coflow_completes_though_its_finished_receiver_dies_with_the_steward() {
    let mut w = after(Open, &[Add]);
    assert_eq!(w.saved.len(), 3);
    w.c.kill(R);
    w.c.kill(STEWARD);
    w.take(Seal).unwrap();
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
}

/// A former copy has stood in for the source of `S`, which then gets these batches.
fn completes_without_old_source(add_batches: fn(&mut World)) {
    let mut w = after(Open, &[]);
    w.c.files.insert(format!("data-{S}"), None);
    w.take(Reroute).unwrap();
    w.c.sleep(5 * SECOND);
    assert_eq!(w.c.ok(0, w.id, Call::Status).verdict, None);
    add_batches(&mut w);
    w.c.sleep(5 * SECOND);
    w.call(Call::Seal);
    match w.c.ok(0, w.id, Call::Wait).verdict {
        Some(Verdict::Failed(error)) => panic!("{:?} for {}", error.code, error.message),
        verdict => assert_eq!(verdict, Some(Verdict::Complete)),
    }
}

#[test]
#[should_panic = "SourceMissing for data-3"]
fn a_source_that_nobody_needs_fails_no_sender_that_restarts_in_a_later_batch() {
    completes_without_old_source(|w| {
        w.c.hung.insert(S);
        w.take(Add).unwrap();
        w.c.hung.clear();
        w.c.boot(S);
    });
}

#[test]
#[should_panic = "SourceMissing for data-3"]
fn nor_one_that_owes_a_check_of_shared_files() {
    completes_without_old_source(|w| {
        w.c.written.insert("data-0".into(), MILLISECOND);
        for number in 1..3 {
            let mut batch = shuffle(&[0], &[R]);
            batch.groups[0].senders[0].host = S;
            w.call(Call::Add { number, batch });
        }
    });
}
