//! Long, changing and lossy paths, and offers that come out of order.

mod shapes;
mod signals;

use super::super::wire::{Demand, Handle, Offer, Return};
use super::*;

const GIGABIT: u64 = 125_000_000;

/// One second of a 1 Gbps link, to be sent from host 0 to host 1.
fn one_flow() -> (Net, Profile) {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 2, 1);
    let profile = net.start(&[0], &[1], GIGABIT);
    (net, profile)
}

#[test]
fn one_flow_fills_its_link_however_the_round_trip_changes() {
    for (first_us, then_us) in [(100, 100), (20_000, 20_000), (100, 20_000), (20_000, 100)] {
        let (mut net, profile) = one_flow();
        net.network.delay = first_us * MICROSECOND / 2;
        net.run_until(400 * MILLISECOND);
        net.network.delay = then_us * MICROSECOND / 2;
        net.run_until(30 * SECOND);
        net.assert_each_byte_stored_once();
        let took = net.finish_ms(profile);
        assert!(took * 85 < 100_000, "{first_us} to {then_us} us: {took} ms");
    }
}

#[test]
fn heavy_loss_slows_a_flow_and_does_not_stop_it() {
    let (mut net, profile) = one_flow();
    (net.network.loss, net.network.copies) = (0.1, 0.1);
    net.run_until(30 * SECOND);
    net.assert_each_byte_stored_once();
    assert!(net.finish_ms(profile) < 4_000, "{}", net.finish_ms(profile));
}

#[test]
fn loss_on_a_long_path_makes_room_for_other_traffic() {
    let (mut net, _) = one_flow();
    (net.network.delay, net.network.loss) = (10 * MILLISECOND, 0.02);
    net.run_until(SECOND);
    let sent = net.hosts[0].counters().bytes_sent;
    assert!((GIGABIT / 100..GIGABIT / 3).contains(&sent), "{sent}");
}

#[test]
fn a_slow_path_leaves_the_rest_of_the_link_to_other_senders() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 3, 1);
    net.network.narrow.insert(0, 4 * SECOND / GIGABIT);
    let slow = net.start(&[0], &[2], GIGABIT / 4);
    let heavier = net.start(&[1], &[2], GIGABIT * 3 / 4);
    net.run_until(30 * SECOND);
    net.assert_each_byte_stored_once();
    let took = [slow, heavier].map(|profile| net.finish_ms(profile));
    assert!(took.iter().all(|&ms| ms < 1_200), "{took:?}");
}

#[test]
fn a_path_far_slower_than_the_link_is_filled_and_not_flooded() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, 25 * GIGABIT, 8972), 2, 1);
    net.network.narrow.insert(0, SECOND / GIGABIT);
    let profile = net.start(&[0], &[1], GIGABIT);
    net.run_until(30 * SECOND);
    net.assert_each_byte_stored_once();
    let (took, sent) = (net.finish_ms(profile), net.hosts[0].counters().bytes_sent);
    assert!(took < 1_150 && sent < GIGABIT * 5 / 4, "{took} ms, {sent}");
}

/// Has a receiver take each step's frames, and gives the sender's handles that it then grants to.
fn granted_after(steps: &[&dyn Fn(Offer, Handle) -> Frame]) -> Vec<Handle> {
    let (mut net, _) = one_flow();
    let (_, bytes) = net.hosts[0].poll_datagram(0).unwrap();
    let Some(Frame::Offer(offer)) = wire::frames(&bytes).next() else {
        panic!("not an offer")
    };
    let (receiver, mut handle, mut granted) = (&mut net.hosts[1], 0, Vec::new());
    for (now, step) in (0..).map(|n| n * MILLISECOND).zip(steps) {
        receiver.handle_frame(now, 0, step(offer.clone(), handle));
        granted.clear();
        while let Some((_, bytes)) = receiver.poll_datagram(now) {
            for frame in wire::frames(&bytes) {
                if let Frame::Grant(grant) = frame {
                    handle = grant.receiver;
                    granted.push(grant.sender);
                }
            }
        }
    }
    granted
}

fn offer(sender: Handle, epoch: u16) -> impl Fn(Offer, Handle) -> Frame {
    move |offer, _| {
        let demand = Demand { epoch, quanta: 1 };
        Frame::Offer(Offer {
            sender,
            demand,
            ..offer
        })
    }
}

/// Hands back all credit, and withdraws an offer.
fn withdrawal(sender: Handle, epoch: u16) -> impl Fn(Offer, Handle) -> Frame {
    move |_, receiver| {
        Frame::Return(Return {
            sender,
            receiver,
            offset: 0,
            length: u32::MAX,
            demand: Demand { epoch, quanta: 0 },
        })
    }
}

#[test]
fn a_late_offer_and_its_late_withdrawal_leave_the_newer_offer_standing() {
    let steps: [&dyn Fn(_, _) -> _; 3] = [&offer(7, 2), &offer(7, 1), &withdrawal(7, 1)];
    assert_eq!(granted_after(&steps), [7]);
}

#[test]
fn a_late_offer_of_an_old_handle_does_not_park_the_flow() {
    // One of the same boot, and one of an earlier boot.
    for old in [6, 1 << 40] {
        let steps: [&dyn Fn(_, _) -> _; 3] = [&offer(7, 2), &offer(old, 1), &withdrawal(old, 1)];
        assert_eq!(granted_after(&steps), [7], "{old}");
    }
}

#[test]
fn a_stalled_source_gives_up_both_links_until_it_can_be_read() {
    let (mut net, stalled) = one_flow();
    net.run_until(100 * MILLISECOND);
    net.hosts[0].set_stalled(net.flows[0].source.token, true);
    net.token += 1;
    let heavier = net.start(&[0], &[1], 2 * GIGABIT);
    net.run_until(3 * SECOND);
    assert!(net.finish_ms(heavier) < 100 + 2_050);
    assert!(net.hosts[1].saved(stalled.ticket).1 < GIGABIT / 9);
    net.hosts[0].set_stalled(net.flows[0].source.token, false);
    net.run_until(4 * SECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn a_late_answer_wakes_few_flows_of_a_long_backlog_and_loses_none() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 2, 1);
    net.start(&[0], &[1; 5_000], 10_000);
    for _ in 0..3 {
        net.run_until(net.now + 20 * MILLISECOND);
        net.dead = vec![1];
        net.run_until(net.now + 30 * MILLISECOND);
        let silent = net.hosts[0].common.paths.silent(1).unwrap();
        assert!(silent.outgoing.len() < 100, "{}", silent.outgoing.len());
        net.dead.clear();
    }
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
}
