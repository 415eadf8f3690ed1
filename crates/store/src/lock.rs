//! The lock of everything that a store's threads share.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Holders leave well within this, unless they have lost their core. A thread that sleeps on a
/// lock may take far longer to get a core back (`journal/store-threads.md`).
const SPIN: Duration = Duration::from_micros(20);

/// About how long a sleeping thread takes to run.
const WAKING: Duration = Duration::from_micros(100);

/// It is never handed to a sleeping thread: whoever runs may take it. Nobody wakes a thread or
/// touches a disk while holding one.
#[derive(Default)]
pub struct Lock<T> {
    mutex: Mutex<T>,
    waiters: AtomicU32,
}

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Self {
            mutex: Mutex::new(value),
            waiters: 0.into(),
        }
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.mutex.try_lock().ok()
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        if let Some(guard) = self.try_lock() {
            return guard;
        }
        self.waiters.fetch_add(1, Relaxed);
        let until = Instant::now() + SPIN;
        let guard = loop {
            (0..16).for_each(|_| std::hint::spin_loop());
            if let Some(guard) = self.try_lock() {
                break guard;
            } else if Instant::now() > until {
                break self.mutex.lock().expect("no holder panics");
            }
        };
        self.waiters.fetch_sub(1, Relaxed);
        guard
    }

    /// For the next step of long work: those who waited for the last step go first.
    pub fn lock_last(&self) -> MutexGuard<'_, T> {
        if self.waiters.load(Relaxed) > 0 {
            std::thread::sleep(WAKING);
        }
        self.lock()
    }
}
