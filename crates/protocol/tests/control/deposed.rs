//! A steward that is cut off, or no longer leads, tells and decides nothing.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{MILLISECOND, SECOND};

use crate::cluster::*;
use crate::reroutes::{cut_off, saved_and_open};

#[test]
fn it_reports_no_trouble_of_a_coflow_that_another_has_decided() {
    let mut cluster = Cluster::new(6);
    let id = saved_and_open(&mut cluster);
    cut_off(&mut cluster, 0);
    cluster.sleep(8 * SECOND);
    cluster.ok(5, id, Call::Cancel);
    let error = cluster.refusal(0, id, Call::Watch(Vec::new()));
    assert_eq!(error.code, Code::Unavailable);
}

#[test]
fn it_gives_no_status_of_a_decided_coflow_however_recent_its_last_write() {
    for call in [Call::Status, Call::Wait] {
        let mut cluster = Cluster::new(6);
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        cluster.sleep(100 * MILLISECOND);
        cut_off(&mut cluster, 0);
        let answer = cluster.call(0, id, call);
        assert!(matches!(answer, Response::Error(_)), "{answer:?}");
    }
}

#[test]
fn it_blames_no_member_on_the_far_side_of_a_split() {
    for seconds in [58, 64, 66, 72, 90] {
        let mut cluster = Cluster::new(6);
        let (id, batch) = (cluster.id(), shuffle(&[3], &[4]));
        cluster.paces.insert(4, (FLOW_BYTES, 0));
        cluster.ok(0, id, whole(batch));
        let across = (0..3).flat_map(|a| (3..6).flat_map(move |b| [(a, b), (b, a)]));
        cluster.network.cuts.extend(across);
        cluster.sleep(seconds * SECOND);
        cluster.network.cuts.clear();
        let verdict = cluster.ok(4, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete), "after {seconds} s");
    }
}

#[test]
fn a_watch_goes_on_if_its_trouble_has_passed_when_the_quorum_is_back() {
    let mut cluster = Cluster::new(6);
    let id = saved_and_open(&mut cluster);
    let watch = cluster.start(0, id, Call::Watch(Vec::new()));
    cluster.network.deaf_to_control.extend([1, 3, 5]);
    cluster.sleep(3 * SECOND);
    // The member is the first to be back, and makes the quorum.
    cluster.network.deaf_to_control.remove(&3);
    cluster.sleep(SECOND);
    cluster.network.deaf_to_control.clear();
    cluster.sleep(20 * SECOND);
    let answer = cluster.take_reply(watch);
    assert!(answer.is_none(), "{answer:?}");
}
