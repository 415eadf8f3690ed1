//! The transport's datagrams. `docs/protocol.md` describes them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::progress::Report;
use crate::io::{ENVELOPE_BYTES, kind};
use crate::{FlowKey, FlowMeta, HostId, Ticket};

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

/// Leads each run of flow bytes in a stream's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub key: FlowKey,
    pub meta: FlowMeta,
    pub offset: u64,
    pub length: u32,
    pub(super) report: Report,
}

impl Chunk {
    /// No header encodes to more than this.
    pub const MOST_BYTES: usize = 80;

    pub fn encode(&self, out: &mut [u8]) -> usize {
        postcard::to_slice(self, out).expect("there is room").len()
    }

    /// The header, its flow bytes, and the rest of the record.
    pub fn decode(record: &[u8]) -> Option<(Self, &[u8], &[u8])> {
        let (chunk, rest) = postcard::take_from_bytes::<Self>(record).ok()?;
        let (bytes, rest) = rest.split_at_checked(chunk.length as usize)?;
        Some((chunk, bytes, rest))
    }
}

/// Counts a host's statements, from a random start at each boot.
pub(super) type Epoch = u32;

/// Whether `news` was overtaken by `known`. One that is far off comes from another boot.
pub(super) fn is_stale(news: Epoch, known: Epoch) -> bool {
    (1..1 << 24).contains(&known.wrapping_sub(news))
}

/// A datagram of kind `CREDIT` is a run of these. Each states the whole of one side's view of a
/// pair of hosts, so a repeat repairs any loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Frame {
    /// My best coflow for you. With `using`, I have taken up your `go`.
    Want {
        #[serde(with = "postcard::fixint::le")]
        epoch: Epoch,
        ticket: Ticket,
        report: Report,
        using: bool,
    },
    Unwant {
        #[serde(with = "postcard::fixint::le")]
        epoch: Epoch,
    },
    /// Go or stop. There is a report once the wanted coflow is open here.
    Answer {
        #[serde(with = "postcard::fixint::le")]
        want: Epoch,
        #[serde(with = "postcard::fixint::le")]
        epoch: Epoch,
        go: bool,
        /// No data has come: say whether you still want the link.
        ask: bool,
        report: Option<Report>,
    },
    /// The whole flow is durable.
    Saved { key: FlowKey, report: Report },
    /// I sent all of this flow long ago.
    Probe { key: FlowKey },
    /// A connection broke: send the flow again from here.
    Missing { key: FlowKey, offset: u64 },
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
