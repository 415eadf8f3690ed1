//! The state that the engine and its lanes share, and what any of them may do with it.
//!
//! Whichever thread has news for the protocol takes the lock and tells it, so no burst is handed
//! from thread to thread. Reading, sealing, system calls and copies all happen outside the lock.

use std::net::SocketAddr;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use tagflow_protocol::{HostId, Nanos};

use super::limits::Limits;
use super::node::Node;
use super::rota::Rota;
use super::{Mail, Mailer, clock};
use crate::net::{Job, Route, Shipper, Sockets};
use crate::seal::{Inbound, Item, Peers, STRIPES};

pub struct Hub {
    state: Mutex<State>,
    /// Sending lanes sleep on this.
    pub work: Condvar,
    pub sockets: Arc<Sockets>,
    mailer: Mailer,
    host: HostId,
    relay: Option<SocketAddr>,
}

pub struct State {
    /// `None` while the disk is being recovered.
    pub node: Option<Node>,
    pub peers: Peers,
    pub limits: Limits,
    pub rota: Rota,
    /// When the engine will next look, if nobody wakes it. 0 while it is awake.
    pub engine_wakes_at: Nanos,
    stripe: u8,
}

impl State {
    pub fn next_burst(&self) -> Option<Nanos> {
        self.node.as_ref()?.host.next_burst()
    }

    /// When the engine has something to do.
    pub fn engine_deadline(&self) -> Option<Nanos> {
        let deadlines = [
            self.node.as_ref()?.host.next_deadline(),
            self.peers.next_deadline(),
            self.next_burst().filter(|_| self.rota.is_at_rest()),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Hub {
    pub fn new(
        (host, relay): (HostId, Option<SocketAddr>),
        sockets: Arc<Sockets>,
        mailer: Mailer,
        peers: Peers,
        limits: Limits,
        rota: Rota,
    ) -> Self {
        let state = State {
            node: None,
            peers,
            limits,
            rota,
            engine_wakes_at: 0,
            stripe: 0,
        };
        Self {
            state: Mutex::new(state),
            work: Condvar::new(),
            sockets,
            mailer,
            host,
            relay,
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn address(&self, peers: &Peers, to: HostId) -> Option<SocketAddr> {
        self.relay.or_else(|| Some(peers.hosts().get(to)?.address))
    }

    /// Does and sends all that the protocol has ready but bursts, and lets go of the lock.
    pub fn flush(&self, now: Nanos, mut guard: MutexGuard<State>) {
        let state = &mut *guard;
        if let Some(node) = &mut state.node {
            loop {
                while let Some((to, bytes)) = node.host.poll_datagram(now) {
                    match to == self.host {
                        true => node.host.handle_datagram(now, to, &bytes),
                        false => state.peers.send(now, to, bytes),
                    }
                }
                if !node.perform_outputs() {
                    break;
                }
            }
        }
        let mut messages = Vec::new();
        while let Some((to, bytes)) = state.peers.poll() {
            messages.extend(self.address(&state.peers, to).map(|to| (to, bytes)));
        }
        let call_lane = state.rota.call(now, state.next_burst());
        let undone = state.node.as_ref().is_some_and(|node| node.uncommitted);
        let due = if undone {
            Some(0)
        } else {
            state.engine_deadline()
        };
        let call_engine = due.is_some_and(|due| due < state.engine_wakes_at);
        if call_engine {
            state.engine_wakes_at = 0;
        }
        drop(guard);
        if call_lane {
            self.work.notify_one();
        }
        for (to, bytes) in messages {
            self.sockets.send_message(to, &bytes);
        }
        if call_engine {
            self.mailer.wake();
        }
    }

    /// Hands received datagrams to the protocol, and their flow bytes to the log. If `more` are
    /// coming, the answers wait to share datagrams with theirs.
    pub fn deliver(&self, batch: &mut Inbound, more: bool) {
        let mut guard = self.lock();
        let (state, now, mut fills) = (&mut *guard, clock::now(), Vec::new());
        for item in batch.items.drain(..) {
            match (item, &mut state.node) {
                (
                    Item::Data {
                        from,
                        header,
                        bytes,
                    },
                    Some(node),
                ) => {
                    fills.extend(node.handle_data(now, from, header, &batch.plain[bytes]));
                }
                (Item::Message { from, bytes }, Some(node)) => {
                    node.host.handle_datagram(now, from, &batch.plain[bytes]);
                }
                (Item::Data { .. } | Item::Message { .. }, None) => {}
                (Item::Signal(signal), _) => state.peers.handle(now, signal),
                (Item::WrongVersion { from, version }, _) => {
                    state.limits.wrong_version(now, from, version)
                }
            }
        }
        match more {
            true => drop(guard),
            false => self.flush(now, guard),
        }
        drop(fills);
    }

    /// Takes the bursts that are due, until they come to `bytes`.
    pub fn take_jobs(&self, now: Nanos, state: &mut State, bytes: u32, jobs: &mut Vec<Job>) {
        let Some(node) = &mut state.node else {
            return;
        };
        let mut taken = 0;
        while taken < bytes
            && let Some(burst) = node.host.poll_burst(now)
        {
            taken += burst.length;
            let Some(source) = node.sources.get(burst.source.token).cloned() else {
                continue;
            };
            state.stripe = (state.stripe + 1) % STRIPES;
            let route = || {
                Some(Route {
                    session: state.peers.session(now, burst.to)?,
                    address: self.address(&state.peers, burst.to)?,
                    stripe: state.stripe,
                })
            };
            let route = (burst.to != self.host).then(route);
            if !matches!(route, Some(None)) {
                jobs.push(Job {
                    burst,
                    source,
                    route: route.flatten(),
                    boot: node.boot,
                });
            }
        }
    }

    /// Sends a job, or reports its source's fault. Returns false if the disk or the socket was not
    /// ready. The caller must not hold the lock.
    pub fn ship(&self, shipper: &mut Shipper, job: &Job) -> bool {
        match shipper.ship(job) {
            Ok(None) => return false,
            Ok(Some(bytes)) if job.route.is_none() => {
                let (mut state, now) = (self.lock(), clock::now());
                let node = state.node.as_mut().filter(|node| node.boot == job.boot);
                let fill =
                    node.and_then(|node| node.handle_data(now, self.host, job.burst.header, bytes));
                self.flush(now, state);
                drop(fill);
            }
            Ok(Some(_)) => {}
            Err(error) => self.mailer.send(Mail::Source {
                boot: job.boot,
                token: job.burst.source.token,
                result: Err(error),
            }),
        }
        true
    }
}
