//! What a complete coflow's register says of the bytes of each source. It lasts as the verdict does,
//! so a sender that remembers nothing can still show that a source is unchanged.

use minicbor::{Decode, Encode};

use crate::{Digest, FlowId};

/// A source with more flows than this is summed by its sender. That takes one more hop, and spares
/// the steward a digest for each flow. See `journal/source-sums.md`.
pub const MOST_NARROW_FLOWS: usize = 32;

/// A source's first flow, and the sum of [`content_term`](super::tally::content_term) over its flows.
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

/// What one member adds to the sums of some sources. Each part is under any flow of its source.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Summands {
    /// The low bits of the total that it sent before. If the steward has others, these are a repeat.
    #[n(0)]
    pub before: u32,
    #[n(1)]
    pub parts: Vec<(FlowId, Digest)>,
}

impl Summands {
    /// What `before` must be in the next.
    pub fn after(&self) -> u32 {
        let low = self.parts.iter().map(|part| u128::from(part.1) as u32);
        low.fold(self.before, u32::wrapping_add)
    }
}
