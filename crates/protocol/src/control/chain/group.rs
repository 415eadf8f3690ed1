//! The fixed groups that keep registers, and their voters.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Epoch;
use crate::control::register::Keepers;
use crate::{CoflowId, HostId};

/// One of the 1,024 groups that coflows' IDs hash to, or the root, which keeps the chain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct GroupId(#[n(0)] pub u16);

impl GroupId {
    pub const ROOT: Self = Self(Groups::STANDARD.0);
}

/// How many groups keep a cluster's coflows. All of its hosts must agree on that, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Groups(pub(super) u16);

impl Default for Groups {
    fn default() -> Self {
        Self::STANDARD
    }
}

impl Groups {
    /// What every daemon has.
    pub const STANDARD: Self = Self(1_024);

    /// For tests and simulations, which then start sooner and put several coflows into each group.
    pub const fn few(count: u16) -> Self {
        assert!(0 < count && count <= Self::STANDARD.0);
        Self(count)
    }

    pub fn of(self, id: CoflowId) -> GroupId {
        GroupId((xxh3_64(&id.0) % u64::from(self.0)) as u16)
    }

    /// Every group, with the root last.
    pub fn all(self) -> impl Iterator<Item = GroupId> {
        (0..self.0).map(GroupId).chain([GroupId::ROOT])
    }

    /// The group's place in [`Self::all`].
    pub(super) fn position(self, group: GroupId) -> Option<usize> {
        (group.0 < self.0 || group == GroupId::ROOT).then_some(group.0.min(self.0).into())
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::ROOT => write!(f, "the root group"),
            Self(number) => write!(f, "group {number}"),
        }
    }
}

/// The voters of one generation of a group. They never change: the next generation has others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Voters {
    #[n(0)]
    pub generation: u32,
    /// The chain's epoch when they were picked. A host that joined later under one of their numbers
    /// is not one of them.
    #[n(1)]
    pub epoch: Epoch,
    /// In order of preference.
    #[n(2)]
    pub hosts: Vec<HostId>,
    /// Some registers from before the upgrade may still be with their old keepers alone.
    #[n(3)]
    pub inherits: bool,
    /// It means the machines at the addresses of this epoch. See [`crate::control::substitute`].
    #[n(4)]
    pub addresses: Epoch,
}

impl Voters {
    /// Whether these voters may declare all the others destroyed. Of two halves only the one with the lowest
    /// number may, so that two sides of a cut never both do.
    pub(in crate::control) fn could_go_on_alone(&self, is_among: impl Fn(HostId) -> bool) -> bool {
        let count = self.hosts.iter().filter(|&&host| is_among(host)).count();
        let leads = self.hosts.iter().min().is_some_and(|&host| is_among(host));
        2 * count + usize::from(leads) > self.hosts.len()
    }

    pub(in crate::control) fn keepers(&self) -> Keepers {
        Keepers {
            hosts: self.hosts.clone(),
            size: self.hosts.len() as u8,
        }
    }
}
