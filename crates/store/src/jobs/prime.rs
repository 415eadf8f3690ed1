//! Writes zeros ahead of a volume's small writes.

use std::sync::atomic::Ordering::Relaxed;

use super::land::land;
use super::tidy::HOLE_SHARE;
use crate::disk::BLOCK;
use crate::error::Error;
use crate::index::{SegmentId, VolumeId};
use crate::queue::landing::{Landing, Reach};
use crate::queue::seat::Part;
use crate::segment::primed::STEP_BYTES;
use crate::segment::{self, Writer, blank};
use crate::storage::Storage;

/// Adds a step of zeros to the writer's segment, or begins one. Nothing waits for this, so where room is short
/// the segment is closed instead.
pub fn prime(storage: &Storage, volume: VolumeId, mut writer: Option<Writer>) {
    let id = (writer.as_ref()).map_or_else(|| storage.new_segment(), |writer| writer.id);
    let outcome = add_zeros(storage, volume, id, &mut writer);
    storage.volumes[volume].measure_free();

    let mut ledger = storage.ledger.lock();
    match &writer {
        Some(writer) => ledger.catalog.space.note_salt(id, writer.layout),
        None => ledger.catalog.space.blanks.forget(id),
    }
    drop(ledger);
    let is_last = !matches!(outcome, Ok(true));
    let landing = Landing {
        volume,
        segment: writer.as_ref().map(|it| Reach::of(it, is_last)),
        saved: None,
        writing_bytes: 0,
    };
    let _spent = writer.take_if(|_| is_last);
    let mut queue = storage.queue.lock();
    queue.seats[volume].end_priming(writer);
    if let Some(error) = outcome.err().filter(|error| !error.is_full()) {
        storage.fail(&mut queue, volume, Part::Segments, &error);
    }
    land(storage, queue, landing);
}

/// Returns whether there was room for them.
fn add_zeros(
    storage: &Storage,
    volume: VolumeId,
    id: SegmentId,
    writer: &mut Option<Writer>,
) -> Result<bool, Error> {
    let (own, pool, block) = (&storage.volumes[volume], &storage.pool, BLOCK as u32);
    let start = writer.as_ref().map_or(0, Writer::primed_end);
    let limit = storage.segment_limit(volume) as u32 / block * block;
    let length = limit.min(start + STEP_BYTES);
    let allowance = storage.free_bytes().min(storage.offer_of(volume)) / HOLE_SHARE;
    if length < start + 2 * block
        || !(storage.ledger.lock().catalog.space.blanks).prime(volume, id, length, allowance)
    {
        return Ok(false);
    }
    let disk = &*own.disk;
    own.way.make_way((length - start) as usize);
    match writer {
        Some(writer) => writer.prime(disk, pool, length)?,
        None => {
            let made = Writer::primed(disk, pool, id, length).inspect_err(|_| {
                for name in [blank::name(id), segment::name(id)] {
                    let _ = disk.remove(&name);
                }
            });
            *writer = Some(made?);
        }
    }
    own.bytes_written
        .fetch_add((length - start).into(), Relaxed);
    Ok(true)
}
