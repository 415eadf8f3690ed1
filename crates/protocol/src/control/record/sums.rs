//! Sums of digests, by which the versions of a coflow's sources are compared.
//!
//! A flow's *term* is a hash of its name, length and digest. A source's sum adds the terms of its flows,
//! and a receiver's adds those of the flows that it has saved. The verdict records both kinds, so a
//! sender that remembers nothing can still show that a source is unchanged.

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::term_list;
use crate::{Digest, FlowId};

/// A source with more flows than this is *wide*, and is summed by its sender. That takes one more hop,
/// and spares the steward a digest for each flow. See `journal/source-sums.md`.
pub const MOST_NARROW_FLOWS: usize = 32;

/// A flow's part in a sum of digests. Such sums are stored, so no release may change this.
pub fn content_term(flow: FlowId, length: u64, digest: Digest) -> Digest {
    let name = u128::from(flow.batch) << 96 | u128::from(flow.index) << 64 | u128::from(length);
    xxh3_128([name.to_be_bytes(), digest.0].as_flattened()).into()
}

/// A flow's part in [`ContentSum::Crcs`].
pub fn crc_term(flow: FlowId, crc32c: u32) -> u32 {
    let name = u64::from(flow.batch) << 32 | u64::from(flow.index);
    xxh3_64(
        [name, 0, crc32c.into()]
            .map(u64::to_le_bytes)
            .as_flattened(),
    ) as u32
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

/// A source's first flow, and its sum.
pub type SourceSum = (FlowId, Digest);

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum SourceSums {
    /// The coflow is not complete, or completed under an earlier disk format and has yet to get them.
    #[n(0)]
    #[default]
    Unknown,
    #[n(1)]
    Inline(#[n(0)] Box<[SourceSum]>),
    /// The first flow of each page in the log.
    #[n(2)]
    Paged(#[n(0)] Box<[FlowId]>),
}

/// A flow, and by how much its term at one receiver has changed.
pub type Summand = (FlowId, Digest);

/// A piece of one receiver's list of summands. It replaces the list from `start` on, so a repeat does
/// no harm, and a receiver that restarts simply begins again.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Summands {
    #[n(0)]
    pub start: u32,
    #[cbor(n(1), with = "term_list")]
    pub parts: Vec<Summand>,
}

impl Summands {
    /// Leaves the list alone if an earlier piece is missing.
    pub fn add_to(mut self, list: &mut Vec<Summand>) {
        if self.start as usize <= list.len() {
            list.truncate(self.start as usize);
            list.append(&mut self.parts);
        }
    }
}

/// What a member has found of its sources' sums, and of its flows' terms.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Sums {
    /// See [`Report::routed`](crate::control::message::Report::routed).
    #[n(0)]
    pub routed: u32,
    #[n(1)]
    pub received: Option<Summands>,
    /// Of sources that have been opened once: wide ones, and those that an answer waits for.
    #[cbor(n(2), with = "term_list")]
    pub firsts: Vec<SourceSum>,
    /// Of sources that have been opened again, and offer nothing until the log has these sums.
    #[n(3)]
    pub reopened: Vec<SourceSum>,
}
