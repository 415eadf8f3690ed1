//! Watches the disk across boots, and tells a passing failure from a disk that cannot be written.
//!
//! Recovering is the answer to one failed write. A host that only did that would be neither silent
//! nor of any use, so its coflows would never end.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use tagflow_protocol::control::Plane;
use tagflow_protocol::{Nanos, SECOND};
use tagflow_store::{Error, Store};

const LOOK_PERIOD: Nanos = SECOND;
/// A disk is broken after this many failures in a row, if they span half the host timeout.
const MOST_FAILURES: u32 = 5;
/// The pauses between attempts to recover a failed disk.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct DiskHealth {
    /// Failed writes or syncs since the process started.
    pub failures: u64,
    /// The failures in a row: how many, when the first came, and when the last.
    streak: u32,
    streak_began: Nanos,
    failed_at: Nanos,
    failed_when_full: bool,
    /// Why this boot writes no flow bytes.
    broken: Option<String>,
    /// A trial has succeeded since the last failure.
    mended: bool,
    trial: Option<JoinHandle<Result<(), Error>>>,
    /// Why the host takes on none, though it may still be writing some.
    hung: Option<String>,
    /// Bytes written and syncs, and for how long writes have waited without a change in them.
    progress: (u64, u64),
    stuck_for: Nanos,
    next_look: Nanos,
    watching: bool,
}

impl DiskHealth {
    /// Why flow bytes cannot be written.
    pub fn fault(&self) -> Option<&String> {
        self.broken.as_ref().or(self.hung.as_ref())
    }

    pub fn is_broken(&self) -> bool {
        self.broken.is_some()
    }

    /// Whether a boot must write to its journal before it speaks. A host that cannot is then
    /// silent, and so is given up like a dead one. A full disk is spared, as only releases free it.
    pub fn doubts_journal(&self) -> bool {
        self.streak > 0 && !self.failed_when_full
    }

    /// `saved` says whether the boot that failed had saved any bytes.
    pub fn on_failure(&mut self, now: Nanos, saved: bool, error: &Error, host_timeout: Nanos) {
        if self.streak == 0 || (saved && now - self.failed_at > host_timeout / 4) {
            (self.streak, self.streak_began) = (0, now);
        }
        self.failures += 1;
        self.streak = self.streak.saturating_add(1);
        (self.failed_at, self.failed_when_full) = (now, error.is_full());
        (self.hung, self.stuck_for, self.mended) = (None, 0, false);
        if self.streak >= MOST_FAILURES && now - self.streak_began >= host_timeout / 2 {
            tracing::error!(%error, "the disk keeps failing, so this host stops receiving");
            self.broken = Some(error.to_string());
        } else {
            tracing::error!(%error, "the disk failed; recovering it");
        }
    }

    /// How long to wait before a boot, when `attempts` have failed. Peers must not give up meanwhile.
    pub fn pause(&self, attempts: u32, host_timeout: Nanos) -> Duration {
        let earlier = if self.mended { 0 } else { self.streak - 1 };
        let doublings = earlier.saturating_add(attempts);
        let longest = LONGEST_PAUSE.min(Duration::from_nanos(host_timeout / 8));
        (FIRST_PAUSE * (1 << doublings.min(16))).min(longest)
    }

    pub fn is_due(&self, now: Nanos) -> bool {
        self.next_look <= now
    }

    /// An idle engine is not woken to look: it looks before it handles whatever wakes it.
    pub fn deadline(&self) -> Option<Nanos> {
        self.watching.then_some(self.next_look)
    }

    /// Tells the protocol how the disk stands, since other programs use it too. Returns whether a
    /// broken disk works again, and so needs a new boot.
    pub fn look(
        &mut self,
        now: Nanos,
        plane: &mut Plane,
        store: &Store,
        host_timeout: Nanos,
    ) -> bool {
        self.next_look = now + LOOK_PERIOD;
        let (capacity, stats) = (store.capacity_bytes(), store.stats());
        plane.handle_disk_capacity(now, capacity);
        plane.handle_free_space(now, stats.free_bytes);

        let progress = (stats.bytes_written, stats.syncs);
        let waiting = stats.buffered_bytes > 0 && !stats.full;
        let stuck = std::mem::replace(&mut self.progress, progress) == progress && waiting;
        // Looks are counted, not the time, so that a paused process does not blame its disk.
        self.stuck_for = if stuck {
            self.stuck_for + LOOK_PERIOD
        } else {
            0
        };
        let hung = self.stuck_for > host_timeout.max(LOOK_PERIOD);
        if hung != self.hung.is_some() {
            let seconds = self.stuck_for / SECOND;
            self.hung = hung.then(|| format!("no write has ended for {seconds} s"));
            match &self.hung {
                Some(cause) => {
                    tracing::error!(cause, "the disk hangs, so this host stops receiving")
                }
                None => tracing::info!("the disk writes again"),
            }
            plane.handle_disk_fault(now, self.fault().cloned());
        }
        self.watching = waiting || self.is_broken();

        // The pause gives every coflow the time to hear of the fault, even if trials miss it.
        let mended =
            self.is_broken() && self.failed_at + host_timeout / 2 <= now && self.passes(store);
        if mended {
            tracing::info!("the disk writes again");
            (self.broken, self.mended) = (None, true);
        }
        mended
    }

    /// Whether a trial write has succeeded. If none is under way, it starts one.
    fn passes(&mut self, store: &Store) -> bool {
        let ended = self.trial.take_if(|trial| trial.is_finished());
        let passed = ended.is_some_and(|trial| matches!(trial.join(), Ok(Ok(()))));
        if !passed && self.trial.is_none() {
            let thread = thread::Builder::new().name("store".into());
            self.trial = thread.spawn(store.segment_trial()).ok();
        }
        passed
    }
}
