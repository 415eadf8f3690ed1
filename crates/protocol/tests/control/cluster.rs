//! A few hosts wired together in memory, with a fixed delay on each hop and each sync.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tagflow_protocol::control::membership::{Chain, Change, Groups, Machine, Proposal};
use tagflow_protocol::control::{Past, check_boot};
use tagflow_protocol::io::{Boot, Burst, Fresh, Output, Piece, SourceInfo, StoredFlow, Writers};
use tagflow_protocol::manifest::{Batch, Group, Receiver, Sender, Source};
use tagflow_protocol::request::{Call, Caller, Code, Error, Request, Response, Status};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::*;

use crate::network::{Endpoint, Network, Packet};

pub const HOP: Nanos = 100 * MICROSECOND;
pub const SYNC: Nanos = MILLISECOND;
pub const FLOW_BYTES: u64 = 1_000;
/// Twice as many as a host moves at once. All 1,024 would take most of each test's time.
const GROUPS: Groups = Groups::few(32);
const EPOCH: Nanos = 1_800_000_000 * SECOND;

pub type Forger = Box<dyn FnMut(&Packet) -> Option<Packet>>;

type SavedCopy = (FlowKey, Option<Checksums>);

/// A record's key, its value before a write, and that write's token.
type Overwrite = (Vec<u8>, Option<Vec<u8>>, Option<u64>);

pub enum Input {
    Packet(HostId, Packet),
    Saved(Piece),
    Persisted(u64),
    Reread(FlowKey),
    Probed(Ticket, u64),
    Freed,
    Opened(u64, Result<SourceInfo, Error>),
    Summed(u64),
}

impl From<(HostId, Packet)> for Input {
    fn from((from, packet): (HostId, Packet)) -> Self {
        Self::Packet(from, packet)
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    pub flows: BTreeMap<FlowKey, StoredFlow>,
    /// Those on a second disk, which is not mounted.
    pub away: BTreeMap<FlowKey, StoredFlow>,
    /// Those that were on a disk which has died, unknown to its host.
    pub dead: BTreeSet<FlowKey>,
    pub names: BTreeMap<Ticket, CoflowId>,
}

impl Disk {
    pub fn die(&mut self) {
        self.dead
            .extend(std::mem::take(&mut self.flows).into_keys());
    }
}

pub struct Cluster {
    pub now: Nanos,
    /// The hosts that have joined and not left.
    pub list: Arc<[HostId]>,
    /// So many hosts in a row share a rack.
    pub rack_size: Option<HostId>,
    pub groups: Groups,
    /// The first epoch, and the hosts that have yet to start from it.
    first: Arc<Chain>,
    pub unstarted: BTreeSet<HostId>,
    /// The first epochs that hosts make from their own host lists, if their disks are from before the upgrade.
    pub listed: BTreeMap<HostId, Arc<Chain>>,
    /// The hosts whose disks take so many more records, and then hang.
    pub writes_left: BTreeMap<HostId, usize>,
    /// What hosts start without.
    pub missing_disk: Option<String>,
    pub moved_journal: Option<String>,
    /// The hosts that boot from copies of their directories.
    pub copies: Vec<HostId>,
    /// The hosts that boot at a second address.
    pub elsewhere: Vec<HostId>,
    pub limits: control::Config,
    pub transport: transport::Config,
    pub caller: Caller,
    pub hosts: BTreeMap<HostId, Host>,
    pub disks: BTreeMap<HostId, Disk>,
    /// Versions by path, 0 where not listed. `None` is a file that does not exist.
    pub files: BTreeMap<String, Option<u64>>,
    /// Paths whose next read finds that a writer has been there.
    pub touched: BTreeSet<String>,
    /// Paths that have a writer for good, and how long their digests take.
    pub written: BTreeMap<String, Nanos>,
    /// Paths that may have lost pages unseen until then, or else until they are opened. No proof rules that out.
    pub doubted: BTreeMap<String, Option<Nanos>>,
    /// How long a second read takes, and the rank of each that was asked for.
    pub sum_time: Nanos,
    pub second_reads: Vec<u64>,
    /// Paths whose openings take so long to begin.
    pub queued: BTreeMap<String, Nanos>,
    /// Paths whose checks find other bytes in the last part alone.
    pub last_changed: BTreeSet<String>,
    /// By host and token, each opening's path, and the version that it gives unless it was checked.
    openings: BTreeMap<(HostId, u64), (String, u64, bool)>,
    /// By host and token, what a second read finds.
    summed: BTreeMap<(HostId, u64), SourceInfo>,
    /// By host and token, the saved copies that are open as sources.
    supplies: BTreeMap<(HostId, u64), Vec<SavedCopy>>,
    /// How often sources were read for their digests.
    pub checks: u32,
    /// That of the last opening which had no sum.
    pub history: Option<io::History>,
    /// The check of a source with so many parts never ends.
    pub hung_check: Option<u32>,
    /// Copies that cannot be read.
    pub unreadable: BTreeSet<FlowKey>,
    pub reread_time: Nanos,
    /// Hosts whose probes never end.
    pub hung_disks: BTreeSet<HostId>,
    /// Hosts whose sources never open.
    pub hung: BTreeSet<HostId>,
    pub flow_bytes: u64,
    pub network: Network<Input>,
    /// May make up a packet to arrive just before each real one.
    pub forger: Option<Forger>,
    pub clock_jumps: BTreeMap<HostId, i64>,
    /// Stores know a flow's digest only once they have read it again, as after a restart.
    pub digests_need_a_read: bool,
    /// The disks of limited size, whose hosts hear of each change in their free space.
    pub capacities: BTreeMap<HostId, u64>,
    /// The disks of limited rate: their bytes a second, and when they will have written all.
    pub paces: BTreeMap<HostId, (u64, Nanos)>,
    /// The hosts whose records take so much longer to sync.
    pub record_times: BTreeMap<HostId, Nanos>,
    /// Where and when a record's sync was waited for. Records of one instant share theirs.
    pub awaited_syncs: BTreeSet<(HostId, Nanos)>,
    /// Every control datagram sent.
    pub datagrams: Vec<Vec<u8>>,
    /// Each host that reported an unknown message, its peer, and whether it was the sender.
    pub unknown: BTreeSet<(HostId, HostId, bool)>,
    pub disputed: BTreeSet<CoflowId>,
    /// The records that each host has written since its last sync.
    unsynced: BTreeMap<HostId, Vec<Overwrite>>,
    replies: BTreeMap<u64, Response>,
    /// When each host last asked to be woken, by host and by time. Some may be down.
    wake_of: BTreeMap<HostId, Nanos>,
    wakes: BTreeSet<(Nanos, HostId)>,
    counter: u64,
    rng: fastrand::Rng,
}

impl Cluster {
    pub fn new(hosts: HostId) -> Self {
        Self::with(hosts, control::Config::default())
    }

    pub fn with(hosts: HostId, limits: control::Config) -> Self {
        let transport = transport::Config::new(Policy::FifoTiers, 1 << 30, 8972);
        let mut cluster = Self::starting(hosts, limits, transport);
        cluster.sleep(SECOND);
        cluster
    }

    /// With as many groups as daemons have.
    pub fn with_all_groups(hosts: HostId) -> Self {
        Self::with_groups(hosts, Groups::STANDARD)
    }

    pub fn with_groups(hosts: HostId, groups: Groups) -> Self {
        let mut cluster = Self::new(0);
        cluster.groups = groups;
        cluster.found(hosts);
        cluster.sleep(SECOND);
        cluster
    }

    /// Hosts that have yet to hear from each other.
    pub fn starting(hosts: HostId, limits: control::Config, transport: transport::Config) -> Self {
        let mut cluster = Self {
            now: 0,
            list: (0..hosts).collect(),
            rack_size: None,
            groups: GROUPS,
            first: Arc::default(),
            unstarted: BTreeSet::new(),
            listed: BTreeMap::new(),
            writes_left: BTreeMap::new(),
            missing_disk: None,
            moved_journal: None,
            copies: Vec::new(),
            elsewhere: Vec::new(),
            limits,
            transport,
            caller: Caller::default(),
            hosts: BTreeMap::new(),
            disks: BTreeMap::new(),
            files: BTreeMap::new(),
            touched: BTreeSet::new(),
            written: BTreeMap::new(),
            doubted: BTreeMap::new(),
            sum_time: 0,
            second_reads: Vec::new(),
            queued: BTreeMap::new(),
            record_times: BTreeMap::new(),
            last_changed: BTreeSet::new(),
            openings: BTreeMap::new(),
            summed: BTreeMap::new(),
            supplies: BTreeMap::new(),
            checks: 0,
            history: None,
            hung_check: None,
            hung_disks: BTreeSet::new(),
            reread_time: SYNC,
            unreadable: BTreeSet::new(),
            hung: BTreeSet::new(),
            flow_bytes: FLOW_BYTES,
            network: Network::new(HOP, 1),
            forger: None,
            clock_jumps: BTreeMap::new(),
            digests_need_a_read: false,
            capacities: BTreeMap::new(),
            paces: BTreeMap::new(),
            awaited_syncs: BTreeSet::new(),
            datagrams: Vec::new(),
            unknown: BTreeSet::new(),
            disputed: BTreeSet::new(),
            unsynced: BTreeMap::new(),
            replies: BTreeMap::new(),
            wake_of: BTreeMap::new(),
            wakes: BTreeSet::new(),
            counter: 0,
            rng: fastrand::Rng::with_seed(1),
        };
        cluster.found(hosts);
        cluster
    }

    /// Starts so many hosts, in a cluster that had none.
    pub fn found(&mut self, hosts: HostId) {
        if hosts > 0 {
            let machines = (0..hosts).map(|host| (host, self.machine(host)));
            self.first = Arc::new(Chain::found_with(self.groups, machines));
        }
        (self.list, self.unstarted) = ((0..hosts).collect(), (0..hosts).collect());
        (0..hosts).for_each(|host| self.boot(host));
    }

    pub fn machine(&self, host: HostId) -> Machine {
        let rack = self.rack_size.map(|size| format!("r{}", host / size));
        let mut machine = Machine::imagined(host, rack);
        if self.elsewhere.contains(&host) {
            machine.address.set_port(1);
        }
        machine
    }

    /// Has an operator make these changes at once, at the last listed host that is up.
    #[track_caller]
    pub fn propose_all(&mut self, changes: impl IntoIterator<Item = Change>) {
        let is_up = |host: &&HostId| self.hosts.get(host).is_some_and(|it| it.is_confirmed());
        let at = *self.list.iter().rfind(is_up).expect("some host is up");
        let call = |change| Call::Propose(Proposal::Change(change));
        let start = |change| self.start(at, CoflowId([0; 16]), call(change));
        for request in Vec::from_iter(changes.into_iter().map(start)) {
            let response = self.finish(request);
            assert!(!matches!(response, Response::Error(_)), "{response:?}");
        }
    }

    #[track_caller]
    pub fn propose(&mut self, change: Change) {
        self.propose_all([change]);
    }

    #[track_caller]
    pub fn join(&mut self, host: HostId, stable: bool) {
        let machine = self.machine(host);
        self.propose(Change::Join {
            host,
            machine,
            stable,
        });
        self.list = self.list.iter().copied().chain([host]).collect();
    }

    pub fn boot(&mut self, host: HostId) {
        self.kill(host);
        let mut config = control::HostConfig {
            host,
            address: Some(self.machine(host).address),
            first: self.unstarted.remove(&host).then(|| self.first.clone()),
            contacts: self.list.iter().copied().filter(|&it| it != host).collect(),
            groups: self.groups,
            chains: Default::default(),
            transport: self.transport.clone(),
            control: self.limits.clone(),
        };
        let disk = self.disks.entry(host).or_default().clone();
        if let Some(first) = self.listed.get(&host)
            && let Ok(Past::Listed(_)) = check_boot(&Vec::from_iter(disk.records.clone()))
        {
            config.first = Some(first.clone());
        }
        let mut boot = Boot {
            now: self.now,
            unix_nanos: self.wall(host),
            seed: self.rng.u64(..),
            records: disk.records.into_iter().collect(),
            flows: disk.flows.into_values().collect(),
            founding: false,
            missing_disk: self.missing_disk.clone(),
            moved_journal: self.moved_journal.clone(),
            is_copy: self.copies.contains(&host),
        };
        boot.add_names(&disk.names);
        self.hosts.insert(host, Host::new(config, boot));
        self.report_space(host);
        self.drain(host);
    }

    fn wall(&self, host: HostId) -> Nanos {
        (EPOCH + self.now).strict_add_signed(*self.clock_jumps.get(&host).unwrap_or(&0))
    }

    pub fn kill(&mut self, host: HostId) {
        self.hosts.remove(&host);
        self.network.forget(host);
        self.unsynced.remove(&host);
    }

    /// Kills the host, and takes back the records that it has not seen synced.
    pub fn cut_power(&mut self, host: HostId) {
        let records = &mut self.disks.entry(host).or_default().records;
        for (key, before, _) in self.unsynced.remove(&host).into_iter().flatten().rev() {
            match before {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
        self.kill(host);
    }

    /// Restarts a host with an empty disk.
    pub fn replace(&mut self, host: HostId) {
        self.disks.remove(&host);
        self.boot(host);
    }

    pub fn on<T>(&mut self, host: HostId, action: impl FnOnce(&mut Host, Nanos) -> T) -> T {
        let wall = self.wall(host);
        let running = self.hosts.get_mut(&host).expect("the host is up");
        running.handle_wall_clock(self.now, wall);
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

    pub fn take_reply(&mut self, request: u64) -> Option<Response> {
        self.replies.remove(&request)
    }

    pub fn finish(&mut self, request: u64) -> Response {
        let limit = self.now + 600 * SECOND;
        loop {
            if let Some(response) = self.take_reply(request) {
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

    /// Makes a call that names sources, and waits for no sums.
    #[track_caller]
    pub fn ok_unbound(&mut self, host: HostId, id: CoflowId, call: Call) -> Status {
        let before = std::mem::replace(&mut self.caller.allows_unbound, true);
        let response = self.call(host, id, call);
        self.caller.allows_unbound = before;
        match response {
            Response::Status(status) | Response::Unbound(status, _) => status,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn submit_unbound(&mut self, host: HostId, batch: Batch) -> CoflowId {
        let id = self.id();
        self.ok_unbound(host, id, whole(batch));
        id
    }

    pub fn sleep(&mut self, span: Nanos) {
        let until = self.now + span;
        while self.step(until) {}
        self.now = until;
    }

    /// Runs the next event, unless there is none by then.
    pub fn step(&mut self, until: Nanos) -> bool {
        let is_up = |(_, host): &(Nanos, HostId)| self.hosts.contains_key(host);
        let input_at = self.network.next_at().unwrap_or(Nanos::MAX);
        match self.wakes.iter().copied().find(is_up) {
            Some((at, host)) if at < input_at && at <= until => {
                self.now = self.now.max(at);
                self.on(host, Host::handle_timeout);
            }
            _ if input_at <= until => {
                self.now = self.now.max(input_at);
                let (to, input) = self.network.poll(input_at).unwrap();
                if self.hosts.contains_key(&to) {
                    self.deliver(to, input);
                }
            }
            _ => return false,
        }
        true
    }

    fn receive(&mut self, from: HostId, to: HostId, packet: Packet) {
        let burst = match packet {
            Packet::Data(burst) => burst,
            Packet::Datagram(bytes) => {
                return self.on(to, |host, now| host.handle_datagram(now, from, &bytes));
            }
        };
        let Burst {
            header,
            length,
            offset,
            ..
        } = burst;
        let fresh = self.on(to, |host, now| host.handle_data(now, from, header, length));
        for (skip, piece) in fresh.iter().flat_map(Fresh::pieces) {
            let start = offset + u64::from(skip);
            let (source, _) = burst.cargo.parts(start..start + 1).next().unwrap();
            // The daemon slices the datagram by these.
            assert!(skip + piece.length <= length);
            // Wherever a host restarts, flows are so small that each is one piece.
            let (Piece { key, meta, .. }, durable) = (piece, piece.meta.length);
            let version = self
                .openings
                .get(&(from, source.token))
                .map_or(0, |opening| opening.1);
            let supply = self.supplies.get(&(from, source.token));
            let sums = supply.map_or(Some(sums_of(version)), |it| it[source.part as usize].1);
            let disk = self.disks.entry(to).or_default();
            disk.flows.insert(
                key,
                StoredFlow {
                    key,
                    meta,
                    durable,
                    sums,
                },
            );
            self.after_sync(to, Input::Saved(piece));
        }
    }

    fn deliver(&mut self, to: HostId, input: Input) {
        match input {
            Input::Packet(from, packet) => {
                if let Some(forged) = self.forger.as_mut().and_then(|forge| forge(&packet)) {
                    self.receive(from, to, forged);
                }
                self.receive(from, to, packet);
            }
            Input::Opened(token, result) => {
                self.on(to, |host, now| host.handle_source(now, token, result))
            }
            Input::Summed(token) => {
                let info = self.summed.remove(&(to, token));
                let info = info.filter(|_| self.read_source(to, token));
                self.on(to, |host, now| {
                    info.map(|it| host.handle_source(now, token, Ok(it)))
                });
            }
            Input::Persisted(token) => {
                let unsynced = self.unsynced.entry(to).or_default();
                if let Some(at) = unsynced.iter().position(|it| it.2 == Some(token)) {
                    unsynced.drain(..=at);
                }
                self.on(to, |host, now| host.handle_persisted(now, token))
            }
            Input::Saved(piece) => {
                let stored = self.disks[&to].flows.get(&piece.key);
                let mut sums = stored.and_then(|flow| flow.sums).unwrap_or(sums_of(0));
                sums.digest.take_if(|_| self.digests_need_a_read);
                self.on(to, |host, _| host.handle_whole(piece.key, sums));
                self.on(to, |host, now| host.handle_saved(now, piece));
                self.report_space(to);
            }
            Input::Reread(key) => {
                let stored = self.disks[&to].flows.get(&key);
                let sums = stored
                    .and_then(|flow| flow.sums)
                    .filter(|_| !self.unreadable.contains(&key));
                self.on(to, |host, now| host.handle_reread(now, key, sums));
            }
            Input::Probed(ticket, number) => {
                let dead = &mut self.disks.entry(to).or_default().dead;
                let unread = Vec::from_iter(dead.extract_if(.., |it| it.ticket == ticket));
                self.on(to, |host, now| {
                    host.handle_probed(now, (ticket, number), unread)
                });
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

    fn after_sync(&mut self, host: HostId, input: Input) {
        let mut written = self.now;
        if let (Input::Persisted(_), Some(time)) = (&input, self.record_times.get(&host)) {
            written += time;
        }
        if let (Input::Saved(piece), Some((rate, idle_at))) = (&input, self.paces.get_mut(&host)) {
            written = self.now.max(*idle_at) + u64::from(piece.length) * SECOND / *rate;
            *idle_at = written;
        }
        self.network.schedule(written + SYNC, host, input);
    }

    fn drain(&mut self, from: HostId) {
        for _ in 0..1_000_000 {
            let host = self.hosts.get_mut(&from).expect("the host is up");
            if let Some(output) = host.poll_output() {
                self.carry_out(from, output);
                continue;
            }
            let Some((to, packet)) = host.poll_packet(self.now) else {
                if let Some(at) = self.wake_of.remove(&from) {
                    self.wakes.remove(&(at, from));
                }
                if let Some(at) = host.next_wake() {
                    self.wake_of.insert(from, at);
                    self.wakes.insert((at, from));
                }
                return;
            };
            match &packet {
                Packet::Datagram(bytes) if bytes[0] == io::kind::CONTROL => {
                    self.datagrams.push(bytes.clone())
                }
                Packet::Datagram(_) => {}
                Packet::Data(burst) => {
                    assert!(burst.parts().all(|(_, bytes)| bytes.end <= self.flow_bytes));
                    if !burst.parts().all(|(source, _)| {
                        self.read_source(from, source.token) && self.read_saved(from, source)
                    }) {
                        continue;
                    }
                }
            }
            self.network.send(self.now, from, to, packet);
        }
        panic!("host {from} never runs out of work");
    }

    /// Returns false if the part is a saved copy that cannot be read.
    fn read_saved(&mut self, host: HostId, io::SourceRef { token, part }: io::SourceRef) -> bool {
        let key = self
            .supplies
            .get(&(host, token))
            .map(|it| it[part as usize].0);
        let is_sound = key.is_none_or(|key| {
            self.disks[&host].flows.contains_key(&key) && !self.unreadable.contains(&key)
        });
        if !is_sound {
            let error = Error::new(Code::DataLost, "?");
            self.hosts
                .get_mut(&host)
                .unwrap()
                .handle_source(self.now, token, Err(error));
        }
        is_sound
    }

    /// Returns false if the source's guard fails.
    fn read_source(&mut self, host: HostId, token: u64) -> bool {
        let Some((path, version, checked)) = self.openings.get_mut(&(host, token)) else {
            return true;
        };
        let now = self.files.get(path).copied().flatten().unwrap_or(0);
        if *checked || (*version == now && !self.touched.remove(path)) {
            *version = now;
            return true;
        }
        let (doubt, host) = (
            Error::new(Code::SourceChanged, "?"),
            self.hosts.get_mut(&host),
        );
        host.unwrap().handle_source(self.now, token, Err(doubt));
        false
    }

    /// A file as a read of it finds it.
    fn describe(&self, path: &str, version: u64, parts: u32) -> SourceInfo {
        let mut digests = vec![sums_of(version).digest.unwrap(); parts as usize];
        if let Some(last) = digests.last_mut()
            && self.last_changed.contains(path)
        {
            *last = last.plus(1.into());
        }
        SourceInfo {
            disk: Some(0),
            doubted_until: None,
            lengths: vec![self.flow_bytes; parts as usize],
            opening: self.now,
            files: vec![io::FileState {
                doubt: None,
                path: io::FileState::key(path),
                state: version,
                watch: None,
                assurance: match self.written.contains_key(path) {
                    true => io::Assurance::Nothing,
                    false => io::Assurance::Settled,
                },
                length: self.flow_bytes,
            }],
            digests,
        }
    }

    fn carry_out(&mut self, host: HostId, output: Output) {
        let disk = self.disks.entry(host).or_default();
        match output {
            Output::Persist { .. } if self.writes_left.get(&host) == Some(&0) => {}
            Output::Persist { key, value, token } => {
                self.writes_left.entry(host).and_modify(|left| *left -= 1);
                let before = match value {
                    Some(value) => disk.records.insert(key.clone(), value),
                    None => disk.records.remove(&key),
                };
                (self.unsynced.entry(host).or_default()).push((key, before, token));
                self.awaited_syncs.extend(token.map(|_| (host, self.now)));
                token
                    .into_iter()
                    .for_each(|token| self.after_sync(host, Input::Persisted(token)));
            }
            Output::Unknown { peer, sent } => _ = self.unknown.insert((host, peer, sent)),
            Output::OpenSaved { token, flows } => {
                let sums = |(key, _)| (key, disk.flows.get(&key).and_then(|it| it.sums));
                self.supplies
                    .insert((host, token), flows.into_iter().map(sums).collect());
            }
            Output::Disputed(id) => _ = self.disputed.insert(id),
            Output::Name(ticket, id) => _ = disk.names.insert(ticket, id),
            Output::AppendEmpty(piece) => self.after_sync(host, Input::Saved(piece)),
            Output::DiscardFlow(key) => _ = disk.flows.remove(&key),
            Output::Reread(key) => {
                (self.network).schedule(self.now + self.reread_time, host, Input::Reread(key))
            }
            Output::Probe(..) if self.hung_disks.contains(&host) => {}
            Output::Probe(ticket, number) => (self.network).schedule(
                self.now + MILLISECOND / 10,
                host,
                Input::Probed(ticket, number),
            ),
            Output::Discard(ticket) => {
                disk.flows.retain(|key, _| key.ticket != ticket);
                disk.away.retain(|key, _| key.ticket != ticket);
                disk.names.remove(&ticket);
                self.after_sync(host, Input::Freed);
            }
            Output::Reply { id, response } => assert!(self.replies.insert(id, response).is_none()),
            Output::OpenSource { .. } if self.hung.contains(&host) => {}
            Output::OpenSource {
                parts, check: true, ..
            } if self.hung_check == Some(parts) => {}
            Output::OpenSource {
                token,
                ref source,
                parts,
                late,
                check,
                writers,
                history,
                ..
            } if let Source::Partitioned { path, .. } = source.unwrapped() => {
                self.history = history.or(self.history);
                let digest_time = self.written.get(path).copied();
                let found = self.files.get(path).copied().unwrap_or(Some(0));
                let is_awaited = digest_time.is_some() && writers == Writers::Await;
                let Some(version) = found.filter(|_| !is_awaited) else {
                    let host = self.hosts.get_mut(&host).unwrap();
                    let missing = Error::new(Code::SourceMissing, path);
                    return match (late, is_awaited) {
                        (true, _) => host.handle_absent_source(self.now, token),
                        (_, true) => {}
                        _ => host.handle_source(self.now, token, Err(missing)),
                    };
                };
                let check = check || digest_time.is_some();
                self.openings
                    .insert((host, token), (path.clone(), version, check));
                self.checks += u32::from(check);
                let mut info = self.describe(path, version, parts);
                if let Some((history, until)) = history.zip(self.doubted.get(path)) {
                    info.doubted_until = Some(until.unwrap_or(self.now) as i64);
                    if history.excused_until.is_some() {
                        let error = Error::new(Code::SourceMissing, "it may have lost pages");
                        let host = self.hosts.get_mut(&host).unwrap();
                        return host.handle_source(self.now, token, Err(error));
                    }
                }
                if !check {
                    self.summed.insert((host, token), info.clone());
                    info.digests.clear();
                }
                match [digest_time, self.queued.get(path).copied()] {
                    [None, None] => (self.hosts.get_mut(&host).unwrap()).handle_source(
                        self.now,
                        token,
                        Ok(info),
                    ),
                    times => {
                        let at = self.now + times.into_iter().flatten().sum::<Nanos>();
                        (self.network).schedule(at, host, Input::Opened(token, Ok(info)));
                    }
                }
            }
            Output::SumSource { token, rank, .. } => {
                self.second_reads.push(rank);
                (self.network).schedule(self.now + self.sum_time, host, Input::Summed(token));
            }
            Output::OpenSource { .. } | Output::CloseSource { .. } | Output::Blame { .. } => {}
        }
    }
}

/// Of a flow from this version of a file. Every version has the same CRC.
pub fn sums_of(version: u64) -> Checksums {
    let digest = Some(u128::from(version).into());
    Checksums { crc32c: 7, digest }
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
