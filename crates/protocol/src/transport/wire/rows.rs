//! A bundle's flows as its offer lists them: each by how it differs from the one before.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::transport::bundle::{Lineup, MOST_FLOW_BYTES, MOST_FLOWS, Row};
use crate::{FlowId, FlowMeta, Stamp};

/// With the rest of its offer, a list of this size fits the smallest datagram.
pub const MOST_ROW_BYTES: usize = 1_060;

#[derive(Serialize, Deserialize)]
pub struct Difference {
    index: i32,
    length: u32,
    stamp: Option<Stamp>,
}

impl Difference {
    pub fn between(before: Row, row: Row) -> Self {
        Self {
            index: row.flow.index.wrapping_sub(before.flow.index).cast_signed(),
            length: row.meta.length as u32,
            stamp: (row.meta.stamp != before.meta.stamp).then_some(row.meta.stamp),
        }
    }

    pub fn bytes(&self) -> usize {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(self, size).expect("counting cannot fail")
    }
}

pub fn pack(rows: &[Row]) -> Vec<Difference> {
    let before = rows[..1].iter().chain(rows);
    Vec::from_iter(before.zip(rows).map(|(&a, &b)| Difference::between(a, b)))
}

/// `whole` is what the offer says of the bundle. `None` unless these are distinct flows that make it up.
pub fn unpack(whole: Row, differences: Vec<Difference>) -> Option<Arc<Lineup<Row>>> {
    let (mut rows, mut row) = (Vec::<Row>::with_capacity(differences.len()), whole);
    for Difference {
        index,
        length,
        stamp,
    } in differences
    {
        row = Row {
            flow: FlowId {
                index: row.flow.index.checked_add_signed(index)?,
                ..row.flow
            },
            meta: FlowMeta {
                length: length.into(),
                stamp: stamp.unwrap_or(row.meta.stamp),
            },
        };
        if rows.len() == MOST_FLOWS || row.meta.length > MOST_FLOW_BYTES {
            return None;
        }
        rows.push(row);
    }
    let mut indexes = Vec::from_iter(rows.iter().map(|row| row.flow.index));
    indexes.sort_unstable();
    let (are_distinct, rows) = (indexes.is_sorted_by(|a, b| a < b), Lineup::of_rows(rows));
    (are_distinct && !rows.is_empty() && rows.bytes() == whole.meta.length).then(|| rows.into())
}
