//! The bytes of wire format 2. A change to them needs a new `WIRE_VERSION`.

use super::super::progress::Report;
use super::super::wire::{Demand, Grant, Offer};
use super::*;

const REPORT: Report = Report([1, 2, 3, 4, 5, 6, 7, 8]);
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
        handle: 0x1112_1314_1516,
        offset: 0x2122_2324_2526,
        news: Some(News {
            demand: DEMAND,
            waited: 0x3132,
            report: REPORT,
        }),
    };
    assert_eq!(
        hex(&first.encode()),
        "0b0a0c3231010203040506070816151413121126252423222101"
    );
    assert_eq!(hex(&first.after(1).encode()), "16151413121127252423222100");
    assert_eq!(first.encode().len(), first.encoded_bytes());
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
        key: FlowKey { ticket, flow },
        meta: FlowMeta {
            length: 300,
            stamp: 0x36,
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
    for (frame, expected) in [
        (
            Frame::Offer(offer),
            "02003132333435ac0236210b0a0c0102030405060708",
        ),
        (Frame::Grant(grant), "020121220b0a232401010102030405060708"),
        (queued, "0202210b0a00"),
        (Frame::Later { sender, epoch }, "0203210b0a"),
        (grant.handed_back(DEMAND), "0204212223240b0a0c"),
        (Frame::Saved { sender, report }, "0205210102030405060708"),
        (Frame::Ping, "0206"),
        (Frame::Pong, "0207"),
    ] {
        let mut outbox = Outbox::new(1_000);
        outbox.push(1, frame);
        let (_, datagram) = outbox.pop().unwrap();
        assert_eq!(hex(&datagram), expected);
        assert!(wire::frames(&datagram).eq([frame]));
    }
}
