//! Moves the bytes of a volume that is being [removed](crate::storage::removal) to another, a segment's worth at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::relocate::{Limit, find, relocate};
use crate::index::{SegmentId, VolumeId};
use crate::storage::Storage;

pub fn evacuate(storage: &Arc<Storage>, onto: VolumeId) {
    let heir = &storage.volumes[onto];
    heir.measure_free();
    let room = storage.offer_of(onto);
    let (mut is_tried, mut bytes) = (false, 0);
    if let Some((from, segments, needed)) = choose(storage).filter(|_| room > 0) {
        bytes = needed.min(room);
        heir.moving_bytes.fetch_add(bytes, Relaxed);
        // Only a shortage of room divides a segment, so that what cannot be read hides nothing behind it.
        let limit = Limit {
            extents: usize::MAX,
            bytes: room,
        };
        let found = find(storage, &segments, false, limit);
        is_tried = relocate(storage, onto, &found).is_some() && found.is_all;
        let from = &storage.volumes[from];
        if let Some(leave) = (from.leave.lock().as_mut()).filter(|_| is_tried) {
            segments.into_iter().for_each(|id| leave.note_tried(id));
        }
    }
    let mut queue = storage.settle(storage.ledger.lock());
    heir.end_move(bytes);
    queue.seats[onto].end_write();
    queue.compacting.take_if(|it| *it == onto);
    // If it could not go on, the next tidying has it try again.
    queue.evacuation_wanted = is_tried;
}

/// A volume, its next segments, and the most that their bytes take elsewhere.
fn choose(storage: &Storage) -> Option<(VolumeId, BTreeSet<SegmentId>, u64)> {
    // A full store may pass its cap by one segment, which it then gives back.
    let (under_cap, may_borrow) = (storage.under_cap(), storage.borrowed_bytes() == 0);
    let most = under_cap.min(storage.options.segment_bytes.into());
    let ledger = storage.ledger.lock();
    let mut answering = (storage.volumes.iter().enumerate()).filter(|it| !it.1.watch.is_hung());
    answering.find_map(|(from, volume)| {
        let leave = volume.leave.lock();
        let (leave, mut segments, mut bytes) = (leave.as_ref()?, BTreeSet::new(), 0);
        for (id, more) in (ledger.catalog.space.movable_on(from)).filter(|it| leave.is_due(it.0)) {
            let is_first = segments.is_empty() && (may_borrow || more <= under_cap);
            if bytes + more > most && !is_first {
                break;
            }
            segments.insert(id);
            bytes += more;
        }
        (!segments.is_empty()).then_some((from, segments, bytes))
    })
}
