//! Records and discards on their way to the journal, and the pieces that must wait for them.

use std::mem::take;

use rustc_hash::FxHashMap;
use tagflow_protocol::Ticket;
use tagflow_protocol::io::Concern;

use crate::catalog::Change;

/// Changes that the catalog has not seen, in order.
#[derive(Default)]
pub struct Unapplied {
    pub list: Vec<(Change<'static>, Option<u64>)>,
    pub bytes: usize,
    /// One may take long to apply, since it can cover any number of flows.
    pub has_discard: bool,
}

/// They are counted from the start of a boot.
#[derive(Default)]
pub struct Changes {
    pub unapplied: Unapplied,
    pub queued: u64,
    /// How many were queued when the last commit began, and how many are synced.
    pub taken: u64,
    pub synced: u64,
    /// The count up to each coflow's last unsynced change, and up to the last that concerns all.
    of_coflows: FxHashMap<Ticket, u64>,
    of_all: u64,
}

impl Changes {
    pub fn push(&mut self, change: Change<'static>, concern: Concern, token: Option<u64>) {
        self.unapplied.has_discard |= matches!(change, Change::Discard { .. });
        self.unapplied.list.push((change, token));
        self.queued += 1;
        match concern {
            Concern::Nothing => {}
            Concern::Coflow(ticket) => drop(self.of_coflows.insert(ticket, self.queued)),
            Concern::All => self.of_all = self.queued,
        }
    }

    /// Queues a change that changes nothing, and returns the count at which it is synced.
    pub fn barrier(&mut self, concern: Concern) -> u64 {
        let (key, value) = Default::default();
        self.push(Change::Record { key, value }, concern, None);
        self.queued
    }

    /// How many must be synced before pieces of these coflows are reported.
    pub fn awaited_by<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> u64 {
        let counts = tickets.filter_map(|ticket| self.of_coflows.get(ticket).copied());
        counts.fold(self.of_all, u64::max)
    }

    pub fn take(&mut self) -> Unapplied {
        take(&mut self.unapplied)
    }

    pub fn note_synced(&mut self, count: u64) {
        self.synced = self.synced.max(count);
        self.of_coflows.retain(|_, awaited| *awaited > count);
        if self.of_coflows.is_empty() {
            self.of_coflows.shrink_to(64);
        }
    }
}
