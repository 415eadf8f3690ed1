//! A crew's members, indexed by what the steward waits for of each.
//!
//! **No message causes a look at every member.** A member changes only through [`Roster::edit`], which keeps the
//! index and the totals true. A question about the crew reads only the members with some [`Mark`], or those that the
//! link doubts.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut, Index, RangeInclusive};

use smallvec::SmallVec;

use super::member::MemberView;
use super::status::urgency;
use crate::control::context::Context;
use crate::control::record::Saved;
use crate::request::Holdup;
use crate::sparse::Sparse;
use crate::transport::Gait;
use crate::{HostId, Nanos};

/// Why some question must look at a member. One that has nothing left to do has none, as a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// It has checked only so many batches, and has a part in a later one.
    Unchecked(u32),
    /// It is not done, and the reason that it last gave has this [`urgency`].
    Busy(u8),
    /// It is not done, and its answer to a poll is due then.
    Polled(Nanos),
    /// It is not done, and has not reported on its last order.
    Unanswered,
    /// It has yet to say all that a verdict needs.
    Unreported,
    Unsaved,
    /// It has not reported since one of its batches was dropped.
    MissesDrop,
    Unnoted,
    InDebt,
    Waived,
    Leaving,
    Lagging,
}

/// All that the roster keeps of one member apart from the member itself.
#[derive(PartialEq, Eq)]
struct Facts {
    marks: [Option<Mark>; 12],
    receives: bool,
    progress: Saved,
    gaits: [Gait; 2],
}

impl Facts {
    fn of(member: &MemberView) -> Self {
        let is_busy = !member.is_done();
        let holdup = member.holdup.unwrap_or(Holdup::Transferring);
        let lags = |gait: &Gait| matches!(gait, Gait::Lags(_));
        Self {
            marks: [
                (member.checked < member.shared).then_some(Mark::Unchecked(member.checked)),
                is_busy.then_some(Mark::Busy(urgency(holdup))),
                member.answer_by.filter(|_| is_busy).map(Mark::Polled),
                (is_busy && member.heard_serial < member.serial).then_some(Mark::Unanswered),
                (!member.has_reported(member.has_opened())).then_some(Mark::Unreported),
                (!member.is_saved()).then_some(Mark::Unsaved),
                (member.heard_serial < member.drop_serial).then_some(Mark::MissesDrop),
                (!member.unnoted.is_empty()).then_some(Mark::Unnoted),
                member.owes_check().then_some(Mark::InDebt),
                member.waiver.is_some().then_some(Mark::Waived),
                member.departure.map(|_| Mark::Leaving),
                member.gaits.iter().any(lags).then_some(Mark::Lagging),
            ],
            receives: member.receives > 0,
            progress: member.progress,
            gaits: member.gaits,
        }
    }
}

#[derive(Default)]
struct Tally {
    marked: Sparse<BTreeSet<(Mark, HostId)>>,
    /// In order. They are no mark, which would cost each coflow at rest a tree.
    receivers: SmallVec<[HostId; 4]>,
    /// Totals that wrap, so that any one member's can be taken out again.
    saved: Saved,
    /// By direction and rate, how many members have it. It is kept from when the first lags.
    rates: Sparse<BTreeMap<(usize, u64), u32>>,
}

impl Tally {
    fn change(&mut self, host: HostId, old: &Facts, new: &Facts) {
        if old.marks != new.marks {
            self.marked.edit(|all| {
                for (old, new) in old.marks.iter().zip(&new.marks).filter(|it| it.0 != it.1) {
                    old.inspect(|&mark| _ = all.remove(&(mark, host)));
                    all.extend(new.map(|mark| (mark, host)));
                }
            });
        }
        if old.receives != new.receives {
            match self.receivers.binary_search(&host) {
                Ok(at) => _ = self.receivers.remove(at),
                Err(at) => self.receivers.insert(at, host),
            }
        }
        let (saved, from, to) = (&mut self.saved, old.progress, new.progress);
        saved.flows = saved.flows.wrapping_sub(from.flows).wrapping_add(to.flows);
        saved.bytes = saved.bytes.wrapping_sub(from.bytes).wrapping_add(to.bytes);
        if old.gaits != new.gaits && !self.rates.is_empty() {
            self.rates.edit(|all| {
                rates_of(new.gaits).for_each(|key| *all.entry(key).or_default() += 1);
                rates_of(old.gaits).for_each(|key| *all.entry(key).or_default() -= 1);
            });
        }
    }
}

fn rates_of(gaits: [Gait; 2]) -> impl Iterator<Item = (usize, u64)> {
    (0..2).filter_map(move |way| Some((way, gaits[way].rate()?)))
}

#[derive(Default)]
pub(super) struct Roster {
    /// In order of host. An open coflow's members come in any order, so little must move to make room for one.
    members: Vec<(HostId, Box<MemberView>)>,
    tally: Tally,
    /// See [`Stats::looks`](crate::control::Stats::looks).
    looks: Cell<u64>,
}

/// A member that is being changed.
pub(super) struct Edit<'a> {
    roster: &'a mut Roster,
    at: usize,
    before: Facts,
}

impl Deref for Edit<'_> {
    type Target = MemberView;

    fn deref(&self) -> &MemberView {
        &self.roster.members[self.at].1
    }
}

impl DerefMut for Edit<'_> {
    fn deref_mut(&mut self) -> &mut MemberView {
        &mut self.roster.members[self.at].1
    }
}

impl Drop for Edit<'_> {
    fn drop(&mut self) {
        let (host, after) = (self.host, Facts::of(self));
        let roster = &mut *self.roster;
        roster.tally.change(host, &self.before, &after);
        if after.marks.contains(&Some(Mark::Lagging)) && roster.tally.rates.is_empty() {
            let rates = roster.count_rates();
            roster.tally.rates.edit(|all| *all = rates);
        }
    }
}

impl Index<usize> for Roster {
    type Output = MemberView;

    fn index(&self, at: usize) -> &MemberView {
        self.looks.set(self.looks.get() + 1);
        &self.members[at].1
    }
}

impl Roster {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn find(&self, host: HostId) -> Option<usize> {
        self.members.binary_search_by_key(&host, |it| it.0).ok()
    }

    pub fn get(&self, host: HostId) -> Option<&MemberView> {
        Some(&self[self.find(host)?])
    }

    /// Makes room for so many members in all.
    pub fn reserve(&mut self, count: usize) {
        self.members.reserve_exact(count.saturating_sub(self.len()));
    }

    /// Adds a host that is no member yet, with nothing to do. Returns its place.
    pub fn add(&mut self, host: HostId) -> usize {
        let at = self.members.partition_point(|it| it.0 < host);
        let member = MemberView {
            host,
            ..MemberView::default()
        };
        debug_assert!(Facts::of(&member).marks.iter().all(Option::is_none));
        self.members.insert(at, (host, Box::new(member)));
        at
    }

    pub fn edit(&mut self, at: usize) -> Edit<'_> {
        Edit {
            before: Facts::of(&self[at]),
            roster: self,
            at,
        }
    }

    pub fn edit_host(&mut self, host: HostId) -> Option<Edit<'_>> {
        Some(self.edit(self.find(host)?))
    }

    /// Looks at every member, and changes those that are `wanted`.
    pub fn edit_each(
        &mut self,
        wanted: impl Fn(&MemberView) -> bool,
        mut change: impl FnMut(&mut MemberView),
    ) {
        for at in 0..self.len() {
            if wanted(&self[at]) {
                change(&mut self.edit(at));
            }
        }
    }

    pub fn edit_marked(&mut self, mark: Mark, mut change: impl FnMut(&mut MemberView)) {
        for host in Vec::from_iter(self.marked(mark).map(|it| it.host)) {
            change(&mut self.edit_host(host).expect("it is marked"));
        }
    }

    /// Every member, in order of host. That is for what happens once to a coflow, or once in a long while.
    pub fn iter(&self) -> impl Iterator<Item = &MemberView> + Clone {
        (0..self.len()).map(|at| &self[at])
    }

    /// In order of host.
    pub fn marked(&self, mark: Mark) -> impl Iterator<Item = &MemberView> {
        self.marked_within(mark..=mark)
    }

    /// In order of mark, and then of host.
    pub fn marked_within(&self, marks: RangeInclusive<Mark>) -> impl Iterator<Item = &MemberView> {
        let keys = (*marks.start(), 0)..=(*marks.end(), HostId::MAX);
        (self.tally.marked.range(keys)).filter_map(|it| self.get(it.1))
    }

    /// In order of host, at least those that the link has [any doubt of](crate::control::link::Link::doubted).
    pub fn doubted<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a MemberView> {
        let hosts = cx.link().doubted();
        // Most crews are smaller than the number of a large cluster's dead.
        let (all, hosts) = match self.len() < hosts.len() {
            true => (Some(self.iter()), None),
            false => (None, Some(hosts.iter().filter_map(|&it| self.get(it)))),
        };
        all.into_iter().flatten().chain(hosts.into_iter().flatten())
    }

    /// In order.
    pub fn receivers(&self) -> &[HostId] {
        &self.tally.receivers
    }

    pub fn saved(&self) -> Saved {
        self.tally.saved
    }

    /// What the members can move in one direction: the median, or of two in the middle the higher. It is known
    /// once any has lagged.
    pub fn usual_rate(&self, way: usize) -> u64 {
        let rates = self.tally.rates.range((way, 0)..=(way, u64::MAX));
        let (half, mut below) = (rates.clone().map(|it| it.1).sum::<u32>() / 2, 0);
        let mut upper = rates.skip_while(|it| {
            below += it.1;
            below <= half
        });
        upper.next().map_or(0, |it| it.0.1)
    }

    fn count_rates(&self) -> BTreeMap<(usize, u64), u32> {
        let mut rates = BTreeMap::new();
        for key in self.members.iter().flat_map(|it| rates_of(it.1.gaits)) {
            *rates.entry(key).or_default() += 1;
        }
        rates
    }

    pub fn take_looks(&mut self) -> u64 {
        self.looks.take()
    }

    /// Counts everything afresh, and has each member checked.
    pub fn audit(&self, check: impl Fn(&MemberView) -> bool) {
        assert!(self.members.is_sorted_by(|a, b| a.0 < b.0));
        let (mut fresh, none) = (Tally::default(), Facts::of(&MemberView::default()));
        for (host, member) in &self.members {
            assert!(*host == member.host && check(member));
            fresh.change(*host, &none, &Facts::of(member));
        }
        assert_eq!(*self.tally.marked, *fresh.marked);
        assert_eq!(self.tally.receivers, fresh.receivers);
        assert_eq!(self.tally.saved, fresh.saved);
        let rates = self.tally.rates.iter().filter(|it| *it.1 > 0);
        assert!(self.tally.rates.is_empty() || rates.eq(&self.count_rates()));
    }
}
