//! What an owner may choose.

use std::path::PathBuf;

use tagflow_protocol::{HostId, control};

use crate::buffer::BUFFER_BYTES;

const COMPACTION_SHARE: u64 = 64;

/// Positions in a segment have 32 bits.
const MOST_SEGMENT_BYTES: u64 = 1 << 30;
pub(crate) const LEAST_SEGMENT_BYTES: u64 = 1 << 20;

/// A key and a value.
pub type Record<T> = (T, T);

/// See [`Options::missed_records`].
type MissedRecords = fn(&[Record<&[u8]>], &[Record<&[u8]>]) -> Vec<Record<Vec<u8>>>;

/// How a store may use its disks and memory.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most disk space that flow data may take in all. `None` leaves it to the file systems.
    pub capacity_bytes: Option<u64>,
    /// The space to leave to each file system's other users. `None` is about a tenth.
    pub keep_free_bytes: Option<u64>,
    /// The most that flow data may take of file systems that are memory, whatever size those claim.
    pub memory_bytes: Option<u64>,
    /// The host whose directories they must be.
    pub host: HostId,
    /// Its public keys, present and former, in a form that can be part of a file's name.
    pub keys: Vec<String>,
    /// Those that its store had at earlier starts. [`crate::Store::open`] reads them from the state directories.
    pub remembered_keys: Vec<String>,
    /// The names of the machine's starts that no later one has accounted for. It also reads those there.
    pub last_starts: Vec<u64>,
    /// Directories on the system's own disk, which remember where the others are mounted, and their keys.
    pub state_directories: Vec<PathBuf>,
    /// Obey each directory's [`Switches`](crate::faults::Switches), which can destroy data.
    pub fault_switches: bool,
    /// The most memory for bytes that are not yet synced. See [`crate::Store::has_room`].
    pub buffer_bytes: usize,
    /// A write starts at the latest once this much has gathered.
    pub batch_bytes: usize,
    /// Bypass the page cache where the file system can.
    pub direct_io: bool,
    /// The size at which a segment ends and the next begins. At most 1 GiB is used, and less under a small capacity.
    pub segment_bytes: u32,
    /// The number of a new store's first segment. A random one keeps it from taking the names of those
    /// that an operator has yet to move to its directory. If it is at least 2^32, segments with lower numbers are
    /// rewritten.
    pub first_segment: u64,
    /// No peer can tell this host that its journal has gone back. So it always syncs the file that does.
    pub is_alone: bool,
    /// Merges two histories: the records to write over the first's, for it to have what only the second has.
    pub missed_records: MissedRecords,
    /// Called first by each of the store's threads, which would else inherit the priority of
    /// whichever thread happened to start it.
    pub on_thread_start: fn(),
}

impl Options {
    /// The part of the capacity that is never promised, so that a compaction can always go on.
    pub(crate) fn compaction_bytes(&self) -> u64 {
        let share = self.capacity_bytes.unwrap_or(0) / COMPACTION_SHARE;
        share.min(u64::from(self.segment_bytes))
    }

    /// Makes segments so small that what is left of a sparse one fits in that part.
    pub(crate) fn limit_segments(&mut self) {
        let share = self.capacity_bytes.unwrap_or(u64::MAX) / COMPACTION_SHARE;
        let most = share.clamp(LEAST_SEGMENT_BYTES, MOST_SEGMENT_BYTES);
        self.segment_bytes = self.segment_bytes.min(most as u32);
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            keep_free_bytes: None,
            memory_bytes: None,
            host: 0,
            keys: Vec::new(),
            remembered_keys: Vec::new(),
            last_starts: Vec::new(),
            state_directories: Vec::new(),
            fault_switches: false,
            buffer_bytes: 96 << 20,
            batch_bytes: BUFFER_BYTES,
            direct_io: true,
            segment_bytes: 128 << 20,
            first_segment: 0,
            is_alone: false,
            missed_records: |ours, theirs| {
                control::missed_records(ours.iter().copied(), theirs.iter().copied())
            },
            on_thread_start: || {},
        }
    }
}
