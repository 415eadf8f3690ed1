//! A lock for state that threads on the data's path hold for microseconds.
//!
//! An ordinary mutex puts its waiters to sleep and wakes them one by one. Each wake-up costs more
//! than the work under the lock, and a woken waiter that has lost its core leaves the others asleep.
//! Here no thread depends on another but the holder. See `journal/workers.md`.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, TryLockError};
use std::time::{Duration, Instant};

/// A holder that takes longer than this has lost its core, perhaps to the waiter.
const SPIN: Duration = Duration::from_micros(50);
/// Naps double up to this. On busy cores each wake-up preempts a thread, perhaps the holder.
const LONGEST_NAP: Duration = Duration::from_micros(400);
/// Threads of one real-time priority preempt none, and a long nap loses the latch to each newcomer
/// (`journal/many-flows.md`).
const REALTIME_NAP: Duration = Duration::from_micros(60);
const PAUSES_PER_TRY: usize = 8;
const NAPS_ASIDE: usize = 4;

static REALTIME: AtomicBool = AtomicBool::new(false);

/// Says that this process holds its latches with real-time priority.
pub fn assume_realtime() {
    REALTIME.store(true, Relaxed);
}

pub type Held<'a, T> = MutexGuard<'a, T>;

/// A holder must not block, or wake a thread.
#[derive(Default)]
pub struct Latch<T> {
    mutex: Mutex<T>,
    waiters: AtomicU32,
}

impl<T> Latch<T> {
    pub fn new(value: T) -> Self {
        Self {
            mutex: Mutex::new(value),
            waiters: 0.into(),
        }
    }

    pub fn try_lock(&self) -> Option<Held<'_, T>> {
        match self.mutex.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Poisoned(error)) => panic!("{error}"),
        }
    }

    pub fn lock(&self) -> Held<'_, T> {
        self.try_lock().unwrap_or_else(|| self.wait())
    }

    /// For the next step of long work: those who waited for the last step go first.
    pub fn lock_last(&self) -> Held<'_, T> {
        // A waiter that has lost its core must not stop the work.
        for _ in (0..NAPS_ASIDE).take_while(|_| self.waiters.load(Relaxed) > 0) {
            std::thread::sleep(SPIN);
        }
        self.lock()
    }

    #[cold]
    fn wait(&self) -> Held<'_, T> {
        let began = Instant::now();
        self.waiters.fetch_add(1, Relaxed);
        loop {
            match began.elapsed() {
                waited if waited < SPIN => (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop()),
                _ if REALTIME.load(Relaxed) => std::thread::sleep(REALTIME_NAP),
                waited => std::thread::sleep(waited.min(LONGEST_NAP)),
            }
            if let Some(guard) = self.try_lock() {
                self.waiters.fetch_sub(1, Relaxed);
                return guard;
            }
        }
    }
}
