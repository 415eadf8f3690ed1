//! Flows that wait at their sender behind many of their own coflow's to the same receiver.
//!
//! A busy receiver answers every offer with `Queued`. Without a limit a sender would go on to offer
//! it all of a large shuffle, and meanwhile nothing that ranks lower.
//!
//! Flows that have as many whole quanta go in the order that they came. Both ends then walk through
//! their tables and files, where any other order would jump about. See `journal/many-flows.md`.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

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
    forward: usize,
    behind: BTreeSet<(u64, Handle)>,
}

#[derive(Default)]
pub(super) struct Lines(FxHashMap<Party, Line>);

impl Lines {
    pub fn join(&mut self, party: Party, key: u64, handle: Handle) -> Position {
        let line = self.0.entry(party).or_default();
        if line.forward < MOST_FORWARD {
            line.forward += 1;
            return Position::Forward;
        }
        line.behind.insert((key, handle));
        Position::Behind(key)
    }

    /// Frees a flow's position. Returns the flow that comes forward in its place.
    pub fn leave(&mut self, party: Party, position: Position, handle: Handle) -> Option<Handle> {
        let entry = (position != Position::Free).then(|| self.0.entry(party));
        let Some(Entry::Occupied(mut entry)) = entry else {
            return None;
        };
        let line = entry.get_mut();
        if let Position::Behind(key) = position {
            line.behind.remove(&(key, handle));
        } else if let Some((_, next)) = line.behind.pop_first() {
            return Some(next);
        } else if line.forward > 1 {
            line.forward -= 1;
        } else {
            entry.remove();
        }
        None
    }
}
