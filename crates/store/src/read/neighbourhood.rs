//! Brings the surroundings of scattered reads into the page cache, where the next readers find their flows.
//!
//! `journal/store-reading.md` and `journal/reading-small-flows.md` have the measurements behind its numbers.

use std::ops::Range;
use std::sync::Arc;

use crate::disk::File;
use crate::storage::Storage;

pub const NEIGHBOURHOOD: usize = 512 << 10;
/// Neighbourhoods are read ahead in *stretches* of so many, which take a quarter less CPU than singly.
const STRETCH: usize = 4;
/// Only so many threads read ahead, or can hang in doing so.
const MOST_AHEAD: usize = 4;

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

/// Starts reading the neighbourhoods of these places, which are in order. Readers are working through
/// those that were cached already, so it returns the stretches that they will come to.
pub fn prefetch<'a>(file: &dyn File, places: impl Iterator<Item = &'a Range<usize>>) -> Vec<usize> {
    let (mut reached, mut next) = (0, Vec::new());
    for place in places {
        let end = place.end.div_ceil(NEIGHBOURHOOD);
        for number in reached.max(place.start / NEIGHBOURHOOD)..end {
            next.extend(
                bring(file, number..number + 1).then_some((number + STRETCH / 2) / STRETCH + 1),
            );
        }
        reached = end;
    }
    next.dedup();
    next
}

/// Stretches that no reader waits for yet.
#[derive(Default)]
pub struct ReadAhead(Vec<(Box<dyn File>, Vec<usize>)>);

impl ReadAhead {
    pub fn add(&mut self, file: Box<dyn File>, numbers: Vec<usize>) {
        if !numbers.is_empty() {
            self.0.push((file, numbers));
        }
    }

    pub fn start(self, storage: &Storage) {
        let place = storage.reads_ahead.clone();
        if self.0.is_empty() || Arc::strong_count(&place) > MOST_AHEAD + 1 {
            return;
        }
        storage.readers.run(move || {
            for (file, numbers) in self.0 {
                for number in numbers {
                    bring(&*file, number * STRETCH..(number + 1) * STRETCH);
                }
            }
            drop(place);
        });
    }
}
