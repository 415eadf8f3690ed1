//! Flows that wait at their sender behind many of their own coflow's to the same receiver.
//!
//! A busy receiver answers every offer with `Queued`. Without a limit a sender would go on to offer
//! it all of a large shuffle, and meanwhile nothing that ranks lower.
//!
//! Flows that have as many whole quanta go in the order that they came. Both ends then walk through
//! their tables and files, where any other order would jump about. See `journal/many-flows.md`.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashMap;

use crate::HostId;
use crate::transport::queue::Slot;
use crate::transport::wire::Handle;

/// So many of the smallest grants cover the round trip of an offer, several times over.
pub(super) const MOST_FORWARD: usize = 256;

type Party = (HostId, Slot);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Position {
    /// It does not count towards the limit.
    #[default]
    Free,
    Forward,
    /// With its key within the coflow.
    Behind(u64),
}

#[derive(Default)]
struct Line {
    /// How many of each batch are forward.
    forward: BTreeMap<u32, usize>,
    total: usize,
    /// With their batches.
    behind: BTreeMap<(u64, Handle), u32>,
}

impl Line {
    /// Counts a flow as forward, unless too many are. Those of later batches keep none behind.
    fn admit(&mut self, batch: u32) -> bool {
        let later = self.forward.range((Excluded(batch), Unbounded));
        let fits = self.total - later.map(|(_, count)| count).sum::<usize>() < MOST_FORWARD;
        if fits {
            *self.forward.entry(batch).or_default() += 1;
            self.total += 1;
        }
        fits
    }
}

#[derive(Default)]
pub(super) struct Lines(FxHashMap<Party, Line>);

impl Lines {
    pub fn join(&mut self, party: Party, batch: u32, key: u64, handle: Handle) -> Position {
        let line = self.0.entry(party).or_default();
        if line.admit(batch) {
            return Position::Forward;
        }
        line.behind.insert((key, handle), batch);
        Position::Behind(key)
    }

    /// Frees a flow's position. Returns the flow that comes forward in its place.
    pub fn leave(
        &mut self,
        party: Party,
        batch: u32,
        position: Position,
        handle: Handle,
    ) -> Option<Handle> {
        let entry = (position != Position::Free).then(|| self.0.entry(party));
        let Some(Entry::Occupied(mut entry)) = entry else {
            return None;
        };
        let line = entry.get_mut();
        if let Position::Behind(key) = position {
            line.behind.remove(&(key, handle));
            return None;
        }
        line.total -= 1;
        let count = line.forward.get_mut(&batch).expect("the flow is forward");
        *count -= 1;
        if *count == 0 {
            line.forward.remove(&batch);
        }
        let next = line.behind.first_key_value().map(|(_, &batch)| batch);
        if next.is_some_and(|batch| line.admit(batch)) {
            return line.behind.pop_first().map(|((_, next), _)| next);
        } else if line.total == 0 {
            entry.remove();
        }
        None
    }
}
