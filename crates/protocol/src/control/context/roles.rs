//! Whether a host may be a sender of coflows that it has no record of.
//!
//! A source may be its flow's last copy, and nothing on a sender's disk but its journal says so. No verdict waits
//! for that record, and a disk can go back. So **a host that has run before does not say that it may stop until, in this
//! boot, it has found its roles again.**

use super::Context;

#[derive(Default)]
pub struct Roles {
    /// It has joined the cluster in this boot, so its empty disk has lost nothing.
    pub(super) is_newcomer: bool,
    /// While they are in doubt, a number that is new for each loss. Only a search under it ends the doubt.
    doubt: Option<u32>,
}

impl Context {
    pub fn may_lack_roles(&self) -> bool {
        let has_left = (self.chain.seat(self.host)).is_some_and(|it| it.has_left());
        !has_left && (self.lag.roles.doubt.is_some() || self.has_lost_roles())
    }

    /// While this holds, its chain may be an old one too.
    pub(super) fn has_lost_roles(&self) -> bool {
        self.lag.has_lost_state && !self.lag.roles.is_newcomer
    }

    pub fn is_newcomer(&self) -> bool {
        self.lag.roles.is_newcomer
    }

    pub fn note_newcomer(&mut self) {
        (self.lag.roles.is_newcomer, self.lag.roles.doubt) = (true, None);
    }

    /// The doubt that a search could end now.
    pub fn doubt_of_roles(&self) -> Option<u32> {
        (self.lag.roles.doubt).filter(|_| self.may_lack_roles() && !self.has_lost_roles())
    }

    pub fn end_doubt_of_roles(&mut self, doubt: u32) {
        self.lag.roles.doubt.take_if(|it| *it == doubt);
    }

    pub fn await_roles(&mut self) {
        let doubt = self.lag.roles.doubt.unwrap_or(self.link.boot());
        self.lag.roles.doubt = Some(doubt.wrapping_add(1));
    }
}
