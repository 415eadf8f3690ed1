//! What a record has of its coflow's spare receivers.

use minicbor::{Decode, Encode};

use super::Record;
use crate::request::{Moved, Spares};

/// The record goes in every write, so it lists no more.
const MOST_MOVED: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sparing {
    #[n(0)]
    pub spares: Spares,
    /// For the status, and for choosing spares. Only the log says where a flow is.
    #[n(1)]
    pub moved: Vec<Moved>,
}

impl Sparing {
    pub fn new(spares: Spares) -> Box<Self> {
        let moved = Vec::new();
        Box::new(Self { spares, moved })
    }

    pub fn note(&mut self, moved: &[Moved]) {
        (moved.iter()).for_each(|&new| Self::add(&mut self.moved, new));
        self.moved.truncate(MOST_MOVED);
    }

    /// Adds to a list that has each pair of hosts once for each cause.
    pub fn add(all: &mut Vec<Moved>, new: Moved) {
        let is_like = |it: &&mut Moved| (it.from, it.to, it.why) == (new.from, new.to, new.why);
        match all.iter_mut().rfind(is_like) {
            Some(old) => old.flows += new.flows,
            None => all.push(new),
        }
    }
}

impl Record {
    pub fn has_used_spares(&self) -> bool {
        self.sparing.as_ref().is_some_and(|it| !it.moved.is_empty())
    }

    /// Whether a receiver's later batches may go to spares, while it keeps the earlier ones.
    pub fn may_overflow(&self) -> bool {
        let has_spares = |it: &Sparing| !matches!(&it.spares, Spares::Listed(it) if it.is_empty());
        self.whole.is_none() && self.sparing.as_deref().is_some_and(has_spares)
    }

    /// Whether its steward may reroute it unasked. One that has gone back may lack the reroutes that were chosen.
    pub fn may_divert(&self) -> bool {
        self.sparing.is_some() && self.verdict.is_none() && !self.has_gone_back()
    }
}
