//! Which of a store's [threads](crate::storage::crew) sleep, and which have been called.

use std::thread::Thread;
use std::time::{Duration, Instant};

/// A thread that has a core answers a call well within this (`journal/store-threads.md`).
const RECALL: Duration = Duration::from_micros(200);
/// If this many calls are unanswered, the machine has no core to give.
const MOST_CALLED: usize = 3;

#[derive(Default)]
pub struct Roll {
    pub workers: usize,
    /// With the time that each wakes by itself. The last slept last, and has the warmest cache.
    pub sleepers: Vec<(Thread, Option<Instant>)>,
    /// Those that were woken or started and have not looked at the queue, and when the last was.
    pub called: usize,
    called_at: Option<Instant>,
    /// Waits for the last worker to leave a stopped store.
    pub closer: Option<Thread>,
}

/// To be made once the queue's lock is free.
pub enum Call {
    Wake(Thread),
    Start,
}

impl Roll {
    pub fn looks_by(&self, time: Instant) -> bool {
        let by_then = |(_, until): &(_, Option<Instant>)| until.is_some_and(|at| at <= time);
        self.sleepers.iter().any(by_then)
    }

    pub fn call(&mut self, now: Instant) -> Call {
        (self.called, self.called_at) = (self.called + 1, Some(now));
        self.workers += usize::from(self.sleepers.is_empty());
        (self.sleepers.pop()).map_or(Call::Start, |(thread, _)| Call::Wake(thread))
    }

    pub fn awaits_answer(&self, now: Instant) -> bool {
        let lately = self.called_at.is_some_and(|at| now < at + RECALL);
        self.called >= MOST_CALLED || (self.called > 0 && lately)
    }

    pub fn has_unanswered_call(&self) -> bool {
        self.called > 0
    }

    pub fn answer(&mut self, me: &Thread) {
        match (self.sleepers.iter()).position(|(thread, _)| thread.id() == me.id()) {
            Some(uncalled) => drop(self.sleepers.remove(uncalled)),
            None => self.called -= 1,
        }
    }
}
