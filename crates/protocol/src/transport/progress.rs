//! What one host knows of a coflow's progress across the cluster.
//!
//! It travels in a [`Report`] of eight bytes, whatever the coflow's shape. Every figure there only
//! ever moves one way, so reports merge in any order, a stale one is harmless, and hosts that have
//! heard the same things agree exactly.

use super::config::Policy;
use super::level::Level;
use super::marks::{Marks, OwnMarks, Span};
use super::mesh::Bound;
use super::types::{Profile, Stake};
use super::wire::Report;
use crate::{FlowId, HostId};

/// In an open coflow, one flow in this many is a pilot.
const OPEN_STRIDE: u32 = 4;

/// The direction in which a host takes part in a coflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Sends,
    Receives,
}

/// All that the rank depends on, apart from the profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct View {
    /// In a declared mesh, no host has more than this left.
    pub bound: Option<Level>,
    pub marks: Marks,
    /// The most that one host has moved.
    pub moved: Level,
    /// Under `fifo-tiers`, the most that one host has to move in all, so far as that shows.
    /// Otherwise the bytes moved by all hosts, if they keep up with the one furthest ahead.
    pub projected: Level,
    /// An open coflow's width so far, in half octaves.
    width: u8,
}

impl View {
    const WIDEST: u8 = 15;

    pub fn width(self) -> f64 {
        (f64::from(self.width) / 2.0).exp2()
    }

    fn merge(&mut self, other: Self) {
        self.marks.merge(other.marks);
        self.moved = self.moved.max(other.moved);
        self.projected = self.projected.max(other.projected);
        self.width = self.width.max(other.width);
    }

    fn encode(self) -> Report {
        let Span { halvings, marks } = self.marks.span;
        let shape = u16::from(self.width) << 12 | u16::from(halvings) << 6 | u16::from(marks);
        let ([a, b, c, d], [e, f]) = (self.marks.set.to_le_bytes(), shape.to_le_bytes());
        Report([self.moved.0, self.projected.0, e, f, a, b, c, d])
    }

    fn decode(Report([moved, projected, e, f, set @ ..]): Report) -> Self {
        let span = Span {
            halvings: (u16::from_le_bytes([e, f]) >> 6) as u8 & 63,
            marks: e & 63,
        };
        let set = u32::from_le_bytes(set);
        Self {
            bound: None,
            marks: Marks { span, set },
            moved: Level(moved),
            projected: Level(projected),
            width: f >> 4,
        }
    }
}

/// What a step of one flow adds to its host's counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    pub bytes: u64,
    pub pilot: bool,
    pub begins: bool,
    pub ends: bool,
}

/// This host's flows in one direction, apart from those to itself.
#[derive(Debug, Default)]
struct Tally {
    flows: u64,
    ended: u64,
    declared: u64,
    moved: u64,
    /// The pilots that have begun, those that have ended, and the bytes that they have moved.
    pilots: u64,
    landed: u64,
    sampled: u64,
}

impl Tally {
    fn left(&self) -> Level {
        Level::of(self.declared.saturating_sub(self.moved))
    }
}

#[derive(Debug)]
pub(super) struct Progress {
    profile: Profile,
    tiers: bool,
    sides: [Tally; 2],
    /// Some of this host's flows have no declared size.
    blind: bool,
    /// Some of its batches go to more than one host.
    spread: bool,
    /// The sum of this host's stretches of the line.
    work: u64,
    own_marks: OwnMarks,
    /// In a declared mesh, these take the place of the marks.
    bounds: Option<[Bound; 2]>,
    view: View,
}

impl Progress {
    pub fn new(profile: &Profile, policy: Policy) -> Self {
        let tiers = policy == Policy::FifoTiers;
        let bounds = profile.size.filter(|_| tiers && profile.mesh).map(|size| {
            [
                Bound::new(profile.senders, size.most_sent),
                Bound::new(profile.receivers, size.most_received),
            ]
        });
        Self {
            profile: *profile,
            tiers,
            bounds,
            sides: Default::default(),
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

    pub fn view(&self) -> View {
        let bound = (self.bounds.as_ref()).map(|[sent, received]| sent.most.max(received.most));
        View { bound, ..self.view }
    }

    /// What to tell a peer of this host's flows on `side`.
    pub fn report(&self, side: Side) -> Report {
        let Some([sent, received]) = &self.bounds else {
            return self.view.encode();
        };
        let (moved, left) = (self.view.moved, self.sides[side as usize].left());
        Report([moved.0, left.0, sent.most.0, received.most.0, 0, 0, 0, 0])
    }

    /// Merges a report from a peer on `side`.
    pub fn hear(&mut self, host: HostId, side: Side, report: Report) {
        let Some(bounds) = &mut self.bounds else {
            return self.view.merge(View::decode(report));
        };
        let [moved, left, sent, received, ..] = report.0.map(Level);
        self.view.moved = self.view.moved.max(moved);
        bounds[side as usize].hear(host, left);
        for (bound, most) in bounds.iter_mut().zip([sent, received]) {
            bound.most = bound.most.min(most);
        }
    }

    /// Notes the most that `host` has left on `side`.
    pub fn hear_left(&mut self, host: HostId, side: Side, left: Level) {
        if let Some(bounds) = &mut self.bounds {
            bounds[side as usize].hear(host, left);
        }
    }

    /// Takes on this host's part of another batch.
    pub fn extend(&mut self, stake: &Stake) {
        self.spread |= stake.spread;
        if !self.tiers {
            return;
        }
        for (tally, load) in self.sides.iter_mut().zip(stake.loads) {
            tally.flows += u64::from(load.flows);
            tally.declared = tally.declared.saturating_add(load.bytes.unwrap_or(0));
            self.blind |= load.bytes.is_none();
        }
        if self.bounds.is_some() {
            return;
        }
        let before = self.work;
        self.work = before.saturating_add(stake.loads[Side::Receives as usize].work());
        let (span, numbers) = (stake.span, stake.marks.clone());
        self.own_marks.add(span, numbers, before..self.work);
        let width = (2.0 * f64::from(stake.width.max(1)).log2()).round() as u8;
        self.view.merge(View {
            bound: None,
            marks: Marks { span, set: 0 },
            moved: Level::default(),
            projected: Level::of(self.sides[0].declared.max(self.sides[1].declared)),
            width: width.min(View::WIDEST),
        });
    }

    /// Counts what `host`, which is this one, has moved over its link.
    pub fn advance(&mut self, host: HostId, side: Side, step: Step) {
        let tally = &mut self.sides[side as usize];
        let before = (tally.moved > 0).then(|| tally.left());
        tally.moved += step.bytes;
        tally.pilots += u64::from(step.pilot && step.begins);
        tally.landed += u64::from(step.pilot && step.ends);
        tally.sampled += if step.pilot { step.bytes } else { 0 };
        tally.ended += u64::from(step.ends);
        let projected = match (self.tiers, self.profile.size, side) {
            (false, _, Side::Sends) => tally.moved * u64::from(self.profile.senders.max(1)),
            (false, _, Side::Receives) => tally.moved * u64::from(self.profile.receivers.max(1)),
            (true, Some(_), _) => 0,
            // The other flows are taken to be like the pilots. No file's length counts.
            (true, None, _) if self.blind => {
                (tally.sampled.saturating_mul(tally.flows) / tally.pilots.max(1)).max(tally.moved)
            }
            (true, None, _) => tally.moved,
        };
        self.view.moved = self.view.moved.max(Level::of(tally.moved));
        self.view.projected = self.view.projected.max(Level::of(projected));
        let left = tally.left();
        if before != Some(left) {
            self.hear_left(host, side, left);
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
            Some(size) => Some(size.bottleneck().max(projected)),
            // A pilot that is still moving says nothing of how much is to come.
            None => (tally.landed > 0 && tally.landed == tally.pilots).then_some(projected),
        };
        let by_bytes = whole.map_or(0.0, |whole| tally.moved as f64 / whole.max(1) as f64);
        let by_flows = tally.ended as f64 / tally.flows as f64;
        (by_flows.max(by_bytes) * self.work as f64) as u64
    }
}
