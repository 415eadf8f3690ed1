//! The transport's datagrams. `docs/protocol.md` describes them.

use std::collections::VecDeque;
use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::progress::Report;
use crate::io::{ENVELOPE_BYTES, kind};
use crate::{FlowKey, FlowMeta, HostId, MICROSECOND, Nanos};

/// One end's name for a flow: 48 bits, counted up from a random start at each boot, so that a
/// datagram meant for an earlier flow or boot finds nothing.
pub(super) type Handle = u64;

/// Handles and offsets are this wide on the wire.
pub(super) const FIELD_MASK: u64 = (1 << 48) - 1;

/// How much credit a sender wants for a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Demand {
    /// Counts the flow's offers, so that a late datagram cannot withdraw a newer one.
    #[serde(with = "postcard::fixint::le")]
    pub epoch: u16,
    /// Quanta that may be outstanding at once. Zero withdraws the offer.
    pub quanta: u8,
}

impl Demand {
    /// Takes in `news` of the standing offer. Only a newer offer undoes a withdrawal.
    pub fn update(&mut self, news: Self) {
        if news.epoch == self.epoch && self.quanta > 0 {
            *self = news;
        }
    }

    pub fn is_newer_than(&self, other: Self) -> bool {
        self.epoch.wrapping_sub(other.epoch) as i16 > 0
    }
}

/// What the first datagram of a burst says besides its flow bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    pub(super) demand: Demand,
    /// How long the credit waited at the sender, in units of [`News::TICK`]. The rest of the time
    /// since the grant is the round trip.
    #[serde(with = "postcard::fixint::le")]
    pub(super) waited: u16,
    pub(super) report: Report,
}

impl News {
    /// Encoded size.
    pub const BYTES: usize = 5 + size_of::<Report>();
    pub(super) const TICK: Nanos = 16 * MICROSECOND;
}

/// Follows the flow bytes of every data datagram. With it last, adjacent datagrams decrypt into one
/// run of flow bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    /// The receiver's name for the flow, which stands for its coflow's ID and rank.
    pub handle: u64,
    pub offset: u64,
    pub news: Option<News>,
}

impl DataHeader {
    /// Encoded size without news.
    pub const BYTES: usize = 13;
    /// How many of those stand for the ID and rank.
    pub const CONTROL_BYTES: usize = 6;

    /// The header of the datagram that follows this one's `length` flow bytes.
    pub fn after(self, length: usize) -> Self {
        Self {
            offset: self.offset.saturating_add(length as u64),
            news: None,
            ..self
        }
    }

    pub fn encoded_bytes(&self) -> usize {
        Self::BYTES + self.news.map_or(0, |_| News::BYTES)
    }

    pub fn encode(&self) -> impl Deref<Target = [u8]> + use<> {
        let mut bytes = SmallVec::<[u8; 32]>::new();
        if let Some(news) = &self.news {
            bytes = postcard::to_extend(news, bytes).expect("a vector has room");
        }
        bytes.extend_from_slice(&self.handle.to_le_bytes()[..6]);
        bytes.extend_from_slice(&self.offset.to_le_bytes()[..6]);
        bytes.push(self.news.is_some().into());
        bytes
    }

    /// Splits a data datagram into its header and its flow bytes.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (rest, bytes) = datagram.split_last_chunk::<{ Self::BYTES }>()?;
        let field = |at: usize| {
            let mut wide = [0; 8];
            wide[..6].copy_from_slice(&bytes[at..at + 6]);
            u64::from_le_bytes(wide)
        };
        let (payload, news) = match bytes[12] {
            0 => (rest, None),
            1 => {
                let (payload, news) = rest.split_last_chunk::<{ News::BYTES }>()?;
                (payload, Some(postcard::from_bytes(news).ok()?))
            }
            _ => return None,
        };
        let header = Self {
            handle: field(0),
            offset: field(6),
            news,
        };
        Some((header, payload))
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
    #[serde(with = "postcard::fixint::le")]
    pub epoch: u16,
    pub offset: u64,
    pub length: u32,
    /// A starved coflow's turn: spend it first.
    pub turn: bool,
    /// Left out if the flow's last grant had the same.
    pub report: Option<Report>,
}

impl Grant {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.end()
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
            length,
            ..
        } = self;
        Frame::Return(Return {
            sender,
            receiver,
            offset,
            length,
            demand,
        })
    }
}

/// Sender to receiver: I am too busy to spend this credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Return {
    pub sender: Handle,
    pub receiver: Handle,
    pub offset: u64,
    pub length: u32,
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
        #[serde(with = "postcard::fixint::le")]
        epoch: u16,
        report: Option<Report>,
    },
    /// The offer cannot be taken yet: make it again later.
    Later {
        sender: Handle,
        #[serde(with = "postcard::fixint::le")]
        epoch: u16,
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
    const FRAME_BYTES: usize = 96;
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
