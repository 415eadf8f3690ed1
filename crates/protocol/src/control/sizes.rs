//! The sizes that a batch declares.

use crate::manifest::{Batch, Group};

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
