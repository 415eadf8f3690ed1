//! What voters and movers say to each other about whole groups.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use crate::control::chain::{Epoch, GroupId, HostList, Voters};
use crate::control::message::Mark;
use crate::control::message::membership::RootCopy;
use crate::control::register::{Ballot, Bonds, Gap, Holdings, Memory, Slot, Version};
use crate::{CoflowId, HostId};

/// A generation as its predecessor chose it: the value of a `next` register.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Successor {
    #[n(0)]
    pub voters: Voters,
    /// The voters that took the copy, and in which boots. A host that only passes the word on names none.
    #[n(1)]
    pub holders: Vec<(HostId, u32)>,
}

impl From<Voters> for Successor {
    fn from(voters: Voters) -> Self {
        let holders = Vec::new();
        Self { voters, holders }
    }
}

/// One of a group's registers, other than `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum Register {
    #[n(0)]
    Coflow(#[n(0)] CoflowId),
    /// The root's only one. It is last, so no date hides it.
    #[n(1)]
    Chain,
}

/// Asks a mate for the registers of some groups, because the asker may have forgotten or never had them.
#[derive(Clone, Debug, Encode, Decode)]
pub struct RecallQuestion {
    #[n(0)]
    pub number: u32,
    #[n(1)]
    pub groups: Vec<RecalledGroup>,
    /// By the asker's clock, no later ID is old.
    #[n(2)]
    pub old_until_ms: u64,
    /// For the groups that it has anything of.
    #[n(3)]
    pub summaries: BTreeMap<GroupId, Summary>,
    /// The disk that the asker waits for, so that the mate's errors can name it.
    #[n(4)]
    pub missing_disk: Option<String>,
}

/// What an asker already has of a group, and so need not be sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Summary {
    #[n(0)]
    pub unreleased: Vec<Span>,
    #[n(1)]
    pub released: Vec<Span>,
}

/// A digest of the registers whose IDs were made in so many milliseconds, from the end of the span before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Span {
    #[n(0)]
    pub ms: u64,
    #[n(1)]
    pub digest: u64,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct RecalledGroup {
    #[n(0)]
    pub group: GroupId,
    #[n(1)]
    pub generation: u32,
    /// The asker's disk has never had the whole group, so it needs every tombstone.
    #[n(2)]
    pub is_restock: bool,
}

/// Follows the registers that were asked for. It leaves out the groups that the mate cannot answer for.
#[derive(Clone, Debug, Encode, Decode)]
pub struct RecallAnswer {
    #[n(0)]
    pub number: u32,
    #[n(1)]
    pub groups: Vec<GroupAnswer>,
    #[n(2)]
    pub mark: Mark,
    /// The mate may itself lack the tombstones of IDs made before this time.
    #[n(3)]
    pub lacks_before_ms: u64,
    /// It sent those from before this time only for a restock.
    #[n(4)]
    pub held_back_ms: u64,
    /// See [`Context::own_latest_ms`](crate::control::context::Context::own_latest_ms).
    #[n(5)]
    pub latest_ms: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct GroupAnswer {
    #[n(0)]
    pub asked: RecalledGroup,
    /// It had forgotten no register that it and the asker both voted on, when it began to send them.
    #[n(1)]
    pub vouches: bool,
    /// Its slot of `next`, if it is sealed.
    #[n(2)]
    pub seal: Option<Slot<Successor>>,
    /// As of when it began to send them.
    #[n(3)]
    pub gap: Option<Gap>,
    /// When the group last lost a quorum.
    #[n(4)]
    pub lost: Option<LossDate>,
}

/// To the old and new voters of a group, about the move that ends the generation which comes with it.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToVoter {
    /// Asks whether the host could do its part. It changes nothing.
    #[n(0)]
    Look(#[n(0)] Ballot),
    /// Asks for a promise on `next`, and for the whole group.
    #[n(1)]
    Seal {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        poll: u32,
        /// Changes whenever pieces of the answer may have been lost.
        #[n(2)]
        number: u32,
        #[n(3)]
        summary: Summary,
    },
    /// The mover has the copy, and has picked this host from the chain of this epoch. That boot answered its look.
    #[n(2)]
    Install(#[n(0)] Ballot, #[n(1)] Epoch, #[n(2)] Option<u32>),
    /// A numbered question for the copy, to the mover's own host.
    #[n(3)]
    Fetch(#[n(0)] u32, #[n(1)] Summary),
    #[n(4)]
    Fetched(#[n(0)] u32, #[n(1)] Inventory),
    /// A write to `next`.
    #[n(5)]
    Accept(#[n(0)] Version, #[n(1)] Successor),
    /// In this boot the voter has caught up on `next`.
    #[n(6)]
    CaughtUp {
        #[n(0)]
        boot: u32,
    },
    /// The mover is still at work.
    #[n(7)]
    Moving(#[n(0)] Ballot),
}

/// Follows the pieces of a copy, and says what they make up.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Inventory {
    #[n(0)]
    pub registers: Vec<Carried>,
    #[n(1)]
    pub mark: Mark,
    #[cbor(n(2), decode_with = "crate::codec::strict")]
    pub root: Option<RootCopy>,
    /// It may lack what a silent host kept before the upgrade, so the next generation must inherit too.
    #[n(3)]
    pub is_partial: bool,
    /// When the group last lost a quorum.
    #[n(4)]
    pub lost: Option<LossDate>,
    /// See [`Chain::given_up`](crate::control::chain::Chain::given_up). A holder's chain must have that.
    #[n(5)]
    pub given_up: Option<u64>,
}

/// An unreleased register of a copy.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Carried {
    #[n(0)]
    pub id: CoflowId,
    #[n(1)]
    pub version: Version,
    /// Nobody can tell whether it was released.
    #[n(2)]
    pub is_disputed: bool,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToMover {
    /// Answers `Look`. An old voter is sure if it is sure of every register.
    #[n(0)]
    Ready {
        #[n(0)]
        is_sure: bool,
        /// Its disk was empty, and has since had no write of the root and no word of an operator.
        #[n(1)]
        was_empty: Option<bool>,
        #[n(2)]
        boot: u32,
    },
    #[n(1)]
    Sealed(#[n(0)] Box<Sealed>),
    /// The copy is on this host's disk.
    #[n(2)]
    Installed {
        #[n(0)]
        boot: u32,
        #[n(1)]
        is_partial: bool,
    },
    #[n(3)]
    Accepted(#[n(0)] u32, #[n(1)] Memory, #[n(2)] Option<Bonds>),
    #[n(4)]
    Refused(#[n(0)] Ballot),
}

/// A promise on `next`. It follows the pieces of all that its holdings list.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Sealed {
    #[n(0)]
    pub poll: u32,
    #[n(1)]
    pub number: u32,
    #[n(2)]
    pub next: Slot<Successor>,
    #[n(3)]
    pub memory: Memory,
    #[n(4)]
    pub view: u32,
    #[n(5)]
    pub holdings: Holdings<Register>,
    #[n(6)]
    pub mark: Mark,
    #[cbor(n(7), decode_with = "crate::codec::strict")]
    pub root: Option<RootCopy>,
    /// As in [`Inventory::is_partial`].
    #[n(8)]
    pub is_partial: bool,
    /// Set if its disk was empty or has gone back: the unsettled coflows that it has caught up on since.
    #[n(9)]
    pub remembered: Option<BTreeSet<CoflowId>>,
    #[n(10)]
    pub bonds: Option<Bonds>,
    /// When the group last lost a quorum.
    #[n(11)]
    pub lost: Option<LossDate>,
    /// As in [`RecallAnswer::latest_ms`].
    #[n(12)]
    pub latest_ms: u64,
}

/// Follows all that a host of the last list has of the groups that were claimed.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Bequest {
    /// In ascending order, without those that it cannot answer for.
    #[n(0)]
    pub groups: Vec<GroupId>,
    #[n(1)]
    pub lineage: Lineage,
    #[n(2)]
    pub mark: Mark,
    /// It may have dropped the release of any ID made before this time, other than those that it has `held`.
    #[n(3)]
    pub dropped_ms: u64,
    #[n(4)]
    pub held: BTreeSet<CoflowId>,
}

/// What a disk from before the upgrade says of where registers were kept.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Lineage {
    /// Under the last list alone.
    #[n(0)]
    Settled,
    /// Under these, of which one is another than the last.
    #[n(1)]
    Moving(#[n(0)] Vec<HostList>),
    /// It cannot tell, as it was empty or had missed a list.
    #[n(2)]
    Unknown,
}

/// When a group lost a quorum, as keepers tell each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LossDate {
    /// By the clock of a keeper that found the loss. It is later than that of any earlier loss that it knew of.
    #[n(0)]
    pub ms: u64,
    /// For how long keepers have run since.
    #[n(1)]
    pub age_ms: u64,
}
