//! Which host receives a flow. A batch is unpacked for that once, and again after each reroute.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::control::config::MAX_FLOWS;
use crate::control::record::Log;
use crate::control::shares::routes::{Plans, Routed};
use crate::control::shares::sizes;
use crate::{FlowId, HostId, Run};

#[derive(Default)]
pub struct Receivers {
    /// The reroutes that the batches have had.
    plans: Plans,
    batches: BTreeMap<u32, Table>,
}

/// The receivers of all a batch's groups, one after another.
#[derive(Default)]
struct Table {
    /// Each group's end among the flows, and among `hosts`.
    ends: Vec<(u32, u32)>,
    hosts: Vec<HostId>,
}

impl Table {
    fn of(log: &Log, len: u32, plans: &Plans, batch: u32) -> Option<Self> {
        let mut table = Self::default();
        for (first, group) in sizes::groups(&Routed::of(log, len, plans, batch)?) {
            table.hosts.extend(group.receivers.iter().map(|it| it.host));
            let end = first + sizes::width(group) as u32;
            table.ends.push((end, table.hosts.len() as u32));
        }
        Some(table)
    }

    fn find(&self, index: u32) -> Option<HostId> {
        let at = self.ends.partition_point(|end| end.0 <= index);
        let (first, start) = at.checked_sub(1).map_or((0, 0), |before| self.ends[before]);
        let count = self.ends.get(at)?.1 - start;
        Some(self.hosts[(start + (index - first) % count) as usize])
    }
}

impl Receivers {
    /// Those of the flows that exist, in order under their receivers.
    pub fn sort(&mut self, log: &Log, len: u32, runs: &[Run]) -> BTreeMap<HostId, Vec<FlowId>> {
        let mut flows = Vec::from_iter(
            runs.iter()
                .flat_map(|run| run.flows())
                .take(MAX_FLOWS as usize),
        );
        flows.sort_unstable();
        flows.dedup();
        let mut sorted = BTreeMap::<HostId, Vec<FlowId>>::new();
        for flow in flows {
            if let Some(host) = self.find(log, len, flow) {
                sorted.entry(host).or_default().push(flow);
            }
        }
        sorted
    }

    /// As the first `len` entries of the log have it. That length never falls.
    pub fn find(&mut self, log: &Log, len: u32, flow: FlowId) -> Option<HostId> {
        if log.dropped_at(flow.batch).is_some_and(|at| at < len) {
            return None;
        }
        let reroutes = log.reroutes().partition_point(|&at| at < len);
        if self.plans.len() != reroutes {
            self.plans = Plans::of(log, len).ok()?;
            self.batches.clear();
        }
        let table = match self.batches.entry(flow.batch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(Table::of(log, len, &self.plans, flow.batch)?),
        };
        table.find(flow.index)
    }
}
