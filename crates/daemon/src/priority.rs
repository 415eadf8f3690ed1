//! Runs a thread above those that move bytes while it stays within a ration of CPU time, and as an
//! ordinary thread beyond it. So short work for a client never waits behind the daemon's own
//! real-time threads, and no client can spend real-time CPU without bound.
//! See `journal/prompt-calls.md`.

use std::io;
use std::marker::PhantomData;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use rustix::time::{ClockId, clock_gettime};
use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos, SECOND};

use crate::clock;

/// The real-time priority of the threads that move bytes, which is the lowest.
pub const DATA: u32 = 1;
/// That of a raised thread.
pub const RAISED: u32 = DATA + 1;
/// The shortest time slice that Linux grants. An ordinary thread with a short one gets a core
/// sooner, from kernel 6.12 on.
const SLICE: Nanos = 100 * MICROSECOND;
/// A thread's CPU time costs a system call, so it is read at most this often.
const READING_INTERVAL: Nanos = MILLISECOND;

/// A share of one core, with some saved up for a burst. Clones draw on the same ration.
#[derive(Clone)]
pub struct Ration {
    percent: u64,
    /// How long a whole burst takes to earn.
    window: Nanos,
    /// When all that has been spent will have been earned.
    earned_at: Arc<AtomicU64>,
}

impl Ration {
    /// `percent` of a core, and `burst` of CPU time at once.
    pub fn new(percent: u64, burst: Nanos) -> Self {
        Self {
            percent,
            window: burst * (100 - percent) / percent,
            earned_at: Arc::default(),
        }
    }

    /// Charges CPU time that has just been used.
    pub fn spend(&self, now: Nanos, cpu: Nanos) {
        self.earned_at.fetch_max(now.saturating_sub(cpu), Relaxed);
        self.earned_at.fetch_add(cpu * 100 / self.percent, Relaxed);
    }

    pub fn is_spent(&self, now: Nanos) -> bool {
        self.earned_at.load(Relaxed) > now + self.window
    }

    /// When half a burst will be saved up again.
    pub fn restored_at(&self) -> Nanos {
        self.earned_at.load(Relaxed).saturating_sub(self.window / 2)
    }
}

/// The calling thread's claim to a raised priority. The threads that it starts are ordinary ones.
pub struct Raised {
    ration: Ration,
    /// `None` if real-time priority is turned off or was refused.
    priority: Option<u32>,
    state: State,
    _this_thread: PhantomData<*const ()>,
}

enum State {
    /// The time of the last reading, and the thread's CPU time then.
    Raised {
        at: Nanos,
        cpu: Nanos,
    },
    Lowered {
        until: Nanos,
    },
}

impl Raised {
    /// Raises the calling thread. Where `RLIMIT_RTPRIO` is 1, that is only as far as the threads
    /// that move bytes, and without `realtime` it only shortens its time slice.
    pub fn begin(realtime: bool, ration: Ration) -> Self {
        let mut allowed = [RAISED, DATA].into_iter().filter(|_| realtime);
        let priority = allowed.find(|&priority| schedule(Some(priority), true).is_ok());
        if priority.is_none() {
            let _ = schedule(None, false);
        }
        Self {
            ration,
            priority,
            state: State::Raised {
                at: clock::now(),
                cpu: cpu_time(),
            },
            _this_thread: PhantomData,
        }
    }

    /// Call it after each step of work. While the thread is lowered, it returns when to call again
    /// at the latest: a thread that slept as an ordinary one would be late for its next work.
    pub fn check(&mut self, now: Nanos) -> Option<Nanos> {
        let priority = self.priority?;
        match self.state {
            State::Raised { at, cpu } if now >= at + READING_INTERVAL => {
                let used = cpu_time();
                self.ration.spend(now, used - cpu);
                self.state = State::Raised { at: now, cpu: used };
                if self.ration.is_spent(now) {
                    self.lower(self.ration.restored_at());
                }
            }
            State::Lowered { until } if now >= until => {
                let _ = schedule(Some(priority), true);
                let cpu = cpu_time();
                self.state = State::Raised { at: now, cpu };
            }
            _ => {}
        }
        match self.state {
            State::Raised { .. } => None,
            State::Lowered { until } => Some(until),
        }
    }

    /// Does work that is known to be long as an ordinary thread, at no cost to the ration.
    pub fn lowered<T>(&mut self, work: impl FnOnce() -> T) -> T {
        if let (Some(_), State::Raised { cpu, .. }) = (self.priority, &self.state) {
            let now = clock::now();
            self.ration.spend(now, cpu_time() - cpu);
            self.lower(match self.ration.is_spent(now) {
                true => self.ration.restored_at(),
                false => now,
            });
        }
        let result = work();
        self.check(clock::now());
        result
    }

    fn lower(&mut self, until: Nanos) {
        let _ = schedule(None, true);
        self.state = State::Lowered { until };
    }
}

/// For a thread that moves bytes: with `lowered`, does the work at an ordinary priority.
pub fn lowered_if<T>(lowered: bool, work: impl FnOnce() -> T) -> T {
    let switch = |priority| lowered && schedule(priority, false).is_ok();
    switch(None);
    let result = work();
    switch(Some(DATA));
    result
}

pub(crate) fn cpu_time() -> Nanos {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as Nanos * SECOND + time.tv_nsec as Nanos
}

/// Whether a CPU quota leaves the process under two cores. No quota binds real-time threads, so it then
/// has none. A larger quota sets the number of threads, as so many cores would.
pub fn is_under_small_quota() -> bool {
    static IS_SMALL: LazyLock<bool> = LazyLock::new(|| {
        let allowed = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count());
        allowed > 1 && std::thread::available_parallelism().is_ok_and(|cores| cores.get() == 1)
    });
    *IS_SMALL
}

/// Gives the calling thread a real-time priority, or with `None` an ordinary one with a short
/// slice. With `alone`, the threads that it starts do not inherit that. Only a privileged thread
/// may take `alone` back.
pub fn schedule(priority: Option<u32>, alone: bool) -> io::Result<()> {
    schedule_with(priority, alone, SLICE)
}

/// The same, with this `slice` for an ordinary thread.
pub fn schedule_with(priority: Option<u32>, alone: bool, slice: Nanos) -> io::Result<()> {
    if priority.is_some() && is_under_small_quota() {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: priority.map_or(libc::SCHED_OTHER, |_| libc::SCHED_RR) as u32,
        sched_flags: if alone {
            libc::SCHED_FLAG_RESET_ON_FORK as u64
        } else {
            0
        },
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: priority.unwrap_or(0),
        sched_runtime: priority.map_or(slice, |_| 0),
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call and states its size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const MS: Nanos = MILLISECOND;

    fn is_realtime() -> bool {
        // SAFETY: the call has no preconditions.
        let policy = unsafe { libc::sched_getscheduler(0) };
        policy & !libc::SCHED_RESET_ON_FORK == libc::SCHED_RR
    }

    #[test]
    fn a_ration_gives_one_burst_after_any_rest_and_then_its_share() {
        let (ration, start) = (Ration::new(25, 10 * MS), 100 * SECOND);
        let spent = (start..start + SECOND).step_by(MS as usize).map(|now| {
            let allowed = !ration.is_spent(now);
            ration.spend(now + MS, u64::from(allowed) * MS);
            allowed
        });
        let spent: Vec<_> = spent.collect();
        assert_eq!(spent.iter().position(|allowed| !allowed), Some(11));
        assert_eq!(spent.iter().filter(|allowed| **allowed).count(), 258);
    }

    #[test]
    fn a_thread_that_spins_is_lowered_and_later_raised_again() {
        let spin = || {
            let mut raised = Raised::begin(true, Ration::new(1, 2 * MS));
            // Where real-time priority is refused, there is nothing to take away.
            let Some(_) = raised.priority else {
                return assert!(!is_realtime() && raised.check(Nanos::MAX).is_none());
            };
            assert!(is_realtime() && !thread::spawn(is_realtime).join().unwrap());
            assert!(!raised.lowered(is_realtime) && is_realtime());
            let (start, mut due) = (cpu_time(), None);
            while due.is_none() {
                assert!(cpu_time() - start < SECOND, "it is never lowered");
                due = raised.check(clock::now());
            }
            assert_eq!(raised.check(due.unwrap() - 1), due);
            assert!(!is_realtime());
            assert!(raised.check(due.unwrap()).is_none() && is_realtime());
        };
        thread::spawn(spin).join().unwrap();
    }
}
