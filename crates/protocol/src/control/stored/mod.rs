//! What a host makes of its records when it starts: each is understood, or the host does not start.
//! `docs/storage.md` says how they may change.

pub(super) mod concern;
pub(super) mod disk;
#[cfg(test)]
pub(super) mod golden;
mod renew;
mod returned;
#[cfg(test)]
mod upgrades;
mod v1;
mod v2;
mod v3;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, btree_map};

use self::disk::{Key, Stored, StoredCharge, StoredLists, StoredSlot};
pub use self::returned::missed_records;
use super::context::Records;
use super::keeper::{LastPage, StoredTenure, TombstonePage};
use super::member::{Fingerprint, NotePage, ProofPage};
use super::membership;
use super::message::{Final, Mark};
use super::record::Entry;
use crate::CoflowId;
use crate::codec::{self, Owned, Skipped};

use crate::request::{Code, Error};

/// A disk's records, all in the present format.
#[derive(Default)]
pub struct Found {
    named: BTreeMap<Key, Vec<u8>>,
    /// Those that the disk has only in an earlier format.
    renewed: Vec<Key>,
    old_keys: Vec<Vec<u8>>,
    unknown_key: Option<Vec<u8>>,
}

/// The store has checked these bytes, so a record that does not decode is not damage. Another
/// version wrote it, and dropping it would forget a verdict or a vote.
pub fn check(records: &[(Vec<u8>, Vec<u8>)]) -> Result<Found, Error> {
    let found = Found::new(records.iter().cloned());
    let mut named = found.named.iter();
    let unread = named.find(|(key, value)| !is_understood(**key, value));
    let Some(key) = (found.unknown_key.clone()).or(unread.map(|(key, _)| key.to_bytes())) else {
        return Ok(found);
    };
    let message = format!(
        "the disk has a sound record that this version cannot decode, with the key {key:02x?}; \
         start the version that wrote it, or start with an empty disk"
    );
    Err(Error::new(Code::Conflict, message))
}

impl Found {
    /// Where a crash has left a record in two formats, the later one counts.
    pub fn new(records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Self {
        // A later format's key for the same record starts with a higher byte.
        let mut records = Vec::from_iter(records);
        records.sort_by_key(|(key, _)| Reverse(key.first().copied()));
        let mut found = Self::default();
        for (stored_key, value) in records {
            if let Some(key) = Key::from_bytes(&stored_key) {
                found.named.insert(key, value);
            } else if let Some((key, value)) = upgrade(&stored_key, &value) {
                if let btree_map::Entry::Vacant(place) = found.named.entry(key) {
                    place.insert(value);
                    found.renewed.push(key);
                }
                found.old_keys.push(stored_key);
            } else {
                found.unknown_key = Some(stored_key);
            }
        }
        found
    }

    pub fn value(&self, key: Key) -> Option<&[u8]> {
        self.named.get(&key).map(Vec::as_slice)
    }

    /// The chain's entries, in order.
    pub fn entries(&self) -> impl Iterator<Item = membership::Entry> {
        let all = self.named.range(Key::Epoch(0)..=Key::Epoch(u64::MAX));
        all.filter_map(|(_, value)| disk::decode(value))
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.named.contains_key(&Key::Unconfirmed)
    }

    /// `None` unless the disk has had one of formats 1 to 3.
    pub fn lists(&self) -> Option<StoredLists> {
        disk::decode(self.named.get(&Key::Hosts)?)
    }

    /// The [running time](crate::control::context::running) of each record that has one.
    pub fn stamps(&self) -> BTreeMap<Key, u64> {
        let stamped = |(key, value): (&Key, &Vec<u8>)| Some((*key, since_ms(value)?));
        self.named.iter().filter_map(stamped).collect()
    }

    /// Rewrites the records of earlier formats. All the new ones are written before any old one is
    /// deleted, and the disk keeps that order, so a crash at any point loses none.
    pub fn load(self, cx: &mut impl Records, running_ms: u64) -> Vec<(Key, Vec<u8>)> {
        let renewed = BTreeSet::from_iter(self.renewed);
        for (&key, value) in &self.named {
            if let Some(value) = stamped(key, value, running_ms) {
                cx.persist(key, Some(value), None);
            } else if renewed.contains(&key) {
                cx.persist(key, Some(value.clone()), None);
            }
        }
        for key in self.old_keys {
            cx.erase_old(key);
        }
        self.named.into_iter().collect()
    }
}

/// A record of an earlier format, as it is stored now.
fn upgrade(key: &[u8], value: &[u8]) -> Option<(Key, Vec<u8>)> {
    renew::renew(v3::read(key, value).or_else(|| v2::read(key, value))?)
}

fn is_understood(key: Key, value: &[u8]) -> bool {
    fn is<T: Owned>(value: &[u8]) -> bool {
        disk::decode::<T>(value).is_some()
    }
    // A later release may add kinds of notes, which this one passes on unread.
    let unpacks = |(_, entry): (u64, Entry)| entry.is_note() || entry.expanded_bytes().is_some();
    match key {
        Key::Hosts => is::<StoredLists>(value),
        Key::Draining | Key::Moving | Key::Bare | Key::Gap | Key::Unconfirmed => is::<()>(value),

        Key::Chain => membership::unpack(value).is_some(),
        Key::Epoch(_) => is::<membership::Entry>(value),
        Key::Root => is::<membership::RootCopy>(value),
        Key::Group(_) => is::<StoredTenure>(value),
        Key::Mark => is::<Mark>(value),
        Key::Slot(_) => is::<StoredSlot>(value),
        Key::Final(_) => is::<Final>(value),
        Key::Finals(_) => disk::decode(value).is_some_and(|it: LastPage| it.unpack().is_some()),
        Key::Batch(..) => disk::decode(value).is_some_and(unpacks),
        Key::Member(_) | Key::Admitted(_) => is::<CoflowId>(value),
        Key::Tombstones(_) => is::<TombstonePage>(value),
        Key::Charge(_) => is::<StoredCharge>(value),
        Key::Notes(..) => is::<NotePage>(value),
        Key::Stamp(..) => is::<Fingerprint>(value),
        Key::Proofs(..) => is::<ProofPage>(value),
    }
}

fn since_ms(value: &[u8]) -> Option<u64> {
    codec::decode::<Stored<Skipped>>(value)?.since_ms
}

/// The record with a running time, if it has none and operators are told the age of its coflow.
fn stamped(key: Key, value: &[u8], now_ms: u64) -> Option<Vec<u8>> {
    match key {
        _ if since_ms(value).is_some() => None,
        Key::Slot(_) => Some(disk::encode_since(
            &disk::decode::<StoredSlot>(value)?,
            now_ms,
        )),
        Key::Member(_) | Key::Admitted(_) => Some(disk::encode_since(
            &disk::decode::<CoflowId>(value)?,
            now_ms,
        )),
        _ => None,
    }
}
