//! The bytes that a replay, a benchmark or a comparison sends.
//!
//! Writing every flow's own file would take as long as the run. So all flows are cut from one file
//! of pseudo-random bytes, each sender entry's from a different place. A flow that is swapped,
//! shifted or left over from another run then passes its check with odds of one in `SLACK_BYTES`.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

/// The range of places at which a sender entry can start.
const SLACK_BYTES: u64 = 64 << 20;
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub struct Pool {
    pub seed: u64,
}

impl Pool {
    /// The size of a pool that sender entries of up to `longest` bytes fit in.
    pub fn bytes(longest: u64) -> u64 {
        longest + SLACK_BYTES
    }

    /// Where a sender entry's flows start. They follow each other.
    pub fn start(self, stage: usize, sender: usize) -> u64 {
        mix(self.draw(stage) ^ sender as u64) % SLACK_BYTES
    }

    /// A random number that every machine of a run agrees on.
    pub fn draw(self, stage: usize) -> u64 {
        mix(!self.seed ^ mix(stage as u64))
    }

    /// Writes and syncs the file, so that its writeback does not compete with the run.
    pub fn write(self, path: &Path, longest: u64) -> io::Result<()> {
        let mut file = io::BufWriter::with_capacity(1 << 20, File::create(path)?);
        let mut block = [0; BLOCK_BYTES];
        for offset in (0..Self::bytes(longest)).step_by(BLOCK_BYTES) {
            self.fill(offset / 8, &mut block);
            file.write_all(&block)?;
        }
        file.into_inner()?.sync_all()
    }

    /// How many of `bytes` differ from the pool's at `offset`. It reads no file, so a check does
    /// not depend on what the senders read.
    pub fn mismatches(self, offset: u64, bytes: &[u8]) -> u64 {
        let mut block = [0; BLOCK_BYTES + 8];
        let skip = (offset % 8) as usize;
        let mut wrong = 0;
        for (word, found) in (offset / 8..)
            .step_by(BLOCK_BYTES / 8)
            .zip(bytes.chunks(BLOCK_BYTES))
        {
            self.fill(word, &mut block[..(skip + found.len()).next_multiple_of(8)]);
            let expected = &block[skip..skip + found.len()];
            if expected != found {
                wrong += expected.iter().zip(found).filter(|(a, b)| a != b).count() as u64;
            }
        }
        wrong
    }

    fn fill(self, first_word: u64, block: &mut [u8]) {
        for (word, bytes) in (first_word..).zip(block.chunks_exact_mut(8)) {
            bytes.copy_from_slice(&mix(self.seed.wrapping_add(word)).to_le_bytes());
        }
    }
}

/// SplitMix64's output for a counter, so any place in the sequence can be reached at once.
pub fn mix(counter: u64) -> u64 {
    let mut z = counter.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_passes_the_right_bytes_and_no_others() {
        let pool = Pool { seed: 5 };
        let mut file = vec![0; 40_000];
        pool.fill(0, &mut file);
        for (start, end) in [(0, 0), (0, 4096), (3, 9), (4093, 30_001)] {
            assert_eq!(pool.mismatches(start as u64, &file[start..end]), 0);
        }
        assert!(pool.mismatches(8, &file[..1000]) > 900, "shifted");
        assert!(
            Pool { seed: mix(5) }.mismatches(0, &file[..1000]) > 900,
            "another run's"
        );
        file[29_999] ^= 1;
        assert_eq!(pool.mismatches(11, &file[11..30_000]), 1);
    }
}
