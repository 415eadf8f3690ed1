//! All that this host has learnt of the network: of its own two links, and in one table of the way to
//! each peer and from it. A path that gives no trouble has no entry. See `journal/one-controller.md`.

mod credit;
mod downlink;
mod gauge;
mod lag;
mod law;
mod limit;
mod shape;
mod silence;
mod sizes;
mod stripes;
mod uplink;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

pub(super) use self::credit::Issue;
use self::downlink::Downlink;
use self::lag::Laggards;
pub(super) use self::law::Route;
use self::limit::Limit;
use self::shape::Search;
use self::silence::Silent;
pub(super) use self::silence::Step;
use self::sizes::Sizes;
pub use self::stripes::STRIPES;
use self::stripes::Stripes;
use self::uplink::Uplink;
use super::config::Config;
use super::pieces::{Burst, Shape};
use super::wire::Grant;
use crate::delay::Delay;
use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// What was learnt ends after this long without more to show it. No timeout is longer.
const MEMORY: Nanos = SECOND;
/// A shape ends after this long without use.
const SHAPE_MEMORY: Nanos = 600 * SECOND;
/// The longest that a peer is awaited because others have been late. A loss may take so long to repair.
const LONGEST_TAIL: Nanos = 100 * MILLISECOND;
/// However little credit is allowed, it is this many grants. With fewer, too many losses would have no
/// later data to reveal them: `journal/loss-limits.md`.
const GRANTS: u64 = 4;

#[derive(Default)]
struct Path {
    /// To the peer.
    search: Search,
    stripes: Option<Box<Stripes>>,
    sent_at: Nanos,
    /// From the peer, with when its data last came or was lost.
    limit: Option<(Limit, Nanos)>,
    /// Its own delay, and when that last came near the host's timeout. One slow peer among many hardly
    /// moves the host's.
    delay: Option<(Delay, Nanos)>,
    silent: Option<Box<Silent>>,
}

/// The bytes that came since a path's limit last fell: in all, and by paths that have a limit.
#[derive(Default)]
struct Came {
    all: u64,
    lossy: u64,
}

pub(super) struct Paths {
    host: HostId,
    pub sizes: Sizes,
    table: FxHashMap<HostId, Path>,
    sweep_at: Nanos,
    /// When each silent path's next step is due.
    silences: BTreeSet<(Nanos, HostId)>,
    /// Of all paths, from an offer to its answer and from a grant to its data, but for answers that were passed.
    delay: Delay,
    /// Twice what the slowest of those has lately taken, unless all were one peer's. Where several hosts
    /// pause, any may be next.
    tail: Nanos,
    last_passed: Option<HostId>,
    /// The least timeout while overload lasts. The estimate is too slow to follow its end.
    pub strained: Nanos,
    pub uplink: Uplink,
    /// That of the last burst.
    stripe: u8,
    downlink: Downlink,
    /// The whole downlink's loss limit, and how many paths have their own.
    limit: Limit,
    limited: usize,
    since_cut: Came,
    /// All the bytes that the downlink has brought.
    brought: u64,
    pub lagging_senders: Laggards,
    pub lagging_receivers: Laggards,
}

impl Paths {
    pub fn new(host: HostId, config: &Config) -> Self {
        Self {
            host,
            sizes: Sizes::new(config),
            table: FxHashMap::default(),
            sweep_at: 0,
            silences: BTreeSet::new(),
            delay: Delay::new(0),
            tail: 0,
            last_passed: None,
            strained: 0,
            uplink: Uplink::new(),
            stripe: 0,
            downlink: Downlink::SOUND,
            limit: Limit::NONE,
            limited: 0,
            since_cut: Came::default(),
            brought: 0,
            lagging_senders: Laggards::default(),
            lagging_receivers: Laggards::default(),
        }
    }

    pub fn resize(&mut self, config: &Config) {
        self.sizes = Sizes::new(config);
    }

    /// Without queues.
    pub fn round_trip(&self) -> Nanos {
        self.delay.least()
    }

    /// How long to wait for an answer or for data.
    pub fn timeout(&self) -> Nanos {
        let least = self.sizes.least_timeout.max(self.strained);
        self.delay.longest().min(MEMORY).max(least)
    }

    /// How long a link may idle for an answer, before that is no longer counted on. No peer's lateness
    /// moves it.
    pub fn idle_time(&self) -> Nanos {
        self.sizes.least_timeout / 2 + 2 * self.round_trip()
    }

    /// The least time before a peer's answer is given up on. Nothing else waits for it so long.
    pub fn patience(&self, peer: HostId) -> Nanos {
        let own = self.table.get(&peer).and_then(|path| path.delay);
        (own.map_or(0, |(delay, _)| delay.longest().min(MEMORY))).max(self.tail)
    }

    pub fn timeout_of(&self, peer: HostId) -> Nanos {
        self.timeout().max(self.patience(peer))
    }

    /// A peer has answered after so long. That may span its pause, so it counts only so far.
    fn answered(&mut self, now: Nanos, peer: HostId, took: Nanos) {
        let took = took.min(2 * self.timeout_of(peer));
        if 2 * took > self.timeout() {
            self.sweep(now);
            let own = &mut self.table.entry(peer).or_default().delay;
            own.get_or_insert((Delay::new(took / 2), now)).1 = now;
        }
        if let Some((own, _)) = self.table.get_mut(&peer).and_then(|p| p.delay.as_mut()) {
            own.sample(took);
        }
        // A flow within this host would make every path look short.
        if peer == self.host {
            return;
        }
        let passed_by = [&self.lagging_senders, &self.lagging_receivers]
            .map(|others| others.passed_by(peer, now.saturating_sub(took)));
        if passed_by[0].max(passed_by[1]) <= self.sizes.least_timeout {
            self.delay.sample(took);
        } else if self.last_passed.replace(peer).is_some_and(|it| it != peer) {
            self.tail = self.tail.max(LONGEST_TAIL.min(2 * took));
        }
    }

    /// An answer came after it was given up on, so it could not be timed.
    pub fn back_off(&mut self, now: Nanos, peer: HostId) {
        self.answered(now, peer, Nanos::MAX);
    }

    /// A burst has begun to come. It `took` so long since its grant, apart from its wait at the sender,
    /// and its flow had been `quiet` for so long.
    pub fn timed(&mut self, now: Nanos, sender: HostId, issue: Issue, [took, quiet]: [Nanos; 2]) {
        self.answered(now, sender, took.max(quiet));
        if sender != self.host {
            let timeout = self.timeout();
            (self.downlink).sample(now, &self.sizes, sender, (issue, took), timeout);
            let passed_by = (self.lagging_senders).passed_by(sender, now.saturating_sub(took));
            self.downlink.note_order(&self.sizes, passed_by);
            // A sender that is only busy keeps credit for a while, and then hands it back.
            let held =
                (now.saturating_sub(issue.at + took)).min(self.sizes.time_of(self.sizes.hold));
            let margin = self.sizes.time_of(self.steady_window()) + held;
            (self.lagging_senders).answered(now, &self.sizes, sender, [issue.at, margin]);
        }
    }

    /// Credit from before this time has been passed by other senders' data.
    pub fn passed_before(&self) -> Nanos {
        self.lagging_senders.passed_before(&self.sizes)
    }

    /// A receiver has answered an offer that was made at `offered_at`.
    pub fn offer_answered(&mut self, now: Nanos, receiver: HostId, offered_at: Nanos) {
        self.sweep(now);
        self.answered(now, receiver, now.saturating_sub(offered_at));
        if receiver != self.host {
            self.uplink.answered(offered_at, receiver);
            let margin = self.sizes.least_timeout;
            (self.lagging_receivers).answered(now, &self.sizes, receiver, [offered_at, margin]);
        }
    }

    /// The configured rates of the uplink and the downlink, over their real ones.
    pub fn slowness(&self) -> [f64; 2] {
        [self.uplink.gauge.lasting(), self.downlink.slowness()]
    }

    pub fn most_unsent(&self) -> u64 {
        self.uplink.most_unsent(&self.sizes)
    }

    /// More than that waits in this host's machine.
    pub fn hold_uplink(&mut self, now: Nanos) {
        self.uplink.hold(now, &self.sizes);
    }

    /// Counts a burst that spends some credit and may be a repeat, and gives it its stripe and its
    /// shape. Returns the shape's rung if the burst asks to be acknowledged.
    pub fn send(
        &mut self,
        now: Nanos,
        config: &Config,
        burst: &mut Burst,
        spent @ (_, repeat): (Grant, bool),
    ) -> Option<u8> {
        self.sweep(now);
        self.uplink.send(now, &self.sizes, burst.length.into());
        self.stripe = (self.stripe + 1) % STRIPES;
        burst.stripe = self.stripe;
        if !repeat && !self.table.contains_key(&burst.to) {
            return None;
        }
        let timeout = self.timeout();
        let path = self.table.entry(burst.to).or_default();
        path.sent_at = now;
        if repeat || path.stripes.is_some() {
            self.stripe =
                (path.stripes.get_or_insert_default()).choose(now, self.stripe, spent, timeout);
        }
        let (rung, asks) = (path.search).choose(now, config, (burst.length, repeat), timeout);
        (burst.stripe, burst.shape) = (self.stripe, Shape::at(config, rung));
        asks.then_some(rung)
    }

    pub fn heard(&mut self, now: Nanos, by: HostId, rung: u8) {
        if let Some(path) = self.table.get_mut(&by) {
            path.search.heard(now, rung);
        }
    }

    pub fn acquit(&mut self, peer: HostId) {
        if let Some(path) = self.table.get_mut(&peer) {
            path.search.acquit();
        }
    }

    /// The peers that grant credit and get none of the data in any shape, and for how long.
    pub fn unheard(&self, now: Nanos) -> impl Iterator<Item = (HostId, Nanos)> {
        (self.table.iter()).filter_map(move |(&peer, path)| Some((peer, path.search.unheard(now)?)))
    }

    /// The path in use with the costliest shape, unless all have the best.
    pub fn narrowest(&self, now: Nanos, config: &Config) -> Option<(Shape, HostId)> {
        let in_use = self
            .table
            .iter()
            .filter(|(_, p)| now < p.sent_at + SHAPE_MEMORY);
        let (rung, peer) = in_use.map(|(&peer, p)| (p.search.rung, peer)).max()?;
        (rung > 0).then(|| (Shape::at(config, rung), peer))
    }

    /// Forgets what is out of date.
    pub fn sweep(&mut self, now: Nanos) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + MEMORY / 8;
        self.tail -= self.tail / 8;
        self.uplink.sweep(now);
        self.downlink.forget_if_idle(now);
        self.lagging_senders.sweep(now);
        self.lagging_receivers.sweep(now);
        self.table.retain(|_, path| {
            let ended = path.limit.take_if(|limit| now > limit.1 + MEMORY);
            self.limited -= usize::from(ended.is_some());
            path.delay.take_if(|delay| now > delay.1 + MEMORY);
            let is_shaped = !path.search.is_at_rest(now) && now < path.sent_at + SHAPE_MEMORY;
            (path.stripes).take_if(|stripes| !is_shaped && stripes.is_at_rest(now));
            is_shaped
                || path.stripes.is_some()
                || path.limit.is_some()
                || path.delay.is_some()
                || path.silent.is_some()
        });
    }
}
