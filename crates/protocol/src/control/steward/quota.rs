//! Whether a tenant may have this host be steward of more.

use super::Steward;
use crate::Nanos;
use crate::control::context::stewarded::Holding;
use crate::control::context::{Context, Stewardship};
use crate::control::record::Record;
use crate::control::shares::footprint::SMALL_LOG_BYTES;
use crate::request::{Code, Error};

/// What a keeper's memory of a dropped batch counts for among manifests.
pub const DROP_BYTES: u64 = 350;

/// Refuses to let a coflow that holds `old` have a manifest of this size, if its tenant may not.
pub fn check_quota(
    cx: &Context,
    tenant: &str,
    old: Holding,
    manifest_bytes: u64,
) -> Result<(), Error> {
    let quota = cx.config().quota(tenant);
    let sum = cx.stewarded().of(tenant);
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

/// Refuses a manifest that this host has no memory for. Its other keepers are not asked, so one
/// can come to keep more than its limit.
pub fn check_memory(
    cx: &Context,
    tenant: &str,
    old: Holding,
    manifest_bytes: u64,
) -> Result<(), Error> {
    let (config, host, all) = (cx.config(), cx.host(), cx.stewarded());
    let more = manifest_bytes.saturating_sub(old.manifest_bytes);
    let is_over = |(own, total): (Holding, Holding)| {
        let (own, total) = (own.manifest_bytes, total.manifest_bytes);
        own + more > config.assured_portion(config.logs_bytes(), total - own)
    };
    if manifest_bytes <= SMALL_LOG_BYTES || !all.in_each_role(tenant).into_iter().any(is_over) {
        return Ok(());
    }
    let message = format!(
        "host {host} has no memory for more manifests of tenant {tenant:?} until some coflows are released; \
         limits.max_host_flows raises that"
    );
    Err(Error::new(Code::Overloaded, message)
        .at(host)
        .retry_after(1_000))
}

/// The same for more readings of a coflow that holds `old`.
pub fn check_readings(cx: &Context, tenant: &str, old: Holding) -> Result<(), Error> {
    let (config, host, all) = (cx.config(), cx.host(), cx.stewarded());
    let is_over = |(own, total): (Holding, Holding)| {
        let (own, total) = (own.reading_bytes, total.reading_bytes);
        own >= config.assured_portion(config.readings_bytes(), total - own)
    };
    if old.reading_bytes <= SMALL_LOG_BYTES || !all.in_each_role(tenant).into_iter().any(is_over) {
        return Ok(());
    }
    let message = format!(
        "host {host} has no memory to record more reads of tenant {tenant:?} before the verdict. Wait for that, \
         release some coflows or raise limits.max_host_flows"
    );
    Err(Error::new(Code::Overloaded, message)
        .at(host)
        .retry_after(1_000))
}

/// When a coflow's batches were first and last refused for memory, since it last grew.
pub struct Refusals {
    first: Nanos,
    last: Nanos,
}

impl Steward {
    /// The same for an open coflow's next batch. Coflows that hold memory while they wait for more may
    /// be waiting for each other, so one that has tried in vain for the host timeout fails.
    /// One that 0.3.0 admitted grows as it could then, or the upgrade would fail it.
    pub(super) fn find_memory(
        &mut self,
        cx: &mut Context,
        record: &Record,
        manifest_bytes: u64,
    ) -> Result<(), Error> {
        if !record.is_limited {
            return Ok(());
        }
        let (now, longest) = (cx.now(), cx.config().host_timeout);
        let earlier = self.refusals.take().filter(|it| now < it.last + longest);
        let Err(mut error) = check_memory(cx, &record.tenant, self.holding, manifest_bytes) else {
            return Ok(());
        };
        let first = earlier.map_or(now, |it| it.first);
        if first + longest <= now && record.independent.is_none() {
            error.retry_after_ms = None;
            self.fail(cx, error.clone());
        } else if self.holding.manifest_bytes > SMALL_LOG_BYTES {
            self.refusals = Some(Box::new(Refusals { first, last: now }));
        }
        Err(error)
    }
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
