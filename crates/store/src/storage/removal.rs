//! Takes a disk out of the store while that runs.
//!
//! The disk takes no new bytes, and [evacuations](crate::jobs) move what it has as compactions do. So no crash
//! needs a rule of its own: a segment goes only once its successor and the journal's word of that are synced.
//! Last, its copy of the journal is let go, and it counts as removed once the others have all that it had.
//! That copy knows of the removal, and the directory [loses its identity](retire), so it stands in for no other.
//! Its path then stays out of use until it is added again, whatever is mounted there (`journal/removing-disks.md`).

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use crate::catalog::history::{DiskId, Header};
use crate::catalog::ledger::Ledger;
use crate::catalog::{Change, Departure};
use crate::directory::REMOVED;
use crate::directory::mounts::FORMAT_PREFIX;
use crate::disk::Disk;
use crate::event::Event;
use crate::index::{SegmentId, VolumeId};
use crate::journal::reached::Mark;
use crate::queue::Queue;
use crate::queue::seat::{Duty, Part};
use crate::storage::{Storage, crew};

/// How far a removal has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Removal {
    Moving,
    Waiting(Obstacle),
    Done,
}

/// Why a removal cannot begin, or go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("it is not among the directories that this daemon started with")]
    Unlisted,
    #[error("the host has no other working disk: add one to storage.dir, and restart the daemon")]
    LastDisk,
    #[error(
        "the other disks lack room for {0} of its bytes: release coflows, or add a disk to storage.dir \
         and restart the daemon"
    )]
    NoRoom(u64),
    #[error(
        "it is not mounted, has failed or hangs: mount or mend it, or use --give-up if it is dead"
    )]
    Absent,
    #[error(
        "{0} flows cannot be read from it, and their senders have not sent them again: repeat the \
         command to read them again, release their coflows, or use --give-up"
    )]
    Unreadable(usize),
    #[error(
        "its .kept-from files keep bytes that a lost journal may have indexed: list the directory \
         that has that journal, or use --give-up"
    )]
    Kept,
}

/// A removal, in the boot that is doing it.
pub struct Leave {
    gives_up: bool,
    /// The count of a version that records it.
    recorded: u64,
    /// Since it was given up, a mend has taken up all of the disk that can be read.
    pub is_salvaged: bool,
    stage: Stage,
}

enum Stage {
    Emptying {
        /// The segments from which all that can be read has been moved.
        tried: BTreeSet<SegmentId>,
        /// How many of them the owner was told of.
        told: usize,
        obstacle: Option<Obstacle>,
    },
    /// Until its directory is closed.
    Retiring(Receiver<()>),
    /// Until the other copies of the journal have the version with this count.
    Closing(u64),
    Done,
}

impl Leave {
    fn new(gives_up: bool, recorded: u64) -> Self {
        let stage = Stage::Emptying {
            tried: BTreeSet::new(),
            told: 0,
            obstacle: None,
        };
        Self {
            gives_up,
            recorded,
            is_salvaged: false,
            stage,
        }
    }

    pub fn gives_up(&self) -> bool {
        self.gives_up
    }

    pub fn progress(&self) -> Removal {
        match &self.stage {
            Stage::Emptying { obstacle, .. } => {
                obstacle.clone().map_or(Removal::Moving, Removal::Waiting)
            }
            Stage::Retiring(_) | Stage::Closing(_) => Removal::Moving,
            Stage::Done => Removal::Done,
        }
    }

    pub fn is_due(&self, id: SegmentId) -> bool {
        matches!(&self.stage, Stage::Emptying { tried, .. } if !tried.contains(&id))
    }

    pub fn note_tried(&mut self, id: SegmentId) {
        if let Stage::Emptying { tried, .. } = &mut self.stage {
            tried.insert(id);
        }
    }
}

fn volume_named(storage: &Storage, directory: &Path) -> Result<VolumeId, Obstacle> {
    let mut names = storage.volumes.iter().map(|it| it.disk.name());
    (names.position(|name| Path::new(&name) == directory)).ok_or(Obstacle::Unlisted)
}

/// A path has one record, however it has been spelt.
fn record(ledger: &mut Ledger, disk: String, departure: Option<Departure>) {
    let known = ledger.catalog.departures.keys();
    let aliases = known.filter(|it| **it != disk && Path::new(it) == Path::new(&disk));
    for disk in Vec::from_iter(aliases.cloned()) {
        let departure = None;
        ledger.record(Change::Departure { disk, departure });
    }
    ledger.record(Change::Departure { disk, departure });
}

/// Begins a removal, or has one try again what it could not read. `promised` bytes of the room are not its to take.
pub fn begin(
    storage: &Arc<Storage>,
    directory: &Path,
    gives_up: bool,
    promised: u64,
) -> Result<(), Obstacle> {
    let number = volume_named(storage, directory)?;
    let (volume, mut ledger) = (&storage.volumes[number], storage.ledger.lock());
    if volume.gone.load(Relaxed) {
        return Ok(());
    } else if !has_heir(storage, &storage.queue.lock(), number) {
        return Err(Obstacle::LastDisk);
    } else if volume.is_absent() && !gives_up {
        return Err(Obstacle::Absent);
    } else if let lack @ 1.. = storage.lack_of_room_without(number, promised) {
        return Err(Obstacle::NoRoom(lack));
    }
    let departure = match gives_up {
        true => Departure::GivingUp,
        false => Departure::Leaving,
    };
    record(&mut ledger, volume.disk.name(), Some(departure));
    start(storage, &ledger, number, gives_up);
    drop(ledger);
    storage.notice(number, format_args!("is being removed"));
    advance(storage, number);
    commit_now(storage);
    Ok(())
}

fn start(storage: &Storage, ledger: &Ledger, number: VolumeId, gives_up: bool) {
    let volume = &storage.volumes[number];
    *volume.leave.lock() = Some(Leave::new(gives_up, ledger.catalog.version.count));
    volume.leaving.store(true, Relaxed);
    let mut queue = storage.queue.lock();
    queue.seats[number].duty = Duty::JournalOnly;
    queue.seats[number].catch_up_at = Some(Instant::now());
    queue.tidy_soon();
}

/// Ends a removal, finished or not. Whatever is at the path is then taken up like a disk that has returned.
pub fn cancel(storage: &Arc<Storage>, directory: &Path) -> Result<(), Obstacle> {
    let number = volume_named(storage, directory)?;
    let (volume, mut ledger) = (&storage.volumes[number], storage.ledger.lock());
    volume.disk.accept_empty();
    if volume.leave.lock().take().is_none() {
        return Ok(());
    }
    record(&mut ledger, volume.disk.name(), None);
    volume.added.store(true, Relaxed);
    volume.leaving.store(false, Relaxed);
    let mut queue = storage.queue.lock();
    queue.seats[number].duty = Duty::All;
    if volume.gone.swap(false, Relaxed) {
        let seat = &mut queue.seats[number];
        seat.faults = [(); 2].map(|()| Some("it has yet to be read".into()));
        seat.mend_at = Some(Instant::now());
    }
    drop((queue, ledger));
    commit_now(storage);
    Ok(())
}

fn commit_now(storage: &Arc<Storage>) {
    let mut queue = storage.settle(storage.ledger.lock());
    queue.commit_within(Duration::ZERO);
    crew::schedule(storage, queue);
    storage.announce();
}

/// Takes up the journal's removals after a start.
pub fn resume(storage: &Arc<Storage>) {
    follow_records(storage, &mut storage.ledger.lock());
    (0..storage.volumes.len()).for_each(|number| advance(storage, number));
}

/// Starts each recorded removal that is not under way, and forgets those of paths that are off the list.
pub fn follow_records(storage: &Storage, ledger: &mut Ledger) {
    for (disk, departure) in ledger.catalog.departures.clone() {
        match volume_named(storage, disk.as_ref()).map(|at| (at, &storage.volumes[at])) {
            Ok((_, volume)) if volume.leaving.load(Relaxed) => {}
            Ok((number, volume)) if !volume.added.load(Relaxed) => {
                // One that is gone, and that this start could read, may have brought flows back.
                start(storage, ledger, number, departure != Departure::Leaving);
                if departure == Departure::Gone {
                    volume.unread.store(false, Relaxed);
                }
            }
            _ => record(ledger, disk, None),
        }
    }
}

/// Whether another volume, which stays, takes both flows and records.
fn has_heir(storage: &Storage, queue: &Queue, number: VolumeId) -> bool {
    let mut others =
        (queue.seats.iter().zip(&storage.volumes).enumerate()).filter(|it| it.0 != number);
    others.any(|(_, (seat, volume))| {
        seat.duty == Duty::All && seat.fault(Part::Journal).is_none() && volume.is_up()
    })
}

/// Takes a volume's removal, if it has one, as far as it can go without waiting. It makes no call on a disk.
pub fn advance(storage: &Arc<Storage>, number: VolumeId) {
    let volume = &storage.volumes[number];
    if !volume.leaving.load(Relaxed) {
        return;
    }
    let (mut ledger, mut leave) = (storage.ledger.lock(), volume.leave.lock());
    let (Some(leave), mut queue) = (&mut *leave, storage.queue.lock()) else {
        return;
    };
    match leave.stage {
        Stage::Emptying { .. } => {
            let is_empty = empty(storage, number, leave, (&mut ledger, &mut queue));
            let seat = &mut queue.seats[number];
            // A start that misses the other disks goes on from this one's journal.
            let is_unaware = seat.journaled < leave.recorded
                && seat.fault(Part::Journal).is_none()
                && !volume.watch.is_hung();
            let is_empty = is_empty && !is_unaware;
            seat.duty = match is_empty {
                true => Duty::None,
                false => Duty::JournalOnly,
            };
            if is_empty && (seat.is_idle() || volume.watch.is_hung()) {
                leave.stage = Stage::Retiring(let_go(storage, number, &mut ledger, &mut queue));
            }
        }
        Stage::Retiring(ref closed) => match closed.try_recv() {
            Err(TryRecvError::Empty) if !volume.watch.is_hung() => {}
            _ => {
                let now = Instant::now();
                (queue.seats.iter_mut()).for_each(|seat| seat.catch_up_at = Some(now));
                leave.stage = Stage::Closing(ledger.catalog.version.count);
            }
        },
        Stage::Closing(count) if queue.journaled_by_all(Instant::now()) >= count => {
            leave.stage = Stage::Done;
            volume.away.store(false, Relaxed);
            storage.note_read(number);
            storage.notice(number, format_args!("has been removed"));
        }
        Stage::Closing(_) => {}
        Stage::Done => return,
    }
    queue.tidy_soon();
}

/// Has what is left on the volume moved. Returns whether the store can do without it.
fn empty(
    storage: &Storage,
    number: VolumeId,
    leave: &mut Leave,
    (ledger, queue): (&mut Ledger, &mut Queue),
) -> bool {
    let Stage::Emptying {
        tried,
        told,
        obstacle,
    } = &mut leave.stage
    else {
        return false;
    };
    let (volume, catalog) = (&storage.volumes[number], &mut ledger.catalog);
    let writers = queue.take_writers(number, |_| true);
    if !writers.is_empty() {
        writers.iter().for_each(|it| catalog.space.close(it.id));
        queue.commit_within(Duration::ZERO);
        storage.gauges.run(move || drop(writers));
    }
    if queue.seats[number].landing > 0 {
        return false;
    }
    let left = BTreeSet::from_iter(catalog.space.in_use_on(number).into_iter().map(|it| it.0));
    let is_hung = volume.watch.is_hung();
    if is_hung || (volume.is_missing() && left.is_empty()) {
        // What could not be read as it failed may be, once it is back.
        tried.clear();
    }
    if !has_heir(storage, queue, number) {
        *obstacle = Some(Obstacle::LastDisk);
        return false;
    } else if !is_hung && leave.gives_up && !leave.is_salvaged && volume.is_missing() {
        let seat = &mut queue.seats[number];
        (*obstacle, seat.mend_at) = (None, (!seat.mending).then(Instant::now));
        return false;
    } else if !is_hung && (!left.is_subset(tried) || queue.seats[number].writing > 0) {
        let lack = storage.lack_of_room_without(number, 0);
        *obstacle = (lack > 0).then_some(Obstacle::NoRoom(lack));
        queue.evacuation_wanted = true;
        return false;
    }
    *obstacle = if leave.gives_up {
        None
    } else if volume.is_absent() {
        Some(Obstacle::Absent)
    } else if left.is_empty() {
        catalog.space.keeps_any_on(number).then_some(Obstacle::Kept)
    } else if std::mem::replace(told, left.len()) != left.len() || obstacle.is_none() {
        // The owner fetches them again, and discards these copies once it has.
        let unreadable = catalog.flows_in(&left);
        let count = unreadable.len();
        storage.post(vec![Event::Lost(unreadable)]);
        Some(Obstacle::Unreadable(count))
    } else {
        obstacle.take()
    };
    // An emptied segment that stayed could bring released flows back, if the disk is ever added again.
    let is_freed = !catalog.space.has_unused_on(number)
        && queue.seats[number].reclaims.is_empty()
        && ledger.reclaims.iter().all(|it| it.1 != number);
    obstacle.is_none() && (is_freed || !volume.is_up())
}

/// Closes the volume's directory, and deletes no bytes that are still there.
fn let_go(
    storage: &Arc<Storage>,
    number: VolumeId,
    ledger: &mut Ledger,
    queue: &mut Queue,
) -> Receiver<()> {
    let volume = &storage.volumes[number];
    let id = ledger.disk_ids[number].filter(|_| volume.is_up());
    volume.gone.store(true, Relaxed);
    volume.down.store(true, Relaxed);
    let left = ledger.catalog.space.lose_all_on(number);
    let lost = ledger.catalog.flows_in(&left);
    if !lost.is_empty() {
        let count = lost.len();
        storage.notice(
            number,
            format_args!("is given up with bytes of {count} flows"),
        );
        storage.post(vec![Event::Lost(lost)]);
    }
    ledger.unjournaled[number] = None;
    ledger.disk_ids[number] = None;
    ledger.strike_off_former();
    ledger.amend(|Header { roster, .. }| {
        let path = volume.disk.name();
        roster.has_unnamed_loss |= volume.unread.load(Relaxed) && !roster.excuses(&path);
        roster.excused_paths.insert(path);
    });
    record(ledger, volume.disk.name(), Some(Departure::Gone));
    let now = Instant::now();
    (queue.seats.iter_mut()).for_each(|seat| seat.catch_up_at = Some(now));
    let seat = &mut queue.seats[number];
    let cause = "it has been removed: take it off storage.dir, or run `tagflow disk add`";
    seat.faults = [(); 2].map(|()| Some(cause.into()));
    let (files, shared) = ((seat.journal.take(), seat.renewal.take()), storage.clone());
    storage.gauges.run(move || {
        drop(files);
        let volume = &shared.volumes[number];
        if let Some(id) = id.filter(|_| volume.gone.load(Relaxed)) {
            let _ = retire(&*volume.disk, id);
        }
        // One that hangs stays locked, since its write may yet land.
        if !volume.watch.is_hung() && volume.gone.load(Relaxed) {
            volume.disk.detach();
        }
    })
}

/// Without the format's marker a directory overrules no mount point, and without its marks it vouches for no copy.
fn retire(disk: &dyn Disk, id: DiskId) -> io::Result<()> {
    // The fixed mark goes first, since by itself it shows a copy.
    for is_fixed in [true, false] {
        for file in disk.list()? {
            let is_due = |mark: Mark| mark.journal.disk == id && (mark.count == 0) == is_fixed;
            if file.starts_with(FORMAT_PREFIX) {
                disk.rename(&file, REMOVED)?;
            } else if Mark::read(disk, &file)?.is_some_and(is_due) {
                disk.remove(&file)?;
            }
        }
        disk.sync()?;
    }
    Ok(())
}
