//! Where a keeper's last records lie, in memory and on disk, in the order that they came.
//!
//! The latest few are *loose*, each under a key of its own. Whenever they fill a [page](LastPage), that
//! is stored before their keys are erased, so the disk has each record at all times. A page is never
//! changed, and goes with its last record. The index says which of its records still count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use super::by_group::ByGroup;
use super::last_page::{Last, LastPage};
use super::quota::{Charge, Usage};
use crate::control::chain::{GroupId, Groups};
use crate::control::context::{Context, Records};
use crate::control::disk::{Key, PageNumber};
use crate::control::message::Final;
use crate::control::record::payer::Payer;
use crate::{CoflowId, Ticket};

/// More would save little, and a lookup decodes a whole page.
const PAGE_RECORDS: usize = 32;

struct Page {
    packed: LastPage,
    /// So that a search by ticket need not unpack it.
    tickets: RangeInclusive<Ticket>,
}

impl Page {
    fn select(&self, wanted: impl Fn(CoflowId, Ticket) -> bool) -> Vec<Last> {
        (self.packed.select(wanted)).expect("it was packed here, or checked at the start")
    }
}

#[derive(Default)]
pub struct LastRecords {
    /// The page of each record that is held, unless it is loose.
    index: ByGroup<Option<PageNumber>>,
    pages: BTreeMap<PageNumber, Page>,
    latest_page: Option<PageNumber>,
    loose: VecDeque<Last>,
}

impl LastRecords {
    pub fn new(groups: Groups) -> Self {
        Self {
            index: ByGroup::new(groups),
            pages: BTreeMap::new(),
            latest_page: None,
            loose: VecDeque::new(),
        }
    }

    /// The first page may have records that have expired, which `is_buried` tells. Of two copies of
    /// a record, the one that was stored later counts.
    pub fn load(
        &mut self,
        cx: &mut Context,
        usage: &mut Usage,
        (pages, mut loose): (BTreeMap<PageNumber, LastPage>, Vec<Last>),
        is_buried: impl Fn(CoflowId) -> bool,
    ) {
        let first = pages.keys().next().copied();
        self.latest_page = pages.keys().next_back().copied();
        loose.sort_by_key(|one| one.came_ms);
        for one in &loose {
            self.index.insert(one.id, None);
            usage.replace(None, Some(charge(one, None)));
        }
        self.loose = loose.into();
        for (number, packed) in pages.into_iter().rev() {
            let mut all = packed.unpack().unwrap_or_default();
            all.retain(|one| !self.contains(one.id));
            all.retain(|one| Some(number) != first || !is_buried(one.id));
            match all.is_empty() {
                true => cx.erase(Key::Finals(number)),
                false => self.hold_page(usage, number, packed, &all),
            }
        }
        self.fill_pages(cx, usage);
        self.loose.shrink_to(PAGE_RECORDS);
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn contains(&self, id: CoflowId) -> bool {
        self.index.contains(id)
    }

    /// The group's IDs in order. With `after`, only the later ones.
    pub fn ids_of(
        &self,
        group: GroupId,
        after: Option<CoflowId>,
    ) -> impl Iterator<Item = CoflowId> {
        self.index.of(group, after).map(|(id, _)| id)
    }

    pub fn get(&self, id: CoflowId) -> Option<Final> {
        let found = match self.index.get(id)? {
            Some(number) => self.pages[number].select(|it, _| it == id).pop(),
            None => self.loose.iter().find(|one| one.id == id).cloned(),
        };
        Some(found.expect("the index says where it is").last)
    }

    /// Those of these tickets that it has had a last record of.
    pub fn among(&self, tickets: &BTreeSet<Ticket>) -> Vec<Ticket> {
        let may_have = |page: &&Page| tickets.range(page.tickets.clone()).next().is_some();
        let pages = self.pages.values().filter(may_have);
        let paged = pages.flat_map(|page| page.select(|_, ticket| tickets.contains(&ticket)));
        let all = paged.chain(self.loose.iter().cloned());
        let all = all.map(|one| one.last.record.ticket);
        all.filter(|ticket| tickets.contains(ticket)).collect()
    }

    /// The records in the order that they came. Pages are unpacked as they are reached.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Last> {
        let paged = self.pages.keys().flat_map(|&number| self.held_in(number));
        paged.chain(self.loose.iter().cloned())
    }

    fn held_in(&self, number: PageNumber) -> Vec<Last> {
        self.pages[&number].select(|id, _| self.index.get(id) == Some(&Some(number)))
    }

    /// It must not be held already, nor have come before any that is.
    pub fn push(&mut self, cx: &mut Context, usage: &mut Usage, one: Last) {
        cx.store_since(Key::Final(one.id), &one.last, one.came_ms);
        self.index.insert(one.id, None);
        usage.replace(None, Some(charge(&one, None)));
        self.loose.push_back(one);
        self.fill_pages(cx, usage);
    }

    fn fill_pages(&mut self, cx: &mut Context, usage: &mut Usage) {
        while self.loose.len() >= PAGE_RECORDS {
            let all = Vec::from_iter(self.loose.drain(..PAGE_RECORDS));
            let next = |latest: PageNumber| latest.checked_add(1).expect("pages are not so many");
            let number = self.latest_page.map_or(PageNumber::MIN, next);
            self.latest_page = Some(number);
            let packed = LastPage::pack(&all);
            cx.store_since(Key::Finals(number), &packed, all[PAGE_RECORDS - 1].came_ms);
            self.hold_page(usage, number, packed, &all);
            for one in &all {
                usage.replace(Some(charge(one, None)), None);
                cx.erase(Key::Final(one.id));
            }
        }
    }

    fn hold_page(&mut self, usage: &mut Usage, number: PageNumber, packed: LastPage, all: &[Last]) {
        let ticket = all[0].last.record.ticket;
        let (mut first, mut last) = (ticket, ticket);
        for one in all {
            self.index.insert(one.id, Some(number));
            usage.replace(None, Some(charge(one, Some(&packed))));
            let ticket = one.last.record.ticket;
            (first, last) = (first.min(ticket), last.max(ticket));
        }
        let tickets = first..=last;
        self.pages.insert(number, Page { packed, tickets });
    }

    /// Takes out the oldest records for as long as they are due, and about `most` at most. It also
    /// returns the keys to erase once something stands in for those records.
    pub fn take_due(
        &mut self,
        usage: &mut Usage,
        most: usize,
        is_due: impl Fn(&Last) -> bool,
    ) -> (Vec<Last>, Vec<Key>) {
        let (mut taken, mut spent) = (Vec::new(), Vec::new());
        while let Some((&number, page)) = self.pages.first_key_value() {
            for one in self.held_in(number) {
                if taken.len() >= most || !is_due(&one) {
                    return (taken, spent);
                }
                self.index.remove(one.id);
                usage.replace(Some(charge(&one, Some(&page.packed))), None);
                taken.push(one);
            }
            self.pages.remove(&number);
            spent.push(Key::Finals(number));
        }
        while let Some(one) = self.loose.pop_front_if(|one| is_due(one)) {
            self.index.remove(one.id);
            usage.replace(Some(charge(&one, None)), None);
            spent.push(Key::Final(one.id));
            taken.push(one);
        }
        (taken, spent)
    }
}

/// Each of a page's records counts for an equal part of it.
fn charge(one: &Last, page: Option<&LastPage>) -> Charge {
    let bytes = page.map_or(0, |page| page.bytes() / PAGE_RECORDS);
    Charge::last_record(Payer::of(&one.last.record.tenant), bytes)
}
