//! What a sender stores about a coflow's sources. A coflow may have a source for each flow, so the
//! notes of one event share a record. Those are numbered, and a later note outdates an earlier one.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::source::Fingerprint;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::positional;
use crate::control::record::sums::SourceSum;
use crate::control::record::term_list;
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
    /// A stamp with its sum for each of these sources.
    #[n(4)]
    Sums(#[cbor(n(0), with = "term_list")] Vec<SourceSum>),
    /// One footing for the sources of its batch that have these first flows.
    #[n(5)]
    Footings(
        #[n(0)] Footing,
        #[cbor(n(1), with = "positional::field")] Vec<u32>,
    ),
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
            Note::Sums(sums) => {
                for (first, sum) in sums {
                    let content = Some(sum);
                    all.entry(first).or_default().fingerprint = Some(Fingerprint { content });
                }
            }
            Note::Footings(footing, indexes) => {
                for index in indexes {
                    all.entry(FlowId { index, ..first }).or_default().footing = Some(footing);
                }
            }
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
            cx.store(Key::Notes(ticket, self.pages), &condensed(page));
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

fn sum((first, note): &(FlowId, Note)) -> Option<SourceSum> {
    match note {
        Note::Stamp(fingerprint) => Some((*first, fingerprint.content?)),
        _ => None,
    }
}

/// The same facts, with one note for each run of sums and of equal footings.
fn condensed(page: &[(FlowId, Note)]) -> NotePage {
    let runs = page.chunk_by(|a, b| match a.1 {
        Note::Footing(_) => a.1 == b.1 && a.0.batch == b.0.batch,
        _ => sum(a).is_some() && sum(b).is_some(),
    });
    Vec::from_iter(runs.map(|run| match *run {
        [ref lone] => lone.clone(),
        [(first, Note::Footing(footing)), ..] => {
            let indexes = run.iter().map(|it| it.0.index);
            (first, Note::Footings(footing, indexes.collect()))
        }
        _ => (run[0].0, Note::Sums(run.iter().filter_map(sum).collect())),
    }))
}

#[cfg(test)]
#[test]
fn a_condensed_page_restores_what_its_notes_would_one_by_one() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let page = Vec::from_iter((0..30).map(|n| {
            let (batch, index) = (rng.u32(..2), rng.u32(..6));
            let (mounts, synced, content) = (rng.u64(..2), None, Some(n.into()));
            let note = match rng.u8(..9) {
                0 => Note::Gone,
                1 => Note::Stamp(Fingerprint { content: None }),
                2..5 => Note::Stamp(Fingerprint { content }),
                _ => Note::Footing(Footing { mounts, synced }),
            };
            (FlowId { batch, index }, note)
        }));
        let stored = crate::codec::decode(&crate::codec::encode(&condensed(&page))).unwrap();
        let [ours, theirs] = [stored, page].map(|page| {
            let mut notes = Notes::default();
            notes.restore_page(0, page);
            let found = notes.found.take().into_iter();
            Vec::from_iter(found.map(|(first, it)| (first, it.fingerprint, it.footing)))
        });
        assert_eq!(ours, theirs);
    }
}
