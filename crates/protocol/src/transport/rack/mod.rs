//! Keeps the order on a rack's links to and from the core.
//!
//! Hosts that share only such a link never see each other's coflows. So once it has lost bytes, they
//! tell each other in every round what they want of it, and each works out its own part from the same
//! figures. Senders do so for the link to the core, and receivers for the one from it. No host leads,
//! and a report that is lost or wrong costs only time.

mod capacity;
mod crossing;
mod fields;
mod parts;
mod shares;
mod stray;

use self::crossing::Crossing;
pub(super) use self::crossing::Usage;
pub(super) use self::shares::Claim;
#[cfg(test)]
pub(super) use self::{capacity::Capacity, parts::Want};
use super::coflows::Coflows;
use super::config::Config;
use super::queue::Slot;
use super::side::Side;
pub(super) use super::wire::Rate;
use crate::{HostId, MICROSECOND, Nanos};

/// A shorter round would measure single grants.
const ROUND_QUANTA: f64 = 8.0;
/// For each mate a round lasts at least this long, and the link's time for so many bytes. Reports then
/// take about 1% of a core and 0.1% of the link: `journal/shared-core.md`.
const ROUND_PER_MATE: Nanos = 400 * MICROSECOND;
const ROUND_BYTES_PER_MATE: u64 = 150_000;
/// A coflow that comes or goes is news at once, but at most once in a round, and in the link's time for
/// so many bytes for each mate. With more, control passes 1% of a slow link.
const NEWS_BYTES_PER_MATE: u64 = 2_400_000;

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
        let news_gap = round.max(config.time_of(mates.len() as u64 * NEWS_BYTES_PER_MATE));
        Self {
            mates,
            links: [(); 2].map(|()| Crossing::new(config, round, news_gap)),
            round,
            round_began: 0,
        }
    }

    pub fn mates(&self) -> &[HostId] {
        &self.mates
    }

    pub fn is_engaged(&self, now: Nanos, side: Side) -> bool {
        self.links[side as usize].is_engaged(now)
    }

    /// By [`Side`], whether this host waits for the rack's link.
    pub fn holds_back(&self) -> [bool; 2] {
        self.links.each_ref().map(Crossing::holds_back)
    }

    /// A coflow has nothing left for one of the links.
    pub fn remove(&mut self, side: Side, slot: Slot) {
        self.links[side as usize].remove(slot);
    }

    fn is_at_rest(&self) -> bool {
        self.links.iter().all(Crossing::is_at_rest)
    }

    /// One of the links, with a round under way.
    pub fn wake(&mut self, now: Nanos, side: Side) -> &mut Crossing {
        if self.is_at_rest() {
            self.round_began = now;
        }
        &mut self.links[side as usize]
    }

    /// Counts bytes as lost somewhere on a path over one of the links, or with a negative number as
    /// found. Gives what each host of the rack puts on the link, or nothing if the link has proven that
    /// it carries far more.
    pub fn suspect(&mut self, now: Nanos, side: Side, bytes: i64) -> Rate {
        let link = self.wake(now, side);
        link.lose(now, bytes as f32);
        link.load() / (self.mates.len() + 1) as Rate
    }

    /// Holds a loss against one of the links, or with a negative number takes that back.
    pub fn blame(&mut self, now: Nanos, side: Side, bytes: i64) {
        if !self.mates.is_empty() {
            self.wake(now, side).blame(bytes as f32);
        }
    }

    pub fn hear(&mut self, now: Nanos, from: HostId, side: Side, usage: Usage) {
        if self.mates.binary_search(&from).is_ok() {
            self.links[side as usize].hear(now, from, usage);
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let news = self.links.iter().filter_map(Crossing::news_at);
        (!self.is_at_rest()).then(|| news.fold(self.round_began + self.round, Nanos::min))
    }

    /// What to tell the mates of each link, if a round has ended or there is news.
    pub fn poll(
        &mut self,
        now: Nanos,
        coflows: &mut Coflows,
    ) -> Option<[Option<(Side, Usage)>; 2]> {
        self.deadline().filter(|&at| at <= now)?;
        let (took, sides) = (
            now.saturating_sub(self.round_began),
            [Side::Sends, Side::Receives],
        );
        if took < self.round {
            return Some(sides.map(|side| Some((side, self.links[side as usize].poll_news(now)?))));
        }
        self.round_began = now;
        Some(sides.map(|side| {
            let link = &mut self.links[side as usize];
            let usage = link.end_round(now, took);
            for (slot, rate) in link.shortfalls() {
                coflows.pass_over(side, slot, (rate * took as f32) as u64);
            }
            Some((side, usage?))
        }))
    }
}
