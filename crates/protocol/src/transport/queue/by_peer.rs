//! The flows that wait for a link, by their peers. However many wait for peers that cannot take part
//! just now, they are passed in one step for each peer and coflow.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::Slot;
use crate::HostId;
use crate::transport::wire::Handle;

/// A flow's key within its coflow, the flow, its peer, and whether it is past its first bytes.
pub(in crate::transport) type Waiting = (u64, Handle, HostId, bool);

#[derive(Default)]
pub(super) struct ByPeer {
    flows: BTreeSet<(Slot, HostId, u64, Handle, bool)>,
    counts: FxHashMap<HostId, usize>,
}

impl ByPeer {
    pub fn insert(&mut self, slot: Slot, (key, handle, peer, begun): Waiting) {
        self.flows.insert((slot, peer, key, handle, begun));
        *self.counts.entry(peer).or_default() += 1;
    }

    pub fn remove(&mut self, slot: Slot, (key, handle, peer, begun): Waiting) {
        self.flows.remove(&(slot, peer, key, handle, begun));
        if let Entry::Occupied(mut count) = self.counts.entry(peer) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Those with any flow.
    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        self.counts.keys().copied()
    }

    pub fn has(&self, peer: HostId) -> bool {
        self.counts.contains_key(&peer)
    }

    /// A coflow's best flow with the first of its peers from `peer` on.
    fn first_from(&self, slot: Slot, peer: HostId) -> Option<Waiting> {
        let &(of, peer, key, handle, begun) =
            self.flows.range((slot, peer, 0, 0, false)..).next()?;
        (of == slot).then_some((key, handle, peer, begun))
    }

    /// A coflow's best flow with each of its peers.
    pub fn heads(&self, slot: Slot) -> impl Iterator<Item = Waiting> {
        let next = move |head: &Waiting| self.first_from(slot, head.2.checked_add(1)?);
        std::iter::successors(self.first_from(slot, 0), next)
    }

    /// The same for those of its peers that are among these, which are in order.
    pub fn heads_with(&self, slot: Slot, mut peers: &[HostId]) -> impl Iterator<Item = Waiting> {
        std::iter::from_fn(move || {
            loop {
                let head = self.first_from(slot, *peers.first()?)?;
                let passed;
                (passed, peers) = peers.split_at(peers.partition_point(|&peer| peer <= head.2));
                if passed.last() == Some(&head.2) {
                    return Some(head);
                }
            }
        })
    }
}
