//! The threads that move flow bytes beside the engine.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::hub::Hub;
use super::{Waker, clock};
use crate::net::{Reader, Shipper};
use crate::source::{Roots, Wait};

/// A lane takes small bursts until it has this much, so that they share one turn at the lock.
const TAKE_BYTES: u32 = 32 << 10;

pub struct Lanes {
    hub: Arc<Hub>,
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
            stopped: Arc::default(),
            receiving: Vec::new(),
        };
        let named = |name: &str| thread::Builder::new().name(name.into());
        for lane in 0..sending {
            let (hub, shipper) = (
                hub.clone(),
                Shipper::new(&hub.sockets, roots, Wait::AsNeeded),
            );
            named("send").spawn(move || send(&hub, lane, shipper))?;
        }
        for socket in 1..=receiving {
            let reader = Reader::new(&hub.sockets, socket, hub.lock().peers.unsealer());
            let (hub, stopped, waker) =
                (hub.clone(), lanes.stopped.clone(), Arc::new(Waker::new()?));
            let own = waker.clone();
            let thread = named("receive").spawn(move || receive(&hub, reader, &stopped, &own))?;
            lanes.receiving.push((waker, thread));
        }
        Ok(lanes)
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

fn send(hub: &Hub, lane: usize, mut shipper: Shipper) {
    let (mut state, mut jobs) = (hub.lock(), Vec::new());
    while !state.rota.closed {
        let now = clock::now();
        jobs.extend(state.rota.left_over.pop_front());
        if jobs.is_empty() {
            hub.take_jobs(now, &mut state, TAKE_BYTES, &mut jobs);
        }
        let next_burst = state.next_burst();
        if !jobs.is_empty() {
            hub.flush(now, state);
            jobs.drain(..)
                .for_each(|job| _ = hub.ship(&mut shipper, &job));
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
        if !more {
            waker.sleep(reader.as_fd(), None);
        }
    }
}
