//! The transport's datagrams. `docs/protocol.md` describes them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::progress::Report;
use crate::io::{ENVELOPE_BYTES, kind};
use crate::{FlowKey, FlowMeta, HostId};

/// One end's name for a flow: 48 bits, counted up from a random start at each boot, so that a
/// datagram meant for an earlier flow or boot finds nothing.
pub(super) type Handle = u64;

/// Handles and offsets are this wide on the wire.
pub(super) const FIELD_MASK: u64 = (1 << 48) - 1;

/// How much credit a sender wants for a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Demand {
    /// Counts the flow's offers, so that a late datagram cannot withdraw a newer one.
    pub epoch: u8,
    /// Grants that may be outstanding at once. Zero withdraws the offer.
    pub grants: u8,
}

impl Demand {
    /// Takes in `news`, unless it is out of date.
    pub fn update(&mut self, news: Self) {
        let age = news.epoch.wrapping_sub(self.epoch) as i8;
        if age > 0 || (age == 0 && self.grants > 0) {
            *self = news;
        }
    }
}

/// Leads the flow bytes of every data datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    /// The receiver's name for the flow, which stands for its coflow's ID and rank.
    pub handle: u64,
    pub offset: u64,
    pub(super) demand: Demand,
    pub(super) report: Report,
}

impl DataHeader {
    /// Encoded size, kind byte included.
    pub const BYTES: usize = 18;
    /// How many of those are ID, credit and progress fields.
    pub const CONTROL_BYTES: usize = 11;

    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[0] = kind::DATA;
        bytes[1..7].copy_from_slice(&self.handle.to_le_bytes()[..6]);
        bytes[7..13].copy_from_slice(&self.offset.to_le_bytes()[..6]);
        bytes[13] = self.demand.epoch;
        bytes[14] = self.demand.grants;
        bytes[15..].copy_from_slice(&self.report.0);
        bytes
    }

    /// Splits a datagram of kind `DATA` into header and flow bytes.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (bytes, payload) = datagram.split_first_chunk::<{ Self::BYTES }>()?;
        let field = |at: usize| {
            let mut wide = [0; 8];
            wide[..6].copy_from_slice(&bytes[at..at + 6]);
            u64::from_le_bytes(wide)
        };
        let header = Self {
            handle: field(1),
            offset: field(7),
            demand: Demand {
                epoch: bytes[13],
                grants: bytes[14],
            },
            report: Report([bytes[15], bytes[16], bytes[17]]),
        };
        (bytes[0] == kind::DATA).then_some((header, payload))
    }
}

/// Sender to receiver: this flow is ready, and I have room for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Offer {
    pub key: FlowKey,
    pub meta: FlowMeta,
    pub sender: Handle,
    pub demand: Demand,
    pub report: Report,
}

/// Receiver to sender: send these bytes soon, or hand the credit back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Grant {
    pub sender: Handle,
    pub receiver: Handle,
    pub epoch: u8,
    pub offset: u64,
    pub length: u32,
    /// A starved coflow's turn: spend it first.
    pub turn: bool,
    pub report: Report,
}

impl Grant {
    /// Whether both are for some of the same bytes.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.sender == other.sender && self.offset < other.end() && other.offset < self.end()
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    /// Takes up to `most` bytes off the front.
    pub fn split_off(&mut self, most: u32) -> Self {
        let front = Self {
            length: self.length.min(most),
            ..*self
        };
        self.offset += u64::from(front.length);
        self.length -= front.length;
        front
    }

    pub fn handed_back(self, demand: Demand) -> Frame {
        let Self {
            sender,
            receiver,
            offset,
            ..
        } = self;
        Frame::Return(Return {
            sender,
            receiver,
            offset,
            demand,
        })
    }
}

/// Sender to receiver: I am too busy to spend a grant, from this offset on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Return {
    pub sender: Handle,
    pub receiver: Handle,
    pub offset: u64,
    pub demand: Demand,
}

/// A datagram of kind `CREDIT` is a run of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Frame {
    Offer(Offer),
    Grant(Grant),
    /// The offer stands, and credit follows when the flow's place comes up.
    Queued {
        sender: Handle,
        epoch: u8,
        report: Report,
    },
    /// The offer cannot be taken yet: make it again later.
    Later {
        sender: Handle,
        epoch: u8,
    },
    Return(Return),
    /// The whole flow is durable.
    Saved {
        sender: Handle,
        report: Report,
    },
    Ping,
    Pong,
}

/// The frames of a datagram, up to the first that does not decode.
pub(super) fn frames(datagram: &[u8]) -> impl Iterator<Item = Frame> {
    let mut rest = datagram.strip_prefix(&[kind::CREDIT]).unwrap_or_default();
    std::iter::from_fn(move || {
        let (frame, tail) = postcard::take_from_bytes(rest).ok()?;
        rest = tail;
        Some(frame)
    })
}

/// Frames on their way out, packed by peer.
pub(super) struct Outbox {
    datagrams: VecDeque<(HostId, Vec<u8>)>,
    room: usize,
}

impl Outbox {
    /// No frame encodes to more than this.
    const FRAME_BYTES: usize = 72;
    /// Datagrams searched for one that is already going to the same peer.
    const SEARCH: usize = 32;
    /// Beyond this a frame is dropped, which the protocol treats as loss.
    const MOST_DATAGRAMS: usize = 8192;

    pub fn new(room: usize) -> Self {
        // Staying below any likely path MTU keeps credit flowing where data must shrink.
        Self {
            datagrams: VecDeque::new(),
            room: room.min(1200 - ENVELOPE_BYTES),
        }
    }

    pub fn push(&mut self, to: HostId, frame: Frame) {
        let mut buffer = [0; Self::FRAME_BYTES];
        let encoded = postcard::to_slice(&frame, &mut buffer).expect("frames have a bounded size");
        let open = self
            .datagrams
            .iter_mut()
            .rev()
            .take(Self::SEARCH)
            .find(|(peer, _)| *peer == to);
        if let Some((_, bytes)) = open.filter(|(_, bytes)| bytes.len() + encoded.len() <= self.room)
        {
            bytes.extend_from_slice(encoded);
        } else if self.datagrams.len() < Self::MOST_DATAGRAMS {
            self.datagrams
                .push_back((to, [&[kind::CREDIT], &*encoded].concat()));
        }
    }

    pub fn pop(&mut self) -> Option<(HostId, Vec<u8>)> {
        self.datagrams.pop_front()
    }
}
