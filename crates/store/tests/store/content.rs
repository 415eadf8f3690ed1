//! A whole flow's checksum, however its pieces came.

use super::*;

#[test]
fn a_flow_has_the_checksum_of_its_bytes() {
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
        assert_eq!(
            (contents[0].length, contents[0].crc32c),
            (END, crc32c),
            "{layout:?}"
        );
    }
}
