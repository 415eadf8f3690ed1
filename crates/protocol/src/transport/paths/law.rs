//! Between what a loss limit moves, and how fast it regrows. See `journal/beside-tcp.md`.
//!
//! On its own link a host pushes as hard as a few TCP connections. In a queue that stands on the way
//! through the core it pushes as one, because a rack's hosts would add up.

use super::Paths;
use crate::transport::config::LATE;

/// There a path holds at most this much of the queue for each byte that others keep in it.
const PART_OF_QUEUE: f64 = 0.8;

/// The way by which a sender's data comes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::transport) enum Route {
    Direct,
    Core,
}

/// In bytes.
#[derive(Clone, Copy)]
pub(super) struct Law {
    /// In a round trip.
    pub growth: u64,
    pub least: u64,
    pub most: u64,
}

impl Paths {
    pub(super) fn law(&self, route: Route) -> Law {
        let (sizes, round_trip) = (&self.sizes, self.downlink.round_trip());
        // Loss without a queue is noise, or bursts that met in a shallow one.
        let has_queue = self.downlink.took > round_trip + round_trip / 8 + LATE;
        if route == Route::Direct || !has_queue {
            return Law {
                growth: sizes.growth,
                least: sizes.least,
                most: u64::MAX,
            };
        }
        // A probe drains only this host's part of a queue, so a long round trip is the others' part.
        let part = (PART_OF_QUEUE * sizes.bytes_in(round_trip) as f64) as u64;
        Law {
            growth: sizes.tcp_growth,
            least: sizes.tcp_least,
            most: match self.window() > sizes.window {
                true => part.max(sizes.tcp_least),
                false => u64::MAX,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Issue;
    use super::*;
    use crate::transport::{Config, Policy};
    use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

    /// At 1 Gbps, with a probe's round trip and then what data takes.
    fn paths(times: [Nanos; 2]) -> Paths {
        let mut paths = Paths::new(9, &Config::new(Policy::FifoTiers, 125_000_000, 8972));
        for took in times {
            (paths.downlink).sample(0, &paths.sizes, 0, (Issue::default(), took), SECOND);
        }
        paths
    }

    /// A path's limit after so many losses, and after one more round trip, in kB.
    fn limits(mut paths: Paths, route: Route, losses: u64) -> [u64; 2] {
        for now in (1..=losses).map(|nth| nth * 10 * MILLISECOND) {
            let issue = paths.issue(now - 1, paths.window(), 0);
            paths.lost(now, (0, route), issue, 1000, 0);
        }
        let cut = paths.limit_of(0).unwrap();
        paths.arrived(losses * 10 * MILLISECOND, (0, route), cut);
        [cut, paths.limit_of(0).unwrap()].map(|bytes| bytes / 1000)
    }

    #[test]
    fn only_in_a_queue_in_the_core_does_a_path_push_as_one_connection() {
        let after = |route, took| limits(paths([100 * MICROSECOND, took]), route, 20);
        assert_eq!(after(Route::Core, 2 * MILLISECOND), [35, 40]);
        assert_eq!(after(Route::Core, 400 * MICROSECOND), [249, 297]);
        assert_eq!(after(Route::Direct, 2 * MILLISECOND), [249, 297]);
    }

    #[test]
    fn a_slow_link_keeps_its_whole_grants_there() {
        let config = Config::new(Policy::FifoTiers, 12_500_000, 1472);
        let mut paths = Paths::new(9, &config);
        paths.downlink.took = 10 * MILLISECOND;
        let [cut, _] = limits(paths, Route::Core, 20);
        assert_eq!(cut, 4 * config.quantum() / 1000);
    }

    #[test]
    fn a_path_holds_less_of_a_deep_queue_than_the_others_do() {
        let paths = paths([8 * MILLISECOND, 16 * MILLISECOND]);
        let others = paths.sizes.bytes_in(8 * MILLISECOND) / 1000;
        let [cut, grown] = limits(paths, Route::Core, 1);
        assert!(
            cut > others && grown == others * 4 / 5,
            "{cut} {grown} {others}"
        );
    }
}
