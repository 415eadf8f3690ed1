//! Moves what is left in sparse segments to a new one, so that they can be removed.
//!
//! Punching frees only whole blocks, and some file systems cannot do it. Without this, a few small
//! flows could hold any amount of space.
//!
//! `journal/store-space.md` has the measurements behind its numbers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::relocate::{Limit, find, relocate};
use crate::event::Event;
use crate::index::VolumeId;
use crate::storage::Storage;

/// The most that one compaction moves. Segments that it leaves unfinished are offered again.
const LIMIT: Limit = Limit {
    extents: 1 << 16,
    bytes: 32 << 20,
};

pub fn compact(storage: &Arc<Storage>, volume: VolumeId) {
    let onto = &storage.volumes[volume];
    onto.measure_free();
    // The journal, and other programs, need some of a disk that is nearly full.
    let available = onto.available_bytes.load(Relaxed) / 2;
    let room = storage.under_cap().min(available);
    let answers = |of: VolumeId| !storage.volumes[of].watch.is_hung();
    let mut ledger = storage.ledger.lock();
    let space = &mut ledger.catalog.space;
    if storage.is_squeezed() {
        space.squeeze(room, answers);
    }
    let writing = storage.writing_bytes();
    let enough = u64::from(storage.options.segment_bytes);
    let (mut segments, mut bytes) =
        space.take_sparse(room.saturating_sub(writing), enough, answers);
    if bytes == 0 && writing + storage.borrowed_bytes() == 0 && space.is_worth_compacting() {
        // Only a segment from before the cap can outgrow the room that is kept for this. To pass the cap
        // for a moment is the one way to get its space back.
        (segments, bytes) = space.take_sparse(available, 1, answers);
    }
    if let Some(needed) = space.least_rewrite_bytes().filter(|&it| it > available)
        && !std::mem::replace(&mut space.has_told_of_rewrite, true)
    {
        storage.post(vec![Event::Notice(format!(
            "the upgrade's rewrite of old segments waits for {} free bytes in {}: until its .to-rewrite \
             files are gone, their flows cannot be found without the journal",
            2 * needed,
            onto.disk.name()
        ))]);
    }
    let anchors = onto.can_grow() && std::mem::take(&mut space.lacks_anchors);
    onto.moving_bytes.fetch_add(bytes, Relaxed);
    drop(ledger);
    let found = find(storage, &segments, anchors, LIMIT);
    let moved = relocate(storage, volume, &found);
    let is_done = moved.is_some() && (0..storage.volumes.len()).all(answers);
    let is_stuck = moved.unwrap_or(0) == 0;

    let mut ledger = storage.ledger.lock();
    let space = &mut ledger.catalog.space;
    space.lacks_anchors |= anchors && !(is_done && found.is_all);
    // One that it did not reach has not changed, so nothing else would offer it.
    let is_unfinished = !is_done || !(found.is_all || is_stuck);
    (segments.iter().filter(|_| is_unfinished)).for_each(|&id| space.offer(id));
    (segments.iter().filter(|_| is_stuck)).for_each(|&id| space.set_padding(id, 0));
    // If it could do nothing, the next tidying has it try again.
    let more = is_done && bytes > 0 && (space.is_worth_compacting() || storage.is_squeezed());
    let mut queue = storage.settle(ledger);
    onto.end_move(bytes);
    queue.seats[volume].end_write();
    queue.compacting.take_if(|onto| *onto == volume);
    queue.compaction_wanted = more;
}
