//! A disk that is slower than the memory which stands in for it.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// One queue with a steady rate, as a daemon's store has under its `slow` switch.
pub struct SlowDisk {
    bytes_per_s: f64,
    idle_from: Mutex<Instant>,
}

impl SlowDisk {
    /// Connections take turns of this much, so that a small flow passes a large one.
    pub const TURN_BYTES: usize = 64 << 10;

    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s: bytes_per_s as f64,
            idle_from: Mutex::new(Instant::now()),
        }
    }

    /// Runs `write`, and returns once the disk would have written `bytes`.
    pub fn take_turn<T>(&self, bytes: usize, write: impl FnOnce() -> T) -> T {
        let mut idle_from = self.idle_from.lock().expect("no holder panics");
        let needed = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        let done = Instant::now().max(*idle_from) + needed;
        *idle_from = done;
        drop(idle_from);
        let outcome = write();
        std::thread::sleep(done.saturating_duration_since(Instant::now()));
        outcome
    }
}
