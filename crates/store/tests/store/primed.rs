//! Small writes to a device, over zeros that were written ahead.

use super::*;

const IDLE_BYTES: usize = 256 << 10;

fn small(index: u32) -> Flow {
    Flow::new(1, index, 60_000)
}

/// Saves small flows until one is written over zeros, and returns them.
fn until_primed(disk: &MemoryDisk, host: &mut Host) -> Vec<Flow> {
    let mut flows = Vec::new();
    eventually("a frame takes no new block", || {
        let before = disk.state().appended_frames;
        flows.push(small(flows.len() as u32));
        host.save(flows[flows.len() - 1]);
        disk.state().appended_frames == before
    });
    flows
}

#[test]
fn a_run_of_small_writes_goes_over_zeros_and_is_found_without_the_journal() {
    let disk = MemoryDisk::device();
    let mut host = Host::on(&disk, Options::default());
    let (mut flows, mut overwrites) = (Vec::new(), 0);
    eventually("several steps of zeros are overwritten", || {
        let before = disk.state().appended_frames;
        flows.push(small(flows.len() as u32));
        host.save(flows[flows.len() - 1]);
        overwrites += u32::from(disk.state().appended_frames == before);
        overwrites > 60 && disk.state().zero_writes > 1
    });
    drop(host);
    disk.cut_power(&mut fastrand::Rng::with_seed(1));
    disk.lose_journal();
    let host = Host::on(&disk, Options::default());
    assert!(flows.iter().all(|&flow| host.serves(flow)));
    assert!(!disk.files().iter().any(|name| name.contains("kept-from")));
}

#[test]
fn zeros_count_as_held_and_are_freed_once_the_writes_stop() {
    let disk = MemoryDisk::device();
    let mut host = Host::on(&disk, Options::default());
    let flows = until_primed(&disk, &mut host);
    let held = |host: &Host| host.store.stats().disk_bytes as usize;
    let is_exact = |host: &Host| IDLE_BYTES + held(host) == disk.state().used();
    eventually("they are counted", || is_exact(&host));
    eventually("they are freed", || {
        is_exact(&host) && held(&host) < (flows.len() + 1) * 61_440
    });
    flows.iter().for_each(|&flow| host.assert_holds(flow));
    host.store.discard(small(0).key.ticket);
    host.store.commit();
    eventually("only the journal is left", || disk.files().len() == 2);
}

#[test]
fn nothing_is_primed_for_large_writes_for_a_few_small_ones_or_where_room_is_short() {
    let cases = [
        (None, 30, 1 << 20),
        (None, 4, 100),
        (Some(8 << 20), 30, 100),
    ];
    for (capacity_bytes, count, length) in cases {
        let (disk, mut options) = (MemoryDisk::device(), Options::default());
        options.capacity_bytes = capacity_bytes;
        let mut host = Host::on(&disk, options);
        (0..count).for_each(|index| host.save(Flow::new(index, 0, length)));
        host.set("key", None);
        assert!(!disk.has_reused(""));
    }
}

#[test]
fn a_disk_that_has_no_space_for_zeros_goes_on_without_them() {
    let disk = MemoryDisk::device();
    let mut host = Host::on(&disk, Options::default());
    {
        let mut state = disk.state();
        (state.capacity, state.overstated) = (Some(IDLE_BYTES + 900_000), 1 << 40);
    }
    let flows = Vec::from_iter((0..40).map(|index| Flow::new(1, index, 100)));
    flows.iter().for_each(|&flow| host.save(flow));
    flows.iter().for_each(|&flow| host.assert_holds(flow));
    assert_eq!(host.store.stats().failures, 0);
    eventually("nothing is left of the attempts", || {
        let held = host.store.stats().disk_bytes as usize;
        held == 40 * 4_096 && disk.state().used() == IDLE_BYTES + held
    });
}

#[test]
fn a_growing_journal_is_written_over_zeros_and_keeps_every_record() {
    let disk = MemoryDisk::device();
    let mut host = Host::on(&disk, Options::default());
    let value = |number: u64| small(0).bytes(number..number + 1_000);
    (0..300).for_each(|number| host.set(&format!("{number:03}"), Some(&value(number))));
    assert!(disk.state().used() > 4 * IDLE_BYTES);
    assert_eq!(disk.state().unwritten_journal_blocks, 0);
    drop(host);
    disk.cut_power(&mut fastrand::Rng::with_seed(1));
    let records = Host::on(&disk, Options::default()).found.records;
    assert!(records.into_iter().map(|it| it.1).eq((0..300).map(value)));
}
