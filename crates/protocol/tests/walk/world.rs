//! One coflow, and the steps that can befall it. `S` and `R` each send a flow to `R`. Hosts 0 to 2 only keep records.

use std::collections::BTreeSet;

use tagflow_protocol::control::Name;
use tagflow_protocol::control::membership::{Change, Groups};
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::request::{Call, Response, Verdict};
use tagflow_protocol::reroute::{Move, Reroute};
use tagflow_protocol::*;

use crate::cluster::*;
use {Start::*, Step::*, Who::*};

pub const S: HostId = 3;
pub const R: HostId = 4;
pub const STAND_IN: HostId = 5;
pub const STEWARD: HostId = 8;
/// A walk takes under a tenth of these, unless hosts answer each other without end.
const MOST_PACKETS: usize = 300_000;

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
    /// A host with no part in the coflow.
    Outsider,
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
    /// After the verdict, the stand-in is rerouted to the receiver.
    RerouteBack,
    NewSteward,
    /// From then on, a flow takes 5 s to read back.
    SlowReads,
    /// The coflow has a short lease, which a client holds there. If that host fails, the client goes on at another.
    Hold(Who),
    /// For 10 s, and then until the end.
    Cut(Who),
    /// It restarts without the disk that has its flows, until the end.
    Unmount(Who),
    Restart(Who),
    /// These three never take a last copy. Nobody is told of the flipped bit.
    Destroy(Who),
    Wipe(Who),
    Flip(Who),
    /// Nor does this: the disk with its flows dies while idle.
    Die(Who),
    /// It is wiped as soon as a complete coflow's status has no lot at risk.
    Trust(Who),
    /// It restarts on the disk that it had at the start, which takes no last copy either.
    Revert(Who),
    /// A late disk brings the flows that it had at the start.
    Bring(Who),
}

#[rustfmt::skip]
pub const STEPS: [Step; 32] = [
    Drain(Receiver), Undrain(Receiver), Leave(Sender), Leave(Receiver), Leave(Heir), SwitchOff(Receiver),
    Reinstall(Receiver), Add, Seal, Cancel, Step::Reroute, NewSteward, SlowReads, Cut(Receiver), Cut(Heir),
    Unmount(Receiver), Unmount(Heir), Destroy(Receiver), Destroy(Heir), Wipe(Receiver), Wipe(Heir),
    Flip(Receiver), Flip(Heir), Hold(Receiver), Hold(Outsider), Revert(Receiver), Bring(Receiver),
    Die(Receiver), Die(Heir), Trust(Receiver), Trust(Heir), RerouteBack,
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
                SlowReads | Hold(_) => steps.is_empty(),
                RerouteBack => {
                    matches!(start, Complete | TwoCopies) && steps.contains(&Step::Reroute)
                }
                Die(_) => start >= TwoCopies,
                // Only a read finds a flipped bit.
                Trust(_) => start >= TwoCopies && !steps.iter().any(|it| matches!(it, Flip(_))),
                // Otherwise it has given up nothing that could return.
                Revert(who) | Bring(who) => {
                    steps.contains(&Drain(who)) || steps.contains(&Step::Reroute)
                }
                _ => true,
            }
    }
}

pub fn reroute(number: u32, from: HostId, to: HostId) -> Call {
    let flow = None;
    let reroute = Reroute {
        receivers: vec![Move { from, to, flow }],
        ..Reroute::default()
    };
    Call::Reroute { number, reroute }
}

pub struct World {
    pub c: Cluster,
    pub id: CoflowId,
    ticket: Ticket,
    /// The receiver's, at the start.
    pub first_disk: Disk,
    /// Each flow that some disk has had.
    pub saved: BTreeSet<FlowId>,
    cut: BTreeSet<HostId>,
    unmounted: BTreeSet<HostId>,
    /// The hosts that have said that they may stop.
    drained: BTreeSet<HostId>,
    last: Option<Step>,
    has_added: bool,
    /// The host of the hold, and its request.
    pub hold: Option<(HostId, u64)>,
    is_sealed: bool,
    /// Whether the reroute has succeeded, if there has been one.
    rerouted: Option<bool>,
}

impl World {
    pub fn new(start: Start, steps: &[Step]) -> Self {
        let mut c = Cluster::with_groups(STEWARD + 1, Groups::few(2));
        // In half of the walks, the steward pauses wherever it can.
        if format!("{start:?}{steps:?}").len() % 2 == 1 {
            c.limits.step = 1;
            (c.hosts.values_mut()).for_each(|it| it.set_limits(c.limits.clone()));
        }
        let mut allowed = 0..MOST_PACKETS;
        c.forger = Some(Box::new(move |_| {
            allowed.next().expect("the hosts come to rest");
            None
        }));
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
        let submit = Call::Submit {
            whole: None,
            estimate: None,
            lease_ms: matches!(steps, [Hold(_), ..]).then_some(5_000),
        };
        c.ok(STEWARD, id, submit);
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
            ticket: *c.disks[&R].names.keys().next().unwrap(),
            first_disk: c.disks[&R].clone(),
            c,
            id,
            saved: BTreeSet::new(),
            cut: BTreeSet::new(),
            unmounted: BTreeSet::new(),
            drained: BTreeSet::new(),
            last: None,
            has_added: false,
            hold: None,
            is_sealed: false,
            rerouted: None,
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
        let disk = &self.c.disks[&host];
        let keys = disk.flows.keys().chain(disk.away.keys());
        keys.map(|it| it.with_copy(0).flow).collect()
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
            Outsider => 0,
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

    /// If not, some time passes.
    fn is_safe(&mut self) -> bool {
        let is_safe = matches!(self.c.call(0, self.id, Call::Status), Response::Status(it)
            if it.verdict == Some(Verdict::Complete) && it.risks.is_empty());
        self.c.sleep(if is_safe { 0 } else { SECOND });
        is_safe
    }

    pub fn call(&mut self, call: Call) -> bool {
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
            Seal => self.is_sealed = self.call(Call::Seal),
            Cancel => _ = self.call(Call::Cancel),
            Step::Reroute => self.rerouted = Some(self.call(reroute(0, R, STAND_IN))),
            RerouteBack => _ = self.call(reroute(1, STAND_IN, self.find(Receiver)?)),
            NewSteward => self.c.kill(STEWARD),
            SlowReads => self.c.reread_time = 5 * SECOND,
            Hold(who) => self.hold_at(self.find(who)?),
            Cut(who) => {
                let host = self.find(who)?;
                self.cut.insert(host);
                let others = (0..=STEWARD).filter(|&it| it != host);
                (self.c.network.cuts).extend(others.flat_map(|it| [(it, host), (host, it)]));
                self.move_hold_off(host);
                self.c.sleep(10 * SECOND);
            }
            Unmount(who) => {
                let host = self.find(who)?;
                let disk = self.c.disks.get_mut(&host)?;
                (!disk.flows.is_empty()).then_some(())?;
                disk.away.append(&mut disk.flows);
                self.unmounted.insert(host);
                self.move_hold_off(host);
                self.c.boot(host);
                let doubt = |_| Some(("/disk".into(), "is not mounted".into()));
                self.c
                    .on(host, |it, _| it.consult_on_disks(Box::new(doubt)));
                self.c.sleep(SECOND);
            }
            Restart(who) => self.c.boot(self.find(who)?),
            Revert(who) => {
                let host = self.find(who)?;
                let is_kept = |it: &FlowId| it.batch == 0 || self.holders_of(*it).len() > 1;
                (self.flows_on(host).iter().all(is_kept)).then_some(())?;
                self.destroy(host);
                self.c.disks.insert(host, self.first_disk.clone());
                self.c.boot(host);
                self.c.sleep(SECOND);
            }
            Bring(who) => {
                let host = self.find(who)?;
                // No host says that it may stop while a disk is late.
                self.drained.remove(&host);
                for found in Vec::from_iter(self.first_disk.flows.values().copied()) {
                    self.bring(host, found);
                }
                self.c.sleep(SECOND);
            }
            Trust(who) => {
                let host = self.find(who)?;
                (0..10).find(|_| self.is_safe())?;
                self.drained.clear();
                self.destroy(host);
                self.c.replace(host)
            }
            Destroy(who) | Wipe(who) | Flip(who) | Die(who) => {
                let host = self.find(who)?;
                let flows = self.flows_on(host);
                // A former copy stays on an unmounted disk even if it has been given up since.
                let may_be_given_up = self.is_sealed
                    && self.rerouted == Some(true)
                    && self.unmounted.contains(&R)
                    && last != Some(Unmount(Receiver));
                // A reroute that fails its coflow leaves bytes on the stand-in that were never saved.
                let has_no_copy = |it| self.c.disks[&it].names.keys().eq([&self.ticket]);
                let is_unsaved =
                    |it| it == STAND_IN && self.rerouted == Some(false) && has_no_copy(it);
                let counts =
                    |&it: &HostId| it != host && !(it == R && may_be_given_up) && !is_unsaved(it);
                let is_spare = flows
                    .iter()
                    .all(|&it| self.holders_of(it).iter().any(counts));
                (is_spare && !flows.is_empty()).then_some(())?;
                // No word outlasts a later loss, so the operator asks again.
                self.drained.clear();
                match step {
                    Flip(_) => _ = self.c.disks.get_mut(&host)?.flows.pop_first()?,
                    Die(_) => self.c.disks.get_mut(&host)?.die(),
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

    /// A late disk brings this copy with its name, as a spare with no digest.
    pub fn bring(&mut self, host: HostId, found: StoredFlow) {
        let key = found.key.with_copy(FlowKey::FIRST_SPARE);
        let (found, sums) = (StoredFlow { key, ..found }, None);
        let name = Name {
            ticket: key.ticket,
            id: self.id,
            is_admitted: true,
        };
        let disk = self.c.disks.entry(host).or_default();
        disk.flows.insert(key, found);
        self.c.on(host, |it, now| {
            it.handle_returned(now, vec![name.record()]);
            it.handle_found(now, StoredFlow { sums, ..found })
        });
    }

    fn hold_at(&mut self, host: HostId) {
        self.hold = Some((host, self.c.start(host, self.id, Call::Hold)));
    }

    fn move_hold_off(&mut self, host: HostId) {
        if let Some((_, request)) = self.hold.filter(|it| it.0 == host) {
            self.c.on(host, |it, _| it.abandon_request(request));
            self.hold_at(0);
        }
    }

    fn destroy(&mut self, host: HostId) {
        self.move_hold_off(host);
        self.c.kill(host);
        self.drained.remove(&host);
        self.unmounted.remove(&host);
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        self.c.network.cuts.clear();
        for host in std::mem::take(&mut self.unmounted) {
            let disk = self.c.disks.entry(host).or_default();
            disk.flows.append(&mut disk.away);
            self.c.boot(host);
        }
    }
}
