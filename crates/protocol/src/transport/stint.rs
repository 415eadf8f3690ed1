//! Spreads work on many flows over time, since the links stand still while the transport works.

use std::collections::VecDeque;

use super::reserve::{MOST_AT_ONCE, RESUME};
use super::wire::Handle;
use crate::Nanos;

/// Counts the flows that are handled at one instant, however often the driver polls in it.
#[derive(Default)]
pub(super) struct Stint {
    at: Nanos,
    flows: usize,
}

impl Stint {
    /// Whether one more may be handled.
    pub fn take(&mut self, now: Nanos) -> bool {
        if self.at != now {
            *self = Self { at: now, flows: 0 };
        }
        self.flows += 1;
        self.flows <= MOST_AT_ONCE
    }
}

/// Flows that were set aside, and return to their queue a stint at a time.
pub(super) struct Returning<T = Handle> {
    lots: Vec<VecDeque<T>>,
    stint: Stint,
}

impl<T> Default for Returning<T> {
    fn default() -> Self {
        let (lots, stint) = Default::default();
        Self { lots, stint }
    }
}

impl<T> Returning<T> {
    pub fn add(&mut self, lot: Vec<T>) {
        self.lots.extend((!lot.is_empty()).then(|| lot.into()));
    }

    pub fn push(&mut self, flow: T) {
        match self.lots.last_mut() {
            Some(lot) => lot.push_back(flow),
            None => self.add(vec![flow]),
        }
    }

    pub fn poll(&mut self, now: Nanos) -> Option<T> {
        let lot = self.lots.last_mut().filter(|_| self.stint.take(now))?;
        let flow = lot.pop_front();
        self.lots.pop_if(|lot| lot.is_empty());
        flow
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.lots.last().map(|_| self.stint.at + RESUME)
    }
}
