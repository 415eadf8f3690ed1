//! Like threads, of which only as many are awake as the work needs.

use std::io;
use std::sync::OnceLock;
use std::thread::{self, Thread};
use std::time::Duration;

use tagflow_protocol::Nanos;

use super::clock;

/// Which members are at work. One that has shown no sign of life for `patience` has lost its core.
pub struct Crew {
    patience: Nanos,
    /// `None` while it rests.
    seen_at: Vec<Option<Nanos>>,
}

impl Crew {
    pub fn new(members: usize, patience: Nanos) -> Self {
        Self {
            patience,
            seen_at: vec![None; members],
        }
    }

    pub fn see(&mut self, member: usize, now: Nanos) {
        self.seen_at[member] = Some(now);
    }

    pub fn rest(&mut self, member: usize) {
        self.seen_at[member] = None;
    }

    pub fn at_work(&self, now: Nanos) -> usize {
        let seen = self.seen_at.iter().flatten();
        seen.filter(|&&at| now < at + self.patience).count()
    }

    /// A resting member for the caller to wake. It is always the first, whose cache is warmest.
    pub fn call(&mut self, now: Nanos) -> Option<usize> {
        let member = self.seen_at.iter().position(Option::is_none)?;
        self.see(member, now);
        Some(member)
    }
}

/// The members' threads.
#[derive(Default)]
pub struct Threads(OnceLock<Vec<Thread>>);

impl Threads {
    pub fn start<F: FnOnce() + Send + 'static>(
        &self,
        name: &str,
        members: impl Iterator<Item = F>,
    ) -> io::Result<()> {
        let mut threads = Vec::new();
        for run in members {
            let started = thread::Builder::new().name(name.into()).spawn(run)?;
            threads.push(started.thread().clone());
        }
        let _ = self.0.set(threads);
        // A call may have missed a thread that was not listed yet.
        self.wake_all();
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.0.get().map_or(0, Vec::len)
    }

    pub fn wake(&self, members: impl IntoIterator<Item = usize>) {
        if let Some(threads) = self.0.get() {
            for member in members {
                threads[member].unpark();
            }
        }
    }

    pub fn wake_all(&self) {
        self.wake(0..self.count());
    }
}

/// Sleeps until this thread is woken, or until then.
pub fn park(until: Option<Nanos>) {
    match until {
        Some(at) => thread::park_timeout(Duration::from_nanos(at.saturating_sub(clock::now()))),
        None => thread::park(),
    }
}
