//! Commands and events that cross on their way between the control plane and the transport.

use super::*;
use crate::transport::{Notice, Outgoing, Port};

/// An empty flow from host 0 that host 1 has saved. Neither has yet told its control plane.
fn saved_and_untold() -> (Net, Piece) {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 0);
    let offer = brief::sent(&mut net.hosts[0]).remove(0);
    net.hosts[1].handle_frame(0, 0, offer);
    let Some(Event::AppendEmpty(piece)) = net.hosts[1].poll_event() else {
        panic!("nothing to save")
    };
    net.hosts[1].handle_saved(0, piece);
    for frame in brief::sent(&mut net.hosts[1]) {
        net.hosts[0].handle_frame(0, 1, frame);
    }
    (net, piece)
}

fn outgoing(piece: Piece, index: u32) -> Outgoing {
    let mut key = piece.key;
    key.flow.index += index;
    Outgoing {
        key,
        to: 1,
        meta: piece.meta,
        source: SourceRef { token: 0, part: 0 },
        receiver_load: None,
    }
}

fn hears(port: &mut Port, wanted: impl Fn(Event) -> bool) -> bool {
    let mut notices = std::iter::from_fn(|| port.poll());
    notices.any(|notice| matches!(notice, Notice::Event(event) if wanted(event)))
}

#[test]
fn a_flow_that_is_forgotten_or_closed_is_not_reported_saved_unless_its_bytes_stay() {
    type Order = fn(&mut Port, FlowKey);
    let orders: [(Order, bool); 4] = [
        (|_, _| (), true),
        (|port, key| port.forget(key), false),
        (|port, key| port.close(key.ticket), false),
        (|port, key| port.close_and_count(key.ticket), true),
    ];
    for ((order, saved), early) in orders.into_iter().flat_map(|o| [(o, true), (o, false)]) {
        let ((mut net, piece), mut port) = (saved_and_untold(), Port::default());
        if early {
            order(&mut port, piece.key);
        }
        port.exchange(0, &mut net.hosts[1], usize::MAX);
        if !early {
            order(&mut port, piece.key);
        }
        assert_eq!(
            hears(&mut port, |e| matches!(e, Event::Saved { .. })),
            saved
        );
        assert_eq!(port.take_saved(piece.key).is_some(), saved);
    }
}

#[test]
fn a_flow_that_is_sent_again_is_not_taken_for_delivered() {
    for (index, delivered) in [(0, false), (1, true)] {
        let ((mut net, piece), mut port) = (saved_and_untold(), Port::default());
        port.send(outgoing(piece, index));
        port.exchange(0, &mut net.hosts[0], usize::MAX);
        let heard = hears(&mut port, |event| matches!(event, Event::Delivered { .. }));
        assert_eq!(heard, delivered);
    }
}

#[test]
fn many_flows_are_handed_over_a_few_at_a_time() {
    let ((mut net, piece), mut port) = (saved_and_untold(), Port::default());
    for index in 1..=100 {
        // Flows from different disks are not bundled.
        port.send_from(outgoing(piece, index), Some(index.into()));
    }
    for (flows, done) in [(64, false), (100, true)] {
        port.exchange(0, &mut net.hosts[0], 64);
        assert_eq!(port.has_requests(), !done);
        assert_eq!(net.hosts[0].uplink(1)[0].flows, flows);
    }
    port.send(outgoing(piece, 101));
    port.close(piece.key.ticket);
    assert!(!port.exchange(0, &mut net.hosts[0], 64));
    assert_eq!(net.hosts[0].uplink(1)[0].flows, 36, "they also go so");
    assert!(port.exchange(0, &mut net.hosts[0], 64) && !port.has_requests());
    assert!(net.hosts[0].uplink(1).is_empty());
}

#[test]
fn a_coflow_takes_no_offer_until_all_of_its_stored_flows_are_restored() {
    let (mut net, mut port) = (Net::new(Policy::FifoTiers, 2, 1), Port::default());
    net.start(&[0], &[1], 1_000);
    let Outgoing { key, meta, .. } = net.flows[0];
    for index in (0..100).rev() {
        let (mut key, sums) = (key, None);
        key.flow.index += index;
        port.restore(StoredFlow {
            key,
            meta,
            durable: meta.length,
            sums,
        });
    }
    let offer = brief::sent(&mut net.hosts[0]).remove(0);
    let host = &mut net.hosts[1];
    assert!(!port.exchange(0, host, 64));
    host.handle_frame(0, 0, offer);
    assert!(matches!(brief::sent(host)[..], [Frame::Later { .. }]));
    assert!(port.exchange(0, host, 64));
    assert!(matches!(brief::sent(host)[..], [Frame::Saved { .. }]));
}

#[test]
fn a_large_coflow_is_closed_at_once_and_freed_by_the_next_poll() {
    for (flows, is_large) in [(100, false), (10_000, true)] {
        let ((mut net, piece), mut port) = (saved_and_untold(), Port::default());
        let (host, ticket) = (&mut net.hosts[1], piece.key.ticket);
        for index in 1..flows {
            let Outgoing { key, meta, .. } = outgoing(piece, index);
            host.restore(StoredFlow {
                key,
                meta,
                durable: 0,
                sums: None,
            });
        }
        assert_eq!(host.saved(ticket).0, flows.into());
        port.close(ticket);
        port.exchange(0, host, usize::MAX);
        assert_eq!(host.saved(ticket).0, 0);
        assert_eq!(port.has_notices(), is_large);
        assert!(port.poll().is_none() && !port.has_notices());
    }
}
