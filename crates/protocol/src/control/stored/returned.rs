//! What a host takes from the records of one of its disks that has been away.
//!
//! The others' records go on counting. But where disks have taken turns, that one may be alone in
//! having a register or a release, and a cluster of one host has no peer to learn it from. What is
//! added is only ever what this keeper did once store.

use std::collections::BTreeSet;

use super::Converted;
use crate::codec::Owned;
use crate::control::chain::{GroupId, Groups, HostList};
use crate::control::disk::{self, Found, Key, StoredLists, StoredSlot};
use crate::control::keeper::{LastPage, StoredTenure, TombstonePage};
use crate::control::membership::later_chain;
use crate::control::message::{Final, Mark};
use crate::control::record::{Entry, Record, SharedRecord, Tip, Value};
use crate::control::register::{Ballot, Slot, Version};
use crate::request::{Code, Error, Verdict};
use crate::{CoflowId, Ticket};

struct Records(Found);

fn encode_slot(slot: Slot<Value>) -> Vec<u8> {
    disk::encode(&StoredSlot::from(slot))
}

impl Records {
    /// A disk that was away during an upgrade still has the earlier format.
    fn new<'a>(records: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        let owned = records.map(|(key, value)| (key.to_vec(), value.to_vec()));
        Self(Converted::new(owned).found)
    }

    fn get<T: Owned>(&self, key: Key) -> Option<T> {
        disk::decode(self.0.named.get(&key)?)
    }

    /// Whether the host has been part of a cluster with these records.
    fn has_past(&self) -> bool {
        self.0
            .value(Key::Chain)
            .or(self.0.value(Key::Hosts))
            .is_some()
    }

    fn has_votes(&self) -> bool {
        use Key::{Final, Finals, Group, Slot, Tombstones};
        (self.0.named.keys()).any(|it| {
            matches!(
                it,
                Group(_) | Slot(_) | Final(_) | Finals(_) | Tombstones(_)
            )
        })
    }

    fn slot(&self, id: CoflowId) -> Option<Slot<Value>> {
        self.get(Key::Slot(id)).map(|it: StoredSlot| it.slot)
    }

    /// The generation of the group that its registers are of, and whether it voted alone in that. Those
    /// that were kept under a host list are the first generation's to inherit.
    fn standing(&self, group: GroupId) -> Option<(u32, bool)> {
        match self.get::<StoredTenure>(Key::Group(group)) {
            Some(tenure) => Some((tenure.voters.generation, tenure.voters.hosts.len() == 1)),
            None => (self.get::<StoredLists>(Key::Hosts))
                .map(|lists| (HostList::HEIR, lists.current.hosts.len() == 1)),
        }
    }

    /// How far the group had got: its generation, and the vote on its successor.
    fn progress(&self, group: GroupId) -> Option<(u32, Option<Version>, Ballot)> {
        let StoredTenure { voters, next, .. } = self.get(Key::Group(group))?;
        Some((voters.generation, next.version(), next.promised))
    }

    fn pages(&self) -> impl Iterator<Item = (u32, TombstonePage)> {
        let pages = self
            .0
            .named
            .range(Key::Tombstones(0)..=Key::Tombstones(u32::MAX));
        pages.filter_map(|(&key, _)| match key {
            Key::Tombstones(number) => Some((number, self.get(key)?)),
            _ => None,
        })
    }

    /// Its last records, loose or in pages.
    fn finals(&self) -> impl Iterator<Item = (CoflowId, Final)> {
        self.0.named.keys().flat_map(|&key| match key {
            Key::Final(id) => Vec::from_iter(self.get(key).map(|last| (id, last))),
            Key::Finals(_) => {
                let all = self.get(key).and_then(|page: LastPage| page.unpack());
                Vec::from_iter(all.into_iter().flatten().map(|one| (one.id, one.last)))
            }
            _ => Vec::new(),
        })
    }

    /// Whether its register of this ID holds another coflow.
    fn has_rival(&self, id: CoflowId, ticket: Ticket) -> bool {
        let held = self.slot(id).and_then(|slot| slot.accepted?.1);
        held.is_some_and(|record| record.ticket != ticket)
    }

    /// The entries of a log that a client may know of, oldest first. A steward notes receipts and
    /// reopenings unasked, so two turns may differ in those and be one history to every client.
    fn told(&self, id: CoflowId, tip: Tip) -> Vec<Entry> {
        let (mut told, mut chain) = (Vec::new(), tip.chain);
        for _ in 0..tip.len {
            let Some((before, entry)) = self.get::<(u64, Entry)>(Key::Batch(id, chain)) else {
                break;
            };
            chain = before;
            if !entry.is_note() || entry.is_readings() || entry.is_fate() {
                told.push(entry);
            }
        }
        told.reverse();
        told
    }

    /// Whether `record`, which is its own, has all that a client was told of `other`, which is `theirs`.
    fn extends(&self, theirs: &Self, id: CoflowId, record: &Record, other: &Record) -> bool {
        let has_log = (self.told(id, record.tip)).starts_with(&theirs.told(id, other.tip));
        let mut other = other.clone();
        other.tip = record.tip;
        has_log && record.builds_on(&other)
    }

    /// Its slot with a failure, if each disk has taken a change to an undecided coflow that the other
    /// lacks. That takes an operator who gave up a disk, and then brought it back.
    fn failed_for_fork(&self, theirs: &Self, id: CoflowId) -> Option<Vec<u8>> {
        let (mut slot, other): (Slot<Value>, Slot<Value>) = (self.slot(id)?, theirs.slot(id)?);
        let ((version, own), other) = (slot.accepted.as_mut()?, other.accepted?.1?);
        let own = own.as_mut().filter(|own| own.ticket == other.ticket)?;
        let is_open = own.verdict.is_none() && other.verdict.is_none();
        if !is_open
            || self.extends(theirs, id, own, &other)
            || theirs.extends(self, id, &other, own)
        {
            return None;
        }
        let message = "the host's disks have taken turns, and each has batches or a seal that the other lacks";
        let error = Error::new(Code::HostLost, message).at(version.ballot.host);
        own.verdict = Some(Verdict::Failed(error.into()));
        version.write += 1;
        Some(encode_slot(slot))
    }
}

/// The records to write over `ours`, in order, for them to have what only `theirs` do. They lose their
/// stamps: a running time from another turn would make all that this one holds look older.
///
/// If ours know of no cluster, nothing has rested on them, and all of theirs are taken as they are. Only a boot
/// can take those up.
pub fn missed_records<'a>(
    ours: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    theirs: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Vec<(Vec<u8>, Vec<u8>)> {
    let stored = Vec::from_iter(theirs);
    let (ours, theirs) = (Records::new(ours), Records::new(stored.iter().copied()));
    if theirs.has_past() && !ours.has_past() && !ours.has_votes() {
        return Vec::from_iter(stored.iter().map(|(key, it)| (key.to_vec(), it.to_vec())));
    }
    // A cancellation leaves no record, and a host that was told that it may stop must take no flow.
    let is_missed = |key: &Key| theirs.0.value(*key).is_some() && ours.0.value(*key).is_none();
    let drain = [Key::Draining, Key::Moving].into_iter().filter(is_missed);
    let mut missed = Vec::from_iter(drain.map(|key| (key, disk::encode(&()))));
    missed.extend(later_chain(&ours.0, &theirs.0).map(|it| (Key::Chain, disk::encode(&it))));
    let mut buried = BTreeSet::from_iter(ours.pages().flat_map(|it| it.1).map(|(id, _)| id));
    // Once tombstones have been dropped, an ID before all that are left may have had one.
    let has_dropped = ours.pages().next().is_some_and(|(number, _)| number > 0);
    let horizon = buried.first().copied().filter(|_| has_dropped);
    let blank_ms = ours.get::<Mark>(Key::Mark).map_or(0, |mark| mark.blank_ms);
    let is_past =
        |id: CoflowId| horizon.is_some_and(|horizon| id < horizon || id.created_ms() < blank_ms);
    let mut number = ours.pages().last().map_or(0, |(last, _)| last + 1);
    for (_, mut page) in theirs.pages() {
        page.retain(|&(id, ticket)| {
            !is_past(id) && !ours.has_rival(id, ticket) && buried.insert(id)
        });
        if !page.is_empty() {
            missed.push((Key::Tombstones(number), disk::encode(&page)));
            number += 1;
        }
    }
    let released = BTreeSet::from_iter(ours.finals().map(|(id, _)| id));
    let is_open = |id| !is_past(id) && !buried.contains(&id) && !released.contains(&id);
    for (id, last) in theirs.finals() {
        if is_open(id) && !ours.has_rival(id, last.record.ticket) {
            missed.push((Key::Final(id), disk::encode(&last)));
        }
    }
    for &key in theirs.0.named.keys() {
        match key {
            // It follows the group's slots, which it may say are a whole copy.
            Key::Group(group) if theirs.progress(group) > ours.progress(group) => {
                missed.extend(
                    theirs
                        .get::<StoredTenure>(key)
                        .map(|it| (key, disk::encode(&it))),
                );
            }
            Key::Slot(id) if is_open(id) => {
                let [own, standing] =
                    [&ours, &theirs].map(|it| it.standing(Groups::STANDARD.of(id)));
                // If the group has moved since, its registers have gone with it.
                if own
                    .zip(standing)
                    .is_some_and(|(own, other)| own.0 > other.0)
                {
                    continue;
                }
                let is_alone = standing.is_some_and(|it| it.1);
                let later = || Some((&theirs, later_slot(&ours, &theirs, id, is_alone)?));
                let failed = is_alone
                    .then(|| ours.failed_for_fork(&theirs, id))
                    .flatten();
                let Some((from, slot)) = failed.map(|slot| (&ours, slot)).or_else(later) else {
                    continue;
                };
                let batches = from
                    .0
                    .named
                    .range(Key::Batch(id, 0)..=Key::Batch(id, u64::MAX));
                missed.extend(batches.map(|(&key, bytes)| (key, bytes.to_vec())));
                missed.push((key, slot));
            }
            _ => {}
        }
    }
    Vec::from_iter(
        missed
            .into_iter()
            .map(|(key, value)| (key.to_bytes(), value)),
    )
}

/// The slot that `theirs` have stored, with the higher of the two promises, if it has the later value. A host that
/// `is_alone` has chosen both values, under ballots that say nothing of each other.
fn later_slot(own: &Records, theirs: &Records, id: CoflowId, is_alone: bool) -> Option<Vec<u8>> {
    let (ours, mut slot): (Option<Slot<Value>>, Slot<Value>) = (own.slot(id), theirs.slot(id)?);
    let rank = |records: &Records, slot: &Slot<Value>| {
        let (version, value) = slot.accepted.as_ref()?;
        let is_decided = value.as_ref().is_some_and(|it| it.verdict.is_some());
        let is_released = value.as_ref().is_some_and(|it| it.released);
        let is_sealed = value.as_ref().is_some_and(|it| it.sealed);
        let tip = Tip::of(value);
        let log = (records.told(id, tip).len(), is_sealed, tip.len);
        let progress = (is_decided, is_released, value.is_some(), log);
        Some((is_alone.then_some(progress), *version))
    };
    let record = |slot: &Slot<Value>| slot.accepted.as_ref()?.1.clone();
    let is_settled = |ours: &Slot<Value>| {
        let stands = |own: SharedRecord| !record(&slot).is_some_and(|it| it.releases(&own));
        is_alone && record(ours).is_some_and(|own| own.verdict.is_some() && stands(own))
    };
    let our_rank = ours.as_ref().and_then(|ours| rank(own, ours));
    if ours.as_ref().is_some_and(is_settled) || rank(theirs, &slot) <= our_rank {
        return None;
    }
    slot.promised = ours.map_or(slot.promised, |ours| ours.promised.max(slot.promised));
    Some(encode_slot(slot))
}

#[cfg(test)]
mod tests {
    use super::super::golden::{ID, TICKET, entry, last, roster, slot, tenure};
    use super::*;
    use crate::manifest::Batch;

    fn hosts(hosts: &[crate::HostId]) -> (Key, Vec<u8>) {
        let (current, previous, under_repair) = (roster(hosts), None, false);
        (
            Key::Hosts,
            disk::encode(&StoredLists {
                current,
                previous,
                under_repair,
            }),
        )
    }

    fn batch(chain: u64) -> (Key, Vec<u8>) {
        (Key::Batch(ID, chain), disk::encode(&(0u64, entry())))
    }

    fn missed(ours: &[(Key, Vec<u8>)], theirs: &[(Key, Vec<u8>)]) -> Vec<Key> {
        Vec::from_iter(missed_with_values(ours, theirs).into_iter().map(|it| it.0))
    }

    fn missed_with_values(
        ours: &[(Key, Vec<u8>)],
        theirs: &[(Key, Vec<u8>)],
    ) -> Vec<(Key, Vec<u8>)> {
        let stored = |records: &[(Key, Vec<u8>)]| {
            Vec::from_iter(
                records
                    .iter()
                    .map(|(key, value)| (key.to_bytes(), value.clone())),
            )
        };
        let [ours, theirs] = [ours, theirs].map(stored);
        let [ours, theirs] = [&ours, &theirs].map(|all| all.iter().map(|(k, v)| (&k[..], &v[..])));
        let keys = missed_records(ours, theirs).into_iter();
        Vec::from_iter(keys.filter_map(|(key, value)| Some((Key::from_bytes(&key)?, value))))
    }

    #[test]
    fn a_register_returns_without_its_running_time() {
        let key = Key::Slot(ID).to_bytes();
        let stamped = disk::encode_since(&StoredSlot::from(slot()), 86_400_000);
        let missed = missed_records([].into_iter(), [(&key[..], &stamped[..])].into_iter());
        assert_eq!(missed, [(key, encode_slot(slot()))]);
    }

    #[test]
    fn records_of_no_cluster_gain_all_and_others_a_drain() {
        let [draining, moving] = [Key::Draining, Key::Moving].map(|it| (it, disk::encode(&())));
        let may_stop = (Key::Moving, disk::encode_since(&(), 5));
        let member = (Key::Admitted(TICKET), disk::encode_since(&ID, 3));
        let theirs = [hosts(&[1]), draining.clone(), may_stop, member];
        assert_eq!(missed_with_values(&[], &theirs), theirs);
        assert_eq!(
            missed_with_values(&[hosts(&[1])], &theirs),
            [draining, moving]
        );
        assert_eq!(missed(&theirs, &theirs), []);
    }

    #[test]
    fn a_lone_host_takes_a_release() {
        let disk_with = |change: &dyn Fn(&mut Record)| {
            let mut slot = slot();
            let record = slot.accepted.as_mut().unwrap().1.as_mut().unwrap();
            (record.verdict, record.released, record.sealed) = (None, false, false);
            change(record);
            [
                hosts(&[1]),
                batch(record.tip.chain),
                (Key::Slot(ID), encode_slot(slot)),
            ]
        };
        let complete = disk_with(&|it| it.verdict = Some(Verdict::Complete));
        let released = disk_with(&|it| (it.verdict, it.released) = (Some(Verdict::Complete), true));
        assert_eq!(missed(&complete, &released).last(), Some(&Key::Slot(ID)));
        assert_eq!(missed(&released, &complete), []);
    }

    /// A lone host's disk with an open coflow that has this log.
    fn disk_with_log(log: &[&Entry]) -> Vec<(Key, Vec<u8>)> {
        let (mut records, mut slot) = (vec![hosts(&[1])], slot());
        let record = slot.accepted.as_mut().unwrap().1.as_mut().unwrap();
        (record.verdict, record.released, record.sealed) = (None, false, false);
        record.tip = Tip::default();
        for &entry in log {
            let before = record.tip.chain;
            record.tip = record.tip.after(entry);
            records.push((
                Key::Batch(ID, record.tip.chain),
                disk::encode(&(before, entry)),
            ));
        }
        records.push((Key::Slot(ID), encode_slot(slot)));
        records
    }

    #[test]
    fn a_lone_host_fails_a_coflow_only_if_its_logs_have_forked_in_what_clients_know() {
        let batch = |number| Entry::pack(number, &Batch { groups: Vec::new() }).unwrap();
        let [first, second, other] = &[0, 1, 2].map(batch);
        let (receipts, reopenings) = (
            &Entry::pack_receipts(0, &[]),
            &Entry::pack_reopenings(0, &[]),
        );
        let reading = &Entry::pack_readings(0, &[]);
        let merge = |ours: &[&Entry], theirs: &[&Entry]| {
            let mut records = disk_with_log(ours);
            records.extend(missed_with_values(&records, &disk_with_log(theirs)));
            let records = records.into_iter().map(|(key, it)| (key.to_bytes(), it));
            let records = Records(Converted::new(records).found);
            let record = records.slot(ID).unwrap().accepted.unwrap().1.unwrap();
            (record.verdict.is_none()).then(|| records.told(ID, record.tip).len())
        };
        for (shorter, longer) in [
            (&[first, receipts][..], &[first, second][..]),
            (&[first, receipts, reopenings], &[first, reopenings, second]),
            (&[receipts, first, receipts], &[first, second]),
        ] {
            assert_eq!(
                [merge(shorter, longer), merge(longer, shorter)],
                [Some(2); 2]
            );
        }
        assert_eq!(merge(&[first, second], &[first, other]), None);
        assert_eq!(merge(&[first, second], &[first, reading]), None);
    }

    #[test]
    fn a_register_returns_unless_it_was_released_handed_over_or_overtaken() {
        let register = (Key::Slot(ID), encode_slot(slot()));
        let theirs = [hosts(&[1, 2]), register.clone(), batch(1)];
        assert_eq!(
            missed(&[hosts(&[1, 2])], &theirs),
            [Key::Batch(ID, 1), Key::Slot(ID)]
        );
        let tombstone = |page, id| (Key::Tombstones(page), disk::encode(&vec![(id, TICKET)]));
        let released = (Key::Final(ID), disk::encode(&last()));
        let page = disk::encode(&super::super::golden::page_of_last());
        let paged = (Key::Finals(1.try_into().unwrap()), page);
        let long_past = tombstone(1, CoflowId([0xff; 16]));
        for ours in [
            (Key::Group(Groups::STANDARD.of(ID)), disk::encode(&tenure())),
            register.clone(),
            released.clone(),
            paged.clone(),
            tombstone(0, ID),
            long_past,
        ] {
            assert_eq!(missed(&[ours], &theirs), []);
        }
        let ours = [register];
        assert_eq!(missed(&ours, &[released]), [Key::Final(ID)]);
        assert_eq!(missed(&ours, &[paged]), [Key::Final(ID)]);
        assert_eq!(missed(&ours, &[tombstone(7, ID)]), [Key::Tombstones(0)]);
    }
}
