//! Two copies of a flow that differ, and of which neither is proved, both stay until one is.

use std::collections::BTreeMap;

use tagflow_protocol::request::Code;
use tagflow_protocol::transport::StoredFlow;
use tagflow_protocol::*;

use crate::cluster::*;
use crate::content::{complete, read};

fn set_sources(cluster: &mut Cluster, versions: [Option<u64>; 2]) {
    for (host, version) in [1, 3].into_iter().zip(versions) {
        cluster.files.insert(format!("data-{host}"), version);
    }
}

/// A complete coflow of two flows to host 2, for which neither sender can vouch.
fn unvouched() -> (Cluster, CoflowId) {
    let (mut cluster, id) = complete(&[1, 3]);
    (cluster.partly_changed).extend(["data-1".into(), "data-3".into()]);
    (cluster, id)
}

/// Host 2 cannot read its right copy of the first flow, whose source has changed. It saves a wrong
/// one, and dies before it has judged that. Also gives the right copy.
fn crashed_with_two_copies() -> (Cluster, CoflowId, FlowKey) {
    let (mut cluster, id) = unvouched();
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    set_sources(&mut cluster, [Some(1), Some(0)]);
    let key = *cluster.disks[&2].flows.keys().next().unwrap();
    cluster.unreadable.insert(key);
    cluster.on(2, |host, now| host.handle_damage(now, key));
    while (cluster.disks[&2].flows.get(&key.with_copy(1))).is_none_or(|new| new.sums.is_none()) {
        assert!(cluster.step(cluster.now + SECOND));
    }
    cluster.kill(2);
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
fn the_earlier_copy_is_known_though_the_numbers_have_wrapped() {
    let (mut cluster, id, key) = crashed_with_two_copies();
    cluster.unreadable.clear();
    let flows = stored(&mut cluster);
    for (from, to) in [(0, u8::MAX), (1, 0)] {
        let mut flow = flows.remove(&key.with_copy(from)).unwrap();
        flow.key = key.with_copy(to);
        flows.insert(flow.key, flow);
    }
    // The other flow is lost, and comes back wrong at first.
    flows.retain(|other, _| other.with_copy(0) == key);
    set_sources(&mut cluster, [None, Some(1)]);
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    set_sources(&mut cluster, [None, Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 1), Ok(0));
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn the_verdict_picks_the_right_copy_of_each_flow_whichever_came_first() {
    let (mut cluster, id) = unvouched();
    set_sources(&mut cluster, [Some(0), Some(1)]);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    set_sources(&mut cluster, [Some(1), Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!([0, 1].map(|i| read(&mut cluster, id, i)), [Ok(0); 2]);
    assert_eq!(cluster.disks[&2].flows.len(), 2);
}

#[test]
fn while_no_choice_is_right_the_earlier_copies_stay() {
    let (mut cluster, id) = unvouched();
    set_sources(&mut cluster, [Some(0), Some(1)]);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    set_sources(&mut cluster, [Some(2), Some(2)]);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    assert_eq!(cluster.disks[&2].flows.len(), 2);
    set_sources(&mut cluster, [None, Some(0)]);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 1), Ok(0));
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}
