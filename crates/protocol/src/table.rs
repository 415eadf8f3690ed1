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

    /// Its book, its page's bit there, and its own in the page.
    fn place(&self) -> (u64, u64, u64) {
        let number = self.number();
        (number / 4_096, 1 << (number / 64 % 64), 1 << (number % 64))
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

/// Up to 64 things.
#[derive(Debug)]
struct Page<T> {
    present: u64,
    /// One for each bit that is set, in order.
    entries: Vec<T>,
}

impl<T> Default for Page<T> {
    /// Where keys are far apart, a page stays as small as it begins.
    fn default() -> Self {
        Self {
            present: 0,
            entries: Vec::with_capacity(1),
        }
    }
}

impl<T> Page<T> {
    /// Where the entry is, or else where it belongs.
    fn find(&self, bit: u64) -> Result<usize, usize> {
        let at = (self.present & (bit - 1)).count_ones() as usize;
        (self.present & bit != 0).then_some(at).ok_or(at)
    }

    fn get(&self, bit: u64) -> Option<&T> {
        Some(&self.entries[self.find(bit).ok()?])
    }

    fn get_mut(&mut self, bit: u64) -> Option<&mut T> {
        let at = self.find(bit).ok()?;
        Some(&mut self.entries[at])
    }

    fn get_or_insert_with(&mut self, bit: u64, new: impl FnOnce() -> T) -> &mut T {
        let at = self.find(bit).unwrap_or_else(|at| {
            self.entries.insert(at, new());
            self.present |= bit;
            at
        });
        &mut self.entries[at]
    }

    fn remove(&mut self, bit: u64) -> Option<T> {
        let at = self.find(bit).ok()?;
        self.present &= !bit;
        Some(self.entries.remove(at))
    }
}

/// Neighbouring pages, so that the tree of a million entries has only a few hundred.
type Book<K, V> = Page<Page<(K, V)>>;

#[derive(Debug)]
pub struct Table<K, V> {
    hashed: FxHashMap<K, V>,
    books: BTreeMap<u64, Book<K, V>>,
    paged: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self {
            hashed: FxHashMap::default(),
            books: BTreeMap::new(),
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
        let (book, page, bit) = key.place();
        Some(&self.books.get(&book)?.get(page)?.get(bit)?.1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.hashed.get_mut(key).or_else(|| {
            let (book, page, bit) = key.place();
            Some(&mut self.books.get_mut(&book)?.get_mut(page)?.get_mut(bit)?.1)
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
        let (book, page, bit) = key.place();
        let page = (self.books.entry(book).or_default()).get_or_insert_with(page, Page::default);
        let new = || {
            self.paged += 1;
            (key, value())
        };
        &mut page.get_or_insert_with(bit, new).1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.hashed.remove(key).or_else(|| {
            let (number, page_bit, bit) = key.place();
            let book = self.books.get_mut(&number)?;
            let page = book.get_mut(page_bit)?;
            let (_, value) = page.remove(bit)?;
            self.paged -= 1;
            if page.present == 0 {
                book.remove(page_bit);
            }
            if book.present == 0 {
                self.books.remove(&number);
            }
            Some(value)
        })
    }

    pub fn reserve(&mut self, more: usize) {
        (self.hashed).reserve(more.min(MOST_HASHED - self.hashed.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let paged = self
            .books
            .values()
            .flat_map(|book| &book.entries)
            .flat_map(|page| &page.entries);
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
        assert!(table.books.is_empty());
    }
}
