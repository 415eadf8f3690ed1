//! The engine's thread. It alone touches the protocol's state, and it waits for no disk.

use std::net::SocketAddr;
use std::num::NonZero;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tagflow_protocol::io::{Burst, Transmit};
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::{self, Queued};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use super::clock::{self, WallClock};
use super::disk_health::DiskHealth;
use super::limits::Limits;
use super::node::Node;
use super::tuning::{self, Trimmer};
use super::{Mail, QueueEntry, Shared, Snapshot, random};
use crate::config::{Config, HostList, Link, PrivateKey};
use crate::net::{Job, Lanes, Receiver, Route, Sockets};
use crate::seal::{Inbound, Item, Peers, Ready, Settings};
use crate::source::{Confined, Roots};

/// What one lane can send with room to spare, even in small datagrams.
const GBPS_PER_LANE: f64 = 10.0;
const GRANTS_PER_BUFFER: usize = 3;
/// The most work of each kind in one turn, so that no kind starves the others.
const MAIL_PER_TURN: usize = 256;
const BATCHES_PER_TURN: usize = 16;
/// While more is waiting, the grants of several batches share a datagram.
const BATCHES_PER_FLUSH: usize = 3;
/// How often mail is refused while the disk is being recovered.
const MAIL_PAUSE: Duration = Duration::from_millis(20);

pub struct Driver {
    shared: Arc<Shared>,
    host: HostId,
    relay: Option<SocketAddr>,
    transport: transport::Config,
    wall: WallClock,
    sockets: Arc<Sockets>,
    peers: Peers,
    lanes: Lanes,
    limits: Limits,
    disk: DiskHealth,
}

/// Why a boot ended.
enum End {
    Stopped,
    DiskFailed(tagflow_store::Error),
    DiskMended,
}

fn lanes_for(link: &Link) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    match link.lanes {
        0 => ((link.gbps / GBPS_PER_LANE).ceil() as usize).clamp(1, cores.div_ceil(2)),
        lanes => lanes,
    }
}

fn transport_for(link: &Link, sockets: &Sockets, address: SocketAddr) -> transport::Config {
    let mut config = transport::Config::new(link.policy, link.bytes_per_s(), link.datagram_bytes);
    config.receive_buffer_bytes = sockets.receive_buffer_bytes() as u64;
    // A buffer that held a single grant would leave the link idle for every round trip.
    let payload = config.payload_bytes();
    let fitting = (sockets.receive_buffer_bytes() / GRANTS_PER_BUFFER) as u32 / payload;
    config.quantum_bytes = config.quantum_bytes.min(fitting.max(1) * payload);
    if link.relay.is_none() {
        config.framing_bytes = Sockets::framing_bytes(address);
    }
    config
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.mailer.close();
    }
}

impl Driver {
    /// Call it on the engine's thread, whose priority the others inherit, and then call its result.
    pub fn start(
        shared: Arc<Shared>,
        key: PrivateKey,
        address: SocketAddr,
        roots: Arc<Roots>,
    ) -> Result<impl FnOnce()> {
        let (config, hosts) = shared.settings.read().unwrap().clone();
        let (link, rate) = (&config.link, config.link.bytes_per_s());
        let realtime = tuning::be_prompt(link.realtime);
        let sockets = Arc::new(Sockets::bind(address, link)?);
        let transport = transport_for(link, &sockets, address);
        let mut wall = WallClock::new(&config.storage.dir, shared.fault_switches);
        let disk = DiskHealth::default();
        let node = loop {
            match Node::boot(&shared, &transport, &mut wall, &disk) {
                Err(error)
                    if error
                        .downcast_ref()
                        .is_some_and(tagflow_store::Error::is_full) =>
                {
                    tracing::error!("waiting for disk space: {error:#}");
                    std::thread::sleep(Duration::from_millis(500));
                }
                booted => break booted?,
            }
        };

        let settings = Settings::new(config.host, link.datagram_bytes as usize, rate);
        let peers = Peers::new(settings, key, hosts, random() as u32);
        let lanes = lanes_for(link);
        let to_wake = (lanes > 1).then(|| shared.mailer.clone());
        let receiver = Receiver::start(&sockets, peers.unsealer(), to_wake)?;
        let driver = Self {
            lanes: Lanes::start(lanes, &sockets, &roots, &shared.mailer)?,
            limits: Limits::new(&config, realtime),
            host: config.host,
            relay: link.relay,
            disk,
            shared,
            transport,
            wall,
            sockets,
            peers,
        };
        for limit in driver.limits_met(&node) {
            tracing::warn!("{limit}");
        }
        tracing::info!(host = config.host, %address, policy = %link.policy, gbps = link.gbps, lanes, "started");
        Ok(move || driver.run(node, receiver))
    }

    fn run(mut self, mut node: Node, mut receiver: Receiver) {
        loop {
            match self.serve(&mut node, &mut receiver) {
                End::Stopped => break,
                End::DiskMended => {}
                End::DiskFailed(error) => {
                    let (now, timeout) = (clock::now(), self.host_timeout());
                    self.disk.on_failure(now, &node, &error, timeout);
                }
            }
            self.shared.reader.write().unwrap().take();
            drop(node);
            match self.reboot() {
                Some(booted) => node = booted,
                None => return,
            }
        }
        node.perform_outputs();
        node.store.commit();
    }

    /// Boots again as soon as the disk allows, refusing calls meanwhile. `None` is an order to stop.
    fn reboot(&mut self) -> Option<Node> {
        let (mut attempts, mut draining) = (0, None);
        loop {
            let until = Instant::now() + self.disk.pause(attempts, self.host_timeout());
            while Instant::now() < until {
                match self.shared.mailer.take() {
                    Some(Mail::Stop) => return None,
                    Some(Mail::Drain(wanted)) => draining = Some(wanted),
                    Some(_) => {}
                    None => std::thread::sleep(MAIL_PAUSE),
                }
            }
            match Node::boot(&self.shared, &self.transport, &mut self.wall, &self.disk) {
                Ok(mut node) => {
                    draining.inspect(|&wanted| node.host.set_draining(wanted));
                    return Some(node);
                }
                Err(error) => tracing::error!("cannot recover the disk: {error:#}"),
            }
            attempts = attempts.saturating_add(1);
        }
    }

    fn host_timeout(&self) -> Nanos {
        let settings = self.shared.settings.read().unwrap();
        settings.0.limits.host_timeout_ms * MILLISECOND
    }

    fn serve(&mut self, node: &mut Node, receiver: &mut Receiver) -> End {
        let (mut readable, mut trimmer) = (true, Trimmer::default());
        loop {
            let mut now = clock::now();
            node.host.handle_wall_clock(now, self.wall.unix_nanos(now));
            if let Err(error) = node.poll_store(now) {
                return End::DiskFailed(error);
            }
            if self.disk.is_due(now) && self.disk.look(now, node, self.host_timeout()) {
                return End::DiskMended;
            }
            let mut mail = 0;
            while mail < MAIL_PER_TURN
                && let Some(next) = self.shared.mailer.take()
            {
                mail += 1;
                if let Mail::Stop = next {
                    return End::Stopped;
                }
                self.handle_mail(now, node, next);
            }
            // What has arrived is taken before timers fire, or a late wake-up would look like loss.
            for batch in 1..=BATCHES_PER_TURN {
                now = clock::now();
                readable = receiver.receive(readable);
                self.handle_batch(now, node, &mut receiver.batch);
                if !readable {
                    break;
                }
                if batch % BATCHES_PER_FLUSH == 0 {
                    self.flush(now, node);
                }
            }
            self.peers.handle_timeout(now);
            if node.host.next_deadline().is_some_and(|due| due <= now) {
                node.host.handle_timeout(now);
            }
            self.flush(clock::now(), node);
            node.store.commit();

            let deadlines = [
                node.host.next_deadline(),
                self.peers.next_deadline(),
                trimmer.turn(now),
                self.disk.deadline(),
            ];
            let deadline = deadlines.into_iter().flatten().min();
            let timeout = deadline.map(|due| due.saturating_sub(clock::now()));
            let busy = readable || mail == MAIL_PER_TURN || timeout == Some(0);
            readable = busy
                || self
                    .shared
                    .mailer
                    .waker
                    .sleep(self.sockets.as_fd(), timeout);
        }
    }

    fn handle_mail(&mut self, now: Nanos, node: &mut Node, mail: Mail) {
        match mail {
            Mail::Request(id, request, caller) => {
                node.calls.insert(id, caller);
                node.host.handle_request(now, id, request);
            }
            Mail::Abandon(id) => {
                if node.calls.remove(&id).is_some() {
                    node.host.abandon_request(id);
                }
            }
            Mail::Damage(keys, error) => node.handle_damage(now, &keys, &error),
            Mail::LookForSources(looks) => {
                let coflows = looks.lock().unwrap().take().unwrap_or_default();
                let coflow_of = |ticket| node.host.coflow_of(ticket);
                node.sources
                    .look(|ticket| coflow_of(ticket).is_some_and(|id| coflows.contains(&id)));
            }
            Mail::Snapshot(limit, caller) => drop(caller.send(self.snapshot(now, node, limit))),
            Mail::Reload(config, hosts, confined, caller) => {
                drop(caller.send(self.reload(now, node, config, hosts, confined)))
            }
            Mail::Drain(draining) => node.host.set_draining(draining),
            Mail::Source {
                boot,
                token,
                result,
            } if boot == node.boot => {
                if let Some(mut result) = node.sources.settle(token, result) {
                    if let Err(error) = &mut result {
                        error.host = Some(self.host);
                        tracing::info!(%error, "cannot use a source");
                    }
                    node.host.handle_source(now, token, result);
                }
            }
            Mail::LocalData {
                boot,
                header,
                bytes,
            } if boot == node.boot => {
                node.handle_data(now, self.host, header, &bytes);
            }
            Mail::Source { .. } | Mail::LocalData { .. } | Mail::Stop => {}
        }
    }

    fn reload(
        &mut self,
        now: Nanos,
        node: &mut Node,
        config: Arc<Config>,
        hosts: HostList,
        confined: Confined,
    ) -> Result<(), Error> {
        if hosts.ids() != self.peers.hosts().ids() {
            node.host.set_hosts(now, hosts.ids())?;
        }
        node.host.set_limits(config.control());
        self.peers.set_hosts(hosts.clone());
        tracing::info!(hosts = hosts.entries().len(), "reloaded");
        // A new tenant is confined before its token is accepted.
        *self.shared.confined.write().unwrap() = confined;
        *self.shared.settings.write().unwrap() = (config, hosts);
        Ok(())
    }

    fn handle_batch(&mut self, now: Nanos, node: &mut Node, batch: &mut Inbound) {
        for item in batch.items.drain(..) {
            match item {
                Item::Data {
                    from,
                    header,
                    bytes,
                } => {
                    node.handle_data(now, from, header, &batch.plain[bytes]);
                }
                Item::Message { from, bytes } => {
                    node.host.handle_datagram(now, from, &batch.plain[bytes]);
                }
                Item::Signal(signal) => self.peers.handle(now, signal),
                Item::WrongVersion { from, version } => {
                    self.limits.wrong_version(now, from, version)
                }
            }
        }
    }

    /// Sends and does everything that the protocol has ready.
    fn flush(&mut self, now: Nanos, node: &mut Node) {
        loop {
            while let Some(transmit) = self.poll_transmit(now, node) {
                match transmit {
                    Transmit::Datagram { to, bytes } if to == self.host => {
                        node.host.handle_datagram(now, to, &bytes);
                    }
                    Transmit::Data(burst) if burst.to == self.host => {
                        self.dispatch(node, burst, Route::Local);
                    }
                    Transmit::Datagram { to, .. } | Transmit::Data(Burst { to, .. }) => {
                        self.peers.send(now, to, transmit);
                        self.send_sealed(node);
                    }
                }
            }
            if !node.perform_outputs() {
                break;
            }
        }
        self.send_sealed(node);
        self.lanes.flush();
        if node.sources.flush() {
            self.lanes.close_file();
        }
    }

    fn poll_transmit(&self, now: Nanos, node: &mut Node) -> Option<Transmit> {
        node.host
            .transport_mut()
            .set_backlogged(self.lanes.is_full());
        node.host.poll_transmit(now)
    }

    fn send_sealed(&mut self, node: &Node) {
        while let Some(ready) = self.peers.poll() {
            let address = |to| {
                self.relay
                    .or_else(|| Some(self.peers.hosts().get(to)?.address))
            };
            match ready {
                Ready::Datagram(to, bytes) => {
                    if let Some(address) = address(to) {
                        self.sockets.send_message(address, &bytes);
                    }
                }
                Ready::Burst(burst, session) => {
                    if let Some(address) = address(burst.to) {
                        self.dispatch(node, burst, Route::Peer(address, session));
                    }
                }
            }
        }
    }

    fn dispatch(&mut self, node: &Node, burst: Burst, route: Route) {
        if let Some(source) = node.sources.get(burst.source.token) {
            self.lanes.push(Job {
                burst,
                source: source.clone(),
                route,
                boot: node.boot,
            });
        }
    }

    fn limits_met(&self, node: &Node) -> Vec<String> {
        let path = self.peers.narrowest_path();
        let mut met = self.limits.met(&self.sockets, &node.store.stats(), path);
        met.extend(self.disk.fault().map(|cause| {
            format!("the disk cannot be written, so this host receives nothing: {cause}")
        }));
        met.extend(self.shared.fault_switches.then(|| {
            "--fault-switches is on: files in the data directory can now destroy saved bytes".into()
        }));
        met
    }

    fn snapshot(&self, now: Nanos, node: &Node, limit: usize) -> Snapshot {
        let transport = node.host.transport();
        let entry = |queued: Queued| QueueEntry {
            coflow: node.host.coflow_of(queued.ticket),
            waited: Duration::from_nanos(now.saturating_sub(queued.last_served)),
            queued,
        };
        let (sent, received) = self.sockets.traffic();
        let mut sealing = self.peers.counters();
        sealing.wrong_version = self.limits.wrong_versions;
        Snapshot {
            uptime: Duration::from_nanos(now),
            transport: transport.counters(),
            control: node.host.stats(),
            store: node.store.stats(),
            uplink: transport.uplink(limit).into_iter().map(entry).collect(),
            downlink: transport.downlink(limit).into_iter().map(entry).collect(),
            disk_bound: transport.disk_bound(),
            disk_free_bytes: node.store.free_bytes(),
            disk_failures: self.disk.failures,
            disk_fault: self.disk.fault().cloned(),
            sent,
            received,
            sealing,
            limits_met: self.limits_met(node),
        }
    }
}
