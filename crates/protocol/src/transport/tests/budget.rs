//! What tiny flows and refused offers may cost a link, in control bytes and in other coflows' time.

use super::*;

impl Net {
    /// Runs for ten seconds, and gives the percentage of the worst link that control bytes took.
    fn control_percent(&mut self) -> f64 {
        self.control.clear();
        self.run_until(self.now + 10 * SECOND);
        let most = self.control.values().flatten().max().unwrap_or(&0);
        10.0 * *most as f64 / self.config.link_bytes_per_s as f64
    }
}

fn assert_within_budget(policy: Policy, senders: u16, length: u64) {
    let mut net = Net::new(policy, senders + 1, 1);
    let flows = 40_000 / usize::from(senders);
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

/// An open bug: each sender keeps to its own budget, and nothing tells it of its receiver's.
#[test]
#[should_panic(expected = "fifo-tiers, 200, 200")]
fn the_first_offers_of_many_senders_keep_control_bytes_under_a_hundredth() {
    assert_within_budget(Policy::FifoTiers, 200, 200);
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
