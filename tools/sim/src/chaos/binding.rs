//! Clients that rewrite their files as soon as a call has succeeded, and files that lose pages while it waits.
//! No reader may ever get the bytes that either leaves.

use fastrand::Rng;
use tagflow_measure::history::{Disk, Fault};
use tagflow_protocol::request::{Code, Error, Status, Verdict};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use super::job::{Ask, Job, Phase, spread};
use super::{Alarm, Chaos};
use crate::world::{Bug, SourceRequest, World};

/// Runs with seeds from this one on have such clients and files.
pub const FIRST_SEED_WITH_REWRITES: u64 = 4_200_000_000;
/// Added to the version of a file that no longer has the bytes of its call.
pub const LATER: u32 = 1_000_000;
/// A loss within a second of a call is excused. The logical clock, by which a later steward dates it, is a little coarse.
const UNEXCUSED: Nanos = SECOND + 100 * MILLISECOND;

pub enum Task {
    /// The host restarts at once, with this disk.
    Strike(HostId, Disk),
    /// A writeback of a job's file on this host fails, and nobody hears.
    LosePages(usize, usize, HostId),
}

/// Whether the calls of the job or the attempt with this number wait for no sums. The others wait for a dead sender.
pub fn allows_unbound(number: usize) -> bool {
    number % 3 == 1
}

pub fn has_writer(number: usize, entry: usize) -> bool {
    (number + entry).is_multiple_of(8)
}

/// Whether the file is on a file system that may keep no sign of a failed writeback.
fn hides_losses(number: usize, entry: usize) -> bool {
    (number + entry).is_multiple_of(3)
}

impl Job<'_> {
    /// The sender entries that are not late, that this call named, and that no reroute may have moved since.
    fn named_by(&self, ask: Ask) -> Vec<usize> {
        let entries = match ask {
            Ask::Submit if self.whole => Vec::from_iter(self.batches[0].entries.clone()),
            Ask::Add(part) => Vec::from_iter(self.batches[part].entries.clone()),
            Ask::Reroute => Vec::from_iter(
                self.attempt
                    .iter()
                    .flat_map(|it| &it.senders)
                    .map(|it| it.0),
            ),
            _ => Vec::new(),
        };
        let is_named = |&entry: &usize| {
            let sender = &self.stage.senders[entry];
            sender.ready_ms == 0.0 && (ask == Ask::Reroute || !self.formers.contains(&sender.host))
        };
        entries.into_iter().filter(is_named).collect()
    }
}

impl Chaos<'_> {
    /// Slow sums leave time for faults between a call's effect and its answer.
    pub(super) fn plan_rewrites(&mut self, world: &mut World, rng: &mut Rng) {
        self.has_rewrites = true;
        for node in &mut world.nodes {
            node.sum_delay = spread(rng, 4 * SECOND);
        }
    }

    /// Takes a call's success, unless that `is_unbound`.
    pub(super) fn note_answer(
        &mut self,
        world: &mut World,
        (number, ask): (usize, Ask),
        status: &Status,
        is_unbound: bool,
    ) {
        let job = &self.jobs[number];
        if job.phase >= Phase::Releasing || matches!(status.verdict, Some(Verdict::Failed(_))) {
            return;
        }
        for entry in job.named_by(ask) {
            let sender = self.jobs[number].senders[entry];
            if is_unbound && !world.has_bug(Bug::TakesUnboundForBound) {
                if self.has_rewrites && hides_losses(number, entry) {
                    let loss = Alarm::Binding(Task::LosePages(number, entry, sender));
                    self.later(world, UNEXCUSED, loss);
                }
            } else if !std::mem::replace(&mut self.jobs[number].files[entry].is_bound, true)
                && self.has_rewrites
                && number % 4 != 3
            {
                self.rewrite(world, number, entry);
                self.strike_after_answer(world, status, sender);
            }
        }
    }

    /// Now and then the sender loses its disk in the moment of the answer, and the first steward its term.
    pub(super) fn strike_after_answer(
        &mut self,
        world: &mut World,
        status: &Status,
        sender: HostId,
    ) {
        if status.verdict.is_none() && world.now < self.healed && self.rng.u32(..4) == 0 {
            // A host whose only readable disk is empty takes no part until the other is back, which is no moment.
            let disk = if self.operator.may_forget() > 0 && !world.node(sender).disk.is_in_doubt() {
                Disk::Empty
            } else {
                Disk::Intact
            };
            self.later(world, 0, Alarm::Binding(Task::Strike(sender, disk)));
            if self.rng.bool() {
                self.later(
                    world,
                    0,
                    Alarm::Binding(Task::Strike(status.ticket.host, Disk::Intact)),
                );
            }
        }
    }

    pub(super) fn run_binding(&mut self, world: &mut World, task: Task) {
        match task {
            Task::Strike(host, disk) if world.node(host).is_awake() => {
                self.inject(world, Fault::Crash(host));
                self.inject(world, Fault::Restart(host, disk));
            }
            Task::Strike(..) => {}
            Task::LosePages(number, entry, host) => {
                let job = &mut self.jobs[number];
                if job.senders[entry] == host
                    && job.phase < Phase::Releasing
                    && !job.files[entry].has_lost_pages
                {
                    job.files[entry].has_lost_pages = true;
                    self.rewrite(world, number, entry);
                }
            }
        }
    }

    /// Whether an opening of a job's file has a doubt. The costlier proofs that follow an unexcused one are exact.
    pub(super) fn doubt(
        &self,
        world: &World,
        request: &SourceRequest,
        (number, entry): (usize, usize),
        has_lost_pages: bool,
    ) -> Result<bool, Error> {
        let history = request
            .history
            .filter(|_| self.has_rewrites && hides_losses(number, entry));
        match history.map(|it| it.excused_until.is_some()) {
            _ if world.has_bug(Bug::ExcusesLateOpenings) => Ok(false),
            Some(true) if has_lost_pages => {
                Err(Error::new(Code::SourceMissing, "the source has lost pages"))
            }
            is_overdue => Ok(is_overdue == Some(false)),
        }
    }
}
