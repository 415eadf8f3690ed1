//! Work that waits for the disks, and the rules for when it starts. Its lock is the only one that
//! an append needs. Nobody holds it while copying, mapping memory, waking a thread or using a disk.

pub mod backlog;
pub mod batch;
pub mod changes;
pub mod era;
pub mod landing;
pub mod load;
pub mod placement;
pub mod roll;
pub mod seat;

use std::cmp::Reverse;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tagflow_protocol::{CoflowId, Ticket};

use self::backlog::Backlog;
use self::batch::{Batch, Shape};
use self::changes::Changes;
use self::landing::Landings;
use self::load::{Begun, Cargo, Load, Taken};
use self::placement::Placement;
use self::roll::Roll;
use self::seat::{Part, Seat};
use crate::buffer::BUFFER_BYTES;
use crate::catalog::ledger::Ledger;
use crate::catalog::space::Reclaim;
use crate::index::{STEP_ITEMS, VolumeId};
use crate::journal::{Journal, Renewal};
use crate::segment::Writer;
use crate::segment::lane::{Lane, Sizes};

/// How often a store that holds spare memory, or is short of space, looks at them again.
pub const TIDY_PERIOD: Duration = Duration::from_secs(1);

/// A commit or a write that has taken this long is begun on another volume too, and the first to
/// end counts (`journal/several-disks.md`).
const COMMIT_PATIENCE: Duration = Duration::from_millis(3);
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// So much is written to memory sooner than a worker wakes, if none has written for so long
/// (`journal/store-threads.md`).
const QUICK_BYTES: usize = 128 << 10;
const QUICK_PIECES: usize = 8;
const CALM: Duration = Duration::from_micros(200);

pub enum Job {
    Write(VolumeId, Option<Writer>, Cargo),
    /// Its taker counts as an [indexer](Landings::indexers).
    Index,
    /// With the segment to add zeros to, unless one is to be begun.
    Prime(VolumeId, Option<Writer>),
    /// With the number below which every piece is indexed.
    Commit(VolumeId, Journal, u64),
    Renew(VolumeId, Renewal),
    Reclaim(VolumeId, Vec<Reclaim>),
    /// With the volume's open segments.
    Mend(VolumeId, Vec<Writer>),
    /// Onto this volume.
    Compact(VolumeId),
    Evacuate(VolumeId),
    Sweep,
    Tidy,
}

impl Job {
    pub fn volume(&self) -> Option<VolumeId> {
        match *self {
            Self::Write(volume, ..)
            | Self::Prime(volume, _)
            | Self::Commit(volume, ..)
            | Self::Renew(volume, _)
            | Self::Reclaim(volume, _)
            | Self::Mend(volume, _)
            | Self::Compact(volume)
            | Self::Evacuate(volume) => Some(volume),
            Self::Index | Self::Sweep | Self::Tidy => None,
        }
    }
}

/// Pieces that have their numbers, and are not yet indexed.
pub struct Flight {
    pub first_piece: u64,
    /// `None` until its frames are laid out, and once they are synced.
    pub load: Option<Arc<Load>>,
    /// Where and when its last write began, unless that failed.
    pub attempt: Option<(VolumeId, Instant)>,
}

pub struct Queue {
    pub backlog: Backlog,
    pub flights: Vec<Flight>,
    pub landings: Landings,
    /// Pieces are numbered when their write begins, so a discard covers those below a number.
    pub next_piece: u64,
    pub era: u64,
    pub changes: Changes,
    /// The IDs that frames give their coflows.
    pub names: FxHashMap<Ticket, CoflowId>,
    pub sizes: Sizes,
    pub seats: Vec<Seat>,
    /// The volume whose journal is written first.
    lead: VolumeId,
    commit_due: Option<Instant>,
    tidy_due: Option<Instant>,
    pub tidying: bool,
    pub sweep_wanted: bool,
    pub sweeping: bool,
    pub compaction_wanted: bool,
    pub evacuation_wanted: bool,
    /// The volume that either is writing to, unless that hangs.
    pub compacting: Option<VolumeId>,
    pub roll: Roll,
}

impl Queue {
    pub fn new(seats: Vec<Seat>, lead: VolumeId, next_piece: u64) -> Self {
        Self {
            backlog: Backlog::new(),
            flights: Vec::new(),
            landings: Landings::default(),
            next_piece,
            era: 0,
            changes: Changes::default(),
            names: FxHashMap::default(),
            sizes: Sizes::default(),
            seats,
            lead,
            commit_due: None,
            tidy_due: None,
            tidying: false,
            sweep_wanted: false,
            sweeping: false,
            compaction_wanted: false,
            evacuation_wanted: false,
            compacting: None,
            roll: Roll::default(),
        }
    }

    /// The sizes of a batch for `home`.
    pub fn shape(&self, home: VolumeId, batch_bytes: usize) -> Shape {
        let pace = &self.seats[home].pace;
        Shape {
            least_bytes: pace.least_batch_bytes().min(batch_bytes),
            most_bytes: pace.load_bytes().min(BUFFER_BYTES),
        }
    }

    pub fn commit_within(&mut self, delay: Duration) {
        let due = Instant::now() + delay;
        self.commit_due = Some(self.commit_due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn tidy_soon(&mut self) {
        self.tidy_due
            .get_or_insert_with(|| Instant::now() + TIDY_PERIOD);
    }

    pub fn flight(&mut self, first_piece: u64) -> &mut Flight {
        let found = (self.flights.iter_mut()).find(|it| it.first_piece == first_piece);
        found.expect("it stays until its first write to end is indexed")
    }

    /// The idle writers that are `wanted`, for the ledger's holder to close their segments.
    pub fn take_writers(
        &mut self,
        volume: VolumeId,
        wanted: impl Fn(&Writer) -> bool,
    ) -> Vec<Writer> {
        let is_taken = |it: &mut Writer| !self.landings.has_any_of(it.id) && wanted(it);
        self.seats[volume]
            .writers
            .extract_if(.., is_taken)
            .collect()
    }

    pub fn is_writing(&self) -> bool {
        self.seats.iter().any(|seat| seat.writing > 0)
    }

    /// Lets go of memory and files, since readers may keep a stopped store's queue for long.
    pub fn abandon(&mut self) {
        self.backlog.batches.retain(Batch::is_filling);
        self.flights.clear();
        for seat in &mut self.seats {
            (seat.journal, seat.renewal, seat.writers) = (None, None, Vec::new());
        }
    }

    /// The next commit: the lead's, or another's if the lead has failed or is taking long.
    fn next_commit(&self) -> Option<(Instant, VolumeId)> {
        let count = self.seats.len();
        let mut in_turn = (self.lead..self.lead + count).map(|volume| volume % count);
        let free = in_turn.find(|&volume| self.seats[volume].can_commit());
        let awaited = self.changes.synced < self.changes.taken;
        let due = match self.seats[self.lead].committing_since {
            Some(since) if awaited => Some(since + COMMIT_PATIENCE),
            Some(since) => self.commit_due.map(|due| due.max(since + COMMIT_PATIENCE)),
            None => self.commit_due,
        };
        due.zip(free)
    }

    /// The count of the version that every working copy of the journal has.
    pub fn journaled_by_all(&self, now: Instant) -> u64 {
        let works = |seat: &&Seat| match seat.committing_since {
            Some(since) => now < since + WRITE_PATIENCE,
            None => seat.can_commit(),
        };
        let counts = self.seats.iter().filter(works).map(|seat| seat.journaled);
        counts.min().unwrap_or(0)
    }

    fn next_catch_up(&self) -> Option<(Instant, VolumeId)> {
        let free = (self.seats.iter().zip(0..)).filter(|(seat, _)| seat.can_commit());
        free.filter_map(|(seat, volume)| Some((seat.catch_up_at?, volume)))
            .min()
    }

    /// When a free `volume` may write a flight again.
    fn rewrite_due(flight: &Flight, volume: VolumeId, now: Instant) -> Option<Instant> {
        match flight.attempt {
            _ if flight.load.is_none() => None,
            Some((writing, _)) if writing == volume => None,
            Some((_, since)) => Some(since + WRITE_PATIENCE),
            None => Some(now),
        }
    }

    fn next_write(&self, now: Instant) -> Option<Instant> {
        if self.backlog.batches.is_empty() && self.flights.is_empty() {
            return None;
        }
        let (placement, mut first) = (Placement::new(&self.seats, now), None::<Instant>);
        for volume in 0..self.seats.len() {
            let free_at = placement.free_at(volume);
            let filled = self.backlog.batches.iter().filter(|b| !b.is_filling());
            let rewrites = self
                .flights
                .iter()
                .map(|f| Some(free_at?.max(Self::rewrite_due(f, volume, now)?)));
            for due in (filled.map(|b| placement.due(volume, b)).chain(rewrites)).flatten() {
                if due <= now {
                    return Some(now);
                }
                first = Some(first.map_or(due, |first| first.min(due)));
            }
        }
        first
    }

    /// Where a compaction or an evacuation can write now.
    fn next_compaction(&self, now: Instant) -> Option<VolumeId> {
        let is_wanted = self.compaction_wanted || self.evacuation_wanted;
        let placement =
            (is_wanted && self.compacting.is_none()).then(|| Placement::new(&self.seats, now))?;
        // A store at its cap may need just this to get under it, so a full volume is tried too.
        let free = (0..self.seats.len()).filter(|&volume| placement.free_at(volume).is_some());
        // One that is busy may hang.
        free.min_by_key(|&volume| {
            let seat = &self.seats[volume];
            (seat.committing_since.is_some(), Reverse(seat.offer))
        })
    }

    fn can_reclaim(seat: &Seat) -> bool {
        !seat.reclaiming && !seat.reclaims.is_empty()
    }

    /// When the next job can start, unless a running one ends first.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        if self.landings.want_indexer() {
            return Some(now);
        }
        let commits = [self.next_commit(), self.next_catch_up()].map(|c| c.map(|(due, _)| due));
        let has_chore =
            |seat: &Seat| Self::can_reclaim(seat) || seat.renewal.is_some() || seat.can_prime(now);
        let upkeep =
            (self.seats.iter()).flat_map(|seat| [seat.mend_due(), has_chore(seat).then_some(now)]);
        let compaction = self.next_compaction(now).map(|_| now);
        let others = [
            self.next_write(now),
            compaction,
            (self.sweep_wanted && !self.sweeping).then_some(now),
            self.tidy_due.filter(|_| !self.tidying),
        ];
        (commits.into_iter().chain(upkeep).chain(others))
            .flatten()
            .min()
    }

    pub fn is_memory(&self) -> bool {
        self.seats.iter().all(|seat| seat.in_memory)
    }

    pub fn is_one_quick_memory(&self) -> bool {
        matches!(&self.seats[..], [only] if only.in_memory && only.pace.is_quick())
    }

    /// A commit or a write that is due, and moves only a few bytes.
    pub fn take_quick_job(&mut self, now: Instant, ledger: &Ledger) -> Option<Job> {
        let unapplied = &self.changes.unapplied;
        if !ledger.unapplied.is_empty() || unapplied.has_discard || unapplied.bytes > QUICK_BYTES {
            return None;
        }
        if let Some((_, volume)) = self.next_commit().filter(|(due, _)| *due <= now) {
            let journal = self.seats[volume].journal.as_ref()?;
            let behind = ledger.unjournaled[volume].as_ref()?.len() + unapplied.bytes;
            let snapshots = journal.wants_snapshot(&ledger.catalog, behind);
            let snapshot_bytes = if snapshots {
                ledger.catalog.snapshot_bytes()
            } else {
                0
            };
            let is_quick = behind + snapshot_bytes as usize <= QUICK_BYTES
                && ledger.drafts[volume].update.is_none();
            return is_quick.then(|| self.take_lead(now, volume))?;
        }
        self.take_quick_write(now)
    }

    fn take_quick_write(&mut self, now: Instant) -> Option<Job> {
        // In a stream of writes the workers are awake, and let pieces share a frame.
        let is_calm =
            |seat: &Seat| seat.writing == 0 && seat.wrote_at.is_none_or(|at| now > at + CALM);
        let is_quick =
            |only: &Batch| only.bytes() <= QUICK_BYTES && only.pieces.len() <= QUICK_PIECES;
        let is_short = matches!(&self.backlog.batches[..], [only] if is_quick(only));
        (is_short && self.flights.is_empty() && self.seats.iter().all(is_calm))
            .then(|| self.take_write(now))?
    }

    pub fn take_job(&mut self, now: Instant) -> Option<Job> {
        let reached = |due: Option<Instant>| due.is_some_and(|due| due <= now);
        if self.landings.want_indexer() {
            self.landings.indexers += 1;
            return Some(Job::Index);
        }
        if let Some((_, volume)) = self.next_commit().filter(|(due, _)| *due <= now) {
            return self.take_lead(now, volume);
        }
        if let Some(job) = self.take_write(now) {
            return Some(job);
        }
        if let Some((_, volume)) = self.next_catch_up().filter(|(due, _)| *due <= now) {
            return self.take_commit(now, volume);
        }
        for (volume, seat) in self.seats.iter_mut().enumerate() {
            if reached(seat.mend_due()) {
                (seat.mend_at, seat.mending, seat.journal) = (None, true, None);
                return Some(Job::Mend(volume, take(&mut seat.writers)));
            } else if let Some(renewal) = seat.renewal.take() {
                return Some(Job::Renew(volume, renewal));
            } else if seat.can_prime(now) {
                return Some(Job::Prime(volume, seat.begin_priming()));
            } else if Self::can_reclaim(seat) {
                seat.reclaiming = true;
                return Some(Job::Reclaim(volume, take(&mut seat.reclaims)));
            }
        }
        if self.sweep_wanted && !self.sweeping {
            (self.sweep_wanted, self.sweeping) = (false, true);
            return Some(Job::Sweep);
        }
        if let Some(volume) = self.next_compaction(now) {
            self.compacting = Some(volume);
            self.seats[volume].writing += 1;
            return Some(match self.compaction_wanted {
                true => Job::Compact(volume),
                false => Job::Evacuate(volume),
            });
        }
        (reached(self.tidy_due) && !self.tidying).then(|| {
            (self.tidy_due, self.tidying) = (None, true);
            Job::Tidy
        })
    }

    fn take_lead(&mut self, now: Instant, volume: VolumeId) -> Option<Job> {
        (self.lead, self.commit_due) = (volume, None);
        self.changes.taken = self.changes.queued;
        self.take_commit(now, volume)
    }

    fn take_commit(&mut self, now: Instant, volume: VolumeId) -> Option<Job> {
        let unindexed = self.flights.iter().map(|flight| flight.first_piece);
        let floor = unindexed.fold(self.next_piece, u64::min);
        let seat = &mut self.seats[volume];
        (seat.committing_since, seat.catch_up_at) = (Some(now), None);
        Some(Job::Commit(volume, seat.journal.take()?, floor))
    }

    pub fn take_write(&mut self, now: Instant) -> Option<Job> {
        // The least busy first, so that a backlog is spread before any volume has two writes.
        let mut volumes: smallvec::SmallVec<[_; 16]> = (0..self.seats.len()).collect();
        volumes.sort_by_key(|&volume| self.seats[volume].writing);
        let (volume, cargo) = volumes.into_iter().find_map(|volume| {
            let free_at = Placement::new(&self.seats, now).free_at(volume);
            let again =
                (free_at.filter(|at| *at <= now)).and_then(|_| self.take_flight(now, volume));
            let cargo = again.or_else(|| self.take_batches(now, volume));
            Some((volume, cargo?))
        })?;
        let seat = &mut self.seats[volume];
        seat.writing += 1;
        let (lane, bytes) = match &cargo {
            Cargo::Fresh(taken) => (taken.begun.standing.lane, taken.begun.bytes),
            Cargo::Again(load) => (Lane::Bulk, load.memory_bytes),
        };
        Some(Job::Write(volume, seat.take_writer(lane, bytes), cargo))
    }

    fn take_flight(&mut self, now: Instant, volume: VolumeId) -> Option<Cargo> {
        let is_due = |f: &&mut Flight| Self::rewrite_due(f, volume, now).is_some_and(|d| d <= now);
        let flight = self.flights.iter_mut().find(is_due)?;
        if let Some((laggard, _)) = flight.attempt.replace((volume, now)) {
            self.seats[laggard].suspect = true;
        }
        flight.load.clone().map(Cargo::Again)
    }

    /// The best batch, and with a backlog more of its rank, to share the sync.
    fn take_batches(&mut self, now: Instant, volume: VolumeId) -> Option<Cargo> {
        let placement = Placement::new(&self.seats, now);
        let is_due = |batch: &Batch| placement.due(volume, batch).is_some_and(|due| due <= now);
        let first = self.backlog.take(is_due)?;
        let (standing, small) = (first.standing(), first.is_small());
        let load_bytes = self.seats[volume].pace.load_bytes();
        let mut room = load_bytes.saturating_sub(first.bytes());
        let (mut pieces, mut batches) = (first.pieces.len(), vec![first]);
        let fits = |b: &Batch, room| {
            !b.is_open() && b.lane == standing.lane && b.rank <= standing.rank && b.bytes() <= room
        };
        while pieces < STEP_ITEMS
            && let Some(next) = self.backlog.take(|b| !small && fits(b, room) && is_due(b))
        {
            (room, pieces) = (room - next.bytes(), pieces + next.pieces.len());
            batches.push(next);
        }

        let first_piece = self.next_piece;
        self.next_piece += pieces as u64;
        self.flights.push(Flight {
            first_piece,
            load: None,
            attempt: Some((volume, now)),
        });
        let awaits = (self.changes).awaited_by(batches.iter().flat_map(|batch| &batch.tickets));
        if awaits > self.changes.taken {
            self.commit_within(Duration::ZERO);
        }
        let bytes = batches.iter().map(Batch::bytes).sum();
        let begun = Begun {
            first_piece,
            at: now,
            bytes,
            is_syncing: false,
            standing,
            starts_group: small && self.seats[volume].starts_group(now, standing.lane, bytes),
        };
        self.seats[volume].begin_batches(begun);
        let named = |batch: Batch| {
            let name = |ticket: &Ticket| Some((*ticket, *self.names.get(ticket)?));
            let names = batch.tickets.iter().filter_map(name).collect();
            (batch, names)
        };
        Some(Cargo::Fresh(Taken {
            batches: batches.into_iter().map(named).collect(),
            era: self.era,
            awaits,
            begun,
        }))
    }

    /// Why no volume can take flow bytes, or none can keep the journal.
    pub fn fault(&self) -> Option<String> {
        let of_all = |part| {
            let faults = self.seats.iter().map(|seat| seat.fault(part));
            faults.reduce(|first, next| next.and(first)).flatten()
        };
        of_all(Part::Segments).or(of_all(Part::Journal)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::io::Piece;
    use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};

    use super::*;
    use crate::buffer::Pool;
    use crate::directory::Directory;
    use crate::directory::mounts::Mounts;
    use crate::segment::pace::Timing;

    fn queue() -> Queue {
        let disk = Directory::new("".as_ref(), 0, true, Mounts::survey(&[], "", &[]));
        Queue::new(vec![Seat::new(&disk, None)], 0, 0)
    }

    /// Adds a whole flow of one byte.
    fn add(queue: &mut Queue, now: Instant, index: u32) {
        let (micros, host, salt, flow) = (0, 0, 0, FlowId { batch: 0, index });
        let (ticket, length, stamp) = (Ticket { micros, host, salt }, 1, Stamp::Quiet(0));
        let piece = Piece {
            key: FlowKey { ticket, flow },
            meta: FlowMeta { length, stamp },
            offset: 0,
            length: 1,
            handle: index.into(),
            rank: 0,
            awaited: false,
        };
        let (era, shape) = (Arc::default(), queue.shape(0, BUFFER_BYTES));
        let mut spare = Some(Pool::default().take(BUFFER_BYTES, false));
        let placed = (queue.backlog).place(now, (piece, &era), (0, Lane::Short, shape), &mut spare);
        let gap = placed.ok().unwrap();
        (queue.backlog.filling(gap.serial)).filled(gap, 0, Default::default());
    }

    #[test]
    fn many_tiny_flows_are_no_quick_write() {
        for (flows, is_quick) in [(8, true), (9, false)] {
            let (mut queue, now) = (queue(), Instant::now());
            (0..flows).for_each(|index| add(&mut queue, now, index));
            assert_eq!(queue.take_quick_write(now).is_some(), is_quick);
        }
    }

    #[test]
    fn a_third_small_write_waits_for_the_second_and_longer_where_syncs_are_slow() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        for (sync, expected) in [(ms(0), [true, true]), (ms(4), [false, true])] {
            let (mut queue, bytes, write) = (queue(), 1, ms(0));
            (0..40).for_each(|_| (queue.seats[0].pace).learn(now, Timing { bytes, write, sync }));
            for index in 0..2 {
                add(&mut queue, now, index);
                assert!(queue.take_job(now).is_some());
            }
            add(&mut queue, now, 2);
            let goes = [7, 9].map(|later| queue.next_due(now + ms(later)).is_some());
            assert_eq!(goes, expected);
        }
    }
}
