//! What each tenant has this host be steward of. Members count a tenant's coflows too, but an open
//! one may have no members, and none of them holds the whole manifest.

use std::collections::BTreeMap;
use std::iter::Sum;

use super::context::{Context, Stewardship};
use crate::request::Decided;
use crate::request::{Code, Error};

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
    pub decided: BTreeMap<String, Decided>,
}

impl Stewarded {
    pub fn total(&self) -> Holding {
        self.held.values().copied().sum()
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

/// Refuses to let a coflow that holds `old` have a manifest of this size, if its tenant may not.
pub fn check_quota(
    cx: &Context,
    tenant: &str,
    old: Holding,
    manifest_bytes: u64,
) -> Result<(), Error> {
    let quota = cx.config().quota(tenant);
    let sum = cx.stewarded().held.get(tenant).copied().unwrap_or_default();
    let others_bytes = sum.manifest_bytes - old.manifest_bytes;
    let (limit, could_fit) = match (quota.bytes, quota.coflows) {
        (Some(most), _) if others_bytes + manifest_bytes > most => {
            (format!("{most} bytes of manifests"), manifest_bytes <= most)
        }
        (_, Some(most)) if old.coflows == 0 && sum.coflows >= most => {
            (format!("{most} unreleased coflows"), most > 0)
        }
        _ if old.coflows == 0 => return check_portion(cx, tenant, sum.coflows),
        _ => return Ok(()),
    };
    let message = format!("host {} allows tenant {tenant:?} {limit}", cx.host());
    let error = Error::new(Code::OverQuota, message).at(cx.host());
    Err(if could_fit {
        error.retry_after(1_000)
    } else {
        error
    })
}

fn check_portion(cx: &Context, tenant: &str, own: u64) -> Result<(), Error> {
    let (config, host) = (cx.config(), cx.host());
    let others = cx.stewarded().total().coflows - own;
    if own < config.portion(config.max_coflows as u64, others) {
        return Ok(());
    }
    let message =
        format!("host {host} is steward of as many coflows of tenant {tenant:?} as it may be");
    Err(Error::new(Code::Overloaded, message)
        .at(host)
        .retry_after(1_000))
}
