//! The checksummed segment log, with group commit and recovery.
#![allow(unused_variables, clippy::ptr_arg)]

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tagflow_protocol::io::{Piece, StoredFlow};
use tagflow_protocol::{FlowKey, Ticket};

/// The version of the on-disk format.
pub const FORMAT_VERSION: u32 = 1;

/// How a store may use its disk and memory.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most disk space that flow data may take. `None` leaves it to the file system.
    pub capacity_bytes: Option<u64>,
    /// The most memory for bytes that are not yet synced. See [`Store::has_room`].
    pub buffer_bytes: usize,
    /// Bypass the page cache where the file system can.
    pub direct_io: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            buffer_bytes: 96 << 20,
            direct_io: true,
        }
    }
}

/// What was found on disk. All of it is synced.
#[derive(Debug, Default)]
pub struct Recovered {
    /// In key order.
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
    pub flows: Vec<StoredFlow>,
    /// What was lost to corruption, for the log.
    pub damage: Vec<String>,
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

/// Why a store cannot be opened, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error("{} has disk format version {found}, and this program reads only version {FORMAT_VERSION}", .directory.display())]
    UnknownFormat { directory: PathBuf, found: String },
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
}

/// A run of one flow's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub key: FlowKey,
    pub offset: u64,
    pub length: u64,
}

/// Why a read gave no bytes.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The stored copy is gone, short or corrupt, and must be fetched again.
    #[error("the saved copy {reason}")]
    Damaged { key: FlowKey, reason: String },
    /// The process is short of memory or descriptors. The copy may be sound.
    #[error("cannot read the saved copy: {0}")]
    Busy(io::Error),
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
pub struct Store {}

impl Store {
    /// Creates or recovers the store in `directory`. `notify` is called from another thread when
    /// events appear where [`Store::poll`] had left none.
    pub fn open(
        directory: &Path,
        options: Options,
        notify: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), Error> {
        todo!()
    }
    /// Whether the buffers can take more. If not, drop data before the protocol sees it.
    pub fn has_room(&self) -> bool {
        todo!()
    }
    /// Copies a piece into the log. The lengths of `parts` add up to `piece.length`.
    pub fn append<'a>(&self, piece: Piece, parts: impl IntoIterator<Item = &'a [u8]>) {
        todo!()
    }
    /// Sets or deletes a record.
    pub fn persist(&self, key: Vec<u8>, value: Option<Vec<u8>>, token: Option<u64>) {
        todo!()
    }
    pub fn discard(&self, ticket: Ticket) {
        todo!()
    }
    pub fn discard_flow(&self, key: FlowKey) {
        todo!()
    }
    /// Starts on what the calls above queued. Call it at the end of each turn of the event loop.
    pub fn commit(&self) {
        todo!()
    }
    /// Moves waiting events to the end of `events`.
    pub fn poll(&self, events: &mut Vec<Event>) {
        todo!()
    }
    /// Bytes of flow data that the disk can still take.
    pub fn free_bytes(&self) -> u64 {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
    pub fn reader(&self) -> Reader {
        todo!()
    }
}

/// Reads saved bytes on any thread. It does not keep the directory locked.
#[derive(Clone)]
pub struct Reader {}

impl Reader {
    /// A good total for one call of [`Reader::read`].
    pub const BATCH_BYTES: u64 = 2 << 20;

    /// Returns exactly the bytes of `spans`, checked and in order, cut into chunks at arbitrary
    /// places. It blocks. For the disk's full rate keep about four calls in flight, and put many
    /// small flows in one.
    pub fn read(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        todo!()
    }
}
