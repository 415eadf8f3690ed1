//! A coflow completes with the bytes that any reader was given, or fails.

use tagflow_protocol::request::{Call, Code, Location, Response, Sight, Verdict};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, SECOND, control};

use crate::cluster::*;
use crate::reroutes::*;

/// The version of flow 0 that a host serves.
pub fn read(cluster: &mut Cluster, host: HostId, id: CoflowId) -> Result<u64, Code> {
    match cluster.call(host, id, locate(0, 0)) {
        Response::Located(Location { digest, .. }) => Ok(u128::from(digest.unwrap()) as u64),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

/// Host `to` stands in for both ends of flow 0, and has this version of its source.
fn move_both_ends(cluster: &mut Cluster, id: CoflowId, (from, to): (HostId, HostId), version: u64) {
    cluster.files.insert("rerun".into(), Some(version));
    let (mut call, other) = (rerun(0, 0, 1, to), reroute(0, &[], &[(from, to)]));
    if let (Call::Reroute { reroute, .. }, Call::Reroute { reroute: other, .. }) =
        (&mut call, other)
    {
        reroute.receivers = other.receivers;
    }
    cluster.call(5, id, call);
    cluster.ok(5, id, Call::Seal);
}

#[test]
fn a_former_receiver_that_has_missed_the_reroute_serves_nothing() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cut_off(&mut cluster, 3);
    move_both_ends(&mut cluster, id, (3, 6), 9);
    completes(&mut cluster, id);
    assert_eq!(read(&mut cluster, 3, id), Err(Code::Unavailable));
    cluster.network.cuts.clear();
    assert_eq!(read(&mut cluster, 3, id), Err(Code::WrongHost));
    assert_eq!(read(&mut cluster, 6, id), Ok(9));
}

#[test]
fn a_flow_that_was_read_on_a_dead_host_completes_only_with_the_same_bytes() {
    for (version, steward_dies) in [(0, false), (0, true), (9, false), (9, true)] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
        cluster.kill(3);
        if steward_dies {
            cluster.kill(0);
        }
        move_both_ends(&mut cluster, id, (3, 6), version);
        if version == 0 {
            completes(&mut cluster, id);
            assert_eq!(read(&mut cluster, 6, id), Ok(0));
        } else {
            assert_eq!(fails(&mut cluster, id), Code::SourceChanged);
            // The dead host has the version that was read, until it is removed.
            assert_eq!(read(&mut cluster, 6, id), Err(Code::HostLost));
            cluster.propose(tagflow_protocol::control::membership::Change::Leave(3));
            cluster.sleep(10 * SECOND);
            assert_eq!(read(&mut cluster, 6, id), Err(Code::SourceChanged));
        }
    }
}

/// Host 3 sends to itself, so nobody else has seen the bytes.
#[test]
fn so_does_one_whose_host_loses_its_disk_at_any_moment_of_the_read() {
    let mut served = 0;
    for steps in 0..60 {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[3], &[3]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(10 * MILLISECOND);
        let request = cluster.start(3, id, locate(0, 0));
        (0..steps).for_each(|_| _ = cluster.step(u64::MAX));
        let was_served = cluster.take_reply(request).is_some();
        served += u32::from(was_served);
        cluster.files.insert("data-3".into(), Some(9));
        cluster.replace(3);
        cluster.sleep(10 * SECOND);
        cluster.ok(5, id, Call::Seal);
        match cluster.ok(5, id, Call::Wait).verdict.unwrap() {
            Verdict::Complete => assert!(!was_served, "after {steps} steps"),
            Verdict::Failed(error) => {
                assert_eq!(error.code, Code::SourceChanged);
                assert_eq!(read(&mut cluster, 3, id), Err(Code::SourceChanged));
            }
        }
    }
    assert!((1..60).contains(&served));
}

#[test]
fn a_read_that_races_a_reroute_gets_the_verdicts_bytes_or_none() {
    let mut ends = [0, 0];
    for micros in (0..6_000).step_by(50) {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        let mut calls = [(3, locate(0, 0)), (5, reroute(1, &[], &[(3, 6)]))];
        calls.rotate_left(usize::from(micros < 3_000));
        let [first, second] = calls;
        let first = cluster.start(first.0, id, first.1);
        cluster.sleep(micros % 3_000 * MILLISECOND / 1_000);
        let second = cluster.start(second.0, id, second.1);
        let is_served = |reply| matches!(reply, Response::Located { .. });
        let served = is_served(cluster.finish(first)) | is_served(cluster.finish(second));
        cluster.kill(6);
        cluster.kill(1);
        move_both_ends(&mut cluster, id, (6, 7), 9);
        let complete = cluster.ok(5, id, Call::Wait).verdict == Some(Verdict::Complete);
        assert!(!(served && complete), "at {micros} us");
        ends[0] += u32::from(served);
        ends[1] += u32::from(complete);
    }
    assert!(ends[0] > 0 && ends[1] > 0, "{ends:?}");
}

#[test]
fn a_recorded_flow_is_read_again_with_no_quorum_and_others_wait_for_one() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
    cut_off(&mut cluster, 3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
    assert_eq!(cluster.refusal(3, id, locate(0, 2)).code, Code::Unavailable);
}

#[test]
fn a_reader_of_a_saved_flow_is_served_though_the_coflow_fails_meanwhile() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.start(0, id, Call::Cancel);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn a_read_before_the_verdict_can_be_resumed_after_a_restart() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    for _ in 0..2 {
        let found = cluster.call(3, id, locate(0, 0));
        assert!(matches!(
            found,
            Response::Located(Location { original: true, .. })
        ));
        cluster.boot(3);
    }
}

/// Flow 0 is read last, so its reading is not in the log.
#[test]
fn reads_one_by_one_share_the_entries_of_a_long_log_and_bind_all_the_same() {
    const FLOWS: u32 = 4_096 + 16 * 50 + 5;
    for (version, steward_dies) in [(0, true), (9, false), (9, true)] {
        let mut cluster = Cluster::new(6);
        let (id, mut batch) = (cluster.id(), shuffle(&[1], &[3]));
        batch
            .groups
            .extend(shuffle(&[2], &[4; FLOWS as usize - 1]).groups);
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(10 * SECOND);
        let before = cluster.disks[&2].records.len();
        for index in 1..FLOWS {
            let found = cluster.call(4, id, locate(0, index));
            assert!(matches!(found, Response::Located { .. }), "{found:?}");
        }
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
        let grown = cluster.disks[&2].records.len() - before;
        assert!((4_096..4_096 + 60).contains(&grown), "{grown} records");
        cluster.kill(3);
        if steward_dies {
            cluster.kill(0);
        }
        move_both_ends(&mut cluster, id, (3, 5), version);
        match version {
            0 => completes(&mut cluster, id),
            _ => assert_eq!(fails(&mut cluster, id), Code::SourceChanged),
        };
    }
}

#[test]
fn a_paced_read_is_answered_within_a_short_call_timeout() {
    let limits = control::Config {
        call_timeout: 2 * SECOND,
        ..control::Config::default()
    };
    let slow = transport::Config::new(Policy::FifoTiers, 12_500_000, 1_472);
    let mut cluster = Cluster::starting(6, limits, slow);
    cluster.flow_bytes = 1;
    cluster.sleep(SECOND);
    let (id, mut batch) = (cluster.id(), shuffle(&[1], &[3; 3_001]));
    batch.groups[0].senders[0].bytes = None;
    (batch.groups[0].receivers.iter_mut()).for_each(|it| it.bytes = None);
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(10 * SECOND);
    let reads = Vec::from_iter((1..=3_000).map(|index| cluster.start(3, id, locate(0, index))));
    for request in reads {
        assert!(matches!(cluster.finish(request), Response::Located { .. }));
    }
    read(&mut cluster, 3, id).unwrap();
}

#[test]
fn a_receiver_that_has_served_an_early_read_waits_for_the_verdict_in_silence() {
    let traffic = |is_read| {
        let (mut cluster, mut batch) = (Cluster::new(6), shuffle(&[1], &[3]));
        batch.groups.extend(shuffle(&[2], &[4]).groups);
        batch.groups[1].senders[0].late = true;
        cluster.files.insert("data-2".into(), None);
        for _ in 0..100 {
            let id = cluster.submit(0, batch.clone());
            if is_read {
                assert_eq!(read(&mut cluster, 3, id), Ok(0));
            }
        }
        cluster.sleep(SECOND);
        let before = cluster.hosts[&3].stats().bytes_sent;
        cluster.sleep(20 * SECOND);
        cluster.hosts[&3].stats().bytes_sent - before
    };
    assert!(traffic(true) < traffic(false) + 1_000);
}

/// The last reader's turn comes long after a call would have timed out.
#[test]
fn readings_keep_to_the_budget_however_many_wait_and_a_lone_one_passes_them() {
    const LINK_BYTES_PER_S: u64 = 12_500_000;
    const FLOWS: u32 = 130;
    let transport = transport::Config::new(Policy::FifoTiers, LINK_BYTES_PER_S, 8972);
    let mut cluster = Cluster::starting(8, control::Config::default(), transport);
    cluster.sleep(SECOND);
    let saved = |receiver: HostId| {
        let (id, batch) = (cluster.id(), shuffle(&[1], &[receiver; FLOWS as usize]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        (receiver, id)
    };
    let mut coflows = Vec::from_iter((2..8).cycle().take(140).map(saved));
    cluster.sleep(30 * SECOND);
    let (lone, mut requests) = (coflows.pop().unwrap(), Vec::new());
    let (start, before) = (cluster.now, cluster.hosts[&0].stats().bytes_sent);
    for (receiver, id) in coflows {
        requests.extend((0..FLOWS).map(|index| cluster.start(receiver, id, locate(0, index))));
    }
    cluster.sleep(SECOND);
    assert_eq!(read(&mut cluster, lone.0, lone.1), Ok(0));
    assert!(cluster.now - start < SECOND + 100 * MILLISECOND);
    for request in requests {
        let reply = cluster.finish(request);
        assert!(matches!(reply, Response::Located { .. }), "{reply:?}");
    }
    let (sent, took) = (
        cluster.hosts[&0].stats().bytes_sent - before,
        cluster.now - start,
    );
    assert!(took < 40 * SECOND, "{took} ns");
    assert!(
        100 * sent < LINK_BYTES_PER_S * took / SECOND,
        "{sent} bytes in {took} ns"
    );
}

#[test]
fn a_look_gives_only_what_a_locate_would_give_at_once() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let look = |cluster: &mut Cluster| {
        let flows = [0, 99].map(|index| FlowId { batch: 0, index });
        match cluster.call(3, id, Call::Look(flows.into())) {
            Response::Looked(sights) => sights,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(look(&mut cluster), [Sight::Withheld, Sight::Unsaved]);
    let Response::Located(location) = cluster.call(3, id, locate(0, 0)) else {
        panic!("it is saved")
    };
    assert_eq!(
        look(&mut cluster),
        [Sight::Readable(location), Sight::Unsaved]
    );
    cluster.ok(0, id, Call::Release);
    cluster.sleep(SECOND);
    assert_eq!(look(&mut cluster), [Sight::Unsaved; 2]);
}

#[test]
fn early_reads_stop_at_their_tenants_portion_of_the_keepers_memory() {
    const FLOWS: u32 = 500;
    let limits = control::Config {
        max_host_flows: 1_000,
        ..control::Config::default()
    };
    let mut cluster = Cluster::with(6, limits);
    let mut refusals = Vec::new();
    for host in 0..4 {
        let (id, batch) = (cluster.id(), shuffle(&[host], &[host; FLOWS as usize]));
        cluster.ok(host, id, open());
        cluster.ok(host, id, Call::Add { number: 0, batch });
        refusals.extend((0..FLOWS).find_map(|index| {
            match cluster.call(host, id, locate(0, index)) {
                Response::Error(error) => Some((host, id, index, error.code)),
                _ => None,
            }
        }));
    }
    // The first takes the whole portion, and the others get only what a small coflow may.
    let served = Vec::from_iter(refusals.iter().map(|it| it.2));
    assert!(
        matches!(served[..], [300..FLOWS, 1..10, 1..10, 1..10]),
        "{served:?}"
    );
    for (host, id, index, code) in refusals {
        assert_eq!(code, Code::Overloaded);
        cluster.ok(host, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(SECOND);
        let found = cluster.call(host, id, locate(0, index));
        assert!(matches!(found, Response::Located { .. }), "{found:?}");
    }
}
