//! The threads that move flow bytes beside the engine.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tagflow_protocol::transport::PATIENCE;
use tagflow_protocol::{Nanos, SECOND};

use super::hub::{Hub, State};
use super::{Waker, clock};
use crate::net::{Reader, Shipper};
use crate::source::{Roots, Wait};

/// A lane takes small bursts until it has this much, so that they share one hold of the lock.
const TAKE_BYTES: u32 = 32 << 10;
/// The most sending threads, those stuck in a read included.
const MOST_SENDING: usize = 64;
/// A receiving lane gives up its buffers when nothing has come for this long.
const QUIET: Nanos = 2 * SECOND;

/// The burst that a lane has in hand.
#[derive(Clone, Copy)]
struct Task {
    since: Nanos,
    boot: u64,
    token: u64,
    /// Its source has been set aside, and its lane replaced.
    stuck: bool,
}

impl Task {
    fn set_stalled(&self, state: &mut State, stalled: bool) {
        if let Some(node) = state.node.as_mut().filter(|node| node.boot == self.boot) {
            let transport = node.host.transport_mut();
            transport.set_stalled(clock::now(), self.token, stalled);
        }
    }
}

/// What the engine sees of a sending lane. Once that has ended, nothing else holds it.
type Desk = Arc<Mutex<Option<Task>>>;

pub struct Lanes {
    hub: Arc<Hub>,
    roots: Arc<Roots>,
    wanted: usize,
    sending: Vec<Desk>,
    next_look: Nanos,
    stopped: Arc<AtomicBool>,
    receiving: Vec<(Arc<Waker>, JoinHandle<()>)>,
}

impl Lanes {
    pub fn start(
        hub: &Arc<Hub>,
        roots: &Arc<Roots>,
        sending: usize,
        receiving: usize,
    ) -> io::Result<Self> {
        let mut lanes = Self {
            hub: hub.clone(),
            roots: roots.clone(),
            wanted: sending,
            sending: Vec::new(),
            next_look: 0,
            stopped: Arc::default(),
            receiving: Vec::new(),
        };
        lanes.fill_up(&mut hub.lock())?;
        for socket in 1..=receiving {
            let reader = Reader::new(&hub.sockets, socket, hub.lock().peers.unsealer());
            let (hub, stopped, waker) =
                (hub.clone(), lanes.stopped.clone(), Arc::new(Waker::new()?));
            let (own, builder) = (waker.clone(), thread::Builder::new().name("receive".into()));
            let thread = builder.spawn(move || receive(&hub, reader, &stopped, &own))?;
            lanes.receiving.push((waker, thread));
        }
        Ok(lanes)
    }

    /// Starts sending lanes until enough are at work.
    fn fill_up(&mut self, state: &mut State) -> io::Result<()> {
        while state.rota.present() < self.wanted {
            let ended = |desk: &Desk| Arc::strong_count(desk) == 1;
            let lane = match self.sending.iter().position(ended) {
                Some(lane) => lane,
                None if self.sending.len() == MOST_SENDING => break,
                None => {
                    self.sending.push(Desk::default());
                    continue;
                }
            };
            let (hub, desk) = (self.hub.clone(), self.sending[lane].clone());
            let shipper = Shipper::new(&hub.sockets, &self.roots, Wait::AsNeeded);
            let builder = thread::Builder::new().name("send".into());
            builder.spawn(move || send(&hub, lane, &desk, shipper))?;
            state.rota.wake(lane);
        }
        Ok(())
    }

    /// Replaces lanes that are stuck in a read, and sets their sources aside, so that a dead disk or
    /// mount stops only its own flows.
    pub fn look(&mut self, now: Nanos, state: &mut State) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + PATIENCE / 2;
        for (lane, desk) in self.sending.iter().enumerate() {
            let mut task = desk.lock().unwrap();
            if let Some(task) = task
                .as_mut()
                .filter(|task| !task.stuck && task.since + PATIENCE <= now)
            {
                task.stuck = true;
                task.set_stalled(state, true);
                state.rota.excuse(lane);
            }
        }
        if let Err(error) = self.fill_up(state) {
            tracing::warn!(%error, "cannot start a thread to send");
        }
    }

    /// When to [`Lanes::look`] next.
    pub fn deadline(&self, state: &State) -> Option<Nanos> {
        let calm = state.rota.is_at_rest() && state.rota.present() >= self.wanted;
        (!calm).then_some(self.next_look)
    }
}

/// Sending threads are not joined, because one may be stuck on a dead disk.
impl Drop for Lanes {
    fn drop(&mut self) {
        self.hub.lock().rota.closed = true;
        self.hub.work.notify_all();
        self.stopped.store(true, SeqCst);
        for (waker, thread) in self.receiving.drain(..) {
            waker.wake();
            let _ = thread.join();
        }
    }
}

fn send(hub: &Hub, lane: usize, desk: &Desk, mut shipper: Shipper) {
    let (mut state, mut jobs) = (hub.lock(), Vec::new());
    while !state.rota.closed {
        let (now, had_credit) = (clock::now(), state.next_burst().is_some());
        jobs.extend(state.rota.left_over.pop_front());
        if jobs.is_empty() {
            hub.take_jobs(now, &mut state, TAKE_BYTES, &mut jobs);
        }
        let next_burst = state.next_burst();
        let handed_back = had_credit && next_burst.is_none();
        if !jobs.is_empty() || handed_back {
            hub.flush(now, state);
            for job in jobs.drain(..) {
                *desk.lock().unwrap() = Some(Task {
                    since: clock::now(),
                    boot: job.boot,
                    token: job.burst.source.token,
                    stuck: false,
                });
                hub.ship(&mut shipper, &job);
                let task = desk.lock().unwrap().take();
                if let Some(task) = task.filter(|task| task.stuck) {
                    let mut state = hub.lock();
                    task.set_stalled(&mut state, false);
                    return hub.flush(clock::now(), state);
                }
            }
            state = hub.lock();
        } else if next_burst.is_none() && shipper.cursor.is_open() {
            // An open file would keep its disk space after the client has deleted it.
            hub.flush(now, state);
            shipper.cursor.close();
            state = hub.lock();
        } else {
            state = match state.rota.sleep(lane, next_burst) {
                Some(until) => {
                    let pause = Duration::from_nanos(until.saturating_sub(now));
                    hub.work.wait_timeout(state, pause).unwrap().0
                }
                None => hub.work.wait(state).unwrap(),
            };
            state.rota.wake(lane);
        }
    }
}

fn receive(hub: &Hub, mut reader: Reader, stopped: &AtomicBool, waker: &Waker) {
    while !stopped.load(SeqCst) {
        let more = reader.receive();
        if !reader.batch.items.is_empty() {
            hub.deliver(&mut reader.batch, false);
        }
        if !more && !waker.sleep(reader.as_fd(), Some(QUIET)) && !stopped.load(SeqCst) {
            reader.rest();
            waker.sleep(reader.as_fd(), None);
        }
    }
}
