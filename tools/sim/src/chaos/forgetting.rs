//! When a client's own ID may be refused for releases that fast clocks have dated later: `docs/failures.md`.

use std::collections::BTreeSet;

use tagflow_protocol::request::{Code, Error};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND};

use super::Chaos;
use super::job::{Job, Phase};
use crate::world::World;

/// A keeper's boot, after which it has only the tombstones that a recall brings.
pub struct Recall {
    /// The IDs that may have been released by then.
    released: Vec<CoflowId>,
    epoch: u64,
}

impl Chaos<'_> {
    fn latest_epoch(&self, world: &World) -> u64 {
        let hosts = world.nodes.iter().filter_map(|it| it.running());
        (hosts.map(|it| it.chain().epoch())).fold(self.operator.chain.epoch(), u64::max)
    }

    pub(super) fn note_recall(&mut self, world: &World, host: HostId) {
        let chains = world
            .nodes
            .iter()
            .filter_map(|it| Some(it.running()?.chain()));
        if chains
            .chain([&self.operator.chain])
            .any(|it| it.votes_of(host) > 0)
        {
            let may_be_released =
                |it: &&Job| it.released || it.left || it.phase >= Phase::Releasing;
            let jobs = self.jobs.iter().filter(may_be_released).map(|it| it.id);
            self.recalls.push(Recall {
                released: jobs.chain(self.streams.releasing_ids()).collect(),
                epoch: self.latest_epoch(world),
            });
        }
    }

    /// It takes more later releases than a keeper holds. Or else more than a recall brings, if a keeper has booted
    /// since the first of them and the membership has changed since that boot.
    pub(super) fn may_be_forgotten(&self, world: &World, number: usize, error: &Error) -> bool {
        let id = self.jobs[number].id;
        if error.code != Code::Conflict
            || !error.message.contains("releases with later dates")
            || id.is_issued()
        {
            return false;
        }
        let jobs = self.jobs.iter().filter(|it| it.released).map(|it| it.id);
        let ids = BTreeSet::from_iter(jobs.chain(self.streams.released_ids()));
        let is_later =
            |it: &CoflowId| it.created_ms() > id.created_ms() + self.limits.retention / MILLISECOND;
        let (later, most) = (
            ids.into_iter().filter(is_later).count(),
            self.limits.max_tombstones,
        );
        let has_forgotten =
            |it: &Recall| it.epoch < self.latest_epoch(world) && it.released.iter().any(is_later);
        later > most || (later > most.div_ceil(64) && self.recalls.iter().any(has_forgotten))
    }
}
