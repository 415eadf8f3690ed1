//! Wall clocks that are wrong for longer than the retention time, and are then put right.

use std::ops::Range;

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::overload::{HOUR_MS, dated};
use crate::proof::{RETENTION, brisk, raise_marks};

const ERRORS_MS: [i64; 4] = [8 * HOUR_MS, 9_000 * HOUR_MS, -HOUR_MS, -48 * HOUR_MS];

fn set_clocks(cluster: &mut Cluster, hosts: Range<HostId>, error_ms: i64) {
    let jumps = hosts.map(|host| (host, error_ms * MILLISECOND as i64));
    cluster.clock_jumps = jumps.collect();
}

/// Takes a coflow to host 0 through its life, in a few round trips.
#[track_caller]
fn serve(cluster: &mut Cluster, front: HostId, id: CoflowId) {
    let start = cluster.now;
    cluster.ok(front, id, whole(shuffle(&[1], &[0])));
    let verdict = cluster.ok(front, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
    let read = cluster.call(0, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
    assert!(cluster.ok(0, id, Call::Release).released);
    assert!(cluster.now - start < SECOND / 10, "{}", cluster.now - start);
}

#[track_caller]
fn assert_well(cluster: &mut Cluster) {
    for front in 0..6 {
        let id = cluster.id();
        serve(cluster, front, id);
        // One round of promises and one of votes.
        cluster.sleep(SECOND / 10);
        let (id, start) = (cluster.id(), cluster.now);
        cluster.ok(front, id, open());
        assert!(
            cluster.now - start <= 4 * HOP + 2 * SYNC,
            "{}",
            cluster.now - start
        );
        cluster.ok(front, id, Call::Release);
    }
}

#[test]
fn one_wrong_clock_stops_nothing_then_or_later() {
    for error_ms in ERRORS_MS {
        let mut cluster = brisk(6);
        raise_marks(&mut cluster);
        set_clocks(&mut cluster, 0..1, error_ms);
        for _ in 0..3 {
            // A client on that host dates its IDs by the same clock.
            let id = dated(&mut cluster, error_ms);
            cluster.call(0, id, open());
            cluster.call(0, id, Call::Release);
            cluster.sleep(2 * RETENTION);
            assert_well(&mut cluster);
        }
        cluster.sleep(2 * RETENTION);
        assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
        cluster.clock_jumps.clear();
        cluster.replace(1);
        cluster.sleep(SECOND);
        assert_well(&mut cluster);
    }
}

#[test]
fn a_cluster_whose_clocks_are_all_wrong_works_then_and_later() {
    for error_ms in ERRORS_MS {
        let mut cluster = brisk(6);
        raise_marks(&mut cluster);
        set_clocks(&mut cluster, 0..6, error_ms);
        let [expired, kept] = [2 * RETENTION, 0].map(|pause| {
            let id = dated(&mut cluster, error_ms);
            serve(&mut cluster, 2, id);
            cluster.sleep(pause);
            id
        });
        cluster.clock_jumps.clear();
        assert_well(&mut cluster);
        assert!(cluster.ok(3, kept, Call::Status).released);
        cluster.sleep(3 * RETENTION);
        assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
        for host in 0..6 {
            cluster.replace(host);
            cluster.sleep(SECOND);
            cluster.boot(host);
        }
        for id in [expired, kept] {
            assert_eq!(cluster.refusal(3, id, open()).code, Code::Expired);
        }
        assert_well(&mut cluster);
    }
}

#[test]
fn an_id_that_every_clock_finds_days_ahead_is_refused() {
    let mut cluster = brisk(6);
    let id = dated(&mut cluster, 25 * HOUR_MS);
    assert_eq!(cluster.refusal(0, id, open()).code, Code::BadManifest);
}
