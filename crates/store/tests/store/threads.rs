//! A thread that is late, the caller's or the store's, holds up only what it has in hand.

use super::*;

#[test]
fn a_discard_takes_the_pieces_appended_before_it_whenever_they_are_handed_over() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let [kept, gone] = [0, 1].map(|index| Flow::new(1, index, 20));
    let (old, new) = (vec![0xee; 20], gone.bytes(0..20));
    let late = host.store.append(gone.piece(0..20), &old);
    host.store.discard_flow(gone.key);
    let fresh = host.store.append(gone.piece(0..20), &new);
    host.appended_bytes += 40;
    // The discard is synced and forgotten before the late piece comes.
    host.set("key", None);
    host.set("key", None);
    drop(fresh);
    drop(late);
    host.save(kept);
    [kept, gone].iter().for_each(|f| host.assert_holds(*f));
    drop(host);
    let host = Host::on(&disk, Options::default());
    [kept, gone].iter().for_each(|f| host.assert_holds(*f));
}

#[test]
fn a_lent_thread_that_stays_away_holds_up_no_job() {
    use std::sync::mpsc::channel;

    let host = Host::on(&MemoryDisk::default(), Options::default());
    let ((lend, lent), (_until_the_end, end)) = (channel(), channel::<()>());
    let end = std::sync::Mutex::new(Some(end));
    host.store.lend_threads(move || {
        let end = end.lock().unwrap().take();
        let _ = lend.send(());
        let _ = end.map(|end| end.recv());
    });
    let (mut tokens, mut is_away) = (0, false);
    // A thread that has another job to do only notifies.
    while !is_away {
        assert!(tokens < 1_000, "no thread is lent");
        host.store.poll();
        host.store.persist("key".into(), None, Some(tokens));
        host.store.commit();
        is_away = lent.recv_timeout(Duration::from_millis(50)).is_ok();
        tokens += 1;
    }
    host.store.persist("key".into(), None, Some(tokens));
    host.store.commit();
    let began = std::time::Instant::now();
    let is_last = |it: &Event| matches!(it, Event::Persisted(token) if *token == tokens);
    while !host.store.poll().iter().any(is_last) {
        assert!(
            began.elapsed() < PATIENCE,
            "the record waits for that thread"
        );
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_late_piece_does_not_bring_a_released_coflow_back() {
    let mut host = Host::on(&MemoryDisk::default(), Options::default());
    let (gone, bytes) = (Flow::new(1, 0, 20), [0; 20]);
    let late = host.store.append(gone.piece(0..20), &bytes);
    host.appended_bytes += 20;
    // So many that freeing them one inside another would overflow the stack.
    (1..200_000).for_each(|coflow| host.store.discard(Flow::new(coflow, 0, 0).key.ticket));
    host.set("key", None);
    drop(late);
    host.wait_for_pieces();
    assert_eq!(host.store.stats().flows, 0);
}

#[test]
fn pieces_from_many_threads_make_whole_flows() {
    let mut host = Host::on(&MemoryDisk::default(), Options::default());
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 4_000_000));
    std::thread::scope(|scope| {
        for lane in 0..4 {
            let store = &host.store;
            scope.spawn(move || {
                for start in (lane * 50_000..4_000_000).step_by(200_000) {
                    for flow in flows {
                        let range = start..start + 50_000;
                        store.append(flow.piece(range.clone()), &flow.bytes(range));
                    }
                }
            });
        }
    });
    host.appended_bytes += 12_000_000;
    host.wait_for_pieces();
    assert!(host.whole.iter().all(|(_, sums)| sums.digest.is_some()));
    flows.iter().for_each(|flow| host.assert_holds(*flow));
}

#[test]
fn threads_that_write_to_memory_themselves_save_whole_flows_and_heed_discards() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut host = Host::in_directory(dir.path(), Options::default()).unwrap();
    let (length, step) = (24_000_000, 300_000);
    let (kept, gone) = (Flow::new(1, 0, length), Flow::new(2, 0, length));
    std::thread::scope(|scope| {
        for lane in 0..4 {
            let (store, mut sheet) = (&host.store, tagflow_store::Sheet::default());
            scope.spawn(move || {
                for start in (lane * step..length).step_by(4 * step as usize) {
                    let (near, far) = (0..1_000, 1_005..1_005 + step as usize);
                    let pieces = [
                        gone.piece(start..start + 1_000),
                        kept.piece(start..start + step),
                    ];
                    sheet[far.clone()].copy_from_slice(&kept.bytes(pieces[1].range()));
                    let fill =
                        store.append_all(pieces.into_iter().zip([&sheet[near], &sheet[far]]));
                    let written = sheet.locate(fill);
                    store.discard_flow(gone.key);
                    sheet.save(written);
                }
            });
        }
    });
    host.appended_bytes += length + length / step * 1_000;
    host.wait_for_pieces();
    host.set("key", None);
    drop(host);
    let host = Host::in_directory(dir.path(), Options::default()).unwrap();
    host.assert_holds(kept);
    assert_eq!(host.store.stats().flows, 1);
}

/// Appends a flow whose thread then sticks in its sync.
fn stick_one_write(disk: &MemoryDisk, host: &mut Host, flow: Flow) {
    disk.state().holds_left = Some(1);
    disk.hold_syncs(Some("segment"));
    host.append(flow, 0..flow.meta.length);
    eventually("its thread sticks", || disk.state().holding == 1);
    // A small write waits a moment for the last, and nothing but a later call looks again.
    std::thread::sleep(Duration::from_millis(1));
}

#[test]
fn a_stuck_write_holds_up_no_other_and_both_outlast_a_crash() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let [stuck, small, large] = [(0, 10), (1, 10), (2, 5 << 20)].map(|(n, l)| Flow::new(1, n, l));
    stick_one_write(&disk, &mut host, stuck);
    for flow in [small, large] {
        host.append(flow, 0..flow.meta.length);
        host.wait(|host| host.whole.iter().any(|(key, _)| *key == flow.key));
    }
    // The journal now knows of pieces with later numbers than the stuck one's.
    host.set("index", None);
    disk.hold_syncs(None);
    host.wait_for_pieces();
    drop(host);
    let host = Host::on(&disk, Options::default());
    [stuck, small, large]
        .iter()
        .for_each(|f| host.assert_holds(*f));
}

#[test]
fn a_discard_catches_a_stuck_write() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let (stuck, other) = (Flow::new(1, 0, 10), Flow::new(2, 0, 10));
    stick_one_write(&disk, &mut host, stuck);
    host.store.discard(stuck.key.ticket);
    host.append(other, 0..10);
    host.wait(|host| !host.saved.is_empty());
    host.set("index", None);
    disk.hold_syncs(None);
    host.wait_for_pieces();
    assert_eq!(host.store.stats().flows, 1);
    drop(host);
    assert_eq!(Host::on(&disk, Options::default()).found.flows.len(), 1);
}

#[test]
fn a_stuck_commit_holds_up_only_the_coflows_that_it_concerns() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let (concerned, other) = (Flow::new(1, 0, 10), Flow::new(2, 0, 10));
    disk.hold_syncs(Some("journal"));
    host.store.discard_flow(concerned.key);
    host.append(concerned, 0..10);
    eventually("the commit sticks", || {
        disk.state().holding == 1 && host.store.stats().flows == 1
    });
    host.append(other, 0..10);
    host.wait(|host| !host.saved.is_empty());
    let saved: Vec<_> = host.saved.iter().map(|piece| piece.key).collect();
    disk.hold_syncs(None);
    assert_eq!(saved, [other.key]);
    host.wait_for_pieces();
}

#[test]
fn snapshots_and_large_discards_that_are_taken_in_steps_lose_nothing_and_bring_nothing_back() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let flows = |coflow| (0..3_000).map(move |index| Flow::new(coflow, index, 20));
    let mut live = std::collections::BTreeSet::new();
    for round in 0..30 {
        // The record is too large for the journal's room, so its commit is a snapshot.
        let coflow = round * 7 % 10;
        let value = (round % 2 == 0).then(|| vec![0; 2 << 20]);
        host.store.persist(vec![1], value, Some(round));
        host.store.commit();
        host.store.discard(Flow::new(coflow, 0, 0).key.ticket);
        live.remove(&coflow);
        for half in [0..10, 10..20].into_iter().filter(|_| round % 3 > 0) {
            flows(coflow).for_each(|flow| host.append(flow, half.clone()));
            live.insert(coflow);
        }
        host.wait_for_pieces();
    }
    host.store.persist(vec![2], None, Some(99));
    host.wait(|host| host.tokens.contains(&99));
    let bytes = |host: &Host| host.store.stats().disk_bytes;
    drop(host);

    let host = Host::on(&disk, Options::default());
    assert_eq!(host.found.flows.len(), live.len() * 3_000);
    (live.iter().flat_map(|coflow| flows(*coflow))).for_each(|flow| host.assert_holds(flow));
    for coflow in live {
        host.store.discard(Flow::new(coflow, 0, 0).key.ticket);
    }
    host.store.commit();
    eventually("all space is free", || bytes(&host) == 0);
}

#[test]
fn records_do_not_wait_for_a_large_snapshot_and_outlast_a_crash_before_or_after_it() {
    for finishes in [false, true] {
        let disk = MemoryDisk::default();
        let mut host = Host::on(&disk, Options::default());
        let generation = |name: &str| disk.contents(name)[12];
        let spare = || {
            disk.journals()
                .into_iter()
                .min_by_key(|name| generation(name))
        };
        let large = Flow::new(1, 0, 0).bytes(0..400_000);
        host.set("large", Some(&large));
        let spare = &*spare().unwrap().leak();
        let before = generation(spare);
        disk.hold_syncs(Some(spare));
        // More than the file has room for.
        (0..30).for_each(|round| host.set("small", Some(&[round; 100_000])));
        eventually("the snapshot sticks", || disk.state().holding == 1);
        host.set("last", Some(b"value"));
        disk.state().fuse = (!finishes).then_some(0);
        disk.hold_syncs(None);
        eventually("it is done", || !finishes || generation(spare) > before);
        drop(host);
        disk.state().fuse = None;
        disk.cut_power(&mut fastrand::Rng::with_seed(1));

        let found = Host::on(&disk, Options::default()).found;
        let values = Vec::from_iter(found.records.into_iter().map(|(_, value)| value));
        assert!(values == [large, b"value".into(), vec![29; 100_000]]);
        assert_eq!(found.damage, [""; 0]);
    }
}

#[test]
fn a_snapshot_that_is_written_while_it_is_taken_has_every_record() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let value = |number: u64| Flow::new(1, 0, 0).bytes(number..number + 1_001);
    // Several steps' worth, and several parts'.
    for number in 0..4_000u64 {
        (host.store).persist(number.to_be_bytes().into(), Some(value(number)), None);
    }
    let generation = || Vec::from_iter(disk.journals().iter().map(|name| disk.contents(name)[12]));
    host.set("churn", None);
    let before = generation();
    eventually("the journal has begun again", || {
        host.set("churn", Some(&[7; 400_000]));
        generation() != before
    });
    host.set("churn", None);
    drop(host);
    disk.cut_power(&mut fastrand::Rng::with_seed(1));

    let found = Host::on(&disk, Options::default()).found;
    let values = found.records.into_iter().map(|(_, value)| value);
    assert!(values.eq((0..4_000).map(value)));
    assert_eq!(found.damage, [""; 0]);
}

#[test]
fn a_backlog_of_tiny_flows_is_written_and_indexed_in_small_steps() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    disk.hold_syncs(Some("segment"));
    (0..20_000).for_each(|index| host.append(Flow::new(1, index, 1), 0..1));
    disk.hold_syncs(None);
    host.wait_for_pieces();
    assert!(host.store.stats().syncs >= 20);
}
