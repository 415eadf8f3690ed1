//! What the engine asks of the kernel's scheduler and of the allocator.

use std::io;
use std::num::NonZero;

use tagflow_protocol::{MICROSECOND, Nanos, SECOND};

/// The shortest time slice that Linux grants. A thread with a short one gets a core sooner.
const SLICE: Nanos = 100 * MICROSECOND;
/// Memory is returned after a quiet second, if at least this many passes came before it.
const QUIET: Nanos = SECOND;
const PASSES_BEFORE_TRIM: u32 = 64;

/// Makes the calling thread, and those that it starts, wake on time. Credit covers about a
/// millisecond, so a thread that waits out another program's time slice leaves the link idle.
/// Returns whether they have real-time priority.
pub fn be_prompt(realtime: bool) -> bool {
    // By default the kernel may end each sleep 50 us late.
    let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
    let granted = realtime && schedule(libc::SCHED_RR, 1, 0).is_ok();
    if !granted {
        // Kernels before 6.12 ignore the slice.
        let _ = schedule(libc::SCHED_OTHER, 0, SLICE);
    }
    granted
}

fn schedule(policy: libc::c_int, priority: u32, slice: Nanos) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: priority,
        sched_runtime: slice,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call and states its size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns a buffer's whole pages to the system. They read as zeros afterwards.
pub fn release(buffer: &mut [u8]) {
    let page = rustix::param::page_size();
    let skipped = buffer.as_ptr().align_offset(page).min(buffer.len());
    let rest = &mut buffer[skipped..];
    let (start, bytes) = (rest.as_mut_ptr().cast(), rest.len() / page * page);
    // SAFETY: the pages lie within an exclusive borrow, and any bytes are valid there.
    let _ = unsafe { rustix::mm::madvise(start, bytes, rustix::mm::Advice::LinuxDontNeed) };
}

/// Returns freed memory to the system once a busy spell has ended. glibc keeps it otherwise.
#[derive(Default)]
pub struct Trimmer {
    passes: u32,
    /// The start of the current second, and the count of passes then.
    mark: (Nanos, u32),
}

impl Trimmer {
    /// Counts a pass of the engine's loop. Returns when to call again at the latest.
    pub fn pass(&mut self, now: Nanos) -> Option<Nanos> {
        self.passes = self.passes.saturating_add(1);
        if now >= self.mark.0 + QUIET {
            let calm = self.passes - self.mark.1 < PASSES_BEFORE_TRIM;
            if calm && self.mark.1 >= PASSES_BEFORE_TRIM {
                // SAFETY: the call has no preconditions.
                #[cfg(target_env = "gnu")]
                let _ = unsafe { libc::malloc_trim(0) };
                self.passes = 0;
            }
            self.passes = self.passes.min(PASSES_BEFORE_TRIM);
            self.mark = (now, self.passes);
        }
        (self.passes >= PASSES_BEFORE_TRIM).then_some(self.mark.0 + QUIET)
    }
}
