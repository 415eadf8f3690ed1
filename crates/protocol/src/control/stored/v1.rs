//! The records that format 1 stored in another shape than format 2. The types here never change.

use serde::Deserialize;

use super::v2;
use crate::{HostId, Ticket};

/// Format 1 does not say who set a lease. This one is taken to be no one's choice.
const DEFAULT_LEASE_MS: u64 = 600_000;

#[derive(Deserialize)]
pub struct Record {
    ticket: Ticket,
    tenant: String,
    key: [u8; 16],
    lease_ms: u64,
    estimate: Option<(u64, u64)>,
    whole: Option<u64>,
    tip: (u32, u64),
    flows: u64,
    bytes: Option<u64>,
    sealed: bool,
    verdict: Option<v2::Verdict>,
    saved: (u64, u64),
    sources: Vec<(HostId, u32)>,
    released: bool,
}

impl From<Record> for v2::Record {
    fn from(old: Record) -> Self {
        Self {
            ticket: old.ticket,
            tenant: old.tenant,
            key: old.key,
            label: String::new(),
            lease_ms: old.lease_ms,
            complete_lease_ms: Some(old.lease_ms).filter(|&ms| ms != DEFAULT_LEASE_MS),
            estimate: old.estimate,
            whole: old.whole,
            tip: old.tip,
            flows: old.flows,
            bytes: old.bytes,
            sealed: old.sealed,
            verdict: old.verdict,
            saved: old.saved,
            _sources: old.sources,
            contents: Vec::new(),
            released: old.released,
        }
    }
}

/// The current and previous host lists, which had no racks.
pub fn lists(
    (current, previous): (Vec<HostId>, Option<Vec<HostId>>),
) -> (v2::Roster, Option<v2::Roster>) {
    let unracked = |hosts| v2::Roster {
        hosts,
        racks: Default::default(),
    };
    (unracked(current), previous.map(unracked))
}
