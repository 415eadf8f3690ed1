//! The records of format 3, which releases 0.3.0 and 0.4.0 wrote. The types here never change.
//!
//! A value is positional, and may be followed by *additions*: a length, and that many bytes of more
//! fields. IDs, digests and manifests are the live types, whose positional bytes the tests pin.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU64};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::v1::Verdict;
use crate::control::packed::Packed;
use crate::control::positional::decode;
use crate::{CoflowId, Digest, FlowId, HostId, Ticket};

const KEY_MARK: u8 = 0x30;
/// A stamp's key with an index from here on names a page of proofs.
const FIRST_PAGE: u32 = 1 << 31;
/// The additions of a host that played the next release.
const MADE_UP: &[u8] = b"from the next version";

#[derive(Deserialize)]
enum Key {
    Hosts,
    Draining,
    Mark,
    Batch(CoflowId, u64),
    Slot(CoflowId),
    Final(CoflowId),
    Member(Ticket),
    Stamp(Ticket, FlowId),
    Charge(Ticket),
    Admitted(Ticket),
    Tombstones(u32),
    Novice,
    Gap,
}

/// The running time at which the host got a record. It may not have been stored.
type Since = Option<u64>;
/// A count of flows, and the sum of their hashes.
pub type Tally = (u32, u128);
pub type Row = (FlowId, Digest);

/// One record: what its key names, its value, and then its additions.
pub enum Stored {
    /// The current and previous lists, and whether an empty disk was under repair.
    Hosts((Roster, Option<Roster>), bool),
    Draining,
    Novice,
    Gap,
    /// The time before which IDs may have expired, the floor, and the time before which they are blank.
    Mark((u64, u32, u64), Since),
    /// Under the hash of the log that ends with it.
    Batch(CoflowId, u64, Entry),
    /// With its running time goes whether it was placed.
    Slot(CoflowId, Slot<Record>, Option<(u64, bool)>),
    /// With the round in which it was chosen.
    Final(CoflowId, (Record, u32), Since),
    Member(Ticket, CoflowId, Since),
    Admitted(Ticket, CoflowId, Since),
    /// A source's tally, and the sum of its digests.
    Stamp(Ticket, FlowId, (Tally, Option<Digest>)),
    /// Each term, and whether it was counted under a later opening.
    Proofs(Ticket, u32, Vec<(FlowId, (Digest, bool))>),
    /// The tenant, declared bytes, flows and source bytes, and whether all its memory was counted.
    Charge(Ticket, (String, u64, u64, u64), bool),
    Tombstones(u32, Vec<(CoflowId, Ticket)>),
}

#[derive(Deserialize)]
pub struct Roster {
    pub hosts: Vec<HostId>,
    /// The lowest host of each other host's rack.
    pub racks: BTreeMap<HostId, HostId>,
}

/// A round, a host and a nonce.
pub type Ballot = (u32, HostId, u32);

#[derive(Deserialize)]
pub struct Slot<R> {
    pub promised: Ballot,
    /// The ballot, the number of its write, and the value.
    pub accepted: Option<(Ballot, u32, Option<R>)>,
    pub blank: bool,
}

#[derive(Deserialize)]
pub struct Record {
    pub ticket: Ticket,
    pub tenant: String,
    pub key: [u8; 16],
    pub label: String,
    pub lease_ms: u64,
    pub complete_lease_ms: Option<u64>,
    /// Rate, weight and priority.
    pub basis: (u32, Option<NonZeroU16>, i8),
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
    pub duration_micros: Option<NonZeroU64>,
    pub sums: SourceSums,
    pub contents: Vec<(HostId, ContentSum)>,
    pub revised: Option<bool>,
    pub released: bool,
    pub additions: Option<Vec<u8>>,
}

/// What 0.4.0 added to a record.
#[derive(Default, Deserialize)]
pub struct Added {
    pub revised: Vec<HostId>,
    pub fits_readings: bool,
    pub unpaged: Vec<Row>,
    pub is_limited: bool,
}

impl Record {
    pub fn added(&self) -> Added {
        self.additions
            .as_deref()
            .and_then(first)
            .unwrap_or_default()
    }
}

#[derive(Deserialize)]
pub enum SourceSums {
    Unknown,
    Inline(Vec<Row>),
    Paged(Vec<FlowId>),
}

#[derive(Deserialize)]
pub enum ContentSum {
    Digests(Digest),
    Crcs(u32),
}

#[derive(Deserialize)]
pub struct Entry {
    /// The hash of the log before it.
    pub before: u64,
    /// Its kind in the upper half, and its number in the lower.
    pub key: u64,
    pub digest: u64,
    pub packed: Vec<u8>,
}

pub enum Body {
    /// A batch or a reroute.
    Manifest,
    Sums(Vec<Row>),
    Readings(Vec<Row>),
    TalliesOrReceipts,
}

impl Entry {
    /// Every kind of page was stored as rows of a flow and a digest.
    pub fn body(&self) -> Option<Body> {
        let rows = || decode::<Vec<Row>>(&Packed(self.packed.clone()).unpack()?);
        Some(match self.key >> 32 {
            0 | 1 => Body::Manifest,
            2 => Body::Sums(rows()?),
            3 => Body::Readings(rows()?),
            4 | 5 => Body::TalliesOrReceipts,
            _ => return None,
        })
    }
}

/// Reads a record of format 3.
pub fn read(key: &[u8], value: &[u8]) -> Option<Stored> {
    match decode(key.strip_prefix(&[KEY_MARK])?)? {
        Key::Hosts => split(value, |it, added| Stored::Hosts(it, added == Some(true))),
        Key::Draining => whole(value, |()| Stored::Draining),
        Key::Novice => whole(value, |()| Stored::Novice),
        Key::Gap => whole(value, |()| Stored::Gap),
        Key::Mark => split(value, Stored::Mark),
        Key::Batch(id, chain) => whole(value, |it| Stored::Batch(id, chain, it)),
        Key::Slot(id) => {
            // Some slots have only the running time.
            let (slot, added) = take(value)?;
            let placed = first(added).is_some_and(|(_, placed): (u64, bool)| placed);
            Some(Stored::Slot(id, slot, first(added).map(|ms| (ms, placed))))
        }
        Key::Final(id) => split(value, |it, since| Stored::Final(id, it, since)),
        Key::Member(ticket) => split(value, |id, since| Stored::Member(ticket, id, since)),
        Key::Admitted(ticket) => split(value, |id, since| Stored::Admitted(ticket, id, since)),
        Key::Stamp(ticket, flow) => match flow.index.checked_sub(FIRST_PAGE) {
            None => whole(value, |it| Stored::Stamp(ticket, flow, it)),
            Some(number) => split(value, |_: (Tally, Option<Digest>), page| {
                Stored::Proofs(ticket, number, page.unwrap_or_default())
            }),
        },
        Key::Charge(ticket) => split(value, |it, added| {
            Stored::Charge(ticket, it, added == Some(true))
        }),
        Key::Tombstones(number) => whole(value, |it| Stored::Tombstones(number, it)),
    }
}

/// A value and the bytes of its additions.
fn take<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    if rest.is_empty() {
        return Some((value, rest));
    }
    let (added, after): (&[u8], _) = postcard::take_from_bytes(rest).ok()?;
    (!added.is_empty() && after.is_empty()).then_some((value, added))
}

fn first<T: DeserializeOwned>(added: &[u8]) -> Option<T> {
    let (first, _) = postcard::take_from_bytes(added).ok()?;
    (added != MADE_UP).then_some(first)
}

fn whole<T: DeserializeOwned>(bytes: &[u8], name: impl Fn(T) -> Stored) -> Option<Stored> {
    Some(name(take(bytes)?.0))
}

fn split<T: DeserializeOwned, A: DeserializeOwned>(
    bytes: &[u8],
    name: impl Fn(T, Option<A>) -> Stored,
) -> Option<Stored> {
    let (value, added) = take(bytes)?;
    Some(name(value, first(added)))
}
