//! A member whose keepers do not know it.

use super::Member;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::control::member::state::Outcome;
use crate::control::record;
use crate::transport::Port;

impl Member {
    /// Whether any flow of it can have been reported saved. It knows that only of a share that it has
    /// had from its start, in this boot.
    pub fn may_have_saved(&self) -> bool {
        let knows_all = self.content.first_hand && !self.admission.is_stored();
        self.saved.flows > 0 || (!self.incoming.is_empty() && !knows_all)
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
