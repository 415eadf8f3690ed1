//! Records that a released format wrote keep their meaning. The files that pin them never change.

use std::collections::BTreeMap;

use super::golden::{self, BALLOT, ID, TICKET, VERSION, error, roster, unhex};
use super::*;
use crate::control::positional;
use crate::control::record::holdings::Holdings;
use crate::manifest::Batch;
use crate::request::Verdict;

pub fn line(format: u8, name: &str) -> &'static str {
    let files = [
        include_str!("format-2.txt"),
        include_str!("format-3.txt"),
        include_str!("format-4.txt"),
        include_str!("format-5.txt"),
    ];
    let mut lines = files[usize::from(format) - 2].lines();
    let rest = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    rest.unwrap()
}

fn old(format: u8, name: &str) -> (Vec<u8>, Vec<u8>) {
    let (key, value) = line(format, name).split_once('=').unwrap();
    (unhex(key), unhex(value))
}

#[test]
fn every_record_of_release_0_4_0_becomes_the_same_record_of_today() {
    let pinned = include_str!("format-3.txt").lines();
    let names = pinned.filter_map(|line| line.split_once(' ')?.0.strip_prefix("0.4.0-"));
    let (today, mut count) = (golden::records(), 0);
    for name in names {
        let (key, value) = old(3, &format!("0.4.0-{name}"));
        let (key, mut value) = upgrade(&key, &value).unwrap();
        count += 1;
        if ["tallies", "receipts"].contains(&name) {
            // Only its place in the log is kept.
            let (_, entry): (u64, Entry) = disk::decode(&value).unwrap();
            let rows = (entry.unpack_reopenings().map(|it| it.len()))
                .or(entry.unpack_receipts().map(|it| it.len()));
            let stored = old(3, &format!("0.4.0-{name}")).1;
            let digest = positional::decode::<v3::Entry>(&stored).unwrap().digest;
            assert_eq!((entry.digest, rows), (digest, Some(0)), "{name}");
            continue;
        }
        // A novice's disk is now only one that may have missed a list.
        let name = if name == "novice" { "gap" } else { name };
        let (_, expected_key, expected) = today.iter().find(|it| it.0 == name).unwrap();
        if let Key::Batch(..) = key {
            // A page keeps the digest of its first encoding, since the log is named by that.
            let (before, mut entry): (u64, Entry) = disk::decode(&value).unwrap();
            let stored = old(3, &format!("0.4.0-{name}")).1;
            assert_eq!(
                entry.digest,
                positional::decode::<v3::Entry>(&stored).unwrap().digest
            );
            if entry.batch_number().is_none() && !entry.is_reroute() {
                entry.digest = disk::decode::<(u64, Entry)>(expected).unwrap().1.digest;
            }
            value = disk::encode(&(before, entry));
        }
        assert_eq!((key, &value), (*expected_key, expected), "{name}");
    }
    assert_eq!(count, 19);
}

#[test]
fn every_record_of_release_0_3_0_is_understood_and_only_whole() {
    let pinned = include_str!("format-3.txt").lines();
    let records = pinned.filter(|line| !line.starts_with("0.4.0-"));
    for (key, value) in records.filter_map(|line| line.split_once(' ')?.1.split_once('=')) {
        let (key, value) = (unhex(key), unhex(value));
        let accepts = |value: &[u8]| check(&[(key.clone(), value.into())]).is_ok();
        assert!(accepts(&value));
        assert!(!accepts(&[&value[..], &[0]].concat()));
        assert!((0..value.len()).all(|cut| !accepts(&value[..cut])));
    }
}

#[test]
fn the_latest_format_counts_where_a_crash_has_left_several() {
    let now = (Key::Mark.to_bytes(), disk::encode(&Mark::default()));
    let mark = |records: Vec<_>| disk::decode(&Converted::new(records).found.named[&Key::Mark]);
    assert_eq!(
        mark(vec![old(2, "mark"), old(3, "mark")]),
        Some(golden::MARK)
    );
    assert_eq!(mark(vec![now, old(3, "mark")]), Some(Mark::default()));
}

/// A disk, and what it held after each write.
struct History(Vec<BTreeMap<Vec<u8>, Vec<u8>>>);

impl History {
    fn write(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let mut next = self.0.last().unwrap().clone();
        match value {
            Some(value) => next.insert(key, value),
            None => next.remove(&key),
        };
        self.0.push(next);
    }
}

impl Records for History {
    fn persist(&mut self, key: Key, value: Option<Vec<u8>>, _: Option<u64>) {
        self.write(key.to_bytes(), value);
    }

    fn erase_old(&mut self, key: Vec<u8>) {
        self.write(key, None);
    }
}

#[test]
fn a_crash_after_any_write_of_the_upgrade_leads_to_the_same_disk() {
    let start = |disk: &BTreeMap<_, _>| {
        let mut history = History(vec![disk.clone()]);
        Converted::new(disk.clone()).load(&mut history, 7);
        history.0
    };
    let kinds = [
        "hosts", "mark", "slot", "batch", "final", "member", "stamp", "charge",
    ];
    for (format, release) in [(2, ""), (3, ""), (3, "0.4.0-")] {
        let states = start(
            &kinds
                .map(|it| old(format, &format!("{release}{it}")))
                .into(),
        );
        let last = states.last().unwrap();
        assert_eq!(
            (last.len(), states.len()),
            (kinds.len(), 2 * kinds.len() + 1)
        );
        assert!(last.keys().all(|key| Key::from_bytes(key).is_some()));
        for state in &states {
            assert_eq!(start(state).last(), Some(last));
        }
    }
}

fn upgraded<T: Owned>(name: &str) -> (Key, T) {
    let (key, value) = old(2, name);
    let (key, value) = upgrade(&key, &value).unwrap();
    (key, disk::decode(&value).unwrap())
}

#[test]
fn every_record_of_format_2_becomes_one_that_is_understood() {
    for name in "hosts draining mark slot batch final member stamp charge".split(' ') {
        let (key, value) = old(2, name);
        let (new_key, new_value) = upgrade(&key, &value).unwrap();
        assert!(is_understood(new_key, &new_value), "{name}");
        assert!(upgrade(&key, &[&value[..], &[0]].concat()).is_none());
    }
}

#[test]
fn a_register_of_format_2_keeps_every_field() {
    let (key, StoredSlot { slot, .. }) = upgraded("slot");
    assert_eq!((key, slot.promised), (Key::Slot(ID), BALLOT));
    let (version, record) = slot.accepted.unwrap();
    let r = record.unwrap();
    assert_eq!((version, r.ticket, r.key), (VERSION, TICKET, [0xee; 16]));
    assert_eq!([&r.tenant[..], &r.label[..]], ["etl", "job"]);
    assert_eq!((r.lease.ms, r.lease.complete_ms), (20, Some(41)));
    assert_eq!(r.estimate.unwrap().bottleneck_bytes, 13);
    assert_eq!((r.whole, r.tip.len, r.tip.chain), (Some(21), 10, 11));
    assert_eq!((r.flows, r.bytes), (22, Some(23)));
    assert_eq!((r.saved.flows, r.saved.bytes), (24, 25));
    assert_eq!(r.verdict, Some(Verdict::Failed(error().into())));
    let crcs = crate::control::record::sums::ContentSum::Crcs(127);
    assert_eq!((r.contents[0], r.revised), ((126, crcs), None));
    assert!(r.sealed && !r.released && !slot.blank);

    let (key, last): (_, Final) = upgraded("final");
    assert_eq!((key, last.record, last.round), (Key::Final(ID), r, 28));
}

#[test]
fn racks_of_format_2_stay() {
    let lists = Converted::new([old(2, "hosts")]).found.lists().unwrap();
    assert_eq!(lists.current, roster(&[0, 1, 300]));
    assert_eq!(lists.previous, Some(roster(&[0, 1])));
}

/// A client that repeats a submission after an upgrade must get the same digest.
#[test]
fn manifests_of_format_2_keep_their_digests() {
    let (batch, digest): (Batch, u64) = positional::decode(&unhex(line(2, "manifest"))).unwrap();
    assert_eq!(Entry::pack(0, &batch).unwrap().digest, digest);
    assert!(positional::decode::<Batch>(&unhex(line(2, "as-user"))).is_some());
}

#[test]
fn no_lease_of_format_1_deletes_a_complete_coflow() {
    let (tip, saved, sources) = ((0u32, 0u64), (0u64, 0u64), Vec::<(u16, u32)>::new());
    let head = (
        TICKET,
        "etl",
        [0xee_u8; 16],
        6_000u64,
        None::<()>,
        None::<()>,
    );
    let record = (
        head,
        tip,
        0u64,
        None::<()>,
        true,
        Some(0u8),
        saved,
        sources,
        false,
    );
    let key = positional::encode(&(5u8, ID));
    let (_, value) = upgrade(&key, &positional::encode(&(record, 1u32))).unwrap();
    let record = disk::decode::<Final>(&value).unwrap().record;
    assert_eq!(record.verdict, Some(Verdict::Complete));
    assert_eq!((record.lease.ms, record.lease.complete_ms), (6_000, None));
}

#[test]
fn a_retired_copy_of_format_4_gets_its_coflows_id() {
    let key = Key::Admitted(TICKET).to_bytes();
    let aliased = crate::codec::encode(&(CoflowId([7; 16]), 116, ID));
    let mut history = History(vec![[(key.clone(), aliased)].into()]);
    let loaded = Converted::new(history.0[0].clone()).load(&mut history, 7);
    let plain = disk::encode_since(&ID, 116);
    assert_eq!(loaded, [(Key::Admitted(TICKET), plain.clone())]);
    assert_eq!(history.0[1..], [[(key, plain)].into()]);
}

#[test]
fn the_retired_copies_of_a_record_of_format_4_join_the_others() {
    let copy = |micros: u64, moved: u32| (1, 2, micros, 3, moved, false, false);
    let none = Vec::<u32>::new;
    let written = (1, [copy(6, 0)], 6, none(), none(), [copy(5, u32::MAX)]);
    let holdings: Holdings = crate::codec::decode(&crate::codec::encode(&written)).unwrap();
    let copies = Vec::from_iter(
        holdings
            .copies
            .iter()
            .map(|it| (it.micros, it.is_retired())),
    );
    assert_eq!(copies, [(5, true), (6, false)]);
    assert_eq!(
        crate::codec::decode(&crate::codec::encode(&holdings)),
        Some(holdings)
    );
}

#[test]
fn the_sums_and_receipts_of_format_4_say_what_todays_do() {
    for name in ["sums", "receipts"] {
        let today = golden::records().into_iter().find(|it| it.0 == name);
        let [then, now] = [old(4, name).1, today.unwrap().2].map(|value| {
            let (_, entry): (u64, Entry) = disk::decode(&value).unwrap();
            let receipts = entry.unpack_receipts();
            let sums = crate::control::record::Log::from_iter([entry]).sums(94);
            assert!(sums.is_some() || receipts.is_some());
            format!("{sums:?} {receipts:?}")
        });
        assert_eq!(then, now);
    }
}
