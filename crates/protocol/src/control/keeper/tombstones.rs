//! Proof of releases whose records have expired.
//!
//! A host that was down, or whose disk was restored, deletes a coflow's bytes only on such proof.
//! It also refuses an expired ID without asking any clock.

use std::collections::BTreeMap;

use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::{CoflowId, Ticket};

/// Tombstones to a stored record, and how many records. Together they take 8 MiB, and last four
/// months at 60,000 coflows an hour on 4,000 hosts: see `journal/deleting-on-proof.md`.
const PAGE_TOMBSTONES: usize = 256;
const MAX_PAGES: usize = 1_024;
/// So many of the latest go to new keepers. The low-water mark stands for the others, unless a clock
/// is wrong by more than their age.
const PASSED_PAGES: usize = 16;

/// In order of ID.
pub type Page = Vec<(CoflowId, Ticket)>;

/// Pages by number, so oldest first.
#[derive(Default)]
pub struct Tombstones(BTreeMap<u32, Page>);

impl Tombstones {
    pub fn restore(&mut self, number: u32, page: Page) {
        self.0.insert(number, page);
    }

    /// The ticket that had this ID when it was released.
    pub fn get(&self, id: CoflowId) -> Option<Ticket> {
        let reaches = |page: &&Page| page.last().is_some_and(|last| id <= last.0);
        self.0.values().filter(reaches).find_map(|page| {
            let at = page.binary_search_by_key(&id, |tombstone| tombstone.0);
            at.ok().map(|at| page[at].1)
        })
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> + '_ {
        self.0.values().flatten().map(|tombstone| tombstone.1)
    }

    /// The first page after `after` that should be passed on.
    pub fn to_pass_on(&self, after: Option<u32>) -> Option<(u32, &Page)> {
        let latest = self.0.iter().rev().take(PASSED_PAGES);
        let unsent = latest.take_while(|(number, _)| Some(**number) > after);
        unsent.last().map(|(&number, page)| (number, page))
    }

    pub fn extend(&mut self, cx: &mut Context, mut new: &[(CoflowId, Ticket)]) {
        while !new.is_empty() {
            let next =
                |(&last, page): (&u32, &Page)| last + u32::from(page.len() >= PAGE_TOMBSTONES);
            let number = self.0.last_key_value().map_or(0, next);
            let page = self.0.entry(number).or_default();
            let (fit, rest) = new.split_at(new.len().min(PAGE_TOMBSTONES - page.len()));
            page.reserve_exact(fit.len());
            page.extend(fit);
            page.sort_unstable();
            cx.store(Key::Tombstones(number), page);
            new = rest;
        }
    }

    /// Drops the oldest page if there are too many. Returns its number, and a time after its IDs.
    pub fn pop_excess(&mut self) -> Option<(u32, u64)> {
        let (number, page) = (self.0.len() > MAX_PAGES).then(|| self.0.pop_first())??;
        Some((number, end_ms(&page)))
    }

    /// A time after the IDs that are not passed on.
    pub fn held_back_before_ms(&self) -> u64 {
        self.0
            .values()
            .rev()
            .skip(PASSED_PAGES)
            .map(end_ms)
            .max()
            .unwrap_or(0)
    }
}

fn end_ms(page: &Page) -> u64 {
    page.last().map_or(0, |last| last.0.created_ms() + 1)
}
