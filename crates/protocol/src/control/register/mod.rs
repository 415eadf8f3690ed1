//! The register that a coflow's keepers hold: CASPaxos, with quorums that overlap in two keepers
//! so that one of them may have lost its disk. `docs/verdicts.md` has the argument.
//!
//! This file knows nothing of coflows, disks or messages, so the model checker runs it as it is.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::HostId;

/// Names one steward's term. The nonce is random, so a host that forgot its past cannot use a
/// ballot twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub round: u32,
    pub host: HostId,
    pub nonce: u32,
}

impl Ballot {
    /// Whether it stands for the promises of expired copies, and so is no one's.
    pub fn is_floor(self) -> bool {
        self.host == HostId::MAX && self.nonce == u32::MAX
    }
}

/// Orders all writes to a register. A term numbers its writes from 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version {
    pub ballot: Ballot,
    pub write: u32,
}

/// One keeper's copy. It must be on disk before the keeper answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot<V> {
    pub promised: Ballot,
    pub accepted: Option<(Version, V)>,
    /// An earlier copy may have expired here, so finding nothing in this one means nothing.
    pub blank: bool,
}

impl<V> Slot<V> {
    /// A slot for an ID that this keeper has no copy of. If a copy may have expired, `floor` is
    /// the highest round that any expired copy had promised.
    pub fn new(floor: Option<u32>) -> Self {
        let promised = floor.map_or_else(Ballot::default, |round| Ballot {
            round,
            host: HostId::MAX,
            nonce: u32::MAX,
        });
        Self {
            promised,
            accepted: None,
            blank: floor.is_some(),
        }
    }

    /// Promises to refuse lower ballots, or returns the higher one already promised.
    pub fn promise(&mut self, ballot: Ballot) -> Result<(), Ballot> {
        if ballot < self.promised {
            return Err(self.promised);
        }
        self.promised = ballot;
        Ok(())
    }

    /// Takes a write, unless a later one is already here.
    pub fn accept(&mut self, version: Version, value: V) -> Result<(), Ballot> {
        self.promise(version.ballot)?;
        self.adopt(version, value);
        Ok(())
    }

    /// Catches up with another keeper's copy. This is not a vote.
    pub fn merge(&mut self, other: Self) {
        self.promised = self.promised.max(other.promised);
        self.blank |= other.blank && self.accepted.is_none();
        if let Some((version, value)) = other.accepted {
            self.adopt(version, value);
        }
    }

    pub fn version(&self) -> Option<Version> {
        self.accepted.as_ref().map(|held| held.0)
    }

    pub fn is_behind(&self, version: Version) -> bool {
        self.version() < Some(version)
    }

    fn adopt(&mut self, version: Version, value: V) {
        if self.is_behind(version) {
            self.accepted = Some((version, value));
            self.blank = false;
        }
    }
}

/// Whether a voting keeper is known to remember all its earlier votes. It matters only among three
/// keepers, where one becomes sure by catching up with both others after it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Memory {
    Unsure,
    Sure,
}

impl Memory {
    pub fn sure_if(sure: bool) -> Self {
        if sure { Self::Sure } else { Self::Unsure }
    }
}

/// A coflow's keepers under one host list.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keepers {
    /// In order of preference, without those that have since left the cluster.
    pub hosts: Vec<HostId>,
    /// How many there were before any left.
    pub size: u8,
}

impl Keepers {
    /// How many keepers a coflow has. A fifth would need a larger quorum and survive no more.
    pub fn size_for(cluster: usize) -> usize {
        if cluster >= 6 { 6 } else { cluster.min(4) }
    }

    /// Whether enough of them `voted`. Two quorums of three keepers overlap in only one, so there
    /// a pair counts only if both are sure.
    fn has_quorum(&self, voted: impl Fn(HostId) -> Option<Memory>) -> bool {
        let votes = self.hosts.iter().filter_map(|&host| voted(host));
        let (all, sure) = votes.fold((0, 0), |(all, sure), memory| {
            (all + 1, sure + usize::from(memory == Memory::Sure))
        });
        all >= self.quorum() || (self.size == 3 && sure >= 2)
    }

    fn quorum(&self) -> usize {
        (usize::from(self.size).div_ceil(2) + 1).min(self.hosts.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Vote {
    host: HostId,
    /// Set once the keeper has promised with a slot that is not blank.
    promised: Option<Memory>,
    blank: bool,
    /// The latest write that it accepted, and the latest that it accepted while sure.
    accepted: u32,
    accepted_sure: u32,
}

impl Vote {
    fn new(host: HostId) -> Self {
        Self {
            host,
            promised: None,
            blank: false,
            accepted: 0,
            accepted_sure: 0,
        }
    }
}

/// Counts the votes of one term. While the host list changes, every list's keepers must agree.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer<V> {
    pub ballot: Ballot,
    sets: Vec<Keepers>,
    votes: Vec<Vote>,
    latest: Option<Box<(Version, V)>>,
}

impl<V> Proposer<V> {
    pub fn new(ballot: Ballot) -> Self {
        Self {
            ballot,
            sets: Vec::new(),
            votes: Vec::new(),
            latest: None,
        }
    }

    /// Requires a quorum of `set` too. Returns the keepers that are new to this term.
    pub fn require(&mut self, set: Keepers) -> Vec<HostId> {
        let known = |host: &HostId| self.votes.iter().any(|vote| vote.host == *host);
        let new: Vec<_> = set.hosts.iter().copied().filter(|h| !known(h)).collect();
        self.votes.reserve_exact(new.len());
        self.votes.extend(new.iter().map(|&host| Vote::new(host)));
        if !self.sets.contains(&set) {
            self.sets.reserve_exact(1);
            self.sets.push(set);
        }
        new
    }

    pub fn set_count(&self) -> usize {
        self.sets.len()
    }

    pub fn keepers(&self) -> impl Iterator<Item = HostId> + '_ {
        self.votes.iter().map(|vote| vote.host)
    }

    pub fn on_promise(&mut self, from: HostId, slot: Slot<V>, memory: Memory) {
        let Some(vote) = self.votes.iter_mut().find(|vote| vote.host == from) else {
            return;
        };
        vote.blank = slot.blank;
        vote.promised = (!slot.blank).then_some(memory);
        if let Some((version, value)) = slot.accepted
            && self.latest.as_ref().is_none_or(|held| held.0 < version)
        {
            self.latest = Some(Box::new((version, value)));
        }
    }

    /// Whether the term may write. Its writes must build on [`Self::take_latest`].
    pub fn is_prepared(&self) -> bool {
        self.has_quorum(|vote| vote.promised)
    }

    /// The latest value that an earlier term may have had chosen.
    pub fn take_latest(&mut self) -> Option<V> {
        assert!(self.is_prepared(), "only a quorum shows the latest value");
        self.latest.take().map(|latest| latest.1)
    }

    pub fn saw_blank(&self) -> bool {
        self.votes.iter().any(|vote| vote.blank)
    }

    /// Whether so many slots are blank that the term can never be prepared.
    pub fn is_expired(&self) -> bool {
        !self.has_quorum(|vote| (!vote.blank).then_some(Memory::Sure))
    }

    pub fn on_accepted(&mut self, from: HostId, write: u32, memory: Memory) {
        if let Some(vote) = self.votes.iter_mut().find(|vote| vote.host == from) {
            vote.accepted = vote.accepted.max(write);
            if memory == Memory::Sure {
                vote.accepted_sure = vote.accepted_sure.max(write);
            }
        }
    }

    /// The keeper restarted, so it must vote again. That keeps one long term from counting on
    /// several keepers that lost their disks in turn.
    pub fn on_restart(&mut self, host: HostId) {
        if let Some(vote) = self.votes.iter_mut().find(|vote| vote.host == host) {
            *vote = Vote::new(host);
        }
    }

    /// Whether every later term will build on this write.
    pub fn is_chosen(&self, write: u32) -> bool {
        self.has_quorum(|vote| {
            (vote.accepted >= write).then(|| Memory::sure_if(vote.accepted_sure >= write))
        })
    }

    fn has_quorum(&self, voted: impl Fn(&Vote) -> Option<Memory>) -> bool {
        assert!(
            !self.sets.is_empty(),
            "a term with no keepers would choose anything"
        );
        let of = |host| self.votes.iter().find(|v| v.host == host).and_then(&voted);
        self.sets.iter().all(|set| set.has_quorum(of))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_that_restarts_must_vote_again() {
        let mut term = Proposer::<()>::new(Ballot::default());
        term.require(Keepers {
            hosts: (0..6).collect(),
            size: 6,
        });
        (0..3).for_each(|host| term.on_accepted(host, 1, Memory::Unsure));
        term.on_restart(0);
        term.on_accepted(3, 1, Memory::Unsure);
        assert!(!term.is_chosen(1));
        term.on_accepted(0, 1, Memory::Unsure);
        assert!(term.is_chosen(1));
    }
}
