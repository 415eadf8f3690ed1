//! What a finished member has told its steward, as the log keeps it for the next one.
//!
//! The release before reads every note as rows of a flow and a digest, so a receipt has that shape.

use super::sums::Summands;
use super::tally::Tally;
use crate::{Digest, FlowId, HostId};

pub type Row = (FlowId, Digest);

/// The part of a report that a verdict needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Finish {
    pub routed: u32,
    pub saved: Tally,
    pub opened: Tally,
    pub content: Digest,
    pub reopened: bool,
    pub revised: bool,
    pub bytes: u64,
}

impl Finish {
    /// Its sum, if the host had had each flow in one version.
    pub fn unrevised(&self) -> Option<Digest> {
        (!self.revised).then_some(self.content)
    }
}

#[derive(Clone, Debug)]
pub struct Receipt {
    pub host: HostId,
    /// With no flows, it only takes back the host's last.
    pub finish: Finish,
    /// Those since its last receipt, or else from the first.
    pub summands: Summands,
}

/// How many rows a receipt has beside its summands.
pub const HEAD_ROWS: usize = 4;

impl Receipt {
    pub fn write(&self, rows: &mut Vec<Row>) {
        let (finish, Summands { before, parts }) = (self.finish, &self.summands);
        let row = |batch, (index, sum): (u32, u128)| (FlowId { batch, index }, sum.into());
        let head: [Row; HEAD_ROWS] = [
            row(
                self.host.into(),
                (parts.len() as u32, finish.content.into()),
            ),
            row(finish.routed, finish.saved.into()),
            row(*before, finish.opened.into()),
            row(
                finish.reopened.into(),
                ((!finish.revised).into(), finish.bytes.into()),
            ),
        ];
        rows.extend(head.iter().chain(parts));
    }

    /// Takes the first one off `rows`.
    pub fn read(rows: &mut &[Row]) -> Option<Self> {
        let ([first, saved, opened, last], rest) = rows.split_first_chunk::<HEAD_ROWS>()?;
        let (parts, rest) = rest.split_at_checked(first.0.index as usize)?;
        *rows = rest;
        let tally = |row: &Row| Tally::from((row.0.index, row.1.into()));
        Some(Self {
            host: first.0.batch.try_into().ok()?,
            finish: Finish {
                routed: saved.0.batch,
                saved: tally(saved),
                opened: tally(opened),
                content: first.1,
                reopened: last.0.batch != 0,
                revised: last.0.batch != 0 && last.0.index == 0,
                bytes: u128::from(last.1) as u64,
            },
            summands: Summands {
                before: opened.0.batch,
                parts: parts.to_vec(),
            },
        })
    }
}
