//! Small flows between two hosts, which move as one.
//!
//! A *bundle* is its flows' bytes end to end. It has one offer, one place in each queue, and one
//! acknowledgement. It exists only on the wire: each flow is read, stored, digested and reported by
//! itself, and is in at most one bundle at each end. Whatever concerns only one of them takes that
//! one out first, so the rules for single flows decide all but the plain case.
//!
//! `journal/bundles.md` and `journal/cost-of-a-flow.md` have the measurements behind its numbers.

use std::ops::{Deref, Range};

use super::budget::ASK_BYTES;
use super::config::Config;
use crate::{FlowId, FlowMeta};

/// A longer flow gains little from sharing its messages.
pub const MOST_FLOW_BYTES: u64 = 256 << 10;
/// An offer seldom has room for more.
pub const MOST_FLOWS: usize = 255;
/// A bundle is acknowledged only at its end, so it holds so many quanta at most, or else so many bytes.
const MOST_WEIGHT: (u64, u64) = (16, FLOWS_PER_ANSWER as u64 * ASK_BYTES as u64);
/// The digests of so many flows fit the smallest datagram.
pub const FLOWS_PER_ANSWER: usize = 64;
/// So many flows add as many control bytes as a flow takes alone.
pub const FLOWS_PER_ASK: u32 = 4;

/// A flow in a bundle's offer. All are of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub flow: FlowId,
    pub meta: FlowMeta,
}

/// What a flow counts for in a bundle. A slow link has no budget for the offer of many tiny ones at once.
pub fn weight(length: u64) -> u64 {
    length.max(ASK_BYTES.into())
}

pub fn most_weight(config: &Config) -> u64 {
    (MOST_WEIGHT.0 * config.quantum()).max(MOST_WEIGHT.1)
}

/// A bundle's flows, and where each lies in it.
#[derive(Debug, PartialEq, Eq)]
pub struct Lineup<T> {
    flows: Box<[T]>,
    /// Where each starts, and where the last ends.
    bounds: Box<[u64]>,
}

impl<T> Lineup<T> {
    pub fn new(flows: impl Into<Box<[T]>>, length: impl Fn(&T) -> u64) -> Self {
        let (flows, mut end) = (flows.into(), 0);
        let lengths = [0].into_iter().chain(flows.iter().map(length));
        let bounds = Box::from_iter(lengths.map(|length| {
            end += length;
            end
        }));
        Self { flows, bounds }
    }

    pub fn bytes(&self) -> u64 {
        self.bounds[self.flows.len()]
    }

    pub fn place(&self, number: usize) -> Range<u64> {
        self.bounds[number]..self.bounds[number + 1]
    }

    /// The number of each flow that has some of the bundle's `bytes`, and which of its own bytes those are.
    pub fn cut(&self, bytes: Range<u64>) -> impl Iterator<Item = (usize, Range<u64>)> {
        let Range { start, end } = bytes;
        let first = self.bounds[1..].partition_point(|&bound| bound <= start);
        let places = (first..self.flows.len()).map(|number| (number, self.place(number)));
        let places = places.take_while(move |(_, place)| place.start < end);
        places.filter_map(move |(number, place)| {
            let (from, to) = (start.max(place.start), end.min(place.end));
            (from < to).then(|| (number, from - place.start..to - place.start))
        })
    }
}

impl<T> Deref for Lineup<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.flows
    }
}

impl Lineup<Row> {
    pub fn of_rows(rows: impl Into<Box<[Row]>>) -> Self {
        Self::new(rows, |row| row.meta.length)
    }
}

#[cfg(test)]
#[test]
fn every_byte_of_a_cut_is_found_in_its_own_flow() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let lengths = Vec::from_iter((0..rng.usize(1..9)).map(|_| rng.u64(..4)));
        let own = |(number, &length)| (0..length).map(move |at| (number, at));
        let all = Vec::from_iter(lengths.iter().enumerate().flat_map(own));
        let (lineup, start) = (Lineup::new(lengths, |&it| it), rng.usize(..=all.len()));
        let end = rng.usize(start..=all.len());
        let cuts = Vec::from_iter(lineup.cut(start as u64..end as u64));
        assert!(cuts.iter().all(|it| !it.1.is_empty()));
        let found = cuts
            .into_iter()
            .flat_map(|(n, bytes)| bytes.map(move |at| (n, at)));
        assert_eq!(Vec::from_iter(found), all[start..end]);
    }
}
