//! Where each flow's bytes are.

mod flow;
mod pages;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tagflow_protocol::{Checksums, Digest, FlowId, FlowKey, FlowMeta, Ticket};

pub use self::flow::{Extent, Flow, reach, starting_at};
pub use self::pages::FlowRef;
use self::pages::Pages;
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
    flows: Pages,
    pub extent_count: u64,
    pub anchor_count: u64,
    edge_count: usize,
    /// Coflows whose flows count as gone, and are still to be swept out.
    discarded: BTreeSet<Ticket>,
    /// The flows that have become whole, until the owner is told.
    pub completed: Vec<FlowKey>,
}

impl Index {
    pub fn get(&self, key: FlowKey) -> Option<FlowRef<'_>> {
        (!self.is_discarded(key.ticket)).then(|| self.flows.get(key))?
    }

    pub fn is_discarded(&self, ticket: Ticket) -> bool {
        self.discarded.contains(&ticket)
    }

    pub fn has_discarded(&self) -> bool {
        !self.discarded.is_empty()
    }

    pub fn set_sums(&mut self, key: FlowKey, crc32c: u32, digest: Digest) {
        let digest = Some(digest);
        let before = (self.flows).edit(key, |flow| flow.sums.replace(Checksums { crc32c, digest }));
        self.completed.extend((before == Some(None)).then_some(key));
    }

    pub fn mark_salvaged(&mut self, key: FlowKey) {
        self.flows.edit(key, |flow| flow.salvaged = true);
    }

    pub fn flow_count(&self) -> u64 {
        self.flows.count()
    }

    pub fn flows(&self) -> impl Iterator<Item = (FlowKey, FlowRef<'_>)> {
        self.flows_after(None)
    }

    pub fn last_key(&self) -> Option<FlowKey> {
        self.flows.last_key()
    }

    /// In key order, from the start or after a key.
    pub fn flows_after(
        &self,
        key: Option<FlowKey>,
    ) -> impl Iterator<Item = (FlowKey, FlowRef<'_>)> {
        let mut later = self.flows.after(key);
        std::iter::from_fn(move || {
            loop {
                match later.next()? {
                    (key, _) if self.is_discarded(key.ticket) => {
                        later = (self.flows).after(Some(*Target::Coflow(key.ticket).keys().end()));
                    }
                    found => return Some(found),
                }
            }
        })
    }

    /// Points a flow at another copy of one of its extents. Returns whether it had that extent.
    pub fn relocate(&mut self, key: FlowKey, from: Extent, to: Extent) -> bool {
        let point = |Flow { extents, .. }: &mut Flow| {
            let first = extents.partition_point(|extent| extent.offset < from.offset);
            let found = extents[first..].iter_mut().find(|extent| **extent == from);
            found.map(|extent| *extent = to)
        };
        self.flows.edit(key, point).flatten().is_some()
    }

    /// Gives an empty flow this anchor, and returns the one that it had.
    pub fn anchor(&mut self, key: FlowKey, at: Extent) -> Option<Extent> {
        let old = (self.flows).edit(key, |flow| flow.anchor.replace(at.into()))?;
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
        let whole = || Flow {
            sums: Some(Checksums {
                crc32c: extent.checksum,
                digest: Some(digest),
            }),
            ..Flow::new(meta, &[extent])
        };
        let is_added = meta.length > 0
            && meta.length == u64::from(extent.length)
            && !self.is_discarded(key.ticket)
            && self.flows.insert_new(key, whole());
        self.completed.extend(is_added.then_some(key));
        self.extent_count += u64::from(is_added);
        is_added
    }

    pub fn add(
        &mut self,
        key: FlowKey,
        meta: FlowMeta,
        extents: &[Extent],
        partial: Option<Partial>,
    ) {
        let is_summed = partial.is_some() || meta.length == 0;
        let empty = || Flow {
            partial: is_summed.then(Box::default),
            ..Flow::new(meta, &[])
        };
        self.flows.edit_or_insert(key, empty, |flow| {
            self.edge_count -= flow.edge_count();
            flow.meta = meta;
            match (&mut flow.partial, partial) {
                (Some(sum), Some(partial)) => sum.merge(partial),
                (Some(_), None) if meta.length == 0 => {}
                (sum, _) => *sum = None,
            }
            for extent in extents {
                let place = (flow.extents).partition_point(|other| other.offset <= extent.offset);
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
        });
        self.extent_count += extents.len() as u64;
    }

    /// Removes the target's flows, and shows each of their extents to `freed`. Of a large coflow
    /// it only begins to, and [`Index::sweep`] goes on.
    pub fn remove(&mut self, target: Target, mut freed: impl FnMut(&Extent)) {
        let mut count = 0;
        let is_all = self.flows.remove(target.keys(), |flow| {
            self.extent_count -= flow.extents.len() as u64;
            self.edge_count -= flow.edge_count();
            self.anchor_count -= u64::from(flow.anchor.is_some());
            flow.places().for_each(&mut freed);
            count += flow.extents.len().max(1);
            matches!(target, Target::Flow(_)) || count < STEP_ITEMS
        });
        self.discarded.extend((!is_all).then_some(target.ticket()));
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
        self.flows.edit_all(|key, flow| {
            let (before, durable) = (flow.extents.len(), flow.durable());
            flow.extents.retain(|extent| keep(key, durable, extent));
            self.extent_count -= (before - flow.extents.len()) as u64;
            if flow.extents.len() < before {
                self.edge_count -= flow.edge_count();
                flow.partial = None;
                flow.sum_up();
            }
        });
    }
}
