//! What a burst is read from: some bytes of one flow, or of each of a bundle's.

use std::ops::Range;

use super::{Obstacle, Opened};

/// The work that a thread which may not wait does for a bundle's burst. See [`Opened::work`].
const PROMPT_WORK: usize = 128;

/// Some bytes of one receiver's part of a source.
#[derive(Clone)]
pub struct Stretch<'a> {
    pub token: u64,
    pub source: &'a Opened,
    pub part: u32,
    pub bytes: Range<u64>,
}

impl Stretch<'_> {
    pub fn length(&self) -> u32 {
        (self.bytes.end - self.bytes.start) as u32
    }

    /// Where they are among the source's bytes, unless they lie outside the part.
    pub(super) fn place(&self) -> Option<Range<u64>> {
        let part = self.source.part(self.part);
        let fits = self.bytes.end <= part.end - part.start;
        fits.then(|| part.start + self.bytes.start..part.start + self.bytes.end)
    }

    /// Whether they are of several flows, and in too many places for a thread that may not wait.
    pub(super) fn are_scattered(stretches: &[Self]) -> bool {
        let sources = stretches.chunk_by(|a, b| a.token == b.token);
        stretches.len() > 1 && sources.map(|it| it[0].source.work()).sum::<usize>() > PROMPT_WORK
    }

    /// What a burst of them has to wait for.
    pub fn obstacle(stretches: &[Self]) -> Obstacle {
        let each =
            (stretches.iter()).map(|it| it.source.obstacle(it.part, it.bytes.start, it.length()));
        let together = Self::are_scattered(stretches).then_some(Obstacle::Fragments);
        each.chain(together).min().unwrap_or(Obstacle::Other)
    }
}
