//! Getting space back, and running out of it.

use tagflow_store::{Options, Span};

use crate::memory::MemoryDisk;
use crate::{Flow, Host, eventually};

const IDLE_BYTES: usize = 256 << 10;

#[test]
fn a_long_lived_coflow_does_not_pin_its_neighbours_space() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(
        &disk,
        Options {
            segment_bytes: 2 << 20,
            ..Options::default()
        },
    );
    let (kept, released) = (Flow::new(1, 0, 40_000), Flow::new(2, 0, 8_000_000));
    for i in 0..40 {
        host.append(kept, i * 1_000..(i + 1) * 1_000);
        host.append(released, i * 200_000..(i + 1) * 200_000);
    }
    host.wait_for_pieces();
    host.set("large", Some(&[1; 1 << 20]));
    host.set("large", None);
    host.store.discard(released.key.ticket);
    host.store.commit();
    eventually("holes are punched", || {
        disk.state().used() < IDLE_BYTES + 500_000
    });
    host.assert_holds(kept);

    host.store.discard(kept.key.ticket);
    host.store.commit();
    eventually("only the journal is left", || disk.files().len() == 2);
    assert_eq!(disk.state().used(), IDLE_BYTES);
}

/// Fills the store, and checks that deleting gets it going again.
fn fill_and_free(disk: &MemoryDisk, options: Options, fill: impl Fn()) {
    let mut host = Host::on(disk, options.clone());
    let (old, new) = (Flow::new(1, 0, 1_500_000), Flow::new(2, 0, 900_000));
    host.save(old);
    fill();
    drop(host);

    let mut host = Host::on(disk, options);
    host.append(new, 0..new.meta.length);
    host.store.commit();
    eventually("the write waits", || host.store.stats().full);
    // Enough to go round both of the journal's files.
    for count in 0..100 {
        host.set("count", Some(&[count]));
    }
    assert_eq!((host.store.free_bytes(), host.saved.len()), (0, 0));
    host.assert_holds(old);

    host.store.discard(old.key.ticket);
    host.wait_for_pieces();
    host.assert_holds(new);
    host.wait(|host| host.free_space.last().is_some_and(|free| *free > 0));
    assert_eq!(host.store.stats().failures, 0);
}

#[test]
fn deleting_frees_a_full_disk() {
    let disk = MemoryDisk::default();
    disk.state().overstated = 1 << 30;
    fill_and_free(&disk, Options::default(), || {
        let mut state = disk.state();
        state.capacity = Some(state.used());
    });
}

#[test]
fn the_cap_acts_as_a_full_disk() {
    let options = Options {
        capacity_bytes: Some(1_400_000),
        ..Options::default()
    };
    fill_and_free(&MemoryDisk::default(), options, || {});
}

#[test]
fn a_shared_disk_is_not_offered_whole() {
    const MIB: u64 = 1 << 20;
    let offered_mib = |disk_mib: u64, keep_free_bytes| {
        let disk = MemoryDisk::default();
        disk.state().capacity = Some((disk_mib * MIB) as usize);
        let options = Options {
            keep_free_bytes,
            ..Options::default()
        };
        let mut host = Host::on(&disk, options);
        let empty = host.store.free_bytes();
        assert!(host.store.capacity_bytes() - empty < MIB);
        // What is kept free does not shrink as the store grows.
        host.save(Flow::new(1, 0, 8 * MIB));
        assert!(empty - host.store.free_bytes() > 8 * MIB * 63 / 64);
        empty * 64 / 63 / MIB + 1
    };
    assert_eq!(offered_mib(1_000, None), 900);
    assert_eq!(offered_mib(1_000, Some(300 * MIB)), 700);
    assert_eq!(offered_mib(1_000, Some(0)), 992);
}

/// Keeps a small flow of `kept_bytes` after each released one of `released_bytes`.
fn leave_crumbs(host: &mut Host, count: u32, kept_bytes: u64, released_bytes: u64) -> Vec<Flow> {
    let kept = save_in_turns(host, count, kept_bytes, released_bytes);
    release_the_others(host);
    kept
}

fn save_in_turns(host: &mut Host, count: u32, kept_bytes: u64, released_bytes: u64) -> Vec<Flow> {
    let crumb = |index| {
        let (kept, released) = (
            Flow::new(1, index, kept_bytes),
            Flow::new(2, index, released_bytes),
        );
        host.save(released);
        host.save(kept);
        kept
    };
    (0..count).map(crumb).collect()
}

fn release_the_others(host: &mut Host) {
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    host.store.commit();
}

/// A cap that makes the store punch at once.
fn capped() -> Options {
    Options {
        capacity_bytes: Some(16 << 20),
        ..Options::default()
    }
}

#[test]
fn a_restart_counts_only_the_space_that_is_taken() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, capped());
    leave_crumbs(&mut host, 8, 20_000, 1_000_000);
    eventually("holes are punched", || {
        host.store.stats().disk_bytes < 300_000
    });
    // This is too large for the journal's file, so a snapshot replaces what told of the holes.
    host.set("key", Some(&[0; 200_000]));
    drop(host);
    disk.state().cannot_punch = true;
    assert!(Host::on(&disk, capped()).store.stats().disk_bytes < 300_000);
}

#[test]
fn small_flows_hold_little_space_and_can_be_read_while_they_are_moved() {
    for (cannot_punch, count, released_bytes) in [(false, 300, 11_000), (true, 8, 1_000_000)] {
        let disk = MemoryDisk::default();
        disk.state().cannot_punch = cannot_punch;
        let mut host = Host::on(&disk, capped());
        let kept = leave_crumbs(&mut host, count, 1, released_bytes);
        eventually("they are compacted", || {
            kept.iter().for_each(|flow| host.assert_holds(*flow));
            let (counted, used) = (host.store.stats().disk_bytes, disk.state().used());
            counted < 100_000 && used < 2 * IDLE_BYTES + 100_000
        });
        drop(host);
        disk.cut_power(&mut fastrand::Rng::with_seed(1));
        let host = Host::on(&disk, capped());
        kept.iter().for_each(|flow| host.assert_holds(*flow));
    }
}

#[test]
fn a_full_journal_removes_no_segment_whose_bytes_only_it_would_find_again() {
    let disk = MemoryDisk::default();
    disk.state().cannot_punch = true;
    let mut host = Host::on(&disk, capped());
    let kept = leave_crumbs(&mut host, 1, 10, 1_000_000);
    host.set("key", None);
    disk.state().journal_is_full = true;
    eventually("the move is refused", || host.store.stats().failures > 0);
    drop(host);
    disk.state().journal_is_full = false;
    Host::on(&disk, capped()).assert_holds(kept[0]);
}

#[test]
fn space_that_could_not_be_punched_counts_as_used() {
    let disk = MemoryDisk::default();
    disk.state().cannot_punch = true;
    let mut host = Host::on(&disk, capped());
    leave_crumbs(&mut host, 1, 2_000_000, 1_000_000);
    host.set("key", None);
    host.set("key", None);
    assert!(host.store.stats().disk_bytes > 3_000_000);
}

#[test]
fn a_flow_that_resumes_at_a_gap_is_stored_once() {
    let disk = MemoryDisk::default();
    let (mut host, flow) = (Host::on(&disk, capped()), Flow::new(1, 0, 3_000_000));
    host.append(flow, 0..100_000);
    host.append(flow, 200_000..3_000_000);
    host.wait_for_pieces();
    drop(host);

    let mut host = Host::on(&disk, capped());
    host.append(flow, host.durable_at_boot(flow).unwrap()..3_000_000);
    host.wait_for_pieces();
    eventually("the first copy is freed", || {
        disk.state().used() < IDLE_BYTES + 3_200_000
    });
    drop(host);
    Host::on(&disk, capped()).assert_holds(flow);
}

#[test]
fn a_read_follows_bytes_that_are_moved_after_it_has_looked_them_up() {
    let disk = MemoryDisk::default();
    disk.state().cannot_punch = true;
    let mut host = Host::on(&disk, capped());
    let (kept, released) = (Flow::new(1, 0, 10), Flow::new(2, 0, 400_000));
    host.append(kept, 0..10);
    host.save(released);
    let (reader, held) = (host.store.reader(), disk.clone());
    let read = std::thread::spawn(move || {
        held.state().holds_opening = true;
        let (key, offset, length) = (kept.key, 0, 10);
        reader.read(&[Span {
            key,
            offset,
            length,
        }])
    });
    eventually("it has looked", || disk.state().holding == 1);
    host.store.discard(released.key.ticket);
    host.store.commit();
    eventually("they are moved", || {
        disk.state().used() < IDLE_BYTES + 50_000
    });
    disk.hold_syncs(None);
    assert_eq!(read.join().unwrap().unwrap().concat(), kept.bytes(0..10));
}

#[test]
fn a_compaction_neither_passes_the_cap_nor_takes_promised_room() {
    let (disk, cap) = (MemoryDisk::default(), 4 << 20);
    let options = Options {
        capacity_bytes: Some(cap),
        ..Options::default()
    };
    let mut host = Host::on(&disk, options);
    let kept = save_in_turns(&mut host, 170, 8_000, 12_000);
    let free = host.store.free_bytes();
    release_the_others(&mut host);
    eventually("they are compacted", || {
        assert!(disk.state().used() - IDLE_BYTES <= cap as usize + IDLE_BYTES);
        host.store.stats().disk_bytes < 2_000_000
    });
    host.poll();
    let since = host.free_space.iter().skip_while(|it| **it > free + 50_000);
    assert!(since.min().is_none_or(|least| *least + 50_000 > free));
    kept.iter().for_each(|flow| host.assert_holds(*flow));
}

#[test]
fn what_was_released_on_a_full_disk_is_compacted_once_there_is_room() {
    let disk = MemoryDisk::default();
    disk.state().cannot_punch = true;
    let mut host = Host::on(&disk, capped());
    let kept = Flow::new(1, 0, 10);
    host.save(kept);
    (0..30).for_each(|index| host.save(Flow::new(2, index, 20_000)));
    let used = disk.state().used();
    disk.state().capacity = Some(used);
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    host.store.commit();
    std::thread::sleep(std::time::Duration::from_secs(3));
    disk.state().capacity = None;
    eventually("it is compacted", || {
        disk.state().used() < IDLE_BYTES + 50_000
    });
    host.assert_holds(kept);
}

#[test]
fn a_release_frees_space_while_the_journal_cannot_be_written_for_lack_of_it() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let (kept, released) = (Flow::new(1, 0, 10), Flow::new(2, 0, 1_000_000));
    host.save(kept);
    host.save(released);
    disk.state().journal_is_full = true;
    host.store.persist(b"key".into(), None, Some(0));
    host.store.commit();
    eventually("the journal fails", || host.store.stats().fault.is_some());
    host.store.discard(released.key.ticket);
    host.store.commit();
    eventually("it is freed", || disk.state().used() < IDLE_BYTES + 50_000);
    disk.state().journal_is_full = false;
    host.wait(|host| host.tokens == [0]);
    host.assert_holds(kept);
}

#[test]
fn padding_takes_no_room_that_was_promised() {
    let (disk, cap) = (MemoryDisk::default(), 8 << 20);
    let options = Options {
        capacity_bytes: Some(cap),
        ..Options::default()
    };
    let mut host = Host::on(&disk, options);
    // Each is a frame of two blocks, and is charged for its entry.
    let count = host.store.free_bytes() * 9 / 10 / (4_200 + 80);
    let flows = Vec::from_iter((0..count as u32).map(|index| Flow::new(1, index, 4_200)));
    for (flow, left) in flows.iter().zip((0..count).rev()) {
        host.save(*flow);
        assert!(host.store.stats().disk_bytes <= cap);
        eventually("the rest has room", || {
            host.store.free_bytes() >= left * (4_200 + 80)
        });
    }
    flows.iter().for_each(|flow| host.assert_holds(*flow));
}

#[test]
fn padding_on_a_full_file_system_stays_where_a_compaction_can_win_it_back() {
    let disk = MemoryDisk::default();
    disk.state().capacity = Some(136 << 20);
    let options = Options {
        keep_free_bytes: Some(0),
        ..Options::default()
    };
    let mut host = Host::on(&disk, options);
    let promised = 400 * (100 + 80);
    for index in 0.. {
        match host.store.free_bytes().saturating_sub(promised) {
            ..16_384 => break,
            free => host.save(Flow::new(1, index, free.min(1_000_000))),
        }
    }
    for index in 0..400 {
        host.save(Flow::new(2, index, 100));
        eventually("the rest has room", || {
            let stats = host.store.stats();
            stats.free_bytes + stats.reserve_bytes >= promised
        });
    }
}

#[test]
fn the_last_of_a_cap_is_left_to_compactions_and_an_older_segment_may_pass_it() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    for index in 0..200 {
        host.save(Flow::new(2, index, 12_000));
        host.save(Flow::new(1, index, 8_000));
    }
    let held = host.store.stats().disk_bytes;
    host.store.close();
    let options = Options {
        capacity_bytes: Some(held + held / 100),
        ..Options::default()
    };
    let host = Host::on(&disk, options);
    assert_eq!(host.store.free_bytes(), 0);
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    host.store.commit();
    eventually("it is compacted", || {
        host.store.stats().disk_bytes < held / 2
    });
    (0..200).for_each(|index| host.assert_holds(Flow::new(1, index, 8_000)));
}

#[test]
fn a_discard_amid_a_compactions_moves_punches_none_that_are_to_come() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let kept = Vec::from_iter((0..40_000).map(|index| Flow::new(1, index, 100)));
    for flow in &kept {
        host.append(*flow, 0..100);
        host.append(Flow::new(2, flow.key.flow.index, 500), 0..500);
    }
    host.wait_for_pieces();
    let held = host.store.stats().disk_bytes;
    // With so little free space, every commit looks for holes.
    disk.state().capacity = Some(held as usize + (24 << 20));
    host.store.discard(Flow::new(2, 0, 0).key.ticket);
    let deadline = std::time::Instant::now() + crate::PATIENCE;
    // Those are moved first.
    let mut discarded = kept[..10_000].iter().cycle();
    while host.store.stats().disk_bytes > held / 2 && std::time::Instant::now() < deadline {
        host.store.discard_flow(discarded.next().unwrap().key);
        host.set("key", None);
        std::thread::sleep(std::time::Duration::from_micros(500));
    }
    kept[10_000..]
        .iter()
        .for_each(|flow| host.assert_holds(*flow));
}
