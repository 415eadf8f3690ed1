//! The lock of everything that a store's threads share.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Holders leave well within this, unless they have lost their core. A thread that sleeps on a
/// lock may take far longer to get a core back (`journal/store-threads.md`).
const SPIN: Duration = Duration::from_micros(20);

/// It is never handed to a sleeping thread: whoever runs may take it. Nobody wakes a thread or
/// touches a disk while holding one.
#[derive(Default)]
pub struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().ok()
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        let mut until = None;
        loop {
            if let Some(guard) = self.try_lock() {
                return guard;
            }
            if Instant::now() > *until.get_or_insert_with(|| Instant::now() + SPIN) {
                return self.0.lock().expect("no holder panics");
            }
            (0..16).for_each(|_| std::hint::spin_loop());
        }
    }
}
