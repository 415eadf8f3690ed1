//! Proof of releases whose records have expired.
//!
//! A host that was down, or whose disk was restored, deletes a coflow's bytes only on such proof.
//! It also refuses an expired ID without asking any clock.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::archive::old_until_ms;
use super::by_group::ByGroup;
use crate::control::chain::{GroupId, Groups};
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::{CoflowId, Ticket};

/// They are stored in about so many records.
const PAGES: usize = 1_024;
/// One in so many, the latest, go to a keeper that recalls. All would be too many for each restart.
const LATEST_DIVISOR: usize = 64;

/// In order of ID.
pub type Page = Vec<(CoflowId, Ticket)>;

#[derive(Default)]
pub struct Tombstones {
    all: BTreeMap<CoflowId, Ticket>,
    by_group: ByGroup<()>,
    /// The IDs of each stored page by its number, so in order of burial.
    pages: BTreeMap<u32, Vec<CoflowId>>,
}

impl Tombstones {
    pub fn new(groups: Groups) -> Self {
        Self {
            by_group: ByGroup::new(groups),
            ..Self::default()
        }
    }

    pub fn restore(&mut self, number: u32, mut page: Page) {
        page.retain(|&(id, ticket)| self.insert(id, ticket));
        let ids = page.into_iter().map(|tombstone| tombstone.0);
        self.pages.insert(number, ids.collect());
    }

    /// Returns whether it is new.
    fn insert(&mut self, id: CoflowId, ticket: Ticket) -> bool {
        self.by_group.insert(id, ());
        self.all.insert(id, ticket).is_none()
    }

    pub fn first_of(&self, group: GroupId, after: Option<CoflowId>) -> Option<CoflowId> {
        self.by_group.first_of(group, after)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The ticket that had this ID when it was released.
    pub fn get(&self, id: CoflowId) -> Option<Ticket> {
        self.all.get(&id).copied()
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> + '_ {
        self.all.values().copied()
    }

    fn after(&self, id: Option<CoflowId>) -> impl Iterator<Item = (CoflowId, Ticket)> + '_ {
        let rest = self.all.range((id.map_or(Unbounded, Excluded), Unbounded));
        rest.map(|(&id, &ticket)| (id, ticket))
    }

    /// The date from which they go to a keeper that recalls. No other proof stands for one that is not old by both clocks.
    pub fn latest_start_ms(&self, cx: &Context, askers_old_until_ms: u64) -> u64 {
        let old_ms = old_until_ms(cx).min(askers_old_until_ms);
        let held_back = self.all.keys().nth_back(latest(cx));
        held_back.map_or(0, |id| id.created_ms().min(old_ms) + 1)
    }

    /// How many more may be of IDs that are dated ahead. Past half, one of those could be dropped,
    /// and the mark that stands for it would shut out new IDs.
    pub fn room_ahead(&self, cx: &Context, date_ms: u64) -> usize {
        let ahead = self.after(last_id_before(date_ms)).count();
        (cx.config().max_tombstones / 2).saturating_sub(ahead)
    }

    pub fn extend(&mut self, cx: &mut Context, new: &[(CoflowId, Ticket)]) {
        let is_new = |&&(id, ticket): &&(CoflowId, Ticket)| self.insert(id, ticket);
        let ids = Vec::from_iter(new.iter().filter(is_new).map(|tombstone| tombstone.0));
        self.store(cx, &ids);
    }

    fn store(&mut self, cx: &mut Context, mut ids: &[CoflowId]) {
        let size = page_size(cx);
        while !ids.is_empty() {
            let next = |(&last, page): (&u32, &Vec<_>)| last + u32::from(page.len() >= size);
            let number = self.pages.last_key_value().map_or(0, next);
            let page = self.pages.entry(number).or_default();
            let (fit, rest) = ids.split_at(ids.len().min(size - page.len()));
            page.reserve_exact(fit.len());
            page.extend(fit);
            page.sort_unstable();
            let page = Page::from_iter(page.iter().map(|id| (*id, self.all[id])));
            cx.store(Key::Tombstones(number), &page);
            ids = rest;
        }
    }

    /// Drops the oldest page if there are too many. Returns its number, and a time after the IDs that
    /// are gone. Only those among the earliest quarter by date go: the others are stored again.
    pub fn pop_excess(&mut self, cx: &mut Context) -> Option<(u32, u64)> {
        let most = cx.config().max_tombstones;
        let (number, page) = (self.len() > most).then(|| self.pages.pop_first())??;
        let limit = *self.all.keys().nth(most / 4)?;
        let (gone, kept) = page.split_at(page.partition_point(|id| *id <= limit));
        for id in gone {
            self.all.remove(id);
            self.by_group.remove(*id);
        }
        self.store(cx, kept);
        Some((number, gone.last().map_or(0, |id| id.created_ms() + 1)))
    }
}

fn page_size(cx: &Context) -> usize {
    cx.config().max_tombstones.div_ceil(PAGES)
}

fn latest(cx: &Context) -> usize {
    cx.config().max_tombstones.div_ceil(LATEST_DIVISOR)
}

/// The lowest ID with this date.
pub fn first_id_of(ms: u64) -> CoflowId {
    CoflowId((u128::from(ms.min((1 << 48) - 1)) << 80).to_be_bytes())
}

/// The highest ID with an earlier date.
pub fn last_id_before(ms: u64) -> Option<CoflowId> {
    let id = (u128::from(ms) << 80).checked_sub(1)?;
    Some(CoflowId(id.to_be_bytes()))
}
