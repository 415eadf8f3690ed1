//! A bound on the remaining bottleneck of a declared mesh, which is sharper than any sample.
//!
//! The bottleneck is a maximum of falling values, which no single merged field can carry. But in a
//! mesh each receiver hears from every sender, so the most that any of them last reported is an
//! upper bound for all senders, now and later; likewise the other way. Upper bounds merge by taking
//! the least, and the best-informed host's bound spreads to the rest.

use super::level::Level;
use crate::HostId;
use crate::small_map::SmallMap;

/// What is known of the hosts on one side of a mesh.
#[derive(Debug)]
pub(super) struct Bound {
    hosts: u32,
    /// No host on this side has more left.
    pub most: Level,
    latest: SmallMap<HostId, Level>,
    /// The highest level in `latest` and how many hosts are at it, once every host is there.
    top: (Level, u32),
}

impl Bound {
    pub fn new(hosts: u32, most_declared: u64) -> Self {
        Self {
            hosts,
            most: Level::of(most_declared),
            latest: SmallMap::default(),
            top: (Level::UNKNOWN, 0),
        }
    }

    /// Notes the most that `host` has left.
    pub fn hear(&mut self, host: HostId, left: Level) {
        let latest = self.latest.get_or_insert(host, Level::UNKNOWN);
        if left >= *latest {
            return;
        }
        if std::mem::replace(latest, left) == self.top.0 {
            self.top.1 = self.top.1.saturating_sub(1);
        }
        if self.top.1 == 0 && self.latest.len() >= self.hosts as usize {
            let levels = || self.latest.iter().map(|(_, &level)| level);
            let top = levels().max().unwrap_or_default();
            let at_top = levels().filter(|&level| level == top);
            self.top = (top, at_top.count() as u32);
            self.most = self.most.min(top);
        }
    }
}
