//! Reads of flows that were just saved.

use super::*;

#[test]
fn a_prompt_reader_spares_the_disk_and_gets_the_same_bytes() {
    const PART: u64 = 700_001;
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, Options::default());
    let [first, second] = [0, 1].map(|index| Flow::new(1, index, 6 * PART));
    let save = |host: &mut Host, part| {
        for flow in [first, second] {
            host.append(flow, part * PART..(part + 1) * PART);
        }
        host.wait_for_pieces();
    };
    // Nobody has read yet, so these frames are not kept.
    for part in [0, 2, 4] {
        save(&mut host, part);
    }
    host.read(first, 0..1).unwrap();
    for part in [1, 3, 5] {
        save(&mut host, part);
    }
    host.assert_holds(first);
    host.assert_holds(second);
    host.assert_holds(first);

    // On a slow machine a frame can expire before its read.
    let mut index = 0;
    eventually("a read leaves the disk alone", || {
        index += 1;
        let flow = Flow::new(2, index, 1000);
        host.save(flow);
        let before = host.store.stats().bytes_read;
        host.assert_holds(flow);
        host.store.stats().bytes_read == before
    });
}
