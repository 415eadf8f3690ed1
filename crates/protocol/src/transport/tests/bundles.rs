//! Small flows that move together.

use super::*;
use crate::{Digest, Stamp};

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
    for (seed, policy) in (0..90).zip(Policy::ALL.into_iter().cycle()) {
        let (mut net, mut rng) = (Net::new(policy, 2, seed), fastrand::Rng::with_seed(seed));
        (net.network.loss, net.network.copies) = (0.1, 0.1);
        let lengths = Vec::from_iter((0..150).map(|_| rng.u64(..40_000) >> rng.u32(..18)));
        let ticket = start(&mut net, &lengths, quiet);
        for _ in 0..seed % 9 {
            net.run_until(net.now + rng.u64(..20 * MILLISECOND));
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
