//! What a data datagram says besides its flow bytes.

use std::ops::Deref;

use smallvec::SmallVec;

use super::fields::{Demand, FIELD_MASK, Handle, Report, Six, Tail};
use crate::{MICROSECOND, Nanos};

/// What only the first datagram of a burst says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct News {
    pub(crate) demand: Demand,
    /// How long the credit waited at the sender, in units of [`News::TICK`]. The rest of the time
    /// since the grant is the round trip.
    pub(crate) waited: u16,
    /// Left out if the flow's receiver has been told the same.
    pub(crate) report: Option<Report>,
    /// The burst tests the shape on this rung, and asks to be acknowledged.
    pub(crate) probe: Option<u8>,
}

impl News {
    /// Encoded size without a report or a probe.
    pub const LEAST_BYTES: usize = 5;
    pub const MOST_BYTES: usize = Self::LEAST_BYTES + size_of::<Report>() + 1;
    pub(crate) const TICK: Nanos = 16 * MICROSECOND;

    /// Adds to the time that its credit has waited at the sender.
    pub fn wait(&mut self, time: Nanos) {
        let ticks = u16::try_from(time / Self::TICK).unwrap_or(u16::MAX);
        self.waited = self.waited.saturating_add(ticks);
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((demand, waited), rest) = postcard::take_from_bytes(bytes).ok()?;
        let (report, probe) = rest.split_at(rest.len() / Report::WORD * Report::WORD);
        Some(Self {
            demand,
            waited: u16::from_le_bytes(waited),
            report: Report::padded(report),
            probe: probe.first().copied(),
        })
    }
}

/// Where a flow's bytes start among the positions on the wire. Like TCP's initial sequence number, it
/// keeps stale data from fitting a later flow.
fn first_position(handle: Handle) -> u64 {
    (handle / Tail::LAP).wrapping_mul(0x9E37_79B9_7F4B)
}

/// Follows the flow bytes of every data datagram. With it last, adjacent datagrams decrypt into one
/// run of flow bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    /// Of the receiver's name for the flow, which stands for its coflow's ID and rank.
    pub(crate) tail: Tail,
    /// The offset of its first flow byte, counted from the flow's first position.
    pub position: u64,
    pub news: Option<News>,
}

impl DataHeader {
    /// Encoded size without news.
    pub const BYTES: usize = 10;
    /// How many of those stand for the ID and rank.
    pub const CONTROL_BYTES: usize = 3;

    pub(crate) fn new(handle: Handle, offset: u64) -> Self {
        Self {
            tail: Tail::of(handle),
            position: offset.wrapping_add(first_position(handle)) & FIELD_MASK,
            news: None,
        }
    }

    /// The header of the datagram that follows this one's `length` flow bytes.
    pub fn after(self, length: usize) -> Self {
        Self {
            position: (self.position + length as u64) & FIELD_MASK,
            news: None,
            ..self
        }
    }

    /// The offset, if this is for the flow `handle`. If it is for another with the same tail, the
    /// result is as good as random.
    pub(crate) fn offset_in(&self, handle: Handle) -> u64 {
        self.position.wrapping_sub(first_position(handle)) & FIELD_MASK
    }

    /// How many bytes its news takes.
    pub fn news_bytes(&self) -> usize {
        let bytes = |news: News| {
            News::LEAST_BYTES + Report::trimmed(&news.report).len() + news.probe.iter().len()
        };
        self.news.map_or(0, bytes)
    }

    pub fn encode(&self) -> impl Deref<Target = [u8]> + use<> {
        let mut bytes = SmallVec::<[u8; 32]>::new();
        if let Some(news) = &self.news {
            let fields = (news.demand, news.waited.to_le_bytes());
            bytes = postcard::to_extend(&fields, bytes).expect("a vector has room");
            bytes.extend_from_slice(Report::trimmed(&news.report));
            bytes.extend(news.probe);
        }
        let news_bytes = bytes.len() as u8;
        bytes.extend_from_slice(&self.tail.0);
        bytes.extend_from_slice(&Six::of(self.position).0);
        bytes.push(news_bytes);
        bytes
    }

    /// Splits a data datagram into its header and its flow bytes.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (rest, &[news_bytes]) = datagram.split_last_chunk()?;
        let (rest, &position) = rest.split_last_chunk()?;
        let (rest, &tail) = rest.split_last_chunk()?;
        let (payload, news) = rest.split_at(rest.len().checked_sub(news_bytes.into())?);
        let header = Self {
            tail: Tail(tail),
            position: Six(position).get(),
            news: match news.len() {
                0 => None,
                1..=News::MOST_BYTES => Some(News::decode(news)?),
                _ => return None,
            },
        };
        Some((header, payload))
    }
}
