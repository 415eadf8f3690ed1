//! One machine: does for a [`Host`] what the daemon does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use rustc_hash::FxHashMap;
use tagflow_protocol::control::Stats;
use tagflow_protocol::control::membership::Proposal;
use tagflow_protocol::io::{Boot, Burst, Fresh, Output, SourceInfo, SourceRef};
use tagflow_protocol::request::{Call, Caller, Code, Error, Request, RequestId, Response};
use tagflow_protocol::transport::Counters;
use tagflow_protocol::{
    Checksums, CoflowId, FlowId, FlowKey, Host, HostConfig, HostId, MILLISECOND, Nanos, Ticket,
};

use super::disk::{Append, Disk, Done, Replica, digest_of};
use super::network::{Body, Packet, Port};
use super::origin::Origin;
use super::{Action, Bug, EPOCH_UNIX_NANOS, NEVER, Notice, Origins, SourceRequest, World};

/// A host with no chain asks so many of the first hosts.
const MOST_SEEDS: usize = 32;
const LONG_RECORD_BYTES: usize = 16 << 10;
const DISK: &str = "/data";
/// Room on a disk that is not full.
const FREE_BYTES: u64 = 1 << 60;
/// What a paused process's socket holds before it drops packets.
const SOCKET_PACKETS: usize = 256;
/// A host that asks to be woken this often at one instant would hang a daemon too.
const MOST_WAKES_AT_ONCE: u32 = 100_000;

/// The longest that it takes to read a copy again.
const REREAD: Nanos = 50 * MILLISECOND;
const PROBE: Nanos = MILLISECOND;

const SUMMED_BYTES_PER_NANO: u64 = 4;

/// A scenario's answer to a [`SourceRequest`].
#[derive(Debug)]
pub struct Opened {
    pub coflow: u32,
    /// The flow to the first receiver.
    pub first: FlowId,
    pub version: u32,
    pub lengths: Vec<u64>,
    /// So it is read for its digests first.
    pub has_writer: bool,
    /// It may have lost pages unseen, at any time until now.
    pub is_doubted: bool,
}

/// Something for a host to handle, which waits while the host is paused.
#[derive(Debug)]
pub enum Input {
    Packet(Packet),
    Request(RequestId, Box<Request>),
    Abandon(RequestId),
    Source(u64, Box<Result<Opened, Error>>),
    /// The boot with this number has read a source a second time.
    Summed(u32, u64),
    Damage(FlowKey),
    /// The boot with this number has read a copy again.
    Reread(u32, FlowKey),
    /// Or has probed its disks, for this ticket and number.
    Probed(u32, Ticket, u64),
    /// The disk has filled up, or been freed.
    Space,
    /// The disk has hung for the host timeout, or has answered.
    DiskHealth,
    AllDisksRead,
    Drain(bool),
    AcceptRestore,
    Move(bool),
}

enum SourceState {
    /// With whether its digests are wanted.
    Opening(Ticket, bool),
    /// With the lengths of its parts.
    Open(Origin, Vec<u64>),
    /// It was read for its digests, so later reads give whatever it has by then.
    Checked(Origin),
    /// Its parts are these copies on the disk.
    Saved(Vec<(FlowKey, u64)>),
    /// Touched or rewritten since it was opened, which the next read will notice.
    Changed,
}

/// What lasts from a boot to a crash.
pub struct Process {
    pub host: Host,
    /// The host's monotonic clock starts again at each boot.
    booted: Nanos,
    deadline: Nanos,
    sources: FxHashMap<u64, SourceState>,
    paused: Option<Vec<Input>>,
    /// When it first had reason to doubt each damaged copy.
    pub damage_found_at: FxHashMap<FlowKey, Nanos>,
}

#[derive(Clone, Copy)]
pub struct Counted {
    pub transport: Counters,
    pub control: Stats,
}

impl Process {
    fn counted(&self) -> Counted {
        Counted {
            transport: self.host.transport().counters(),
            control: self.host.stats(),
        }
    }
}

pub struct Node {
    pub id: HostId,
    /// Its disk is the one that the cluster was founded with, or a backup of that.
    pub is_founder: bool,
    /// Its directories are copies, and nobody has vouched for them yet.
    pub is_copy: bool,
    /// How late its control plane and its transport hear each other.
    pub lag: Nanos,
    /// How long the second read of a source waits for its turn.
    pub sum_delay: Nanos,
    pub process: Option<Process>,
    pub disk: Disk,
    /// What its host is told of [`Disk::is_in_doubt`].
    doubts_disk: Arc<AtomicBool>,
    pub port: Port,
    pub rng: Rng,
    pub clock_offset: i64,
    pub fail_next_sync: bool,

    pub boots: u32,
    /// What each process that has ended had counted.
    ended: Vec<Counted>,
    /// Counts the events that this node has scheduled, to break ties between them.
    pub(super) scheduled: u64,
    /// Timer events in the calendar, earliest last. One that turns out early is harmless, so a
    /// deadline that moves later costs nothing.
    timers: Vec<Nanos>,
    wakes_at_once: (Nanos, u32),
}

impl Node {
    pub fn new(id: HostId, is_founder: bool, disk: Disk, port: Port, rng: Rng) -> Self {
        Self {
            id,
            is_founder,
            is_copy: false,
            lag: 0,
            sum_delay: 0,
            process: None,
            disk,
            doubts_disk: Arc::default(),
            port,
            rng,
            clock_offset: 0,
            fail_next_sync: false,

            boots: 0,
            ended: Vec::new(),
            scheduled: 0,
            timers: Vec::new(),
            wakes_at_once: (0, 0),
        }
    }

    /// The host, unless it is down or paused.
    pub fn running(&self) -> Option<&Host> {
        let process = self.process.as_ref()?;
        process.paused.is_none().then_some(&process.host)
    }

    /// The counters of every boot, since a restart clears them.
    pub fn counted(&self) -> impl Iterator<Item = Counted> {
        (self.ended.iter().copied()).chain(self.process.as_ref().map(Process::counted))
    }

    /// Whether it still waits for an answer to this request.
    pub fn is_opening(&self, request: &SourceRequest) -> bool {
        self.boots == request.boot
            && self
                .process
                .as_ref()
                .is_some_and(|it| it.sources.contains_key(&request.token))
    }

    pub fn open_sources(&self) -> usize {
        self.process
            .as_ref()
            .map_or(0, |process| process.sources.len())
    }

    /// Notes that the source whose first flow is `first` has been touched, and is in this version.
    pub fn change_source(&mut self, coflow: u32, first: FlowId, version: u32) {
        for source in self
            .process
            .iter_mut()
            .flat_map(|process| process.sources.values_mut())
        {
            let is_it = |origin: &Origin| (origin.coflow, origin.flow) == (coflow, first);
            match source {
                SourceState::Open(origin, _) if is_it(origin) => *source = SourceState::Changed,
                SourceState::Checked(origin) if is_it(origin) => origin.version = version,
                _ => {}
            }
        }
    }

    pub fn is_awake(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.paused.is_none())
    }

    pub fn unix_nanos(&self, now: Nanos) -> u64 {
        (EPOCH_UNIX_NANOS + now).saturating_add_signed(self.clock_offset)
    }
}

impl World {
    pub fn has_bug(&self, bug: Bug) -> bool {
        self.setup.has_bug(bug)
    }

    /// Starts a host that is down.
    pub fn boot(&mut self, id: HostId) {
        let (now, setup) = (self.now, &self.setup);
        let node = &mut self.nodes[setup.index_of(id)];
        let mut transport = setup.transport_of(id);
        transport.progress_delay =
            Rng::with_seed(setup.seed ^ u64::from(id)).u64(..=setup.most_stale);
        let mut config = HostConfig {
            address: None,
            host: id,
            first: node.is_founder.then(|| setup.first.clone()),
            contacts: setup
                .first
                .active()
                .iter()
                .copied()
                .take(MOST_SEEDS)
                .collect(),
            groups: setup.first.groups(),
            chains: setup.chains.clone(),
            transport,
            control: setup.control.clone(),
        };
        if setup.has_bug(Bug::LeasesCompleteCoflows) {
            config.control.complete_lease = Some(config.control.lease);
        }
        if setup.has_bug(Bug::NeverSyncsRecords) {
            node.disk.image.records.clear();
        }
        let mut flows = node.disk.image.recover();
        self.notices.push_back((id, Notice::Booted(flows.clone())));
        if setup.has_bug(Bug::ForgetsStoredFlows) {
            flows.clear();
        }
        let mut boot = Boot {
            now: 0,
            unix_nanos: node.unix_nanos(now),
            seed: node.rng.u64(..),
            records: (node.disk.image.records.iter())
                .map(|(key, value)| (key.clone(), value.to_vec()))
                .collect(),
            flows,
            founding: !setup.meets_at_start && now == 0 && node.boots == 0,
            missing_disk: node.disk.unmounted.as_ref().map(|_| DISK.into()),
            moved_journal: None,
            is_copy: node.is_copy,
        };
        boot.add_names(&node.disk.image.names);
        let mut host = Host::new(config, boot);
        host.set_lag(node.lag);
        let doubts = node.doubts_disk.clone();
        host.consult_on_disks(Box::new(move |_| {
            doubts
                .load(Relaxed)
                .then(|| (DISK.into(), "cannot be read".into()))
        }));
        node.boots += 1;
        node.process = Some(Process {
            host,
            booted: now,
            deadline: NEVER,
            sources: FxHashMap::default(),
            paused: None,
            damage_found_at: FxHashMap::default(),
        });
        self.input(id, Input::Space);
        self.report_unmounted_flows(id);
    }

    /// What a running host that moves its flows tells an operator who waits for that.
    pub fn unmoved_coflows(&self, id: HostId) -> Option<u64> {
        let count = self.node(id).running()?.stats().coflows_unmoved?;
        Some(count * u64::from(!self.setup.has_bug(Bug::LeavesAtOnce)))
    }

    /// Has a disk fail, or work again.
    pub fn change_disk(&mut self, id: HostId, change: impl FnOnce(&mut Disk)) {
        let is_told = !self.setup.has_bug(Bug::TrustsFailedDisks);
        let node = self.node_mut(id);
        change(&mut node.disk);
        node.doubts_disk
            .store(is_told && node.disk.is_in_doubt(), Relaxed);
    }

    pub fn report_unmounted_flows(&mut self, id: HostId) {
        for key in self.node(id).disk.unmounted.clone().into_iter().flatten() {
            self.input(id, Input::Damage(key));
        }
    }

    /// Cuts a host's power.
    pub fn crash(&mut self, id: HostId) {
        let node = &mut self.nodes[self.setup.index_of(id)];
        node.is_copy &= node.process.as_ref().is_none_or(|it| it.host.is_copy());
        node.ended
            .extend(node.process.take().map(|process| process.counted()));
        let survivors = node.disk.crash(&mut node.rng).into_iter();
        self.notices
            .extend(survivors.map(|written| (id, Notice::Written(written))));
        self.notices.push_back((id, Notice::Crashed));
    }

    pub fn set_quantum(&mut self, id: HostId, bytes: u32) {
        if let Some(process) = self
            .node_mut(id)
            .process
            .as_mut()
            .filter(|process| process.paused.is_none())
        {
            process.host.transport_mut().set_quantum(bytes);
            self.drain(id);
        }
    }

    pub fn pause(&mut self, id: HostId) {
        if let Some(process) = &mut self.node_mut(id).process {
            process.paused.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, id: HostId) {
        for input in self.unpause(id) {
            self.input(id, input);
        }
    }

    /// Returns what the host has missed.
    pub(super) fn unpause(&mut self, id: HostId) -> Vec<Input> {
        let process = self.node_mut(id).process.as_mut();
        let backlog = process.and_then(|process| process.paused.take());
        self.arm(id);
        backlog.unwrap_or_default()
    }

    /// Makes an operator's call for a change of the chain.
    pub fn propose(&mut self, id: HostId, request_id: RequestId, proposal: Proposal) {
        let request = Request {
            coflow: CoflowId([0; 16]),
            caller: Caller {
                operator: true,
                ..Caller::default()
            },
            call: Call::Propose(proposal),
        };
        self.input(id, Input::Request(request_id, Box::new(request)));
    }

    /// Hands something to a host. One that is down never hears of it.
    pub fn input(&mut self, id: HostId, input: Input) {
        let node = &mut self.nodes[self.setup.index_of(id)];
        let unix_nanos = node.unix_nanos(self.now);
        let Some(process) = &mut node.process else {
            return;
        };
        if let Some(backlog) = &mut process.paused {
            // Stolen time stops the network's threads too, and their buffers are large.
            let has_room = backlog.len() < SOCKET_PACKETS || self.setup.mix.stolen.is_some();
            if has_room || !matches!(input, Input::Packet(_)) {
                backlog.push(input);
            }
            return;
        }
        let (host, now) = (&mut process.host, self.now - process.booted);
        match input {
            Input::Packet(Packet {
                from, body, spread, ..
            }) => match body {
                Body::Datagram(bytes) => host.handle_datagram(now, from, &bytes),
                Body::Data {
                    header,
                    length,
                    origins,
                } => {
                    let fresh = host.handle_data(now, from, header, length);
                    for (skip, piece) in fresh.iter().flat_map(Fresh::pieces) {
                        let origin = origins.of_piece(skip, piece.length);
                        let append = Append {
                            piece,
                            origin: Some(origin),
                        };
                        node.disk.append(self.now, self.now - spread, append);
                        if self.setup.has_bug(Bug::AcknowledgesBeforeSync) {
                            let digest = Some(digest_of(piece.meta.length, Some(origin.version)));
                            host.handle_whole(piece.key, Checksums { crc32c: 0, digest });
                            host.handle_saved(now, piece);
                        }
                    }
                }
            },
            Input::Request(_, request)
                if matches!(request.call, Call::Hold) && self.setup.has_bug(Bug::DropsHolds) => {}
            Input::Request(request_id, request) => {
                host.handle_wall_clock(now, unix_nanos);
                host.handle_request(now, request_id, *request);
            }
            Input::Abandon(request_id) => host.abandon_request(request_id),
            Input::Source(token, result) => process.source_opened(now, token, *result),
            Input::Summed(boot, token) if boot == node.boots => process.source_summed(now, token),
            Input::Summed(..) => {}
            Input::Drain(draining) => host.set_draining(draining),
            Input::AcceptRestore => host.handle_restore_accepted(now),
            Input::Move(is_moving) => host.set_moving(now, is_moving),
            Input::Damage(key) => host.handle_damage(now, key),
            Input::Reread(..) | Input::Probed(..) if node.disk.hangs => {
                return self.schedule(id, self.now + REREAD, id, Action::Input(input));
            }
            Input::Reread(boot, key) if boot == node.boots => {
                let sums = node
                    .disk
                    .image
                    .reread(key)
                    .filter(|_| node.disk.reaches(key));
                host.handle_reread(now, key, sums)
            }
            Input::Probed(boot, ticket, number) if boot == node.boots => {
                host.handle_probed(now, (ticket, number), node.disk.unreached(ticket))
            }
            Input::Reread(..) | Input::Probed(..) => {}
            Input::DiskHealth => {
                host.handle_disk_fault(now, node.disk.hangs.then(|| "no write ends".into()))
            }
            Input::AllDisksRead => host.handle_all_disks_read(now),
            Input::Space => {
                host.handle_free_space(now, if node.disk.full { 0 } else { FREE_BYTES })
            }
        }
        self.drain(id);
    }

    pub(super) fn timer(&mut self, id: HostId) {
        let node = &mut self.nodes[self.setup.index_of(id)];
        node.timers.pop();
        let unix_nanos = node.unix_nanos(self.now);
        let Some(process) = node
            .process
            .as_mut()
            .filter(|process| process.paused.is_none())
        else {
            return;
        };
        let syncs = node.disk.next_deadline() <= self.now;
        if syncs && std::mem::take(&mut node.fail_next_sync) {
            self.crash(id);
            return self.boot(id);
        } else if !syncs && process.deadline > self.now {
            return self.arm(id);
        }
        let now = self.now - process.booted;
        while let Some(done) = node.disk.poll(self.now) {
            match done {
                Done::Record(token) => process.host.handle_persisted(now, token),
                Done::Piece(piece, written) => {
                    self.notices
                        .extend(written.map(|written| (id, Notice::Written(written))));
                    let whole = written.filter(|written| written.whole);
                    let replica = whole.and_then(|_| node.disk.image.replica(piece.key));
                    if let Some(sums) = replica.and_then(Replica::sums) {
                        process.host.handle_whole(piece.key, sums);
                    }
                    if !self.setup.has_bug(Bug::AcknowledgesBeforeSync) {
                        process.host.handle_saved(now, piece);
                    }
                }
            }
        }
        if process.deadline <= self.now {
            let (at, wakes) = &mut node.wakes_at_once;
            (*at, *wakes) = (self.now, if *at == self.now { *wakes + 1 } else { 0 });
            assert!(
                *wakes < MOST_WAKES_AT_ONCE,
                "host {id} never gets past its deadline"
            );
            process.host.handle_wall_clock(now, unix_nanos);
            process.host.handle_timeout(now);
        }
        self.drain(id);
    }

    /// Does all that the host asks for, then lets it sleep.
    fn drain(&mut self, id: HostId) {
        let index = self.setup.index_of(id);
        while let Node {
            process: Some(process),
            port,
            disk,
            ..
        } = &mut self.nodes[index]
        {
            if let Some(output) = process.host.poll_output() {
                self.carry_out(id, output);
                continue;
            }
            let now = self.now - process.booted;
            if port.is_backed_up(self.now, || process.host.transport().most_unsent()) {
                process.host.transport_mut().hold_uplink(now);
            }
            if let Some((to, bytes)) = process.host.poll_datagram(now) {
                self.send(id, to, Body::Datagram(bytes));
            } else if let Some(burst) = process.host.poll_burst(now) {
                if let Some(origins) = process.read(now, &burst, disk) {
                    self.send_burst(id, burst, origins);
                }
            } else if let Some(output) = process.host.poll_output() {
                self.carry_out(id, output);
            } else {
                let asleep = self.setup.has_bug(Bug::SleepsAfterRestart) && process.booted > 0;
                let deadlines = [process.host.next_deadline(), process.host.next_burst()];
                let deadline = deadlines.into_iter().flatten().min().filter(|_| !asleep);
                process.deadline = deadline.unwrap_or(NEVER).saturating_add(process.booted);
                return self.arm(id);
            }
        }
    }

    fn carry_out(&mut self, id: HostId, output: Output) {
        let (now, node) = (self.now, &mut self.nodes[self.setup.index_of(id)]);
        let Some(process) = &mut node.process else {
            return;
        };
        let notice = match output {
            Output::Persist { key, value, token } => {
                let value = value.map(|bytes| share(&mut self.long_record, bytes));
                return node.disk.persist(now, key, value, token);
            }
            Output::Name(ticket, id) => return node.disk.name(ticket, id),
            Output::AppendEmpty(piece) => {
                return node.disk.append(
                    now,
                    now,
                    Append {
                        piece,
                        origin: None,
                    },
                );
            }
            Output::OpenSaved { token, flows } => {
                process.sources.insert(token, SourceState::Saved(flows));
                return;
            }
            Output::CloseSource { token } => {
                process.sources.remove(&token);
                return;
            }
            Output::Reread(key) => {
                if node.disk.image.replica(key).is_some_and(|it| it.damaged) {
                    process.damage_found_at.entry(key).or_insert(now);
                }
                let (at, input) = (now + node.rng.u64(..REREAD), Input::Reread(node.boots, key));
                return self.schedule(id, at, id, Action::Input(input));
            }
            Output::Probe(ticket, number) => {
                let input = Input::Probed(node.boots, ticket, number);
                return self.schedule(id, now + PROBE, id, Action::Input(input));
            }
            Output::DiscardFlow(key) => {
                let sound = node.disk.discard(now, key.ticket, Some(key.flow));
                Notice::Discarded(key.ticket, Some(key.flow), sound)
            }
            Output::Discard(_) if self.setup.has_bug(Bug::NeverDeletes) => return,
            Output::Discard(ticket) => {
                Notice::Discarded(ticket, None, node.disk.discard(now, ticket, None))
            }
            Output::OpenSource {
                token,
                ticket,
                source,
                parts,
                late,
                check,
                history,
                ..
            } => {
                if late {
                    (process.host).handle_absent_source(now - process.booted, token);
                }
                process
                    .sources
                    .insert(token, SourceState::Opening(ticket, check));
                let request = SourceRequest {
                    token,
                    boot: node.boots,
                    ticket,
                    source,
                    parts,
                    late,
                    history,
                };
                Notice::OpenSource(Box::new(request))
            }
            Output::SumSource { token, .. } => {
                let bytes = match process.sources.get(&token) {
                    Some(SourceState::Open(_, lengths)) => lengths.iter().sum(),
                    _ => 0,
                };
                let at = now + bytes / SUMMED_BYTES_PER_NANO + node.sum_delay;
                let input = Input::Summed(node.boots, token);
                return self.schedule(id, at, id, Action::Input(input));
            }
            Output::Blame { .. } | Output::Disputed(_) | Output::Unknown { .. } => return,
            Output::Reply {
                id,
                response: Response::Error(loss),
            } if loss.code == Code::DataLost && node.disk.is_in_doubt() => {
                let doubt = Error::new(Code::Unavailable, loss.message);
                Notice::Reply(id, Box::new(Response::Error(doubt)))
            }
            Output::Reply { id, response } => Notice::Reply(id, Box::new(response)),
        };
        self.notices.push_back((id, notice));
    }

    fn arm(&mut self, id: HostId) {
        let node = &mut self.nodes[self.setup.index_of(id)];
        let deadline = node
            .process
            .as_ref()
            .map_or(NEVER, |process| process.deadline);
        let at = deadline.min(node.disk.next_deadline()).max(self.now);
        if at < node.timers.last().copied().unwrap_or(NEVER) {
            node.timers.push(at);
            self.schedule(id, at, id, Action::Timer);
        }
    }

    /// Answers a request for a source, unless the process that made it has died.
    pub fn open_source(
        &mut self,
        id: HostId,
        request: &SourceRequest,
        result: Result<Opened, Error>,
    ) {
        if self.node(id).boots == request.boot {
            self.input(id, Input::Source(request.token, Box::new(result)));
        }
    }
}

/// The bytes of a record. Hosts that store the same long one in turn hold one copy.
fn share(long_record: &mut Arc<[u8]>, bytes: Vec<u8>) -> Arc<[u8]> {
    if bytes.len() < LONG_RECORD_BYTES {
        return bytes.into();
    } else if **long_record != *bytes {
        *long_record = bytes.into();
    }
    long_record.clone()
}

fn describe(version: u32, lengths: Vec<u64>, is_summed: bool) -> SourceInfo {
    let digests = lengths.iter().filter(|_| is_summed);
    SourceInfo {
        disk: Some(0),
        doubted_until: None,
        digests: digests
            .map(|&length| digest_of(length, Some(version)))
            .collect(),
        lengths,
        // As long on the wire as the daemon's.
        opening: u64::from(version) | 1 << 32,
        files: Vec::new(),
    }
}

fn changed() -> Error {
    Error::new(
        Code::SourceChanged,
        "the source changed while it was being read",
    )
}

impl Process {
    fn source_opened(&mut self, now: Nanos, token: u64, result: Result<Opened, Error>) {
        let Some(&SourceState::Opening(ticket, check)) = self.sources.get(&token) else {
            return;
        };
        let info = result.map(|opened| {
            let origin = Origin {
                coflow: opened.coflow,
                salt: ticket.salt,
                flow: opened.first,
                version: opened.version,
                offset: 0,
            };
            let is_summed = check || opened.has_writer;
            let state = match is_summed {
                true => SourceState::Checked(origin),
                false => SourceState::Open(origin, opened.lengths.clone()),
            };
            self.sources.insert(token, state);
            SourceInfo {
                doubted_until: opened.is_doubted.then_some(now as i64),
                ..describe(opened.version, opened.lengths, is_summed)
            }
        });
        if info.is_err() {
            self.sources.remove(&token);
        }
        self.host.handle_source(now, token, info);
    }

    fn source_summed(&mut self, now: Nanos, token: u64) {
        let result = match self.sources.get(&token) {
            Some(SourceState::Open(origin, lengths)) => {
                Ok(describe(origin.version, lengths.clone(), true))
            }
            Some(SourceState::Changed) => Err(changed()),
            _ => return,
        };
        self.host.handle_source(now, token, result);
    }

    fn read(&mut self, now: Nanos, burst: &Burst, disk: &Disk) -> Option<Origins> {
        let runs = burst.parts().map(|(source, bytes)| {
            let origin = Origin {
                offset: bytes.start,
                ..self.read_source(now, source, bytes.end, disk)?
            };
            Some((origin, (bytes.end - bytes.start) as u32))
        });
        runs.collect::<Option<_>>().map(Origins)
    }

    fn read_source(
        &mut self,
        now: Nanos,
        source: SourceRef,
        end: u64,
        disk: &Disk,
    ) -> Option<Origin> {
        match *self.sources.get(&source.token)? {
            SourceState::Open(mut origin, _) | SourceState::Checked(mut origin) => {
                origin.flow.index += source.part;
                Some(origin)
            }
            SourceState::Saved(ref flows) => {
                let (key, _) = flows[source.part as usize];
                let replica = disk.image.replica(key).filter(|_| disk.reaches(key));
                let origin = replica.and_then(|it| it.read(end));
                if origin.is_none() {
                    let error = Error::new(Code::DataLost, "the copy cannot be read");
                    self.host.handle_source(now, source.token, Err(error));
                }
                origin
            }
            SourceState::Opening(..) => None,
            SourceState::Changed => {
                self.host.handle_source(now, source.token, Err(changed()));
                None
            }
        }
    }
}
