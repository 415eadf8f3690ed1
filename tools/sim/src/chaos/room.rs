//! Tells whether a host that pleads a tight limit has really reached it, from its disk and the clients' work.

use std::collections::BTreeMap;

use tagflow_protocol::request::{Code, Error};
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use super::Chaos;
use super::job::{Job, Phase};
use crate::world::World;

const PERIOD: Nanos = 250 * MILLISECOND;

/// The most that a host could rightly be charged with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    coflows: u64,
    bytes: u64,
    is_disk_full: bool,
}

/// By time, each host's.
pub type Loads = BTreeMap<Nanos, Vec<Load>>;

impl Job<'_> {
    pub fn bytes_for(&self, receiver: HostId) -> u64 {
        let of_entry = |(entry, &file)| {
            let flows = self.lengths(entry, file).zip(&self.receivers);
            flows.filter(|it| *it.1 == receiver).map(|it| it.0)
        };
        self.files.iter().enumerate().flat_map(of_entry).sum()
    }

    pub fn names(&self, host: HostId) -> bool {
        let mut hosts = self
            .senders
            .iter()
            .chain(&self.receivers)
            .chain(&self.formers);
        hosts.any(|&it| it == host)
    }
}

impl Chaos<'_> {
    pub(super) fn note_loads(&mut self, world: &World) {
        let is_due = (self.loads.last_key_value()).is_none_or(|it| it.0 + PERIOD <= world.now);
        if is_due && self.operator.rationed {
            let loads = world.nodes.iter().map(|it| self.load_of(world, it.id));
            self.loads.insert(world.now, loads.collect());
        }
    }

    fn load_of(&self, world: &World, host: HostId) -> Load {
        let disk = &world.node(host).disk;
        let stored = disk.image.flows.iter();
        let mut stored = BTreeMap::from_iter(
            stored.map(|(&ticket, flows)| (ticket, flows.values().map(|it| it.meta.length).sum())),
        );
        let is_live = |job: &&Job| {
            job.phase != Phase::Unborn && job.refusal.is_none() && !job.released && job.names(host)
        };
        let jobs = self.jobs.iter().filter(is_live);
        let jobs = jobs.map(|job| (job.ticket, job.bytes_for(host)));
        let mut charges = Vec::new();
        for (ticket, reserved) in jobs.chain(self.streams.parts_of(host)) {
            charges.push(reserved.max(ticket.and_then(|it| stored.remove(&it)).unwrap_or(0)));
        }
        charges.extend(stored.values());
        Load {
            coflows: charges.len() as u64,
            bytes: charges.iter().sum(),
            is_disk_full: disk.full || disk.hangs,
        }
    }

    /// Whether the host that refused one more coflow of so many bytes has had no room for it at any time since then.
    pub(super) fn lacked_room(
        &self,
        world: &World,
        refusal: &Error,
        bytes: u64,
        since: Nanos,
    ) -> bool {
        let Some(host) = refusal.host else {
            return false;
        };
        let (limits, quota) = (&self.limits, self.limits.default_quota);
        let earlier = self.loads.range(since..).map(|it| it.1[host as usize]);
        (earlier.chain([self.load_of(world, host)])).any(|load| match refusal.code {
            Code::NoSpace => load.is_disk_full,
            Code::Overloaded => load.coflows >= limits.max_coflows as u64,
            Code::OverQuota => {
                quota.coflows.is_some_and(|most| load.coflows >= most)
                    || quota
                        .bytes
                        .is_some_and(|most| load.bytes + bytes.max(1) > most)
            }
            _ => false,
        })
    }
}
