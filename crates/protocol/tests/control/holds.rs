//! A hold keeps the lease from its start to its end, whatever part its host has in the coflow.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{MILLISECOND, SECOND};

use crate::cluster::*;
use crate::lapses::{LEASE, complete};
use crate::reroutes::cut_off;

#[test]
fn the_whole_lease_follows_a_hold_at_any_host_of_any_cluster() {
    for hosts in [6, 30] {
        for (host, operator) in (0..4).flat_map(|host| [(host, false), (host, true)]) {
            for held in [MILLISECOND, LEASE / 2, 100 * SECOND] {
                let case = format!("host {host} of {hosts}, operator: {operator}, {held} ns");
                let (mut cluster, id) = complete(hosts, 0, &[2]);
                cluster.sleep(LEASE / 2);
                cluster.caller.operator = operator;
                cluster.caller.key[0] ^= u8::from(operator);
                let hold = cluster.start(host, id, Call::Hold);
                cluster.sleep(held);
                cluster.on(host, |host, _| host.abandon_request(hold));
                cluster.sleep(LEASE);
                assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "{case}");
                cluster.sleep(if hosts > 24 { 62 } else { 2 } * SECOND);
                assert_eq!(cluster.stored_bytes(2), 0, "{case}");
            }
        }
    }
}

#[test]
fn so_it_does_if_the_holds_host_restarts() {
    let (mut cluster, id) = complete(12, 0, &[2]);
    cluster.start(5, id, Call::Hold);
    cluster.sleep(LEASE - SECOND / 2);
    cluster.boot(5);
    cluster.sleep(LEASE);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
}

#[test]
fn a_read_or_a_hold_that_ends_while_its_host_is_cut_off_renews_the_lease_later() {
    for (host, call) in [(2, locate(0, 0)), (2, Call::Hold), (5, Call::Hold)] {
        let mut cluster = Cluster::new(12);
        let id = cluster.id();
        let submit = Call::Submit {
            whole: Some(shuffle(&[1], &[2])),
            estimate: None,
            lease_ms: Some(600_000),
        };
        cluster.ok(0, id, submit);
        cluster.sleep(460 * SECOND);
        cut_off(&mut cluster, host);
        let request = cluster.start(host, id, call);
        cluster.sleep(SECOND);
        cluster.on(host, |host, _| host.abandon_request(request));
        cluster.sleep(25 * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(570 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "host {host}");
    }
}

#[test]
fn a_renewal_succeeds_only_for_a_reader_of_a_coflow_that_is_there() {
    for host in 0..4 {
        let (mut cluster, id) = complete(6, 0, &[2]);
        let renewed = cluster.call(host, id, Call::Renew);
        assert!(matches!(renewed, Response::Renewed | Response::Status(_)));
        let unused = cluster.id();
        assert_eq!(
            cluster.refusal(host, unused, Call::Renew).code,
            Code::NotFound
        );
        cluster.caller.key[0] ^= 1;
        assert_eq!(cluster.refusal(host, id, Call::Renew).code, Code::Forbidden);
        cluster.caller.key[0] ^= 1;
        cluster.sleep(2 * LEASE);
        assert!(cluster.ok(host, id, Call::Renew).released);
    }
}

#[test]
#[should_panic(expected = "it has lapsed")] // Expected to fail
fn a_hold_outlasts_a_cut_of_over_a_host_timeout() {
    let (mut cluster, id) = complete(12, 0, &[2]);
    cluster.start(5, id, Call::Hold);
    cut_off(&mut cluster, 5);
    cluster.sleep(120 * SECOND);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "it has lapsed");
}
