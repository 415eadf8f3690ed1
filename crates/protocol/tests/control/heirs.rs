//! Hosts that leave coflows which have failed, or have no verdict yet.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Code, Trouble, Verdict};
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::holders::*;
use crate::readings::read;

fn add(cluster: &mut Cluster, id: CoflowId, number: u32, from: HostId, to: HostId) {
    let batch = shuffle(&[from], &[to]);
    cluster.ok(11, id, Call::Add { number, batch });
}

/// Host 0 has sent to host 2. Only hosts 3 to 10 have room for a copy.
fn opened(cluster: &mut Cluster, steward: HostId) -> CoflowId {
    set_capacities(cluster, [0, 1, 11], FLOW_BYTES / 2);
    let id = cluster.id();
    cluster.ok(steward, id, open());
    add(cluster, id, 0, 0, 2);
    cluster.sleep(SECOND);
    id
}

fn leave_for_good(cluster: &mut Cluster, host: HostId) {
    leave(cluster, host);
    cluster.propose_all([Change::Leave(host)]);
    cluster.sleep(20 * SECOND);
}

#[test]
fn saved_flows_outlast_their_hosts_whatever_the_verdict_and_whenever_it_comes() {
    for (fails, leavers_before, steward) in [
        (true, 0, 11),
        (true, 1, 2),
        (true, 3, 11),
        (false, 1, 11),
        (false, 3, 2),
    ] {
        let mut cluster = Cluster::new(12);
        let id = opened(&mut cluster, steward);
        if leavers_before == 0 {
            // This flow is never saved.
            cluster.network.cuts.extend([(1, 2)]);
            add(&mut cluster, id, 1, 1, 2);
        }
        for turn in 0..4 {
            if turn == leavers_before {
                cluster.ok(11, id, if fails { Call::Cancel } else { Call::Seal });
                let verdict = cluster.ok(11, id, Call::Wait).verdict;
                assert_eq!(verdict == Some(Verdict::Complete), !fails, "{verdict:?}");
            }
            let leaver = if turn == 1 {
                0
            } else {
                holders(&cluster, 0)[0]
            };
            leave_for_good(&mut cluster, leaver);
        }
        let heir = cluster.refusal(11, id, locate(0, 0)).host.unwrap();
        assert_eq!(
            (holders(&cluster, 0), read(&mut cluster, heir, id)),
            (vec![heir], Ok(0))
        );
        if leavers_before == 0 {
            assert_eq!(
                cluster.refusal(heir, id, locate(1, 0)).code,
                Code::Cancelled
            );
        }
        releases_everything(&mut cluster, id);
    }
}

#[test]
fn a_leaver_is_needed_again_for_a_new_batch_and_its_copy_goes_if_it_stays() {
    let mut cluster = Cluster::new(12);
    let id = opened(&mut cluster, 11);
    let needed = |cluster: &mut Cluster| {
        cluster.sleep(20 * SECOND);
        [0, 2].map(|host| unmoved(cluster, host) != Some(0))
    };
    start_moving(&mut cluster, 0);
    start_moving(&mut cluster, 2);
    cluster.sleep(10 * SECOND);
    cluster.network.cuts.extend([(0, 2)]);
    add(&mut cluster, id, 1, 0, 2);
    assert_eq!(needed(&mut cluster), [true; 2]);
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(needed(&mut cluster), [false; 2]);
    assert_eq!(cluster.stored_bytes(second(&cluster)), 2 * FLOW_BYTES);
    cluster.on(2, |host, now| host.set_moving(now, false));
    cluster.sleep(SECOND);
    assert_eq!(holders(&cluster, 0), [2]);
}

#[test]
fn a_receiver_that_has_left_is_no_trouble_and_no_reroute_drops_its_heir() {
    let mut cluster = Cluster::new(12);
    let id = opened(&mut cluster, 11);
    leave_for_good(&mut cluster, 2);
    assert_eq!(cluster.ok(11, id, Call::Status).troubles, []);
    let reroute = crate::reroutes::reroute(0, &[], &[(2, 9)]);
    assert_eq!(cluster.refusal(11, id, reroute).code, Code::Conflict);
}

#[test]
fn a_handover_with_no_room_waits_and_fails_nothing() {
    let mut cluster = Cluster::new(12);
    let id = opened(&mut cluster, 11);
    set_capacities(&mut cluster, 3..11, FLOW_BYTES / 2);
    start_moving(&mut cluster, 2);
    cluster.sleep(200 * SECOND);
    assert_eq!(unmoved(&cluster, 2), Some(1));
    cluster.ok(11, id, Call::Seal);
    assert_eq!(
        cluster.ok(11, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_leaver_whose_last_batch_was_not_handed_over_is_trouble() {
    let mut cluster = Cluster::new(12);
    let id = opened(&mut cluster, 11);
    start_moving(&mut cluster, 2);
    cluster.sleep(10 * SECOND);
    cluster.network.cuts.extend((3..11).map(|it| (2, it)));
    add(&mut cluster, id, 1, 0, 2);
    cluster.sleep(SECOND);
    cluster.kill(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(
        cluster.ok(11, id, Call::Status).troubles,
        [(2, Trouble::Silent)]
    );
}

#[test]
fn a_host_that_refused_a_saved_batch_is_not_said_to_have_left_with_it() {
    let mut cluster = Cluster::new(12);
    cluster.caller.is_independent = true;
    let id = opened(&mut cluster, 11);
    start_moving(&mut cluster, 5);
    let flow = None;
    let reroute = Reroute {
        receivers: vec![Move {
            from: 2,
            to: 5,
            flow,
        }],
        ..Reroute::default()
    };
    cluster.call(11, id, Call::Reroute { number: 0, reroute });
    cluster.sleep(SECOND);
    cluster.propose(Change::Leave(5));
    cluster.sleep(20 * SECOND);
    cluster.boot(11);
    cluster.ok(0, id, Call::Seal);
    let verdict = cluster.ok(0, id, Call::Wait).verdict;
    assert!(
        matches!(&verdict, Some(Verdict::Failed(it)) if it.code == Code::Draining),
        "{verdict:?}"
    );
}

#[test]
fn a_stand_in_may_send_other_bytes_for_a_flow_that_has_been_moved() {
    let mut cluster = Cluster::new(12);
    let id = opened(&mut cluster, 11);
    start_moving(&mut cluster, 2);
    cluster.sleep(5 * SECOND);
    assert_eq!(holders(&cluster, 0).len(), 2);
    cluster.files.insert("data-0".into(), Some(1));
    let (from, to, flow) = (0, 1, None);
    let sender = SenderMove {
        hosts: Move { from, to, flow },
        source: None,
        late: false,
    };
    let reroute = Reroute {
        senders: vec![sender],
        ..Reroute::default()
    };
    cluster.call(11, id, Call::Reroute { number: 0, reroute });
    cluster.call(11, id, Call::Seal);
    assert_eq!(
        cluster.ok(11, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn no_verdict_waits_for_a_drained_receiver_that_was_the_steward_too() {
    for sends in [false, true] {
        let mut cluster = Cluster::new(12);
        let id = opened(&mut cluster, 2);
        if sends {
            add(&mut cluster, id, 1, 2, 3);
        }
        leave_for_good(&mut cluster, 2);
        let start = cluster.now;
        cluster.ok(11, id, Call::Seal);
        assert_eq!(
            cluster.ok(11, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
        assert!(
            cluster.now - start < 5 * SECOND,
            "{} ns",
            cluster.now - start
        );
    }
}
