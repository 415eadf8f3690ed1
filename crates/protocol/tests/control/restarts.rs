//! What a member keeps, refuses and proves after it restarts, or its steward does.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;

/// Six hosts, and a complete coflow from `senders` to host 2 whose checksums are on record.
fn complete(senders: &[HostId]) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    cluster.checksums_missed = Some(0);
    let id = cluster.submit(0, shuffle(senders, &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    (cluster, id)
}

#[test]
fn orphans_go_and_a_coflow_that_has_no_quorum_stays() {
    let (mut cluster, _) = complete(&[1]);
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    let (&key, &(mut orphan)) = flows.first_key_value().unwrap();
    orphan.key.ticket.salt ^= 1;
    flows.insert(orphan.key, orphan);
    (3..6).for_each(|host| cluster.kill(host));
    cluster.boot(2);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.disks[&2].flows.len(), 2);
    // Only now can every host say that it has never heard of the ticket.
    (3..6).for_each(|host| cluster.boot(host));
    cluster.sleep(200 * SECOND);
    assert!(cluster.disks[&2].flows.keys().eq([&key]));
}

#[test]
fn a_touched_source_is_served_only_if_its_bytes_are_the_same() {
    for same in [true, false] {
        let (mut cluster, id) = complete(&[1]);
        cluster.files.insert("data-1".into(), Some(1));
        cluster.checksum += u32::from(!same);
        cluster.replace(2);
        match cluster.call(2, id, locate(0, 0)) {
            Response::Located { .. } => assert!(same),
            Response::Error(error) => assert!(!same && error.code == Code::DataLost, "{error}"),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_touched_source_is_not_served_while_the_flows_that_would_prove_it_are_missing() {
    let (mut cluster, id) = complete(&[1, 3]);
    cluster.files.insert("data-1".into(), Some(1));
    cluster.kill(3);
    cluster.replace(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::HostLost);
}

#[test]
fn a_draining_host_takes_back_a_share_that_it_lost() {
    let (mut cluster, id) = complete(&[1]);
    cluster.replace(2);
    cluster.on(2, |host, _| host.set_draining(true));
    let read = cluster.call(2, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
}

#[test]
fn a_source_that_changed_across_a_restart_is_not_sent() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.files.insert("data-1".into(), Some(1));
    cluster.boot(1);
    cluster.network.cuts.clear();
    let verdict = cluster.ok(0, id, Call::Wait).verdict;
    assert!(matches!(verdict, Some(Verdict::Failed(error)) if error.code == Code::SourceChanged));
    assert_eq!(cluster.stored_bytes(2), 0);
}

#[test]
fn a_deposed_stewards_late_share_takes_no_member_from_the_new_one() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[2]),
    };
    cluster.ok(0, id, open());
    cluster.kill(2);
    cluster.ok(0, id, add(0));
    cluster
        .network
        .cuts
        .extend((1..6).flat_map(|host| [(0, host), (host, 0)]));
    cluster.boot(2);
    cluster.sleep(5 * SECOND);
    cluster.ok(1, id, Call::Status);
    cluster.network.cuts.clear();
    for number in 1..50 {
        let start = cluster.now;
        cluster.ok(1, id, add(number));
        assert!(cluster.now - start < SECOND / 2, "batch {number}");
        cluster.sleep(SECOND / 5);
    }
}
