//! Work that waits for the disk, and the rules for when it starts. Its lock is the only one that
//! the network thread needs, and nobody holds it across disk I/O.

use std::collections::VecDeque;
use std::mem::take;
use std::time::{Duration, Instant};

use tagflow_protocol::io::Piece;

use crate::batch::Batch;
use crate::buffer::{BUFFER_BYTES, Pool};
use crate::catalog::Change;
use crate::fill::Gaps;
use crate::journal::Journal;
use crate::segment::Writer;
use crate::space::Reclaim;

/// Segments written at once.
pub const WRITERS: usize = 4;

/// With a backlog, this many frames share a sync.
const FRAMES_PER_SYNC: usize = 4;

/// Nobody waits for the middle of a flow, so on a slow link it lingers to share a sync.
const LINGER: Duration = Duration::from_millis(20);

/// About this many flows whose last byte has come are remembered. What else comes of them fills a
/// gap, and may complete them. Forgetting one costs it [`LINGER`].
const ENDED_FLOWS: usize = 509;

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
    Write(Slot, Vec<Batch>),
    Commit(Journal, Changes),
    Reclaim(Vec<Reclaim>),
    /// With the slots that are not in use.
    Tidy(Vec<Slot>),
}

pub struct Queue {
    open: Option<Batch>,
    full: VecDeque<Batch>,
    next_piece: u64,
    batch_bytes: usize,
    /// The last batch filled up, so the next one probably will.
    streaming: bool,
    /// Their handles, each in the slot that it hashes to.
    ended: Vec<Option<u64>>,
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
    /// A batch that was not full is being written.
    pub writing_part: bool,

    pub workers: usize,
    pub sleepers: usize,
    /// By this time some worker is sure to look at the queue.
    pub alarm: Option<Instant>,
}

impl Queue {
    pub fn new(journal: Journal, next_piece: u64, batch_bytes: usize) -> Self {
        Self {
            open: None,
            full: VecDeque::new(),
            next_piece,
            batch_bytes,
            streaming: false,
            ended: vec![None; ENDED_FLOWS],
            buffered_bytes: 0,
            changes: Changes::default(),
            changes_queued: 0,
            commit_due: None,
            tidy_due: None,
            reclaims: Vec::new(),
            slots: (0..WRITERS).map(|_| None).collect(),
            journal: Some(journal),
            reclaiming: false,
            writing_part: false,
            workers: 0,
            sleepers: 0,
            alarm: None,
        }
    }

    /// Makes room for a piece, in one or more gaps that the caller must fill.
    pub fn append(&mut self, pool: &Pool, mut piece: Piece) -> Gaps {
        let (mut gaps, mut left) = (Gaps::new(), piece.length as usize);
        loop {
            let before = self.open.as_ref().map_or(0, Batch::bytes);
            let batch = self.open.get_or_insert_with(|| {
                let buffer = pool.take(BUFFER_BYTES, self.streaming);
                Batch::new(buffer, self.next_piece, Instant::now() + LINGER)
            });
            let gap = batch.push(piece, left);
            left -= gap.bytes();
            piece.offset += gap.bytes() as u64;
            gaps.push(gap);
            batch.changes_before = self.changes_queued;
            let ended = &mut self.ended[(piece.handle % ENDED_FLOWS as u64) as usize];
            if piece.offset == piece.meta.length {
                *ended = Some(piece.handle);
            }
            if *ended == Some(piece.handle) || batch.data_bytes >= self.batch_bytes {
                batch.due = batch.due.min(Instant::now());
            }
            self.next_piece = batch.next_piece();
            self.buffered_bytes += batch.bytes() - before;
            if batch.room() == 0 {
                self.full.extend(self.open.take());
                self.streaming = true;
            }
            if left == 0 {
                return gaps;
            }
        }
    }

    /// The number of the next piece, which will not be joined to an earlier one.
    pub fn cut(&mut self) -> u64 {
        if let Some(batch) = &mut self.open {
            batch.joinable = false;
        }
        self.next_piece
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
        (self.open, self.journal) = (None, None);
        self.full.clear();
        self.slots.clear();
    }

    /// A batch that is not full waits for the last such, which is what groups commits.
    fn write_due(&self, now: Instant) -> Option<Instant> {
        match self.slots.len() {
            0 => None,
            _ if !self.full.is_empty() => Some(now),
            _ if self.writing_part => None,
            _ => self.open.as_ref().map(|batch| batch.due),
        }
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
            Some(Job::Write(self.slots.pop()?, self.take_batches()))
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

    fn take_batches(&mut self) -> Vec<Batch> {
        let batches: Vec<Batch> = if self.full.is_empty() {
            (self.streaming, self.writing_part) = (false, true);
            self.open.take().into_iter().collect()
        } else {
            let share = self.full.len().div_ceil(self.slots.len() + 1);
            self.full.drain(..share.min(FRAMES_PER_SYNC)).collect()
        };
        let changes_taken = self.changes_queued - self.changes.list.len() as u64;
        if batches
            .iter()
            .any(|batch| batch.changes_before > changes_taken)
        {
            self.commit_within(Duration::ZERO);
        }
        batches
    }
}
