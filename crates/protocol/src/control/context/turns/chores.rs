//! Spreads out the work that one event calls for in each of thousands of coflows. All at once, it would fill
//! every queue ahead of the calls and reports that other coflows wait for.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::link::Pace;
use crate::control::record::payer::Payer;
use crate::{CoflowId, MILLISECOND, Nanos, Ticket};

/// About the control bytes that a new copy takes of the busiest link, and the part of that link that chores get.
const CHORE_BYTES: u64 = 4_000;
const LINK_PER_CHORES: u64 = 150;
/// This spares the CPU beside a fast link.
const LEAST_INTERVAL: Nanos = 2 * MILLISECOND;
/// Hosts that are short of CPU answer late. So no more begin in a round trip, down to one in the longest interval.
const CHORES_PER_ROUND_TRIP: u64 = 8;
const LONGEST_INTERVAL: Nanos = 50 * MILLISECOND;
/// So many may begin at once.
const BURST: u64 = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// A steward replaces a complete coflow's lost or misplaced copies.
    Repair(CoflowId),
    /// A member tells its steward that this host leaves.
    Departure(Ticket),
    /// A keeper takes over a coflow. A call on it does not wait for that.
    Takeover(CoflowId),
    /// A member that has nothing to move asks for a steward.
    Rejoin(Ticket),
}

#[derive(Default)]
pub struct Chores {
    /// When the next may begin.
    free_at: Nanos,
    paid_at: Nanos,
    /// Tenants take turns, and this one had the last.
    queues: BTreeMap<Payer, Vec<Chore>>,
    last: Payer,
    queued: BTreeSet<Chore>,
}

impl Chores {
    pub fn is_free(&self, now: Nanos) -> bool {
        self.free_at <= now
    }

    /// A chore has begun. One that is no longer needed at its turn costs nothing.
    pub fn charge(&mut self, now: Nanos, pace: &Pace) {
        let interval = (pace.time_of(CHORE_BYTES * LINK_PER_CHORES)).max(LEAST_INTERVAL);
        let strained = (pace.timeout() / CHORES_PER_ROUND_TRIP).min(LONGEST_INTERVAL);
        self.paid_at = self.paid_at.max(now) + interval.max(strained);
        self.free_at = self.paid_at.saturating_sub(BURST * interval);
    }

    pub fn has(&self, chore: Chore) -> bool {
        self.queued.contains(&chore)
    }

    pub fn push(&mut self, payer: Payer, chore: Chore) {
        if self.queued.insert(chore) {
            self.queues.entry(payer).or_default().push(chore);
        }
    }

    /// A tenant's go at random, or keepers with the same queue would race for each coflow.
    pub fn pop_due(&mut self, now: Nanos, rng: &mut fastrand::Rng) -> Option<Chore> {
        self.deadline().filter(|&at| at <= now)?;
        let mut payers = self.queues.keys().copied();
        self.last = (payers.clone().find(|&it| it > self.last)).or(payers.next())?;
        let queue = self.queues.get_mut(&self.last)?;
        let chore = queue.swap_remove(rng.usize(..queue.len()));
        if queue.is_empty() {
            self.queues.remove(&self.last);
        }
        self.queued.remove(&chore);
        Some(chore)
    }

    pub fn deadline(&self) -> Option<Nanos> {
        (!self.queues.is_empty()).then_some(self.free_at)
    }
}
