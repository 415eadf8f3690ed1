//! A hash table that grows in small steps. An ordinary one moves all its entries at once, which for
//! a large coflow's flows stops the link for up to 100 ms (`journal/workers.md`).

use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

/// A table is split when it outgrows this, which fills 1,024 buckets.
const MOST_UNSPLIT: usize = 896;
const PARTS: usize = 256;

#[derive(Debug)]
pub struct Table<K, V> {
    /// One, or [`PARTS`].
    parts: SmallVec<[FxHashMap<K, V>; 1]>,
    len: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            parts: [FxHashMap::default()].into(),
            len: 0,
        }
    }
}

impl<K: Eq + Hash, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.parts[self.part_of(key)].get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let part = self.part_of(key);
        self.parts[part].get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.split_for(1);
        let part = self.part_of(&key);
        let old = self.parts[part].insert(key, value);
        self.len += usize::from(old.is_none());
        old
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        self.split_for(1);
        let part = self.part_of(&key);
        self.parts[part].entry(key).or_insert_with(|| {
            self.len += 1;
            value
        })
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (is_split, part) = (self.parts.len() > 1, self.part_of(key));
        let part = &mut self.parts[part];
        let old = part.remove(key)?;
        self.len -= 1;
        // Otherwise the last removal would be followed by freeing it all at once.
        if is_split && part.capacity() > 8 * (part.len() + 1) {
            part.shrink_to(2 * part.len());
        }
        Some(old)
    }

    pub fn reserve(&mut self, more: usize) {
        self.split_for(more);
        if let [whole] = &mut self.parts[..] {
            whole.reserve(more);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.parts.iter().flatten()
    }

    /// The first parts get twice the keys of the last, so that they do not all grow together.
    fn part_of(&self, key: &K) -> usize {
        if self.parts.len() == 1 {
            return 0;
        }
        // A part's own table goes by the hash's end bits, so it is mixed again.
        const ONE: u64 = 1 << 16;
        let mixed = (FxBuildHasher.hash_one(key)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let even = mixed >> 48;
        (even * (2 * ONE + even) * PARTS as u64 / (3 * ONE * ONE)) as usize
    }

    fn split_for(&mut self, more: usize) {
        if self.parts.len() == 1 && self.len + more > MOST_UNSPLIT {
            let whole = std::mem::take(&mut self.parts[0]);
            self.parts.resize_with(PARTS, FxHashMap::default);
            for (key, value) in whole {
                let part = self.part_of(&key);
                self.parts[part].insert(key, value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::FlowId;

    #[test]
    fn it_acts_as_any_map_before_and_after_it_splits() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut table, mut model) = (Table::default(), BTreeMap::new());
        for value in 0..20_000 {
            let key = rng.u16(..3_000);
            match rng.u8(..3) {
                0 => assert_eq!(table.insert(key, value), model.insert(key, value)),
                1 => assert_eq!(table.remove(&key), model.remove(&key)),
                _ => assert_eq!(
                    table.get_or_insert(key, value),
                    model.entry(key).or_insert(value)
                ),
            }
            let key = rng.u16(..3_000);
            assert_eq!(table.get(&key), model.get(&key));
            assert_eq!(table.get_mut(&key), model.get_mut(&key));
            assert_eq!(table.len(), model.len());
        }
        assert_eq!(table.parts.len(), PARTS);
        let entries = table.iter().map(|(key, value)| (*key, *value));
        assert_eq!(BTreeMap::from_iter(entries), model);
    }

    /// The most entries that growth moves in any 64 insertions, as one hold of the latch makes.
    fn most_moved<K: Eq + Hash>(key: impl Fn(u32) -> K) -> usize {
        let mut table = Table::default();
        let mut insert = |key| {
            let part = &table.parts[table.part_of(&key)];
            let moved = Some(part.len()).filter(|&len| len == part.capacity());
            table.insert(key, ());
            moved.unwrap_or(0)
        };
        let hold = |first: u32| (first..first + 64).map(&key).map(&mut insert).sum();
        (0..250_000).step_by(64).map(hold).max().unwrap()
    }

    #[test]
    fn an_emptied_table_has_little_left_to_free() {
        let mut table = Table::default();
        (0..100_000).for_each(|key| _ = table.insert(key, ()));
        (0..100_000).for_each(|key| assert_eq!(table.remove(&key), Some(())));
        assert!(table.parts.iter().all(|part| part.capacity() <= 8));
    }

    #[test]
    fn growth_moves_few_entries_at_a_time() {
        assert!(most_moved(u64::from) < 5_000);
        assert!(most_moved(|index| FlowId { batch: 0, index }) < 5_000);
    }
}
