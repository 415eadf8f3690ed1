//! The flows that a read of many has yet to bring. No checksum covers a flow's name in the answer,
//! so each name is compared with the request.

use std::collections::{HashMap, VecDeque};

use crate::{FlowId, FlowRange, ReadRequest};

pub(crate) enum Awaited {
    InOrder(VecDeque<FlowId>),
    /// With how often each was asked for.
    AnyOrder(HashMap<FlowId, u32>),
    /// So many that the daemon chooses, in rising order after the last.
    Rising {
        left: u64,
        last: Option<FlowId>,
    },
}

impl Awaited {
    /// Call it only once the daemon has taken the request, which bounds the number of flows.
    pub fn new(request: &ReadRequest) -> Self {
        let ranges = request.flows.iter().copied();
        let flows = ranges.filter_map(FlowRange::flows).flatten();
        if !request.any_order {
            return Self::InOrder(flows.collect());
        }
        let mut counts = HashMap::new();
        for flow in flows {
            *counts.entry(flow).or_default() += 1;
        }
        Self::AnyOrder(counts)
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::InOrder(flows) => flows.is_empty(),
            Self::AnyOrder(counts) => counts.is_empty(),
            Self::Rising { left, .. } => *left == 0,
        }
    }

    pub fn left(&self) -> u64 {
        match self {
            Self::InOrder(flows) => flows.len() as u64,
            Self::AnyOrder(counts) => counts.values().copied().map(u64::from).sum(),
            Self::Rising { left, .. } => *left,
        }
    }

    /// Returns whether this flow may come next.
    pub fn take(&mut self, flow: FlowId) -> bool {
        match self {
            Self::InOrder(flows) => flows.pop_front() == Some(flow),
            Self::Rising { left, last } => {
                *left -= 1;
                last.replace(flow) < Some(flow)
            }
            Self::AnyOrder(counts) => match counts.remove(&flow) {
                None => false,
                Some(1) => true,
                Some(count) => counts.insert(flow, count - 1).is_none(),
            },
        }
    }
}
