//! The threads that receive data on a fast link, one for each socket.
//!
//! A thread that only receives keeps its buffer in its core's cache, and takes each batch while the
//! kernel's copy is still warm. That costs a fifth less CPU than leaving data to the workers
//! (`journal/workers.md`). Any other thread reads a socket whose own is late or behind.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tagflow_protocol::{MICROSECOND, Nanos};

use super::bell::Bell;
use super::clock;
use super::hub::Hub;
use super::worker::QUIET;
use crate::net::Reader;

/// For this many spans of patience after its last data, it wakes to look at the other sockets.
const ALERT_SPANS: u64 = 3;
/// After so many batches in a row of under so many bytes, it lets the next one gather for so long:
/// `journal/two-machines.md`.
const TRICKLE: (u32, usize) = (8, 60_000);
const GATHERING: Nanos = 160 * MICROSECOND;

/// Notices datagrams that nothing has joined, as from a tunnel. A wake-up for each would cost more
/// than its bytes, and at real-time priority would displace the thread that delivers them.
#[derive(Default)]
struct Trickle {
    batches: u32,
    last_at: Nanos,
}

impl Trickle {
    /// Counts a batch, and says whether the next should gather.
    fn goes_on(&mut self, now: Nanos, bytes: usize) -> bool {
        let is_soon = now < std::mem::replace(&mut self.last_at, now) + 3 * GATHERING;
        self.batches = match is_soon && (1..TRICKLE.1).contains(&bytes) {
            true => self.batches.saturating_add(1),
            false => 0,
        };
        self.batches >= TRICKLE.0
    }
}

pub struct Receiver {
    pub hub: Arc<Hub>,
    pub socket: usize,
    pub reader: Reader,
    pub patience: Nanos,
    /// Ends its sleep when the host stops.
    pub closing: Arc<Bell>,
}

impl Receiver {
    pub fn run(mut self) {
        let (mut received_at, mut timer) = (None, None::<Nanos>);
        let mut trickle = Trickle::default();
        while !self.closing.is_rung() {
            let began = clock::now();
            self.reader.batch.clear();
            let more =
                self.reader.drain(self.socket) | self.reader.drain_neglected(began, self.patience);
            if more {
                self.ask_for_help(began);
            }
            let any = !self.reader.batch.items.is_empty();
            let gathers = trickle.goes_on(began, self.reader.batch.bytes());
            if any {
                received_at = Some(began);
            }
            if any || timer.is_some_and(|at| at <= began) {
                timer = self.take_turn();
            }
            if !more && gathers {
                let until = timer.unwrap_or(Nanos::MAX).min(began + GATHERING);
                thread::sleep(Duration::from_nanos(until.saturating_sub(clock::now())));
            } else if !more {
                self.sleep(&mut received_at, &mut timer);
            }
        }
    }

    /// Calls a worker if a backlog has lasted.
    fn ask_for_help(&self, now: Nanos) {
        let outside = &self.hub.outside;
        if (outside.sockets.neglected(now, self.patience)).any(|socket| socket == self.socket) {
            outside.mailer.bell.ring();
        }
    }

    /// Returns when the transport's next timer is due, which as a rule is for its next grant.
    fn take_turn(&mut self) -> Option<Nanos> {
        let hub = &*self.hub;
        let (mut state, now) = (hub.lock(), clock::now());
        let (fills, _) = hub.take_news(now, &mut state, &mut self.reader.batch);
        let timer = hub.release_aside(now, state, true);
        drop(fills);
        timer
    }

    fn sleep(&mut self, received_at: &mut Option<Nanos>, timer: &mut Option<Nanos>) {
        let (hub, now) = (&*self.hub, clock::now());
        let until = match *received_at {
            Some(at) if now < at + ALERT_SPANS * self.patience => {
                Some(timer.unwrap_or(Nanos::MAX).min(now + self.patience))
            }
            Some(at) => {
                if timer.take().is_some() && hub.rota.lock().is_unattended(now, true) {
                    hub.outside.mailer.bell.ring();
                }
                if now >= at + QUIET {
                    self.reader.rest();
                    *received_at = None;
                }
                received_at.map(|at| at + QUIET)
            }
            None => None,
        };
        let socket = hub.outside.sockets.listening(self.socket);
        (self.closing).watch(socket, until.map(|at| at.saturating_sub(now)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_run_of_small_batches_is_left_to_gather() {
        let gathered = |gap: Nanos, bytes: usize| {
            let mut trickle = Trickle::default();
            (1..=20)
                .filter(|nth| trickle.goes_on(nth * gap, bytes))
                .count()
        };
        assert_eq!(gathered(10 * MICROSECOND, 1_400), 13);
        assert_eq!(gathered(GATHERING, 30_000), 13);
        assert_eq!(gathered(10 * MICROSECOND, 62_000), 0);
        assert_eq!(gathered(10 * MICROSECOND, 0), 0);
        assert_eq!(gathered(4 * GATHERING, 1_400), 0);
    }
}
