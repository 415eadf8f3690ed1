//! Readies the spare file of a large journal while commits go on in the other. A snapshot of a
//! million flows takes a quarter of a second, which no record may wait for.

use std::time::Instant;

use crate::index::VolumeId;
use crate::journal::Renewal;
use crate::storage::{Storage, snapshot};

pub fn renew(storage: &Storage, volume: VolumeId, renewal: Renewal) {
    let mut spare = renewal.spare.lock().expect("no holder panics");
    let draft = renewal.drafts.then(|| {
        spare.draft(&storage.pool, |spill| {
            let ledger = storage.ledger.lock();
            snapshot::take_with(storage, ledger, |l| &mut l.drafts[volume].since, spill)
        })
    });
    if draft.is_none() {
        spare.fit();
    }
    let mut ledger = storage.ledger.lock();
    match draft.flatten() {
        Some(draft) => ledger.drafts[volume].update = Some(draft),
        None => ledger.drafts[volume].since = None,
    }
    let seat = &mut storage.queue.lock().seats[volume];
    (seat.renewing, seat.catch_up_at) = (false, Some(Instant::now()));
}
