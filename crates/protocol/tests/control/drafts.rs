//! The flows of a submission that was never admitted look like those of a coflow whose records are
//! lost. They stay until the client submits their ID again, or releases it.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, SECOND};

use crate::cluster::*;
use crate::proof::brisk;
use crate::reroutes::{completes, cut_off, flows_received};

#[derive(Clone, Copy, Debug)]
enum Receiver {
    Runs,
    Restarts,
    LosesItsRecords,
}

const RECEIVERS: [Receiver; 3] = [
    Receiver::Runs,
    Receiver::Restarts,
    Receiver::LosesItsRecords,
];

/// Host 0 dies with no quorum for a draft of two flows, of which host 1 has saved one. That has room for both.
fn interrupted(receiver: Receiver) -> (Cluster, CoflowId) {
    let mut cluster = brisk(6);
    cluster.capacities.insert(1, 5 * FLOW_BYTES / 2);
    cluster.report_space(1);
    cluster.sleep(SECOND);
    (3..6).for_each(|host| cluster.kill(host));
    let id = cluster.id();
    cluster.start(0, id, whole(shuffle(&[2, 3], &[1])));
    cluster.sleep(SECOND / 2);
    assert_eq!(cluster.stored_bytes(1), FLOW_BYTES);
    cluster.kill(0);
    match receiver {
        Receiver::Runs => {}
        Receiver::Restarts => cluster.boot(1),
        Receiver::LosesItsRecords => {
            cluster.disks.get_mut(&1).unwrap().records.clear();
            cluster.boot(1);
        }
    }
    [0, 2, 3, 4, 5]
        .into_iter()
        .for_each(|host| cluster.boot(host));
    cluster.sleep(15 * SECOND);
    (cluster, id)
}

#[test]
fn a_draft_keeps_its_saved_flows_and_no_other_room() {
    for receiver in RECEIVERS {
        let (mut cluster, _) = interrupted(receiver);
        assert_eq!(
            cluster.total(|stats| stats.bytes_reserved),
            0,
            "{receiver:?}"
        );
        cluster.sleep(500 * SECOND);
        assert_eq!(cluster.stored_bytes(1), FLOW_BYTES, "{receiver:?}");
        assert_eq!(cluster.total(|stats| stats.coflows_joined), 1);
    }
}

#[test]
fn the_clients_release_frees_a_draft_at_any_host() {
    for receiver in RECEIVERS {
        let (mut cluster, id) = interrupted(receiver);
        assert_eq!(cluster.refusal(4, id, Call::Release).code, Code::NotFound);
        cluster.sleep(18 * SECOND);
        assert_eq!(cluster.stored_bytes(1), 0, "{receiver:?}");
        assert_eq!(cluster.total(|stats| stats.coflows_joined), 0);
    }
}

#[test]
fn the_clients_repeat_frees_a_draft_at_once() {
    for receiver in RECEIVERS {
        let (mut cluster, id) = interrupted(receiver);
        cluster.ok(4, id, whole(shuffle(&[2], &[1])));
        assert_eq!(
            cluster.ok(4, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
        cluster.sleep(2 * SECOND);
        assert_eq!(cluster.stored_bytes(1), FLOW_BYTES, "{receiver:?}");
    }
}

#[test]
fn a_draft_makes_way_for_its_own_repeat_and_for_no_other() {
    for receiver in RECEIVERS {
        let (mut cluster, id) = interrupted(receiver);
        let (other, both) = (cluster.id(), || whole(shuffle(&[2, 3], &[1])));
        assert_eq!(cluster.refusal(4, other, both()).code, Code::NoSpace);
        assert_eq!(cluster.stored_bytes(1), FLOW_BYTES, "{receiver:?}");
        // Deleted bytes take time to show as free, so this call may be told to repeat.
        cluster.call(4, id, both());
        cluster.sleep(SECOND);
        cluster.ok(4, id, both());
        assert_eq!(
            cluster.ok(4, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
    }
}

#[test]
fn a_refused_draft_goes_though_its_receiver_missed_the_refusal() {
    let mut cluster = brisk(6);
    cluster.sleep(SECOND);
    let id = cluster.id();
    cluster.files.insert("data-3".into(), None);
    cluster
        .network
        .cuts
        .extend((0..6).flat_map(|host| [(host, 3), (3, host)]));
    let call = cluster.start(0, id, whole(shuffle(&[2, 3], &[1])));
    cluster.sleep(SECOND / 10);
    assert_eq!(cluster.stored_bytes(1), FLOW_BYTES);
    cluster.kill(1);
    cluster.network.cuts.clear();
    assert!(matches!(cluster.finish(call), Response::Error(it) if it.code == Code::SourceMissing));
    cluster.sleep(100 * SECOND);
    cluster.boot(1);
    cluster.sleep(5 * SECOND);
    assert_eq!(cluster.stored_bytes(1), 0);
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_draft_goes_though_its_client_never_comes_back() {
    let (mut cluster, _) = interrupted(Receiver::Runs);
    cluster.sleep(2 * cluster.limits.lease);
    assert_eq!(cluster.stored_bytes(1), 0, "a known issue");
}

/// A steward that makes thousands of sessions at once seems silent to the first members that it reached.
#[test]
fn a_draft_outlasts_seconds_of_its_stewards_silence_and_no_flow_moves_twice() {
    for hosts in [6, 20] {
        let mut cluster = Cluster::with_all_groups(hosts);
        let id = cluster.id();
        let request = cluster.start(0, id, whole(shuffle(&[1, 2], &[3, 4])));
        cluster.sleep(HOP);
        cut_off(&mut cluster, 0);
        cluster.sleep(10 * SECOND);
        cluster.network.cuts.clear();
        assert!(matches!(cluster.finish(request), Response::Status(_)));
        completes(&mut cluster, id);
        assert_eq!([3, 4].map(|host| flows_received(&cluster, host)), [2, 2]);
    }
}

#[test]
fn no_flow_is_sent_twice_if_the_admitting_host_dies_before_it_answers() {
    let mut cluster = Cluster::new(12);
    let (id, submit) = (cluster.id(), whole(shuffle(&[1], &[2])));
    let voters = cluster.hosts[&0].chain().voters(cluster.groups.of(id));
    let voters = voters.unwrap().hosts.clone();
    let outsider = (3..12).find(|it| !voters.contains(it)).unwrap();
    let request = cluster.start(0, id, submit.clone());
    // The promises have been synced and answered, and the votes are being synced.
    cluster.sleep(3 * HOP + SYNC * 3 / 2);
    assert!(cluster.take_reply(request).is_none());
    let ticket = *cluster.disks[&2].names.keys().next().unwrap();
    assert_eq!(flows_received(&cluster, 2), 1);
    cluster.kill(0);
    assert_eq!(cluster.ok(outsider, id, submit).ticket, ticket);
    cluster.ok(outsider, id, Call::Wait);
    assert_eq!(flows_received(&cluster, 2), 1);
}
