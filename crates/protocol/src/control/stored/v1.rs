//! The records that format 1 stored in another shape. Its types here never change.

use std::sync::Arc;

use serde::Deserialize;

use crate::control::disk::{self, Key};
use crate::control::message::Final;
use crate::control::record::{self, Leases, Saved, Tip};
use crate::control::register::Slot;
use crate::control::{Lists, Racks, Roster};
use crate::request::{Estimate, Verdict};
use crate::{HostId, Ticket};

/// Format 1 does not say who set a lease. This one is taken to be no one's choice.
const DEFAULT_LEASE_MS: u64 = 600_000;

#[derive(Deserialize)]
struct Record {
    ticket: Ticket,
    tenant: String,
    key: [u8; 16],
    lease_ms: u64,
    estimate: Option<Estimate>,
    whole: Option<u64>,
    tip: Tip,
    flows: u64,
    bytes: Option<u64>,
    sealed: bool,
    verdict: Option<Verdict>,
    saved: (u64, u64),
    sources: Vec<(HostId, u32)>,
    released: bool,
}

impl From<Record> for record::Record {
    fn from(old: Record) -> Self {
        Self {
            ticket: old.ticket,
            tenant: old.tenant,
            key: old.key,
            label: String::new(),
            lease: Leases {
                ms: old.lease_ms,
                complete_ms: Some(old.lease_ms).filter(|&ms| ms != DEFAULT_LEASE_MS),
            },
            estimate: old.estimate,
            whole: old.whole,
            tip: old.tip,
            flows: old.flows,
            bytes: old.bytes,
            sealed: old.sealed,
            verdict: old.verdict,
            saved: Saved {
                flows: old.saved.0,
                bytes: old.saved.1,
            },
            sources: old.sources,
            contents: Vec::new(),
            released: old.released,
        }
    }
}

/// The record as it is stored now, if it is one of these.
pub fn upgrade(key: Key, value: &[u8]) -> Option<(Key, Vec<u8>)> {
    let renew = |old: Record| Arc::new(record::Record::from(old));
    match key {
        Key::HostsV1 => {
            let (current, previous): (_, Option<_>) = disk::decode(value)?;
            let unracked = |hosts| Roster::new(hosts, &Racks::default());
            let lists = Lists {
                current: unracked(current),
                previous: previous.map(unracked),
            };
            Some((Key::Hosts, disk::encode(&lists)))
        }
        Key::SlotV1(id) => {
            let old: Slot<Option<Record>> = disk::decode(value)?;
            let slot = Slot {
                promised: old.promised,
                accepted: old.accepted.map(|(at, value)| (at, value.map(renew))),
                blank: old.blank,
            };
            Some((Key::Slot(id), disk::encode(&slot)))
        }
        Key::FinalV1(id) => {
            let (old, round) = disk::decode(value)?;
            let record = renew(old);
            Some((Key::Final(id), disk::encode(&Final { record, round })))
        }
        _ => None,
    }
}
