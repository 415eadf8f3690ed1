//! What a host makes of its records when it starts, in the present format or an earlier one.
//! `crates/store/README.md` says how they may change.
//!
//! Invariants:
//!
//! 1. **Every record is understood, or the host does not start.** To drop one could forget a vote or a verdict.
//! 2. **A conversion depends on nothing but the record,** so all keepers convert their copies alike.
//! 3. **A crash during a conversion loses nothing.** Every new record is written before an old one is deleted.

#[cfg(test)]
pub(super) mod golden;
mod name;
#[cfg(test)]
mod pinned;
mod renew;
mod returned;
#[cfg(test)]
mod upgrades;
mod v1;
mod v2;
mod v3;
mod v4;
mod vote;

use std::cmp::Reverse;
use std::collections::{BTreeSet, btree_map};

pub use self::name::Name;
pub use self::returned::missed_records;
pub use self::vote::Vote;
use super::context::Records;
use super::disk::{self, Found, Key, StoredCharge, StoredLists, StoredSlot, since_ms};
use super::keeper::{LastPage, StoredTenure, TombstonePage};
use super::member::{Completion, Fingerprint, NotePage, ProofPage};
use super::message::membership::RootCopy;
use super::message::{Final, Mark};
use super::record::Entry;
use super::{chain, membership};
use crate::CoflowId;
use crate::codec::Owned;
use crate::request::{Code, Error};

/// A disk's records, and what must be rewritten to bring it to the present format.
#[derive(Default)]
pub struct Converted {
    pub found: Found,
    /// Those that the disk has only in an earlier format.
    renewed: Vec<Key>,
    old_keys: Vec<Vec<u8>>,
    unknown_key: Option<Vec<u8>>,
}

/// The store has checked these bytes, so a record that does not decode is not damage. Another
/// version wrote it, and dropping it would forget a verdict or a vote.
pub fn check(records: &[(Vec<u8>, Vec<u8>)]) -> Result<Converted, Error> {
    let converted = Converted::new(records.iter().cloned());
    let mut named = converted.found.named.iter();
    let unread = named.find(|(key, value)| !is_understood(**key, value));
    let Some(key) = (converted.unknown_key.clone()).or(unread.map(|(key, _)| key.to_bytes()))
    else {
        return Ok(converted);
    };
    let message = format!(
        "the disk has a sound record that this version cannot decode, with the key {key:02x?}; \
         start the version that wrote it, or start with an empty disk"
    );
    Err(Error::new(Code::Conflict, message))
}

impl Converted {
    /// Where a crash has left a record in two formats, the later one counts.
    pub fn new(records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Self {
        // A later format's key for the same record starts with a higher byte.
        let mut records = Vec::from_iter(records);
        records.sort_by_key(|(key, _)| Reverse(key.first().copied()));
        let mut converted = Self::default();
        for (stored_key, value) in records {
            if let Some(key) = Key::from_bytes(&stored_key) {
                let renewed = v4::renew(key, &value).inspect(|_| converted.renewed.push(key));
                converted.found.named.insert(key, renewed.unwrap_or(value));
            } else if let Some((key, value)) = upgrade(&stored_key, &value) {
                if let btree_map::Entry::Vacant(place) = converted.found.named.entry(key) {
                    place.insert(value);
                    converted.renewed.push(key);
                }
                converted.old_keys.push(stored_key);
            } else {
                converted.unknown_key = Some(stored_key);
            }
        }
        converted
    }

    /// Rewrites the records of earlier formats. All the new ones are written before any old one is
    /// deleted, and the disk keeps that order, so a crash at any point loses none.
    pub fn load(self, cx: &mut impl Records, running_ms: u64) -> Vec<(Key, Vec<u8>)> {
        let renewed = BTreeSet::from_iter(self.renewed);
        for (&key, value) in &self.found.named {
            if let Some(value) = stamped(key, value, running_ms) {
                cx.persist(key, Some(value), None);
            } else if renewed.contains(&key) {
                cx.persist(key, Some(value.clone()), None);
            }
        }
        for key in self.old_keys {
            cx.erase_old(key);
        }
        self.found.named.into_iter().collect()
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
        Key::Epoch(_) => is::<chain::Entry>(value),
        Key::Root => is::<RootCopy>(value),
        Key::Group(_) => is::<StoredTenure>(value),
        Key::Latest => is::<u64>(value),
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
        Key::Completed(_) => is::<Completion>(value),
        Key::Proofs(..) => is::<ProofPage>(value),
    }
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
