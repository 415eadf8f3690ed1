//! Small flows between two hosts, which move as one.
//!
//! A *bundle* is its flows' bytes end to end. It has one offer, one place in each queue, and one
//! acknowledgement. It exists only on the wire: each flow is read, stored, digested and reported by
//! itself, and is in at most one bundle at each end. Whatever concerns only one of them takes that
//! one out first, so the rules for single flows decide all but the plain case.
//!
//! `journal/bundles.md` has the measurements behind its numbers.

use std::ops::Range;

use crate::{FlowId, FlowMeta};

/// A longer flow gains little from sharing its messages.
pub const MOST_FLOW_BYTES: u64 = 256 << 10;
pub const MOST_BYTES: u64 = 1 << 20;
/// The digests of so many fit the smallest datagram.
pub const MOST_FLOWS: usize = 64;
/// So many flows add as many control bytes as a flow takes alone.
pub const FLOWS_PER_ASK: u32 = 4;

/// A flow in a bundle's offer. All are of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub flow: FlowId,
    pub meta: FlowMeta,
}

/// For flows of these lengths, gives the number of each that has some of the bundle's `bytes`, and
/// which of its own bytes those are.
pub fn cut(
    lengths: impl Iterator<Item = u64>,
    bytes: Range<u64>,
) -> impl Iterator<Item = (usize, Range<u64>)> {
    let Range { start, end } = bytes;
    let places = places(lengths).take_while(move |place| place.start < end);
    places.enumerate().filter_map(move |(number, place)| {
        let (from, to) = (start.max(place.start), end.min(place.end));
        (from < to).then(|| (number, from - place.start..to - place.start))
    })
}

/// Where flows of these lengths lie in their bundle.
pub fn places(lengths: impl Iterator<Item = u64>) -> impl Iterator<Item = Range<u64>> {
    lengths.scan(0, |end, length| {
        *end += length;
        Some(*end - length..*end)
    })
}
