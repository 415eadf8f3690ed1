//! The bytes of the transport's frames. A change to them needs a new `WIRE_VERSION`.

use super::super::rack::{Capacity, Usage, Want};
use super::super::rank::Class;
use super::super::wire::{Demand, Grant, More, Offer, Reoffer, Report, UsageFields};
use super::*;

const REPORT: Report = Report([1, 2, 3, 4, 5, 6, 7, 8]);
const SHORT_REPORT: Report = Report([1, 2, 3, 4, 0, 0, 0, 0]);
const DEMAND: Demand = Demand {
    epoch: 0x0a0b,
    quanta: 12,
};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn data_headers_keep_their_bytes() {
    let first = DataHeader {
        news: Some(News {
            demand: DEMAND,
            waited: 0x3132,
            report: Some(REPORT),
            probe: None,
        }),
        ..DataHeader::new(0x1112_1314_1516, 0x2122_2324_2526)
    };
    assert_eq!(
        hex(&first.encode()),
        "0b0a0c32310102030405060708161514b7ddd6aa20db0d"
    );
    assert_eq!(hex(&first.after(1).encode()), "161514b8ddd6aa20db00");
    for (report, probe, news_bytes) in [
        (Some(REPORT), Some(2), 14),
        (Some(REPORT), None, 13),
        (Some(SHORT_REPORT), None, 9),
        (None, Some(0), 6),
        (None, None, 5),
    ] {
        let news = first.news.map(|news| News {
            report,
            probe,
            ..news
        });
        let header = DataHeader { news, ..first };
        assert_eq!(header.news_bytes(), news_bytes);
        let datagram = [b"flow", &*header.encode()].concat();
        assert_eq!(datagram.len(), 4 + news_bytes + DataHeader::BYTES);
        assert_eq!(DataHeader::decode(&datagram), Some((header, &b"flow"[..])));
    }
}

#[test]
fn frames_keep_their_bytes() {
    let (sender, epoch, report) = (0x21, DEMAND.epoch, REPORT);
    let ticket = Ticket {
        micros: 0x31,
        host: 0x32,
        salt: 0x33,
    };
    let flow = FlowId {
        batch: 0x34,
        index: 0x35,
    };
    let offer = Offer {
        bundle: None,
        key: FlowKey { ticket, flow },
        meta: FlowMeta {
            length: 300,
            stamp: crate::Stamp::Quiet(0x36),
        },
        sender,
        demand: DEMAND,
        report,
    };
    let grant = Grant {
        sender,
        receiver: 0x22,
        epoch,
        offset: 0x23,
        length: 0x24,
        turn: true,
        report: Some(report),
    };
    let queued = Frame::Queued {
        sender,
        epoch,
        report: None,
    };
    let report = Some(SHORT_REPORT);
    let reoffer = Reoffer {
        sender,
        receiver: 0x22,
        demand: DEMAND,
        report,
    };
    let more = More {
        turn: false,
        report: None,
        ..More::of(grant)
    };
    let want = Want {
        key: 0x31,
        name: 0x0506,
        class: Class::USUAL,
        rate: 0.5,
    };
    let class = Class {
        priority: -1,
        weight: 7,
        tenant: 8,
    };
    let usage = Usage {
        capacity: Capacity {
            cuts: 0x0102,
            proven: 4.0,
            top: 8.0,
            peak: 0.5,
            rounds: 3,
            trust: 4,
        },
        moved: 2.0,
        lost: 1.0,
        blamed: 0.25,
        held_back: true,
        wants: [Some(want), Some(Want { class, ..want }), None, None],
    };
    assert_eq!(Usage::from(UsageFields::from(usage)), usage);
    for (frame, expected) in [
        (
            Frame::Offer(offer),
            "123132330000003435ac02362100000000000b0a0c0102030405060708",
        ),
        (
            Frame::Reoffer(reoffer),
            "212100000000002200000000000b0a0c01020304",
        ),
        (
            Frame::Grant(grant),
            "362100000000002200000000000b0a23240102030405060708",
        ),
        (Frame::More(more), "402100000b0a2324"),
        (queued, "502100000000000b0a"),
        (Frame::Later { sender, epoch }, "602100000000000b0a"),
        (
            grant.handed_back(DEMAND),
            "7021000000000022000000000023240b0a0c",
        ),
        (
            Frame::Saved {
                sender,
                digest: Some(0x37.into()),
                report,
            },
            "81210000000000010000000000000000000000000000003701020304",
        ),
        (
            Frame::BundleEnded {
                sender,
                first: 0x40,
                digests: vec![None, Some(0x37.into())],
                report: None,
            },
            "842100000000004002000100000000000000000000000000000037",
        ),
        (Frame::Ping, "90"),
        (Frame::Pong, "a0"),
        (Frame::Heard { rung: 3 }, "b003"),
        (Frame::MakeWay { priority: -2 }, "e0fe"),
        (
            Frame::Lost {
                bytes: -300,
                load: 2.0,
            },
            "c0d704010040",
        ),
        (Frame::Blamed { bytes: 300 }, "c0d80400"),
        (
            Frame::Usage(Side::Receives, usage.into()),
            "d001020180400041003f03040040803f803e0101310605003f0001310605003f01ff07080000",
        ),
    ] {
        let mut outbox = Outbox::new(1_000, false);
        outbox.push(1, frame.clone());
        let (_, datagram) = outbox.pop().unwrap();
        assert_eq!(hex(&datagram), expected);
        assert!(wire::frames(&datagram).eq([frame.clone()]));

        // With additions, after a frame of a new kind, and before one that cannot be skipped.
        let grown = [&[datagram[0] | 8], &datagram[1..], &[2, 0xad, 0xad]].concat();
        for (before, after) in [
            (&[][..], &[][..]),
            (&[0xf8, 1, 0xad], &[]),
            (&[], &[0xee, 0x90]),
        ] {
            let bytes = [before, &grown, &grown, after].concat();
            let mut frames = wire::frames(&bytes);
            assert!(frames.by_ref().eq([frame.clone(), frame.clone()]));
            assert_eq!(frames.all_known(), before.is_empty() && after.is_empty());
        }
    }
}
