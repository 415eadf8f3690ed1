//! How other threads get a worker's attention, and how a worker waits for that or for a datagram.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tagflow_protocol::{Nanos, SECOND};

use super::clock;

thread_local! {
    /// The bell that this thread has muffled, and whether it has rung that since.
    static MUFFLED: Cell<(*const Bell, bool)> = const { Cell::new((ptr::null(), false)) };
}

pub struct Bell {
    rung: AtomicBool,
    watchers: AtomicUsize,
    event: OwnedFd,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            rung: AtomicBool::new(false),
            watchers: AtomicUsize::new(0),
            event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    /// It costs a system call only if a worker is watching. Otherwise one is about to look.
    pub fn ring(&self) {
        if ptr::eq(MUFFLED.get().0, self) {
            MUFFLED.set((self, true));
        } else if !self.rung.swap(true, SeqCst) && self.watchers.load(SeqCst) > 0 {
            self.wake_watchers();
        }
    }

    /// This thread's rings within `work` wake nobody. Returns whether there were any, which the caller must then
    /// answer or repeat. So `work` must wait for no disk.
    pub fn muffled(&self, work: impl FnOnce()) -> bool {
        let outer = MUFFLED.replace((self, false));
        work();
        MUFFLED.replace(outer).1
    }

    pub fn wake_watchers(&self) {
        let _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
    }

    /// Call it before looking for what the bell was rung for.
    pub fn answer(&self) {
        self.rung.store(false, SeqCst);
    }

    pub fn is_rung(&self) -> bool {
        self.rung.load(SeqCst)
    }

    /// Sleeps until the bell rings, a socket has a datagram or the time has come. `ppoll` keeps time to
    /// tens of microseconds, where `epoll_wait` and tokio round up to a millisecond.
    pub fn watch<'a>(
        &'a self,
        sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
        until: Option<Nanos>,
    ) {
        self.sleep_unless_rung(|| {
            let watched = [self.event.as_fd()].into_iter().chain(sockets);
            let mut fds =
                Vec::from_iter(watched.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
            // An interrupted sleep is only a short one.
            let _ = poll(&mut fds, until.map(time_until).as_ref());
            if !fds[0].revents().is_empty() {
                let _ = rustix::io::read(&self.event, &mut [0; 8]);
            }
        });
    }

    /// The `sleep` must end when the bell's descriptor is written to.
    pub fn sleep_unless_rung(&self, sleep: impl FnOnce()) {
        self.watchers.fetch_add(1, SeqCst);
        if !self.rung.load(SeqCst) {
            sleep();
        }
        self.watchers.fetch_sub(1, SeqCst);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

/// It is never zero, which would turn a timer off.
pub fn time_until(at: Nanos) -> Timespec {
    let nanos = at.saturating_sub(clock::now()).max(1);
    Timespec {
        tv_sec: (nanos / SECOND) as _,
        tv_nsec: (nanos % SECOND) as _,
    }
}

#[cfg(test)]
#[test]
fn a_muffled_bell_is_silent_only_for_its_own_thread() {
    let [bell, other] = [(); 2].map(|()| Bell::new().unwrap());
    assert!(bell.muffled(|| bell.ring()) && !bell.is_rung());
    assert!(!bell.muffled(|| other.ring()) && other.is_rung());
    let from_afar = || std::thread::scope(|scope| drop(scope.spawn(|| bell.ring())));
    assert!(!bell.muffled(from_afar) && bell.is_rung());
    bell.answer();
    bell.ring();
    assert!(bell.is_rung());
}
