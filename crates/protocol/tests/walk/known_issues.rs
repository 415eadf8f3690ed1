//! Each of these shows a known issue, and is expected to fail.

use tagflow_protocol::request::{Call, Response, Verdict};

use crate::cluster::{FLOW_BYTES, locate};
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
