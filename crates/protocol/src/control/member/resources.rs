//! What all of a host's coflows draw on.

use std::collections::{BTreeMap, BTreeSet};

use super::ledger::Ledger;
use super::readers::Readers;
use super::source::Tokens;
use super::supplies::Supplies;
use crate::io::StoredFlow;
use crate::{FlowKey, Nanos, Ticket};

#[derive(Default)]
pub struct Resources {
    pub ledger: Ledger,
    pub tokens: Tokens,
    pub readers: Readers,
    pub supplies: Supplies,
    /// Flows found on disk, until their coflow's share comes.
    pub stored: BTreeMap<Ticket, Vec<StoredFlow>>,
    /// Those of them that were said to be unreadable meanwhile.
    pub damaged: BTreeMap<Ticket, BTreeSet<FlowKey>>,
    /// The coflows found on disk at `booted_at` whose share has not come.
    pub rejoining: BTreeSet<Ticket>,
    /// The lengths of the flows in `stored` whose tenant is not known.
    pub unowned: BTreeMap<Ticket, u64>,
    pub booted_at: Nanos,
    /// By token, the coflows that wait for a record to be synced, and how many have.
    pub unsynced: BTreeMap<u64, Ticket>,
    syncs: u64,
}

impl Resources {
    /// A token for a coflow's record. The keeper's count up from 1.
    pub fn await_sync(&mut self, ticket: Ticket) -> u64 {
        self.syncs += 1;
        self.unsynced.insert(!self.syncs, ticket);
        !self.syncs
    }

    /// Whether a copy that was found on disk is noted as unreadable. The note is used up.
    pub fn take_damage(&mut self, key: FlowKey) -> bool {
        (self.damaged.get_mut(&key.ticket)).is_some_and(|keys| keys.remove(&key))
    }
}
