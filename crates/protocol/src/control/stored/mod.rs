//! What a host makes of its records when it starts: each is understood, or the host does not start.
//! `docs/storage.md` says how they may change.

#[cfg(test)]
pub(super) mod golden;
mod returned;
#[cfg(test)]
mod upgrades;
mod v1;
mod v2;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;

pub use self::returned::missed_records;
use super::context::{Context, Records};
use super::disk::{self, Key};
use super::keeper::TombstonePage;
use super::member::{Fingerprint, ProofPage, Reservation};
use super::message::{Final, Mark};
use super::record::{Entry, Value};
use super::register::Slot;
use super::{Lists, additions, membership};
use crate::request::{Code, Error};
use crate::{CoflowId, Ticket};

/// The store has checked these bytes, so a record that does not decode is not damage. Another
/// version wrote it, and dropping it would forget a verdict or a vote.
pub fn check(records: &[(Vec<u8>, Vec<u8>)]) -> Result<(), Error> {
    let unknown = |(key, value): &&(Vec<u8>, Vec<u8>)| match Key::from_bytes(key) {
        Some(key) => !is_understood(key, value),
        None => upgrade(key, value).is_none(),
    };
    let Some((key, _)) = records.iter().find(unknown) else {
        return Ok(());
    };
    let message = format!(
        "the disk has a sound record that this version cannot decode, with the key {key:02x?}; \
         start the version that wrote it, or start with an empty disk"
    );
    Err(Error::new(Code::Conflict, message))
}

fn is_understood(key: Key, value: &[u8]) -> bool {
    let unpacks = |((_, entry), _): ((u64, Entry), _)| entry.expanded_bytes().is_some();
    match key {
        Key::Batch(..) => additions::decode(value).is_some_and(unpacks),
        _ => known_length(key, value).is_some(),
    }
}

/// The length of a value without what a later version has added to it.
fn known_length(key: Key, value: &[u8]) -> Option<usize> {
    fn of<T: DeserializeOwned>(value: &[u8]) -> Option<usize> {
        Some(additions::decode::<T>(value)?.1)
    }
    match key {
        Key::Hosts => of::<Lists>(value),
        Key::Draining | Key::Novice | Key::Gap | Key::Unconfirmed => of::<()>(value),
        Key::Chain => membership::unpack(value).map(|_| value.len()),
        Key::Epoch(_) => of::<membership::Entry>(value),
        Key::Root => of::<membership::RootCopy>(value),
        Key::Mark => of::<Mark>(value),
        Key::Slot(_) => of::<Slot<Value>>(value),
        Key::Final(_) => of::<Final>(value),
        Key::Batch(..) => of::<(u64, Entry)>(value),
        Key::Member(_) | Key::Admitted(_) => of::<CoflowId>(value),
        Key::Tombstones(_) => of::<TombstonePage>(value),
        Key::Charge(_) => of::<(String, Reservation)>(value),
        Key::Stamp(..) => of::<Fingerprint>(value),
    }
}

/// A record of an earlier format, as it is stored now.
fn upgrade(key: &[u8], value: &[u8]) -> Option<(Key, Vec<u8>)> {
    v2::upgrade(disk::decode(key)?, value)
}

/// The host lists, unless the disk is empty.
pub fn lists(records: &[(Vec<u8>, Vec<u8>)]) -> Option<Lists> {
    let find = |key: &[u8]| Some(&records.iter().find(|record| record.0 == key)?.1);
    let old = |key: v2::Key| v2::upgrade(key, find(&disk::encode(&key))?);
    match find(&Key::Hosts.to_bytes()) {
        Some(value) => Some(additions::decode(value)?.0),
        None => disk::decode(&old(v2::Key::Hosts).or_else(|| old(v2::Key::HostsV1))?.1),
    }
}

/// Whether the lists were stored while an empty disk was still being repaired.
pub fn is_under_repair(records: &[(Vec<u8>, Vec<u8>)]) -> bool {
    let key = Key::Hosts.to_bytes();
    let added = |value: &[u8]| additions::added(value, known_length(Key::Hosts, value)?);
    (records.iter()).any(|record| record.0 == key && added(&record.1) == Some(true))
}

/// The [running time](super::running) in a record's additions.
fn stamp(key: Key, value: &[u8]) -> Option<u64> {
    let is_stamped = is_listed(key) || matches!(key, Key::Mark | Key::Final(_));
    additions::added(value, is_stamped.then(|| known_length(key, value))??)
}

/// The registers that a term had written to this keeper, while it knew the lists that the disk has now.
pub fn placed(records: &[(Vec<u8>, Vec<u8>)]) -> BTreeSet<CoflowId> {
    let placed = |(key, value): &(Vec<u8>, Vec<u8>)| match Key::from_bytes(key)? {
        key @ Key::Slot(id) => {
            let (_, placed): (u64, bool) = additions::added(value, known_length(key, value)?)?;
            placed.then_some(id)
        }
        _ => None,
    };
    records.iter().filter_map(placed).collect()
}

/// The coflows that this host has charged for all of their memory. Earlier releases counted only names.
pub fn weighed(records: &[(Vec<u8>, Vec<u8>)]) -> BTreeSet<Ticket> {
    let weighed = |(key, value): &(Vec<u8>, Vec<u8>)| match Key::from_bytes(key)? {
        key @ Key::Charge(ticket) => {
            additions::added::<bool>(value, known_length(key, value)?)?.then_some(ticket)
        }
        _ => None,
    };
    records.iter().filter_map(weighed).collect()
}

/// Whether operators are told the age of this record's coflow.
fn is_listed(key: Key) -> bool {
    matches!(key, Key::Slot(_) | Key::Member(_) | Key::Admitted(_))
}

pub fn stamps(records: &[(Vec<u8>, Vec<u8>)]) -> BTreeMap<Key, u64> {
    let stamped = |(key, value): &(Vec<u8>, Vec<u8>)| {
        let key = Key::from_bytes(key)?;
        Some((key, stamp(key, value)?))
    };
    records.iter().filter_map(stamped).collect()
}

/// The pages of receivers' proofs, by ticket and number.
pub fn proofs(records: &[(Vec<u8>, Vec<u8>)]) -> BTreeMap<(Ticket, u32), ProofPage> {
    let page = |(key, value): &(Vec<u8>, Vec<u8>)| {
        let key = Key::from_bytes(key)?;
        let name = key.as_proofs()?;
        let page = additions::added(value, known_length(key, value)?);
        Some((name, page.unwrap_or_default()))
    };
    records.iter().filter_map(page).collect()
}

/// Names the records, and rewrites those of earlier formats. The new one is written before the old
/// is deleted, so a crash may leave both, and then the new one counts.
pub fn load(cx: &mut Context, mut records: Vec<(Vec<u8>, Vec<u8>)>) -> Vec<(Key, Vec<u8>)> {
    // A later format's key for the same record starts with a higher byte.
    records.sort_by_key(|(key, _)| Reverse(key.first().copied()));
    let mut named = BTreeMap::new();
    for (stored_key, mut value) in records {
        if let Some(key) = Key::from_bytes(&stored_key) {
            let unstamped = is_listed(key) && stamp(key, &value).is_none();
            value.truncate(known_length(key, &value).expect("it was checked"));
            if unstamped {
                cx.persist_with(key, Some(value.clone()), &cx.running_ms(), None);
            }
            named.insert(key, value);
            continue;
        }
        let (key, value) = upgrade(&stored_key, &value).expect("it was checked");
        named.entry(key).or_insert_with(|| {
            match is_listed(key) {
                true => cx.persist_with(key, Some(value.clone()), &cx.running_ms(), None),
                false => cx.persist(key, Some(value.clone()), None),
            }
            value
        });
        cx.erase_old(stored_key);
    }
    named.into_iter().collect()
}
