//! Coflows that completed under a disk format with no digests.

use tagflow_protocol::request::{Call, Code};
use tagflow_protocol::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::cluster::*;
use crate::content::*;

fn encode(value: impl minicbor::Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).unwrap()
}

/// A complete coflow from host 1 to hosts 2 and 3, as this format left it. No host is up.
fn left_by(format: u8) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit_unbound(0, shuffle(&[1], &[2, 3]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    let terms = [0, 1].map(|index: u128| {
        let words = [index << 64 | u128::from(FLOW_BYTES), 0].map(u128::to_be_bytes);
        Digest::from(xxh3_128(words.as_flattened()))
    });
    let crcs = [0, 1].map(|index: u64| {
        let words = [index, 0, sums_of(0).crc32c.into()].map(u64::to_le_bytes);
        xxh3_64(words.as_flattened()) as u32
    });
    // The record's sums of sources and of receivers, and whether it was revised.
    let sources = (1, [((0, 0), terms[0].plus(terms[1]))]);
    let receivers = [(2, (0, terms[0])), (3, (0, terms[1]))];
    let new = [encode(sources), encode(receivers), encode(false)].concat();
    let mut receivers = vec![(2, (1, crcs[0])), (3, (1, crcs[1]))];
    receivers.retain(|_| format == 2);
    let old = [encode([0]), encode(receivers), encode(None::<bool>)].concat();
    let mut rewritten = 0;
    for value in cluster
        .disks
        .values_mut()
        .flat_map(|disk| disk.records.values_mut())
    {
        if let Some(at) = value.windows(new.len()).position(|bytes| bytes == new) {
            value.splice(at..at + new.len(), old.clone());
            rewritten += 1;
        }
    }
    assert_eq!(rewritten, 6);
    // Those formats have no sum of a source's digests at its sender either.
    let records = &mut cluster.disks.get_mut(&1).unwrap().records;
    let stored = records.extract_if(.., |_, it| it.ends_with(&terms[0].plus(terms[1]).0));
    assert_eq!(stored.count(), 1);
    (0..6).for_each(|host| cluster.kill(host));
    (cluster, id)
}

/// Stores find no digest with their flows, and give one when they have read them.
fn upgrade(cluster: &mut Cluster) {
    for host in 0..6 {
        let disk = cluster.disks.entry(host).or_default();
        let flows = disk.flows.clone();
        (disk.flows.values_mut()).for_each(|flow| flow.sums.as_mut().unwrap().digest = None);
        cluster.boot(host);
        cluster.disks.get_mut(&host).unwrap().flows = flows;
    }
    cluster.sleep(10 * SECOND);
}

#[test]
fn once_its_flows_have_been_read_it_is_repaired_like_any_other() {
    for (format, version) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let (mut cluster, id) = left_by(format);
        upgrade(&mut cluster);
        rewrite(&mut cluster, 1, version);
        [1, 2, 3].into_iter().for_each(|host| cluster.replace(host));
        let expected = [Ok(0), Err(Code::DataLost)][version as usize];
        assert_eq!(read(&mut cluster, id, 0), expected);
    }
}

#[test]
fn a_receiver_that_kept_its_disk_is_protected_though_another_did_not() {
    for format in [1, 2] {
        let (mut cluster, id) = left_by(format);
        cluster.disks.remove(&3);
        upgrade(&mut cluster);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_receiver_that_has_lost_its_disk_before_that_waits_for_it() {
    for (format, version) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let (mut cluster, id) = left_by(format);
        let old = cluster.disks.remove(&2).unwrap();
        rewrite(&mut cluster, 1, version);
        upgrade(&mut cluster);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::Unavailable));
        assert_eq!(cluster.stored_bytes(2), 0);
        cluster.kill(2);
        cluster.disks.insert(2, old);
        cluster.boot(2);
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_copy_that_was_damaged_before_that_is_not_replaced_by_one_with_its_crc() {
    for format in [1, 2] {
        let (mut cluster, id) = left_by(format);
        let key = *cluster.disks[&2].flows.keys().next().unwrap();
        cluster.unreadable.insert(key);
        rewrite(&mut cluster, 1, 1);
        upgrade(&mut cluster);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
        cluster.unreadable.clear();
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_receiver_is_not_done_until_it_has_read_its_flows() {
    let (mut cluster, _) = left_by(2);
    cluster.reread_time = 15 * SECOND;
    upgrade(&mut cluster);
    assert!(cluster.hosts[&2].stats().handovers_left > 0);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn a_receivers_disk_may_go_as_soon_as_no_handovers_are_left() {
    for format in [1, 2] {
        let (mut cluster, id) = left_by(format);
        cluster.reread_time = 15 * SECOND;
        upgrade(&mut cluster);
        let is_open = (0..100_000).any(|_| {
            cluster.sleep(SECOND / 5_000);
            cluster.total(|stats| stats.handovers_left) == 0
        });
        assert!(is_open);
        cluster.replace(2);
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}
