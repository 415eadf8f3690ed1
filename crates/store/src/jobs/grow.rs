//! Gives a segment in memory its next huge pages, while other segments take the writes.
//!
//! `journal/store-threads.md` has the measurements behind its numbers.

use std::sync::atomic::Ordering::Relaxed;

use crate::buffer::LEAST_STREAMING_BYTES;
use crate::seat::Seat;
use crate::segment::Writer;
use crate::storage::Storage;
use crate::volume::VolumeId;

/// Each step waits for every core.
const STEP_BYTES: u32 = 32 << 20;
/// One keeps up with a fast link, unless a core is away.
const MOST_GROWING: usize = 2;
/// Nothing counts the pages that are not yet written, so they are taken only from plenty.
const PLENTY_BYTES: u64 = 4 << 30;

/// Takes back a writer that has just written `bytes`.
pub fn hand_back(
    storage: &Storage,
    (volume, seat): (VolumeId, &mut Seat),
    writer: Writer,
    bytes: usize,
) {
    let is_worth_it = seat.in_memory
        && bytes >= LEAST_STREAMING_BYTES
        && writer.wants_pages(storage.options.segment_bytes)
        && storage.options.capacity_bytes.is_none()
        && storage.volumes[volume].available_bytes.load(Relaxed) > PLENTY_BYTES;
    if is_worth_it && seat.growing < MOST_GROWING && knob("STEP", 32) > 0 {
        seat.growing += 1;
        seat.to_grow.push(writer);
    } else if writer.has_pages() {
        seat.writers.push(writer);
    } else {
        let below = seat.writers.iter().position(Writer::has_pages);
        (seat.writers).insert(below.unwrap_or(seat.writers.len()), writer);
    }
}

fn knob(name: &str, default: u32) -> u32 {
    static K: std::sync::OnceLock<u32> = std::sync::OnceLock::new();
    *K.get_or_init(|| std::env::var(name).map_or(default, |v| v.parse().unwrap()))
}

pub fn grow(storage: &Storage, volume: VolumeId, mut writer: Writer) {
    writer.grow(
        STEP_BYTES / 32 * knob("STEP", 32),
        storage.options.segment_bytes,
    );
    let seat = &mut storage.queue.lock().seats[volume];
    seat.growing -= 1;
    seat.writers.push(writer);
}
