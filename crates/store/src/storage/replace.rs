//! Notices that a disk has failed or been replaced, where no write would.
//!
//! A mend takes up the new one, but waits for the jobs on the old. If that hangs they may never end. So those are
//! written off, and what they hold is taken back (`journal/bugs/hung-disk-is-not-replaced.md`).

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::directory::watch;
use crate::error::{Context, Error};
use crate::index::VolumeId;
use crate::queue::seat::{Part, Seat};
use crate::storage::{Storage, crew};

/// Starts a mend if the volume's directory cannot be synced, as when its file system has shut down or
/// its path leads elsewhere.
pub fn inspect(storage: &Arc<Storage>, number: VolumeId) {
    let volume = &storage.volumes[number];
    if !volume.is_up() || volume.inspections.fetch_add(1, SeqCst) > 0 {
        return;
    }
    let shared = storage.clone();
    storage.gauges.run(move || {
        let volume = &shared.volumes[number];
        loop {
            let asked = volume.inspections.load(SeqCst);
            if let Err(error) = volume.disk.sync().to("use", &volume.disk.name()) {
                let mut queue = shared.queue.lock();
                shared.fail(&mut queue, number, Part::Segments, &error);
                crew::schedule(&shared, queue);
                shared.announce();
            }
            if volume.inspections.fetch_sub(asked, SeqCst) == asked {
                return;
            }
        }
    });
    storage.keep_watch();
}

/// Gives up on a disk that hangs, if it has been replaced. Looks on another thread, since whatever is mounted there now may hang too.
pub fn probe(storage: &Arc<Storage>, volume: VolumeId) {
    if storage.volumes[volume].probing.swap(true, SeqCst) {
        return;
    }
    let shared = storage.clone();
    storage.gauges.run(move || {
        if shared.volumes[volume].disk.is_replaced() {
            start_afresh(&shared, volume);
        }
        shared.volumes[volume].probing.store(false, SeqCst);
    });
}

fn start_afresh(storage: &Arc<Storage>, number: VolumeId) {
    let (volume, mut queue) = (&storage.volumes[number], storage.queue.lock());
    let Seat { jobs, landing, .. } = queue.seats[number];
    if storage.stopped.load(Relaxed) || landing > 0 || !volume.watch.write_off(jobs) {
        return;
    }
    // It takes no job until the old disk has been let go.
    let mut seat = Seat::new(&*volume.disk, None);
    (seat.mending, seat.reclaiming) = (true, true);
    seat.duty = queue.seats[number].duty;
    let old = std::mem::replace(&mut queue.seats[number], seat);
    queue.roll.workers -= jobs;
    queue.compacting.take_if(|onto| *onto == number);
    for flight in &mut queue.flights {
        flight.attempt.take_if(|(last, _)| *last == number);
    }
    let error = Error::Io {
        action: "use it".into(),
        cause: watch::hang(),
    };
    for part in [Part::Segments, Part::Journal] {
        storage.fail(&mut queue, number, part, &error);
    }
    volume.moving_bytes.store(0, Relaxed);
    volume.copied_bytes.store(0, Relaxed);
    volume.writing_bytes.store(0, Relaxed);
    volume.measuring.store(false, SeqCst);
    drop(queue);
    volume.disk.detach();
    storage.stuck.forget(number);
    volume.way.clear();

    let mut ledger = storage.ledger.lock();
    ledger.catalog.space.close_all_on(number);
    let mut queue = storage.settle(ledger);
    let seat = &mut queue.seats[number];
    (seat.mending, seat.reclaiming) = (false, false);
    crew::schedule(storage, queue);
    // Even to close its files may hang.
    storage.gauges.run(move || drop(old));
}
