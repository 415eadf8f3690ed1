//! A map by coflow ID in which each group's entries lie together, so that a group is sent without a
//! search through the others.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use crate::CoflowId;
use crate::control::chain::{GroupId, Groups};

pub struct ByGroup<V> {
    groups: Groups,
    entries: BTreeMap<(GroupId, CoflowId), V>,
}

impl<V> Default for ByGroup<V> {
    fn default() -> Self {
        Self::new(Groups::STANDARD)
    }
}

impl<V> ByGroup<V> {
    pub fn new(groups: Groups) -> Self {
        let entries = BTreeMap::new();
        Self { groups, entries }
    }

    pub fn group_of(&self, id: CoflowId) -> GroupId {
        self.groups.of(id)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, id: CoflowId) -> bool {
        self.entries.contains_key(&(self.group_of(id), id))
    }

    pub fn get(&self, id: CoflowId) -> Option<&V> {
        self.entries.get(&(self.group_of(id), id))
    }

    pub fn get_mut(&mut self, id: CoflowId) -> Option<&mut V> {
        self.entries.get_mut(&(self.group_of(id), id))
    }

    pub fn insert(&mut self, id: CoflowId, value: V) -> Option<V> {
        self.entries.insert((self.group_of(id), id), value)
    }

    pub fn remove(&mut self, id: CoflowId) -> Option<V> {
        self.entries.remove(&(self.group_of(id), id))
    }

    pub fn iter(&self) -> impl Iterator<Item = (CoflowId, &V)> {
        self.entries.iter().map(|(key, value)| (key.1, value))
    }

    /// The group's entries, in order of ID. With `after`, only the later ones.
    pub fn of(
        &self,
        group: GroupId,
        after: Option<CoflowId>,
    ) -> impl Iterator<Item = (CoflowId, &V)> {
        let (first, last) = (CoflowId([0; 16]), CoflowId([0xff; 16]));
        let start = after.map_or(Included((group, first)), |id| Excluded((group, id)));
        let entries = self.entries.range((start, Included((group, last))));
        entries.map(|(key, value)| (key.1, value))
    }

    pub fn first_of(&self, group: GroupId, after: Option<CoflowId>) -> Option<CoflowId> {
        self.of(group, after).next().map(|(id, _)| id)
    }

    pub fn ids_of(&self, group: GroupId) -> Vec<CoflowId> {
        self.of(group, None).map(|(id, _)| id).collect()
    }
}
