//! Where each flow's bytes are.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Ticket};

/// No extent crosses a multiple of this in its flow. A read checks whole extents, so one that is
/// aligned to it reads nothing extra.
pub const STRIDE: u64 = 1 << 20;

pub type SegmentId = u32;

/// A run of a flow's bytes that lies in one place, under one checksum.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// In the flow.
    pub offset: u64,
    pub segment: SegmentId,
    /// In the segment.
    pub position: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn place(&self) -> std::ops::Range<u32> {
        self.position..self.position + self.length
    }
}

pub struct Flow {
    pub meta: FlowMeta,
    /// By offset. Those of different boots may overlap, and then hold the same bytes.
    pub extents: SmallVec<[Extent; 1]>,
}

impl Flow {
    /// The bytes held from the start, with no gap.
    pub fn durable(&self) -> u64 {
        let reachable = |end: u64, next: &Extent| {
            if next.offset <= end {
                Ok(end.max(next.end()))
            } else {
                Err(end)
            }
        };
        self.extents
            .iter()
            .try_fold(0, reachable)
            .unwrap_or_else(|end| end)
    }

    /// The extents that may hold bytes at or after `offset`.
    pub fn extents_from(&self, offset: u64) -> &[Extent] {
        let floor = offset - offset % STRIDE;
        &self.extents[self.extents.partition_point(|extent| extent.offset < floor)..]
    }
}

/// What a discard applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    Coflow(Ticket),
    Flow(FlowKey),
}

#[derive(Default)]
pub struct Index {
    coflows: FxHashMap<Ticket, FxHashMap<FlowId, Flow>>,
    pub flow_count: u64,
    pub extent_count: u64,
}

impl Index {
    pub fn get(&self, key: FlowKey) -> Option<&Flow> {
        self.coflows.get(&key.ticket)?.get(&key.flow)
    }

    pub fn flows(&self) -> impl Iterator<Item = (FlowKey, &Flow)> {
        self.coflows.iter().flat_map(|(&ticket, flows)| {
            flows
                .iter()
                .map(move |(&flow, found)| (FlowKey { ticket, flow }, found))
        })
    }

    pub fn add(&mut self, key: FlowKey, meta: FlowMeta, extents: &[Extent]) {
        let flow = self
            .coflows
            .entry(key.ticket)
            .or_default()
            .entry(key.flow)
            .or_insert_with(|| {
                self.flow_count += 1;
                Flow {
                    meta,
                    extents: SmallVec::new(),
                }
            });
        for extent in extents {
            let place = flow
                .extents
                .partition_point(|other| other.offset <= extent.offset);
            flow.extents.insert(place, *extent);
        }
        if extents.last().is_some_and(|last| last.end() == meta.length) {
            flow.extents.shrink_to_fit();
        }
        self.extent_count += extents.len() as u64;
    }

    /// Removes the target's flows, and shows each of their extents to `freed`.
    pub fn remove(&mut self, target: Target, mut freed: impl FnMut(&Extent)) {
        let mut forget = |flow: Flow| {
            self.flow_count -= 1;
            self.extent_count -= flow.extents.len() as u64;
            flow.extents.iter().for_each(&mut freed);
        };
        match target {
            Target::Coflow(ticket) => {
                self.coflows
                    .remove(&ticket)
                    .unwrap_or_default()
                    .into_values()
                    .for_each(forget);
            }
            Target::Flow(key) => {
                let Some(flows) = self.coflows.get_mut(&key.ticket) else {
                    return;
                };
                if let Some(flow) = flows.remove(&key.flow) {
                    forget(flow);
                }
                if flows.is_empty() {
                    self.coflows.remove(&key.ticket);
                }
            }
        }
        if self.coflows.len() < self.coflows.capacity() / 8 {
            self.coflows.shrink_to_fit();
        }
    }

    /// Drops the extents that `keep` refuses.
    pub fn retain(&mut self, mut keep: impl FnMut(&Extent) -> bool) {
        for flow in self
            .coflows
            .values_mut()
            .flat_map(|flows| flows.values_mut())
        {
            let before = flow.extents.len();
            flow.extents.retain(|extent| keep(extent));
            self.extent_count -= (before - flow.extents.len()) as u64;
        }
    }
}
