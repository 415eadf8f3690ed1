//! Sets of byte offsets.

use std::ops::Range;

use smallvec::SmallVec;

/// Sorted ranges that neither touch nor overlap. Without loss there is only one.
#[derive(Clone, Debug, Default)]
pub struct Ranges(SmallVec<[Range<u64>; 1]>);

impl Ranges {
    pub fn up_to(end: u64) -> Self {
        let mut ranges = Self::default();
        ranges.insert(0..end);
        ranges
    }

    pub fn insert(&mut self, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let after = self.0.partition_point(|range| range.start <= new.end);
        if first == after {
            self.0.insert(first, new);
            return;
        }
        new.start = new.start.min(self.0[first].start);
        new.end = new.end.max(self.0[after - 1].end);
        self.0[first] = new;
        self.0.drain(first + 1..after);
    }

    pub fn remove(&mut self, gone: Range<u64>) {
        let first = self.0.partition_point(|range| range.end <= gone.start);
        let after = self.0.partition_point(|range| range.start < gone.end);
        if first < after {
            let ends = [
                self.0[first].start..gone.start,
                gone.end..self.0[after - 1].end,
            ];
            self.0.drain(first..after);
            ends.into_iter().for_each(|end| self.insert(end));
        }
    }

    /// The first run of `within` that is not in the set.
    pub fn first_gap(&self, within: Range<u64>) -> Option<Range<u64>> {
        let mut gap = within;
        for range in &self.0[self.0.partition_point(|range| range.end <= gap.start)..] {
            if range.start > gap.start {
                gap.end = gap.end.min(range.start);
                break;
            }
            gap.start = range.end;
        }
        (!gap.is_empty()).then_some(gap)
    }

    /// Those of its offsets that are `within`, counted from the start of that.
    pub fn slice(&self, within: &Range<u64>) -> Self {
        let place = |at: u64| at.clamp(within.start, within.end) - within.start;
        let ranges = self.0.iter().map(|it| place(it.start)..place(it.end));
        Self(ranges.filter(|it| !it.is_empty()).collect())
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// How many offsets from zero are all in the set.
    pub fn prefix(&self) -> u64 {
        self.0
            .first()
            .filter(|range| range.start == 0)
            .map_or(0, |range| range.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_a_bitmap() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut ranges, mut bits) = (Ranges::default(), [false; 64]);
        for _ in 0..20_000 {
            let start = rng.usize(..64);
            let end = rng.usize(start..=(start + 12).min(64));
            let within = start as u64..end as u64;
            let gap = (start..end)
                .find(|&at| !bits[at])
                .map(|from| from as u64..(from..end).find(|&at| bits[at]).unwrap_or(end) as u64);
            assert_eq!(ranges.first_gap(within.clone()), gap);
            let set = rng.bool();
            bits[start..end].fill(set);
            if set {
                ranges.insert(within)
            } else {
                ranges.remove(within)
            }
            assert_eq!(
                ranges.prefix(),
                bits.iter().take_while(|&&bit| bit).count() as u64
            );
        }
    }
}
