//! Whether a host may be a sender of coflows that it has no record of.
//!
//! A source may be its flow's last copy, and nothing on a sender's disk but its journal says so. Stewards brief a
//! host that has restarted, and keepers replace those that are silent. So **a host that has lost records does not
//! say that it may stop until they have had a host timeout for that,** over any restart.

use super::{Context, Timer};
use crate::Nanos;

#[derive(Default)]
pub struct Roles {
    /// It has joined the cluster in this boot, so its empty disk has lost nothing.
    pub(super) is_newcomer: bool,
    /// The stored chain says that they are awaited.
    pub is_stored: bool,
    known_at: Option<Nanos>,
}

impl Context {
    pub fn may_lack_roles(&self) -> bool {
        self.lag.roles.known_at.is_some_and(|at| self.now < at) || self.has_lost_roles()
    }

    pub(super) fn has_lost_roles(&self) -> bool {
        self.lag.has_lost_state && !self.lag.roles.is_newcomer
    }

    pub fn note_newcomer(&mut self) {
        (self.lag.roles.is_newcomer, self.lag.roles.known_at) = (true, None);
    }

    /// The wait begins, or begins again.
    pub fn await_roles(&mut self) {
        let at = self.now + self.config.host_timeout;
        self.lag.roles.known_at = Some(at);
        self.set_timer(Timer::Roles, at);
    }
}
