//! The records of format 2, and what each becomes. The types here never change.
//!
//! IDs, error codes and manifests are the live types, which may only gain variants at the end.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::v1::{self, Verdict};
use crate::control::disk::{self, decode, encode};
use crate::control::packed::Packed;
use crate::control::{member, message, placement, record, register, roster, tally};
use crate::request;
use crate::transport::Basis;
use crate::{CoflowId, FlowId, HostId, Ticket};

/// Format 2 took over the keys of format 1, and added four.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Key {
    HostsV1,
    Draining,
    Mark,
    SlotV1(CoflowId),
    Batch(CoflowId, u64),
    FinalV1(CoflowId),
    Member(Ticket),
    Stamp(Ticket, FlowId),
    Slot(CoflowId),
    Final(CoflowId),
    Hosts,
    Charge(Ticket),
}

#[derive(Deserialize)]
pub struct Roster {
    pub hosts: Vec<HostId>,
    /// The lowest host of each other host's rack.
    pub racks: BTreeMap<HostId, HostId>,
}

#[derive(Deserialize)]
struct Ballot {
    round: u32,
    host: HostId,
    nonce: u32,
}

#[derive(Deserialize)]
pub struct Slot<R> {
    promised: Ballot,
    /// The ballot, the number of its write, and the value.
    accepted: Option<(Ballot, u32, Option<R>)>,
    blank: bool,
}

#[derive(Deserialize)]
pub struct Record {
    pub ticket: Ticket,
    pub tenant: String,
    pub key: [u8; 16],
    pub label: String,
    pub lease_ms: u64,
    pub complete_lease_ms: Option<u64>,
    /// Total and bottleneck bytes.
    pub estimate: Option<(u64, u64)>,
    pub whole: Option<u64>,
    /// Length and chain.
    pub tip: (u32, u64),
    pub flows: u64,
    pub bytes: Option<u64>,
    pub sealed: bool,
    pub verdict: Option<Verdict>,
    /// Flows and bytes.
    pub saved: (u64, u64),
    /// Sums of file times, which prove nothing.
    pub _sources: Vec<(HostId, u32)>,
    pub contents: Vec<(HostId, u32)>,
    pub released: bool,
}

/// The key and the value of a record of format 1 or 2, as they are stored now.
pub fn upgrade(key: Key, value: &[u8]) -> Option<(disk::Key, Vec<u8>)> {
    use disk::Key as Now;
    Some(match key {
        Key::HostsV1 => (Now::Hosts, lists(unracked_lists(decode(value)?))),
        Key::Hosts => (Now::Hosts, lists(decode(value)?)),
        Key::Draining => (Now::Draining, encode(&decode::<()>(value)?)),
        Key::Mark => (Now::Mark, mark(decode(value)?)),
        Key::SlotV1(id) => (Now::Slot(id), slot::<v1::Record>(decode(value)?)),
        Key::Slot(id) => (Now::Slot(id), slot::<Record>(decode(value)?)),
        Key::FinalV1(id) => (Now::Final(id), last::<v1::Record>(decode(value)?)),
        Key::Final(id) => (Now::Final(id), last::<Record>(decode(value)?)),
        Key::Batch(id, chain) => (Now::Batch(id, chain), batch(decode(value)?)?),
        Key::Member(ticket) => (Now::Member(ticket), membership(decode(value)?)),
        Key::Stamp(ticket, flow) => (Now::Stamp(ticket, flow), stamp(decode(value)?)),
        Key::Charge(ticket) => (Now::Charge(ticket), charge(decode(value)?)),
    })
}

fn lists((current, previous): (Roster, Option<Roster>)) -> Vec<u8> {
    let renew = |old: Roster| {
        let name = |&host| (host, old.racks.get(&host).unwrap_or(&host).to_string());
        let racks = Arc::new(old.hosts.iter().map(name).collect());
        roster::Roster::new(old.hosts.into(), &racks)
    };
    encode(&placement::Lists {
        current: renew(current),
        previous: previous.map(renew),
    })
}

fn mark((before_ms, floor): (u64, u32)) -> Vec<u8> {
    // This format had no tombstones.
    let blank_ms = before_ms;
    encode(&message::Mark {
        before_ms,
        floor,
        blank_ms,
    })
}

fn slot<R: Into<Record>>(old: Slot<R>) -> Vec<u8> {
    let renew = |Ballot { generation: 0, round, host, nonce }| register::Ballot { round, host, nonce };
    let accepted = old.accepted.map(|(ballot, write, value)| {
        let ballot = renew(ballot);
        (register::Version { ballot, write }, value.map(record))
    });
    encode(&register::Slot {
        promised: renew(old.promised),
        accepted,
        blank: old.blank,
    })
}

fn last<R: Into<Record>>((old, round): (R, u32)) -> Vec<u8> {
    let record = record(old);
    encode(&message::Final { record, round })
}

fn record(old: impl Into<Record>) -> Arc<record::Record> {
    let old: Record = old.into();
    let estimate = |(total_bytes, bottleneck_bytes)| request::Estimate {
        total_bytes,
        bottleneck_bytes,
    };
    Arc::new(record::Record {
        ticket: old.ticket,
        tenant: old.tenant,
        key: old.key,
        label: old.label,
        lease: record::Leases {
            ms: old.lease_ms,
            complete_ms: old.complete_lease_ms,
        },
        basis: Basis::default(),
        estimate: old.estimate.map(estimate),
        whole: old.whole,
        tip: record::Tip {
            len: old.tip.0,
            chain: old.tip.1,
        },
        flows: old.flows,
        bytes: old.bytes,
        sealed: old.sealed,
        verdict: old.verdict.map(verdict),
        saved: record::Saved {
            flows: old.saved.0,
            bytes: old.saved.1,
        },
        duration_micros: None,
        sums: Default::default(),
        contents: (old.contents.into_iter())
            .map(|(host, sum)| (host, tally::ContentSum::Crcs(sum)))
            .collect(),
        revised: None,
        released: old.released,
        additions: None,
    })
}

fn verdict(old: Verdict) -> request::Verdict {
    match old {
        Verdict::Complete => request::Verdict::Complete,
        Verdict::Failed {
            code,
            message,
            host,
            retry_after_ms,
        } => request::Verdict::Failed(Box::new(request::Error {
            code,
            message,
            host,
            retry_after_ms,
        })),
    }
}

/// Records name their batches by digest, so it must come out the same.
fn batch((before, number, digest, body): (u64, u32, u64, Packed)) -> Option<Vec<u8>> {
    let entry = record::Entry::pack(number, &body.unpack()?).ok()?;
    (entry.digest == digest).then(|| encode(&(before, entry)))
}

fn membership(id: CoflowId) -> Vec<u8> {
    encode(&id)
}

fn stamp((flows, sum): (u32, u32)) -> Vec<u8> {
    let (tally, content) = (tally::Tally::of_format_2(flows, sum), None);
    encode(&member::Fingerprint { tally, content })
}

fn charge((tenant, declared, flows, source_bytes): (String, u64, u64, u64)) -> Vec<u8> {
    let promise = member::Reservation {
        declared,
        flows,
        source_bytes,
    };
    encode(&(tenant, promise))
}

impl From<v1::Record> for Record {
    fn from(old: v1::Record) -> Self {
        Self {
            ticket: old.ticket,
            tenant: old.tenant,
            key: old.key,
            label: String::new(),
            lease_ms: old.lease_ms,
            // Format 1 does not say whether anyone chose its lease, so that deletes nothing complete.
            complete_lease_ms: None,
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

/// Format 1's current and previous host lists, which had no racks.
fn unracked_lists(
    (current, previous): (Vec<HostId>, Option<Vec<HostId>>),
) -> (Roster, Option<Roster>) {
    let unracked = |hosts| Roster {
        hosts,
        racks: Default::default(),
    };
    (unracked(current), previous.map(unracked))
}
