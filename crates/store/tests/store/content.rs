//! A whole flow's checksums, however its pieces came.

use tagflow_store::{Content, digest};

use super::*;

#[test]
fn a_flow_has_the_checksums_of_its_bytes() {
    const END: u64 = 3_000_000;
    let layouts: [&[(u64, u64)]; 4] = [
        &[(0, END)],
        &[(2_000_001, END), (0, 70), (70, 2_000_001)],
        // A piece of an earlier boot, then a run over it. In the last no pieces lie end to end.
        &[(500, 900), (0, 600), (600, END)],
        &[(500, 900), (0, 600), (800, END)],
    ];
    let mut host = Host::on(&MemoryDisk::default(), Options::default());
    for (index, layout) in (0..).zip(layouts) {
        let flow = Flow::new(1, index, END);
        let (key, offset, length) = (flow.key, 10, 20);
        let read = |host: &Host| {
            host.store.reader().read_whole(&[Span {
                key,
                offset,
                length,
            }])
        };
        for &(start, end) in layout {
            assert!(read(&host).is_err(), "the flow is not whole yet");
            host.append(flow, start..end);
            host.wait_for_pieces();
        }
        let (chunks, contents) = read(&host).unwrap();
        assert_eq!(chunks.concat(), flow.bytes(10..30));
        let crc32c = crc_fast::crc32_iscsi(&flow.bytes(0..END));
        let (length, digest) = (END, digest::of(&flow.bytes(0..END)));
        assert_eq!(
            contents,
            [Content {
                length,
                crc32c,
                digest
            }],
            "{layout:?}"
        );
    }
}

#[test]
fn a_digest_costs_no_read_unless_its_flow_spans_a_boot() {
    const END: u64 = 300_000;
    let disk = MemoryDisk::default();
    let flows = [
        Flow::new(1, 0, END),
        Flow::new(1, 1, END),
        Flow::new(1, 2, 0),
    ];
    let expected = flows.map(|flow| Some(digest::of(&flow.bytes(0..flow.meta.length))));
    let digests = |host: &mut Host| {
        host.poll();
        let told = |flow: Flow| {
            let at_boot = (host.found.flows.iter()).filter_map(|it| Some((it.key, it.sums?)));
            let mut told = at_boot.chain(host.whole.iter().copied());
            told.rfind(|whole| whole.0 == flow.key)?.1.digest
        };
        flows.map(told)
    };
    let reboot = |mut host: Host| {
        host.store.persist(vec![], None, Some(0));
        host.wait(|host| !host.tokens.is_empty());
        drop(host);
        Host::on(&disk, Options::default())
    };
    let mut host = Host::on(&disk, Options::default());
    for range in [70_001..END, 5..70_001, 0..5] {
        host.append(flows[0], range.clone());
        host.append(
            flows[1],
            range.start..range.end - u64::from(range.end == END),
        );
        host.wait_for_pieces();
    }
    host.append(flows[2], 0..0);
    host.wait(|host| host.whole.len() == 2);
    assert_eq!(digests(&mut host), [expected[0], None, expected[2]]);

    let mut host = reboot(host);
    host.append(flows[1], END - 1..END);
    host.wait_for_pieces();
    assert_eq!(digests(&mut host), [expected[0], None, expected[2]]);
    assert_eq!(host.store.stats().bytes_read, 0);
    host.store.reader().reread(flows[1].key).unwrap();
    assert_eq!(digests(&mut reboot(host)), expected);
}

#[test]
fn a_flow_goes_on_under_a_stamp_with_a_digest_and_under_no_other() {
    let (disk, first) = (MemoryDisk::default(), Flow::new(1, 0, 100));
    let with = |stamp| Flow {
        meta: FlowMeta {
            stamp,
            ..first.meta
        },
        ..first
    };
    let checked = with(Stamp::Again(7.into()));
    for (second, durable) in [(checked, 30), (with(Stamp::Quiet(1)), 10)] {
        let mut host = Host::on(&disk, Options::default());
        host.store.discard(first.key.ticket);
        host.append(first, 0..10);
        host.append(second, 10..20);
        // A piece that was on its way does not take the mark off.
        host.append(first, if durable == 30 { 20..30 } else { 0..10 });
        host.wait_for_pieces();
        drop(host);
        let found = Host::on(&disk, Options::default()).found.flows[0];
        let meta = if durable == 30 { checked } else { first }.meta;
        assert_eq!((found.meta, found.durable), (meta, durable));
    }
}

#[test]
fn only_a_running_store_that_finds_bytes_gone_calls_them_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let mut host = Host::in_directory(directory.path(), Options::default()).unwrap();
    let flow = Flow::new(1, 0, 1_000);
    host.save(flow);
    let reader = host.store.reader();
    let read = || reader.reread(flow.key);
    let names = std::fs::read_dir(&directory).unwrap().flatten();
    let mut paths = names.map(|entry| entry.path());
    let segment = paths
        .find(|path| tagflow_store::is_segment(path.file_name().unwrap()))
        .unwrap();
    std::fs::remove_file(&segment).unwrap();
    assert!(matches!(read(), Err(ReadError::Damaged { .. })));
    // This error says nothing of the bytes.
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    assert!(matches!(read(), Err(ReadError::Busy(_))));
    std::fs::remove_file(&segment).unwrap();
    drop(host);
    assert!(matches!(read(), Err(ReadError::Busy(_))));
}

#[test]
fn unfinished_digests_keep_a_bounded_number_of_blocks() {
    const FLOWS: u32 = 5_000;
    let mut host = Host::on(&MemoryDisk::default(), Options::default());
    for range in [0..1, 1..2] {
        (0..FLOWS).for_each(|index| host.append(Flow::new(1, index, 2), range.clone()));
        host.wait_for_pieces();
    }
    let digested = host.whole.iter().filter(|whole| whole.1.digest.is_some());
    assert_eq!(
        (digested.count(), host.whole.len()),
        (4_096, FLOWS as usize)
    );
}
