//! What the chain is made of: its entries, and the hosts and tokens that they describe.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{GroupId, Voters};
use crate::HostId;

/// A position in the chain. The first is 1, and a host with an empty disk is at 0.
pub type Epoch = u64;

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// What a machine says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    pub key: PublicKey,
    pub address: SocketAddr,
    /// A host with none is a rack of its own.
    pub rack: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    Active,
    /// It has been silent, so groups move off it. It keeps its number and its key, and may return.
    Evicted,
    /// It never returns. Its key is accepted only while some group still names it.
    Left,
    /// It has left, and an operator has declared that it will never run again.
    Destroyed,
}

/// A number, and the host that it is lent to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub machine: Machine,
    /// Only stable hosts are given votes.
    pub stable: bool,
    pub standing: Standing,
    /// The number and this epoch name the host for ever.
    pub joined: Epoch,
    /// The epoch of the last entry about it.
    pub changed: Epoch,
    /// The epoch in which the number was taken back from its last holder, or 0 if it had none.
    pub vacated: Epoch,
}

impl Seat {
    pub fn has_left(&self) -> bool {
        self.standing >= Standing::Left
    }
}

pub type TokenId = u32;

/// Lets machines join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub id: TokenId,
    pub secret: [u8; 32],
    /// In milliseconds since the Unix epoch, by the clock of the root's steward.
    pub expires_ms: Option<u64>,
    /// Whether it admits stable hosts, and not only transient ones.
    pub admits_voters: bool,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Join {
        host: HostId,
        machine: Machine,
        stable: bool,
    },
    /// The host has a new address, rack or key, or is back after its eviction.
    Update {
        host: HostId,
        machine: Machine,
    },
    SetStable {
        host: HostId,
        stable: bool,
    },
    Evict(HostId),
    Leave(HostId),
    Destroyed(HostId),
    /// The group has chosen these voters. The chain only records that.
    Moved {
        group: GroupId,
        voters: Voters,
    },
    AddToken(Token),
    RevokeToken(TokenId),
}

impl Change {
    /// The host that it is about.
    pub fn host(&self) -> Option<HostId> {
        match *self {
            Self::Join { host, .. }
            | Self::Update { host, .. }
            | Self::SetStable { host, .. }
            | Self::Evict(host)
            | Self::Leave(host)
            | Self::Destroyed(host) => Some(host),
            Self::Moved { .. } | Self::AddToken(_) | Self::RevokeToken(_) => None,
        }
    }
}

/// Names a chain by its last entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub epoch: Epoch,
    pub id: u64,
}

/// The changes that make one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub parent: Tip,
    /// Random, so that an entry of another history never passes for this one.
    pub id: u64,
    pub changes: Vec<Change>,
}

impl Entry {
    pub fn tip(&self) -> Tip {
        Tip {
            epoch: self.parent.epoch + 1,
            id: self.id,
        }
    }
}
