//! Fails a coflow for a silent member, once the steward has shown that the fault is not on its own side.
//!
//! A failure that reaches only a few keepers still binds the next term. So the proof comes first: the
//! member stays silent from one write to another, while the steward hears a quorum.

use super::Steward;
use crate::Nanos;
use crate::control::context::Context;

/// The time between the two writes, in units of the link's patience. A live member answers in one.
const VIGIL_PATIENCES: u64 = 3;

/// A member's time is nearly up.
pub struct Vigil {
    since: Nanos,
    last_write: Option<u32>,
}

/// The silence at which a vigil begins, so that it is over when the member's time is.
fn nearly_lost(cx: &Context) -> Nanos {
    let lead = (VIGIL_PATIENCES + 1) * cx.link().patience();
    let timeout = cx.config().host_timeout;
    timeout - lead.min(timeout / 2)
}

impl Steward {
    /// Runs at each tick of the link while a member is suspect.
    pub fn on_silence(&mut self, cx: &mut Context) {
        self.excuse_transit(cx);
        let undecided = (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_none());
        let Some(crew) = &mut self.crew else { return };
        crew.spare_finished_receivers(cx);
        crew.stir_lots_of_suspects(cx);
        if !undecided {
            return;
        } else if crew.silent_for(cx, nearly_lost(cx)).is_some() {
            crew.recall_receipts(cx, &self.term.log);
        }
        let silent = crew.silent_for(cx, nearly_lost(cx)).is_some();
        let begins = self.vigil.is_none() && silent && self.term.hears_quorum(cx);
        crew.ask_after_senders(cx, &self.term.log, begins);
        if begins {
            let (since, last_write) = (cx.now(), None);
            self.vigil = Some(Box::new(Vigil { since, last_write }));
            self.term.touch();
        }
    }

    pub(super) fn blame_if_proved(&mut self, cx: &mut Context) {
        let (Some(vigil), Some(crew)) = (&mut self.vigil, &mut self.crew) else {
            return;
        };
        if crew.silent_for(cx, nearly_lost(cx)).is_none() || !self.term.hears_quorum(cx) {
            return self.vigil = None;
        } else if cx.now() < vigil.since + VIGIL_PATIENCES * cx.link().patience() {
            return;
        }
        let write = *vigil.last_write.get_or_insert_with(|| self.term.touch());
        let lost = crew.silent_for(cx, cx.config().host_timeout);
        if let Some(host) = lost.filter(|_| write <= self.term.chosen.number) {
            if crew.fail_batches_of(cx, host) {
                self.vigil = None;
                self.settle_batches(cx);
            } else {
                self.fail(cx, cx.host_lost(host));
            }
        }
    }
}
