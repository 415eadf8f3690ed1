//! What a data datagram says besides its flow bytes.

use std::ops::Deref;

use smallvec::SmallVec;

use super::fields::{Demand, Report, Six};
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
}

impl News {
    /// Encoded size without a report.
    pub const LEAST_BYTES: usize = 5;
    pub const MOST_BYTES: usize = Self::LEAST_BYTES + size_of::<Report>();
    pub(crate) const TICK: Nanos = 16 * MICROSECOND;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((demand, waited), report) = postcard::take_from_bytes(bytes).ok()?;
        Some(Self {
            demand,
            waited: u16::from_le_bytes(waited),
            report: Report::padded(report),
        })
    }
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

    /// How many bytes its news takes.
    pub fn news_bytes(&self) -> usize {
        let bytes = |news: News| News::LEAST_BYTES + Report::trimmed(&news.report).len();
        self.news.map_or(0, bytes)
    }

    pub fn encode(&self) -> impl Deref<Target = [u8]> + use<> {
        let mut bytes = SmallVec::<[u8; 32]>::new();
        if let Some(news) = &self.news {
            let fields = (news.demand, news.waited.to_le_bytes());
            bytes = postcard::to_extend(&fields, bytes).expect("a vector has room");
            bytes.extend_from_slice(Report::trimmed(&news.report));
        }
        let news_bytes = bytes.len() as u8;
        bytes.extend_from_slice(&Six::of(self.handle).0);
        bytes.extend_from_slice(&Six::of(self.offset).0);
        bytes.push(news_bytes);
        bytes
    }

    /// Splits a data datagram into its header and its flow bytes.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (rest, &[news_bytes]) = datagram.split_last_chunk()?;
        let (rest, &offset) = rest.split_last_chunk()?;
        let (rest, &handle) = rest.split_last_chunk()?;
        let (payload, news) = rest.split_at(rest.len().checked_sub(news_bytes.into())?);
        let header = Self {
            handle: Six(handle).get(),
            offset: Six(offset).get(),
            news: match news.len() {
                0 => None,
                ..=News::MOST_BYTES => Some(News::decode(news)?),
                _ => return None,
            },
        };
        Some((header, payload))
    }
}
