//! What the chain is made of: its entries, and the hosts and tokens that they describe.

use std::net::SocketAddr;

use minicbor::{Decode, Encode};

use super::{GroupId, Voters};
use crate::HostId;

/// A position in the chain. The first is 1, and a host with an empty disk is at 0.
pub type Epoch = u64;

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct PublicKey(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl PublicKey {
    pub(super) fn prefix(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("it is longer"))
    }
}

/// What a machine says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Machine {
    #[n(0)]
    pub key: PublicKey,
    #[n(1)]
    pub address: SocketAddr,
    /// A host with none is a rack of its own.
    #[n(2)]
    pub rack: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Standing {
    #[n(0)]
    Active,
    /// It has been silent, so groups move off it. It keeps its number and its key, and may return.
    #[n(1)]
    Evicted,
    /// It never returns. Its key is accepted only while some group still names it.
    #[n(2)]
    Left,
    /// It has left, and an operator has declared that it will never run again.
    #[n(3)]
    Destroyed,
}

/// What the chain has on one host.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seat {
    #[n(0)]
    pub machine: Machine,
    /// Only stable hosts are given votes.
    #[n(1)]
    pub stable: bool,
    #[n(2)]
    pub standing: Standing,
    /// The epoch in which it got its number.
    #[n(3)]
    pub joined: Epoch,
    /// The epoch of the last entry about it.
    #[n(4)]
    pub changed: Epoch,
    /// An operator has drained it for removal, so it is given no votes though it may be stable.
    #[n(5)]
    pub retiring: bool,
    /// The epoch in which it last took another address, or 0 if it never has.
    #[n(7)]
    pub relocated: Epoch,
    /// The keys that it has replaced, each by its [prefix](PublicKey::prefix).
    #[n(8)]
    pub former_keys: Vec<u64>,
}

impl Seat {
    /// Whether groups want it while it is active.
    pub fn may_vote(&self) -> bool {
        self.stable && !self.retiring
    }

    pub fn has_replaced(&self, key: PublicKey) -> bool {
        key != self.machine.key && self.former_keys.contains(&key.prefix())
    }

    pub fn has_left(&self) -> bool {
        self.standing >= Standing::Left
    }
}

pub type TokenId = u32;

/// Lets machines join.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Token {
    #[n(0)]
    pub id: TokenId,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub secret: [u8; 32],
    /// In milliseconds since the Unix epoch, by the clock of the root's steward.
    #[n(2)]
    pub expires_ms: Option<u64>,
    /// Whether it admits stable hosts, and not only transient ones.
    #[n(3)]
    pub admits_voters: bool,
    #[n(4)]
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Change {
    #[n(0)]
    Join {
        #[n(0)]
        host: HostId,
        #[n(1)]
        machine: Machine,
        #[n(2)]
        stable: bool,
    },
    /// The host has a new address, rack or key, or is back after its eviction.
    #[n(1)]
    Update {
        #[n(0)]
        host: HostId,
        #[n(1)]
        machine: Machine,
    },
    #[n(2)]
    SetStable {
        #[n(0)]
        host: HostId,
        #[n(1)]
        stable: bool,
    },
    #[n(3)]
    Evict(#[n(0)] HostId),
    #[n(4)]
    Leave(#[n(0)] HostId),
    #[n(5)]
    Destroyed(#[n(0)] HostId),
    /// The group has chosen these voters. The chain only records that.
    #[n(6)]
    Moved {
        #[n(0)]
        group: GroupId,
        #[n(1)]
        voters: Voters,
    },
    #[n(7)]
    AddToken(#[n(0)] Token),
    #[n(8)]
    RevokeToken(#[n(0)] TokenId),
    #[n(9)]
    SetRetiring {
        #[n(0)]
        host: HostId,
        #[n(1)]
        retiring: bool,
    },
    /// The group may pick these hosts for its next generation. Only the root's steward adds this.
    #[n(10)]
    Nominate {
        #[n(0)]
        group: GroupId,
        #[n(1)]
        hosts: Vec<HostId>,
    },
    /// An operator has accepted, at this [date](super::Restore::at_ms), that the chain goes on from here.
    #[n(11)]
    Restored(#[n(0)] u64),
    /// As `Destroyed`, though some group may lose a quorum by it, which the chain [notes](super::Chain::given_up).
    /// Formats up to 5 have `Destroyed` for that too, and note nothing.
    #[n(12)]
    GivenUp(#[n(0)] HostId),
}

impl Change {
    /// The host that it is about.
    pub fn host(&self) -> Option<HostId> {
        match *self {
            Self::Join { host, .. }
            | Self::Update { host, .. }
            | Self::SetStable { host, .. }
            | Self::SetRetiring { host, .. }
            | Self::Evict(host)
            | Self::Leave(host)
            | Self::Destroyed(host)
            | Self::GivenUp(host) => Some(host),
            Self::Moved { .. }
            | Self::Nominate { .. }
            | Self::Restored(_)
            | Self::AddToken(_)
            | Self::RevokeToken(_) => None,
        }
    }
}

/// Names a chain by its last entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Tip {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub id: u64,
}

impl Tip {
    /// That of an upgraded cluster's first epoch, from that of a new cluster of the same hosts.
    pub(in crate::control) fn upgraded(self) -> Self {
        Self {
            id: !self.id,
            ..self
        }
    }
}

/// The changes that make one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Entry {
    #[n(0)]
    pub parent: Tip,
    /// Random, so that an entry of another history never passes for this one.
    #[n(1)]
    pub id: u64,
    #[cbor(n(2), decode_with = "crate::codec::strict")]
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
