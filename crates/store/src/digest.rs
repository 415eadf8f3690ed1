//! The digest of a flow, taken from pieces that come in any order and are cut anywhere.
//!
//! A flow is a series of blocks. Each block's XXH3-128 is hashed again with the block's number, and
//! the results are added. Digests are stored, so no release may change this.

use std::ops::Range;

use tagflow_protocol::Digest;
use twox_hash::XxHash3_128;

/// Smaller blocks cost more for each byte, and larger ones more at each cut (journal/content.md).
const BLOCK_BYTES: u64 = 4 << 10;

pub fn of(bytes: &[u8]) -> Digest {
    Partial::of(bytes.len() as u64, 0, bytes).sum
}

/// The part of `bytes` at `offset` that is whole blocks, in a flow of `length` bytes.
pub(crate) fn whole_blocks(length: u64, offset: u64, bytes: usize) -> Range<usize> {
    let start = bytes.min((offset.wrapping_neg() % BLOCK_BYTES) as usize);
    match offset + bytes as u64 == length {
        true => start..bytes,
        false => start..bytes - (bytes - start) % BLOCK_BYTES as usize,
    }
}

/// Whether two offsets of a flow lie in one block.
pub(crate) fn share_block(a: u64, b: u64) -> bool {
    a / BLOCK_BYTES == b / BLOCK_BYTES
}

/// What some pieces of one flow give towards its digest. No two of them may overlap.
#[derive(Debug, Default)]
pub struct Partial {
    /// Of the blocks that the pieces cover.
    sum: Digest,
    bytes: u64,
    /// The blocks that they cover in part.
    edges: Vec<Edge>,
}

#[derive(Debug)]
struct Edge {
    number: u64,
    /// The whole block, with zeros where it is not known.
    block: Box<[u8]>,
    /// The known bytes all lie in this.
    span: Range<usize>,
    known_bytes: usize,
}

impl Partial {
    /// Of the piece at `offset` in a flow of `length` bytes.
    pub fn of(length: u64, offset: u64, piece: &[u8]) -> Self {
        let mut partial = Self::default();
        partial.add(length, offset, piece);
        partial
    }

    pub fn add(&mut self, length: u64, mut offset: u64, mut piece: &[u8]) {
        self.bytes += piece.len() as u64;
        while !piece.is_empty() {
            let (number, skip) = (offset / BLOCK_BYTES, (offset % BLOCK_BYTES) as usize);
            let size = BLOCK_BYTES.min(length - number * BLOCK_BYTES) as usize;
            let bytes;
            (bytes, piece) = piece.split_at(piece.len().min(size - skip));
            offset += bytes.len() as u64;
            if bytes.len() == size {
                self.add_block(number, bytes);
            } else {
                self.add_edge(Edge::new(number, size, skip..skip + bytes.len(), bytes));
            }
        }
    }

    /// Adds parts of one block, in order. If they make it up, it takes no memory.
    pub(crate) fn add_parts<'a>(
        &mut self,
        length: u64,
        parts: impl Iterator<Item = (u64, &'a [u8])>,
    ) {
        let (mut run, mut start, mut end) = ([0; BLOCK_BYTES as usize], 0, 0);
        for (offset, part) in parts {
            if offset != end {
                self.add(length, start, &run[..(end - start) as usize]);
                (start, end) = (offset, offset);
            }
            run[(end - start) as usize..][..part.len()].copy_from_slice(part);
            end += part.len() as u64;
        }
        self.add(length, start, &run[..(end - start) as usize]);
    }

    pub fn merge(&mut self, other: Self) {
        self.sum = self.sum.plus(other.sum);
        self.bytes += other.bytes;
        other.edges.into_iter().for_each(|edge| self.add_edge(edge));
    }

    /// The flow's digest, if the pieces make up its `length` bytes.
    pub fn finish(&self, length: u64) -> Option<Digest> {
        (self.bytes == length && self.edges.is_empty()).then_some(self.sum)
    }

    /// How many blocks it keeps in memory.
    pub(crate) fn edge_count(&self) -> usize {
        self.edges.len()
    }

    fn add_block(&mut self, number: u64, block: &[u8]) {
        let mut keyed = [0; 24];
        keyed[..16].copy_from_slice(&XxHash3_128::oneshot(block).to_le_bytes());
        keyed[16..].copy_from_slice(&number.to_le_bytes());
        self.sum = self.sum.plus(XxHash3_128::oneshot(&keyed).into());
    }

    fn add_edge(&mut self, new: Edge) {
        let at = match (self.edges).binary_search_by_key(&new.number, |edge| edge.number) {
            Ok(at) => at,
            Err(at) => return self.edges.insert(at, new),
        };
        let edge = &mut self.edges[at];
        let bytes = edge.block[new.span.clone()].iter_mut();
        (bytes.zip(&new.block[new.span.clone()])).for_each(|(byte, new)| *byte |= new);
        edge.span = edge.span.start.min(new.span.start)..edge.span.end.max(new.span.end);
        edge.known_bytes += new.known_bytes;
        if edge.known_bytes == edge.block.len() {
            let Edge { number, block, .. } = self.edges.remove(at);
            self.add_block(number, &block);
        }
    }
}

impl Edge {
    fn new(number: u64, size: usize, place: Range<usize>, bytes: &[u8]) -> Self {
        let mut block = vec![0; size].into_boxed_slice();
        block[place.clone()].copy_from_slice(bytes);
        Self {
            number,
            block,
            span: place,
            known_bytes: bytes.len(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_give_the_digest_of_the_whole_however_they_are_cut_and_ordered() {
        let mut rng = fastrand::Rng::with_seed(1);
        for length in [1, 2, 4_095, 4_096, 4_097, 8_192, 30_000, 100_001] {
            let bytes: Vec<u8> = (0..length).map(|_| rng.u8(..)).collect();
            for cuts in [1, 3, 40] {
                let mut cuts: Vec<_> = (0..cuts).map(|_| rng.usize(..length)).collect();
                cuts.extend([0, length]);
                cuts.sort_unstable();
                cuts.dedup();
                let mut pieces: Vec<_> = cuts.windows(2).map(|cut| cut[0]..cut[1]).collect();
                rng.shuffle(&mut pieces);
                let (mut whole, length) = (Partial::default(), length as u64);
                for piece in pieces {
                    assert_eq!(whole.finish(length), None);
                    whole.merge(Partial::of(length, piece.start as u64, &bytes[piece]));
                }
                assert_eq!(whole.finish(length), Some(of(&bytes)));
            }
        }
    }

    #[test]
    fn blocks_count_by_their_place_and_length() {
        let (a, b) = ([1; 4_096], [2; 4_096]);
        assert_ne!(of(&[a, b].concat()), of(&[b, a].concat()));
        assert_ne!(of(&[0; 4_096]), of(&[0; 4_097]));
        assert_ne!(of(&[]), of(&[0]));
    }

    #[test]
    fn the_digest_keeps_its_value() {
        let bytes: Vec<u8> = (0..10_000).map(|n| n as u8).collect();
        assert_eq!(u128::from(of(&bytes)), 0x2bf7eab0fe27d32f0eb54898d4e4ce2f);
    }
}
