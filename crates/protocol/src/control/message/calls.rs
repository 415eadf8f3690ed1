//! A call on its way to a steward, and the answer.

use minicbor::{Decode, Encode};

use super::{Brief, Share};
use crate::codec;
use crate::control::record::{Date, Entry, Leases, Reading};
use crate::control::register::Ballot;
use crate::control::shares::packed_call::Cut;
use crate::request::{
    BatchNews, Caller, Column, Error, Estimate, Following, Inventory, PartitionQuery, Status,
    Troubles,
};
use crate::transport::Profile;
use crate::{FlowId, HostId, Nanos, Run, Ticket};

#[derive(Clone, Debug, Encode, Decode)]
pub struct Ask {
    #[n(0)]
    pub call: u64,
    #[n(1)]
    pub route: Route,
    /// Some host has had this call before, and may still be acting on it.
    #[n(2)]
    pub again: bool,
    #[n(3)]
    pub caller: Caller,
    #[n(4)]
    pub op: Op,
    #[n(5)]
    pub hold: Option<HoldNews>,
    /// Set if the answer is its client's, and so depends on whether the sources that it names are bound.
    #[n(6)]
    pub binding: Option<Binding>,
    /// The caller's steward, if that has only lately fallen silent to it. It may just be busy.
    #[n(7)]
    pub hushed: Option<Ballot>,
    /// For a wait, how long its front has yet to wait, which then forgets it.
    #[n(8)]
    pub left_ms: Option<u64>,
    /// When its front took it, if it [names sources](Op::names_sources). No wait or repeat moves that.
    #[n(9)]
    pub date: Option<Date>,
    /// The same on the asked host's own clock, which outlasts an era. It may precede the process.
    #[cbor(skip)]
    pub taken_at: i64,
    /// Until then its client wants no answer but a verdict. Only the front's own host is told.
    #[cbor(skip)]
    pub waits_until: Nanos,
    /// Likewise a whole submission's parts, which spare the steward that work.
    #[cbor(skip)]
    pub cut: Option<Box<Cut>>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Binding {
    /// If set, the wait for sums also ends when there is trouble other than this.
    #[n(0)]
    pub watch: Option<Troubles>,
}

/// What a renewal says of the hold that it is for.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct HoldNews {
    /// No other hold at that host has it, so news that comes late ends no later one.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub has_ended: bool,
}

impl HoldNews {
    pub fn number(boot: u32, call: u64) -> u64 {
        u64::from(boot) << 32 | u64::from(call as u32)
    }

    pub fn boot_of(number: u64) -> u32 {
        (number >> 32) as u32
    }
}

/// What the asked host should do if it is not the coflow's steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Route {
    /// Say so.
    #[n(0)]
    Steward,
    /// Name the steward, or take over if there is none but the one to `avoid`.
    #[n(1)]
    Keeper {
        #[n(0)]
        avoid: Option<Ballot>,
    },
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Op {
    #[n(0)]
    Submit {
        #[n(0)]
        whole: Option<Entry>,
        #[n(1)]
        estimate: Option<Estimate>,
        #[n(2)]
        lease: Leases,
    },
    #[n(1)]
    Add(#[n(0)] Entry),
    #[n(2)]
    Seal,
    #[n(3)]
    Status,
    #[n(4)]
    Wait,
    #[n(5)]
    Cancel,
    #[n(6)]
    Release,
    /// Checks that the asking host receives this flow, and lets it serve readers. Before the verdict
    /// it must also have recorded what they get.
    #[n(7)]
    Locate(
        #[n(0)] FlowId,
        #[n(1)] Standing,
        #[n(2)] Option<Box<Readings>>,
    ),
    /// Asks for this ticket's share again.
    #[n(8)]
    Rejoin(
        #[n(0)] Ticket,
        /// Some flow that it has saved.
        #[n(1)]
        Option<FlowId>,
    ),
    /// The asking host has a reader.
    #[n(9)]
    Renew,
    #[n(10)]
    Watch(#[n(0)] Troubles),
    #[n(11)]
    Reroute(#[n(0)] Entry),
    #[n(12)]
    Inventory,
    #[n(13)]
    Borrow(#[n(0)] Box<Borrowing>),
    #[n(14)]
    Withdraw(#[n(0)] u32),
    #[n(15)]
    Follow(#[n(0)] Following),
    #[n(16)]
    Partitions(#[n(0)] PartitionQuery),
    /// Asks for the status that ends a wait, for the call whose entry has this [key](Entry::key).
    #[n(17)]
    Bind(#[n(0)] u64),
}

impl Op {
    /// Whether it brings a batch or a reroute.
    pub fn names_sources(&self) -> bool {
        self.entry_key().is_some() && !matches!(self, Self::Bind(_))
    }

    /// The [key](Entry::key) of the batch or the reroute that it is about.
    pub fn entry_key(&self) -> Option<u64> {
        match self {
            Self::Submit { whole, .. } => whole.as_ref().map(Entry::key),
            Self::Add(entry) | Self::Reroute(entry) => Some(entry.key()),
            &Self::Bind(key) => Some(key),
            _ => None,
        }
    }
}

/// Has the asking host sent these flows, for a [loan](crate::control::front::borrower).
#[derive(Clone, Debug, Encode, Decode)]
pub struct Borrowing {
    /// The time for its ticket, unless it has a `profile` already.
    #[n(0)]
    pub micros: u64,
    #[n(1)]
    pub profile: Option<Profile>,
    /// The host has yet to be told which of the flows it does not hold itself.
    #[n(2)]
    pub needs_share: bool,
    #[n(3)]
    pub flows: Vec<Run>,
    /// What the reader's tenant gets when it asks for none.
    #[n(4)]
    pub priority: i8,
}

/// Saved flows that a receiver would give to readers, though it knows of no verdict, or only of a failure.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Readings {
    #[n(0)]
    pub ticket: Ticket,
    /// The term and serial of the last share that it has had.
    #[n(1)]
    pub brief: (Ballot, u32),
    #[n(2)]
    pub flows: Vec<Reading>,
    /// It knows of the failure, and so has read them back. Any place may ask that.
    #[n(3)]
    pub are_choices: bool,
    /// Its host has said that it may stop.
    #[n(4)]
    pub may_stop: bool,
}

/// How much a host knows of a flow that a reader wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Standing {
    /// It has no share of the coflow.
    #[n(0)]
    Outside,
    /// It has a share without this flow.
    #[n(1)]
    Joined,
    /// It holds the flow's lot, in a failed or restored coflow, and has no copy to serve.
    #[n(3)]
    Lacks,
    /// It receives the flow, and needs only to hear that the ticket was admitted.
    #[n(2)]
    Receives,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Answer {
    #[n(0)]
    Status(#[n(0)] Status),
    #[n(1)]
    Error(#[n(0)] Error),
    /// There is no verdict yet: ask again.
    #[n(2)]
    Waiting,
    /// Ask the host of this ballot.
    #[n(3)]
    Redirect(#[n(0)] Ballot),
    #[n(4)]
    NotSteward,
    #[n(5)]
    Inventory(#[n(0)] Vec<Inventory>),
    /// The readings wait for their turn, and the answer will follow.
    #[n(6)]
    Queued,
    /// A receiver has been told the owner's key, and the verdict if there is one. Nothing shows that the term still leads.
    #[n(11)]
    Confirmed,
    /// The call's date is of another era. The two hosts have now heard each other's, so ask again.
    #[n(12)]
    Undated,
    #[n(8)]
    Batches(#[n(0)] Box<BatchNews>),
    #[n(9)]
    Columns(#[n(0)] Vec<Column>),
    /// See [`Response::Unbound`](crate::request::Response::Unbound).
    #[n(10)]
    Unbound(#[n(0)] Status, #[n(1)] Vec<HostId>),
    /// The flows are ordered. With the loan's share if it needs one, and the coflow's silent holders.
    #[n(7)]
    Lent(
        #[cbor(n(0), decode_with = "codec::strict")] Option<(Box<Brief>, Share)>,
        #[n(1)] Vec<HostId>,
    ),
}
