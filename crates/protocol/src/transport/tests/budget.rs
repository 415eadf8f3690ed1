//! What tiny flows and refused offers may cost a link, in control bytes and in other coflows' time.

use super::*;

impl Net {
    /// Runs for ten seconds, and gives the percentage of the worst link that control bytes took.
    fn control_percent(&mut self) -> f64 {
        self.control.clear();
        self.run_until(self.now + 10 * SECOND);
        self.percent_so_far()
    }

    fn percent_so_far(&self) -> f64 {
        let most = self.control.values().flatten().max().unwrap_or(&0);
        10.0 * *most as f64 / self.config.link_bytes_per_s as f64
    }
}

fn assert_within_budget(policy: Policy, senders: HostId, length: u64) {
    let mut net = Net::new(policy, senders + 1, 1);
    let flows = 40_000 / senders as usize;
    net.start(&Vec::from_iter(1..=senders), &vec![0; flows], length);
    for _ in 0..6 {
        let percent = net.control_percent();
        assert!(percent < 1.0, "{policy}, {senders}, {length}: {percent}%");
    }
    net.assert_each_byte_stored_once();
}

#[test]
fn tiny_flows_keep_control_bytes_under_a_hundredth() {
    for policy in Policy::ALL {
        for length in [0, 200, 5_000] {
            assert_within_budget(policy, 1, length);
        }
    }
    assert_within_budget(Policy::FifoTiers, 4, 200);
}

#[test]
fn the_first_offers_of_many_senders_keep_control_bytes_under_a_hundredth() {
    assert_within_budget(Policy::FifoTiers, 200, 200);
    for policy in Policy::ALL {
        let mut net = Net::new(policy, 201, 1);
        net.start(&Vec::from_iter(1..=200), &[0; 200], 200);
        let (percent, flows) = (net.control_percent(), net.saved_at.len());
        assert!(
            percent < 1.0 && flows > 4_000,
            "{policy}: {percent}%, {flows}"
        );
    }
}

/// An open bug: a sender knows only its own coflow's senders. See `journal/bugs/small-flows-pass-control-budget.md`.
#[test]
#[should_panic(expected = "percent of the link")]
fn the_first_offers_of_many_senders_in_different_coflows_do_too() {
    let mut net = Net::new(Policy::FifoTiers, 201, 1);
    (1..=200).for_each(|sender| _ = net.start(&[sender], &[0; 200], 200));
    let percent = net.control_percent();
    assert!(percent < 1.0, "{percent} percent of the link");
}

impl Net {
    /// Runs stages of 484 tiny flows from host 1 to host 0, one after another, until `done`.
    fn run_short_stages(&mut self, done: impl Fn(&Self) -> bool) {
        while !done(self) {
            let stage = self.start(&[1], &[0; 484], 200);
            while self.hosts[0].saved(stage.ticket).0 < 484 && !done(self) {
                self.run_until(self.now + MILLISECOND);
            }
        }
    }
}

#[test]
fn short_stages_of_tiny_flows_keep_control_bytes_under_a_hundredth() {
    for policy in Policy::ALL {
        let mut net = Net::new(policy, 2, 1);
        net.run_short_stages(|net| net.now >= 10 * SECOND);
        let (percent, flows) = (net.percent_so_far(), net.saved_at.len());
        assert!(
            percent < 1.0 && flows > 10_000,
            "{policy}: {percent}%, {flows}"
        );
    }
}

#[test]
fn the_budget_goes_to_the_higher_priority_and_holds_up_no_stage_of_few_flows() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    net.run_short_stages(|net| net.now >= 2 * SECOND);
    net.basis.priority = 3;
    let urgent = net.start(&[2], &[0; 1_500], 1_000);
    net.basis.priority = 0;
    net.run_short_stages(|net| net.now >= 2_500 * MILLISECOND);
    net.basis.priority = -3;
    let few = net.start(&[1], &[0; 10], 1_000);
    net.basis.priority = 0;
    net.run_short_stages(|net| net.hosts[0].saved(urgent.ticket).0 == 1_500);
    let took = [net.finish_ms(urgent) - 2_000, net.finish_ms(few) - 2_500];
    let others = net.saved_at.values().filter(|&&at| at > 2 * SECOND).count() - 1_500;
    assert!(
        took[0] < 2_000 && took[1] < 100 && others < 300,
        "{took:?}, {others}"
    );
}

#[test]
fn only_a_coflow_that_the_budget_holds_back_says_so() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    let tiny = net.start(&[0], &[1; 10_000], 200);
    let bulk = net.start(&[0], &[2], 100 * RATE);
    let waits = |net: &Net, of: Profile| net.hosts[0].waits_for_budget(net.now, of.ticket)[0];
    net.run_until(2 * SECOND);
    assert!(waits(&net, tiny) && !waits(&net, bulk));

    // Its flows are ready only every 20 ms, as from a slow source.
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    let slow = net.start(&[0], &[1; 1_000], 200);
    (net.flows.iter()).for_each(|flow| net.hosts[0].cancel(net.now, flow.key));
    for flow in net.flows.clone() {
        net.hosts[0].send(net.now, flow);
        net.run_until(net.now + 20 * MILLISECOND);
        assert!(!waits(&net, slow));
    }
}

#[test]
fn a_slow_source_is_not_excused_by_the_waits_of_another_coflow() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    net.basis.priority = 3;
    let slow = net.start(&[0], &[1; 1_000], 200);
    let flows = net.flows.clone();
    (flows.iter()).for_each(|flow| net.hosts[0].cancel(net.now, flow.key));
    net.basis.priority = 0;
    let tiny = net.start(&[0], &[2; 20_000], 200);
    net.run_until(2 * SECOND);
    // One flow stays unfinished, as behind a slow read.
    net.hosts[1].bar(0, flows[0].key, None);
    for &flow in &flows[..200] {
        net.hosts[0].send(net.now, flow);
        net.run_until(net.now + 20 * MILLISECOND);
        let waits = |of: Profile| net.hosts[0].waits_for_budget(net.now, of.ticket)[0];
        assert!(waits(tiny) && !waits(slow));
    }
}

#[test]
fn a_spent_budget_holds_no_bulk_flow_on_a_slow_link() {
    const SLOW: u64 = RATE / 4;
    let mut net = Net::with(Config::new(Policy::FifoTiers, SLOW, 1_472), 2, 1);
    let bulk = net.start(&[0], &[1], 100 * SLOW);
    while net.now < 10 * SECOND {
        // The control plane's messages, at 0.8% of 100 Mbit/s.
        net.hosts[1].charge(net.now, 1_000 - ENVELOPE_BYTES);
        net.run_until(net.now + 10 * MILLISECOND);
    }
    let percent = 10 * net.hosts[1].saved(bulk.ticket).1 / SLOW;
    assert!(percent > 90, "{percent}");
}

#[test]
fn refused_offers_of_many_coflows_keep_control_bytes_under_a_hundredth() {
    for flows in [1, 4] {
        let mut net = Net::new(Policy::FifoTiers, 2, 1);
        let all = [(); 1_000].map(|()| net.start(&[0], &vec![1; flows], 20_000));
        all.iter().for_each(|it| net.hosts[1].close(it.ticket));
        let percents = [(); 6].map(|()| net.control_percent());
        let is_within = percents.iter().all(|&percent| percent < 1.0);
        assert!(is_within && percents[5] < 0.1, "{flows}: {percents:?}");
        all.iter().for_each(|&it| net.hosts[1].open(net.now, it));
        net.run_until(net.now + 20 * SECOND);
        net.assert_each_byte_stored_once();
    }
}

#[test]
fn refused_offers_cost_next_to_nothing_and_go_on_once_accepted() {
    for policy in Policy::ALL {
        let mut net = Net::new(policy, 2, 1);
        let profile = net.start(&[0], &[1; 40_000], 20_000);
        net.hosts[1].close(profile.ticket);
        let percents = [(); 8].map(|()| net.control_percent());
        let is_within = percents.iter().all(|&percent| percent < 1.0);
        assert!(is_within && percents[7] < 0.01, "{policy}: {percents:?}");
        net.hosts[1].open(net.now, profile);
        net.run_until(net.now + 2 * SECOND);
        assert!(net.hosts[1].saved(profile.ticket).1 > RATE * 8 / 10);
        net.run_until(net.now + 100 * SECOND);
        net.assert_each_byte_stored_once();
    }
}

#[test]
fn flows_that_are_turned_away_do_not_keep_their_line_shut() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1; 1_500], 1_000);
    for flow in &net.flows[..1_000] {
        net.hosts[1].bar(0, flow.key, None);
    }
    net.run_until(15 * SECOND);
    assert_eq!(net.saved_at.len(), 500);
}

#[test]
fn a_late_answer_to_an_earlier_offer_does_not_undo_a_refusal() {
    let mut net = Net::new(Policy::FifoTiers, 2, 1);
    net.start(&[0], &[1], 1_000);
    let (_, bytes) = net.hosts[0].poll_datagram(0).unwrap();
    let Some(Frame::Offer(offer)) = wire::frames(&bytes).next() else {
        panic!("not an offer")
    };
    let (sender, epoch) = (offer.sender, offer.demand.epoch);
    net.hosts[0].handle_frame(0, 1, Frame::Later { sender, epoch });
    let (epoch, report) = (epoch.wrapping_sub(1), None);
    net.hosts[0].handle_frame(
        0,
        1,
        Frame::Queued {
            sender,
            epoch,
            report,
        },
    );
    net.run_until(PATIENCE);
    net.assert_each_byte_stored_once();
}

#[test]
fn short_stages_that_use_up_the_budget_do_not_starve_a_chatty_one() {
    let mut net = Net::new(Policy::FifoTiers, 3, 1);
    net.basis.priority = 3;
    let chatty = net.start(&[2], &[0; 3_000], 1_000);
    net.basis.priority = -3;
    for _ in 0..50 {
        net.start(&[1], &[0; 400], 1_000);
        net.run_until(net.now + 100 * MILLISECOND);
    }
    assert_eq!(net.hosts[0].saved(chatty.ticket).0, 3_000);
}

#[test]
fn the_long_flow_of_a_chatty_stage_does_not_wait_for_the_budget() {
    for (seed, sender, tiny) in [(1, 2, 700), (2, 2, 700), (3, 1, 2_000)] {
        let mut net = Net::new(Policy::Fair, 3, seed);
        let mut others = [(); 4].map(|()| net.start(&[1], &[0; 484], 200));
        let mut run = |net: &mut Net, done: &dyn Fn(&Net) -> bool| {
            while !done(net) {
                assert!(net.now < 12 * SECOND, "seed {seed}: it starves");
                net.run_until(net.now + MILLISECOND);
                for stage in &mut others {
                    if net.hosts[0].saved(stage.ticket).0 == 484 {
                        *stage = net.start(&[1], &[0; 484], 200);
                    }
                }
            }
        };
        run(&mut net, &|net| net.now >= 2 * SECOND);
        let skewed = net.start(&[sender], &vec![0; tiny], 100).ticket;
        let mut long = *net.flows.last().unwrap();
        (long.key.flow.index, long.meta.length) = (net.flows.len() as u32, RATE);
        long.source.part = long.key.flow.index;
        net.flows.push(long);
        net.hosts[sender as usize].send(net.now, long);
        run(&mut net, &|net| {
            net.hosts[0].saved(skewed).0 as usize > tiny
        });
    }
}

/// At this rate the budget allows enough tiny flows to fill the link.
const FAST: u64 = 625_000_000;

/// The percentage of the link that a flow of `length` has beside 50,000 of 100 bytes, which take a second.
fn share_beside_tiny_flows(policy: Policy, weight: u16, length: u64) -> u64 {
    let mut net = Net::with(Config::new(policy, FAST, 8972), 3, 1);
    (net.basis.weight, net.tenant) = (weight.try_into().ok(), 1);
    net.start(&[2], &[0; 50_000], 100);
    net.tenant = 2;
    let long = net.start(&[1], &[0], length);
    net.run_until(SECOND / 2);
    200 * net.hosts[0].saved(long.ticket).1 / FAST
}

#[test]
fn tiny_flows_count_for_what_they_cost_the_link() {
    let shares = [
        share_beside_tiny_flows(Policy::FifoTiers, 1, 10 * FAST),
        share_beside_tiny_flows(Policy::FifoLm, 0, 10 * FAST),
        share_beside_tiny_flows(Policy::FifoTiers, 0, FAST / 2),
    ];
    assert!(
        shares[0] > 40 && shares[1] > 40 && shares[2] > 90,
        "{shares:?}"
    );
}
