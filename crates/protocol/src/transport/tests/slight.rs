//! Coflows that bring a receiver no more than a quantum.

use super::*;

/// At 10 Gbps. Host 0 receives a giant from host 1.
fn beside_giant(hosts: HostId) -> Net {
    let mut net = Net::with(Config::new(Policy::FifoTiers, 100 * RATE, 8972), hosts, 1);
    net.start(&[1], &[0], 100 * RATE);
    net.run_until(10 * MILLISECOND);
    net
}

#[test]
fn only_a_slight_coflow_is_granted_at_once_beside_a_giant() {
    let prompt = [50_000, 400_000].map(|length| {
        let is_prompt = |&phase: &u64| {
            let mut net = beside_giant(3);
            net.run_until(net.now + phase * 30 * MICROSECOND);
            net.start(&[2], &[0], length);
            let (_, offer) = net.hosts[2].poll_datagram(net.now).unwrap();
            net.hosts[0].handle_datagram(net.now, 2, &offer);
            let mut answers = std::iter::from_fn(|| net.hosts[0].poll_datagram(net.now));
            let (_, answer) = answers.find(|it| it.0 == 2).unwrap();
            wire::frames(&answer).any(|frame| matches!(frame, Frame::Grant(_)))
        };
        (0..10).filter(is_prompt).count()
    });
    assert_eq!(prompt, [10, 0]);
}

#[test]
fn a_crowd_of_slight_coflows_beside_a_giant_adds_about_a_quantum_to_the_queue() {
    let mut net = beside_giant(102);
    for sender in 2..102 {
        net.start(&[sender], &[0], 200_000);
    }
    net.run_until(net.now + 18 * MILLISECOND);
    assert_eq!(net.saved_at.len(), 100);
    let queued = net.config.bytes_in(net.network.slowest);
    let by_pace = net.config.bytes_in(net.config.lead()) + 200_000;
    assert!(queued < by_pace + net.config.quantum(), "{queued}");
}
