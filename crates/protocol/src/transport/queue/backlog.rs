//! One coflow on one link.

use std::collections::BTreeSet;

use super::by_peer::Waiting;
use crate::transport::budget::{Chatter, Waits};
use crate::transport::rank::Rank;
use crate::{Nanos, Ticket};

#[derive(Debug)]
pub(super) struct Unserved {
    pub ticket: Ticket,
    pub rank: Rank,
    /// Whether flows' lengths may be used to order them.
    pub declared: bool,
    pub seated: bool,
    /// It left its seat unused, and has none until it next waits or is served.
    pub absent: bool,
    /// It has waited for a peer that lags, and counts as heavy under `fifo-lm`.
    pub lingers: bool,
    /// Virtual time under `fifo-lm`.
    pub clock: u64,
    pub bytes_moved: u64,
    pub chatter: Chatter,
    /// What equal shares of this link would have given it. While it has unfinished flows, this is
    /// less its class's fair share.
    pub fair_share: i64,
    pub last_served: Nanos,
    /// Apart, because idle coflows are many.
    pub unfinished: Option<Box<Unfinished>>,
}

/// A coflow's unfinished flows, waiting or not. There is at least one.
#[derive(Debug, Default)]
pub(super) struct Unfinished {
    pub flows: u32,
    /// Wide, because a million sparse files can each claim 2^48 bytes.
    pub bytes_left: u128,
    /// The best waiting flow with each peer.
    pub waiting: BTreeSet<Waiting>,
    /// The coflow's key while it has flows waiting.
    pub listed: Option<u64>,
    /// Since when it has been watched for starvation, and when it is next looked at.
    pub watch: Option<(Nanos, Nanos)>,
    pub budget_waits: Waits,
}

impl Unserved {
    pub fn new(now: Nanos, ticket: Ticket, rank: Rank, declared: bool) -> Self {
        Self {
            ticket,
            rank,
            declared,
            seated: false,
            absent: false,
            lingers: false,
            clock: 0,
            bytes_moved: 0,
            chatter: Chatter::default(),
            fair_share: 0,
            last_served: now,
            unfinished: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.unfinished.is_some()
    }

    /// For a caller that has one of its unfinished flows in hand.
    pub fn busy(&mut self) -> &mut Unfinished {
        self.unfinished.as_mut().expect("the flow has joined")
    }

    pub fn bytes_left(&self) -> u64 {
        let left = self.unfinished.as_ref().map_or(0, |all| all.bytes_left);
        u64::try_from(left).unwrap_or(u64::MAX)
    }

    pub fn listed(&self) -> Option<u64> {
        self.unfinished.as_ref()?.listed
    }

    /// Its best waiting flow with each peer, best first.
    pub fn waiting(&self) -> impl Iterator<Item = Waiting> {
        let waiting = self.unfinished.iter().flat_map(|all| &all.waiting);
        waiting.copied()
    }

    /// Its class's fair share at which it falls overdue. It has unfinished flows.
    pub fn due(&self) -> Option<u64> {
        let due = self.rank.due as u64;
        (due > 0).then(|| due.saturating_add_signed(-self.fair_share))
    }

    pub fn wait(&self, now: Nanos) -> Nanos {
        let watch = self.unfinished.as_ref().and_then(|all| all.watch);
        watch.map_or(0, |(since, _)| {
            now.saturating_sub(since.max(self.last_served))
        })
    }
}
