//! Takes cores away, as a hypervisor with other tenants does.
//!
//! A guest's scheduler cannot see that a core is gone, so the threads there stand still. To match
//! that, those of the hosts are tied to a core before it is taken.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use procfs::process::{Process, Task};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{join, machine};

/// How long a core is gone.
const MICROSECONDS: std::ops::Range<u64> = 2_000..20_000;
/// Above every thread of the hosts.
const PRIORITY: i32 = 90;

/// Runs `work` while each core is gone for `share` of the time. `pids` are the hosts' processes.
pub fn while_stealing<T>(
    share: f64,
    pids: &[u32],
    seed: u64,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (all, over) = (sched_getaffinity(None)?, AtomicBool::new(false));
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| share > 0.0 && all.is_set(core));
    std::thread::scope(|scope| {
        let start = |core| {
            let (thief, over) = (Thief { core, all, pids }, &over);
            scope.spawn(move || thief.run(share, Rng::with_seed(seed << 16 | core as u64), over))
        };
        let thieves: Vec<_> = cores.map(start).collect();
        let outcome = work();
        over.store(true, Relaxed);
        thieves.iter().for_each(|thief| thief.thread().unpark());
        thieves.into_iter().try_for_each(join)?;
        outcome
    })
}

struct Thief<'a> {
    core: usize,
    all: CpuSet,
    pids: &'a [u32],
}

impl Thief<'_> {
    fn run(&self, share: f64, mut rng: Rng, over: &AtomicBool) -> Result<()> {
        let (mut here, mut elsewhere) = (CpuSet::new(), self.all);
        here.set(self.core);
        if elsewhere.count() > 1 {
            elsewhere.unset(self.core);
        }
        let mean = Duration::from_micros(MICROSECONDS.start.midpoint(MICROSECONDS.end));
        let mut due = Instant::now();
        loop {
            // Woken on its own core, it would drive away the thread that it is to catch.
            sched_setaffinity(None, &elsewhere)?;
            due += mean.mul_f64(-(1.0 - rng.f64()).ln() / share);
            std::thread::park_timeout(due.saturating_duration_since(Instant::now()));
            if over.load(Relaxed) {
                return Ok(());
            }
            let is_here = |task: &Task| {
                task.stat()
                    .is_ok_and(|s| s.processor == Some(self.core as i32))
            };
            self.move_threads(is_here, &here);

            sched_setaffinity(None, &here)?;
            machine::set_priority(0, PRIORITY)
                .context("stealing cores needs real-time priority")?;
            let until = Instant::now() + Duration::from_micros(rng.u64(MICROSECONDS));
            while Instant::now() < until {}
            machine::set_priority(0, 0)?;

            // Threads that were started meanwhile have inherited the tie.
            let is_tied = |task: &Task| sched_getaffinity(Pid::from_raw(task.tid)) == Ok(here);
            self.move_threads(is_tied, &self.all);
        }
    }

    /// Threads come and go, so one that cannot be found is no error.
    fn move_threads(&self, chosen: impl Fn(&Task) -> bool, to: &CpuSet) {
        let threads_of = |&pid: &u32| Process::new(pid as i32).and_then(|process| process.tasks());
        let threads = self.pids.iter().flat_map(threads_of).flatten().flatten();
        for thread in threads.filter(chosen) {
            let _ = sched_setaffinity(Pid::from_raw(thread.tid), to);
        }
    }
}
