//! The handle through which a host uses its storage.

mod trials;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tagflow_protocol::io::Piece;
use tagflow_protocol::{Checksums, FlowKey, HostId, Ticket};

use crate::buffer::{BUFFER_BYTES, Pool};
use crate::catalog::Change;
use crate::disk::{Directory, Disk, Lock};
use crate::fill::Fill;
use crate::index::Target;
use crate::queue::Queue;
use crate::storage::{Meters, Storage};
use crate::{Error, Reader, Recovered, faults, recover, worker};

/// How a store may use its disk and memory.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most disk space that flow data may take. `None` leaves it to the file system.
    pub capacity_bytes: Option<u64>,
    /// The space to leave to the file system's other users. `None` is about a tenth.
    pub keep_free_bytes: Option<u64>,
    /// The host whose directory it must be.
    pub host: HostId,
    /// Obey the directory's [`faults::Switches`], which can destroy data.
    pub fault_switches: bool,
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
            keep_free_bytes: None,
            host: 0,
            fault_switches: false,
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
    /// All of a flow is stored, and has these sums. It comes before the last piece's `Saved`,
    /// or first of all for a flow that recovery found.
    Whole(FlowKey, Checksums),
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
    storage: Arc<Storage>,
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
        disk.belong_to(options.host)?;
        let disk = match options.fault_switches {
            true => faults::wrap(directory, disk),
            false => Box::new(disk),
        };
        let (mut store, recovered) = Self::open_on(disk, options, notify)?;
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
        let (next_piece, copying) = (ledger.catalog.next_piece, disk.writes_by_copying());
        let mut queue = Queue::new(journal, next_piece, options.batch_bytes, copying);
        // This journals what recovery found, and resumes any reclaiming that a crash cut short.
        queue.commit_within(Duration::ZERO);
        let storage = Arc::new(Storage {
            total_bytes: disk.total_bytes().unwrap_or(0).into(),
            options,
            disk,
            pool,
            recent: Mutex::default(),
            queue: Mutex::new(queue),
            wake: Condvar::new(),
            next_segment: ledger.catalog.next_segment.into(),
            ledger: Mutex::new(ledger),
            outbox: Mutex::default(),
            notify: Box::new(notify),
            stopped: AtomicBool::new(false),
            meters,
        });
        let found = storage.ledger.lock().take_completed();
        storage.outbox.lock().free_bytes = storage.free_bytes();
        storage.report(found.collect());
        let store = Self {
            storage,
            _lock: None,
        };
        store.commit();
        Ok((store, recovered))
    }

    /// Whether the buffers can take more. If not, drop data before the protocol sees it.
    pub fn has_room(&self) -> bool {
        self.storage.queue.lock().buffered_bytes < self.storage.options.buffer_bytes
    }

    /// Gives a piece its place in the log. Its bytes are copied there when the result is dropped,
    /// which a caller may put off until it has let go of its own locks.
    pub fn append<'a>(&self, piece: Piece, bytes: &'a [u8]) -> Fill<'a> {
        let gaps = self.storage.queue.lock().append(&self.storage.pool, piece);
        Fill::new(self.storage.clone(), gaps, bytes)
    }

    /// Sets or deletes a record.
    pub fn persist(&self, key: Vec<u8>, value: Option<Vec<u8>>, token: Option<u64>) {
        let bytes = key.len() + value.as_ref().map_or(0, Vec::len);
        let change = Change::Record {
            key: key.into(),
            value: value.map(Into::into),
        };
        self.storage.queue.lock().change(change, bytes, token);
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
        let mut queue = self.storage.queue.lock();
        let before = queue.backlog.cut(target.ticket());
        queue.change(Change::Discard { target, before }, 0, None);
    }

    /// Starts on what the calls above queued. Call it at the end of each pass of the event loop.
    pub fn commit(&self) {
        worker::schedule(&self.storage, &mut self.storage.queue.lock());
    }

    /// Takes the waiting events.
    pub fn poll(&self) -> Vec<Event> {
        std::mem::take(&mut self.storage.outbox.lock().events)
    }

    /// Bytes of flow data that the disk can still take. It asks the file system afresh.
    pub fn free_bytes(&self) -> u64 {
        self.storage.free_bytes()
    }

    /// Bytes of flow data that the disk could take if it were empty.
    pub fn capacity_bytes(&self) -> u64 {
        self.storage.capacity_bytes()
    }

    pub fn stats(&self) -> Stats {
        let meters = &self.storage.meters;
        let buffered_bytes = self.storage.queue.lock().buffered_bytes as u64;
        Stats {
            direct_io: self.storage.disk.is_direct(),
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

    pub fn reader(&self) -> Reader {
        Reader::new(self.storage.clone())
    }
}

impl Drop for Store {
    /// Waits for the writes under way, since the directory may be opened again at once.
    fn drop(&mut self) {
        self.storage.stopped.store(true, Relaxed);
        let mut queue = self.storage.queue.lock();
        self.storage.wake.notify_all();
        self.storage
            .wake
            .wait_while(&mut queue, |queue| queue.workers > 0);
        queue.abandon();
    }
}
