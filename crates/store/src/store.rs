//! The handle through which a host uses its storage.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tagflow_protocol::io::Piece;
use tagflow_protocol::{FlowKey, Ticket};

use crate::batch::Copy;
use crate::buffer::{BUFFER_BYTES, Pool};
use crate::catalog::Change;
use crate::disk::{Directory, Disk, Lock};
use crate::index::Target;
use crate::queue::Queue;
use crate::shared::{Meters, Shared};
use crate::{Error, Reader, Recovered, faults, recover, worker};

/// How a store may use its disk and memory.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most disk space that flow data may take. `None` leaves it to the file system.
    pub capacity_bytes: Option<u64>,
    /// The most memory for bytes that are not yet synced. See [`Store::has_room`].
    pub buffer_bytes: usize,
    /// A write starts once this much has gathered. Keep it well under what the protocol lets be
    /// unsynced, or transfers will wait for a timer.
    pub batch_bytes: usize,
    /// Bypass the page cache where the file system can.
    pub direct_io: bool,
    /// The size at which a segment ends and the next begins. At most 1 GiB is used.
    pub segment_bytes: u32,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            buffer_bytes: 96 << 20,
            batch_bytes: BUFFER_BYTES,
            direct_io: true,
            segment_bytes: 128 << 20,
        }
    }
}

/// News from the disk.
#[derive(Debug)]
pub enum Event {
    /// An appended piece, or several adjacent ones joined, is synced and can be read.
    Saved(Piece),
    /// The record with this token is synced, with every record and discard before it.
    Persisted(u64),
    /// [`Store::free_bytes`] changed much.
    FreeSpace(u64),
    /// A write or sync failed. No event follows: drop the store and open it again.
    Failed(Error),
}

/// Counters and gauges, for metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Whether the page cache is in fact bypassed.
    pub direct_io: bool,
    /// Whether writes are waiting for space.
    pub full: bool,
    pub disk_bytes: u64,
    pub free_bytes: u64,
    pub buffered_bytes: u64,
    pub segments: u64,
    pub flows: u64,
    pub bytes_written: u64,
    pub bytes_read: u64,
    pub syncs: u64,
    pub sync_nanos: u64,
}

/// One host's storage. No call but `open` and `drop` waits for the disk.
///
/// Records and discards reach the disk in order, and before any later piece is reported saved.
/// They do not wait for earlier pieces. Dropping a store is the same as a crash.
pub struct Store {
    shared: Arc<Shared>,
    _lock: Option<Lock>,
}

impl Store {
    /// Creates or recovers the store in `directory`. `notify` is called from another thread when
    /// events appear where [`Store::poll`] had left none.
    pub fn open(
        directory: &Path,
        options: Options,
        notify: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), Error> {
        let (disk, lock) = Directory::claim(directory, options.direct_io)?;
        let (mut store, recovered) = Self::open_on(faults::wrap(directory, disk), options, notify)?;
        store._lock = Some(lock);
        Ok((store, recovered))
    }

    /// The same on any disk, such as one that a test controls.
    pub fn open_on(
        disk: Box<dyn Disk>,
        mut options: Options,
        notify: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), Error> {
        // Positions in a segment have 32 bits.
        options.segment_bytes = options.segment_bytes.min(1 << 30);
        let pool = Pool::default();
        let (journal, ledger, recovered) = recover::recover(&*disk, &pool)?;
        let meters = Meters::default();
        meters.update(&ledger.catalog);
        let mut queue = Queue::new(journal, ledger.catalog.next_piece, options.batch_bytes);
        // This journals what recovery found, and resumes any reclaiming that a crash cut short.
        queue.commit_within(Duration::ZERO);
        let shared = Arc::new(Shared {
            options,
            disk,
            pool,
            queue: Mutex::new(queue),
            wake: Condvar::new(),
            next_segment: ledger.catalog.next_segment.into(),
            ledger: Mutex::new(ledger),
            outbox: Mutex::default(),
            notify: Box::new(notify),
            stopped: AtomicBool::new(false),
            meters,
        });
        shared.outbox.lock().free_bytes = shared.free_bytes();
        let store = Self {
            shared,
            _lock: None,
        };
        store.commit();
        Ok((store, recovered))
    }

    /// Whether the buffers can take more. If not, drop data before the protocol sees it.
    pub fn has_room(&self) -> bool {
        self.shared.queue.lock().buffered_bytes < self.shared.options.buffer_bytes
    }

    /// Copies a piece into the log. The lengths of `parts` add up to `piece.length`.
    pub fn append<'a>(&self, piece: Piece, parts: impl IntoIterator<Item = &'a [u8]>) {
        let pool = &self.shared.pool;
        let mut queue = self.shared.queue.lock();
        let (mut offset, mut copies) = (piece.offset, Vec::new());
        let mut filled = piece.length == 0 && queue.append(pool, piece, &[], &mut copies);
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            filled |= queue.append(pool, Piece { offset, ..piece }, part, &mut copies);
            offset += part.len() as u64;
        }
        assert_eq!(
            offset - piece.offset,
            piece.length.into(),
            "a piece's parts must make it up"
        );
        drop(copies);
        if filled {
            worker::schedule(&self.shared, &mut queue);
        }
    }

    /// Sets or deletes a record.
    pub fn persist(&self, key: Vec<u8>, value: Option<Vec<u8>>, token: Option<u64>) {
        let bytes = key.len() + value.as_ref().map_or(0, Vec::len);
        let change = Change::Record {
            key: key.into(),
            value: value.map(Into::into),
        };
        self.shared.queue.lock().change(change, bytes, token);
    }

    /// Deletes all that has been appended for a coflow.
    pub fn discard(&self, ticket: Ticket) {
        self.queue_discard(Target::Coflow(ticket));
    }

    /// Deletes all that has been appended for a flow.
    pub fn discard_flow(&self, key: FlowKey) {
        self.queue_discard(Target::Flow(key));
    }

    fn queue_discard(&self, target: Target) {
        let mut queue = self.shared.queue.lock();
        let before = queue.cut();
        queue.change(Change::Discard { target, before }, 0, None);
    }

    /// Starts on what the calls above queued. Call it at the end of each turn of the event loop.
    pub fn commit(&self) {
        worker::schedule(&self.shared, &mut self.shared.queue.lock());
    }

    /// Moves waiting events to the end of `events`.
    pub fn poll(&self, events: &mut Vec<Event>) {
        events.extend(std::mem::take(&mut self.shared.outbox.lock().events));
    }

    /// Bytes of flow data that the disk can still take. It asks the file system afresh.
    pub fn free_bytes(&self) -> u64 {
        self.shared.free_bytes()
    }

    pub fn stats(&self) -> Stats {
        let meters = &self.shared.meters;
        let buffered_bytes = self.shared.queue.lock().buffered_bytes as u64;
        Stats {
            direct_io: self.shared.disk.is_direct(),
            full: meters.stalled_writes.load(Relaxed) > 0,
            disk_bytes: meters.disk_bytes.load(Relaxed),
            free_bytes: self.free_bytes(),
            buffered_bytes,
            segments: meters.segments.load(Relaxed),
            flows: meters.flows.load(Relaxed),
            bytes_written: meters.bytes_written.load(Relaxed),
            bytes_read: meters.bytes_read.load(Relaxed),
            syncs: meters.syncs.load(Relaxed),
            sync_nanos: meters.sync_nanos.load(Relaxed),
        }
    }

    pub fn appender(&self) -> Appender {
        Appender(self.shared.clone())
    }

    pub fn reader(&self) -> Reader {
        Reader::new(self.shared.clone())
    }
}

/// Lets several threads append at once.
#[derive(Clone)]
pub struct Appender(Arc<Shared>);

impl Appender {
    pub fn has_room(&self) -> bool {
        self.0.stopped.load(Relaxed)
            || self.0.queue.lock().buffered_bytes < self.0.options.buffer_bytes
    }

    /// Gives a piece its place in the log's order. Then pass `copies` to [`Appender::fill`].
    pub fn reserve<'a>(&self, piece: Piece, bytes: &'a [u8], copies: &mut Vec<Copy<'a>>) {
        let mut queue = self.0.queue.lock();
        if !self.0.stopped.load(Relaxed) {
            queue.append(&self.0.pool, piece, bytes, copies);
        }
    }

    pub fn fill(&self, copies: Vec<Copy>) {
        drop(copies);
        worker::schedule(&self.0, &mut self.0.queue.lock());
    }
}

impl Drop for Store {
    /// Waits for the writes under way, since the directory may be opened again at once.
    fn drop(&mut self) {
        self.shared.stopped.store(true, Relaxed);
        let mut queue = self.shared.queue.lock();
        self.shared.wake.notify_all();
        self.shared
            .wake
            .wait_while(&mut queue, |queue| queue.workers > 0);
        let batches = queue.abandon();
        drop(queue);
        drop(batches);
    }
}
