//! The state that a store's handle, its readers and its workers share.
//!
//! `journal/store-layout.md` has the measurements behind its numbers.

pub mod crew;
pub mod doubt;
pub mod fill;
pub mod recent;
pub mod removal;
pub mod replace;
pub mod room;
pub mod sheet;
pub mod snapshot;
pub mod stall;
pub mod volume;

use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use self::recent::Recent;
use self::stall::Stuck;
use self::volume::Volume;
use crate::buffer::Pool;
use crate::catalog::ledger::Ledger;
use crate::errand::Errands;
use crate::error::Error;
use crate::event::Event;
use crate::index::{SegmentId, Target, VolumeId};
use crate::latch::{Held, Latch};
use crate::options::Options;
use crate::queue::era::Era;
use crate::queue::seat::Part;
use crate::queue::{Queue, TIDY_PERIOD};
use crate::read::neighbourhood::ReadsAhead;

/// Free space is reported when it changes by this fraction, which the overhead's share covers.
const REPORTED_SHARE: u64 = 256;
/// Nothing is promised on the strength of the reserve, so it needs less precision.
const REPORTED_RESERVE_SHARE: u64 = 4;

/// The index goes to every copy of the journal at the latest after this long, and to one after
/// this much flow data. Recovery reads whatever it lacks.
const INDEX_LINGER: Duration = Duration::from_secs(1);
const MOST_UNJOURNALED_BYTES: u64 = 128 << 20;

/// Figures that can be read without waiting for the ledger, which a snapshot holds for long.
#[derive(Default)]
pub struct Meters {
    /// Memory held by batches and changes until they are on disk.
    pub buffered_bytes: AtomicUsize,
    pub segments: AtomicU64,
    pub segments_to_rewrite: AtomicU64,
    pub flows: AtomicU64,
    pub bytes_read: AtomicU64,
    pub syncs: AtomicU64,
    pub sync_nanos: AtomicU64,
    pub failures: AtomicU64,
    /// Bytes of pieces that were appended and that were reported. An empty one counts for one.
    pub appended: AtomicU64,
    pub reported: AtomicU64,
    /// Changes whenever saved bytes are moved.
    pub compactions: AtomicU64,
    /// What compactions have moved from places that are not yet free.
    pub moved_bytes: AtomicU64,
    /// The padding that compactions can win back.
    pub padded_bytes: AtomicU64,
}

#[derive(Default)]
pub struct Outbox {
    pub events: Vec<Event>,
    /// The free space that the owner last heard of.
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

/// The disks, with all that is known of them or waits for them. Locks are taken in the order of
/// their fields.
pub struct Storage {
    pub options: Options,
    pub volumes: Vec<Volume>,
    pub ledger: Latch<Ledger>,
    pub queue: Latch<Queue>,
    /// Only appends and discards take it, which their caller orders anyway.
    pub era: Latch<Arc<Era>>,
    pub outbox: Latch<Outbox>,
    /// The owner has been notified, and has not polled since.
    pub notified: AtomicBool,
    pub recent: Latch<Recent>,
    pub pool: Pool,
    /// The threads that read for others, and those that ask for the free space.
    pub readers: Errands,
    pub reads_ahead: Arc<ReadsAhead>,
    pub gauges: Errands,
    pub stuck: Stuck,
    pub notify: Box<dyn Fn() + Send + Sync>,
    /// See [`crate::Store::lend_threads`].
    pub borrower: OnceLock<Box<dyn Fn() + Send + Sync>>,
    pub next_segment: AtomicU64,
    /// An operator's acceptance has been taken, and is not yet known to be [stored](crate::Acceptance::settle).
    pub owes_acceptance: AtomicBool,
    /// The store was dropped.
    pub stopped: AtomicBool,
    pub meters: Meters,
}

impl Storage {
    /// Asks the file systems afresh. An answer that takes longer than `patience` counts when it comes.
    pub fn measure(self: &Arc<Self>, patience: Duration) {
        let (deadline, mut asked) = (Instant::now() + patience, Vec::new());
        for (number, volume) in self.volumes.iter().enumerate().filter(|(_, it)| it.is_up()) {
            if volume.disk.is_memory() {
                volume.measure();
            } else if !volume.measuring.swap(true, SeqCst) || patience >= TIDY_PERIOD {
                let storage = self.clone();
                asked.push(self.gauges.run(move || {
                    storage.volumes[number].measure();
                    storage.volumes[number].measuring.store(false, SeqCst);
                    storage.announce();
                }));
            }
        }
        let left = || deadline.saturating_duration_since(Instant::now());
        if (asked.iter()).any(|answer| answer.recv_timeout(left()).is_err()) {
            self.keep_watch();
        }
    }

    /// Makes sure that the volumes' [watches](crate::directory::watch) tick.
    pub fn keep_watch(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        queue.tidy_soon();
        crew::schedule(self, queue);
    }

    /// Leaves `events` for the owner, who hears of them at the next [`Storage::announce`].
    pub fn post(&self, events: Vec<Event>) {
        let saved = events.iter().map(|event| match event {
            Event::Saved(piece) => u64::from(piece.length.max(1)),
            _ => 0,
        });
        self.meters.reported.fetch_add(saved.sum(), Relaxed);
        let mut outbox = self.outbox.lock();
        match outbox.events.is_empty() {
            true => outbox.events = events,
            false => outbox.events.extend(events),
        }
    }

    /// Notifies the owner of what was posted, and of the free space if that has changed much. Call
    /// it with no lock held.
    pub fn announce(&self) {
        self.announce_to(&self.notify);
    }

    pub fn announce_to(&self, notify: &dyn Fn()) {
        let (free, reserve) = (self.free_bytes(), self.reserve_bytes());
        let mut outbox = self.outbox.lock();
        let differs = |new: u64, old: u64, share| new.abs_diff(old) > new.min(old) / share;
        if differs(reserve, outbox.reserve_bytes, REPORTED_RESERVE_SHARE) {
            outbox.reserve_bytes = reserve;
            outbox.events.push(Event::Reserve(reserve));
        }
        if differs(free, outbox.free_bytes, REPORTED_SHARE) {
            outbox.free_bytes = free;
            outbox.events.push(Event::FreeSpace(free));
        }
        let news = !outbox.events.is_empty();
        drop(outbox);
        if news && !self.notified.swap(true, SeqCst) && !self.stopped.load(Relaxed) {
            notify();
        }
    }

    /// Unlocks a changed ledger, and returns the queue with the work that follows from the changes.
    pub fn settle(&self, ledger: Held<Ledger>) -> Held<'_, Queue> {
        let catalog = &ledger.catalog;
        for (number, volume) in self.volumes.iter().enumerate() {
            let held = catalog.space.held_bytes(number);
            volume.held_bytes.store(held, Relaxed);
        }
        let meters = &self.meters;
        meters
            .segments
            .store(catalog.space.segment_count(), Relaxed);
        (meters.segments_to_rewrite).store(catalog.space.opaque_count(), Relaxed);
        (meters.moved_bytes).store(catalog.space.moved_bytes, Relaxed);
        (meters.padded_bytes).store(catalog.space.padded_bytes(), Relaxed);
        let squeezes = self.is_squeezed() && catalog.space.can_squeeze();
        meters.flows.store(catalog.index.flow_count(), Relaxed);
        let urgent =
            ledger.unjournaled_data_bytes > MOST_UNJOURNALED_BYTES || catalog.space.has_changed();
        let is_behind = |copy: &Option<Vec<u8>>| copy.as_ref().is_none_or(|copy| !copy.is_empty());
        let states = (ledger.unjournaled.iter().zip(0..))
            .map(|(copy, volume)| (is_behind(copy), self.offer_of(volume)));
        let states: smallvec::SmallVec<[_; 16]> = states.collect();
        drop(ledger);

        let (catch_up_at, mut queue) = (Instant::now() + INDEX_LINGER, self.queue.lock());
        for (seat, (behind, offer)) in queue.seats.iter_mut().zip(states) {
            seat.catch_up_at = seat.catch_up_at.or(behind.then_some(catch_up_at));
            seat.offer = offer;
        }
        queue.compaction_wanted |= squeezes;
        if urgent {
            queue.commit_within(Duration::ZERO);
        }
        queue.tidy_soon();
        queue
    }

    /// Takes a part of a volume out of use until it is mended.
    pub fn fail(&self, queue: &mut Queue, volume: VolumeId, part: Part, error: &Error) {
        self.meters.failures.fetch_add(1, Relaxed);
        let down = &self.volumes[volume].down;
        down.fetch_or(part == Part::Segments, Relaxed);
        if queue.seats[volume].fail(Instant::now(), part, error) {
            self.notice(volume, format_args!("has failed: {error}"));
        }
    }

    /// Nothing more is awaited from a volume that the start may have missed.
    pub fn note_read(&self, volume: VolumeId) {
        let was_unread = self.volumes[volume].unread.swap(false, Relaxed);
        if was_unread && !self.volumes.iter().any(|it| it.unread.load(Relaxed)) {
            self.post(vec![Event::AllRead]);
        }
    }

    pub fn forget_doubts(&self, target: Target, before: Instant) {
        (self.volumes.iter()).for_each(|volume| volume.doubts.forget(target, before));
    }

    pub fn notice(&self, volume: VolumeId, what: std::fmt::Arguments) {
        let name = self.volumes[volume].disk.name();
        self.post(vec![Event::Notice(format!("the disk of {name} {what}"))]);
    }

    pub fn new_segment(&self) -> SegmentId {
        self.next_segment.fetch_add(1, Relaxed)
    }

    pub fn count_sync(&self, took: Duration) {
        self.meters.syncs.fetch_add(1, Relaxed);
        let nanos = took.as_nanos() as u64;
        self.meters.sync_nanos.fetch_add(nanos, Relaxed);
    }
}
