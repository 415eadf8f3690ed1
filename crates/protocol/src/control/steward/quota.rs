//! Whether a tenant may have this host be steward of more.

use crate::control::context::{Context, Stewardship};
use crate::control::stewarded::Holding;
use crate::request::{Code, Error};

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
