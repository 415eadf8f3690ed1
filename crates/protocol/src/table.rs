//! A map of which no change takes long. A hash table moves all its entries whenever it grows, which
//! for a large coflow's flows would stop the link (`journal/many-flows.md`). So only the first
//! entries are hashed, which as a rule is all of them, and the rest go in a tree.

use std::collections::BTreeMap;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// This fills 1,024 buckets.
const MOST_HASHED: usize = 896;

#[derive(Debug)]
pub struct Table<K, V> {
    hashed: FxHashMap<K, V>,
    rest: BTreeMap<K, V>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            hashed: FxHashMap::default(),
            rest: BTreeMap::new(),
        }
    }
}

impl<K: Ord + Hash, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.hashed.len() + self.rest.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.hashed.get(key).or_else(|| self.rest.get(key))
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.hashed.get_mut(key).or_else(|| self.rest.get_mut(key))
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.hashes(&key) {
            true => self.hashed.insert(key, value),
            false => self.rest.insert(key, value),
        }
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        match self.hashes(&key) {
            true => self.hashed.entry(key).or_insert(value),
            false => self.rest.entry(key).or_insert(value),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.hashed.remove(key).or_else(|| self.rest.remove(key))
    }

    pub fn reserve(&mut self, more: usize) {
        (self.hashed).reserve(more.min(MOST_HASHED - self.hashed.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.hashed.iter().chain(&self.rest)
    }

    /// Whether the hash table has this key, or is to have it.
    fn hashes(&self, key: &K) -> bool {
        match self.hashed.len() < MOST_HASHED {
            true => !self.rest.contains_key(key),
            false => self.hashed.contains_key(key),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_acts_as_any_map_and_its_hash_table_stays_small() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut table, mut model) = (Table::default(), BTreeMap::new());
        table.reserve(1_000_000);
        for value in 0..40_000 {
            let key = rng.u16(..10_000);
            match rng.u8(..3) {
                0 => assert_eq!(table.insert(key, value), model.insert(key, value)),
                1 => assert_eq!(table.remove(&key), model.remove(&key)),
                _ => assert_eq!(
                    table.get_or_insert(key, value),
                    model.entry(key).or_insert(value)
                ),
            }
            let key = rng.u16(..10_000);
            assert_eq!(table.get(&key), model.get(&key));
            assert_eq!(table.get_mut(&key), model.get_mut(&key));
            assert_eq!(table.len(), model.len());
        }
        assert!(table.len() > 4 * MOST_HASHED && table.hashed.capacity() <= 2 * MOST_HASHED);
        let entries = table.iter().map(|(key, value)| (*key, *value));
        assert_eq!(BTreeMap::from_iter(entries), model);
    }
}
