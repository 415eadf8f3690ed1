//! Flows that wait at their sender behind many of their own coflow's to the same receiver.
//!
//! A busy receiver answers every offer with `Queued`. Without a limit a sender would go on to offer
//! it all of a large shuffle, and meanwhile nothing that ranks lower.
//!
//! All the senders' first offers together must fit the receiver's budget, so a line of a wide coflow on a
//! slow link begins with fewer flows forward, and has one more for each that goes.
//!
//! Flows of equal precedence go in the order that they came. Both ends then walk through
//! their tables and files, where any other order would jump about. See `journal/many-flows.md`.

use std::collections::BTreeMap;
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
    most: usize,
    /// With their batches.
    behind: BTreeMap<(u64, Handle), u32>,
}

impl Line {
    /// Counts a flow as forward, unless too many are. Those of later batches keep none behind.
    fn admit(&mut self, batch: u32) -> bool {
        let later = self.forward.range((Excluded(batch), Unbounded));
        let fits = self.total - later.map(|(_, count)| count).sum::<usize>() < self.most;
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
    /// A new line lets so many flows forward at `first`.
    pub fn join(
        &mut self,
        party: Party,
        first: usize,
        batch: u32,
        key: u64,
        handle: Handle,
    ) -> Position {
        let line = self.0.entry(party).or_default();
        line.most = line.most.max(first);
        if line.admit(batch) {
            return Position::Forward;
        }
        line.behind.insert((key, handle), batch);
        Position::Behind(key)
    }

    /// Frees a flow's position. If that was forward, call [`Lines::advance`] until it gives none.
    pub fn leave(&mut self, party: Party, batch: u32, position: Position, handle: Handle) {
        let line = (position != Position::Free).then(|| self.0.get_mut(&party));
        let Some(line) = line.flatten() else {
            return;
        };
        if let Position::Behind(key) = position {
            line.behind.remove(&(key, handle));
            return;
        }
        (line.total, line.most) = (line.total - 1, MOST_FORWARD.min(line.most + 1));
        let count = line.forward.get_mut(&batch).expect("the flow is forward");
        *count -= 1;
        if *count == 0 {
            line.forward.remove(&batch);
        }
    }

    /// A flow that comes forward.
    pub fn advance(&mut self, party: Party) -> Option<Handle> {
        let line = self.0.get_mut(&party)?;
        let next = line.behind.first_key_value().map(|(_, &batch)| batch);
        if next.is_some_and(|batch| line.admit(batch)) {
            return line.behind.pop_first().map(|((_, next), _)| next);
        } else if line.total == 0 {
            self.0.remove(&party);
        }
        None
    }
}
