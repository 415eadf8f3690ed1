//! Gathers what other histories hold and the store's own lacks: the journals that it does not cover, and
//! the frames of other starts that no journal has indexed.
//!
//! Their bytes go to [spares](crate::catalog::spare), since nothing says which came first, and their records are
//! merged by the owner's rule. The owner finds out which flows were released (`journal/several-disks.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tagflow_protocol::control::Name;
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{FlowKey, Ticket};

use crate::catalog::ledger::Ledger;
use crate::catalog::spare::{self, Part, Parts};
use crate::catalog::{Catalog, Change, Departure};
use crate::error::Error;
use crate::index::{Extent, SegmentId};
use crate::options::{Options, Record};
use crate::segment::listed::Listed;
use crate::segment::scan::Tail;

/// A flow of another journal.
struct Theirs {
    key: FlowKey,
    part: Part,
    /// The segments in which it has bytes that the store has not heard of.
    unheard: BTreeSet<SegmentId>,
}

pub struct News {
    /// The positions from which segments count as unheard, whatever the catalog says.
    doubts: BTreeMap<SegmentId, u32>,
    flows: Vec<Theirs>,
    tails: Parts,
    /// What those journals and frames call their coflows.
    names: BTreeMap<Ticket, Name>,
    /// How far the other journals have indexed each segment.
    ends: BTreeMap<SegmentId, u32>,
}

impl News {
    pub fn new(doubts: BTreeMap<SegmentId, u32>) -> Self {
        Self {
            doubts,
            flows: Vec::new(),
            tails: Parts::new(),
            names: BTreeMap::new(),
            ends: BTreeMap::new(),
        }
    }

    /// Notes the flows of a journal from this `directory`. Writes the records that the store gains by it,
    /// and returns them.
    pub fn merge(
        &mut self,
        ledger: &mut Ledger,
        theirs: &Catalog,
        directory: &str,
        options: &Options,
    ) -> Result<Vec<Record<Vec<u8>>>, Error> {
        let ours = &ledger.catalog;
        if ours.header.owner.may_clash(&theirs.header.owner)
            && theirs.space.uses_any(|id, _| ours.space.knows(id))
        {
            return Err(Error::Unrelated(directory.into()));
        }
        let is_unheard = |extent: &&Extent| {
            let doubt = self.doubts.get(&extent.segment).copied();
            extent.position >= (ours.space.end(extent.segment)).min(doubt.unwrap_or(u32::MAX))
        };
        for (key, flow) in theirs.index.flows() {
            let unheard = flow.extents.iter().filter(is_unheard);
            let unheard = BTreeSet::from_iter(unheard.map(|extent| extent.segment));
            let is_new_and_empty = flow.meta.length == 0 && ours.index.get(key).is_none();
            if is_new_and_empty || !unheard.is_empty() || !flow.is_whole() {
                let part = Part::of(&flow);
                self.flows.push(Theirs { key, part, unheard });
            }
        }
        self.names
            .extend(names_in(theirs).map(|it| (it.ticket, it)));
        for (id, end) in theirs.space.ends() {
            let known = self.ends.entry(id).or_default();
            *known = end.max(*known);
        }
        // A removal in either counts. It may have been cancelled since, so it begins anew, and gives nothing up.
        let is_known = |disk| (ours.departures.keys()).any(|it| Path::new(it) == Path::new(disk));
        let removals = Vec::from_iter(theirs.departures.keys().filter(|&it| !is_known(it)));
        let [ours, theirs] = [ours, theirs].map(|it| Vec::from_iter(it.records.iter()));
        let records = (options.missed_records)(&ours, &theirs);
        for disk in removals.into_iter().cloned() {
            let departure = Some(Departure::Leaving);
            ledger.record(Change::Departure { disk, departure });
        }
        for (key, value) in &records {
            ledger.record(Change::record(key.clone(), value.clone()));
        }
        Ok(records)
    }

    /// Where the frames of a segment end that any of the journals has indexed.
    pub fn end(&self, ours: &Catalog, id: SegmentId) -> u32 {
        (ours.space.end(id)).max(self.ends.get(&id).copied().unwrap_or(0))
    }

    pub fn add_names(&mut self, tail: &Tail) {
        for &(ticket, id) in &tail.names {
            let is_admitted = false;
            self.names.entry(ticket).or_insert(Name {
                ticket,
                id,
                is_admitted,
            });
        }
    }

    pub fn add_tail(&mut self, tail: &Tail) {
        self.add_names(tail);
        let moved = tail.moved.iter().map(|(_, frame)| frame);
        for frame in tail.frames.iter().chain(moved).chain(&tail.guessed) {
            for (_, entry, extent) in frame.pieces() {
                Part::gather(&mut self.tails, entry, extent);
            }
        }
    }

    /// Keeps each flow with unheard bytes in a segment that `may_exist`, and returns its spares.
    pub fn keep(
        &self,
        ledger: &mut Ledger,
        may_exist: impl Fn(SegmentId) -> bool,
    ) -> Vec<StoredFlow> {
        let mut spares = Vec::new();
        for Theirs { key, part, unheard } in &self.flows {
            let has_news = unheard.iter().any(|&id| may_exist(id)) || self.tails.contains_key(key);
            if has_news || part.meta.length == 0 {
                spares.extend(spare::keep(ledger, *key, part));
            }
        }
        for (&key, parts) in &self.tails {
            for part in parts {
                spares.extend(spare::keep(ledger, key, part));
            }
        }
        spares
    }

    /// The records that name these tickets' flows. Writes those that the store lacks, so that no start finds them without.
    pub fn name(
        &self,
        ledger: &mut Ledger,
        tickets: impl Iterator<Item = Ticket>,
    ) -> Vec<Record<Vec<u8>>> {
        let tickets = BTreeSet::from_iter(tickets);
        let names = tickets
            .iter()
            .filter(|it| !it.is_loan())
            .filter_map(|it| self.names.get(it));
        let known = names_in(&ledger.catalog).take_while(|_| !tickets.is_empty());
        let known = BTreeSet::from_iter(known.map(|it| it.ticket));
        for (key, value) in names
            .clone()
            .filter(|it| !known.contains(&it.ticket))
            .map(|it| it.record())
        {
            ledger.record(Change::record(key, value));
        }
        names.map(|it| it.record()).collect()
    }

    /// Notes that the store has heard of all that was read of a segment. Call it after [`News::keep`].
    pub fn note_end(&self, ledger: &mut Ledger, id: SegmentId, file: &Listed) {
        let removed = ledger.catalog.inherited.get(&id).copied().unwrap_or(0);
        let end = (self.end(&ledger.catalog, id).max(file.tail.end)).max(removed);
        ledger.record(Change::Segment { id, end });
    }
}

fn names_in(catalog: &Catalog) -> impl Iterator<Item = Name> {
    (catalog.records.iter()).filter_map(|(key, value)| Name::read(key, value))
}
