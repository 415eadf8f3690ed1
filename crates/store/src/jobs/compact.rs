//! Moves what is left in sparse segments to a new one, so that they can be removed.
//!
//! Punching frees only whole blocks, and some file systems cannot do it. Without this, a few small
//! flows could hold any amount of space.
//!
//! `journal/store-space.md` has the measurements behind its numbers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::buffer::BUFFER_BYTES;
use crate::catalog::{Change, Entry};
use crate::errand::Errands;
use crate::frame::HEADER_BYTES;
use crate::index::{Extent, STEP_ITEMS, SegmentId};
use crate::segment::Writer;
use crate::storage::Storage;
use crate::volume::VolumeId;
use crate::{Error, Event, fetch, moved};

/// The most that one compaction moves. Segments that it leaves unfinished are offered again.
const MOST_EXTENTS: usize = 1 << 16;
const MOST_BYTES: u64 = 32 << 20;

/// Extents to move, and the count of a version that has them all.
#[derive(Default)]
struct Found {
    pieces: Vec<(Entry, Extent)>,
    count: u64,
    /// None was left for lack of room in one compaction.
    is_all: bool,
}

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
    let (found, mut writer) = (find(storage, &segments, anchors), None);
    // After an error the old places stand, and the volume's next write meets the cause.
    let moves = copy(storage, volume, &mut writer, &found);
    let is_done = moves.is_ok() && (0..storage.volumes.len()).all(answers);
    let moves = moves.unwrap_or_default();
    let is_stuck = moves.is_empty();

    let mut ledger = storage.ledger.lock();
    if let Some(Writer { id, end, .. }) = writer {
        ledger.catalog.space.place(id, Some(volume));
        ledger.catalog.extend_segment(id, 0);
        let mut moves = moves.into_iter();
        while moves.len() > 0 {
            (moves.by_ref().take(STEP_ITEMS)).for_each(|change| ledger.record(change));
            storage.meters.compactions.fetch_add(1, Relaxed);
            drop(ledger);
            ledger = storage.ledger.lock_last();
        }
        // Last, so that a start from a journal that lacks some of the moves reads them from the frames.
        ledger.record(Change::Segment { id, end });
        ledger.catalog.space.close(id);
    }
    let space = &mut ledger.catalog.space;
    space.lacks_anchors |= anchors && !(is_done && found.is_all);
    // One that it did not reach has not changed, so nothing else would offer it.
    let is_unfinished = !is_done || !(found.is_all || is_stuck);
    (segments.iter().filter(|_| is_unfinished)).for_each(|&id| space.offer(id));
    (segments.iter().filter(|_| is_stuck)).for_each(|&id| space.set_padding(id, 0));
    // If it could do nothing, the next tidying has it try again.
    let more = is_done && bytes > 0 && (space.is_worth_compacting() || storage.is_squeezed());
    let mut queue = storage.settle(ledger);
    onto.moving_bytes.fetch_sub(bytes, Relaxed);
    queue.seats[volume].end_write();
    queue.compacting.take_if(|onto| *onto == volume);
    queue.compaction_wanted = more;
}

/// With `anchors`, it includes the empty flows that have none.
fn find(storage: &Storage, segments: &BTreeSet<SegmentId>, anchors: bool) -> Found {
    let (mut found, mut bytes, mut after) = (Found::default(), 0, None);
    while anchors || !segments.is_empty() {
        let (ledger, mut last) = (storage.ledger.lock_last(), None);
        found.count = ledger.catalog.version.count;
        for (key, flow) in ledger.catalog.index.flows_after(after).take(STEP_ITEMS) {
            let adrift = (anchors && ledger.catalog.space.is_adrift(flow))
                .then(|| flow.anchor.as_deref().copied().unwrap_or_default());
            let placed = flow.places().filter(|e| segments.contains(&e.segment));
            for extent in placed.chain(&adrift) {
                bytes += u64::from(extent.length);
                let entry = Entry {
                    key,
                    meta: flow.meta,
                    offset: extent.offset,
                    length: extent.length,
                    checksum: extent.checksum,
                };
                found.pieces.push((entry, *extent));
                if found.pieces.len() == MOST_EXTENTS || bytes >= MOST_BYTES {
                    return found;
                }
            }
            last = Some(key);
        }
        if last.is_none() {
            break;
        }
        after = last;
    }
    found.is_all = true;
    found
}

fn copy(
    storage: &Arc<Storage>,
    volume: VolumeId,
    writer: &mut Option<Writer>,
    found: &Found,
) -> Result<Vec<Change<'static>>, Error> {
    let (disk, mut extents) = (&*storage.volumes[volume].disk, &found.pieces[..]);
    let (mut buffer, mut moves) = (storage.pool.take(BUFFER_BYTES, false), Vec::new());
    let errands = Errands::default();
    while !extents.is_empty() && !storage.stopped.load(Relaxed) {
        let mut room = BUFFER_BYTES - moved::LEAD_BYTES;
        let fits = |(_, extent): &&(Entry, Extent)| {
            let left = room.checked_sub(extent.length as usize + Entry::BYTES);
            left.inspect(|left| room = *left).is_some()
        };
        let count = extents.iter().take_while(fits).count();
        let group = extents.split_off(..count).expect("they were counted");
        let (mut end, mut starts) = (HEADER_BYTES, Vec::new());
        let (empty, filled): (Vec<_>, Vec<_>) = group.iter().partition(|it| it.1.length == 0);
        starts.extend(empty.into_iter().map(|(entry, at)| (entry, at, end as u32)));
        // A damaged extent stays where it is, for its reader to find.
        for (entry, from, bytes) in fetch::read_sound(storage, &errands, &filled) {
            buffer[end..][..bytes.len()].copy_from_slice(&bytes);
            starts.push((entry, from, end as u32));
            end += bytes.len();
        }
        if starts.is_empty() {
            continue;
        }
        let writer = match writer {
            Some(writer) => writer,
            None => writer.insert(Writer::create(disk, &storage.next_segment)?),
        };
        let entries = Vec::from_iter(starts.iter().map(|(entry, ..)| *entry));
        let (segment, start) = (writer.id, writer.end);
        let frame = moved::seal(&mut buffer, segment, found.count, &entries);
        writer.append(disk, [frame].into_iter())?;
        moves.extend(starts.into_iter().map(|(entry, from, at)| Change::Move {
            key: entry.key,
            from,
            segment,
            position: start + at,
        }));
    }
    Ok(moves)
}
