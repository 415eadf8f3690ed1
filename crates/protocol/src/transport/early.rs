//! Offers that came before this host heard of their coflow. Keeping them saves the sender's retry,
//! which would otherwise delay the start of most coflows.

use std::collections::VecDeque;

use super::config::PATIENCE;
use super::stint::Returning;
use super::wire::Offer;
use crate::{HostId, Nanos, Ticket};

const MOST_KEPT: usize = 1024;

#[derive(Default)]
pub(super) struct EarlyOffers {
    kept: VecDeque<(Nanos, HostId, Offer)>,
    pub admitted: Returning<(HostId, Offer)>,
}

impl EarlyOffers {
    pub fn keep(&mut self, now: Nanos, from: HostId, offer: Offer) {
        while self
            .kept
            .pop_front_if(|entry| entry.0 + PATIENCE < now)
            .is_some()
        {}
        if self.kept.len() < MOST_KEPT {
            self.kept.push_back((now, from, offer));
        }
    }

    /// Releases the offers for a coflow that is now open.
    pub fn admit(&mut self, ticket: Ticket) {
        self.kept.retain(|(_, from, offer)| {
            let admitted = offer.key.ticket == ticket;
            if admitted {
                self.admitted.push((*from, offer.clone()));
            }
            !admitted
        });
    }
}
