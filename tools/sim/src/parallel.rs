//! Runs the shards of one world side by side.
//!
//! Nothing crosses between shards in less than one window of virtual time, so all shards can run
//! the same window at once. Which thread runs a shard changes no result. That lets the number of
//! threads follow whatever is quickest on the machine at the moment.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::thread::{self, Thread};

use tagflow_protocol::Nanos;

use crate::tuner::Tuner;
use crate::world::{Event, NEVER, Scenario, Shard};

/// The round that tells helpers to go home.
const LAST_ROUND: u64 = u64::MAX;
/// A window takes a few microseconds, far less than a sleeping thread needs to wake.
const SPINS_BEFORE_YIELD: u32 = 2_000;

/// Keeps a value off its neighbours' cache lines.
#[repr(align(128))]
#[derive(Default)]
struct Apart<T>(T);

struct Slot<S> {
    shard: Apart<Mutex<Shard<S>>>,
    inbox: Apart<(Mutex<Vec<Event>>, AtomicU64)>,
    /// The latest round in which a thread took this shard.
    claimed: Apart<AtomicU64>,
    /// The latest round that it finished, and its next window with work.
    finished: Apart<(AtomicU64, AtomicU64)>,
}

struct Crew<S> {
    span: Nanos,
    slots: Vec<Slot<S>>,
    /// One more than the window being run, and how many threads should work on it.
    round: Apart<(AtomicU64, AtomicU64)>,
}

/// Runs until no event is left or `go_on`, which is asked between windows, says no.
pub fn run<S: Scenario + Send>(
    shards: Vec<Shard<S>>,
    go_on: impl FnMut(Nanos) -> bool,
) -> Vec<Shard<S>> {
    let slot = |shard: Shard<S>| Slot {
        shard: Apart(Mutex::new(shard)),
        inbox: Apart((Mutex::default(), AtomicU64::new(NEVER))),
        claimed: Apart::default(),
        finished: Apart::default(),
    };
    let crew = Crew {
        span: shards[0].world.window(),
        round: Apart((AtomicU64::new(0), AtomicU64::new(1))),
        slots: shards.into_iter().map(slot).collect(),
    };
    thread::scope(|scope| {
        let crew = &crew;
        let hire = |helper| scope.spawn(move || crew.help(helper)).thread().clone();
        let helpers: Vec<_> = (1..crew.slots.len()).map(hire).collect();
        let _dismiss = Dismiss(&crew.round.0.0, &helpers);
        crew.lead(&helpers, go_on);
    });
    let shard = |slot: Slot<S>| slot.shard.0.into_inner().expect("no shard panicked");
    crew.slots.into_iter().map(shard).collect()
}

/// Ends the run when its thread leaves, so that a panic cannot leave the others spinning.
struct Dismiss<'a>(&'a AtomicU64, &'a [Thread]);

impl Drop for Dismiss<'_> {
    fn drop(&mut self) {
        self.0.store(LAST_ROUND, Release);
        self.1.iter().for_each(Thread::unpark);
    }
}

impl<S: Scenario> Crew<S> {
    fn lead(&self, helpers: &[Thread], mut go_on: impl FnMut(Nanos) -> bool) {
        let (announced, working) = &self.round.0;
        let mut tuner = Tuner::new(self.slots.len());
        let (mut window, mut awake) = (0, 1);
        while window != NEVER && go_on(window * self.span) {
            let (round, threads) = (window + 1, tuner.threads());
            if std::mem::replace(&mut awake, threads) != threads {
                working.store(threads as u64, Relaxed);
                helpers[..threads - 1].iter().for_each(Thread::unpark);
            }
            announced.fetch_max(round, Release);
            self.take_share(0, threads, round);
            for slot in &self.slots {
                let mut spins = 0;
                while slot.finished.0.0.load(Acquire) < round {
                    if announced.load(Relaxed) == LAST_ROUND {
                        return;
                    }
                    // A helper that has not begun by now has probably lost its core.
                    if spins % 256 == 255 {
                        self.run_slot(slot, round);
                    }
                    pause(&mut spins);
                }
            }
            window = self.slots.iter().map(Slot::due).min().unwrap_or(NEVER);
        }
    }

    fn help(&self, helper: usize) {
        let (announced, working) = &self.round.0;
        let _dismiss = Dismiss(announced, &[]);
        let (mut done, mut spins) = (0, 0);
        loop {
            let round = announced.load(Acquire);
            let threads = working.load(Relaxed) as usize;
            if round == LAST_ROUND {
                return;
            } else if helper >= threads {
                thread::park();
            } else if round == done {
                pause(&mut spins);
            } else {
                self.take_share(helper, threads, round);
                (done, spins) = (round, 0);
            }
        }
    }

    fn take_share(&self, thread: usize, threads: usize, round: u64) {
        for slot in self.slots.iter().skip(thread).step_by(threads) {
            self.run_slot(slot, round);
        }
    }

    fn run_slot(&self, slot: &Slot<S>, round: u64) {
        if slot.claimed.0.fetch_max(round, Relaxed) >= round {
            return;
        }
        let (finished, due) = &slot.finished.0;
        if slot.due() < round {
            let mut shard = slot.shard.0.lock().expect("no shard panicked");
            let (inbox, inbox_due) = &slot.inbox.0;
            if inbox_due.load(Relaxed) != NEVER {
                let mut inbox = inbox.lock().expect("no shard panicked");
                inbox_due.store(NEVER, Relaxed);
                inbox.drain(..).for_each(|event| shard.world.accept(event));
            }
            due.store(shard.run_window(round - 1), Relaxed);
            for (to, event) in shard.world.drain_outbox() {
                let (inbox, inbox_due) = &self.slots[to].inbox.0;
                let mut inbox = inbox.lock().expect("no shard panicked");
                inbox_due.store(inbox_due.load(Relaxed).min(event.at / self.span), Relaxed);
                inbox.push(event);
            }
        }
        finished.store(round, Release);
    }
}

impl<S> Slot<S> {
    fn due(&self) -> u64 {
        let own = self.finished.0.1.load(Relaxed);
        own.min(self.inbox.0.1.load(Relaxed))
    }
}

fn pause(spins: &mut u32) {
    *spins = spins.wrapping_add(1);
    if *spins < SPINS_BEFORE_YIELD {
        std::hint::spin_loop();
    } else {
        thread::yield_now();
    }
}
