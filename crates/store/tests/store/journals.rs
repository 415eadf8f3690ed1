//! Starts from a journal that is damaged, absent or behind the segments.

use tagflow_protocol::control::Name;
use tagflow_store::disk::{BLOCK, Disk};

use super::memory::Image;
use super::*;

/// Less waste than this may stay.
const LEAST_COMPACTED_BYTES: u64 = 256 << 10;

/// A cap that makes the store punch at once.
fn start(disks: &[MemoryDisk]) -> Host {
    let options = Options {
        capacity_bytes: Some(16 << 20),
        ..Options::default()
    };
    Host::on_all(disks, options).unwrap()
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list().unwrap().into_iter();
    Vec::from_iter(names.filter(|name| name.starts_with("segment") && !is_journal(name)))
}

/// Saves flows in turn with released ones, some in one frame, and waits until that space is free.
fn thin_out(host: &mut Host, count: u32, kept_bytes: u64, released_bytes: u64) -> Vec<Flow> {
    let kept = Vec::from_iter((0..count).map(|index| Flow::new(1, index, kept_bytes)));
    for (index, flow) in (0u32..).zip(&kept) {
        let released = |n: u32| Flow::new(2, 3 * index + n, released_bytes);
        host.save(released(0));
        host.append(released(1), 0..released_bytes);
        host.append(*flow, 0..kept_bytes);
        host.save(released(2));
    }
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    host.set("key", None);
    // No punch can free the space between tiny flows.
    let waste = if kept_bytes < 1_000 {
        LEAST_COMPACTED_BYTES
    } else {
        50_000
    };
    eventually("the space is free", || {
        host.store.stats().disk_bytes < 2 * u64::from(count) * kept_bytes + waste
    });
    kept
}

/// One write at a time, so that all go to one segment.
fn save_ballast(host: &mut Host, batch: u32) {
    (0..20).for_each(|index| host.save(Flow::new(2, 20 * batch + index, 20_000)));
}

/// Twice, and each time after the store has freed what it would.
fn assert_starts_with(disks: &[MemoryDisk], flows: &[Flow]) {
    for _ in 0..2 {
        let mut host = start(disks);
        (0..3).for_each(|_| host.set("key", None));
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(flows.iter().find(|flow| !host.serves(**flow)), None);
    }
}

pub fn put_back_journal(disk: &MemoryDisk, old: &Image) {
    for name in disk.journals() {
        disk.edit(&name, |bytes| bytes.clone_from(&old[&name].durable));
    }
}

#[test]
fn flows_behind_holes_and_moved_flows_are_found_without_the_journal() {
    let losses: [fn(&MemoryDisk, &Image); 3] = [
        |disk, _| disk.lose_journal(),
        |disk, _| disk.edit_journal(|bytes| bytes[50] ^= 1),
        put_back_journal,
    ];
    std::thread::scope(|scope| {
        for lose in losses {
            for (count, kept_bytes, released_bytes) in [(3, 100_000, 400_000), (24, 100, 7_000)] {
                scope.spawn(move || {
                    let disks = [MemoryDisk::default()];
                    disks[0].state().cannot_punch = kept_bytes < 1_000;
                    let mut host = start(&disks);
                    host.set("key", None);
                    let old = disks[0].state().image();
                    let kept = thin_out(&mut host, count, kept_bytes, released_bytes);
                    drop(host);
                    lose(&disks[0], &old);
                    assert_starts_with(&disks, &kept);
                });
            }
        }
    });
}

#[test]
fn a_move_that_the_journal_has_lost_is_found() {
    let disks = [MemoryDisk::default()];
    disks[0].state().cannot_punch = true;
    let (mut host, kept) = (start(&disks), Flow::new(1, 0, 10));
    host.save(kept);
    host.set("key", None);
    let old = disks[0].state().image();
    let first = segments(&disks[0]).remove(0);
    save_ballast(&mut host, 0);
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    host.store.commit();
    eventually("it is moved", || !segments(&disks[0]).contains(&first));
    drop(host);
    put_back_journal(&disks[0], &old);
    start(&disks).assert_holds(kept);
}

#[test]
fn what_lies_behind_an_old_hole_is_kept_until_the_operator_says() {
    let disks = [MemoryDisk::default()];
    let (disk, mut host) = (&disks[0], start(&disks));
    let [released, kept] = [2, 1].map(|coflow| Flow::new(coflow, 0, 100_000));
    host.save(released);
    host.save(kept);
    drop(host);
    let (segment, whole) = (segments(disk).remove(0), disk.state().image());
    // As 0.3.0 punches.
    disk.edit(&segment, |bytes| bytes[..20 * BLOCK].fill(0));
    disk.lose_journal();
    for _ in 0..2 {
        let mut host = start(&disks);
        (0..3).for_each(|_| host.set("key", None));
        std::thread::sleep(Duration::from_millis(50));
        assert!(host.found.damage.iter().any(|it| it.contains("kept")));
        assert!(
            disk.contents(&segment)
                .windows(99)
                .any(|it| it == kept.bytes(0..99))
        );
    }

    // The directory with the journal is listed again.
    let (old, mut image) = (MemoryDisk::default(), whole);
    image.remove(&segment);
    old.state().mounted = Some(image);
    let both = [disk.clone(), old];
    let host = start(&both);
    host.store.discard(released.key.ticket);
    host.store.discard(kept.key.ticket);
    assert_eq!(host.store.close(), [""; 0]);
    assert_eq!(segments(disk).len(), 2);
    disk.remove(&format!("{segment}.kept-from-0")).unwrap();
    let _host = start(&both);
    eventually("it is freed", || segments(disk).is_empty());
}

#[test]
fn a_start_from_a_copy_that_lags_frees_nothing_that_is_in_use() {
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    let mut host = start(&disks);
    host.set("key", None);
    disks[1].state().journal_is_full = true;
    let kept = thin_out(&mut host, 8, 100_000, 400_000);
    drop(host);
    disks[1].state().journal_is_full = false;
    assert_starts_with(&disks[1..], &[]);
    assert_starts_with(&disks, &kept);
}

#[test]
fn after_a_clean_stop_any_copy_has_every_record_and_damage_is_told() {
    for left in 0..2 {
        let disks = [MemoryDisk::default(), MemoryDisk::default()];
        let mut host = start(&disks);
        host.set("verdict", Some(b"complete"));
        assert_eq!(host.store.close(), [""; 0]);
        // The last frame of all.
        let generation = |name: &String| disks[left].contents(name)[12];
        let current = disks[left].journals().into_iter().max_by_key(generation);
        disks[left].edit(&current.unwrap(), |bytes| {
            let mut blocks = bytes.chunks_mut(BLOCK);
            blocks.rfind(|it| it.starts_with(b"Tagflow")).unwrap()[50] ^= 1;
        });
        let mut host = start(&disks[left..=left]);
        host.poll();
        assert_eq!(host.found.records.len(), 1);
        assert!(host.notices[0].contains("last frame"));
    }
}

#[test]
fn a_flow_is_whole_after_its_disks_have_each_compacted_alone() {
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    (disks.iter()).for_each(|disk| disk.state().cannot_punch = true);
    let (mut host, kept) = (start(&disks), Flow::new(1, 0, 2_000));
    for (at, disk) in (0..).zip(&disks) {
        // The other looks full.
        disks
            .iter()
            .for_each(|it| it.state().capacity = Some(4 << 20));
        disk.state().capacity = None;
        host.store.free_bytes();
        save_ballast(&mut host, at as u32);
        host.append(kept, at * 1_000..(at + 1) * 1_000);
        host.wait_for_pieces();
    }
    disks[0].state().capacity = None;
    host.store.close();
    for disk in &disks {
        let (old, host) = (segments(disk), start(std::slice::from_ref(disk)));
        host.store.discard(Flow::new(2, 0, 0).key.ticket);
        host.store.commit();
        eventually("it is moved", || {
            !segments(disk).iter().any(|name| old.contains(name))
        });
        host.store.close();
    }
    assert_starts_with(&disks, &[kept]);
}

#[test]
fn a_store_that_began_with_a_disk_missing_takes_only_its_own_hosts() {
    let open = |disks: &[MemoryDisk], key: &str| {
        let options = Options {
            keys: vec![key.into()],
            ..Options::default()
        };
        Host::on_all(disks, options).map(drop)
    };
    let [own, foreign, new, dead] = [(); 4].map(|()| MemoryDisk::default());
    open(std::slice::from_ref(&own), "a").unwrap();
    open(std::slice::from_ref(&foreign), "b").unwrap();
    dead.state().dead = true;
    open(&[new.clone(), dead], "a").unwrap();
    let refusal = open(&[new.clone(), foreign], "a");
    assert!(matches!(refusal, Err(Error::OtherKey(_))));
    open(&[new, own], "a").unwrap();
}

#[test]
fn two_stores_of_one_host_are_merged_unless_their_segments_have_the_same_numbers() {
    for (first_segment, is_merged) in [(7_000, true), (0, false)] {
        let disks = [MemoryDisk::default(), MemoryDisk::default()];
        let flows = [1, 2].map(|coflow| Flow::new(coflow, 0, 1_000));
        for (at, first_segment) in [0, first_segment].into_iter().enumerate() {
            let options = Options {
                first_segment,
                ..merging()
            };
            let mut host = Host::on(&disks[at], options);
            host.save(flows[at]);
            host.store.close();
        }
        match Host::on_all(&disks, merging()) {
            Ok(host) => assert!(is_merged && flows.iter().all(|&flow| host.serves(flow))),
            Err(error) => assert!(!is_merged && matches!(error, Error::Unrelated(_))),
        }
    }
}

#[test]
fn another_stores_disk_is_refused_while_the_hosts_own_is_missing() {
    let open = |disks: &[MemoryDisk], key: &str, remembered: &[&str]| {
        let options = Options {
            keys: vec![key.into()],
            remembered_keys: remembered.iter().map(|&key| key.into()).collect(),
            ..Options::default()
        };
        Host::on_all(disks, options).map(drop)
    };
    let [own, second, foreign, dead] = [(); 4].map(|()| MemoryDisk::default());
    open(&[own.clone(), second], "a", &[]).unwrap();
    open(std::slice::from_ref(&foreign), "b", &[]).unwrap();
    dead.state().dead = true;
    for (other, remembered) in [(&dead, &["a"][..]), (&MemoryDisk::default(), &[])] {
        let refusal = open(&[other.clone(), foreign.clone()], "a", remembered);
        assert!(matches!(refusal, Err(Error::OtherKey(_))));
    }
    // Its own still serves after a change of keys, if the old ones are remembered or it was told.
    open(&[dead.clone(), own.clone()], "c", &["a"]).unwrap();
    let host = start(std::slice::from_ref(&own));
    host.store.add_keys(&["d".into()]);
    eventually("it is recorded", || own.holds(b"\x01c\x01d"));
    drop(host);
    open(&[dead, own], "d", &[]).unwrap();
}

#[test]
fn empty_flows_are_found_without_the_journal_and_freed_with_their_coflow() {
    for cannot_punch in [false, true] {
        let disks = [MemoryDisk::default()];
        disks[0].state().cannot_punch = cannot_punch;
        let (mut host, mut kept) = (start(&disks), Vec::new());
        for index in 0..3 {
            kept.push(Flow::new(1, index, 0));
            host.append(kept[index as usize], 0..0);
            save_ballast(&mut host, index);
        }
        // The journal starts again from a snapshot, which the next start has to go by.
        (0..40).for_each(|_| host.set("key", None));
        host.store.close();
        let host = start(&disks);
        host.store.discard(Flow::new(2, 0, 0).key.ticket);
        host.store.commit();
        eventually("the space is free", || {
            host.store.stats().disk_bytes < 100_000
        });
        host.store.close();
        for _ in 0..2 {
            disks[0].lose_journal();
            assert_starts_with(&disks, &kept);
        }
        let host = start(&disks);
        (1..=2).for_each(|coflow| host.store.discard(Flow::new(coflow, 0, 0).key.ticket));
        host.store.commit();
        eventually("all is freed", || segments(&disks[0]).is_empty());
    }
}

/// Loses all that was not synced.
fn drop_caches(disk: &MemoryDisk) {
    (disk.state().files.iter_mut()).for_each(|file| file.cached.clone_from(&file.durable));
}

#[test]
fn a_punch_leaves_a_way_past_it_after_a_power_cut_and_on_a_full_disk() {
    for cannot_overwrite in [false, true] {
        let disks = [MemoryDisk::default()];
        disks[0].state().punches_durably = true;
        disks[0].state().cannot_overwrite = cannot_overwrite;
        let (mut host, kept) = (start(&disks), Flow::new(1, 0, 900_000));
        (0..6).for_each(|index| host.save(Flow::new(2, index, 120_000)));
        host.save(kept);
        host.store.discard(Flow::new(2, 0, 0).key.ticket);
        host.store.commit();
        eventually("it is punched", || host.store.stats().disk_bytes < 1 << 20);
        drop(host);
        drop_caches(&disks[0]);
        disks[0].lose_journal();
        assert_starts_with(&disks, &[kept]);
    }
}

#[test]
fn a_start_syncs_the_segments_that_an_operator_has_copied() {
    let disks = [MemoryDisk::default()];
    let (mut host, kept) = (start(&disks), Flow::new(1, 0, 10_000));
    host.save(kept);
    host.store.close();
    let name = segments(&disks[0]).remove(0);
    let file = disks[0].state().names[&name];
    disks[0].state().files[file].durable.clear();
    drop(start(&disks));
    drop_caches(&disks[0]);
    start(&disks).assert_holds(kept);
}

#[test]
fn a_start_without_the_journal_keeps_each_version_and_finds_the_coflows_id() {
    let disks = [MemoryDisk::default()];
    let (mut host, old) = (start(&disks), Flow::new(1, 0, 1_000));
    let new = Flow {
        meta: Flow::new(7, 0, 2_000).meta,
        ..old
    };
    let other = Flow::new(2, 0, 1_000);
    let name = (other.key.ticket, tagflow_protocol::CoflowId([7; 16]));
    host.store.name(name.0, name.1);
    [other, old, new].into_iter().for_each(|it| host.save(it));
    drop(host);
    disks[0].lose_journal();
    // The second start reads no frame.
    for _ in 0..2 {
        let records = start(&disks).found.records;
        let names = records.iter().filter_map(|it| Name::read(&it.0, &it.1));
        assert_eq!(Vec::from_iter(names.map(|it| (it.ticket, it.id))), [name]);
    }
    assert_starts_with(&disks, &[other, old, new]);
}

#[test]
fn a_backup_that_is_copied_over_the_directory_does_not_pass_for_a_crash() {
    for stops_cleanly in [true, false] {
        let disks = [MemoryDisk::default()];
        let (disk, mut host) = (&disks[0], start(&disks));
        let [early, late] = [1, 2].map(|coflow| Flow::new(coflow, 0, 1_000));
        host.save(early);
        host.set("early", Some(b"complete"));
        let backup = disk.state().image();
        let note = || {
            (disk.list().unwrap().into_iter())
                .filter(|it| it.starts_with("reached-"))
                .max()
        };
        eventually("it is noted", || note().is_some());
        let before = note();
        host.save(late);
        host.set("late", Some(b"complete"));
        if stops_cleanly {
            host.store.close();
        } else {
            eventually("it is noted", || note() != before);
            drop(host);
        }
        put_back_journal(disk, &backup);
        drop_caches(disk);
        let damage = start(&disks).found.damage;
        assert!(
            damage
                .iter()
                .any(|it| it.contains("older than it has been"))
        );
        assert_starts_with(&disks, &[early, late]);
        assert_eq!(start(&disks).found.damage, [""; 0]);
    }
}

#[test]
fn a_start_with_no_room_to_mark_what_it_keeps_serves_and_marks_it_later() {
    let disks = [MemoryDisk::default()];
    let (disk, mut host) = (&disks[0], start(&disks));
    let flows = [1, 2, 3].map(|coflow| Flow::new(coflow, 0, 100_000));
    flows.into_iter().for_each(|flow| host.save(flow));
    drop(host);
    let segment = segments(disk).remove(0);
    let is_kept = || (disk.contents(&segment).windows(99)).any(|it| it == flows[2].bytes(0..99));
    // As 0.3.0 punches.
    disk.edit(&segment, |bytes| bytes[25 * BLOCK..45 * BLOCK].fill(0));
    disk.edit_journal(|bytes| bytes.fill(0));
    disk.state().takes_no_file = true;
    for gains_room in [false, true] {
        let mut host = start(&disks);
        assert!(host.serves(flows[0]));
        std::thread::sleep(Duration::from_millis(100));
        assert!(
            disk.journals()
                .iter()
                .all(|it| disk.contents(it).iter().all(|&byte| byte == 0))
        );
        if gains_room {
            disk.state().takes_no_file = false;
            host.set("key", None);
        }
    }
    let mut host = start(&disks);
    (0..3).for_each(|_| host.set("key", None));
    assert!(is_kept() && host.found.damage.iter().any(|it| it.contains("kept")));
}
