//! What hosts say to each other about the chain. Every handler can run twice.

use serde::{Deserialize, Serialize};

use super::root::Head;
use super::{Entry, Epoch, Proposal, Tip};
use crate::control::packed::Packed;
use crate::control::register::{Ballot, Memory, Slot, Version};
use crate::request::Error;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The sender's chain ends here.
    At(Tip),
    /// The same, and it asks for an `At` in return.
    Beat(Tip),
    /// Asks for what follows. The answer is `Entries`, perhaps none, or a `Snapshot`.
    Pull(Tip),
    Entries(Vec<Entry>),
    Snapshot(Packed),
    /// To a voter of the root, which becomes its steward.
    Propose(Vec<Numbered>),
    /// What came of these proposals, in the epoch of this tip.
    Decided(Tip, Vec<(u64, Option<Error>)>),
    Voter(ToVoter),
    Steward(ToSteward),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Numbered {
    pub number: u64,
    /// The proposer's epoch when it made the proposal.
    pub seen: Epoch,
    pub proposal: Proposal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToVoter {
    Prepare {
        ballot: Ballot,
        poll: u32,
    },
    Accept {
        version: Version,
        head: Head,
    },
    /// In this boot the voter has come to hold all that it may have forgotten.
    CaughtUp {
        ballot: Ballot,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToSteward {
    Promise {
        ballot: Ballot,
        poll: u32,
        slot: Slot<Head>,
        memory: Memory,
    },
    Accepted {
        version: Version,
        memory: Memory,
    },
    Refused {
        ballot: Ballot,
        promised: Ballot,
    },
}

impl From<Message> for crate::control::message::Message {
    fn from(message: Message) -> Self {
        Self::Membership(Box::new(message))
    }
}
