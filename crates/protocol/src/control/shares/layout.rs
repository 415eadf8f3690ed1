//! Which hosts send and receive each flow. That takes eight bytes for a listed flow, where its batch takes hundreds
//! once it is unpacked. So a batch is unpacked for it once, and again after each reroute.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::routes::{Plans, Routed};
use super::sizes;
use crate::control::config::MAX_FLOWS;
use crate::control::record::Log;
use crate::manifest::Batch;
use crate::{FlowId, HostId, Run};

/// A batch's groups that have flows, as their hosts alone.
#[derive(Default)]
pub struct Layout {
    blocks: Vec<Block>,
    /// Each group's senders, and then its receivers.
    hosts: Vec<HostId>,
}

/// Groups of one shape that follow each other.
struct Block {
    /// Their first flow, and where their hosts begin.
    first: u32,
    start: u32,
    groups: u32,
    senders: u32,
    receivers: u32,
}

/// One source.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Its flow to receiver `r` has index `first + r`.
    pub first: u32,
    pub sender: HostId,
    pub receivers: &'a [HostId],
}

impl Layout {
    pub fn of(batch: &Batch) -> Self {
        let mut this = Self::default();
        for (first, group) in sizes::groups(batch) {
            let (senders, receivers) = (group.senders.len() as u32, group.receivers.len() as u32);
            match this.blocks.last_mut() {
                Some(it) if (it.senders, it.receivers) == (senders, receivers) => it.groups += 1,
                _ => this.blocks.push(Block {
                    first,
                    start: this.hosts.len() as u32,
                    groups: 1,
                    senders,
                    receivers,
                }),
            }
            this.hosts.extend(group.senders.iter().map(|it| it.host));
            this.hosts.extend(group.receivers.iter().map(|it| it.host));
        }
        this.blocks.shrink_to_fit();
        this.hosts.shrink_to_fit();
        this
    }

    fn row(&self, block: &Block, row: u32) -> Row<'_> {
        let start = block.start + row / block.senders * (block.senders + block.receivers);
        let (senders, rest) = self.hosts[start as usize..].split_at(block.senders as usize);
        Row {
            first: block.first + row * block.receivers,
            sender: senders[(row % block.senders) as usize],
            receivers: &rest[..block.receivers as usize],
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let blocks = self.blocks.iter();
        blocks.flat_map(|it| (0..it.groups * it.senders).map(|row| self.row(it, row)))
    }

    /// The source of the flow with this index.
    pub fn row_of(&self, index: u32) -> Option<Row<'_>> {
        let before = &self.blocks[..self.blocks.partition_point(|it| it.first <= index)];
        let block = before.last()?;
        let row = (index - block.first) / block.receivers;
        (row < block.groups * block.senders).then(|| self.row(block, row))
    }

    /// That flow's sender and receiver.
    pub fn ends(&self, index: u32) -> Option<(HostId, HostId)> {
        let row = self.row_of(index)?;
        Some((row.sender, row.receivers[(index - row.first) as usize]))
    }
}

/// The layouts of a log's batches, as its first `len` entries have them. That length never falls.
#[derive(Default)]
pub struct Layouts {
    /// The reroutes that they have had, which are those of so many entries.
    plans: Plans,
    len: u32,
    batches: BTreeMap<u32, Layout>,
}

impl Layouts {
    pub fn with(plans: Plans, len: u32, batches: BTreeMap<u32, Layout>) -> Self {
        Self {
            plans,
            len,
            batches,
        }
    }

    /// Takes the log's next batch.
    pub fn note(&mut self, log: &Log, len: u32, number: u32, batch: &Batch) {
        if self.catch_up(log, len).is_some() {
            self.batches.insert(number, Layout::of(batch));
        }
    }

    fn catch_up(&mut self, log: &Log, len: u32) -> Option<()> {
        while self.len < len {
            if log.get(self.len).is_reroute() {
                self.plans.push(log, self.len).ok()?;
                self.batches.clear();
            }
            self.len += 1;
        }
        Some(())
    }

    /// `None` if the batch is dropped, or not there.
    pub fn get(&mut self, log: &Log, len: u32, batch: u32) -> Option<&Layout> {
        if log.dropped_at(batch).is_some_and(|at| at < len) {
            return None;
        }
        self.catch_up(log, len)?;
        Some(match self.batches.entry(batch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(Layout::of(&Routed::of(log, len, &self.plans, batch)?))
            }
        })
    }

    pub fn receiver(&mut self, log: &Log, len: u32, flow: FlowId) -> Option<HostId> {
        Some(self.get(log, len, flow.batch)?.ends(flow.index)?.1)
    }

    /// Those of the flows that exist, in order under their receivers.
    pub fn sort(&mut self, log: &Log, len: u32, runs: &[Run]) -> BTreeMap<HostId, Vec<FlowId>> {
        let flows = runs.iter().flat_map(|run| run.flows());
        let mut flows = Vec::from_iter(flows.take(MAX_FLOWS as usize));
        flows.sort_unstable();
        flows.dedup();
        let mut sorted = BTreeMap::<HostId, Vec<FlowId>>::new();
        for flows in flows.chunk_by(|a, b| a.batch == b.batch) {
            let Some(layout) = self.get(log, len, flows[0].batch) else {
                continue;
            };
            for &flow in flows {
                if let Some((_, host)) = layout.ends(flow.index) {
                    sorted.entry(host).or_default().push(flow);
                }
            }
        }
        sorted
    }
}
