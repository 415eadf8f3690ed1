//! What one host knows of a coflow's progress across the cluster.
//!
//! Every figure here only ever moves one way, so reports merge in any order and a stale one is
//! harmless. The remaining bottleneck is a maximum of falling values, which no single merged field
//! can carry. But in a mesh each receiver hears from every sender, so the most that any of them
//! last reported is an upper bound for all senders, now and later; likewise the other way. Upper
//! bounds merge by taking the least, and the best-informed host's bound spreads to the rest.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Load, Profile};
use crate::HostId;

/// A size rounded up to a quarter of an octave, in one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(u8);

impl Level {
    const TOP: Self = Self(240);

    pub fn of(bytes: u64) -> Self {
        if bytes <= 4 {
            return Self(bytes as u8);
        }
        // The two bits after the leading one pick the quarter.
        let shift = (bytes - 1).ilog2() - 2;
        Self((4 * shift as u8 + ((bytes - 1) >> shift) as u8 + 1).min(Self::TOP.0))
    }

    /// The largest size of this level.
    pub fn bytes(self) -> u64 {
        match self.0.min(Self::TOP.0) {
            small @ ..4 => small.into(),
            level => u64::from(4 + level % 4) << (level / 4 - 1),
        }
    }
}

/// The direction in which a host takes part in a coflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Sends,
    Receives,
}

/// Progress as it rides on data and credit. For a coflow within its declared size: what this host
/// has left, then the bounds for senders and for receivers. Otherwise: `UNSIZED`, the most that
/// one host has moved, and an estimate of the total moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report(pub [u8; 3]);

const UNSIZED: u8 = u8::MAX;

/// The hosts on one side of a coflow.
#[derive(Debug)]
struct Group {
    hosts: u32,
    /// This host's declared bytes, and those that it has moved.
    declared: u64,
    moved: u64,
    /// The most declared for any host.
    most_declared: u64,
    /// No host on this side has more left.
    bound: Level,
    latest: FxHashMap<HostId, Level>,
    /// The highest level in `latest` and how many hosts are at it, once every host is there.
    top: (Level, u32),
}

impl Group {
    fn new(hosts: u32, declared: u64, most_declared: u64) -> Self {
        let (bound, latest) = (Level::of(most_declared), FxHashMap::default());
        Self {
            hosts,
            declared,
            moved: 0,
            most_declared,
            bound,
            latest,
            top: (Level::TOP, 0),
        }
    }

    fn left(&self) -> Level {
        Level::of(self.declared.saturating_sub(self.moved))
    }

    fn hear(&mut self, host: HostId, left: Level) {
        let latest = self.latest.entry(host).or_insert(Level(UNSIZED));
        if left >= *latest {
            return;
        }
        if std::mem::replace(latest, left) == self.top.0 {
            self.top.1 = self.top.1.saturating_sub(1);
        }
        if self.top.1 == 0 && self.latest.len() >= self.hosts as usize {
            let top = self.latest.values().copied().max().unwrap_or_default();
            self.top = (
                top,
                self.latest.values().filter(|&&level| level == top).count() as u32,
            );
            self.bound = self.bound.min(top);
        }
    }
}

#[derive(Debug)]
pub(super) struct Progress {
    groups: [Group; 2],
    /// Whether a host hears from the whole of the other side. If not, the bounds stay as declared.
    mesh: bool,
    /// The coflow declared a size, and has not outgrown it.
    sized: bool,
    most_moved: Level,
    total_moved: Level,
}

impl Progress {
    /// With `use_sizes` off, a declared size is ignored.
    pub fn new(profile: &Profile, load: Load, use_sizes: bool) -> Self {
        let size = profile.size.filter(|_| use_sizes);
        let most = size.map_or((0, 0), |size| (size.most_sent, size.most_received));
        Self {
            groups: [
                Group::new(profile.senders, load.sends, most.0),
                Group::new(profile.receivers, load.receives, most.1),
            ],
            mesh: profile.mesh,
            sized: size.is_some(),
            most_moved: Level::default(),
            total_moved: Level::default(),
        }
    }

    /// An upper bound on what the busiest host has left, if the size is known.
    pub fn bottleneck_left(&self) -> Option<Level> {
        self.sized
            .then(|| self.groups[0].bound.max(self.groups[1].bound))
    }

    /// The most that one host has moved.
    pub fn bottleneck_moved(&self) -> Level {
        self.most_moved
    }

    /// Bytes moved by all hosts, supposing that the others keep up with the one furthest ahead.
    pub fn total_moved(&self) -> Level {
        self.total_moved
    }

    pub fn report(&self, side: Side) -> Report {
        Report(if self.sized {
            [
                self.groups[side as usize].left().0,
                self.groups[0].bound.0,
                self.groups[1].bound.0,
            ]
        } else {
            [UNSIZED, self.most_moved.0, self.total_moved.0]
        })
    }

    /// Counts bytes that `host`, which is this one, has moved over its link.
    pub fn advance(&mut self, host: HostId, side: Side, bytes: u64) {
        let group = &mut self.groups[side as usize];
        let before = (group.moved > 0).then(|| group.left());
        group.moved += bytes;
        self.most_moved = self.most_moved.max(Level::of(group.moved));
        let total = group.moved.saturating_mul(group.hosts.max(1).into());
        self.total_moved = self.total_moved.max(Level::of(total));
        // The margin spares an honest estimate that is a little low.
        self.sized &= group.moved <= group.most_declared.saturating_add(group.most_declared / 4);
        let left = group.left();
        if before != Some(left) {
            self.hear_left(host, side, left);
        }
    }

    /// Notes the most that `host` has left on `side`.
    pub fn hear_left(&mut self, host: HostId, side: Side, left: Level) {
        if self.mesh && self.sized {
            self.groups[side as usize].hear(host, left);
        }
    }

    /// Merges a report from a peer on `side`.
    pub fn hear(&mut self, host: HostId, side: Side, Report([first, second, third]): Report) {
        if first == UNSIZED {
            self.sized = false;
            self.most_moved = self.most_moved.max(Level(second));
            self.total_moved = self.total_moved.max(Level(third));
        } else {
            self.hear_left(host, side, Level(first));
            self.groups[0].bound = self.groups[0].bound.min(Level(second));
            self.groups[1].bound = self.groups[1].bound.min(Level(third));
        }
    }
}
