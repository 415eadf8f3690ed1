//! What a giant leaves to a short coflow whose bytes are due, and not on offer.

use super::*;

const SENDERS: [HostId; 6] = [1, 2, 3, 4, 5, 6];

/// Host 0 expects so many bytes from a host that is dead, and a giant's from the others.
fn expecting(bytes: u64) -> (Net, Ticket) {
    let mut net = Net::new(Policy::FifoTiers, 8, 1);
    net.dead.push(7);
    net.start(&[7], &[0], bytes);
    let giant = net.start(&SENDERS, &[0], RATE).ticket;
    (net, giant)
}

#[test]
fn a_giant_whose_senders_are_late_gets_little_credit_while_short_bytes_are_due() {
    let quanta = [1_000, RATE / 50, RATE / 10].map(|bytes| {
        let (mut net, _) = expecting(bytes);
        net.run_until(MICROSECOND);
        net.stopped.extend(SENDERS.map(|host| (host, Vec::new())));
        net.run_until(15 * MILLISECOND);
        net.hosts[0].receiver.window.granted / net.config.quantum()
    });
    // The first leaves room for all, and the last is not short.
    assert_eq!(quanta, [6, 5, 6]);
}

#[test]
fn a_giant_whose_hosts_are_prompt_fills_the_link_all_the_same() {
    let [beside_tiny, beside_short] = [1, RATE / 50].map(|bytes| {
        let (mut net, giant) = expecting(bytes);
        net.run_until(70 * MILLISECOND);
        net.hosts[0].saved(giant).1
    });
    assert!(beside_short > beside_tiny * 95 / 100, "{beside_short}");
}

#[test]
fn bytes_that_never_come_soon_cease_to_count() {
    let (net, giant) = expecting(RATE / 50);
    let coflows = &net.hosts[0].common.coflows;
    let is_due_at =
        |ms| (coflows.due_before(ms * MILLISECOND, coflows.slot(giant).unwrap())).is_some();
    assert_eq!([15, 25].map(is_due_at), [true, false]);
}

#[test]
fn so_do_bytes_that_only_trickle_in() {
    let mut net = Net::new(Policy::FifoTiers, 9, 1);
    net.dead.push(7);
    net.stopped.extend(SENDERS.map(|host| (host, Vec::new())));
    net.start(&[1, 2, 3, 4, 5, 6, 7], &[0], RATE / 50 / 7);
    let giant = net.start(&[8], &[0], RATE).ticket;
    let mut is_due = Vec::new();
    for host in SENDERS {
        for (from, packet) in net.stopped.remove(&host).unwrap() {
            net.deliver(from, host, packet);
        }
        net.run_until(u64::from(host) * 15 * MILLISECOND);
        let coflows = &net.hosts[0].common.coflows;
        is_due.push((coflows.due_before(net.now, coflows.slot(giant).unwrap())).is_some());
    }
    assert_eq!(is_due, [true, true, true, true, true, false]);
}
