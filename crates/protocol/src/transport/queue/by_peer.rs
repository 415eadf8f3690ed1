//! The flows that wait for a link, by their peers. However many wait for peers that cannot take part
//! just now, they are passed in one step for each peer and coflow.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{Place, Slot, key_by_bytes};
use crate::HostId;
use crate::transport::wire::Handle;

/// A flow's key within its coflow, the flow, its peer, and whether it is past its first bytes.
pub(in crate::transport) type Waiting = (u64, Handle, HostId, bool);

/// What decides a flow's precedence within its coflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has so many bytes left. Such flows with one peer go in the order of their handles, and the
    /// first of them stands for the bytes of all.
    InOrder(u64),
    Keyed(u64),
}

/// A flow, as it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Listing {
    pub standing: Standing,
    pub begun: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flow {
    key: Option<u64>,
    handle: Handle,
    begun: bool,
    shuffle: u16,
}

/// A coflow's waiting flows with one peer.
struct Pair {
    head: Waiting,
    /// Of those that go in order. Wide, because a million sparse files can each claim 2^48 bytes.
    bytes_left: u128,
}

#[derive(Default)]
pub(super) struct ByPeer {
    flows: BTreeSet<(Slot, HostId, Flow)>,
    pairs: BTreeMap<(Slot, HostId), Pair>,
    /// Each peer's pairs.
    counts: FxHashMap<HostId, usize>,
}

impl ByPeer {
    /// Replaces a flow's listing. Returns the best flow of its pair, before and after.
    pub fn change(
        &mut self,
        place: &Place,
        peer: HostId,
        listings: [Option<Listing>; 2],
    ) -> [Option<Waiting>; 2] {
        let describe = |Listing { standing, begun }| {
            let (key, bytes) = match standing {
                Standing::InOrder(left) => (None, u128::from(left)),
                Standing::Keyed(key) => (Some(key), 0),
            };
            let flow = Flow {
                key,
                handle: place.handle,
                begun,
                shuffle: place.shuffle,
            };
            ((place.slot, peer, flow), bytes)
        };
        let [old, new] = listings.map(|listing| listing.map(describe));
        let pair = self.pairs.entry((place.slot, peer));
        let (before, mut bytes_left) = match &pair {
            Entry::Occupied(pair) => (Some(pair.get().head), pair.get().bytes_left),
            Entry::Vacant(_) => (None, 0),
        };
        if let Some((flow, bytes)) = old {
            self.flows.remove(&flow);
            bytes_left -= bytes;
        }
        if let Some((flow, bytes)) = new {
            self.flows.insert(flow);
            bytes_left += bytes;
        }
        let first = (self.flows.range((place.slot, peer, Flow::default())..)).next();
        let first = first.filter(|first| (first.0, first.1) == (place.slot, peer));
        let after = first.map(|(.., flow)| {
            let key = (flow.key).unwrap_or_else(|| key_by_bytes(bytes_left, flow.shuffle));
            (key, flow.handle, peer, flow.begun)
        });
        match (pair, after) {
            (pair, Some(head)) => _ = pair.insert_entry(Pair { head, bytes_left }),
            (Entry::Occupied(pair), None) => _ = pair.remove(),
            (Entry::Vacant(_), None) => {}
        }
        if before.is_some() != after.is_some() {
            let count = self.counts.entry(peer).or_default();
            *count = *count + usize::from(after.is_some()) - usize::from(before.is_some());
            if *count == 0 {
                self.counts.remove(&peer);
            }
        }
        [before, after]
    }

    /// What a pair's waiting flows that go in order have left.
    pub fn bytes_left(&self, slot: Slot, peer: HostId) -> u128 {
        (self.pairs.get(&(slot, peer))).map_or(0, |pair| pair.bytes_left)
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
        let (&(of, _), pair) = self.pairs.range((slot, peer)..).next()?;
        (of == slot).then_some(pair.head)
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
