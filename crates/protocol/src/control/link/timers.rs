//! Named deadlines, with the earliest always at hand.

use std::collections::{BTreeMap, BTreeSet};

use crate::Nanos;

/// At most one deadline for each key.
pub struct Timers<K> {
    by_time: BTreeSet<(Nanos, K)>,
    by_key: BTreeMap<K, Nanos>,
    /// Cached, because drivers ask for it after every datagram.
    earliest: Option<Nanos>,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self {
            by_time: BTreeSet::new(),
            by_key: BTreeMap::new(),
            earliest: None,
        }
    }
}

impl<K: Copy + Ord> Timers<K> {
    /// Sets the key's deadline, or with `None` clears it.
    pub fn set(&mut self, key: K, at: impl Into<Option<Nanos>>) {
        let at = at.into();
        let old = match at {
            Some(at) => self.by_key.insert(key, at),
            None => self.by_key.remove(&key),
        };
        if old != at {
            if let Some(old) = old {
                self.by_time.remove(&(old, key));
            }
            self.by_time.extend(at.map(|at| (at, key)));
            self.earliest = self.by_time.first().map(|first| first.0);
        }
    }

    /// Sets the key's deadline, unless it has an earlier one.
    pub fn hasten(&mut self, key: K, at: Nanos) {
        if self.by_key.get(&key).is_none_or(|&old| at < old) {
            self.set(key, at);
        }
    }

    pub fn earliest(&self) -> Option<Nanos> {
        self.earliest
    }

    pub fn pop_due(&mut self, now: Nanos) -> Option<K> {
        self.earliest.filter(|&at| at <= now)?;
        let key = self.by_time.first()?.1;
        self.set(key, None);
        Some(key)
    }
}
