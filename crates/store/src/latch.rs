//! A lock for state that threads on the data's path hold for microseconds.
//!
//! An ordinary mutex puts its waiters to sleep and wakes them one by one. Each wake-up costs more
//! than the work under the lock, and a woken waiter that has lost its core leaves the others asleep.
//! Here waiters spin first, and the holder wakes all that then sleep, so no thread depends on another
//! but the holder. See `journal/workers.md` and `journal/ordinary-priority.md`.
//!
//! A holder of ordinary priority may get no core for seconds, least of all beside real-time waiters.
//! So one of those lends it its priority, through the kernel's futex for that (`journal/many-flows.md`).

use std::cell::{Cell, UnsafeCell};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, fence};
use std::time::{Duration, Instant};

use rustix::thread::futex::{self, Flags, Timespec};

use crate::heap;

/// A holder that takes longer than this has lost its core, perhaps to the waiter.
const SPIN: Duration = Duration::from_micros(50);
/// A holder may lose its core between letting go and waking the sleepers, so they look after this long.
const LONGEST_SLEEP: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 2_000_000,
};
/// Threads of one real-time priority preempt none, and a long nap loses the latch to each newcomer
/// (`journal/many-flows.md`).
const REALTIME_NAP: Duration = Duration::from_micros(60);
const PAUSES_PER_TRY: usize = 8;
const NAPS_ASIDE: usize = 4;

/// A holder must not block, or wake a thread.
#[derive(Default)]
pub struct Latch<T> {
    /// Its thread's ID, or 0. The kernel adds [`futex::WAITERS`] once a waiter lends.
    holder: AtomicU32,
    waiters: AtomicU32,
    /// 1 if an ordinary waiter may sleep on this word.
    has_sleepers: AtomicU32,
    value: UnsafeCell<T>,
}

// SAFETY: only the one thread that holds it reaches the value.
unsafe impl<T: Send> Sync for Latch<T> {}

pub struct Held<'a, T> {
    latch: &'a Latch<T>,
    _this_thread: PhantomData<*mut T>,
}

impl<T> Latch<T> {
    pub fn new(value: T) -> Self {
        Self {
            holder: 0.into(),
            waiters: 0.into(),
            has_sleepers: 0.into(),
            value: value.into(),
        }
    }

    pub fn try_lock(&self) -> Option<Held<'_, T>> {
        let taken = (self.holder).compare_exchange(0, thread_id(), Acquire, Relaxed);
        taken.is_ok().then(|| self.held())
    }

    pub fn lock(&self) -> Held<'_, T> {
        self.try_lock().unwrap_or_else(|| self.wait())
    }

    /// For the next step of long work: those who waited for the last step go first.
    pub fn lock_last(&self) -> Held<'_, T> {
        // A waiter that has lost its core must not stop the work.
        for _ in (0..NAPS_ASIDE).take_while(|_| self.waiters.load(Relaxed) > 0) {
            std::thread::sleep(SPIN);
        }
        self.lock()
    }

    fn held(&self) -> Held<'_, T> {
        heap::latch_taken();
        Held {
            latch: self,
            _this_thread: PhantomData,
        }
    }

    #[cold]
    fn wait(&self) -> Held<'_, T> {
        let mut began = Instant::now();
        self.waiters.fetch_add(1, Relaxed);
        let held = loop {
            match began.elapsed() {
                waited if waited < SPIN => (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop()),
                _ if !is_realtime(thread_id()) => {
                    self.sleep();
                    // Those that were woken together take it one after another.
                    began = Instant::now();
                }
                _ if self.take_by_lending() => break self.held(),
                _ => std::thread::sleep(REALTIME_NAP),
            }
            if let Some(held) = self.try_lock() {
                break held;
            }
        };
        self.waiters.fetch_sub(1, Relaxed);
        held
    }

    /// Sleeps until the holder lets go. Naps would each preempt some thread, and end late.
    fn sleep(&self) {
        self.has_sleepers.store(1, SeqCst);
        if self.holder.load(SeqCst) != 0 {
            let _ = futex::wait(&self.has_sleepers, Flags::PRIVATE, 1, Some(&LONGEST_SLEEP));
        }
    }

    /// If the holder is an ordinary thread with no lender, raises it until it hands the latch over.
    fn take_by_lending(&self) -> bool {
        let holder = self.holder.load(Relaxed);
        let lends = holder != 0 && holder & futex::WAITERS == 0 && !is_realtime(holder);
        let taken = lends && futex::lock_pi(&self.holder, Flags::PRIVATE, None).is_ok();
        fence(Acquire);
        taken
    }
}

impl<T> Deref for Held<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: this thread holds the latch.
        unsafe { &*self.latch.value.get() }
    }
}

impl<T> DerefMut for Held<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: this thread holds the latch, and the borrow is exclusive.
        unsafe { &mut *self.latch.value.get() }
    }
}

impl<T> Drop for Held<'_, T> {
    fn drop(&mut self) {
        let holder = &self.latch.holder;
        if (holder.compare_exchange(thread_id(), 0, SeqCst, Relaxed)).is_err() {
            fence(Release);
            futex::unlock_pi(holder, Flags::PRIVATE).expect("this thread holds it");
        }
        let has_sleepers = &self.latch.has_sleepers;
        if has_sleepers.load(SeqCst) == 1 && has_sleepers.swap(0, SeqCst) == 1 {
            let _ = futex::wake(has_sleepers, Flags::PRIVATE, i32::MAX as u32);
        }
        heap::latch_left();
    }
}

fn thread_id() -> u32 {
    thread_local!(static ID: Cell<u32> = const { Cell::new(0) });
    if ID.get() == 0 {
        ID.set(rustix::thread::gettid().as_raw_pid() as u32);
    }
    ID.get()
}

fn is_realtime(thread: u32) -> bool {
    // SAFETY: the call has no preconditions.
    let policy = unsafe { libc::sched_getscheduler(thread as libc::pid_t) };
    [libc::SCHED_RR, libc::SCHED_FIFO].contains(&(policy & !libc::SCHED_RESET_ON_FORK))
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// Returns whether that is allowed.
    fn become_realtime() -> bool {
        let lowest = libc::sched_param { sched_priority: 1 };
        // SAFETY: the kernel only reads the parameter.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_RR, &lowest) == 0 }
    }

    /// Whether this thread runs at a real-time priority, a borrowed one included.
    fn is_raised() -> bool {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let priority = stat.rsplit_once(") ").unwrap().1.split(' ').nth(15);
        priority.unwrap().starts_with('-')
    }

    #[test]
    fn an_ordinary_holder_has_its_waiters_priority_until_it_lets_go() {
        let allowed = thread::spawn(become_realtime).join().unwrap();
        let (latch, began) = (Latch::new(0), Instant::now());
        thread::scope(|scope| {
            let mut held = latch.lock();
            let waiter = scope.spawn(|| (become_realtime(), *latch.lock()));
            while allowed && !is_raised() {
                assert!(began.elapsed().as_secs() < 60, "it is never raised");
                thread::sleep(SPIN);
            }
            *held = 1;
            drop(held);
            assert!(!is_raised());
            assert_eq!(waiter.join().unwrap(), (allowed, 1));
        });
    }

    #[test]
    fn threads_of_both_kinds_exclude_each_other() {
        let latch = &Latch::new(0);
        let add = |realtime: bool| {
            let _ = realtime && become_realtime();
            for _ in 0..50 {
                let mut held = latch.lock();
                let before = *held;
                thread::sleep(SPIN);
                *held = before + 1;
                drop(held);
                thread::sleep(SPIN);
            }
        };
        thread::scope(|scope| (0..6).for_each(|n| _ = scope.spawn(move || add(n % 2 == 0))));
        assert_eq!(*latch.lock(), 300);
    }
}
