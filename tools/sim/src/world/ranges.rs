//! Which bytes of a flow a disk holds.

#[derive(Clone, Debug, Default)]
pub struct Ranges {
    /// Everything before this is held.
    prefix: u64,
    /// Ranges after a gap, in order, none touching another.
    islands: Vec<(u64, u64)>,
}

impl Ranges {
    pub fn prefix(&self) -> u64 {
        self.prefix
    }

    /// Adds `start..end`, and says whether all of it was new.
    pub fn insert(&mut self, mut start: u64, mut end: u64) -> bool {
        let mut fresh = start >= self.prefix;
        self.islands.retain(|&(from, to)| {
            let touches = from <= end && start <= to;
            if touches {
                fresh &= from == end || start == to;
                (start, end) = (start.min(from), end.max(to));
            }
            !touches
        });
        if start <= self.prefix {
            self.prefix = self.prefix.max(end);
        } else {
            let place = self.islands.partition_point(|island| island.0 < start);
            self.islands.insert(place, (start, end));
        }
        fresh
    }

    /// Forgets everything from the first gap on, and from `end` on.
    pub fn truncate(&mut self, end: u64) {
        self.prefix = self.prefix.min(end);
        self.islands.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_a_bitmap() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let (mut ranges, mut held) = (Ranges::default(), [false; 64]);
            for _ in 0..30 {
                let start = rng.usize(..56);
                let end = start + rng.usize(1..6);
                let fresh = !held[start..end].contains(&true);
                held[start..end].fill(true);
                assert_eq!(ranges.insert(start as u64, end as u64), fresh);
                assert_eq!(
                    held.iter().position(|held| !held),
                    Some(ranges.prefix() as usize)
                );
            }
        }
    }
}
