//! What keeps the cost of each flow low when there are very many.

use super::*;

#[test]
fn like_flows_to_one_receiver_go_nearly_in_the_order_of_their_indexes() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1; 3_000], 100);
    net.run_until(3 * SECOND);
    net.assert_each_byte_stored_once();
    let saved_at = |index: usize| net.saved_at[&net.flows[index].key];
    let passed = (0..1_996).filter(|&index| saved_at(index + 1_004) < saved_at(index));
    assert!(passed.count() < 400);
}

#[test]
fn short_flows_are_granted_a_quantum_at_a_time() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1; 500], 100);
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
    let mut times = Vec::from_iter(net.saved_at.values().copied());
    times.sort_unstable();
    // Grants that share a message bring their bytes back to back.
    let apart = net.config.time_of(net.config.cost_of(100u32)) / 2;
    let lots = times.windows(2).filter(|two| two[1] > two[0] + apart);
    assert!(lots.count() < 100);
}

#[test]
fn offers_that_came_before_their_coflow_are_taken_a_stint_at_a_time() {
    let mut net = Net::new(Policy::FifoTiers, 9, 1);
    let profile = net.start(&Vec::from_iter(1..9), &[0; 100], 1);
    net.hosts[0].close(profile.ticket);
    net.run_until(10 * MILLISECOND);
    let (receiver, now) = (&mut net.hosts[0], net.now);
    receiver.open(now, profile);
    let mut take = |now| {
        while receiver.poll_datagram(now).is_some() {}
        (receiver.offered(profile.ticket).0, receiver.next_deadline())
    };
    let (offered, due) = take(now);
    assert_eq!((offered, due), (256, Some(now + reserve::RESUME)));
    assert!(take(now + 1).0 > 256);
}
