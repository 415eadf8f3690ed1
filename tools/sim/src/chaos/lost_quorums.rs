//! Runs in which a quorum of some group, often the root, loses its state at once. Its keepers are wiped, restored from
//! marked backups or destroyed, and the others may have missed the last writes. The operator then follows the one
//! procedure: `restore accept` at a voter of the root, and `hosts destroyed` there.
//!
//! The checkers then allow `conflict` in the groups that have lost a quorum, and nothing else that they would not anyway.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tagflow_measure::history::{Coflow, Disk, Event, Fault};
use tagflow_protocol::control::Vote;
use tagflow_protocol::control::membership::{Chain, Change, GroupId, Proposal, Standing};
use tagflow_protocol::request::{Call, Caller, Code, Request, Response};
use tagflow_protocol::{CoflowId, Host, HostId, MILLISECOND, Nanos, SECOND, Ticket};

use super::job::{Job, spread};
use super::{Alarm, Chaos};
use crate::world::{Input, World};

/// Runs with these seeds lose a quorum.
pub const SEEDS_WITH_LOST_QUORUMS: Range<u64> = 5_000_000_000..6_000_000_000;
const POLL: Nanos = 250 * MILLISECOND;
/// Beside a host timeout, how long a cluster may take to recover once its other faults are healed.
const RECOVERY: Nanos = 30 * SECOND;
/// An operator whose cluster still waits after so long repeats the procedure. Its host may have crashed meanwhile.
const PATIENCE: Nanos = 10 * SECOND;

#[derive(Clone, Copy)]
pub enum Task {
    BackUp,
    /// Keeps the last writes from the hosts that will survive.
    Isolate,
    Strike,
    Tend,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Wiped,
    Restored,
    Destroyed,
}

#[derive(Default)]
pub struct Loss {
    /// No group moves before the loss.
    first: Arc<Chain>,
    /// The founders that have been seen to know of their cluster.
    founded: BTreeSet<HostId>,
    victims: Vec<(HostId, Fate)>,
    is_isolating: bool,
    /// Those that have lost a quorum.
    groups: BTreeSet<GroupId>,
    /// The tickets that were drafted before the loss.
    drafts: BTreeSet<(CoflowId, Ticket)>,
    /// When the other faults are healed.
    calm_at: Nanos,
    accept_at: Nanos,
    accepted_on: Option<HostId>,
    is_over: bool,
    has_freed: bool,
}

impl Loss {
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    pub fn has_restored(&self, host: HostId) -> bool {
        !self.groups.is_empty() && self.victims.contains(&(host, Fate::Restored))
    }

    /// Some host works for this ticket of the ID.
    pub fn note_draft(&mut self, id: CoflowId, ticket: Ticket) {
        if self.groups.is_empty() {
            self.drafts.insert((id, ticket));
        }
    }

    fn concerns(&self, id: CoflowId) -> bool {
        self.groups.contains(&self.first.groups().of(id))
    }

    fn destroyed(&self) -> impl Iterator<Item = HostId> {
        let destroyed = self.victims.iter().filter(|it| it.1 == Fate::Destroyed);
        destroyed.map(|it| it.0)
    }
}

/// How many of so many voters a decision needs.
fn quorum_of(voters: usize) -> usize {
    (voters / 2).min(3) + 1
}

impl Chaos<'_> {
    /// `span` is about how long clients are busy.
    pub(super) fn plan_loss(&mut self, world: &mut World, span: Nanos) {
        let chain = self.operator.chain.clone();
        let any = self.rng.choose_multiple(chain.groups().all(), 1)[0];
        let group = if self.rng.bool() { GroupId::ROOT } else { any };
        let voters = &chain.voters(group).expect("the group exists").hosts;
        let count = self.rng.usize(quorum_of(voters.len())..=voters.len());
        let mut hosts =
            BTreeSet::from_iter(self.rng.choose_multiple(voters.iter().copied(), count));
        if self.rng.u32(..4) == 0 {
            hosts.extend(self.operator.list.iter().filter(|_| self.rng.bool()));
        }
        let restored_quarters = [0, 2, 4][self.rng.usize(..3)];
        let mut victims = Vec::from_iter(hosts.into_iter().map(|host| {
            match host >= self.operator.first_spare && self.rng.u32(..4) > 0 {
                true => (host, Fate::Destroyed),
                false if self.rng.u32(..4) < restored_quarters => (host, Fate::Restored),
                false => (host, Fate::Wiped),
            }
        }));
        // A cluster of which nothing is left can only be founded again.
        if victims.len() == self.operator.list.len()
            && victims.iter().all(|it| it.1 != Fate::Restored)
        {
            victims[0].1 = Fate::Restored;
        }
        let backup_at = self.rng.u64(..=span);
        self.later(world, backup_at, Alarm::Loss(Task::BackUp));
        self.healed = self.healed.max(backup_at + 4 * self.short + 2 * SECOND);
        self.loss = Some(Loss {
            first: chain,
            victims,
            calm_at: self.healed,
            ..Loss::default()
        });
    }

    pub(super) fn run_loss(&mut self, world: &mut World, task: Task) {
        let mut loss = self.loss.take().expect("it was planned");
        let next = match task {
            Task::BackUp => self.back_up(world, &mut loss),
            Task::Isolate => {
                let is_victim = |host: &HostId| loss.victims.iter().any(|it| it.0 == *host);
                let side = Vec::from_iter(self.operator.list.iter().copied().filter(is_victim));
                let is_whole = side.len() == self.operator.list.len();
                loss.is_isolating = !is_whole && world.faults.cuts.is_empty() && self.rng.bool();
                if loss.is_isolating {
                    self.inject(
                        world,
                        Fault::Partition {
                            side,
                            one_way: false,
                        },
                    );
                }
                Some((spread(&mut self.rng, 2 * SECOND), Task::Strike))
            }
            Task::Strike => {
                self.strike(world, &mut loss);
                Some((0, Task::Tend))
            }
            Task::Tend => self.tend(world, &mut loss),
        };
        if let Some((pause, task)) = next {
            self.later(world, pause, Alarm::Loss(task));
            self.healed = self.healed.max(world.now + pause + POLL);
            self.latest_progress = self.latest_progress.max(self.healed);
        }
        self.loss = Some(loss);
    }

    /// It waits until each founder knows of its cluster, since one with an empty disk may found another.
    fn back_up(&mut self, world: &mut World, loss: &mut Loss) -> Option<(Nanos, Task)> {
        let is_founded = |it: &Host| it.is_confirmed() && it.stats().handovers_left == 0;
        let hosts = self.operator.list.iter().copied();
        (loss.founded).extend(hosts.filter(|&it| world.node(it).running().is_some_and(is_founded)));
        if loss.founded.len() < self.operator.list.len() {
            return Some((POLL / 16, Task::BackUp));
        }
        for &(host, _) in &loss.victims {
            self.inject(world, Fault::Snapshot(host));
        }
        let most = if self.rng.bool() {
            4 * self.short
        } else {
            2 * SECOND
        };
        Some((self.rng.u64(..=most), Task::Isolate))
    }

    fn strike(&mut self, world: &mut World, loss: &mut Loss) {
        for (&ticket, &id) in world.nodes.iter().flat_map(|it| &it.disk.image.names) {
            loss.note_draft(id, ticket);
        }
        // A draft that lost the race for its ID may have had no member.
        let images = world.nodes.iter().map(|it| &it.disk.image);
        let records = images
            .chain(self.snapshots.values())
            .flat_map(|it| &it.records);
        for vote in records.filter_map(|it| Vote::read(it.0, it.1)) {
            loss.note_draft(vote.id, vote.ticket);
        }
        let chain = &loss.first;
        loss.groups.extend(chain.groups().all().filter(|&group| {
            let voters = &chain.voters(group).expect("the group exists").hosts;
            let is_victim = |host: HostId| loss.victims.iter().any(|it| it.0 == host);
            let is_lost = |it: &&HostId| is_victim(**it) || self.operator.behind.contains(it);
            voters.iter().filter(is_lost).count() >= quorum_of(voters.len())
        }));
        for &(host, fate) in &loss.victims {
            self.trace(world, host, format_args!("is {fate:?}"));
            self.inject(world, Fault::Crash(host));
            match fate {
                Fate::Wiped => self.restart(world, host, Disk::Empty, false),
                Fate::Restored => self.restart(world, host, Disk::Old, true),
                Fate::Destroyed => self.destroy_spare(world, host),
            }
        }
        if loss.is_isolating {
            self.inject(world, Fault::Reconnect);
        }
        loss.accept_at = world.now + spread(&mut self.rng, 100 * SECOND).min(8 * SECOND);
        loss.calm_at = loss.calm_at.max(loss.accept_at);
    }

    fn tend(&mut self, world: &mut World, loss: &mut Loss) -> Option<(Nanos, Task)> {
        let is_declared = |it: &Host, host| {
            (it.chain().seat(host)).is_none_or(|seat| seat.standing == Standing::Destroyed)
        };
        let has_recovered = |it: &Host| {
            it.is_confirmed()
                && !it.is_copy()
                && !it.is_accepting()
                && it.stats().handovers_left == 0
                && loss
                    .destroyed()
                    .all(|host| is_declared(it, host) && it.chain().ties_of(host) == 0)
        };
        let waits = |&host: &HostId| !world.node(host).running().is_some_and(has_recovered);
        let Some(waiting) = self.operator.list.iter().copied().find(waits) else {
            return self.hire_after_loss(world, loss);
        };
        if world.now > loss.calm_at + RECOVERY + self.limits.host_timeout {
            let (host, what) = (
                waiting,
                "a wait for the operator, who has followed the procedure".into(),
            );
            self.recorder
                .record(world.now, Event::Leftover { host, what });
            self.ended = true;
            return None;
        }
        let has_chain = |&host: &HostId| {
            world
                .node(host)
                .running()
                .is_some_and(|it| it.chain().epoch() > 0)
        };
        let root = loss.first.voters(GroupId::ROOT).expect("it has a root");
        let mut hosts = Vec::from_iter(root.hosts.iter().copied());
        hosts.retain(|it| self.operator.list.contains(it));
        if hosts.is_empty() {
            hosts.clone_from(&self.operator.list);
        }
        hosts.retain(has_chain);
        let at = loss.accepted_on.or_else(|| self.rng.choice(hosts));
        if let Some(host) = at.filter(has_chain) {
            if loss.accept_at <= world.now {
                self.trace(world, host, format_args!("has its restore accepted"));
                world.input(host, Input::AcceptRestore);
                loss.accepted_on = Some(host);
                loss.accept_at = loss.calm_at.max(world.now + PATIENCE);
            }
            let undeclared = |&it: &HostId| {
                world
                    .node(host)
                    .running()
                    .is_some_and(|at| !is_declared(at, it))
            };
            for destroyed in Vec::from_iter(
                loss.destroyed()
                    .filter(undeclared)
                    .filter(|_| loss.accepted_on.is_some()),
            ) {
                self.calls_made += 1;
                world.propose(
                    host,
                    self.calls_made,
                    Proposal::Change(Change::Destroyed(destroyed)),
                );
            }
        }
        Some((POLL, Task::Tend))
    }

    /// New coflows must work.
    fn hire_after_loss(&mut self, world: &mut World, loss: &mut Loss) -> Option<(Nanos, Task)> {
        loss.is_over = true;
        // A backup can bring back a drain that has been cancelled since.
        for host in self.operator.list.clone() {
            if world
                .node(host)
                .running()
                .is_some_and(|it| it.stats().draining)
            {
                self.set_moving(world, host, false);
            }
        }
        for number in 0..4 {
            let job = Job::new(self.jobs[number % 2].stage, number < 2, &mut self.rng);
            self.jobs.push(job);
            let pause = self.healed.saturating_sub(world.now) + SECOND;
            self.later(world, pause, Alarm::Start(self.jobs.len() - 1));
        }
        None
    }

    /// Whether this answer withholds a verdict, and the loss explains that. It explains nothing for an ID that `is_new`:
    /// one that a daemon has issued since the recovery.
    pub(super) fn is_withheld(
        &mut self,
        world: &World,
        (coflow, id, ticket): (Coflow, CoflowId, Option<Ticket>),
        is_new: bool,
        response: &Response,
    ) -> bool {
        let withholds = match response {
            Response::Error(error) => error.code == Code::Conflict,
            Response::Status(it) => {
                // The survivors may have only a draft that lost the race for the ID.
                let is_old = self
                    .loss
                    .as_ref()
                    .is_some_and(|loss| loss.drafts.contains(&(id, it.ticket)));
                it.released
                    && it.verdict.is_none()
                    && (is_old || ticket.is_none_or(|own| own == it.ticket))
            }
            _ => false,
        };
        let is_withheld =
            withholds && !is_new && self.loss.as_ref().is_some_and(|it| it.concerns(id));
        if is_withheld {
            self.recorder.record(world.now, Event::Withheld { coflow });
        }
        is_withheld
    }

    /// Once, has the operator release at each host the IDs whose records or releases may be lost. Returns whether it did.
    pub(super) fn free_after_loss(&mut self, world: &mut World) -> bool {
        let Some(loss) = self.loss.as_mut().filter(|it| !it.has_freed) else {
            return false;
        };
        loss.has_freed = true;
        let ids = self.jobs.iter().map(|it| it.id).chain(self.streams.ids());
        for coflow in BTreeSet::from_iter(ids.filter(|&id| loss.concerns(id))) {
            for &host in &self.operator.list {
                let caller = Caller {
                    operator: true,
                    ..Caller::default()
                };
                let request = Request {
                    coflow,
                    caller,
                    call: Call::Release,
                };
                self.calls_made += 1;
                world.input(host, Input::Request(self.calls_made, Box::new(request)));
            }
        }
        self.latest_progress = world.now;
        true
    }
}
