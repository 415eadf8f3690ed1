//! Holds this host's coflows to their parts of a link. The constants are from
//! `journal/shared-core.md`.

mod pool;

use self::pool::Pools;
use super::Rate;
use super::parts::{Demands, Want, part_of, room_above};
use crate::transport::queue::Slot;
use crate::transport::rank::Class;
use crate::{MICROSECOND, Nanos};

/// The most coflows that have a share. The worse ones of the class with the most wait.
const MOST: usize = 32;
/// What a coflow may save up, since its flows are not always ready.
const SAVED_QUANTA: f32 = 3.0;
/// A coflow that had to wait wants more, unless it left this much of its part unused.
const SPILLED: f32 = 0.2;
/// One that does not wants this many times what it used.
const HEADROOM: f32 = 1.15;
/// A share ends after this many rounds without use.
const IDLE_ROUNDS: u8 = 16;
/// A coflow that was held back counts as passed over until its host moves this much of its own link.
const TRICKLE: f32 = 1.0 / 8.0;
/// A coflow is brief if its host's link could carry it in a round, up to so many quanta. Brief ones are
/// pooled for so many rounds after a weight last counted. A pool has no order, so with more, or with no
/// weights, the mean suffers: `journal/tenants.md`.
const BRIEF_QUANTA: f32 = 10.0;
const POOLING_ROUNDS: u8 = 16;

/// A coflow at this host that wants to cross the link.
#[derive(Clone, Copy)]
pub struct Claim {
    pub slot: Slot,
    pub key: u64,
    pub name: u16,
    pub class: Class,
    pub bytes_left: u64,
}

impl Claim {
    /// Whether its part includes that of a `better` coflow. Another tenant's is beside its own.
    fn covers(&self, better: &Self) -> bool {
        better.class.priority > self.class.priority || better.class.is(self.class)
    }
}

struct Share {
    claim: Claim,
    /// What this coflow and the better ones that it covers may move together, and the bytes in hand.
    allowed: Rate,
    balance: f32,
    /// The worst key at the front of a pool.
    front: u64,
    /// In this round: the bytes moved, those allowed but left unused, and whether it had to wait.
    moved: f32,
    spilled: f32,
    waited: bool,
    /// In the last round: its rate, whether it had to wait, and whether it may want more.
    used: Rate,
    held_back: bool,
    hungry: bool,
    /// Its host has hardly moved since it had to wait. A flow waits at only one of its ends at a time, so each
    /// would otherwise see a part of the wait: `journal/overdue.md`.
    passed_over: bool,
    /// It has not seen a whole round, so its rate says too little.
    is_new: bool,
    idle_rounds: u8,
}

pub struct Shares {
    /// Best first, with ties broken as every mate does. Otherwise each coflow could wait for another.
    all: Vec<Share>,
    pools: Pools,
    /// The rounds for which brief coflows are still pooled.
    pooling: u8,
    /// Of this host's own link.
    link: Rate,
    quantum: f32,
    round: f32,
    earned_at: Nanos,
    /// They must be divided again before use.
    pub stale: bool,
    /// One has begun or ended since the mates were told.
    pub changed: bool,
}

impl Shares {
    pub fn new(link: Rate, quantum: u64, round: Nanos) -> Self {
        Self {
            all: Vec::new(),
            pools: Pools::default(),
            pooling: 0,
            link,
            quantum: quantum as f32,
            round: round as f32,
            earned_at: 0,
            stale: false,
            changed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_held_back(&self) -> bool {
        self.all.iter().any(|share| share.held_back)
    }

    pub fn is_passed_over(&self) -> bool {
        self.all.iter().any(|share| share.passed_over)
    }

    fn earn(&mut self, now: Nanos) {
        let time = now.saturating_sub(self.earned_at) as f32;
        self.earned_at = self.earned_at.max(now);
        let most = SAVED_QUANTA * self.quantum;
        for share in &mut self.all {
            let balance = share.balance + share.allowed * time;
            share.spilled += (balance - most).max(0.0);
            // This host's own link is then the tighter limit.
            share.balance = match share.allowed >= self.link {
                true => most,
                false => balance.min(most),
            };
        }
    }

    fn is_brief(&self, claim: &Claim) -> bool {
        claim.bytes_left as f32 <= (self.link * self.round).min(BRIEF_QUANTA * self.quantum)
    }

    /// The claim under which a coflow has its share.
    fn pool_if_brief(&mut self, claim: Claim) -> Claim {
        let has_own = || self.all.iter().any(|share| share.claim.is(&claim));
        if self.pooling == 0 || !self.is_brief(&claim) || has_own() {
            self.pools.leave(claim.slot);
            return claim;
        }
        let is_news = self.pools.join(claim);
        match self
            .all
            .iter_mut()
            .find(|s| s.claim.is_pool_of(claim.class))
        {
            Some(share) if !is_news => return share.claim,
            Some(share) => (share.hungry, share.is_new) = (true, true),
            None => {}
        }
        (self.stale, self.changed) = (true, true);
        self.pools.claim(claim)
    }

    /// Gives a coflow a share if it has none, and says where that is.
    pub fn enter(&mut self, now: Nanos, claim: Claim) -> Option<usize> {
        self.earn(now);
        let claim = self.pool_if_brief(claim);
        let found = self.all.iter().position(|s| s.claim.is(&claim));
        if let Some(at) = found.filter(|&at| self.all[at].claim.key == claim.key) {
            self.all[at].claim = claim;
            return Some(at);
        }
        let share = found.map(|at| self.all.remove(at)).unwrap_or(Share {
            claim,
            allowed: 0.0,
            balance: 0.0,
            front: u64::MAX,
            moved: 0.0,
            spilled: 0.0,
            waited: false,
            used: 0.0,
            held_back: false,
            hungry: true,
            passed_over: false,
            is_new: true,
            idle_rounds: 0,
        });
        let at = self
            .all
            .partition_point(|s| (s.claim.key, s.claim.name) <= (claim.key, claim.name));
        self.all.insert(at, Share { claim, ..share });
        let ousted = (self.all.len() > MOST).then(|| self.oust());
        if ousted == Some(at) {
            return None;
        }
        self.stale = true;
        self.changed |= found.is_none();
        Some(at - usize::from(ousted.is_some_and(|ousted| ousted < at)))
    }

    /// Ends one share of the lowest priority, and says where it was.
    fn oust(&mut self) -> usize {
        let crowd = |class: Class| self.all.iter().filter(|s| s.claim.class.is(class)).count();
        let last = self.all.len() - 1;
        let lowest = self.all[last].claim.class.priority;
        let classes = self.all.iter().map(|share| share.claim.class).enumerate();
        let worst = (classes.filter(|(_, class)| class.priority == lowest))
            .max_by_key(|&(_, class)| crowd(class));
        let at = worst.map_or(last, |(at, _)| at);
        self.all.remove(at);
        at
    }

    /// The debt at which a coflow may go, if the usual one is `debt`. One that is far back in its pool
    /// has only what the better ones leave unused.
    pub fn may_owe(&self, at: usize, claim: Claim, debt: f32) -> f32 {
        match claim.key > self.all[at].front {
            true => -self.quantum,
            false => debt,
        }
    }

    /// When a share will owe no more than `debt` bytes. `None` is not before it is divided again.
    pub fn opens_at(&mut self, now: Nanos, at: usize, debt: f32) -> Option<Nanos> {
        let share = &mut self.all[at];
        let lacking = -debt - share.balance;
        if share.allowed >= self.link || (lacking <= 0.0 && share.allowed > 0.0) {
            return Some(now);
        }
        share.waited = true;
        let wait = ((lacking / share.allowed) as Nanos).max(MICROSECOND);
        (share.allowed > 0.0).then(|| now.saturating_add(wait))
    }

    /// Counts bytes against a coflow and all that cover it, or gives them back.
    pub fn charge(&mut self, now: Nanos, slot: Slot, bytes: f32) {
        self.earn(now);
        let pool = self.pools.class_of(slot);
        let is_own =
            |claim: &Claim| pool.map_or(claim.slot == slot, |class| claim.is_pool_of(class));
        let mut from = self.all.iter_mut().skip_while(|s| !is_own(&s.claim));
        let Some(own) = from.next() else {
            return;
        };
        own.moved += bytes;
        own.balance -= bytes;
        for worse in from.filter(|worse| worse.claim.covers(&own.claim)) {
            // It must be ready as soon as the better one ends.
            worse.balance = (worse.balance - bytes).max(worse.balance.min(-self.quantum));
        }
    }

    /// Its class's next coflows take over its debt, or many short ones would have more than one long.
    pub fn remove(&mut self, slot: Slot) {
        if self.pools.leave(slot) {
            (self.stale, self.changed) = (true, true);
        }
        let Some(at) = self.all.iter().position(|share| share.claim.slot == slot) else {
            return;
        };
        let Share { claim, balance, .. } = self.all.remove(at);
        let kin = (self.all[at..].iter_mut()).filter(|next| next.claim.class.is(claim.class));
        kin.for_each(|next| next.balance = next.balance.min(balance.min(0.0)));
        (self.stale, self.changed) = (true, true);
    }

    pub fn end_round(&mut self, now: Nanos, took: Nanos) {
        self.earn(now);
        self.pooling = self.pooling.saturating_sub(1);
        let took = took as f32;
        let moved: f32 = self.all.iter().map(|share| share.moved).sum();
        let is_idle_host = moved < TRICKLE * self.link * took;
        self.all.retain_mut(|share| {
            share.used = share.moved.max(0.0) / took;
            share.held_back = share.waited;
            let is_stuck = is_idle_host && !share.claim.is_pool();
            share.passed_over = share.waited || (share.passed_over && is_stuck);
            let spent_all = share.waited && share.spilled <= SPILLED * share.allowed * took;
            share.hungry = std::mem::take(&mut share.is_new) || spent_all;
            let is_idle = !share.passed_over && share.moved <= 0.0;
            share.idle_rounds = if is_idle { share.idle_rounds + 1 } else { 0 };
            (share.moved, share.spilled, share.waited) = (0.0, 0.0, false);
            share.idle_rounds < IDLE_ROUNDS
        });
        self.stale = true;
    }

    /// The rate at which a share would end in one round. A pool expects as much again as it had.
    fn most_wanted(&self, share: &Share) -> Rate {
        let members = self.pools.members(share.claim);
        let rate = members.map(|it| it.bytes_left as f32).sum::<f32>() / self.round;
        match share.claim.is_pool() {
            true => rate.max(HEADROOM * share.used),
            false => rate,
        }
    }

    /// Best first. None wants more than those that it covers leave of this host's link.
    pub fn wants(&self) -> Vec<Want> {
        let (mut wants, mut used) = (Vec::new(), Vec::new());
        for share in &self.all {
            let left = self.link - self.covered(share, &used);
            let most = left.clamp(0.0, self.most_wanted(share));
            used.push(share.used.min(most));
            wants.push(Want {
                key: share.claim.key,
                name: share.claim.name,
                class: share.claim.class,
                rate: if share.hungry {
                    most
                } else {
                    (HEADROOM * share.used).min(most)
                },
            });
        }
        wants
    }

    /// Sums what a share covers of the `rates` of those before it.
    fn covered(&self, share: &Share, rates: &[Rate]) -> Rate {
        let better = self.all.iter().zip(rates);
        let covered = better.filter(|(better, _)| share.claim.covers(&better.claim));
        covered.map(|(_, rate)| rate).sum()
    }

    /// For each coflow that the limit has passed over, the rate that this host would have had beyond its
    /// own, if its tenant's part of `moved` had gone equally to the coflows, and then to their hosts.
    pub fn shortfalls(&self, moved: Rate, others: impl Iterator<Item = Want>) -> Vec<(Slot, Rate)> {
        let own = self.all.iter().zip(self.wants());
        let own = own.filter_map(|(share, want)| (share.idle_rounds == 0).then_some(want));
        let mut all = Vec::from_iter(own.chain(others));
        all.sort_unstable_by_key(|want| want.name);
        let demands = Demands::of(all.iter().copied());
        let shortfall = |share: &Share| {
            let Claim { name, class, .. } = share.claim;
            let coflows = all.chunk_by(|a, b| a.name == b.name);
            let kin = coflows.filter(|hosts| hosts[0].class.is(class)).count();
            let hosts = all.iter().filter(|want| want.name == name).count();
            let fair = moved * demands.share(class) / (kin * hosts).max(1) as f32;
            let best = self
                .pools
                .members(share.claim)
                .min_by_key(|it| (it.key, it.name))?;
            Some((best.slot, (fair.min(self.link) - share.used).max(0.0)))
        };
        let passed_over = self.all.iter().filter(|share| share.passed_over);
        passed_over.filter_map(shortfall).collect()
    }

    /// Works out what each share is allowed of `limit`, beside what `others` want.
    pub fn divide(&mut self, now: Nanos, limit: Rate, others: impl Iterator<Item = Want> + Clone) {
        self.earn(now);
        self.stale = false;
        let (wants, mut used, mut peers) = (self.wants(), Vec::new(), Vec::new());
        let demands = Demands::of(others.clone().chain(wants.iter().copied()));
        let is_weighted = |share: &Share| share.claim.class.tenant != 0;
        if demands.has_rivals() || self.all.iter().any(is_weighted) {
            self.pooling = POOLING_ROUNDS;
        }
        for (at, want) in wants.iter().enumerate() {
            let own = wants[..at].iter().filter(|own| own.class.is(want.class));
            let all = others.clone().chain(wants.iter().copied());
            let limit = match demands.has_above(want.class) {
                true => limit - room_above(want.class, self.link, all),
                false => limit,
            };
            let mut free = demands.budget(want.class, limit) - own.map(|w| w.rate).sum::<Rate>();
            peers.clear();
            for other in others.clone().filter(|other| other.class.is(want.class)) {
                if other.name == want.name {
                    peers.push((other.rate, 1.0));
                } else if (other.key, other.name) < (want.key, want.name) {
                    free -= other.rate;
                }
            }
            let part = part_of(free.max(0.0), 1.0, &mut peers).min(self.link);
            let covered = self.covered(&self.all[at], &used);
            let share = &mut self.all[at];
            share.front = (self.pools).front(share.claim, (BRIEF_QUANTA * self.quantum) as u64);
            share.allowed = if part > 0.0 { covered + part } else { 0.0 };
            used.push(share.used.min(part));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    #[test]
    fn a_coflow_that_was_held_back_is_owed_its_share_until_it_moves_again() {
        const ROUND: Nanos = 4 * MILLISECOND;
        let mut shares = Shares::new(0.125, 60_000, ROUND);
        let (class, bytes_left) = (Class::USUAL, 1 << 30);
        let better = Want {
            key: 1,
            name: 1,
            class,
            rate: 0.125,
        };
        let claim = Claim {
            slot: 0,
            key: 2,
            name: 2,
            class,
            bytes_left,
        };
        let at = shares.enter(0, claim).expect("there is room");
        shares.divide(0, 0.125, [better].into_iter());
        assert_eq!(shares.opens_at(0, at, 0.0), None);
        // From now on it waits at its other end, and asks for nothing here.
        let mut owed_after = |round: u64, bytes| {
            shares.charge(round * ROUND, claim.slot, bytes);
            shares.end_round(round * ROUND, ROUND);
            shares.shortfalls(0.125, [better].into_iter())
        };
        for round in 1..100 {
            assert_eq!(owed_after(round, 0.0), [(claim.slot, 0.0625)]);
        }
        assert_eq!(owed_after(100, 500_000.0), []);
        assert_eq!(owed_after(101, 0.0), []);
    }
}
