//! What one host knows of a coflow's progress across the cluster.
//!
//! Every figure here only ever moves one way, so reports merge in any order and a stale one is
//! harmless. The remaining bottleneck is a maximum of falling values, which no single merged field
//! can carry. But in a mesh each receiver hears from every sender, so the most that any of them
//! last reported is an upper bound for all senders, now and later; likewise the other way. Upper
//! bounds merge by taking the least, and the best-informed host's bound spreads to the rest.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Load, Policy, Profile};
use crate::{FlowId, HostId};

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

    pub(super) fn step(self) -> u8 {
        self.0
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
/// one host has moved, and the projection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report(pub [u8; 3]);

const UNSIZED: u8 = u8::MAX;

impl Report {
    /// The step of what the reporting host has left, or 0 if that is unknown.
    pub fn left(self) -> u8 {
        if self.0[0] == UNSIZED { 0 } else { self.0[0] }
    }
}

/// The hosts on one side of a coflow.
#[derive(Debug)]
struct Group {
    hosts: u32,
    /// This host's declared bytes, and those that it has moved.
    declared: u64,
    moved: u64,
    /// The bytes moved that count towards the projection, and how many each stands for.
    sampled: u64,
    scale: u64,
    /// The most declared for any host.
    most_declared: u64,
    /// No host on this side has more left.
    bound: Level,
    latest: FxHashMap<HostId, Level>,
    /// The highest level in `latest` and how many hosts are at it, once every host is there.
    top: (Level, u32),
}

impl Group {
    fn new(hosts: u32, declared: u64, most_declared: u64, scale: u32) -> Self {
        let (bound, latest) = (Level::of(most_declared), FxHashMap::default());
        Self {
            hosts,
            declared,
            moved: 0,
            sampled: 0,
            scale: scale.max(1).into(),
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
    /// One flow in this many is a pilot, or none if it is 1.
    stride: u32,
    most_moved: Level,
    projected: Level,
}

impl Progress {
    pub fn new(profile: &Profile, load: Load, policy: Policy) -> Self {
        let tiers = policy == Policy::FifoTiers;
        let size = profile.size.filter(|_| tiers);
        let most = size.map_or((0, 0), |size| (size.most_sent, size.most_received));
        let piloted = tiers && profile.mesh && size.is_none();
        let stride = if piloted {
            profile.senders.min(profile.receivers).max(1)
        } else {
            1
        };
        let scale = |hosts| if tiers { stride } else { hosts };
        Self {
            groups: [
                Group::new(profile.senders, load.sends, most.0, scale(profile.senders)),
                Group::new(
                    profile.receivers,
                    load.receives,
                    most.1,
                    scale(profile.receivers),
                ),
            ],
            mesh: profile.mesh,
            sized: size.is_some(),
            stride,
            most_moved: Level::default(),
            projected: Level::default(),
        }
    }

    /// In a mesh of unknown size, the flows on the diagonals run first. Every host has some, and
    /// both ends can tell which without a word.
    pub fn is_pilot(&self, flow: FlowId) -> bool {
        let receivers = self.groups[1].hosts.max(1);
        flow.index / receivers % self.stride == flow.index % receivers % self.stride
    }

    pub fn stride(&self) -> u32 {
        self.stride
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

    /// Under `fifo-tiers`, the whole bottleneck if all flows are like the pilots. Otherwise the bytes
    /// moved by all hosts, if they keep up with the one furthest ahead.
    pub fn projected(&self) -> Level {
        self.projected
    }

    pub fn report(&self, side: Side) -> Report {
        Report(if self.sized {
            [
                self.groups[side as usize].left().0,
                self.groups[0].bound.0,
                self.groups[1].bound.0,
            ]
        } else {
            [UNSIZED, self.most_moved.0, self.projected.0]
        })
    }

    /// Counts bytes that `host`, which is this one, has moved over its link.
    pub fn advance(&mut self, host: HostId, side: Side, bytes: u64, pilot: bool) {
        let group = &mut self.groups[side as usize];
        let before = (group.moved > 0).then(|| group.left());
        group.moved += bytes;
        self.most_moved = self.most_moved.max(Level::of(group.moved));
        group.sampled += if pilot { bytes } else { 0 };
        self.projected = self
            .projected
            .max(Level::of(group.sampled.saturating_mul(group.scale)));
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
            self.projected = self.projected.max(Level(third));
        } else {
            self.hear_left(host, side, Level(first));
            self.groups[0].bound = self.groups[0].bound.min(Level(second));
            self.groups[1].bound = self.groups[1].bound.min(Level(third));
        }
    }
}
