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
    /// The memory of what was read before the verdict.
    pub reading_bytes: u64,
}

impl Sum for Holding {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            coflows: sum.coflows + one.coflows,
            manifest_bytes: sum.manifest_bytes + one.manifest_bytes,
            reading_bytes: sum.reading_bytes + one.reading_bytes,
        })
    }
}

#[derive(Default)]
pub struct Stewarded {
    held: BTreeMap<String, Holding>,
    /// The same as a keeper.
    kept: BTreeMap<Payer, Holding>,
    pub decided: BTreeMap<String, Decided>,
}

impl Stewarded {
    pub fn total(&self) -> Holding {
        self.held.values().copied().sum()
    }

    pub fn of(&self, tenant: &str) -> Holding {
        self.held.get(tenant).copied().unwrap_or_default()
    }

    /// The tenant's and everyone's, as steward and as keeper.
    pub fn in_each_role(&self, tenant: &str) -> [(Holding, Holding); 2] {
        let kept = self.kept.get(&Payer::of(tenant)).copied();
        [
            (self.of(tenant), self.total()),
            (kept.unwrap_or_default(), self.kept.values().copied().sum()),
        ]
    }

    pub fn set_kept(&mut self, payer: Payer, kept: Holding) {
        match kept.coflows {
            0 => self.kept.remove(&payer),
            _ => self.kept.insert(payer, kept),
        };
    }

    /// Replaces what one coflow holds.
    pub fn update(&mut self, tenant: &str, old: Holding, new: Holding) {
        let sum = self.held.entry(tenant.into()).or_default();
        sum.coflows = sum.coflows + new.coflows - old.coflows;
        sum.manifest_bytes = sum.manifest_bytes + new.manifest_bytes - old.manifest_bytes;
        sum.reading_bytes = sum.reading_bytes + new.reading_bytes - old.reading_bytes;
        if sum.coflows == 0 {
            self.held.remove(tenant);
        }
    }
}
