//! What each tenant has this host be steward of. Members count a tenant's coflows too, but an open
//! one may have no members, and none of them holds the whole manifest.

use std::collections::BTreeMap;
use std::iter::Sum;

use crate::control::record::payer::Payer;
use crate::request::Decided;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    pub coflows: u64,
    /// Compressed, as the steward and each keeper hold them.
    pub manifest_bytes: u64,
}

impl Sum for Holding {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            coflows: sum.coflows + one.coflows,
            manifest_bytes: sum.manifest_bytes + one.manifest_bytes,
        })
    }
}

#[derive(Default)]
pub struct Stewarded {
    held: BTreeMap<String, Holding>,
    /// The bytes of the compressed manifests that this host keeps.
    kept: BTreeMap<Payer, u64>,
    pub decided: BTreeMap<String, Decided>,
}

impl Stewarded {
    pub fn total(&self) -> Holding {
        self.held.values().copied().sum()
    }

    pub fn of(&self, tenant: &str) -> Holding {
        self.held.get(tenant).copied().unwrap_or_default()
    }

    /// What this host keeps of the tenant's manifests, and of all.
    pub fn kept(&self, tenant: &str) -> (u64, u64) {
        let own = self.kept.get(&Payer::of(tenant)).copied();
        (own.unwrap_or(0), self.kept.values().sum())
    }

    pub fn set_kept(&mut self, payer: Payer, bytes: u64) {
        match bytes {
            0 => self.kept.remove(&payer),
            _ => self.kept.insert(payer, bytes),
        };
    }

    /// Replaces what one coflow holds.
    pub fn update(&mut self, tenant: &str, old: Holding, new: Holding) {
        let sum = self.held.entry(tenant.into()).or_default();
        sum.coflows = sum.coflows + new.coflows - old.coflows;
        sum.manifest_bytes = sum.manifest_bytes + new.manifest_bytes - old.manifest_bytes;
        if sum.coflows == 0 {
            self.held.remove(tenant);
        }
    }
}
