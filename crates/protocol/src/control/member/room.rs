//! What one coflow holds of this host's room, and what it would need with more parts.

use std::collections::{BTreeMap, BTreeSet};

use super::ledger::{Charge, Demand};
use super::reserves::{Reserves, Sums};
use crate::control::disk::Reservation;
use crate::control::shares::Part;
use crate::sparse::Sparse;
use crate::{FlowId, Nanos, SECOND, earlier};

/// Bytes that are being written have left the free space, and are not yet known to be durable.
pub const MOST_IN_FLIGHT: u64 = 32 << 20;

/// How long the disk may be short of what is promised, since deleted bytes take time to show.
pub const SHORTFALL_GRACE: Nanos = 2 * SECOND;

/// One coflow's room on this host.
#[derive(Default)]
pub struct Room {
    pub charge: Charge,
    /// The lengths of the flows that are wholly saved.
    pub saved: u64,
    pub reserves: Reserves,
    /// The lengths of the flows that are offered, begun or saved, as far as `reserves` has heard.
    pub offered: u64,
    /// The lengths of all the flows that wait for room after the verdict.
    pub waiting: Sparse<BTreeMap<FlowId, u64>>,
    /// The flows that count in `offered`, if it is a loan.
    pub lent: Sparse<BTreeSet<FlowId>>,
    /// It has had room for bytes that were not declared.
    pub overran: bool,
    /// It is a copy that has had all its flows.
    pub was_whole: bool,
    pub waiting_since: Nanos,
    /// Until then, flows that have made way may still count as offered.
    pub clear_at: Nanos,
    /// When flows that wait for room will ask again.
    pub retry_at: Option<Nanos>,
    /// When it fails, unless the disk could finish it by then.
    pub give_up_at: Option<Nanos>,
    /// What is stored of the charge.
    pub promise: Option<Reservation>,
    /// What the ledger holds for it from a restart until its share comes.
    pub restored: Option<Box<Charge>>,
    /// It has room that may not fit its tenant's quota, and gets no credit until that is known.
    pub in_doubt: bool,
    /// It is a draft of an ID that has bytes here under another ticket, and gets no credit until then. If the other
    /// is the admitted one, its keepers have ended this one by then, and no byte has come twice.
    pub yields_until: Option<Nanos>,
}

impl Room {
    pub fn restored(&self) -> Option<Charge> {
        self.restored.as_deref().copied()
    }

    pub fn deadline(&self) -> Option<Nanos> {
        earlier(self.retry_at, self.give_up_at)
    }

    /// The offered bytes that no reservation covers.
    pub fn uncovered(&self, sums: Sums) -> u64 {
        self.offered.saturating_sub(narrow(sums.used))
    }

    /// Its charge with other reservations. Flows keep the room that they have: those that a new
    /// reservation covers need no other, and one that ends leaves its flows theirs.
    pub fn charge_with(&self, sums: Sums) -> Charge {
        let (had, declared) = (self.charge, narrow(sums.declared));
        let given_back = had.declared.saturating_sub(declared);
        let may_keep = had.allowed.saturating_add(given_back);
        let covered = declared.saturating_sub(had.declared);
        let covered = covered.min(narrow(sums.used.saturating_sub(self.reserves.sums().used)));
        Charge {
            declared,
            allowed: (had.allowed.saturating_sub(covered)).max(self.uncovered(sums).min(may_keep)),
            ..had
        }
    }

    /// What the coflow would need to have its lapsed reservations again.
    pub fn with_lapsed(&self) -> Option<Demand> {
        let (mut charge, sums) = (self.charge, self.reserves.lapsed()?);
        charge.declared = narrow(sums.declared);
        charge.allowed = charge.allowed.min(self.uncovered(sums));
        let receives = true;
        Some(Demand { charge, receives })
    }

    /// What the coflow would need with these parts added.
    pub fn with<'a>(
        &self,
        parts: impl Iterator<Item = &'a Part> + Clone,
        is_saved: impl Fn(FlowId) -> bool,
    ) -> Demand {
        let mut charge = self.charge_with(self.reserves.with(parts.clone(), is_saved));
        let mut receives = false;
        for part in parts {
            charge.flows += part.flows_in() + part.flows_out();
            charge.unsaved += part.flows_in();
            let (added, freed) = part.footprint(charge.weights);
            charge.source_bytes = charge.source_bytes + added - freed;
            if let Some(change) = &part.change {
                charge.flows -= change.flows_in() + change.flows_out;
            }
            receives |= !part.receives.is_empty();
        }
        Demand { charge, receives }
    }
}

fn narrow(bytes: u128) -> u64 {
    bytes.try_into().unwrap_or(u64::MAX)
}
