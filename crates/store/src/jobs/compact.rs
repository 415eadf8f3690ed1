//! Moves what is left in sparse segments to a new one, so that they can be removed.
//!
//! Punching frees only whole blocks, and some file systems cannot do it. Without this, a few small
//! flows could hold any amount of space.
//!
//! `journal/store-space.md` has the measurements behind its numbers.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use tagflow_protocol::FlowKey;

use crate::buffer::BUFFER_BYTES;
use crate::catalog::Change;
use crate::frame::{self, HEADER_BYTES};
use crate::index::{Extent, STEP_ITEMS, SegmentId};
use crate::segment::Writer;
use crate::storage::Storage;
use crate::volume::VolumeId;
use crate::{Error, fetch};

/// The most that one compaction moves. Segments that it leaves unfinished are offered again.
const MOST_EXTENTS: usize = 1 << 16;
const MOST_BYTES: u64 = 32 << 20;

/// A frame of moved bytes lists no piece, so recovery never takes them for new ones.
const EMPTY_TABLE: [u8; 1] = [0];

pub fn compact(storage: &Storage, volume: VolumeId) {
    let segments = storage.ledger.lock().catalog.space.take_sparse();
    let (extents, mut writer) = (find(storage, &segments), None);
    // After an error the old places stand, and the volume's next write meets the cause.
    let moves = copy(storage, volume, &mut writer, &extents).unwrap_or_default();

    let mut ledger = storage.ledger.lock();
    if let Some(Writer { id, end, .. }) = writer {
        ledger.catalog.space.place(id, Some(volume));
        ledger.record(Change::Segment { id, end });
        let mut moves = moves.into_iter();
        while moves.len() > 0 {
            (moves.by_ref().take(STEP_ITEMS)).for_each(|change| ledger.record(change));
            storage.meters.compactions.fetch_add(1, Relaxed);
            drop(ledger);
            ledger = storage.ledger.lock_last();
        }
        ledger.catalog.space.close(id);
    }
    let more = ledger.catalog.space.is_worth_compacting();
    let mut queue = storage.settle(ledger);
    queue.seats[volume].end_write();
    (queue.compacting, queue.compaction_wanted) = (false, more);
}

fn find(storage: &Storage, segments: &BTreeSet<SegmentId>) -> Vec<(FlowKey, Extent)> {
    let (mut found, mut bytes, mut after) = (Vec::new(), 0, None);
    loop {
        let (ledger, mut last) = (storage.ledger.lock_last(), None);
        for (key, flow) in ledger.catalog.index.flows_after(after).take(STEP_ITEMS) {
            for extent in (flow.extents.iter()).filter(|e| segments.contains(&e.segment)) {
                bytes += u64::from(extent.length);
                found.push((key, *extent));
                if found.len() == MOST_EXTENTS || bytes >= MOST_BYTES {
                    return found;
                }
            }
            last = Some(key);
        }
        if last.is_none() {
            return found;
        }
        after = last;
    }
}

fn copy(
    storage: &Storage,
    volume: VolumeId,
    writer: &mut Option<Writer>,
    mut extents: &[(FlowKey, Extent)],
) -> Result<Vec<Change<'static>>, Error> {
    let disk = &*storage.volumes[volume].disk;
    let (mut buffer, mut moves) = (storage.pool.take(BUFFER_BYTES, false), Vec::new());
    while !extents.is_empty() && !storage.stopped.load(Relaxed) {
        let mut room = BUFFER_BYTES - HEADER_BYTES - EMPTY_TABLE.len();
        let fits = |(_, extent): &&(FlowKey, Extent)| {
            let left = room.checked_sub(extent.length as usize);
            left.inspect(|left| room = *left).is_some()
        };
        let count = extents.iter().take_while(fits).count();
        let group = extents.split_off(..count).expect("they were counted");
        let (mut end, mut starts) = (HEADER_BYTES, Vec::new());
        // A damaged extent stays where it is, for its reader to find.
        for (key, from, bytes) in fetch::read_sound(storage, group) {
            buffer[end..][..bytes.len()].copy_from_slice(&bytes);
            starts.push((key, from, end as u32));
            end += bytes.len();
        }
        if starts.is_empty() {
            continue;
        }
        let writer = match writer {
            Some(writer) => writer,
            None => writer.insert(Writer::create(disk, &storage.next_segment)?),
        };
        buffer[end..][..EMPTY_TABLE.len()].copy_from_slice(&EMPTY_TABLE);
        let (segment, start, data_bytes) = (writer.id, writer.end, end - HEADER_BYTES);
        let frame = frame::seal(&mut buffer, segment, 0, data_bytes, EMPTY_TABLE.len());
        writer.append(disk, [frame].into_iter())?;
        moves.extend(starts.into_iter().map(|(key, from, at)| Change::Move {
            key,
            from,
            segment,
            position: start + at,
        }));
    }
    Ok(moves)
}
