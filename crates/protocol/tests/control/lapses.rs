//! The moments between the end of a lease and its lapse.

use tagflow_protocol::request::{Call, Response};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::reroutes::{cut_off, reroute};

pub const LEASE: Nanos = 8 * SECOND;
/// When the roll call begins, since the steward adds an eighth.
const END: Nanos = 9 * SECOND;

pub fn complete(hosts: HostId, steward: HostId, receivers: &[HostId]) -> (Cluster, CoflowId) {
    complete_under(LEASE, hosts, steward, receivers)
}

pub fn complete_under(
    lease: Nanos,
    hosts: HostId,
    steward: HostId,
    receivers: &[HostId],
) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(hosts);
    let id = cluster.id();
    let call = Call::Submit {
        whole: Some(shuffle(&[1], receivers)),
        estimate: None,
        lease_ms: Some(lease / MILLISECOND),
    };
    cluster.ok(steward, id, call);
    cluster.ok(steward, id, Call::Wait);
    (cluster, id)
}

fn is_served(cluster: &mut Cluster, id: CoflowId) -> bool {
    matches!(cluster.call(2, id, locate(0, 0)), Response::Located { .. })
}

#[test]
fn a_read_that_is_served_stops_the_lapse_though_its_host_is_cut_off() {
    for (steward, is_cut) in [(0, true), (0, false), (2, true), (2, false)] {
        let mut served = Vec::new();
        for ms in (0..500).step_by(5) {
            let (mut cluster, id) = complete(12, steward, &[2]);
            cluster.network.delay = 20 * MILLISECOND;
            cluster.sleep(END - 100 * MILLISECOND + ms * MILLISECOND);
            if is_cut {
                cut_off(&mut cluster, 2);
            }
            served.push(is_served(&mut cluster, id));
            cluster.sleep(2 * SECOND);
            cluster.network.cuts.clear();
            cluster.sleep(4 * SECOND);
            assert!(
                served.last() == Some(&false) || !cluster.ok(5, id, Call::Status).released,
                "{ms} ms, steward {steward}, cut: {is_cut}"
            );
        }
        assert_eq!((served.first(), served.last()), (Some(&true), Some(&false)));
    }
}

#[test]
fn a_read_during_the_roll_call_is_served_if_its_host_reaches_the_steward() {
    let (mut cluster, id) = complete(12, 0, &[2]);
    cluster.sleep(END + 25 * MILLISECOND);
    assert!(is_served(&mut cluster, id));
    cluster.sleep(LEASE);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
}

#[test]
fn after_a_roll_call_that_came_to_nothing_only_the_first_read_needs_the_keepers() {
    let upsets: [fn(&mut Cluster, CoflowId); 4] = [
        |cluster, id| _ = cluster.ok(5, id, Call::Status),
        |cluster, _| cluster.kill(0),
        |cluster, _| cluster.boot(0),
        |cluster, _| cluster.kill(7),
    ];
    for (number, upset) in upsets.into_iter().enumerate() {
        let (mut cluster, id) = complete(12, 0, &[2]);
        cluster.sleep(END + 25 * MILLISECOND);
        upset(&mut cluster, id);
        cluster.sleep(LEASE);
        assert!(is_served(&mut cluster, id), "upset {number}");
        cut_off(&mut cluster, 2);
        cluster.sleep(LEASE);
        assert!(is_served(&mut cluster, id), "upset {number}");
    }
}

#[test]
fn in_a_large_cluster_a_lapse_asks_no_bystander_and_waits_for_their_calls() {
    let host_timeout = 60 * SECOND;
    for has_waiter in [true, false] {
        let (mut cluster, id) = complete(100, 0, &[2]);
        cluster.sleep(LEASE - SECOND);
        cut_off(&mut cluster, 50);
        while cluster.now < LEASE + host_timeout - 10 * SECOND {
            cluster.refusal(50, id, Call::Status);
        }
        cluster.network.cuts.clear();
        if has_waiter {
            assert!(!cluster.ok(50, id, Call::Status).released);
        }
        // A roll call would wait for this one.
        cluster.kill(51);
        cluster.sleep(5 * SECOND);
        assert_eq!(cluster.stored_bytes(2) > 0, has_waiter);
    }
}

/// Has a receiver fail at every `gap`, for seven minutes. A lapse waits five for a permit, and one for hosts that are not asked.
fn assert_lapses_among(gap: Nanos, fault: fn(&mut Cluster, HostId)) {
    let receivers = Vec::from_iter(2..2 + 1 + (420 * SECOND / gap) as HostId);
    let (mut cluster, _) = complete(100, 0, &receivers);
    cluster.sleep(LEASE - SECOND);
    for &host in &receivers[1..] {
        fault(&mut cluster, host);
        cluster.sleep(gap);
    }
    assert_eq!(cluster.stored_bytes(2), 0, "it has not lapsed");
}

#[test]
fn a_lease_lapses_while_its_receivers_restart_in_turn() {
    assert_lapses_among(6 * SECOND, Cluster::boot);
}

#[test]
fn a_lease_lapses_while_its_receivers_die_in_turn() {
    assert_lapses_among(30 * SECOND, Cluster::kill);
}

#[test]
fn a_receiver_that_is_cut_off_at_any_moment_of_its_relief_is_waited_for() {
    let mut served = 0;
    for hops in 0..80 {
        let (mut cluster, id) = complete(6, 0, &[2]);
        cluster.sleep(SECOND);
        cluster.start(0, id, reroute(0, &[], &[(2, 3)]));
        cluster.sleep(hops * (HOP + SYNC) / 4);
        cut_off(&mut cluster, 2);
        cluster.sleep(100 * SECOND);
        if is_served(&mut cluster, id) {
            served += 1;
            assert!(!cluster.ok(5, id, Call::Status).released, "{hops}");
        }
    }
    assert!((1..80).contains(&served), "the cuts span the relief");
}

#[test]
fn a_wait_renews_the_lease_for_no_longer_than_its_caller_waits() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    let opening = Call::Submit {
        whole: None,
        estimate: None,
        lease_ms: Some(LEASE / MILLISECOND),
    };
    cluster.ok(0, id, opening);
    cluster.caller.wait_ms = Some(50);
    let wait = cluster.start(3, id, Call::Wait);
    cluster.sleep(50 * MILLISECOND);
    cluster.on(3, |host, _| host.abandon_request(wait));
    cluster.sleep(END);
    assert!(cluster.ok(5, id, Call::Status).released);
}
