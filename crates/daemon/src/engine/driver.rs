//! The engine's thread. It takes the messages, the mail and the timers, and it waits for no disk.

use std::net::SocketAddr;
use std::num::NonZero;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::{self, Queued};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use super::clock::{self, WallClock};
use super::disk_health::DiskHealth;
use super::hub::{Hub, State};
use super::lanes::Lanes;
use super::limits::Limits;
use super::node::Node;
use super::rota::Rota;
use super::tuning::{self, Trimmer};
use super::{Environment, Mail, QueueEntry, Snapshot, random};
use crate::config::{Config, HostList, Link, PrivateKey};
use crate::net::{Reader, Shipper, Sockets};
use crate::seal::{Peers, Settings};
use crate::source::{Confined, Roots, Wait};

/// What one lane moves with room to spare, even in small datagrams.
const GBPS_PER_LANE: f64 = 9.0;
/// More lanes than this gain nothing on busy cores.
const ORDINARY_LANES: usize = 6;
/// Up to this rate the engine receives the data too.
const ENGINE_GBPS: f64 = 1.5;
/// The most that the engine sends itself in one pass of its loop.
const ENGINE_BYTES: u32 = 64 << 10;
const GRANTS_PER_BUFFER: usize = 3;
/// The most work of each kind in one pass of its loop, so that no kind starves the others.
const MAIL_PER_PASS: usize = 256;
const BATCHES_PER_PASS: usize = 16;
/// While more is waiting, the grants of several batches share a datagram.
const BATCHES_PER_FLUSH: usize = 3;
/// How often mail is refused while the disk is being recovered.
const MAIL_PAUSE: Duration = Duration::from_millis(20);

pub struct Driver {
    environment: Arc<Environment>,
    host: HostId,
    transport: transport::Config,
    wall: WallClock,
    hub: Arc<Hub>,
    reader: Reader,
    shipper: Shipper,
    lanes: Lanes,
    disk: DiskHealth,
}

/// Why a boot ended.
enum End {
    Stopped,
    DiskFailed(tagflow_store::Error),
    DiskMended,
}

/// How many threads send, and how many receive. Without real-time priority they are more than the
/// work needs, because only a thread that uses little of a busy core gets it promptly.
fn lanes_for(link: &Link, realtime: bool) -> (usize, usize) {
    let needed = (link.gbps / GBPS_PER_LANE).ceil() as usize;
    let wanted = match realtime {
        true => needed,
        false => needed.max(((2.0 * link.gbps).ceil() as usize).min(ORDINARY_LANES)),
    };
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let lanes = match link.lanes {
        0 => wanted.clamp(1, cores.div_ceil(2).min(16)),
        lanes => lanes,
    };
    let apart = lanes > 1 || link.gbps > ENGINE_GBPS;
    (lanes, if apart { lanes } else { 0 })
}

fn transport_for(link: &Link, sockets: &Sockets, address: SocketAddr) -> transport::Config {
    let mut config = transport::Config::new(link.policy, link.bytes_per_s(), link.datagram_bytes);
    config.receive_buffer_bytes = sockets.data_buffer_bytes() as u64;
    // A buffer that held a single grant would leave the link idle for every round trip.
    let payload = config.payload_bytes();
    let fitting = (sockets.receive_buffer_bytes() / GRANTS_PER_BUFFER) as u32 / payload;
    config.burst_bytes = config.burst_bytes.min(config.bytes_of(fitting));
    let bursts = (sockets.data_buffer_bytes() / GRANTS_PER_BUFFER) as u32 / config.burst_bytes;
    config.quantum_bytes = config.quantum_bytes.min(bursts.max(1) * config.burst_bytes);
    if link.relay.is_none() {
        config.framing_bytes = Sockets::framing_bytes(address);
    }
    config
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.environment.mailer.close();
    }
}

impl Driver {
    /// Call it on the engine's thread, whose priority the others inherit, and then call its result.
    pub fn start(
        environment: Arc<Environment>,
        key: PrivateKey,
        address: SocketAddr,
        roots: Arc<Roots>,
    ) -> Result<impl FnOnce()> {
        let (config, hosts) = environment.settings.read().unwrap().clone();
        let (link, rate) = (&config.link, config.link.bytes_per_s());
        let realtime = tuning::be_prompt(link.realtime);
        let (sending, receiving) = lanes_for(link, realtime);
        let sockets = Arc::new(Sockets::bind(address, link, receiving, &hosts)?);
        let transport = transport_for(link, &sockets, address);
        let mut wall = WallClock::new(&config.storage.dir, environment.fault_switches);
        let disk = DiskHealth::default();
        let node = loop {
            match Node::boot(&environment, &transport, &mut wall, &disk) {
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
        let reader = Reader::new(&sockets, 0, peers.unsealer());
        let shipper = Shipper::new(&sockets, &roots, Wait::Never);
        let (mailer, limits) = (environment.mailer.clone(), Limits::new(&config, realtime));
        let rota = Rota::new(transport.time_of(transport.burst_bytes.into()));
        let hub = Arc::new(Hub::new(
            (config.host, link.relay),
            sockets,
            mailer,
            peers,
            limits,
            rota,
        ));
        let driver = Self {
            lanes: Lanes::start(&hub, &roots, sending, receiving)?,
            host: config.host,
            disk,
            environment,
            transport,
            wall,
            hub,
            reader,
            shipper,
        };
        for limit in driver.limits_met(&driver.hub.lock(), &node) {
            tracing::warn!("{limit}");
        }
        tracing::info!(host = config.host, %address, policy = %link.policy, gbps = link.gbps, lanes = sending, "started");
        Ok(move || driver.run(node))
    }

    fn run(mut self, mut node: Node) {
        loop {
            self.hub.lock().node = Some(node);
            let end = self.serve();
            node = self.hub.lock().node.take().expect("only this takes it");
            match end {
                End::Stopped => break,
                End::DiskMended => {}
                End::DiskFailed(error) => {
                    let (now, timeout) = (clock::now(), self.host_timeout());
                    self.disk.on_failure(now, &node, &error, timeout);
                }
            }
            self.environment.reader.write().unwrap().take();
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
                match self.environment.mailer.take() {
                    Some(Mail::Stop) => return None,
                    Some(Mail::Drain(wanted)) => draining = Some(wanted),
                    Some(_) => {}
                    None => std::thread::sleep(MAIL_PAUSE),
                }
            }
            match Node::boot(
                &self.environment,
                &self.transport,
                &mut self.wall,
                &self.disk,
            ) {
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
        let settings = self.environment.settings.read().unwrap();
        settings.0.limits.host_timeout_ms * MILLISECOND
    }

    fn serve(&mut self) -> End {
        let (mut readable, mut trimmer) = (true, Trimmer::default());
        let (hub, mut jobs) = (self.hub.clone(), Vec::new());
        loop {
            // What has arrived is taken before timers fire, or a late wake-up would look like loss.
            for batch in 1..=BATCHES_PER_PASS {
                if !readable {
                    break;
                }
                readable = self.reader.receive();
                if !self.reader.batch.items.is_empty() {
                    hub.deliver(&mut self.reader.batch, batch % BATCHES_PER_FLUSH != 0);
                }
            }
            let mut state = hub.lock();
            state.engine_wakes_at = 0;
            let more_mail = match self.take_news(&mut state) {
                Ok(more_mail) => more_mail,
                Err(end) => return end,
            };
            let now = clock::now();
            if state.rota.is_at_rest() {
                hub.take_jobs(now, &mut state, ENGINE_BYTES / 2, &mut jobs);
                let large = jobs.extract_if(.., |job| job.burst.length > ENGINE_BYTES);
                state.rota.left_over.extend(large);
            }
            hub.flush(now, state);
            let unsent = jobs
                .iter()
                .position(|job| !hub.ship(&mut self.shipper, job));
            jobs.drain(..unsent.unwrap_or(jobs.len()));

            let mut state = hub.lock();
            let node = state.node.as_mut().expect("it is booted");
            if node.commit() {
                self.shipper.cursor.close();
            }
            state.rota.left_over.extend(jobs.drain(..));
            let deadlines = [
                self.lanes.deadline(&state),
                state.engine_deadline(),
                trimmer.pass(now),
                self.disk.deadline(),
            ];
            let deadline = deadlines.into_iter().flatten().min();
            state.engine_wakes_at = deadline.unwrap_or(Nanos::MAX);
            match unsent {
                Some(_) => hub.flush(now, state),
                None => drop(state),
            }
            let timeout = deadline.map(|due| due.saturating_sub(clock::now()));
            let busy = readable || more_mail || timeout == Some(0);
            readable = busy
                || self
                    .environment
                    .mailer
                    .waker
                    .sleep(self.reader.as_fd(), timeout);
        }
    }

    /// Tells the protocol of the disk, the mail and the time. Returns whether mail is left.
    fn take_news(&mut self, state: &mut State) -> Result<bool, End> {
        let (now, node) = (clock::now(), state.node.as_mut().expect("it is booted"));
        node.host.handle_wall_clock(now, self.wall.unix_nanos(now));
        node.poll_store(now).map_err(End::DiskFailed)?;
        if self.disk.is_due(now) && self.disk.look(now, node, self.host_timeout()) {
            return Err(End::DiskMended);
        }
        let mut mail = 0;
        while mail < MAIL_PER_PASS
            && let Some(next) = self.environment.mailer.take()
        {
            mail += 1;
            if let Mail::Stop = next {
                return Err(End::Stopped);
            }
            self.handle_mail(now, state, next);
        }
        self.lanes.look(now, state);
        state.peers.handle_timeout(now);
        let node = state.node.as_mut().expect("it is booted");
        if node.host.next_deadline().is_some_and(|due| due <= now) {
            node.host.handle_timeout(now);
        }
        Ok(mail == MAIL_PER_PASS)
    }

    fn handle_mail(&mut self, now: Nanos, state: &mut State, mail: Mail) {
        let node = state.node.as_mut().expect("it is booted");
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
            Mail::Snapshot(limit, caller) => drop(caller.send(self.snapshot(now, state, limit))),
            Mail::Reload(config, hosts, confined, caller) => {
                drop(caller.send(self.reload(now, node, &mut state.peers, config, hosts, confined)))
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
        peers: &mut Peers,
        config: Arc<Config>,
        hosts: HostList,
        confined: Confined,
    ) -> Result<(), Error> {
        node.host
            .reconfigure(now, hosts.ids(), config.control(&hosts))?;
        peers.set_hosts(hosts.clone());
        tracing::info!(hosts = hosts.entries().len(), "reloaded");
        // A new tenant is confined before its token is accepted.
        *self.environment.confined.write().unwrap() = confined;
        *self.environment.settings.write().unwrap() = (config, hosts);
        Ok(())
    }

    fn limits_met(&self, state: &State, node: &Node) -> Vec<String> {
        let path = node.host.transport().narrowest_path(clock::now());
        let mut met = state
            .limits
            .met(&self.hub.sockets, &node.store.stats(), path);
        met.extend(self.disk.fault().map(|cause| {
            format!("the disk cannot be written, so this host receives nothing: {cause}")
        }));
        met.extend(self.environment.fault_switches.then(|| {
            "--fault-switches is on: files in the data directory can now destroy saved bytes".into()
        }));
        met
    }

    fn snapshot(&self, now: Nanos, state: &State, limit: usize) -> Snapshot {
        let node = state.node.as_ref().expect("it is booted");
        let transport = node.host.transport();
        let entry = |queued: Queued| QueueEntry {
            coflow: node.host.coflow_of(queued.ticket),
            waited: Duration::from_nanos(now.saturating_sub(queued.last_served)),
            queued,
        };
        let (sent, received) = self.hub.sockets.traffic();
        let mut sealing = state.peers.counters();
        sealing.wrong_version = state.limits.wrong_versions;
        Snapshot {
            uptime: Duration::from_nanos(now),
            transport: transport.counters(),
            control: node.host.stats(),
            store: node.store.stats(),
            uplink: transport.uplink(limit).into_iter().map(entry).collect(),
            downlink: transport.downlink(limit).into_iter().map(entry).collect(),
            disk_bound: transport.disk_bound(),
            disk_failures: self.disk.failures,
            disk_fault: self.disk.fault().cloned(),
            sent,
            received,
            sealing,
            limits_met: self.limits_met(state, node),
        }
    }
}
