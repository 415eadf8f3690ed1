//! What a member has yet to tell the steward of its flows' digests, for the sums of their sources.

use std::collections::BTreeMap;

use crate::control::shares::Part;
use crate::control::sums::{MOST_NARROW_FLOWS, Summands};
use crate::sparse::Sparse;
use crate::{Digest, FlowId};

/// So many are sent without waiting for the rest.
const MOST_HELD: usize = 4_096;

#[derive(Default)]
pub struct Untold {
    parts: Sparse<Vec<(FlowId, Digest)>>,
    /// See [`Summands::before`].
    told: u32,
    /// Incoming flows that their senders speak for: the last index of each run, under its first flow.
    wide: Sparse<BTreeMap<FlowId, u32>>,
    /// The steward has asked the receivers to speak for all flows.
    pub receivers_only: bool,
}

impl Untold {
    pub fn take_on(&mut self, part: &Part) {
        let (batch, runs) = (part.batch, part.receives.iter());
        for run in runs.filter(|run| run.stride as usize > MOST_NARROW_FLOWS) {
            let (index, last) = (run.first, run.indexes().last().unwrap_or(run.first));
            (self.wide).edit(|all| all.insert(FlowId { batch, index }, last));
        }
    }

    /// An incoming flow's part in the sum of its source has changed by so much.
    pub fn add_received(&mut self, flow: FlowId, change: Digest) {
        let run = self.wide.range(..=flow).next_back();
        let wide =
            run.is_some_and(|(first, &last)| first.batch == flow.batch && flow.index <= last);
        if change != Digest::default() && (self.receivers_only || !wide) {
            self.parts.edit(|all| all.push((flow, change)));
        }
    }

    pub fn add_sent(&mut self, first: FlowId, sum: Digest) {
        if !self.receivers_only {
            self.parts.edit(|all| all.push((first, sum)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.parts.len() >= MOST_HELD
    }

    /// Forgets what has been told, and what was to be.
    pub fn clear(&mut self) {
        self.parts.clear();
        self.told = 0;
    }

    pub fn take(&mut self) -> Option<Summands> {
        let (before, parts) = (self.told, self.parts.take());
        let summands = Summands { before, parts };
        self.told = summands.after();
        (!summands.parts.is_empty()).then_some(summands)
    }
}
