//! One direction of a rack's link to the core, as one of its hosts sees it. The constants are from
//! `journal/shared-core.md`.

use rustc_hash::FxHashMap;

use super::Rate;
use super::capacity::Capacity;
use super::parts::{self, MOST_WANTS, Want};
use super::shares::{Claim, Shares};
use crate::transport::config::Config;
use crate::transport::queue::Slot;
use crate::{HostId, Nanos, SECOND};

/// Hosts fall silent when their link has been neither lossy nor full for this long.
const MEMORY: Nanos = 30 * SECOND;
/// A mate's word counts for this many rounds, so a dead one soon holds nothing.
const TRUSTED_ROUNDS: u64 = 4;
/// Losses take this many rounds to be known everywhere, so those that follow a cut are old news.
const SETTLING_ROUNDS: u64 = 2;
/// The link is crowded if it loses this share of the bytes. No host counts for more than the second
/// share of its own, as it may lose them on its own link.
const CROWDED_LOSS: f32 = 0.03;
const ONE_HOST: f32 = 0.12;
/// What the link delivers is a mean over this many rounds, since its queue and late losses blur one.
/// A single round proves only this much of its bytes.
const DELIVERY_ROUNDS: f32 = 5.0;
const ONE_ROUND: f32 = 0.8;
/// The least limit, over a host's link.
const LEAST: f32 = 1.0 / 16.0;

/// What a host tells its mates at the end of each round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    pub capacity: Capacity,
    pub moved: Rate,
    pub lost: Rate,
    /// The limit kept one of its coflows waiting.
    pub held_back: bool,
    pub wants: [Option<Want>; MOST_WANTS],
}

pub struct Crossing {
    shares: Shares,
    capacity: Capacity,
    /// What each mate last said, and when.
    mates: FxHashMap<HostId, (Nanos, Usage)>,
    /// A mate has spoken since the shares were divided, and when that was.
    heard: bool,
    divided_at: Nanos,
    /// This host's bytes in this round.
    moved: f32,
    lost: f32,
    /// The mates know that this host has nothing.
    told_idle: bool,
    /// What the whole rack moves and loses, and the most that it has delivered since the last cut.
    last_moved: Rate,
    mean_moved: Rate,
    mean_lost: Rate,
    peak: Rate,
    settles_at: Nanos,
    rose_at: Nanos,
    engaged_until: Nanos,
    /// Until then, a mate that merely moves bytes does not renew that, or the exchange would never end.
    mute_until: Nanos,
    round: Nanos,
    link: Rate,
}

impl Crossing {
    pub fn new(config: &Config, round: Nanos) -> Self {
        let link = config.link_bytes_per_s as f32 / SECOND as f32;
        Self {
            shares: Shares::new(link, config.quantum(), round),
            capacity: Capacity::UNKNOWN,
            mates: FxHashMap::default(),
            heard: false,
            divided_at: 0,
            moved: 0.0,
            lost: 0.0,
            told_idle: true,
            last_moved: 0.0,
            mean_moved: 0.0,
            mean_lost: 0.0,
            peak: 0.0,
            settles_at: 0,
            rose_at: 0,
            engaged_until: 0,
            mute_until: 0,
            round,
            link,
        }
    }

    pub fn is_engaged(&self, now: Nanos) -> bool {
        now < self.engaged_until
    }

    pub fn is_at_rest(&self) -> bool {
        self.shares.is_empty() && self.told_idle && self.lost <= 0.0
    }

    pub fn engage(&mut self, now: Nanos) {
        if !self.is_engaged(now) {
            // The mates must first say what they move.
            self.settles_at = now + (SETTLING_ROUNDS + 1) * self.round;
        }
        (self.engaged_until, self.mute_until) = (now + MEMORY, now + 3 * MEMORY);
    }

    /// When a coflow will owe no more than `debt` bytes, or may find that it does.
    pub fn opens_at(&mut self, now: Nanos, claim: Claim, debt: f32) -> Option<Nanos> {
        let at = self.shares.enter(now, claim)?;
        // Dividing at each report would cost the square of the rack's size.
        let due = self.divided_at + self.round / 8;
        if self.shares.stale || (self.heard && now >= due) {
            (self.heard, self.divided_at) = (false, now);
            self.forget_silent(now);
            let wants = self.mates.values().flat_map(|mate| mate.1.wants);
            let limit = self.capacity.limit();
            (self.shares).divide(now, limit, wants.flatten());
        }
        let opens_at = self.shares.opens_at(now, at, debt);
        opens_at.into_iter().chain(self.heard.then_some(due)).min()
    }

    fn forget_silent(&mut self, now: Nanos) {
        (self.mates).retain(|_, mate| now < mate.0 + TRUSTED_ROUNDS * self.round);
    }

    pub fn charge(&mut self, now: Nanos, slot: Slot, bytes: f32) {
        self.shares.charge(now, slot, bytes);
        self.moved += bytes;
    }

    pub fn remove(&mut self, slot: Slot) {
        self.shares.remove(slot);
    }

    pub fn lose(&mut self, bytes: f32) {
        self.lost = (self.lost + bytes).max(0.0);
    }

    /// What the rack moves, if that may be too much for the link.
    pub fn load(&self) -> Rate {
        let moved = self.mean_moved.max(self.last_moved);
        if self.capacity.is_near(moved) {
            moved
        } else {
            0.0
        }
    }

    pub fn hear(&mut self, now: Nanos, from: HostId, usage: Usage) {
        let before = self.capacity;
        self.capacity.merge(usage.capacity);
        if self.capacity.cuts != before.cuts {
            self.settles_at = now + SETTLING_ROUNDS * self.round;
        } else if self.capacity.rounds > before.rounds {
            self.rose_at = now;
        }
        let is_joining = usage.moved > 0.0 && now >= self.mute_until;
        if usage.lost > 0.0 || usage.held_back || is_joining {
            self.engage(now);
        }
        self.mates.insert(from, (now, usage));
        self.heard = true;
    }

    /// Judges a round that `took` so long, and gives what to tell the mates.
    pub fn end_round(&mut self, now: Nanos, took: Nanos) -> Option<Usage> {
        self.forget_silent(now);
        self.shares.end_round(now, took);
        let mut wants = self.shares.wants();
        wants.retain(|want| want.rate > 0.0);
        let mut own = Usage {
            capacity: self.capacity,
            moved: std::mem::take(&mut self.moved).max(0.0) / took as f32,
            lost: std::mem::take(&mut self.lost) / took as f32,
            held_back: self.shares.is_held_back(),
            wants: parts::summary(&wants, self.link),
        };
        self.judge(now, &own);
        own.capacity = self.capacity;
        let is_idle = own.wants[0].is_none() && own.moved == 0.0 && own.lost == 0.0;
        let told_idle = std::mem::replace(&mut self.told_idle, is_idle);
        (!(is_idle && told_idle)).then_some(own)
    }

    /// What equal shares would have given this host's coflows in the last round, beyond what they had.
    pub fn shortfalls(&self) -> Vec<(Slot, Rate)> {
        let wants = self.mates.values().flat_map(|mate| mate.1.wants);
        self.shares.shortfalls(self.last_moved, wants.flatten())
    }

    /// Moves the limit by what the whole rack has moved and lost.
    fn judge(&mut self, now: Nanos, own: &Usage) {
        let all = || self.mates.values().map(|mate| &mate.1).chain([own]);
        let moved: Rate = all().map(|usage| usage.moved).sum();
        let lost = all().map(|usage| usage.lost).sum::<Rate>().min(moved);
        let counted = |usage: &Usage| usage.lost.min(ONE_HOST * usage.moved);
        let is_crowded = all().map(counted).sum::<Rate>() > CROWDED_LOSS * moved;
        let is_held_back = all().any(|usage| usage.held_back);
        self.last_moved = moved;
        self.mean_moved += (moved - self.mean_moved) / DELIVERY_ROUNDS;
        self.mean_lost += (lost - self.mean_lost) / DELIVERY_ROUNDS;
        let delivered = self.mean_moved - self.mean_lost;
        self.peak = self.peak.max(delivered);
        let is_resting = self.capacity.is_resting();
        if now < self.settles_at || is_resting {
            self.peak = delivered;
        }
        if now < self.settles_at {
            return;
        }
        if is_crowded && !is_resting {
            let peak = self.peak.max(ONE_ROUND * (moved - lost));
            let loss = self.mean_lost / self.mean_moved;
            (self.capacity).cut(self.mean_moved, peak.max(LEAST * self.link), loss);
            self.settles_at = now + SETTLING_ROUNDS * self.round;
        } else if (is_held_back || is_resting) && now >= self.rose_at + self.round {
            // Each host's rounds end at another time, and together they raise it once in each.
            self.capacity.rise();
            self.rose_at = now;
        }
    }
}
