//! After the verdict, an unchanged source is enough to repair a flow, and no other bytes are served.

use tagflow_protocol::request::{Call, Code, Location, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::*;
use crate::content::*;

#[test]
fn after_the_verdict_a_source_is_served_only_if_its_bytes_are_the_same() {
    for sender_forgets in [false, true] {
        let (mut cluster, id) = complete(&[1]);
        rewrite(&mut cluster, 1, 1);
        if sender_forgets {
            cluster.replace(1);
            cluster.sleep(10 * SECOND);
        }
        cluster.replace(2);
        for _ in 0..2 {
            assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
            cluster.boot(2);
        }
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
        rewrite(&mut cluster, 1, 0);
        cluster.sleep(2 * SECOND);
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
        assert_eq!(copies(&cluster).len(), 1);
    }
}

/// Both ends lose their disks, and the steward restarts before there is a receipt. The flow is then saved
/// in version 1. Also gives their disks from the time of version 0.
fn sent_in_two_versions() -> (Cluster, CoflowId, [Disk; 2]) {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.ok_unbound(
        0,
        id,
        Call::Add {
            number: 0,
            batch: shuffle(&[1], &[2]),
        },
    );
    cluster.sleep(SECOND / 2);
    let disks = [1, 2].map(|host| cluster.disks[&host].clone());
    rewrite(&mut cluster, 1, 1);
    cluster.kill(1);
    cluster.kill(2);
    cluster.boot(0);
    cluster.replace(1);
    cluster.replace(2);
    assert!(matches!(
        cluster.call(2, id, locate(0, 0)),
        Response::Located(Location {
            original: false,
            ..
        })
    ));
    cluster.ok(0, id, Call::Seal);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    cluster.sleep(10 * SECOND);
    (cluster, id, disks)
}

#[test]
fn a_restored_disk_does_not_bring_back_an_earlier_version() {
    let (mut cluster, id, [_, receiver]) = sent_in_two_versions();
    cluster.disks.insert(2, receiver);
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(1));

    let (mut cluster, id, [sender, _]) = sent_in_two_versions();
    rewrite(&mut cluster, 1, 0);
    cluster.disks.insert(1, sender);
    cluster.boot(1);
    cluster.sleep(10 * SECOND);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
}

#[test]
fn a_flow_that_was_acknowledged_twice_is_remembered_once() {
    let mut cluster = Cluster::new(8);
    cluster.network.cuts.insert((1, 3));
    let id = cluster.submit(0, shuffle(&[1, 4], &[2, 3]));
    cluster.sleep(SECOND);
    cluster.replace(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    cluster.sleep(SECOND);
    cluster.kill(4);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn a_sender_that_never_heard_a_digest_vouches_too() {
    for (version, expected) in [(0, Ok(0)), (1, Err(Code::HostLost))] {
        let mut cluster = Cluster::new(6);
        cluster.digests_need_a_read = true;
        let id = cluster.submit(0, shuffle(&[1, 3], &[2]));
        assert_eq!(outcome(&mut cluster, id), Ok(()));
        cluster.sleep(SECOND);
        rewrite(&mut cluster, 1, version);
        cluster.kill(3);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), expected);
    }
}

#[test]
fn a_source_that_changes_after_it_was_proven_is_not_fetched_for_ever() {
    let mut cluster = Cluster::new(8);
    let id = cluster.submit(0, shuffle(&[1], &[2, 3]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    // Host 3's flow keeps the source open.
    cluster.network.cuts.insert((1, 3));
    cluster.replace(3);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.checks, 1);
    rewrite(&mut cluster, 1, 1);
    cluster.replace(2);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(10 * SECOND);
    assert!(
        matches!(cluster.take_reply(request), Some(Response::Error(error)) if error.code == Code::DataLost)
    );
}

/// The receiver never hears host 1's new offer, and host 2 is silent.
#[test]
fn a_source_that_changed_just_before_a_verdict_without_one_sender_fails_the_coflow() {
    let mut cluster = Cluster::new(8);
    let (id, batch) = (cluster.id(), shuffle(&[1, 2], &[3]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(2 * SECOND);
    cluster.kill(2);
    cluster.network.cuts.extend([(1, 3), (3, 1)]);
    cluster.files.insert("data-1".into(), Some(9));
    cluster.replace(1);
    cluster.boot(0);
    cluster.ok(5, id, Call::Seal);
    assert_eq!(
        crate::reroutes::fails(&mut cluster, id),
        Code::SourceChanged
    );
}

#[test]
fn a_source_that_was_opened_once_proves_its_flows_though_another_sender_is_dead() {
    let mut cluster = Cluster::new(8);
    let (id, batch) = (cluster.id(), shuffle(&[1, 2], &[3]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(2 * SECOND);
    cluster.kill(2);
    cluster.boot(0);
    cluster.ok(5, id, Call::Seal);
    cluster.ok(5, id, Call::Wait);
    cluster.replace(3);
    let read = cluster.call(3, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
}

/// These hosts lose their disks, and are repaired as keepers.
fn forget(cluster: &mut Cluster, hosts: [HostId; 2]) {
    hosts.into_iter().for_each(|host| cluster.replace(host));
    cluster.sleep(10 * SECOND);
}

#[test]
fn a_source_needs_no_other_flow_to_prove_it_whatever_its_sender_has_forgotten() {
    let others: [fn(&mut Cluster); 3] = [
        |cluster| cluster.kill(3),
        |cluster| rewrite(cluster, 3, 1),
        |cluster| _ = cluster.files.insert("data-3".into(), None),
    ];
    for spoil_other in others {
        let mut cluster = Cluster::new(8);
        // The first sender has a source that goes too.
        let mut batch = shuffle(&[1, 3], &[2, 4]);
        batch.groups.extend(shuffle(&[3], &[2]).groups);
        batch.groups[1].senders[0].host = 1;
        let id = cluster.submit(0, batch);
        cluster.ok(0, id, Call::Wait);
        forget(&mut cluster, [0, 1]);
        spoil_other(&mut cluster);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
        assert!(read(&mut cluster, id, 2).is_err());
    }
}

/// Wherever in the coflow's life the sender has a doubt, or either end loses its disk.
#[test]
fn a_source_that_is_opened_again_around_the_verdict_still_proves_its_flows() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.touched.insert("data-1".into()),
        |cluster| cluster.replace(1),
        |cluster| cluster.replace(2),
    ];
    for (fault, hops) in (0..3).flat_map(|fault| (0..32).map(move |hops| (faults[fault], hops))) {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        cluster.start(0, id, whole(shuffle(&[1, 3], &[2])));
        cluster.sleep(hops * HOP);
        fault(&mut cluster);
        cluster.ok(0, id, whole(shuffle(&[1, 3], &[2])));
        assert_eq!(outcome(&mut cluster, id), Ok(()));
        cluster.kill(3);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), Ok(0), "after {hops} hops");
    }
}

/// Sources with so many receivers are summed by their senders, and so many sources need a page.
#[test]
fn wide_sources_are_summed_also_if_their_senders_cannot_say() {
    let faults: [fn(&mut Cluster); 4] = [
        |_| {},
        |cluster| cluster.digests_need_a_read = true,
        |cluster| _ = cluster.network.cuts.insert((1, 0)),
        |cluster| cluster.boot(0),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut cluster = Cluster::new(8);
        let (id, mut batch) = (cluster.id(), shuffle(&[1, 3], &[2, 4, 5].repeat(11)));
        batch.groups.extend(shuffle(&[3; 70], &[2]).groups);
        let start = cluster.now;
        cluster.start(0, id, whole(batch.clone()));
        cluster.sleep(7 * HOP / 2);
        fault(&mut cluster);
        cluster.ok(0, id, whole(batch));
        let verdict = cluster.ok(0, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        assert!(number > 0 || cluster.now - start < 10 * MILLISECOND);
        cluster.network.cuts.clear();
        forget(&mut cluster, [0, 1]);
        cluster.kill(3);
        cluster.replace(2);
        assert_eq!([0, 30].map(|at| read(&mut cluster, id, at)), [Ok(0); 2]);
    }
}

#[test]
fn a_wide_shuffle_costs_its_steward_no_digest_for_each_flow() {
    let mut cluster = Cluster::new(4);
    let before = cluster.total(|stats| stats.bytes_sent);
    let id = cluster.submit(0, shuffle(&[1; 10], &[2, 3].repeat(200)));
    cluster.ok(0, id, Call::Wait);
    let sent = cluster.total(|stats| stats.bytes_sent) - before;
    assert!(sent < 4 * 4_000, "{sent} bytes");
}

#[test]
fn a_receiver_that_restarts_holds_up_no_verdict_for_one_that_has_died() {
    let mut cluster = Cluster::new(8);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2, 3]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    cluster.kill(3);
    cluster.boot(2);
    cluster.sleep(10 * SECOND);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
}

#[test]
fn nor_does_an_old_disk_that_lacks_another_flow_bring_back_an_earlier_version() {
    for (source, expected) in [(Some(1), Ok(1)), (None, Err(Code::HostLost))] {
        let mut cluster = Cluster::new(8);
        cluster.network.cuts.insert((3, 2));
        let id = cluster.submit_unbound(0, shuffle(&[1, 3], &[2]));
        cluster.sleep(SECOND);
        let old = cluster.disks[&2].clone();
        rewrite(&mut cluster, 1, 1);
        cluster.kill(2);
        [1, 2].into_iter().for_each(|host| cluster.replace(host));
        assert_eq!(outcome(&mut cluster, id), Ok(()));
        cluster.kill(3);
        cluster.files.insert("data-1".into(), source);
        cluster.kill(2);
        cluster.disks.insert(2, old);
        cluster.boot(2);
        assert_eq!(read(&mut cluster, id, 0), expected);
    }
}

#[test]
fn a_flow_that_only_ever_had_one_version_can_be_resumed_after_a_repair() {
    let (mut cluster, id) = complete(&[1]);
    cluster.replace(2);
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(
        found,
        Response::Located(Location { original: true, .. })
    ));

    let (mut cluster, id, _) = sent_in_two_versions();
    cluster.replace(2);
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(
        found,
        Response::Located(Location {
            original: false,
            ..
        })
    ));
}

/// Host 3's source is slow to open, which keeps the call unanswered.
#[test]
fn a_sender_that_is_handed_its_sum_during_the_call_goes_on() {
    let mut cluster = Cluster::new(6);
    let (id, mut batch) = (cluster.id(), shuffle(&[1], &[2]));
    batch.groups.extend(shuffle(&[3], &[4]).groups);
    cluster.queued.insert("data-3".into(), SECOND / 2);
    let request = cluster.start(0, id, whole(batch));
    cluster.sleep(SECOND / 10);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
    cluster.replace(1);
    cluster.finish(request);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
}
