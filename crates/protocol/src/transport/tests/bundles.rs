//! Small flows that move together.

use super::*;
use crate::{Digest, Stamp};

/// 25 Gbps.
const FAST: u64 = 250 * RATE;

/// Has host 0 offer host 1 flows of these lengths, each from a source of its own.
fn start(net: &mut Net, lengths: &[u64], stamp: impl Fn(u32) -> Stamp) -> Ticket {
    net.has_digests = true;
    let ticket = net.start(&[], &[0, 1], 0).ticket;
    let flows = (0..).zip(lengths).map(|(index, &length)| Outgoing {
        key: FlowKey {
            ticket,
            flow: FlowId { batch: 0, index },
        },
        to: 1,
        meta: FlowMeta {
            length,
            stamp: stamp(index),
        },
        source: SourceRef {
            token: index.into(),
            part: index,
        },
        receiver_load: None,
    });
    net.flows = flows.collect();
    for flows in net.flows.chunks(bundle::MOST_FLOWS) {
        net.hosts[0].send_together(net.now, flows);
    }
    ticket
}

fn quiet(_: u32) -> Stamp {
    Stamp::Quiet(7)
}

#[test]
fn a_bundle_takes_one_offer_and_one_grant() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let ticket = start(&mut net, &[100, 0, 300, 1].repeat(16), quiet);
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
    assert_eq!(
        (
            net.hosts[0].counters().offers,
            net.hosts[1].counters().grants
        ),
        (1, 1)
    );
    assert_eq!(net.hosts[1].saved(ticket), (64, 16 * 401));
    assert_eq!(net.hosts[0].sender.len(), 0);
}

#[test]
fn offers_with_the_longest_stamps_fit_the_smallest_datagram() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    start(&mut net, &[200; 64], |index| {
        Stamp::First(Digest::from(u128::from(index)))
    });
    let datagrams = Vec::from_iter(std::iter::from_fn(|| net.hosts[0].poll_datagram(0)));
    assert_eq!(datagrams.len(), 2);
    assert!(
        datagrams
            .iter()
            .all(|it| it.1.len() + ENVELOPE_BYTES <= 1_200)
    );
}

#[test]
fn each_byte_is_stored_once_whenever_flows_leave_their_bundles() {
    disturb_bundles(RATE);
}

#[test]
fn each_byte_is_stored_once_whenever_flows_leave_the_long_bundles_of_a_fast_link() {
    disturb_bundles(FAST);
}

fn disturb_bundles(rate: u64) {
    for (seed, policy) in (0..90).zip(Policy::ALL.into_iter().cycle()) {
        let mut net = Net::with(Config::new(policy, rate, 8972), 2, seed);
        let mut rng = fastrand::Rng::with_seed(seed);
        (net.network.loss, net.network.copies) = (0.1, 0.1);
        let lengths = Vec::from_iter((0..150).map(|_| rng.u64(..40_000) >> rng.u32(..18)));
        let ticket = start(&mut net, &lengths, quiet);
        for _ in 0..seed % 9 {
            net.run_until(net.now + rng.u64(..20 * MILLISECOND * RATE / rate));
            let flow = net.flows[rng.usize(..lengths.len())];
            match rng.bool() {
                true => net.hosts[0].send(net.now, flow),
                false => net.hosts[1].bar(net.now, flow.key, Some(9)),
            }
        }
        net.run_until(100 * SECOND);
        net.assert_each_byte_stored_once();
        let all = (lengths.len() as u64, lengths.iter().sum());
        assert_eq!(
            [net.hosts[1].saved(ticket), net.hosts[1].offered(ticket)],
            [all; 2]
        );
        assert_eq!(
            (net.hosts[0].sender.len(), net.hosts[1].link_states()[1].1),
            (0, 0)
        );
    }
}

#[test]
fn pieces_on_their_way_to_the_disk_count_for_a_flow_that_has_left_unless_it_was_forgotten() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let ticket = start(&mut net, &[10, 20, 40], quiet);
    for (from, to) in [(0, 1), (1, 0)] {
        let (_, bytes) = net.hosts[from].poll_datagram(0).unwrap();
        net.hosts[to].handle_datagram(0, from as HostId, &bytes);
    }
    let (burst, receiver) = (
        net.hosts[0].poll_burst(MILLISECOND).unwrap(),
        &mut net.hosts[1],
    );
    let fresh = receiver
        .handle_data(0, 0, burst.header, burst.length)
        .unwrap();
    receiver.bar(0, net.flows[0].key, Some(0));
    receiver.forget(net.flows[1].key);
    for (_, piece) in fresh.pieces() {
        receiver.handle_saved(0, piece);
    }
    assert_eq!(
        [receiver.saved(ticket), receiver.offered(ticket)],
        [(2, 50); 2]
    );
}

#[test]
fn a_source_that_hangs_holds_up_its_bundle_only_for_a_while() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    start(&mut net, &[10, 20, 40], quiet);
    for (from, to) in [(0, 1), (1, 0)] {
        let (_, bytes) = net.hosts[from].poll_datagram(0).unwrap();
        net.hosts[to].handle_datagram(0, from as HostId, &bytes);
    }
    let unread = net.hosts[0].poll_burst(MILLISECOND).unwrap();
    net.hosts[0].set_stalled(unread.cargo.token(), true);
    net.hosts[0].set_stalled(1, true);
    net.run_until(2 * PATIENCE);
    assert_eq!(
        Vec::from_iter(net.saved_at.keys().map(|key| key.flow.index)),
        [0, 2]
    );
}

#[test]
fn a_sender_hears_within_seconds_of_flows_whose_acknowledgements_were_lost() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.network.loss = 0.05;
    net.start(&[1], &[0; 200], 20_000);
    net.run_until(5 * SECOND);
    assert_eq!((net.saved_at.len(), net.hosts[1].sender.len()), (200, 0));
}

#[test]
fn a_flow_that_leaves_its_bundle_just_as_that_gets_room_has_room_too() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let ticket = start(&mut net, &[10, 20, 40], quiet);
    net.hosts[1].allow(ticket, 0);
    net.run_until(SECOND);
    assert!(net.saved_at.is_empty());
    net.hosts[1].allow(ticket, 70);
    net.hosts[1].bar(net.now, net.flows[0].key, Some(9));
    net.run_until(100 * SECOND);
    net.assert_each_byte_stored_once();
}

/// Hands over what one host has for the other, but for the datagrams that are `lost`. Returns how many it had.
fn pass(net: &mut Net, (from, to): (usize, usize), lost: &[usize]) -> usize {
    let all = Vec::from_iter(std::iter::from_fn(|| {
        net.hosts[from].poll_datagram(net.now)
    }));
    for (_, (_, bytes)) in all
        .iter()
        .enumerate()
        .rev()
        .filter(|it| !lost.contains(&it.0))
    {
        net.hosts[to].handle_datagram(net.now, from as HostId, bytes);
    }
    all.len()
}

/// Host 1 has been sent one bundle of 200 flows. Returns its pieces, which are not yet saved.
fn sent_bundle() -> (Net, Vec<Piece>) {
    let mut net = Net::with(Config::new(Policy::FifoTiers, FAST, 8972), 2, 1);
    start(&mut net, &[100; 200], quiet);
    assert_eq!([(0, 1), (1, 0)].map(|way| pass(&mut net, way, &[])), [1, 1]);
    let burst = net.hosts[0].poll_burst(0).unwrap();
    let fresh = net.hosts[1].handle_data(0, 0, burst.header, burst.length);
    let pieces = Vec::from_iter(fresh.unwrap().pieces().map(|it| it.1));
    (net, pieces)
}

#[test]
fn a_long_bundle_is_delivered_whichever_parts_of_its_answer_are_lost_and_in_any_order() {
    for lost in [&[][..], &[0], &[3], &[1, 2], &[0, 1, 2, 3]] {
        let (mut net, pieces) = sent_bundle();
        (pieces.into_iter()).for_each(|piece| save(&mut net.hosts[1], 0, piece, true));
        assert_eq!(pass(&mut net, (1, 0), lost), 4);
        assert_eq!(net.hosts[0].sender.len(), usize::from(!lost.is_empty()));
        let mut delivered = Vec::new();
        for ms in 0..3_000 {
            net.now = ms * MILLISECOND;
            net.hosts[0].handle_timeout(net.now);
            pass(&mut net, (0, 1), &[]);
            pass(&mut net, (1, 0), &[]);
            while let Some(Event::Delivered { key, digest }) = net.hosts[0].poll_event() {
                delivered.extend(digest.and(Some(key.flow.index)));
            }
        }
        delivered.sort_unstable();
        assert_eq!(delivered, Vec::from_iter(0..200));
    }
}

#[test]
fn control_hears_of_a_bundles_last_flow_at_once_and_of_the_others_soon() {
    let (mut net, mut pieces) = sent_bundle();
    let receiver = &mut net.hosts[1];
    for piece in pieces.drain(..100) {
        save(receiver, 0, piece, true);
    }
    assert!(!receiver.has_events());
    assert_eq!(receiver.next_deadline(), Some(events::LINGER));
    receiver.handle_timeout(events::LINGER);
    assert!(receiver.has_events());
    assert_eq!(std::iter::from_fn(|| receiver.poll_event()).count(), 100);
    for (left, piece) in (0..100).rev().zip(pieces) {
        save(receiver, events::LINGER, piece, true);
        assert_eq!(receiver.has_events(), left == 0);
    }
}

#[test]
fn a_bundle_fills_a_long_path_as_soon_as_one_flow_of_its_length_does() {
    let [bundled, whole] = [&[36_000; 200][..], &[7_200_000]].map(|lengths| {
        let mut net = Net::with(Config::new(Policy::FifoTiers, FAST, 8972), 2, 1);
        net.network.delay = MILLISECOND / 2;
        // From this the sender learns the round trip.
        for _ in 0..20 {
            start(&mut net, &[1], quiet);
            net.run_until(net.now + 5 * MILLISECOND);
        }
        let began = net.now;
        start(&mut net, lengths, quiet);
        net.run_until(SECOND);
        net.saved_at.values().max().unwrap() - began
    });
    assert!(bundled <= whole * 21 / 20, "{bundled} and {whole}");
}

#[test]
fn a_flow_that_is_cancelled_or_sent_again_after_part_of_its_bundles_answer_is_not_delivered() {
    for is_sent_again in [false, true] {
        let (mut net, pieces) = sent_bundle();
        (pieces.into_iter()).for_each(|piece| save(&mut net.hosts[1], 0, piece, true));
        pass(&mut net, (1, 0), &[3]);
        let (flow, sender) = (net.flows[0], &mut net.hosts[0]);
        match is_sent_again {
            true => sender.send(0, flow),
            false => sender.cancel(0, flow.key),
        }
        assert_eq!(sender.poll_event(), None);
        assert_eq!(sender.sender.len(), 199 + usize::from(is_sent_again));
    }
}
