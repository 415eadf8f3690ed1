//! The sizes that a batch declares.

use crate::FlowId;
use crate::manifest::{Batch, Group};

/// A group with several receivers. In any other, each flow has its own source.
#[derive(Clone, Copy, Debug)]
pub struct Fan {
    pub first: FlowId,
    pub flows: u32,
    pub receivers: u32,
}

/// Those of the batch with this number, in order.
pub fn fans(number: u32, batch: &Batch) -> Vec<Fan> {
    let groups = groups(batch).filter(|(_, group)| group.receivers.len() > 1);
    Vec::from_iter(groups.map(|(index, group)| Fan {
        first: FlowId {
            batch: number,
            index,
        },
        flows: width(group) as u32,
        receivers: group.receivers.len() as u32,
    }))
}

/// The batch's bytes, if every group declares them.
pub fn bytes(batch: &Batch) -> Option<u64> {
    groups(batch).try_fold(0u64, |sum, (_, group)| {
        Some(sum.saturating_add(total(group)?))
    })
}

/// The groups that have flows, each with the index of its first.
pub fn groups(batch: &Batch) -> impl Iterator<Item = (u32, &Group)> {
    let filled = batch.groups.iter().filter(|group| width(group) > 0);
    filled.scan(0u32, |next, group| {
        let first = *next;
        *next = first.saturating_add(width(group) as u32);
        Some((first, group))
    })
}

pub fn width(group: &Group) -> u64 {
    group.senders.len() as u64 * group.receivers.len() as u64
}

/// A group's size is declared if either of its sides is.
pub fn total(group: &Group) -> Option<u64> {
    let add = |sum: u64, bytes: Option<u64>| Some(sum.saturating_add(bytes?));
    let received = group.receivers.iter().map(|r| r.bytes).try_fold(0, add);
    received.or_else(|| group.senders.iter().map(|s| s.bytes).try_fold(0, add))
}

/// An entry's declared bytes, or else an even share of its group's.
pub fn declared(bytes: Option<u64>, total: u64, entries: usize) -> u64 {
    bytes.unwrap_or(total / entries as u64)
}
