//! The threads that open sources. Coflows get short stints, each on one thread at most, so neither
//! a long checksum nor a stalled file system holds up the others.

use std::collections::BTreeSet;
use std::io;
use std::mem::take;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::thread;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagflow_protocol::request::Error;
use tagflow_protocol::{MICROSECOND, MILLISECOND, Nanos, SECOND, Ticket};

use super::backlog::{OnOpened, Openings, Orders, Wanted};
use super::measure::{Measure, Pins};
use super::{Opened, Wait, quiet};
use crate::clock;
use crate::priority::{Raised, Ration};

const MAX_THREADS: usize = 16;
/// How often spare threads end, and watches on files that are no longer sources are removed.
const TIDY_PERIOD: Nanos = SECOND;
/// How long the caller's own thread opens sources between two flushes, and how many files one of
/// those may have. Handing one to another thread and back takes longer (journal/content.md).
const AT_ONCE: Nanos = 300 * MICROSECOND;
const MOST_FILES_AT_ONCE: usize = 8;
/// The threads' share of a core at a raised priority, in percent, and how much of it at once.
const RATION: (u64, Nanos) = (20, 50 * MILLISECOND);

/// The threads end when this is dropped. Its queues are bounded by the protocol's cap on flows.
pub struct Opener {
    pool: Arc<Pool>,
    staged: FxHashMap<Ticket, Orders>,
    /// The time that `open_at_once` has taken since the last flush.
    spent: Nanos,
}

impl Opener {
    /// `report` gets each token's result, once.
    pub fn start(
        realtime: bool,
        report: impl Fn(u64, Result<Opened, Error>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        quiet::start();
        let pool = Arc::new(Pool {
            state: Mutex::default(),
            wake: Condvar::new(),
            report: Box::new(report),
            tidying: AtomicBool::new(false),
            realtime,
            ration: Ration::new(RATION.0, RATION.1),
        });
        pool.spawn(pool.state.lock().unwrap())?;
        let (staged, spent) = Default::default();
        Ok(Self {
            pool,
            staged,
            spent,
        })
    }

    /// Opens a source on this thread, if that is quick and waits for nothing. If not, and for any
    /// error, call [`Opener::open`].
    pub fn open_at_once(&mut self, wanted: &Wanted) -> Option<Opened> {
        let mut files = 0;
        (self.spent < AT_ONCE && !wanted.check)
            .then(|| wanted.source.path_lengths(|_| files += 1))?;
        (files <= MOST_FILES_AT_ONCE).then_some(())?;
        let started = clock::now();
        let mut measure = Measure::new(wanted.roots.clone(), Pins::default(), Wait::Never);
        let opening = pin!(measure.open(&wanted.source, wanted.parts, false));
        let outcome = opening.poll(&mut Context::from_waker(Waker::noop()));
        self.spent += clock::now() - started;
        match outcome {
            Poll::Ready(opened) => opened.ok(),
            Poll::Pending => None,
        }
    }

    pub fn open(&mut self, ticket: Ticket, wanted: Wanted) {
        self.staged.entry(ticket).or_default().open.push(wanted);
    }

    /// Looks for a coflow's late sources now.
    pub fn look(&mut self, ticket: Ticket) {
        self.staged.entry(ticket).or_default().look = true;
    }

    pub fn forget(&mut self, ticket: Ticket, token: u64) {
        self.staged.entry(ticket).or_default().forget.push(token);
    }

    /// Hands over the calls made since the last flush.
    pub fn flush(&mut self) {
        // The watches that were made here must be removed in the end.
        let untidy = take(&mut self.spent) > 0 && !self.pool.tidying.load(SeqCst);
        if self.staged.is_empty() && !untidy {
            return;
        }
        let mut state = self.pool.state.lock().unwrap();
        state.tidy_at.get_or_insert(clock::now() + TIDY_PERIOD);
        self.pool.tidying.store(true, SeqCst);
        for (ticket, orders) in take(&mut self.staged) {
            state
                .coflows
                .entry(ticket)
                .or_default()
                .orders
                .append(orders);
            // New work goes before long work, and the oldest coflow's first.
            state.schedule(ticket, 0);
        }
        drop(state);
        self.pool.wake.notify_one();
    }
}

impl Drop for Opener {
    fn drop(&mut self) {
        self.pool.state.lock().unwrap().stopped = true;
        self.pool.wake.notify_all();
    }
}

#[derive(Default)]
struct Coflow {
    orders: Orders,
    backlog: Openings,
    /// Its place in the schedule.
    due: Option<Nanos>,
    /// A thread has taken the backlog.
    served: bool,
}

#[derive(Default)]
struct State {
    coflows: FxHashMap<Ticket, Coflow>,
    schedule: BTreeSet<(Nanos, Ticket)>,
    threads: usize,
    /// Threads that are in a stint.
    busy: usize,
    tidy_at: Option<Nanos>,
    stopped: bool,
}

impl State {
    fn schedule(&mut self, ticket: Ticket, at: Nanos) {
        let coflow = self.coflows.entry(ticket).or_default();
        if !coflow.served && coflow.due.is_none_or(|due| at < due) {
            if let Some(due) = coflow.due.replace(at) {
                self.schedule.remove(&(due, ticket));
            }
            self.schedule.insert((at, ticket));
        }
    }

    fn begin_stint(&mut self, now: Nanos) -> Option<(Ticket, Openings, Orders)> {
        self.schedule.first().filter(|first| first.0 <= now)?;
        let ticket = self.schedule.pop_first()?.1;
        let coflow = self.coflows.get_mut(&ticket)?;
        (coflow.due, coflow.served) = (None, true);
        self.busy += 1;
        Some((ticket, take(&mut coflow.backlog), take(&mut coflow.orders)))
    }

    fn end_stint(&mut self, now: Nanos, ticket: Ticket, backlog: Openings) {
        let coflow = self.coflows.entry(ticket).or_default();
        let due = (!coflow.orders.is_empty()).then_some(now).or(backlog.due());
        (coflow.backlog, coflow.served) = (backlog, false);
        match due {
            Some(due) => self.schedule(ticket, due.max(now)),
            None => drop(self.coflows.remove(&ticket)),
        }
        self.busy -= 1;
        self.tidy_at.get_or_insert(now + TIDY_PERIOD);
    }
}

struct Pool {
    state: Mutex<State>,
    wake: Condvar,
    report: Box<OnOpened>,
    /// A tidying is to come, which saves waking a thread to set the time of one.
    tidying: AtomicBool,
    realtime: bool,
    ration: Ration,
}

impl Pool {
    fn spawn(self: &Arc<Self>, mut state: MutexGuard<State>) -> io::Result<()> {
        state.threads += 1;
        drop(state);
        let (pool, builder) = (self.clone(), thread::Builder::new().name("sources".into()));
        let spawned = builder.spawn(move || pool.serve()).map(drop);
        spawned.inspect_err(|_| self.state.lock().unwrap().threads -= 1)
    }

    fn serve(self: Arc<Self>) {
        let mut raised = Raised::begin(self.realtime, self.ration.clone());
        let mut state = self.state.lock().unwrap();
        while !state.stopped {
            let now = clock::now();
            if state.tidy_at.take_if(|at| *at <= now).is_some() {
                self.tidying.store(false, SeqCst);
                drop(state);
                let watching = raised.lowered(quiet::sweep);
                state = self.state.lock().unwrap();
                let spare = state.threads > state.busy + 2;
                state.tidy_at = state
                    .tidy_at
                    .or((watching || spare).then_some(now + TIDY_PERIOD));
                if spare {
                    self.wake.notify_one();
                    break;
                }
            } else if let Some((ticket, backlog, orders)) = state.begin_stint(now) {
                self.keep_a_thread_free(state);
                let backlog = self.run_stint(&mut raised, backlog, orders);
                state = self.state.lock().unwrap();
                state.end_stint(clock::now(), ticket, backlog);
            } else {
                let next = state.schedule.first().map(|first| first.0);
                let pause = [next, state.tidy_at, raised.check(now)]
                    .into_iter()
                    .flatten()
                    .min();
                let pause = pause.map_or(Duration::MAX, |at| {
                    Duration::from_nanos(at.saturating_sub(now))
                });
                state = self.wake.wait_timeout(state, pause).unwrap().0;
            }
        }
        state.threads -= 1;
    }

    /// The stint that is about to start may never end.
    fn keep_a_thread_free(self: &Arc<Self>, state: MutexGuard<State>) {
        if state.busy == state.threads && state.threads < MAX_THREADS {
            // Without it, coflows only wait longer for their stints.
            let _ = self.spawn(state);
        } else if !state.schedule.is_empty() {
            self.wake.notify_one();
        }
    }

    fn run_stint(&self, raised: &mut Raised, mut backlog: Openings, orders: Orders) -> Openings {
        backlog.obey(orders);
        match backlog.has_fresh_work() {
            true => backlog.run_stint(&*self.report),
            false => raised.lowered(|| backlog.run_stint(&*self.report)),
        }
        raised.check(clock::now());
        // A large one is freed here, and not under the lock that the engine takes.
        backlog.due().map(|_| backlog).unwrap_or_default()
    }
}
