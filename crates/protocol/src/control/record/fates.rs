//! The fates of an *independent* coflow's batches. Each is an entry in the log, so it is chosen before a
//! client or a member hears of it. `docs/batches.md` has the invariants.

use minicbor::{Decode, Encode};

use crate::Run;
use crate::control::record::sums::SourceSum;
use crate::control::record::{Log, Reading};
use crate::request::{BatchEvent, Code, Error};

/// The most events in one answer.
const MOST_EVENTS: usize = 1_000;

/// What an independent coflow's dropped batches count for in its record's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Deductions {
    #[n(0)]
    pub batches: u32,
    #[n(1)]
    pub flows: u64,
    #[n(2)]
    pub bytes: u64,
}

/// The fates of some batches, as one member is told them.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Fates {
    #[n(0)]
    pub saved: Vec<u32>,
    /// What its sources in those batches summed to.
    #[n(1)]
    pub sums: Vec<SourceSum>,
    /// The terms of its flows in them, where a disk may have another version.
    #[n(2)]
    pub read: Vec<Reading>,
    #[n(3)]
    pub dropped: Vec<Dropped>,
    /// With a share, [`Report::routed`](crate::control::message::Report::routed) as far as the dropped batches take it.
    #[n(4)]
    pub routed: u32,
    /// Those of the saved batches that a reroute has moved to a host which does not have them yet.
    /// In an order to that host, those that it must read back before it says that it has them.
    #[n(5)]
    pub owed: Vec<u32>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Dropped {
    #[n(0)]
    pub batch: u32,
    #[n(1)]
    pub cause: Error,
    /// Every flow of the batch that the member has ever been to receive.
    #[n(2)]
    pub flows: Vec<Run>,
}

/// What a member says of its part in one batch. Each word replaces the one before.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum BatchWord {
    /// It has synced all its flows, which have these terms.
    #[n(0)]
    Whole(#[n(0)] Vec<Reading>),
    /// Its last word no longer holds.
    #[n(1)]
    TakenBack,
    /// The batch cannot be saved.
    #[n(2)]
    Fault(#[n(0)] Error),
    /// The batch was saved, and the member lacks a flow that it cannot fetch again.
    #[n(3)]
    Lost(#[n(0)] Error),
    /// The batch was saved, and the member has the flows of it that reroutes have given it.
    #[n(4)]
    Inherited,
    /// It is offered flows of a batch that it has not heard of. If that was dropped while it refused the
    /// coflow, only the steward can say so, and the offers take room until then.
    #[n(5)]
    Unknown,
}

impl Log {
    /// Why the first `len` entries have dropped this batch, if they have.
    pub fn drop_cause(&self, batch: u32, len: u32) -> Option<Error> {
        let position = self.dropped_at(batch).filter(|&at| at < len)?;
        Some(self.get(position).cause())
    }

    /// The fates among the entries `after..len`, and the position to go on from.
    pub fn events(&self, after: u32, len: u32) -> (Vec<BatchEvent>, u32) {
        let mut events = Vec::new();
        for position in after..len {
            let entry = self.get(position);
            let Some(fate) = entry.fate() else { continue };
            if events.len() == MOST_EVENTS {
                return (events, position);
            }
            let batch = entry.number();
            let task = self.task_of(batch).or(entry.task);
            events.push(BatchEvent { batch, task, fate });
        }
        (events, after.max(len))
    }

    pub fn task_of(&self, batch: u32) -> Option<u32> {
        self.get(self.position_of(batch)?).task
    }

    /// Whether the batch is saved, and has not been withdrawn since.
    pub fn keeps(&self, batch: u32) -> bool {
        self.saved_at(batch).is_some() && self.dropped_at(batch).is_none()
    }

    /// The position of the batch's first fate.
    pub fn settled_at(&self, batch: u32) -> Option<u32> {
        self.saved_at(batch).or(self.dropped_at(batch))
    }
}

pub fn withdrawn(batch: u32) -> Error {
    Error::new(Code::Withdrawn, format!("batch {batch} was withdrawn"))
}

pub fn superseded(batch: u32, task: u32, winner: u32) -> Error {
    let message =
        format!("batch {batch} is an attempt at task {task}, which batch {winner} has won");
    Error::new(Code::Superseded, message)
}

pub fn not_independent() -> Error {
    let message = "this needs a coflow that was opened with `independent`";
    Error::new(Code::Conflict, message)
}
