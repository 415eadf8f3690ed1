//! The engine's thread. It alone touches the protocol's state, and it waits for no disk.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use tagflow_protocol::io::Transmit;
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::{self, Queued, Run};
use tagflow_protocol::{HostId, Nanos};

use super::clock::{self, WallClock};
use super::limits::Limits;
use super::node::Node;
use super::tuning::{self, Trimmer};
use super::{Mail, QueueEntry, Shared, Snapshot, random};
use crate::config::{Config, HostList, Link, PrivateKey};
use crate::net::{Inlets, Job, Lanes, Receiver, Shape, Sink, Sockets, knob};
use crate::seal::{Inbound, Item, Peers, Ready, Settings};
use crate::source::{Confined, Roots};

/// The most work of each kind in one turn, so that no kind starves the others.
const MAIL_PER_TURN: usize = 256;
const BATCHES_PER_TURN: usize = 16;
/// While more is waiting, the grants of several batches share a datagram.
const BATCHES_PER_FLUSH: usize = 3;
/// The pauses between attempts to recover a failed disk.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub struct Driver {
    shared: Arc<Shared>,
    host: HostId,
    relay: Option<SocketAddr>,
    transport: transport::Config,
    wall: WallClock,
    roots: Arc<Roots>,
    sockets: Arc<Sockets>,
    peers: Peers,
    lanes: Lanes,
    sink: Arc<RwLock<Sink>>,
    _inlets: Inlets,
    limits: Limits,
    disk_failures: u64,
}

/// Why a boot ended.
enum End {
    Stopped,
    DiskFailed(tagflow_store::Error),
}

fn transport_for(link: &Link) -> transport::Config {
    let mut config = transport::Config::new(link.policy, link.bytes_per_s(), link.datagram_bytes);
    config.handover = knob("TF_HANDOVER_US", config.handover / 1000) * 1000;
    config.handover_percent = knob("TF_HANDOVER_PCT", config.handover_percent);
    config.most_unanswered = knob("TF_UNANSWERED", config.most_unanswered);
    config.stickiness = knob("TF_STICKY", config.stickiness);
    config.make_before_break = knob("TF_OVERLAP", config.make_before_break);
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
        let transport = transport_for(link);
        let mut wall = WallClock::new(&config.storage.dir);
        let node = loop {
            match Node::boot(&shared, &roots, &transport, &mut wall) {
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
        let shape = Shape::of(link);
        let lanes = shape.lanes;
        let receiver = Receiver::start(&sockets, peers.unsealer(), None)?;
        let sink = Arc::new(RwLock::new(node.sink()));
        let inlets = Inlets::start(address, shape, peers.unsealer(), &sink)?;
        let driver = Self {
            lanes: Lanes::start(shape, &roots, &shared.mailer, &sink),
            sink,
            _inlets: inlets,
            limits: Limits::new(&config, realtime),
            host: config.host,
            relay: link.relay,
            disk_failures: 0,
            shared,
            transport,
            wall,
            roots,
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
        while let End::DiskFailed(error) = self.serve(&mut node, &mut receiver) {
            tracing::error!(%error, "the disk failed; recovering it");
            self.disk_failures += 1;
            self.shared.reader.write().unwrap().take();
            self.lanes.replace(Default::default(), 0);
            drop(node);
            match self.reboot() {
                Some(booted) => node = booted,
                None => return,
            }
            self.lanes.take_claims();
            *self.sink.write().unwrap() = node.sink();
        }
        node.perform_outputs();
        node.store.commit();
    }

    /// Boots again as soon as the disk allows, refusing calls meanwhile. `None` is an order to stop.
    fn reboot(&mut self) -> Option<Node> {
        let (mut pause, mut draining) = (FIRST_PAUSE, None);
        loop {
            let until = Instant::now() + pause;
            while Instant::now() < until {
                match self.shared.mailer.take() {
                    Some(Mail::Stop) => return None,
                    Some(Mail::Drain(wanted)) => draining = Some(wanted),
                    Some(_) => {}
                    None => std::thread::sleep(FIRST_PAUSE),
                }
            }
            match Node::boot(&self.shared, &self.roots, &self.transport, &mut self.wall) {
                Ok(mut node) => {
                    draining.inspect(|&wanted| node.host.set_draining(wanted));
                    return Some(node);
                }
                Err(error) => tracing::error!("cannot recover the disk: {error:#}"),
            }
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
    }

    fn serve(&mut self, node: &mut Node, receiver: &mut Receiver) -> End {
        let (mut readable, mut trimmer) = (true, Trimmer::default());
        loop {
            let mut now = clock::now();
            node.host.handle_wall_clock(now, self.wall.unix_nanos(now));
            node.host.transport_mut().handle_arrivals(now);
            if let Err(error) = node.poll_store(now) {
                return End::DiskFailed(error);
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
            Mail::Damage(key) => node.host.handle_damage(now, key),
            Mail::LookForSources(coflow) => {
                let host = &node.host;
                node.sources
                    .look(|ticket| host.coflow_of(ticket) == Some(coflow));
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
            Mail::Source { .. } | Mail::Stop => {}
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
                Item::Data { .. } => {}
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
        let transport = node.host.transport_mut();
        for (handle, end) in self.lanes.take_claims() {
            transport.handle_claimed(now, handle, end);
        }
        loop {
            // A record must be queued for the log before a `go` lets its coflow's bytes come.
            node.perform_outputs();
            while let Some(transmit) = node.host.poll_transmit(now) {
                match transmit {
                    Transmit::Datagram { to, bytes } if to == self.host => {
                        node.host.handle_datagram(now, to, &bytes);
                    }
                    Transmit::Datagram { to, .. } => self.peers.send(now, to, transmit),
                    Transmit::Data(_) => {}
                }
            }
            if !node.perform_outputs() {
                break;
            }
        }
        if let Some(plan) = node.host.transport_mut().poll_plan(now) {
            let job = |run: &Run| {
                let route = match run.to == self.host {
                    true => None,
                    false => Some((
                        self.peers.hosts().get(run.to)?.address,
                        self.peers.session(run.to)?.clone(),
                    )),
                };
                let source = node.sources.get(run.source.token)?.clone();
                Some(Job {
                    run: *run,
                    source,
                    route,
                    boot: node.boot,
                })
            };
            self.lanes.replace(
                plan.runs.iter().filter_map(job).collect(),
                plan.report_after,
            );
        }
        while let Some(ready) = self.peers.poll() {
            if let Ready::Datagram(to, bytes) = ready
                && let Some(address) = self
                    .relay
                    .or_else(|| Some(self.peers.hosts().get(to)?.address))
            {
                self.sockets.send_message(address, &bytes);
            }
        }
        node.sources.flush();
    }

    fn limits_met(&self, node: &Node) -> Vec<String> {
        let path = self.peers.narrowest_path();
        self.limits.met(&self.sockets, &node.store.stats(), path)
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
            disk_failures: self.disk_failures,
            sent,
            received,
            sealing,
            limits_met: self.limits_met(node),
        }
    }
}
