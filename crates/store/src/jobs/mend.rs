//! Finds out what is left of a volume that has failed, and takes it back into use if it works. Its
//! directory may by now be on another disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::buffer::BUFFER_BYTES;
use crate::catalog::Frame;
use crate::disk::{Access, BLOCK, Disk};
use crate::error::Context;
use crate::index::SegmentId;
use crate::journal::Journal;
use crate::pace::Pace;
use crate::seat::Part;
use crate::segment::{self, Writer};
use crate::storage::Storage;
use crate::unheard::Tail;
use crate::volume::VolumeId;
use crate::{Error, Event, snapshot, spare};

/// Not a segment's name, so recovery ignores it.
const TRIAL_FILE: &str = "segment-trial";

pub fn mend(storage: &Storage, volume: VolumeId, writers: Vec<Writer>) {
    let disk = &*storage.volumes[volume].disk;
    let mut ledger = storage.ledger.lock();
    (writers.iter()).for_each(|writer| ledger.catalog.space.close(writer.id));
    drop((ledger, writers));

    let attached = disk.attach();
    let journal = attached.and_then(|()| renew_journal(storage, volume));
    let is_ours = journal.as_ref().err().is_none_or(Error::is_fault);
    let trial = is_ours.then(|| try_segment(storage, disk));
    let works = trial.as_ref().is_some_and(Result::is_ok);
    let has_any = survey(storage, volume, is_ours, works);
    if journal.is_err() && !works && !has_any {
        disk.detach();
    }
    storage.volumes[volume].measure();
    storage.volumes[volume].down.store(!works, Relaxed);
    let (copying, in_memory) = (disk.writes_by_copying(), disk.is_memory());

    let mut queue = storage.settle(storage.ledger.lock());
    queue.commit_within(Duration::ZERO);
    let (now, seat) = (Instant::now(), &mut queue.seats[volume]);
    (seat.mending, seat.mend_at, seat.faults) = (false, None, [None, None]);
    seat.in_memory = in_memory;
    if !works {
        // The journal is tried first, and so meets what is wrong with the directory itself.
        let errors = [
            journal.as_ref().err(),
            trial.as_ref().and_then(|t| t.as_ref().err()),
        ];
        let cause = errors.into_iter().flatten().next().expect("one failed");
        seat.fail(now, Part::Segments, cause);
    }
    match journal {
        Ok(journal) => seat.journal = Some(journal),
        Err(error) => drop(seat.fail(now, Part::Journal, &error)),
    }
    if seat.mend_at.is_none() {
        seat.pace = Pace::new(copying);
        storage.notice(volume, format_args!("works again"));
    }
}

/// Opens the volume's copy of the journal, and starts it afresh from a snapshot.
fn renew_journal(storage: &Storage, volume: VolumeId) -> Result<Journal, Error> {
    let (disk, pool) = (&*storage.volumes[volume].disk, &storage.pool);
    let (mut journal, found) = Journal::recover(disk, Access::Create, pool, None)?;
    disk.sync().to("sync", &disk.name())?;
    let lineage = storage.ledger.lock().catalog.version.lineage;
    if found.version.is_some_and(|found| found.lineage != lineage) {
        return Err(Error::Unrelated(
            disk.name(),
            "the other directories".into(),
        ));
    }
    let mut snapshot = snapshot::take(storage, storage.ledger.lock(), |ledger| {
        &mut ledger.unjournaled[volume]
    });
    let void_draft = || storage.ledger.lock().drafts[volume] = Default::default();
    let written = journal.write(&mut snapshot, void_draft);
    if written.is_err() {
        storage.ledger.lock().unjournaled[volume] = None;
    }
    written.map(|()| journal)
}

/// Does to a new file what is done to a segment. A full disk is not at fault.
fn try_segment(storage: &Storage, disk: &dyn Disk) -> Result<(), Error> {
    let mut zeros = storage.pool.take(BUFFER_BYTES, false);
    let zeros = &mut zeros[..16 * BLOCK];
    zeros.fill(0);
    let written = disk.open(TRIAL_FILE, Access::Create).and_then(|file| {
        let written = file.write_at(zeros, 0).and_then(|()| file.sync());
        written.and(disk.remove(TRIAL_FILE).and_then(|()| disk.sync()))
    });
    let outcome = written.to("write", "a new segment");
    outcome.or_else(|error| if error.is_full() { Ok(()) } else { Err(error) })
}

fn read_tail(storage: &Storage, disk: &dyn Disk, id: SegmentId, tail: Tail) -> Option<Vec<Frame>> {
    let file = disk.open(&segment::name(id), Access::Read).ok()?;
    // They will be reported as durable. A disk that cannot be written has no more to sync.
    let is_read_only = |error: io::Error| error.kind() == io::ErrorKind::ReadOnlyFilesystem;
    file.sync().err().is_none_or(is_read_only).then_some(())?;
    segment::scan(&*file, &storage.pool, id, tail.start, tail.first_piece).ok()
}

/// Reports the flows whose segments are gone, and takes up the segments that have appeared. Returns
/// whether the volume still has any that is in use.
fn survey(storage: &Storage, volume: VolumeId, is_ours: bool, works: bool) -> bool {
    let disk = &*storage.volumes[volume].disk;
    let names = disk.list().ok().filter(|_| is_ours).unwrap_or_default();
    let listed: BTreeSet<_> = names
        .iter()
        .filter_map(|n| segment::parse_name(n))
        .collect();
    let in_use = storage.ledger.lock().catalog.space.in_use_on(volume);
    let can_read = |&(id, at): &(SegmentId, u32)| segment::can_read(disk, &storage.pool, id, at);
    // A disk that can only be read keeps its flows, and is asked for one block each time.
    let trusted = works || in_use.last().is_none_or(can_read);
    let is_lost =
        |used: &&(SegmentId, u32)| !(listed.contains(&used.0) && (trusted || can_read(used)));
    let lost: BTreeSet<_> = in_use.iter().filter(is_lost).map(|(id, _)| *id).collect();

    let (mut has_any, mut unheard) = (lost.len() < in_use.len(), Vec::new());
    for id in listed.into_iter().filter(|id| !lost.contains(id)) {
        if storage.ledger.lock().catalog.space.volume_of(id).is_some() {
            continue;
        }
        let allocated = disk.open(&segment::name(id), Access::Read);
        let Ok(allocated) = allocated.and_then(|file| file.allocated()) else {
            break;
        };
        if allocated
            .first()
            .is_some_and(|first| !can_read(&(id, first.start as u32)))
        {
            break;
        }
        let end = allocated.last().map_or(0, |last| last.end);
        let tail = storage.ledger.lock().catalog.unheard.tail(id);
        let tail = tail.filter(|tail| end > tail.start.into());
        // If this fails, the next start reads them.
        unheard.extend(
            tail.and_then(|tail| read_tail(storage, disk, id, tail))
                .into_iter()
                .flatten(),
        );
        // One that nothing points at is removed after the next commit.
        storage
            .next_segment
            .fetch_max(id.saturating_add(1), Relaxed);
        let catalog = &mut storage.ledger.lock().catalog;
        catalog.space.adopt(id, volume, &allocated);
        if tail.is_some() {
            catalog.space.pin(id);
        }
        has_any = true;
    }
    if !unheard.is_empty() {
        unheard.sort_by_key(|frame| frame.first_piece);
        let mut ledger = storage.ledger.lock();
        let whole = spare::complete(&mut ledger, &unheard);
        ledger
            .absent
            .retain(|key| whole.binary_search(key).is_err());
        let stored = |&key| Some(ledger.catalog.index.get(key)?.stored_as(key));
        storage.post(vec![Event::Found(
            whole.iter().filter_map(stored).collect(),
        )]);
        let what = "has bytes from just before a crash, whose space is freed only after a restart";
        storage.notice(volume, format_args!("{what}"));
    }
    if !lost.is_empty() {
        let mut ledger = storage.ledger.lock();
        (lost.iter()).for_each(|&id| ledger.catalog.space.place(id, None));
        let is_hit =
            |flow: &crate::index::Flow| flow.extents.iter().any(|e| lost.contains(&e.segment));
        let flows = ledger
            .catalog
            .index
            .flows()
            .filter(|(_, flow)| is_hit(flow));
        let keys: Vec<_> = flows.map(|(key, _)| key).collect();
        storage.notice(
            volume,
            format_args!("has lost bytes of {} flows", keys.len()),
        );
        storage.post(vec![Event::Lost(keys)]);
    }
    has_any
}
