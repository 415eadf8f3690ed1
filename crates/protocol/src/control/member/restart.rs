//! How room outlasts a restart.
//!
//! A member stores its tenant and its reservation, and waits for no sync of them. So flows can be
//! on disk with no word of whose they are, and those count against every quota until a steward
//! says. A coflow whose room is in doubt meanwhile gets no credit.

use serde::{Deserialize, Serialize};

use super::coflow::Member;
use super::ledger::Charge;
use super::{Members, Resources};
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::{Nanos, SECOND};

/// How long after a restart a coflow may wait to hear whose the bytes in its way are.
const LONGEST_DOUBT: Nanos = 5 * SECOND;

/// The part of a charge that the flows on disk do not show.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub declared: u64,
    pub flows: u64,
    pub source_bytes: u64,
}

impl Members {
    /// Charges for all that was found on disk, before any share has come.
    pub(super) fn restore_charges(&mut self) {
        let all = &mut self.all;
        for (&ticket, flows) in &all.stored {
            let bytes = flows.iter().map(|flow| flow.meta.length).sum();
            all.unowned.insert(ticket, bytes);
        }
        for (ticket, member) in &mut self.members {
            let Some(promise) = member.room.promise else {
                continue;
            };
            let flows = all.stored.get(ticket).into_iter().flatten();
            member.room.restored = Some(Box::new(Charge {
                declared: promise.declared,
                allowed: all.unowned.remove(ticket).unwrap_or(0),
                forecast: 0,
                written: flows.map(|flow| flow.durable).sum(),
                flows: promise.flows,
                source_bytes: promise.source_bytes,
            }));
            (all.ledger).update(*ticket, &member.tenant, None, member.room.restored());
        }
    }
}

impl Member {
    /// Stores the reservation if it has new parts or has shrunk.
    pub(super) fn store_promise(&mut self, cx: &mut Context) {
        let charge = self.room.charge;
        let holds = |old: Promise| old.flows == charge.flows && old.declared <= charge.declared;
        if !self.room.promise.is_some_and(holds) {
            let promise = Promise {
                declared: charge.declared,
                flows: charge.flows,
                source_bytes: charge.source_bytes,
            };
            cx.store(Key::Charge(self.ticket), &(&self.tenant, promise));
            self.room.promise = Some(promise);
        }
    }

    /// Settles room that is in doubt, once that can be done: it fits the quota, or the coflow fails.
    pub(super) fn settle_doubt(&mut self, cx: &Context, all: &Resources) {
        let more_to_hear = cx.now() < all.booted_at + LONGEST_DOUBT
            && !(all.rejoining.is_empty() && all.unowned.is_empty());
        let unowned = all.unowned.values().sum();
        let needs_none = self.room.charge.reserved() == 0 || self.verdict.is_some();
        match all.ledger.check_quota(cx, &self.tenant, unowned) {
            Err(_) if !needs_none && (more_to_hear || self.is_doomed()) => {}
            Err(error) if !needs_none => self.fail(error),
            _ => self.room.in_doubt = false,
        }
    }
}
