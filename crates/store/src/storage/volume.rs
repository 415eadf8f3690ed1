//! One of a store's disks, and its space.
//!
//! `journal/room.md` has the measurements behind its numbers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use crate::directory::watch::Watch;
use crate::disk::Disk;
use crate::latch::Latch;
use crate::options::Options;
use crate::segment::way::Way;
use crate::storage::doubt::Doubts;
use crate::storage::removal::Leave;

/// Flow data leaves this much of the file system for the journal to grow into.
const JOURNAL_HEADROOM: u64 = 8 << 20;
/// So much of that is left however large the journal is.
const LEAST_HEADROOM: u64 = 4 << 20;

/// Padding may take this much of what a file system is to keep free. It is never promised.
pub const PADDING_RESERVE: u64 = 1 << 20;

/// By default, other programs are left this fraction of what the store could have taken, and at
/// least the lesser of a fraction of the file system and a fixed amount.
const KEPT_SHARE: u64 = 10;
const LEAST_KEPT_SHARE: u64 = 32;
const LEAST_KEPT_BYTES: u64 = 1 << 30;

/// Its figures can be read without a lock, and without waiting for the disk.
pub struct Volume {
    pub disk: Box<dyn Disk>,
    pub available_bytes: AtomicU64,
    /// The file system's size, which can grow while it is mounted. Some give none.
    pub total_bytes: AtomicU64,
    /// Equal for volumes that share their space, unless it is [`UNSHARED`].
    pub file_system: AtomicU64,
    pub in_memory: AtomicBool,
    pub held_bytes: AtomicU64,
    /// What the journal's files have grown by.
    journal_growth: AtomicU64,
    pub bytes_written: AtomicU64,
    /// What compactions onto it are writing, and what its other writes under way will add.
    pub moving_bytes: AtomicU64,
    pub writing_bytes: AtomicU64,
    /// The part of `moving_bytes` that has left the file system's free space.
    pub copied_bytes: AtomicU64,
    /// Its last write was refused for lack of space.
    pub full: AtomicBool,
    /// Its segments cannot be written.
    pub down: AtomicBool,
    /// It was missing at the start, and has not been read since.
    pub unread: AtomicBool,
    /// It had segments in use when it failed, and has not worked since.
    pub away: AtomicBool,
    pub doubts: Doubts,
    /// Its [removal](crate::storage::removal), if any. This is locked after the ledger, and before the queue.
    pub leave: Latch<Option<Leave>>,
    /// Whether it has one, and whether that has let go of the disk.
    pub leaving: AtomicBool,
    pub gone: AtomicBool,
    /// An operator has ended one in this boot, which is later than all that a returning journal says.
    pub added: AtomicBool,
    pub watch: Arc<Watch>,
    pub way: Way,
    /// A thread is asking its file system for these figures.
    pub measuring: AtomicBool,
    /// A thread is looking whether it has been [replaced](crate::storage::replace).
    pub probing: AtomicBool,
    /// A thread is [looking after](crate::read::probe::follow_hang) its flows, while it hangs.
    pub hang_is_followed: AtomicBool,
    /// How many [inspections](crate::storage::replace::inspect) have been asked for and have not ended.
    pub inspections: AtomicU32,
}

pub const UNSHARED: u64 = u64::MAX;

impl Volume {
    /// The `disk` is under that `watch`.
    pub fn new(disk: Box<dyn Disk>, watch: Arc<Watch>) -> Self {
        let volume = Self {
            disk,
            available_bytes: 0.into(),
            total_bytes: 0.into(),
            file_system: UNSHARED.into(),
            in_memory: false.into(),
            held_bytes: 0.into(),
            journal_growth: 0.into(),
            bytes_written: 0.into(),
            moving_bytes: 0.into(),
            writing_bytes: 0.into(),
            copied_bytes: 0.into(),
            full: false.into(),
            down: false.into(),
            unread: false.into(),
            away: false.into(),
            doubts: Doubts::default(),
            leave: Latch::default(),
            leaving: false.into(),
            gone: false.into(),
            added: false.into(),
            watch,
            way: Way::default(),
            measuring: false.into(),
            probing: false.into(),
            hang_is_followed: false.into(),
            inspections: 0.into(),
        };
        volume.measure();
        volume
    }

    pub fn is_up(&self) -> bool {
        !self.down.load(Relaxed) && !self.watch.is_hung()
    }

    /// Whether it may have segments that no working disk has.
    pub fn is_missing(&self) -> bool {
        self.unread.load(Relaxed) || self.away.load(Relaxed)
    }

    pub fn is_absent(&self) -> bool {
        self.is_missing() || self.watch.is_hung()
    }

    /// Asks the file system afresh.
    pub fn measure(&self) {
        self.measure_free();
        if let Ok(total) = self.disk.total_bytes() {
            self.total_bytes.store(total, Relaxed);
        }
        let file_system = self.disk.file_system().unwrap_or(UNSHARED);
        self.file_system.store(file_system, Relaxed);
        self.in_memory.store(self.disk.is_memory(), Relaxed);
    }

    pub fn measure_free(&self) {
        // A disk that cannot even say will fail its next write, with a better message.
        let available = self.disk.available_bytes().unwrap_or(u64::MAX >> 16);
        self.available_bytes.store(available, Relaxed);
    }

    /// Writes that were promised room may go on into the space that is kept free, since to stop
    /// them would free nothing.
    pub fn can_grow(&self) -> bool {
        self.available_bytes.load(Relaxed) > self.headroom() - PADDING_RESERVE
    }

    /// The journal grows into its headroom, and so takes no room that was promised.
    fn headroom(&self) -> u64 {
        (JOURNAL_HEADROOM.saturating_sub(self.journal_growth.load(Relaxed))).max(LEAST_HEADROOM)
    }

    pub fn set_journal_growth(&self, bytes: u64) {
        if bytes != self.journal_growth.load(Relaxed) {
            self.measure_free();
            self.journal_growth.store(bytes, Relaxed);
        }
    }

    /// A move of so many bytes onto it has ended, and the ledger counts them.
    pub fn end_move(&self, bytes: u64) {
        self.moving_bytes.fetch_sub(bytes, Relaxed);
        self.copied_bytes.store(0, Relaxed);
    }

    /// What may be promised of `available` bytes, when the store has `held` more there.
    pub fn offer(&self, options: &Options, available: u64, held: u64) -> u64 {
        let kept = options.keep_free_bytes.unwrap_or_else(|| {
            let least = self.total_bytes.load(Relaxed) / LEAST_KEPT_SHARE;
            (available.saturating_add(held) / KEPT_SHARE).max(least.min(LEAST_KEPT_BYTES))
        });
        available.saturating_sub(kept.max(self.headroom()))
    }
}
