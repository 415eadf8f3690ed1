//! The coflows that end before the mates can hear of them.
//!
//! Reports cannot keep many of those in order, and each would start with a clean account. So a class's
//! brief coflows can count as one long one, with the same name on all hosts: `journal/tenants.md`.

use rustc_hash::FxHashMap;

use super::Claim;
use crate::transport::queue::Slot;
use crate::transport::rank::{self, Class};

const POOL: Slot = Slot::MAX;

impl Claim {
    pub(super) fn is_pool(&self) -> bool {
        self.slot == POOL
    }

    pub(super) fn is_pool_of(&self, class: Class) -> bool {
        self.is_pool() && self.class.is(class)
    }

    /// Whether both are of one coflow, or of one pool.
    pub(super) fn is(&self, other: &Self) -> bool {
        match other.is_pool() {
            true => self.is_pool_of(other.class),
            false => self.slot == other.slot,
        }
    }
}

/// The coflows of all pools.
#[derive(Default)]
pub(super) struct Pools(FxHashMap<Slot, Claim>);

impl Pools {
    /// Says whether that is news for its pool.
    pub fn join(&mut self, claim: Claim) -> bool {
        let was = self.0.insert(claim.slot, claim);
        was.is_none_or(|was| rank::timeless(was.key) != rank::timeless(claim.key))
    }

    /// Says whether it was in one.
    pub fn leave(&mut self, slot: Slot) -> bool {
        !self.0.is_empty() && self.0.remove(&slot).is_some()
    }

    pub fn class_of(&self, slot: Slot) -> Option<Class> {
        self.0.get(&slot).map(|claim| claim.class)
    }

    /// The claim of a member's pool. It goes before the coflows of its class, unless only they are overdue.
    pub fn claim(&self, member: Claim) -> Claim {
        let pool = Claim {
            slot: POOL,
            name: 0,
            ..member
        };
        let key = self
            .members(pool)
            .fold(member.key, |key, it| key.min(it.key));
        Claim {
            key: rank::timeless(key),
            ..pool
        }
    }

    /// The key at which a pool's best coflows first have over so many bytes left.
    pub fn front(&self, claim: Claim, mut bytes: u64) -> u64 {
        if !claim.is_pool() {
            return u64::MAX;
        }
        let mut all = Vec::from_iter(self.members(claim).map(|it| (it.key, it.bytes_left)));
        all.sort_unstable();
        let last = all.into_iter().find(|&(_, left)| {
            bytes = bytes.saturating_sub(left);
            bytes == 0
        });
        last.map_or(u64::MAX, |(key, _)| key)
    }

    /// The coflows that a claim stands for: a pool's, or itself.
    pub fn members(&self, claim: Claim) -> impl Iterator<Item = Claim> {
        let all = claim.is_pool().then(|| self.0.values().copied());
        let pooled = (all.into_iter().flatten()).filter(move |it| it.class.is(claim.class));
        pooled.chain((!claim.is_pool()).then_some(claim))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Shares, Want};
    use super::*;
    use crate::{MICROSECOND, MILLISECOND, Nanos};

    const ROUND: Nanos = 8 * MILLISECOND;
    const PIECE: u64 = 30_000;

    fn piece(slot: Slot, tenant: u32) -> Claim {
        Claim {
            slot,
            key: slot as u64,
            name: slot as u16 + 2,
            class: Class {
                tenant,
                ..Class::USUAL
            },
            bytes_left: PIECE,
        }
    }

    /// What one of four hosts moves of a stream of pieces, over its part of the link. Its mates have
    /// the same pieces, and another tenant wants all of the link.
    fn used_of_its_part(at_once: usize) -> f32 {
        let (link, limit, rounds) = (0.125, 0.25, 50);
        let mut shares = Shares::new(link, 60_000, ROUND);
        let class = |tenant| Class {
            tenant,
            ..Class::USUAL
        };
        let rival = Want {
            key: 0,
            name: 1,
            class: class(2),
            rate: limit,
        };
        let (mut next, mut moved, mut others) = (0, 0, vec![rival]);
        for now in (0..(1 + rounds) * ROUND).step_by(100 * MICROSECOND as usize) {
            if now > 0 && now % ROUND == 0 {
                shares.end_round(now, ROUND);
                others = [vec![rival], shares.wants().repeat(3)].concat();
            }
            for slot in (next..).take(at_once) {
                let claim = piece(slot, 1);
                let at = shares.enter(now, claim).expect("there is room");
                shares.divide(now, limit, others.iter().copied());
                if shares.opens_at(now, at, 0.0) == Some(now) && slot == next {
                    shares.charge(now, slot, PIECE as f32);
                    shares.remove(slot);
                    next += 1;
                    // The mates are first heard after a round.
                    moved += if now < ROUND { 0 } else { PIECE };
                }
            }
        }
        moved as f32 / (limit / 8.0 * (rounds * ROUND) as f32)
    }

    #[test]
    fn with_no_weights_brief_coflows_keep_their_order() {
        let mut shares = Shares::new(0.125, 60_000, ROUND);
        for slot in 0..20 {
            shares.enter(0, piece(slot, 0));
            shares.divide(0, 0.25, std::iter::empty());
        }
        assert!(shares.wants().iter().map(|want| want.key).eq(0..20));
    }

    #[test]
    fn a_coflow_far_back_in_a_pool_has_only_what_is_left_unused() {
        let mut shares = Shares::new(0.125, 60_000, ROUND);
        let mut may_owe = |slot: Slot| {
            let claim = piece(slot, 1);
            let at = shares.enter(0, claim).expect("there is room");
            shares.divide(0, 0.25, std::iter::empty());
            shares.may_owe(at, claim, 0.0)
        };
        let debts = Vec::from_iter((0..30).map(&mut may_owe));
        assert!(debts[5] == 0.0 && debts[29] < 0.0, "{debts:?}");
    }

    #[test]
    fn a_stream_of_brief_coflows_has_what_one_long_one_would() {
        for at_once in [1, 3, 20] {
            let used = used_of_its_part(at_once);
            assert!(
                (0.95..1.05).contains(&used),
                "{used} with {at_once} at once"
            );
        }
    }
}
