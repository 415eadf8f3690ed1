//! Keeps apart what a flow had at a crash, while [unheard](crate::unheard) frames may complete it.
//!
//! The owner takes such a flow for unfinished, and may discard it or store another version under its
//! key. Neither proves anything of bytes that it never saw. So a *spare* under a key of its own shares
//! the flow's extents, and gets the unheard frames. The owner hears of a spare only once it is whole,
//! and judges it like any earlier copy (`journal/several-disks.md`).

use std::collections::BTreeSet;

use tagflow_protocol::{FlowKey, Stamp};

use crate::catalog::{Change, Frame};
use crate::index::{Flow, Index, Target};
use crate::ledger::Ledger;

/// Spares have every other copy number from here on, which leaves one for each one's replacement.
const FIRST_SPARE: u8 = 128;
const SPARED_COPIES: u8 = 64;

fn spare_of(key: FlowKey) -> Option<FlowKey> {
    (key.copy() < SPARED_COPIES).then(|| key.with_copy(FIRST_SPARE + 2 * key.copy()))
}

fn origin_of(spare: FlowKey) -> Option<FlowKey> {
    let origin = spare.with_copy(spare.copy().checked_sub(FIRST_SPARE)? / 2);
    (spare_of(origin) == Some(spare)).then_some(origin)
}

/// Whether this copy or a later one is whole, and was not sent in doubt.
fn is_replaced(index: &Index, key: FlowKey) -> bool {
    let stands = |flow: &Flow| match flow.meta.stamp {
        Stamp::Doubted(_) => false,
        Stamp::Proven(digest) => flow.sums.is_some_and(|sums| sums.digest == Some(digest)),
        _ => flow.is_whole(),
    };
    (key.copy()..SPARED_COPIES).any(|copy| index.get(key.with_copy(copy)).is_some_and(stands))
}

/// Gives a spare to each unfinished flow that has none, at a start that lacks a disk.
pub fn make(ledger: &mut Ledger) {
    let index = &ledger.catalog.index;
    let unfinished = index.flows().filter(|(_, flow)| !flow.is_whole());
    let spares = unfinished.filter_map(|(key, flow)| {
        let key = spare_of(key).filter(|&spare| index.get(spare).is_none())?;
        let (meta, extents) = (flow.meta, flow.extents.to_vec().into());
        Some(Change::Flow { key, meta, extents })
    });
    for spare in Vec::from_iter(spares) {
        ledger.record(spare);
    }
}

/// Gives the spares their unheard frames, which must be in order. Returns those that this makes whole.
pub fn complete(ledger: &mut Ledger, frames: &[Frame]) -> Vec<FlowKey> {
    let (catalog, mut pieces) = (&ledger.catalog, Vec::new());
    let is_whole = |index: &Index, key| index.get(key).is_some_and(Flow::is_whole);
    for (number, entry, extent) in frames.iter().flat_map(Frame::pieces) {
        let spare = spare_of(entry.key).filter(|&spare| {
            !catalog.unheard.bars(spare, number)
                && !is_whole(&catalog.index, spare)
                && !is_replaced(&catalog.index, entry.key)
        });
        pieces.extend(spare.map(|spare| (spare, entry.meta, extent)));
    }
    for &(key, meta, extent) in &pieces {
        let is_twin = |flow: &Flow| flow.meta.joined(meta).is_some() && flow.has_twin(&extent);
        if !ledger.catalog.index.get(key).is_some_and(is_twin) {
            let extents = Vec::from_iter((extent.length > 0).then_some(extent)).into();
            ledger.record(Change::Flow { key, meta, extents });
        }
    }
    let keys = BTreeSet::from_iter(pieces.into_iter().map(|(key, ..)| key)).into_iter();
    Vec::from_iter(keys.filter(|&key| is_whole(&ledger.catalog.index, key)))
}

/// At a start, drops the unfinished spares of replaced flows and hides the rest from the owner. Of
/// those just `completed`, it drops the ones that their flows have come to equal.
pub fn sort_out(ledger: &mut Ledger, completed: &[FlowKey]) {
    let (index, mut needless) = (&ledger.catalog.index, Vec::new());
    for (key, spare) in index.flows() {
        let Some(origin) = origin_of(key) else {
            continue;
        };
        let is_same = |flow: &Flow| flow.meta == spare.meta && flow.extents == spare.extents;
        if completed.binary_search(&key).is_ok() {
            needless.extend(index.get(origin).is_some_and(is_same).then_some(key));
        } else if !spare.is_whole() && is_replaced(index, origin) {
            needless.push(key);
        } else if !spare.is_whole() {
            ledger.absent.insert(key);
        }
    }
    for key in needless {
        let (target, before) = (Target::Flow(key), ledger.catalog.next_piece);
        ledger.record(Change::Discard { target, before });
    }
}
