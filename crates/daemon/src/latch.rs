//! A lock for state that threads on the data's path hold for microseconds.
//!
//! An ordinary mutex puts its waiters to sleep and wakes them one by one. Each wake-up costs more
//! than the work under the lock, and a woken waiter that has lost its core leaves the others asleep.
//! Here no thread depends on another but the holder. See `journal/workers.md`.

use std::sync::{Mutex, MutexGuard, TryLockError};
use std::time::{Duration, Instant};

/// A holder that takes longer than this has lost its core, perhaps to the waiter.
const SPIN: Duration = Duration::from_micros(50);
const PAUSES_PER_TRY: usize = 8;

#[derive(Default)]
pub struct Latch<T>(Mutex<T>);

impl<T> Latch<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    /// The holder must not block, or wake a thread.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let mut began = None;
        loop {
            match self.0.try_lock() {
                Ok(guard) => return guard,
                Err(TryLockError::Poisoned(error)) => panic!("{error}"),
                Err(TryLockError::WouldBlock) => {}
            }
            match began.get_or_insert_with(Instant::now).elapsed() < SPIN {
                true => (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop()),
                false => std::thread::sleep(SPIN),
            }
        }
    }
}
