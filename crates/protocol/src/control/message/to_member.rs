//! What a steward tells its members.

use minicbor::{Decode, Encode};

use super::{Departure, Excuse, Supply};
use crate::codec;
use crate::control::record::fates::Fates;
use crate::control::record::sums::{ContentSum, SourceSum};
use crate::control::record::{Date, Reading};
use crate::control::register::Ballot;
use crate::control::shares::Part;
use crate::request::{Error, Verdict};
use crate::transport::Profile;
use crate::{CoflowId, Digest, FlowId, HostId, Nanos, Run, Ticket};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToMember {
    /// The member's whole share so far.
    #[n(0)]
    Join(#[n(0)] Box<Brief>, #[n(1)] Share),
    /// An order from the steward that it last joined.
    #[n(1)]
    Order(#[n(0)] u32, #[n(1)] Order),
    /// The coflow is released, or this ticket was never admitted.
    #[n(2)]
    Leave,
    /// These flows cannot be fetched again.
    #[n(3)]
    Lost(#[n(0)] Vec<FlowId>, #[n(1)] Error),
    /// Answers [`ToSteward::AskAges`](super::ToSteward::AskAges). An age may be too high, or unknown.
    #[n(4)]
    Ages(#[n(0)] u64, #[n(1)] Vec<(u32, Nanos)>),
    /// The present terms of flows that were asked for after the verdict, and that their sender cannot vouch for.
    #[n(5)]
    Terms(#[n(0)] Vec<(FlowId, Digest)>),
    /// The register has the [`Debt`] of this question.
    #[n(6)]
    DebtNoted(#[n(0)] u64),
    /// No batch will follow.
    #[n(7)]
    Sealed,
    #[n(8)]
    Supply(#[n(0)] Box<Supply>),
    /// Send no more saved flows under this ticket.
    #[n(9)]
    Unsupply(#[n(0)] Ticket),
    /// Ask for the flows that are missing.
    #[n(10)]
    AskAgain,
    /// The record does not list the host with this copy. That deletes no saved flow: a host that has one asks again.
    #[n(11)]
    Dropped,
    /// This term's gate has just let the host's flows go, so it deletes them.
    #[n(15)]
    Cleared,
    /// Answer if this holder needs the sender for none of these flows.
    #[n(12)]
    Vouch(#[n(0)] Departure, #[n(1)] Vec<Run>),
    /// The coflow can do without this member, or it no longer can.
    #[n(13)]
    Excused(#[n(0)] Option<Excuse>),
    /// An answer waits for the sums of this batch's sources.
    #[n(14)]
    SumsDue(#[n(0)] u32),
    /// Answers [`ToSteward::Seek`](super::ToSteward::Seek). The last entry for a flow counts. With none, no other place has it.
    #[n(20)]
    Sought(#[n(0)] u64, #[n(1)] Vec<(Vec<Run>, Whereabouts)>),
    /// Say under this number which terms these flows seem to have.
    #[n(24)]
    Guess(#[n(0)] u64, #[n(1)] Vec<Run>),
    /// Precedes [`Self::Sought`]. Their sources' sums prove these terms, and those flows' proofs lack that host's word.
    /// The flag says whether it has been silent for the host timeout.
    #[n(25)]
    Proved(#[n(0)] Vec<Reading>, #[n(1)] Vec<(FlowId, HostId, bool)>),
    /// Tell this sender which terms these flows seem to have.
    #[n(26)]
    TellTerms(#[n(0)] HostId, #[n(1)] Vec<Run>),
    /// A holder's answer to that.
    #[n(27)]
    SavedTerms(#[n(0)] Vec<Reading>),
    /// A failed coflow's log has these readings. The other flows have none, and are first to be read on those hosts.
    #[n(40)]
    Chosen(#[n(0)] Vec<Reading>, #[n(1)] Vec<(FlowId, HostId)>),
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Order {
    #[n(0)]
    Add(#[n(0)] Share),
    /// After the verdict, with what the flows' sources must sum to, and the terms that their receiver knows.
    #[n(1)]
    Resend(
        #[n(0)] Vec<FlowId>,
        #[n(1)] Vec<SourceSum>,
        #[n(2)] Vec<(FlowId, Digest)>,
    ),
    /// The ticket is admitted.
    #[n(2)]
    Confirm {
        /// The owner's key.
        #[cbor(n(0), with = "minicbor::bytes")]
        key: [u8; 16],
        /// As [`Brief::kept`].
        #[n(1)]
        kept: bool,
    },
    #[n(3)]
    Decided(#[n(0)] Decision),
    /// Asks for a report, or else about these flows of senders that are silent.
    #[n(4)]
    Poll(#[n(0)] Vec<(HostId, Vec<Run>)>),
    #[n(5)]
    TakeStock,
    /// Open every source again, and have its receivers compare their bytes with it.
    #[n(6)]
    Recheck,
    /// Send the summands again, and from now on those of wide sources' flows too.
    #[n(7)]
    Retell,
    /// The log has these sums, so the openings that found them may offer their flows.
    #[n(8)]
    Offer(#[n(0)] Vec<SourceSum>),
    /// These receivers are silent and have all their flows, so withdraw the offers to them. In order.
    #[n(9)]
    Spare(#[n(0)] Vec<HostId>),
    /// Read every saved flow again, and report no sum until then.
    #[n(15)]
    ReadBack,
    /// Read from each disk that has any, and then report with this number.
    #[n(16)]
    Probe(#[n(0)] u64),
    #[n(10)]
    Fates(#[n(0)] Box<Fates>),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Brief {
    #[n(0)]
    pub id: CoflowId,
    #[n(1)]
    pub ballot: Ballot,
    #[n(2)]
    pub serial: u32,
    #[n(3)]
    pub profile: Profile,
    #[n(4)]
    pub tenant: String,
    #[n(5)]
    pub label: String,
    /// The owner's key, once the ticket is admitted.
    #[cbor(n(6), with = "minicbor::bytes")]
    pub key: Option<[u8; 16]>,
    #[n(7)]
    pub lease_ms: u64,
    #[cbor(n(8), decode_with = "codec::strict")]
    pub decision: Option<Decision>,
    /// The member may have had this share before, so it may not refuse it.
    #[n(9)]
    pub again: bool,
    /// Set on arrival, if an earlier boot of the member may have acted on this very message.
    #[cbor(skip)]
    pub replayed: bool,
    /// Those of its flows that readers have had, at any host, before the verdict.
    #[n(10)]
    pub read: Vec<Reading>,
    /// No lease deletes the coflow's flows. It comes with the key.
    #[n(11)]
    pub kept: bool,
    #[n(12)]
    pub sealed: bool,
    /// The steward takes it to owe a [check](Debt).
    #[n(13)]
    pub is_in_debt: bool,
    /// Before the verdict, the sums that its sources are known to have had.
    #[n(14)]
    pub sums: Vec<SourceSum>,
    /// `None` if it sends and receives what the log says.
    #[cbor(n(15), decode_with = "codec::strict")]
    pub role: Option<Role>,
    /// Set if the coflow is independent. The share then has no part of a dropped batch.
    #[cbor(n(16), decode_with = "codec::strict")]
    pub fates: Option<Box<Fates>>,
    /// The `decision` is only that of saved batches, and the coflow has no verdict.
    #[n(18)]
    pub is_undecided: Option<bool>,
    /// See [`Record::has_gone_back`](crate::control::record::Record::has_gone_back).
    #[n(20)]
    pub has_gone_back: Option<bool>,
    /// See [`Leases::permit_ms`](crate::control::record::Leases::permit_ms).
    #[n(19)]
    pub permit_ms: Option<u64>,
    /// When it was made, unless it is sent `again`. No earlier boot had it if this one began before then.
    #[n(21)]
    pub dealt: Option<Date>,
}

/// What the [holdings](crate::control::record::holdings) make of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Role {
    /// Its ticket names a copy, for the coflow that has this one.
    #[n(0)]
    Copy(#[n(0)] Ticket),
    /// Other hosts hold the flows that it received. If it still has one, it asks for its share again.
    #[n(1)]
    Relieved,
    /// Its ticket names a loan, from the coflow that has this one.
    #[n(2)]
    Loan(#[n(0)] Ticket),
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Whereabouts {
    /// That host has the flows. Unless the coflow has failed, it will send them.
    #[n(0)]
    At(#[n(0)] HostId),
    /// Some place cannot tell, for this reason.
    #[n(1)]
    Unknown(#[n(0)] Error),
    /// The same, and it has been out of reach for the host timeout.
    #[n(2)]
    Lost(#[n(0)] Error),
}

/// The verdict, as one member is told it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Decision {
    #[n(0)]
    pub verdict: Verdict,
    /// What the bytes of the flows that it receives summed to when the coflow completed.
    #[cbor(n(1), decode_with = "codec::strict")]
    pub content: Option<ContentSum>,
    /// See [`Record::revised`](crate::control::record::Record::revised).
    #[n(2)]
    pub revised: Option<bool>,
    /// The flows that reroutes have taken from it stay, until it is told the verdict without this.
    #[n(3)]
    pub keeps_formers: Option<bool>,
}

/// A member's parts of the log's batches before `upto`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Share {
    #[n(0)]
    pub upto: u32,
    #[n(1)]
    pub parts: Vec<Part>,
}
