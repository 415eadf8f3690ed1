//! The brief forms of grants and offers, when the other end cannot place them.

use super::super::wire::{Demand, Grant, More, Reoffer};
use super::*;

fn sent(host: &mut Transport) -> Vec<Frame> {
    let datagrams: Vec<_> = std::iter::from_fn(|| host.poll_datagram(0)).collect();
    let frames = datagrams.iter().flat_map(|(_, bytes)| wire::frames(bytes));
    frames.collect()
}

/// A flow of one second from host 0 to host 1, and its first grant, which host 0 has not had.
fn granted() -> (Net, Profile, Grant) {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let profile = net.start(&[0], &[1], RATE);
    let offer = sent(&mut net.hosts[0])[0];
    net.hosts[1].handle_frame(0, 0, offer);
    let Frame::Grant(grant) = sent(&mut net.hosts[1])[0] else {
        panic!("not a grant")
    };
    (net, profile, grant)
}

#[test]
fn a_flow_too_old_to_be_named_briefly_loses_one_timeout() {
    let (mut net, profile, grant) = granted();
    net.hosts[0].shared.last_handle += 1 << 24;
    net.hosts[0].handle_frame(0, 1, Frame::Grant(grant));
    net.run_until(5 * SECOND);
    net.assert_each_byte_stored_once();
    assert!(net.hosts[1].counters().grants_lapsed > 0);
    assert!(net.finish_ms(profile) < 1_100, "{}", net.finish_ms(profile));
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
    sender.handle_frame(0, 1, stray);
    assert!(sender.poll_burst(0).is_none());
    sender.handle_frame(0, 1, Frame::Grant(grant));
    sender.handle_frame(0, 1, stray);
    let bursts = (0..9).filter_map(|ms| sender.poll_burst(ms * 10 * MILLISECOND));
    let handles: Vec<Handle> = bursts.map(|burst| burst.header.handle).collect();
    assert_eq!(handles, [grant.receiver; 2]);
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
    sender.set_stalled(0, token, true);
    sender.handle_frame(0, 1, Frame::Grant(grant));
    assert!(sender.poll_burst(0).is_none());
    sender.set_stalled(0, token, false);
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
