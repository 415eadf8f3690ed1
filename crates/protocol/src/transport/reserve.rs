//! Flows that wait behind one of their own while their peer is silent.
//!
//! A late answer must not cost work for each flow of a long backlog. So of a coflow's flows with a
//! silent peer only one, the *scout*, wakes with the peer. The others stay out of the link's queue, and
//! each takes the scout's place once the one before has been served.
//!
//! `journal/dead-paths.md` has the measurements behind its numbers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::queue::Slot;
use super::wire::Handle;
use crate::{HostId, MICROSECOND, Nanos};

/// The most flows that one poll sets aside. The rest wait so long, which lets other work in.
pub(super) const MOST_AT_ONCE: usize = 256;
pub(super) const RESUME: Nanos = 200 * MICROSECOND;

type Party = (Slot, HostId);

struct Waiting {
    scout: Handle,
    /// By their keys within the coflow.
    rest: BinaryHeap<Reverse<(u64, Handle)>>,
}

#[derive(Default)]
pub(super) struct Reserve {
    parties: BTreeMap<Party, Waiting>,
    /// Those whose scout has gone on.
    vacant: Vec<Party>,
}

impl Reserve {
    /// Takes a flow out of service. Returns whether it is the scout, which the caller must wake.
    pub fn set_aside(&mut self, party: Party, key: u64, handle: Handle) -> bool {
        let waiting = self.parties.entry(party).or_insert(Waiting {
            scout: handle,
            rest: BinaryHeap::new(),
        });
        if waiting.scout == handle {
            self.vacant.retain(|&other| other != party);
        } else {
            waiting.rest.push(Reverse((key, handle)));
        }
        waiting.scout == handle
    }

    /// Notes that a flow no longer waits for the link.
    pub fn left(&mut self, party: Party, handle: Handle) {
        let is_scout = |waiting: &Waiting| waiting.scout == handle;
        if self.parties.get(&party).is_some_and(is_scout) && !self.vacant.contains(&party) {
            self.vacant.push(party);
        }
    }

    /// A new scout to wake. If it then does not wait for the link, say that it has [`left`](Self::left).
    pub fn poll(&mut self) -> Option<(Party, Handle)> {
        loop {
            let party = self.vacant.pop()?;
            let waiting = self.parties.get_mut(&party)?;
            if let Some(Reverse((_, handle))) = waiting.rest.pop() {
                waiting.scout = handle;
                return Some((party, handle));
            }
            self.parties.remove(&party);
        }
    }

    pub fn close(&mut self, slot: Slot) {
        let own = (slot, 0)..=(slot, HostId::MAX);
        self.parties.extract_if(own, |_, _| true).for_each(drop);
        self.vacant.retain(|party| party.0 != slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scout_that_is_set_aside_again_keeps_the_others_waiting() {
        let (mut reserve, party) = (Reserve::default(), (1, 0));
        let (scout, other) = (1, 2);
        assert!(reserve.set_aside(party, 0, scout) && !reserve.set_aside(party, 0, other));
        reserve.left(party, scout);
        assert!(reserve.set_aside(party, 0, scout));
        assert_eq!(reserve.poll(), None);
        reserve.left(party, scout);
        assert_eq!(reserve.poll(), Some((party, other)));
    }
}
