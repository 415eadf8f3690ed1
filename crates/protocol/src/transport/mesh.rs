//! A bound on the remaining bottleneck of a declared mesh, which is sharper than any sample.
//!
//! The bottleneck is a maximum of falling values, which no single merged field can carry. But in a
//! mesh each receiver hears from every sender, so the most that any of them last reported is an
//! upper bound for all senders, now and later; likewise the other way. Upper bounds merge by taking
//! the least, and the best-informed host's bound spreads to the rest.
//!
//! A host that has not been heard is bounded by its declared bytes, as if it were the slowest host
//! known. When a slower one shows, every bound is stretched to match.

use super::level::Level;
use super::side::Side;
use super::types::Size;
use crate::HostId;
use crate::small_map::SmallMap;

/// Slowness travels as the level of so many bytes.
const SLOWNESS_UNIT: f64 = 16.0;

#[derive(Debug)]
pub(super) struct Bounds {
    sides: [Bound; 2],
    /// That of the slowest host known, or 0 if none is slower than the basis.
    slowest: Level,
}

fn factor(slowness: Level) -> f64 {
    (slowness.bytes() as f64 / SLOWNESS_UNIT).max(1.0)
}

impl Bounds {
    /// `slowness` is this host's.
    pub fn new([senders, receivers]: [u32; 2], size: Size, slowness: f64) -> Self {
        let mut bounds = Self {
            sides: [
                Bound::new(senders, size.most_sent),
                Bound::new(receivers, size.most_received),
            ],
            slowest: Level::default(),
        };
        bounds.allow_for(slowness);
        bounds
    }

    /// A byte of this host counts as so many.
    pub fn allow_for(&mut self, slowness: f64) {
        if slowness > 1.0 {
            self.stretch(Level::of((slowness * SLOWNESS_UNIT).ceil() as u64));
        }
    }

    /// No host has more than this left.
    pub fn most(&self) -> Level {
        self.sides[0].most.max(self.sides[1].most)
    }

    /// The bounds of the senders and the receivers, and the slowness that they allow for.
    pub fn report(&self) -> [Level; 3] {
        [self.sides[0].most, self.sides[1].most, self.slowest]
    }

    pub fn merge(&mut self, [sent, received, slowest]: [Level; 3]) {
        self.stretch(slowest);
        let by = factor(self.slowest) / factor(slowest);
        for (bound, most) in self.sides.iter_mut().zip([sent, received]) {
            bound.most = bound.most.min(most.times(by));
        }
    }

    /// Notes the most that `host` says it has left.
    pub fn hear(&mut self, host: HostId, side: Side, left: Level) {
        self.sides[side as usize].hear(host, left);
    }

    /// Notes the plain bytes that `host` has in all.
    pub fn hear_declared(&mut self, host: HostId, side: Side, bytes: Level) {
        self.hear(host, side, bytes.times(factor(self.slowest)));
    }

    fn stretch(&mut self, slowest: Level) {
        if slowest > self.slowest {
            let by = factor(slowest) / factor(std::mem::replace(&mut self.slowest, slowest));
            self.sides.iter_mut().for_each(|bound| bound.stretch(by));
        }
    }
}

/// What is known of the hosts on one side of a mesh.
#[derive(Debug)]
struct Bound {
    hosts: u32,
    /// No host on this side has more left.
    most: Level,
    latest: SmallMap<HostId, Level>,
    /// The highest level in `latest` and how many hosts are at it, once every host is there.
    top: (Level, u32),
}

impl Bound {
    fn new(hosts: u32, most_declared: u64) -> Self {
        Self {
            hosts,
            most: Level::of(most_declared),
            latest: SmallMap::default(),
            top: (Level::UNKNOWN, 0),
        }
    }

    fn stretch(&mut self, by: f64) {
        let (most, heard) = (self.most.times(by), std::mem::take(&mut self.latest));
        (self.most, self.top) = (most, (Level::UNKNOWN, 0));
        for (&host, left) in heard.iter() {
            self.hear(host, left.times(by));
        }
    }

    fn hear(&mut self, host: HostId, left: Level) {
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
