//! What one coflow holds of this host's room, and what it would need with more parts.

use serde::{Deserialize, Serialize};

use super::ledger::{Charge, Demand};
use crate::Nanos;
use crate::control::shares::Part;

/// Bytes that are being written have left the free space, and are not yet known to be durable.
pub const MOST_IN_FLIGHT: u64 = 32 << 20;

/// The part of a charge that the flows on disk do not show.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub declared: u64,
    pub flows: u64,
    pub source_bytes: u64,
}

/// One coflow's room on this host.
#[derive(Default)]
pub struct Room {
    pub charge: Charge,
    /// The lengths of the flows that are wholly saved.
    pub saved: u64,
    /// Some flows that it receives have no declared size.
    pub partly_undeclared: bool,
    pub waiting_since: Nanos,
    /// When flows that wait for room will ask again.
    pub retry_at: Option<Nanos>,
    /// What is stored of the charge.
    pub promise: Option<Reservation>,
    /// What the ledger holds for it from a restart until its share comes.
    pub restored: Option<Box<Charge>>,
    /// It has room that may not fit its tenant's quota, and gets no credit until that is known.
    pub in_doubt: bool,
}

impl Room {
    pub fn restored(&self) -> Option<Charge> {
        self.restored.as_deref().copied()
    }

    /// What the coflow would need with these parts added.
    pub fn with<'a>(&self, parts: impl Iterator<Item = &'a Part>) -> Demand {
        let (mut charge, mut receives) = (self.charge, false);
        // Otherwise what was allowed is for flows of these very parts, whose offers came first.
        if self.partly_undeclared {
            charge.declared = charge.bytes();
        }
        for part in parts {
            charge.flows += part.flows_in() + part.flows_out();
            charge.source_bytes += part.source_bytes();
            charge.declared = charge.declared.saturating_add(part.reserve);
            if let Some(change) = &part.change {
                charge.flows -= change.flows_in() + change.flows_out;
                charge.source_bytes -= change.source_bytes;
                charge.declared = charge.declared.saturating_sub(change.unreserve);
            }
            receives |= !part.receives.is_empty();
        }
        Demand { charge, receives }
    }
}
