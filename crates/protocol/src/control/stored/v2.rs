//! The records of format 2, and what each was in format 3. The types here never change.

use serde::Deserialize;

use super::v1::{self, Verdict};
use super::v3::{self, ContentSum, Roster, Slot, Stored};
use crate::control::positional::decode;
use crate::{CoflowId, FlowId, HostId, Ticket};

/// Format 2 took over the keys of format 1, and added four.
#[derive(Deserialize)]
enum Key {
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
struct Record {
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

/// Reads a record of format 1 or 2.
pub fn read(key: &[u8], value: &[u8]) -> Option<Stored> {
    Some(match decode(key)? {
        Key::HostsV1 => Stored::Hosts(unracked_lists(decode(value)?), false),
        Key::Hosts => Stored::Hosts(decode(value)?, false),
        Key::Draining => decode(value).map(|()| Stored::Draining)?,
        Key::Mark => {
            // This format had no tombstones, so every ID that may have expired is blank.
            let (before_ms, floor) = decode(value)?;
            Stored::Mark((before_ms, floor, before_ms), None)
        }
        Key::SlotV1(id) => slot::<v1::Record>(id, decode(value)?),
        Key::Slot(id) => slot::<Record>(id, decode(value)?),
        Key::FinalV1(id) => last::<v1::Record>(id, decode(value)?),
        Key::Final(id) => last::<Record>(id, decode(value)?),
        // A batch's number is its key in format 3.
        Key::Batch(id, chain) => Stored::Batch(id, chain, decode(value)?),
        Key::Member(ticket) => Stored::Member(ticket, decode(value)?, None),
        Key::Stamp(ticket, flow) => {
            let (flows, sum): (u32, u32) = decode(value)?;
            Stored::Stamp(ticket, flow, ((flows, sum.into()), None))
        }
        Key::Charge(ticket) => Stored::Charge(ticket, decode(value)?, false),
    })
}

fn slot<R: Into<Record>>(id: CoflowId, old: Slot<R>) -> Stored {
    let slot = Slot {
        promised: old.promised,
        accepted: (old.accepted).map(|(ballot, write, value)| (ballot, write, value.map(record))),
        blank: old.blank,
    };
    Stored::Slot(id, slot, None)
}

fn last<R: Into<Record>>(id: CoflowId, (old, round): (R, u32)) -> Stored {
    Stored::Final(id, (record(old), round), None)
}

fn record(old: impl Into<Record>) -> v3::Record {
    let old: Record = old.into();
    v3::Record {
        ticket: old.ticket,
        tenant: old.tenant,
        key: old.key,
        label: old.label,
        lease_ms: old.lease_ms,
        complete_lease_ms: old.complete_lease_ms,
        basis: (0, None, 0),
        estimate: old.estimate,
        whole: old.whole,
        tip: old.tip,
        flows: old.flows,
        bytes: old.bytes,
        sealed: old.sealed,
        verdict: old.verdict,
        saved: old.saved,
        duration_micros: None,
        sums: v3::SourceSums::Unknown,
        contents: (old.contents.into_iter())
            .map(|(host, sum)| (host, ContentSum::Crcs(sum)))
            .collect(),
        revised: None,
        released: old.released,
        additions: None,
    }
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
