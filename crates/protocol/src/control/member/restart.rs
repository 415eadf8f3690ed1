//! How room outlasts a restart.
//!
//! A member stores its tenant and its reservation, and waits for no sync of them. So flows can be
//! on disk with no word of whose they are, and those count against every quota until a steward
//! says. A coflow whose room is in doubt meanwhile gets no credit.

use super::Members;
use super::ledger::Charge;
use crate::io::StoredFlow;

/// An unfinished spare as a rule shares its bytes with its flow.
pub(super) fn takes_room(flow: &&StoredFlow) -> bool {
    !flow.key.is_spare() || flow.whole().is_some()
}

impl Members {
    /// Charges for all that was found on disk, before any share has come.
    pub(super) fn restore_charges(&mut self) {
        let all = &mut self.all;
        for (&ticket, flows) in &all.stored {
            let bytes = flows
                .iter()
                .filter(takes_room)
                .map(|flow| flow.meta.length)
                .sum();
            all.unowned.insert(ticket, bytes);
        }
        for (ticket, member) in &mut self.members {
            let Some(promise) = member.room.promise else {
                continue;
            };
            let flows = all
                .stored
                .get(ticket)
                .into_iter()
                .flatten()
                .filter(takes_room);
            let allowed = all.unowned.remove(ticket).unwrap_or(0);
            member.room.restored = Some(Box::new(Charge {
                declared: promise.declared.saturating_sub(allowed),
                allowed,
                forecast: 0,
                unsaved: 0,
                written: flows.map(|flow| flow.durable).sum(),
                flows: promise.flows,
                source_bytes: promise.source_bytes,
                weights: member.room.charge.weights,
            }));
            (all.ledger).update(*ticket, &member.tenant, None, member.room.restored());
        }
    }
}
