//! What one host knows of a coflow's progress across the cluster.
//!
//! It travels in a [`Report`] of eight bytes, whatever the coflow's shape. Every figure there only
//! ever moves one way, so reports merge in any order, a stale one is harmless, and hosts that have
//! heard the same things agree exactly.
//!
//! Sizes are in bytes of the link that the coflow's basis names. A host with half of that rate counts
//! each of its own bytes as two, so no host needs to know another's rate.

use super::config::{Config, Policy};
use super::level::Level;
use super::marks::{Marks, OwnMarks, Span};
use super::mesh::Bounds;
use super::side::Side;
use super::types::{Basis, Profile, Stake};
use super::wire::Report;
use crate::{FlowId, HostId};

/// In an open coflow, one flow in this many is a pilot: `journal/ragged-stages.md`.
const OPEN_STRIDE: u32 = 4;

/// A span has 0 to 32 marks.
const MARK_COUNTS: u16 = 33;

/// All that the rank depends on, apart from the profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct View {
    /// In a declared mesh, no host has more than this left.
    pub bound: Option<Level>,
    pub marks: Marks,
    /// The most that one host has moved.
    pub moved: Level,
    /// Under `fifo-tiers`, the most that one host has to move in all, so far as that shows. It
    /// stays 0 while the profile's size says the same.
    /// Otherwise the bytes moved by all hosts, if they keep up with the one furthest ahead.
    pub projected: Level,
    /// An open coflow's width so far, in half octaves.
    width: u8,
    /// The greatest extent at which some link found it overdue.
    overdue_at: Option<Level>,
}

impl View {
    const WIDEST: u8 = 15;

    pub fn width(self) -> f64 {
        (f64::from(self.width) / 2.0).exp2()
    }

    /// The whole bottleneck of a coflow whose profile gives it as `told`.
    pub fn whole(self, told: u64) -> u64 {
        match self.projected {
            level if level == Level::default() || level == Level::of(told) => told,
            level => level.bytes(),
        }
    }

    /// The whole bottleneck, so far as that shows.
    pub fn extent(self, profile: &Profile) -> Level {
        let told = profile.size.map_or(0, |size| size.bottleneck());
        Level::of(self.whole(told)).max(self.moved)
    }

    /// A coflow that proves larger than it seemed is no longer overdue.
    pub fn is_overdue(self, profile: &Profile) -> bool {
        (self.overdue_at).is_some_and(|extent| extent >= self.extent(profile))
    }

    fn fall_overdue(&mut self, profile: &Profile) {
        self.overdue_at = self.overdue_at.max(Some(self.extent(profile)));
    }

    fn merge(&mut self, other: Self) {
        self.overdue_at = self.overdue_at.max(other.overdue_at);
        self.marks.merge(other.marks);
        self.moved = self.moved.max(other.moved);
        self.projected = self.projected.max(other.projected);
        self.width = self.width.max(other.width);
    }

    fn encode(self, overdue: bool) -> Report {
        let Span { halvings, marks } = self.marks.span;
        let span = u16::from(halvings) * MARK_COUNTS + u16::from(marks);
        let shape = u16::from(self.width) << 12 | u16::from(overdue) << 11 | span;
        let ([a, b, c, d], [e, f]) = (self.marks.set.to_le_bytes(), shape.to_le_bytes());
        Report([self.moved.0, self.projected.0, e, f, a, b, c, d])
    }

    fn decode(Report([moved, projected, e, f, set @ ..]): Report) -> (Self, bool) {
        let span = u16::from_le_bytes([e, f & 7]);
        let span = Span {
            halvings: (span / MARK_COUNTS) as u8,
            marks: (span % MARK_COUNTS) as u8,
        };
        let set = u32::from_le_bytes(set);
        let view = Self {
            marks: Marks { span, set },
            moved: Level(moved),
            projected: Level(projected),
            width: f >> 4,
            ..Self::default()
        };
        (view, f & 8 != 0)
    }
}

/// What a step of one flow adds to its host's counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    pub bytes: u64,
    /// A bundle's flows begin and end together.
    pub flows: u32,
    pub pilot: bool,
    pub begins: bool,
    pub ends: bool,
}

/// This host's flows in one direction, apart from those to itself.
#[derive(Debug, Default)]
struct SideTotals {
    flows: u32,
    ended: u32,
    declared: u64,
    moved: u64,
    /// The pilots that have begun, those that have ended, and the bytes that they have moved.
    pilots: u32,
    landed: u32,
    sampled: u64,
}

impl SideTotals {
    fn is_unfinished(&self) -> bool {
        self.ended < self.flows
    }

    fn left(&self) -> u64 {
        self.declared.saturating_sub(self.moved)
    }
}

#[derive(Debug)]
pub(super) struct Progress {
    profile: Profile,
    tiers: bool,
    /// What one byte on this host's link counts as at its configured rate, and by side how many times
    /// slower the link really is.
    slowness: f32,
    slowed: [f32; 2],
    sides: [SideTotals; 2],
    /// The least that a flow costs this host's link, in bytes.
    flow_cost: u32,
    /// Some of this host's flows have no declared size.
    blind: bool,
    /// Some of its batches go to more than one host.
    spread: bool,
    /// The sum of this host's stretches of the line.
    work: u64,
    own_marks: OwnMarks,
    /// In a declared mesh, these take the place of the marks.
    bounds: Option<Bounds>,
    view: View,
}

impl Progress {
    pub fn new(profile: &Profile, config: &Config) -> Self {
        let tiers = config.policy == Policy::FifoTiers;
        let (mut profile, rate) = (*profile, Basis::rate_of(config.link_bytes_per_s));
        if profile.basis.rate == 0 {
            profile.basis.rate = rate;
        }
        let slowness = f64::from(profile.basis.rate) / f64::from(rate);
        let bounds = (profile.size.filter(|_| tiers && profile.mesh))
            .map(|size| Bounds::new([profile.senders, profile.receivers], size, slowness));
        Self {
            profile,
            tiers,
            slowness: slowness as f32,
            slowed: [1.0; 2],
            bounds,
            sides: Default::default(),
            flow_cost: config.cost_of(1u32) as u32,
            blind: false,
            spread: false,
            work: 0,
            own_marks: OwnMarks::default(),
            view: View::default(),
        }
    }

    /// In a coflow of unknown size, some flows run first, so that its size shows early. In a whole
    /// mesh they are the diagonals, and every host has some. Both ends can tell without a word.
    pub fn is_pilot(&self, flow: FlowId) -> bool {
        let piloted = self.tiers && self.profile.size.is_none();
        if piloted && self.profile.senders == 0 && self.blind && self.spread {
            // An open coflow has no shape yet, so the golden ratio scatters them.
            let index = self.queued_as(flow).index;
            return index.wrapping_mul(0x9E37_79B9) <= u32::MAX / OPEN_STRIDE;
        }
        let (senders, receivers) = (self.profile.senders, self.profile.receivers.max(1));
        let stride = senders.clamp(1, receivers);
        !piloted || flow.index / receivers % stride == flow.index % receivers % stride
    }

    /// The batch and index by which a flow queues. A reader waits for each batch that is for its
    /// host alone, so those go in order. Others queue as one, or the last one's senders would start
    /// late and hold up the whole coflow.
    pub fn queued_as(&self, flow: FlowId) -> FlowId {
        match self.spread {
            true => FlowId {
                batch: 0,
                index: flow.index ^ flow.batch.reverse_bits(),
            },
            false => flow,
        }
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// Whether some of this host's flows on a link have yet to end.
    pub fn is_unfinished(&self, side: Side) -> bool {
        self.sides[side as usize].is_unfinished()
    }

    fn slowness_of(&self, side: Side) -> f64 {
        f64::from(self.slowness * self.slowed[side as usize])
    }

    /// What one byte counts as on the slower of the links that it still uses here.
    pub fn slowness(&self) -> f64 {
        let is_used = |side: &Side| self.sides[*side as usize].is_unfinished();
        let used = [Side::Sends, Side::Receives].into_iter().filter(is_used);
        used.fold(self.slowness.into(), |most, side| {
            self.slowness_of(side).max(most)
        })
    }

    fn level_of(&self, side: Side, own_bytes: u64) -> Level {
        Level::of((own_bytes as f64 * self.slowness_of(side)) as u64)
    }

    /// This host's uplink and downlink are so many times slower than configured.
    pub fn set_slowed(&mut self, slowed: [f64; 2]) {
        self.slowed = slowed.map(|factor| factor as f32);
        if self.sides.iter().any(SideTotals::is_unfinished) {
            self.project_declared();
        }
    }

    /// Notes that one of this host's links has passed it over for too long.
    pub fn fall_overdue(&mut self) {
        self.view.fall_overdue(&self.profile);
    }

    pub fn view(&self) -> View {
        let bound = self.bounds.as_ref().map(Bounds::most);
        View { bound, ..self.view }
    }

    /// What to tell a peer of this host's flows on `side`.
    pub fn report(&self, side: Side) -> Report {
        let overdue = self.view.is_overdue(&self.profile);
        let Some(bounds) = &self.bounds else {
            return self.view.encode(overdue);
        };
        let [sent, received, slowest] = bounds.report();
        let (moved, whole) = (self.view.moved, self.view.projected);
        let left = self.level_of(side, self.sides[side as usize].left());
        let [late, spare] = [overdue.into(), 0].map(Level);
        Report([moved, left, sent, received, slowest, whole, late, spare].map(|level| level.0))
    }

    /// Merges a report from a peer on `side`.
    pub fn hear(&mut self, host: HostId, side: Side, report: Report) {
        let (mut heard, overdue) = match &mut self.bounds {
            None => View::decode(report),
            Some(bounds) => {
                let [moved, left, sent, received, slowest, projected, overdue, _] =
                    report.0.map(Level);
                bounds.merge([sent, received, slowest]);
                bounds.hear(host, side, left);
                let heard = View {
                    moved,
                    projected,
                    ..View::default()
                };
                (heard, overdue.0 > 0)
            }
        };
        if overdue {
            heard.fall_overdue(&self.profile);
        }
        let is_news = heard.projected > self.view.projected;
        self.view.merge(heard);
        if is_news {
            self.project_declared();
        }
    }

    /// Counts this host's declared part in the projection. If the profile has a size, no host does
    /// so until one knows that size to be wrong: a host whose part takes longer, or else the busiest
    /// on a faster link. Where it is an estimate, any host may be the busiest.
    fn project_declared(&mut self) {
        let told = self.profile.size.map_or(0, |size| size.bottleneck());
        let slowness = self.slowness();
        if let Some(bounds) = &mut self.bounds {
            bounds.allow_for(slowness);
        }
        let parts = [Side::Sends, Side::Receives].map(|side| {
            let tally = &self.sides[side as usize];
            let is_exact = self.profile.senders > 0 && !self.blind;
            let bytes = tally.declared.max(if is_exact { 0 } else { told });
            let slowness = match tally.is_unfinished() {
                true => self.slowness_of(side),
                false => self.slowness.into(),
            };
            (Level::of((bytes as f64 * slowness) as u64), bytes)
        });
        let (own, bytes) = parts[0].max(parts[1]);
        let corrects = own > Level::of(told) || (own < Level::of(told) && bytes >= told);
        if corrects || self.view.projected > Level::default() {
            self.view.projected = self.view.projected.max(own);
        }
    }

    /// Notes the bytes that `host` is declared to have on `side`.
    pub fn hear_left(&mut self, host: HostId, side: Side, left: Level) {
        if let Some(bounds) = &mut self.bounds {
            bounds.hear_declared(host, side, left);
        }
    }

    /// Takes on this host's part of another batch.
    pub fn extend(&mut self, stake: &Stake) {
        self.spread |= stake.spread;
        if !self.tiers {
            return;
        }
        for (tally, load) in self.sides.iter_mut().zip(stake.loads) {
            tally.flows = tally.flows.saturating_add(load.flows);
            tally.declared = tally.declared.saturating_add(load.bytes.unwrap_or(0));
            self.blind |= load.bytes.is_none();
        }
        self.project_declared();
        self.allow_for_tiny_flows();
        if self.bounds.is_some() {
            return;
        }
        let before = self.work;
        self.work = before.saturating_add(stake.loads[Side::Receives as usize].work());
        let (span, numbers) = (stake.span, stake.marks.clone());
        self.own_marks.add(span, numbers, before..self.work);
        let width = (2.0 * f64::from(stake.width.max(1)).log2()).round() as u8;
        self.view.merge(View {
            marks: Marks { span, set: 0 },
            width: width.min(View::WIDEST),
            ..View::default()
        });
    }

    /// Tiny flows take a link for longer than their bytes do. A coflow that has a size has then outgrown it.
    fn allow_for_tiny_flows(&mut self) {
        for side in [Side::Sends, Side::Receives] {
            let flows = u64::from(self.sides[side as usize].flows);
            let cost = self.level_of(side, flows * u64::from(self.flow_cost));
            match self.profile.size {
                None if !self.blind => self.view.projected = self.view.projected.max(cost),
                Some(size) if cost > Level::of(self.view.whole(size.bottleneck())) => {
                    self.view.moved = self.view.moved.max(cost);
                }
                _ => {}
            }
        }
    }

    /// Counts what `host`, which is this one, has moved over its link.
    pub fn advance(&mut self, host: HostId, side: Side, step: Step) {
        let tally = &mut self.sides[side as usize];
        let before = (tally.moved > 0).then(|| tally.left());
        tally.moved += step.bytes;
        tally.pilots = tally
            .pilots
            .saturating_add(step.flows * u32::from(step.pilot && step.begins));
        tally.landed = tally
            .landed
            .saturating_add(step.flows * u32::from(step.pilot && step.ends));
        tally.sampled += if step.pilot { step.bytes } else { 0 };
        tally.ended = tally
            .ended
            .saturating_add(step.flows * u32::from(step.ends));
        let cost = (tally.moved).max(u64::from(tally.ended) * u64::from(self.flow_cost));
        let projected = match (self.tiers, self.profile.size, side) {
            (false, _, Side::Sends) => cost * u64::from(self.profile.senders.max(1)),
            (false, _, Side::Receives) => cost * u64::from(self.profile.receivers.max(1)),
            (true, Some(_), _) => 0,
            // The other flows are taken to be like the pilots. No file's length counts.
            (true, None, _) if self.blind => {
                let (flows, pilots) = (u64::from(tally.flows), u64::from(tally.pilots));
                let least = u64::from(tally.landed) * u64::from(self.flow_cost);
                (tally.sampled.max(least).saturating_mul(flows) / pilots.max(1)).max(tally.moved)
            }
            (true, None, _) => tally.moved,
        };
        let (moved, left) = (tally.moved, tally.left());
        self.view.moved = self.view.moved.max(self.level_of(side, moved));
        self.view.projected = self.view.projected.max(self.level_of(side, projected));
        let (before, left) = (
            before.map(|left| self.level_of(side, left)),
            self.level_of(side, left),
        );
        if let Some(bounds) = self.bounds.as_mut().filter(|_| before != Some(left)) {
            bounds.hear(host, side, left);
        }
        if side == Side::Receives && !self.own_marks.is_empty() {
            let done = self.work_done();
            self.own_marks.reach(done, &mut self.view.marks);
        }
    }

    fn work_done(&self) -> u64 {
        let tally = &self.sides[Side::Receives as usize];
        if tally.ended >= tally.flows {
            return self.work;
        } else if !self.blind {
            return tally.moved;
        }
        // Uneven flows end one by one. Even ones may all end together, and only bytes tell.
        let projected = self.view.projected.bytes();
        let whole = match self.profile.size {
            Some(size) => Some(self.view.whole(size.bottleneck())),
            // A pilot that is still moving says nothing of how much is to come.
            None => (tally.landed > 0 && tally.landed == tally.pilots).then_some(projected),
        };
        let moved = tally.moved as f64 * self.slowness_of(Side::Receives);
        let by_bytes = whole.map_or(0.0, |whole| moved / whole.max(1) as f64);
        let by_flows = f64::from(tally.ended) / f64::from(tally.flows);
        (by_flows.max(by_bytes) * self.work as f64) as u64
    }
}
