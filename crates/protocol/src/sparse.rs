//! A collection that takes one word while it is empty. A host keeps a dozen for each of tens of
//! thousands of coflows, and at rest nearly all of them are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;

pub trait Collection: Default + 'static {
    const EMPTY: &Self;

    fn is_empty(&self) -> bool;
}

macro_rules! collections {
    ($($name:ident<$($item:ident),+>),+) => {$(
        impl<$($item: 'static),+> Collection for $name<$($item),+> {
            const EMPTY: &Self = &Self::new();

            fn is_empty(&self) -> bool {
                self.is_empty()
            }
        }
    )+};
}

collections!(Vec<T>, VecDeque<T>, BTreeSet<T>, BTreeMap<K, V>);

#[derive(Clone, Debug, Default)]
pub struct Sparse<C>(Option<Box<C>>);

impl<C: Collection> Sparse<C> {
    /// Changes the collection, and frees all its memory if that leaves it empty.
    pub fn edit<T>(&mut self, change: impl FnOnce(&mut C) -> T) -> T {
        let mut fresh = C::default();
        let collection = self.0.as_deref_mut().unwrap_or(&mut fresh);
        let result = change(collection);
        if collection.is_empty() {
            self.0 = None;
        } else if self.0.is_none() {
            self.0 = Some(Box::new(fresh));
        }
        result
    }

    pub fn take(&mut self) -> C {
        self.0.take().map_or_else(C::default, |boxed| *boxed)
    }

    pub fn clear(&mut self) {
        self.0 = None;
    }
}

impl<C: Collection> Deref for Sparse<C> {
    type Target = C;

    fn deref(&self) -> &C {
        self.0.as_deref().unwrap_or(C::EMPTY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_acts_as_its_collection_and_has_memory_only_while_that_has_items() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut sparse, mut model) = (Sparse::<Vec<u32>>::default(), Vec::new());
        for item in 0..1_000 {
            match rng.u8(..8) {
                0 => assert_eq!(sparse.take(), std::mem::take(&mut model)),
                1..4 => assert_eq!(sparse.edit(Vec::pop), model.pop()),
                _ => {
                    sparse.edit(|items| items.push(item));
                    model.push(item);
                }
            }
            assert_eq!(*sparse, model);
            assert_eq!(sparse.0.is_none(), model.is_empty());
        }
    }
}
