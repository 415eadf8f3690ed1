//! The drafts that this host's stewards have given up in this boot. No keeper ever had their tickets, so
//! only this host can prove to a receiver that missed its word that their flows may go.

use std::collections::BTreeSet;

use crate::Ticket;

/// Past this many the oldest is forgotten, which only leaves its flows to its client or an operator.
const MOST: usize = 16_384;

#[derive(Default)]
pub struct Scrapped(BTreeSet<Ticket>);

impl Scrapped {
    pub fn note(&mut self, ticket: Ticket) {
        self.0.insert(ticket);
        if self.0.len() > MOST {
            self.0.pop_first();
        }
    }

    pub fn among<'a>(&'a self, tickets: &'a BTreeSet<Ticket>) -> impl Iterator<Item = &'a Ticket> {
        self.0.intersection(tickets)
    }
}
