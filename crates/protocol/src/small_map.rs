//! A hash map that holds a lone entry in place. A host keeps several maps for each of tens of
//! thousands of coflows, and the smallest table would be several times the size of that entry.

use std::ops::Index;

use crate::table::{Key, Table};

#[derive(Debug)]
pub enum SmallMap<K, V> {
    Lone(Option<(K, V)>),
    Table(Box<Table<K, V>>),
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self::Lone(None)
    }
}

impl<K: Key, V> SmallMap<K, V> {
    pub fn len(&self) -> usize {
        match self {
            Self::Lone(entry) => usize::from(entry.is_some()),
            Self::Table(table) => table.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        match self {
            Self::Lone(entry) => entry.as_ref().filter(|e| e.0 == *key).map(|e| &e.1),
            Self::Table(table) => table.get(key),
        }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self {
            Self::Lone(entry) => entry.as_mut().filter(|e| e.0 == *key).map(|e| &mut e.1),
            Self::Table(table) => table.get_mut(key),
        }
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self {
            Self::Lone(entry) if entry.as_ref().is_none_or(|e| e.0 == key) => {
                entry.replace((key, value)).map(|e| e.1)
            }
            _ => self.table().insert(key, value),
        }
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        if matches!(self, Self::Lone(Some(entry)) if entry.0 != key) {
            self.table();
        }
        match self {
            Self::Lone(entry) => &mut entry.get_or_insert((key, value)).1,
            Self::Table(table) => table.get_or_insert(key, value),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        match self {
            Self::Lone(entry) => entry.take_if(|e| e.0 == *key).map(|e| e.1),
            Self::Table(table) => table.remove(key),
        }
    }

    pub fn reserve(&mut self, more: usize) {
        if self.len() + more > 1 {
            self.table().reserve(more);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let (entry, table) = match self {
            Self::Lone(entry) => (entry.as_ref().map(|e| (&e.0, &e.1)), None),
            Self::Table(table) => (None, Some(table.iter())),
        };
        entry.into_iter().chain(table.into_iter().flatten())
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    fn table(&mut self) -> &mut Table<K, V> {
        if let Self::Lone(entry) = self {
            let mut table = Box::<Table<K, V>>::default();
            if let Some((key, value)) = entry.take() {
                table.insert(key, value);
            }
            *self = Self::Table(table);
        }
        match self {
            Self::Table(table) => table,
            Self::Lone(_) => unreachable!("it has just become a table"),
        }
    }
}

impl<K: Key, V> Index<&K> for SmallMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_acts_as_any_map_and_has_no_table_until_it_needs_one() {
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut map, mut model) = (SmallMap::default(), BTreeMap::new());
            let mut most = 0;
            for value in 0..20 {
                let key = rng.u8(..3);
                match rng.u8(..8) {
                    2 => assert_eq!(
                        map.get_or_insert(key, value),
                        model.entry(key).or_insert(value)
                    ),
                    0..2 => assert_eq!(map.insert(key, value), model.insert(key, value)),
                    3..7 => assert_eq!(map.remove(&key), model.remove(&key)),
                    _ => {
                        map.reserve(1);
                        most = most.max(model.len() + 1);
                    }
                }
                most = most.max(model.len());
                assert_eq!(matches!(map, SmallMap::Table(_)), most > 1);
                assert_eq!(map.len(), model.len());
                assert_eq!(
                    BTreeMap::from_iter(map.iter().map(|(k, v)| (*k, *v))),
                    model
                );
                for key in 0..3 {
                    assert_eq!(map.get(&key), model.get(&key));
                    assert_eq!(map.get_mut(&key), model.get_mut(&key));
                }
            }
        }
    }
}
