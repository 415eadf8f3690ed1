//! Disks that are taken out of a running store.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use tagflow_store::{Obstacle, Options, Removal};

use crate::memory::MemoryDisk;
use crate::{Flow, Host, eventually};

const MIB: u64 = 1 << 20;

fn disks<const N: usize>() -> [MemoryDisk; N] {
    std::array::from_fn(|at| {
        let disk = MemoryDisk::default();
        disk.state().name = Some(["a", "b", "c", "d"][at]);
        disk
    })
}

fn open(disks: &[MemoryDisk]) -> Host {
    let options = Options {
        segment_bytes: 64 << 10,
        keep_free_bytes: Some(0),
        ..Options::default()
    };
    Host::on_all(disks, options).unwrap()
}

/// Some are empty.
fn fill(host: &mut Host, coflow: u64) -> Vec<Flow> {
    let flows = Vec::from_iter((0..24).map(|n| Flow::new(coflow, n, u64::from(n % 6) * 9_000)));
    flows.iter().for_each(|&flow| host.save(flow));
    host.wait(|host| host.whole.iter().any(|it| it.0 == flows[18].key));
    host.set(&coflow.to_string(), Some(b"value"));
    flows
}

fn remove(host: &Host, gives_up: bool) -> Result<(), Obstacle> {
    host.store.remove_disk("a".as_ref(), gives_up, 0)
}

fn removal(host: &Host) -> Option<Removal> {
    host.store.stats().disks.remove(0).removal
}

fn await_removal(host: &mut Host) {
    eventually("it is removed", || removal(host) == Some(Removal::Done));
    host.poll();
}

fn assert_whole(host: &Host, flows: &[Flow]) {
    for &flow in flows {
        assert_eq!(host.durable_at_boot(flow), Some(flow.meta.length));
        host.assert_holds(flow);
    }
}

/// The fuse ends every disk's writes at once. A removal makes about 60, and each of these runs is mostly asleep.
#[test]
fn a_power_cut_at_any_step_of_a_removal_loses_nothing() {
    let run = |steps: i32| {
        let (disks, mut rng) = (disks::<3>(), fastrand::Rng::with_seed(steps as u64));
        let mut host = open(&disks);
        let mut flows = fill(&mut host, 1);
        let fuse = Arc::new(AtomicI32::new(steps));
        (disks.iter()).for_each(|disk| disk.state().shared_fuse = Some(fuse.clone()));
        let _ = remove(&host, false);
        let is_done = || removal(&host) == Some(Removal::Done);
        eventually("it ends", || fuse.load(Relaxed) < 0 || is_done());
        let was_done = is_done();
        let mut restart = |host: Host, listed: &[MemoryDisk]| {
            drop(host);
            for disk in &disks {
                (disk.state().shared_fuse, disk.state().fuse) = (None, None);
                disk.cut_power(&mut rng);
            }
            open(listed)
        };
        if !was_done {
            host = restart(host, &disks);
            assert_whole(&host, &flows);
            remove(&host, false).unwrap();
            flows.extend(fill(&mut host, 2));
            await_removal(&mut host);
        }
        // Either of the other journals is enough.
        let host = restart(host, &disks[1..]);
        assert_whole(&host, &flows);
        assert_eq!(host.found.records.len(), flows.len() / 24);
        was_done
    };
    let ends = std::thread::scope(|scope| {
        let runs = Vec::from_iter((0..96).map(|steps| scope.spawn(move || run(steps))));
        Vec::from_iter(runs.into_iter().map(|it| it.join().unwrap()))
    });
    assert!(
        !ends[0] && ends[95],
        "the cuts cover a whole removal: {ends:?}"
    );
}

#[test]
fn a_removal_outlasts_restarts_until_the_disk_is_added_or_off_the_list() {
    let disks = disks::<2>();
    let mut host = open(&disks);
    let mut flows = fill(&mut host, 1);
    remove(&host, false).unwrap();
    host.store.close();
    let mut host = open(&disks);
    flows.extend(fill(&mut host, 2));
    await_removal(&mut host);
    host.store.close();

    disks[0].state().dead = true;
    let mut host = open(&disks);
    assert_eq!(host.found.missing_disk, None);
    assert_whole(&host, &flows);
    await_removal(&mut host);
    disks[0].state().recover();
    host.store.add_disk("a".as_ref()).unwrap();
    eventually("it works", || host.store.stats().disks[0].fault.is_none());
    fill(&mut host, 3);
    assert!(host.store.stats().disks[0].disk_bytes > 0);

    remove(&host, false).unwrap();
    await_removal(&mut host);
    host.store.close();
    open(&disks[1..]).store.close();
    assert_eq!(removal(&open(&disks)), None);
}

#[test]
fn a_removal_is_refused_without_another_disk_or_its_room() {
    let disks = disks::<2>();
    let mut host = open(&disks[..1]);
    let flows = fill(&mut host, 1);
    assert_eq!(remove(&host, true), Err(Obstacle::LastDisk));
    host.store.close();
    disks[1].state().capacity = Some(10 << 20);
    let mut host = open(&disks);
    let promising = |bytes| host.store.remove_disk("a".as_ref(), false, bytes);
    assert!(matches!(promising(2 * MIB), Err(Obstacle::NoRoom(_))));
    assert_eq!(removal(&host), None);

    // The room that the move will take is not offered to anyone else.
    disks[1].hold_syncs(Some("segment-0"));
    let stats = host.store.stats();
    promising(MIB / 2).unwrap();
    let (free, held) = (stats.disks[1].free_bytes, stats.disks[0].disk_bytes);
    assert!(host.store.free_bytes() <= free - held);
    disks[1].hold_syncs(None);
    await_removal(&mut host);
    flows.iter().for_each(|&flow| host.assert_holds(flow));
}

#[test]
fn what_cannot_be_read_is_left_behind_only_when_given_up_and_is_never_deleted() {
    let disks = disks::<2>();
    let mut host = open(&disks[..1]);
    let flows = fill(&mut host, 1);
    host.store.close();
    let mut host = open(&disks);
    disks[0].state().bad_sector = Some(5_000);
    remove(&host, false).unwrap();
    let is_stuck = || {
        matches!(
            removal(&host),
            Some(Removal::Waiting(Obstacle::Unreadable(_)))
        )
    };
    eventually("it waits", is_stuck);
    host.poll();
    let (lost, moved): (Vec<Flow>, Vec<_>) =
        flows.iter().partition(|it| host.lost.contains(&it.key));
    assert!(!lost.is_empty() && lost.len() < moved.len());
    assert_eq!(host.store.reader().doubt(|_| true).unwrap().disk, "a");
    assert!(host.store.reader().doubt(|_| false).is_none());

    remove(&host, true).unwrap();
    await_removal(&mut host);
    moved.iter().for_each(|&flow| host.assert_holds(flow));
    assert!(host.store.reader().reread(lost[0].key).is_err());
    assert!(host.store.reader().doubt(|_| true).is_none());

    disks[0].state().bad_sector = None;
    host.store.add_disk("a".as_ref()).unwrap();
    eventually("it works", || host.store.stats().disks[0].fault.is_none());
    flows.iter().for_each(|&flow| host.assert_holds(flow));
}

#[test]
fn a_disk_that_is_missing_or_hangs_must_be_given_up() {
    for hangs in [false, true] {
        let disks = disks::<2>();
        let mut host = open(&disks);
        fill(&mut host, 1);
        if hangs {
            disks[0].hold_syncs(Some(""));
            fill(&mut host, 2);
            eventually("it hangs", || host.store.stats().disks[0].fault.is_some());
        } else {
            host.store.close();
            disks[0].state().dead = true;
            host = open(&disks);
        }
        assert_eq!(remove(&host, false), Err(Obstacle::Absent));
        remove(&host, true).unwrap();
        await_removal(&mut host);
        assert!(!host.lost.is_empty() && host.found.missing_disk.is_none());

        // Its return changes nothing.
        disks[0].state().recover();
        disks[0].hold_syncs(None);
        let late = fill(&mut host, 3);
        drop(host);
        assert_whole(&open(&disks[1..]), &late);
    }
}

#[test]
fn a_read_only_disk_is_emptied() {
    let disks = disks::<2>();
    let mut host = open(&disks);
    let flows = fill(&mut host, 1);
    disks[0].state().read_only = true;
    remove(&host, false).unwrap();
    await_removal(&mut host);
    drop(host);
    assert_whole(&open(&disks[1..]), &flows);
}

/// Each flow has a segment to itself. Also returns the first one's.
fn fill_apart(disk: &MemoryDisk) -> (Vec<Flow>, &'static str) {
    let flows = Vec::from_iter((0..4).map(|n| Flow::new(1, n, 100)));
    let is_segment = |name: &String| name.starts_with("segment-") && !crate::is_journal(name);
    let mut first = None;
    for &flow in &flows {
        let mut host = open(std::slice::from_ref(disk));
        host.save(flow);
        host.store.close();
        first = first.or(disk.files().into_iter().find(is_segment));
    }
    (flows, first.unwrap().leak())
}

#[test]
fn an_unreadable_segment_that_the_journal_knows_whole_costs_only_its_own_flows() {
    let [disk] = disks();
    let (flows, segment) = fill_apart(&disk);
    disk.state().unreadable = Some(segment);
    let host = open(std::slice::from_ref(&disk));
    flows[1..].iter().for_each(|&flow| host.assert_holds(flow));
    disk.state().unreadable = None;
    assert_whole(&host, &flows);
}

#[test]
fn a_missing_disk_is_read_as_far_as_it_can_be_before_it_is_given_up() {
    for is_damaged in [false, true] {
        let disks = disks::<2>();
        let (flows, segment) = fill_apart(&disks[0]);
        // As if a crash had left it a frame that the journal lacks.
        disks[0].edit(segment, |bytes| bytes.extend([1; 4096]));
        disks[0].state().unreadable = Some(segment);
        let mut host = open(&disks);
        assert!(host.found.missing_disk.is_some());
        assert_eq!(remove(&host, false), Err(Obstacle::Absent));
        disks[0].state().unreadable = is_damaged.then_some(segment);
        remove(&host, true).unwrap();
        await_removal(&mut host);
        host.store.close();
        let host = open(&disks[1..]);
        let found = host.found.flows.iter();
        let moved = found.filter(|it| host.store.reader().reread(it.key).is_ok());
        assert_eq!(moved.count(), flows.len() - usize::from(is_damaged));
        assert!(!is_damaged || disks[0].files().contains(&segment.into()));
    }
}

#[test]
fn a_bad_block_of_a_read_only_disk_hides_no_other_flow_from_a_removal() {
    for is_first in [true, false] {
        let disks = disks::<2>();
        let mut host = open(&disks[..1]);
        let flows = Vec::from_iter((0..8).map(|n| Flow::new(1, n, 100)));
        flows.iter().for_each(|&flow| host.save(flow));
        host.store.close();
        open(&disks).store.close();
        disks[0].state().dead = is_first;
        disks[0].state().read_only = true;
        let mut host = open(&disks);
        disks[0].state().bad_sector = Some(if is_first { 0 } else { 7 * 4096 });
        disks[0].state().dead = false;
        // The disk is mended again and again, since it cannot be written.
        let before = disks[0].state().bytes_read;
        eventually("it is read", || disks[0].state().bytes_read > before);
        eventually("it is there", || remove(&host, false).is_ok());
        let stuck = Some(Removal::Waiting(Obstacle::Unreadable(1)));
        eventually("one flow is left", || removal(&host) == stuck);
        remove(&host, true).unwrap();
        await_removal(&mut host);
        let sound = &flows[usize::from(is_first)..][..7];
        sound.iter().for_each(|&flow| host.assert_holds(flow));
    }
}

#[test]
fn a_start_gives_up_an_unreadable_frame_only_on_an_operators_word() {
    for passes in [true, false] {
        let disks = disks::<2>();
        let mut host = open(&disks[..1]);
        let flows = Vec::from_iter((0..8).map(|n| Flow::new(1, n, 100)));
        flows.iter().for_each(|&flow| host.save(flow));
        disks[0].state().dead = true;
        drop(host);
        disks[0].state().dead = false;
        disks[0].state().bad_sector = Some(7 * 4096);
        let mut host = open(&disks);
        assert!(host.store.stats().disks[0].fault.is_some());
        if passes {
            host.store.close();
            disks[0].state().bad_sector = None;
            let host = open(&disks);
            assert!(flows.iter().all(|&flow| host.serves(flow)));
        } else {
            remove(&host, true).unwrap();
            await_removal(&mut host);
            host.poll();
            assert!(flows[..7].iter().all(|&flow| host.serves(flow)));
        }
    }
}

#[test]
fn a_journal_is_given_up_whole() {
    let open = |disks: &[MemoryDisk]| Host::on_all(disks, crate::merging()).unwrap();
    for half in 0..2 {
        let disks = disks::<2>();
        for value in [b"old", b"new"] {
            let mut host = open(&disks[..1]);
            host.save(Flow::new(1, value[0].into(), 100));
            host.set("key", Some(value));
            host.store.close();
        }
        let names = Vec::from_iter(disks[0].state().names.keys().cloned());
        let mut journals = names.into_iter().filter(|it| crate::is_journal(it));
        disks[0].state().unreadable = Some(journals.nth(half).unwrap().leak());
        let mut host = open(&disks);
        remove(&host, true).unwrap();
        await_removal(&mut host);
        host.poll();
        assert_eq!(host.found.records, []);
    }
}

#[test]
fn a_disk_stays_added_however_its_path_was_spelt_at_its_removal() {
    let disks = disks::<2>();
    disks[0].state().name = Some("a/");
    let mut host = open(&disks);
    remove(&host, false).unwrap();
    await_removal(&mut host);
    host.store.close();
    disks[0].state().name = Some("a");
    let host = open(&disks);
    assert!(removal(&host).is_some());
    host.store.add_disk("a".as_ref()).unwrap();
    host.store.close();
    assert_eq!(removal(&open(&disks)), None);
}

#[test]
fn a_disk_whose_journal_cannot_be_read_is_emptied_when_it_is_given_up() {
    let disks = disks::<2>();
    let (flows, _) = fill_apart(&disks[0]);
    open(&disks).store.close();
    let journals = disks[0].journals();
    disks[0].state().unreadable = Some("journal");
    let mut host = open(&disks);
    remove(&host, true).unwrap();
    await_removal(&mut host);
    host.store.close();
    assert_eq!(disks[0].journals(), journals);
    let host = open(&disks[1..]);
    assert_eq!(host.store.awaited_journal(), None);
    assert_whole(&host, &flows);
}

#[test]
fn a_disk_that_goes_unread_is_missed_until_its_journal_is_given_up() {
    let all = disks::<4>();
    let listed = |at: &[usize]| open(&Vec::from_iter(at.iter().map(|&it| all[it].clone())));
    let lacks_journal = |at: &[usize]| listed(at).store.has_lost_journal();
    assert!(!lacks_journal(&[0, 1]));
    assert!(lacks_journal(&[2, 1]) && lacks_journal(&[1]));
    assert!(lacks_journal(&[0, 1]) && !lacks_journal(&[0, 1, 2]));
    let host = listed(&[3, 1]);
    assert!(host.store.has_lost_journal());
    host.store.give_up_journals();
    while host.store.has_lost_journal() {
        std::thread::yield_now();
    }
    host.store.close();
    assert!(!lacks_journal(&[3, 1]));
}

#[test]
fn a_disk_that_no_journal_names_is_missed_if_it_is_given_up_unread() {
    let disks = disks::<2>();
    open(&disks[1..]).store.close();
    disks[0].state().dead = true;
    let mut host = open(&disks);
    assert!(host.found.missing_disk.is_some() && !host.store.has_lost_journal());
    remove(&host, true).unwrap();
    await_removal(&mut host);
    host.store.close();
    assert!(open(&disks[1..]).store.has_lost_journal());
}

#[test]
fn a_removed_disk_is_not_missed() {
    for gives_up in [false, true] {
        let disks = disks::<2>();
        let mut host = open(&disks);
        remove(&host, gives_up).unwrap();
        await_removal(&mut host);
        host.store.close();
        let store = open(&disks[1..]).store;
        assert!(!store.has_lost_journal() && store.awaited_journal().is_none());
    }
}

#[test]
fn a_removed_disk_is_not_missed_for_one_that_was_away_until_it_is_added() {
    let disks = disks::<3>();
    open(&disks).store.close();
    disks[2].state().dead = true;
    let mut host = open(&disks);
    remove(&host, false).unwrap();
    await_removal(&mut host);
    host.store.close();
    disks[2].state().recover();
    open(&disks[2..]).store.close();
    let host = open(&disks[1..]);
    assert!(!host.store.has_lost_journal() && host.store.awaited_journal().is_none());
    host.store.close();
    open(&disks).store.close();
    disks[0].state().dead = true;
    let host = open(&disks);
    assert!(host.found.missing_disk.is_some());
    host.store.close();
    disks[0].state().recover();
    assert!(open(&disks[1..]).store.has_lost_journal());
}

#[test]
fn a_removal_outlasts_a_start_that_misses_the_disks_which_record_it() {
    for other_is_stale in [false, true] {
        let disks = disks::<3>();
        open(&disks).store.close();
        disks[2].state().dead = true;
        let mut host = open(&disks);
        remove(&host, false).unwrap();
        await_removal(&mut host);
        host.store.close();
        disks[usize::from(other_is_stale) * 2].state().recover();
        disks[0].state().dead = other_is_stale;
        disks[1].state().dead = true;
        let mut host = open(&disks);
        assert_eq!(removal(&host).is_some(), !other_is_stale);
        disks[1].state().recover();
        eventually("it is known", || removal(&host).is_some());
        disks[0].state().recover();
        await_removal(&mut host);
    }
}

#[test]
fn a_late_disk_that_has_lost_its_journal_is_awaited_or_lost() {
    let losses: [(fn(&MemoryDisk), _); 2] = [
        (MemoryDisk::lose_journal, (false, true)),
        (
            |disk| disk.edit_journal(|bytes| bytes.fill(0)),
            (true, false),
        ),
    ];
    for (lose, standing) in losses {
        let disks = disks::<2>();
        open(&disks).store.close();
        lose(&disks[0]);
        disks[0].state().dead = true;
        let mut host = open(&disks);
        disks[0].state().recover();
        host.wait(|host| host.found.missing_disk.is_none());
        let store = &host.store;
        assert_eq!(
            (store.has_lost_journal(), store.awaited_journal().is_some()),
            standing
        );
    }
}
