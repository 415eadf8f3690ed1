//! A rack's links to and from the core, which its hosts share by rank.
//!
//! Hosts that share only such a link never see each other's coflows. So once it has been crowded, they
//! tell each other what they want of it. Each then works out its own part from the same figures.

use rustc_hash::FxHashMap;

use super::capacity::Capacity;
use super::shares::{Claim, Shares};
use super::{Rate, Side};
use crate::transport::config::Config;
use crate::transport::wire::{Frame, Outbox, Usage};
use crate::{HostId, MICROSECOND, Nanos, SECOND, knob};

/// Hosts fall silent when their link has not been full for this long.
const MEMORY: Nanos = 30 * SECOND;

struct Crossing {
    shares: Shares,
    capacity: Capacity,
    /// What each mate last said, and when.
    mates: FxHashMap<HostId, (Nanos, Usage)>,
    /// This round's bytes.
    moved: f32,
    lost: f32,
    /// The last round, and whether the mates have been told that there is nothing.
    own: Usage,
    told_idle: bool,
    divided_at: Nanos,
    heard: bool,
    peak: f32,
    smooth: f32,
    rose_at: Nanos,
    /// The share of bytes that is lost whatever the limit.
    usual_loss: f32,
    /// Until then, losses are from before the last cut.
    settles_at: Nanos,
    engaged_until: Nanos,
}

pub struct Rack {
    pub by_delay: super::delay::ByDelay,
    /// The other hosts, in ascending order.
    mates: Vec<HostId>,
    links: [Crossing; 2],
    round: Nanos,
    round_began: Nanos,
    told_at: Nanos,
    burst: f32,
    link: Rate,
}

impl Rack {
    pub fn new(config: &Config, mates: Vec<HostId>) -> Self {
        let link = super::rate_of(config);
        let each = config
            .time_of(100_000)
            .max(knob!("EACH", 400) as u64 * MICROSECOND);
        let round = config
            .time_of(config.quanta(knob!("RQ", 8)))
            .max(mates.len() as u64 * each);
        let crossing = || Crossing {
            shares: Shares::new(link, config.quantum(), round),
            divided_at: 0,
            heard: false,
            peak: 0.0,
            smooth: 0.0,
            rose_at: 0,
            capacity: Capacity::UNKNOWN,
            mates: FxHashMap::default(),
            moved: 0.0,
            lost: 0.0,
            own: Usage::IDLE,
            told_idle: true,
            usual_loss: 0.0,
            settles_at: 0,
            engaged_until: 0,
        };
        Self {
            by_delay: super::delay::ByDelay::new(config),
            round,
            mates,
            links: [crossing(), crossing()],
            round_began: 0,
            told_at: 0,
            burst: config.burst_bytes as f32,
            link,
        }
    }

    pub fn mates(&self) -> &[HostId] {
        &self.mates
    }

    pub fn is_crossed_to(&self, peer: HostId) -> bool {
        !self.mates.is_empty() && self.mates.binary_search(&peer).is_err()
    }

    pub fn is_engaged(&self, now: Nanos, side: Side) -> bool {
        now < self.links[side as usize].engaged_until
    }

    fn is_at_rest(&self) -> bool {
        (self.links.iter()).all(|link| link.shares.is_empty() && link.told_idle && link.lost == 0.0)
    }

    pub fn covers_at(&mut self, now: Nanos, side: Side, claim: Claim, bytes: f32) -> Option<Nanos> {
        self.wake(now);
        let link = &mut self.links[side as usize];
        let at = link.shares.enter(now, claim)?;
        if link.shares.stale || (link.heard && now >= link.divided_at + self.round / 8) {
            (link.heard, link.divided_at) = (false, now);
            let others = link.mates.values().flat_map(|(_, usage)| usage.wants());
            link.shares
                .divide(now, link.capacity.limit().min(1e9), others);
        }
        let opens_at = link.shares.covers_at(now, at, bytes);
        let again = link
            .heard
            .then_some((link.divided_at + self.round / 8).max(now + 1));
        opens_at.into_iter().chain(again).min()
    }

    /// Starts a round if none is under way.
    fn wake(&mut self, now: Nanos) {
        if self.is_at_rest() {
            self.round_began = now;
            self.forget_silent(now);
        }
    }

    fn forget_silent(&mut self, now: Nanos) {
        for link in &mut self.links {
            link.mates.retain(|_, (at, _)| now < *at + 4 * self.round);
        }
    }

    pub fn charge(&mut self, now: Nanos, side: Side, slot: usize, bytes: f32) {
        let link = &mut self.links[side as usize];
        link.shares.charge(now, slot, bytes);
        link.moved += bytes;
    }

    pub fn remove(&mut self, side: Side, slot: usize) {
        if side == Side::Receives {
            self.by_delay.remove(slot);
        }
        self.links[side as usize].shares.remove(slot);
    }

    pub fn lost(&mut self, now: Nanos, side: Side, bytes: u64) {
        self.wake(now);
        let link = &mut self.links[side as usize];
        link.lost += bytes as f32;
        link.engage(now, self.round);
    }

    pub fn hear(&mut self, now: Nanos, from: HostId, side: Side, usage: Usage) {
        if self.mates.binary_search(&from).is_err() {
            return;
        }
        let link = &mut self.links[side as usize];
        if usage.capacity.rounds > link.capacity.rounds {
            link.rose_at = now;
        }
        if link.capacity.merge(usage.capacity) {
            link.settles_at = now + knob!("SETTLE", 2) as u64 * self.round;
        }
        if usage.lost > 0.0 || usage.held_back {
            link.engage(now, self.round);
        }
        link.mates.insert(from, (now, usage));
        link.heard = true;
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let changed = self.links.iter().any(|link| link.shares.changed);
        let news = changed.then_some(self.told_at + self.round / knob!("NEWS", 1) as u64);
        let end = (!self.is_at_rest()).then_some(self.round_began + self.round);
        news.into_iter().chain(end).min()
    }

    /// Ends a round, or tells of a coflow that has come or gone. Returns whether it did either.
    pub fn poll(&mut self, now: Nanos, outbox: &mut Outbox) -> bool {
        if self.deadline().is_none_or(|at| now < at) {
            return false;
        }
        let time = now - self.round_began;
        if time >= self.round {
            self.round_began = now;
            self.forget_silent(now);
            for link in &mut self.links {
                link.turn(now, time, self.round, self.burst, self.link);
            }
        }
        self.told_at = now;
        let frames = [Side::Sends, Side::Receives].map(|side| {
            let link = &mut self.links[side as usize];
            let changed = std::mem::take(&mut link.shares.changed);
            let usage = Usage {
                capacity: link.capacity,
                ..link.own
            }
            .with(link.shares.wants());
            let is_idle = link.shares.is_empty() && usage.moved == 0.0 && usage.lost == 0.0;
            let is_due = (changed || time >= self.round) && !(is_idle && link.told_idle);
            if is_due {
                link.told_idle = is_idle;
            }
            is_due.then_some(Frame::Usage(side, usage))
        });
        for &mate in &self.mates {
            (frames.iter().flatten()).for_each(|&frame| outbox.push(mate, frame));
        }
        true
    }
}

impl Crossing {
    fn engage(&mut self, now: Nanos, round: Nanos) {
        if now >= self.engaged_until {
            // The mates must first say what they move.
            self.settles_at = now + 5 * round / 2;
            self.moved = 0.0;
        }
        self.engaged_until = now + MEMORY;
    }

    fn turn(&mut self, now: Nanos, time: Nanos, round: Nanos, burst: f32, link: Rate) {
        self.shares.turn(now, time);
        let moved = std::mem::take(&mut self.moved).max(0.0) / time as f32;
        self.own = Usage {
            moved,
            lost: std::mem::take(&mut self.lost) / time as f32,
            held_back: self.shares.is_held_back(),
            ..Usage::IDLE
        };
        let all = || self.mates.values().map(|mate| &mate.1).chain([&self.own]);
        let (moved, lost) = all().fold((0.0, 0.0), |sum, u| (sum.0 + u.moved, sum.1 + u.lost));
        let spread: f32 = all()
            .map(|u| {
                u.lost
                    .min(knob!("CAP", 0.08) as f32 * u.moved + 4.0 * self.usual_loss * u.moved)
            })
            .sum();
        let held_back = all().any(|usage| usage.held_back);
        let tolerated = (knob!("TOL", 0.01) as f32 + 2.0 * self.usual_loss) * moved
            + knob!("TOLB", 0.5) as f32 * burst / time as f32;
        if moved > 0.0 {
            self.usual_loss +=
                ((lost / moved).min(0.5) - self.usual_loss) / knob!("USUAL", 256) as f32;
        }
        self.smooth += (moved - lost - self.smooth) * knob!("SMOOTH", 0.25) as f32;
        self.peak = self.smooth.max(self.peak);
        if now < self.settles_at {
            self.peak = self.smooth;
        } else if lost > tolerated
            && spread > (knob!("TOL", 0.01) as f32 + 2.0 * self.usual_loss) * moved
        {
            let recent = self.smooth.max(knob!("NOW", 0.75) as f32 * (moved - lost));
            self.capacity.crowded(
                self.peak.max(recent).max(link / 16.0),
                lost / moved.max(lost),
            );
            self.settles_at = now + knob!("SETTLE", 2) as u64 * round;
        } else if held_back && moved >= knob!("FULL", 0.85) as f32 * self.capacity.limit() {
            if now >= self.rose_at + round * 15 / 16 {
                self.capacity.held_back();
                self.rose_at = now;
            }
            self.engage(now, round);
        }
        if knob!("FIXC", 0) > 0.0 {
            self.capacity.proven = knob!("FIXC", 0) as f32 * link;
            self.capacity.rounds = 0;
        }
        if knob!("TRACE", 0) > 0.0
            && self.mates.len() > 0
            && self
                .mates
                .keys()
                .all(|&m| (m as f64) < knob!("TRACE", 0) && m != 1)
        {
            eprintln!(
                "T {:p} {} moved {:.2} lost {:.3} proven {:.2} limit {:.2} held {} usual {:.3} n {}",
                self,
                now / 1_000_000,
                moved / link,
                lost / link,
                self.capacity.proven / link,
                self.capacity.limit() / link,
                held_back,
                self.usual_loss,
                self.mates.len()
            );
        }
    }
}
