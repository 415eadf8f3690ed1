//! The batches that wait for a writer, and the order in which they go.
//!
//! A deep backlog keeps the disk busy, but it would undo the link's order. So batches with bytes of
//! a light coflow pass the others. Pieces are indexed in the order of their numbers, which they
//! therefore get as late as possible: when their batch is taken, or a discard has to cover them.

use std::time::{Duration, Instant};

use tagflow_protocol::Ticket;
use tagflow_protocol::io::Piece;

use crate::batch::Batch;
use crate::buffer::{BUFFER_BYTES, Pool};
use crate::fill::Gaps;

/// Nobody waits for the middle of a flow, so on a slow link it lingers to share a sync.
const LINGER: Duration = Duration::from_millis(20);

/// A coflow is light until it has brought this much.
const LIGHT_BYTES: u64 = 8 << 20;

/// No batch is passed by one that was begun more than this many after it.
const HEAD_START: u64 = 16;

/// About this many flows and coflows are remembered, each in the place that it hashes to.
/// Forgetting a flow's end costs it [`LINGER`], and a forgotten coflow is light again.
const REMEMBERED: usize = 509;

/// After a batch of this size the next gets a huge page, which the disk takes much faster.
const LEAST_STREAMING_BYTES: usize = BUFFER_BYTES / 8;

pub struct Backlog {
    /// Oldest first. Only the last may have room, and those with numbers come first.
    batches: Vec<Batch>,
    begun: u64,
    next_piece: u64,
    batch_bytes: usize,
    streaming: bool,
    /// Handles of flows whose last byte has come. What else comes fills a gap, and may end them.
    ended: Vec<Option<u64>>,
    brought: Vec<Option<(Ticket, u64)>>,
    /// The first piece of the last light batch that was taken.
    last_light: Option<u64>,
    /// A batch that was not full is being written. The next such waits, which groups commits.
    pub writing_part: bool,
}

impl Backlog {
    pub fn new(next_piece: u64, batch_bytes: usize) -> Self {
        Self {
            batches: Vec::new(),
            begun: 0,
            next_piece,
            batch_bytes,
            streaming: false,
            ended: vec![None; REMEMBERED],
            brought: vec![None; REMEMBERED],
            last_light: None,
            writing_part: false,
        }
    }

    /// Makes room for a piece, in gaps that the caller must fill. Also returns the memory taken.
    pub fn append(&mut self, pool: &Pool, mut piece: Piece, changes_before: u64) -> (Gaps, usize) {
        let (light, ended) = (self.is_light(&piece), self.has_ended(&piece));
        let (mut gaps, mut left, mut taken) = (Gaps::new(), piece.length as usize, 0);
        loop {
            match self.batches.last().filter(|batch| !batch.is_full()) {
                Some(open) => taken -= open.bytes() as isize,
                None => {
                    let buffer = pool.take(BUFFER_BYTES, self.streaming);
                    let batch = Batch::new(buffer, self.begun, Instant::now() + LINGER);
                    self.batches.push(batch);
                    self.begun += 1;
                }
            }
            let batch = self.batches.last_mut().expect("one is open");
            let gap = batch.push(piece, left);
            left -= gap.bytes();
            piece.offset += gap.bytes() as u64;
            gaps.push(gap);
            taken += batch.bytes() as isize;
            batch.changes_before = changes_before;
            batch.light |= light;
            if (ended && left == 0) || batch.data_bytes >= self.batch_bytes {
                batch.due = batch.due.min(Instant::now());
            }
            if let Some(first) = batch.first_piece {
                self.next_piece = first + batch.pieces.len() as u64;
            }
            self.streaming |= batch.is_full();
            if left == 0 {
                return (gaps, taken as usize);
            }
        }
    }

    fn is_light(&mut self, piece: &Piece) -> bool {
        let ticket = piece.key.ticket;
        let place = (ticket.micros ^ u64::from(ticket.salt)) % REMEMBERED as u64;
        let entry = &mut self.brought[place as usize];
        let known = entry.filter(|(known, _)| *known == ticket);
        let bytes = known.map_or(0, |(_, bytes)| bytes) + u64::from(piece.length);
        *entry = Some((ticket, bytes));
        bytes <= LIGHT_BYTES
    }

    fn has_ended(&mut self, piece: &Piece) -> bool {
        let entry = &mut self.ended[(piece.handle % REMEMBERED as u64) as usize];
        if piece.offset + u64::from(piece.length) == piece.meta.length {
            *entry = Some(piece.handle);
        }
        *entry == Some(piece.handle)
    }

    /// A number above those of all the coflow's pieces so far, and below none that come later.
    pub fn cut(&mut self, ticket: Ticket) -> u64 {
        let holds = |batch: &Batch| batch.tickets.contains(&ticket);
        let count = self.batches.iter().rposition(holds).map_or(0, |at| at + 1);
        for batch in &mut self.batches[..count] {
            batch.number(&mut self.next_piece);
            batch.joinable = false;
        }
        self.next_piece
    }

    /// When some batch may be written, unless a running write ends first.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        self.due_of(self.batches.first()?, now)
    }

    fn due_of(&self, batch: &Batch, now: Instant) -> Option<Instant> {
        match batch.is_full() {
            true => Some(now),
            false => (!self.writing_part).then_some(batch.due),
        }
    }

    /// The place of the batch to write next.
    fn best(&self, now: Instant) -> Option<usize> {
        let is_due = |(_, batch): &(_, &Batch)| self.due_of(batch, now).is_some_and(|d| d <= now);
        let rank = |(_, batch): &(_, &Batch)| match batch.first_piece {
            Some(_) => 0,
            None if batch.light => batch.serial,
            None => batch.serial + HEAD_START,
        };
        let due = self.batches.iter().enumerate().filter(is_due);
        Some(due.min_by_key(rank)?.0)
    }

    /// The batch to write next, with its pieces numbered.
    pub fn take(&mut self, now: Instant) -> Option<Batch> {
        let mut batch = self.batches.remove(self.best(now)?);
        let first_piece = batch.number(&mut self.next_piece);
        if batch.light {
            self.last_light = Some(first_piece);
        }
        if !batch.is_full() {
            self.writing_part = true;
            self.streaming = !self.batches.is_empty() || batch.data_bytes >= LEAST_STREAMING_BYTES;
        }
        Some(batch)
    }

    /// The same, for a writer that has not synced the pieces from `unsynced` on. A light batch
    /// cannot be reported before those, so it gets no heavy one to hold them up further.
    pub fn take_more(&mut self, now: Instant, unsynced: u64) -> Option<Batch> {
        let awaited = self.last_light.is_some_and(|light| light >= unsynced);
        let next = &self.batches[self.best(now)?];
        (next.light || !awaited).then(|| self.take(now))?
    }

    pub fn clear(&mut self) {
        self.batches.clear();
    }
}
