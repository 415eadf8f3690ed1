//! Chooses the thread that sends each burst. Waking a thread costs more than sending a small burst,
//! so the engine sends those itself when their bytes are in memory. The rest go to lanes, where a
//! slow source holds up no credit or verdict.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

use super::Sockets;
use super::shipper::{Job, Sent, Shipper};
use crate::engine::Mailer;
use crate::source::{Roots, Wait};

/// Bursts that may wait for a lane. Any more are dropped, and granted again later.
const MAX_JOBS: usize = 4_096;
/// The most that the engine sends itself between two flushes.
const INLINE_BYTES: u32 = 64 << 10;
/// Waiting bursts for each lane that is awake. One busy lane is cheaper than two that doze.
const JOBS_PER_LANE: usize = 4;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The latest job that a lane has taken of each flow, by the flow's handle.
    latest: Vec<(u64, Sent)>,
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
            builder.spawn(move || shared.serve(shipper))?;
        }
        Ok(lanes)
    }

    pub fn push(&mut self, job: Job) {
        // A burst must not overtake one that a lane has.
        if self.backlog() == 0 && job.burst.length <= self.inline_bytes_left {
            self.inline_bytes_left -= job.burst.length;
            if self.inline.ship(&job, None) {
                return;
            }
        }
        self.staged.push(job);
    }

    /// Bursts that were pushed and are not yet sent.
    pub fn backlog(&self) -> usize {
        self.staged.len() + self.shared.unfinished.load(Acquire)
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
        self.staged.truncate(MAX_JOBS - queue.jobs.len());
        self.shared.unfinished.fetch_add(self.staged.len(), Relaxed);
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
    fn serve(&self, mut shipper: Shipper) {
        while let Some((job, previous, sent)) = self.next(&mut shipper) {
            shipper.ship(&job, previous);
            let _ = sent.set(());
            self.unfinished.fetch_sub(1, Release);
        }
    }

    /// Waits for a job. Returns it with the signal to wait for before sending, and its own.
    fn next(&self, shipper: &mut Shipper) -> Option<(Job, Option<Sent>, Sent)> {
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
        let (handle, sent) = (job.burst.header.handle, Sent::default());
        queue.latest.retain(|(_, sent)| sent.get().is_none());
        let same_flow = queue.latest.iter().position(|latest| latest.0 == handle);
        let previous = same_flow.map(|at| queue.latest.swap_remove(at).1);
        queue.latest.push((handle, sent.clone()));
        Some((job, previous, sent))
    }
}
