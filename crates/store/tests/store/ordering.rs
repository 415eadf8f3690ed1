//! What waits for what.

use std::time::Duration;

use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};
use tagflow_store::{Options, Span};

use crate::memory::MemoryDisk;
use crate::{Flow, Host, eventually};

#[test]
fn records_and_discards_pass_bulk_data_and_the_buffers_are_capped() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(
        &disk,
        Options {
            buffer_bytes: 12 << 20,
            ..Options::default()
        },
    );
    let (giant, successor) = (Flow::new(1, 0, 64 << 20), Flow::new(1, 1, 10));
    disk.hold_syncs(Some("segment"));
    let mut sent = 0;
    while host.store.has_room() {
        host.append(giant, sent..sent + (1 << 20));
        sent += 1 << 20;
    }
    assert_eq!(sent, 12 << 20);
    host.store.discard(giant.key.ticket);
    host.append(successor, 0..10);
    host.set("key", Some(b"value"));
    assert_eq!(host.saved, []);

    disk.hold_syncs(None);
    host.wait_for_pieces();
    assert!(
        host.read(giant, 0..1).is_err(),
        "the discard must catch what it overtook"
    );
    host.assert_holds(successor);
    eventually("there is room", || host.store.has_room());
}

/// Queues 50 MiB of one coflow behind writers that cannot sync.
fn behind_a_giant(disk: &MemoryDisk) -> (Host, Flow) {
    let mut host = Host::on(disk, Options::default());
    let giant = Flow::new(1, 0, 64 << 20);
    host.append(giant, 0..8 << 20);
    host.wait_for_pieces();
    disk.hold_syncs(Some("segment"));
    (8..58).for_each(|mib| host.append(giant, mib << 20..(mib + 1) << 20));
    (host, giant)
}

#[test]
fn a_light_coflow_passes_the_backlog_even_after_a_release() {
    let disk = MemoryDisk::default();
    let (mut host, _) = behind_a_giant(&disk);
    let light = Flow::new(2, 0, 10);
    host.store.discard(Flow::new(3, 0, 0).key.ticket);
    host.append(light, 0..10);
    // On a disk that takes no time, one writer could end the backlog while another lacks a core.
    disk.state().block_time = Duration::from_micros(200);
    disk.hold_syncs(None);
    host.wait_for_pieces();
    let after = host.saved.iter().skip_while(|p| p.key != light.key);
    assert!(after.map(|piece| piece.length).sum::<u32>() > 16 << 20);
    host.assert_holds(light);
}

#[test]
fn light_coflows_do_not_starve_a_heavy_one() {
    let disk = MemoryDisk::default();
    let (mut host, giant) = behind_a_giant(&disk);
    (2..22).for_each(|coflow| host.append(Flow::new(coflow, 0, 2 << 20), 0..2 << 20));
    disk.hold_syncs(None);
    host.wait_for_pieces();
    let last_light = host.saved.iter().rposition(|piece| piece.key != giant.key);
    let of_giant = host.saved[..last_light.unwrap()]
        .iter()
        .filter(|piece| piece.key == giant.key);
    assert!(of_giant.map(|piece| piece.length).sum::<u32>() > 9 << 20);
}

#[test]
fn a_piece_is_not_saved_before_an_earlier_record() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let syncs = host.store.stats().syncs;
    disk.hold_syncs(Some("journal"));
    host.store
        .persist(b"key".into(), Some(b"value".into()), None);
    host.append(Flow::new(1, 0, 10), 0..10);
    host.store.commit();
    eventually("the piece is synced and dealt with", || {
        let stats = host.store.stats();
        stats.syncs == syncs + 1 && stats.buffered_bytes == 0
    });
    host.poll();
    let early = host.saved.len();
    disk.hold_syncs(None);
    assert_eq!(early, 0);
    host.wait_for_pieces();
}

#[test]
fn many_flows_are_read_in_one_call_and_recovered_without_reading_them() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let mut flows: Vec<_> = (0..2_000)
        .map(|i| Flow::new(1, i, u64::from(i) * 7))
        .collect();
    flows
        .iter()
        .for_each(|flow| host.append(*flow, 0..flow.meta.length));
    host.wait_for_pieces();
    host.set("index", None);
    drop(host);

    disk.state().bytes_read = 0;
    let host = Host::on(&disk, Options::default());
    assert!(
        disk.state().bytes_read < 4 << 20,
        "there are 14 MB of flows"
    );
    assert!(
        flows
            .iter()
            .all(|flow| host.durable_at_boot(*flow) == Some(flow.meta.length))
    );
    fastrand::Rng::with_seed(1).shuffle(&mut flows);
    let span = |flow: &Flow| Span {
        key: flow.key,
        offset: 0,
        length: flow.meta.length,
    };
    let read = host
        .store
        .reader()
        .read(&flows.iter().map(span).collect::<Vec<_>>())
        .unwrap();
    let expected = flows
        .iter()
        .flat_map(|flow| flow.bytes(0..flow.meta.length));
    assert!(read.concat().into_iter().eq(expected));
}

#[test]
fn a_discard_between_adjacent_pieces_takes_only_the_first() {
    let mut host = Host::on(&MemoryDisk::default(), Options::default());
    let flow = Flow::new(1, 0, 20);
    host.append(flow, 0..10);
    host.store.discard_flow(flow.key);
    host.append(flow, 10..20);
    host.wait_for_pieces();
    assert!(host.read(flow, 0..10).is_err());
    assert_eq!(host.read(flow, 10..20).unwrap(), flow.bytes(10..20));
}

#[test]
fn the_longest_names_fit_in_frames_and_snapshots() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let ticket = Ticket {
        micros: u64::MAX,
        host: u32::MAX,
        salt: u32::MAX,
    };
    let meta = FlowMeta {
        length: u64::MAX,
        stamp: Stamp::Quiet(u64::MAX),
    };
    let name = |n| FlowKey {
        ticket,
        flow: FlowId {
            batch: u32::MAX,
            index: u32::MAX - n,
        },
    };
    let flows: Vec<_> = (0..40_000).map(|n| Flow { key: name(n), meta }).collect();
    let range = u64::MAX - 2..u64::MAX - 1;
    flows
        .iter()
        .for_each(|flow| host.append(*flow, range.clone()));
    host.wait_for_pieces();
    host.set("index", None);
    assert_eq!(
        host.read(flows[0], range.clone()).unwrap(),
        flows[0].bytes(range.clone())
    );
    drop(host);

    let mut host = Host::on(&disk, Options::default());
    assert_eq!(host.found.flows.len(), flows.len());
    // They are spares by their numbers, so a start keeps what lies beyond their gaps.
    for flow in [flows[0], flows[flows.len() - 1]] {
        let read = host.read(flow, range.clone());
        assert_eq!(read.unwrap(), flow.bytes(range.clone()));
    }
    host.store.discard(ticket);
    host.set("index", None);
    eventually("they are swept out", || host.store.stats().flows == 0);
}

#[test]
fn a_short_coflow_needs_no_writer_of_a_giant_even_if_that_has_small_flows() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let part = |index| Flow::new(1, index, 100_000);
    (0..90).for_each(|index| host.save(part(index)));
    disk.hold_syncs(Some("segment"));
    (90..900).for_each(|index| host.append(part(index), 0..100_000));
    // By then the giant has all the writers that it may have, and only their syncs are held.
    std::thread::sleep(Duration::from_millis(500));
    disk.state().holds_left = Some(0);
    let short = Flow::new(2, 0, 10);
    host.append(short, 0..10);
    host.wait(|host| host.saved.last().unwrap().key == short.key);
    assert!(host.store.stats().buffered_bytes > 80_000_000);
    disk.hold_syncs(None);
}

#[test]
fn bulk_goes_on_beside_a_record_that_never_ends() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let written = host.store.stats().bytes_written;
    disk.hold_syncs(Some("journal"));
    host.store.persist(b"key".into(), None, Some(0));
    host.store.commit();
    eventually("it is held", || disk.state().holding == 1);
    host.append(Flow::new(1, 0, 20 << 20), 0..20 << 20);
    eventually("all is written", || {
        host.store.stats().bytes_written > written + (20 << 20)
    });
    disk.hold_syncs(None);
}

#[test]
fn at_a_device_a_better_bulk_coflow_needs_no_writer_of_a_worse_one() {
    let disk = MemoryDisk::device();
    let (mut host, _) = behind_a_giant(&disk);
    eventually("the giant has its writers", || disk.state().holding >= 3);
    disk.state().holds_left = Some(0);
    let middling = Flow::new(2, 0, 12 << 20);
    host.append(middling, 0..12 << 20);
    host.wait(|host| host.whole.iter().any(|(key, _)| *key == middling.key));
    disk.hold_syncs(None);
    host.wait_for_pieces();
    host.assert_holds(middling);
}

#[test]
fn at_a_device_a_worse_coflow_goes_on_beside_two_better_writes_that_hang() {
    let disk = MemoryDisk::device();
    let mut host = Host::on(&disk, Options::default());
    let (better, worse) = (Flow::new(1, 0, 20 << 20), Flow::new(2, 0, 30 << 20));
    disk.state().holds_writes_from = Some(400_000);
    host.append(better, 0..2 << 20);
    eventually("two hang", || disk.state().held_writes >= 2);
    // The next writes pass, and those that wait are not woken.
    disk.state().holds_writes_from = Some(usize::MAX);
    host.append(worse, 0..4 << 20);
    host.wait(|host| host.saved.iter().any(|piece| piece.key == worse.key));
    disk.hold_syncs(None);
    host.wait_for_pieces();
}

#[test]
fn a_large_read_goes_on_beside_a_record_that_never_ends() {
    let disk = MemoryDisk::device();
    let flow = Flow::new(1, 0, 9 << 20);
    Host::on(&disk, Options::default()).save(flow);
    let host = Host::on(&disk, Options::default());
    disk.hold_syncs(Some("journal"));
    host.store.persist(b"key".into(), None, Some(0));
    host.store.commit();
    eventually("it is held", || disk.state().holding == 1);
    host.assert_holds(flow);
    disk.hold_syncs(None);
}
