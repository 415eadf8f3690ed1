//! Chooses the thread that sends each burst. Waking a thread costs more than sending a small burst,
//! so the engine sends those itself when their bytes are in memory. The rest go to lanes, where a
//! slow source holds up no credit or verdict.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::thread;

use super::Sockets;
use super::shipper::{Job, Shipper, Turn};
use crate::engine::Mailer;
use crate::source::{Roots, Wait};

/// The most that the engine sends itself between two flushes.
const INLINE_BYTES: u32 = 64 << 10;
/// Waiting bursts for each lane that is awake. One busy lane is cheaper than two that doze.
const JOBS_PER_LANE: usize = 4;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// By a flow's handle, whether the latest job that a lane has taken of it has been read.
    latest: Vec<(u64, Arc<OnceLock<()>>)>,
    /// Lanes that are working or have been told to, and how many have yet to hear it.
    awake: usize,
    called: usize,
    closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    work: Condvar,
    /// Jobs that are queued or being sent.
    unfinished: AtomicUsize,
}

pub struct Lanes {
    shared: Arc<Shared>,
    count: usize,
    staged: Vec<Job>,
    inline: Shipper,
    inline_bytes_left: u32,
}

impl Lanes {
    pub fn start(
        count: usize,
        sockets: &Arc<Sockets>,
        roots: &Arc<Roots>,
        mailer: &Mailer,
    ) -> io::Result<Self> {
        let lanes = Self {
            shared: Arc::default(),
            count,
            staged: Vec::new(),
            inline: Shipper::new(sockets, roots, mailer, Wait::Never),
            inline_bytes_left: INLINE_BYTES,
        };
        lanes.shared.queue.lock().unwrap().awake = count;
        for _ in 0..count {
            let shared = lanes.shared.clone();
            let shipper = Shipper::new(sockets, roots, mailer, Wait::AsNeeded);
            let builder = thread::Builder::new().name("lane".into());
            let (engine, limit) = (mailer.clone(), lanes.limit());
            builder.spawn(move || shared.serve(shipper, &engine, limit))?;
        }
        Ok(lanes)
    }

    pub fn push(&mut self, job: Job) {
        // A burst must not overtake one that a lane has.
        if self.backlog() == 0 && job.burst.length <= self.inline_bytes_left {
            self.inline_bytes_left -= job.burst.length;
            if self.inline.ship(&job, Turn::default()) {
                return;
            }
        }
        self.shared.unfinished.fetch_add(1, Relaxed);
        self.staged.push(job);
    }

    /// Whether more bursts would only wait, where they could no longer be reordered by rank. The
    /// engine is woken when that ends.
    pub fn is_full(&self) -> bool {
        self.backlog() >= self.limit()
    }

    fn limit(&self) -> usize {
        (self.count + 1) * JOBS_PER_LANE
    }

    /// Bursts that were pushed and are not yet sent.
    fn backlog(&self) -> usize {
        self.shared.unfinished.load(Acquire)
    }

    /// Closes the file that the engine last read, which the client may now delete.
    pub fn close_file(&mut self) {
        self.inline.cursor.close();
    }

    /// Hands the pushed jobs to the lanes.
    pub fn flush(&mut self) {
        self.inline_bytes_left = INLINE_BYTES;
        if self.staged.is_empty() {
            return;
        }
        let mut queue = self.shared.queue.lock().unwrap();
        queue.jobs.extend(self.staged.drain(..));
        let wanted = queue.jobs.len().div_ceil(JOBS_PER_LANE).min(self.count);
        let calls = wanted.saturating_sub(queue.awake);
        queue.awake += calls;
        queue.called += calls;
        drop(queue);
        (0..calls).for_each(|_| self.shared.work.notify_one());
    }
}

/// The threads are not joined, because one may be stuck on a dead disk.
impl Drop for Lanes {
    fn drop(&mut self) {
        let mut queue = self.shared.queue.lock().unwrap();
        queue.closed = true;
        queue.jobs.clear();
        self.shared.work.notify_all();
    }
}

impl Shared {
    fn serve(&self, mut shipper: Shipper, engine: &Mailer, limit: usize) {
        while let Some((job, turn)) = self.next(&mut shipper) {
            shipper.ship(&job, turn);
            if self.unfinished.fetch_sub(1, Release) == limit {
                engine.wake();
            }
        }
    }

    fn next(&self, shipper: &mut Shipper) -> Option<(Job, Turn)> {
        let mut queue = self.queue.lock().unwrap();
        while queue.jobs.is_empty() && !queue.closed {
            if shipper.cursor.is_open() {
                // An open file would keep its disk space after the client has deleted it.
                drop(queue);
                shipper.cursor.close();
                queue = self.queue.lock().unwrap();
                continue;
            }
            queue.awake -= 1;
            let idle = |queue: &mut Queue| queue.called == 0 && !queue.closed;
            queue = self.work.wait_while(queue, idle).unwrap();
            queue.called = queue.called.saturating_sub(1);
        }
        let job = queue.jobs.pop_front()?;
        let (handle, read) = (job.burst.header.handle, Arc::<OnceLock<()>>::default());
        queue.latest.retain(|(_, read)| read.get().is_none());
        let same_flow = queue.latest.iter().position(|latest| latest.0 == handle);
        let previous = same_flow.map(|at| queue.latest.swap_remove(at).1);
        queue.latest.push((handle, read.clone()));
        let read = Some(read);
        Some((job, Turn { previous, read }))
    }
}
