//! A store on several disks, of which one is slow, full, hung, dead or missing.

use super::*;

const IDLE_BYTES: usize = 256 << 10;

fn disks(count: usize) -> Vec<MemoryDisk> {
    (0..count).map(|_| MemoryDisk::default()).collect()
}

fn open(disks: &[MemoryDisk]) -> Host {
    Host::on_all(disks, Options::default()).unwrap()
}

/// Small flows of one coflow, one after another.
fn save_flows(host: &mut Host, coflow: u64) -> Vec<Flow> {
    let flows: Vec<_> = (0..40).map(|n| Flow::new(coflow, n, 30_000)).collect();
    flows.iter().for_each(|flow| host.save(*flow));
    flows
}

fn has_journal(disk: &MemoryDisk) -> bool {
    (disk.state().files.iter()).any(|file| file.durable.iter().any(|byte| *byte > 0))
}

fn written(host: &Host) -> Vec<u64> {
    let disks = host.store.stats().disks;
    disks.iter().map(|disk| disk.bytes_written).collect()
}

#[test]
fn a_dead_disk_takes_only_its_own_flows_and_can_be_replaced() {
    for dead in [0, 2] {
        let disks = disks(4);
        let mut host = open(&disks);
        host.set("key", Some(b"value"));
        let old = save_flows(&mut host, 1);
        disks[dead].state().dead = true;
        let new = save_flows(&mut host, 2);
        host.set("later", Some(b"value"));
        host.wait(|host| !host.lost.is_empty());
        assert!((4..20).contains(&host.lost.len()), "{}", host.lost.len());
        for flow in old.iter().chain(&new) {
            let is_lost = host.lost.contains(&flow.key);
            assert_eq!(host.read(*flow, 0..30_000).is_err(), is_lost);
        }
        let stats = host.store.stats();
        assert!(stats.fault.is_none() && stats.disks[dead].fault.is_some());

        *disks[dead].state() = Default::default();
        host.wait(|host| host.notices.iter().any(|n| n.contains("works again")));
        let before = written(&host)[dead];
        let newest = save_flows(&mut host, 3);
        assert!(written(&host)[dead] > before);
        drop(host);
        let host = open(&disks);
        assert_eq!(host.found.records.len(), 2);
        (new.iter().chain(&newest)).for_each(|flow| host.assert_holds(*flow));
    }
}

#[test]
fn any_one_disk_may_be_missing_at_a_start_and_loses_nothing_if_it_returns() {
    let disks = disks(3);
    let mut host = open(&disks);
    host.set("key", Some(b"value"));
    let flows = save_flows(&mut host, 1);
    let has_key = |disk: &MemoryDisk| {
        let files = &disk.state().files;
        (files.iter()).any(|file| file.durable.windows(5).any(|bytes| bytes == b"value"))
    };
    eventually("every disk has the record", || disks.iter().all(has_key));
    host.set("index", None);
    drop(host);

    // The first disk has the latest journal, so it goes last: a journal that lags is like an old disk.
    for missing in [2, 1] {
        let mut rest = disks.clone();
        rest[missing] = MemoryDisk::default();
        let mut host = open(&rest);
        assert_eq!(host.found.records, [(b"key".to_vec(), b"value".to_vec())]);
        assert_eq!(host.found.flows.len(), 40);
        host.wait(|host| !host.lost.is_empty());
        assert!((15..38).contains(&(40 - host.lost.len())));
        for flow in &flows {
            let is_lost = host.lost.contains(&flow.key);
            assert_eq!(host.read(*flow, 0..30_000).is_err(), is_lost);
        }
        assert!(host.found.flows.iter().all(|flow| flow.durable == 30_000));
        host.set("index", None);
    }
    let host = open(&disks);
    flows.iter().for_each(|flow| host.assert_holds(*flow));
    drop(host);
    disks[0].state().dead = true;
    assert_eq!(open(&disks).found.records.len(), 1);
}

#[test]
fn a_flow_of_a_missing_disk_can_be_saved_again_beside_its_old_copy() {
    let disks = disks(2);
    let (whole, begun) = (Flow::new(1, 0, 30_000), Flow::new(1, 1, 30_000));
    let mut host = open(&disks[..1]);
    host.save(whole);
    host.append(begun, 0..10_000);
    host.wait_for_pieces();
    drop(host);
    let host = open(&disks);
    eventually("the other disk has the index", || has_journal(&disks[1]));
    drop(host);

    let mut host = open(&[MemoryDisk::default(), disks[1].clone()]);
    assert_eq!(host.durable_at_boot(whole), Some(30_000));
    assert_eq!(host.durable_at_boot(begun), Some(0));
    host.wait(|host| host.lost == [whole.key]);
    let key = whole.key.with_copy(1);
    for flow in [Flow { key, ..whole }, begun] {
        host.save(flow);
        host.assert_holds(flow);
    }
    host.set("index", None);
    drop(host);
    open(&disks).assert_holds(whole);
}

#[test]
fn a_disk_that_hangs_holds_up_neither_bytes_nor_records() {
    let disks = disks(2);
    let mut host = open(&disks);
    disks[0].hold_syncs(Some(""));
    host.set("key", Some(b"value"));
    let flows = save_flows(&mut host, 1);
    flows.iter().for_each(|flow| host.assert_holds(*flow));
    disks[0].hold_syncs(None);
    drop(host);
    let host = open(&disks);
    assert_eq!(host.found.records.len(), 1);
    flows.iter().for_each(|flow| host.assert_holds(*flow));
}

/// How a disk's measured rate counts is tested in `placement.rs`, where no thread can be late.
#[test]
fn one_flow_uses_every_disk_when_they_are_the_limit_and_a_slow_one_gets_less() {
    let disks = disks(3);
    // A sync in memory copies the whole file, and must stay quick.
    let options = Options {
        segment_bytes: 1,
        ..Options::default()
    };
    let mut host = Host::on_all(&disks, options).unwrap();
    let flow = Flow::new(1, 0, 24 << 20);
    disks
        .iter()
        .for_each(|disk| disk.hold_syncs(Some("segment")));
    host.append(flow, 0..flow.meta.length);
    eventually("each has a write", || {
        disks.iter().all(|disk| disk.state().holding > 0)
    });
    disks[..2].iter().for_each(|disk| disk.hold_syncs(None));
    host.wait_for_pieces();
    disks[2].hold_syncs(None);
    let [a, b] = [0, 1].map(|disk| written(&host)[disk]);
    let slow = disks[2].state().used() as u64;
    assert!(a > 0 && b > 0 && slow < (a + b) / 4, "{a}, {b}, {slow}");
    host.assert_holds(flow);
}

/// A late thread can make the others look as slow for a while, so it takes the first round without one.
#[test]
fn a_disk_whose_writes_prove_slow_gets_no_more_flows() {
    let disks = disks(3);
    disks[2].state().block_time = Duration::from_millis(10);
    let (mut host, mut round) = (open(&disks), 0);
    eventually("it gets none of forty flows", || {
        round += 2;
        // Each disk is the home of some of these, and so is timed.
        (0..12).for_each(|index| host.save(Flow::new(round, index, 100_000)));
        let before = written(&host);
        save_flows(&mut host, round + 1);
        let gained = [0, 1, 2].map(|disk| written(&host)[disk] > before[disk]);
        host.store.discard(Flow::new(round, 0, 0).key.ticket);
        host.store.discard(Flow::new(round + 1, 0, 0).key.ticket);
        before[2] > 0 && gained == [true, true, false]
    });
}

#[test]
fn a_disk_that_only_seemed_slow_gets_flows_again() {
    let disks = disks(2);
    disks[0].state().block_time = Duration::from_millis(10);
    let (mut host, mut round) = (open(&disks), 0);
    let mut gets_any = |host: &mut Host| {
        round += 2;
        (0..12).for_each(|index| host.save(Flow::new(round, index, 100_000)));
        let before = written(host)[0];
        save_flows(host, round + 1);
        (0..2).for_each(|n| host.store.discard(Flow::new(round + n, 0, 0).key.ticket));
        written(host)[0] > before
    };
    eventually("it is left out", || !gets_any(&mut host));
    disks[0].state().block_time = Duration::ZERO;
    eventually("it is used", || gets_any(&mut host));
}

#[test]
fn space_adds_up_and_a_full_disk_leaves_its_flows_to_the_others() {
    let disks = disks(2);
    disks[0].state().capacity = Some(100 << 20);
    disks[1].state().capacity = Some(200 << 20);
    let mut host = open(&disks);
    assert_eq!((host.store.capacity_bytes() * 64 / 63) >> 20, 270);
    disks[1].state().capacity = Some(IDLE_BYTES);
    assert!(host.store.free_bytes() < 90 << 20);
    let flows = save_flows(&mut host, 1);
    flows.iter().for_each(|flow| host.assert_holds(*flow));
    assert!(written(&host)[1] == 0 && host.store.stats().failures == 0);
}

#[test]
fn directories_on_one_file_system_share_its_space() {
    let root = tempfile::tempdir().unwrap();
    let capacity = |names: &[&str]| {
        let paths: Vec<_> = names.iter().map(|name| root.path().join(name)).collect();
        let (store, _) = Store::open(&paths, Options::default(), || {}).unwrap();
        store.capacity_bytes()
    };
    assert_eq!(capacity(&["a"]), capacity(&["a", "b"]));
}

#[test]
fn a_disk_can_be_added_in_any_place_but_not_one_of_another_store() {
    let (disks, flow) = (disks(3), Flow::new(1, 0, 9_000));
    for disk in &disks[1..] {
        let mut host = Host::on(disk, Options::default());
        host.save(flow);
        host.set("key", Some(b"value"));
    }
    let refusal = Host::on_all(&disks, Options::default()).err();
    assert!(matches!(refusal, Some(Error::Unrelated(..))));
    let host = open(&disks[..2]);
    assert_eq!(host.found.records.len(), 1);
    host.assert_holds(flow);
}

#[test]
fn a_disk_keeps_its_free_space_while_another_has_room() {
    let disks = disks(2);
    disks[1].state().capacity = Some(100 << 20);
    let options = Options {
        keep_free_bytes: Some(200 << 20),
        ..Options::default()
    };
    let mut host = Host::on_all(&disks, options).unwrap();
    save_flows(&mut host, 1);
    assert_eq!(written(&host)[1], 0);
}

#[test]
fn a_journal_that_missed_a_start_is_the_older_however_long_it_is() {
    let disks = disks(2);
    let mut host = open(&disks);
    host.set("key", Some(b"first"));
    eventually("the other copy catches up", || has_journal(&disks[1]));
    disks[1].state().dead = true;
    (0..50).for_each(|_| host.set("key", Some(b"second")));
    drop(host);
    (disks[0].state().dead, disks[1].state().dead) = (true, false);
    open(&disks).set("key", Some(b"third"));
    disks[0].state().dead = false;
    let records = open(&disks).found.records;
    assert_eq!(records, [(b"key".to_vec(), b"third".to_vec())]);
}

#[test]
fn a_dead_disk_is_not_replaced_by_one_of_another_store() {
    let (disks, flow) = (disks(3), Flow::new(9, 0, 9_000));
    let mut other = Host::on(&disks[2], Options::default());
    other.save(flow);
    other.set("key", Some(b"value"));
    drop(other);
    let mut host = open(&disks[..2]);
    disks[1].state().dead = true;
    save_flows(&mut host, 1);
    std::mem::swap(&mut *disks[1].state(), &mut *disks[2].state());
    eventually("it is refused", || {
        let fault = host.store.stats().disks.remove(1).fault;
        fault.is_some_and(|fault| fault.contains("one store"))
    });
    drop(host);
    Host::on(&disks[1], Options::default()).assert_holds(flow);
}

#[test]
fn a_disk_can_be_removed_once_its_segments_are_moved() {
    let root = tempfile::tempdir().unwrap();
    let paths = ["a", "b"].map(|name| root.path().join(name));
    let open = |paths| Host::start(|notify| Store::open(paths, Options::default(), notify));
    let flows = save_flows(&mut open(&paths[..]).unwrap(), 1);
    for name in std::fs::read_dir(&paths[0])
        .unwrap()
        .flatten()
        .map(|f| f.file_name())
    {
        if name.to_string_lossy().starts_with("segment") {
            std::fs::rename(paths[0].join(&name), paths[1].join(&name)).unwrap();
        }
    }
    let host = open(&paths[1..]).unwrap();
    flows.iter().for_each(|flow| host.assert_holds(*flow));
}
