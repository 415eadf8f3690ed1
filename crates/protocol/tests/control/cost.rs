//! What the control plane costs in hops, syncs and bytes. Time here is virtual, so these are exact.

use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;

#[test]
fn admission_is_off_the_path_from_submission_to_verdict() {
    let mut cluster = Cluster::new(20);
    let start = cluster.now;
    let id = cluster.submit(0, shuffle(&[1, 2], &[3]));
    cluster.ok(0, id, Call::Wait);
    // Share, offer, credit, data, sync, report; then the verdict's write, which finds the
    // admission's in progress at worst.
    assert!(
        cluster.now - start <= 7 * HOP + 2 * SYNC,
        "{}",
        cluster.now - start
    );
}

#[test]
fn held_coflows_cost_probes_for_each_peer_and_little_else() {
    let traffic = |coflows| {
        let mut cluster = Cluster::new(6);
        for _ in 0..coflows {
            cluster.submit(0, shuffle(&[1], &[2]));
        }
        cluster.sleep(2 * SECOND);
        let before = cluster.total(|stats| stats.bytes_sent);
        cluster.sleep(240 * SECOND);
        (cluster.total(|stats| stats.bytes_sent) - before) / 240
    };
    let (few, many) = (traffic(1), traffic(1_001));
    assert!(
        few < 1_000 && many - few < 10 * 1_000,
        "{few} and {many} bytes a second"
    );
}

#[test]
fn a_wide_shuffle_is_admitted_in_a_few_bytes_a_flow() {
    let sent = |submit: fn(&mut Cluster, HostId, Batch) -> CoflowId| {
        let mut cluster = Cluster::with_all_groups(100);
        let hosts: Vec<_> = (0..100).collect();
        cluster.sleep(SECOND);
        let before = cluster.hosts[&0].stats().bytes_sent;
        submit(&mut cluster, 0, shuffle(&hosts, &hosts));
        cluster.hosts[&0].stats().bytes_sent - before
    };
    let (admitted, bound) = (sent(Cluster::submit_unbound), sent(Cluster::submit));
    assert!(admitted < 6 * 100 * 100, "{admitted} bytes");
    // Each source's sum goes to five keepers.
    assert!(bound - admitted < 200 * 100, "{admitted} and {bound} bytes");
}

#[test]
fn a_short_stage_whose_client_waits_takes_one_write_and_no_other_call_waits_for_that() {
    let start = |cluster: &mut Cluster, wait_ms, late| {
        let mut batch = shuffle(&[1], &[2]);
        if late {
            batch.groups[0].senders[0].late = true;
            cluster.files.insert("data-1".into(), None);
        }
        let (id, first) = (cluster.id(), Box::new(whole(batch)));
        (id, cluster.start(0, id, Call::ThenWait { first, wait_ms }))
    };
    let sent = |wait_ms| {
        let mut cluster = Cluster::new(20);
        let (id, request) = start(&mut cluster, wait_ms, false);
        cluster.finish(request);
        assert!(cluster.ok(0, id, Call::Wait).verdict.is_some());
        cluster.hosts[&0].stats().bytes_sent
    };
    assert!(sent(1_000) + 5 * 100 < sent(0));

    let mut cluster = Cluster::new(20);
    let (id, _) = start(&mut cluster, 1_000, true);
    cluster.sleep(4 * HOP + 2 * SYNC);
    let asked = cluster.now;
    cluster.ok(0, id, Call::Seal);
    assert!(cluster.now - asked <= 2 * HOP + SYNC);
}

/// Submits a short stage, waits for it and releases it. Returns how long each of the two calls took.
fn short_stage(cluster: &mut Cluster) -> [Nanos; 2] {
    let (id, first) = (cluster.id(), Box::new(whole(shuffle(&[1], &[2]))));
    let wait_ms = 10_000;
    [Call::ThenWait { first, wait_ms }, Call::Release].map(|call| {
        let began = cluster.now;
        assert_eq!(cluster.ok(0, id, call).verdict, Some(Verdict::Complete));
        cluster.now - began
    })
}

#[test]
fn only_the_verdict_of_a_short_stage_takes_a_sync_at_every_keeper() {
    let mut cluster = Cluster::new(6);
    short_stage(&mut cluster);
    cluster.sleep(SECOND);
    let before = cluster.awaited_syncs.len();
    short_stage(&mut cluster);
    cluster.sleep(SECOND);
    assert_eq!(cluster.awaited_syncs.len() - before, 4 + 6 + 4);
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 2 * 6);
}

#[test]
fn a_late_vote_on_a_verdict_brings_no_more_keepers_into_its_release() {
    for slow in 1..6 {
        let mut cluster = Cluster::new(6);
        short_stage(&mut cluster);
        cluster.sleep(SECOND);
        cluster.record_times.insert(slow, SYNC + HOP / 2);
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        cluster.ok(0, id, Call::Wait);
        let before = cluster.awaited_syncs.len();
        cluster.ok(0, id, Call::Release);
        cluster.sleep(SECOND);
        assert_eq!(cluster.awaited_syncs.len() - before, 4, "{slow}");
    }
}

#[test]
fn a_keeper_that_has_just_died_costs_a_short_stage_a_few_milliseconds_and_later_ones_nothing() {
    for dead in [[3, 4], [3, 5], [4, 5]] {
        let mut cluster = Cluster::new(6);
        let healthy = short_stage(&mut cluster);
        dead.into_iter().for_each(|host| cluster.kill(host));
        for slack in [[2 * HOP + SYNC, 5 * MILLISECOND], [0, 0]] {
            let times = short_stage(&mut cluster);
            assert!(
                (0..2).all(|at| times[at] <= healthy[at] + slack[at]),
                "{times:?}"
            );
            cluster.sleep(SECOND / 10);
        }
    }
}

#[test]
fn a_read_just_after_the_verdict_asks_no_other_host() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(HOP);
    let read = cluster.start(2, id, locate(0, 0));
    assert!(cluster.take_reply(read).is_some());
}

#[test]
fn the_sums_of_a_batchs_senders_share_one_write() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.queued.insert("data-2".into(), SYNC / 2);
    cluster.sleep(SECOND);
    let (before, batch) = (cluster.awaited_syncs.len(), shuffle(&[1, 2], &[3]));
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND / 10);
    assert_eq!(cluster.awaited_syncs.len() - before, 6 + 6);
}

#[test]
fn a_seal_whose_client_waits_shares_the_write_of_a_verdict_that_comes_soon() {
    for (saved_after, writes) in [(10 * MILLISECOND, 1), (100 * MILLISECOND, 2)] {
        let mut cluster = Cluster::new(6);
        let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
        cluster.ok(0, id, open());
        (cluster.paces).insert(2, (FLOW_BYTES * SECOND / saved_after, 0));
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(SYNC);
        let (before, first, wait_ms) = (cluster.awaited_syncs.len(), Call::Seal.into(), 10_000);
        let status = cluster.ok(0, id, Call::ThenWait { first, wait_ms });
        assert_eq!(status.verdict, Some(Verdict::Complete));
        cluster.sleep(SYNC);
        assert_eq!(cluster.awaited_syncs.len() - before, 6 * writes);
    }
}

#[test]
fn word_of_an_issue_rides_on_the_submission_that_follows_it() {
    let [own, issued] = [false, true].map(|is_issued| {
        let mut cluster = Cluster::new(6);
        short_stage(&mut cluster);
        cluster.sleep(SECOND / 10);
        let before = cluster.datagrams.len();
        let id = match is_issued {
            true => crate::restored::issue(&mut cluster, 0),
            false => cluster.id(),
        };
        cluster.sleep(2 * HOP);
        cluster.ok(0, id, open());
        cluster.sleep(SECOND / 10);
        cluster.datagrams.len() - before
    });
    assert_eq!(issued, own);
}
