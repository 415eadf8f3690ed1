//! The credit whose data a receiver still awaits, and when to give up on it.
//!
//! `journal/loss-limits.md` has the measurements behind its numbers.

mod list;
#[cfg(test)]
mod tests;

use std::ops::Range;

use smallvec::SmallVec;

use self::list::{List, Own};
use super::config::Config;
use super::paths::Issue;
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
    /// When it was issued, or overtaken.
    since: Nanos,
    /// The least timeout of its path.
    patience: Nanos,
    /// The least that it counts for in the window.
    least_cost: u64,
}

impl Credit {
    fn cost(&self) -> u64 {
        (self.range.end - self.range.start).max(self.least_cost)
    }

    fn part_of(&self, bytes: &Range<u64>) -> Range<u64> {
        self.range.start.max(bytes.start)..self.range.end.min(bytes.end)
    }

    fn with(&self, range: Range<u64>) -> Self {
        Self { range, ..*self }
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
    pub issue: Issue,
    /// How long the flow had been awaited, or 0 if the data was overtaken.
    pub quiet: Nanos,
}

/// The window bounds the first list, and the time allowed the second.
#[derive(Default)]
pub(super) struct Outstanding {
    awaited: List,
    /// A sender spends a flow's credit in order, so this is likely lost. It holds room only under a backlog.
    overtaken: List,
    extra_reordering: Nanos,
    /// See [`Self::take_quiet`].
    taken_until: Nanos,
}

impl Outstanding {
    pub fn add(
        &mut self,
        config: &Config,
        sender: HostId,
        grant: &Grant,
        issue: Issue,
        patience: Nanos,
    ) {
        self.awaited.push(Credit {
            handle: grant.receiver,
            sender,
            range: grant.range(),
            issue,
            turn: grant.turn,
            since: issue.at,
            patience,
            least_cost: config.cost_of(1u32),
        });
    }

    /// What a flow's credit counts for in the window.
    pub fn cost_of_flow(&self, handle: Handle) -> u64 {
        self.awaited.cost_of_flow(handle)
    }

    /// The same for all of a sender's flows.
    pub fn cost_of_sender(&self, sender: HostId) -> u64 {
        self.awaited.cost_of_sender(sender)
    }

    pub fn cost_of_overtaken(&self) -> u64 {
        self.overtaken.cost()
    }

    /// Those that hold any.
    pub fn senders(&self) -> impl Iterator<Item = HostId> {
        self.awaited.senders()
    }

    /// The flows that have been quiet since before `until`, with that time and their senders, unless an earlier call had them.
    pub fn take_quiet(&mut self, until: Nanos) -> SmallVec<[(Nanos, Handle, HostId); 4]> {
        let from = self.taken_until;
        self.taken_until = from.max(until);
        self.awaited.between(from..self.taken_until).collect()
    }

    /// Since when the first flow that no such call has had is quiet.
    pub fn next_quiet(&self) -> Option<Nanos> {
        let mut flows = self.awaited.between(self.taken_until..Nanos::MAX);
        flows.next().map(|(since, ..)| since)
    }

    /// Stops awaiting a flow's bytes in `range`, and lists those that were.
    pub fn void(&mut self, handle: Handle, range: Range<u64>) -> SmallVec<[Range<u64>; 4]> {
        let mut voided = SmallVec::new();
        for list in [&mut self.awaited, &mut self.overtaken] {
            list.edit(handle, |own| {
                own.cut(&range, |part| voided.push(part.range))
            });
        }
        voided
    }

    /// Notes that a flow's bytes have come. Returns `None` if no credit stood for them.
    pub fn arrived(&mut self, now: Nanos, handle: Handle, bytes: Range<u64>) -> Option<Sighting> {
        let mut sighting = None;
        self.overtaken.edit(handle, |own| {
            own.cut(&bytes, |credit| {
                sighting.get_or_insert(Sighting {
                    issue: credit.issue,
                    quiet: 0,
                });
            })
        });
        self.awaited.edit(handle, |own| {
            let mut is_turn = false;
            if let Some((older, used)) = own.covering(&bytes) {
                is_turn = used.turn;
                sighting = Some(Sighting {
                    issue: used.issue,
                    quiet: now.saturating_sub(own.since(used)),
                });
                // The flow should have sent its older credit first, and the start of this one.
                if !used.turn {
                    let skipped = used.range.start..bytes.start;
                    let since = now;
                    let mut overtake = |credit| self.overtaken.push(Credit { since, ..credit });
                    (0..older).for_each(|_| overtake(own.pop()));
                    own.cut(&skipped, overtake);
                }
                own.cut(&bytes, drop);
            }
            // A turn says nothing of the credit that it passed, which would never lapse between turns.
            if !is_turn {
                own.hear(now);
            }
        });
        sighting
    }

    fn reordering(&self) -> Nanos {
        LEAST_REORDERING + self.extra_reordering
    }

    pub fn allow_more_reordering(&mut self) {
        self.extra_reordering = (2 * self.reordering()).min(MOST_REORDERING) - LEAST_REORDERING;
    }

    /// Credit that was overtaken too long ago, or whose flow has been quiet for `timeout`.
    pub fn poll_overdue(&mut self, now: Nanos, timeout: Nanos) -> Option<(Credit, Cause)> {
        if let Some((since, handle)) = self.overtaken.first()
            && since + self.reordering() <= now
        {
            self.extra_reordering -= self.extra_reordering / 16;
            return Some((self.overtaken.edit(handle, Own::pop)?, Cause::Overtaken));
        }
        loop {
            let (_, handle) = (self.awaited.first()).filter(|first| first.0 + timeout <= now)?;
            let own = self.awaited.get(handle)?;
            let lapses_at = own.since(own.first()) + timeout.max(own.first().patience);
            if lapses_at <= now {
                return Some((self.awaited.edit(handle, Own::pop)?, Cause::Silence));
            }
            // The timeout moves for all flows alike, so a path that has more is put off by the rest.
            self.awaited.list(handle, Some(lapses_at - timeout));
        }
    }

    /// When to poll. Nothing may be overdue then, if the path has more patience than `timeout`.
    pub fn deadline(&self, timeout: Nanos) -> Option<Nanos> {
        let silent = self.awaited.first().map(|first| first.0 + timeout);
        let overtaken = (self.overtaken.first()).map(|first| first.0 + self.reordering());
        silent.into_iter().chain(overtaken).min()
    }
}
