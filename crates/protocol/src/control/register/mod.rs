//! The registers that a group's voters hold: CASPaxos, among voters that may have lost what they
//! synced whenever they start. `README.md` has the argument.
//!
//! Invariants:
//!
//! 1. Of any two chosen values of a register, one builds on the other.
//! 2. A term counts the voters of one generation, and its ballot outranks those of all earlier ones.
//! 3. A [`Census`] that is complete has every value that its generation has chosen or ever will.
//! 4. A blank is never taken for proof that a register is unused, nor outvoted by a stale value.
//! 5. A [`Substitute`] counts only together with all other voters.
//! 6. Two voters of three count together only if they share a [bond](Bonds).
//!
//! This module knows nothing of coflows, disks or messages, so the model checks run it as it is.

mod census;
#[cfg(test)]
mod model;
mod proposer;
mod recall;

use minicbor::{Decode, Encode};

pub use self::census::{Census, Fate, Holding, Holdings};
pub use self::proposer::Proposer;
pub use self::recall::{Bonds, Gap, Recall, view};
use crate::HostId;

/// Names one steward's term. The nonce is random, so a host that forgot its past cannot use a
/// ballot twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub generation: u32,
    #[n(1)]
    pub round: u32,
    #[n(2)]
    pub host: HostId,
    #[n(3)]
    pub nonce: u32,
}

impl Ballot {
    /// Stands for the promises of expired copies, of which none had a higher round.
    pub fn floor(generation: u32, round: u32) -> Self {
        Self {
            generation,
            round,
            host: HostId::MAX,
            nonce: u32::MAX,
        }
    }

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
    #[cbor(
        n(1),
        decode_with = "crate::codec::strict",
        decode_bound = "V: Decode<'bytes, Ctx>"
    )]
    pub accepted: Option<(Version, V)>,
    /// An earlier copy may have expired here, so finding nothing in this one means nothing.
    #[n(2)]
    pub blank: bool,
}

impl<V> Default for Slot<V> {
    fn default() -> Self {
        Self::new(None)
    }
}

impl<V> Slot<V> {
    /// A slot for an ID that this keeper has no copy of. It has a [floor](Ballot::floor) if a copy may have expired.
    pub fn new(floor: Option<Ballot>) -> Self {
        Self {
            promised: floor.unwrap_or_default(),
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
    /// It has the voter's key, but is not the machine that the generation means. That one may still vote.
    #[n(2)]
    Substitute(#[n(0)] Substitute),
}

/// The disk of a machine that votes in another's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Substitute {
    /// It has the other machine's own disk, or an operator's word that it need not.
    #[n(0)]
    Furnished,
    /// It began with an empty disk or a copy, so nothing suggests that the other machine has stopped.
    #[n(1)]
    Bare,
}

/// The voters that a term counts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Keepers {
    /// In order of preference, without any that a mover excuses as destroyed.
    #[n(0)]
    pub hosts: Vec<HostId>,
    /// How many the generation has.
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
    pub fn witnesses(&self) -> usize {
        (usize::from(self.size) / 2).max(2).min(self.hosts.len())
    }
}
