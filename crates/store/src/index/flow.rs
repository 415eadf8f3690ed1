//! What the index knows of one flow.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{Checksums, FlowKey, FlowMeta};

use super::{STRIDE, SegmentId};
use crate::crc;
use crate::digest::Partial;

/// A run of a flow's bytes that lies in one place, under one checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// In the flow.
    pub offset: u64,
    pub segment: SegmentId,
    /// In the segment.
    pub position: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn place(&self) -> std::ops::Range<u32> {
        self.position..self.position + self.length
    }
}

/// How far extents that are sorted by offset go from a flow's start, with no gap.
pub fn reach(extents: &[Extent]) -> u64 {
    let reachable = |end: u64, next: &Extent| match next.offset <= end {
        true => Ok(end.max(next.end())),
        false => Err(end),
    };
    let reached = extents.iter().try_fold(0, reachable);
    reached.unwrap_or_else(|end| end)
}

/// Those of them that start at `offset`.
pub fn starting_at(extents: &[Extent], offset: u64) -> impl Iterator<Item = &Extent> {
    let first = extents.partition_point(|e| e.offset < offset);
    (extents[first..].iter()).take_while(move |e| e.offset == offset)
}

pub struct Flow {
    pub meta: FlowMeta,
    /// By offset. Those of different boots may overlap, and then the first of them counts.
    pub extents: SmallVec<[Extent; 2]>,
    /// Of an empty flow: where a frame names it, as an extent of no bytes. That frame is kept, so that
    /// the flow can be found without the journal.
    pub anchor: Option<Box<Extent>>,
    /// Of all its bytes, once they are here.
    pub sums: Option<Checksums>,
    /// Its replacement has [had](crate::catalog::salvage) what could be had of it.
    pub salvaged: bool,
    /// Towards its digest, while this boot has seen every byte that it has.
    pub(super) partial: Option<Box<Partial>>,
}

impl Flow {
    pub(super) fn new(meta: FlowMeta, extents: &[Extent]) -> Self {
        Self {
            meta,
            extents: SmallVec::from_slice(extents),
            anchor: None,
            sums: None,
            salvaged: false,
            partial: None,
        }
    }

    /// The bytes held from the start, with no gap.
    pub fn durable(&self) -> u64 {
        reach(&self.extents)
    }

    pub fn is_whole(&self) -> bool {
        self.durable() >= self.meta.length
    }

    /// All that it holds in the segments.
    pub fn places(&self) -> impl Iterator<Item = &Extent> {
        self.extents.iter().chain(self.anchor.as_deref())
    }

    pub fn stored_as(&self, key: FlowKey) -> StoredFlow {
        StoredFlow {
            key,
            meta: self.meta,
            durable: self.durable(),
            sums: self.sums,
        }
    }

    pub(super) fn edge_count(&self) -> usize {
        self.partial
            .as_ref()
            .map_or(0, |partial| partial.edge_count())
    }

    pub(super) fn sum_up(&mut self) {
        self.sums = self.chain_checksums().map(|crc32c| Checksums {
            crc32c,
            digest: (self.partial.take()).and_then(|partial| partial.finish(self.meta.length)),
        });
    }

    /// Joins the checksums of extents that lie end to end from the flow's first byte to its last.
    /// A whole flow lacks such a chain only if several boots left it overlapping pieces.
    fn chain_checksums(&self) -> Option<u32> {
        let length = self.meta.length;
        let Some(last_byte) = length.checked_sub(1) else {
            return Some(0);
        };
        let ends = |extent: &Extent| extent.end() == length;
        if !self.extents_from(last_byte).iter().any(ends) || self.durable() < length {
            return None;
        }
        // Where each chain so far ends, and its checksum.
        let mut chains = SmallVec::<[(u64, u32); 4]>::from_slice(&[(0, 0)]);
        for extent in &self.extents {
            chains.retain(|chain| chain.0 >= extent.offset);
            if let Some(&(_, before)) = chains.iter().find(|chain| chain.0 == extent.offset) {
                let joined = crc::join(before, extent.checksum, extent.length);
                chains.push((extent.end(), joined));
            }
        }
        Some(chains.iter().find(|chain| chain.0 == length)?.1)
    }

    /// Its extents of just these bytes, wherever they lie.
    pub fn twins(&self, of: &Extent) -> impl Iterator<Item = &Extent> {
        let same_start = self.extents_at(of.offset);
        same_start.filter(|extent| (extent.length, extent.checksum) == (of.length, of.checksum))
    }

    /// The extents that start at `offset`.
    pub fn extents_at(&self, offset: u64) -> impl Iterator<Item = &Extent> {
        starting_at(&self.extents, offset)
    }

    /// The extents that may hold bytes at or after `offset`.
    pub fn extents_from(&self, offset: u64) -> &[Extent] {
        let floor = offset - offset % STRIDE;
        &self.extents[self.extents.partition_point(|extent| extent.offset < floor)..]
    }
}
