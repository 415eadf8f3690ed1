//! Puts one thread to sleep until a deadline, a datagram or another thread's call.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tagflow_protocol::{Nanos, SECOND};

const RUNNING: u8 = 0;
const WOKEN: u8 = 1;
const ASLEEP: u8 = 2;

pub struct Waker {
    state: AtomicU8,
    event: OwnedFd,
}

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            state: AtomicU8::new(RUNNING),
            event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    /// Ends the current or next sleep. It costs a system call only if the thread is asleep.
    pub fn wake(&self) {
        if self.state.swap(WOKEN, SeqCst) == ASLEEP {
            let _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }

    /// Returns whether the socket may have a datagram. `ppoll` keeps time to tens of microseconds,
    /// where `epoll_wait` and tokio round up to a millisecond.
    pub fn sleep(&self, socket: BorrowedFd, timeout: Option<Nanos>) -> bool {
        let mut readable = true;
        let asleep = self.state.compare_exchange(RUNNING, ASLEEP, SeqCst, SeqCst);
        if asleep.is_ok() {
            let watched = [self.event.as_fd(), socket];
            let mut fds = watched.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
            let timeout = timeout.map(|nanos| Timespec {
                tv_sec: (nanos / SECOND) as _,
                tv_nsec: (nanos % SECOND) as _,
            });
            // An interrupted sleep is only a short one.
            let _ = poll(&mut fds, timeout.as_ref());
            if !fds[0].revents().is_empty() {
                let _ = rustix::io::read(&self.event, &mut [0; 8]);
            }
            readable = !fds[1].revents().is_empty();
        }
        self.state.swap(RUNNING, SeqCst);
        readable
    }
}
