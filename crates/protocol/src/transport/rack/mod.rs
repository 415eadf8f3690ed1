//! Keeps the order on a rack's links to and from the core.
//!
//! Hosts that share only such a link never see each other's coflows. So once it has lost bytes, they
//! tell each other in every round what they want of it, and each works out its own part from the same
//! figures. Senders do so for the link to the core, and receivers for the one from it. No host leads,
//! and a report that is lost or wrong costs only time.

mod capacity;
mod crossing;
mod gate;
mod parts;
mod shares;

pub(super) use self::capacity::Capacity;
use self::crossing::Crossing;
pub(super) use self::crossing::Usage;
pub(super) use self::parts::{MOST_WANTS, Want};
use super::coflows::Coflows;
use super::config::Config;
use super::progress::Side;
use super::wire::{Frame, Outbox};
use crate::{HostId, MICROSECOND, Nanos};

/// Flow bytes a nanosecond.
pub(super) type Rate = f32;

/// A shorter round would measure single grants.
const ROUND_QUANTA: f64 = 8.0;
/// For each mate a round lasts at least this long, and the link's time for so many bytes. Reports then
/// take about 1% of a core and 0.1% of the link: `journal/shared-core.md`.
const ROUND_PER_MATE: Nanos = 400 * MICROSECOND;
const ROUND_BYTES_PER_MATE: u64 = 100_000;

pub(super) struct Rack {
    /// The other hosts, in ascending order.
    mates: Vec<HostId>,
    /// By [`Side`].
    links: [Crossing; 2],
    round: Nanos,
    round_began: Nanos,
}

impl Rack {
    pub fn new(config: &Config, mates: Vec<HostId>) -> Self {
        let each = config.time_of(ROUND_BYTES_PER_MATE).max(ROUND_PER_MATE);
        let least = config.time_of(config.quanta(ROUND_QUANTA));
        let round = least.max(mates.len() as u64 * each);
        Self {
            mates,
            links: [(); 2].map(|()| Crossing::new(config, round)),
            round,
            round_began: 0,
        }
    }

    pub fn mates(&self) -> &[HostId] {
        &self.mates
    }

    fn is_at_rest(&self) -> bool {
        self.links.iter().all(Crossing::is_at_rest)
    }

    /// One of the links, with a round under way.
    fn wake(&mut self, now: Nanos, side: Side) -> &mut Crossing {
        if self.is_at_rest() {
            self.round_began = now;
        }
        &mut self.links[side as usize]
    }

    /// Starts the exchange, if bytes were lost. Gives what each host of the rack puts on the link, or
    /// nothing if the link has proven that it carries far more.
    fn suspect(&mut self, now: Nanos, side: Side, bytes: i64) -> Rate {
        let link = &mut self.links[side as usize];
        if bytes > 0 {
            link.engage(now);
        }
        link.load() / (self.mates.len() + 1) as Rate
    }

    /// Counts bytes as lost on one of the links, or with a negative number as found.
    pub fn lose(&mut self, now: Nanos, side: Side, bytes: i64) {
        if !self.mates.is_empty() {
            self.wake(now, side).lose(bytes as f32);
        }
    }

    pub fn hear(&mut self, now: Nanos, from: HostId, side: Side, usage: Usage) {
        if self.mates.binary_search(&from).is_ok() {
            self.links[side as usize].hear(now, from, usage);
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        (!self.is_at_rest()).then_some(self.round_began + self.round)
    }

    /// Ends a round if one is due, and says whether it did.
    pub fn poll(&mut self, now: Nanos, outbox: &mut Outbox, coflows: &mut Coflows) -> bool {
        if self.deadline().is_none_or(|at| now < at) {
            return false;
        }
        let took = now - std::mem::replace(&mut self.round_began, now);
        let frames = [Side::Sends, Side::Receives].map(|side| {
            let link = &mut self.links[side as usize];
            let usage = link.end_round(now, took)?;
            for (slot, rate) in link.shortfalls() {
                coflows.pass_over(side, slot, (rate * took as f32) as u64);
            }
            Some(Frame::Usage(side, usage))
        });
        for &mate in &self.mates {
            (frames.iter().flatten()).for_each(|&frame| outbox.push(mate, frame));
        }
        true
    }
}
