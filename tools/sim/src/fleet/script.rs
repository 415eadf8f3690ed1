//! What each act has the hosts and their clients do, and when. It is all drawn before the run.

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use tagflow_measure::workload::Stage;
use tagflow_protocol::control::membership::{Chain, Change, Entry, GroupId, Machine};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::{Act, Fleet};
use crate::stages::clients::{Ids, LEASE};
use crate::stages::even_mesh;
use crate::world::millis;

const MINUTE: Nanos = 60 * SECOND;
/// One host in so many is stable, and one in so many of each kind is dead.
const STABLE_EVERY: u32 = 50;
const DEAD_EVERY: usize = 50;
const FEWEST_STABLE: u32 = 12;
/// That makes 400,000 stages an hour among 10,000 hosts.
const HOST_TIME_PER_STAGE: Nanos = 90 * SECOND;
/// A host that starts is given a stage so much later.
pub const TIME_TO_SERVE: Nanos = 10 * SECOND;
/// Hosts that started together all beat at multiples of this.
const BEAT: Nanos = 30 * SECOND;

#[derive(Clone)]
pub enum Cue {
    Start,
    Stop,
    Propose(Change),
}

pub struct Script {
    pub first: Chain,
    /// With those that have yet to join.
    pub hosts: HostId,
    pub cues: Vec<(Nanos, HostId, Cue)>,
    pub stages: Vec<Stage>,
    /// So many of the last stages have a host that vanishes under them.
    pub doomed: usize,
    pub abandoned: BTreeMap<usize, Nanos>,
    pub ids: Ids,
    /// Datagrams are counted in this span, less those of an idle one if there is one.
    pub counted: Range<Nanos>,
    pub idle: Range<Nanos>,
    /// The live hosts, by kind.
    stable: Vec<HostId>,
    transient: Vec<HostId>,
    pause: Nanos,
    rng: Rng,
}

fn join(host: HostId, stable: bool) -> Change {
    let machine = Machine::imagined(host, None);
    Change::Join {
        host,
        machine,
        stable,
    }
}

impl Script {
    pub fn new(fleet: &Fleet, act: Act) -> Self {
        let mut script = Self::at_rest(fleet, act);
        let (span, tenth) = (fleet.minutes * MINUTE, u64::from(fleet.hosts / 10));
        match act {
            Act::Calm | Act::Vanish => script.vanish(tenth, span, act == Act::Vanish),
            Act::Churn => script.churn(fleet.minutes * tenth / 10, span),
            Act::Surge => script.churn(tenth, 0),
            Act::Restart => script.restart(fleet.records, false),
            Act::RestartHeld => script.restart(fleet.records, true),
            Act::Lapse => script.lapse(),
            Act::ColdStart => script.cold_start(),
            Act::PowerCut => script.power_cut(),
        }
        script
    }

    /// None of the dead votes in the root, since a cold start would wait for an operator if one did.
    fn at_rest(fleet: &Fleet, act: Act) -> Self {
        let mut rng = Rng::with_seed(fleet.seed);
        let founders = (fleet.hosts / STABLE_EVERY).max(FEWEST_STABLE);
        let mut first = Chain::found((0..founders).map(|it| (it, Machine::imagined(it, None))));
        if act != Act::ColdStart {
            let changes = (founders..fleet.hosts).map(|it| join(it, false)).collect();
            first.apply(&Entry {
                parent: first.tip(),
                id: fleet.seed,
                changes,
            });
        }
        let (root, mut cues) = (first.wanted(GroupId::ROOT), Vec::new());
        let [stable, transient] = [0..founders, founders..fleet.hosts].map(|kind| {
            let mut hosts = Vec::from_iter(kind);
            rng.shuffle(&mut hosts);
            hosts.sort_by_key(|host| !root.contains(host));
            let dead = hosts.split_off(hosts.len() - hosts.len().div_ceil(DEAD_EVERY));
            cues.extend(dead.into_iter().map(|host| (0, host, Cue::Stop)));
            hosts
        });
        Self {
            first,
            hosts: fleet.hosts,
            cues,
            stages: Vec::new(),
            doomed: 0,
            abandoned: BTreeMap::new(),
            ids: Ids::Issued,
            counted: 0..0,
            idle: 0..0,
            stable,
            transient,
            pause: HOST_TIME_PER_STAGE / u64::from(fleet.hosts),
            rng,
        }
    }

    pub fn end(&self) -> Nanos {
        self.counted.end.max(self.idle.end)
    }

    fn any_transient(&mut self) -> HostId {
        self.transient[self.rng.usize(..self.transient.len())]
    }

    /// A stage of 10 kB to 10 MB, from this sender and up to three more. Its client is on the receiver.
    fn stage(&mut self, at: Nanos, sender: HostId, receiver: HostId) {
        let mut senders = Vec::from_iter((0..self.rng.u8(..4)).map(|_| self.any_transient()));
        senders.push(sender);
        let (id, bytes) = (
            self.stages.len().to_string(),
            1e4 * 1e3f64.powf(self.rng.f64()),
        );
        (self.stages).push(even_mesh(id, millis(at), senders, [receiver], bytes as u64));
    }

    fn load(&mut self, span: Range<Nanos>) {
        for at in span.step_by(self.pause as usize) {
            let (sender, receiver) = (self.any_transient(), self.any_transient());
            let stable = self.stable[self.rng.usize(..self.stable.len())];
            let receiver = if self.rng.bool() { receiver } else { stable };
            self.stage(at, sender, receiver);
        }
    }

    fn admit(&mut self, at: Nanos, host: HostId, stable: bool) {
        let seed = self.stable[self.rng.usize(..self.stable.len())];
        self.cues.push((at, seed, Cue::Propose(join(host, stable))));
        self.cues.push((at, host, Cue::Start));
    }

    /// So many hosts join, and as many leave. As in the fleet, some that join are stable.
    fn churn(&mut self, count: u64, span: Nanos) {
        let leavers = self
            .transient
            .split_off(self.transient.len() - count as usize);
        for (nth, leaver) in (0..).zip(leavers) {
            let (at, host) = (5 * SECOND + span * nth / count, self.hosts);
            self.hosts += 1;
            self.admit(at, host, host % STABLE_EVERY == 0);
            let sender = self.any_transient();
            self.stage(at + TIME_TO_SERVE, sender, host);
            self.cues
                .push((at, leaver, Cue::Propose(Change::Leave(leaver))));
            self.cues.push((at + TIME_TO_SERVE, leaver, Cue::Stop));
        }
        self.load(0..span + 20 * SECOND);
        self.counted = 0..span + 40 * SECOND;
    }

    fn vanish(&mut self, count: u64, span: Nanos, is_real: bool) {
        let lost = self
            .transient
            .split_off(self.transient.len() - count as usize);
        self.load(0..span + MINUTE);
        for (nth, host) in (1..).zip(lost).filter(|_| is_real) {
            let (at, other) = (span * nth / count, self.any_transient());
            self.stage(at - MILLISECOND, host, other);
            self.stage(at - 2 * MILLISECOND, other, host);
            self.doomed += 2;
            self.cues.push((at, host, Cue::Stop));
        }
        self.counted = 0..span + MINUTE + 10 * SECOND;
    }

    /// A stable host misses the last hundredth of its records. With `holds`, an eighth are unreleased.
    fn restart(&mut self, records: u64, holds: bool) {
        let host = self.stable.pop().expect("most stable hosts are alive");
        (self.ids, self.pause) = (Ids::KeptBy(host), 10 * SECOND / records);
        self.load(0..10 * SECOND);
        let held = (0..self.stages.len()).step_by(8).filter(|_| holds);
        self.abandoned = held.map(|stage| (stage, LEASE)).collect();
        let between_beats = |beat| beat * BEAT + 4 * SECOND..(beat + 1) * BEAT - 1;
        (self.counted, self.idle) = (between_beats(6), between_beats(7));
        self.cues.push((9_900 * MILLISECOND, host, Cue::Stop));
        self.cues.push((self.counted.start + 1, host, Cue::Start));
    }

    fn lapse(&mut self) {
        self.load(0..1);
        // The steward adds an eighth, and the host timeout, so it lapses at 205 s.
        self.abandoned.insert(0, 129 * SECOND);
        self.counted = 203 * SECOND..208 * SECOND;
        self.idle = 233 * SECOND..238 * SECOND;
    }

    fn cold_start(&mut self) {
        for host in self.transient.clone() {
            let at = self.rng.u64(..SECOND);
            self.admit(at, host, false);
        }
        self.load(20 * SECOND..25 * SECOND);
        self.counted = 0..BEAT - 1;
    }

    fn power_cut(&mut self) {
        self.load(0..5 * SECOND);
        for host in [self.stable.clone(), self.transient.clone()].concat() {
            let at = 10 * SECOND + self.rng.u64(1..SECOND);
            self.cues
                .extend([(9 * SECOND, host, Cue::Stop), (at, host, Cue::Start)]);
        }
        self.load(20 * SECOND..25 * SECOND);
        self.counted = 10 * SECOND..10 * SECOND + BEAT;
    }
}
