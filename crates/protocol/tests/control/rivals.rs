//! No flow is fetched before its digest is known. Copies that differ, and of which none is proved, all stay
//! until one is.

use std::collections::BTreeMap;

use tagflow_protocol::request::Code;
use tagflow_protocol::transport::StoredFlow;
use tagflow_protocol::*;

use crate::cluster::*;
use crate::content::{doubt_copies, find, read, unvouched};

pub fn set_sources(cluster: &mut Cluster, versions: [Option<u64>; 2]) {
    for (host, version) in [1, 3].into_iter().zip(versions) {
        cluster.files.insert(format!("data-{host}"), version);
    }
}

/// Host 2 is down. It cannot read its right copy of the first flow, whose source has changed, and an
/// earlier release has saved a wrong one beside it. Also gives the right copy.
fn crashed_with_two_copies() -> (Cluster, CoflowId, FlowKey) {
    let (mut cluster, id) = unvouched();
    cluster.kill(2);
    doubt_copies(&mut cluster);
    set_sources(&mut cluster, [Some(1), Some(0)]);
    let (&key, &right) = stored(&mut cluster).first_key_value().unwrap();
    cluster.unreadable.insert(key);
    plant(&mut cluster, right, 1, Stamp::Doubted(8), 1);
    (cluster, id, key)
}

fn stored(cluster: &mut Cluster) -> &mut BTreeMap<FlowKey, StoredFlow> {
    &mut cluster.disks.get_mut(&2).unwrap().flows
}

#[test]
fn a_crash_after_a_read_error_does_not_trade_the_right_copy_for_a_wrong_one() {
    let (mut cluster, id, _) = crashed_with_two_copies();
    cluster.unreadable.clear();
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    assert_eq!(stored(&mut cluster).len(), 2);
}

#[test]
fn nor_does_it_if_the_right_copy_must_be_read_for_its_digest_and_cannot_yet() {
    let (mut cluster, id, key) = crashed_with_two_copies();
    let right = stored(&mut cluster)[&key];
    let without_digest = right.sums.map(|sums| Checksums {
        digest: None,
        ..sums
    });
    stored(&mut cluster).insert(
        key,
        StoredFlow {
            sums: without_digest,
            ..right
        },
    );
    cluster.boot(2);
    stored(&mut cluster).insert(key, right);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    // The fetch that the read set off may still be on its way.
    let most = cluster.checks + 1;
    cluster.sleep(100 * SECOND);
    assert!(cluster.checks <= most, "it is fetched for ever");
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    assert_eq!(stored(&mut cluster).len(), 2);
}

#[test]
fn a_copy_that_nothing_proves_is_refused_as_such_and_stays() {
    let (mut cluster, id) = unvouched();
    cluster.kill(2);
    doubt_copies(&mut cluster);
    set_sources(&mut cluster, [Some(1), Some(1)]);
    stored(&mut cluster).pop_last();
    cluster.replace(4);
    cluster.boot(2);
    let refusal = cluster.refusal(2, id, locate(0, 0));
    assert_eq!(refusal.code, Code::DataLost);
    assert!(refusal.message.contains("`tagflow rescue`"), "{refusal}");
    let lost = cluster.refusal(2, id, locate(0, 2));
    assert!(!lost.message.contains("rescue"), "{lost}");
    assert_eq!(stored(&mut cluster).len(), 1);
}

#[test]
fn the_earlier_copy_is_known_though_the_numbers_have_wrapped() {
    let (mut cluster, id, key) = crashed_with_two_copies();
    cluster.unreadable.clear();
    let flows = stored(&mut cluster);
    for (from, to) in [(0, FlowKey::FIRST_SPARE - 1), (1, 0)] {
        let mut flow = flows.remove(&key.with_copy(from)).unwrap();
        flow.key = key.with_copy(to);
        flows.insert(flow.key, flow);
    }
    // The other flow is lost, and comes back wrong at first.
    flows.retain(|other, _| other.with_copy(0) == key);
    set_sources(&mut cluster, [None, Some(1)]);
    // Its flows would prove the first one by its source's sum.
    cluster.replace(4);
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    set_sources(&mut cluster, [None, Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 2), Ok(0));
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn no_flow_is_fetched_until_the_senders_digests_make_the_receivers_sum() {
    let (mut cluster, id) = unvouched();
    // Its flows would prove the first one by its source's sum.
    cluster.kill(4);
    set_sources(&mut cluster, [Some(0), Some(1)]);
    cluster.replace(2);
    for sources in [[0, 1], [1, 0], [2, 2]] {
        set_sources(&mut cluster, sources.map(Some));
        cluster.sleep(2 * SECOND);
        assert_eq!(
            [0, 2].map(|i| read(&mut cluster, id, i)),
            [Err(Code::HostLost); 2]
        );
    }
    assert_eq!(crate::reroutes::flows_received(&cluster, 2), 0);
    set_sources(&mut cluster, [Some(0), Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!([0, 2].map(|i| read(&mut cluster, id, i)), [Ok(0); 2]);
    // They need no second proof.
    set_sources(&mut cluster, [None, None]);
    stored(&mut cluster).pop_last();
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn the_other_receiver_proves_only_the_flows_that_are_right() {
    for (sources, reads) in [
        ([0, 1], [Ok(0), Err(Code::DataLost)]),
        ([1, 0], [Err(Code::DataLost), Ok(0)]),
        ([2, 2], [Err(Code::DataLost); 2]),
    ] {
        let (mut cluster, id) = unvouched();
        set_sources(&mut cluster, sources.map(Some));
        cluster.replace(2);
        assert_eq!([0, 2].map(|i| read(&mut cluster, id, i)), reads);
    }
    let (mut cluster, id) = half_right([Some(2), Some(2)]);
    let reads = [0, 2].map(|i| read(&mut cluster, id, i));
    assert_eq!(reads, [Ok(0), Err(Code::DataLost)]);
}

#[test]
fn with_no_reader_they_are_fetched_as_soon_as_those_do() {
    let (mut cluster, _) = unvouched();
    cluster.replace(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(2), 2 * FLOW_BYTES);
}

/// Host 2 has an unproven right copy of the first flow, and a wrong one of the second.
fn half_right(sources: [Option<u64>; 2]) -> (Cluster, CoflowId) {
    let (mut cluster, id) = unvouched();
    cluster.kill(2);
    doubt_copies(&mut cluster);
    let (_, second) = stored(&mut cluster).pop_last().unwrap();
    plant(&mut cluster, second, 0, Stamp::Doubted(8), 1);
    set_sources(&mut cluster, sources);
    cluster.boot(2);
    (cluster, id)
}

#[test]
fn the_verdict_picks_for_each_flow_between_its_copy_and_its_source() {
    let (mut cluster, id) = half_right([Some(1), Some(0)]);
    assert_eq!([0, 2].map(|i| read(&mut cluster, id, i)), [Ok(0); 2]);
    assert_eq!(cluster.disks[&2].flows.len(), 2);
}

#[test]
fn while_no_choice_is_right_the_earlier_copies_stay() {
    let (mut cluster, id) = half_right([Some(2), Some(2)]);
    // Its flows would prove the first one by its source's sum.
    cluster.kill(4);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::HostLost));
    assert_eq!(cluster.disks[&2].flows.len(), 2);
    set_sources(&mut cluster, [None, Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 2), Ok(0));
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

/// Puts a whole copy of the first flow on host 2's disk, as if sent under `stamp` from that version
/// of its source.
fn plant(
    cluster: &mut Cluster,
    like: StoredFlow,
    number: u8,
    stamp: Stamp,
    version: u128,
) -> StoredFlow {
    let (crc32c, digest) = (version as u32, Some(version.into()));
    let copy = StoredFlow {
        key: like.key.with_copy(number),
        meta: FlowMeta { stamp, ..like.meta },
        sums: Some(Checksums { crc32c, digest }),
        ..like
    };
    stored(cluster).insert(copy.key, copy);
    copy
}

/// Host 2 is down, and has lost the first flow, whose source is gone. Also gives the lost copy.
fn without_the_first_flow() -> (Cluster, CoflowId, StoredFlow) {
    let (mut cluster, id) = unvouched();
    cluster.kill(2);
    set_sources(&mut cluster, [None, Some(0)]);
    let (_, right) = stored(&mut cluster).pop_first().unwrap();
    (cluster, id, right)
}

/// The store knows no spare's digest until it has been read.
fn unread(copy: StoredFlow) -> StoredFlow {
    let (sums, digest) = (copy.sums.unwrap(), None);
    let sums = Some(Checksums { digest, ..sums });
    StoredFlow { sums, ..copy }
}

#[test]
fn a_restart_finds_the_right_copy_among_any_number() {
    let numbers = [0, 1, 2, 128, 129];
    for place in numbers {
        let (mut cluster, id, right) = without_the_first_flow();
        let copies = numbers.map(|number| match number == place {
            true => plant(&mut cluster, right, number, Stamp::Doubted(7), 0),
            false => plant(
                &mut cluster,
                right,
                number,
                Stamp::Doubted(8),
                9 + u128::from(number),
            ),
        });
        stored(&mut cluster).extend(copies.map(|copy| (copy.key, unread(copy))));
        cluster.boot(2);
        stored(&mut cluster).extend(copies.map(|copy| (copy.key, copy)));
        assert_eq!(read(&mut cluster, id, 0), Ok(0), "{place}");
        assert_eq!(stored(&mut cluster).len(), 2);
    }
}

#[test]
fn a_restart_finds_the_one_copy_that_can_be_read() {
    let numbers = [0, 1, 128, 129];
    for place in numbers {
        let (mut cluster, id, right) = without_the_first_flow();
        let keys =
            numbers.map(|number| unread(plant(&mut cluster, right, number, right.meta.stamp, 0)));
        stored(&mut cluster).extend(keys.map(|copy| (copy.key, copy)));
        cluster.boot(2);
        for number in numbers {
            let key = plant(&mut cluster, right, number, right.meta.stamp, 0).key;
            if number != place {
                cluster.unreadable.insert(key);
                cluster.on(2, |host, now| host.handle_damage(now, key));
            }
        }
        let found = find(&mut cluster, id, 0);
        assert_eq!(found.map(FlowKey::copy), Ok(place));
    }
}

#[test]
fn a_later_copy_from_an_earlier_boot_stays_while_another_flow_is_wrong() {
    let (mut cluster, id, right) = without_the_first_flow();
    stored(&mut cluster).clear();
    plant(&mut cluster, right, 0, Stamp::Doubted(7), 9);
    plant(&mut cluster, right, 1, Stamp::Doubted(8), 0);
    set_sources(&mut cluster, [None, Some(1)]);
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 2), Err(Code::DataLost));
    set_sources(&mut cluster, [None, Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!([2, 0].map(|i| read(&mut cluster, id, i)), [Ok(0); 2]);
}

#[test]
fn a_disk_that_returns_with_the_right_copy_among_others_ends_a_loss() {
    for source in [None, Some(1)] {
        for versions in [[0, 8, 9], [8, 0, 9], [8, 9, 0]] {
            let (mut cluster, id, right) = without_the_first_flow();
            set_sources(&mut cluster, [source, Some(0)]);
            cluster.boot(2);
            assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
            for (number, version) in (128..).zip(versions) {
                let copy = plant(
                    &mut cluster,
                    right,
                    number,
                    Stamp::Doubted(number.into()),
                    version,
                );
                cluster.on(2, |host, now| host.handle_found(now, unread(copy)));
            }
            assert_eq!(read(&mut cluster, id, 0), Ok(0), "{source:?} {versions:?}");
        }
    }
}

#[test]
fn an_unfinished_spare_is_neither_resumed_nor_discarded() {
    let (mut cluster, id, right) = without_the_first_flow();
    let (key, durable, sums) = (right.key.with_copy(128), 1, None);
    let spare = StoredFlow {
        key,
        durable,
        sums,
        ..right
    };
    stored(&mut cluster).insert(key, spare);
    set_sources(&mut cluster, [Some(0), Some(0)]);
    cluster.boot(2);
    assert_eq!(find(&mut cluster, id, 0), Ok(right.key));
    assert_eq!(stored(&mut cluster)[&key].durable, 1);
}
