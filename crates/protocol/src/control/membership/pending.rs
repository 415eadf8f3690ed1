//! TEMPORARY: stands in for the groups' side until that is merged. Delete this file then.

use super::root::Head;
use super::{Change, GroupId, Voters};
use crate::HostId;
use crate::control::context::Context;
use crate::control::keeper::Keeper;
use crate::control::register::{Ballot, Keepers, Proposer, Slot};

impl Context {
    pub fn generation(&self, group: GroupId) -> Option<&Voters> {
        self.chain().voters(group)
    }
}

impl Keeper {
    pub fn admits(&mut self, cx: &mut Context, _: HostId, group: GroupId, generation: u32) -> bool {
        cx.generation(group)
            .is_some_and(|it| it.generation == generation && it.hosts.contains(&cx.host()))
    }

    pub fn on_epoch(&mut self, _: &mut Context, _: Option<&[Change]>) {}

    pub fn declare_destroyed(&mut self, _: &mut Context, _: &[HostId]) {}
}

impl<V> Default for Slot<V> {
    fn default() -> Self {
        Self::new(None)
    }
}

/// `Proposer::new(ballot, voters.keepers())`
pub fn proposer(ballot: Ballot, voters: &Voters) -> Proposer<Head> {
    let (hosts, size) = (voters.hosts.clone(), voters.hosts.len() as u8);
    let mut proposer = Proposer::new(ballot);
    proposer.require(vec![Keepers { hosts, size }]);
    proposer
}
