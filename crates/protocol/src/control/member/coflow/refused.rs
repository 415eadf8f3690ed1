//! A member whose keepers do not know it.

use super::Member;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::control::member::state::Outcome;
use crate::control::record;
use crate::transport::Port;

impl Member {
    /// Whether it can have bytes of a flow that was reported saved. A flow that is unfinished now may
    /// have been whole in an earlier boot.
    pub fn may_have_saved(&self) -> bool {
        let has_older_bytes = !self.content.first_hand && self.room.charge.written > 0;
        let is_receiver = self.admission.is_stored() && !self.incoming.is_empty();
        // A reroute may have taken all its flows, whose last copies it may still have.
        let has_set_aside = self.copies.shelved().next().is_some();
        self.saved > 0 || has_older_bytes || is_receiver || has_set_aside
    }

    /// Stops a draft that cannot be admitted any more, and gives back all room that holds no bytes.
    pub fn keep_only_saved(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        if let Some(charge) = &mut self.room.restored {
            let before = **charge;
            (charge.declared, charge.allowed) = (0, charge.written);
            (all.ledger).update(self.ticket, &self.tenant, Some(before), Some(**charge));
        } else if self.term().is_some() && !self.is_decided() {
            net.close_and_count(self.ticket);
            self.sources.close_all(cx, (net, &mut all.tokens));
            self.outcome = Outcome::Failed(record::not_found().into());
            self.recharge(cx, all, net);
        }
    }
}
