//! What a host makes of its records when it starts: each is understood, or the host does not start.
//! `docs/storage.md` says how they may change.

#[cfg(test)]
pub(super) mod golden;
mod v1;

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

use super::Lists;
use super::context::{Context, Records};
use super::disk::{self, Key};
use super::member::Promise;
use super::message::{Final, Mark};
use super::record::{Entry, Value};
use super::register::Slot;
use super::tally::Tally;
use crate::CoflowId;
use crate::request::{Code, Error};

/// The store has checked these bytes, so a record that does not decode is not damage. Another
/// version wrote it, and dropping it would forget a verdict or a vote.
pub fn check(records: &[(Vec<u8>, Vec<u8>)]) -> Result<(), Error> {
    let unknown = |(key, value): &&(Vec<u8>, Vec<u8>)| {
        !disk::decode(key).is_some_and(|key| is_understood(key, value))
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
    fn is<T: DeserializeOwned>(value: &[u8]) -> bool {
        disk::decode::<T>(value).is_some()
    }
    match key {
        Key::Hosts => is::<Lists>(value),
        Key::Draining => is::<()>(value),
        Key::Mark => is::<Mark>(value),
        Key::Slot(_) => is::<Slot<Value>>(value),
        Key::Final(_) => is::<Final>(value),
        Key::Batch(..) => {
            disk::decode::<(u64, Entry)>(value).is_some_and(|(_, entry)| entry.unpack().is_some())
        }
        Key::Member(_) => is::<CoflowId>(value),
        Key::Charge(_) => is::<(String, Promise)>(value),
        Key::Stamp(..) => is::<Tally>(value),
        Key::HostsV1 | Key::SlotV1(_) | Key::FinalV1(_) => v1::upgrade(key, value).is_some(),
    }
}

/// The host lists, unless the disk is empty.
pub fn lists(records: &[(Vec<u8>, Vec<u8>)]) -> Option<Lists> {
    let find = |key: Key| {
        let key = disk::encode(&key);
        Some(&records.iter().find(|record| record.0 == key)?.1)
    };
    match find(Key::Hosts) {
        Some(value) => disk::decode(value),
        None => disk::decode(&v1::upgrade(Key::HostsV1, find(Key::HostsV1)?)?.1),
    }
}

/// Names the records, and rewrites those of earlier formats. The new one is written before the old
/// is deleted, so a crash may leave both, and then the new one counts.
pub fn load(cx: &mut Context, records: Vec<(Vec<u8>, Vec<u8>)>) -> Vec<(Key, Vec<u8>)> {
    let name = |(key, value): (Vec<u8>, _)| (disk::decode(&key).expect("it was checked"), value);
    let mut records: BTreeMap<Key, Vec<u8>> = records.into_iter().map(name).collect();
    let upgrade = |(&old, value): (&Key, &Vec<u8>)| Some((old, v1::upgrade(old, value)?));
    for (old, (key, value)) in records.iter().filter_map(upgrade).collect::<Vec<_>>() {
        records.entry(key).or_insert_with(|| {
            cx.persist(key, Some(value.clone()), None);
            value
        });
        records.remove(&old);
        cx.erase(old);
    }
    records.into_iter().collect()
}
