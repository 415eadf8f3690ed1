//! Pins every stored type, with each variant and each optional field set, from format 5 on.
//!
//! `format-N.txt` has what that format's own code made of [`samples`]. **It never changes once it is released,** and today's
//! code must read it as the same values. Until then `UPDATE_GOLDEN=1` writes it again. A new field goes in with [`since`].

use std::fmt::Debug;

use minicbor::Encode;

use super::golden::{self, BALLOT, FLOW, GROUP, ID, TICKET, VERSION, error, hex_of, roster, unhex};
use super::*;
use crate::control::chain::{Chain, Change, GroupId, Groups, Machine, Token};
use crate::control::context::lag::StoredChain;
use crate::control::disk::Reservation;
use crate::control::keeper::Last;
use crate::control::member::Note;
use crate::control::message::membership::Head;
use crate::control::packed::Packed;
use crate::control::record::fates::Deductions;
use crate::control::record::holdings::{Holdings, LotCopy};
use crate::control::record::sums::SourceSums;
use crate::control::record::{Log, SharedRecord};
use crate::control::register::Slot;
use crate::io::Footing;
use crate::manifest::{Batch, Source};
use crate::request::Verdict;
use crate::{Run, codec};

const PRESENT: u8 = 6;

/// A value that the `first` format brought, as a `format` has it.
fn since<T>(first: u8, format: u8, value: T) -> Option<T> {
    (first <= format).then_some(value)
}

/// Some value of a type whose fields are private.
fn of_fields<T: Owned>(fields: impl Encode<()>) -> T {
    codec::decode(&codec::encode(&fields)).unwrap()
}

struct Sample {
    name: &'static str,
    key: Key,
    value: Vec<u8>,
    /// All that such a value says.
    show: fn(&[u8]) -> String,
}

fn show<T: Owned + Debug>(value: &[u8]) -> String {
    let since_ms = since_ms(value).unwrap_or(0);
    format!("{:?} {since_ms}", disk::decode::<T>(value).unwrap())
}

fn sample<T: Encode<()> + Owned + Debug>(name: &'static str, key: Key, value: T) -> Sample {
    let (value, show) = (disk::encode_since(&value, 200), show::<T>);
    Sample {
        name,
        key,
        value,
        show,
    }
}

fn record(format: u8) -> SharedRecord {
    let mut record = golden::record();
    record.debtors = vec![201];
    record.holdings = Some(Box::new(Holdings {
        spares: 1,
        copies: vec![LotCopy {
            lot: 202,
            host: 203,
            micros: 204,
            epoch: 205,
            moved: Some(206),
            is_whole: true,
        }],
        issued: 207,
        relieved: vec![208],
        reroutes: vec![(209, 210)],
        homes: since(6, format, (202, 203)).into_iter().collect(),
    }));
    record.independent = Some(Box::new(Deductions {
        batches: 211,
        flows: 212,
        bytes: 213,
    }));
    (record.is_restored, record.is_unsettled) = (Some(true), Some(false));
    record.holds = Some([(214, 215)].into());
    record.former_holders = Some([216].into());
    record.lease.permit_ms = since(6, format, 217);
    record.known_loss = since(6, format, 218);
    record
}

fn slot<V>(value: V) -> Slot<V> {
    Slot {
        promised: BALLOT,
        accepted: Some((VERSION, value)),
        blank: true,
    }
}

fn registers(format: u8) -> Vec<Sample> {
    let stored = StoredSlot {
        slot: slot(Some(record(format))),
        mended_loss: Some(219),
    };
    let mut last = Final {
        record: record(format),
        round: 220,
    };
    last.record.verdict = Some(Verdict::Complete);
    last.record.sums = SourceSums::Paged([FLOW].into());
    let page = LastPage::pack(&[Last {
        id: ID,
        came_ms: 221,
        last: last.clone(),
    }]);
    let tenure = StoredTenure {
        loss: Some(222),
        lost_ms: Some(223),
        is_first: since(6, format, true),
        loss_age: since(6, format, of_fields((224, 225))),
        ..golden::tenure()
    };
    let mark = Mark {
        dropped_ms: 226,
        doubted_ms: 227,
        ..golden::MARK
    };
    let lists = StoredLists {
        current: roster(&[0, 1, 300]),
        previous: Some(roster(&[0, 1])),
        under_repair: true,
    };
    let mut all = vec![
        sample("slot", Key::Slot(ID), stored),
        sample("final", Key::Final(ID), last),
        Sample {
            name: "finals",
            key: Key::Finals(228.try_into().unwrap()),
            value: disk::encode(&page),
            show: |it| format!("{:?}", disk::decode::<LastPage>(it).unwrap().unpack()),
        },
        sample("tombstones", Key::Tombstones(229), vec![(ID, TICKET)]),
        sample("group", Key::Group(GROUP), tenure),
        sample("mark", Key::Mark, mark),
        sample("hosts", Key::Hosts, lists),
    ];
    all.extend(since(6, format, sample("latest", Key::Latest, 230u64)));
    all
}

fn batch() -> Batch {
    let mut batch = golden::batch();
    let senders = &mut batch.groups[0].senders;
    let ranges = Source::Ranges {
        path: "r".into(),
        index: "j".into(),
        bounds: [231, 232].into(),
    };
    let (key, source) = ([0xef; 16], Box::new(ranges));
    let source = Box::new(Source::AsReader { key, source });
    let source = Box::new(Source::Final { source });
    senders.push(senders[0].clone());
    senders[3].source = Source::AsUser { user: 233, source };
    batch
}

/// A page's bytes may change with the format, so this shows what they unpack to.
fn show_logged(value: &[u8]) -> String {
    fn text(part: Option<impl Debug>) -> String {
        part.map(|it| format!("{it:?}")).unwrap_or_default()
    }
    let (before, entry): (u64, Entry) = disk::decode(value).unwrap();
    let body = [
        text(entry.unpack().map(|it| (it, entry.digest))),
        text(entry.unpack_reroute().map(|it| (it, entry.digest))),
        text(Log::from_iter([entry.clone()]).sums(1)),
        text(entry.unpack_readings()),
        text(entry.unpack_reopenings()),
        text(entry.unpack_receipts()),
        text(entry.unpack_saved()),
        text(entry.fate()),
    ];
    let head = (before, entry.key(), entry.task, entry.date);
    assert!(body.iter().any(|it| !it.is_empty()));
    format!("{head:?} {:?} {body:?}", entry.is_binding)
}

fn log(format: u8) -> Vec<Sample> {
    let mut reroute = golden::reroute();
    reroute.receivers[0].flow = Some(FLOW);
    let terms = [(FLOW, 234.into())];
    let entries = [
        ("batch", Entry::pack(1, &batch()).unwrap()),
        ("reroute", Entry::pack_reroute(1, &reroute).unwrap()),
        ("sums", Entry::pack_sums(1, &terms)),
        ("readings", Entry::pack_readings(1, &terms)),
        (
            "reopenings",
            Entry::pack_reopenings(1, &[golden::REOPENING]),
        ),
        ("receipts", Entry::pack_receipts(1, &golden::receipts())),
        ("saved", Entry::pack_saved(1, &terms)),
        ("lost", Entry::pack_lost(1, &error())),
        ("dropped", Entry::pack_dropped(1, &error())),
    ];
    Vec::from_iter(entries.map(|(name, entry)| {
        let mut entry = entry.of_task(235).taken_at(Some(of_fields((236, 237))));
        entry.date = since(6, format, entry.date).flatten();
        Sample {
            name,
            key: Key::Batch(ID, 238),
            value: disk::encode(&(239, entry)),
            show: show_logged,
        }
    }))
}

fn shares(format: u8) -> Vec<Sample> {
    let charge = StoredCharge {
        tenant: "etl".into(),
        promise: Reservation {
            declared: 240,
            flows: 241,
            source_bytes: 242,
        },
        is_weighed: true,
    };
    let completion = Completion {
        flows: Run::cover([FLOW]),
        sum: 243.into(),
        revised: Some(true),
    };
    let content = Some(244.into());
    let footing = Footing {
        mounts: 245,
        synced: Some(246),
    };
    let mut notes = vec![
        Note::Stamp(Fingerprint { content }),
        Note::Footing(footing),
        Note::Gone,
        Note::Terms(vec![247.into()]),
    ];
    notes.extend(since(6, format, Note::Sums(vec![(FLOW, 248.into())])));
    notes.extend(since(6, format, Note::Footings(footing, vec![249])));
    let notes = NotePage::from_iter(notes.into_iter().map(|it| (FLOW, it)));
    let proofs: ProofPage = vec![(FLOW, 250.into())];
    vec![
        sample("member", Key::Member(TICKET), ID),
        sample("admitted", Key::Admitted(TICKET), ID),
        sample("charge", Key::Charge(TICKET), charge),
        sample("completed", Key::Completed(TICKET), completion),
        sample("stamp", Key::Stamp(TICKET, FLOW), Fingerprint { content }),
        sample("notes", Key::Notes(TICKET, 251), notes),
        sample("proofs", Key::Proofs(TICKET, 252), proofs),
        sample("draining", Key::Draining, ()),
        sample("moving", Key::Moving, ()),
        sample("bare", Key::Bare, ()),
        sample("gap", Key::Gap, ()),
        sample("unconfirmed", Key::Unconfirmed, ()),
    ]
}

fn machine(serial: u32) -> Machine {
    Machine::imagined(serial, Some(format!("rack {serial}")))
}

/// Six hosts that have just been upgraded from a host list.
fn founded() -> Chain {
    Chain::found_with(Groups::few(2), (0..6).map(|it| (it, machine(it)))).upgraded()
}

/// Every kind of change. Four of the six voters are declared destroyed, which is a quorum.
fn changes(format: u8) -> chain::Entry {
    let (host, stable, retiring) = (9, true, true);
    let token = Token {
        id: 253,
        secret: [0xec; 32],
        expires_ms: Some(254),
        admits_voters: true,
        revoked: false,
    };
    let mut changes = vec![
        Change::Join {
            host,
            machine: machine(9),
            stable,
        },
        Change::Update {
            host,
            machine: machine(10),
        },
        Change::SetStable { host, stable },
        Change::SetRetiring { host, retiring },
        Change::Evict(host),
        Change::Leave(host),
        Change::AddToken(token),
        Change::RevokeToken(253),
        Change::Restored(255),
        Change::Nominate {
            group: GroupId::ROOT,
            hosts: vec![0, 1],
        },
        Change::Moved {
            group: GroupId(0),
            voters: golden::successor().voters,
        },
    ];
    changes.extend((2..6).map(Change::Destroyed));
    changes.extend(since(6, format, Change::GivenUp(1)));
    chain::Entry {
        parent: founded().tip(),
        id: 256,
        changes,
    }
}

fn show_chain(value: &[u8]) -> String {
    let stored: StoredChain = codec::decode(value).unwrap();
    let rest = (stored.was_wiped, stored.acceptance);
    format!("{:?} {rest:?}", membership::unpack(value).unwrap())
}

/// The snapshot is what today's code makes of the entry. So **an entry of an old format has the effect that it had then.**
fn membership(format: u8) -> Vec<Sample> {
    let (mut chain, entry) = (founded(), changes(format));
    chain.apply(&entry);
    let stored = StoredChain {
        snapshot: Packed::new(&codec::encode(&chain.snapshot())),
        acceptance_of_format_4: None,
        was_wiped: Some(false),
        acceptance: Some(of_fields((257, 258))),
    };
    let root = |head| RootCopy(slot(head));
    vec![
        Sample {
            name: "chain",
            key: Key::Chain,
            value: codec::encode(&stored),
            show: show_chain,
        },
        sample("root-at", Key::Root, root(Head::At(chain.tip()))),
        sample("root-next", Key::Root, root(Head::Next(entry.clone()))),
        sample("epoch", Key::Epoch(2), entry),
    ]
}

/// One record of each kind, with all that the format could say.
fn samples(format: u8) -> impl Iterator<Item = Sample> {
    let kinds = [registers, log, shares, membership];
    kinds.into_iter().flat_map(move |kind| kind(format))
}

#[test]
fn the_present_format_keeps_its_golden_bytes() {
    let line = |it: Sample| {
        let (key, value) = (hex_of(&it.key.to_bytes()), hex_of(&it.value));
        (it.name, format!("{key}={value}"))
    };
    let lines = Vec::from_iter(samples(PRESENT).map(line));
    golden::assert_golden(&lines, &format!("stored/format-{PRESENT}.txt"));
}

#[test]
fn no_optional_field_is_left_out_of_the_samples() {
    for it in samples(PRESENT) {
        let shown = (it.show)(&it.value).replace("LaterFields(None)", "");
        assert!(!shown.contains("None"), "set it with `since`: {shown}");
    }
}

#[test]
fn the_records_of_each_released_format_say_what_they_said() {
    for format in 5..PRESENT {
        for it in samples(format) {
            let line = upgrades::line(format, it.name);
            let (key, value) = line.split_once('=').unwrap();
            let converted = check(&[(unhex(key), unhex(value))]).expect(it.name);
            let value = &converted.found.named[&it.key];
            assert_eq!((it.show)(value), (it.show)(&it.value), "{}", it.name);
        }
    }
}
