//! Gives the catalog the frames that its own start wrote and did not live to index.
//!
//! After a crash that is the last second's frames. But a journal that is damaged, absent or behind
//! may lack any number of them, and the discards between them. So where it is *doubted*, whatever
//! the index does not take as it is goes to [spares](crate::catalog::spare), and nothing is freed for being
//! unknown (`journal/bugs/damaged-journal-deletes-flows.md`).

use crate::catalog::Change;
use crate::catalog::ledger::Ledger;
use crate::catalog::spare::{self, Part, Parts};
use crate::index::Extent;
use crate::segment::scan::Tail;
use crate::segment::table::{Entry, Frame};

/// The journal's version has this `count`. Returns whether the journal is to be doubted, which the
/// tails may show too.
pub fn index(ledger: &mut Ledger, tails: Vec<&mut Tail>, count: u64, doubted: bool) -> bool {
    let (mut frames, mut moved, mut parts) = (Vec::new(), Vec::new(), Parts::new());
    for tail in tails {
        frames.append(&mut tail.frames);
        moved.append(&mut tail.moved);
        let guessed = tail.guessed.iter().filter(|_| doubted);
        for (_, entry, extent) in guessed.flat_map(Frame::pieces) {
            Part::gather(&mut parts, entry, extent);
        }
    }
    frames.sort_by_key(|frame| frame.first_piece);
    moved.sort_by_key(|(count, _)| *count);
    let next_piece = ledger.catalog.next_piece;
    for frame in frames {
        for (number, entry, extent) in frame.pieces().filter(|_| doubted) {
            if !ledger.catalog.is_discarded(entry.key, number) {
                Part::gather(&mut parts, entry, extent);
            }
        }
        // Older frames were also written elsewhere, or were emptied in a removal that a crash undid.
        if frame.first_piece >= next_piece {
            ledger.record(Change::Frame(frame));
        }
    }
    while ledger.catalog.sweep() {}
    for (taken_at, frame) in &moved {
        for (_, entry, extent) in frame.pieces() {
            // A journal that is as late as the compaction lacks them only if they were discarded.
            if (!follow(ledger, entry, extent) && *taken_at > count) || doubted {
                Part::gather(&mut parts, entry, extent);
            }
        }
    }
    let doubted = doubted || !parts.is_empty();
    keep(ledger, parts);
    doubted
}

/// Makes a move that the journal lacks, since the old place may be gone. Returns whether the index
/// has those bytes.
fn follow(ledger: &mut Ledger, &Entry { key, meta, .. }: &Entry, to: Extent) -> bool {
    let flow = ledger.catalog.index.get(key).filter(|it| it.meta == meta);
    let from = flow.and_then(|flow| match meta.length {
        0 => flow.anchor.as_deref().copied().or(Some(to)),
        _ => flow.twins(&to).next().copied(),
    });
    let Some(from) = from else { return false };
    ledger.record(Change::moved(key, from, to));
    true
}

fn keep(ledger: &mut Ledger, parts: Parts) {
    for (key, parts) in parts {
        for part in parts {
            if !(ledger.catalog.index.get(key)).is_some_and(|flow| part.makes(&flow)) {
                spare::keep(ledger, key, &part);
            }
        }
    }
}
