//! Credit, indexed by flow, by time and by sender. A window holds thousands of grants when flows are
//! tiny, so no call here looks at another flow's.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Credit;
use crate::transport::wire::Handle;
use crate::{HostId, Nanos};

/// Room that the tables keep while they are empty.
const KEPT: usize = 64;

/// One flow's credit, oldest first. No two parts overlap.
#[derive(Default)]
pub(super) struct Own {
    credits: VecDeque<Credit>,
    cost: u64,
    /// No credit has been waiting since before this.
    heard: Nanos,
    /// Its place in the order of time.
    listed: Option<Nanos>,
    /// Whose credit it is. A flow that changes senders has some of each for a moment, and all of
    /// that counts for the later one.
    sender: HostId,
}

impl Own {
    /// Since when a credit of this flow has been waiting.
    pub fn since(&self, credit: &Credit) -> Nanos {
        credit.since.max(self.heard)
    }

    pub fn hear(&mut self, now: Nanos) {
        self.heard = now;
    }

    pub fn first(&self) -> &Credit {
        self.credits.front().expect("a listed flow has credit")
    }

    pub fn push(&mut self, credit: Credit) {
        self.cost += credit.cost();
        self.sender = credit.sender;
        self.credits.push_back(credit);
    }

    pub fn pop(&mut self) -> Credit {
        let credit = self.credits.pop_front().expect("a listed flow has credit");
        self.cost -= credit.cost();
        credit
    }

    /// The oldest credit for any of `bytes`, and how many are older.
    pub fn covering(&self, bytes: &Range<u64>) -> Option<(usize, &Credit)> {
        let covers = |(_, credit): &(_, &Credit)| !credit.part_of(bytes).is_empty();
        self.credits.iter().enumerate().find(covers)
    }

    /// Takes `cut` out, and tells `removed` of each part that goes.
    pub fn cut(&mut self, cut: &Range<u64>, mut removed: impl FnMut(Credit)) {
        let (mut at, mut left) = (0, cut.end.saturating_sub(cut.start));
        while left > 0
            && let Some(credit) = self.credits.get(at)
        {
            let both = credit.part_of(cut);
            if both.is_empty() {
                at += 1;
                continue;
            }
            left -= both.end - both.start;
            let credit = self.credits.remove(at).expect("it was just found");
            self.cost -= credit.cost();
            for range in [credit.range.start..both.start, both.end..credit.range.end] {
                if !range.is_empty() {
                    let rest = credit.with(range);
                    self.cost += rest.cost();
                    self.credits.insert(at, rest);
                    at += 1;
                }
            }
            removed(credit.with(both));
        }
    }
}

#[derive(Default)]
pub(super) struct List {
    flows: FxHashMap<Handle, Own>,
    /// Each flow, by when its oldest credit began to wait, unless it has been put off.
    by_time: BTreeSet<(Nanos, Handle)>,
    by_sender: FxHashMap<HostId, u64>,
}

impl List {
    pub fn push(&mut self, credit: Credit) {
        let handle = credit.handle;
        self.flows.entry(handle).or_default();
        self.edit(handle, |own| own.push(credit));
    }

    /// Changes a flow's credit, if it has any.
    pub fn edit<T>(&mut self, handle: Handle, change: impl FnOnce(&mut Own) -> T) -> Option<T> {
        let own = self.flows.get_mut(&handle)?;
        let (sender, cost) = (own.sender, own.cost);
        let result = change(own);
        *self.by_sender.entry(own.sender).or_default() += own.cost;
        if let Entry::Occupied(mut total) = self.by_sender.entry(sender) {
            *total.get_mut() -= cost;
            if *total.get() == 0 {
                total.remove();
            }
        }
        let time = own.credits.front().map(|first| own.since(first));
        self.list(handle, time);
        Some(result)
    }

    /// Moves a flow in the order of time, until its next change. With `None` it is dropped.
    pub fn list(&mut self, handle: Handle, time: Option<Nanos>) {
        let own = self.flows.get_mut(&handle).expect("the caller found it");
        let old = std::mem::replace(&mut own.listed, time);
        if old != time {
            old.inspect(|&old| _ = self.by_time.remove(&(old, handle)));
            time.inspect(|&time| _ = self.by_time.insert((time, handle)));
        }
        if time.is_none() {
            self.flows.remove(&handle);
            if self.flows.is_empty() {
                self.flows.shrink_to(KEPT);
                self.by_sender.shrink_to(KEPT);
            }
        }
    }

    /// The first flow in the order of time.
    pub fn first(&self) -> Option<(Nanos, Handle)> {
        self.by_time.first().copied()
    }

    /// The flows at these times in that order, and their senders.
    pub fn between(&self, times: Range<Nanos>) -> impl Iterator<Item = (Nanos, Handle, HostId)> {
        let flows = self.by_time.range((times.start, 0)..(times.end, 0));
        flows.map(|&(time, handle)| (time, handle, self.flows[&handle].sender))
    }

    pub fn get(&self, handle: Handle) -> Option<&Own> {
        self.flows.get(&handle)
    }

    pub fn cost_of_flow(&self, handle: Handle) -> u64 {
        self.get(handle).map_or(0, |own| own.cost)
    }

    pub fn cost(&self) -> u64 {
        self.by_sender.values().sum()
    }

    pub fn senders(&self) -> impl Iterator<Item = HostId> {
        self.by_sender.keys().copied()
    }

    pub fn cost_of_sender(&self, sender: HostId) -> u64 {
        self.by_sender.get(&sender).copied().unwrap_or(0)
    }
}
