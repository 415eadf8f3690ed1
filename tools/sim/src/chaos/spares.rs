//! Runs in which most coflows have spares, so that stewards reroute them unasked.
//!
//! No client knows where such a coflow's flows are. So the checkers look at its steward's chosen log.

use std::collections::BTreeMap;

use tagflow_measure::draw::Draw;
use tagflow_measure::history::Event;
use tagflow_protocol::request::{Spares, Status};
use tagflow_protocol::{CoflowId, FlowId, HostId, Ticket};

use super::streams::FIRST_STREAM;
use super::{Chaos, recorder};
use crate::world::World;

/// Runs with seeds from this one on have spares.
pub const FIRST_SEED_WITH_SPARES: u64 = 6_000_000_000;

/// What is known of a coflow that has spares.
pub struct Routes {
    pub spares: Spares,
    /// The length of the longest log that has been seen chosen, and the receivers that it has.
    seen: u32,
    pub receivers: BTreeMap<FlowId, HostId>,
    pub has_moved: bool,
}

impl Routes {
    /// Returns the flows that are new or have another receiver, each with its last one and its new one.
    fn update(&mut self, world: &World, id: CoflowId, ticket: Option<Ticket>) -> Vec<Change> {
        let (hosts, mut changes) = (world.nodes.iter().filter_map(|it| it.running()), Vec::new());
        for host in hosts {
            let Some(routes) = host.chosen_routes(id, self.seen) else {
                continue;
            };
            if ticket.is_some_and(|it| it != routes.ticket) {
                continue;
            }
            self.seen = routes.log_len;
            for (run, to) in routes.receivers {
                let news = run
                    .flows()
                    .map(|flow| (flow, self.receivers.insert(flow, to), to));
                changes.extend(news.filter(|it| it.1 != Some(to)));
            }
        }
        changes
    }

    /// A steward may choose only among the spares, and the hosts that the client has named.
    pub fn check(
        &mut self,
        status: &Status,
        is_named: impl Fn(HostId) -> bool,
    ) -> Result<(), String> {
        let mut moved = status.moved.iter().flatten();
        self.has_moved |= moved.clone().next().is_some();
        let is_listed = |host| !matches!(&self.spares, Spares::Listed(all) if !all.contains(&host));
        match moved.find(|it| !is_listed(it.to) && !is_named(it.to)) {
            Some(one) => Err(format!("{one:?}, which is no spare")),
            None => Ok(()),
        }
    }
}

pub type Change = (FlowId, Option<HostId>, HostId);

impl Chaos<'_> {
    pub(super) fn plan_spares(&mut self) {
        let (hosts, rng) = (self.operator.first_spare, &mut self.rng);
        let mut draw = || {
            let listed = Vec::from_iter((0..rng.u32(..4)).map(|_| rng.host(..hosts)));
            let spares = match rng.u32(..5) {
                0 => return None,
                // The operator removes later hosts with no move.
                1 | 2 => Spares::Listed((0..hosts).collect()),
                _ => Spares::Listed(listed),
            };
            Some(Routes {
                spares,
                seen: 0,
                receivers: BTreeMap::new(),
                has_moved: false,
            })
        };
        // Rivals share an ID, and only a ticket would tell their logs apart.
        for job in self.jobs.iter_mut().filter(|it| it.rival.is_none()) {
            job.routes = draw();
        }
        self.streams.give_spares(draw);
    }

    pub(super) fn follow_spares(&mut self, world: &World) {
        for number in 0..self.jobs.len() {
            let job = &mut self.jobs[number];
            if let Some(routes) = &mut job.routes {
                let changes = routes.update(world, job.id, job.ticket);
                self.note_routes_of_job(world, number, changes);
            }
        }
        for number in 0..self.streams.len() {
            if let Some((routes, id, ticket)) = self.streams.routes_of(number) {
                let changes = routes.update(world, id, ticket);
                self.note_routes_of_stream(number, changes);
            }
        }
    }

    fn note_routes_of_job(&mut self, world: &World, number: usize, changes: Vec<Change>) {
        for &(flow, former, to) in &changes {
            let job = &mut self.jobs[number];
            let named = job.stage.receivers[flow.index as usize % job.receivers.len()].host;
            if former.unwrap_or(named) != to {
                job.formers.extend(former);
                job.first_rerouted_at.get_or_insert(world.now);
                job.changed_at = world.now;
                (self.recorder.receivers).insert(recorder::flow(number, flow), Some(to));
                let entry = job.entry_of(flow);
                if job.spare_copies > 0 {
                    self.allow_cuts(number, (0..world.nodes.len() as HostId).map(|it| (to, it)));
                }
                self.record_file(world.now, number, entry);
            }
        }
    }

    /// A cut between these hosts can rightly fail the coflow.
    pub(super) fn allow_cuts(
        &mut self,
        coflow: usize,
        pairs: impl Iterator<Item = (HostId, HostId)>,
    ) {
        for (from, to) in pairs {
            let (batch, index) = (u32::MAX, if coflow < FIRST_STREAM { to } else { 0 });
            let flow = recorder::flow(coflow, FlowId { batch, index });
            let content = recorder::content(0, None);
            (self.recorder).record(
                0,
                Event::Written {
                    flow,
                    from,
                    to,
                    content,
                },
            );
        }
    }
}
