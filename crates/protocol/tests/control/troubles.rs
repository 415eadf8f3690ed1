//! What a client hears of members that are silent or slow, and of the flows that are saved.

use tagflow_protocol::request::{Call, Code, Response, Stock, Trouble, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, Run, SECOND};

use crate::cluster::*;

/// A coflow that host 0 admitted, from hosts 1 and 2 to hosts 3 and 4. Host 2's source is late.
pub fn half_done(cluster: &mut Cluster) -> CoflowId {
    let mut batch = shuffle(&[1, 2], &[3, 4]);
    batch.groups[0].senders[1].late = true;
    cluster.files.insert("data-2".into(), None);
    cluster.submit(0, batch)
}

#[test]
fn a_watcher_hears_within_two_seconds_of_a_sender_or_a_receiver_that_dies() {
    for (dead, after_ms) in [2, 3]
        .into_iter()
        .flat_map(|h| [5, 730, 9_410].map(|ms| (h, ms)))
    {
        let mut cluster = Cluster::new(8);
        let id = half_done(&mut cluster);
        let watch = cluster.start(5, id, Call::Watch(Vec::new()));
        cluster.sleep(after_ms * MILLISECOND);
        cluster.kill(dead);
        cluster.sleep(1_800 * MILLISECOND);
        let Some(Response::Status(status)) = cluster.take_reply(watch) else {
            panic!("no news of host {dead}, killed after {after_ms} ms");
        };
        assert_eq!(status.troubles, [(dead, Trouble::Silent)]);
        assert_eq!(status.verdict, None);
    }
}

#[test]
fn so_it_does_of_a_member_that_was_also_the_steward() {
    for after_ms in [5, 230, 730, 3_410] {
        let mut cluster = Cluster::new(20);
        let id = cluster.id();
        cluster.ok(3, id, open());
        let (number, batch) = (0, shuffle(&[1], &[3]));
        cluster.ok(3, id, Call::Add { number, batch });
        let watch = cluster.start(1, id, Call::Watch(Vec::new()));
        cluster.sleep(after_ms * MILLISECOND);
        cluster.kill(3);
        cluster.sleep(2_200 * MILLISECOND);
        let Some(Response::Status(status)) = cluster.take_reply(watch) else {
            panic!("no news of a steward killed after {after_ms} ms");
        };
        assert_eq!(status.troubles, [(3, Trouble::Silent)]);
    }
}

#[test]
fn known_trouble_a_sender_that_is_done_and_a_plain_wait_bring_no_answer() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(2 * SECOND);
    cluster.kill(1);
    cluster.kill(2);
    let known = vec![(2, Trouble::Silent)];
    let watch = cluster.start(5, id, Call::Watch(known));
    let wait = cluster.start(5, id, Call::Wait);
    cluster.sleep(30 * SECOND);
    assert!(cluster.take_reply(watch).is_none() && cluster.take_reply(wait).is_none());
}

#[test]
fn a_submission_is_told_at_once_of_a_host_that_any_of_its_members_knows_to_be_dead() {
    // The steward knows, a sender knows, and the steward has all but forgotten.
    for (front, sender, pause) in [(0, 1, 3), (9, 0, 3), (0, 1, 400)] {
        let mut cluster = Cluster::new(40);
        cluster.kill(2);
        let earlier = cluster.submit(0, shuffle(&[5], &[2]));
        cluster.ok(0, earlier, Call::Release);
        cluster.sleep(pause * SECOND);
        let (id, start) = (cluster.id(), cluster.now);
        let call = Call::ThenWatch {
            first: whole(shuffle(&[sender], &[2])).into(),
            wait_ms: 30_000,
            known: Vec::new(),
        };
        assert_eq!(cluster.ok(front, id, call).troubles, [(2, Trouble::Silent)]);
        assert!(cluster.now - start < 150 * MILLISECOND);
    }
}

#[test]
fn a_host_that_has_come_back_is_not_called_silent_on_hearsay() {
    let mut cluster = Cluster::new(40);
    cluster.kill(2);
    let earlier = cluster.submit(0, shuffle(&[5], &[2]));
    cluster.ok(0, earlier, Call::Release);
    cluster.sleep(400 * SECOND);
    cluster.boot(2);
    cluster.sleep(20 * SECOND);
    let id = cluster.id();
    assert_eq!(cluster.ok(9, id, whole(shuffle(&[0], &[2]))).troubles, []);
    let verdict = cluster.ok(9, id, Call::Watch(Vec::new())).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

/// Hosts whose disks have these percentages of their links' rate, and have all had work.
fn with_disks(percents: [u64; 6]) -> Cluster {
    let mut cluster = Cluster::new(6);
    for (host, percent) in (0..).zip(percents) {
        cluster.paces.insert(host, ((1 << 30) * percent / 100, 0));
    }
    cluster.flow_bytes = 20 << 20;
    let id = cluster.submit(0, shuffle(&[0, 1], &[0, 1, 2, 3, 4, 5]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(2 * SECOND);
    cluster.flow_bytes = 300 << 20;
    cluster
}

#[test]
fn a_slow_disk_is_told_to_a_single_flow_and_to_a_newcomer_at_once() {
    let mut cluster = with_disks([100, 100, 100, 10, 100, 100]);
    let (id, start) = (cluster.submit(0, shuffle(&[1], &[3])), cluster.now);
    let status = cluster.ok(0, id, Call::Watch(Vec::new()));
    assert_eq!(status.troubles, [(3, Trouble::Slow)]);
    assert!(cluster.now - start < 1_500 * MILLISECOND);
    // A coflow that only sends from that host is not held up.
    for (from, to, troubles) in [(2, 3, 1), (3, 2, 0)] {
        let id = cluster.id();
        let status = cluster.ok(5, id, whole(shuffle(&[from], &[to])));
        assert_eq!(status.troubles.len(), troubles);
    }
}

#[test]
fn no_host_is_slow_where_all_disks_are() {
    let mut cluster = with_disks([15, 20, 15, 10, 20, 15]);
    let id = cluster.submit(0, shuffle(&[1], &[3, 4]));
    let status = cluster.ok(0, id, Call::Watch(Vec::new()));
    assert_eq!(status.verdict, Some(Verdict::Complete));
}

/// Each receiver, with the indexes of its saved and its missing flows.
pub fn inventory(cluster: &mut Cluster, id: CoflowId) -> Vec<(HostId, Option<[Vec<u32>; 2]>)> {
    let Response::Inventory(all) = cluster.call(5, id, Call::Inventory) else {
        panic!("no inventory");
    };
    let indexes = |runs: Vec<Run>| {
        let flows = runs.into_iter().flat_map(Run::flows);
        flows.map(|FlowId { index, .. }| index).collect()
    };
    let both = |Stock { saved, missing }| [saved, missing].map(indexes);
    (all.into_iter().map(|it| (it.host, it.stock.map(both)))).collect()
}

#[test]
fn the_inventory_names_saved_and_missing_flows_and_does_not_guess_for_a_silent_receiver() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(SECOND);
    let third = (3, Some([vec![0], vec![2]]));
    assert_eq!(
        inventory(&mut cluster, id),
        [third.clone(), (4, Some([vec![1], vec![3]]))]
    );
    cluster.kill(4);
    assert_eq!(inventory(&mut cluster, id), [third, (4, None)]);
    cluster.ok(0, id, Call::Release);
    assert_eq!(cluster.refusal(5, id, Call::Inventory).code, Code::Released);
}
