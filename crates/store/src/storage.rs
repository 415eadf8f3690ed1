//! The state that a store's handle, its readers and its workers share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tagflow_protocol::io::Piece;

use crate::batch::Batch;
use crate::buffer::Pool;
use crate::catalog::{Catalog, Change, Frame};
use crate::disk::Disk;
use crate::queue::Queue;
use crate::recent::Recent;
use crate::{Error, Event, Options};

/// Flow data leaves this much of the file system for the journal to grow into.
const JOURNAL_HEADROOM: u64 = 8 << 20;

/// This fraction of the space is never offered, since headers and padding take some too.
const OVERHEAD_SHARE: u64 = 64;

/// Free space is reported when it changes by this fraction, which the overhead's share covers.
const REPORTED_SHARE: u64 = 256;

/// By default, other programs are left this fraction of what the store could have taken, and at
/// least the lesser of a fraction of the file system and a fixed amount.
const KEPT_SHARE: u64 = 10;
const LEAST_KEPT_SHARE: u64 = 32;
const LEAST_KEPT_BYTES: u64 = 1 << 30;

/// A synced frame that is not yet reported.
pub struct Written {
    pub frame: Frame,
    pub pieces: Vec<Piece>,
    pub changes_before: u64,
    pub ends_segment: bool,
}

impl Written {
    /// Leaves the batch's buffer to `recent`.
    pub fn new(frame: Frame, batch: Batch, recent: &mut Recent) -> Self {
        if let Some(body) = Arc::into_inner(batch.body) {
            recent.offer(Instant::now(), &frame, body.into_inner().buffer);
        }
        Self {
            frame,
            pieces: batch.pieces,
            changes_before: batch.changes_before,
            ends_segment: false,
        }
    }
}

/// The catalog, and how far the journal and the reports lag behind it.
#[derive(Default)]
pub struct Ledger {
    pub catalog: Catalog,
    /// Encoded changes that are in the catalog and not yet in the journal.
    pub unjournaled: Vec<u8>,
    /// The bytes of the frames among them, which recovery would have to read.
    pub unjournaled_data_bytes: u64,
    /// How many records and discards are synced.
    pub changes_synced: u64,
    /// Tidyings since holes first waited to be punched.
    pub holes_age: u32,
    /// By first piece. Frames are indexed in that order, whichever writer finishes first.
    pub written: BTreeMap<u64, Written>,
}

impl Ledger {
    pub fn new(catalog: Catalog) -> Self {
        Self {
            catalog,
            ..Self::default()
        }
    }

    pub fn record(&mut self, change: Change) {
        if let Change::Frame(frame) = &change {
            self.unjournaled_data_bytes += u64::from(frame.end - frame.start);
        }
        change.encode(&mut self.unjournaled);
        self.catalog.apply(change);
    }

    /// Indexes the frames that nothing holds back, and lists their pieces as saved.
    pub fn publish(&mut self, events: &mut Vec<Event>) {
        while let Some(next) = self.written.first_entry()
            && *next.key() == self.catalog.next_piece
            && next.get().changes_before <= self.changes_synced
        {
            let Written {
                frame,
                pieces,
                ends_segment,
                ..
            } = next.remove();
            let segment = frame.segment;
            self.record(Change::Frame(frame));
            if ends_segment {
                self.catalog.space.close(segment);
            }
            for event in self.take_completed() {
                if let Event::Whole(key, sums) = event {
                    Change::sums(key, Some(sums))
                        .inspect(|sums| sums.encode(&mut self.unjournaled));
                }
                events.push(event);
            }
            events.extend(pieces.into_iter().map(Event::Saved));
        }
    }

    pub fn take_completed(&mut self) -> impl Iterator<Item = Event> + use<> {
        let index = &mut self.catalog.index;
        let completed = std::mem::take(&mut index.completed).into_iter();
        let whole = |key| Some(Event::Whole(key, index.get(key)?.sums?));
        completed.filter_map(whole).collect::<Vec<_>>().into_iter()
    }
}

/// Figures that can be read without waiting for the ledger, which a snapshot holds for long.
#[derive(Default)]
pub struct Meters {
    pub disk_bytes: AtomicU64,
    pub segments: AtomicU64,
    pub flows: AtomicU64,
    pub stalled_writes: AtomicU32,
    pub bytes_written: AtomicU64,
    pub bytes_read: AtomicU64,
    pub syncs: AtomicU64,
    pub sync_nanos: AtomicU64,
}

impl Meters {
    pub fn update(&self, catalog: &Catalog) {
        self.disk_bytes.store(catalog.space.held_bytes, Relaxed);
        self.segments.store(catalog.space.segment_count(), Relaxed);
        self.flows.store(catalog.index.flow_count(), Relaxed);
    }
}

#[derive(Default)]
pub struct Outbox {
    pub events: Vec<Event>,
    /// The free space that the owner last heard of.
    pub free_bytes: u64,
}

/// The disk, with all that is known of it or waits for it. No two locks are ever held together.
pub struct Storage {
    pub options: Options,
    pub disk: Box<dyn Disk>,
    pub pool: Pool,
    pub recent: Mutex<Recent>,
    pub queue: Mutex<Queue>,
    /// Wakes workers. The last of them to leave a stopped store signals it too.
    pub wake: Condvar,
    pub ledger: Mutex<Ledger>,
    pub outbox: Mutex<Outbox>,
    pub notify: Box<dyn Fn() + Send + Sync>,
    pub next_segment: AtomicU32,
    /// The file system's size, which can grow while it is mounted.
    pub total_bytes: AtomicU64,
    /// The store was dropped or has failed.
    pub stopped: AtomicBool,
    pub meters: Meters,
}

impl Storage {
    /// The bytes that segments may still grow by. Writes that were promised room may go on into
    /// the space that is kept free, since to stop them would free nothing.
    pub fn room(&self) -> u64 {
        // A disk that cannot even say will fail its next write, with a better message.
        let available = self.disk.available_bytes().unwrap_or(u64::MAX);
        let capacity = self.options.capacity_bytes.unwrap_or(u64::MAX);
        let under_cap = capacity.saturating_sub(self.meters.disk_bytes.load(Relaxed));
        available.saturating_sub(JOURNAL_HEADROOM).min(under_cap)
    }

    pub fn free_bytes(&self) -> u64 {
        if self.meters.stalled_writes.load(Relaxed) > 0 {
            return 0;
        }
        let available = self.disk.available_bytes().unwrap_or(u64::MAX);
        self.offer(available, self.meters.disk_bytes.load(Relaxed))
    }

    /// What would be free if the file system were empty.
    pub fn capacity_bytes(&self) -> u64 {
        // Some file systems give no size.
        let total = self.disk.total_bytes().ok().filter(|&total| total > 0);
        self.total_bytes.store(total.unwrap_or(0), Relaxed);
        self.offer(total.unwrap_or(u64::MAX), 0)
    }

    /// How much more may be promised, when the store has `held` bytes and `available` are free.
    fn offer(&self, available: u64, held: u64) -> u64 {
        let kept = self.options.keep_free_bytes.unwrap_or_else(|| {
            let least = self.total_bytes.load(Relaxed) / LEAST_KEPT_SHARE;
            (available.saturating_add(held) / KEPT_SHARE).max(least.min(LEAST_KEPT_BYTES))
        });
        let cap = self.options.capacity_bytes.unwrap_or(u64::MAX);
        let room = available.saturating_sub(kept.max(JOURNAL_HEADROOM));
        let room = room.min(cap.saturating_sub(held));
        room - room / OVERHEAD_SHARE
    }

    /// Hands `events` to the owner, with news of the free space if it has changed much.
    pub fn report(&self, events: Vec<Event>) {
        let mut outbox = self.outbox.lock();
        if self.stopped.load(Relaxed) {
            return;
        }
        let was_empty = outbox.events.is_empty();
        match was_empty {
            true => outbox.events = events,
            false => outbox.events.extend(events),
        }
        let free = self.free_bytes();
        if free.abs_diff(outbox.free_bytes) > free.min(outbox.free_bytes) / REPORTED_SHARE {
            outbox.free_bytes = free;
            outbox.events.push(Event::FreeSpace(free));
        }
        let news = was_empty && !outbox.events.is_empty();
        drop(outbox);
        if news {
            (self.notify)();
        }
    }

    /// Stops the store. Whatever is in flight is never reported.
    pub fn fail(&self, error: Error) {
        let mut outbox = self.outbox.lock();
        if !self.stopped.swap(true, Relaxed) {
            outbox.events.push(Event::Failed(error));
            drop(outbox);
            (self.notify)();
        }
    }
}
