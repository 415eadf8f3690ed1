//! Flipped bits and files that are cut short or gone.

use tagflow_protocol::Stamp;
use tagflow_store::disk::{BLOCK, Disk};
use tagflow_store::{Options, ReadError, Span};

use crate::memory::MemoryDisk;
use crate::{Flow, Host, eventually};

const SEGMENT: &str = "segment-00000000";

fn assert_damaged(host: &Host, flow: Flow, cause: &str) {
    match host.read(flow, 0..flow.meta.length) {
        Err(ReadError::Damaged { key, reason }) => {
            assert_eq!(key, flow.key);
            assert!(reason.contains(cause), "{reason}");
        }
        other => panic!("read gave {:?}", other.map(|bytes| bytes.len())),
    }
}

#[test]
fn a_flipped_bit_fails_only_its_own_flow_until_it_is_saved_again() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let (hit, spared) = (Flow::new(1, 0, 5_000), Flow::new(1, 1, 5_000));
    host.append(hit, 0..5_000);
    host.save(spared);
    disk.edit(SEGMENT, |bytes| bytes[2_500] ^= 4);
    assert_damaged(&host, hit, "checksum");
    host.assert_holds(spared);
    host.store.discard_flow(hit.key);
    host.save(hit);
    host.assert_holds(hit);
}

#[test]
fn a_short_or_missing_segment_is_never_read_as_a_short_flow() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let flow = Flow::new(1, 0, 1_500_000);
    // One write at a time, so that all go to one segment.
    for start in (0..1_500_000).step_by(100_000) {
        host.append(flow, start..start + 100_000);
        host.wait_for_pieces();
    }
    host.set("index", None);
    let whole = disk.state().image();
    disk.edit(SEGMENT, |bytes| bytes.truncate(1_200_001));
    assert_damaged(&host, flow, "cut short");

    // The copy stays until it is replaced, since its file may return.
    for cause in ["cut short", "no working disk"] {
        drop(host);
        host = Host::on(&disk, Options::default());
        host.set("index", None);
        assert!(host.found.damage[0].contains(SEGMENT) && host.lost == [flow.key]);
        assert_damaged(&host, flow, cause);
        let _ = disk.remove(SEGMENT);
        assert!(matches!(
            host.read(flow, 0..1),
            Err(ReadError::Damaged { .. })
        ));
    }
    drop(host);
    let mut image = disk.state().image();
    image.insert(SEGMENT.into(), whole[SEGMENT].clone());
    disk.state().mounted = Some(image);
    Host::on(&disk, Options::default()).assert_holds(flow);
}

#[test]
fn an_unfinished_flow_resumes_where_its_segment_is_cut_short() {
    let disk = MemoryDisk::default();
    let (mut host, flow) = (Host::on(&disk, Options::default()), Flow::new(1, 0, 90_000));
    for start in [0, 30_000] {
        host.append(flow, start..start + 30_000);
        host.wait_for_pieces();
    }
    host.set("index", None);
    drop(host);
    disk.edit(SEGMENT, |bytes| bytes.truncate(50_000));
    let host = Host::on(&disk, Options::default());
    assert_eq!(host.durable_at_boot(flow), Some(30_000));
    assert_damaged(&host, flow, "lacks byte 30000");
    drop(host);
    disk.remove(SEGMENT).unwrap();
    assert_eq!(
        Host::on(&disk, Options::default()).durable_at_boot(flow),
        Some(0)
    );
}

#[test]
fn a_corrupt_journal_gives_an_earlier_state_and_says_so() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    for count in 0..10 {
        host.set("count", Some(&[count]));
    }
    drop(host);
    disk.edit(&disk.journals()[0], |bytes| bytes[6 * BLOCK + 50] ^= 1);
    let mut host = Host::on(&disk, Options::default());
    assert_eq!(host.found.records, [(b"count".to_vec(), vec![4])]);
    assert!(host.found.damage[0].contains("journal") && host.found.is_copy);

    // The frames beyond the damage must stay lost.
    host.set("count", Some(&[99]));
    drop(host);
    let host = Host::on(&disk, Options::default());
    assert_eq!(host.found.records, [(b"count".to_vec(), vec![99])]);
    assert_eq!(host.found.damage, [""; 0]);
}

#[test]
fn no_damage_anywhere_yields_wrong_bytes_or_stops_the_store() {
    for seed in 0..60 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let disk = MemoryDisk::default();
        let options = Options {
            segment_bytes: 60_000,
            ..Options::default()
        };
        let mut host = Host::on(&disk, options.clone());
        let flows: Vec<_> = (0..40)
            .map(|i| Flow::new(i % 3, i as u32, rng.u64(1..9_000)))
            .collect();
        for (number, flow) in (0..).zip(&flows) {
            host.save(*flow);
            if rng.u8(..10) > 0 {
                host.set("count", Some(&[number; 9]));
            }
        }
        drop(host);
        for _ in 0..rng.u8(1..20) {
            disk.edit(&rng.choice(disk.files()).unwrap(), |bytes| {
                // Mostly near the start of a block, where headers and tables are.
                let at = rng.usize(..=bytes.len()) / BLOCK * BLOCK + rng.usize(..150);
                match bytes.get_mut(at) {
                    Some(byte) if rng.u8(..10) > 0 => *byte ^= 1 << rng.u8(..8),
                    _ => bytes.truncate(at),
                }
            });
        }

        let mut host = Host::on(&disk, options.clone());
        assert!(
            host.found
                .records
                .iter()
                .all(|(_, value)| *value == [value[0]; 9])
        );
        for flow in &flows {
            match host.read(*flow, 0..flow.meta.length) {
                Ok(bytes) => assert!(bytes == flow.bytes(0..flow.meta.length), "seed {seed}"),
                Err(error) => {
                    assert!(
                        matches!(error, ReadError::Damaged { .. }),
                        "seed {seed}: {error}"
                    );
                    host.store.discard_flow(flow.key);
                    host.save(*flow);
                }
            }
        }
        drop(host);
        let host = Host::on(&disk, options);
        flows.iter().for_each(|flow| host.assert_holds(*flow));
    }
}

#[test]
fn a_frame_torn_in_the_middle_is_not_recovered() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let flow = Flow::new(1, 0, 50_000);
    host.save(flow);
    drop(host);
    disk.edit_journal(|bytes| bytes.fill(0));
    disk.edit(SEGMENT, |bytes| bytes[20_480..20_992].fill(0));
    assert_eq!(Host::on(&disk, Options::default()).found.flows, []);
}

/// A disk with each flow in a segment of its own, and no journal to say so.
fn unindexed(flows: &[Flow]) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let options = Options {
        segment_bytes: 1,
        ..Options::default()
    };
    let mut host = Host::on(&disk, options);
    let mut segments = Vec::new();
    for flow in flows {
        host.save(*flow);
        segments.extend(disk.state().names.clone());
    }
    drop(host);
    disk.state().names.extend(segments);
    disk.edit_journal(|bytes| bytes.fill(0));
    disk
}

#[test]
fn of_two_unindexed_versions_of_a_flow_the_later_stands() {
    let old = Flow::new(1, 0, 5_000);
    let mut new = old;
    new.meta.stamp = Stamp::Quiet(1);
    Host::on(&unindexed(&[old, new]), Options::default()).assert_holds(new);
}

#[test]
fn another_segments_blocks_are_not_taken_for_data() {
    let disk = unindexed(&[Flow::new(1, 0, 5_000)]);
    let file = disk.state().names.remove(SEGMENT).unwrap();
    disk.state().names.insert("segment-00000009".into(), file);
    assert_eq!(Host::on(&disk, Options::default()).found.flows, []);
}

#[test]
fn a_removed_segment_that_comes_back_brings_no_flow_back() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(
        &disk,
        Options {
            segment_bytes: 1,
            ..Options::default()
        },
    );
    let flow = Flow::new(1, 0, 5_000);
    host.save(flow);
    let file = disk.state().names[SEGMENT];
    host.store.discard(flow.key.ticket);
    host.set("key", None);
    // This is too large for the journal's file, so a snapshot without the segment replaces it.
    host.set("key", Some(&[0; 200_000]));
    eventually("the segment is removed", || {
        !disk.state().names.contains_key(SEGMENT)
    });
    drop(host);
    disk.state().names.insert(SEGMENT.into(), file);
    assert_eq!(Host::on(&disk, Options::default()).found.flows, []);
}

#[test]
fn a_bad_sector_is_blamed_on_the_flow_that_lies_on_it() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 20_000));
    // One by one, or two writers could put them in different segments.
    flows.iter().for_each(|flow| host.save(*flow));
    disk.state().bad_sector = Some(30_000);
    let spans = flows.map(|flow| Span {
        key: flow.key,
        offset: 0,
        length: 20_000,
    });
    let read = host.store.reader().read(&spans);
    assert!(matches!(read, Err(ReadError::Damaged { key, .. }) if key == flows[1].key));
    host.set("index", None);
    drop(host);
    let host = Host::on(&disk, Options::default());
    host.assert_holds(flows[0]);
    host.assert_holds(flows[2]);
}

#[test]
fn a_disk_that_turns_read_only_serves_reads_and_says_so_even_after_a_restart() {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let flow = Flow::new(1, 0, 50_000);
    host.save(flow);
    disk.state().read_only = true;
    for _ in 0..2 {
        host.store.persist(b"key".into(), Some(vec![]), Some(0));
        host.store.commit();
        eventually("it says why", || host.store.stats().fault.is_some());
        host.assert_holds(flow);
        host.poll();
        assert!(host.tokens.is_empty() && host.lost.is_empty());
        drop(host);
        host = Host::on(&disk, Options::default());
    }
    disk.state().read_only = false;
    host.set("key", Some(b"value"));
    host.save(Flow::new(1, 1, 10));
    host.assert_holds(flow);
}

#[test]
fn a_frame_that_was_written_twice_takes_space_once() {
    let flow = Flow::new(1, 0, 5_000);
    let disk = unindexed(&[flow, flow]);
    let host = Host::on(&disk, Options::default());
    eventually("one copy is removed", || disk.files().len() == 3);
    host.assert_holds(flow);
}

#[test]
fn a_read_error_at_a_start_deletes_nothing() {
    let flows = [0, 1].map(|index| Flow::new(1, index, 20_000));
    for unreadable in ["", "journal", "segment"] {
        let disk = unindexed(&flows);
        disk.state().unreadable = Some(unreadable);
        let refusal = Host::on_all(std::slice::from_ref(&disk), Options::default()).err();
        assert!(refusal.is_some_and(|error| error.to_string().contains(unreadable)));
        disk.state().unreadable = None;
        let host = Host::on(&disk, Options::default());
        flows.iter().for_each(|flow| host.assert_holds(*flow));
    }
}

const RANDOM_SEGMENT: &str = "segment-41592653589793";

/// Segments are numbered as a daemon's are.
fn random_numbers() -> Options {
    Options {
        first_segment: 41_592_653_589_793,
        ..Options::default()
    }
}

/// Saves three frames that no journal has, and damages the second's header. Says which flows are then served.
fn served_after_crash(
    options: fn() -> Options,
    segment: &str,
    damage: impl Fn(&mut [u8]),
) -> [bool; 3] {
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 100));
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, options());
    host.save(flows[0]);
    let mut image = disk.state().image();
    flows[1..].iter().for_each(|&flow| host.save(flow));
    drop(host);
    image.insert(segment.into(), disk.state().image()[segment].clone());
    disk.mount(image);
    disk.edit(segment, |bytes| damage(&mut bytes[BLOCK..]));
    let host = Host::on(&disk, options());
    flows.map(|flow| host.serves(flow))
}

#[test]
fn a_flipped_bit_in_a_header_does_not_pass_for_a_torn_write() {
    for byte in 0..48 {
        let flip = |header: &mut [u8]| header[byte] ^= 1 << (byte % 8);
        let low = served_after_crash(Options::default, SEGMENT, flip);
        let random = served_after_crash(random_numbers, RANDOM_SEGMENT, flip);
        assert_eq!([low, random], [[true; 3]; 2], "byte {byte}");
    }
}

#[test]
fn a_wiped_header_costs_no_frame_after_it() {
    let wipe = |header: &mut [u8]| header[..512].fill(0);
    let served = served_after_crash(random_numbers, RANDOM_SEGMENT, wipe);
    assert_eq!(served, [true, false, true]);
}

/// Releases before 0.5.0 numbered their segments from 0.
#[test]
fn a_wiped_header_costs_no_later_frame_in_a_segment_with_a_low_number() {
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 100));
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    flows.iter().for_each(|&flow| host.save(flow));
    drop(host);
    disk.lose_journal();
    disk.edit(SEGMENT, |bytes| bytes[BLOCK..][..512].fill(0));
    let host = Host::on(&disk, random_numbers());
    assert!(host.serves(flows[0]));
    assert!(host.serves(flows[2]), "the sound frame is not found");
}

/// Releases before 0.5.0 numbered their segments from 0, and no start may search those.
fn rewrite_low_segment(length: u64) -> (MemoryDisk, [Flow; 3]) {
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, length));
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    flows.iter().for_each(|&flow| host.save(flow));
    drop(host);
    let host = Host::on(&disk, random_numbers());
    eventually("it is rewritten", || {
        !disk.files().contains(&SEGMENT.into())
    });
    drop(host);
    disk.lose_journal();
    let numbers = disk
        .files()
        .into_iter()
        .filter_map(|it| it.strip_prefix("segment-")?.parse().ok());
    assert!(numbers.min() >= Some(1u64 << 32));
    (disk, flows)
}

#[test]
fn a_segment_with_a_low_number_is_rewritten_under_a_random_one() {
    let (disk, flows) = rewrite_low_segment(100);
    let host = Host::on(&disk, random_numbers());
    assert!(flows.iter().all(|&flow| host.serves(flow)));
}

#[test]
fn a_wiped_header_in_a_rewritten_segment_costs_only_the_flows_whose_bytes_were_wiped() {
    for (length, wiped, expected) in [
        (100, 48, [true, true, true]),
        (100, 148, [false, true, true]),
        (464, 512, [false, true, true]),
        (3_000, BLOCK, [false, false, true]),
    ] {
        let (disk, flows) = rewrite_low_segment(length);
        let is_written = |it: &String| it.starts_with("segment-") && !disk.contents(it).is_empty();
        let rewritten = disk.files().into_iter().find(is_written).unwrap();
        disk.edit(&rewritten, |bytes| bytes[..wiped].fill(0));
        for _ in 0..2 {
            let host = Host::on(&disk, random_numbers());
            assert_eq!(
                flows.map(|it| host.serves(it)),
                expected,
                "{length} {wiped}"
            );
        }
    }
}

/// Each flow is saved in two pieces, and the first frame has one of each.
#[test]
fn a_wiped_header_costs_no_flow_that_shares_its_frame() {
    let numberings: [(fn() -> Options, _); 2] = [
        (Options::default, SEGMENT),
        (random_numbers, RANDOM_SEGMENT),
    ];
    for ((options, segment), fill) in numberings.into_iter().flat_map(|it| [(it, 0), (it, 0xa5)]) {
        let flows = [0, 1, 2].map(|index| Flow::new(1, index, 5_000));
        let disk = MemoryDisk::default();
        let mut host = Host::on(&disk, options());
        for range in [0..2_000, 2_000..5_000] {
            flows
                .iter()
                .for_each(|&flow| host.append(flow, range.clone()));
            host.wait_for_pieces();
        }
        drop(host);
        disk.lose_journal();
        disk.edit(segment, |bytes| bytes[..512].fill(fill));
        let host = Host::on(&disk, random_numbers());
        assert_eq!(
            flows.iter().filter(|&&it| host.serves(it)).count(),
            2,
            "{segment} {fill}"
        );
    }
}

/// Damages the first of three frames' header, releases the second, and loses the journal. Says which are then served.
fn served_after_punch(damage: impl Fn(&mut [u8])) -> [bool; 3] {
    let flows = [1, 2, 3].map(|coflow| Flow::new(coflow, 0, 16_000));
    let disk = MemoryDisk::default();
    disk.state().punches_durably = true;
    let mut host = Host::on(&disk, random_numbers());
    flows.iter().for_each(|&flow| host.save(flow));
    disk.edit(RANDOM_SEGMENT, |bytes| damage(bytes));
    host.store.discard(flows[1].key.ticket);
    host.store.commit();
    eventually("it is punched", || {
        disk.contents(RANDOM_SEGMENT)[5 * BLOCK..8 * BLOCK] == [0; 3 * BLOCK]
    });
    drop(host);
    disk.lose_journal();
    let host = Host::on(&disk, random_numbers());
    flows.map(|flow| host.serves(flow))
}

#[test]
fn a_punch_past_a_damaged_header_hides_no_flow() {
    let flipped = served_after_punch(|header| header[0] ^= 1);
    assert_eq!(flipped, [true, false, true]);
    let wiped = served_after_punch(|header| header[..512].fill(0));
    assert_eq!(wiped, [false, false, true]);
}
