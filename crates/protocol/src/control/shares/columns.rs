//! The receivers' entries of a batch, which are the least that can be given to another host.

use smallvec::SmallVec;

use super::sizes;
use crate::manifest::Batch;
use crate::{FlowId, HostId, Run};

/// One receiver's entry: a single flow, or its flows from all the senders of a shuffle.
pub struct Column {
    pub host: HostId,
    pub flows: Run,
    /// Among the groups that have flows, and among that group's receivers.
    pub place: (usize, usize),
    /// What the host reserves for it, if anything is declared.
    pub bytes: Option<u64>,
    /// The host sends all of its flows itself.
    pub is_local: bool,
    /// The hosts that have had it, and so cannot have it again.
    pub formers: SmallVec<[HostId; 2]>,
}

/// Those of the hosts that are `wanted`, in order of place.
pub fn columns(number: u32, batch: &Batch, wanted: impl Fn(HostId) -> bool) -> Vec<Column> {
    let mut all = Vec::new();
    for (at, (first, group)) in sizes::groups(batch).enumerate() {
        let (total, stride) = (sizes::total(group), group.receivers.len());
        let receivers = group.receivers.iter().enumerate();
        all.extend(receivers.filter(|it| wanted(it.1.host)).map(|(entry, it)| {
            let (batch, index) = (number, first + entry as u32);
            Column {
                host: it.host,
                flows: Run {
                    first: FlowId { batch, index },
                    count: group.senders.len() as u32,
                    stride: stride as u32,
                },
                place: (at, entry),
                bytes: (it.bytes).or(total.map(|total| sizes::declared(None, total, stride))),
                is_local: group.senders.iter().all(|sender| sender.host == it.host),
                formers: SmallVec::new(),
            }
        }));
    }
    all
}
