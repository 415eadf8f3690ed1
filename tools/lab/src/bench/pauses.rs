//! Finds when the machine itself takes cores away: a thread on each, above all of the daemons' where
//! that is allowed, notes when it wakes late.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::testbed::machine;

const NAP_MICROS: u64 = 500;
/// An ordinary wake-up takes less.
const LATE_MICROS: u64 = 250;
const PRIORITY: i32 = 90;

/// From when a thread should have woken until it did, in Unix microseconds.
pub struct Pauses(Arc<Mutex<Vec<Range<u64>>>>);

pub fn unix_micros() -> u64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.unwrap_or_default().as_micros() as u64
}

impl Pauses {
    /// It watches until it is dropped.
    pub fn watch() -> Result<Self> {
        let (pauses, all) = (Self(Arc::default()), sched_getaffinity(None)?);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)) {
            let shared = Arc::downgrade(&pauses.0);
            std::thread::spawn(move || {
                let mut here = CpuSet::new();
                here.set(core);
                let _ = sched_setaffinity(None, &here);
                let _ = machine::set_priority(0, PRIORITY);
                while let Some(pauses) = shared.upgrade() {
                    let due = unix_micros() + NAP_MICROS;
                    std::thread::sleep(Duration::from_micros(NAP_MICROS));
                    let woke = unix_micros();
                    if woke > due + LATE_MICROS {
                        pauses.lock().unwrap().push(due..woke);
                    }
                }
            });
        }
        Ok(pauses)
    }

    /// The parts of `span` in which any core was away, in order.
    pub fn within(&self, span: &Range<u64>) -> Vec<Range<u64>> {
        let clip = |pause: &Range<u64>| pause.start.max(span.start)..pause.end.min(span.end);
        let mut parts = Vec::from_iter(self.0.lock().unwrap().iter().map(clip));
        parts.retain(|part| !part.is_empty());
        parts.sort_unstable_by_key(|part| part.start);
        parts.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            if overlaps {
                last.end = last.end.max(next.end);
            }
            overlaps
        });
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_that_are_away_together_count_once() {
        let pauses = Pauses(Arc::new(vec![30..50, 0..20, 35..40, 45..60, 90..99].into()));
        assert_eq!(pauses.within(&(10..70)), [10..20, 30..60]);
    }
}
