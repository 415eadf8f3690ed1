//! A store's threads. They start when there is work and end when there is none, so an idle store
//! has no timer. One stays, since the system may refuse to start another.
//!
//! A job belongs to no thread until one that is running takes it. So a thread that is woken and
//! gets no core holds up nothing: any other may take the job, and another is soon called.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::jobs;
use crate::latch::Held;
use crate::queue::backlog::LINGER;
use crate::queue::roll::Call;
use crate::queue::{Job, Queue, TIDY_PERIOD};
use crate::storage::Storage;

/// A thread that is writing looks at the queue sooner than this, as a rule. To wake another only
/// to set so distant a timer would double the wake-ups.
const DISTANT: Duration = Duration::from_millis(5);

/// Starts the thread that stays.
pub fn start(storage: &Arc<Storage>) -> io::Result<()> {
    let call = storage.queue.lock().roll.call(Instant::now());
    make(storage, call)
}

/// The same as [`schedule`], but it first does what would take less time than waking a worker.
pub fn help<'a>(storage: &'a Arc<Storage>, mut queue: Held<'a, Queue>) {
    // A write, and the commit that it may have to wait for.
    for _ in 0..2 {
        let quick = queue.is_memory().then(|| storage.ledger.try_lock());
        let job =
            (quick.flatten()).and_then(|ledger| queue.take_quick_job(Instant::now(), &ledger));
        let Some(job) = job else { break };
        drop(queue);
        jobs::run(storage, job);
        storage.announce();
        queue = storage.queue.lock();
    }
    schedule(storage, queue);
}

/// The same as [`help`], but it first makes the best write that is due, whatever its size.
pub fn write_one<'a>(storage: &'a Arc<Storage>, mut queue: Held<'a, Queue>) {
    if let Some(job) = queue.take_write(Instant::now()) {
        drop(run(storage, queue, job));
        storage.announce();
        queue = storage.queue.lock();
    }
    help(storage, queue);
}

/// Does a job with the queue unlocked, and leaves the next to another thread. The caller announces its news.
fn run<'a>(storage: &'a Arc<Storage>, mut queue: Held<Queue>, job: Job) -> Held<'a, Queue> {
    if !matches!(job, Job::Tidy) {
        // That is what notices if this job hangs.
        queue.tidy_soon();
    }
    let volume = job.volume();
    volume.inspect(|&volume| queue.seats[volume].jobs += 1);
    schedule(storage, queue);
    match volume {
        Some(volume) => (storage.volumes[volume].watch).work(|| jobs::run(storage, job)),
        None => jobs::run(storage, job),
    }
    let mut queue = storage.queue.lock();
    volume.inspect(|&volume| queue.seats[volume].jobs -= 1);
    queue
}

/// Unlocks the queue, and makes sure that a worker looks at it when its next job is due.
pub fn schedule(storage: &Arc<Storage>, mut queue: Held<Queue>) {
    let now = Instant::now();
    if queue.roll.awaits_answer(now) || storage.stopped.load(Relaxed) {
        return;
    }
    let Some(due) = queue.next_due(now) else {
        return;
    };
    let roll = &queue.roll;
    let left_to_writer = due > now + DISTANT && queue.is_writing();
    let by = due
        + if left_to_writer {
            TIDY_PERIOD
        } else {
            Duration::ZERO
        };
    if due <= now || !(roll.called > 0 || roll.looks_by(by)) {
        let call = queue.roll.call(now);
        drop(queue);
        // Without another thread, those that there are do the job in their turn.
        let _ = make(storage, call);
    }
}

fn make(storage: &Arc<Storage>, call: Call) -> io::Result<()> {
    if let Call::Wake(thread) = call {
        thread.unpark();
        return Ok(());
    }
    let (builder, shared) = (thread::Builder::new().name("store".into()), storage.clone());
    let started = builder.spawn(move || work(&shared));
    started.map(drop).inspect_err(|_| {
        let mut queue = storage.queue.lock();
        queue.roll.called -= 1;
        leave(queue);
    })
}

fn work(storage: &Arc<Storage>) {
    (storage.options.on_thread_start)();
    let (me, mut last_job) = (thread::current(), Instant::now());
    let mut queue = storage.queue.lock();
    queue.roll.answer(&me);
    while !storage.stopped.load(Relaxed) {
        // This comes first, since a backlog would else put it off for as long as it lasts.
        if let lack @ 1.. = storage.pool.take_lack() {
            schedule(storage, queue);
            for _ in 0..lack {
                storage.pool.restock();
            }
            queue = storage.queue.lock();
            continue;
        }
        let now = Instant::now();
        if let Some(job) = queue.take_job(now) {
            queue = run(storage, queue, job);
            last_job = Instant::now();
            let is_free = queue.next_due(last_job).is_none_or(|due| due > last_job);
            drop(queue);
            storage.announce_to(
                (storage.borrower.get().filter(|_| is_free)).unwrap_or(&storage.notify),
            );
            queue = storage.queue.lock();
            continue;
        }
        let watch = queue.next_due(now).filter(|due| !queue.roll.looks_by(*due));
        let spare_until = Some(last_job + TIDY_PERIOD).filter(|until| *until > now);
        // In a trickle of writes, this spares the wake-up that would set the next batch's timer.
        let trickles = (queue.backlog.lingered_at).is_some_and(|at| last_job < at + LINGER);
        let lingered =
            Some(last_job + LINGER).filter(|at| trickles && *at > now && !queue.roll.looks_by(*at));
        let until = [watch, spare_until, lingered].into_iter().flatten().min();
        if until.is_none() && !queue.roll.sleepers.is_empty() {
            break;
        }
        queue.roll.sleepers.push((me.clone(), until));
        drop(queue);
        match until {
            Some(until) => thread::park_timeout(until.saturating_duration_since(now)),
            None => thread::park(),
        }
        queue = storage.queue.lock();
        queue.roll.answer(&me);
    }
    leave(queue);
}

fn leave(mut queue: Held<Queue>) {
    queue.roll.workers -= 1;
    let closer = queue.roll.closer.clone();
    drop(queue);
    closer.inspect(Thread::unpark);
}

/// Ends the threads of a stopped store, and waits for the jobs that they have begun. Returns false if
/// it gave up on some, whose disks hang.
pub fn dismiss(storage: &Storage) -> bool {
    let mut queue = storage.queue.lock();
    queue.roll.closer = Some(thread::current());
    let sleepers = queue.roll.sleepers.clone();
    drop(queue);
    sleepers.iter().for_each(|(thread, _)| thread.unpark());
    let mut tick_at = Instant::now() + TIDY_PERIOD;
    while storage.queue.lock().roll.workers > 0 {
        thread::park_timeout(tick_at.saturating_duration_since(Instant::now()));
        if Instant::now() >= tick_at {
            tick_at = Instant::now() + TIDY_PERIOD;
            let watches = storage.volumes.iter().map(|volume| &volume.watch);
            watches.clone().for_each(|watch| _ = watch.tick());
            let mut busy = watches.filter(|watch| !watch.is_idle()).peekable();
            if busy.peek().is_some() && busy.all(|watch| watch.is_hung()) {
                return false;
            }
        }
    }
    true
}
