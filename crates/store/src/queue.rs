//! Work that waits for the disk, and the rules for when it starts. Its lock is the only one that
//! the network thread needs, and nobody holds it across disk I/O.

use std::mem::take;
use std::time::{Duration, Instant};

use tagflow_protocol::io::Piece;

use crate::backlog::Backlog;
use crate::batch::Batch;
use crate::buffer::{BUFFER_BYTES, Pool};
use crate::catalog::Change;
use crate::fill::Gaps;
use crate::journal::Journal;
use crate::segment::Writer;
use crate::space::Reclaim;

/// Segments written at once. Two writers keep a device busy. More would only lengthen its queue,
/// in which each of a stage's syncs waits. Copies need more threads to match a fast link.
const DEVICE_WRITERS: usize = 2;
pub const MOST_WRITERS: usize = 4;

/// How long a record or discard that nobody waits for may stay unsynced.
const RECORD_LINGER: Duration = Duration::from_millis(100);

/// How often a store that holds spare memory, or is short of space, looks at them again.
pub const TIDY_PERIOD: Duration = Duration::from_secs(1);

/// One writer's place: its current segment, if it has begun one.
pub type Slot = Option<Writer>;

/// Records and discards, to be synced together.
#[derive(Default)]
pub struct Changes {
    pub list: Vec<Change<'static>>,
    pub tokens: Vec<u64>,
    pub bytes: usize,
}

pub enum Job {
    Write(Slot, Batch),
    Commit(Journal, Changes),
    Reclaim(Vec<Reclaim>),
    /// With the slots that are not in use.
    Tidy(Vec<Slot>),
}

pub struct Queue {
    pub backlog: Backlog,
    /// Memory held by batches and changes until they are on disk.
    pub buffered_bytes: usize,

    changes: Changes,
    changes_queued: u64,
    commit_due: Option<Instant>,
    tidy_due: Option<Instant>,
    pub reclaims: Vec<Reclaim>,

    /// What jobs need, while none has it.
    pub slots: Vec<Slot>,
    pub journal: Option<Journal>,
    pub reclaiming: bool,

    pub workers: usize,
    pub sleepers: usize,
    /// By this time some worker is sure to look at the queue.
    pub alarm: Option<Instant>,
}

impl Queue {
    pub fn new(journal: Journal, next_piece: u64, batch_bytes: usize, copying: bool) -> Self {
        let writers = if copying {
            MOST_WRITERS
        } else {
            DEVICE_WRITERS
        };
        Self {
            backlog: Backlog::new(next_piece, batch_bytes),
            buffered_bytes: 0,
            changes: Changes::default(),
            changes_queued: 0,
            commit_due: None,
            tidy_due: None,
            reclaims: Vec::new(),
            slots: (0..writers).map(|_| None).collect(),
            journal: Some(journal),
            reclaiming: false,
            workers: 0,
            sleepers: 0,
            alarm: None,
        }
    }

    /// Makes room for a piece, in one or more gaps that the caller must fill.
    pub fn append(&mut self, pool: &Pool, piece: Piece) -> Gaps {
        let (gaps, bytes) = self.backlog.append(pool, piece, self.changes_queued);
        self.buffered_bytes += bytes;
        gaps
    }

    pub fn change(&mut self, change: Change<'static>, heap_bytes: usize, token: Option<u64>) {
        let bytes = size_of::<Change>() + heap_bytes;
        self.changes.list.push(change);
        self.changes.tokens.extend(token);
        self.changes.bytes += bytes;
        self.buffered_bytes += bytes;
        self.changes_queued += 1;
        let urgent = token.is_some() || self.changes.bytes > BUFFER_BYTES;
        self.commit_within(if urgent {
            Duration::ZERO
        } else {
            RECORD_LINGER
        });
    }

    pub fn commit_within(&mut self, delay: Duration) {
        let due = Instant::now() + delay;
        self.commit_due = Some(self.commit_due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn tidy_soon(&mut self) {
        self.tidy_due
            .get_or_insert_with(|| Instant::now() + TIDY_PERIOD);
    }

    /// Lets go of memory and files, since readers may keep a stopped store's queue for long.
    pub fn abandon(&mut self) {
        self.journal = None;
        self.backlog.clear();
        self.slots.clear();
    }

    fn write_due(&self, now: Instant) -> Option<Instant> {
        self.backlog.due(now).filter(|_| !self.slots.is_empty())
    }

    fn commit_due(&self) -> Option<Instant> {
        self.journal.as_ref().and(self.commit_due)
    }

    fn can_reclaim(&self) -> bool {
        !self.reclaiming && !self.reclaims.is_empty()
    }

    /// When the next job can start, unless a running one ends first.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        let reclaim_due = self.can_reclaim().then_some(now);
        [
            self.commit_due(),
            self.write_due(now),
            reclaim_due,
            self.tidy_due,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn take_job(&mut self, now: Instant) -> Option<Job> {
        let reached = |due: Option<Instant>| due.is_some_and(|due| due <= now);
        if reached(self.commit_due()) {
            self.commit_due = None;
            Some(Job::Commit(self.journal.take()?, take(&mut self.changes)))
        } else if reached(self.write_due(now)) {
            let batch = self.backlog.take(now)?;
            self.commit_before(&batch);
            Some(Job::Write(self.slots.pop()?, batch))
        } else if self.can_reclaim() {
            self.reclaiming = true;
            Some(Job::Reclaim(take(&mut self.reclaims)))
        } else if reached(self.tidy_due) {
            self.tidy_due = None;
            Some(Job::Tidy(
                self.slots.extract_if(.., |slot| slot.is_some()).collect(),
            ))
        } else {
            None
        }
    }

    /// Another batch to share the sync of a writer's pieces from `unsynced` on.
    pub fn take_more(&mut self, unsynced: u64) -> Option<Batch> {
        let batch = self.backlog.take_more(Instant::now(), unsynced)?;
        self.commit_before(&batch);
        Some(batch)
    }

    /// Hurries the records and discards that must be synced before a batch is reported.
    fn commit_before(&mut self, batch: &Batch) {
        if batch.changes_before > self.changes_queued - self.changes.list.len() as u64 {
            self.commit_within(Duration::ZERO);
        }
    }
}
