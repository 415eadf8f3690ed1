//! The credit whose data a receiver still awaits, and when to give up on it.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::config::Config;
use super::window::Issue;
use super::wire::{Grant, Handle};
use crate::{HostId, MILLISECOND, Nanos};

/// How long bytes that were overtaken may still arrive. Threads and paths race, so the time grows
/// whenever it proves too short, and shrinks again with each loss.
const LEAST_REORDERING: Nanos = MILLISECOND;
const MOST_REORDERING: Nanos = 16 * MILLISECOND;

/// What is still to come of a grant.
#[derive(Clone)]
pub(super) struct Credit {
    pub handle: Handle,
    pub sender: HostId,
    pub range: Range<u64>,
    pub issue: Issue,
    /// A turn passes its flow's other credit.
    turn: bool,
    /// When it was issued, or overtaken, or its flow was last heard.
    since: Nanos,
    /// The least timeout of its path.
    patience: Nanos,
}

impl Credit {
    fn lapses_at(&self, timeout: Nanos) -> Nanos {
        self.since + timeout.max(self.patience)
    }
}

/// Why credit was given up on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    Overtaken,
    Silence,
}

/// The credit that some data used.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub issued_at: Nanos,
    /// How long the flow had been awaited, or 0 if the data was overtaken.
    pub quiet: Nanos,
}

/// Both lists are oldest first. The window bounds the first, and the time allowed the second.
#[derive(Default)]
pub(super) struct Outstanding {
    awaited: VecDeque<Credit>,
    /// A sender spends a flow's credit in order, so this is likely lost. It holds no room.
    overtaken: VecDeque<Credit>,
    extra_reordering: Nanos,
}

/// Takes `cut` out of a flow's entries in `list`, and tells `removed` of each part that goes.
fn remove(
    list: &mut VecDeque<Credit>,
    handle: Handle,
    cut: &Range<u64>,
    mut removed: impl FnMut(&Credit, Range<u64>),
) {
    for at in (0..list.len()).rev() {
        let credit = &mut list[at];
        let both = credit.range.start.max(cut.start)..credit.range.end.min(cut.end);
        if credit.handle != handle || both.is_empty() {
            continue;
        }
        let (before, after) = (credit.range.start..both.start, both.end..credit.range.end);
        removed(credit, both);
        match (before.is_empty(), after.is_empty()) {
            (true, true) => drop(list.remove(at)),
            (true, false) => credit.range = after,
            (false, true) => credit.range = before,
            (false, false) => {
                credit.range = before;
                let rest = Credit {
                    range: after,
                    ..credit.clone()
                };
                list.insert(at + 1, rest);
            }
        }
    }
}

impl Outstanding {
    pub fn add(&mut self, sender: HostId, grant: &Grant, issue: Issue, patience: Nanos) {
        self.awaited.push_back(Credit {
            handle: grant.receiver,
            sender,
            range: grant.range(),
            issue,
            turn: grant.turn,
            since: issue.at,
            patience,
        });
    }

    /// What the credit that is `wanted` counts for in the window.
    pub fn cost(&self, config: &Config, wanted: impl Fn(&Credit) -> bool) -> u64 {
        let cost = |credit: &Credit| config.cost_of(credit.range.end - credit.range.start);
        let own = self.awaited.iter().filter(|credit| wanted(credit));
        own.map(cost).sum()
    }

    /// Stops awaiting a flow's bytes in `range`, and lists those that were.
    pub fn void(&mut self, handle: Handle, range: Range<u64>) -> SmallVec<[Range<u64>; 4]> {
        let mut voided = SmallVec::new();
        for list in [&mut self.awaited, &mut self.overtaken] {
            remove(list, handle, &range, |_, part| voided.push(part));
        }
        voided
    }

    /// Notes that a flow's bytes have come. Returns `None` if no credit stood for them.
    pub fn arrived(&mut self, now: Nanos, handle: Handle, bytes: Range<u64>) -> Option<Sighting> {
        let mut sighting = None;
        remove(&mut self.overtaken, handle, &bytes, |credit, _| {
            sighting = Some(Sighting {
                issued_at: credit.issue.at,
                quiet: 0,
            });
        });
        let covers = |credit: &Credit| {
            credit.handle == handle
                && credit.range.start.max(bytes.start) < credit.range.end.min(bytes.end)
        };
        if let Some(at) = self.awaited.iter().position(covers) {
            let used = self.awaited[at].clone();
            sighting = Some(Sighting {
                issued_at: used.issue.at,
                quiet: now.saturating_sub(used.since),
            });
            if !used.turn {
                self.overtake(now, at, bytes.start);
            }
            remove(&mut self.awaited, handle, &bytes, |_, _| ());
        }
        let own = self.awaited.iter_mut();
        own.filter(|credit| credit.handle == handle)
            .for_each(|credit| credit.since = now);
        sighting
    }

    /// Sets aside what the same flow should have sent before `offset` of the entry `at`.
    fn overtake(&mut self, now: Nanos, at: usize, offset: u64) {
        let used = &mut self.awaited[at];
        let handle = used.handle;
        if used.range.start < offset {
            self.overtaken.push_back(Credit {
                range: used.range.start..offset,
                since: now,
                ..used.clone()
            });
            used.range.start = offset;
        }
        for earlier in (0..at).rev() {
            if self.awaited[earlier].handle == handle
                && let Some(credit) = self.awaited.remove(earlier)
            {
                self.overtaken.push_back(Credit {
                    since: now,
                    ..credit
                });
            }
        }
    }

    fn reordering(&self) -> Nanos {
        LEAST_REORDERING + self.extra_reordering
    }

    pub fn allow_more_reordering(&mut self) {
        self.extra_reordering = (2 * self.reordering()).min(MOST_REORDERING) - LEAST_REORDERING;
    }

    /// Credit that was overtaken too long ago, or whose flow has been quiet for `timeout`.
    pub fn poll_overdue(&mut self, now: Nanos, timeout: Nanos) -> Option<(Credit, Cause)> {
        let reordering = self.reordering();
        let overdue = |credit: &mut Credit| credit.since + reordering <= now;
        if let Some(credit) = self.overtaken.pop_front_if(overdue) {
            self.extra_reordering -= self.extra_reordering / 16;
            return Some((credit, Cause::Overtaken));
        }
        let silent = |credit: &Credit| credit.lapses_at(timeout) <= now;
        let credit = self.awaited.remove(self.awaited.iter().position(silent)?)?;
        Some((credit, Cause::Silence))
    }

    pub fn deadline(&self, timeout: Nanos) -> Option<Nanos> {
        let overtaken = self.overtaken.front();
        let silent = self.awaited.iter().map(|credit| credit.lapses_at(timeout));
        silent
            .chain(overtaken.map(|credit| credit.since + self.reordering()))
            .min()
    }
}
