//! Pins the bytes of frames and their tables. If a test here fails, disks in use would be misread:
//! see "Changing the format" in `crates/store/README.md`.

use std::borrow::Cow;

use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};

use crate::catalog::history::{Header, Name, Version};
use crate::catalog::owner::Owner;
use crate::catalog::roster::{self, Claim, Roster};
use crate::catalog::{Change, Departure, format_4};
use crate::disk::BLOCK;
use crate::frame::{self, HEADER_BYTES};
use crate::index::{Extent, Target};
use crate::journal::format_3;
use crate::options::Options;
use crate::segment::table::{Entry, Frame};
use crate::store::Store;

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The first frame of stream 0, with no flow bytes.
fn frame_of(table: &[u8]) -> Vec<u8> {
    let mut buffer = vec![0; BLOCK];
    buffer[HEADER_BYTES..][..table.len()].copy_from_slice(table);
    frame::seal(&mut buffer, 0, 0, 0, table.len()).to_vec()
}

#[test]
fn changes_keep_their_bytes() {
    let ticket = Ticket {
        micros: 1,
        host: 2,
        salt: 3,
    };
    let flow = FlowId { batch: 4, index: 5 };
    let key = FlowKey { ticket, flow };
    let meta = FlowMeta {
        length: 6,
        stamp: Stamp::Quiet(7),
    };
    let record = Change::Record {
        key: "k".into(),
        value: Some("v".into()),
    };
    let discard = |target| Change::Discard { target, before: 8 };
    let frame = Change::Frame(Frame {
        segment: 9,
        start: 10,
        end: 11,
        first_piece: 12,
        entries: vec![Entry {
            key,
            meta,
            offset: 13,
            length: 14,
            checksum: 15,
        }],
        partials: Vec::new(),
    });
    let extents = Cow::Owned(vec![Extent {
        offset: 16,
        segment: 17,
        position: 18,
        length: 19,
        checksum: 20,
    }]);
    let counters = Change::Counters {
        next_piece: 23,
        next_segment: 24,
    };
    let sums = Change::Sums {
        key,
        crc32c: 25,
        digest: 26.into(),
    };
    let version = format_3::Version {
        lineage: 27,
        count: 28,
        life: 29,
        first_segment: 30,
        disks: 31,
    };
    let (start, count) = (32, 33);
    let format_4 = || format_4::Header {
        owner: Owner {
            host: Some(34),
            keys: ["k".into()].into(),
            origins: [35].into(),
            origins_at_0: [35].into(),
        },
        depth: 36,
        ancestors: vec![Version { start, count }],
        first_segment: 37,
        disks: [38].into(),
        taken: vec![Name { disk: 39, start }],
        awaited: vec![Name { disk: 40, start }],
        is_copy: true,
    };
    let (since, claims) = (
        Version { start, count },
        [Claim::Due, Claim::Unsure, Claim::Excused, Claim::GivenUp],
    );
    let header = Header {
        roster: Roster {
            entries: claims
                .map(|claim| roster::Entry {
                    disk: 41,
                    since,
                    claim,
                })
                .into(),
            excused_paths: ["a".into()].into(),
            has_unnamed_loss: true,
        },
        ..format_4().renew(since, None)
    };
    for (change, golden) in [
        (
            Change::Version(Version { start, count }),
            "0920000000000000002100000000000000",
        ),
        (
            Change::Header(Cow::Owned(header)),
            "0c012201016b0123012324012000000000000000210000000000000025012601272001282001\
             04292000000000000000210000000000000000292000000000000000210000000000000001\
             292000000000000000210000000000000002292000000000000000210000000000000003\
             01016101",
        ),
        (
            Change::Format4Header(Box::new(format_4())),
            "0a012201016b0123012324012000000000000000210000000000000025012601272001282001",
        ),
        (record, "00016b010176"),
        (discard(Target::Coflow(ticket)), "010001020308"),
        (discard(Target::Flow(key)), "0101010203040508"),
        (frame, "02090a0b0c01010203040506070d0e0f"),
        (
            Change::Flow { key, meta, extents },
            "0301020304050607011011121314",
        ),
        (Change::Segment { id: 21, end: 22 }, "041516"),
        (
            Change::Departure {
                disk: "a".into(),
                departure: Some(Departure::Gone),
            },
            "0b01610102",
        ),
        (counters, "051718"),
        (Change::Format3Version(version), "071b1c1d1e1f"),
        (sums, "060102030405190000000000000000000000000000001a"),
    ] {
        let mut bytes = Vec::new();
        change.encode(&mut bytes);
        assert_eq!(hex(&bytes), golden, "{change:?}");
    }
}

#[test]
fn a_frame_keeps_its_bytes() {
    let mut buffer = vec![0xff; BLOCK];
    buffer[HEADER_BYTES..][..9].copy_from_slice(b"datatable");
    let (start, padding) = frame::seal(&mut buffer, 1, 2, 4, 5).split_at(HEADER_BYTES + 9);
    let golden = "546167666c6f7731 0100000000000000 0200000000000000 0400000000000000 \
        0500000000000000 a7be51c9 ddc17a07 64617461 7461626c65";
    assert_eq!(hex(start), golden.replace(' ', ""));
    assert_eq!(padding, vec![0; BLOCK - start.len()]);
}

#[test]
fn a_sound_table_that_does_not_decode_is_refused() {
    for file in ["journal-0", "segment-00000000"] {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(file), frame_of(&[0x7f])).unwrap();
        let opened = Store::open(&[directory.path()], Options::default(), || {});
        assert!(opened.err().unwrap().to_string().contains(file));
    }
}
