//! Records that a released format wrote keep their meaning. `format-2.txt` never changes.

use super::golden::{BALLOT, ID, TICKET, VERSION, error, roster, unhex};
use super::*;
use crate::manifest::Batch;
use crate::request::Verdict;

fn line(name: &str) -> &'static str {
    let mut lines = include_str!("format-2.txt").lines();
    let rest = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    rest.unwrap()
}

fn old(name: &str) -> (Vec<u8>, Vec<u8>) {
    let (key, value) = line(name).split_once('=').unwrap();
    (unhex(key), unhex(value))
}

fn upgraded<T: DeserializeOwned>(name: &str) -> (Key, T) {
    let (key, value) = old(name);
    let (key, value) = upgrade(&key, &value).unwrap();
    (key, disk::decode(&value).unwrap())
}

#[test]
fn every_record_of_format_2_becomes_one_that_is_understood() {
    for name in "hosts draining mark slot batch final member stamp charge".split(' ') {
        let (key, value) = old(name);
        let (new_key, new_value) = upgrade(&key, &value).unwrap();
        assert!(is_understood(new_key, &new_value), "{name}");
        assert!(upgrade(&key, &[&value[..], &[0]].concat()).is_none());
    }
}

#[test]
fn a_register_of_format_2_keeps_every_field() {
    let (key, slot): (_, Slot<Value>) = upgraded("slot");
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
    let crcs = crate::control::tally::ContentSum::Crcs(127);
    assert_eq!((r.contents[0], r.revised), ((126, crcs), None));
    assert!(r.sealed && !r.released && !slot.blank);

    let (key, last): (_, Final) = upgraded("final");
    assert_eq!((key, last.record, last.round), (Key::Final(ID), r, 28));
}

#[test]
fn racks_of_format_2_stay() {
    let lists = lists(&[old("hosts")]).unwrap();
    assert_eq!(lists.current, roster(&[0, 1, 300]));
    assert_eq!(lists.previous, Some(roster(&[0, 1])));
}

/// A client that repeats a submission after an upgrade must get the same digest.
#[test]
fn manifests_of_format_2_keep_their_digests() {
    let (batch, digest): (Batch, u64) = disk::decode(&unhex(line("manifest"))).unwrap();
    assert_eq!(Entry::pack(0, &batch).unwrap().digest, digest);
    assert!(disk::decode::<Batch>(&unhex(line("as-user"))).is_some());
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
    let (_, value) = v2::upgrade(v2::Key::FinalV1(ID), &disk::encode(&(record, 1u32))).unwrap();
    let record = disk::decode::<Final>(&value).unwrap().record;
    assert_eq!(record.verdict, Some(Verdict::Complete));
    assert_eq!((record.lease.ms, record.lease.complete_ms), (6_000, None));
}
