//! What hosts say to each other about the chain. Every handler can run twice.

use std::net::SocketAddr;

use minicbor::{Decode, Encode};

use super::founding::Testimony;
use super::root::Head;
use super::{Entry, Epoch, Proposal, Tip};
use crate::control::packed::Packed;
use crate::control::register::{Ballot, Memory, Slot, Version};
use crate::request::Error;

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Message {
    /// The sender's chain ends here.
    #[n(0)]
    At(#[n(0)] Tip),
    /// The same, and it asks for an `At` in return.
    #[n(1)]
    Beat(#[n(0)] Tip),
    /// Asks for what follows. The answer is `Entries`, perhaps none, or a `Snapshot`.
    #[n(2)]
    Pull(#[n(0)] Tip),
    #[n(3)]
    Entries(#[n(0)] Vec<Entry>),
    #[n(4)]
    Snapshot(#[n(0)] Packed),
    /// To a voter of the root, which becomes its steward.
    #[n(5)]
    Propose(#[n(0)] Vec<Numbered>),
    /// What came of these proposals, in the epoch of this tip.
    #[n(6)]
    Decided(#[n(0)] Tip, #[n(1)] Vec<(u64, Option<Error>)>),
    #[n(7)]
    Voter(#[n(0)] ToVoter),
    #[n(8)]
    Steward(#[n(0)] ToSteward),
    /// Asks one of the root's first voters whether the cluster is new. The asker's chain has it at this address.
    #[n(9)]
    IsNew(#[n(0)] u64, #[n(1)] SocketAddr),
    #[n(10)]
    Testimony(#[n(0)] Testimony),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Numbered {
    #[n(0)]
    pub number: u64,
    /// The proposer's epoch when it made the proposal.
    #[n(1)]
    pub seen: Epoch,
    #[n(2)]
    pub proposal: Proposal,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToVoter {
    #[n(0)]
    Prepare {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        poll: u32,
    },
    #[n(1)]
    Accept {
        #[n(0)]
        version: Version,
        #[n(1)]
        head: Head,
    },
    /// In this boot the voter has come to hold all that it may have forgotten.
    #[n(2)]
    CaughtUp {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        boot: u32,
    },
}

impl ToVoter {
    pub fn ballot(&self) -> Ballot {
        match self {
            Self::Prepare { ballot, .. } | Self::CaughtUp { ballot, .. } => *ballot,
            Self::Accept { version, .. } => version.ballot,
        }
    }
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToSteward {
    #[n(0)]
    Promise {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        poll: u32,
        #[n(2)]
        slot: Slot<Head>,
        #[n(3)]
        memory: Memory,
    },
    #[n(1)]
    Accepted {
        #[n(0)]
        version: Version,
        #[n(1)]
        memory: Memory,
    },
    #[n(2)]
    Refused {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        promised: Ballot,
    },
}

impl From<Message> for crate::control::message::Message {
    fn from(message: Message) -> Self {
        Self::Membership(Box::new(message))
    }
}
