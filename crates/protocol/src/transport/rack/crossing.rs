//! One direction of a rack's link to the core, as one of its hosts sees it. The constants are from
//! `journal/shared-core.md`.

use rustc_hash::FxHashMap;

use super::Rate;
use super::capacity::Capacity;
use super::parts::{self, MOST_WANTS, Want};
use super::shares::{Claim, Shares};
use super::stray::Stray;
use crate::transport::config::Config;
use crate::transport::queue::Slot;
use crate::{HostId, Nanos, SECOND};

/// Hosts fall silent when their link has been neither lossy nor full for this long.
const MEMORY: Nanos = 30 * SECOND;
/// A mate's word counts for this many rounds, so a dead one soon holds nothing.
const TRUSTED_ROUNDS: u64 = 8;
/// While the rack moves less than this share of its limit, a host with no news speaks only once in so
/// many rounds.
const ROOMY: f32 = 0.75;
const QUIET_ROUNDS: u64 = 6;
/// Losses take this many rounds to be known everywhere, so those that follow a cut are old news.
const SETTLING_ROUNDS: u64 = 2;
/// The link is crowded if it loses this share of the bytes. No host counts for more than the second
/// share of its own, as it may lose them on its own link.
const CROWDED_LOSS: f32 = 0.03;
const ONE_HOST: f32 = 0.12;
/// What the link delivers is a mean over this many rounds, since its queue and late losses blur one.
/// Two rounds prove only this much of the lesser one's bytes.
const DELIVERY_ROUNDS: f32 = 4.0;
const TWO_ROUNDS: f32 = 0.95;
/// The least limit, over a host's link.
const LEAST: f32 = 1.0 / 16.0;

/// What a host tells its mates. The rates are those of its last round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    pub capacity: Capacity,
    pub moved: Rate,
    /// Anywhere on the way, and the part that is held against this link.
    pub lost: Rate,
    pub blamed: Rate,
    /// The limit kept one of its coflows waiting.
    pub held_back: bool,
    pub wants: [Option<Want>; MOST_WANTS],
}

impl Usage {
    const IDLE: Self = Self {
        capacity: Capacity::UNKNOWN,
        moved: 0.0,
        lost: 0.0,
        blamed: 0.0,
        held_back: false,
        wants: [None; MOST_WANTS],
    };
}

pub struct Crossing {
    shares: Shares,
    capacity: Capacity,
    stray: Stray,
    /// What each mate last said, and when.
    mates: FxHashMap<HostId, (Nanos, Usage)>,
    /// A mate has spoken since the shares were divided, and when that was.
    heard: bool,
    divided_at: Nanos,
    /// This host's bytes in this round.
    moved: f32,
    lost: f32,
    blamed: f32,
    /// What the mates were last told, and when, unless it was that this host has nothing.
    told: Option<(Nanos, Usage)>,
    /// The least time between two pieces of news, and when the next may go.
    news_gap: Nanos,
    news_from: Nanos,
    /// What the whole rack moves and loses.
    last_moved: Rate,
    mean_moved: Rate,
    mean_lost: Rate,
    settles_at: Nanos,
    rose_at: Nanos,
    engaged_until: Nanos,
    /// Until then, a mate that merely moves bytes does not renew that, or the exchange would never end.
    mute_until: Nanos,
    round: Nanos,
    link: Rate,
}

impl Crossing {
    pub fn new(config: &Config, round: Nanos, news_gap: Nanos) -> Self {
        let link = config.link_bytes_per_s as f32 / SECOND as f32;
        Self {
            shares: Shares::new(link, config.quantum(), round),
            capacity: Capacity::UNKNOWN,
            stray: Stray::default(),
            mates: FxHashMap::default(),
            heard: false,
            divided_at: 0,
            moved: 0.0,
            lost: 0.0,
            blamed: 0.0,
            told: None,
            news_gap,
            news_from: 0,
            last_moved: 0.0,
            mean_moved: 0.0,
            mean_lost: 0.0,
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

    /// Whether this host's coflows wait for their part of the link.
    pub fn holds_back(&self) -> bool {
        self.shares.is_passed_over()
    }

    pub fn is_at_rest(&self) -> bool {
        self.shares.is_empty() && self.told.is_none() && self.lost + self.blamed <= 0.0
    }

    fn engage(&mut self, now: Nanos) {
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
            let limit = self.capacity.limit_with(self.stray.allowance());
            (self.shares).divide(now, limit, wants.flatten());
        }
        let debt = self.shares.may_owe(at, claim, debt);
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

    /// A loss starts the exchange.
    pub fn lose(&mut self, now: Nanos, bytes: f32) {
        self.lost = (self.lost + bytes).max(0.0);
        if bytes > 0.0 {
            self.engage(now);
        }
    }

    pub fn blame(&mut self, bytes: f32) {
        self.blamed = (self.blamed + bytes).max(0.0);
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
        if usage.blamed > 0.0 || usage.held_back || is_joining {
            self.engage(now);
        }
        self.mates.insert(from, (now, usage));
        self.heard = true;
    }

    /// Judges a round that `took` so long, and gives what to tell the mates.
    pub fn end_round(&mut self, now: Nanos, took: Nanos) -> Option<Usage> {
        self.forget_silent(now);
        self.shares.end_round(now, took);
        let mut own = Usage {
            capacity: self.capacity,
            moved: std::mem::take(&mut self.moved).max(0.0) / took as f32,
            lost: std::mem::take(&mut self.lost) / took as f32,
            blamed: std::mem::take(&mut self.blamed) / took as f32,
            held_back: self.shares.is_held_back(),
            wants: self.wants(),
        };
        self.judge(now, &own);
        own.capacity = self.capacity;
        let changed = std::mem::take(&mut self.shares.changed);
        if own.wants[0].is_none() && own.moved + own.lost + own.blamed == 0.0 {
            return self.told.take().and(Some(own));
        }
        (changed || self.matters(now, &own)).then(|| self.told.insert((now, own)).1)
    }

    fn wants(&self) -> [Option<Want>; MOST_WANTS] {
        let mut wants = self.shares.wants();
        wants.retain(|want| want.rate > 0.0);
        parts::summary(&wants, self.link)
    }

    pub fn news_at(&self) -> Option<Nanos> {
        self.shares.changed.then_some(self.news_from)
    }

    /// The last report with the wants of now, if a coflow has come or gone.
    pub fn poll_news(&mut self, now: Nanos) -> Option<Usage> {
        self.news_at().filter(|&at| at <= now)?;
        (self.shares.changed, self.news_from) = (false, now + self.news_gap);
        let usage = Usage {
            capacity: self.capacity,
            wants: self.wants(),
            ..self.told.map_or(Usage::IDLE, |told| told.1)
        };
        Some(self.told.insert((now, usage)).1)
    }

    /// Whether a round's report is worth its messages.
    fn matters(&self, now: Nanos, own: &Usage) -> bool {
        let Some((told_at, told)) = &self.told else {
            return true;
        };
        let is_troubled = |usage: &Usage| usage.held_back || usage.lost + usage.blamed > 0.0;
        let names = |usage: &Usage| usage.wants.map(|want| Some(want?.name));
        now >= told_at + QUIET_ROUNDS * self.round
            || self.last_moved >= ROOMY * self.capacity.limit()
            || names(own) != names(told)
            || is_troubled(own)
            || is_troubled(told)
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
        let lost = all().map(|usage| usage.lost).sum::<Rate>();
        let counted = |usage: &Usage| usage.blamed.min(ONE_HOST * usage.moved);
        let is_crowded = all().map(counted).sum::<Rate>() > CROWDED_LOSS * moved;
        let is_held_back = all().any(|usage| usage.held_back);
        // Losses are known a round after their bytes, so a rise counts only in the next.
        let (last, mean) = (
            std::mem::replace(&mut self.last_moved, moved),
            self.mean_moved,
        );
        self.mean_moved += (moved - self.mean_moved) / DELIVERY_ROUNDS;
        self.mean_lost += (lost - self.mean_lost) / DELIVERY_ROUNDS;
        let delivered = (self.mean_moved.min(mean) - self.mean_lost).max(0.0);
        match self.capacity.has_room_for(moved.max(self.mean_moved)) {
            true => self.stray.count(moved, lost),
            false => self.stray.fade(),
        }
        let is_resting = self.capacity.is_resting();
        self.capacity.peak = match now < self.settles_at || is_resting {
            true => delivered,
            false => self.capacity.peak.max(delivered),
        };
        if now < self.settles_at {
            return;
        }
        if is_crowded && !is_resting {
            let least = (TWO_ROUNDS * (moved.min(last) - lost)).max(LEAST * self.link);
            let loss = (self.mean_lost / self.mean_moved).min(1.0);
            self.capacity.cut(self.mean_moved, least, loss);
            self.settles_at = now + SETTLING_ROUNDS * self.round;
        } else if (is_held_back || is_resting) && now >= self.rose_at + self.round {
            // Each host's rounds end at another time, and together they raise it once in each.
            self.capacity.rise();
            self.rose_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;
    use crate::transport::Policy;

    const ROUND: Nanos = 5 * MILLISECOND;

    fn crossing() -> Crossing {
        let config = Config::new(Policy::FifoTiers, 125_000_000, 8_972);
        Crossing::new(&config, ROUND, ROUND)
    }

    /// Ends these rounds, in each of which a mate reports these rates, and gives the last report.
    fn hear(link: &mut Crossing, rounds: std::ops::Range<u64>, rates: [Rate; 3]) -> Usage {
        let [moved, lost, blamed] = rates;
        let usage = Usage {
            moved,
            lost,
            blamed,
            ..Usage::IDLE
        };
        for now in rounds.map(|round| round * ROUND) {
            link.hear(now, 1, usage);
            link.end_round(now, ROUND);
        }
        Usage {
            capacity: link.capacity,
            ..usage
        }
    }

    #[test]
    fn bytes_that_were_lost_prove_nothing_whichever_link_was_blamed() {
        let usage = hear(&mut crossing(), 1..20, [0.6, 0.35, 0.05]);
        assert!((0.2..0.26).contains(&usage.capacity.proven), "{usage:?}");
    }

    #[test]
    fn loss_at_a_rate_that_the_link_has_delivered_raises_the_limit_and_overload_does_not() {
        let limit_over_proven = |rates| {
            let mut link = crossing();
            hear(&mut link, 1..20, [0.25, 0.05, 0.05]);
            let proven = hear(&mut link, 20..80, rates).capacity.proven;
            link.capacity.limit_with(link.stray.allowance()) / proven
        };
        assert!(limit_over_proven([0.17, 0.015, 0.015]) > 1.1);
        assert!(limit_over_proven([0.25, 0.05, 0.05]) <= 1.0);
    }

    #[test]
    fn a_rate_that_was_found_only_once_is_soon_left_behind() {
        let mut capacity = hear(&mut crossing(), 1..8, [0.1, 0.02, 0.02]).capacity;
        (0..8).for_each(|_| capacity.rise());
        assert!(capacity.limit() > 2.0 * capacity.proven, "{capacity:?}");
    }

    #[test]
    fn a_host_that_was_idle_cuts_to_what_its_mates_saw_delivered() {
        let (mut busy, mut idle) = (crossing(), crossing());
        hear(&mut busy, 1..6, [0.2, 0.05, 0.05]);
        idle.hear(40 * ROUND, 1, hear(&mut busy, 6..40, [0.25, 0.0, 0.0]));
        let usage = hear(&mut idle, 43..48, [0.05, 0.15, 0.15]);
        assert!(usage.capacity.cuts > busy.capacity.cuts, "{usage:?}");
        assert!(usage.capacity.proven > 0.2, "{usage:?}");
    }
}
