//! The threads that do a store's disk work. They start when there is some and end when there is
//! none, so an idle store has no timer. One stays, since the system may refuse to start another.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::batch::Batch;
use crate::catalog::Frame;
use crate::error::Context;
use crate::journal::{Journal, Update};
use crate::queue::{Changes, Job, MOST_WRITERS, Queue, Slot, TIDY_PERIOD};
use crate::segment::{self, Writer};
use crate::space::Reclaim;
use crate::storage::{Ledger, Storage, Written};
use crate::{Error, Event};

/// One for each writer, one for the journal and one to reclaim, so that none waits for another.
const MOST_WORKERS: usize = MOST_WRITERS + 2;

/// With a backlog, this many frames share a sync.
const FRAMES_PER_SYNC: usize = 4;

/// The index goes to the journal at the latest after this long, or this much flow data. Recovery
/// reads whatever it lacks.
const INDEX_LINGER: Duration = Duration::from_secs(1);
const MOST_UNJOURNALED_BYTES: u64 = 128 << 20;

/// A punch is slow and holds up the file's other I/O. So holes wait this many tidyings, in which
/// most merge or go with their whole segment, unless they are this fraction of the free space.
const HOLE_TIDYINGS: u32 = 4;
const HOLE_SHARE: u64 = 32;

/// How often a write that waits for space tries again.
const FULL_RETRY: Duration = Duration::from_millis(20);

/// With less free space than this the store keeps looking, since others may free some.
const LOW_SPACE: u64 = 64 << 20;

/// Makes sure that a worker looks at the queue when its next job is due.
pub fn schedule(storage: &Arc<Storage>, queue: &mut MutexGuard<Queue>) {
    let now = Instant::now();
    let first = (queue.workers == 0).then_some(now);
    let Some(due) = first.or(queue.next_due(now)) else {
        return;
    };
    if queue.alarm.is_some_and(|alarm| alarm <= due.max(now)) || storage.stopped.load(Relaxed) {
        return;
    }
    // Waking a thread only to set its timer would double the wake-ups. A busy one soon looks.
    if due > now && queue.workers > queue.sleepers {
        return;
    }
    if queue.sleepers > 0 {
        queue.alarm = Some(now);
        storage.wake.notify_one();
    } else if queue.workers < MOST_WORKERS {
        queue.alarm = Some(now);
        queue.workers += 1;
        let worker = Worker(storage.clone());
        let builder = thread::Builder::new().name("store".into());
        let spawned = MutexGuard::unlocked(queue, || builder.spawn(move || worker.run()));
        if let Err(error) = spawned.to("start", "a disk thread") {
            queue.alarm = None;
            queue.workers -= 1;
            if queue.workers == 0 {
                MutexGuard::unlocked(queue, || storage.fail(error));
            }
        }
    }
}

struct Worker(Arc<Storage>);

impl Worker {
    fn run(self) {
        let storage = &self.0;
        let mut queue = storage.queue.lock();
        queue.alarm = None;
        let mut last_job = Instant::now();
        while !storage.stopped.load(Relaxed) {
            let now = Instant::now();
            if let Some(job) = queue.take_job(now) {
                schedule(storage, &mut queue);
                if let Err(error) = MutexGuard::unlocked(&mut queue, || self.work(job)) {
                    MutexGuard::unlocked(&mut queue, || storage.fail(error));
                }
                last_job = Instant::now();
                continue;
            }
            let unwatched = |due: &Instant| queue.alarm.is_none_or(|alarm| alarm > *due);
            let watch = queue.next_due(now).filter(unwatched);
            let until = watch.unwrap_or(last_job + TIDY_PERIOD);
            if until <= now && queue.workers > 1 {
                break;
            }
            queue.alarm = watch.or(queue.alarm);
            queue.sleepers += 1;
            let woken = match until > now || watch.is_some() {
                true => !storage.wake.wait_until(&mut queue, until).timed_out(),
                false => (storage.wake.wait(&mut queue), true).1,
            };
            queue.sleepers -= 1;
            if woken || queue.alarm.is_some_and(|alarm| alarm <= Instant::now()) {
                queue.alarm = None;
            }
        }
        queue.workers -= 1;
        if storage.stopped.load(Relaxed) {
            storage.wake.notify_all();
        }
    }

    fn work(&self, job: Job) -> Result<(), Error> {
        match job {
            Job::Write(slot, batch) => self.write(slot, batch)?,
            Job::Commit(journal, changes) => self.commit(journal, changes)?,
            Job::Reclaim(reclaims) => self.reclaim(&reclaims),
            Job::Tidy(slots) => self.tidy(slots),
        }
        Ok(())
    }

    fn write(&self, mut slot: Slot, first: Batch) -> Result<(), Error> {
        let storage = &self.0;
        let (mut next, mut written) = (Some(first), Vec::new());
        let (mut buffered_bytes, mut part) = (0, false);
        while let Some(batch) = next.take() {
            buffered_bytes += batch.bytes();
            part |= !batch.is_full();
            let Some(frame) = self.append_when_room(&mut slot, &batch)? else {
                return Ok(());
            };
            storage
                .meters
                .bytes_written
                .fetch_add((frame.end - frame.start).into(), Relaxed);
            written.push(Written::new(frame, batch, &mut storage.recent.lock()));
            if written.len() < FRAMES_PER_SYNC && !storage.stopped.load(Relaxed) {
                let mut queue = storage.queue.lock();
                next = queue.take_more(written[0].frame.first_piece);
                schedule(storage, &mut queue);
            }
        }
        self.timed(|| slot.iter_mut().try_for_each(|w| w.sync(&*storage.disk)))?;
        if slot
            .take_if(|writer| writer.end >= storage.options.segment_bytes)
            .is_some()
            && let Some(last) = written.last_mut()
        {
            last.ends_segment = true;
        }

        let mut ledger = storage.ledger.lock();
        ledger
            .written
            .extend(written.into_iter().map(|w| (w.frame.first_piece, w)));
        let mut queue = self.publish(ledger, Vec::new());
        queue.slots.push(slot);
        queue.backlog.writing_part &= !part;
        queue.buffered_bytes -= buffered_bytes;
        Ok(())
    }

    /// On a full disk, waits while records and discards go on. Gives `None` if the store stops.
    fn append_when_room(&self, slot: &mut Slot, batch: &Batch) -> Result<Option<Frame>, Error> {
        let storage = &self.0;
        let mut attempt = || {
            if storage.room() == 0 {
                return Ok(None);
            }
            let writer = match slot {
                Some(writer) => Ok(writer),
                None => {
                    Writer::create(&*storage.disk, &storage.next_segment).map(|w| slot.insert(w))
                }
            };
            match writer.and_then(|writer| writer.append(batch)) {
                Err(error) if error.is_full() => Ok(None),
                other => other.map(Some),
            }
        };
        let mut outcome = attempt();
        if matches!(outcome, Ok(None)) {
            storage.meters.stalled_writes.fetch_add(1, Relaxed);
            while matches!(outcome, Ok(None)) && !storage.stopped.load(Relaxed) {
                self.look_up();
                thread::sleep(FULL_RETRY);
                outcome = attempt();
            }
            storage.meters.stalled_writes.fetch_sub(1, Relaxed);
        }
        outcome
    }

    fn commit(&self, mut journal: Journal, changes: Changes) -> Result<(), Error> {
        let storage = &self.0;
        let (count, free_bytes) = (changes.list.len() as u64, storage.free_bytes());
        let mut ledger = storage.ledger.lock();
        changes
            .list
            .into_iter()
            .for_each(|change| ledger.record(change));
        let encoded = take(&mut ledger.unjournaled);
        ledger.unjournaled_data_bytes = 0;
        let update = if journal.is_oversized(&ledger.catalog) && count == 0 {
            Some(Update::snapshot(&storage.pool, &ledger.catalog))
        } else if encoded.is_empty() {
            None
        } else if journal.has_room(encoded.len()) {
            Some(Update::changes(&storage.pool, &encoded))
        } else {
            Some(Update::snapshot(&storage.pool, &ledger.catalog))
        };
        // Taken now, because only what is unused in the state being synced may go.
        let punch = ledger.holes_age >= HOLE_TIDYINGS
            || ledger.catalog.space.vacated_bytes >= free_bytes / HOLE_SHARE;
        let reclaims = ledger.catalog.space.take_reclaims(punch);
        if !ledger.catalog.space.may_have_holes() {
            ledger.holes_age = 0;
        }
        drop(ledger);

        if let Some(mut update) = update {
            self.timed(|| self.write_journal(&mut journal, &mut update, &reclaims))?;
        }
        let mut ledger = storage.ledger.lock();
        ledger.changes_synced += count;
        let oversized = journal.is_oversized(&ledger.catalog);
        let events = changes.tokens.into_iter().map(Event::Persisted).collect();
        let mut queue = self.publish(ledger, events);
        queue.journal = Some(journal);
        queue.buffered_bytes -= changes.bytes;
        queue.reclaims.extend(reclaims);
        if oversized {
            queue.commit_within(INDEX_LINGER);
        }
        Ok(())
    }

    /// If even the journal's own space is too small, removes emptied segments ahead of the sync.
    /// A crash in between shows their discarded flows as lost.
    fn write_journal(
        &self,
        journal: &mut Journal,
        update: &mut Update,
        reclaims: &[Reclaim],
    ) -> Result<(), Error> {
        match journal.write(update) {
            Err(error) if error.is_full() => {
                for reclaim in reclaims.iter().filter(|r| matches!(r, Reclaim::Remove(_))) {
                    let _ = segment::reclaim(&*self.0.disk, reclaim);
                }
                journal.write(update)
            }
            other => other,
        }
    }

    /// Reports `events` and whatever has become saved, and returns the locked queue.
    fn publish(
        &self,
        mut ledger: MutexGuard<Ledger>,
        mut events: Vec<Event>,
    ) -> MutexGuard<'_, Queue> {
        let storage = &self.0;
        ledger.publish(&mut events);
        storage.meters.update(&ledger.catalog);
        let urgent = ledger.unjournaled_data_bytes > MOST_UNJOURNALED_BYTES
            || ledger.catalog.space.has_changed();
        let behind = !ledger.unjournaled.is_empty();
        drop(ledger);
        storage.report(events);
        let mut queue = storage.queue.lock();
        if urgent || behind {
            queue.commit_within(if urgent { Duration::ZERO } else { INDEX_LINGER });
        }
        queue.tidy_soon();
        queue
    }

    /// In the middle of a long job, reports the free space and starts what has fallen due.
    fn look_up(&self) {
        self.0.report(Vec::new());
        schedule(&self.0, &mut self.0.queue.lock());
    }

    fn timed(&self, sync: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        let start = Instant::now();
        sync()?;
        let took = start.elapsed();
        self.0.meters.syncs.fetch_add(1, Relaxed);
        self.0
            .meters
            .sync_nanos
            .fetch_add(took.as_nanos() as u64, Relaxed);
        Ok(())
    }

    fn reclaim(&self, reclaims: &[Reclaim]) {
        let storage = &self.0;
        for reclaim in reclaims
            .iter()
            .take_while(|_| !storage.stopped.load(Relaxed))
        {
            // A file system without holes frees a segment only when all of it is unused.
            let _ = segment::reclaim(&*storage.disk, reclaim);
            self.look_up();
        }
        storage.queue.lock().reclaiming = false;
    }

    /// Lets go of spare memory and unused space, and looks at the free space.
    fn tidy(&self, mut slots: Vec<Slot>) {
        let storage = &self.0;
        let mut ledger = storage.ledger.lock();
        let holes = ledger.catalog.space.may_have_holes();
        ledger.holes_age += u32::from(holes);
        let punching = ledger.holes_age >= HOLE_TIDYINGS;
        let mut retired = false;
        for slot in &mut slots {
            retired |= slot
                .take_if(|w| ledger.catalog.space.retire(w.id, w.end, punching))
                .is_some();
        }
        drop(ledger);
        {
            let mut queue = storage.queue.lock();
            queue.slots.extend(slots);
            if retired || punching {
                queue.commit_within(Duration::ZERO);
            }
            schedule(storage, &mut queue);
        }
        storage.report(Vec::new());
        let low = storage
            .disk
            .available_bytes()
            .is_ok_and(|bytes| bytes < LOW_SPACE);
        storage.recent.lock().expire(Instant::now());
        if storage.pool.trim() || holes || low {
            storage.queue.lock().tidy_soon();
        }
    }
}
