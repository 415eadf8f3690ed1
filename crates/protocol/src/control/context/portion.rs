//! Each tenant's portion of a host's limit. Nothing is ever taken back, so a tenant is stopped while
//! some is still left. See `journal/sharing-the-api.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::control::config::Config;

/// The tenant of root and of the daemon's own user, which every host has.
pub const DEFAULT_TENANT: &str = "default";
/// One part in this many of each limit is set aside, and split evenly among the host's tenants.
const SET_ASIDE: u128 = 16;
/// Of the rest, a tenant may hold this many times what is then left.
const GREED: u128 = 7;

impl Config {
    pub(in crate::control) fn tenants(&self) -> u64 {
        self.quotas.len() as u64 + u64::from(!self.quotas.contains_key(DEFAULT_TENANT))
    }

    /// The most of `limit` that a tenant may hold while the other tenants hold `others`. The only
    /// tenant of a host may have it all.
    pub fn portion(&self, limit: u64, others: u64) -> u64 {
        let (limit, others) = (u128::from(limit), u128::from(others));
        let (free, aside) = (limit.saturating_sub(others), limit / SET_ASIDE);
        let common = (free.saturating_sub(aside) * GREED).div_ceil(GREED + 1);
        match self.tenants() {
            1 => free as u64,
            tenants => common.max(aside / u128::from(tenants)).min(free) as u64,
        }
    }

    /// The portion of a limit that others may have passed, with what this host could not refuse.
    /// A tenant has its set-aside part even then.
    pub(in crate::control) fn assured_portion(&self, limit: u64, others: u64) -> u64 {
        let part = limit / SET_ASIDE as u64 / self.tenants();
        self.portion(limit, others).max(part)
    }
}

/// How much of one thing each tenant holds.
#[derive(Default)]
pub struct Holders {
    tenants: BTreeMap<Arc<str>, u64>,
    total: u64,
}

impl Holders {
    pub fn of(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).copied().unwrap_or(0)
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, u64)> {
        self.tenants.iter().map(|(name, held)| (&**name, *held))
    }

    /// Whether the tenant holds more than its portion of `limit`.
    pub fn is_over(&self, config: &Config, tenant: &str, limit: u64) -> bool {
        let own = self.of(tenant);
        own > config.portion(limit, self.total - own)
    }

    /// Whether the tenant may take no more of `limit`. Each may hold one.
    pub fn is_full(&self, config: &Config, tenant: &str, limit: u64) -> bool {
        let own = self.of(tenant);
        own >= config.portion(limit, self.total - own).max(1)
    }

    /// Returns the tenant's name, which costs no allocation if it held some already.
    pub fn add(&mut self, tenant: &str, amount: u64) -> Arc<str> {
        let known = self.tenants.get_key_value(tenant);
        let name = known.map_or_else(|| tenant.into(), |(name, _)| name.clone());
        *self.tenants.entry(name.clone()).or_default() += amount;
        self.total += amount;
        name
    }

    pub fn remove(&mut self, tenant: &str, amount: u64) {
        self.total -= amount;
        match self.tenants.get_mut(tenant) {
            Some(held) if *held > amount => *held -= amount,
            _ => _ = self.tenants.remove(tenant),
        }
    }
}

/// For a limit on something that cannot say whose it is. Once that is passed, each of several tenants
/// may add an equal part of as much again, so only one that adds much is stopped.
#[derive(Default)]
pub struct Overflow(Holders);

impl Overflow {
    /// `passed` is the limit, for as long as it is passed.
    pub fn takes(
        &mut self,
        config: &Config,
        passed: Option<u64>,
        tenant: &str,
        amount: impl FnOnce() -> u64,
    ) -> bool {
        let Some(limit) = passed else {
            self.0 = Holders::default();
            return true;
        };
        let (tenants, amount) = (config.tenants(), amount());
        let fits = tenants > 1 && self.0.of(tenant) + amount <= limit / tenants;
        if fits {
            self.0.add(tenant, amount);
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_tenants(listed: u64) -> Config {
        let quotas = (0..listed).map(|n| (n.to_string(), Default::default()));
        Config {
            quotas: quotas.collect(),
            ..Config::default()
        }
    }

    #[test]
    fn the_last_of_many_greedy_tenants_still_has_its_part() {
        let (config, mut total) = (with_tenants(49), 0);
        let held = [(); 50].map(|()| {
            let portion = config.portion(100_000, total);
            total += portion;
            portion
        });
        assert_eq!(held[..4], [82_032, 10_254, 1_281, 161]);
        assert!(held[4..] == [125; 46] && total <= 100_000);
    }

    #[test]
    fn a_tenant_is_assured_of_its_part_of_a_limit_that_others_have_passed() {
        let portions =
            [0, 1_590, 2_000].map(|others| with_tenants(1).assured_portion(1_600, others));
        assert_eq!(portions, [1_313, 50, 50]);
    }

    #[test]
    fn each_overflow_gives_each_tenant_its_part_anew() {
        let (config, mut overflow) = (with_tenants(3), Overflow::default());
        for _ in 0..2 {
            let takes = |tenant| overflow.takes(&config, Some(100), tenant, || 10);
            assert_eq!(["0", "0", "0", "1"].map(takes), [true, true, false, true]);
            assert!(overflow.takes(&config, None, "0", || 1_000));
        }
        assert!(!overflow.takes(&with_tenants(0), Some(100), "default", || 1));
    }

    #[test]
    fn no_portion_passes_the_limit_and_a_lone_tenant_has_it_all() {
        for (listed, limit, others, portion) in [
            (0, 100, 30, 70),
            (0, u64::MAX, 0, u64::MAX),
            (1, 1, 0, 1),
            (1, 1_600, 1_590, 10),
            (1, 1_600, 2_000, 0),
        ] {
            assert_eq!(with_tenants(listed).portion(limit, others), portion);
        }
    }
}
