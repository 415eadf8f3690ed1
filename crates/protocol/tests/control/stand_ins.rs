//! A stand-in's bytes may differ from the former sender's, and a reader gets only one's.

use tagflow_protocol::request::{Call, Code, Location, Response, Trouble, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::reroutes::*;

#[test]
fn flows_that_a_dead_sender_delivered_stay_if_its_stand_in_has_the_same_bytes() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.kill(1);
    cluster.kill(3);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    assert_eq!(
        cluster.ok(5, id, Call::Watch(Vec::new())).troubles,
        [(1, Trouble::Silent)]
    );
    cluster.ok(5, id, reroute(1, &[(1, 7)], &[]));
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    assert_eq!([4, 6].map(|host| flows_received(&cluster, host)), [2, 2]);
}

#[test]
fn other_bytes_replace_them_unless_a_reader_may_have_the_old_ones() {
    for read in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        if read {
            cluster.call(4, id, locate(0, 1));
        }
        cluster.files.insert("rerun".into(), Some(9));
        cluster.call(5, id, rerun(0, 0, 1, 6));
        cluster.ok(5, id, Call::Seal);
        if read {
            assert_eq!(fails(&mut cluster, id), Code::SourceChanged);
        } else {
            completes(&mut cluster, id);
            assert_eq!([3, 4].map(|host| flows_received(&cluster, host)), [3, 3]);
        }
    }
}

#[test]
fn they_also_replace_a_copy_that_cannot_be_read() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let key = *cluster.disks[&3].flows.keys().next().unwrap();
    cluster.kill(1);
    cluster.unreadable.insert(key);
    cluster.on(3, |host, now| host.handle_damage(now, key));
    cluster.sleep(SECOND);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    assert_eq!(read_first(&mut cluster, id), Ok(9));
}

#[test]
fn a_former_senders_copy_on_an_old_disk_is_not_served() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let mut backup = cluster.disks[&3].clone();
    backup.flows.retain(|key, _| key.flow.index == 0);
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.kill(3);
    cluster.disks.insert(3, backup);
    cluster.boot(3);
    let served = (0..20).find_map(|_| match cluster.call(3, id, locate(0, 0)) {
        Response::Located(Location { key, .. }) => Some(cluster.disks[&3].flows[&key].sums),
        _ => (cluster.sleep(SECOND), None).1,
    });
    assert_eq!(served, Some(Some(sums_of(9))));
}

/// An open coflow whose first sender was run again with other bytes, and host 3's disk from before.
fn rerun_with_backup() -> (Cluster, CoflowId, Disk) {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let backup = cluster.disks[&3].clone();
    cluster.files.insert("rerun".into(), Some(9));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.sleep(SECOND);
    (cluster, id, backup)
}

fn boot_from(cluster: &mut Cluster, host: HostId, disk: Disk) {
    cluster.kill(host);
    cluster.disks.insert(host, disk);
    cluster.boot(host);
}

/// The version of the first flow that host 3 serves.
fn read_first(cluster: &mut Cluster, id: CoflowId) -> Result<u64, Code> {
    match cluster.call(3, id, locate(0, 0)) {
        Response::Located(Location { key, .. }) => {
            let sums = cluster.disks[&3].flows[&key].sums;
            Ok((0..10).find(|&it| sums == Some(sums_of(it))).unwrap())
        }
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

#[test]
fn nor_is_it_served_by_a_host_that_comes_back_as_the_verdict_is_chosen() {
    let mut completed = 0;
    for steps in 0..20 {
        let (mut cluster, id, backup) = rerun_with_backup();
        cluster.start(0, id, Call::Seal);
        (0..steps).for_each(|_| _ = cluster.step(u64::MAX));
        // The keepers are slow, so host 3 has its share before the verdict is chosen.
        cluster.network.deaf_to_control.extend([1, 2, 4, 5, 6, 7]);
        boot_from(&mut cluster, 3, backup);
        cluster.sleep(100 * MILLISECOND);
        cluster.network.deaf_to_control.clear();
        if cluster.ok(5, id, Call::Wait).verdict == Some(Verdict::Complete) {
            completed += 1;
            let served = (0..20).find_map(|_| {
                cluster.sleep(SECOND);
                read_first(&mut cluster, id).ok()
            });
            assert_eq!(served, Some(9), "after {steps} steps");
        }
    }
    assert!(completed > 0);
}

#[test]
fn before_the_verdict_a_restarted_receiver_serves_only_what_the_stand_in_has() {
    for old in [false, true] {
        let (mut cluster, id, backup) = rerun_with_backup();
        assert_eq!(read_first(&mut cluster, id), Ok(9));
        match old {
            true => boot_from(&mut cluster, 3, backup),
            false => cluster.boot(3),
        }
        assert_eq!(read_first(&mut cluster, id), Ok(9));
    }
}

#[test]
fn a_stand_in_proves_a_moved_flow_while_another_sender_is_down() {
    for (old, stand_in_lives) in [(false, true), (true, true), (true, false)] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        let mut disk = cluster.disks[&3].clone();
        let version = if old { 9 } else { 0 };
        cluster.files.insert("rerun".into(), Some(version));
        cluster.ok(5, id, rerun(0, 0, 1, 6));
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(SECOND);
        cluster.kill(2);
        if !stand_in_lives {
            cluster.kill(6);
        }
        disk.flows.retain(|key, _| key.flow.index == 0);
        boot_from(&mut cluster, 3, disk);
        // By now the steward answers at once that host 2 is lost.
        cluster.sleep(100 * SECOND);
        let expected = stand_in_lives.then_some(version).ok_or(Code::HostLost);
        assert_eq!(read_first(&mut cluster, id), expected);
    }
}

#[test]
fn a_former_senders_copy_is_fetched_again_before_any_reader_is_refused() {
    for stand_in_forgets in [false, true] {
        let (mut cluster, id, backup) = rerun_with_backup();
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(SECOND);
        if stand_in_forgets {
            cluster.replace(6);
        }
        boot_from(&mut cluster, 3, backup);
        assert_eq!(read_first(&mut cluster, id), Ok(9));
        assert_eq!(cluster.stored_bytes(3), 2 * FLOW_BYTES);
    }
}

#[test]
fn a_stand_in_does_not_vouch_that_a_reader_began_with_its_copy() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    let read = cluster.call(6, id, locate(0, 0));
    assert!(matches!(
        read,
        Response::Located(Location {
            original: false,
            ..
        })
    ));
}

#[test]
fn a_copy_that_the_verdict_counted_in_this_boot_needs_no_proof() {
    let (mut cluster, id, _) = rerun_with_backup();
    cluster.boot(3);
    cluster.sleep(10 * SECOND);
    cluster.ok(5, id, Call::Seal);
    cluster.ok(5, id, Call::Wait);
    cluster.files.insert("rerun".into(), None);
    cluster.files.insert("data-2".into(), None);
    let mut keys = cluster.disks[&3].flows.keys();
    let other = *keys.find(|key| key.with_copy(0).flow.index == 2).unwrap();
    cluster.unreadable.insert(other);
    cluster.on(3, |host, now| host.handle_damage(now, other));
    cluster.sleep(SECOND);
    assert_eq!(read_first(&mut cluster, id), Ok(9));
}

#[test]
fn a_receiver_that_has_restarted_takes_no_other_bytes_though_the_sender_has_confirmed_its_copy() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    assert_eq!(read_first(&mut cluster, id), Ok(0));
    for host in [3, 1] {
        cluster.boot(host);
        cluster.sleep(10 * SECOND);
    }
    cluster.files.insert("rerun".into(), Some(9));
    cluster.call(5, id, rerun(0, 0, 1, 6));
    cluster.ok(5, id, Call::Seal);
    assert_eq!(fails(&mut cluster, id), Code::SourceChanged);
}

#[test]
fn an_unproven_copy_is_served_as_soon_as_a_read_error_has_passed() {
    let (mut cluster, id, _) = rerun_with_backup();
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.files.insert("rerun".into(), Some(8));
    // The moved flow has to be read for its digest, as after a restart in mid-flow.
    let mut flows = cluster.disks[&3].flows.iter();
    let (&key, &right) = flows.find(|it| it.0.with_copy(0).flow.index == 0).unwrap();
    let mut disk = cluster.disks[&3].clone();
    disk.flows
        .get_mut(&key)
        .unwrap()
        .sums
        .as_mut()
        .unwrap()
        .digest = None;
    boot_from(&mut cluster, 3, disk);
    cluster.disks.get_mut(&3).unwrap().flows.insert(key, right);
    cluster.unreadable.insert(key);
    assert_eq!(read_first(&mut cluster, id), Err(Code::DataLost));
    cluster.unreadable.clear();
    assert_eq!(read_first(&mut cluster, id), Ok(9));
}

#[test]
fn a_reader_that_waits_for_the_stand_ins_word_is_served_by_the_verdict() {
    let (mut cluster, id, _) = rerun_with_backup();
    cluster.network.cuts.insert((6, 3));
    cluster.boot(3);
    let request = cluster.start(3, id, locate(0, 0));
    cluster.sleep(SECOND);
    assert!(cluster.take_reply(request).is_none());
    cluster.ok(5, id, Call::Seal);
    cluster.sleep(10 * SECOND);
    let reply = cluster.take_reply(request);
    assert!(matches!(reply, Some(Response::Located { .. })), "{reply:?}");
}

#[test]
fn declared_sizes_also_bind_the_bytes_that_replace_saved_ones() {
    let mut cluster = Cluster::new(8);
    let (id, mut batch) = (cluster.id(), shuffle(&[1], &[3]));
    batch.groups[0].senders[0].bytes = None;
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    cluster.kill(1);
    cluster.flow_bytes /= 2;
    cluster.call(5, id, reroute(0, &[(1, 6)], &[]));
    cluster.ok(5, id, Call::Seal);
    assert_eq!(fails(&mut cluster, id), Code::SourceChanged);
}

/// The flow that is lost is the other sender's.
#[test]
fn a_copy_is_proved_alone_when_another_and_every_source_are_gone() {
    for (was_read, old) in [(false, false), (true, false), (false, true)] {
        let (mut cluster, id, backup) = rerun_with_backup();
        if was_read {
            assert_eq!(read_first(&mut cluster, id), Ok(9));
        }
        // A disk from before the reroute has no proofs.
        let records = backup.records;
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(MILLISECOND);
        for path in ["rerun", "data-1", "data-2"] {
            cluster.files.insert(path.into(), None);
        }
        let mut disk = cluster.disks[&3].clone();
        if was_read {
            disk.records = records;
        } else if old {
            disk.flows = backup.flows;
        }
        disk.flows.retain(|key, _| key.with_copy(0).flow.index == 0);
        boot_from(&mut cluster, 3, disk);
        let expected = if old { Err(Code::DataLost) } else { Ok(9) };
        assert_eq!(read_first(&mut cluster, id), expected);
    }
}

#[test]
fn an_old_disk_of_a_failed_coflow_serves_its_copy_only_if_no_reader_has_had_another() {
    for was_read in [false, true] {
        let (mut cluster, id, backup) = rerun_with_backup();
        cluster.ok(5, id, Call::Cancel);
        if was_read {
            assert_eq!(read_first(&mut cluster, id), Ok(9));
        }
        boot_from(&mut cluster, 3, backup);
        let expected = if was_read {
            Err(Code::Cancelled)
        } else {
            Ok(0)
        };
        assert_eq!(read_first(&mut cluster, id), expected);
    }
}

/// Has host 3 come back with only its first flow, when no source is left.
fn lose_all_but_the_first(cluster: &mut Cluster) {
    for path in ["rerun", "data-1", "data-2"] {
        cluster.files.insert(path.into(), None);
    }
    let mut disk = cluster.disks[&3].clone();
    disk.flows.retain(|key, _| key.with_copy(0).flow.index == 0);
    boot_from(cluster, 3, disk);
}

#[test]
fn so_it_is_on_a_receiver_that_was_down_at_the_verdict() {
    let (mut cluster, id, _) = rerun_with_backup();
    cluster.kill(3);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    lose_all_but_the_first(&mut cluster);
    assert_eq!(read_first(&mut cluster, id), Ok(9));
    cluster.ok(5, id, Call::Release);
    cluster.sleep(SECOND);
    let is_a_members = |key: &&Vec<u8>| matches!(key[1], 6..10 | 13);
    assert_eq!(cluster.disks[&3].records.keys().find(is_a_members), None);
}

/// Host 4 restarts and takes a flow from a second opening. Host 3 has nothing from that source.
#[test]
fn another_receivers_versions_cast_no_doubt_on_a_copy() {
    let mut cluster = Cluster::new(8);
    let (id, mut batch) = (cluster.id(), shuffle(&[1, 2], &[3]));
    batch.groups.extend(shuffle(&[6], &[4]).groups);
    cluster.ok(0, id, open());
    cluster.ok_unbound(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    let (records, backup) = (cluster.disks[&3].records.clone(), cluster.disks[&4].clone());
    cluster.files.insert("data-6".into(), Some(9));
    [4, 6].into_iter().for_each(|host| cluster.replace(host));
    cluster.sleep(10 * SECOND);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.disks.get_mut(&3).unwrap().records = records;
    lose_all_but_the_first(&mut cluster);
    assert_eq!(read_first(&mut cluster, id), Ok(0));
    boot_from(&mut cluster, 4, backup);
    let read = cluster.call(4, id, locate(0, 2));
    assert!(
        matches!(read, Response::Located(Location { digest, .. }) if digest == sums_of(9).digest),
        "{read:?}"
    );
}

#[test]
fn the_proofs_of_many_batches_are_each_stored_once() {
    let (mut cluster, id, _) = rerun_with_backup();
    let mut written = 0;
    for number in 1..=100 {
        let (before, batch) = (cluster.disks[&3].records.clone(), shuffle(&[2], &[3]));
        cluster.ok(0, id, Call::Add { number, batch });
        cluster.sleep(20 * MILLISECOND);
        let records = cluster.disks[&3].records.iter();
        let new = records.filter(|&(key, value)| key[1] == 13 && before.get(key) != Some(value));
        written += new.map(|(_, value)| value.len()).sum::<usize>();
    }
    assert!((1_600..3_200).contains(&written), "{written}");
}

#[test]
fn a_read_ends_though_the_stand_in_is_dead_and_the_receiver_has_restarted() {
    for (was_read, expected) in [(true, Ok(0)), (false, Err(Code::HostLost))] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        cluster.ok(5, id, reroute(0, &[(1, 6)], &[]));
        cluster.sleep(5 * SECOND);
        if was_read {
            assert_eq!(crate::readings::read(&mut cluster, 3, id), Ok(0));
        }
        cluster.kill(6);
        cluster.boot(3);
        let start = cluster.now;
        assert_eq!(crate::readings::read(&mut cluster, 3, id), expected);
        assert!(cluster.now - start < 75 * SECOND);
        cluster.ok(5, id, Call::Seal);
        assert_eq!(
            cluster.ok(5, id, Call::Wait).verdict,
            Some(tagflow_protocol::request::Verdict::Complete)
        );
        assert_eq!(crate::readings::read(&mut cluster, 3, id), Ok(0));
    }
}
