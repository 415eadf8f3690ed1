//! What each tenant holds on this host, and what has become of the coflows that it decided.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::HostId;

/// The upper bounds of the classes of stage times, in milliseconds. One more class has the rest.
pub const STAGE_CLASSES_MS: [u64; 12] = [
    3, 10, 30, 100, 300, 1_000, 3_000, 10_000, 30_000, 100_000, 300_000, 1_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accounts {
    pub tenants: BTreeMap<String, Account>,
    /// The members that are holding up coflows of which this host is steward.
    pub slow_hosts: BTreeSet<HostId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// Of the unreleased coflows that this host sends or receives for.
    pub coflows: u64,
    pub flows: u64,
    /// Stored here, or promised room here.
    pub bytes: u64,
    pub calls: u64,
    pub decided: Decided,
}

/// The verdicts that this host has reached as steward since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decided {
    pub failed: u64,
    /// The complete ones: how many fell in each class, and their times and bytes in all.
    pub classes: [u64; STAGE_CLASSES_MS.len() + 1],
    pub micros: u64,
    pub bytes: u64,
}

impl Accounts {
    pub(crate) fn of(&mut self, tenant: &str) -> &mut Account {
        self.tenants.entry(tenant.into()).or_default()
    }
}

impl Decided {
    pub(crate) fn count(&mut self, verdict: &Verdict, micros: u64, bytes: u64) {
        if *verdict != Verdict::Complete {
            return self.failed += 1;
        }
        self.classes[STAGE_CLASSES_MS.partition_point(|&ms| ms * 1_000 < micros)] += 1;
        self.micros = self.micros.saturating_add(micros);
        self.bytes = self.bytes.saturating_add(bytes);
    }
}
