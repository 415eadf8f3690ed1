//! Finds when the machine itself takes cores away: the kernel notes the times of a timer's interrupts
//! on each, and some come late.
//!
//! No thread and no lock of the daemons can delay an interrupt, and an interrupt displaces none of
//! their threads. A probing thread did both (`journal/many-flows.md`).

use std::io;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use perf_event::data::Record;
use perf_event::events::Software;
use perf_event::{Builder, Clock, SampleFlag, Sampler};
use rustix::thread::{CpuSet, sched_getaffinity};

const TICK_MICROS: u64 = 250;
/// An ordinary interrupt takes less.
const LATE_MICROS: u64 = 250;
/// Two minutes of one core's ticks.
const RING_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Pauses {
    /// Each with its last tick.
    cores: Vec<(Sampler, Option<u64>)>,
    /// From when a tick was due until it came, in Unix microseconds.
    found: Vec<Range<u64>>,
}

pub fn unix_micros() -> u64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.unwrap_or_default().as_micros() as u64
}

impl Pauses {
    /// It watches until it is dropped. That takes `CAP_PERFMON`.
    pub fn watch() -> io::Result<Self> {
        let (mut pauses, all) = (Self::default(), sched_getaffinity(None)?);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)) {
            let mut timer = Builder::new(Software::CPU_CLOCK);
            timer.any_pid().one_cpu(core).exclude_kernel(false);
            timer.sample_period(TICK_MICROS * 1_000);
            timer.sample(SampleFlag::TIME).clockid(Clock::REALTIME);
            let ticks = timer.enabled(true).build()?.sampled(RING_BYTES)?;
            pauses.cores.push((ticks, None));
        }
        Ok(pauses)
    }

    fn catch_up(&mut self) {
        for (ticks, last) in &mut self.cores {
            while let Some(record) = ticks.next_record() {
                // Ticks that the kernel has lost or withheld are no pause.
                let tick = match record.parse_record() {
                    Ok(Record::Sample(sample)) => sample.time().map(|nanos| nanos / 1_000),
                    _ => None,
                };
                if let Some((last, tick)) = std::mem::replace(last, tick).zip(tick)
                    && tick > last + TICK_MICROS + LATE_MICROS
                {
                    self.found.push(last + TICK_MICROS..tick);
                }
            }
        }
    }

    /// The parts of `span` in which any core was away, in order.
    pub fn within(&mut self, span: &Range<u64>) -> Vec<Range<u64>> {
        self.catch_up();
        let clip = |pause: &Range<u64>| pause.start.max(span.start)..pause.end.min(span.end);
        let mut parts = Vec::from_iter(self.found.iter().map(clip));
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
        let (cores, found) = (Vec::new(), vec![30..50, 0..20, 35..40, 45..60, 90..99]);
        assert_eq!(Pauses { cores, found }.within(&(10..70)), [10..20, 30..60]);
    }
}
