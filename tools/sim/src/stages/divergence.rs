//! How often two hosts put the same pair of coflows in different orders.

use rustc_hash::FxHashMap;
use tagflow_protocol::transport::Queued;
use tagflow_protocol::{HostId, Ticket};

/// The head of one link's queue, best first.
pub struct View {
    pub host: HostId,
    pub order: Vec<Ticket>,
    /// So many of the first share the link equally.
    pub level: usize,
}

impl View {
    pub fn new(host: HostId, mut queue: Vec<Queued>) -> Self {
        queue.sort_by_key(|queued| !queued.seated);
        Self {
            host,
            order: queue.iter().map(|queued| queued.ticket).collect(),
            level: queue.partition_point(|queued| queued.seated),
        }
    }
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
        // For each pair, the last host seen and the hosts that put the older first, the newer, and neither.
        let mut votes = FxHashMap::<(Ticket, Ticket), (Option<HostId>, [u64; 3])>::default();
        for view in views {
            for (place, &ahead) in view.order.iter().enumerate() {
                for (later, &behind) in view.order.iter().enumerate().skip(place + 1) {
                    let (voter, orders) = votes
                        .entry((ahead.min(behind), ahead.max(behind)))
                        .or_default();
                    if voter.replace(view.host) != Some(view.host) {
                        orders[if later < view.level {
                            2
                        } else {
                            usize::from(ahead > behind)
                        }] += 1;
                    }
                }
            }
        }
        for (_, [in_order, overtaken, level]) in votes.into_values() {
            let hosts = in_order + overtaken + level;
            self.comparisons += hosts * (hosts - 1) / 2;
            self.disagreements += in_order * overtaken + level * (in_order + overtaken);
            self.pairs += hosts;
            self.overtaken += overtaken;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(host: HostId, order: &[u64]) -> View {
        let ticket = |&micros| Ticket {
            micros,
            host: 0,
            salt: 0,
        };
        View {
            host,
            order: order.iter().map(ticket).collect(),
            level: 0,
        }
    }

    #[test]
    fn a_host_that_lets_two_share_disagrees_with_one_that_does_not() {
        let shared = |host| View {
            level: 2,
            ..view(host, &[1, 2, 3])
        };
        let mut divergence = Divergence::default();
        divergence.add(&[shared(0), shared(1), view(2, &[1, 2, 3])]);
        assert_eq!((divergence.comparisons, divergence.disagreements), (9, 2));
        assert_eq!(divergence.overtaken, 0);
    }

    #[test]
    fn one_dissenter_among_three_disagrees_twice() {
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
