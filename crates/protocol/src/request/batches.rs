//! What a client asks and hears of an independent coflow's batches.

use minicbor::{Decode, Encode};

use super::{Error, Status, Troubles};

#[derive(Clone, Debug, Encode, Decode)]
pub struct Following {
    /// The last answer's [`BatchNews::next`], or 0.
    #[n(0)]
    pub after: u32,
    /// The answer waits for an event or the verdict.
    #[n(1)]
    pub waits: bool,
    /// If set, the wait also ends when there is trouble other than this.
    #[n(2)]
    pub watch: Option<Troubles>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchNews {
    #[n(0)]
    pub events: Vec<BatchEvent>,
    #[n(1)]
    pub next: u32,
    /// The coflow has its verdict, and no event follows these.
    #[n(2)]
    pub is_over: bool,
    #[n(3)]
    pub status: Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BatchEvent {
    #[n(0)]
    pub batch: u32,
    #[n(1)]
    pub task: Option<u32>,
    #[n(2)]
    pub fate: Fate,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Fate {
    /// Its receivers have synced every flow, and it will never have other bytes.
    #[n(0)]
    Saved,
    /// It was saved, and a receiver lacks a flow that could not be fetched again. Nothing is deleted.
    #[n(1)]
    Lost(#[n(0)] Error),
    /// It has failed, or was withdrawn or superseded. Its flows are deleted.
    #[n(2)]
    Dropped(#[n(0)] Error),
}
