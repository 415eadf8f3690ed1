//! A receiver that has finished may die, though the steward that it told is gone too.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::readings::read;
use crate::reroutes::*;

fn add(cluster: &mut Cluster, id: CoflowId, number: u32, from: &[HostId], to: &[HostId]) {
    let batch = shuffle(from, to);
    cluster.ok(5, id, Call::Add { number, batch });
}

pub fn seal(cluster: &mut Cluster, id: CoflowId) -> Result<(), Code> {
    cluster.ok(5, id, Call::Seal);
    match cluster.ok(5, id, Call::Wait).verdict.unwrap() {
        Verdict::Complete => Ok(()),
        Verdict::Failed(error) => Err(error.code),
    }
}

#[test]
fn its_receipt_stands_for_it_and_its_sources_can_be_proved() {
    let shapes: [(&[HostId], &[HostId]); 4] = [
        (&[1, 2], &[3, 4]),
        (&[1, 3, 4], &[3, 4]),
        (&[1, 3], &[3; 40]),
        (&[1; 3_000], &[3]),
    ];
    for (from, to) in shapes {
        let mut cluster = Cluster::new(8);
        let id = cluster.id();
        cluster.ok(0, id, open());
        for number in 0..2 {
            add(&mut cluster, id, number, from, to);
            cluster.sleep(20 * SECOND);
        }
        cluster.kill(3);
        cluster.boot(0);
        add(&mut cluster, id, 2, &[2], &[4]);
        cluster.sleep(200 * SECOND);
        assert_eq!(seal(&mut cluster, id), Ok(()));
        let status = cluster.ok(5, id, Call::Status);
        assert_eq!(status.bytes_saved, FLOW_BYTES * status.flows);
        cluster.replace(3);
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
    }
}

#[test]
fn it_stands_for_no_later_work() {
    for before_takeover in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        cluster.sleep(5 * SECOND);
        cluster.kill(3);
        if !before_takeover {
            cluster.kill(0);
        }
        add(&mut cluster, id, 1, &[1], &[3]);
        cluster.kill(0);
        assert_eq!(seal(&mut cluster, id), Err(Code::HostLost));
    }
}

#[test]
fn it_is_taken_back_when_the_host_loses_its_flows() {
    let mut cluster = Cluster::new(8);
    let (id, mut batch) = (cluster.id(), shuffle(&[3], &[3]));
    batch.groups[0].senders[0].late = true;
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(5 * SECOND);
    cluster.files.insert("data-3".into(), None);
    cluster.replace(3);
    cluster.sleep(10 * SECOND);
    [0, 3].into_iter().for_each(|host| cluster.kill(host));
    assert_eq!(seal(&mut cluster, id), Err(Code::HostLost));
}

/// Host 3's receipt has version 0 of a source with so many flows, and of one flow from host 2. It then
/// saves a stand-in's version 9, and all who know of that go before the next receipt.
fn with_stale_receipt(width: usize, reads_early: bool) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(10);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, &[1], &vec![3; width]);
    add(&mut cluster, id, 1, &[2], &[3]);
    cluster.sleep(5 * SECOND);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.sleep(100 * MILLISECOND);
    if reads_early {
        assert_eq!(read(&mut cluster, 3, id), Ok(9));
    }
    assert!(copies(&cluster).contains(&(0, 3, 9)));
    cut_off(&mut cluster, 3);
    cluster.boot(0);
    (cluster, id)
}

#[test]
fn it_does_not_stand_for_another_version_than_the_last_opening_had() {
    for (width, stand_in_dies) in [(1, false), (1, true), (40, false), (40, true)] {
        let (mut cluster, id) = with_stale_receipt(width, false);
        stand_in_dies.then(|| cluster.kill(6));
        assert_eq!(seal(&mut cluster, id), Err(Code::HostLost));
    }
}

/// A second stand-in has version 0 again, so the sums agree with the receipt.
#[test]
fn no_reader_gets_other_bytes_than_a_verdict_that_rests_on_one() {
    for (width, reads_early) in [(1, true), (1, false), (40, true), (40, false)] {
        let (mut cluster, id) = with_stale_receipt(width, reads_early);
        cluster.files.insert("rerun".into(), Some(0));
        cluster.ok(5, id, rerun(1, 0, 6, 7));
        let verdict = seal(&mut cluster, id);
        cluster.files.insert("rerun".into(), None);
        cluster.network.cuts.clear();
        cluster.sleep(20 * SECOND);
        let expected = match reads_early {
            true => (Err(Code::HostLost), Ok(9)),
            false => (Ok(()), Err(Code::DataLost)),
        };
        assert_eq!((verdict, read(&mut cluster, 3, id)), expected);
    }
}

/// It lacks another flow, so it cannot compare its sum with the verdict's.
#[test]
fn nor_does_one_at_a_host_that_returns_with_only_some_flows() {
    for width in [1, 40] {
        let (mut cluster, id) = with_stale_receipt(width, false);
        cluster.files.insert("rerun".into(), Some(0));
        cluster.ok(5, id, rerun(1, 0, 6, 7));
        assert_eq!(seal(&mut cluster, id), Ok(()));
        cluster.files.insert("rerun".into(), None);
        cluster.kill(2);
        let flows = &mut cluster.disks.get_mut(&3).unwrap().flows;
        flows.retain(|key, _| key.with_copy(0).flow.batch == 0);
        cluster.network.cuts.clear();
        cluster.boot(3);
        assert_eq!(read(&mut cluster, 3, id), Err(Code::HostLost));
    }
}

/// The receipt has a stand-in's version. The host returns with part of a disk from before, and is cut off.
#[test]
fn nor_does_one_at_a_host_that_has_only_missed_the_verdict() {
    let mut cluster = Cluster::new(10);
    let id = saved_and_open(&mut cluster);
    let mut older = cluster.disks[&3].clone();
    older.flows.pop_last();
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.sleep(5 * SECOND);
    cluster.kill(2);
    cluster.kill(6);
    cluster.disks.insert(3, older);
    cluster.boot(3);
    cluster.sleep(100 * MILLISECOND);
    cut_off(&mut cluster, 3);
    cluster.boot(0);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(read(&mut cluster, 3, id), Err(Code::HostLost));
}

#[test]
fn it_tells_a_sender_that_has_lost_its_disk_what_its_source_was() {
    for (width, version) in [(1, 0), (1, 9), (40, 0), (40, 9)] {
        let mut cluster = Cluster::new(10);
        let id = cluster.id();
        cluster.ok(0, id, open());
        add(&mut cluster, id, 0, &[3], &vec![3; width]);
        cluster.sleep(5 * SECOND);
        cluster.files.insert("data-3".into(), Some(version));
        if version == 0 {
            // With no sum, it would wait for this writer.
            cluster.written.insert("data-3".into(), MILLISECOND);
        }
        cluster.boot(0);
        cluster.replace(3);
        let expected = (version == 0).then_some(()).ok_or(Code::SourceChanged);
        assert_eq!(seal(&mut cluster, id), expected);
        assert!(copies(&cluster).iter().all(|copy| copy.2 == 0));
    }
}

#[test]
fn it_outlasts_a_reroute_of_other_flows() {
    for steward_restarts in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = cluster.id();
        cluster.ok(0, id, open());
        add(&mut cluster, id, 0, &[1], &[3]);
        add(&mut cluster, id, 1, &[2], &[4]);
        cluster.sleep(5 * SECOND);
        cluster.kill(3);
        cluster.ok(5, id, reroute(0, &[], &[(4, 6)]));
        cluster.sleep(10 * SECOND);
        if steward_restarts {
            cluster.boot(0);
        }
        assert_eq!(seal(&mut cluster, id), Ok(()));
        cluster.replace(3);
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
    }
}

#[test]
fn it_proves_each_copy_of_a_host_that_returns_with_only_some() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, &[1, 2], &[3]);
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    cluster.boot(0);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    [1, 2].into_iter().for_each(|host| cluster.kill(host));
    cluster.disks.get_mut(&3).unwrap().flows.pop_last();
    cluster.boot(3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn it_is_looked_at_while_batches_keep_coming() {
    let limits = Config {
        host_timeout: 6 * SECOND,
        ..Config::default()
    };
    let mut cluster = Cluster::with(8, limits);
    let id = saved_and_open(&mut cluster);
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    cluster.boot(0);
    cluster.ok(5, id, Call::Status);
    cluster.network.delay = 10 * MILLISECOND;
    for number in 1..2_000 {
        let batch = shuffle(&[6], &[7]);
        cluster.start(5, id, Call::Add { number, batch });
        cluster.sleep(7 * MILLISECOND);
    }
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_receiver_that_has_restarted_may_finish_and_die_before_the_others() {
    for is_sealed in [false, true] {
        let mut cluster = Cluster::new(9);
        let id = saved_and_open(&mut cluster);
        for (number, from, to) in [(1, 8, 3), (2, 6, 7)] {
            let mut batch = shuffle(&[from], &[to]);
            batch.groups[0].senders[0].late = true;
            cluster.files.insert(format!("data-{from}"), None);
            cluster.ok(0, id, Call::Add { number, batch });
        }
        is_sealed.then(|| cluster.ok(0, id, Call::Seal));
        cluster.sleep(5 * SECOND);
        cluster.boot(3);
        cluster.files.remove("data-8");
        cluster.boot(8);
        cluster.sleep(20 * SECOND);
        cluster.kill(3);
        cluster.files.remove("data-6");
        cluster.boot(6);
        assert_eq!(seal(&mut cluster, id), Ok(()));
    }
}

/// Host 3 has all flows of a shuffle with 40 reducers, and dies after `meanwhile`. The steward restarts.
fn after_a_wide_shuffle(meanwhile: fn(&mut Cluster, CoflowId)) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, &[1], &[3; 40]);
    cluster.sleep(5 * SECOND);
    meanwhile(&mut cluster, id);
    cluster.kill(3);
    cluster.boot(0);
    (cluster, id)
}

#[test]
fn it_proves_the_copies_of_a_wide_shuffle_too() {
    for steward_restarts in [false, true] {
        let (mut cluster, id) = after_a_wide_shuffle(|_, _| {});
        assert!(seal(&mut cluster, id).is_ok());
        steward_restarts.then(|| cluster.boot(0));
        cluster.files.insert("data-1".into(), None);
        cluster.boot(1);
        cluster.disks.get_mut(&3).unwrap().flows.pop_last();
        cluster.boot(3);
        assert_eq!(read(&mut cluster, 3, id), Ok(0));
    }
}

#[test]
fn so_it_does_if_a_source_was_checked_and_the_disk_is_from_before() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, &[1], &[3; 40]);
    cluster.sleep(5 * SECOND);
    let mut older = cluster.disks[&3].clone();
    older.flows.pop_last();
    cluster.boot(1);
    cluster.sleep(20 * SECOND);
    cluster.kill(3);
    cluster.boot(0);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    cluster.files.insert("data-1".into(), None);
    cluster.disks.insert(3, older);
    cluster.boot(3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

/// The receipt has the second version, and the disk that returns has most flows of the first.
#[test]
fn a_wide_shuffles_other_version_is_not_served() {
    let mut cluster = Cluster::new(10);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let batch = shuffle(&[3], &[3; 40]);
    cluster.ok_unbound(0, id, Call::Add { number: 0, batch });
    // No receipt has the first yet.
    cluster.sleep(SECOND / 2);
    let first = cluster.disks[&3].clone();
    cluster.files.insert("data-3".into(), Some(9));
    cluster.boot(0);
    cluster.replace(3);
    cluster.sleep(20 * SECOND);
    assert_eq!(copies(&cluster)[0], (0, 3, 9));
    cluster.kill(3);
    cluster.boot(0);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    cluster.files.insert("data-3".into(), None);
    cluster.disks.insert(3, first);
    cluster.disks.get_mut(&3).unwrap().flows.pop_last();
    cluster.boot(3);
    assert_eq!(read(&mut cluster, 3, id), Err(Code::DataLost));
}

#[test]
fn a_wide_shuffles_sender_may_die_beside_it() {
    let (mut cluster, id) = after_a_wide_shuffle(|cluster, _| cluster.kill(1));
    assert_eq!(seal(&mut cluster, id), Ok(()));
    cluster.replace(1);
    cluster.replace(3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn a_wide_shuffle_may_have_been_read_there() {
    let (mut cluster, id) =
        after_a_wide_shuffle(|cluster, id| assert!(read(cluster, 3, id).is_ok()));
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_sender_may_restart_beside_it() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    cluster.boot(1);
    cluster.sleep(10 * SECOND);
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_senders_receipt_does_not_stand_for_another_version() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let mut receivers = [3; 40];
    receivers[0] = 4;
    add(&mut cluster, id, 0, &[1], &receivers);
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.sleep(100 * MILLISECOND);
    assert!(copies(&cluster).contains(&(0, 4, 9)));
    cluster.kill(6);
    cluster.boot(0);
    assert_eq!(seal(&mut cluster, id), Err(Code::HostLost));
}

/// Host 3 has saved its flows and died. Host 4 restarts, with or without one of its own.
fn restart_beside_it(loses_a_flow: bool) -> Result<(), Code> {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    loses_a_flow.then(|| cluster.disks.get_mut(&4).unwrap().flows.pop_last());
    cluster.boot(4);
    cluster.sleep(10 * SECOND);
    seal(&mut cluster, id)
}

#[test]
fn another_receiver_may_restart_beside_it() {
    assert_eq!(restart_beside_it(false), Ok(()));
}

#[test]
fn another_receiver_may_lose_a_flow_beside_it() {
    assert_eq!(restart_beside_it(true), Ok(()));
}

/// Whatever opens host 1's source again, and whichever other finished hosts die.
#[test]
fn a_finished_receiver_fails_nothing_however_long_the_coflow_stays_open() {
    let reopenings: [fn(&mut Cluster, CoflowId); 4] = [
        |cluster, _| cluster.boot(1),
        |cluster, _| cluster.replace(4),
        |cluster, id| _ = cluster.ok(5, id, reroute(0, &[], &[(4, 6)])),
        |cluster, id| _ = cluster.ok(5, id, rerun(0, 0, 1, 6)),
    ];
    for (kind, reopen) in reopenings.into_iter().enumerate() {
        for (width, others_die) in [(2, false), (2, true), (40, false), (40, true)] {
            let mut cluster = Cluster::new(10);
            let id = cluster.id();
            cluster.ok(0, id, open());
            add(&mut cluster, id, 0, &[1], &[3, 4].repeat(width / 2));
            add(&mut cluster, id, 1, &[2], &[3]);
            cluster.sleep(5 * SECOND);
            cluster.kill(3);
            reopen(&mut cluster, id);
            cluster.sleep(20 * SECOND);
            if others_die {
                cluster.kill(2);
                cluster.boot(0);
            }
            cluster.sleep(200 * SECOND);
            let case = format!("reopening {kind}, {width} flows, {others_die}");
            assert_eq!(cluster.ok(5, id, Call::Status).holdups, [], "{case}");
            assert_eq!(seal(&mut cluster, id), Ok(()), "{case}");
        }
    }
}

#[test]
fn nor_does_it_if_nobody_has_had_its_wide_sources_sum() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.digests_need_a_read = true;
    cluster.ok(0, id, open());
    add(&mut cluster, id, 0, &[1], &[3, 4].repeat(20));
    cluster.sleep(5 * SECOND);
    cluster.kill(3);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    cluster.replace(3);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}
