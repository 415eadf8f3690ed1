//! Finds by key the things that somebody still has.

use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};

use rustc_hash::FxHashMap;

pub struct InUse<K, V>(Mutex<FxHashMap<K, Weak<V>>>);

impl<K, V> Default for InUse<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V> InUse<K, V> {
    /// The one with this key if that `serves`, and otherwise a new one.
    pub fn share(&self, key: K, serves: impl Fn(&V) -> bool, start: impl FnOnce() -> V) -> Arc<V> {
        let mut all = self.0.lock().unwrap();
        if let Some(found) = (all.get(&key).and_then(Weak::upgrade)).filter(|it| serves(it)) {
            return found;
        } else if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
            let left = all.len();
            all.reserve(left);
        }
        let new = Arc::new(start());
        all.insert(key, Arc::downgrade(&new));
        new
    }
}
