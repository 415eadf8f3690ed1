//! Control planes on a network that loses datagrams, with disks that lose what was not synced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::*;
use crate::control::config::Config;
use crate::control::{HostConfig, Plane};
use crate::io::{Boot, Output};
use crate::request::{Call, Caller, Error, Request, Response};
use crate::{CoflowId, MILLISECOND, Nanos, SECOND};

const DELAY: Nanos = MILLISECOND;
const SYNC: Nanos = 3 * MILLISECOND;
pub const EVICT_AFTER: Nanos = 20 * SECOND;

pub type Disk = BTreeMap<Vec<u8>, Vec<u8>>;

enum Event {
    Datagram(HostId, Vec<u8>),
    /// A write reaches the disk, unless its boot has ended.
    Write(u64, Vec<u8>, Option<Vec<u8>>, Option<u64>),
    Wake,
}

#[derive(Default)]
pub struct Node {
    plane: Option<Plane>,
    boots: u64,
    wakes_at: Option<Nanos>,
    pub disk: Disk,
}

pub struct Network {
    pub now: Nanos,
    pub nodes: BTreeMap<HostId, Node>,
    pub rng: fastrand::Rng,
    pub loss: f64,
    pub evict_after: Nanos,
    /// These hear each other, and nobody else.
    pub cut_off: BTreeSet<HostId>,
    pub datagrams: u64,
    pub first: Arc<Chain>,
    events: BTreeMap<(Nanos, u64), (HostId, Event)>,
    serial: u64,
    pub answers: BTreeMap<u64, Response>,
    /// The ID that some host has had at each epoch.
    history: BTreeMap<Epoch, u64>,
}

impl Network {
    /// Founds a cluster on empty disks, and gives it a token.
    pub fn new(seed: u64, hosts: u32) -> Self {
        let mut network = Self::unstarted(seed, hosts);
        for host in 0..hosts {
            network.start_from(host, Some(network.first.clone()));
        }
        network.change(0, Change::AddToken(TOKEN)).unwrap();
        network.run(5 * SECOND);
        network
    }

    pub fn unstarted(seed: u64, hosts: u32) -> Self {
        Self {
            now: 0,
            nodes: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            loss: 0.0,
            evict_after: EVICT_AFTER,
            cut_off: BTreeSet::new(),
            datagrams: 0,
            first: Arc::new(found(&vec![1; hosts as usize])),
            events: BTreeMap::new(),
            serial: 0,
            answers: BTreeMap::new(),
            history: BTreeMap::new(),
        }
    }

    pub fn start(&mut self, host: HostId) {
        self.start_from(host, None);
    }

    pub fn start_from(&mut self, host: HostId, first: Option<Arc<Chain>>) {
        self.crash(host);
        let node = self.nodes.entry(host).or_default();
        let config = HostConfig {
            address: None,
            host,
            first,
            contacts: Vec::from_iter(self.first.active().iter().copied().filter(|&it| it != host)),
            groups: self.first.groups(),
            chains: Default::default(),
            transport: crate::transport::Config::new(Default::default(), 1 << 30, 8_972),
            control: Config {
                evict_after: self.evict_after,
                ..Config::default()
            },
        };
        let boot = Boot {
            now: self.now,
            seed: self.rng.u64(..),
            records: node.disk.clone().into_iter().collect(),
            ..Boot::default()
        };
        node.plane = Some(Plane::new(config, boot));
        self.drain(host);
    }

    pub fn crash(&mut self, host: HostId) {
        let node = self.nodes.entry(host).or_default();
        (node.plane, node.wakes_at, node.boots) = (None, None, node.boots + 1);
    }

    pub fn live(&self) -> Vec<HostId> {
        let live = self.nodes.iter().filter(|(_, node)| node.plane.is_some());
        live.map(|(&host, _)| host).collect()
    }

    pub fn plane(&self, host: HostId) -> &Plane {
        self.nodes[&host].plane.as_ref().unwrap()
    }

    pub fn chain(&self, host: HostId) -> &Chain {
        self.plane(host).chain()
    }

    pub fn with(&mut self, host: HostId, event: impl FnOnce(&mut Plane, Nanos)) {
        if let Some(plane) = self.nodes.get_mut(&host).and_then(|it| it.plane.as_mut()) {
            event(plane, self.now);
            self.drain(host);
        }
    }

    pub fn ask(&mut self, host: HostId, proposal: Proposal) -> u64 {
        self.call(host, Call::Propose(proposal))
    }

    pub fn call(&mut self, host: HostId, call: Call) -> u64 {
        self.serial += 1;
        let request = Request {
            coflow: CoflowId([0; 16]),
            caller: Caller::default(),
            call,
        };
        let id = self.serial;
        self.with(host, |plane, now| plane.handle_request(now, id, request));
        id
    }

    pub fn answer(&mut self, id: u64) -> Option<Result<Arc<Chain>, Error>> {
        match self.answers.remove(&id)? {
            Response::Chain(chain) => Some(Ok(chain)),
            Response::Error(error) => Some(Err(error)),
            other => panic!("{other:?}"),
        }
    }

    pub fn propose(&mut self, host: HostId, proposal: Proposal) -> Result<Arc<Chain>, Error> {
        let id = self.ask(host, proposal);
        loop {
            self.run(10 * MILLISECOND);
            if let Some(answer) = self.answer(id) {
                return answer;
            }
        }
    }

    pub fn change(&mut self, host: HostId, change: Change) -> Result<Arc<Chain>, Error> {
        self.propose(host, Proposal::Change(change))
    }

    /// Admits a transient host by way of `seed`, and starts it.
    pub fn join(&mut self, seed: HostId, serial: u32) -> HostId {
        let chain = self.propose(seed, admit(serial, false)).unwrap();
        let host = chain
            .holder_of(Machine::imagined(serial, None).key)
            .unwrap()
            .0;
        self.start(host);
        host
    }

    pub fn run(&mut self, time: Nanos) {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|it| it.key().0 <= end) {
            let ((at, _), (host, event)) = next.remove_entry();
            self.now = at;
            let node = self.nodes.entry(host).or_default();
            match event {
                Event::Datagram(from, bytes) => {
                    self.with(host, |plane, now| plane.handle_datagram(now, from, &bytes))
                }
                Event::Write(boot, key, value, token) if boot == node.boots => {
                    match value {
                        Some(value) => node.disk.insert(key, value),
                        None => node.disk.remove(&key),
                    };
                    if let Some(token) = token {
                        self.with(host, |plane, now| plane.handle_persisted(now, token));
                    }
                }
                Event::Wake if node.wakes_at.take_if(|due| *due == at).is_some() => {
                    self.with(host, Plane::handle_timeout)
                }
                Event::Write(..) | Event::Wake => {}
            }
        }
        self.now = end;
    }

    fn drain(&mut self, host: HostId) {
        let (now, node) = (self.now, self.nodes.get_mut(&host).unwrap());
        let (plane, mut due) = (node.plane.as_mut().unwrap(), Vec::new());
        while let Some((to, bytes)) = plane.poll_datagram(now) {
            self.datagrams += 1;
            let is_cut = self.cut_off.contains(&host) != self.cut_off.contains(&to);
            if !is_cut && self.rng.f64() >= self.loss {
                due.push((now + DELAY, to, Event::Datagram(host, bytes)));
            }
        }
        while let Some(output) = plane.poll_output() {
            match output {
                Output::Persist { key, value, token } => due.push((
                    now + SYNC,
                    host,
                    Event::Write(node.boots, key, value, token),
                )),
                Output::Reply { id, response } => _ = self.answers.insert(id, response),
                _ => {}
            }
        }
        let Tip { epoch, id } = plane.chain().tip();
        let known = *self.history.entry(epoch).or_insert(id);
        assert_eq!(known, id, "host {host} has another epoch {epoch}");
        let deadline = plane.next_deadline().map(|at| at.max(now + 1_000));
        if let Some(at) = deadline.filter(|&at| node.wakes_at.is_none_or(|set| at < set)) {
            node.wakes_at = Some(at);
            due.push((at, host, Event::Wake));
        }
        for (at, to, event) in due {
            self.serial += 1;
            self.events.insert((at, self.serial), (to, event));
        }
    }

    /// Whether every running peer has the latest epoch that any host has had.
    pub fn is_level(&self) -> bool {
        let latest = self.history.last_key_value().map(|it| *it.0);
        let live = self.live();
        let Some(&lead) = live
            .iter()
            .find(|&&it| Some(self.chain(it).epoch()) == latest)
        else {
            return false;
        };
        let mut peers = live.into_iter().filter(|&it| self.chain(lead).is_peer(it));
        peers.all(|host| self.chain(host).tip() == self.chain(lead).tip())
    }
}
