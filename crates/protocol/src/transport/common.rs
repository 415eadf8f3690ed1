//! What the sending and receiving sides both use.

use super::budget::Budget;
use super::coflows::Coflows;
use super::config::Config;
use super::events::Events;
use super::paths::Paths;
use super::rack::Rack;
use super::thaw::Thaw;
use super::types::Counters;
use super::wire::Outbox;
use crate::{HostId, Nanos};

pub(super) struct Common {
    pub host: HostId,
    pub config: Config,
    pub coflows: Coflows,
    pub paths: Paths,
    pub rack: Rack,
    pub budget: Budget,
    /// See [`Transport::set_read_up_to`](super::Transport::set_read_up_to).
    pub read_up_to: Nanos,
    pub thaw: Thaw,
    /// See [`Transport::set_backlog`](super::Transport::set_backlog).
    pub has_backlog: bool,
    pub outbox: Outbox,
    pub events: Events,
    pub counters: Counters,
}

impl Common {
    /// Any answer that was sent in time for this has been handed in.
    pub fn heard_up_to(&self, now: Nanos) -> Nanos {
        self.thaw.clock(now).min(self.read_up_to)
    }

    pub fn rank_by_real_rates(&mut self) {
        self.coflows.set_slowness(self.paths.slowness());
    }
}
