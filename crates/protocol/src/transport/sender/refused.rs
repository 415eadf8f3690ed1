//! Flows whose offers keep being turned away.
//!
//! A receiver that cannot learn of a coflow refuses all of its flows, so one at a time is enough to ask.
//! But it may be refusing only some, so they take turns, and all are tried again once any is accepted.
//! Where many coflows or receivers are refusing, each is asked less often the longer that lasts.

use std::collections::{BTreeMap, VecDeque};

use super::REFRESH;
use crate::transport::config::PATIENCE;
use crate::transport::queue::Slot;
use crate::transport::wire::Handle;
use crate::{HostId, Nanos};

/// The longest pause before a refused offer is made again, unless several parties have long been refused.
pub(super) const LONGEST_PAUSE: Nanos = 2 * PATIENCE;
/// Those pause for at most one part in so many of that time.
const ONE_PART_IN: u64 = 4;

type Party = (Slot, HostId);

#[derive(Default)]
struct Rota {
    flows: VecDeque<Handle>,
    any_accepted: bool,
    since: Nanos,
    tried_at: Nanos,
}

#[derive(Default)]
pub(super) struct Refused {
    parties: BTreeMap<Party, Rota>,
    /// When each is next looked at, soonest first.
    due: VecDeque<(Nanos, Party)>,
}

impl Refused {
    /// Whether the receiver has accepted nothing of the coflow since it began to keep refusing.
    pub fn refuses_all(&self, party: Party) -> bool {
        (self.parties.get(&party)).is_some_and(|rota| !rota.any_accepted)
    }

    pub fn add(&mut self, now: Nanos, party: Party, handle: Handle) {
        let rota = self.parties.entry(party).or_insert_with(|| {
            self.due.push_back((now + LONGEST_PAUSE, party));
            Rota {
                since: now,
                ..Rota::default()
            }
        });
        rota.flows.push_back(handle);
    }

    pub fn accept(&mut self, party: Party) {
        (self.parties.entry(party)).and_modify(|rota| rota.any_accepted = true);
    }

    /// One party's flows that are to be offered again, of those that still `exist`.
    pub fn poll(&mut self, now: Nanos, exists: impl Fn(&Handle) -> bool) -> Option<Vec<Handle>> {
        let (_, party) = self.due.pop_front_if(|due| due.0 <= now)?;
        let mut rota = self.parties.remove(&party).expect("a party is due once");
        let round = REFRESH.min(LONGEST_PAUSE * (1 + self.parties.len() as u64));
        let pause = round.min((now - rota.since) / ONE_PART_IN);
        let is_due = now >= rota.tried_at + pause;
        let count = if rota.any_accepted {
            usize::MAX
        } else {
            is_due.into()
        };
        let flows = std::iter::from_fn(|| rota.flows.pop_front()).filter(exists);
        let flows = Vec::from_iter(flows.take(count));
        if is_due {
            rota.tried_at = now;
        }
        // It outlasts the offer of its only flow, which would otherwise begin afresh.
        let awaits_answer = !rota.any_accepted && !flows.is_empty();
        if awaits_answer || !rota.flows.is_empty() {
            self.parties.insert(party, rota);
            self.due.push_back((now + LONGEST_PAUSE, party));
        }
        Some(flows)
    }

    /// The slot may go to another coflow.
    pub fn close(&mut self, slot: Slot) {
        for (_, rota) in self.parties.range_mut((slot, 0)..=(slot, HostId::MAX)) {
            (rota.flows, rota.any_accepted) = (VecDeque::new(), true);
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.due.front().map(|due| due.0)
    }
}
