//! Keeps bytes that the owner cannot have judged, under copy numbers that it never writes to.
//!
//! While a disk is missing, the owner takes a flow whose end lies there for unfinished, and may
//! discard it or store another version under its key. So what such a start finds of a flow goes to a
//! *spare*, and so does what the disk [brings back](crate::recovery::returned). Each has one stamp, and
//! shares the extents. The store never chooses between versions: a spare stays until the
//! owner discards it or its coflow (`journal/several-disks.md`).

use std::collections::BTreeMap;

use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{FlowKey, FlowMeta};

use crate::catalog::ledger::Ledger;
use crate::catalog::{Catalog, Change};
use crate::index::{self, Extent, Flow, FlowRef, Index};
use crate::segment::table::Entry;

pub type Parts = BTreeMap<FlowKey, Vec<Part>>;

/// Bytes of a flow that came under one stamp.
#[derive(Clone)]
pub struct Part {
    pub meta: FlowMeta,
    extents: Vec<Extent>,
    anchor: Option<Extent>,
}

impl Part {
    pub fn new(meta: FlowMeta, extents: &[Extent]) -> Self {
        Self {
            meta,
            extents: extents.to_vec(),
            anchor: None,
        }
    }

    pub fn of(flow: &Flow) -> Self {
        Self {
            anchor: flow.anchor.as_deref().copied(),
            ..Self::new(flow.meta, &flow.extents)
        }
    }

    /// Adds a piece that a segment was found to have.
    pub fn gather(parts: &mut Parts, entry: &Entry, extent: Extent) {
        let part = Self {
            anchor: (entry.meta.length == 0).then_some(extent),
            ..Self::new(entry.meta, (extent.length > 0).then_some(extent).as_slice())
        };
        part.add_to(parts.entry(entry.key).or_default());
    }

    /// Whether `flow` has all its bytes, and in its places.
    pub fn makes(&self, flow: &Flow) -> bool {
        let is_own = |it: &Extent| index::starting_at(&self.extents, it.offset).any(|e| e == it);
        flow.meta == self.meta && self.extents.iter().all(|it| flow.twins(it).any(is_own))
    }

    /// Where both have the same bytes, its own count.
    pub fn with(mut self, other: &Self) -> Self {
        self.anchor = other.anchor.or(self.anchor);
        for extent in &other.extents {
            let place = self.extents.partition_point(|e| e.offset <= extent.offset);
            let before = self.extents[..place].iter().rev();
            if !(before.take_while(|e| e.offset == extent.offset)).any(|e| e == extent) {
                self.extents.insert(place, *extent);
            }
        }
        self
    }

    /// Joins the one of `parts` that has its stamp, or becomes it.
    pub fn add_to(self, parts: &mut Vec<Self>) {
        let joined = match parts.iter().position(|part| part.meta == self.meta) {
            Some(at) => parts.swap_remove(at).with(&self),
            None => self,
        };
        parts.push(joined);
    }

    fn is_whole(&self) -> bool {
        index::reach(&self.extents) >= self.meta.length
    }

    /// Its extents that `flow` lacks.
    fn beyond(&self, flow: &Flow) -> Vec<Extent> {
        let is_new = |extent: &&Extent| !flow.extents_at(extent.offset).any(|it| it == *extent);
        Vec::from_iter(self.extents.iter().filter(is_new).copied())
    }
}

fn keys(flow: FlowKey) -> impl Iterator<Item = FlowKey> {
    (FlowKey::FIRST_SPARE..=u8::MAX).map(move |copy| flow.with_copy(copy))
}

fn spares(index: &Index, flow: FlowKey) -> impl Iterator<Item = (FlowKey, FlowRef<'_>)> {
    keys(flow).filter_map(|key| Some((key, index.get(key)?)))
}

/// Keeps a part of a flow, under any of its keys. Returns the spare that gained by that.
///
/// An unfinished spare never becomes whole, since only the first of two runs of the same bytes
/// counts, and that one's disk may be gone. [`assemble`] chooses among them.
pub fn keep(ledger: &mut Ledger, flow: FlowKey, part: &Part) -> Option<StoredFlow> {
    let (index, is_whole) = (&ledger.catalog.index, part.is_whole());
    let is_alike = |spare: &Flow| spare.meta == part.meta && spare.is_whole() == is_whole;
    let alike = Vec::from_iter(spares(index, flow).filter(|(_, spare)| is_alike(spare)));
    let has_it = |spare: &Flow| match is_whole {
        true => spare.extents[..] == part.extents,
        false => part.beyond(spare).is_empty(),
    };
    if alike.iter().any(|(_, spare)| has_it(spare)) {
        return None;
    }
    let stays_unfinished = |(_, spare): &&(_, FlowRef)| !Part::of(spare).with(part).is_whole();
    let (key, extents) = match alike.iter().find(stays_unfinished) {
        Some((key, spare)) => (*key, part.beyond(spare)),
        None => (
            keys(flow).find(|&key| index.get(key).is_none())?,
            part.extents.clone(),
        ),
    };
    let (meta, extents) = (part.meta, extents.into());
    ledger.record(Change::Flow { key, meta, extents });
    if let Some(at) = part.anchor {
        ledger.record(Change::moved(key, at, at));
    }
    Some(ledger.catalog.index.get(key)?.stored_as(key))
}

/// Makes whole spares from what the disks now have of the unfinished ones, and of the whole copies
/// that lack a part. Returns them.
pub fn assemble(ledger: &mut Ledger) -> Vec<StoredFlow> {
    let Catalog { index, space, .. } = &ledger.catalog;
    let mut flows = Parts::new();
    for (key, spare) in index.flows() {
        if key.is_spare() && !spare.is_whole() {
            let mut part = Part::of(&spare);
            part.extents.retain(|extent| space.has_file_of(extent));
            part.add_to(flows.entry(key.with_copy(0)).or_default());
        }
    }
    let (repaired, mut gained) = (repair(&ledger.catalog), Vec::new());
    for (flow, whole) in repaired {
        gained.extend(keep(ledger, flow, &whole));
    }
    for (flow, parts) in flows {
        gained.extend(wholes(&parts).filter_map(|whole| keep(ledger, flow, &whole)));
    }
    gained
}

/// Each whole copy whose missing extents all have twins in its flow's other copies, with those in their
/// place. Disks that take turns leave such copies, when each compacts its own part of a flow.
fn repair(Catalog { index, space, .. }: &Catalog) -> Vec<(FlowKey, Part)> {
    let spared = index.flows().filter(|(key, _)| key.is_spare());
    let mut flows = BTreeMap::from_iter(spared.map(|(key, _)| (key.with_copy(0), Vec::new())));
    for (key, copy) in index.flows() {
        (flows.entry(key.with_copy(0))).and_modify(|copies| copies.push(copy));
    }
    let mut repaired = Vec::new();
    for (flow, copies) in flows {
        for copy in copies.iter().filter(|copy| copy.is_whole()) {
            let alike = copies.iter().filter(|other| other.meta == copy.meta);
            let place = |extent: &Extent| {
                let twins = alike.clone().flat_map(|other| other.twins(extent));
                let mut places = std::iter::once(extent).chain(twins);
                places.find(|it| space.is_intact(it)).copied()
            };
            let extents: Option<Vec<_>> = copy.extents.iter().map(place).collect();
            let extents = extents.filter(|new| alike.clone().all(|it| it.extents[..] != new[..]));
            repaired.extend(extents.map(|extents| (flow, Part::new(copy.meta, &extents))));
        }
    }
    repaired
}

/// Parts of two stamps are joined only where a digest will show whether they belong together. A
/// source that is opened again in mid-flow leaves such a pair.
fn wholes(parts: &[Part]) -> impl Iterator<Item = Part> {
    let joins = |first: &Part, other: &Part| {
        let is_checked = first.meta.stamp.digest().is_some() && !first.is_whole();
        first.meta == other.meta || (is_checked && first.meta.length == other.meta.length)
    };
    let pairs = (parts.iter()).flat_map(|first| parts.iter().map(move |other| (first, other)));
    let joined = pairs.filter(move |(first, other)| joins(first, other));
    (joined.map(|(first, other)| first.clone().with(other))).filter(Part::is_whole)
}
