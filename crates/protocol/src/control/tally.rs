//! A checksum over a set of flows, by which the two ends of a coflow are compared.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Digest, FlowId, FlowMeta};

/// Counts flows, and sums a hash of each one's name, length and source stamp. Senders' and
/// receivers' tallies add up to the same only if they mean the same versions of the same flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub flows: u32,
    pub sum: u32,
}

impl Tally {
    pub fn of(flow: FlowId, meta: FlowMeta) -> Self {
        let digest = || meta.stamp.digest().map_or(0, u128::from) as u64;
        Self::of_words(
            flow,
            meta.length,
            meta.stamp.opening().unwrap_or_else(digest),
        )
    }

    fn of_words(flow: FlowId, first: u64, second: u64) -> Self {
        let name = u64::from(flow.batch) << 32 | u64::from(flow.index);
        let words = [name, first, second].map(u64::to_le_bytes);
        let sum = xxh3_64(words.as_flattened()) as u32;
        Self { flows: 1, sum }
    }

    /// A flow's part in [`ContentSum::Crcs`].
    pub fn of_crc(flow: FlowId, crc32c: u32) -> Self {
        Self::of_words(flow, 0, crc32c.into())
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            flows: self.flows.wrapping_add(other.flows),
            sum: self.sum.wrapping_add(other.sum),
        }
    }

    pub fn minus(self, other: Self) -> Self {
        Self {
            flows: self.flows.wrapping_sub(other.flows),
            sum: self.sum.wrapping_sub(other.sum),
        }
    }
}

/// What a verdict records of the bytes of all one receiver's flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentSum {
    Digests(Digest),
    /// All that disk format 2 has.
    Crcs(u32),
}

/// A flow's part in a sum of digests. Such sums are stored, so no release may change this.
pub fn content_term(flow: FlowId, length: u64, digest: Digest) -> Digest {
    let name = u128::from(flow.batch) << 96 | u128::from(flow.index) << 64 | u128::from(length);
    xxh3_128([name.to_be_bytes(), digest.0].as_flattened()).into()
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), Self::plus)
    }
}
