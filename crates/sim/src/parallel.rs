//! Runs the shards of one world side by side.
//!
//! Nothing crosses between shards in less than one window of virtual time, so all shards can run
//! the same window at once. Which thread runs a shard changes no result. That lets the number of
//! threads follow whatever is quickest on the machine at the moment.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::thread;
use std::time::{Duration, Instant};

use tagflow_protocol::Nanos;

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
        for helper in 1..crew.slots.len() {
            scope.spawn(move || crew.help(helper));
        }
        let _dismiss = Dismiss(&crew.round.0.0);
        crew.lead(go_on);
    });
    let shard = |slot: Slot<S>| slot.shard.0.into_inner().expect("no shard panicked");
    crew.slots.into_iter().map(shard).collect()
}

/// Ends the run when its thread leaves, so that a panic cannot leave the others spinning.
struct Dismiss<'a>(&'a AtomicU64);

impl Drop for Dismiss<'_> {
    fn drop(&mut self) {
        self.0.store(LAST_ROUND, Release);
    }
}

impl<S: Scenario> Crew<S> {
    fn lead(&self, mut go_on: impl FnMut(Nanos) -> bool) {
        let (announced, working) = &self.round.0;
        let mut tuner = Tuner::new(self.slots.len());
        let mut window = 0;
        while window != NEVER && go_on(window * self.span) {
            let (round, threads) = (window + 1, tuner.threads());
            working.store(threads as u64, Relaxed);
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
        let _dismiss = Dismiss(announced);
        let (mut done, mut spins) = (0, 0);
        loop {
            let round = announced.load(Acquire);
            let threads = working.load(Relaxed) as usize;
            if round == LAST_ROUND {
                return;
            } else if helper >= threads {
                thread::sleep(Duration::from_millis(2));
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

/// Now and then tries half or twice as many threads, and keeps the number that is quicker. On a
/// busy machine, or when few hosts have work, waiting for each other costs more than it gains.
struct Tuner {
    most: usize,
    settled: usize,
    threads: usize,
    /// Windows a second with the settled number.
    rate: f64,
    spells: u32,
    windows: u32,
    since: Instant,
}

impl Tuner {
    const SPELL: Duration = Duration::from_millis(100);
    const SPELLS_PER_TRIAL: u32 = 6;

    fn new(most: usize) -> Self {
        Self {
            most,
            settled: most,
            threads: most,
            rate: 0.0,
            spells: 0,
            windows: 0,
            since: Instant::now(),
        }
    }

    /// How many threads should run the next window.
    fn threads(&mut self) -> usize {
        self.windows = self.windows.wrapping_add(1);
        if self.most > 1 && self.windows.is_multiple_of(16) && self.since.elapsed() > Self::SPELL {
            self.end_spell(f64::from(self.windows) / self.since.elapsed().as_secs_f64());
            (self.windows, self.since) = (0, Instant::now());
        }
        self.threads
    }

    fn end_spell(&mut self, rate: f64) {
        self.spells += 1;
        if self.threads != self.settled {
            if rate > self.rate {
                (self.settled, self.rate) = (self.threads, rate);
            }
            self.threads = self.settled;
            return;
        }
        self.rate = (self.rate + rate) / 2.0;
        if self.spells.is_multiple_of(2 * Self::SPELLS_PER_TRIAL) {
            self.threads = (2 * self.settled).min(self.most);
        } else if self.spells.is_multiple_of(Self::SPELLS_PER_TRIAL) {
            self.threads = self.settled.div_ceil(2);
        }
    }
}
