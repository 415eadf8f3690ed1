//! The register that a coflow's keepers hold: CASPaxos, among keepers that may have lost what they
//! synced whenever they start. `docs/verdicts.md` has the argument.
//!
//! This module knows nothing of coflows, disks or messages, so the model checker runs it as it is.

#[cfg(test)]
mod model;
mod placing;
mod proposer;
mod recall;

use minicbor::{Decode, Encode};

pub use self::placing::Placing;
pub use self::proposer::Proposer;
pub use self::recall::{Recall, view};
use crate::HostId;

/// Names one steward's term. The nonce is random, so a host that forgot its past cannot use a
/// ballot twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Ballot {
    #[n(3)]
    pub generation: u32,
    #[n(0)]
    pub round: u32,
    #[n(1)]
    pub host: HostId,
    #[n(2)]
    pub nonce: u32,
}

impl Ballot {
    /// Whether it stands for the promises of expired copies, and so is no one's.
    pub fn is_floor(self) -> bool {
        self.host == HostId::MAX && self.nonce == u32::MAX
    }
}

/// Orders all writes to a register. A term numbers its writes from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Version {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub write: u32,
}

/// One keeper's copy. It must be on disk before the keeper answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Slot<V> {
    #[n(0)]
    pub promised: Ballot,
    #[n(1)]
    pub accepted: Option<(Version, V)>,
    /// An earlier copy may have expired here, so finding nothing in this one means nothing.
    #[n(2)]
    pub blank: bool,
}

impl<V> Slot<V> {
    /// A slot for an ID that this keeper has no copy of. If a copy may have expired, `floor` is
    /// the highest round that any expired copy had promised.
    pub fn new(floor: Option<u32>) -> Self {
        let promised = floor.map_or_else(Ballot::default, |round| Ballot {
            generation: 0,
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

/// Whether a voting keeper is known to remember its earlier votes on this register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum Memory {
    #[n(0)]
    Sure,
    /// Its disk may be an old one, and it has not caught up in this boot.
    #[n(1)]
    Unsure {
        #[n(0)]
        boot: u32,
    },
}

/// A coflow's keepers under one host list.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Keepers {
    /// In order of preference, without those that have since left the cluster.
    #[n(0)]
    pub hosts: Vec<HostId>,
    /// How many there were before any left.
    #[n(1)]
    pub size: u8,
}

impl Keepers {
    /// How many keepers a coflow has. A fifth would need a larger quorum and survive no more.
    pub fn size_for(cluster: usize) -> usize {
        if cluster >= 6 { 6 } else { cluster.min(4) }
    }

    /// Two quorums share two keepers, except among three, where that would take them all.
    pub fn quorum(&self) -> usize {
        Self::quorum_of(self.size.into()).min(self.hosts.len())
    }

    pub fn quorum_of(size: usize) -> usize {
        if size == 3 { 2 } else { size.div_ceil(2) + 1 }
    }

    /// So many keepers include one of every quorum.
    fn witnesses(&self) -> usize {
        (usize::from(self.size) / 2).max(2).min(self.hosts.len())
    }
}
