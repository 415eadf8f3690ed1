//! What a sender stores about a coflow's sources. A coflow may have a source for each flow, so the
//! notes of one event share a record. Those are numbered, and a later note outdates an earlier one.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::source::Fingerprint;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::io::Footing;
use crate::sparse::Sparse;
use crate::{Digest, FlowId, Ticket};

const PAGE_NOTES: usize = 4_096;

/// Each is under its source's first flow.
pub type NotePage = Vec<(FlowId, Note)>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Note {
    #[n(0)]
    Stamp(#[n(0)] Fingerprint),
    #[n(1)]
    Footing(#[n(0)] Footing),
    /// Another host now sends the source.
    #[n(2)]
    Gone,
    /// The terms that its flows had when their batch was saved.
    #[n(3)]
    Terms(#[n(0)] Vec<Digest>),
}

/// What the disk had about one source.
#[derive(Default)]
pub struct Found {
    pub fingerprint: Option<Fingerprint>,
    pub footing: Option<Footing>,
    pub terms: Option<Box<[Digest]>>,
}

#[derive(Default)]
pub struct Notes {
    /// Of sources that the steward has yet to name.
    found: Sparse<BTreeMap<FlowId, Found>>,
    unstored: Sparse<NotePage>,
    pages: u32,
    /// The sources with a record of their own, from a disk of formats 1 to 3.
    lone: Sparse<Vec<FlowId>>,
}

impl Notes {
    /// Takes a source's own record. Restore all of these before any page.
    pub fn restore_lone(&mut self, first: FlowId, fingerprint: Fingerprint) {
        self.lone.edit(|all| all.push(first));
        self.restore(first, Note::Stamp(fingerprint));
    }

    /// Pages come in order.
    pub fn restore_page(&mut self, number: u32, page: NotePage) {
        self.pages = number + 1;
        for (first, note) in page {
            self.restore(first, note);
        }
    }

    fn restore(&mut self, first: FlowId, note: Note) {
        self.found.edit(|all| match note {
            Note::Stamp(it) => all.entry(first).or_default().fingerprint = Some(it),
            Note::Footing(it) => all.entry(first).or_default().footing = Some(it),
            Note::Terms(it) => all.entry(first).or_default().terms = Some(it.into()),
            Note::Gone => _ = all.remove(&first),
        });
    }

    pub fn has_found(&self) -> bool {
        !self.found.is_empty()
    }

    pub fn take_found(&mut self, first: FlowId) -> Found {
        self.found
            .edit(|all| all.remove(&first))
            .unwrap_or_default()
    }

    /// [`Self::store`] must follow before the event ends.
    pub fn add(&mut self, first: FlowId, note: Note) {
        self.unstored.edit(|all| all.push((first, note)));
    }

    pub fn store(&mut self, cx: &mut Context, ticket: Ticket) {
        for page in self.unstored.take().chunks(PAGE_NOTES) {
            cx.store(Key::Notes(ticket, self.pages), &page);
            self.pages += 1;
        }
    }

    /// The latest go first, so that a crash leaves what the disk once had.
    pub fn erase(&self, cx: &mut Context, ticket: Ticket) {
        for page in (0..self.pages).rev() {
            cx.erase(Key::Notes(ticket, page));
        }
        for &first in self.lone.iter() {
            cx.erase(Key::Stamp(ticket, first));
        }
    }
}
