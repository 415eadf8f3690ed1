//! A checksum over a set of flows, by which the two ends of a coflow are compared.

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Digest, FlowId, FlowMeta, codec};

/// Counts flows, and sums a hash of each one's name, length and source stamp. Senders' and
/// receivers' tallies add up to the same only if they mean the same versions of the same flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub flows: u32,
    /// The lowest 32 bits of the sum, which are all that disk format 2 has, and the other 96.
    pub sum: u32,
    upper: [u8; 12],
}

// Most reports have a tally of no flows, whose sum takes one byte this way.
impl<C> Encode<C> for Tally {
    fn encode<W: Write>(&self, e: &mut Encoder<W>, ctx: &mut C) -> codec::Written<W> {
        let sum = Some(self.whole_sum()).filter(|&sum| sum != 0);
        (self.flows, sum.map(Digest::from)).encode(e, ctx)
    }
}

impl<'b, C> Decode<'b, C> for Tally {
    fn decode(d: &mut Decoder<'b>, ctx: &mut C) -> Result<Self, decode::Error> {
        let (flows, sum): (u32, Option<Digest>) = d.decode_with(ctx)?;
        Ok((flows, sum.map_or(0, u128::from)).into())
    }
}

impl From<(u32, u128)> for Tally {
    fn from((flows, sum): (u32, u128)) -> Self {
        let [_, _, _, _, upper @ ..] = sum.to_le_bytes();
        let sum = sum as u32;
        Self { flows, sum, upper }
    }
}

impl Tally {
    pub fn of(flow: FlowId, meta: FlowMeta) -> Self {
        let opening = || u128::from(meta.stamp.opening().unwrap_or(0)).into();
        let version = meta.stamp.digest().unwrap_or_else(opening);
        (1, content_term(flow, meta.length, version).into()).into()
    }

    /// From a sum of [`format_2_term`]s.
    pub const fn of_format_2(flows: u32, sum: u32) -> Self {
        let upper = [0; 12];
        Self { flows, sum, upper }
    }

    /// A flow's part in [`ContentSum::Crcs`].
    pub fn of_crc(flow: FlowId, crc32c: u32) -> Self {
        Self::of_format_2(1, format_2_term(flow, 0, crc32c.into()))
    }

    fn whole_sum(self) -> u128 {
        let mut bytes = u128::from(self.sum).to_le_bytes();
        bytes[4..].copy_from_slice(&self.upper);
        u128::from_le_bytes(bytes)
    }

    pub fn plus(self, other: Self) -> Self {
        let sum = self.whole_sum().wrapping_add(other.whole_sum());
        (self.flows.wrapping_add(other.flows), sum).into()
    }

    pub fn minus(self, other: Self) -> Self {
        let sum = self.whole_sum().wrapping_sub(other.whole_sum());
        (self.flows.wrapping_sub(other.flows), sum).into()
    }
}

/// A flow's part in the sums of disk format 2.
fn format_2_term(flow: FlowId, length: u64, stamp: u64) -> u32 {
    let name = u64::from(flow.batch) << 32 | u64::from(flow.index);
    xxh3_64([name, length, stamp].map(u64::to_le_bytes).as_flattened()) as u32
}

/// What a verdict records of the bytes of all one receiver's flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ContentSum {
    #[n(0)]
    Digests(#[n(0)] Digest),
    /// All that disk format 2 has.
    #[n(1)]
    Crcs(#[n(0)] u32),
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

#[test]
fn versions_differ_in_their_tallies_though_half_of_a_digest_or_32_bits_of_a_hash_agree() {
    use std::collections::HashSet;

    let (flow, length) = (FlowId { batch: 0, index: 0 }, 1);
    let stamps = (0..300_000u128).map(|n| crate::Stamp::Again((n << (n % 2 * 64)).into()));
    let sums = stamps.map(|stamp| Tally::of(flow, FlowMeta { length, stamp }).whole_sum());
    assert_eq!(sums.collect::<HashSet<_>>().len(), 300_000);
}
