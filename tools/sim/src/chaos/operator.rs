//! What an operator does meanwhile: sets tight limits, drains hosts, replaces them, and changes
//! the host list.
//!
//! The hosts that come and go are spares, which no job names. They still keep coflows and take
//! calls, so the registers must move.

use std::sync::Arc;

use fastrand::Rng;
use tagflow_measure::history::{Disk, Event, Fault};
use tagflow_protocol::control::{self, Quota, Racks};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::job::spread;
use super::{Alarm, Chaos};
use crate::world::{Input, Setup, World};

pub enum Task {
    /// Names racks, or adds or removes spares, once the last change has settled.
    ChangeList,
    /// Gives a host an empty disk, once the last one has been repaired.
    Replace,
    /// One host gets the new list.
    Tell(HostId),
    Drain(HostId, bool),
}

pub struct Operator {
    /// The list that every host has, or is about to get.
    pub list: Arc<[HostId]>,
    /// Hosts from this number on are spares.
    pub first_spare: HostId,
    untold: usize,
    /// When the last change was last seen to be under way.
    unsettled_at: Option<Nanos>,
    changes_left: u32,
    replacements_left: u32,
    pub rationed: bool,
    /// The spares are a rack, and come or go together.
    racked: bool,
    /// The spares are many, and all are added in one change.
    leaps: bool,
    /// The racks that the first change names, and those that hosts are being told.
    racks_to_name: Option<Racks>,
    racks: Option<Racks>,
    /// Hosts are started and stopped at any point of a list's rollout.
    careless: bool,
}

impl Operator {
    /// Draws the deadlines, limits and spares of a run. Most have deadlines short enough that
    /// faults often outlast them. The rest have the default, so that a recovery which leans on a
    /// deadline shows as a long wait. With `moves`, a change of the list moves many registers.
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
        let spares = if rng.u32(..4) == 0 { rng.u16(1..=3) } else { 0 };
        let leaps = moves || (aged && habits.u32(..3) == 0);
        let spares = if leaps { habits.u16(2..=16) } else { spares };
        setup.hosts = (0..first_spare.saturating_add(spares)).collect();
        setup.listed = setup.hosts[..usize::from(first_spare)].into();
        if rng.bool() && !leaps {
            setup.listed = setup.hosts.clone();
        }
        let racked = first_spare >= 6 && habits.bool();
        if racked {
            let rack = |host| if host < first_spare { host % 3 } else { 3 };
            let names = setup.hosts.iter().map(|&h| (h, rack(h).to_string()));
            setup.control.racks = Arc::new(names.collect());
        }
        // Lopsided racks move the most keepers.
        let names_racks = aged && !racked && habits.bool();
        let name = |&host| (host, habits.u32(..6).saturating_sub(3).to_string());
        let racks_to_name = names_racks.then(|| Arc::new(setup.hosts.iter().map(name).collect()));
        Self {
            racked,
            leaps,
            racks_to_name,
            racks: None,
            careless: habits.bool(),
            list: setup.listed.clone(),
            first_spare,
            untold: 0,
            unsettled_at: None,
            changes_left: u32::from(spares) + u32::from(names_racks),
            replacements_left: if spares == 0
                && !names_racks
                && first_spare > 1
                && rng.u32(..6) == 0
            {
                rng.u32(2..=8)
            } else {
                0
            },
            rationed,
        }
    }

    /// How many hosts may lose their synced state: all but one of a quorum. Each keeper that the
    /// operator removes or replaces may be one that remembers.
    pub fn may_forget(&self) -> usize {
        let shrinks = self.list.len() > usize::from(self.first_spare);
        match self.first_spare {
            _ if self.replacements_left > 0 => 0,
            hosts if shrinks => usize::from(hosts >= 3),
            0..=1 => 0,
            2..=3 => 1,
            4..=5 => 2,
            _ => 3,
        }
    }

    fn has_settled(&self, world: &World) -> bool {
        let settled = |&host: &HostId| {
            let host = world.node(host).running();
            host.is_some_and(|host| host.stats().handovers_left == 0)
        };
        self.untold == 0 && self.list.iter().all(settled)
    }

    pub fn calm_since(&self) -> Nanos {
        self.unsettled_at.unwrap_or(0)
    }

    pub fn is_busy(&self) -> bool {
        self.changes_left > 0 || self.replacements_left > 0 || self.untold > 0
    }
}

impl Chaos<'_> {
    pub(super) fn start_operator(&mut self, world: &mut World, from: Nanos, span: Nanos) {
        let start = from + self.rng.u64(..=span);
        self.later(world, start, Alarm::Operator(Task::ChangeList));
        self.later(world, start, Alarm::Operator(Task::Replace));
        if self.operator.rationed {
            self.recorder.record(0, Event::Rationed);
            let host = self.rng.u16(..self.operator.first_spare);
            self.later(world, start / 2, Alarm::Operator(Task::Drain(host, true)));
            self.later(world, start, Alarm::Operator(Task::Drain(host, false)));
        }
    }

    pub(super) fn operate(&mut self, world: &mut World, task: Task) {
        match task {
            Task::Drain(host, draining) => world.input(host, Input::Drain(draining)),
            Task::ChangeList if self.operator.changes_left == 0 => {}
            Task::ChangeList => {
                if !self.operator.has_settled(world) {
                    self.operator.unsettled_at = self.operator.unsettled_at.and(Some(world.now));
                }
                let calm = |since| world.now >= since + 10 * SECOND;
                if self.operator.unsettled_at.is_none_or(calm) {
                    self.change_list(world);
                }
                self.later(world, 300 * MILLISECOND, Alarm::Operator(Task::ChangeList));
            }
            Task::Replace if self.operator.replacements_left == 0 => {}
            Task::Replace => {
                if self.operator.has_settled(world) {
                    self.operator.replacements_left -= 1;
                    self.healed = self.healed.max(world.now);
                    let host = self.any_host();
                    self.inject(world, Fault::Crash(host));
                    self.inject(world, Fault::Restart(host, Disk::Empty));
                }
                let pause = MILLISECOND + spread(&mut self.rng, SECOND);
                self.later(world, pause, Alarm::Operator(Task::Replace));
            }
            Task::Tell(host) => {
                self.operator.untold -= 1;
                let list = self.operator.list.clone();
                self.trace(world, host, format_args!("gets the list {list:?}"));
                let was_listed = world.node(host).list.contains(&host);
                world.node_mut(host).list = list.clone();
                world.node_mut(host).racks = self.operator.racks.clone();
                match (was_listed, list.contains(&host)) {
                    (true, true) => world.input(host, Input::Reload),
                    (true, false) => world.crash(host),
                    (false, true) => world.boot(host),
                    (false, false) => {}
                }
            }
        }
    }

    /// A run that began with its spares removes them, last first. Any other adds them in order.
    fn change_list(&mut self, world: &mut World) {
        let operator = &mut self.operator;
        let (listed, all) = (operator.list.len() as HostId, world.nodes.len());
        let removing = world.node(all as HostId - 1).boots > 0;
        let naming = operator.racks_to_name.take();
        let count = match naming {
            Some(_) => 0,
            None if operator.racked || operator.leaps => operator.changes_left,
            None => 1,
        };
        operator.racks = naming.or(operator.racks.take());
        let changed = match removing {
            true => listed - count as HostId..listed,
            false => listed..listed + count as HostId,
        };
        operator.list = (0..if removing { changed.start } else { changed.end }).collect();
        operator.changes_left -= count.max(1);
        operator.untold = all;
        operator.unsettled_at = Some(world.now);
        let rollout = spread(&mut self.rng, 10 * SECOND);
        for host in 0..all {
            let drawn = self.rng.u64(..=rollout);
            // With care, a removed host is stopped first, and an added one started last.
            let pause = match removing {
                _ if self.operator.careless || !changed.contains(&(host as HostId)) => drawn,
                true => 0,
                false => rollout,
            };
            self.later(world, pause, Alarm::Operator(Task::Tell(host as HostId)));
        }
    }
}
