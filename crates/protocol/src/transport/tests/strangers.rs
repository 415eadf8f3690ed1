//! Frames and data from the wrong host, or about another version of a source.

use super::super::wire::Offer;
use super::brief::{granted, sent};
use super::*;

#[test]
fn only_a_flows_sender_can_give_its_bytes() {
    let (mut net, _, grant) = granted();
    let header = DataHeader::new(grant.receiver, 0);
    assert_eq!(net.hosts[1].handle_data(0, 2, header, 1), None);
    assert!(net.hosts[1].handle_data(0, 0, header, 1).is_some());
}

#[test]
fn only_a_flows_receiver_can_call_it_saved() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 0);
    let offer = sent(&mut net.hosts[0]).remove(0);
    net.hosts[1].handle_frame(0, 0, offer);
    let Some(Event::AppendEmpty(piece)) = net.hosts[1].poll_event() else {
        panic!("nothing to save")
    };
    net.hosts[1].handle_saved(0, piece);
    let frames = sent(&mut net.hosts[1]);
    let delivered = [2, 1].map(|from| {
        frames
            .iter()
            .for_each(|frame| net.hosts[0].handle_frame(0, from, frame.clone()));
        matches!(net.hosts[0].poll_event(), Some(Event::Delivered { .. }))
    });
    assert_eq!(delivered, [false, true]);
}

#[test]
fn another_version_of_a_source_gets_no_credit_though_it_is_as_long() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], RATE);
    let Frame::Offer(offer) = sent(&mut net.hosts[0])[0].clone() else {
        panic!("not an offer")
    };
    let receiver = &mut net.hosts[1];
    receiver.handle_frame(0, 0, Frame::Offer(offer.clone()));
    sent(receiver);
    let meta = FlowMeta {
        stamp: crate::Stamp::Quiet(8),
        ..offer.meta
    };
    let sender = offer.sender + 1;
    receiver.handle_frame(
        0,
        0,
        Frame::Offer(Offer {
            meta,
            sender,
            ..offer
        }),
    );
    assert!(matches!(receiver.poll_event(), Some(Event::Changed { .. })));
    assert!(matches!(sent(receiver)[..], [Frame::Later { .. }]));
}

#[test]
fn a_copy_whose_sender_is_barred_before_its_sync_is_still_known_as_that_senders() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 100);
    let offer = sent(&mut net.hosts[0]).remove(0);
    let receiver = &mut net.hosts[1];
    receiver.handle_frame(0, 0, offer);
    let Frame::Grant(grant) = sent(receiver)[0].clone() else {
        panic!("not a grant")
    };
    let header = DataHeader::new(grant.receiver, 0);
    let piece = receiver.handle_data(0, 0, header, 100).unwrap().piece;
    receiver.bar(0, piece.key, Some(0));
    receiver.handle_saved(0, piece);
    let Some(Event::Saved { copy, .. }) = receiver.poll_event() else {
        panic!("not saved")
    };
    assert_eq!(copy.sender, Some(0));
}

#[test]
fn a_flow_that_another_host_takes_from_a_silent_sender_holds_up_none_of_its_others() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    net.start(&[0], &[1], RATE);
    let Frame::Offer(first) = sent(&mut net.hosts[0])[0].clone() else {
        panic!("not an offer")
    };
    net.hosts[1].handle_frame(0, 0, Frame::Offer(first.clone()));
    net.dead.extend([0, 2]);
    net.run_until(crate::SECOND);
    let (now, receiver) = (net.now, &mut net.hosts[1]);
    let sender = first.sender - 1_000;
    receiver.handle_frame(
        now,
        2,
        Frame::Offer(Offer {
            sender: first.sender + 1,
            ..first.clone()
        }),
    );
    receiver.forget(first.key);
    let mut key = first.key;
    key.flow.index += 1;
    let mut grants_after = |frame| {
        receiver.handle_frame(now, 0, frame);
        let datagrams = Vec::from_iter(std::iter::from_fn(|| receiver.poll_datagram(now)));
        let mut frames = datagrams.iter().flat_map(|(_, bytes)| wire::frames(bytes));
        frames.any(|frame| matches!(frame, Frame::Grant(_)))
    };
    assert!(!grants_after(Frame::Offer(Offer {
        key,
        sender,
        ..first.clone()
    })));
    assert!(grants_after(Frame::Pong));
}
