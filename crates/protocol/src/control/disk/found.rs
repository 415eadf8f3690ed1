//! The records that a host starts with.

use std::collections::BTreeMap;

use super::{Key, StoredLists, decode, since_ms};
use crate::control::chain::Entry;

/// A disk's records, all in the present format.
#[derive(Default)]
pub struct Found {
    pub named: BTreeMap<Key, Vec<u8>>,
}

impl Found {
    pub fn value(&self, key: Key) -> Option<&[u8]> {
        self.named.get(&key).map(Vec::as_slice)
    }

    /// The chain's entries, in order.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let all = self.named.range(Key::Epoch(0)..=Key::Epoch(u64::MAX));
        all.filter_map(|(_, value)| decode(value))
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.named.contains_key(&Key::Unconfirmed)
    }

    /// `None` unless the disk has had one of formats 1 to 3.
    pub fn lists(&self) -> Option<StoredLists> {
        decode(self.named.get(&Key::Hosts)?)
    }

    /// The [running time](crate::control::context::running) of each record that has one.
    pub fn stamps(&self) -> BTreeMap<Key, u64> {
        let stamped = |(key, value): (&Key, &Vec<u8>)| Some((*key, since_ms(value)?));
        self.named.iter().filter_map(stamped).collect()
    }
}
