//! Which discards came after a piece.
//!
//! A piece reaches the queue on any thread and at any time after it was appended, so it carries
//! the era of its append. Each discard ends an era, and links it to the next. The links that no
//! piece can reach are freed.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;
use tagflow_protocol::FlowKey;

use crate::index::Target;

#[derive(Default)]
pub struct Era {
    pub number: u64,
    end: OnceLock<(Target, Arc<Era>)>,
}

impl Era {
    /// Ends `current` with a discard, and puts the next era in its place.
    pub fn end(current: &mut Arc<Self>, target: Target) {
        let next = Arc::new(Self {
            number: current.number + 1,
            end: OnceLock::new(),
        });
        let _ = current.end.set((target, next.clone()));
        *current = next;
    }

    /// The discards from this era's end up to the start of era `until`.
    pub fn discards(&self, until: u64) -> Discards {
        let (mut found, mut era) = (FxHashMap::default(), self);
        while let Some((target, next)) = era.end.get().filter(|_| era.number < until) {
            found.insert(*target, era.number);
            era = next;
        }
        Discards(found)
    }
}

impl Drop for Era {
    /// One link at a time, since a long chain would overflow the stack.
    fn drop(&mut self) {
        let mut end = self.end.take();
        while let Some(mut next) = end.and_then(|(_, next)| Arc::into_inner(next)) {
            end = next.end.take();
        }
    }
}

/// The last era that a discard of each target ended.
pub struct Discards(FxHashMap<Target, u64>);

impl Discards {
    pub fn cover(&self, key: FlowKey, era: u64) -> bool {
        let covers = |target| self.0.get(&target).is_some_and(|ended| era <= *ended);
        !self.0.is_empty() && Target::covering(key).into_iter().any(covers)
    }
}
