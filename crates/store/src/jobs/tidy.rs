//! Gives back space and memory, and watches for volumes that have stopped answering.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::apply_queued;
use crate::buffer::BUFFER_BYTES;
use crate::catalog::ledger::Ledger;
use crate::catalog::space::Reclaim;
use crate::disk::BLOCK;
use crate::index::{SegmentId, VolumeId};
use crate::queue::Queue;
use crate::queue::seat::Seat;
use crate::read::probe::follow_hang;
use crate::segment::blank::{self, Allowance};
use crate::segment::punch::punch;
use crate::segment::{self, Writer};
use crate::storage::{Storage, crew, removal, replace};

/// A punch is slow and holds up the file's other I/O. So holes wait this many tidyings, in which
/// most merge or go with their whole segment.
pub const HOLE_TIDYINGS: u32 = 4;

/// Holes that are this fraction of the free space are punched at once, and blanks take no more either.
pub const HOLE_SHARE: u64 = 32;

/// With less free space than this the store keeps looking, since others may free some.
const LOW_SPACE: u64 = 64 << 20;

/// A start may use any copy of the journal, so none that works may still point at what is freed, or
/// lack a change that a reported piece counts on.
pub fn release(storage: &Storage, now: Instant, ledger: &mut Ledger, queue: &mut Queue) {
    let known = queue.journaled_by_all(now);
    while let Some((_, of, reclaim)) = ledger.reclaims.pop_front_if(|first| first.0 <= known) {
        queue.seats[of].reclaims.push(reclaim);
    }
    storage.post(ledger.shared(known));
    if let Some(awaited) = ledger.awaited_of_all() {
        let behind = (queue.seats.iter_mut()).filter(|seat| seat.journaled < awaited);
        behind.for_each(|seat| seat.catch_up_at = Some(now));
        queue.tidy_soon();
    }
}

/// Only a store that is writing keeps blanks.
pub fn blank_allowance(storage: &Storage, free_bytes: u64) -> Allowance {
    let has_written = |seat: &Seat| seat.wrote_at.is_some_and(|at| at.elapsed() < blank::LIFE);
    let is_writing = storage.queue.lock().seats.iter().any(has_written);
    let block = BLOCK as u32;
    Allowance {
        length: (storage.options.segment_bytes / block).max(2) * block,
        total_bytes: if is_writing {
            free_bytes / HOLE_SHARE
        } else {
            0
        },
    }
}

pub fn reclaim(storage: &Storage, volume: VolumeId, reclaims: Vec<Reclaim>) {
    let disk = &*storage.volumes[volume].disk;
    let mut removed = Vec::new();
    for reclaim in reclaims
        .iter()
        .take_while(|_| !storage.stopped.load(Relaxed))
    {
        match reclaim {
            // If this fails, the file is found again by the next mend or start.
            Reclaim::Remove(id) => {
                let _ = disk.remove(&segment::opaque_name(*id));
                removed.extend(disk.remove(&segment::name(*id)).is_ok().then_some(*id));
            }
            Reclaim::Reuse(id, length) => make_blank(storage, volume, *id, *length),
            Reclaim::RemoveBlank(former) => _ = disk.remove(&blank::name(*former)),
            Reclaim::Punch(id, holes) => {
                let layout = storage.ledger.lock().catalog.space.layout(*id);
                let punched = punch(disk, &storage.pool, (*id, layout), holes);
                let mut ledger = storage.ledger.lock();
                ledger
                    .catalog
                    .space
                    .punched(*id, &punched, disk.keeps_holes());
                drop(storage.settle(ledger));
            }
        }
        if let Reclaim::Remove(id) | Reclaim::Reuse(id, _) = *reclaim {
            let salt = storage.ledger.lock().catalog.space.salts.remove(&id);
            let _ = salt.map(|salt| disk.remove(&segment::salt_name(id, salt)));
        }
        storage.volumes[volume].measure_free();
        storage.announce();
    }
    removed.retain(|id| storage.ledger.lock().catalog.inherited.contains_key(id));
    if !removed.is_empty() && disk.sync().is_ok() {
        let inherited = &mut storage.ledger.lock().catalog.inherited;
        removed.iter().for_each(|id| _ = inherited.remove(id));
    }
    storage.queue.lock().seats[volume].reclaiming = false;
}

fn make_blank(storage: &Storage, volume: VolumeId, id: SegmentId, length: u32) {
    let disk = &*storage.volumes[volume].disk;
    if blank::make(disk, &storage.pool, id, length).is_ok() {
        return storage.ledger.lock().catalog.space.blanks.note_made(id);
    }
    for name in [segment::name(id), blank::name(id)] {
        let _ = disk.remove(&name);
    }
    let mut ledger = storage.ledger.lock();
    ledger.catalog.space.blanks.forget(id);
    drop(storage.settle(ledger));
}

/// Frees what large discards have left in the index.
pub fn sweep(storage: &Storage) {
    while storage.ledger.lock_last().catalog.sweep() && !storage.stopped.load(Relaxed) {}
    storage.settle(storage.ledger.lock()).sweeping = false;
}

pub fn tidy(storage: &Arc<Storage>) {
    let (mut low, mut busy) = (false, false);
    for (number, volume) in storage.volumes.iter().enumerate() {
        let mut queue = storage.queue.lock();
        let waiting = !queue.backlog.batches.is_empty() || !queue.flights.is_empty();
        volume.full.fetch_and(waiting, Relaxed);
        if volume.watch.tick() {
            queue.compacting.take_if(|onto| *onto == number);
            storage.notice(number, format_args!("has stopped answering"));
        }
        drop(queue);
        if volume.watch.is_hung() {
            // No write may wait for that to be won back.
            let mut ledger = storage.ledger.lock();
            ledger.catalog.space.forget_padding(number);
            drop(storage.settle(ledger));
            replace::probe(storage, number);
            follow_hang(storage, number);
        }
        removal::advance(storage, number);
        busy |= !volume.watch.is_idle();
        low |= volume.available_bytes.load(Relaxed) < LOW_SPACE;
    }
    if storage.queue.lock().changes.unapplied.bytes > BUFFER_BYTES {
        // No commit is taking them. In the catalog, later changes replace earlier ones.
        drop(apply_queued(storage, storage.ledger.lock()));
    }
    let retired = retire(storage);
    if low {
        storage.measure(Duration::ZERO);
    }
    storage.recent.lock().expire(Instant::now());
    let has_buffers = storage.pool.trim();
    let mut queue = storage.queue.lock();
    queue.tidying = false;
    if has_buffers || low || busy {
        queue.tidy_soon();
    }
    if !retired.is_empty() {
        // Even to close a file may hang, and the next tidying must not wait for that.
        crew::schedule(storage, queue);
    }
}

/// Closes the idle writers' segments that are due for it, and starts on holes and sparse segments.
fn retire(storage: &Storage) -> Vec<Writer> {
    let mut ledger = storage.ledger.lock();
    let holes = ledger.catalog.space.may_have_holes();
    let (unused, unfilled) = ledger
        .catalog
        .space
        .blanks
        .expire(storage.free_bytes() / HOLE_SHARE);
    // The rest of an unfilled blank has already waited as long as a hole may.
    ledger.holes_age += if unfilled.is_empty() {
        u32::from(holes)
    } else {
        HOLE_TIDYINGS
    };
    let punching = ledger.holes_age >= HOLE_TIDYINGS;
    let space = &mut ledger.catalog.space;
    let squeezing = storage.is_squeezed();
    let compacting = space.is_worth_compacting() || (squeezing && space.can_squeeze());

    let (mut queue, mut retired) = (storage.queue.lock(), Vec::new());
    for volume in 0..queue.seats.len() {
        retired.extend(queue.take_writers(volume, |writer| {
            // A primed segment is worth keeping for its zeros, even if its frames are not.
            unfilled.contains(&writer.id)
                || space.is_in_the_way(writer.id, punching, squeezing)
                || (writer.primed_to.is_none() && space.is_wasteful(writer.id))
        }));
    }
    for writer in &retired {
        space.close(writer.id);
    }
    for &(volume, former) in &unused {
        queue.seats[volume]
            .reclaims
            .push(Reclaim::RemoveBlank(former));
    }
    if punching || !retired.is_empty() || !unused.is_empty() {
        queue.commit_within(Duration::ZERO);
    }
    if holes || !space.blanks.is_empty() {
        queue.tidy_soon();
    }
    queue.compaction_wanted = compacting;
    release(storage, Instant::now(), &mut ledger, &mut queue);
    retired
}
