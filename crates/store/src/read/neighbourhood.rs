//! Brings the surroundings of scattered reads into the page cache, where the next readers find their flows.
//!
//! `journal/store-reading.md` and `journal/reading-small-flows.md` have the measurements behind its numbers.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;

use crate::disk::File;
use crate::index::SegmentId;
use crate::latch::Latch;
use crate::storage::Storage;

pub const NEIGHBOURHOOD: usize = 512 << 10;
/// Neighbourhoods are read ahead in *stretches* of so many, which take a quarter less CPU than singly.
const STRETCH: usize = 4;
/// Only so many threads read ahead, or can hang in doing so.
const MOST_AHEAD: usize = 4;
/// About so many stretches are remembered, for so long. Their pages may go, or be written over.
const REMEMBERED: (usize, Duration) = (256, Duration::from_millis(250));

/// A segment, and a stretch's number in it.
type Stretch = (SegmentId, usize);

#[derive(Clone, Copy)]
struct Note {
    stretch: Stretch,
    at: Instant,
    /// The kernel has been asked for all of it.
    is_advised: bool,
}

/// The stretches that have lately been left to a thread that reads ahead. Each such thread has a reference.
pub struct ReadsAhead(Latch<Vec<Option<Note>>>);

impl Default for ReadsAhead {
    fn default() -> Self {
        Self(Latch::new(vec![None; REMEMBERED.0]))
    }
}

impl ReadsAhead {
    fn place_of(stretch: Stretch) -> usize {
        FxBuildHasher.hash_one(stretch) as usize % REMEMBERED.0
    }

    fn find(&self, now: Instant, stretch: Stretch) -> Option<Note> {
        let note = self.0.lock()[Self::place_of(stretch)];
        note.filter(|it| it.stretch == stretch && now < it.at + REMEMBERED.1)
    }

    fn note(&self, at: Instant, stretch: Stretch, is_advised: bool) {
        self.0.lock()[Self::place_of(stretch)] = Some(Note {
            stretch,
            at,
            is_advised,
        });
    }

    /// Starts reading the neighbourhoods of these places, which are in order. Readers are working through
    /// those that were cached already, so it returns the stretches that they will come to.
    pub fn prefetch<'a>(
        &self,
        now: Instant,
        (segment, file): (SegmentId, &dyn File),
        places: impl Iterator<Item = &'a Range<usize>>,
    ) -> Vec<Stretch> {
        let (mut reached, mut next) = (0, Vec::new());
        for place in places {
            let end = place.end.div_ceil(NEIGHBOURHOOD);
            for number in reached.max(place.start / NEIGHBOURHOOD)..end {
                let note = self.find(now, (segment, number / STRETCH));
                if note.is_some_and(|it| it.is_advised) || bring(file, number..number + 1) {
                    next.push((segment, (number + STRETCH / 2) / STRETCH + 1));
                }
            }
            reached = end;
        }
        next.dedup();
        next.retain(|&it| self.find(now, it).is_none());
        next
    }
}

fn start_of(number: usize) -> u64 {
    (number * NEIGHBOURHOOD) as u64
}

/// Advice looks up every page, which takes far longer than reading a short flow. So neighbourhoods get none
/// if the last one's first byte is cached. Returns whether it was.
fn bring(file: &dyn File, numbers: Range<usize>) -> bool {
    let is_cached = file.is_cached(start_of(numbers.end - 1));
    if !is_cached {
        file.prefetch(start_of(numbers.start), start_of(numbers.len()));
    }
    is_cached
}

/// Stretches that no reader waits for yet.
#[derive(Default)]
pub struct ReadAhead(Vec<(Box<dyn File>, Vec<Stretch>)>);

impl ReadAhead {
    pub fn add(&mut self, file: Box<dyn File>, stretches: Vec<Stretch>) {
        if !stretches.is_empty() {
            self.0.push((file, stretches));
        }
    }

    pub fn start(self, storage: &Storage) {
        let all = storage.reads_ahead.clone();
        if self.0.is_empty() || Arc::strong_count(&all) > MOST_AHEAD + 1 {
            return;
        }
        let now = Instant::now();
        for &stretch in self.0.iter().flat_map(|it| &it.1) {
            all.note(now, stretch, false);
        }
        storage.readers.run(move || {
            for (file, stretches) in self.0 {
                for stretch @ (_, number) in stretches {
                    let was_cached = bring(&*file, number * STRETCH..(number + 1) * STRETCH);
                    all.note(now, stretch, !was_cached);
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// A file that is all cached, and counts the questions about that.
    #[derive(Default)]
    struct Cached(AtomicUsize);

    impl File for Cached {
        fn is_cached(&self, _: u64) -> bool {
            self.0.fetch_add(1, Relaxed);
            true
        }
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
            unreachable!()
        }
        fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn sync(&self) -> io::Result<()> {
            unreachable!()
        }
        fn size(&self) -> io::Result<u64> {
            unreachable!()
        }
        fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
            unreachable!()
        }
        fn reserve(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn check_sole_use(&self) -> io::Result<()> {
            unreachable!()
        }
        fn truncate(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn punch(&self, _: u64, _: u64) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn a_stretch_that_has_just_been_read_ahead_is_not_asked_about_again() {
        let (all, file, now) = (ReadsAhead::default(), Cached::default(), Instant::now());
        let read = |now, segment| {
            let next = all.prefetch(now, (segment, &file), [0..9, 20..29].iter());
            (file.0.swap(0, Relaxed), next)
        };
        assert_eq!(read(now, 7), (1, vec![(7, 1)]));
        (0..2).for_each(|number| all.note(now, (7, number), false));
        assert_eq!(read(now, 7), (1, vec![]));
        all.note(now, (7, 0), true);
        assert_eq!(read(now, 7), (0, vec![]));
        assert_eq!(read(now, 8), (1, vec![(8, 1)]));
        assert_eq!(read(now + REMEMBERED.1, 7), (1, vec![(7, 1)]));
    }
}
