//! Mutates the datagrams of a live coflow. Sealing keeps such bytes from reaching a host, but a
//! faulty peer could send them, and they must not crash it or hang it.
//!
//! `TAGFLOW_FUZZ_SEEDS` sets the length of the run.

use fastrand::Rng;
use tagflow_protocol::io::{Burst, SourceRef};
use tagflow_protocol::request::{Call, Response, Verdict};
use tagflow_protocol::transport::{self, DataHeader, Policy};
use tagflow_protocol::{CoflowId, SECOND};

use crate::cluster::*;
use crate::network::Packet;

/// Marks a datagram with flow bytes, as the envelope does.
const DATA: u8 = 1;
/// Far more than any honest run needs. Mutants may leave hosts retrying for ever.
const MAX_STEPS: usize = 3_000;

/// The packet that `tamper` makes of the bytes of a real one.
fn forge(real: &Packet, tamper: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Option<Packet> {
    let bytes = match real {
        Packet::Datagram(bytes) => tamper(bytes),
        Packet::Data(burst) => {
            let mut bytes = vec![DATA; 1 + burst.length as usize];
            bytes.extend_from_slice(&burst.header.encode());
            tamper(&bytes)
        }
    }?;
    Some(
        match bytes.strip_prefix(&[DATA]).and_then(DataHeader::decode) {
            // A receiver sees only the header and the length.
            Some((header, payload)) => Packet::Data(Burst {
                stripe: 0,
                is_short: false,
                rank: 0,
                offset: 0,
                header,
                length: payload.len() as u32,
                to: 0,
                cargo: tagflow_protocol::io::Cargo::Flow(SourceRef { token: 0, part: 0 }),
                shape: tagflow_protocol::transport::Shape {
                    datagram_bytes: 8_972,
                    batched: true,
                },
            }),
            None => Packet::Datagram(bytes),
        },
    )
}

fn call(cluster: &mut Cluster, id: CoflowId, call: Call) -> Option<Response> {
    let request = cluster.start(0, id, call);
    (0..MAX_STEPS).find_map(|_| {
        if !cluster.step(cluster.now + SECOND) {
            cluster.now += SECOND;
        }
        cluster.take_reply(request)
    })
}

/// Runs a coflow from submission to release, while `tamper` adds datagrams to those on the wire.
/// Returns whether it was reported complete.
fn run(seed: u64, mut tamper: impl FnMut(&[u8]) -> Option<Vec<u8>> + 'static) -> bool {
    let mut batch = shuffle(&[0, 1, 2], &[1, 3]);
    let group = &mut batch.groups[0];
    group.senders[2].late = true;
    group
        .senders
        .iter_mut()
        .for_each(|sender| sender.bytes = None);
    group
        .receivers
        .iter_mut()
        .for_each(|receiver| receiver.bytes = None);
    let mut calls = match seed % 2 {
        0 => vec![whole(batch)],
        _ => vec![open(), Call::Add { number: 5, batch }, Call::Seal],
    };
    calls.extend([Call::Wait, Call::Status, Call::Release]);
    let transport = transport::Config::new(Policy::ALL[seed as usize % 3], 12_500_000, 1_472);
    let mut cluster = Cluster::starting(4, Default::default(), transport);
    cluster.flow_bytes = 5_000;
    cluster.forger = Some(Box::new(move |real| forge(real, &mut tamper)));
    let (id, mut complete) = (cluster.id(), false);
    for one in calls {
        if let Some(Response::Status(status)) = call(&mut cluster, id, one) {
            complete |= status.verdict == Some(Verdict::Complete);
        }
    }
    complete
}

fn mutate(rng: &mut Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let at = rng.usize(..bytes.len().min(rng.clone().choice([24, 1_200]).unwrap()));
    // A data datagram has its header at the end.
    let at = if bytes[0] == DATA {
        bytes.len() - 1 - at
    } else {
        at
    };
    match rng.u8(..6) {
        0 => bytes.truncate(at),
        1 => bytes[at] ^= 1 << rng.u8(..8),
        2 => bytes[at] = rng.choice([0, 1, 0x7f, 0x80, 0xff]).unwrap(),
        3 => rng.fill(&mut bytes[at..]),
        4 => drop(bytes.remove(at)),
        // The largest number of each width, as a varint.
        _ => {
            let (width, last) = rng.choice([(2, 3), (4, 15), (9, 1)]).unwrap();
            bytes.splice(at..=at, std::iter::repeat_n(0xff, width).chain([last]));
        }
    }
    bytes
}

#[test]
fn datagrams_of_unknown_kinds_change_nothing() {
    for seed in 0..6 {
        assert!(run(seed, |bytes| Some([&[0xee], &bytes[1..]].concat())));
    }
}

#[test]
fn mutated_datagrams_never_crash_a_host() {
    let seeds = std::env::var("TAGFLOW_FUZZ_SEEDS").map_or(2_000, |text| text.parse().unwrap());
    let crashes = |&seed: &u64| {
        let mut rng = Rng::with_seed(seed);
        let rarity = rng.choice([2, 10, 50]).unwrap();
        let tamper = move |bytes: &[u8]| (rng.u8(..rarity) == 0).then(|| mutate(&mut rng, bytes));
        std::panic::catch_unwind(|| run(seed, tamper)).is_err()
    };
    let crashed: Vec<_> = (0..seeds).filter(crashes).collect();
    assert!(crashed.is_empty(), "these seeds crashed: {crashed:?}");
}
