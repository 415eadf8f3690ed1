//! Takes a snapshot of the catalog in steps, between which frames are indexed and reported.
//!
//! Each step sees a later state. All the changes since the first step follow the last, and to apply
//! one again does no harm, so the whole leads to one state.

use std::sync::MutexGuard;

use crate::journal::Update;
use crate::ledger::Ledger;
use crate::storage::Storage;
use crate::volume::VolumeId;

/// It has at least the state that `ledger` has now, and claims no more.
pub fn take<'a>(
    storage: &'a Storage,
    mut ledger: MutexGuard<'a, Ledger>,
    volume: VolumeId,
) -> Update {
    let (pool, mut pauses) = (&storage.pool, true);
    loop {
        ledger.unjournaled[volume] = Some(Vec::new());
        let catalog = &ledger.catalog;
        let mut update = Update::snapshot(pool, catalog.version, catalog.snapshot_bytes() as usize);
        let mut next = Some(catalog.begin_snapshot(update.writer(pool)));
        while let Some(step) = next {
            next = ledger.catalog.continue_snapshot(step, update.writer(pool));
            if pauses && next.is_some() {
                drop(ledger);
                ledger = storage.ledger.lock_last();
            }
        }
        // Too many changes meanwhile are not kept.
        if let Some(since) = ledger.unjournaled[volume].replace(Vec::new()) {
            drop(ledger);
            update.add(pool, &since);
            return update;
        }
        pauses = false;
    }
}
