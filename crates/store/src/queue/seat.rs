//! What the queue knows of one volume: what it is doing, and whether it can take more.

use std::time::{Duration, Instant};

use crate::catalog::space::Reclaim;
use crate::disk::Disk;
use crate::error::Error;
use crate::journal::{Journal, Renewal};
use crate::queue::load::Begun;
use crate::segment::Writer;
use crate::segment::lane::{Lane, Standing};
use crate::segment::pace::Pace;
use crate::segment::primed::{self, Run};
use crate::segment::way::{PATIENCE, SLIGHT_BYTES, STREAMS};

/// The pauses between attempts to mend a volume. They start afresh after a calm of [`FORGIVEN`].
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const FORGIVEN: Duration = Duration::from_secs(10);

/// A disk is contended for so long after a caller has waited for it.
const CONTENTION: Duration = Duration::from_millis(100);
/// With so many writes under way, only the short lane passes them.
const MOST_WRITERS: usize = 8;
/// A device has so many more writers, so that it stays busy during their syncs.
const SYNCERS: usize = 1;

/// One for each small write that a device has at once.
const PRIMED_WRITERS: usize = 2;
/// A small batch waits for an earlier one's write no longer than twice what those take, or this: its thread
/// may have lost its core.
const GROUPING: Duration = Duration::from_micros(300);

/// A part of a volume that can fail by itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Segments,
    Journal,
}

/// What a volume may be given to do. It has less while it is being [removed](crate::storage::removal).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    All,
    JournalOnly,
    None,
}

pub struct Seat {
    pub duty: Duty,
    pub pace: Pace,
    pub in_memory: bool,
    /// How many of the store's threads are doing a job of it.
    pub jobs: usize,
    pub wrote_at: Option<Instant>,
    /// The segments that no write has.
    pub writers: Vec<Writer>,
    /// The writes under way, and those of them that took batches.
    pub writing: usize,
    pub begun: Vec<Begun>,
    /// How many have ended, and are not yet [in the ledger](super::landing).
    pub landing: usize,
    /// When it last had a short coflow's write, or a commit that something waited for.
    pub hurried_at: Option<Instant>,
    /// Its small writes, whether they want another primed segment, and whether a job is writing zeros.
    small_writes: Run,
    lacks_primed: bool,
    priming: bool,
    /// It had no space, and takes no write before this.
    pub retry_at: Option<Instant>,
    /// What its file system may be promised.
    pub offer: u64,
    /// A write of it has been given to another volume, and none has ended since.
    pub suspect: bool,

    /// Its copy of the journal, unless a job has it or it has failed.
    pub journal: Option<Journal>,
    pub committing_since: Option<Instant>,
    /// The count of the version that it is known to have.
    pub journaled: u64,
    /// When that copy must catch up, though nobody waits for it.
    pub catch_up_at: Option<Instant>,
    /// Work on its spare file that is to be done, and whether any is or is being.
    pub renewal: Option<Renewal>,
    pub renewing: bool,

    pub reclaims: Vec<Reclaim>,
    pub reclaiming: bool,

    /// Why each [`Part`] cannot be written.
    pub faults: [Option<String>; 2],
    pub mend_at: Option<Instant>,
    pub mending: bool,
    streak: u32,
    failed_at: Option<Instant>,
}

impl Seat {
    pub fn new(disk: &dyn Disk, journal: Option<Journal>) -> Self {
        Self {
            duty: Duty::All,
            pace: Pace::new(disk.writes_by_copying()),
            in_memory: disk.is_memory(),
            jobs: 0,
            wrote_at: None,
            writers: Vec::new(),
            writing: 0,
            begun: Vec::new(),
            landing: 0,
            hurried_at: None,
            small_writes: Run::default(),
            lacks_primed: false,
            priming: false,
            retry_at: None,
            offer: u64::MAX,
            suspect: false,
            journal,
            committing_since: None,
            journaled: 0,
            catch_up_at: None,
            renewal: None,
            renewing: false,
            reclaims: Vec::new(),
            reclaiming: false,
            faults: [None, None],
            mend_at: None,
            mending: false,
            streak: 0,
            failed_at: None,
        }
    }

    pub fn fault(&self, part: Part) -> Option<&String> {
        self.faults[part as usize].as_ref()
    }

    /// Takes a part out of use until a mend. Returns whether this is the first failure of a run.
    pub fn fail(&mut self, now: Instant, part: Part, error: &Error) -> bool {
        if self.failed_at.is_none_or(|at| now > at + FORGIVEN) {
            self.streak = 0;
        }
        self.faults[part as usize] = Some(error.to_string());
        let pause = FIRST_PAUSE * (1 << self.streak.min(16));
        self.mend_at = Some(now + pause.min(LONGEST_PAUSE));
        (self.streak, self.failed_at) = (self.streak.saturating_add(1), Some(now));
        self.streak == 1
    }

    /// Whether it takes flow bytes, once a writer is free and it has space.
    pub fn is_sound(&self, now: Instant) -> bool {
        let mending = self.mending || self.mend_at.is_some_and(|at| at <= now);
        self.duty == Duty::All && self.fault(Part::Segments).is_none() && !self.suspect && !mending
    }

    /// Whether it is down to the space that is kept free.
    pub fn is_tight(&self) -> bool {
        self.offer == 0
    }

    /// Whether its copy of the journal can take a commit now.
    pub fn can_commit(&self) -> bool {
        self.journal.is_some() && self.duty != Duty::None
    }

    fn is_busy(&self) -> bool {
        self.mending
            || self.renewing
            || self.priming
            || self.writing + self.landing > 0
            || self.committing_since.is_some()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy() && !self.reclaiming
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.retry_at.is_some_and(|at| now < at)
    }

    /// The most that a request may have. Long ones cost a device less, so frames are cut only while callers wait for it.
    pub fn part_bytes(&self, now: Instant) -> usize {
        let is_contended = (self.hurried_at).is_some_and(|at| now < at + CONTENTION);
        match self.pace.is_device() && is_contended {
            true => self.pace.part_bytes().min(self.pace.long_part_bytes()),
            false => self.pace.long_part_bytes(),
        }
    }

    /// A batch needs no writer that is held by a write which it passes, and bulk none of the short lane's. At a device it
    /// passes any that it outranks, and starts once it would be one of the best [`STREAMS`], so that it grows until then.
    pub fn has_writer_for(&self, now: Instant, batch: Standing) -> bool {
        let is_device = self.pace.is_device();
        let is_apart = |write: &&Begun| {
            batch.passes(write.standing)
                || (is_device && self.writing < MOST_WRITERS && batch.outranks(write.standing))
                || (batch.lane, write.standing.lane) == (Lane::Bulk, Lane::Short)
        };
        let is_ahead = |write: &&Begun| {
            is_device
                && !write.is_syncing
                && write.bytes > SLIGHT_BYTES
                && now < write.at + PATIENCE
                && !batch.outranks(write.standing)
        };
        let writers = self.pace.writers() + if is_device { SYNCERS } else { 0 };
        self.writing - self.begun.iter().filter(is_apart).count() < writers
            && self.begun.iter().filter(is_ahead).count() < STREAMS
    }

    fn wants_zeros(&self, lane: Lane, bytes: usize) -> bool {
        lane == Lane::Short && bytes <= primed::MOST_BYTES && self.pace.is_device()
    }

    /// A primed one is for small writes only. Of the others, the latest that this lane has used comes first.
    pub fn take_writer(&mut self, lane: Lane, bytes: usize) -> Option<Writer> {
        let wants_zeros = self.wants_zeros(lane, bytes);
        let suitable =
            (self.writers.iter().zip(0..)).filter(|(it, _)| wants_zeros || it.primed_to.is_none());
        let best = suitable
            .map(|(it, at)| (it.primed_to.is_some(), it.lane == lane, at))
            .max();
        best.map(|(.., at)| self.writers.remove(at))
    }

    /// Takes back the writer that has written so many `bytes` of a lane, unless its segment has been closed.
    pub fn return_writer(&mut self, writer: Option<Writer>, lane: Lane, bytes: usize) {
        let is_primed = |it: &Writer| it.primed_to.is_some();
        let was_primed = writer.as_ref().is_some_and(is_primed);
        self.writers.extend(writer);
        if self.wants_zeros(lane, bytes) && self.small_writes.add(Instant::now()) {
            let count = self.writers.iter().filter(|it| is_primed(it)).count();
            self.lacks_primed = !was_primed && count + usize::from(self.priming) < PRIMED_WRITERS;
        }
    }

    pub fn can_prime(&self, now: Instant) -> bool {
        (self.lacks_primed || self.writers.iter().any(Writer::is_running_out))
            && !self.priming
            && self.is_sound(now)
    }

    /// Returns the writer that needs zeros, unless a new one is wanted.
    pub fn begin_priming(&mut self) -> Option<Writer> {
        let at = self.writers.iter().position(Writer::is_running_out);
        self.priming = true;
        self.lacks_primed &= at.is_some();
        at.map(|at| self.writers.remove(at))
    }

    /// After a failure, only a new run of small writes leads to another attempt.
    pub fn end_priming(&mut self, writer: Option<Writer>) {
        if writer.is_none() {
            (self.small_writes, self.lacks_primed) = (Run::default(), false);
        }
        self.writers.extend(writer);
        self.priming = false;
    }

    pub fn begin_batches(&mut self, write: Begun) {
        self.hurried_at =
            (self.hurried_at).max((write.standing.lane == Lane::Short).then_some(write.at));
        self.begun.push(write);
    }

    pub fn sync_batches(&mut self, first_piece: u64) {
        for write in &mut self.begun {
            write.is_syncing |= write.first_piece == first_piece;
        }
    }

    pub fn end_batches(&mut self, first_piece: u64) {
        self.begun.retain(|it| it.first_piece != first_piece);
    }

    fn grouping(&self) -> Duration {
        GROUPING.max(2 * self.pace.short_load)
    }

    /// Whether a small write that begins now has later ones wait for it, so that they share a sync. A slight one at an
    /// idle device does not, since a tiny stage's few flows come in quick succession.
    pub fn starts_group(&self, now: Instant, lane: Lane, bytes: usize) -> bool {
        let is_idle =
            self.writing == 0 && (self.wrote_at).is_none_or(|at| now > at + self.grouping());
        !(is_idle && bytes <= SLIGHT_BYTES && lane == Lane::Short && self.pace.is_device())
    }

    /// Whether a lane's small batch waits for such a write.
    pub fn groups(&self, now: Instant, lane: Lane) -> bool {
        let holds = |it: &Begun| {
            it.starts_group && it.standing.lane == lane && now < it.at + self.grouping()
        };
        self.begun.iter().any(holds)
    }

    pub fn end_write(&mut self) {
        (self.writing, self.wrote_at) = (self.writing - 1, Some(Instant::now()));
        self.suspect = false;
    }

    /// A mend may take up another directory, so it waits for the jobs on the old one.
    pub fn mend_due(&self) -> Option<Instant> {
        (self.mend_at).filter(|_| !self.is_busy() && self.duty != Duty::None)
    }
}
