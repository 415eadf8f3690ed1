//! Hosts that jobs name, and that the operator stops for good on their own word.
//!
//! One goes as with `tagflow leave`: it moves its flows, is removed, and is stopped once no group needs it.
//! Another goes as with `tagflow drain --move --wait`: it also gives up its votes, is stopped, and is then removed.

use tagflow_measure::history::{Event, Fault};
use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Code, Error};
use tagflow_protocol::{FlowId, HostId, MILLISECOND, Nanos};

use super::binding::allows_unbound;
use super::job::{Ask, Job};
use super::{Alarm, Chaos};
use crate::world::{Input, World};

/// Runs with seeds from this one on have leavers, ailing disks and holds, and some have over 24 hosts.
pub const FIRST_SEED_WITH_LEAVERS: u64 = 4_000_000_000;
const POLL: Nanos = 100 * MILLISECOND;

pub struct Leaver {
    began_at: Nanos,
    /// When it said for the last time that no coflow needs it.
    pub let_go_at: Option<Nanos>,
    stops_first: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Moving,
    Retiring,
    Removing,
    Stopped,
}

impl Chaos<'_> {
    pub(super) fn plan_leavers(&mut self, world: &mut World) {
        let hosts = 1..self.operator.first_spare;
        for host in self.rng.choose_multiple(hosts, self.operator.leavers) {
            let latest = self.healed + u64::from(self.rng.bool()) * self.limits.lease;
            let leaver = Leaver {
                began_at: self.rng.u64(..=latest),
                let_go_at: None,
                stops_first: self.rng.bool(),
                stage: Stage::Moving,
            };
            self.recorder.record(0, Event::Rationed);
            self.later(world, leaver.began_at, Alarm::Leaver(host));
            self.latest_progress = self.latest_progress.max(leaver.began_at);
            self.leavers.insert(host, leaver);
        }
    }

    pub(super) fn is_leaving(&self, now: Nanos, host: HostId) -> bool {
        self.leavers.get(&host).is_some_and(|it| it.began_at <= now)
    }

    pub(super) fn has_leavers_running(&self) -> bool {
        self.leavers.values().any(|it| it.stage != Stage::Stopped)
    }

    /// Whether the job may have given work to a host after that had been let go.
    pub(super) fn names_stopped_host(&self, job: &Job) -> bool {
        let is_late = |it: &Leaver| it.let_go_at.is_some_and(|at| at <= job.changed_at);
        (self.leavers.iter()).any(|(&host, it)| job.names(host) && is_late(it))
    }

    /// Whether this call of the job waits for the sums of a sender that has been let go.
    pub(super) fn awaits_stopped_sender(&self, number: usize, ask: Ask) -> bool {
        let job = &self.jobs[number];
        let stand_ins = job.attempt.iter().flat_map(|it| &it.senders).map(|it| it.1);
        let mut senders = job
            .senders
            .iter()
            .copied()
            .chain(stand_ins.filter(|_| ask == Ask::Reroute));
        matches!(ask, Ask::Submit | Ask::Add(_) | Ask::Reroute)
            && !allows_unbound(number)
            && senders.any(|host| self.was_let_go(host))
    }

    /// Whether a holder may have lost the flow, whose sender has been let go.
    pub(super) fn needs_leaver(&self, job: &Job, flow: FlowId) -> bool {
        let mut holders = job
            .ticket
            .iter()
            .flat_map(|&it| self.saved.holders(it, flow));
        self.was_let_go(job.senders[job.entry_of(flow)])
            && holders.any(|it| self.saved.lost_at.contains_key(&it))
    }

    pub(super) fn was_let_go(&self, host: HostId) -> bool {
        self.leavers
            .get(&host)
            .is_some_and(|it| it.let_go_at.is_some())
    }

    /// Whether this refuses work for a host that really has been let go.
    pub(super) fn names_leaver(&self, error: &Error) -> bool {
        let is_named = |(host, leaver): (&HostId, &Leaver)| {
            leaver.let_go_at.is_some() && error.message.contains(&format!("host {host} has left"))
        };
        error.code == Code::BadManifest && self.leavers.iter().any(is_named)
    }

    pub(super) fn poll_leaver(&mut self, world: &mut World, host: HostId) {
        let Leaver {
            stage, stops_first, ..
        } = self.leavers[&host];
        let node = world.node(host);
        let is_free = |it: &tagflow_protocol::Host| it.chain().ties_of(host) == 0;
        let next = match (stage, world.unmoved_coflows(host)) {
            (Stage::Removing, _) => {
                let mut hosts = world.nodes.iter().filter_map(|it| it.running());
                let has_left =
                    hosts.any(|it| it.chain().has_used(host) && !it.chain().is_peer(host));
                if has_left { Stage::Stopped } else { stage }
            }
            _ if node.running().is_none() => stage,
            // It has yet to be asked, or has forgotten.
            (_, None) => {
                self.trace(world, host, format_args!("is to leave"));
                self.operator.unsettle(world.now);
                world.input(host, Input::Drain(true));
                self.operator.moved.insert(host);
                world.input(host, Input::Move(true));
                stage
            }
            // No host may have room for what a vanished client has left.
            (Stage::Moving | Stage::Retiring, Some(1..))
                if self.operator.rationed && self.have_clients_gone() =>
            {
                self.leavers.remove(&host);
                return self.set_moving(world, host, false);
            }
            (Stage::Moving, Some(0)) if stops_first => Stage::Retiring,
            (Stage::Moving, Some(0)) => Stage::Removing,
            (Stage::Retiring, Some(0))
                if node
                    .running()
                    .is_some_and(|it| it.is_confirmed() && is_free(it)) =>
            {
                Stage::Stopped
            }
            _ => stage,
        };
        if next != stage {
            self.enter_stage(world, host, next);
        }
        if next != Stage::Stopped {
            self.later(world, POLL, Alarm::Leaver(host));
        }
    }

    fn enter_stage(&mut self, world: &mut World, host: HostId, stage: Stage) {
        let leaver = self.leavers.get_mut(&host).expect("it is being polled");
        let began_at = leaver.began_at;
        leaver.stage = stage;
        if stage == Stage::Retiring {
            let stable = false;
            return self.ask_for_change(world, Change::SetStable { host, stable });
        } else if leaver.let_go_at.is_none() {
            leaver.let_go_at = Some(world.now);
            self.ask_for_change(world, Change::Leave(host));
        }
        if stage == Stage::Stopped {
            self.inject(world, Fault::Crash(host));
            self.operator.list.retain(|&other| other != host);
            self.operator.unsettle(world.now);
            for (ticket, copies) in world.node(host).disk.image.sound_flows() {
                self.check_copies_remain(world, (host, "left with", began_at), ticket, copies);
            }
        }
    }
}
