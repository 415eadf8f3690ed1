//! How often two hosts put the same pair of coflows in different orders.

use rustc_hash::FxHashMap;
use tagflow_protocol::{HostId, Ticket};

/// The head of one link's queue, best first.
pub struct View {
    pub host: HostId,
    pub order: Vec<Ticket>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Divergence {
    /// Cases of two hosts that both queue a pair of coflows, and those where they disagree.
    pub comparisons: u64,
    pub disagreements: u64,
    /// Pairs within one queue, and those that are out of arrival order.
    pub pairs: u64,
    pub overtaken: u64,
}

impl Divergence {
    /// Adds the views of one instant. Those of one host must be adjacent.
    pub fn add(&mut self, views: &[View]) {
        // For each pair, the last host seen and the hosts for each order.
        let mut votes = FxHashMap::<(Ticket, Ticket), (Option<HostId>, [u64; 2])>::default();
        for view in views {
            for (place, &ahead) in view.order.iter().enumerate() {
                for &behind in &view.order[place + 1..] {
                    let (voter, orders) = votes
                        .entry((ahead.min(behind), ahead.max(behind)))
                        .or_default();
                    if voter.replace(view.host) != Some(view.host) {
                        orders[usize::from(ahead > behind)] += 1;
                    }
                }
            }
        }
        for (_, [in_order, overtaken]) in votes.into_values() {
            let hosts = in_order + overtaken;
            self.comparisons += hosts * (hosts - 1) / 2;
            self.disagreements += in_order * overtaken;
            self.pairs += hosts;
            self.overtaken += overtaken;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_dissenter_among_three_disagrees_twice() {
        let view = |host, order: &[u64]| View {
            host,
            order: order
                .iter()
                .map(|&micros| Ticket {
                    micros,
                    host: 0,
                    salt: 0,
                })
                .collect(),
        };
        let mut divergence = Divergence::default();
        divergence.add(&[
            view(0, &[1, 2]),
            view(0, &[1, 2]),
            view(1, &[1, 2, 3]),
            view(2, &[2, 1]),
        ]);
        assert_eq!((divergence.comparisons, divergence.disagreements), (3, 2));
        assert_eq!((divergence.pairs, divergence.overtaken), (5, 1));
    }
}
