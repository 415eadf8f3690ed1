//! What a member has yet to tell the steward of its flows' terms, and of its sources' sums.

use std::collections::BTreeMap;

use crate::control::record::sums::{MOST_NARROW_FLOWS, SourceSum, Summand, Summands, Sums};
use crate::control::shares::Part;
use crate::sparse::Sparse;
use crate::{Digest, FlowId};

/// So many are sent without waiting for the rest.
const MOST_HELD: usize = 4_096;

#[derive(Default)]
pub struct Untold {
    parts: Sparse<Vec<Summand>>,
    /// How many summands came before those.
    told: u32,
    /// Incoming flows that their senders speak for: the last index of each run, under its first flow.
    wide: Sparse<BTreeMap<FlowId, u32>>,
    /// The steward has asked for the terms of those flows too.
    pub tells_all: bool,
    /// See [`Sums`].
    pub firsts: Sparse<Vec<SourceSum>>,
    pub reopened: Sparse<Vec<SourceSum>>,
}

impl Untold {
    pub fn take_on(&mut self, part: &Part) {
        let (batch, runs) = (part.batch, part.receives.iter());
        for run in runs.filter(|run| run.stride as usize > MOST_NARROW_FLOWS) {
            let (index, last) = (run.first, run.indexes().last().unwrap_or(run.first));
            (self.wide).edit(|all| all.insert(FlowId { batch, index }, last));
        }
    }

    /// An incoming flow's term has changed by so much.
    pub fn add_received(&mut self, flow: FlowId, change: Digest) {
        let run = self.wide.range(..=flow).next_back();
        let wide =
            run.is_some_and(|(first, &last)| first.batch == flow.batch && flow.index <= last);
        if change != Digest::default() && (self.tells_all || !wide) {
            self.parts.edit(|all| all.push((flow, change)));
        }
    }

    /// Forgets what has been told, and what was to be.
    pub fn clear(&mut self) {
        self.parts.clear();
        self.firsts.clear();
        self.reopened.clear();
        self.told = 0;
    }

    /// What to tell now. Summands wait until the host `has_all_terms`, so that they share a message.
    pub fn take(&mut self, routed: u32, has_all_terms: bool) -> Option<Sums> {
        let is_due = self.parts.len() >= if has_all_terms { 1 } else { MOST_HELD };
        if !is_due && self.firsts.is_empty() && self.reopened.is_empty() {
            return None;
        }
        let received = is_due.then(|| {
            let (start, parts) = (self.told, self.parts.take());
            self.told += parts.len() as u32;
            Summands { start, parts }
        });
        Some(Sums {
            routed,
            received,
            firsts: self.firsts.take(),
            reopened: self.reopened.take(),
        })
    }
}
