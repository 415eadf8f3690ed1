//! Copies saved bytes to a new segment, and once that is synced points the index at it. The old places
//! are freed like any that have fallen out of use.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::buffer::BUFFER_BYTES;
use crate::catalog::Change;
use crate::errand::Errands;
use crate::error::Error;
use crate::frame::HEADER_BYTES;
use crate::index::{Extent, STEP_ITEMS, SegmentId, VolumeId};
use crate::read::fetch;
use crate::segment::table::Entry;
use crate::segment::{Writer, moved};
use crate::storage::Storage;

/// The search for extents ends with the one that reaches either.
#[derive(Clone, Copy)]
pub struct Limit {
    pub extents: usize,
    pub bytes: u64,
}

/// Extents to move, and the count of a version that has them all.
#[derive(Default)]
pub struct Found {
    pieces: Vec<(Entry, Extent)>,
    count: u64,
    /// The limit has left none out.
    pub is_all: bool,
}

/// Returns how many extents it has moved, unless a write failed. The old places then stand, and the
/// volume's next write meets the cause.
pub fn relocate(storage: &Arc<Storage>, volume: VolumeId, found: &Found) -> Option<usize> {
    let mut writer = None;
    let moves = copy(storage, volume, &mut writer, found).ok();
    let (count, mut ledger) = (moves.as_ref().map(Vec::len), storage.ledger.lock());
    if storage.volumes[volume].gone.load(Relaxed) {
        // It was given up while this hung.
        return None;
    }
    if let Some(Writer { id, end, .. }) = writer {
        ledger.catalog.space.place(id, Some(volume));
        ledger.catalog.extend_segment(id, 0);
        let mut moves = moves.unwrap_or_default().into_iter();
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
    count
}

/// With `anchors`, it includes the empty flows that have none.
pub fn find(
    storage: &Storage,
    segments: &BTreeSet<SegmentId>,
    anchors: bool,
    limit: Limit,
) -> Found {
    let (mut found, mut bytes, mut after) = (Found::default(), 0, None);
    while anchors || !segments.is_empty() {
        let (ledger, mut last) = (storage.ledger.lock_last(), None);
        found.count = ledger.catalog.version.count;
        for (key, flow) in ledger.catalog.index.flows_after(after).take(STEP_ITEMS) {
            let adrift = (anchors && ledger.catalog.space.is_adrift(&flow))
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
                if found.pieces.len() == limit.extents || bytes >= limit.bytes {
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
            None => writer.insert(Writer::create(disk, storage.new_segment())?),
        };
        let entries = Vec::from_iter(starts.iter().map(|(entry, ..)| *entry));
        let (segment, start) = (writer.id, writer.end);
        let frame = moved::seal(&mut buffer, segment, found.count, &entries);
        let onto = &storage.volumes[volume];
        onto.way.make_way(frame.len());
        let frames = ([frame].into_iter(), usize::MAX);
        let written = writer.append(disk, frames, |_| {})?.bytes as u64;
        onto.measure_free();
        onto.copied_bytes.fetch_add(written, Relaxed);
        moves.extend(starts.into_iter().map(|(entry, from, at)| Change::Move {
            key: entry.key,
            from,
            segment,
            position: start + at,
        }));
    }
    Ok(moves)
}
