//! Tagflow's default order, as `docs/protocol.md` states it.

use super::Active;
use super::network::Network;

const LATENESS: f64 = 128.0;
const WIDTH_EXPONENT: f64 = 0.4;
const OVERDUE_FACTOR: f64 = 2.0;

/// What the order remembers of a stage.
#[derive(Default)]
pub(super) struct Standing {
    /// What a second of its bottleneck adds to its rank. It is 0 until it is first ranked.
    weight: f64,
    /// It is overdue once equal shares of a link would have carried this many more bytes.
    slack: f64,
    /// The links that it has flows on, and the most that an equal share of what one carries comes to.
    links: Vec<usize>,
    share: f64,
}

impl Standing {
    pub fn advance(&mut self, seconds: f64) {
        if self.share > 0.0 {
            self.slack -= self.share * seconds;
        }
    }

    pub fn until_overdue(&self) -> f64 {
        match self.slack > super::ENDED {
            true => self.slack / self.share,
            false => f64::INFINITY,
        }
    }
}

/// The stages' places, from first to last.
pub(super) fn order(network: &Network, links: usize, stages: &mut [Active]) -> Vec<usize> {
    let (mut bytes, mut keys) = (vec![0.0; links], Vec::new());
    for stage in &mut *stages {
        let (mut own, mut total, mut bottleneck) = (Vec::new(), 0.0, 0f64);
        for flow in &stage.flows {
            total += flow.left;
            // Only the hosts' links count.
            for link in network.path(flow.from, flow.to).take(2) {
                if bytes[link as usize] == 0.0 {
                    own.push(link as usize);
                }
                bytes[link as usize] += flow.left;
            }
        }
        for &link in &own {
            bottleneck = bottleneck.max(std::mem::take(&mut bytes[link]));
        }
        let standing = &mut stage.standing;
        if standing.weight == 0.0 {
            standing.weight = LATENESS * (total / bottleneck).powf(WIDTH_EXPONENT);
            standing.slack = OVERDUE_FACTOR * bottleneck;
        }
        let rank = stage.start + standing.weight * bottleneck / network.link_rate;
        // A rank is never negative, so its bits sort as it does.
        keys.push((standing.slack > super::ENDED, rank.to_bits()));
        standing.links = own;
    }
    let mut order = Vec::from_iter(0..stages.len());
    order.sort_by_key(|&at| keys[at]);
    order
}

/// Works out the stages' equal shares, once every flow has its rate.
pub(super) fn share_out(network: &Network, links: usize, stages: &mut [Active]) {
    let (mut carried, mut crowds) = (vec![0.0; links], vec![0.0; links]);
    for stage in &*stages {
        (stage.standing.links.iter()).for_each(|&link| crowds[link] += 1.0);
        for flow in &stage.flows {
            (network.path(flow.from, flow.to)).for_each(|link| carried[link as usize] += flow.rate);
        }
    }
    for Active { standing, .. } in stages {
        let shares = (standing.links.iter()).map(|&link| carried[link] / crowds[link]);
        standing.share = shares.fold(0.0, f64::max);
    }
}
