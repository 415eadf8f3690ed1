//! Disk space and quotas. Host 2 receives everything.

use tagflow_protocol::control::{Config, Quota};
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::manifest::{Batch, Source};
use tagflow_protocol::request::{Call, Code, Holdup, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;

const GIB: u64 = 1 << 30;

/// A cluster whose host 2 has room for this many flows and a half.
fn with_disk(flows: u64) -> Cluster {
    let mut cluster = Cluster::new(8);
    let bytes = flows * FLOW_BYTES + FLOW_BYTES / 2;
    cluster.capacities.insert(2, bytes);
    cluster.report_space(2);
    cluster
}

fn with_quota(bytes: u64) -> Cluster {
    let default_quota = Quota {
        bytes: Some(bytes),
        coflows: None,
    };
    let limits = Config {
        default_quota,
        ..Config::default()
    };
    Cluster::with(8, limits)
}

fn declaring(from: &[HostId], bytes: Option<u64>) -> Batch {
    let mut batch = shuffle(from, &[2]);
    let group = &mut batch.groups[0];
    group.senders.iter_mut().for_each(|s| s.bytes = None);
    group.receivers[0].bytes = bytes;
    batch
}

/// A coflow from host 1, whose source is still to come.
fn reserve(cluster: &mut Cluster, bytes: u64) -> CoflowId {
    cluster.files.insert("data-1".into(), None);
    let mut batch = declaring(&[1], Some(bytes));
    batch.groups[0].senders[0].late = true;
    cluster.submit(0, batch)
}

/// The same with a declared size that the sources will have.
fn reserve_two_flows(cluster: &mut Cluster) -> CoflowId {
    cluster.files.insert("data-1".into(), None);
    let mut batch = declaring(&[1, 1], Some(2 * FLOW_BYTES));
    batch.groups[0]
        .senders
        .iter_mut()
        .for_each(|s| s.late = true);
    cluster.submit(0, batch)
}

fn source_appears(cluster: &mut Cluster) {
    cluster.files.clear();
    cluster.boot(1);
}

/// The code of its failure or refusal, or `None` if it completes.
fn outcome(cluster: &mut Cluster, batch: Batch) -> Option<Code> {
    let id = cluster.id();
    match cluster.call(0, id, whole(batch)) {
        Response::Error(error) => Some(error.code),
        _ => failure(cluster, id),
    }
}

fn failure(cluster: &mut Cluster, id: CoflowId) -> Option<Code> {
    match cluster.ok(0, id, Call::Wait).verdict.unwrap() {
        Verdict::Complete => None,
        Verdict::Failed(error) => Some(error.code),
    }
}

#[test]
fn bytes_that_were_not_declared_never_take_reserved_room() {
    for declared in [None, Some(1)] {
        let mut cluster = with_disk(2);
        let reserved = reserve_two_flows(&mut cluster);
        let refused = outcome(&mut cluster, declaring(&[3], declared));
        assert_eq!((refused, cluster.stored_bytes(2)), (Some(Code::NoSpace), 0));
        source_appears(&mut cluster);
        assert_eq!(failure(&mut cluster, reserved), None);
    }
}

#[test]
fn a_reservation_outlasts_its_receivers_restart() {
    let mut cluster = with_disk(2);
    let reserved = reserve_two_flows(&mut cluster);
    let waiting = cluster.submit(4, declaring(&[3], None));
    // The reserved coflow's share comes back later than the other's.
    cluster.network.cuts.insert((0, 2));
    cluster.boot(2);
    cluster.sleep(200 * MILLISECOND);
    cluster.network.cuts.clear();
    assert_eq!(failure(&mut cluster, waiting), Some(Code::NoSpace));
    source_appears(&mut cluster);
    assert_eq!(failure(&mut cluster, reserved), None);
}

/// Restarts host 2 where only hosts 3 and 4 can be heard, and submits a flow from 3 through 4.
/// Returns how that ends, with the others heard again after `silence`.
fn outcome_after_restart(cluster: &mut Cluster, bytes: Option<u64>, silence: u64) -> Option<Code> {
    cluster
        .network
        .cuts
        .extend([0, 1, 5, 6, 7].map(|host| (host, 2)));
    cluster.network.cuts.extend([(0, 3), (0, 4)]);
    cluster.boot(2);
    let id = cluster.id();
    let request = cluster.start(4, id, whole(declaring(&[3], bytes)));
    cluster.sleep(silence);
    cluster.network.cuts.clear();
    match cluster.finish(request) {
        Response::Error(error) => Some(error.code),
        _ => failure(cluster, id),
    }
}

#[test]
fn a_restarted_receiver_keeps_its_promises_before_any_steward_speaks() {
    for (mut cluster, code) in [
        (with_disk(1), Code::NoSpace),
        (with_quota(FLOW_BYTES), Code::OverQuota),
    ] {
        let reserved = reserve(&mut cluster, FLOW_BYTES);
        let end = outcome_after_restart(&mut cluster, Some(FLOW_BYTES), 200 * MILLISECOND);
        assert_eq!((end, cluster.stored_bytes(2)), (Some(code), 0));
        source_appears(&mut cluster);
        assert_eq!(failure(&mut cluster, reserved), None);
    }
}

#[test]
fn saved_flows_count_against_a_quota_before_any_steward_speaks() {
    // The second byte of a key names its kind. 0.1.0 stored no charge, and a crash can lose both.
    const MEMBER: u8 = 6;
    const CHARGE: u8 = 8;
    for lost in [&[][..], &[CHARGE], &[CHARGE, MEMBER]] {
        for (declared, room) in [(Some(FLOW_BYTES), 1), (None, 1), (Some(FLOW_BYTES), 2)] {
            let mut cluster = with_quota(room * FLOW_BYTES);
            let saved = cluster.submit(0, declaring(&[1], None));
            assert_eq!(failure(&mut cluster, saved), None);
            let records = &mut cluster.disks.get_mut(&2).unwrap().records;
            records.retain(|key, _| !lost.contains(&key[1]));
            let end = outcome_after_restart(&mut cluster, declared, 200 * MILLISECOND);
            assert_eq!(end, (room == 1).then_some(Code::OverQuota), "{lost:?}");
            assert_eq!(cluster.stored_bytes(2), room * FLOW_BYTES);
        }
    }
}

#[test]
fn flows_that_no_steward_claims_keep_no_coflow_waiting_and_count_until_deleted() {
    let mut cluster = with_quota(FLOW_BYTES);
    let gone = cluster.submit(0, shuffle(&[1], &[2]));
    assert_eq!(failure(&mut cluster, gone), None);
    let flows = cluster.disks[&2].flows.clone();
    cluster.ok(0, gone, Call::Release);
    cluster.sleep(SECOND);
    cluster.disks.get_mut(&2).unwrap().flows = flows;
    cluster.boot(2);
    let start = cluster.now;
    let refused = outcome(&mut cluster, shuffle(&[3], &[2]));
    assert_eq!(refused, Some(Code::OverQuota));
    assert!(cluster.now - start < 6 * SECOND);
    cluster.sleep(cluster.limits.host_timeout);
    assert_eq!(outcome(&mut cluster, shuffle(&[3], &[2])), None);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
}

#[test]
fn a_coflow_admitted_while_its_receiver_was_cut_off_still_needs_room() {
    for (mut cluster, code) in [
        (with_disk(1), Code::NoSpace),
        (with_quota(FLOW_BYTES), Code::OverQuota),
    ] {
        let reserved = reserve(&mut cluster, FLOW_BYTES);
        cluster.network.cuts.extend((0..8).map(|host| (host, 2)));
        let late = cluster.submit(4, shuffle(&[3], &[2]));
        // Another steward sends the share, which may not be refused.
        cluster.kill(4);
        cluster.network.cuts.clear();
        assert_eq!(failure(&mut cluster, late), Some(code));
        source_appears(&mut cluster);
        assert_eq!(failure(&mut cluster, reserved), None);
    }
}

#[test]
fn progress_does_not_fall_while_a_receiver_restarts() {
    let mut cluster = Cluster::new(8);
    cluster.files.insert("data-1".into(), None);
    let mut batch = shuffle(&[1, 3], &[2]);
    batch.groups[0].senders[0].late = true;
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    for hops in 0..20 {
        // The steward hears more and more of the restart, and then nothing.
        cluster.ok(0, id, Call::Status);
        cluster.boot(2);
        cluster.sleep(hops * HOP);
        cluster.network.cuts.insert((2, 0));
        let status = cluster.ok(0, id, Call::Status);
        assert_eq!((status.flows_saved, status.bytes_saved), (1, FLOW_BYTES));
        cluster.network.cuts.clear();
        cluster.sleep(2 * SECOND);
    }
}

#[test]
fn a_flow_over_the_quota_stores_nothing() {
    for declared in [None, Some(1)] {
        let mut cluster = with_quota(FLOW_BYTES - 1);
        let start = cluster.now;
        let refused = outcome(&mut cluster, declaring(&[3], declared));
        assert_eq!(refused, Some(Code::OverQuota));
        assert_eq!(cluster.stored_bytes(2), 0);
        assert!(cluster.now - start < SECOND, "it waited for no reason");
    }
}

#[test]
fn undeclared_flows_count_against_a_quota_together() {
    let mut cluster = with_quota(FLOW_BYTES);
    let refused = outcome(&mut cluster, declaring(&[1, 3], None));
    assert_eq!(refused, Some(Code::OverQuota));
    assert!(cluster.stored_bytes(2) <= FLOW_BYTES);
}

#[test]
fn manifests_count_against_a_quota() {
    let mut rng = fastrand::Rng::with_seed(1);
    // Each goes to another host, so only its manifest adds up.
    let mut wordy = |to: HostId, length| {
        let mut batch = shuffle(&[1], &[to]);
        let path = (0..length).map(|_| rng.alphanumeric()).collect();
        let index = String::new();
        batch.groups[0].senders[0].source = Source::Partitioned { path, index };
        batch
    };
    let mut cluster = with_quota(2 * FLOW_BYTES);
    let first = cluster.submit(0, wordy(2, 1_500));
    let (whole_id, open_id) = (cluster.id(), cluster.id());
    cluster.ok(0, open_id, open());
    let add = |number, batch| Call::Add { number, batch };
    for (length, could_fit) in [(1_500, true), (4_000, false)] {
        let calls = [whole(wordy(3, length)), add(0, wordy(3, length))];
        for (id, call) in [whole_id, open_id].into_iter().zip(calls) {
            let error = cluster.refusal(0, id, call);
            assert_eq!((error.code, error.host), (Code::OverQuota, Some(0)));
            assert_eq!(error.retry_after_ms.is_some(), could_fit);
        }
    }
    cluster.ok(0, first, Call::Release);
    cluster.ok(0, open_id, add(0, wordy(3, 1_500)));
    let error = cluster.refusal(0, open_id, add(1, wordy(4, 1_500)));
    assert_eq!(error.code, Code::OverQuota);
}

#[test]
fn an_undeclared_flow_that_fits_is_no_slower_than_a_declared_one() {
    let [declared, undeclared] = [Some(FLOW_BYTES), None].map(|bytes| {
        let mut cluster = with_disk(1);
        let start = cluster.now;
        assert_eq!(outcome(&mut cluster, declaring(&[3], bytes)), None);
        cluster.now - start
    });
    assert!(undeclared <= declared, "{undeclared} > {declared}");
}

#[test]
fn the_written_part_of_a_flow_counts_once() {
    let mut cluster = with_disk(2);
    let id = cluster.submit(0, declaring(&[1], Some(FLOW_BYTES)));
    assert_eq!(failure(&mut cluster, id), None);
    cluster.kill(1);
    let flows = cluster.disks.get_mut(&2).unwrap().flows.values_mut();
    flows.for_each(|flow: &mut StoredFlow| flow.durable = FLOW_BYTES * 9 / 10);
    cluster.boot(2);
    cluster.sleep(3 * SECOND);
    assert_eq!(cluster.total(|s| s.bytes_reserved), FLOW_BYTES / 10);
    assert_eq!(outcome(&mut cluster, shuffle(&[3], &[2])), None);
}

/// 24 coflows of four flows, each of which has one sender's flow offered before any has another's.
fn crowd(cluster: &mut Cluster) -> Vec<CoflowId> {
    let slow = [4, 5, 6];
    cluster.network.cuts.extend(slow.map(|host| (host, 2)));
    let ids = (0..24)
        .map(|_| cluster.submit(0, declaring(&[3, 4, 5, 6], None)))
        .collect();
    cluster.sleep(100 * MILLISECOND);
    cluster.network.cuts.clear();
    ids
}

#[test]
fn of_more_undeclared_coflows_than_fit_the_oldest_complete() {
    for (mut cluster, code) in [
        (with_disk(20), Code::NoSpace),
        (with_quota(20 * FLOW_BYTES + 500), Code::OverQuota),
    ] {
        let ids = crowd(&mut cluster);
        let holdups = cluster.ok(0, ids[23], Call::Status).holdups;
        assert_eq!(holdups[0], (2, Holdup::NoRoom));
        let ends: Vec<_> = ids.iter().map(|&id| failure(&mut cluster, id)).collect();
        assert_eq!(ends[..5], [None; 5]);
        assert_eq!(ends[5..], [Some(code); 19]);
    }
}

#[test]
fn waiting_coflows_take_the_room_that_releases_free() {
    let mut cluster = with_disk(20);
    for id in crowd(&mut cluster) {
        assert_eq!(failure(&mut cluster, id), None);
        cluster.ok(0, id, Call::Release);
    }
}

#[test]
fn a_disk_that_shrinks_fails_only_as_many_coflows_as_it_must() {
    let mut cluster = Cluster::new(8);
    let ids = [(); 4].map(|()| reserve(&mut cluster, GIB));
    let mut report = |free, then| {
        cluster.on(2, |host, now| host.handle_free_space(now, free));
        cluster.sleep(then);
        ids.map(|id| cluster.ok(0, id, Call::Status).verdict.is_some())
    };
    assert_eq!(report(GIB, SECOND), [false; 4]);
    assert_eq!(report(4 * GIB, 5 * SECOND), [false; 4]);
    assert_eq!(report(2 * GIB, 5 * SECOND), [false; 4]);
    assert_eq!(report(2 * GIB, SECOND), [false, false, true, true]);
}

#[test]
fn only_a_coflow_that_could_fit_is_told_to_retry() {
    let few_flows = || {
        let limits = Config {
            max_host_flows: 2,
            ..Config::default()
        };
        Cluster::with(8, limits)
    };
    let empty_flows = || with_quota(300);
    let two_flows = || with_quota(2 * FLOW_BYTES);
    type Case<'a> = (&'a dyn Fn() -> Cluster, u64, Code, Code);
    let cases: [Case; 4] = [
        (&|| with_disk(2), FLOW_BYTES, Code::NoSpace, Code::NoSpace),
        (&two_flows, FLOW_BYTES, Code::OverQuota, Code::OverQuota),
        (&empty_flows, 0, Code::OverQuota, Code::OverQuota),
        (&few_flows, FLOW_BYTES, Code::Overloaded, Code::TooLarge),
    ];
    for (start, flow_bytes, for_now, for_good) in cases {
        let mut cluster = start();
        reserve(&mut cluster, flow_bytes);
        let mut refusal = |from: &[HostId]| {
            let (id, bytes) = (cluster.id(), from.len() as u64 * flow_bytes);
            let error = cluster.refusal(0, id, whole(declaring(from, Some(bytes))));
            (error.code, error.retry_after_ms.is_some())
        };
        assert_eq!(refusal(&[3, 4]), (for_now, true));
        assert_eq!(refusal(&[3, 4, 5]), (for_good, false));
    }
}

#[test]
fn a_host_that_cannot_write_fails_what_it_lacks_and_serves_what_it_has() {
    let mut cluster = Cluster::new(8);
    let saved = cluster.submit(0, shuffle(&[3], &[2]));
    assert_eq!(failure(&mut cluster, saved), None);
    let unsaved = reserve(&mut cluster, FLOW_BYTES);
    let fault = Some("read-only".to_owned());
    cluster.on(2, |host, now| host.handle_disk_fault(now, fault));
    assert_eq!(failure(&mut cluster, unsaved), Some(Code::NoSpace));
    let id = cluster.id();
    let error = cluster.refusal(0, id, whole(shuffle(&[3], &[2])));
    assert_eq!(error.message, "host 2 cannot write its disk: read-only");
    let found = cluster.call(2, saved, locate(0, 0));
    assert!(matches!(found, Response::Located { .. }));
    assert_eq!(outcome(&mut cluster, shuffle(&[2], &[3])), None);

    cluster.on(2, |host, now| host.handle_disk_fault(now, None));
    assert_eq!(outcome(&mut cluster, shuffle(&[3], &[2])), None);
}

#[test]
fn a_reader_hears_that_a_lost_flow_has_no_room_and_gets_it_once_it_has() {
    let mut cluster = with_disk(1);
    let id = cluster.submit(0, declaring(&[3], None));
    assert_eq!(failure(&mut cluster, id), None);
    cluster.disks.get_mut(&2).unwrap().flows.clear();
    cluster.capacities.insert(2, FLOW_BYTES / 2);
    cluster.boot(2);
    let refusal = cluster.refusal(2, id, locate(0, 0));
    assert_eq!(refusal.code, Code::Unavailable);
    assert!(refusal.message.contains("can store 500 bytes"), "{refusal}");
    cluster.capacities.insert(2, 2 * FLOW_BYTES);
    cluster.report_space(2);
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(found, Response::Located { .. }), "{found:?}");
}

/// Each sender has all that it declared, so only the receiver can tell.
#[test]
fn each_of_a_hosts_receivers_must_get_what_was_declared_for_it() {
    for short in [None, Some(0), Some(1), Some(2), Some(3)] {
        let (mut cluster, mut batch) = (Cluster::new(8), shuffle(&[1, 3], &[2, 2, 2]));
        batch.groups.extend(shuffle(&[4], &[2]).groups);
        let receivers = batch.groups.iter_mut().flat_map(|it| &mut it.receivers);
        for (at, receiver) in receivers.enumerate() {
            *receiver.bytes.as_mut().unwrap() += u64::from(short == Some(at));
        }
        let id = cluster.submit(0, batch);
        match (cluster.ok(0, id, Call::Wait).verdict.unwrap(), short) {
            (Verdict::Complete, None) => {}
            (Verdict::Failed(error), Some(at)) => {
                let named = format!("the receiver of flow {} ", [0, 1, 2, 6][at]);
                assert!(error.message.contains(&named), "{error:?}");
            }
            other => panic!("{other:?}"),
        }
    }
}

fn add(cluster: &mut Cluster, id: CoflowId, number: u32, batch: Batch) {
    cluster.ok(0, id, Call::Add { number, batch });
    cluster.sleep(SECOND);
}

fn late(mut batch: Batch) -> Batch {
    batch.groups[0].senders[0].late = true;
    batch
}

#[test]
fn the_same_batches_have_the_same_charge_across_a_restart() {
    let mut cluster = with_quota(10 * FLOW_BYTES);
    cluster.files.insert("data-1".into(), None);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let mut skewed = declaring(&[4], None);
    skewed.groups[0].senders[0].bytes = Some(FLOW_BYTES);
    let batches = [
        declaring(&[3], None),
        declaring(&[3, 4], Some(2 * FLOW_BYTES)),
        skewed,
        late(declaring(&[1], Some(FLOW_BYTES))),
    ];
    (0..)
        .zip(batches)
        .for_each(|(n, it)| add(&mut cluster, id, n, it));
    for _ in 0..2 {
        assert_eq!(cluster.stored_bytes(2), 4 * FLOW_BYTES);
        assert_eq!(cluster.total(|stats| stats.bytes_reserved), FLOW_BYTES);
        cluster.boot(2);
        cluster.sleep(10 * SECOND);
    }
    source_appears(&mut cluster);
    cluster.ok(0, id, Call::Seal);
    assert_eq!(failure(&mut cluster, id), None);
}

/// Each batch saves less than it reserved, as one of a skewed shuffle does.
#[test]
fn a_restart_does_not_reserve_saved_batches_again() {
    let mut cluster = with_disk(10);
    cluster.files.insert("data-1".into(), None);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, late(declaring(&[1], Some(FLOW_BYTES))));
    for number in 1..4 {
        add(
            &mut cluster,
            id,
            number,
            declaring(&[3], Some(5 * FLOW_BYTES)),
        );
    }
    cluster.boot(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.ok(0, id, Call::Status).verdict, None);
    assert_eq!(cluster.total(|stats| stats.bytes_reserved), FLOW_BYTES);
}

#[test]
fn an_undeclared_flow_leaves_its_own_batch_the_room_that_was_declared() {
    let mut cluster = with_quota(2 * FLOW_BYTES + FLOW_BYTES / 2);
    cluster.files.insert("data-1".into(), None);
    let mut batch = late(declaring(&[1], Some(FLOW_BYTES)));
    batch.groups.extend(declaring(&[3], None).groups);
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    let newcomer = declaring(&[4], Some(FLOW_BYTES));
    assert_eq!(outcome(&mut cluster, newcomer), Some(Code::OverQuota));
    source_appears(&mut cluster);
    assert_eq!(failure(&mut cluster, id), None);
}

#[test]
fn tiny_flows_reserve_room_for_their_entries() {
    for (disk, expected) in [(5, Some(Code::NoSpace)), (20, None)] {
        let mut cluster = with_disk(disk);
        cluster.flow_bytes = 1;
        let batch = declaring(&[3; 200], Some(200));
        assert_eq!(outcome(&mut cluster, batch), expected);
    }
}

#[test]
fn a_cancelled_coflow_is_charged_for_its_unfinished_flows() {
    let mut cluster = with_quota(FLOW_BYTES + FLOW_BYTES / 2);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, declaring(&[1], None));
    cluster.kill(1);
    let flows = cluster.disks.get_mut(&2).unwrap().flows.values_mut();
    flows.for_each(|flow: &mut StoredFlow| flow.durable = FLOW_BYTES * 9 / 10);
    cluster.boot(2);
    cluster.sleep(3 * SECOND);
    cluster.ok(0, id, Call::Cancel);
    cluster.sleep(3 * SECOND);
    let next = declaring(&[3], Some(FLOW_BYTES));
    assert_eq!(outcome(&mut cluster, next), Some(Code::OverQuota));
}

#[test]
fn a_source_that_has_grown_past_the_quota_is_not_fetched_again() {
    let mut cluster = with_quota(2 * FLOW_BYTES);
    let id = cluster.submit(0, declaring(&[3], None));
    assert_eq!(failure(&mut cluster, id), None);
    cluster.disks.get_mut(&2).unwrap().flows.clear();
    cluster.files.insert("data-3".into(), Some(7));
    cluster.flow_bytes = 10 * FLOW_BYTES;
    cluster.boot(2);
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::DataLost);
    assert_eq!(cluster.stored_bytes(2), 0);
}

/// A complete coflow with two flows from each of these senders, all of which host 2 has lost.
fn lost_under_quota(from: &[HostId]) -> (Cluster, CoflowId) {
    let mut cluster = with_quota(4 * from.len() as u64 * FLOW_BYTES);
    let id = cluster.submit(0, shuffle(from, &[2, 2]));
    assert_eq!(failure(&mut cluster, id), None);
    cluster.disks.get_mut(&2).unwrap().flows.clear();
    (cluster, id)
}

/// What the last of several readers hears, once those sources have changed to flows of this length.
fn read_of_changed_sources(from: &[HostId], flow_bytes: u64) -> Code {
    let (mut cluster, id) = lost_under_quota(from);
    let changed = from.iter().map(|host| (format!("data-{host}"), Some(7)));
    cluster.files.extend(changed);
    cluster.flow_bytes = flow_bytes;
    cluster.boot(2);
    last_refusal(&mut cluster, id, 4 * from.len() as u32, 0)
}

/// What the last of several readers of a flow hears, under a quota of so many flows.
fn last_refusal(cluster: &mut Cluster, id: CoflowId, quota: u32, index: u32) -> Code {
    for _ in 0..5 {
        cluster.refusal(2, id, locate(0, index));
        assert!(cluster.stored_bytes(2) <= u64::from(quota) * FLOW_BYTES);
        cluster.sleep(5 * SECOND);
    }
    cluster.refusal(2, id, locate(0, index)).code
}

fn rewrite(cluster: &mut Cluster, version: u64, times: u64) {
    cluster.files.insert("data-3".into(), Some(version));
    cluster.flow_bytes = times * FLOW_BYTES;
}

#[test]
fn flows_of_a_source_that_has_outgrown_the_quota_are_reported_lost() {
    // Both flows fit, one does, or none does.
    for (from, times) in [(&[3][..], 2), (&[3], 3), (&[3], 5), (&[2], 3), (&[3, 4], 9)] {
        let code = read_of_changed_sources(from, times * FLOW_BYTES);
        assert_eq!(code, Code::DataLost, "{from:?}, {times}");
    }
}

#[test]
fn so_they_are_beside_a_changed_source_that_fits() {
    let code = read_of_changed_sources(&[3, 4], 3 * FLOW_BYTES);
    assert_eq!(code, Code::DataLost);
}

#[test]
fn so_they_are_beside_a_source_that_is_gone() {
    let (mut cluster, id) = lost_under_quota(&[3, 4]);
    cluster.files.insert("data-4".into(), None);
    rewrite(&mut cluster, 7, 9);
    cluster.boot(2);
    assert_eq!(last_refusal(&mut cluster, id, 8, 0), Code::DataLost);
}

#[test]
fn so_is_a_damaged_flow_of_an_outgrown_source_until_it_can_be_read() {
    let mut cluster = with_quota(4 * FLOW_BYTES);
    let id = cluster.submit(0, shuffle(&[3], &[2, 2]));
    assert_eq!(failure(&mut cluster, id), None);
    rewrite(&mut cluster, 7, 9);
    crate::content::damage(&mut cluster, id);
    assert_eq!(last_refusal(&mut cluster, id, 4, 0), Code::DataLost);
    cluster.unreadable.clear();
    assert_eq!(crate::readings::read(&mut cluster, 2, id), Ok(0));
}

#[test]
fn so_are_flows_of_a_source_that_is_rewritten_twice() {
    for times in [2, 3, 9] {
        let (mut cluster, id) = lost_under_quota(&[3]);
        rewrite(&mut cluster, 7, 1);
        cluster.boot(2);
        assert_eq!(last_refusal(&mut cluster, id, 4, 0), Code::DataLost);
        rewrite(&mut cluster, 8, times);
        for index in 0..2 {
            let code = last_refusal(&mut cluster, id, 8, index);
            assert_eq!(code, Code::DataLost, "{times}, {index}");
        }
        rewrite(&mut cluster, 0, 1);
        cluster.sleep(2 * SECOND);
        assert_eq!(crate::readings::read(&mut cluster, 2, id), Ok(0));
    }
}

#[test]
fn flows_that_were_reported_lost_are_served_once_their_source_is_put_right() {
    let (mut cluster, id) = lost_under_quota(&[3]);
    cluster.files.insert("data-3".into(), Some(7));
    cluster.flow_bytes = 5 * FLOW_BYTES;
    cluster.boot(2);
    cluster.sleep(20 * SECOND);
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::DataLost);
    cluster.files.clear();
    cluster.flow_bytes = FLOW_BYTES;
    cluster.sleep(SECOND);
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(found, Response::Located { .. }), "{found:?}");
}

#[test]
fn a_right_flow_of_a_changed_source_is_not_reported_lost_for_want_of_room() {
    let mut cluster = with_disk(1);
    let mut batch = shuffle(&[3], &[2, 4]);
    batch.groups[0].senders[0].bytes = None;
    (batch.groups[0].receivers.iter_mut()).for_each(|it| it.bytes = None);
    let id = cluster.submit(0, batch);
    assert_eq!(failure(&mut cluster, id), None);
    cluster.disks.get_mut(&2).unwrap().flows.clear();
    cluster.last_changed.insert("data-3".into());
    cluster.capacities.insert(2, FLOW_BYTES / 2);
    cluster.boot(2);
    for _ in 0..5 {
        assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::Unavailable);
        cluster.sleep(5 * SECOND);
    }
}

#[test]
fn a_declared_flow_is_not_fetched_again_without_room() {
    let mut cluster = with_disk(1);
    let id = cluster.submit(0, declaring(&[3], Some(FLOW_BYTES)));
    assert_eq!(failure(&mut cluster, id), None);
    cluster.disks.get_mut(&2).unwrap().flows.clear();
    cluster.capacities.insert(2, FLOW_BYTES / 2);
    cluster.boot(2);
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::Unavailable);
    assert_eq!(cluster.stored_bytes(2), 0);
}

#[test]
fn of_lost_flows_that_do_not_all_fit_a_reader_gets_its_own() {
    for (declared, wanted) in [(None, 0), (None, 2), (Some(3 * FLOW_BYTES), 1)] {
        let mut cluster = with_disk(4);
        let id = cluster.submit(0, declaring(&[3, 4, 5], declared));
        assert_eq!(failure(&mut cluster, id), None);
        let newer = reserve(&mut cluster, FLOW_BYTES);
        cluster.sleep(SECOND);
        cluster.disks.get_mut(&2).unwrap().flows.clear();
        cluster.capacities.insert(2, 3 * FLOW_BYTES / 2);
        cluster.boot(2);
        cluster.sleep(5 * SECOND);
        assert_eq!(cluster.total(|stats| stats.bytes_reserved), FLOW_BYTES);
        assert_eq!(cluster.stored_bytes(2), 0);

        let reading = cluster.start(2, id, locate(0, wanted));
        cluster.sleep(SECOND);
        cluster.call(0, newer, Call::Cancel);
        let found = cluster.finish(reading);
        assert!(matches!(found, Response::Located { .. }), "{found:?}");
        let other = locate(0, (wanted + 1) % 3);
        assert_eq!(cluster.refusal(2, id, other).code, Code::Unavailable);

        cluster.capacities.insert(2, 4 * FLOW_BYTES);
        cluster.report_space(2);
        cluster.sleep(120 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 3 * FLOW_BYTES);
    }
}

#[test]
fn a_stand_ins_smaller_flow_gives_back_the_rest_of_the_room() {
    let mut cluster = with_quota(20 * FLOW_BYTES);
    cluster.flow_bytes = 15 * FLOW_BYTES;
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, declaring(&[1], None));
    cluster.flow_bytes = FLOW_BYTES;
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(0, id, crate::reroutes::rerun(0, 0, 1, 6));
    cluster.ok(0, id, Call::Seal);
    assert_eq!(failure(&mut cluster, id), None);
    assert_eq!(cluster.total(|stats| stats.bytes_reserved), 0);
    cluster.flow_bytes = 15 * FLOW_BYTES;
    assert_eq!(outcome(&mut cluster, declaring(&[1], None)), None);
}
