//! Takes a snapshot of the catalog in steps, between which frames are indexed and reported.
//!
//! Each step sees a later state. All the changes since the first step follow the last, and to apply
//! one again does no harm, so the whole leads to one state.

use crate::catalog::ledger::Ledger;
use crate::catalog::update::Update;
use crate::latch::Held;
use crate::storage::Storage;

/// It has at least the state that `ledger` has now, and claims no more. The changes that it lacks
/// gather in `since`.
pub fn take<'a>(
    storage: &'a Storage,
    ledger: Held<'a, Ledger>,
    since: impl Fn(&mut Ledger) -> &mut Option<Vec<u8>>,
) -> Update {
    take_with(storage, ledger, since, |_| ())
}

/// As [`take`], and hands what there is so far to `between` steps, while the ledger is free.
pub fn take_with<'a>(
    storage: &'a Storage,
    mut ledger: Held<'a, Ledger>,
    since: impl Fn(&mut Ledger) -> &mut Option<Vec<u8>>,
    mut between: impl FnMut(&mut Update),
) -> Update {
    let pool = &storage.pool;
    'afresh: loop {
        *since(&mut ledger) = Some(Vec::new());
        let (catalog, mut meanwhile) = (&ledger.catalog, Vec::new());
        let mut update = Update::snapshot(pool, catalog.version, catalog.snapshot_bytes() as usize);
        let mut step = catalog.begin_snapshot(update.writer(pool));
        while let Some(next) = ledger.catalog.continue_snapshot(step, update.writer(pool)) {
            drop(ledger);
            between(&mut update);
            (step, ledger) = (next, storage.ledger.lock_last());
            // Too many changes at once are not kept.
            let Some(changes) = since(&mut ledger).replace(Vec::new()) else {
                continue 'afresh;
            };
            meanwhile.push(changes);
        }
        drop(ledger);
        (meanwhile.iter()).for_each(|changes| update.add(pool, changes));
        return update;
    }
}
