//! Limits the memory that the manifests of a host's calls in progress take.

use crate::control::context::Context;
use crate::control::context::portion::Holders;
use crate::control::message::Op;
use crate::control::shares::footprint::SMALL_LOG_BYTES;
use crate::request::{Code, Error};

/// The most compressed bytes. The last call may pass it.
const CALLS_BYTES: u64 = 64 << 20;

impl Op {
    /// The compressed size of its batch or reroute, unless that is small.
    pub(super) fn large_manifest(&self) -> Option<u64> {
        let entry = match self {
            Self::Submit { whole, .. } => whole.as_ref()?,
            Self::Add(entry) | Self::Reroute(entry) => entry,
            _ => return None,
        };
        Some(entry.manifest_bytes() as u64).filter(|&bytes| bytes > SMALL_LOG_BYTES)
    }

    /// Refuses a large manifest while the tenant's calls in progress have their portion of such bytes.
    pub(super) fn check_memory(
        self,
        cx: &Context,
        calls: &Holders,
        tenant: &str,
    ) -> Result<Self, Error> {
        let (config, host) = (cx.config(), cx.host());
        let limit = config.in_step_with_flows(CALLS_BYTES);
        if self.large_manifest().is_none() || !calls.is_over(config, tenant, limit) {
            return Ok(self);
        }
        let message = format!(
            "host {host} has no memory for more manifests of tenant {tenant:?} until some of its calls end"
        );
        Err(Error::new(Code::Overloaded, message)
            .at(host)
            .retry_after(200))
    }
}
