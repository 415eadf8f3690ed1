//! In debug builds, counts afresh what the roles keep running totals and indexes of.
//!
//! The cheap invariants are asserted where they could break, in every build. Both kinds are about
//! this host's own bookkeeping. A panic ends the daemon, so none may rest on what a peer or a
//! client says.

use super::Control;
use super::context::Stewardship;
use crate::control::context::stewarded::Holding;

impl Control {
    /// An audit is followed by as many events without one as it had things to look at. So a small
    /// host is audited all the time, and a large one is slowed no more.
    pub(super) fn audit_if_due(&mut self) {
        self.audit_in = match self.audit_in.checked_sub(1) {
            Some(events) => events,
            None => {
                self.front.audit()
                    + self.cx.link().audit()
                    + self.audit_stewards()
                    + self.keeper.audit()
                    + self.members.audit()
            }
        };
    }

    fn audit_stewards(&self) -> usize {
        let held: Holding = self
            .stewards
            .values()
            .map(|steward| steward.holding())
            .sum();
        assert_eq!(self.cx.stewarded().total(), held);
        self.stewards.values().map(|steward| steward.audit()).sum()
    }
}
