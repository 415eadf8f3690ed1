//! A hold keeps the lease from its start to its end, whatever part its host has in the coflow.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::lapses::{LEASE, complete};
use crate::membership::change_list;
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
fn a_read_that_a_receiver_serves_during_a_long_cut_renews_the_lease() {
    for (hosts, steward) in [(12, 0), (12, 2), (30, 0), (30, 2)] {
        let case = format!("steward {steward} of {hosts}");
        let (mut cluster, id) = complete(hosts, steward, &[2, 3]);
        cluster.sleep(SECOND);
        (cluster.network.cuts).extend((0..hosts).flat_map(|it| [(2, it), (it, 2)]));
        cluster.sleep(100 * SECOND);
        cluster.boot(0);
        cluster.sleep(150 * SECOND);
        let read = cluster.call(2, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{case}: {read:?}");
        cluster.network.cuts.clear();
        cluster.sleep(LEASE);
        assert_eq!(cluster.stored_bytes(3), FLOW_BYTES, "{case}");
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(3), 0, "{case}");
    }
}

#[test]
fn a_dead_receiver_keeps_the_lease_until_its_permit_ends_or_it_restarts_or_is_removed() {
    let ends: [fn(&mut Cluster); 3] = [
        |cluster| cluster.sleep(100 * SECOND),
        |cluster| cluster.boot(11),
        |cluster| change_list(cluster, 0..11),
    ];
    for end in ends {
        let (mut cluster, _) = complete(12, 0, &[2, 11]);
        cluster.kill(11);
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
        end(&mut cluster);
        cluster.sleep(100 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

/// Its host has no flows, and the cut comes before any other host has heard of the hold.
#[test]
#[should_panic(expected = "it has lapsed")] // Expected to fail
fn a_hold_outlasts_a_cut_of_over_a_host_timeout() {
    let (mut cluster, id) = complete(12, 0, &[2]);
    cluster.start(5, id, Call::Hold);
    cut_off(&mut cluster, 5);
    cluster.sleep(120 * SECOND);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "it has lapsed");
}

/// As `PUT .../holds` takes one.
fn confirmed_hold(cluster: &mut Cluster, host: HostId, id: CoflowId) -> u64 {
    let hold = cluster.start(host, id, Call::Hold);
    let renewed = cluster.call(host, id, Call::Renew);
    assert!(matches!(renewed, Response::Renewed | Response::Status(_)));
    hold
}

#[test]
fn a_confirmed_hold_outlasts_its_hosts_eviction_and_its_steward() {
    for (hosts, host) in [(12, 0), (12, 2), (12, 5), (30, 0), (30, 2), (30, 5)] {
        let case = format!("host {host} of {hosts}");
        let (mut cluster, id) = complete(hosts, 0, &[2, 3]);
        let hold = confirmed_hold(&mut cluster, host, id);
        (cluster.network.cuts).extend((0..hosts).flat_map(|it| [(host, it), (it, host)]));
        if host != 0 {
            cluster.boot(0);
        }
        cluster.sleep(900 * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(60 * SECOND);
        assert_eq!(cluster.stored_bytes(3), FLOW_BYTES, "{case}");
        cluster.on(host, |host, _| host.abandon_request(hold));
        cluster.sleep(150 * SECOND);
        assert_eq!(cluster.stored_bytes(3), 0, "{case}");
    }
}

#[test]
fn a_receiver_soon_records_a_read_under_a_long_lease() {
    let mut cluster = Cluster::new(12);
    let id = cluster.id();
    let submit = Call::Submit {
        whole: Some(shuffle(&[1], &[2, 3])),
        estimate: None,
        lease_ms: Some(600_000),
    };
    cluster.ok(0, id, submit);
    cluster.ok(0, id, Call::Wait);
    cluster.start(2, id, Call::Hold);
    cluster.sleep(6 * SECOND);
    cut_off(&mut cluster, 2);
    cluster.sleep(1_000 * SECOND);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
}

#[test]
fn a_dead_hosts_hold_ends_when_the_host_restarts_or_is_removed() {
    let ends: [fn(&mut Cluster); 2] = [
        |cluster| cluster.boot(11),
        |cluster| change_list(cluster, 0..11),
    ];
    for end in ends {
        let (mut cluster, id) = complete(12, 0, &[2]);
        confirmed_hold(&mut cluster, 11, id);
        cluster.kill(11);
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
        end(&mut cluster);
        cluster.sleep(100 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

#[test]
fn a_host_that_dies_after_its_hold_has_ended_keeps_no_lease() {
    for (host, seconds) in [(2, 400), (5, 100)] {
        let (mut cluster, id) = complete(12, 0, &[2, 3]);
        let hold = confirmed_hold(&mut cluster, host, id);
        cluster.on(host, |host, _| host.abandon_request(hold));
        cluster.sleep(2 * SECOND);
        cluster.kill(host);
        cluster.sleep(seconds * SECOND);
        assert_eq!(cluster.stored_bytes(3), 0, "host {host}");
    }
}

#[test]
fn the_end_of_one_hold_does_not_end_the_next() {
    for gap_ms in (0..1_200).step_by(20) {
        let (mut cluster, id) = complete(12, 0, &[2]);
        cluster.network.delay = 20 * MILLISECOND;
        let hold = confirmed_hold(&mut cluster, 5, id);
        cluster.on(5, |host, _| host.abandon_request(hold));
        cluster.sleep(gap_ms * MILLISECOND);
        confirmed_hold(&mut cluster, 5, id);
        cut_off(&mut cluster, 5);
        cluster.sleep(120 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "{gap_ms} ms");
    }
}

#[test]
fn a_restarted_host_has_a_whole_lease_to_take_up_its_holds() {
    for down_ms in (7_000..11_000).step_by(250) {
        let (mut cluster, id) = complete(12, 0, &[2]);
        confirmed_hold(&mut cluster, 5, id);
        cluster.kill(5);
        cluster.sleep(down_ms * MILLISECOND);
        cluster.boot(5);
        cluster.sleep(LEASE);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES, "{down_ms} ms");
    }
}

#[test]
fn a_hold_that_a_restart_has_ended_leaves_the_record() {
    for (host, seconds) in [(0, 300), (2, 400), (5, 300)] {
        for (up, left) in [(20, FLOW_BYTES), (120, 0)] {
            let (mut cluster, id) = complete(30, 0, &[2, 3]);
            confirmed_hold(&mut cluster, host, id);
            cluster.boot(host);
            for _ in 0..up {
                cluster.ok(1, id, Call::Status);
                cluster.sleep(SECOND);
            }
            cluster.kill(host);
            cluster.sleep(seconds * SECOND);
            assert_eq!(cluster.stored_bytes(3), left, "host {host}, up for {up} s");
        }
    }
}
