//! A source's sum while an answer waits for it. Bursts add the bytes that they have read anyway, and
//! [`digests::sum`](super::digests::sum) reads the others.
//!
//! **Each byte counts once, and only from a read that its file's guard has vouched for.** Nobody claims bytes before
//! hashing them, so a thread that hangs or fails holds up no other. See `journal/passes.md`.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Mutex;

use tagflow_protocol::Digest;
use tagflow_protocol::transport::Ranges;
use tagflow_store::digest::Partial;

use super::{Opened, Stretch};

#[derive(Debug)]
struct Sums {
    /// Among the source's bytes.
    counted: Ranges,
    parts: Vec<Partial>,
}

impl Sums {
    fn lacks(&self, bytes: &Range<u64>) -> bool {
        self.counted.first_gap(bytes.clone()).as_ref() == Some(bytes)
    }

    /// Does nothing if any of the bytes have been counted meanwhile.
    fn add(&mut self, part: u32, bytes: Range<u64>, partial: Partial) {
        if self.lacks(&bytes) {
            // Where all receivers get the same bytes, there is one part.
            let part = (part as usize).min(self.parts.len() - 1);
            self.parts[part].merge(partial);
            self.counted.insert(bytes);
        }
    }
}

/// Bursts never wait for its lock, whose holder may have a low priority.
#[derive(Debug, Default)]
pub(super) struct Tally(Mutex<Option<Box<Sums>>>);

impl Tally {
    fn with<T>(&self, work: impl FnOnce(&mut Sums) -> T) -> Option<T> {
        self.0.lock().unwrap().as_deref_mut().map(work)
    }

    fn try_with<T>(&self, work: impl FnOnce(&mut Sums) -> T) -> Option<T> {
        self.0.try_lock().ok()?.as_deref_mut().map(work)
    }

    pub fn begin(&self, distinct_parts: usize) {
        self.0.lock().unwrap().get_or_insert_with(|| {
            Box::new(Sums {
                counted: Ranges::default(),
                parts: Vec::from_iter((0..distinct_parts).map(|_| Partial::default())),
            })
        });
    }

    /// The first bytes `within` these that have not been counted.
    pub fn first_gap(&self, within: Range<u64>) -> Option<Range<u64>> {
        self.with(|sums| sums.counted.first_gap(within))?
    }

    pub fn add(&self, part: u32, bytes: Range<u64>, partial: Partial) {
        self.with(|sums| sums.add(part, bytes, partial));
    }

    /// Ends it. Gives the digest of each distinct part, if all bytes have been counted.
    pub fn finish(&self, source: &Opened) -> Option<Vec<Digest>> {
        let sums = self.0.lock().unwrap().take()?;
        let lengths = (0..)
            .map(|part| source.part(part))
            .map(|it| it.end - it.start);
        let digests = sums.parts.iter().zip(lengths);
        digests.map(|(sum, length)| sum.finish(length)).collect()
    }
}

/// Where the stretch is in its source, if a tally lacks all of it. A source that has digests is read with no guard.
pub(super) fn wanted(stretch: &Stretch) -> Option<Range<u64>> {
    let Opened { digests, tally, .. } = stretch.source;
    let place = digests.is_empty().then(|| stretch.place())??;
    tally.try_with(|sums| sums.lacks(&place))?.then_some(place)
}

/// Counts what is [`wanted`] of stretches that have been read into `buffers`.
pub(super) fn count(stretches: &[Stretch], buffers: &[IoSliceMut]) {
    let (mut buffers, mut rest) = (buffers.iter(), &[][..]);
    for stretch in stretches {
        let mut left = stretch.length() as usize;
        let pieces = std::iter::from_fn(|| {
            if rest.is_empty() && left > 0 {
                rest = buffers.next()?;
            }
            let piece = rest.split_off(..left.min(rest.len()))?;
            let is_over = left == 0;
            left -= piece.len();
            (!is_over).then_some(piece)
        });
        let Some(place) = wanted(stretch) else {
            pieces.for_each(drop);
            continue;
        };
        let part = stretch.source.part(stretch.part);
        let partial = Partial::of_scattered(part.end - part.start, stretch.bytes.start, pieces);
        (stretch.source.tally).try_with(|sums| sums.add(stretch.part, place, partial));
    }
}
