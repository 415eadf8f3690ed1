//! Random frames lose their headers, among releases, and then their journal.

use tagflow_protocol::CoflowId;
use tagflow_store::disk::BLOCK;
use tagflow_store::{Options, Span};

use crate::memory::MemoryDisk;
use crate::{Flow, Host, eventually, run_seeds};

/// Random, or such as a column of numbers, whose small values and zeros decode as tables.
fn content(rng: &mut fastrand::Rng) -> Vec<u8> {
    let length = *rng.choice(&[0, 8, 100, 4_000, 24_000, 60_000]).unwrap();
    match rng.u8(..3) {
        0 => Vec::from_iter((0..length).map(|_| rng.u8(..))),
        1 => Vec::from_iter((1u64..).flat_map(u64::to_le_bytes).take(length)),
        _ => Vec::from_iter((0..length).map(|_| rng.u8(..4))),
    }
}

fn serves(host: &Host, flow: Flow, bytes: &[u8]) -> bool {
    let mut copies = (host.found.flows.iter()).filter(|it| it.key.with_copy(0) == flow.key);
    copies.any(|copy| {
        let (key, offset, length) = (copy.key, 0, flow.meta.length);
        let read = host.store.reader().read(&[Span {
            key,
            offset,
            length,
        }]);
        copy.whole().is_some() && read.is_ok_and(|it| it.concat() == bytes)
    })
}

fn run(seed: u64) {
    let (mut rng, disk) = (fastrand::Rng::with_seed(seed), MemoryDisk::default());
    disk.state().punches_durably = true;
    let options = || Options {
        first_segment: 1 << 40,
        // This makes the store punch at once.
        capacity_bytes: Some(4 << 20),
        ..Options::default()
    };
    let (mut host, mut flows) = (Host::on(&disk, options()), Vec::new());
    for coflow in 1..40 {
        let bytes = content(&mut rng);
        let flow = Flow::new(coflow, 0, bytes.len() as u64);
        host.store
            .name(flow.key.ticket, CoflowId([coflow as u8; 16]));
        host.store.append(flow.piece(0..flow.meta.length), &bytes);
        flows.push((flow, bytes));
        if rng.u8(..3) == 0 || coflow == 39 {
            host.wait(|host| host.saved.len() == flows.len());
        }
    }
    let is_segment = |name: &String| tagflow_store::is_segment(name.as_ref());
    for name in disk.files().into_iter().filter(is_segment) {
        disk.edit(&name, |bytes| {
            for block in bytes.chunks_mut(BLOCK) {
                if block.starts_with(b"Tagflow1") && rng.bool() {
                    block[..48].fill(*rng.choice(&[0, 0xa5]).unwrap());
                }
            }
        });
    }
    // Its space can always be freed, and is the last to be.
    let last = Flow::new(40, 0, 40_000);
    host.store
        .append(last.piece(0..40_000), &last.bytes(0..40_000));
    host.wait(|host| host.saved.len() > flows.len());
    let released = rng.u64(1..15)..rng.u64(25..39);
    let is_released =
        |it: &mut (Flow, _)| released.contains(&it.0.key.ticket.micros) && rng.u8(..4) > 0;
    for (flow, _) in Vec::from_iter(flows.extract_if(.., is_released)) {
        host.store.discard(flow.key.ticket);
    }
    host.store.discard(last.key.ticket);
    host.store.commit();
    eventually("space is freed", || {
        !disk.holds(&last.bytes(20_000..20_100))
    });
    drop(host);
    disk.lose_journal();
    let host = Host::on(&disk, options());
    for (flow, bytes) in flows {
        assert!(serves(&host, flow, &bytes), "{flow:?} is lost");
    }
}

#[test]
fn wiped_headers_cost_no_flow_whatever_its_bytes_and_whatever_is_released_beside_it() {
    run_seeds(24, run);
}
