//! Hosts that die, return, forget, or are cut off.

use tagflow_protocol::request::{Call, Code, Location, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;

#[track_caller]
fn failure(cluster: &mut Cluster, host: HostId, id: CoflowId) -> (Code, Option<HostId>) {
    match cluster.ok(host, id, Call::Wait).verdict {
        Some(Verdict::Failed(error)) => (error.code, error.host),
        other => panic!("{other:?}"),
    }
}

/// An open coflow that host 0 admitted, with one flow from host 1 to host 2.
fn open_with_flow(cluster: &mut Cluster) -> CoflowId {
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    id
}

#[test]
fn a_coflow_outlives_its_admitting_host() {
    for size in [3, 4, 6, 20] {
        let mut cluster = Cluster::new(size);
        let id = open_with_flow(&mut cluster);
        cluster.kill(0);
        let start = cluster.now;
        cluster.ok(1, id, Call::Seal);
        assert_eq!(
            cluster.ok(2, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
        assert!(cluster.now - start < 5 * SECOND);
    }
}

#[test]
fn without_a_quorum_calls_are_unavailable_until_it_returns() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.kill(4);
    cluster.kill(5);
    cluster.ok(1, id, Call::Status);
    cluster.kill(3);
    assert_eq!(cluster.refusal(1, id, Call::Seal).code, Code::Unavailable);
    cluster.boot(3);
    cluster.ok(1, id, Call::Seal);
    assert_eq!(
        cluster.ok(2, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn one_of_three_does_not_vote_from_an_old_disk() {
    let mut cluster = Cluster::new(3);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.sleep(SECOND);
    let old = cluster.disks[&1].clone();
    cluster.kill(2);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    cluster.kill(0);
    cluster.disks.insert(1, old);
    cluster.boot(1);
    cluster.boot(2);
    assert_eq!(cluster.refusal(1, id, Call::Cancel).code, Code::Unavailable);
    cluster.boot(0);
    assert_eq!(
        cluster.ok(1, id, Call::Cancel).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_dead_host_is_named_at_the_deadline_and_not_before() {
    for dead in [1, 2] {
        let mut cluster = Cluster::new(8);
        cluster.kill(dead);
        let start = cluster.now;
        let id = cluster.submit_unbound(0, shuffle(&[1], &[2]));
        assert!(cluster.now - start < 2 * SECOND);
        assert_eq!(failure(&mut cluster, 3, id), (Code::HostLost, Some(dead)));
        assert!((60..63).contains(&((cluster.now - start) / SECOND)));
    }
}

#[test]
fn a_sender_that_has_delivered_may_die() {
    let mut cluster = Cluster::new(8);
    let id = open_with_flow(&mut cluster);
    cluster.sleep(2 * SECOND);
    cluster.kill(1);
    cluster.sleep(200 * SECOND);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_sender_that_has_delivered_and_died_is_not_blamed_for_anothers_short_outage() {
    let mut cluster = Cluster::new(8);
    let id = open_with_flow(&mut cluster);
    cluster.sleep(2 * SECOND);
    cluster.kill(1);
    cluster.sleep(200 * SECOND);
    cluster.kill(3);
    let batch = shuffle(&[3], &[2]);
    cluster.ok_unbound(0, id, Call::Add { number: 1, batch });
    cluster.sleep(20 * SECOND);
    cluster.boot(3);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_new_coflow_waits_a_little_for_a_host_that_has_long_been_silent() {
    let mut cluster = Cluster::new(6);
    open_with_flow(&mut cluster);
    cluster.kill(2);
    cluster.sleep(200 * SECOND);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.sleep(3 * SECOND);
    cluster.boot(2);
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_source_that_changed_while_its_host_lost_its_disk_fails_the_coflow() {
    let mut cluster = Cluster::new(6);
    let id = open_with_flow(&mut cluster);
    cluster.sleep(SECOND);
    cluster.files.insert("data-1".into(), Some(1));
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(failure(&mut cluster, 0, id).0, Code::SourceChanged);
}

#[test]
fn what_a_receiver_reported_before_it_restarted_completes_nothing() {
    let mut cluster = Cluster::new(6);
    let id = open_with_flow(&mut cluster);
    cluster.sleep(SECOND);
    // With no quorum, the seal comes before the receiver can be given its share again.
    (3..6).for_each(|host| cluster.kill(host));
    cluster.network.cuts.insert((1, 2));
    cluster.replace(2);
    cluster.sleep(SECOND);
    let seal = cluster.start(0, id, Call::Seal);
    (3..6).for_each(|host| cluster.boot(host));
    cluster.finish(seal);
    let status = cluster.ok(0, id, Call::Status);
    assert_eq!((status.sealed, status.verdict), (true, None));
    cluster.network.cuts.clear();
    assert_eq!(
        cluster.ok(0, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_refusal_shuts_out_an_admission_that_a_dead_steward_had_begun_to_write() {
    let mut cluster = Cluster::new(6);
    let (id, submit) = (cluster.id(), || whole(shuffle(&[1], &[2])));
    cluster.start(0, id, submit());
    // Every keeper promises, and only the steward's own gets the write.
    cluster.network.cuts.extend((1..6).map(|host| (0, host)));
    cluster.sleep(10 * MILLISECOND);
    cluster.kill(0);
    cluster.network.cuts.clear();
    cluster.files.insert("data-1".into(), None);
    assert_eq!(cluster.refusal(3, id, submit()).code, Code::SourceMissing);
    cluster.boot(0);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::NotFound);
}

#[test]
fn a_keeper_with_an_empty_disk_promises_nothing_until_its_live_peers_have_answered() {
    for replaced in [false, true] {
        let mut cluster = Cluster::new(6);
        cluster.kill(3);
        cluster.kill(4);
        match replaced {
            true => cluster.replace(5),
            false => cluster.boot(5),
        }
        let start = cluster.now;
        cluster.submit(0, shuffle(&[1], &[2]));
        assert_eq!(cluster.now - start > SECOND / 2, replaced);
    }
}

#[test]
fn a_cut_between_two_live_members_ends_in_a_verdict() {
    let mut cluster = Cluster::new(8);
    cluster.network.cuts.insert((2, 1));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    assert_eq!(failure(&mut cluster, 0, id), (Code::HostLost, Some(2)));
}

#[test]
fn a_steward_that_is_cut_off_does_not_pretend_to_renew_a_lease() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster
        .network
        .cuts
        .extend((1..6).flat_map(|host| [(0, host), (host, 0)]));
    cluster.sleep(2 * SECOND);
    assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::Unavailable);
}

#[test]
fn heavy_loss_fails_nothing() {
    let mut cluster = Cluster::new(8);
    cluster.network.loss = 0.3;
    for _ in 0..30 {
        let id = cluster.submit(0, shuffle(&[1, 2, 3], &[4, 5, 6]));
        assert_eq!(
            cluster.ok(7, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
    }
    cluster.network.loss = 0.0;
    cluster.sleep(SECOND);
    let start = cluster.now;
    cluster.submit(0, shuffle(&[1], &[2]));
    assert!(cluster.now - start < 10 * MILLISECOND);
}

#[test]
fn a_lost_copy_is_fetched_again_only_from_the_same_source() {
    for (sender, file) in [1, 2]
        .into_iter()
        .flat_map(|s| [Some(0), Some(1), None].map(|f| (s, f)))
    {
        let mut cluster = Cluster::new(6);
        let id = cluster.submit(0, shuffle(&[sender], &[2]));
        cluster.ok(0, id, Call::Wait);
        cluster.files.insert(format!("data-{sender}"), file);
        cluster.replace(2);
        match cluster.call(2, id, locate(0, 0)) {
            Response::Located(Location { length, .. }) => {
                assert_eq!((file, length), (Some(0), FLOW_BYTES))
            }
            Response::Error(error) if file != Some(0) => assert_eq!(error.code, Code::DataLost),
            other => panic!("{other:?}"),
        }
        assert_eq!(
            cluster.ok(2, id, Call::Status).verdict,
            Some(Verdict::Complete)
        );
    }
}

#[test]
fn a_reader_hears_when_the_only_other_copy_is_on_a_dead_host() {
    let mut cluster = Cluster::new(8);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.kill(1);
    cluster.replace(2);
    let error = cluster.refusal(2, id, locate(0, 0));
    assert_eq!((error.code, error.host), (Code::HostLost, Some(1)));
    cluster.boot(1);
    cluster.sleep(SECOND);
    assert!(matches!(
        cluster.call(2, id, locate(0, 0)),
        Response::Located { .. }
    ));
}

#[test]
fn malformed_datagrams_do_not_stop_a_host() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1, 2], &[3, 4]));
    cluster.ok(5, id, Call::Wait);
    let (samples, mut rng) = (cluster.datagrams.clone(), fastrand::Rng::with_seed(1));
    for round in 0..30_000u32 {
        let mut bytes = rng.choice(&samples).unwrap().clone();
        // A new boot number makes the host read the segment instead of taking it for a repeat.
        bytes[2..6].copy_from_slice(&round.to_le_bytes());
        for _ in 0..rng.usize(..3) {
            let at = rng.usize(6..bytes.len());
            bytes[at] = rng.choice([0, 1, 0x7f, 0xff, bytes[at] ^ 1]).unwrap();
        }
        let from = rng.u32(..6);
        cluster.on((from + rng.u32(1..6)) % 6, |host, now| {
            host.handle_datagram(now, from, &bytes)
        });
        if round % 100 == 99 {
            cluster.sleep(SECOND);
            cluster = Cluster::new(6);
            cluster.ok(0, id, whole(shuffle(&[1, 2], &[3, 4])));
        }
    }
    assert_eq!(
        cluster.ok(5, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

/// The transport stops pinging a silent peer, and relies on the control plane to say that it is back.
#[test]
fn flows_cross_a_healed_cut_within_a_second() {
    for lasts_ms in [50, 300, 1_100, 3_700, 9_300, 25_900, 50_500] {
        let mut cluster = Cluster::new(8);
        let cuts = [1, 2].map(|from| [3, 4].map(|to| [(from, to), (to, from)]));
        (cluster.network.cuts).extend(cuts.as_flattened().as_flattened());
        let id = cluster.submit(0, shuffle(&[1, 2], &[3, 4]));
        cluster.sleep(lasts_ms * MILLISECOND);
        cluster.network.cuts.clear();
        let healed = cluster.now;
        let verdict = cluster.ok(0, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        assert!(cluster.now - healed < SECOND, "after {lasts_ms} ms");
    }
}
