//! The brief forms of grants and offers, when the other end cannot place them.

use super::super::wire::{Demand, Grant, More, Reoffer, Tail};
use super::*;

pub fn sent(host: &mut Transport) -> Vec<Frame> {
    let datagrams: Vec<_> = std::iter::from_fn(|| host.poll_datagram(0)).collect();
    let frames = datagrams.iter().flat_map(|(_, bytes)| wire::frames(bytes));
    frames.collect()
}

/// A flow of one second from host 0 to host 1, and its first grant, which host 0 has not had.
pub fn granted() -> (Net, Profile, Grant) {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let profile = net.start(&[0], &[1], RATE);
    let offer = sent(&mut net.hosts[0]).remove(0);
    net.hosts[1].handle_frame(0, 0, offer);
    let Frame::Grant(grant) = sent(&mut net.hosts[1])[0].clone() else {
        panic!("not a grant")
    };
    (net, profile, grant)
}

#[test]
fn a_flow_is_still_found_after_its_tails_have_come_round() {
    let (mut net, profile, grant) = granted();
    net.hosts[0].sender.handles.skip(3 * Tail::LAP);
    net.hosts[1].receiver.handles.skip(3 * Tail::LAP);
    net.hosts[0].handle_frame(0, 1, Frame::Grant(grant));
    net.run_until(5 * SECOND);
    net.assert_each_byte_stored_once();
    assert!(net.finish_ms(profile) < 1_020, "{}", net.finish_ms(profile));
}

#[test]
fn a_brief_grant_that_finds_the_wrong_flow_costs_one_timeout() {
    let (mut net, first, grant) = granted();
    net.hosts[0].handle_frame(0, 1, Frame::Grant(grant));
    net.hosts[0].sender.handles.skip(Tail::LAP - 1);
    let second = net.start(&[0], &[1], RATE);
    net.run_until(5 * SECOND);
    net.assert_each_byte_stored_once();
    assert!(net.hosts[1].counters().grants_lapsed > 0);
    let took = net.finish_ms(first).max(net.finish_ms(second));
    assert!(took < 2_200, "{took}");
}

#[test]
fn data_for_another_flow_with_the_same_tail_is_not_stored() {
    let (mut net, _, grant) = granted();
    let mut receive = |handle, offset| {
        let datagram = DataHeader::new(handle, offset).encode();
        let (header, _) = DataHeader::decode(&datagram).unwrap();
        net.hosts[1].handle_data(0, 0, header, 1)
    };
    for laps in 1..100_000 {
        assert_eq!(receive(grant.receiver ^ (laps * Tail::LAP), 0), None);
    }
    assert_eq!(receive(grant.receiver, grant.end()), None);
    assert_eq!(receive(grant.receiver, 7).unwrap().piece.offset, 7);
}

#[test]
fn a_brief_grant_for_another_flow_sends_no_bytes_under_that_flows_name() {
    let (mut net, _, grant) = granted();
    let stray = Frame::More(More::of(Grant {
        sender: grant.sender ^ 1 << 40,
        receiver: grant.receiver ^ 1,
        offset: 100_000,
        ..grant
    }));
    let sender = &mut net.hosts[0];
    sender.handle_frame(0, 1, stray.clone());
    assert!(sender.poll_burst(0).is_none());
    sender.handle_frame(0, 1, Frame::Grant(grant));
    sender.handle_frame(0, 1, stray);
    let bursts = (0..9).filter_map(|ms| sender.poll_burst(ms * 10 * MILLISECOND));
    let headers: Vec<_> = bursts.map(|burst| burst.header.after(0)).collect();
    let expected = [0, 100_000].map(|offset| DataHeader::new(grant.receiver, offset));
    assert_eq!(headers, expected);
}

#[test]
fn a_brief_offer_that_names_no_flow_of_its_sender_is_refused() {
    let (mut net, _, grant) = granted();
    let epoch = grant.epoch.wrapping_add(1);
    for (sender, receiver) in [(0, 1), (1, 0)].map(|(a, b)| (grant.sender ^ a, grant.receiver ^ b))
    {
        let offer = Reoffer {
            sender,
            receiver,
            demand: Demand { epoch, quanta: 8 },
            report: None,
        };
        net.hosts[1].handle_frame(0, 0, Frame::Reoffer(offer));
        assert_eq!(sent(&mut net.hosts[1]), [Frame::Later { sender, epoch }]);
    }
}

#[test]
fn a_refused_brief_offer_is_made_again_in_full() {
    let (mut net, _, grant) = granted();
    let (sender, token) = (&mut net.hosts[0], net.flows[0].source.token);
    sender.set_stalled(token, true);
    sender.handle_frame(0, 1, Frame::Grant(grant));
    assert!(sender.poll_burst(0).is_none());
    sender.set_stalled(token, false);
    let [Frame::Return(_), Frame::Reoffer(offer)] = sent(sender)[..] else {
        panic!("not a return and a brief offer")
    };
    let later = Frame::Later {
        sender: offer.sender,
        epoch: offer.demand.epoch,
    };
    sender.handle_frame(0, 1, later);
    sender.handle_timeout(SECOND);
    assert!(matches!(sent(sender)[..], [Frame::Offer(_)]));
}
