//! Finds out what is left of a volume that has failed, and takes it back into use if it works. Its
//! directory may by now be on another disk.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::apply_queued;
use crate::buffer::BUFFER_BYTES;
use crate::catalog::spare;
use crate::disk::{Access, BLOCK, Disk};
use crate::error::{Context, Error};
use crate::event::Event;
use crate::index::{SegmentId, VolumeId};
use crate::journal::{Home, Journal};
use crate::queue::seat::{Part, Seat};
use crate::random::random;
use crate::recovery::opening::{self, Files, mark_hold};
use crate::recovery::plan::{Plan, Purpose, plan};
use crate::recovery::returned::News;
use crate::recovery::survey::Survey;
use crate::segment::blank::Allowance;
use crate::segment::pace::Pace;
use crate::segment::{self, Writer};
use crate::storage::removal::{self, Leave};
use crate::storage::{Storage, snapshot};

/// Not a segment's name, so recovery ignores it.
const TRIAL_FILE: &str = "segment-trial";

pub fn mend(storage: &Storage, volume: VolumeId, writers: Vec<Writer>) {
    let disk = &*storage.volumes[volume].disk;
    let mut ledger = storage.ledger.lock();
    (writers.iter()).for_each(|writer| ledger.catalog.space.close(writer.id));
    drop((ledger, writers));

    let own = &storage.volumes[volume];
    let salvages = own.leave.lock().as_ref().is_some_and(Leave::gives_up);
    let read = read(storage, volume, salvages);
    let is_ours = read.as_ref().err().is_none_or(Error::is_fault);
    let answers = !read.as_ref().is_err_and(Error::is_hang);
    let trial = read.is_ok().then(|| try_segment(storage, disk));
    let works = trial.as_ref().is_some_and(Result::is_ok);
    own.down.fetch_or(!works, Relaxed);
    if read.is_ok() && own.unread.load(Relaxed) {
        own.doubts.note_return();
    }
    let mut has_any = survey(storage, volume, is_ours, read.is_ok(), works);
    let journal = read.and_then(|(found, files, news)| {
        let home = take_up(storage, volume, (&found, &files, news))?;
        has_any |= adopt(storage, volume, files);
        match found.fault {
            Some(fault) => Err(fault),
            None => renew_journal(storage, volume, Journal::open(disk, home)?),
        }
    });
    if journal.as_ref().is_err_and(Error::is_full) {
        free_ahead(storage);
    }
    if journal.is_err() && !works && !has_any {
        disk.detach();
    }
    if answers {
        own.watch.set_left_out(false);
    }
    own.measure();
    own.down.store(!works, Relaxed);
    if works {
        own.away.store(false, Relaxed);
        own.doubts.note_mend();
    }
    if let Some(leave) = own.leave.lock().as_mut() {
        leave.is_salvaged |= salvages;
    }
    let (copying, in_memory) = (disk.writes_by_copying(), disk.is_memory());

    if journal.is_ok() {
        // First, so that it is not excused once it has been entered.
        storage.queue.lock().seats[volume].faults[Part::Journal as usize] = None;
    }
    let (path, mut ledger) = (disk.name(), storage.ledger.lock());
    if journal.is_ok() {
        ledger.enter(volume, &path);
    }
    let mut queue = storage.settle(ledger);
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

/// Surveys the volume, merges the records of its journals, and reads the segments that have appeared.
/// One that `salvages` does without the files that cannot be read.
fn read(
    storage: &Storage,
    volume: VolumeId,
    salvages: bool,
) -> Result<(Survey, Files, News), Error> {
    let (disk, pool) = (&*storage.volumes[volume].disk, &storage.pool);
    let surveys = [Survey::take(disk, pool, &storage.options, salvages)?];
    if !surveys[0].is_readable {
        let [survey] = surveys;
        return Err(survey.fault.expect("it has a reason"));
    }
    let running = storage.ledger.lock().catalog.state();
    let Plan { tips, header, .. } =
        plan(&surveys, &[0], Purpose::Mend(&running), &storage.options)?;
    // Ahead of the records, on which the owner may stop at once and start again.
    if header.is_copy && !running.header.is_copy {
        storage.ledger.lock().amend(|header| header.is_copy = true);
    }
    let mut news = News::new(opening::holds(surveys[0].files.iter()));
    for tip in tips {
        let (theirs, mut ledger) = (tip.found.catalog(disk, pool)?, storage.ledger.lock());
        let records = news.merge(&mut ledger, &theirs, &disk.name(), &storage.options)?;
        removal::follow_records(storage, &mut ledger);
        storage.post(Vec::from_iter(
            (!records.is_empty()).then_some(Event::Records(records)),
        ));
    }
    let [survey] = surveys;
    // A segment of this start that the catalog does not know is left from a removal. But while one in
    // use is gone, it may be from a backup, and have what a compaction moved there.
    let listed = BTreeSet::from_iter(survey.files.iter().filter_map(|it| segment::parse_name(it)));
    let is_gone = |id, of: Option<_>| of.is_none_or(|of| of == volume && !listed.contains(&id));
    let lacks = storage.ledger.lock().catalog.space.uses_any(is_gone);
    let heard = |id| {
        let catalog = &storage.ledger.lock().catalog;
        let was_removed = catalog.began(id) || catalog.inherited.contains_key(&id);
        match catalog.space.knows(id) {
            _ if catalog.space.volume_of(id).is_some() => None,
            false if was_removed && !lacks => Some(u32::MAX),
            _ => Some(news.end(catalog, id)),
        }
    };
    let mut files = opening::list(disk, pool, (&survey, &storage.options), heard)?;
    for (&id, file) in &mut files {
        opening::hold(disk, &survey, id, file)?;
        news.add_tail(&file.tail);
    }
    Ok((survey, files, news))
}

/// Keeps what the volume has brought, and names its journals as ancestors in the same state. Returns
/// where its own copy goes.
fn take_up(
    storage: &Storage,
    volume: VolumeId,
    (survey, files, news): (&Survey, &Files, News),
) -> Result<Home, Error> {
    let is_down = |other: usize| other != volume && storage.volumes[other].down.load(Relaxed);
    let misses = (0..storage.volumes.len()).any(is_down);
    let mut ledger = storage.ledger.lock();
    let (running, unused) = (ledger.catalog.state(), [ledger.unused_ids[volume]]);
    let surveys = std::slice::from_ref(survey);
    let mut plan = plan(surveys, &unused, Purpose::Mend(&running), &storage.options)?;
    let spares = news.keep(&mut ledger, |id| misses || files.contains_key(&id));
    let names = news.name(&mut ledger, spares.iter().map(|it| it.key.ticket));
    for (&id, file) in files {
        news.note_end(&mut ledger, id, file);
        if !ledger.catalog.began(id) {
            let end = ledger.catalog.space.end(id);
            ledger.catalog.inherited.insert(id, end);
        }
    }
    let home = plan.homes.remove(0).expect("it can be read");
    ledger.disk_ids[volume] = Some(home.name.disk);
    ledger.amend(|header| *header = plan.header);
    ledger.strike_off_former();
    storage.post(Vec::from_iter(
        (!names.is_empty()).then_some(Event::Records(names)),
    ));
    storage.post(Vec::from_iter(
        (!spares.is_empty()).then_some(Event::Found(spares)),
    ));
    storage.note_read(volume);
    Ok(home)
}

/// Takes the segments that have appeared into use, and returns whether there were any. One that nothing
/// points at is removed after the next commit.
fn adopt(storage: &Storage, volume: VolumeId, files: Files) -> bool {
    for (&id, file) in &files {
        (storage.ledger.lock().catalog.space).adopt(id, volume, file);
    }
    if !files.is_empty() {
        let spares = spare::assemble(&mut storage.ledger.lock());
        storage.post(Vec::from_iter(
            (!spares.is_empty()).then_some(Event::Found(spares)),
        ));
    }
    !files.is_empty()
}

/// Starts the volume's copy of the journal afresh from a snapshot.
fn renew_journal(
    storage: &Storage,
    volume: VolumeId,
    mut journal: Journal,
) -> Result<Journal, Error> {
    let mut holds = storage.ledger.lock().unmarked_holds.clone();
    // One that is gone with its disk needs none.
    holds.retain(|&(_, id, _)| storage.ledger.lock().catalog.space.volume_of(id).is_some());
    for (of, id, from) in holds {
        mark_hold(&*storage.volumes[of].disk, id, from)?;
    }
    let mut ledger = storage.ledger.lock();
    ledger.unmarked_holds = Vec::new();
    let count = ledger.catalog.version.count;
    let mut snapshot = snapshot::take(storage, ledger, |ledger| &mut ledger.unjournaled[volume]);
    let void_draft = || storage.ledger.lock().drafts[volume] = Default::default();
    let written = journal.write(&mut snapshot, void_draft);
    match written {
        Ok(()) => {
            storage.ledger.lock().unused_ids[volume] = random();
            journal.reached.advance(count);
            journal.note(&*storage.volumes[volume].disk, &storage.options);
        }
        Err(_) => storage.ledger.lock().unjournaled[volume] = None,
    }
    written.map(|()| journal)
}

/// While no copy of the journal can be written for lack of space, frees what it would say is unused.
/// A crash in between shows the discarded flows as damaged, and finds the moved ones by their frames.
fn free_ahead(storage: &Storage) {
    let has_failed = |seat: &Seat| seat.fault(Part::Journal).is_some();
    if !storage.queue.lock().seats.iter().all(has_failed) {
        return;
    }
    drop(apply_queued(storage, storage.ledger.lock()));
    while storage.ledger.lock_last().catalog.sweep() {}
    let mut ledger = storage.ledger.lock();
    let mut reclaims = Vec::from_iter(ledger.reclaims.drain(..).map(|(_, of, it)| (of, it)));
    reclaims.extend(
        ledger
            .catalog
            .space
            .take_reclaims(true, Allowance::default()),
    );
    let mut queue = storage.settle(ledger);
    (reclaims.into_iter()).for_each(|(of, reclaim)| queue.seats[of].reclaims.push(reclaim));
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

/// Reports the flows whose segments are gone. Returns whether the volume still has any that is in use.
fn survey(storage: &Storage, volume: VolumeId, is_ours: bool, was_read: bool, works: bool) -> bool {
    let disk = &*storage.volumes[volume].disk;
    let names = disk.list().ok().filter(|_| is_ours).unwrap_or_default();
    let listed: BTreeSet<_> = names
        .iter()
        .filter_map(|n| segment::parse_name(n))
        .collect();
    let in_use = storage.ledger.lock().catalog.space.in_use_on(volume);
    let can_read = |id, at| segment::can_read(disk, &storage.pool, id, at);
    // A block speaks for no other. So a disk that gives any keeps every segment that it lists.
    let answers = was_read || (in_use.iter()).any(|&(id, at)| can_read(id, at) || can_read(id, 0));
    let is_lost = |used: &&(SegmentId, u32)| !(answers && listed.contains(&used.0));
    let lost: BTreeSet<_> = in_use.iter().filter(is_lost).map(|(id, _)| *id).collect();

    if !lost.is_empty() {
        storage.volumes[volume].away.fetch_or(!works, Relaxed);
        let mut ledger = storage.ledger.lock();
        (lost.iter()).for_each(|&id| ledger.catalog.space.place(id, None));
        let keys = ledger.catalog.flows_in(&lost);
        storage.notice(
            volume,
            format_args!("has lost bytes of {} flows", keys.len()),
        );
        storage.post(vec![Event::Lost(keys)]);
    }
    lost.len() < in_use.len()
}
