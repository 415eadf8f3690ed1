//! Paths that drop large datagrams, or batches of them, in silence.

use super::*;

/// Sends flows one after another, each in under a second, and gives the shape that is then in use.
fn shape_after(net: &mut Net, flows: u32, length: u64) -> Option<(u32, bool)> {
    for _ in 0..flows {
        net.start(&[0], &[1], length);
        net.run_until(net.now + SECOND);
        net.assert_each_byte_stored_once();
    }
    let narrowest = net.hosts[0].narrowest_path(net.now);
    narrowest.map(|(shape, _)| (shape.datagram_bytes, shape.batched))
}

fn gigabit() -> Net {
    Net::with(Config::new(Policy::FifoTiers, 10 * RATE, 8972), 2, 1)
}

#[test]
fn bursts_take_the_best_shape_that_passes_and_grow_back() {
    for (mtu, drops_batches, expected) in [
        (9_000, false, None),
        (1_472, false, Some((1_472, true))),
        (1_422, false, Some((1_352, true))),
        (9_000, true, Some((8_972, false))),
        (1_472, true, Some((1_472, false))),
    ] {
        let mut net = gigabit();
        assert_eq!(shape_after(&mut net, 1, 1 << 20), None);
        (net.network.mtu, net.network.drops_batches) = (mtu, drops_batches);
        assert_eq!(shape_after(&mut net, 10, 1 << 20), expected);
        (net.network.mtu, net.network.drops_batches) = (9_000, false);
        assert_eq!(shape_after(&mut net, 17, 1 << 20), None);
    }
}

#[test]
fn flows_of_under_one_datagram_find_the_size_too_while_tiny_ones_pass() {
    let mut net = gigabit();
    net.network.mtu = 1_472;
    net.start(&[0], &[1], 3_000);
    for _ in 0..100 {
        net.start(&[0], &[1], 100);
        net.run_until(net.now + 3 * MILLISECOND);
    }
    assert_eq!(shape_after(&mut net, 1, 3_000), Some((1_472, true)));
}

#[test]
fn loss_alone_changes_no_shape() {
    let mut net = gigabit();
    net.network.loss = 0.1;
    assert_eq!(shape_after(&mut net, 20, 10 << 20), None);
}

#[test]
fn a_path_that_passes_messages_and_no_data_is_known_for_that_until_it_heals() {
    let mut net = gigabit();
    net.network.mtu = 1_000;
    net.start(&[0], &[1], 1 << 20);
    net.run_until(10 * SECOND);
    let unheard = |net: &Net| net.hosts[0].common.paths.unheard(net.now).next();
    assert!(unheard(&net) > Some((1, 9 * SECOND)));
    net.network.mtu = 9_000;
    assert_eq!(shape_after(&mut net, 2, 1 << 20), None);
    assert_eq!(unheard(&net), None);
}

#[test]
fn data_that_is_only_late_changes_no_shape() {
    let mut net = gigabit();
    net.network.data_delay = 300 * MILLISECOND;
    net.start(&[0], &[1], 1 << 30);
    for _ in 0..200 {
        net.run_until(net.now + 10 * MILLISECOND);
        assert_eq!(net.hosts[0].narrowest_path(net.now), None);
    }
}

#[test]
fn dead_stripes_are_avoided_and_used_again_once_they_heal() {
    for dead in [1 << 5, 0x5555] {
        let (mut net, profile) = one_flow();
        net.network.dead_stripes = dead;
        net.run_until(5 * SECOND);
        net.assert_each_byte_stored_once();
        let (took, sent) = (net.finish_ms(profile), net.hosts[0].counters().bytes_sent);
        assert!(took < 1_150 && sent < GIGABIT * 104 / 100, "{took}, {sent}");

        net.network.dead_stripes = 0;
        net.start(&[0], &[1], 5 * GIGABIT);
        net.run_until(9 * SECOND);
        // Only stripes that are in use can lose bytes.
        net.network.dead_stripes = dead;
        let before = net.hosts[1].counters().bytes_lost;
        net.run_until(net.now + 50 * MILLISECOND);
        assert!(net.hosts[1].counters().bytes_lost > before + 2 * net.config.quantum());
    }
}

#[test]
fn trials_of_a_shape_that_keeps_failing_grow_rare() {
    let mut net = gigabit();
    net.network.mtu = 1_472;
    net.start(&[0], &[1], 10 * GIGABIT);
    net.run_until(3 * SECOND);
    let before = net.hosts[1].counters().bytes_lost;
    net.run_until(6 * SECOND);
    let lost = net.hosts[1].counters().bytes_lost - before;
    assert!(lost <= 4 * net.config.quantum(), "{lost}");
}

#[test]
fn a_stray_acknowledgement_of_a_costlier_shape_changes_nothing() {
    let mut net = gigabit();
    net.network.loss = 0.1;
    assert_eq!(shape_after(&mut net, 1, 10 << 20), None);
    net.hosts[0].handle_frame(net.now, 1, Frame::Heard { rung: 2 });
    assert_eq!(net.hosts[0].narrowest_path(net.now), None);
}
