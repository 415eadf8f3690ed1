//! An ordered map of flows, in which one that lies whole in one place has only a row of a page.
//!
//! `journal/index-in-pages.md` has the measurements behind its numbers.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::ops::{Deref, RangeInclusive};

use tagflow_protocol::{Checksums, Digest, FlowId, FlowKey, FlowMeta, Stamp};

use super::{Extent, Flow, SegmentId};

const MOST_ROWS: usize = 32;

/// All there is to know of a flow that is one extent.
#[derive(Clone, Copy)]
struct Plain {
    stamp: Stamp,
    segment: SegmentId,
    position: u32,
    length: u32,
    crc32c: u32,
    digest: Option<Digest>,
}

impl Plain {
    /// Only if [`Self::flow`] gives the same again.
    fn of(flow: &Flow) -> Option<Self> {
        let Flow {
            meta: FlowMeta { length, stamp },
            ref extents,
            anchor: None,
            sums: Some(Checksums { crc32c, digest }),
            salvaged: false,
            partial: None,
        } = *flow
        else {
            return None;
        };
        let [only] = extents[..] else { return None };
        let is_plain = (only.offset, only.end(), only.checksum) == (0, length, crc32c);
        is_plain.then_some(Self {
            stamp,
            segment: only.segment,
            position: only.position,
            length: only.length,
            crc32c,
            digest,
        })
    }

    fn flow(self) -> Flow {
        let Self {
            stamp,
            crc32c,
            digest,
            ..
        } = self;
        let extent = Extent {
            offset: 0,
            segment: self.segment,
            position: self.position,
            length: self.length,
            checksum: crc32c,
        };
        let length = extent.end();
        Flow {
            sums: Some(Checksums { crc32c, digest }),
            ..Flow::new(FlowMeta { length, stamp }, &[extent])
        }
    }
}

enum Slot {
    Plain(Plain),
    Other(Box<Flow>),
}

impl Slot {
    fn new(flow: Flow) -> Self {
        Plain::of(&flow).map_or_else(|| Self::Other(flow.into()), Self::Plain)
    }

    fn view(&self) -> FlowRef<'_> {
        match self {
            Self::Plain(plain) => FlowRef::Made(plain.flow()),
            Self::Other(flow) => FlowRef::Kept(flow),
        }
    }

    fn edit<T>(&mut self, change: impl FnOnce(&mut Flow) -> T) -> T {
        match self {
            Self::Plain(plain) => {
                let mut flow = plain.flow();
                let outcome = change(&mut flow);
                *self = Self::new(flow);
                outcome
            }
            Self::Other(flow) => {
                let outcome = change(flow);
                Plain::of(flow).inspect(|&plain| *self = Self::Plain(plain));
                outcome
            }
        }
    }
}

/// A flow of the index, to be read.
pub enum FlowRef<'a> {
    Kept(&'a Flow),
    Made(Flow),
}

impl Deref for FlowRef<'_> {
    type Target = Flow;

    fn deref(&self) -> &Flow {
        match self {
            Self::Kept(flow) => flow,
            Self::Made(flow) => flow,
        }
    }
}

/// Flows of one coflow, in order. It is never empty.
type Page = Vec<(FlowId, Slot)>;

fn find(page: &Page, key: FlowKey) -> Result<usize, usize> {
    page.binary_search_by_key(&key.flow, |row| row.0)
}

#[derive(Default)]
pub struct Pages {
    /// Each has the flows of its coflow from its key up to the next page's.
    pages: BTreeMap<FlowKey, Page>,
    count: u64,
}

impl Pages {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn last_key(&self) -> Option<FlowKey> {
        let (&FlowKey { ticket, .. }, page) = self.pages.last_key_value()?;
        page.last().map(|&(flow, _)| FlowKey { ticket, flow })
    }

    fn page_of(&self, key: FlowKey) -> Option<(&FlowKey, &Page)> {
        let before = self.pages.range(..=key).next_back();
        before.filter(|(start, _)| start.ticket == key.ticket)
    }

    fn page_mut(&mut self, key: FlowKey) -> Option<&mut Page> {
        let (start, page) = self.pages.range_mut(..=key).next_back()?;
        (start.ticket == key.ticket).then_some(page)
    }

    pub fn get(&self, key: FlowKey) -> Option<FlowRef<'_>> {
        let (_, page) = self.page_of(key)?;
        Some(page[find(page, key).ok()?].1.view())
    }

    /// In order, from the start or after a key.
    pub fn after(&self, key: Option<FlowKey>) -> impl Iterator<Item = (FlowKey, FlowRef<'_>)> {
        let start = key.map(|key| self.page_of(key).map_or(key, |(start, _)| *start));
        let pages = (self.pages).range((start.map_or(Unbounded, Included), Unbounded));
        let rows = pages.flat_map(|(&FlowKey { ticket, .. }, page)| {
            (page.iter()).map(move |&(flow, ref slot)| (FlowKey { ticket, flow }, slot))
        });
        let later = rows.skip_while(move |row| Some(row.0) <= key);
        later.map(|(key, slot)| (key, slot.view()))
    }

    pub fn edit<T>(&mut self, key: FlowKey, change: impl FnOnce(&mut Flow) -> T) -> Option<T> {
        let page = self.page_mut(key)?;
        find(page, key).ok().map(|at| page[at].1.edit(change))
    }

    pub fn edit_or_insert(
        &mut self,
        key: FlowKey,
        new: impl FnOnce() -> Flow,
        change: impl FnOnce(&mut Flow),
    ) {
        if let Some(page) = self.page_mut(key)
            && let Ok(at) = find(page, key)
        {
            return page[at].1.edit(change);
        }
        let mut flow = new();
        change(&mut flow);
        self.insert_new(key, flow);
    }

    pub fn edit_all(&mut self, mut change: impl FnMut(FlowKey, &mut Flow)) {
        for (&FlowKey { ticket, .. }, page) in &mut self.pages {
            for &mut (flow, ref mut slot) in page {
                slot.edit(|it| change(FlowKey { ticket, flow }, it));
            }
        }
    }

    /// Returns false, and changes nothing, if the key has a flow.
    pub fn insert_new(&mut self, key: FlowKey, new: Flow) -> bool {
        let (ticket, row) = (key.ticket, || (key.flow, Slot::new(new)));
        let Some(page) = self.page_mut(key) else {
            let flow = FlowId { batch: 0, index: 0 };
            self.pages.insert(FlowKey { ticket, flow }, vec![row()]);
            self.count += 1;
            return true;
        };
        let Err(at) = find(page, key) else {
            return false;
        };
        if page.len() < MOST_ROWS {
            if page.len() == page.capacity() {
                page.reserve_exact(page.len().min(MOST_ROWS - page.len()));
            }
            page.insert(at, row());
        } else {
            // Flows come in ascending runs, so one that has filled half of a page goes on to fill the rest.
            let mut upper = page.split_off(at.max(MOST_ROWS / 2));
            if upper.is_empty() {
                upper.reserve_exact(MOST_ROWS);
                upper.push(row());
            } else {
                page.insert(at, row());
            }
            let flow = upper[0].0;
            self.pages.insert(FlowKey { ticket, flow }, upper);
        }
        self.count += 1;
        true
    }

    /// Removes flows with these keys of one coflow, for as long as `goes_on` says so of each. Returns whether it did to the last.
    pub fn remove(
        &mut self,
        keys: RangeInclusive<FlowKey>,
        mut goes_on: impl FnMut(&Flow) -> bool,
    ) -> bool {
        let (first, last) = keys.into_inner();
        let start = self.page_of(first).map_or(first, |(start, _)| *start);
        let (mut is_wanted, mut emptied) = (true, Vec::new());
        for (&start, page) in self.pages.range_mut(start..=last) {
            let from = page.partition_point(|row| row.0 < first.flow);
            let mut to = from;
            while is_wanted && page.get(to).is_some_and(|row| row.0 <= last.flow) {
                is_wanted = goes_on(&page[to].1.view());
                to += 1;
            }
            self.count -= page.drain(from..to).len() as u64;
            page.shrink_to(2 * page.len());
            emptied.extend(page.is_empty().then_some(start));
            if !is_wanted {
                break;
            }
        }
        emptied.iter().for_each(|it| drop(self.pages.remove(it)));
        is_wanted
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use tagflow_protocol::Ticket;

    use super::*;
    use crate::index::Target;

    fn key(rng: &mut Rng) -> FlowKey {
        let (micros, host, salt, batch, index) = (rng.u64(..3), 0, 0, rng.u32(..2), rng.u32(..150));
        FlowKey {
            ticket: Ticket { micros, host, salt },
            flow: FlowId { batch, index },
        }
    }

    /// It is plain, or differs from that in one way.
    fn flow(seed: u64) -> Flow {
        let mut flow = Plain {
            stamp: Stamp::Quiet(seed),
            segment: seed + 1,
            position: seed as u32 + 2,
            length: seed as u32 + 3,
            crc32c: seed as u32 + 4,
            digest: (!seed.is_multiple_of(3)).then(|| u128::from(seed).into()),
        }
        .flow();
        match seed % 16 {
            0 => flow.salvaged = true,
            1 => flow.anchor = Some(Box::default()),
            2 => flow.partial = Some(Box::default()),
            3 => flow.sums = None,
            4 => flow.meta.length += 1,
            5 => (flow.extents[0].offset, flow.meta.length) = (1, flow.meta.length + 1),
            6 => flow.extents[0].checksum += 1,
            7 => flow.extents.push(Extent::default()),
            _ => assert!(Plain::of(&flow).is_some()),
        }
        flow
    }

    fn text(flow: &Flow) -> String {
        let rare = (&flow.anchor, flow.salvaged, &flow.partial);
        format!("{:?}", (flow.meta, &flow.extents, flow.sums, rare))
    }

    #[test]
    fn pages_hold_what_a_plain_map_would() {
        let (mut rng, mut pages) = (Rng::with_seed(1), Pages::default());
        let mut model = BTreeMap::<FlowKey, u64>::new();
        for seed in 0..20_000 {
            let key = key(&mut rng);
            match rng.u32(..400) {
                ..150 => {
                    assert_eq!(pages.insert_new(key, flow(seed)), !model.contains_key(&key));
                    model.entry(key).or_insert(seed);
                }
                150..250 => {
                    pages.edit_or_insert(key, || flow(0), |it| *it = flow(seed));
                    model.insert(key, seed);
                }
                250..300 => {
                    let is_there = pages.edit(key, |it| *it = flow(seed)).is_some();
                    assert_eq!(is_there, model.get_mut(&key).map(|it| *it = seed).is_some());
                }
                kind => {
                    let keys = Target::covering(key)[usize::from(kind > 300)].keys();
                    let (most, mut removed) = (rng.usize(1..300), Vec::new());
                    let is_all = pages.remove(keys.clone(), |it| {
                        removed.push(text(it));
                        removed.len() < most
                    });
                    let gone = model.extract_if(keys, |_, _| true).take(most);
                    assert_eq!(removed, Vec::from_iter(gone.map(|it| text(&flow(it.1)))));
                    assert_eq!(is_all, removed.len() < most);
                }
            }
            let found = pages.get(key).map(|it| text(&it));
            assert_eq!(found, model.get(&key).map(|it| text(&flow(*it))));
            let after = (seed % 50 > 0).then_some(key);
            let later = model.keys().copied().filter(|it| Some(*it) > after);
            assert!(
                pages
                    .after(after)
                    .map(|it| it.0)
                    .take(40)
                    .eq(later.take(40))
            );
            assert_eq!(pages.last_key(), model.keys().next_back().copied());
            assert_eq!(pages.count(), model.len() as u64);
        }
        assert!(pages.pages.len() > 10 && size_of::<(FlowId, Slot)>() <= 72);
    }
}
