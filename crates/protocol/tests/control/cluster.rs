//! A few hosts wired together in memory, with a fixed delay on each hop and each sync.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tagflow_protocol::io::{Boot, Burst, Output, Piece, SourceInfo, StoredFlow};
use tagflow_protocol::manifest::{Batch, Group, Receiver, Sender, Source};
use tagflow_protocol::request::{Call, Caller, Code, Error, Request, Response, Status};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::*;

pub const HOP: Nanos = 100 * MICROSECOND;
pub const SYNC: Nanos = MILLISECOND;
pub const FLOW_BYTES: u64 = 1_000;
/// The relay drops a datagram that would wait longer.
const RELAY_QUEUE: Nanos = 2 * SECOND;
const EPOCH: Nanos = 1_800_000_000 * SECOND;

enum Input {
    Datagram(HostId, Vec<u8>),
    Data(HostId, Burst),
    Saved(Piece),
    Persisted(u64),
    Freed,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub flows: BTreeMap<FlowKey, StoredFlow>,
}

pub struct Cluster {
    pub now: Nanos,
    pub list: Arc<[HostId]>,
    pub limits: control::Config,
    pub caller: Caller,
    pub hosts: BTreeMap<HostId, Host>,
    pub disks: BTreeMap<HostId, Disk>,
    /// Stamps by path, 0 where not listed. `None` is a file that does not exist.
    pub files: BTreeMap<String, Option<u64>>,
    /// Pairs that cannot send, from the first to the second.
    pub cuts: BTreeSet<(HostId, HostId)>,
    pub clock_jumps: BTreeMap<HostId, Nanos>,
    pub loss: f64,
    /// All datagrams between hosts pass through one queue, and each takes this long to leave it.
    pub relay_time: Nanos,
    /// How many have been handed to that queue, and when it will be empty.
    pub relayed: u64,
    relay_idle_at: Nanos,
    /// If set, hosts hear the checksum of each flow that they save, after missing this many.
    pub checksums_missed: Option<u32>,
    /// The disks of limited size, whose hosts hear of each change in their free space.
    pub capacities: BTreeMap<HostId, u64>,
    /// Every control datagram sent.
    pub datagrams: Vec<Vec<u8>>,
    inputs: BTreeMap<(Nanos, u64), (HostId, Input)>,
    replies: BTreeMap<u64, Response>,
    counter: u64,
    rng: fastrand::Rng,
}

impl Cluster {
    pub fn new(hosts: HostId) -> Self {
        Self::with(hosts, control::Config::default())
    }

    pub fn with(hosts: HostId, limits: control::Config) -> Self {
        let mut cluster = Self {
            now: 0,
            list: (0..hosts).collect(),
            limits,
            caller: Caller::default(),
            hosts: BTreeMap::new(),
            disks: BTreeMap::new(),
            files: BTreeMap::new(),
            cuts: BTreeSet::new(),
            clock_jumps: BTreeMap::new(),
            loss: 0.0,
            relay_time: 0,
            relayed: 0,
            relay_idle_at: 0,
            checksums_missed: None,
            capacities: BTreeMap::new(),
            datagrams: Vec::new(),
            inputs: BTreeMap::new(),
            replies: BTreeMap::new(),
            counter: 0,
            rng: fastrand::Rng::with_seed(1),
        };
        (0..hosts).for_each(|host| cluster.boot(host));
        cluster.sleep(SECOND);
        cluster
    }

    pub fn boot(&mut self, host: HostId) {
        self.kill(host);
        let config = Config {
            host,
            hosts: self.list.clone(),
            transport: transport::Config::new(Policy::FifoTiers, 1 << 30, 8972),
            control: self.limits.clone(),
        };
        let disk = self.disks.entry(host).or_default().clone();
        let boot = Boot {
            now: self.now,
            unix_nanos: EPOCH + self.now,
            seed: self.rng.u64(..),
            records: disk.records.into_iter().collect(),
            flows: disk.flows.into_values().collect(),
        };
        self.hosts.insert(host, Host::new(config, boot));
        self.report_space(host);
        self.drain(host);
    }

    pub fn kill(&mut self, host: HostId) {
        self.hosts.remove(&host);
        self.inputs.retain(|_, input| input.0 != host);
    }

    /// Restarts a host with an empty disk.
    pub fn replace(&mut self, host: HostId) {
        self.disks.remove(&host);
        self.boot(host);
    }

    pub fn on<T>(&mut self, host: HostId, action: impl FnOnce(&mut Host, Nanos) -> T) -> T {
        let running = self.hosts.get_mut(&host).expect("the host is up");
        let jump = self.clock_jumps.get(&host).unwrap_or(&0);
        running.handle_wall_clock(self.now, EPOCH + self.now + jump);
        let result = action(running, self.now);
        self.drain(host);
        result
    }

    pub fn total(&self, gauge: impl Fn(control::Stats) -> u64) -> u64 {
        self.hosts.values().map(|host| gauge(host.stats())).sum()
    }

    pub fn id(&mut self) -> CoflowId {
        let millis = u128::from((EPOCH + self.now) / MILLISECOND);
        CoflowId((millis << 80 | u128::from(self.rng.u64(..))).to_be_bytes())
    }

    pub fn start(&mut self, host: HostId, coflow: CoflowId, call: Call) -> u64 {
        self.counter += 1;
        let (id, caller) = (self.counter, self.caller.clone());
        self.on(host, |host, now| {
            host.handle_request(
                now,
                id,
                Request {
                    coflow,
                    caller,
                    call,
                },
            )
        });
        id
    }

    pub fn finish(&mut self, request: u64) -> Response {
        let limit = self.now + 600 * SECOND;
        loop {
            if let Some(response) = self.replies.remove(&request) {
                return response;
            }
            assert!(self.step(limit), "no answer in ten minutes");
        }
    }

    pub fn call(&mut self, host: HostId, id: CoflowId, call: Call) -> Response {
        let request = self.start(host, id, call);
        self.finish(request)
    }

    #[track_caller]
    pub fn ok(&mut self, host: HostId, id: CoflowId, call: Call) -> Status {
        match self.call(host, id, call) {
            Response::Status(status) => status,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn refusal(&mut self, host: HostId, id: CoflowId, call: Call) -> Error {
        match self.call(host, id, call) {
            Response::Error(error) => error,
            other => panic!("{other:?}"),
        }
    }

    /// Admits a new coflow.
    #[track_caller]
    pub fn submit(&mut self, host: HostId, batch: Batch) -> CoflowId {
        let id = self.id();
        self.ok(host, id, whole(batch));
        id
    }

    pub fn sleep(&mut self, span: Nanos) {
        let until = self.now + span;
        while self.step(until) {}
        self.now = until;
    }

    fn step(&mut self, until: Nanos) -> bool {
        let deadlines = self
            .hosts
            .iter()
            .flat_map(|(id, host)| {
                [host.next_deadline(), host.next_burst()].map(|at| Some((at?, *id)))
            })
            .flatten();
        let input_at = self.inputs.keys().next().map_or(Nanos::MAX, |key| key.0);
        match deadlines.min() {
            Some((at, host)) if at < input_at && at <= until => {
                self.now = self.now.max(at);
                self.on(host, Host::handle_timeout);
            }
            _ if input_at <= until => {
                let ((at, _), (to, input)) = self.inputs.pop_first().unwrap();
                self.now = at;
                if self.hosts.contains_key(&to) {
                    self.deliver(to, input);
                }
            }
            _ => return false,
        }
        true
    }

    fn deliver(&mut self, to: HostId, input: Input) {
        match input {
            Input::Datagram(from, bytes) => {
                self.on(to, |host, now| host.handle_datagram(now, from, &bytes))
            }
            Input::Persisted(token) => self.on(to, |host, now| host.handle_persisted(now, token)),
            Input::Data(from, Burst { header, length, .. }) => {
                if let Some(piece) =
                    self.on(to, |host, now| host.handle_data(now, from, header, length))
                {
                    // Flows are so small that each is one piece.
                    let (Piece { key, meta, .. }, durable) = (piece, piece.meta.length);
                    let disk = self.disks.entry(to).or_default();
                    disk.flows.insert(key, StoredFlow { key, meta, durable });
                    self.later(SYNC, to, Input::Saved(piece));
                }
            }
            Input::Saved(piece) => {
                match &mut self.checksums_missed {
                    Some(0) => self.on(to, |host, _| host.handle_checksum(piece.key, 7)),
                    Some(left) => *left -= 1,
                    None => {}
                }
                self.on(to, |host, now| host.handle_saved(now, piece));
                self.report_space(to);
            }
            Input::Freed => self.report_space(to),
        }
    }

    pub fn stored_bytes(&self, host: HostId) -> u64 {
        self.disks[&host].flows.values().map(|f| f.durable).sum()
    }

    pub fn report_space(&mut self, host: HostId) {
        if let Some(&capacity) = self.capacities.get(&host) {
            let free = capacity.checked_sub(self.stored_bytes(host));
            let free = free.expect("the disk is not overfilled");
            self.on(host, |host, now| {
                host.handle_disk_capacity(now, capacity);
                host.handle_free_space(now, free);
            });
        }
    }

    fn later(&mut self, delay: Nanos, to: HostId, input: Input) {
        self.counter += 1;
        self.inputs
            .insert((self.now + delay, self.counter), (to, input));
    }

    fn drain(&mut self, from: HostId) {
        while let Some(host) = self.hosts.get_mut(&from) {
            if let Some(output) = host.poll_output() {
                self.carry_out(from, output);
                continue;
            }
            let (to, input) = if let Some((to, bytes)) = host.poll_datagram(self.now) {
                self.datagrams
                    .extend((bytes[0] == io::kind::CONTROL).then(|| bytes.clone()));
                (to, Input::Datagram(from, bytes))
            } else if let Some(burst) = host.poll_burst(self.now) {
                (burst.to, Input::Data(from, burst))
            } else {
                return;
            };
            if !self.cuts.contains(&(from, to)) && self.rng.f64() >= self.loss {
                self.relay(from, to, input);
            }
        }
    }

    fn relay(&mut self, from: HostId, to: HostId, input: Input) {
        if from == to {
            return self.later(HOP, to, input);
        }
        self.relayed += 1;
        let wait = self.relay_idle_at.saturating_sub(self.now);
        if wait <= RELAY_QUEUE {
            self.relay_idle_at = self.now + wait + self.relay_time;
            self.later(wait + self.relay_time + HOP, to, input);
        }
    }

    fn carry_out(&mut self, host: HostId, output: Output) {
        let disk = self.disks.entry(host).or_default();
        match output {
            Output::Persist { key, value, token } => {
                match value {
                    Some(value) => disk.records.insert(key, value),
                    None => disk.records.remove(&key),
                };
                token
                    .into_iter()
                    .for_each(|token| self.later(SYNC, host, Input::Persisted(token)));
            }
            Output::AppendEmpty(piece) => self.later(SYNC, host, Input::Saved(piece)),
            Output::DiscardFlow(key) => _ = disk.flows.remove(&key),
            Output::Discard(ticket) => {
                disk.flows.retain(|key, _| key.ticket != ticket);
                self.later(SYNC, host, Input::Freed);
            }
            Output::Reply { id, response } => assert!(self.replies.insert(id, response).is_none()),
            Output::OpenSource {
                token,
                source: Source::Partitioned { path, .. },
                parts,
                late,
                ..
            } => {
                let lengths = vec![FLOW_BYTES; parts as usize];
                let found = self.files.get(&path).copied().unwrap_or(Some(0));
                let result = found.map(|stamp| SourceInfo { lengths, stamp });
                if result.is_some() || !late {
                    let result = result.ok_or(Error::new(Code::SourceMissing, path));
                    self.hosts
                        .get_mut(&host)
                        .unwrap()
                        .handle_source(self.now, token, result);
                }
            }
            Output::OpenSource { .. } | Output::CloseSource { .. } => {}
        }
    }
}

/// One flow from each sender to each receiver. Host `h` sends the file `data-h`.
pub fn shuffle(from: &[HostId], to: &[HostId]) -> Batch {
    let sender = |&host| Sender {
        host,
        source: Source::Partitioned {
            path: format!("data-{host}"),
            index: format!("index-{host}"),
        },
        late: false,
        bytes: Some(FLOW_BYTES * to.len() as u64),
    };
    let receiver = |&host| Receiver {
        host,
        bytes: Some(FLOW_BYTES * from.len() as u64),
    };
    let senders = from.iter().map(sender).collect();
    let receivers = to.iter().map(receiver).collect();
    Batch {
        groups: vec![Group { senders, receivers }],
    }
}

pub fn whole(batch: Batch) -> Call {
    Call::Submit {
        whole: Some(batch),
        estimate: None,
        lease_ms: None,
    }
}

pub fn open() -> Call {
    Call::Submit {
        whole: None,
        estimate: None,
        lease_ms: None,
    }
}

pub fn locate(batch: u32, index: u32) -> Call {
    Call::Locate {
        flow: FlowId { batch, index },
    }
}
