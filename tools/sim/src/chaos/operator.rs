//! What an operator does meanwhile: sets tight limits, drains hosts, gives them empty disks, and
//! makes any change that the chain accepts, at any time, without waiting for the one before.
//!
//! The hosts that come and go are spares, which no job names. They still vote and take calls, so groups
//! must move. Every other one that leaves is stopped as soon as a chain shows it to be free. The rest go on
//! running, and clients go on calling them until all is healed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastrand::Rng;
use tagflow_measure::draw::Draw;
use tagflow_measure::history::{Disk, Event, Fault};
use tagflow_protocol::control::membership::{Chain, Change, Groups, Machine, Proposal, Standing};
use tagflow_protocol::control::{self, Quota};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::job::spread;
use super::{Alarm, Chaos, FIRST_SEED_WITH_LEAVERS, SEEDS_WITH_LOST_QUORUMS};
use crate::world::{Input, Setup, World};

const REPEAT: Nanos = 500 * MILLISECOND;
const MOST_HOSTS_IN_FEW_GROUPS: HostId = 12;

pub enum Task {
    /// Decides on some changes.
    Change,
    /// Proposes again those that the chain has yet to show.
    Repeat,
    /// Gives a host an empty disk, once the last one has been repaired.
    Replace,
    Start(HostId),
    Drain(HostId, bool),
    /// Drains a host and moves its flows, or ends both.
    Move(HostId, bool),
}

pub struct Operator {
    /// The hosts that have started, and have not been destroyed.
    pub list: Vec<HostId>,
    /// Hosts from this number on are spares.
    pub first_spare: HostId,
    /// The spares that have yet to join, and those that have joined and not left.
    waiting: Vec<HostId>,
    joined: Vec<HostId>,
    /// What it has asked for each host, in order, and not yet seen in the chain.
    unseen: BTreeMap<HostId, Vec<Change>>,
    /// When groups were last seen to be moving.
    unsettled_at: Nanos,
    is_settled: bool,
    changes_left: u32,
    replacements_left: u32,
    pub rationed: bool,
    /// Hosts often restart on copies of their directories.
    pub copies: bool,
    /// A quorum is to lose its state, and no host besides.
    loses: bool,
    /// Of four spares that join, so many are transient.
    transient_quarters: u32,
    /// Spares join and leave many at a time.
    leaps: bool,
    /// Hosts that jobs name may lose their votes too, so groups can shrink to one voter.
    shrinks: bool,
    /// One spare is to be destroyed, or has been.
    pub destroys: bool,
    has_destroyed: bool,
    /// How many hosts that jobs name are to leave, and those that have been asked to.
    pub leavers: usize,
    removed: BTreeSet<HostId>,
    /// The latest chain that any host has had, and the hosts that have lost state and not caught up.
    pub chain: Arc<Chain>,
    pub behind: BTreeSet<HostId>,
    /// Those that have ever been told to move their flows.
    pub moved: BTreeSet<HostId>,
}

impl Operator {
    /// Draws the deadlines, limits and spares of a run. Most have deadlines short enough that
    /// faults often outlast them. The rest have the default, so that a recovery which leans on a
    /// deadline shows as a long wait. With `moves`, many spares join at once.
    pub fn new(rng: &mut Rng, setup: &mut Setup, stages: usize, aged: bool, moves: bool) -> Self {
        let host_timeout = match rng.u32(..5) {
            0 => control::Config::default().host_timeout,
            _ => rng.u64(2..=4) * SECOND,
        };
        let mut habits = Rng::with_seed(setup.seed.rotate_left(32));
        setup.control = control::Config {
            host_timeout,
            call_timeout: host_timeout / 2,
            lease: 4 * host_timeout,
            complete_lease: habits.bool().then_some(4 * host_timeout),
            retention: rng.u64(4..=10) * host_timeout,
            // Room for all of a run's, of which a recall then brings only the last one or two.
            max_tombstones: 64 + 4 * stages,
            ..control::Config::default()
        };
        if setup.seed % 3 == 1 {
            // Stewards pause wherever they can.
            setup.control.step = 1;
        }
        let rationed = rng.u32(..8) == 0;
        if rationed {
            let scale = 1 + stages / 40;
            setup.control.max_coflows = scale * rng.usize(4..40);
            setup.control.max_calls = scale * rng.usize(16..200);
            setup.control.default_quota = Quota {
                bytes: Some(scale as u64 * setup.transport.link_bytes_per_s / rng.u64(1..10)),
                coflows: Some(scale as u64 * rng.u64(2..20)),
            };
        }
        let first_spare = setup.hosts.len() as HostId;
        let spares = if rng.u32(..4) == 0 {
            rng.host(1..=3)
        } else {
            0
        };
        let leaps = moves || (aged && habits.u32(..3) == 0);
        let spares = if leaps { habits.host(2..=16) } else { spares };
        // A run that loses a quorum has no other change, and its spares are there to be destroyed.
        let loses = SEEDS_WITH_LOST_QUORUMS.contains(&setup.seed);
        let spares = if loses && habits.bool() {
            habits.host(1..=6)
        } else {
            spares
        };
        setup.hosts = (0..first_spare.saturating_add(spares)).collect();
        let founders = match (rng.bool() && !leaps) || loses {
            true => setup.hosts.len() as HostId,
            false => first_spare,
        };
        let racked = first_spare >= 6 && habits.bool();
        let machine = |host: HostId| {
            let rack = if host < first_spare { host % 3 } else { 3 };
            let rack = racked.then(|| rack.to_string());
            (host, Machine::imagined(host, rack))
        };
        let has_leavers = setup.seed >= FIRST_SEED_WITH_LEAVERS;
        // With few groups, each has many of the run's coflows when it moves.
        let groups = match Rng::with_seed(setup.seed.rotate_left(8)).u16(..256) {
            draw if draw == 0 || (first_spare > MOST_HOSTS_IN_FEW_GROUPS && !has_leavers) => {
                Groups::STANDARD
            }
            draw => Groups::few(2 << (draw % 4)),
        };
        setup.first = Arc::new(Chain::found_with(groups, (0..founders).map(machine)));
        let changes = match (spares > 0 && !loses) || (aged && habits.bool()) {
            true => habits.u32(1..=6),
            false => 0,
        };
        if changes > 0 && habits.bool() {
            setup.control.evict_after = host_timeout;
        }
        Self {
            list: (0..founders).collect(),
            first_spare,
            waiting: (founders..setup.hosts.len() as HostId).rev().collect(),
            joined: (first_spare..founders).collect(),
            unseen: BTreeMap::new(),
            unsettled_at: 0,
            is_settled: true,
            changes_left: changes,
            leaps,
            shrinks: changes > 0 && !moves && habits.u32(..4) == 0,
            destroys: spares > 0 && !loses && first_spare > 1 && habits.u32(..3) == 0,
            has_destroyed: false,
            replacements_left: if changes == 0 && !loses && first_spare > 1 && rng.u32(..6) == 0 {
                rng.u32(2..=8)
            } else {
                0
            },
            rationed,
            copies: habits.u32(..4) == 0 && !loses,
            loses,
            transient_quarters: [1, 1, 3][habits.usize(..3)],
            leavers: match has_leavers && !loses {
                true => habits
                    .usize(..=2)
                    .min(first_spare.saturating_sub(3) as usize),
                false => 0,
            },
            removed: BTreeSet::new(),
            chain: setup.first.clone(),
            behind: BTreeSet::new(),
            moved: BTreeSet::new(),
        }
    }

    /// How many hosts may lose their synced state: all but one of a quorum, in the smallest generation.
    /// A host that is destroyed counts as one.
    pub fn may_forget(&self) -> usize {
        let most = match self.replacements_left > 0 || self.shrinks || self.loses {
            true => 0,
            false => spare_voters(self.first_spare as usize - self.leavers),
        };
        most.saturating_sub(self.destroys.into())
    }

    /// Notes what running hosts know, before a fault stops them.
    pub fn watch_voters(&mut self, world: &World) {
        for node in &world.nodes {
            let Some(host) = node.running() else { continue };
            if host.chain().epoch() > self.chain.epoch() {
                self.chain = host.chain().clone();
            }
            if self.behind.contains(&node.id)
                && host.is_confirmed()
                && host.stats().handovers_left == 0
            {
                self.behind.remove(&node.id);
            }
        }
    }

    /// Whether the host may lose its state now. Evictions can leave a group fewer voters than the plan reckoned with.
    pub fn can_spare_state(&mut self, world: &World, host: HostId) -> bool {
        self.watch_voters(world);
        let groups = self.chain.groups_of(host);
        groups.filter_map(|it| self.chain.voters(it)).all(|voters| {
            let is_behind = |it: &&HostId| **it == host || self.behind.contains(it);
            voters.hosts.iter().filter(is_behind).count() <= spare_voters(voters.hosts.len())
        })
    }

    fn has_settled(&self, world: &World) -> bool {
        let settled = |&host: &HostId| {
            let host = world.node(host).running();
            host.is_some_and(|host| host.stats().handovers_left == 0)
        };
        (0..self.first_spare).all(|it| self.removed.contains(&it) || settled(&it))
            && self.joined.iter().all(settled)
    }

    pub fn calm_since(&self) -> Nanos {
        self.unsettled_at
    }

    pub fn unsettle(&mut self, now: Nanos) {
        self.unsettled_at = now;
    }

    pub fn is_busy(&self) -> bool {
        self.changes_left > 0 || self.replacements_left > 0 || !self.is_settled
    }

    pub fn is_member(&self, host: HostId) -> bool {
        (host < self.first_spare && !self.removed.contains(&host)) || self.joined.contains(&host)
    }
}

/// How many of so many voters may lose their state at once.
fn spare_voters(voters: usize) -> usize {
    (voters / 2).min(3)
}

fn is_shown(chain: &Chain, change: &Change) -> bool {
    let Some(seat) = change.host().and_then(|host| chain.seat(host)) else {
        return false;
    };
    match change {
        Change::Destroyed(_) => seat.standing == Standing::Destroyed,
        Change::Leave(_) => seat.has_left(),
        Change::SetStable { stable, .. } => seat.stable == *stable,
        Change::Update { machine, .. } => seat.machine == *machine,
        _ => true,
    }
}

impl Chaos<'_> {
    pub(super) fn start_operator(&mut self, world: &mut World, from: Nanos, span: Nanos) {
        let start = from + self.rng.u64(..=span);
        self.later(world, start, Alarm::Operator(Task::Change));
        self.later(world, start, Alarm::Operator(Task::Replace));
        if self.operator.rationed {
            self.recorder.record(0, Event::Rationed);
            let host = self.rng.host(..self.operator.first_spare);
            self.later(world, start / 2, Alarm::Operator(Task::Drain(host, true)));
            self.later(world, start, Alarm::Operator(Task::Drain(host, false)));
        }
    }

    pub(super) fn operate(&mut self, world: &mut World, task: Task) {
        match task {
            Task::Drain(host, _) | Task::Move(host, _) if self.is_leaving(world.now, host) => {}
            Task::Drain(host, draining) => world.input(host, Input::Drain(draining)),
            Task::Move(host, is_moving) => self.set_moving(world, host, is_moving),
            Task::Change if self.operator.changes_left == 0 => {}
            Task::Change => {
                self.operator.changes_left -= 1;
                for _ in 0..if self.operator.leaps {
                    self.rng.u32(1..=16)
                } else {
                    1
                } {
                    self.decide_change(world);
                }
                self.start_repeating(world);
                let pause = spread(&mut self.rng, 10 * SECOND);
                self.later(world, pause, Alarm::Operator(Task::Change));
            }
            Task::Repeat => self.repeat_changes(world),
            Task::Start(host) if world.node(host).boots == 0 => {
                world.boot(host);
                self.operator.list.push(host);
            }
            Task::Start(_) => {}
            Task::Replace if self.operator.replacements_left == 0 => {}
            Task::Replace => {
                if self.operator.has_settled(world) {
                    self.operator.replacements_left -= 1;
                    self.healed = self.healed.max(world.now);
                    let host = self.any_host(world.now);
                    self.inject(world, Fault::Crash(host));
                    self.inject(world, Fault::Restart(host, Disk::Empty));
                }
                let pause = MILLISECOND + spread(&mut self.rng, SECOND);
                self.later(world, pause, Alarm::Operator(Task::Replace));
            }
        }
    }

    pub(super) fn set_moving(&mut self, world: &mut World, host: HostId, is_moving: bool) {
        self.trace(world, host, format_args!("moves its flows: {is_moving}"));
        self.operator.moved.extend(is_moving.then_some(host));
        world.input(host, Input::Drain(is_moving));
        world.input(host, Input::Move(is_moving));
    }

    /// A sync that fails after the healing restarts its host, which may then have missed the end of its drain.
    pub(super) fn end_revived_drain(&mut self, world: &mut World, host: HostId) {
        let is_draining = world
            .node(host)
            .running()
            .is_some_and(|it| it.stats().draining);
        if is_draining && world.now > self.healed {
            self.operate(world, Task::Move(host, false));
        }
    }

    fn start_repeating(&mut self, world: &mut World) {
        if std::mem::take(&mut self.operator.is_settled) {
            self.later(world, 0, Alarm::Operator(Task::Repeat));
        }
    }

    /// Has a leaver's change proposed until the chain shows it.
    pub(super) fn ask_for_change(&mut self, world: &mut World, change: Change) {
        let host = change.host().expect("it is about a host");
        self.trace(world, host, format_args!("is to have {change:?}"));
        if let Change::Leave(_) = change {
            self.operator.removed.insert(host);
        }
        self.operator.unseen.entry(host).or_default().push(change);
        self.start_repeating(world);
    }

    /// Few hosts are copies, so they need an operator only if sound ones are not confirmed, as in a new cluster.
    pub(super) fn accept_copies(&mut self, world: &mut World) {
        if self.operator.loses {
            return;
        }
        let founders = self
            .operator
            .list
            .iter()
            .copied()
            .filter(|&it| it == 0 || world.node(it).is_founder);
        let is_waiting = founders
            .filter_map(|it| world.node(it).running())
            .any(|it| !it.is_confirmed());
        for host in self.operator.list.clone() {
            if is_waiting && world.node(host).running().is_some_and(|it| it.is_copy()) {
                self.trace(world, host, format_args!("has its restore accepted"));
                world.input(host, Input::AcceptRestore);
            }
        }
    }

    fn decide_change(&mut self, world: &mut World) {
        let (operator, rng) = (&mut self.operator, &mut self.rng);
        let is_up = |host: &HostId| world.node(*host).boots > 0;
        let spare = rng.choice(Vec::from_iter(
            operator.joined.iter().copied().filter(is_up),
        ));
        let may_destroy = operator.destroys
            && !operator.has_destroyed
            && spare.is_some_and(|it| operator.can_spare_state(world, it));
        // Host 0 stays stable, or the chain would refuse to let the last of the others go.
        let voter = (operator.shrinks && operator.first_spare > 1)
            .then(|| rng.host(1..operator.first_spare));
        let machine = |host: HostId, rng: &mut Rng| {
            // Lopsided racks move the most groups.
            let rack = rng
                .bool()
                .then(|| rng.u32(..6).saturating_sub(3).to_string());
            Machine::imagined(host, rack)
        };
        let change = match (rng.u32(..8), spare, voter.or(spare)) {
            (0..4, ..) if let Some(host) = operator.waiting.pop() => {
                operator.joined.push(host);
                let (machine, stable) = (
                    machine(host, rng),
                    rng.u32(..4) >= operator.transient_quarters,
                );
                Change::Join {
                    host,
                    machine,
                    stable,
                }
            }
            (0..=1 | 4, Some(host), _) if may_destroy => {
                operator.has_destroyed = true;
                operator.behind.insert(host);
                Change::Destroyed(host)
            }
            (0..=1 | 4..=5, Some(host), _) => Change::Leave(host),
            (..7, _, Some(host)) => Change::SetStable {
                host,
                stable: rng.u32(..3) == 0,
            },
            _ => {
                let host = rng.host(..operator.first_spare);
                Change::Update {
                    host,
                    machine: machine(host, rng),
                }
            }
        };
        let host = change.host().expect("it is about a host");
        if self.leavers.contains_key(&host) {
            return;
        }
        // The root may need the declaration before it can take any other change.
        if let (Change::Destroyed(_), Some(unseen)) = (&change, operator.unseen.get_mut(&host)) {
            unseen.retain(|it| matches!(it, Change::Join { .. }));
        }
        operator
            .unseen
            .entry(host)
            .or_default()
            .push(change.clone());
        if let Change::Leave(_) | Change::Destroyed(_) = change {
            operator.joined.retain(|&other| other != host);
        }
        self.trace(world, host, format_args!("is to have {change:?}"));
        if let Change::Join { .. } = change {
            let pause = spread(&mut self.rng, 5 * SECOND);
            self.later(world, pause, Alarm::Operator(Task::Start(host)));
        } else if let Change::Destroyed(_) = change {
            self.destroy_spare(world, host);
        }
    }

    pub(super) fn destroy_spare(&mut self, world: &mut World, host: HostId) {
        self.operator.joined.retain(|&other| other != host);
        self.operator.list.retain(|&other| other != host);
        self.stop_spare(world, host);
    }

    fn stop_spare(&mut self, world: &mut World, host: HostId) {
        self.saved.lost_at.insert(host, world.now);
        world.crash(host);
    }

    /// Has any running host propose each host's next change. It goes on until all groups have moved.
    fn repeat_changes(&mut self, world: &mut World) {
        let at = self.rng.host(..self.operator.first_spare);
        let (mut changes, mut free) = (Vec::new(), Vec::new());
        if let Some(host) = world.node(at).running() {
            self.operator.unseen.retain(|_, unseen| {
                if is_shown(host.chain(), &unseen[0]) {
                    unseen.remove(0);
                }
                changes.extend(unseen.first().cloned());
                !unseen.is_empty()
            });
            let has_left = |it| host.chain().seat(it).is_some_and(|seat| seat.has_left());
            let stops = |it| it >= self.operator.first_spare && it % 2 == 1;
            let is_free =
                |it: &mut HostId| stops(*it) && has_left(*it) && host.chain().ties_of(*it) == 0;
            free.extend(self.operator.list.extract_if(.., is_free));
        }
        free.into_iter()
            .for_each(|host| self.stop_spare(world, host));
        for change in changes {
            self.calls_made += 1;
            world.propose(at, self.calls_made, Proposal::Change(change));
        }
        let operator = &mut self.operator;
        operator.is_settled =
            operator.unseen.is_empty() && world.now > self.healed && operator.has_settled(world);
        if !operator.is_settled {
            operator.unsettled_at = world.now;
            self.later(world, REPEAT, Alarm::Operator(Task::Repeat));
        }
    }
}
