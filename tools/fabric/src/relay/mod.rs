//! The link model on real UDP sockets.
//!
//! Like a switch, the relay has a port for each host. A host sends everything to its own port, in
//! datagrams that start with the sender's and the receiver's number (`u16`, little-endian), and
//! gets everything from it. Links charge UDP payload bytes. A relay may hold only some of the
//! ports, and then passes datagrams on to the relays that hold the others.
//!
//! A host has the port of its own number, unless it joined later and has a *spare* one. As a switch
//! does, the relay learns who is at a spare port from what comes in there. Faults name ports.

mod inbox;
mod port;
mod switch;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::model::{Faults, HostId, LinkCounters, Nanos, Topology};
use inbox::Inbox;
use switch::Switch;
use worker::Worker;

/// One thread stands for the network of many hosts, so on a busy machine it goes before them.
const RELAY_NICENESS: i32 = -10;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub topology: Topology,
    /// Every host of the network, by number.
    pub hosts: Vec<Attachment>,
    /// The hosts whose ports this relay holds.
    pub local: Range<HostId>,
    /// So many of the last ports are spare.
    #[serde(default)]
    pub spares: HostId,
    pub threads: usize,
    /// Seeds the faults.
    #[serde(default)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attachment {
    /// Where the host listens.
    pub host: SocketAddr,
    /// Where its port listens.
    pub port: SocketAddr,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub faults: Faults,
    pub counters: Counters,
}

/// Totals since the relay started. Counts are of datagrams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub uplinks: LinkCounters,
    pub rack_links: LinkCounters,
    pub downlinks: LinkCounters,
    /// Dropped by a partition.
    pub cut: u64,
    /// Dropped by injected loss.
    pub lost: u64,
    /// Dropped for being too short, or for naming the wrong host.
    pub strays: u64,
    /// Dropped because the relay's memory was full or its socket refused them.
    pub overruns: u64,
    pub sent: u64,
    /// How long after their time the sent datagrams left, summed. If this grows, the relay is
    /// short of CPU and adds delay of its own.
    pub late_nanos: Nanos,
    pub most_late_nanos: Nanos,
}

/// A running relay, which stops when dropped.
pub struct Relay {
    crossbar: Arc<Crossbar>,
    threads: Vec<JoinHandle<()>>,
}

struct Crossbar {
    config: Config,
    started: Instant,
    stopping: AtomicBool,
    /// By host number.
    ports: Vec<AtomicU32>,
    /// One of each for every thread.
    inboxes: Vec<Inbox>,
    switches: Vec<Mutex<Switch>>,
}

impl Relay {
    /// Binds the local hosts' ports and starts to relay.
    pub fn start(mut config: Config) -> io::Result<Self> {
        config.check().map_err(io::Error::other)?;
        // Every thread needs a port to send from.
        config.threads = config.threads.min(config.local.len());
        let threads = 0..config.threads;
        let crossbar = Arc::new(Crossbar {
            started: Instant::now(),
            stopping: AtomicBool::new(false),
            ports: (0..=u16::MAX.into()).map(AtomicU32::new).collect(),
            inboxes: (threads.clone().map(|_| Inbox::new())).collect::<io::Result<_>>()?,
            switches: (threads.clone())
                .map(|thread| Mutex::new(Switch::new(&config, thread)))
                .collect(),
            config,
        });
        let mut relay = Self {
            crossbar,
            threads: Vec::new(),
        };
        for thread in threads {
            let worker = Worker::new(Arc::clone(&relay.crossbar), thread)?;
            let builder = std::thread::Builder::new().name(format!("relay-{thread}"));
            relay.threads.push(builder.spawn(|| {
                // Without the privilege the relay still works, and is late more often.
                let _ = rustix::process::setpriority_process(None, RELAY_NICENESS);
                worker.run();
            })?);
        }
        Ok(relay)
    }

    pub fn set_faults(&self, faults: Faults) -> Result<(), &'static str> {
        faults.check()?;
        for thread in 0..self.threads.len() {
            self.crossbar.switch(thread).faults = faults.clone();
        }
        Ok(())
    }

    pub fn status(&self) -> Status {
        let mut counters = Counters::default();
        for thread in 0..self.threads.len() {
            self.crossbar.switch(thread).add_counters(&mut counters);
        }
        let faults = self.crossbar.switch(0).faults.clone();
        Status { faults, counters }
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.crossbar.stopping.store(true, Ordering::SeqCst);
        self.crossbar.inboxes.iter().for_each(Inbox::ring);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

impl Crossbar {
    fn now(&self) -> Nanos {
        self.started.elapsed().as_nanos() as Nanos
    }

    /// The ports of a datagram's sender and receiver, given the port that it came in at.
    fn ports_of(&self, came_in: HostId, datagram: &[u8]) -> Option<(HostId, HostId)> {
        let &[a, b, c, d] = datagram.first_chunk()?;
        let [from, to] = [[a, b], [c, d]].map(|bytes| usize::from(u16::from_le_bytes(bytes)));
        let first_spare = self.config.hosts.len() - self.config.spares as usize;
        if from >= first_spare && came_in as usize >= first_spare {
            self.ports[from].store(came_in, Ordering::Relaxed);
        }
        let [from, to] = [from, to].map(|host| self.ports[host].load(Ordering::Relaxed));
        ((from.max(to) as usize) < self.config.hosts.len()).then_some((from, to))
    }

    fn switch(&self, thread: usize) -> MutexGuard<'_, Switch> {
        self.switches[thread].lock().expect("a relay thread failed")
    }
}

impl Config {
    /// The thread that holds a host's port and links, if this relay does.
    fn thread_of(&self, host: HostId) -> Option<usize> {
        let local = self.local.contains(&host);
        local.then(|| (host - self.local.start) as usize % self.threads)
    }

    fn check(&self) -> Result<(), &'static str> {
        self.topology.check()?;
        let rack = self.topology.racks.map_or(1, |racks| racks.hosts_per_rack);
        let Range { start, end } = self.local;
        let is_last = end as usize == self.hosts.len();
        if self.local.is_empty() || end as usize > self.hosts.len() {
            Err("the local hosts must be some of the listed hosts")
        } else if self.spares as usize > self.hosts.len() {
            Err("there are more spare ports than ports")
        } else if !(1..=256).contains(&self.threads) {
            Err("a relay has from 1 to 256 threads")
        } else if !start.is_multiple_of(rack) || !(is_last || end.is_multiple_of(rack)) {
            Err("a rack cannot be split between relays")
        } else {
            Ok(())
        }
    }
}
