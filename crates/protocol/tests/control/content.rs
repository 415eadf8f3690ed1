//! Bytes decide whether a source or a copy is the same, and no copy goes before its replacement.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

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
    damage_flow(cluster, id, 0)
}

fn damage_flow(cluster: &mut Cluster, id: CoflowId, index: u32) -> FlowKey {
    let key = find(cluster, id, index).unwrap();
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

#[test]
fn no_verdict_comes_while_a_source_that_shares_a_doubted_file_is_checked() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let mut batch = shuffle(&[1], &[2, 4]);
    batch.groups.extend(shuffle(&[1], &[3]).groups);
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    cluster.hung_check = Some(2);
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
    assert_eq!(cluster.ok(0, id, Call::Status).verdict, None);
}

#[test]
fn a_source_that_changes_its_length_fails_the_coflow_though_none_of_it_was_sent() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((2, 1));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.sleep(SECOND);
    cluster.flow_bytes += 1;
    cluster.boot(1);
    assert_eq!(outcome(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_sender_that_remembers_other_bytes_fails_the_coflow_though_the_receiver_forgot_them() {
    let mut cluster = Cluster::new(6);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::SourceChanged));
}

#[test]
fn a_receiver_that_has_been_there_all_along_knows_its_copy_to_be_the_first() {
    let mut cluster = Cluster::new(6);
    // A host that has just started cannot tell whether it has had a share before.
    cluster.sleep(100 * SECOND);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.boot(1);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(found, Response::Located { original: true, .. }));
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
fn a_replacement_with_the_digest_of_the_copy_before_it_needs_no_other_proof() {
    let (mut cluster, id) = complete(&[1, 3]);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    cluster.kill(3);
    damage_flow(&mut cluster, id, 1);
    damage(&mut cluster, id);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn a_wrong_copy_is_no_more_trusted_for_having_been_fetched_twice_or_put_back() {
    for source in [Some(1), None] {
        let (mut cluster, id) = complete(&[1, 3]);
        rewrite(&mut cluster, 1, 1);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
        cluster.sleep(2 * SECOND);
        cluster.files.insert("data-1".into(), source);
        cluster.files.insert("data-3".into(), None);
        cluster.start(2, id, locate(0, 0));
        // With this flow missing, the verdict's sum cannot catch the other.
        damage_flow(&mut cluster, id, 1);
        cluster.sleep(SECOND);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    }
}

#[test]
fn a_replacement_that_is_no_longer_needed_leaves_nothing_behind() {
    let (mut cluster, id) = complete(&[1]);
    cluster.network.cuts.insert((1, 2));
    let key = damage(&mut cluster, id);
    cluster.sleep(SECOND);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(copies(&cluster), [0]);

    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    let mut begun = flows[&key];
    (begun.key, begun.durable, begun.sums) = (key.with_copy(1), 1, None);
    flows.insert(begun.key, begun);
    cluster.boot(2);
    assert_eq!(
        (read(&mut cluster, id, 0), copies(&cluster)),
        (Ok(0), vec![0])
    );
}

/// Gives a complete coflow of one flow the disks that format 2 would leave, with this CRC.
fn make_old(cluster: &mut Cluster, crc32c: u32) {
    let term = [u128::from(FLOW_BYTES), 0].map(u128::to_be_bytes);
    let new = [&[0][..], &xxh3_128(term.as_flattened()).to_be_bytes()].concat();
    let sum = xxh3_64(
        [0, 0, u64::from(crc32c)]
            .map(u64::to_le_bytes)
            .as_flattened(),
    );
    let old = postcard::to_stdvec(&(1u8, sum as u32)).unwrap();
    let mut rewritten = 0;
    for (host, disk) in &mut cluster.disks {
        for value in disk.records.values_mut() {
            if let Some(at) = value.windows(new.len()).position(|bytes| bytes == new) {
                value.splice(at..at + new.len(), old.clone());
                rewritten += 1;
            }
        }
        let sums = Some(Checksums {
            crc32c,
            digest: None,
        });
        disk.flows.values_mut().for_each(|flow| flow.sums = sums);
        if *host == 1 {
            *disk = Disk::default();
        }
    }
    assert!(rewritten > 0);
    (0..6).for_each(|host| cluster.boot(host));
    cluster.sleep(10 * SECOND);
}

#[test]
fn a_coflow_of_an_earlier_format_is_fetched_again_by_its_crcs() {
    let right = sums_of(0).crc32c;
    for (crc32c, expected) in [(right, Ok(0)), (right + 1, Err(Code::DataLost))] {
        for loses_disk in [false, true] {
            let (mut cluster, id) = complete(&[1]);
            make_old(&mut cluster, crc32c);
            match loses_disk {
                true => cluster.replace(2),
                false => _ = damage(&mut cluster, id),
            }
            assert_eq!(read(&mut cluster, id, 0), expected);
            assert!(loses_disk || expected.is_ok() || copies(&cluster) == [0]);
        }
    }
}

#[test]
fn a_sender_that_never_heard_a_digest_vouches_while_its_source_is_quiet() {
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

/// With host 2 silent, the new steward cannot compare host 1's new tally with the receiver's.
#[test]
fn a_source_that_changed_just_before_a_verdict_without_one_sender_proves_nothing() {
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
    let verdict = cluster.ok(5, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
    cluster.network.cuts.clear();
    cluster.boot(2);
    cluster.replace(3);
    assert_eq!(cluster.refusal(3, id, locate(0, 0)).code, Code::DataLost);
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

#[test]
fn a_reader_is_not_refused_a_copy_that_has_just_become_readable() {
    let run = |readable_after: Option<u64>| {
        let (mut cluster, id) = complete(&[1]);
        cluster.kill(1);
        damage(&mut cluster, id);
        let (start, request) = (cluster.now, cluster.start(2, id, locate(0, 0)));
        if let Some(span) = readable_after {
            cluster.sleep(span);
            cluster.unreadable.clear();
        }
        (cluster.finish(request), cluster.now - start)
    };
    let (response, refused_after) = run(None);
    assert!(matches!(response, Response::Error(_)));
    let (response, _) = run(Some(refused_after - 20 * MILLISECOND));
    assert!(matches!(response, Response::Located { .. }));
}

/// Host 2 has lost its disk, and neither of its new copies has a proof of its own.
#[test]
fn an_unproven_copy_that_cannot_be_read_is_not_put_back_unread() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1, 3], &[2]));
    let ticket = cluster.ok(0, id, Call::Wait).ticket;
    cluster.sleep(SECOND);
    (1..4).for_each(|host| cluster.replace(host));
    cluster.sleep(10 * SECOND);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    let flow = FlowId { batch: 0, index: 1 };
    let key = FlowKey { ticket, flow };
    cluster.unreadable.insert(key);
    cluster.files.insert("data-3".into(), None);
    let stored = cluster.disks.get_mut(&2).unwrap().flows.get_mut(&key);
    let stored = stored.unwrap();
    let sums = stored.sums;
    stored.sums.as_mut().unwrap().digest = None;
    cluster.boot(2);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(10 * SECOND);
    let reply = cluster.take_reply(request);
    assert!(
        matches!(&reply, Some(Response::Error(error)) if error.code == Code::DataLost),
        "{reply:?}"
    );

    cluster.unreadable.clear();
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    flows.get_mut(&key).unwrap().sums = sums;
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}
