//! Bytes decide whether a source or a copy is the same, and no copy goes before its replacement.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::*;

/// Six hosts, and a complete coflow from `senders` to host 2.
fn complete(senders: &[HostId]) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(senders, &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    (cluster, id)
}

/// Host 2 has saved its part of host 1's source, and host 3 cannot be reached for its part.
fn half_sent() -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let id = cluster.submit(0, shuffle(&[1], &[2, 3]));
    cluster.sleep(SECOND);
    assert_eq!(
        [2, 3].map(|host| cluster.stored_bytes(host)),
        [FLOW_BYTES, 0]
    );
    (cluster, id)
}

fn rewrite(cluster: &mut Cluster, host: HostId, version: u64) {
    cluster.files.insert(format!("data-{host}"), Some(version));
}

fn outcome(cluster: &mut Cluster, id: CoflowId) -> Result<(), Code> {
    cluster.network.cuts.clear();
    match cluster.ok(0, id, Call::Wait).verdict.unwrap() {
        Verdict::Complete => Ok(()),
        Verdict::Failed(error) => Err(error.code),
    }
}

/// The copy that host 2 would serve.
fn find(cluster: &mut Cluster, id: CoflowId, index: u32) -> Result<FlowKey, Code> {
    match cluster.call(2, id, locate(0, index)) {
        Response::Located { key, .. } => Ok(key),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

/// The version of the source that a read on host 2 gives.
fn read(cluster: &mut Cluster, id: CoflowId, index: u32) -> Result<u128, Code> {
    let key = find(cluster, id, index)?;
    assert!(!cluster.unreadable.contains(&key));
    Ok(cluster.disks[&2].flows[&key]
        .sums
        .unwrap()
        .digest
        .unwrap()
        .into())
}

/// A reader finds that host 2's first flow cannot be read.
fn damage(cluster: &mut Cluster, id: CoflowId) -> FlowKey {
    let key = find(cluster, id, 0).unwrap();
    cluster.unreadable.insert(key);
    cluster.on(2, |host, now| host.handle_damage(now, key));
    key
}

fn copies(cluster: &Cluster) -> Vec<u8> {
    cluster.disks[&2]
        .flows
        .keys()
        .map(|key| key.copy())
        .collect()
}

#[test]
fn a_quiet_source_is_not_read_for_its_digests() {
    assert_eq!(complete(&[1, 3]).0.checks, 0);
}

#[test]
fn a_doubt_costs_a_check_and_only_other_bytes_fail_the_coflow() {
    let doubts: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.touched.insert("data-1".into()),
        |cluster| cluster.boot(1),
        |cluster| cluster.replace(1),
    ];
    for (doubt, late) in doubts
        .into_iter()
        .flat_map(|doubt| [(doubt, false), (doubt, true)])
    {
        for (version, expected) in [(0, Ok(())), (1, Err(Code::SourceChanged))] {
            let (mut cluster, id) = half_sent();
            cluster.digests_need_a_read = late;
            rewrite(&mut cluster, 1, version);
            doubt(&mut cluster);
            assert_eq!(outcome(&mut cluster, id), expected);
            assert_eq!((cluster.checks, read(&mut cluster, id, 0)), (1, Ok(0)));
        }
    }
}

#[test]
fn bytes_that_differ_from_those_that_were_checked_are_never_served() {
    for late in [false, true] {
        let mut cluster = Cluster::new(6);
        cluster.digests_need_a_read = late;
        cluster.network.cuts.insert((1, 2));
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        cluster.boot(1);
        cluster.sleep(10 * SECOND);
        rewrite(&mut cluster, 1, 1);
        cluster.network.cuts.clear();
        assert_eq!(read(&mut cluster, id, 0), Err(Code::SourceChanged));
        assert_eq!(copies(&cluster), []);
    }
}

#[test]
fn a_doubt_reaches_the_sources_that_share_its_file() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let mut batch = shuffle(&[1], &[2]);
    batch.groups.extend(shuffle(&[1], &[3]).groups);
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    assert_eq!(outcome(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_check_that_a_receiver_forgot_is_made_again() {
    let (mut cluster, id) = half_sent();
    cluster.boot(1);
    cluster.sleep(10 * SECOND);
    cluster.boot(2);
    cluster.sleep(10 * SECOND);
    assert_eq!((outcome(&mut cluster, id), cluster.checks), (Ok(()), 2));
}

#[test]
fn no_verdict_joins_two_versions_while_the_receiver_of_the_first_is_cut_off() {
    let (mut cluster, id) = half_sent();
    cluster.network.cuts.clear();
    cluster.network.cuts.insert((1, 2));
    rewrite(&mut cluster, 1, 1);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
    // The next steward never hears from the sender.
    cluster.kill(1);
    cluster.boot(0);
    assert_eq!(outcome(&mut cluster, id), Err(Code::HostLost));
}

#[test]
fn the_verdict_waits_for_a_digest_that_takes_a_read() {
    let mut cluster = Cluster::new(6);
    cluster.digests_need_a_read = true;
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    cluster.sleep(SECOND);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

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

#[test]
fn a_sender_that_remembers_its_digests_needs_no_other_flow_to_prove_them() {
    for (sender_forgets, expected) in [(false, Ok(0)), (true, Err(Code::HostLost))] {
        let (mut cluster, id) = complete(&[1, 3]);
        match sender_forgets {
            true => cluster.replace(1),
            false => cluster.boot(1),
        }
        cluster.sleep(10 * SECOND);
        cluster.kill(3);
        cluster.replace(2);
        cluster.sleep(10 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
        assert_eq!(read(&mut cluster, id, 0), expected);
    }
}

/// Both ends lose their disks before the verdict, and the flow is then saved in version 1. Also
/// gives their disks from the time of version 0.
fn sent_in_two_versions() -> (Cluster, CoflowId, [Disk; 2]) {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.ok(
        0,
        id,
        Call::Add {
            number: 0,
            batch: shuffle(&[1], &[2]),
        },
    );
    cluster.sleep(SECOND);
    let disks = [1, 2].map(|host| cluster.disks[&host].clone());
    assert!(matches!(
        cluster.call(2, id, locate(0, 0)),
        Response::Located { original: true, .. }
    ));
    cluster.boot(2);
    assert!(matches!(
        cluster.call(2, id, locate(0, 0)),
        Response::Located { original: true, .. }
    ));
    rewrite(&mut cluster, 1, 1);
    cluster.kill(1);
    cluster.kill(2);
    cluster.replace(1);
    cluster.replace(2);
    assert!(matches!(
        cluster.call(2, id, locate(0, 0)),
        Response::Located {
            original: false,
            ..
        }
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
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    cluster.sleep(2 * SECOND);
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
fn a_read_error_that_passes_at_once_costs_nothing() {
    let (mut cluster, id) = complete(&[1]);
    damage(&mut cluster, id);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    cluster.sleep(10 * SECOND);
    assert_eq!((copies(&cluster), cluster.checks), (vec![0], 0));
}

#[test]
fn a_copy_that_cannot_be_read_is_kept_until_another_is_saved() {
    let troubles: [(fn(&mut Cluster), _); 3] = [
        (|cluster| cluster.kill(1), Code::HostLost),
        (|cluster| rewrite(cluster, 1, 1), Code::DataLost),
        (
            |cluster| _ = cluster.files.insert("data-1".into(), None),
            Code::DataLost,
        ),
    ];
    for (trouble, code) in troubles {
        let (mut cluster, id) = complete(&[1]);
        trouble(&mut cluster);
        damage(&mut cluster, id);
        for _ in 0..2 {
            assert_eq!(read(&mut cluster, id, 0), Err(code));
        }
        cluster.sleep(100 * SECOND);
        assert_eq!(copies(&cluster), [0]);
        assert!(
            cluster.checks <= 2,
            "a source with other bytes is fetched for ever"
        );
        cluster.unreadable.clear();
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_waiting_reader_gets_the_copy_as_soon_as_it_can_be_read() {
    let (mut cluster, id) = complete(&[1]);
    cluster.kill(1);
    damage(&mut cluster, id);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(SECOND);
    cluster.unreadable.clear();
    cluster.sleep(2 * SECOND);
    assert!(matches!(
        cluster.take_reply(request),
        Some(Response::Located { .. })
    ));
}

#[test]
fn a_replacement_takes_the_place_of_a_damaged_copy_also_across_a_crash() {
    for crash in [false, true] {
        let (mut cluster, id) = complete(&[1]);
        damage(&mut cluster, id);
        while copies(&cluster).len() < 2 {
            assert!(cluster.step(cluster.now + SECOND));
        }
        if crash {
            cluster.boot(2);
        }
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
        assert_eq!(copies(&cluster), [1]);
    }
}

#[test]
fn a_copy_that_cannot_be_proved_is_kept_until_another_is_saved() {
    let (mut cluster, id) = complete(&[1, 3]);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    rewrite(&mut cluster, 3, 1);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    // The first flow is right, and its source goes. The second source is put right.
    cluster.files.insert("data-1".into(), None);
    rewrite(&mut cluster, 3, 0);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 1), Ok(0));
    cluster.sleep(SECOND);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn a_copy_that_lost_bytes_before_it_was_whole_does_not_count() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.id();
    let ticket = cluster.ok(0, id, whole(shuffle(&[1], &[2]))).ticket;
    let flow = FlowId { batch: 0, index: 0 };
    let key = FlowKey { ticket, flow };
    cluster.unreadable.insert(key);
    cluster.on(2, |host, now| host.handle_damage(now, key));
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    assert_eq!(copies(&cluster), [1]);
}
