//! The batches of an independent coflow that wait for room on this host.
//!
//! **They get it in the log's order, each for all its flows.** So every receiver serves the same batch first, and no
//! two batches keep each other waiting with a part of their room each.

use std::collections::BTreeMap;

use crate::Nanos;

#[derive(Default)]
pub struct Line {
    pub waiters: BTreeMap<u32, Waiter>,
    /// By batch, the offered bytes that have yet to be given room.
    pub asked: BTreeMap<u32, u64>,
    /// The waiters that the transport has been told of.
    pub told: Vec<u32>,
}

#[derive(Clone, Copy)]
pub struct Waiter {
    pub since: Nanos,
    /// It has failed or gone elsewhere, and only its offers are left.
    pub is_over: bool,
}

impl Line {
    pub fn note_offer(&mut self, batch: u32, bytes: i64) {
        let asked = self.asked.entry(batch).or_default();
        *asked = asked.saturating_add_signed(bytes);
    }

    pub fn join(&mut self, now: Nanos, batch: u32) {
        let (since, is_over) = (now, false);
        let waiter = self
            .waiters
            .entry(batch)
            .or_insert(Waiter { since, is_over });
        if waiter.is_over {
            *waiter = Waiter { since, is_over };
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.waiters.values().any(|it| !it.is_over)
    }
}
