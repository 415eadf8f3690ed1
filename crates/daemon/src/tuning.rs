//! What the daemon asks of the kernel's scheduler and of the allocator.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::num::NonZero;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use procfs::FromRead;
use procfs::process::StatM;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use crate::priority::{self, schedule};

/// An ordinary thread's time slice. It is under other programs' so that the thread gets a core when
/// it wakes, and over a turn's length so that it keeps it (`journal/workers.md`).
const SLICE: Nanos = MILLISECOND;
/// Memory is returned after a quiet second, if at least this many passes came before it.
const QUIET: Nanos = SECOND;
const PASSES_BEFORE_TRIM: u32 = 64;
/// A busy daemon returns it too, rather than pass this size by growing a step further.
const ROOMY_BYTES: usize = 512 << 20;
const STEP_BYTES: usize = 64 << 20;

/// What was resident just after freed memory was last returned.
static TRIMMED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Makes the calling thread, and those that it starts, wake on time. Credit covers about a
/// millisecond, so a thread that waits out another program's time slice leaves the link idle.
/// Returns whether they have real-time priority.
pub fn be_prompt(realtime: bool) -> bool {
    // By default the kernel may end each sleep 50 us late.
    let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
    let granted = realtime && schedule(Some(priority::DATA), false).is_ok();
    if !granted {
        let _ = priority::schedule_with(None, false, SLICE);
    }
    granted
}

/// glibc puts off merging small freed blocks, and then merges all of them in one call. After a million
/// flows that takes tens of milliseconds, under whatever latch its caller holds (`journal/store-threads.md`).
///
/// It also learns to keep ever larger blocks in its heaps, where growing one copies it, and freeing
/// one unmaps it, under the heap's lock (`journal/many-flows.md`).
pub fn free_in_small_steps() {
    #[cfg(target_env = "gnu")]
    for (setting, bytes) in [
        (libc::M_MXFAST, 0),
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ] {
        // SAFETY: the call has no preconditions.
        let _ = unsafe { libc::mallopt(setting, bytes) };
    }
}

/// Returns a buffer's whole pages to the system. They read as zeros afterwards.
pub fn release(buffer: &mut [u8]) {
    let (start, bytes) = whole_pages(buffer);
    // SAFETY: the pages lie within an exclusive borrow, and any bytes are valid there.
    let _ = unsafe { rustix::mm::madvise(start, bytes, rustix::mm::Advice::LinuxDontNeed) };
}

/// For a buffer that is about to be filled. A fault for each small page takes longer than copying into it.
pub fn prefer_huge_pages(buffer: &mut [MaybeUninit<u8>]) {
    let (start, bytes) = whole_pages(buffer);
    // SAFETY: the pages lie within an exclusive borrow, and the advice changes no byte.
    let _ = unsafe { rustix::mm::madvise(start, bytes, rustix::mm::Advice::LinuxHugepage) };
}

/// `T` is a byte.
fn whole_pages<T>(buffer: &mut [T]) -> (*mut c_void, usize) {
    let page = rustix::param::page_size();
    let skipped = buffer.as_ptr().align_offset(page).min(buffer.len());
    let rest = &mut buffer[skipped..];
    (rest.as_mut_ptr().cast(), rest.len() / page * page)
}

/// Call it before work that takes up to `bytes`. Each thread has a heap of its own, and cannot use what
/// was freed in another, so a budget alone lets the daemon grow by that much for each thread.
pub fn make_room(bytes: usize) {
    if resident_bytes() + bytes > ROOMY_BYTES.max(TRIMMED_BYTES.load(Relaxed) + STEP_BYTES) {
        trim();
    }
}

fn trim() {
    // SAFETY: the call has no preconditions.
    #[cfg(target_env = "gnu")]
    let _ = unsafe { libc::malloc_trim(0) };
    TRIMMED_BYTES.store(resident_bytes(), Relaxed);
}

fn resident_bytes() -> usize {
    let sizes = StatM::from_file("/proc/self/statm");
    sizes.map_or(0, |it| it.resident as usize * rustix::param::page_size())
}

/// Returns freed memory to the system once a busy spell has ended. glibc keeps it otherwise.
/// That can take a second, in which no thread can allocate, so it waits until no flow moves.
#[derive(Default)]
pub struct Trimmer {
    passes: u32,
    /// The start of the current second, and the count of passes then.
    mark: (Nanos, u32),
    /// The links' states at the last pass, and whether they have had work in this second.
    links: [(u64, u64); 2],
    links_worked: bool,
}

impl Trimmer {
    /// Takes the transport's `link_states`.
    pub fn note_links(&mut self, links: [(u64, u64); 2]) {
        let moved = std::mem::replace(&mut self.links, links) != links;
        self.links_worked |= moved;
    }

    /// Counts a pass of control work. Returns when to call again at the latest.
    pub fn pass(&mut self, now: Nanos) -> Option<Nanos> {
        self.passes = self.passes.saturating_add(1);
        if now >= self.mark.0 + QUIET {
            let worked = std::mem::take(&mut self.links_worked);
            let calm = self.passes - self.mark.1 < PASSES_BEFORE_TRIM && !worked;
            if calm && self.mark.1 >= PASSES_BEFORE_TRIM {
                trim();
                self.passes = 0;
            }
            self.passes = self.passes.min(PASSES_BEFORE_TRIM);
            self.mark = (now, self.passes);
        }
        (self.passes >= PASSES_BEFORE_TRIM).then_some(self.mark.0 + QUIET)
    }
}
