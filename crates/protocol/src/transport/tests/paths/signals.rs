//! What a driver tells the transport of its sockets and its machine, and what is only late.

use super::*;

/// Holds back host 0's data for `delay`, once in each `period`, and gives the bytes that then came twice
/// in each half second.
fn duplicates_with_late_bursts(period: Nanos, delay: Nanos) -> [u64; 2] {
    let (mut net, _) = one_flow();
    // Otherwise the downlink would keep the bursts in order.
    net.network.link = None;
    [(); 2].map(|()| {
        let before = net.hosts[1].counters().bytes_duplicate;
        for _ in 0..SECOND / 2 / period {
            net.network.data_delay = delay;
            net.run_until(net.now + MILLISECOND / 2);
            net.network.data_delay = 0;
            net.run_until(net.now + period - MILLISECOND / 2);
        }
        net.hosts[1].counters().bytes_duplicate - before
    })
}

#[test]
fn the_wait_for_overtaken_bytes_grows_until_they_come_in_time() {
    let [first, then] = duplicates_with_late_bursts(20 * MILLISECOND, 5 * MILLISECOND);
    assert!(first > 0 && then == 0, "{first} then {then}");
}

#[test]
fn credit_is_no_more_than_the_sockets_hold() {
    let mut config = Config::new(Policy::FifoTiers, GIGABIT, 8972);
    config.receive_buffer_bytes = 3 * config.quantum();
    let mut net = Net::with(config, 9, 1);
    net.start(&[1, 2, 3, 4, 5, 6, 7, 8], &[0], GIGABIT);
    net.network.data_delay = SECOND;
    net.run_until(9 * MILLISECOND);
    assert_eq!(net.hosts[0].counters().grants, 3);
}

#[test]
fn nothing_is_given_up_on_that_may_be_waiting_in_a_socket() {
    let (mut net, _) = one_flow();
    net.run_until(10 * MILLISECOND);
    let (read, woken) = (net.now, net.now + 50 * MILLISECOND);
    let receiver = &mut net.hosts[1];
    let later = woken + 2 * MILLISECOND;
    // Just after a pause of its own, the data may not even have reached the socket.
    let times = [(read, woken), (woken, woken), (read, later), (later, later)];
    let lapsed = times.map(|(read, now)| {
        receiver.set_read_up_to(read);
        receiver.handle_timeout(now);
        receiver.counters().grants_lapsed > 0
    });
    assert_eq!(lapsed, [false, false, false, true]);
}

#[test]
fn marks_limit_credit_as_loss_does() {
    let sent = [false, true].map(|is_marked| {
        let (mut net, _) = one_flow();
        net.network.delay = 10 * MILLISECOND;
        for _ in 0..50 {
            net.run_until(net.now + 10 * MILLISECOND);
            if is_marked {
                net.hosts[1].handle_marked(net.now, 0, 9_000);
            }
        }
        net.hosts[0].counters().bytes_sent
    });
    assert!(sent[1] < sent[0] / 4, "{sent:?}");
}

#[test]
fn one_slow_sender_among_prompt_ones_gets_a_timeout_of_its_own() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 3, 1);
    net.start(&[0], &[2], GIGABIT / 10);
    net.start(&[1], &[2], 10 * GIGABIT);
    // Host 0 takes 25 ms over each burst, and only a real downlink would keep the other's behind it.
    net.network.narrow.insert(0, 400);
    net.network.link = None;
    net.run_until(SECOND);
    let patience = |host| net.hosts[2].common.paths.patience(host) / MILLISECOND;
    assert!(
        patience(0) >= 25 && patience(1) == 0,
        "{} {}",
        patience(0),
        patience(1)
    );
}

/// Runs host 0 behind an uplink of a tenth of its rate, which drops nothing. Gives the most that waited.
fn run_on_gray_link(net: &mut Net, queued: &mut u64, time: Nanos) -> u64 {
    const STEP: Nanos = MILLISECOND / 4;
    let mut most = 0;
    for _ in 0..time / STEP {
        let before = net.hosts[0].counters().bytes_sent;
        if *queued > net.hosts[0].most_unsent() {
            net.hosts[0].hold_uplink(net.now);
        }
        net.run_until(net.now + STEP);
        *queued += net.hosts[0].counters().bytes_sent - before;
        *queued = queued.saturating_sub(net.config.bytes_in(STEP) / 10);
        most = most.max(*queued);
    }
    most
}

#[test]
fn a_gray_uplink_is_kept_full_with_little_waiting_and_serves_in_order() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 6, 1);
    let mut queued = 0;
    net.start(&[0], &[1, 2, 3, 4], GIGABIT);
    run_on_gray_link(&mut net, &mut queued, SECOND / 2);
    let light = net.start(&[0], &[5], GIGABIT / 50);
    let most = run_on_gray_link(&mut net, &mut queued, SECOND / 2);
    assert!(most < 5 * net.config.quantum(), "{most}");
    assert!(net.hosts[0].counters().bytes_sent > GIGABIT * 98 / 1000);
    // It takes 200 ms of that link alone, and a second as one flow of five.
    assert!(net.finish_ms(light) < 500 + 240, "{}", net.finish_ms(light));
}

#[test]
fn a_limit_from_a_smaller_quantum_does_not_stop_all_grants() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 3, 1);
    (0..2).for_each(|sender| net.hosts[2].handle_marked(0, sender, 9_000));
    net.hosts[2].set_quantum(1 << 20);
    net.start(&[0], &[2], GIGABIT / 10);
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
}

#[test]
fn a_gray_downlink_that_drops_nothing_is_kept_full_with_a_short_queue() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 5, 1);
    net.start(&[0, 1, 2], &[4], GIGABIT);
    net.run_until(100 * MILLISECOND);
    net.network.slowness = 10;
    net.run_until(SECOND);
    let before = net.hosts[4].counters().bytes_received;
    net.network.slowest = 0;
    for _ in 0..200 {
        net.run_until(net.now + 10 * MILLISECOND);
        assert!(net.hosts[4].real_rates()[1] < GIGABIT / 5, "{}", net.now);
    }
    assert!(net.hosts[4].counters().bytes_received - before > GIGABIT * 18 / 100);
    // The configured window would take 40 ms.
    let slowest = net.network.slowest;
    assert!(slowest < 15 * MILLISECOND, "{slowest}");

    net.network.slowness = 1;
    net.run_until(net.now + 50 * MILLISECOND);
    let before = net.hosts[4].counters().bytes_received;
    net.run_until(net.now + 600 * MILLISECOND);
    assert!(net.hosts[4].counters().bytes_received - before > GIGABIT * 57 / 100);
    assert!(net.hosts[4].real_rates()[1] > GIGABIT * 9 / 10);
}

#[test]
fn one_slow_sender_does_not_make_the_downlink_seem_slow() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 2, 1);
    net.start(&[0], &[1], GIGABIT);
    net.run_until(100 * MILLISECOND);
    net.network.narrow.insert(0, 10 * SECOND / GIGABIT);
    for _ in 0..200 {
        net.run_until(net.now + 10 * MILLISECOND);
        assert!(net.hosts[1].real_rates()[1] > GIGABIT / 2, "{}", net.now);
    }
}

#[test]
fn a_coflow_from_before_a_link_went_gray_does_not_pass_lighter_ones_from_after() {
    let mut net = Net::with(Config::new(Policy::FifoTiers, GIGABIT, 8972), 3, 1);
    net.basis.rate = Basis::rate_of(GIGABIT);
    let mut queued = 0;
    net.start(&[0], &[1], GIGABIT / 10);
    run_on_gray_link(&mut net, &mut queued, SECOND / 4);
    let light = net.start(&[0], &[2], GIGABIT / 50);
    run_on_gray_link(&mut net, &mut queued, SECOND);
    assert!(net.finish_ms(light) < 250 + 240, "{}", net.finish_ms(light));
}

#[test]
fn turns_do_not_keep_lost_credit_from_lapsing() {
    let (mut net, profile) = one_flow();
    net.run_until(100 * MILLISECOND);
    // The timeout is longer than the time between turns, and then a whole window is lost.
    net.hosts[1].set_strained_timeout(2 * PATIENCE);
    net.network.mtu = 0;
    net.run_until(150 * MILLISECOND);
    net.network.mtu = u32::MAX;
    net.run_until(5 * SECOND);
    net.assert_each_byte_stored_once();
    assert!(net.finish_ms(profile) < 2_000, "{}", net.finish_ms(profile));
}
