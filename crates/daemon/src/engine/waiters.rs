//! The threads that send the bursts for which a worker would have to wait: on a source's disk, or
//! on a full socket. [`super::lines`] says in which order.
//!
//! `journal/source-queues.md` has the measurements behind its numbers.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use tagflow_protocol::Nanos;

use super::hub::Hub;
use super::lines::{Burst, Lines, Task};
use super::{Mail, clock, tuning};
use crate::latch::Latch;
use crate::net::{Job, Progress, Shipper, Sockets};
use crate::priority;
use crate::source::{Obstacle, Place, Roots, Stretch, Wait, unanswered};

/// The most threads, those stuck in a read included.
const MOST_THREADS: usize = 64;
/// A thread with nothing to do ends after this long, unless it is the last.
const LINGER: Duration = Duration::from_secs(2);

impl Job {
    fn all_stretches(&self) -> Vec<Stretch<'_>> {
        self.stretches(0..self.burst.length.into())
    }

    fn obstacle(&self) -> Obstacle {
        Stretch::obstacle(&self.all_stretches())
    }
}

impl Burst for Job {
    fn needs(&self, device: u64) -> bool {
        (self.all_stretches().iter()).any(|it| {
            it.source
                .needs(device, it.part, it.bytes.start, it.length())
        })
    }
}

struct Desk {
    lines: Lines<Job>,
    idle: Vec<Thread>,
    threads: usize,
    /// The bursts that threads have in hand.
    busy: Vec<(Task, Arc<Place>)>,
    closed: bool,
}

struct Shared {
    desk: Latch<Desk>,
    /// The last look found nothing to look at again, and the lines have not changed since.
    is_calm: AtomicBool,
    hub: Weak<Hub>,
    realtime: bool,
}

pub struct Waiters {
    shared: Arc<Shared>,
    sockets: Arc<Sockets>,
    roots: Arc<Roots>,
}

impl Waiters {
    pub fn new(
        hub: Weak<Hub>,
        lines: Lines<Job>,
        realtime: bool,
        sockets: Arc<Sockets>,
        roots: Arc<Roots>,
    ) -> Self {
        let desk = Latch::new(Desk {
            lines,
            idle: Vec::new(),
            threads: 0,
            busy: Vec::new(),
            closed: false,
        });
        Self {
            shared: Arc::new(Shared {
                desk,
                is_calm: false.into(),
                hub,
                realtime,
            }),
            sockets,
            roots,
        }
    }

    /// Starts a thread. Start one at once, since a later start may be refused.
    pub fn start(&self) -> io::Result<()> {
        let shared = self.shared.clone();
        let shipper = Shipper::new(&self.sockets, &self.roots, Wait::AsNeeded);
        let builder = thread::Builder::new().name("waiter".into());
        self.shared.desk.lock().threads += 1;
        let spawned = builder.spawn(move || shared.serve(shipper)).map(drop);
        spawned.inspect_err(|_| self.shared.desk.lock().threads -= 1)
    }

    /// With `untried`, no worker has found out whether its disk is ready.
    pub fn push(&self, hub: &Hub, job: Job, untried: bool) {
        let (place, now) = ((job.burst.rank, job.burst.cargo.token()), clock::now());
        let obstacle = match job.obstacle() {
            Obstacle::Other if untried => (job.all_stretches().first())
                .map_or(Obstacle::Other, |it| {
                    it.source.disk(it.part, it.bytes.start)
                }),
            obstacle => obstacle,
        };
        let mut desk = self.shared.desk.lock();
        (desk.lines).push(now, obstacle, place, job);
        self.shared.publish(hub, &mut desk);
        let idle = (desk.lines.openings(now) > 0).then(|| desk.idle.pop());
        drop(desk);
        idle.flatten().inspect(|thread| thread.unpark());
    }

    /// Adds threads where too few are at work, and pauses the sources of those that are stuck in a
    /// read, so that a dead disk or mount stops only its own flows. After `timeout` they
    /// fail. Returns when to look again.
    pub fn look(&self, now: Nanos, hub: &Hub, timeout: Nanos) -> Option<Nanos> {
        if self.shared.is_calm.load(Relaxed) {
            return None;
        }
        let mut desk = self.shared.desk.lock();
        let Desk { lines, busy, .. } = &mut *desk;
        for (task, place) in busy {
            place.get().inspect(|&at| lines.locate(now, *task, at));
        }
        let hung = desk.lines.give_up(now, timeout);
        let next = desk.lines.look(now);
        self.shared.publish(hub, &mut desk);
        self.shared.is_calm.store(next.is_none(), Relaxed);
        let openings = desk.lines.openings(now);
        let short = (desk.busy.len() + openings)
            .min(MOST_THREADS)
            .saturating_sub(desk.threads);
        let still_idle = desk.idle.len().saturating_sub(openings);
        let woken = desk.idle.split_off(still_idle);
        drop(desk);
        woken.iter().for_each(Thread::unpark);
        for token in hung {
            if let Some(source) = hub.sources.lock().get(&token) {
                hub.outside.mailer.send(Mail::Unreadable {
                    error: unanswered(source.name(), timeout),
                    source: Arc::downgrade(source),
                    token,
                });
            }
        }
        if let Err(error) = (0..short).try_for_each(|_| self.start()) {
            tracing::warn!(%error, "cannot start a thread to send");
        }
        next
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
    /// Tells the workers and the transport what the lines now need. Returns whether that gives them
    /// work.
    fn publish(&self, hub: &Hub, desk: &mut Desk) -> bool {
        self.is_calm.store(false, Relaxed);
        let (now, until) = (clock::now(), desk.lines.full_until());
        let before = hub.full_until.swap(until, Relaxed);
        let ordered = !desk.lines.orders.is_empty();
        if ordered {
            let mut state = hub.lock();
            for (token, paused) in desk.lines.orders.drain(..) {
                state.transport.set_stalled(token, paused);
            }
            // The control plane's pass sets the time of the next look.
            state.node_due = 0;
        }
        ordered || (until <= now && now < before)
    }

    fn serve(&self, mut shipper: Shipper) {
        // The control plane may have been at an ordinary priority when it started this thread.
        tuning::be_prompt(self.realtime);
        let (me, mut done, mut lingered) = (thread::current(), None, false);
        while let Some(hub) = self.hub.upgrade() {
            let (mut desk, now) = (self.desk.lock(), clock::now());
            desk.idle.retain(|thread| thread.id() != me.id());
            if let Some(task) = done.take() {
                desk.lines.finish(now, task);
                desk.busy.retain(|other| other.0 != task);
            }
            let next = (!desk.closed).then(|| desk.lines.take(now)).flatten();
            let ends = next.is_none() && (desk.closed || (lingered && desk.threads > 1));
            match next {
                Some((task, _)) => desk.busy.push((task, shipper.cursor.place.clone())),
                None if ends => desk.threads -= 1,
                None => desk.idle.push(me.clone()),
            }
            let rings = self.publish(&hub, &mut desk);
            drop(desk);
            if rings {
                hub.outside.mailer.bell.ring();
            }
            drop(hub);
            let Some((task, job)) = next else {
                shipper.cursor.close_aside();
                match (ends, lingered) {
                    (true, _) => return,
                    (_, true) => {
                        shipper.rest();
                        thread::park();
                    }
                    _ => thread::park_timeout(LINGER),
                }
                lingered = clock::now() >= now + LINGER.as_nanos() as Nanos;
                continue;
            };
            let lowered = self.realtime && job.obstacle() == Obstacle::Shreds;
            let shipped =
                priority::lowered_if(lowered, || shipper.ship(&job, &Progress::default()));
            if let Some(hub) = self.hub.upgrade() {
                hub.settle(&job, shipped, &shipper);
            }
            (done, lingered) = (Some(task), false);
        }
    }
}
