//! What wakes the workers. The kernel gives each event to the first worker that is waiting for it. So
//! one that is busy, or was woken and has no core, is passed over with no help from any thread.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tagflow_protocol::Nanos;

use super::bell::time_until;
use super::rota::{NEVER, Times};

/// A timer for each of the rota's [`Times`].
pub struct Alarms {
    work: OwnedFd,
    standby: OwnedFd,
}

/// A worker's two ways to sleep.
pub struct Ears {
    pub listening: Ear,
    pub standing_by: Ear,
}

/// An event that finds nobody waiting here stays for the next wait, even if another worker got it.
pub struct Ear(OwnedFd);

impl Alarms {
    pub fn new() -> io::Result<Self> {
        let timer = || timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
        Ok(Self {
            work: timer()?,
            standby: timer()?,
        })
    }

    pub fn change(&self, old: Times, new: Times) {
        if new.work != old.work {
            set(&self.work, new.work);
        }
        if new.standby != old.standby {
            set(&self.standby, new.standby);
        }
    }

    pub fn wake_standby(&self) {
        set(&self.standby, 0);
    }

    /// Call it for the workers in their order. A listener also wakes for these `arrivals`.
    pub fn ears(&self, worker: usize, arrivals: [BorrowedFd; 2]) -> io::Result<Ears> {
        let standby = (worker > 0).then(|| self.standby.as_fd());
        let all = arrivals.into_iter().chain([self.work.as_fd()]);
        Ok(Ears {
            listening: Ear::new(all.chain(standby))?,
            standing_by: Ear::new(standby)?,
        })
    }
}

fn set(timer: &OwnedFd, at: Nanos) {
    let never = Timespec::default();
    let once = Itimerspec {
        it_interval: never,
        it_value: if at == NEVER { never } else { time_until(at) },
    };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
}

impl Ear {
    fn new<'a>(sources: impl IntoIterator<Item = BorrowedFd<'a>>) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for source in sources {
            let flags = EventFlags::IN | EventFlags::ET | EventFlags::EXCLUSIVE;
            epoll::add(&epoll, source, EventData::new_u64(0), flags)?;
        }
        Ok(Self(epoll))
    }

    /// Sleeps until an event comes, or until a millisecond after that time.
    pub fn wait(&self, until: Option<Nanos>) {
        let mut events = [MaybeUninit::uninit(); 4];
        // An interrupted sleep is only a short one.
        let _ = epoll::wait(&self.0, &mut events, until.map(time_until).as_ref());
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;
    use std::thread;

    use tagflow_protocol::{MILLISECOND, SECOND};

    use super::*;
    use crate::clock;

    #[test]
    fn what_the_first_worker_is_too_busy_for_wakes_the_second() {
        let (alarms, (near, far)) = (Alarms::new().unwrap(), UnixDatagram::pair().unwrap());
        let ears = [0, 1].map(|worker| alarms.ears(worker, [near.as_fd(), far.as_fd()]).unwrap());
        let (work, standby) = (NEVER, NEVER);
        let (off, limit) = (Times { work, standby }, clock::now() + 60 * SECOND);
        let wakes = |ear: &Ear, event: &dyn Fn()| {
            thread::scope(|scope| (scope.spawn(|| ear.wait(Some(limit))), event()).1);
            clock::now() < limit
        };
        assert!(wakes(&ears[1].listening, &|| drop(far.send(&[0]))));
        assert!(wakes(&ears[1].listening, &|| alarms
            .change(off, Times { work: 0, ..off })));
        let standby = clock::now() + 5 * MILLISECOND;
        assert!(wakes(&ears[1].standing_by, &|| alarms
            .change(off, Times { standby, ..off })));
        assert!(clock::now() >= standby);
    }
}
