//! What the control plane tells the transport, and what it hears back.

use std::num::NonZeroU16;
use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Encode};

use super::level::Level;
use super::marks::Span;
use super::pieces::{FlowCopy, Piece, SourceRef};
use crate::{Digest, FlowId, FlowKey, FlowMeta, HostId, Nanos, Ticket};

/// What every participant is told about a coflow, and ranks it by. Loads leave out flows within
/// one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Profile {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub basis: Basis,
    /// A hash of its tenant's name.
    #[n(2)]
    pub tenant: u32,
    /// Declared or estimated sizes.
    #[n(3)]
    pub size: Option<Size>,
    /// Distinct sending and receiving hosts, or 0 if the coflow was admitted open.
    #[n(4)]
    pub senders: u32,
    #[n(5)]
    pub receivers: u32,
    /// The coflow was admitted whole and declared, and every sending host has a flow to every other
    /// host that receives.
    #[n(6)]
    pub mesh: bool,
}

impl Profile {
    /// Roughly how many links the coflow holds at once, unless only its batches can tell.
    pub fn width(&self) -> Option<f64> {
        match self.size {
            Some(size) => Some((size.total as f64 / size.bottleneck().max(1) as f64).max(1.0)),
            None => (self.senders > 0).then(|| self.senders.min(self.receivers).into()),
        }
    }
}

/// The priorities that a coflow may have. The highest goes first.
pub const PRIORITIES: RangeInclusive<i8> = -3..=3;

/// What the host that took a submission settled for its rank, so that no other host's settings count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Basis {
    /// That host's link, in kB/s. Sizes count as time on it. At 0, each host takes its own.
    #[n(0)]
    pub rate: u32,
    /// Its tenant's weight. Tenants that have none count as one, of weight 1.
    #[n(1)]
    pub weight: Option<NonZeroU16>,
    #[n(2)]
    pub priority: i8,
}

impl Basis {
    pub fn rate_of(link_bytes_per_s: u64) -> u32 {
        (link_bytes_per_s / 1000).clamp(1, u32::MAX.into()) as u32
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Size {
    #[n(0)]
    pub total: u64,
    #[n(1)]
    pub most_sent: u64,
    #[n(2)]
    pub most_received: u64,
}

impl Size {
    pub fn bottleneck(&self) -> u64 {
        self.most_sent.max(self.most_received)
    }
}

/// What one batch means for one host's view of its coflow's progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stake {
    /// On the uplink, then on the downlink.
    #[n(0)]
    pub loads: [Load; 2],
    /// The coflow's marks after this batch, and those that it gives this host.
    #[n(1)]
    pub span: Span,
    #[n(2)]
    pub marks: Range<u8>,
    /// The coflow's width after this batch, if its profile has none.
    #[n(3)]
    pub width: u32,
    /// The batch goes to more than one host.
    #[n(4)]
    pub spread: bool,
}

/// One batch's flows on one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Load {
    #[n(0)]
    pub flows: u32,
    /// Their sum, if the batch declares its sizes.
    #[n(1)]
    pub bytes: Option<u64>,
}

impl Load {
    /// Its length on the line of marks, where a flow of unknown size counts as a mebibyte.
    pub fn work(&self) -> u64 {
        self.bytes.unwrap_or(u64::from(self.flows) << 20)
    }
}

/// A flow whose bytes are ready on this host.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing {
    pub key: FlowKey,
    pub to: HostId,
    pub meta: FlowMeta,
    pub source: SourceRef,
    /// The receiving host's declared load in this coflow, if known.
    pub receiver_load: Option<Level>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This host has durably stored the whole flow. Raised once, and never for a restored one.
    Saved {
        key: FlowKey,
        copy: FlowCopy,
    },
    /// The receiver acknowledged the whole flow as durable.
    Delivered {
        key: FlowKey,
        digest: Option<Digest>,
    },
    /// The sender offered bytes that cannot be joined with those that this host has begun to store.
    Changed {
        /// With the number of the copy.
        key: FlowKey,
        sender: HostId,
        resized: bool,
    },
    /// Follows [`Port::abandon`](super::Port::abandon), if the flow is offered or begun.
    Abandoned {
        /// With the number of the copy.
        key: FlowKey,
        sender: Option<HostId>,
    },
    /// The sender offered a flow that is saved here, and says which digest it must have.
    Claimed {
        key: FlowKey,
        meta: FlowMeta,
        sender: HostId,
    },
    AppendEmpty(Piece),
    /// An offer went past the coflow's allowance. If that is raised before the next poll, the
    /// flow loses no time.
    WantsRoom(Ticket),
}

/// One coflow's place in a link's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queued {
    pub ticket: Ticket,
    /// Microseconds on the tickets' clock. It decides among coflows that are level in the next two.
    pub rank: u64,
    pub priority: i8,
    pub overdue: bool,
    /// Under `fifo-lm`, it shares the link equally with the others that are, and ahead of the rest.
    pub seated: bool,
    pub flows: u32,
    pub bytes_left: u64,
    pub bytes_moved: u64,
    pub last_served: Nanos,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub bytes_saved: u64,
    pub bytes_lost: u64,
    pub bytes_duplicate: u64,
    pub offers: u64,
    pub grants: u64,
    pub grants_returned: u64,
    pub grants_lapsed: u64,
    pub turns: u64,
    /// The longest that a coflow with flows waiting for one of this host's links went unserved.
    pub longest_wait: Nanos,
}

/// How a host fares in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Gait {
    /// Its disks have yet to be tried.
    #[n(0)]
    #[default]
    Unknown,
    /// It can move so many bytes a second.
    #[n(1)]
    Keeps(#[n(0)] Level),
    /// The same, and that is what holds it far below its link's rate.
    #[n(2)]
    Lags(#[n(0)] Level),
}

impl Gait {
    pub fn rate(self) -> Option<u64> {
        match self {
            Self::Unknown => None,
            Self::Keeps(level) | Self::Lags(level) => Some(level.bytes()),
        }
    }
}

/// A flow that has come to count among its coflow's offered bytes, or has ceased to.
#[derive(Clone, Copy, Debug)]
pub struct Offered {
    pub flow: FlowId,
    /// Its length, negated if it has gone.
    pub bytes: i64,
}
