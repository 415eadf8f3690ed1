//! What a steward tells its keepers.

use minicbor::{Decode, Encode};

use crate::control::record::payer::Payer;
use crate::control::record::{Entry, Tip, Value};
use crate::control::register::{Ballot, Slot, Version};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ToKeeper {
    #[n(0)]
    Prepare(#[n(0)] Prepare),
    /// A write. Its log is the one that ends at `base`, followed by `entries`.
    #[n(1)]
    Accept {
        #[n(0)]
        version: Version,
        #[n(1)]
        value: Value,
        #[n(2)]
        base: Tip,
        #[n(3)]
        entries: Vec<Entry>,
        /// The keeper's boot, if it told of a loss in a promise that the term has counted.
        #[n(4)]
        counted: Option<u32>,
    },
    /// Another keeper's copy in this generation.
    #[n(2)]
    Copy(#[n(0)] u32, #[n(1)] Slot<Value>, #[n(2)] Vec<Entry>),
    /// The term has ended without a write, so nothing rests on a promise to it.
    #[n(3)]
    Withdraw(#[n(0)] Ballot),
    /// In this boot the keeper has come to hold all that it may have forgotten.
    #[n(4)]
    CaughtUp {
        #[n(0)]
        boot: u32,
        #[n(1)]
        generation: u32,
    },
    /// The ID was made after this boot began.
    #[n(5)]
    Issued {
        #[n(0)]
        boot: u32,
    },
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Prepare {
    #[n(0)]
    pub ballot: Ballot,
    /// Tells a term's requests apart.
    #[n(1)]
    pub poll: u32,
    /// The log that the steward already has.
    #[n(2)]
    pub have: Tip,
    /// The tenant whose call started the term.
    #[n(3)]
    pub payer: Payer,
    /// By the steward's clock, the ID is old enough to have expired.
    #[n(4)]
    pub old: bool,
}

/// What a host's clock makes of the time in an ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Age {
    /// It was made at least the retention time ago.
    #[n(0)]
    Old,
    #[n(1)]
    Current,
    /// It is so far ahead that it must be a client's mistake.
    #[n(2)]
    Ahead,
}

/// What a keeper has no more room for, from this tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Full {
    #[n(0)]
    Coflows,
    #[n(1)]
    Records,
}
