//! Finer chunks around short stages.
//!
//! A queue of coarse chunks is many times longer than a real one. A long stage does not notice, but
//! a short one would measure the chunks and not the protocol. So the hosts of a short stage work in
//! finer chunks for all their traffic, from early enough that their queues have drained.

use tagflow_measure::workload::Workload;
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use crate::world::{Wire, nanos};

const FINER: u32 = 16;
/// A stage is short if it would take fewer chunk times than this alone.
const SHORT_CHUNKS: u64 = 32;
/// More than a window, which is the most that a queue holds.
const DRAIN_CHUNKS: u64 = 12;

/// When each host's unit of credit changes, and to what.
pub fn schedule(workload: &Workload, wire: &Wire) -> Vec<(Nanos, HostId, u32)> {
    let (coarse, link) = (wire.packet_bytes, workload.link_bytes_per_s());
    let fine = (coarse / FINER).max(wire.real_quantum_bytes);
    let chunk_time = nanos(1e3 * f64::from(coarse) / link as f64);
    if fine >= coarse || chunk_time < MILLISECOND {
        return Vec::new();
    }
    let mut spans: Vec<Vec<(Nanos, Nanos)>> = vec![Vec::new(); workload.hosts];
    for stage in &workload.stages {
        let (arrival, alone) = (nanos(stage.arrival_ms), nanos(stage.alone_ms(link)));
        if alone >= SHORT_CHUNKS * chunk_time {
            continue;
        }
        let from = arrival.saturating_sub(DRAIN_CHUNKS * chunk_time);
        let until = arrival + 2 * alone + 4 * chunk_time;
        let senders = stage.senders.iter().map(|sender| sender.host);
        for host in senders.chain(stage.receivers.iter().map(|receiver| receiver.host)) {
            let spans = &mut spans[host as usize];
            match spans.last_mut() {
                Some(last) if last.1 >= from => last.1 = last.1.max(until),
                _ => spans.push((from, until)),
            }
        }
    }
    let mut changes = Vec::new();
    for (host, spans) in (0..).zip(spans) {
        changes.extend(
            spans
                .iter()
                .flat_map(|span| [(span.0, host, fine), (span.1, host, coarse)]),
        );
    }
    changes
}
