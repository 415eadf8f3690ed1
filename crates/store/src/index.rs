//! Where each flow's bytes are.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{Checksums, Digest, FlowId, FlowKey, FlowMeta, Ticket};

use crate::crc;
use crate::digest::Partial;

/// A disk's place in the store's list. Nothing stored depends on it.
pub type VolumeId = usize;

/// No extent crosses a multiple of this in its flow. A read checks whole extents, so one that is
/// aligned to it reads nothing extra.
pub const STRIDE: u64 = 1 << 20;

/// Unfinished digests keep at most this many blocks, or 16 MiB. A flow that would add one more is
/// read again when it is whole.
const MOST_EDGES: usize = 4_096;

/// Long work on the catalog lets go of it after this many flows, extents or records, which take
/// about 0.1 ms (`journal/store-threads.md`).
pub const STEP_ITEMS: usize = 512;

pub type SegmentId = u64;

/// A run of a flow's bytes that lies in one place, under one checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// In the flow.
    pub offset: u64,
    pub segment: SegmentId,
    /// In the segment.
    pub position: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn place(&self) -> std::ops::Range<u32> {
        self.position..self.position + self.length
    }
}

/// How far extents that are sorted by offset go from a flow's start, with no gap.
pub fn reach(extents: &[Extent]) -> u64 {
    let reachable = |end: u64, next: &Extent| match next.offset <= end {
        true => Ok(end.max(next.end())),
        false => Err(end),
    };
    let reached = extents.iter().try_fold(0, reachable);
    reached.unwrap_or_else(|end| end)
}

/// Those of them that start at `offset`.
pub fn starting_at(extents: &[Extent], offset: u64) -> impl Iterator<Item = &Extent> {
    let first = extents.partition_point(|e| e.offset < offset);
    (extents[first..].iter()).take_while(move |e| e.offset == offset)
}

pub struct Flow {
    pub meta: FlowMeta,
    /// By offset. Those of different boots may overlap, and then the first of them counts.
    pub extents: SmallVec<[Extent; 1]>,
    /// Of an empty flow: where a frame names it, as an extent of no bytes. That frame is kept, so that
    /// the flow can be found without the journal.
    pub anchor: Option<Box<Extent>>,
    /// Of all its bytes, once they are here.
    pub sums: Option<Checksums>,
    /// Its replacement has [had](crate::catalog::salvage) what could be had of it.
    pub salvaged: bool,
    /// Towards its digest, while this boot has seen every byte that it has.
    partial: Option<Box<Partial>>,
}

impl Flow {
    /// The bytes held from the start, with no gap.
    pub fn durable(&self) -> u64 {
        reach(&self.extents)
    }

    pub fn is_whole(&self) -> bool {
        self.durable() >= self.meta.length
    }

    /// All that it holds in the segments.
    pub fn places(&self) -> impl Iterator<Item = &Extent> {
        self.extents.iter().chain(self.anchor.as_deref())
    }

    pub fn stored_as(&self, key: FlowKey) -> StoredFlow {
        StoredFlow {
            key,
            meta: self.meta,
            durable: self.durable(),
            sums: self.sums,
        }
    }

    fn edge_count(&self) -> usize {
        self.partial
            .as_ref()
            .map_or(0, |partial| partial.edge_count())
    }

    fn sum_up(&mut self) {
        self.sums = self.chain_checksums().map(|crc32c| Checksums {
            crc32c,
            digest: (self.partial.take()).and_then(|partial| partial.finish(self.meta.length)),
        });
    }

    /// Joins the checksums of extents that lie end to end from the flow's first byte to its last.
    /// A whole flow lacks such a chain only if several boots left it overlapping pieces.
    fn chain_checksums(&self) -> Option<u32> {
        let length = self.meta.length;
        let Some(last_byte) = length.checked_sub(1) else {
            return Some(0);
        };
        let ends = |extent: &Extent| extent.end() == length;
        if !self.extents_from(last_byte).iter().any(ends) || self.durable() < length {
            return None;
        }
        // Where each chain so far ends, and its checksum.
        let mut chains = SmallVec::<[(u64, u32); 4]>::from_slice(&[(0, 0)]);
        for extent in &self.extents {
            chains.retain(|chain| chain.0 >= extent.offset);
            if let Some(&(_, before)) = chains.iter().find(|chain| chain.0 == extent.offset) {
                let joined = crc::join(before, extent.checksum, extent.length);
                chains.push((extent.end(), joined));
            }
        }
        Some(chains.iter().find(|chain| chain.0 == length)?.1)
    }

    /// Its extents of just these bytes, wherever they lie.
    pub fn twins(&self, of: &Extent) -> impl Iterator<Item = &Extent> {
        let same_start = self.extents_at(of.offset);
        same_start.filter(|extent| (extent.length, extent.checksum) == (of.length, of.checksum))
    }

    /// The extents that start at `offset`.
    pub fn extents_at(&self, offset: u64) -> impl Iterator<Item = &Extent> {
        starting_at(&self.extents, offset)
    }

    /// The extents that may hold bytes at or after `offset`.
    pub fn extents_from(&self, offset: u64) -> &[Extent] {
        let floor = offset - offset % STRIDE;
        &self.extents[self.extents.partition_point(|extent| extent.offset < floor)..]
    }
}

/// What a discard applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    Coflow(Ticket),
    Flow(FlowKey),
}

impl Target {
    /// Those that a flow belongs to.
    pub fn covering(key: FlowKey) -> [Self; 2] {
        [Self::Coflow(key.ticket), Self::Flow(key)]
    }

    pub fn keys(self) -> RangeInclusive<FlowKey> {
        let key = |ticket, n| FlowKey {
            ticket,
            flow: FlowId { batch: n, index: n },
        };
        match self {
            Self::Flow(key) => key..=key,
            Self::Coflow(ticket) => key(ticket, 0)..=key(ticket, u32::MAX),
        }
    }

    pub fn ticket(self) -> Ticket {
        match self {
            Self::Coflow(ticket) | Self::Flow(FlowKey { ticket, .. }) => ticket,
        }
    }
}

#[derive(Default)]
pub struct Index {
    /// Boxed, since keys come in order and so leave the nodes half empty.
    flows: BTreeMap<FlowKey, Box<Flow>>,
    pub extent_count: u64,
    pub anchor_count: u64,
    edge_count: usize,
    /// Coflows whose flows count as gone, and are still to be swept out.
    discarded: BTreeSet<Ticket>,
    /// The flows that have become whole, until the owner is told.
    pub completed: Vec<FlowKey>,
}

impl Index {
    pub fn get(&self, key: FlowKey) -> Option<&Flow> {
        self.flows
            .get(&key)
            .map(Box::as_ref)
            .filter(|_| !self.is_discarded(key.ticket))
    }

    pub fn is_discarded(&self, ticket: Ticket) -> bool {
        self.discarded.contains(&ticket)
    }

    pub fn has_discarded(&self) -> bool {
        !self.discarded.is_empty()
    }

    pub fn set_sums(&mut self, key: FlowKey, crc32c: u32, digest: Digest) {
        if let Some(flow) = self.flows.get_mut(&key) {
            if flow.sums.is_none() {
                self.completed.push(key);
            }
            let digest = Some(digest);
            flow.sums = Some(Checksums { crc32c, digest });
        }
    }

    pub fn mark_salvaged(&mut self, key: FlowKey) {
        if let Some(flow) = self.flows.get_mut(&key) {
            flow.salvaged = true;
        }
    }

    pub fn flow_count(&self) -> u64 {
        self.flows.len() as u64
    }

    pub fn flows(&self) -> impl Iterator<Item = (FlowKey, &Flow)> {
        self.flows_after(None)
    }

    pub fn last_key(&self) -> Option<FlowKey> {
        self.flows.keys().next_back().copied()
    }

    /// In key order, from the start or after a key.
    pub fn flows_after(&self, key: Option<FlowKey>) -> impl Iterator<Item = (FlowKey, &Flow)> {
        let after =
            |key: Option<_>| (self.flows).range((key.map_or(Unbounded, Excluded), Unbounded));
        let mut later = after(key);
        std::iter::from_fn(move || {
            loop {
                match later.next()? {
                    (key, _) if self.is_discarded(key.ticket) => {
                        later = after(Some(*Target::Coflow(key.ticket).keys().end()));
                    }
                    (key, flow) => return Some((*key, &**flow)),
                }
            }
        })
    }

    /// Points a flow at another copy of one of its extents. Returns whether it had that extent.
    pub fn relocate(&mut self, key: FlowKey, from: Extent, to: Extent) -> bool {
        let extents = self.flows.get_mut(&key).map(|flow| &mut flow.extents[..]);
        let extents = extents.unwrap_or_default();
        let first = extents.partition_point(|extent| extent.offset < from.offset);
        let found = extents[first..].iter_mut().find(|extent| **extent == from);
        found.map(|extent| *extent = to).is_some()
    }

    /// Gives an empty flow this anchor, and returns the one that it had.
    pub fn anchor(&mut self, key: FlowKey, at: Extent) -> Option<Extent> {
        let old = self.flows.get_mut(&key)?.anchor.replace(at.into());
        self.anchor_count += u64::from(old.is_none());
        old.map(|old| *old)
    }

    /// Does with one search what [`Self::add`] would, if this is all of a flow that is new and not empty.
    /// Otherwise it does nothing, and returns false.
    pub fn add_whole(
        &mut self,
        key: FlowKey,
        meta: FlowMeta,
        extent: Extent,
        digest: Digest,
    ) -> bool {
        let applies = meta.length > 0
            && meta.length == u64::from(extent.length)
            && !self.is_discarded(key.ticket);
        let Some(Entry::Vacant(place)) = applies.then(|| self.flows.entry(key)) else {
            return false;
        };
        place.insert(Box::new(Flow {
            meta,
            extents: [extent].into(),
            anchor: None,
            sums: Some(Checksums {
                crc32c: extent.checksum,
                digest: Some(digest),
            }),
            salvaged: false,
            partial: None,
        }));
        self.completed.push(key);
        self.extent_count += 1;
        true
    }

    pub fn add(
        &mut self,
        key: FlowKey,
        meta: FlowMeta,
        extents: &[Extent],
        partial: Option<Partial>,
    ) {
        let empty = || Flow {
            meta,
            extents: SmallVec::new(),
            anchor: None,
            sums: None,
            salvaged: false,
            partial: (partial.is_some() || meta.length == 0).then(Box::default),
        };
        let flow = self.flows.entry(key).or_insert_with(|| Box::new(empty()));
        self.edge_count -= flow.edge_count();
        flow.meta = meta;
        match (&mut flow.partial, partial) {
            (Some(sum), Some(partial)) => sum.merge(partial),
            (Some(_), None) if meta.length == 0 => {}
            (sum, _) => *sum = None,
        }
        for extent in extents {
            let place = flow
                .extents
                .partition_point(|other| other.offset <= extent.offset);
            flow.extents.insert(place, *extent);
        }
        if extents.last().is_some_and(|last| last.end() == meta.length) {
            flow.extents.shrink_to_fit();
        }
        flow.sum_up();
        self.completed.extend(flow.sums.map(|_| key));
        if self.edge_count + flow.edge_count() > MOST_EDGES {
            flow.partial = None;
        }
        self.edge_count += flow.edge_count();
        self.extent_count += extents.len() as u64;
    }

    /// Removes the target's flows, and shows each of their extents to `freed`. Of a large coflow
    /// it only begins to, and [`Index::sweep`] goes on.
    pub fn remove(&mut self, target: Target, mut freed: impl FnMut(&Extent)) {
        let mut count = 0;
        for (_, flow) in self.flows.extract_if(target.keys(), |_, _| true) {
            self.extent_count -= flow.extents.len() as u64;
            self.edge_count -= flow.edge_count();
            self.anchor_count -= u64::from(flow.anchor.is_some());
            flow.places().for_each(&mut freed);
            count += flow.extents.len().max(1);
            if let Target::Coflow(ticket) = target
                && count >= STEP_ITEMS
            {
                self.discarded.insert(ticket);
                break;
            }
        }
    }

    /// Returns whether there is more to sweep.
    pub fn sweep(&mut self, freed: impl FnMut(&Extent)) -> bool {
        if let Some(ticket) = self.discarded.pop_first() {
            self.remove(Target::Coflow(ticket), freed);
        }
        !self.discarded.is_empty()
    }

    /// Drops the extents that `keep` refuses. It is also given the key, and how many bytes the flow
    /// had without a gap.
    pub fn retain(&mut self, mut keep: impl FnMut(FlowKey, u64, &Extent) -> bool) {
        for (key, flow) in &mut self.flows {
            let (before, durable) = (flow.extents.len(), flow.durable());
            flow.extents.retain(|extent| keep(*key, durable, extent));
            self.extent_count -= (before - flow.extents.len()) as u64;
            if flow.extents.len() < before {
                self.edge_count -= flow.edge_count();
                flow.partial = None;
                flow.sum_up();
            }
        }
    }
}
