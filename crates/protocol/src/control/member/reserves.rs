//! The declared bytes of a coflow's unfinished batches on this host, and how much of them the offered
//! flows use.
//!
//! An entry with its own `bytes` has a reservation to itself. A batch's other entries share theirs,
//! which are only even shares. Nothing here depends on whether a flow or its batch came first.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use crate::FlowId;
use crate::control::shares::{Part, Receives};
use crate::sparse::Sparse;
use crate::transport::Offered;

/// Sums are wide, because a declared size can be anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    pub declared: u128,
    /// The part of `declared` that offered flows have taken.
    pub used: u128,
}

impl Sums {
    fn of(declared: u64, offered: u128) -> Self {
        Self {
            declared: declared.into(),
            used: offered.min(declared.into()),
        }
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            declared: self.declared + other.declared,
            used: self.used + other.used,
        }
    }
}

impl Sub for Sums {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            declared: self.declared - other.declared,
            used: self.used - other.used,
        }
    }
}

#[derive(Clone)]
struct Entry {
    flows: Receives,
    offered: u64,
    unsaved: u32,
}

#[derive(Clone, Default)]
struct Batch {
    /// By first flow.
    entries: Vec<Entry>,
    /// Over the entries that have their own `bytes`.
    own: Sums,
    /// What the others share, and the lengths of their offered flows.
    shared: (u64, u128),
    unsaved: u64,
}

impl Batch {
    fn sums(&self) -> Sums {
        self.own + Sums::of(self.shared.0, self.shared.1)
    }

    /// Groups do not overlap, and the entries of one begin within a stride of each other.
    fn position(&self, index: u32) -> Option<usize> {
        let after = (self.entries).partition_point(|entry| entry.flows.first <= index);
        let near = self.entries[..after].last()?.flows;
        if near.first == index {
            return Some(after - 1);
        }
        let back = (near.stride - (index - near.first) % near.stride) % near.stride;
        let first = near.first.checked_sub(back)?;
        let at = (self.entries).binary_search_by_key(&first, |entry| entry.flows.first);
        at.ok().filter(|&at| {
            let Receives { stride, count, .. } = self.entries[at].flows;
            (index - first).is_multiple_of(stride) && (index - first) / stride < count
        })
    }

    fn include(&mut self, entry: &Entry) {
        self.unsaved += u64::from(entry.unsaved);
        match entry.flows.bytes {
            Some(bytes) => self.own = self.own + Sums::of(bytes, entry.offered.into()),
            None => self.shared.1 += u128::from(entry.offered),
        }
    }

    fn exclude(&mut self, entry: &Entry) {
        self.unsaved -= u64::from(entry.unsaved);
        match entry.flows.bytes {
            Some(bytes) => self.own = self.own - Sums::of(bytes, entry.offered.into()),
            None => self.shared.1 -= u128::from(entry.offered),
        }
    }

    fn edit(&mut self, index: u32, change: impl FnOnce(&mut Entry)) {
        if let Some(at) = self.position(index) {
            let mut entry = self.entries[at].clone();
            self.exclude(&entry);
            change(&mut entry);
            self.include(&entry);
            self.entries[at] = entry;
        }
    }

    fn take_on(&mut self, part: &Part, early: &BTreeMap<FlowId, u64>) {
        if let Some(change) = &part.change {
            let mut firsts = Vec::from_iter(change.leaving.iter().map(|(flows, _)| flows.first));
            firsts.sort_unstable();
            let leaves = |entry: &mut Entry| firsts.binary_search(&entry.flows.first).is_ok();
            let left = Vec::from_iter(self.entries.extract_if(.., leaves));
            left.iter().for_each(|entry| self.exclude(entry));
            let shared =
                (change.unreserve).saturating_sub(own_bytes(left.iter().map(|it| it.flows)));
            self.shared.0 = self.shared.0.saturating_sub(shared);
        }
        if part.reserve == 0 {
            return;
        }
        for &flows in &part.receives {
            let batch = part.batch;
            let length = |index| early.get(&FlowId { batch, index }).copied();
            let entry = Entry {
                flows,
                offered: match early.is_empty() {
                    true => 0,
                    false => (flows.indexes().filter_map(length)).fold(0, u64::saturating_add),
                },
                unsaved: flows.count,
            };
            self.include(&entry);
            self.entries.push(entry);
        }
        self.entries.sort_by_key(|entry| entry.flows.first);
        let shared = (part.reserve).saturating_sub(own_bytes(part.receives.iter().copied()));
        self.shared.0 = self.shared.0.saturating_add(shared);
    }
}

fn own_bytes(entries: impl Iterator<Item = Receives>) -> u64 {
    (entries.filter_map(|flows| flows.bytes)).fold(0, u64::saturating_add)
}

/// What only a coflow that reserves anything needs.
#[derive(Default)]
struct Open {
    batches: BTreeMap<u32, Batch>,
    sums: Sums,
    /// The coflow is doomed, so they count for nothing. A reroute may yet save it.
    are_lapsed: bool,
}

#[derive(Default)]
pub struct Reserves {
    open: Option<Box<Open>>,
    /// The lengths of flows that were offered, or found on the disk, before their part came.
    early: Sparse<BTreeMap<FlowId, u64>>,
}

impl Reserves {
    pub fn sums(&self) -> Sums {
        let open = self.open.as_ref().filter(|open| !open.are_lapsed);
        open.map_or_else(Sums::default, |open| open.sums)
    }

    /// How many of a batch's offered bytes its reservation covers.
    pub fn used_by(&self, batch: u32) -> u128 {
        let open = self.open.as_ref().filter(|open| !open.are_lapsed);
        (open.and_then(|open| open.batches.get(&batch))).map_or(0, |it| it.sums().used)
    }

    /// What they would be, if they have lapsed.
    pub fn lapsed(&self) -> Option<Sums> {
        Some(self.open.as_ref().filter(|open| open.are_lapsed)?.sums)
    }

    /// The sums with these parts added, but for batches whose flows `is_saved` all.
    pub fn with<'a>(
        &self,
        parts: impl Iterator<Item = &'a Part>,
        is_saved: impl Fn(FlowId) -> bool,
    ) -> Sums {
        let (mut sums, mut changed) = (self.sums(), BTreeMap::new());
        for part in parts.filter(|_| self.lapsed().is_none()) {
            let batch = changed.entry(part.batch).or_insert_with(|| {
                let old = (self.open.as_ref()).and_then(|open| open.batches.get(&part.batch));
                sums = sums - old.map_or_else(Sums::default, Batch::sums);
                old.cloned().unwrap_or_default()
            });
            batch.take_on(part, &self.early);
        }
        let unfinished = changed.iter().filter(|&(&batch, it)| {
            let mut flows = it.entries.iter().flat_map(|entry| entry.flows.indexes());
            flows.any(|index| !is_saved(FlowId { batch, index }))
        });
        unfinished.fold(sums, |sums, (_, batch)| sums + batch.sums())
    }

    pub fn take_on(&mut self, part: &Part) {
        if part.reserve > 0 {
            let open = self.open.get_or_insert_default();
            open.batches.entry(part.batch).or_default();
        }
        let (batch, mut early) = (part.batch, self.early.take());
        self.edit(batch, |it| it.take_on(part, &early));
        if !early.is_empty() {
            (part.incoming()).for_each(|index| _ = early.remove(&FlowId { batch, index }));
            self.early.edit(|all| *all = early);
        }
    }

    /// Follows the transport. A flow is `known` once its part has been taken on.
    pub fn note(&mut self, Offered { flow, bytes, .. }: Offered, known: bool) {
        if known {
            let add =
                |entry: &mut Entry| entry.offered = entry.offered.saturating_add_signed(bytes);
            self.edit(flow.batch, |batch| batch.edit(flow.index, add));
        } else {
            self.early.edit(|all| match u64::try_from(bytes) {
                Ok(length) => all.insert(flow, length),
                Err(_) => all.remove(&flow),
            });
        }
    }

    /// A flow has become saved, or has ceased to be.
    pub fn count(&mut self, flow: FlowId, saved: bool) {
        let change = |entry: &mut Entry| match saved {
            true => entry.unsaved = entry.unsaved.saturating_sub(1),
            false => entry.unsaved += 1,
        };
        self.edit(flow.batch, |batch| batch.edit(flow.index, change));
    }

    pub fn set_lapsed(&mut self, are_lapsed: bool) {
        (self.open.iter_mut()).for_each(|open| open.are_lapsed = are_lapsed);
    }

    pub fn remove(&mut self, batch: u32) {
        self.edit(batch, |it| it.unsaved = 0);
    }

    pub fn give_up(&mut self) {
        self.open = None;
    }

    /// A declared size is only a bound, so a batch that is wholly saved reserves nothing.
    fn edit(&mut self, number: u32, change: impl FnOnce(&mut Batch)) {
        if let Some(open) = &mut self.open
            && let Some(batch) = open.batches.get_mut(&number)
        {
            open.sums = open.sums - batch.sums();
            change(batch);
            match batch.unsaved {
                0 => _ = open.batches.remove(&number),
                _ => open.sums = open.sums + batch.sums(),
            }
        }
        self.open.take_if(|open| open.batches.is_empty());
    }
}
