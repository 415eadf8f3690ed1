//! An open coflow whose keepers were all restored may have had batches that its record has lost. Its members
//! may still have their flows, and know those only by number. So **its log takes no more, and it is never sealed.**

use super::Steward;
use crate::control::message::Op;
use crate::control::record::Record;
use crate::request::{Code, Error};

impl Steward {
    /// Whether any write of its term has been chosen.
    pub fn has_led(&self) -> bool {
        self.term.chosen.number > 0
    }

    /// Call it when a term has found its value.
    pub(super) fn note_restore(&mut self) {
        let is_undecided = (self.term.value.as_ref()).is_some_and(|it| it.verdict.is_none());
        if is_undecided && self.term.may_have_gone_back() {
            self.change(|record| record.is_restored = Some(true));
        }
    }

    pub(super) fn check_not_restored(&self, record: &Record, op: &Op) -> Result<(), Error> {
        let is_news = match op {
            Op::Add(entry) | Op::Reroute(entry) => self.term.log.position_like(entry).is_none(),
            Op::Seal => !record.sealed,
            _ => false,
        };
        if is_news && record.verdict.is_none() && record.is_restored == Some(true) {
            let message = "this coflow's record has been restored, and may lack some of its \
                           changes. Release it, and submit its flows under a new ID";
            return Err(Error::new(Code::Conflict, message));
        }
        Ok(())
    }
}
