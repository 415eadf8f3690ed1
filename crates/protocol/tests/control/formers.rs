//! A reroute deletes no saved copy before its successor is saved.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, SECOND};

use crate::cluster::*;
use crate::readings::read;
use crate::reroutes::*;
use crate::troubles::inventory;

#[test]
fn a_former_receiver_serves_its_copies_if_the_coflow_fails() {
    let losses: [(fn(&mut Cluster), _); 2] = [
        (
            |cluster| {
                cluster.files.insert("data-1".into(), None);
                cluster.network.cuts.extend([(3, 6), (6, 3)]);
            },
            Code::SourceMissing,
        ),
        (|cluster| cluster.kill(1), Code::HostLost),
    ];
    let afterwards: [fn(&mut Cluster); 3] = [
        |_| {},
        |cluster| cluster.boot(3),
        |cluster| (0..8).for_each(|host| cluster.boot(host)),
    ];
    for ((lose_source, code), then) in losses.iter().flat_map(|it| afterwards.map(|a| (it, a))) {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        lose_source(&mut cluster);
        cluster.call(5, id, reroute(0, &[], &[(3, 6)]));
        assert_eq!(fails(&mut cluster, id), *code);
        then(&mut cluster);
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
        // The stand-in has had the flow from the former receiver, or names that.
        let holder = match cluster.call(6, id, locate(0, 0)) {
            Response::Error(error) if error.code == Code::WrongHost => error.host.unwrap(),
            _ => 6,
        };
        assert_eq!(read(&mut cluster, holder, id), Ok(0));
        let receivers = inventory(&mut cluster, id).into_iter().map(|it| it.0);
        assert_eq!(Vec::from_iter(receivers), [4, 6]);
        cluster.ok(5, id, Call::Release);
        cluster.sleep(SECOND);
        assert_eq!(copies(&cluster), []);
    }
}

#[test]
fn it_keeps_them_through_a_restart_and_deletes_them_at_the_verdict() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.boot(3);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(3), 2 * FLOW_BYTES);
    assert_eq!(read(&mut cluster, 3, id), Err(Code::WrongHost));
    assert_eq!(cluster.ok(5, id, Call::Status).bytes_saved, 4 * FLOW_BYTES);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.sleep(SECOND / 10);
    assert_eq!(cluster.stored_bytes(3), 0);
}

#[test]
fn it_serves_no_other_bytes_than_a_reader_has_had_from_its_successor() {
    for was_read in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        cluster.files.insert("rerun".into(), Some(9));
        cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
        cluster.ok(5, id, rerun(1, 0, 1, 7));
        cluster.sleep(SECOND);
        if was_read {
            assert_eq!(read(&mut cluster, 6, id), Ok(9));
        }
        cluster.ok(5, id, Call::Cancel);
        let reads = [3, 6].map(|host| read(&mut cluster, host, id));
        match was_read {
            true => assert_eq!(reads, [Err(Code::WrongHost), Ok(9)]),
            false => assert_eq!(reads, [Ok(0), Err(Code::WrongHost)]),
        }
    }
}

/// Host 3 has heard that flow 0's stand-in has other bytes, and has none of them yet.
fn superseded() -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.start(5, id, rerun(0, 0, 1, 6));
    let has_three = |cluster: &mut Cluster| cluster.hosts[&3].stats().bytes_reserved > 0;
    let until = cluster.now + SECOND;
    while !has_three(&mut cluster) && cluster.stored_bytes(3) == 2 * FLOW_BYTES {
        assert!(cluster.step(until));
    }
    cluster.network.cuts.insert((6, 3));
    cluster.sleep(SECOND);
    (cluster, id)
}

#[test]
fn a_former_senders_copy_stays_until_the_stand_ins_is_saved() {
    let (mut cluster, id) = superseded();
    cluster.kill(6);
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn and_gives_way_to_it_though_a_reader_or_a_restart_comes_between() {
    for restarts in [false, true] {
        let (mut cluster, id) = superseded();
        match restarts {
            true => cluster.boot(3),
            false => _ = cluster.start(3, id, locate(0, 0)),
        }
        cluster.network.cuts.clear();
        cluster.sleep(10 * SECOND);
        cluster.ok(5, id, Call::Seal);
        cluster.ok(5, id, Call::Wait);
        assert_eq!(read(&mut cluster, 3, id), Ok(9));
        assert_eq!(cluster.stored_bytes(3), 2 * FLOW_BYTES);
    }
}

#[test]
fn a_failed_coflow_whose_sources_were_opened_once_is_read_with_no_keeper() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, Call::Cancel);
    cluster.sleep(SECOND);
    cut_off(&mut cluster, 3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn otherwise_only_the_first_read_of_a_flow_needs_them() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 7));
    cluster.sleep(SECOND);
    cluster.ok(5, id, Call::Cancel);
    assert_eq!(read(&mut cluster, 3, id), Ok(9));
    cut_off(&mut cluster, 3);
    assert_eq!(read(&mut cluster, 3, id), Ok(9));
    assert_eq!(cluster.refusal(3, id, locate(0, 2)).code, Code::Unavailable);
}
