//! A batch without its sources, and with its listed flows counted by pair of hosts. A wide stage lists thousands of
//! flows between a few hosts, and so is sized up in one pass over them.

use rustc_hash::FxHashMap;

use super::sizes::{declared, groups, total};
use crate::HostId;
use crate::manifest::{Batch, Group};

/// The listed flows from one host to another.
#[derive(Default)]
pub struct Listed {
    pub flows: u32,
    /// As their senders declare them, and as their receivers do.
    pub bytes: [u64; 2],
}

pub struct Outline<'a> {
    /// By sender and receiver, which differ.
    pub pairs: FxHashMap<(HostId, HostId), Listed>,
    /// The other groups that have flows.
    pub others: Vec<&'a Group>,
    /// If every group declares them.
    pub bytes: Option<u64>,
}

impl<'a> Outline<'a> {
    pub fn of(batch: &'a Batch) -> Self {
        let (mut pairs, mut others, mut bytes) = (FxHashMap::default(), Vec::new(), Some(0u64));
        for (_, group) in groups(batch) {
            let total = total(group);
            bytes = bytes.zip(total).map(|it| it.0.saturating_add(it.1));
            if let ([sender], [receiver]) = (&group.senders[..], &group.receivers[..])
                && sender.host != receiver.host
            {
                let listed: &mut Listed = pairs.entry((sender.host, receiver.host)).or_default();
                listed.flows += 1;
                for (sum, own) in listed.bytes.iter_mut().zip([sender.bytes, receiver.bytes]) {
                    *sum = sum.saturating_add(declared(own, total.unwrap_or(0), 1));
                }
            } else {
                others.push(group);
            }
        }
        Self {
            pairs,
            others,
            bytes,
        }
    }

    /// The hosts that send, some perhaps often.
    pub fn senders(&self) -> impl Iterator<Item = HostId> {
        let others = self.others.iter().flat_map(|it| &it.senders);
        (self.pairs.keys().map(|it| it.0)).chain(others.map(|it| it.host))
    }

    /// The same for those that receive.
    pub fn receivers(&self) -> impl Iterator<Item = HostId> {
        let others = self.others.iter().flat_map(|it| &it.receivers);
        (self.pairs.keys().map(|it| it.1)).chain(others.map(|it| it.host))
    }
}
