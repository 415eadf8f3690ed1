//! A map of which no change takes long. A hash table moves all its entries whenever it grows, which
//! for a large coflow's flows would stop the link. So only the first entries are hashed, which as a
//! rule is all of them. The rest lie in pages of neighbouring keys, which take half the memory of a
//! tree's nodes and far fewer cache misses (`journal/many-flows.md`).

use std::collections::BTreeMap;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::FlowId;

/// This fills 1,024 buckets.
const MOST_HASHED: usize = 896;

pub trait Key: Eq + Hash {
    /// Its own, and near those of the keys that come with it.
    fn number(&self) -> u64;

    /// Its page, and its bit there.
    fn place(&self) -> (u64, u64) {
        (self.number() / 64, 1 << (self.number() % 64))
    }
}

impl<T: Copy + Eq + Hash + Into<u64>> Key for T {
    fn number(&self) -> u64 {
        (*self).into()
    }
}

impl Key for FlowId {
    fn number(&self) -> u64 {
        u64::from(self.batch) << 32 | u64::from(self.index)
    }
}

#[derive(Debug)]
struct Page<K, V> {
    present: u64,
    /// One for each bit that is set, in order.
    entries: Vec<(K, V)>,
}

impl<K, V> Page<K, V> {
    /// Where the entry is, or else where it belongs.
    fn find(&self, bit: u64) -> Result<usize, usize> {
        let at = (self.present & (bit - 1)).count_ones() as usize;
        (self.present & bit != 0).then_some(at).ok_or(at)
    }
}

#[derive(Debug)]
pub struct Table<K, V> {
    hashed: FxHashMap<K, V>,
    pages: BTreeMap<u64, Page<K, V>>,
    paged: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            hashed: FxHashMap::default(),
            pages: BTreeMap::new(),
            paged: 0,
        }
    }
}

impl<K: Key, V> Table<K, V> {
    pub fn len(&self) -> usize {
        self.hashed.len() + self.paged
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.hashed.get(key).or_else(|| self.get_paged(key))
    }

    fn get_paged(&self, key: &K) -> Option<&V> {
        let (number, bit) = key.place();
        let page = self.pages.get(&number)?;
        Some(&page.entries[page.find(bit).ok()?].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.hashed.get_mut(key).or_else(|| {
            let (number, bit) = key.place();
            let page = self.pages.get_mut(&number)?;
            let at = page.find(bit).ok()?;
            Some(&mut page.entries[at].1)
        })
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let mut new = Some(value);
        let held = self.get_or_insert_with(key, || new.take().expect("it is taken once"));
        new.map(|new| std::mem::replace(held, new))
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        self.get_or_insert_with(key, || value)
    }

    fn get_or_insert_with(&mut self, key: K, value: impl FnOnce() -> V) -> &mut V {
        if self.hashes(&key) {
            return self.hashed.entry(key).or_insert_with(value);
        }
        let (number, bit) = key.place();
        // Where keys are far apart, a page stays as small as it begins.
        let page = self.pages.entry(number).or_insert_with(|| Page {
            present: 0,
            entries: Vec::with_capacity(1),
        });
        let at = page.find(bit).unwrap_or_else(|at| {
            page.entries.insert(at, (key, value()));
            page.present |= bit;
            self.paged += 1;
            at
        });
        &mut page.entries[at].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.hashed.remove(key).or_else(|| {
            let (number, bit) = key.place();
            let page = self.pages.get_mut(&number)?;
            let (_, value) = page.entries.remove(page.find(bit).ok()?);
            page.present &= !bit;
            self.paged -= 1;
            if page.present == 0 {
                self.pages.remove(&number);
            }
            Some(value)
        })
    }

    pub fn reserve(&mut self, more: usize) {
        (self.hashed).reserve(more.min(MOST_HASHED - self.hashed.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let paged = self.pages.values().flat_map(|page| &page.entries);
        (self.hashed.iter()).chain(paged.map(|(key, value)| (key, value)))
    }

    /// Whether the hash table has this key, or is to have it.
    fn hashes(&self, key: &K) -> bool {
        match self.hashed.len() < MOST_HASHED {
            true => self.get_paged(key).is_none(),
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
        (model.keys()).for_each(|key| assert!(table.remove(key).is_some()));
        assert!(table.pages.is_empty());
    }
}
