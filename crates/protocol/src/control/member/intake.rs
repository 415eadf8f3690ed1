//! Hands a coflow's opened sources to the transport a slice at a time.
//!
//! Queueing ten thousand flows takes a host many milliseconds. Done at once, that would hold up its
//! report and its votes, and with them the admission.
//!
//! `journal/workers.md` has the measurements behind its numbers.

use std::collections::VecDeque;

use crate::sparse::Sparse;
use crate::{FlowId, MILLISECOND, Nanos};

const SLICE: Nanos = MILLISECOND;
/// Small sources wait so long for others that are being opened, so that their flows can share bundles.
const LINGER: Nanos = MILLISECOND / 2;
/// Queueing these takes about a third of a slice, and no link sends them as fast.
const FLOWS_PER_SLICE: usize = 512;

#[derive(Default)]
pub struct Intake {
    /// Each source's first flow, and how many it has. The cap on a coflow's flows bounds it.
    waiting: Sparse<VecDeque<(FlowId, usize)>>,
    slice_ends: Nanos,
    taken: usize,
    /// Set while all that wait are small.
    lingers_until: Option<Nanos>,
}

impl Intake {
    pub fn push(&mut self, first: FlowId, flows: usize) {
        self.waiting.edit(|all| all.push_back((first, flows)));
        self.lingers_until = None;
    }

    /// For a small source, if others are likely to follow.
    pub fn push_lingering(&mut self, now: Nanos, first: FlowId, flows: usize) {
        if self.waiting.is_empty() {
            self.lingers_until = Some(now + LINGER);
        }
        self.waiting.edit(|all| all.push_back((first, flows)));
    }

    /// The next source, if this slice has room for it.
    pub fn pop(&mut self, now: Nanos) -> Option<FlowId> {
        if self.lingers_until.is_some_and(|until| now < until) {
            return None;
        }
        if now >= self.slice_ends {
            (self.slice_ends, self.taken) = (now + SLICE, 0);
        }
        let has_room = self.taken < FLOWS_PER_SLICE;
        let (first, flows) = self.waiting.edit(|all| all.pop_front_if(|_| has_room))?;
        self.taken += flows;
        Some(first)
    }

    /// The next source, if it `joins` the one that has just been taken.
    pub fn pop_if(&mut self, joins: impl FnOnce(FlowId) -> bool) -> Option<FlowId> {
        let (first, flows) = self
            .waiting
            .edit(|all| all.pop_front_if(|it| joins(it.0)))?;
        self.taken += flows;
        Some(first)
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let room_at = if self.taken < FLOWS_PER_SLICE {
            0
        } else {
            self.slice_ends
        };
        self.waiting
            .front()
            .map(|_| room_at.max(self.lingers_until.unwrap_or(0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_of_any_size_all_come_out_in_order_and_in_slices() {
        let mut intake = Intake::default();
        for (index, flows) in (0..).zip([200, 200, 200, 5000, 1]) {
            intake.push(FlowId { batch: 0, index }, flows);
        }
        let mut slices = Vec::new();
        while let Some(now) = intake.deadline() {
            let slice = std::iter::from_fn(|| intake.pop(now));
            slices.push((now, Vec::from_iter(slice.map(|first| first.index))));
        }
        let expected = [(0, vec![0, 1, 2]), (SLICE, vec![3]), (2 * SLICE, vec![4])];
        assert_eq!(slices, expected);
    }
}
