//! The threads that send the bursts for which a worker would have to wait: on a source's disk, or
//! on a full socket.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};

use tagflow_protocol::Nanos;
use tagflow_protocol::transport::PATIENCE;

use super::clock;
use super::hub::Hub;
use crate::latch::Latch;
use crate::net::{Job, Progress, Shipper, Sockets};
use crate::source::{Roots, Wait};

/// The most threads, those stuck in a read included.
const MOST_THREADS: usize = 64;

/// The burst that a thread has in hand.
struct Task {
    thread: thread::ThreadId,
    since: Nanos,
    token: u64,
    /// Its source has been set aside, and its thread replaced.
    stuck: bool,
}

#[derive(Default)]
struct Desk {
    jobs: VecDeque<Job>,
    tasks: Vec<Task>,
    idle: Vec<Thread>,
    threads: usize,
    closed: bool,
}

struct Shared {
    desk: Latch<Desk>,
    queued: AtomicUsize,
    hub: Weak<Hub>,
}

pub struct Waiters {
    shared: Arc<Shared>,
    wanted: usize,
    sockets: Arc<Sockets>,
    roots: Arc<Roots>,
}

impl Waiters {
    pub fn new(hub: Weak<Hub>, wanted: usize, sockets: Arc<Sockets>, roots: Arc<Roots>) -> Self {
        let (desk, queued) = Default::default();
        Self {
            shared: Arc::new(Shared { desk, queued, hub }),
            wanted,
            sockets,
            roots,
        }
    }

    /// Starts one thread now, since a later start may be refused.
    pub fn start(&self) -> io::Result<()> {
        let shared = self.shared.clone();
        let shipper = Shipper::new(&self.sockets, &self.roots, Wait::AsNeeded);
        let builder = thread::Builder::new().name("waiter".into());
        builder.spawn(move || shared.serve(shipper))?;
        self.shared.desk.lock().threads += 1;
        Ok(())
    }

    /// Without room, workers take no bursts: those would only queue here, out of order.
    pub fn has_room(&self) -> bool {
        self.shared.queued.load(Relaxed) < self.wanted
    }

    pub fn push(&self, job: Job) {
        let mut desk = self.shared.desk.lock();
        desk.jobs.push_back(job);
        self.shared.queued.store(desk.jobs.len(), Relaxed);
        let idle = desk.idle.pop();
        drop(desk);
        idle.inspect(|thread| thread.unpark());
    }

    /// Adds threads where too few are at work, and sets aside the sources of those that are stuck in
    /// a read, so that a dead disk or mount stops only its own flows. Returns when to look again.
    pub fn look(&self, now: Nanos, hub: &Hub) -> Option<Nanos> {
        let mut desk = self.shared.desk.lock();
        for task in desk.tasks.iter_mut() {
            if !task.stuck && task.since + PATIENCE <= now {
                task.stuck = true;
                hub.lock().transport.set_stalled(now, task.token, true);
            }
        }
        let stuck = desk.tasks.iter().filter(|task| task.stuck).count();
        let short = desk.threads < (self.wanted + stuck).min(MOST_THREADS) && !desk.jobs.is_empty();
        let busy = desk.tasks.len() > stuck || !desk.jobs.is_empty();
        drop(desk);
        if short && let Err(error) = self.start() {
            tracing::warn!(%error, "cannot start a thread to send");
        }
        busy.then_some(now + PATIENCE / 2)
    }
}

/// The threads are not joined, because one may be stuck on a dead disk.
impl Drop for Waiters {
    fn drop(&mut self) {
        let mut desk = self.shared.desk.lock();
        desk.closed = true;
        let idle = std::mem::take(&mut desk.idle);
        drop(desk);
        idle.iter().for_each(Thread::unpark);
    }
}

impl Shared {
    fn serve(&self, mut shipper: Shipper) {
        let me = thread::current();
        loop {
            let mut desk = self.desk.lock();
            desk.idle.retain(|thread| thread.id() != me.id());
            if desk.closed {
                return;
            }
            let Some(job) = desk.jobs.pop_front() else {
                desk.idle.push(me.clone());
                drop(desk);
                shipper.cursor.close();
                thread::park();
                continue;
            };
            self.queued.store(desk.jobs.len(), Relaxed);
            let token = job.burst.source.token;
            desk.tasks.push(Task {
                thread: me.id(),
                since: clock::now(),
                token,
                stuck: false,
            });
            drop(desk);
            // Workers may have stopped taking bursts for lack of room here.
            self.hub
                .upgrade()
                .inspect(|hub| hub.outside.mailer.bell.ring());
            let shipped = shipper.ship(&job, &Progress::default());
            let mut desk = self.desk.lock();
            let own = desk.tasks.iter().position(|task| task.thread == me.id());
            let stuck = desk.tasks.swap_remove(own.expect("it was added")).stuck;
            drop(desk);
            let Some(hub) = self.hub.upgrade() else {
                return;
            };
            hub.settle(&job, shipped, &shipper);
            if stuck {
                (hub.lock().transport).set_stalled(clock::now(), token, false);
                hub.outside.mailer.bell.ring();
            }
        }
    }
}
