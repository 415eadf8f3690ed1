//! Keeps in the register which senders owe a check of files that several of their sources name. The
//! coflow cannot complete until they have paid: `docs/sources.md`.

use super::held::Hold;
use super::{NO_CALL, Steward};
use crate::control::context::Context;
use crate::control::message::Debt;

impl Steward {
    /// Takes the words that have come, unless they must wait for the admission.
    pub(super) fn note_debts(&mut self, cx: &mut Context) {
        let (Some(record), Some(crew)) = (&self.term.value, &mut self.crew) else {
            return;
        };
        let words = crew.take_debts();
        if words.is_empty() || record.verdict.is_some() {
            return;
        }
        let debtors = crew.debtors();
        self.change(|record| record.debtors = debtors);
        for (sender, word) in words {
            if let Debt::Owed(question) = word {
                self.hold(cx, sender, NO_CALL, Hold::Debt(question));
            }
        }
    }
}
