//! The hosts that a group may be moving onto.
//!
//! A group chooses its next voters by itself, and the chain hears of that only afterwards. So the chain
//! first records whom it may pick. **Every voter of a generation that is not yet recorded is a voter or a
//! nominee of the recorded one.** A nominee that leaves therefore stays a peer until the group has moved.

use std::collections::BTreeSet;

use super::{Chain, Change, GroupId, Standing};
use crate::HostId;

impl Chain {
    /// The hosts that the group has wanted since its generation was recorded, other than its voters.
    pub fn nominees(&self, group: GroupId) -> &[HostId] {
        self.nominees.get(&group).map_or(&[], Vec::as_slice)
    }

    pub(super) fn nominations_of(&self, host: HostId) -> usize {
        let lists = self.nominees.values();
        lists.filter(|hosts| hosts.contains(&host)).count()
    }

    /// Every [peer](Self::is_peer), in ascending order. It goes through the nominees only once.
    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        let nominees = BTreeSet::from_iter(self.nominees.values().flatten().copied());
        let seats = self
            .seats()
            .filter(move |(host, seat)| match seat.standing {
                Standing::Left => nominees.contains(host) || self.is_voter_or_forebear(*host),
                _ => self.is_peer(*host),
            });
        seats.map(|(host, _)| host)
    }

    /// Whether an operator may be waiting for the host to have no votes.
    pub(in crate::control) fn is_departing(&self, host: HostId) -> bool {
        self.seat(host).is_some_and(|seat| match seat.standing {
            Standing::Active | Standing::Evicted => !seat.may_vote(),
            Standing::Left => true,
            Standing::Destroyed => false,
        })
    }

    /// How many groups name the host. For one that is on its way out, those that may do so count too.
    pub fn ties_of(&self, host: HostId) -> usize {
        let nominations = self.is_departing(host).then(|| self.nominations_of(host));
        self.votes_of(host) + nominations.unwrap_or(0)
    }

    /// Whether the group must move, if only to the voters that it has, to show that a nominee is free.
    pub fn holds_back_nominee(&self, group: GroupId) -> bool {
        (self.nominees(group).iter()).any(|&host| self.is_departing(host))
    }

    /// Whether this change, which the chain has had, may bear on any group's voters.
    pub fn concerns_voters(&self, change: &Change) -> bool {
        let is_voter = |host| self.seat(host).is_none_or(|it| it.stable) || self.depends_on(host);
        matches!(change, Change::SetStable { .. }) || change.host().is_some_and(is_voter)
    }

    /// What must follow these changes, which the chain has had, for every wanted voter to be a nominee.
    pub(in crate::control) fn nominations(&self, changes: &[Change]) -> Vec<Change> {
        let moved = changes.iter().filter_map(|change| match change {
            Change::Moved { group, .. } => Some(*group),
            _ => None,
        });
        let groups = match changes.iter().any(|it| self.concerns_voters(it)) {
            true => Vec::from_iter(self.groups().all()),
            false => moved.collect(),
        };
        let mut nominations = Vec::new();
        for group in groups {
            let voters = self.voters(group).map_or(&[][..], |it| &it.hosts);
            let mut hosts = self.wanted(group);
            hosts.retain(|host| !voters.contains(host) && !self.nominees(group).contains(host));
            if !hosts.is_empty() {
                nominations.push(Change::Nominate { group, hosts });
            }
        }
        nominations
    }
}
