//! The last records of several released coflows, packed together: about 40 bytes for each, where one
//! alone takes over 150. `journal/released-records.md` has the measurements.

use std::num::NonZeroU64;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::control::message::Final;
use crate::control::packed::Packed;
use crate::control::positional;
use crate::control::record::{Record, Saved, Tip};
use crate::{CoflowId, HostId, Ticket, codec};

/// The bytes of an ID that hold its date.
const DATE_BYTES: usize = 6;

/// A last record, as a keeper holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Last {
    pub id: CoflowId,
    /// By the host's running time.
    pub came_ms: u64,
    pub last: Final,
}

/// What differs from one coflow to the next. Differences wrap, so any value comes back as it was.
#[derive(Serialize, Deserialize)]
struct Row {
    /// Both are counted from those of the row before.
    date_ms: i64,
    came_ms: i64,
    id_after_date: [u8; 16 - DATE_BYTES],
    /// From the ID's date.
    ticket_micros: i64,
    ticket_host: HostId,
    ticket_salt: [u8; 4],
    whole: Option<[u8; 8]>,
    flows: u64,
    bytes: Option<u64>,
    /// From `flows` and `bytes`.
    saved: (i64, i64),
    duration_micros: Option<NonZeroU64>,
    /// The position of its other fields among the page's shapes.
    shape: u32,
}

/// A record comes back without its [`Tip`], whose log was deleted at the release.
#[derive(Encode, Decode)]
pub struct LastPage {
    /// A [positional] list of [`Row`]s.
    #[cbor(n(0), with = "minicbor::bytes")]
    rows: Vec<u8>,
    /// A list of the distinct records that are left when their rows are taken out. Those keep any field
    /// that this release does not know.
    #[n(1)]
    shapes: Packed,
}

impl LastPage {
    pub fn pack(all: &[Last]) -> Self {
        let (mut rows, mut shapes) = (Vec::new(), Vec::<ByteVec>::new());
        let (mut date_ms, mut came_ms) = (0, 0);
        let step = |to: u64, from: u64| to.wrapping_sub(from) as i64;
        for one in all {
            let (record, shape) = (&one.last.record, shape_of(&one.last));
            let known = shapes.iter().position(|it| *it == shape);
            rows.push(Row {
                date_ms: step(one.id.created_ms(), date_ms),
                came_ms: step(one.came_ms, came_ms),
                id_after_date: *one.id.0.last_chunk().expect("it is part of an ID"),
                ticket_micros: step(record.ticket.micros, one.id.created_ms() * 1_000),
                ticket_host: record.ticket.host,
                ticket_salt: record.ticket.salt.to_le_bytes(),
                whole: record.whole.map(u64::to_le_bytes),
                flows: record.flows,
                bytes: record.bytes,
                saved: (
                    step(record.saved.flows, record.flows),
                    step(record.saved.bytes, record.bytes.unwrap_or(0)),
                ),
                duration_micros: record.duration_micros,
                shape: known.unwrap_or(shapes.len()) as u32,
            });
            shapes.extend(known.is_none().then_some(shape));
            (date_ms, came_ms) = (one.id.created_ms(), one.came_ms);
        }
        let mut rows = positional::encode(&rows);
        rows.shrink_to_fit();
        let shapes = Packed::new(&codec::encode(&shapes));
        Self { rows, shapes }
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() + self.shapes.len()
    }

    /// `None` if it cannot be decoded.
    pub fn unpack(&self) -> Option<Vec<Last>> {
        self.select(|_, _| true)
    }

    /// The same for the records that are `wanted`, which costs less.
    pub fn select(&self, wanted: impl Fn(CoflowId, Ticket) -> bool) -> Option<Vec<Last>> {
        let shapes: Vec<ByteVec> = codec::decode(&self.shapes.unpack()?)?;
        let mut decoded: Vec<Option<Final>> = vec![None; shapes.len()];
        let (mut found, mut date_ms, mut came_ms) = (Vec::new(), 0u64, 0u64);
        for row in positional::decode::<Vec<Row>>(&self.rows)? {
            date_ms = date_ms.wrapping_add_signed(row.date_ms);
            came_ms = came_ms.wrapping_add_signed(row.came_ms);
            let mut id = CoflowId((u128::from(date_ms) << 80).to_be_bytes());
            id.0[DATE_BYTES..].copy_from_slice(&row.id_after_date);
            let ticket = Ticket {
                micros: (id.created_ms() * 1_000).wrapping_add_signed(row.ticket_micros),
                host: row.ticket_host,
                salt: u32::from_le_bytes(row.ticket_salt),
            };
            if !wanted(id, ticket) {
                continue;
            }
            let shape = decoded.get_mut(row.shape as usize)?;
            if shape.is_none() {
                *shape = codec::decode(&shapes[row.shape as usize]);
            }
            let mut last = shape.clone()?;
            let record = &mut *last.record;
            (record.ticket, record.whole) = (ticket, row.whole.map(u64::from_le_bytes));
            (record.flows, record.bytes) = (row.flows, row.bytes);
            record.saved = Saved {
                flows: row.flows.wrapping_add_signed(row.saved.0),
                bytes: row.bytes.unwrap_or(0).wrapping_add_signed(row.saved.1),
            };
            record.duration_micros = row.duration_micros;
            found.push(Last { id, came_ms, last });
        }
        Some(found)
    }
}

fn shape_of(last: &Final) -> ByteVec {
    let record = Record {
        ticket: Ticket {
            micros: 0,
            host: 0,
            salt: 0,
        },
        whole: None,
        tip: Tip::default(),
        flows: 0,
        bytes: None,
        saved: Saved::default(),
        duration_micros: None,
        ..(*last.record).clone()
    };
    let (record, round) = (record.into(), last.round);
    codec::encode(&Final { record, round }).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::stored::golden;
    use crate::request::Verdict;

    fn with(id: u128, came_ms: u64, change: impl FnOnce(&mut Record)) -> Last {
        let (id, mut last) = (CoflowId(id.to_be_bytes()), golden::last());
        last.record.tip = Tip::default();
        change(&mut last.record);
        Last { id, came_ms, last }
    }

    #[test]
    fn any_records_come_back_as_they_were() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut any = || [0, u64::MAX, rng.u64(..), rng.u64(..1_000)][rng.usize(..4)];
        for count in 0..40 {
            let all = Vec::from_iter((0..count).map(|_| {
                let id = u128::from(any()) << 64 | u128::from(any());
                with(id, any(), |it| {
                    (it.ticket.micros, it.ticket.host) = (any(), any() as HostId);
                    (it.ticket.salt, it.label) = (any() as u32, any().to_string());
                    (it.whole, it.bytes) = (any().checked_sub(1), any().checked_sub(1));
                    (it.flows, it.saved.flows, it.saved.bytes) = (any(), any(), any());
                    it.duration_micros = NonZeroU64::new(any());
                    if any() == 0 {
                        it.later = codec::LaterFields::made_up();
                    }
                })
            }));
            let page: LastPage = codec::decode(&codec::encode(&LastPage::pack(&all))).unwrap();
            assert_eq!(page.unpack(), Some(all));
        }
    }

    #[test]
    fn the_stages_of_one_application_count_for_one_record_each() {
        let mut rng = fastrand::Rng::with_seed(2);
        let all = Vec::from_iter((0..32).map(|n| {
            let date_ms = 1_800_000_000_000 + n - rng.u64(..20);
            with(u128::from(date_ms) << 80 | rng.u128(..1 << 80), n, |it| {
                it.ticket.micros = date_ms * 1_000 + rng.u64(..5_000);
                (it.ticket.salt, it.whole) = (rng.u32(..), Some(rng.u64(..)));
                (it.saved.flows, it.saved.bytes) = (rng.u64(..1_000), rng.u64(..10_000_000));
                (it.flows, it.bytes) = (it.saved.flows, Some(it.saved.bytes));
                it.duration_micros = NonZeroU64::new(rng.u64(..20_000));
                it.verdict = Some(Verdict::Complete);
            })
        }));
        let bytes = LastPage::pack(&all).bytes() / all.len();
        assert!(bytes <= super::super::quota::RECORD_BYTES, "{bytes}");
    }
}
