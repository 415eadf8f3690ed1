//! When a machine that replaces another may first talk to the cluster.
//!
//! Quorums count host numbers. So the old machine, if it still runs, could make one with the hosts
//! that list it, and the new one another. Until that is ruled out, the new one makes no session.

use std::collections::BTreeMap;

use tagflow_protocol::control::could_be_quorum;
use tagflow_protocol::{HostId, Nanos};

use crate::config::HostList;

/// What a peer's answer to a notice says of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stance {
    ListsNew,
    /// It lists this machine, and is a replacement too. Its own old machine may not.
    IsNew,
    /// As of that time.
    ListsOld(Nanos),
}

pub struct Vigil {
    own: HostId,
    /// The hosts that are replaced together with this one.
    mates: Vec<HostId>,
    stances: BTreeMap<HostId, Stance>,
    /// Of notices.
    pub rounds: u64,
}

impl Vigil {
    /// Silence means nothing before so many rounds.
    const FEWEST_ROUNDS: u64 = 3;

    pub fn new(own: HostId, mates: Vec<HostId>) -> Self {
        Self {
            own,
            mates,
            stances: [(own, Stance::IsNew)].into(),
            rounds: 0,
        }
    }

    pub fn note(&mut self, peer: HostId, stance: Stance) {
        self.stances.insert(peer, stance);
    }

    /// The hosts that are not known to have shut the old machine out, with its mates last.
    pub fn awaited(&self, hosts: &HostList) -> Vec<HostId> {
        let is_awaited = |host: &HostId| {
            *host != self.own && matches!(self.stances.get(host), None | Some(Stance::ListsOld(_)))
        };
        let mut awaited = Vec::from_iter(hosts.ids().iter().copied().filter(is_awaited));
        awaited.sort_by_key(|host| self.mates.contains(host));
        awaited
    }

    /// A host with the old list would relay for the old machine, so it is awaited while it is live.
    /// Silent ones may be cut off together with the old machines, and must be too few for a quorum.
    ///
    /// A silent one may also return as a steward, with votes from old machines and from hosts with the
    /// new list. Two quorums share two keepers, so that is safe only if one host is replaced.
    pub fn is_over(&self, now: Nanos, hosts: &HostList, host_timeout: Nanos) -> bool {
        let stance = |host: &HostId| self.stances.get(host).copied();
        let is_live =
            |host| matches!(stance(host), Some(Stance::ListsOld(at)) if now < at + host_timeout);
        let awaited = self.awaited(hosts);
        awaited.is_empty()
            || (self.rounds >= Self::FEWEST_ROUNDS
                && !awaited.iter().any(is_live)
                && (self.mates.is_empty() || awaited.iter().all(|it| self.mates.contains(it)))
                && !could_be_quorum(hosts.ids(), hosts.racks(), |host| {
                    stance(host) != Some(Stance::ListsNew)
                }))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::Stance::{IsNew, ListsNew, ListsOld};
    use super::*;
    use crate::config::{HostEntry, PrivateKey};

    /// Host 0 has heard so much of the others, with a host timeout of 10.
    fn is_over(now: Nanos, others: &[Option<Stance>]) -> bool {
        is_over_with(&[], now, others)
    }

    fn is_over_with(mates: &[HostId], now: Nanos, others: &[Option<Stance>]) -> bool {
        let line = |host| HostEntry {
            host,
            address: SocketAddr::from(([127, 0, 0, 1], 1 + host)),
            key: PrivateKey::generate().public(),
        };
        let lines = (0..=others.len() as HostId).map(|host| format!("{}\n", line(host)));
        let mut vigil = Vigil::new(0, mates.into());
        vigil.rounds = Vigil::FEWEST_ROUNDS;
        for (host, stance) in (1..).zip(others) {
            stance.inspect(|&stance| vigil.note(host, stance));
        }
        vigil.is_over(now, &String::from_iter(lines).parse().unwrap(), 10)
    }

    #[test]
    fn one_of_several_waits_for_every_host_but_its_mates() {
        let yes = Some(ListsNew);
        for mate in [None, Some(IsNew), yes] {
            assert!(is_over_with(&[1], 99, &[mate, yes, yes, yes, yes]));
            for other in [None, Some(ListsOld(0))] {
                assert!(!is_over_with(&[1], 99, &[mate, yes, yes, yes, other]));
            }
        }
    }

    #[test]
    fn it_lasts_while_an_old_machine_could_have_a_quorum_or_a_relay() {
        let (yes, new, old) = (Some(ListsNew), Some(IsNew), Some(ListsOld(0)));
        assert!(is_over(0, &[yes, yes]) && is_over(0, &[yes, new]));
        assert!(!is_over(99, &[yes, None]) && !is_over(99, &[yes, old]));
        assert!(is_over(0, &[yes, yes, yes, None, None]));
        assert!(!is_over(0, &[yes, yes, new, None, None]));
        assert!(!is_over(9, &[yes, yes, yes, yes, old]));
        assert!(is_over(10, &[yes, yes, yes, yes, old]));
    }
}
