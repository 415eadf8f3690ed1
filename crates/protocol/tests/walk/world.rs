//! One coflow, and the steps that can befall it. `S` and `R` each send a flow to `R`. Hosts 0 to 2 only keep records.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_protocol::control::membership::{Change, Groups};
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::request::{Call, Response};
use tagflow_protocol::reroute::{Move, Reroute};
use tagflow_protocol::*;

use crate::cluster::*;
use {Start::*, Step::*, Who::*};

pub const S: HostId = 3;
pub const R: HostId = 4;
pub const STAND_IN: HostId = 5;
pub const STEWARD: HostId = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Start {
    Open,
    Complete,
    Failed,
    Independent,
    TwoCopies,
    OpenTwoCopies,
}

pub const STARTS: [Start; 6] = [
    Open,
    Complete,
    Failed,
    Independent,
    TwoCopies,
    OpenTwoCopies,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    Sender,
    Receiver,
    /// Any other holder.
    Heir,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Drain(Who),
    Undrain(Who),
    /// These three act only on the host's word that it may stop.
    Leave(Who),
    SwitchOff(Who),
    Reinstall(Who),
    /// Another flow from `S` to `R`.
    Add,
    Seal,
    Cancel,
    Reroute,
    NewSteward,
    /// From then on, a flow takes 5 s to read back.
    SlowReads,
    /// For 10 s, and then until the end.
    Cut(Who),
    /// It restarts without the disk that has its flows, until the end.
    Unmount(Who),
    Restart(Who),
    /// These three never take a last copy. Nobody is told of the flipped bit.
    Destroy(Who),
    Wipe(Who),
    Flip(Who),
}

#[rustfmt::skip]
pub const STEPS: [Step; 23] = [
    Drain(Receiver), Undrain(Receiver), Leave(Sender), Leave(Receiver), Leave(Heir), SwitchOff(Receiver),
    Reinstall(Receiver), Add, Seal, Cancel, Step::Reroute, NewSteward, SlowReads, Cut(Receiver), Cut(Heir),
    Unmount(Receiver), Unmount(Heir), Destroy(Receiver), Destroy(Heir), Wipe(Receiver), Wipe(Heir),
    Flip(Receiver), Flip(Heir),
];

impl Step {
    pub fn may_follow(self, start: Start, steps: &[Self]) -> bool {
        let is_open =
            matches!(start, Open | Independent | OpenTwoCopies) && !steps.contains(&Cancel);
        !steps.contains(&self)
            && match self {
                Add => is_open && !steps.contains(&Seal),
                Seal | Cancel => is_open,
                Step::Reroute => start != Failed && !steps.contains(&Cancel),
                SlowReads => steps.is_empty(),
                _ => true,
            }
    }
}

pub struct World {
    pub c: Cluster,
    pub id: CoflowId,
    /// Each flow that some disk has had.
    pub saved: BTreeSet<FlowId>,
    cut: BTreeSet<HostId>,
    unmounted: BTreeMap<HostId, BTreeMap<FlowKey, StoredFlow>>,
    /// The hosts that have said that they may stop.
    drained: BTreeSet<HostId>,
    last: Option<Step>,
    has_added: bool,
}

impl World {
    pub fn new(start: Start) -> Self {
        let mut c = Cluster::with_groups(STEWARD + 1, Groups::few(2));
        let stable = false;
        c.propose_all((S..=STEWARD).map(|host| Change::SetStable { host, stable }));
        c.sleep(SECOND);
        for host in [0, 1, 2, S, STEWARD] {
            c.capacities.insert(host, FLOW_BYTES / 2);
            c.report_space(host);
        }
        c.caller.is_independent = start == Independent;
        c.caller.spare_copies = u8::from(start >= TwoCopies);
        let (id, number, batch) = (c.id(), 0, shuffle(&[S, R], &[R]));
        c.ok(STEWARD, id, open());
        c.ok(STEWARD, id, Call::Add { number, batch });
        c.sleep(3 * SECOND);
        match start {
            Complete | TwoCopies => {
                c.ok(STEWARD, id, Call::Seal);
                c.ok(STEWARD, id, Call::Wait);
            }
            Failed => _ = c.ok(STEWARD, id, Call::Cancel),
            Open | Independent | OpenTwoCopies => {}
        }
        let mut world = Self {
            c,
            id,
            saved: BTreeSet::new(),
            cut: BTreeSet::new(),
            unmounted: BTreeMap::new(),
            drained: BTreeSet::new(),
            last: None,
            has_added: false,
        };
        if matches!(start, Independent | TwoCopies) {
            world.lose_source(S);
            world.lose_source(R);
        }
        world.note_saved();
        world
    }

    fn lose_source(&mut self, host: HostId) {
        self.c.files.insert(format!("data-{host}"), None);
    }

    fn flows_on(&self, host: HostId) -> BTreeSet<FlowId> {
        let disks = self
            .unmounted
            .get(&host)
            .into_iter()
            .chain([&self.c.disks[&host].flows]);
        disks.flatten().map(|it| it.0.with_copy(0).flow).collect()
    }

    fn note_saved(&mut self) {
        let flows = Vec::from_iter(self.c.hosts.keys().flat_map(|&it| self.flows_on(it)));
        self.saved.extend(
            flows
                .into_iter()
                .filter(|it| it.batch == 0 || self.has_added),
        );
    }

    pub fn holders_of(&self, flow: FlowId) -> Vec<HostId> {
        let hosts = self.c.hosts.keys().copied();
        hosts
            .filter(|&it| self.flows_on(it).contains(&flow))
            .collect()
    }

    pub fn find(&self, who: Who) -> Option<HostId> {
        let is_heir = |&host: &HostId| host != R && !self.flows_on(host).is_empty();
        let host = match who {
            Sender => S,
            Receiver => R,
            Heir => self.c.hosts.keys().copied().find(is_heir)?,
        };
        (self.c.hosts.contains_key(&host) && !self.cut.contains(&host)).then_some(host)
    }

    pub fn unmoved(&self, host: HostId) -> Option<u64> {
        self.c.hosts[&host].stats().coflows_unmoved
    }

    pub fn set_moving(&mut self, host: HostId, is_moving: bool) {
        self.c.on(host, |it, now| {
            it.set_draining(is_moving);
            it.set_moving(now, is_moving);
        });
    }

    /// Waits for the host's word, as `drain --move --wait` does.
    pub fn may_stop(&mut self, host: HostId) -> bool {
        (0..400).any(|_| {
            self.c.sleep(100 * MILLISECOND);
            self.unmoved(host) == Some(0)
        })
    }

    /// An operator who has had the word does not ask again.
    fn drain(&mut self, host: HostId) -> bool {
        if !self.drained.contains(&host) {
            self.set_moving(host, true);
            let may_stop = self.may_stop(host);
            self.drained.extend(may_stop.then_some(host));
        }
        self.drained.contains(&host)
    }

    fn call(&mut self, call: Call) -> bool {
        let response = self.c.call(0, self.id, call);
        self.c.sleep(SECOND / 2);
        !matches!(response, Response::Error(_))
    }

    /// `None` if the step makes no sense now.
    pub fn take(&mut self, step: Step) -> Option<()> {
        let last = self.last.replace(step);
        match step {
            Drain(who) => _ = self.drain(self.find(who)?),
            Undrain(who) => {
                let host = self.find(who)?;
                self.unmoved(host)?;
                self.drained.remove(&host);
                self.set_moving(host, false);
            }
            Leave(who) | SwitchOff(who) | Reinstall(who) => {
                let host = self.find(who)?;
                if self.drain(host) {
                    self.destroy(host);
                    self.lose_source(host);
                    self.c.list = (0..3).collect();
                    match step {
                        Leave(_) => self.c.propose(Change::Leave(host)),
                        Reinstall(_) => self.c.replace(host),
                        _ => {}
                    }
                }
            }
            Add => {
                let (number, mut batch) = (1, shuffle(&[self.find(Sender)?], &[R]));
                batch.groups[0].senders[0].source =
                    shuffle(&[0], &[R]).groups[0].senders[0].source.clone();
                self.has_added = self.call(Call::Add { number, batch })
            }
            Seal => _ = self.call(Call::Seal),
            Cancel => _ = self.call(Call::Cancel),
            Step::Reroute => {
                let (from, to, flow, number) = (R, STAND_IN, None, 0);
                let reroute = Reroute {
                    receivers: vec![Move { from, to, flow }],
                    ..Reroute::default()
                };
                self.call(Call::Reroute { number, reroute });
            }
            NewSteward => self.c.kill(STEWARD),
            SlowReads => self.c.reread_time = 5 * SECOND,
            Cut(who) => {
                let host = self.find(who)?;
                self.cut.insert(host);
                let others = (0..=STEWARD).filter(|&it| it != host);
                (self.c.network.cuts).extend(others.flat_map(|it| [(it, host), (host, it)]));
                self.c.sleep(10 * SECOND);
            }
            Unmount(who) => {
                let host = self.find(who)?;
                let flows = std::mem::take(&mut self.c.disks.get_mut(&host)?.flows);
                (!flows.is_empty()).then_some(())?;
                self.unmounted.entry(host).or_default().extend(flows);
                self.c.boot(host);
                let doubt = |_| Some(("/disk".into(), "is not mounted".into()));
                self.c
                    .on(host, |it, _| it.consult_on_disks(Box::new(doubt)));
                self.c.sleep(SECOND);
            }
            Restart(who) => self.c.boot(self.find(who)?),
            Destroy(who) | Wipe(who) | Flip(who) => {
                let host = self.find(who)?;
                let flows = self.flows_on(host);
                // A copy on an unmounted disk stays there even if it has been given up since.
                let counts = |it: &HostId| {
                    *it != host
                        && (!self.unmounted.contains_key(it) || matches!(last, Some(Unmount(_))))
                };
                let is_spare = flows
                    .iter()
                    .all(|&it| self.holders_of(it).iter().any(counts));
                (is_spare && !flows.is_empty()).then_some(())?;
                // No word outlasts a later loss, so the operator asks again.
                self.drained.clear();
                match step {
                    Flip(_) => _ = self.c.disks.get_mut(&host)?.flows.pop_first()?,
                    Destroy(_) => self.destroy(host),
                    _ => {
                        self.destroy(host);
                        self.c.replace(host)
                    }
                }
            }
        }
        self.note_saved();
        Some(())
    }

    fn destroy(&mut self, host: HostId) {
        self.c.kill(host);
        self.drained.remove(&host);
        self.unmounted.remove(&host);
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        self.c.network.cuts.clear();
        for (host, flows) in std::mem::take(&mut self.unmounted) {
            self.c.disks.entry(host).or_default().flows.extend(flows);
            self.c.boot(host);
        }
    }
}
