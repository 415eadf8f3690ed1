//! Keeps bytes that the owner cannot have judged, under copy numbers that it never writes to.
//!
//! While a disk is missing, the owner takes a flow whose end lies there for unfinished, and may
//! discard it or store another version under its key. So what such a start finds of a flow goes to a
//! *spare*, and so does what the disk [brings back](crate::returned). There is one for each stamp,
//! and it shares the extents. The store never chooses between versions: a spare stays until the
//! owner discards it or its coflow (`journal/several-disks.md`).

use std::collections::{BTreeMap, BTreeSet};

use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{FlowKey, FlowMeta};

use crate::catalog::{Catalog, Change};
use crate::index::{self, Extent, Flow, Index};
use crate::ledger::Ledger;

/// Bytes of a flow that came under one stamp.
#[derive(Clone)]
pub struct Part {
    pub meta: FlowMeta,
    extents: Vec<Extent>,
}

impl Part {
    pub fn new(meta: FlowMeta, extents: &[Extent]) -> Self {
        let extents = extents.to_vec();
        Self { meta, extents }
    }

    pub fn of(flow: &Flow) -> Self {
        Self::new(flow.meta, &flow.extents)
    }

    pub fn add(&mut self, extents: &[Extent]) {
        for extent in extents {
            let place = self.extents.partition_point(|e| e.offset <= extent.offset);
            self.extents.insert(place, *extent);
        }
    }

    pub fn join(&mut self, other: &Self) {
        self.add(&other.extents);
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

fn spares(index: &Index, flow: FlowKey) -> impl Iterator<Item = (FlowKey, &Flow)> {
    keys(flow).filter_map(|key| Some((key, index.get(key)?)))
}

/// Keeps parts of a flow, under any of its keys. Returns the spares that gained by that.
pub fn keep(ledger: &mut Ledger, flow: FlowKey, parts: &[Part]) -> Vec<StoredFlow> {
    let mut gained = BTreeSet::from_iter(parts.iter().filter_map(|part| add(ledger, flow, part)));
    for whole in joins(&ledger.catalog.index, flow) {
        gained.extend(add(ledger, flow, &whole));
    }
    stored(&ledger.catalog.index, gained)
}

/// A spare may have a run of bytes twice, and only the first counts, even if its disk is gone. So
/// where no spare of a stamp can be read and their other bytes suffice, this returns a new one.
pub fn regroup(ledger: &mut Ledger) -> Vec<StoredFlow> {
    let Catalog { index, space, .. } = &ledger.catalog;
    let mut groups = BTreeMap::<_, Vec<&Flow>>::new();
    for (key, spare) in index.flows().filter(|(key, _)| key.is_spare()) {
        groups.entry(key.with_copy(0)).or_default().push(spare);
    }
    let held = |spare: &Flow| {
        let extents = spare.extents.iter().filter(|extent| space.holds(extent));
        Vec::from_iter(extents.copied())
    };
    let is_sound = |spare: &&Flow| spare.is_whole() && held(spare).len() == spare.extents.len();
    let mut wholes = Vec::new();
    for (flow, mut rest) in groups {
        while let Some(meta) = rest.first().map(|spare| spare.meta) {
            let alike = Vec::from_iter(rest.extract_if(.., |spare| spare.meta == meta));
            let mut part = Part::new(meta, &[]);
            alike.iter().for_each(|spare| part.add(&held(spare)));
            part.extents.dedup();
            if part.is_whole() && !alike.iter().any(is_sound) {
                wholes.push((flow, part));
            }
        }
    }
    let begun = wholes
        .iter()
        .filter_map(|(flow, it)| begin(ledger, *flow, it));
    let begun = begun.collect();
    stored(&ledger.catalog.index, begun)
}

fn stored(index: &Index, keys: BTreeSet<FlowKey>) -> Vec<StoredFlow> {
    let stored = |key| Some(index.get(key)?.stored_as(key));
    keys.into_iter().filter_map(stored).collect()
}

/// A whole part has a spare to itself, since another's extents may have been freed by now.
fn add(ledger: &mut Ledger, flow: FlowKey, part: &Part) -> Option<FlowKey> {
    let index = &ledger.catalog.index;
    let alike = Vec::from_iter(spares(index, flow).filter(|(_, spare)| spare.meta == part.meta));
    if alike.iter().any(|(_, spare)| part.beyond(spare).is_empty()) {
        return None;
    }
    let unfinished = alike.iter().find(|(_, spare)| !spare.is_whole());
    let Some(&(key, spare)) = unfinished.filter(|_| !part.is_whole()) else {
        return begin(ledger, flow, part);
    };
    let (meta, extents) = (part.meta, part.beyond(spare).into());
    ledger.record(Change::Flow { key, meta, extents });
    Some(key)
}

fn begin(ledger: &mut Ledger, flow: FlowKey, part: &Part) -> Option<FlowKey> {
    let key = keys(flow).find(|&key| ledger.catalog.index.get(key).is_none())?;
    let (meta, extents) = (part.meta, part.extents.as_slice().into());
    ledger.record(Change::Flow { key, meta, extents });
    Some(key)
}

/// The whole copies that two unfinished spares make, where a digest will show whether they belong
/// together. A source that is opened again in mid-flow leaves such a pair.
fn joins(index: &Index, flow: FlowKey) -> Vec<Part> {
    let unfinished = Vec::from_iter(spares(index, flow).filter(|(_, spare)| !spare.is_whole()));
    let mut wholes = Vec::new();
    for (_, first) in unfinished
        .iter()
        .filter(|it| it.1.meta.stamp.digest().is_some())
    {
        for (_, other) in unfinished
            .iter()
            .filter(|it| it.1.meta.length == first.meta.length)
        {
            let mut joined = Part::of(first);
            joined.add(&Part::of(other).beyond(first));
            wholes.extend(joined.is_whole().then_some(joined));
        }
    }
    wholes
}
