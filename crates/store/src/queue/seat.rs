//! What the queue knows of one volume: what it is doing, and whether it can take more.

use std::time::{Duration, Instant};

use crate::catalog::space::Reclaim;
use crate::disk::Disk;
use crate::error::Error;
use crate::journal::{Journal, Renewal};
use crate::segment::Writer;
use crate::segment::lane::{Lane, Standing};
use crate::segment::pace::Pace;

/// The pauses between attempts to mend a volume. They start afresh after a calm of [`FORGIVEN`].
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const FORGIVEN: Duration = Duration::from_secs(10);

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
    /// The writes under way, and the standings of those that took batches.
    pub writing: usize,
    pub standings: Vec<Standing>,
    /// For each lane, when a write of a small batch began that has not ended.
    pub writing_part: [Option<Instant>; 2],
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
            standings: Vec::new(),
            writing_part: [None; 2],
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
        self.mending || self.renewing || self.writing > 0 || self.committing_since.is_some()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy() && !self.reclaiming
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.retry_at.is_some_and(|at| now < at)
    }

    /// A batch needs no writer that is held by a write which it passes, and bulk none of the short lane's.
    pub fn has_writer_for(&self, batch: Standing) -> bool {
        let is_apart = |write: &&Standing| {
            batch.passes(**write) || (batch.lane, write.lane) == (Lane::Bulk, Lane::Short)
        };
        self.writing - self.standings.iter().filter(is_apart).count() < self.pace.writers()
    }

    /// The latest that this lane has used, or else any.
    pub fn take_writer(&mut self, lane: Lane) -> Option<Writer> {
        match self.writers.iter().rposition(|it| it.lane == lane) {
            Some(at) => Some(self.writers.remove(at)),
            None => self.writers.pop(),
        }
    }

    pub fn begin_batches(&mut self, now: Instant, standing: Standing, small: bool) {
        self.standings.push(standing);
        if small {
            self.writing_part[standing.lane as usize] = Some(now);
        }
    }

    pub fn end_batches(&mut self, standing: Standing, small: bool) {
        let own = self.standings.iter().position(|it| *it == standing);
        self.standings.swap_remove(own.expect("it has begun"));
        self.writing_part[standing.lane as usize].take_if(|_| small);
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
