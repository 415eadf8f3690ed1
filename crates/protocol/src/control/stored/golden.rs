//! Pins the bytes of every stored record. If a test here fails, disks in use would be misread: see
//! "Changing the format" in `docs/storage.md`.

use std::sync::Arc;

use serde::Serialize;

use super::*;
use crate::control::Roster;
use crate::control::record::{Leases, Record, Saved, Tip};
use crate::control::register::{Ballot, Version};
use crate::control::sums::SourceSums;
use crate::control::tally::{ContentSum, Tally};
use crate::manifest::{Batch, Extent, Group, Receiver, Sender, Source};
use crate::request::{Estimate, Verdict};
use crate::reroute::{Move, Reroute, SenderMove};
use crate::transport::Basis;
use crate::{FlowId, HostId, Ticket};

pub const ID: CoflowId = CoflowId([0x1d; 16]);
pub const TICKET: Ticket = Ticket {
    micros: 1,
    host: 2,
    salt: 3,
};
pub const FLOW: FlowId = FlowId { batch: 4, index: 5 };
pub const BALLOT: Ballot = Ballot {
    round: 6,
    host: 7,
    nonce: 8,
};
pub const VERSION: Version = Version {
    ballot: BALLOT,
    write: 9,
};
pub const TIP: Tip = Tip { len: 10, chain: 11 };
pub const ESTIMATE: Estimate = Estimate {
    total_bytes: 12,
    bottleneck_bytes: 13,
};
pub const MARK: Mark = Mark {
    before_ms: 14,
    floor: 15,
    blank_ms: 46,
};
pub const LEASES: Leases = Leases {
    ms: 20,
    complete_ms: Some(41),
};
pub const BASIS: Basis = Basis {
    rate: 42,
    weight: std::num::NonZeroU16::new(43),
    priority: -2,
};
pub const TALLY: Tally = Tally::of_format_2(16, 17);
const FINGERPRINT: Fingerprint = Fingerprint {
    tally: TALLY,
    content: Some(crate::Digest([18; 16])),
};

pub fn error() -> Error {
    Error::new(Code::HostLost, "why").at(18).retry_after(19)
}

pub fn record() -> Arc<Record> {
    Arc::new(Record {
        ticket: TICKET,
        tenant: "etl".into(),
        key: [0xee; 16],
        label: "job".into(),
        lease: LEASES,
        basis: BASIS,
        estimate: Some(ESTIMATE),
        whole: Some(21),
        tip: TIP,
        flows: 22,
        bytes: Some(23),
        sealed: true,
        verdict: Some(Verdict::Failed(error().into())),
        saved: Saved {
            flows: 24,
            bytes: 25,
        },
        duration_micros: 141.try_into().ok(),
        sums: SourceSums::Inline([(FLOW, 27.into())].into()),
        contents: vec![
            (126, ContentSum::Crcs(127)),
            (128, ContentSum::Digests(129.into())),
        ],
        revised: Some(true),
        released: false,
        additions: Some(Arc::new(vec![0xad].into())),
    })
}

pub fn slot() -> Slot<Value> {
    Slot {
        promised: BALLOT,
        accepted: Some((VERSION, Some(record()))),
        blank: false,
    }
}

pub fn last() -> Final {
    let record = record();
    Final { record, round: 28 }
}

pub fn roster(hosts: &[HostId]) -> Roster {
    let racks = [1, 300].map(|host| (host, "rack".into()));
    Roster::new(hosts.into(), &Arc::new(racks.into()))
}

pub fn reroute() -> Reroute {
    let sender = &batch().groups[0].senders[0];
    let flow = Some(FlowId { batch: 0, index: 0 });
    Reroute {
        senders: vec![SenderMove {
            hosts: Move {
                from: sender.host,
                to: 85,
                flow,
            },
            source: Some((sender.source.clone(), Some(86))),
            late: true,
        }],
        receivers: vec![Move {
            from: batch().groups[0].receivers[0].host,
            to: 87,
            flow: None,
        }],
        user: Some(88),
    }
}

pub fn batch() -> Batch {
    let extent = Extent {
        path: "e".into(),
        offset: 29,
        length: Some(30),
    };
    let sources = [
        Source::Extents {
            extents: vec![extent],
            crc32c: Some(31),
        },
        Source::Partitioned {
            path: "p".into(),
            index: "i".into(),
        },
        Source::Slices {
            prefix: "s".into(),
            files: vec![("d".into(), "x".into())],
            first: 32,
            end: 33,
        },
    ];
    let sender = |source| Sender {
        host: 34,
        source,
        late: true,
        bytes: Some(35),
    };
    let receiver = Receiver {
        host: 36,
        bytes: Some(37),
    };
    let group = Group {
        senders: sources.map(sender).into(),
        receivers: vec![receiver],
    };
    Batch {
        groups: vec![group],
    }
}

pub fn entry() -> Entry {
    Entry::pack(38, &Batch { groups: Vec::new() }).unwrap()
}

pub fn hex(value: &impl Serialize) -> String {
    hex_of(&disk::encode(value))
}

pub fn hex_of(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn unhex(text: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&text[at..at + 2], 16).unwrap();
    (0..text.len()).step_by(2).map(byte).collect()
}

/// Compares `name bytes` lines with a file of them, which `UPDATE_GOLDEN=1` writes first.
#[track_caller]
pub fn assert_golden(found: &[(&str, String)], file: &str) {
    let line = |(name, bytes): &(&str, String)| format!("{name} {bytes}\n");
    let found: String = found.iter().map(line).collect();
    let path = format!("{}/src/control/{file}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(&path, &found).unwrap();
    }
    let golden = std::fs::read_to_string(path).unwrap();
    assert!(found == golden, "the bytes are now:\n{found}");
}

#[test]
fn records_keep_their_bytes() {
    let stored = |key: Key, value: String| format!("{}={value}", hex_of(&key.to_bytes()));
    let lists = Lists {
        current: roster(&[0, 1, 300]),
        previous: Some(roster(&[0, 1])),
    };
    let digest = Entry::pack(0, &batch()).unwrap().digest;
    let rerouting = Entry::pack_reroute(91, &reroute()).unwrap();
    let page = Entry::pack_sums(94, &[(FLOW, 95.into())]);
    let mut limited = batch();
    limited.limit_to(41);
    let promise = Reservation {
        declared: 42,
        flows: 43,
        source_bytes: 44,
    };
    let found = [
        ("hosts", stored(Key::Hosts, hex(&lists))),
        ("draining", stored(Key::Draining, hex(&()))),
        ("novice", stored(Key::Novice, hex(&()))),
        ("gap", stored(Key::Gap, hex(&()))),
        ("mark", stored(Key::Mark, hex(&MARK))),
        ("slot", stored(Key::Slot(ID), hex(&slot()))),
        ("batch", stored(Key::Batch(ID, 39), hex(&(40u64, entry())))),
        (
            "reroute",
            stored(Key::Batch(ID, 89), hex(&(90u64, rerouting))),
        ),
        ("sums", stored(Key::Batch(ID, 92), hex(&(93u64, page)))),
        ("paged", hex(&SourceSums::Paged([FLOW].into()))),
        ("final", stored(Key::Final(ID), hex(&last()))),
        ("member", stored(Key::Member(TICKET), hex(&ID))),
        ("stamp", stored(Key::Stamp(TICKET, FLOW), hex(&FINGERPRINT))),
        (
            "charge",
            stored(Key::Charge(TICKET), hex(&("etl", promise))),
        ),
        ("admitted", stored(Key::Admitted(TICKET), hex(&ID))),
        (
            "tombstones",
            stored(Key::Tombstones(45), hex(&vec![(ID, TICKET)])),
        ),
        ("complete", hex(&Verdict::Complete)),
        // A client that repeats a submission after an upgrade must get the same digest.
        ("manifest", hex(&(batch(), digest))),
        ("chain", hex(&TIP.after(&entry()))),
        ("as-user", hex(&limited)),
    ];
    assert_golden(&found, "stored/golden.txt");
}

#[test]
fn error_codes_keep_their_numbers() {
    let codes = "BadManifest TooLarge NotFound Expired Forbidden Conflict Sealed Overloaded \
        NoSpace OverQuota Draining Unavailable WrongHost SourceMissing SourceChanged \
        SourceForbidden HostLost DataLost Cancelled LeaseExpired Released Decided";
    for (number, name) in (0..).zip(codes.split_whitespace()) {
        let code: Code = disk::decode(&[number]).unwrap();
        assert_eq!(format!("{code:?}"), name);
    }
}

#[test]
fn a_record_that_does_not_decode_whole_is_refused() {
    let lines = include_str!("golden.txt").lines();
    let records = lines.filter_map(|line| line.split_once(' ')?.1.split_once('='));
    for (key, value) in records.map(|(key, value)| (unhex(key), unhex(value))) {
        let longer = |bytes: &[u8]| [bytes, &[0]].concat();
        let accepts = |key: &[u8], value: &[u8]| check(&[(key.into(), value.into())]).is_ok();
        assert!(accepts(&key, &value));
        assert!(!accepts(&longer(&key), &value));
        assert!(!accepts(&[0x7f], &value));
        assert!(!accepts(&key, &longer(&value)));
        assert!(accepts(&key, &[&value[..], &[2, 0xad, 0xad]].concat()));
        assert!(!accepts(&key, &[&value[..], &[1, 0xad, 0xad]].concat()));
        assert!((0..value.len()).all(|cut| !accepts(&key, &value[..cut])));
    }
}
