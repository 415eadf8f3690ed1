//! The process's monotonic clock, and the wall clock.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

/// Time since the first call.
pub fn now() -> Nanos {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_nanos() as Nanos
}

/// The time, and another clock's at the same moment. A stall between the two readings has them taken again.
pub fn now_with<T>(other: impl Fn() -> T) -> (Nanos, T) {
    loop {
        let (before, reading, after) = (now(), other(), now());
        if after - before < MILLISECOND {
            return (after, reading);
        }
    }
}

/// The machine's monotonic clock, which other processes share, less this one.
static MACHINE_LEAD: LazyLock<i64> = LazyLock::new(|| {
    let (own, machines) = now_with(|| clock_gettime(ClockId::Monotonic));
    machines.tv_sec * SECOND as i64 + machines.tv_nsec - own as i64
});

pub fn to_machine(at: i64) -> i64 {
    at.saturating_add(*MACHINE_LEAD)
}

pub fn from_machine(at: i64) -> i64 {
    at.saturating_sub(*MACHINE_LEAD)
}

/// A clock for deadlines, which a pause of the process does not use up. It moves by a second at most
/// between two readings, so read it more often than that.
#[derive(Default)]
pub struct Awake {
    time: Nanos,
    read_at: Nanos,
}

impl Awake {
    pub fn now(&mut self) -> Nanos {
        let before = std::mem::replace(&mut self.read_at, now());
        self.time += (self.read_at - before).min(SECOND);
        self.time
    }
}

/// The wall clock. With fault switches, it is shifted by the milliseconds in `faults/clock-offset`.
pub struct WallClock {
    offset_file: Option<PathBuf>,
    offset_ms: i64,
    next_read: Nanos,
}

impl WallClock {
    pub fn new(data_dir: &Path, fault_switches: bool) -> Self {
        Self {
            offset_file: fault_switches.then(|| data_dir.join("faults/clock-offset")),
            offset_ms: 0,
            next_read: 0,
        }
    }

    pub fn unix_nanos(&mut self, now: Nanos) -> u64 {
        if let Some(file) = self.offset_file.as_ref().filter(|_| now >= self.next_read) {
            let text = std::fs::read_to_string(file).unwrap_or_default();
            self.offset_ms = text.trim().parse().unwrap_or(0);
            self.next_read = now + 100 * MILLISECOND;
        }
        let (read_at, real) = now_with(|| SystemTime::now().duration_since(UNIX_EPOCH));
        let real = (real.unwrap_or_default().as_nanos() as u64)
            .saturating_sub(read_at.saturating_sub(now));
        let offset = self.offset_ms.saturating_mul(MILLISECOND as i64);
        real.saturating_add_signed(offset)
    }
}
