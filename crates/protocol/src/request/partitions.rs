//! Which flows have a range of partitions: see [`Source::Ranges`](crate::manifest::Source::Ranges).

use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Encode};

use crate::{FlowId, Run};

#[derive(Clone, Debug, Encode, Decode)]
pub struct PartitionQuery {
    #[n(0)]
    pub partitions: Range<u32>,
    /// `None` is all that the coflow ends with.
    #[n(1)]
    pub batches: Option<Vec<u32>>,
}

/// The flows to one receiver of a shuffle, in each of the batches that have such a shuffle in the same place.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Column {
    #[n(0)]
    pub batches: Vec<RangeInclusive<u32>>,
    #[n(1)]
    pub first: u32,
    #[n(2)]
    pub count: u32,
    #[n(3)]
    pub stride: u32,
    /// All that each of the flows has.
    #[n(4)]
    pub partitions: Range<u32>,
}

impl Column {
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.batches.iter().cloned().flatten().map(|batch| Run {
            first: FlowId {
                batch,
                index: self.first,
            },
            count: self.count,
            stride: self.stride,
        })
    }
}
