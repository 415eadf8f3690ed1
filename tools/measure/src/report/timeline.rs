//! Which stages held one host's downlink, over time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::workload::Workload;

/// About one step for every few pixels of a plot.
const STEPS: f64 = 400.0;
const SHORTEST_STEP_MS: f64 = 10.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    pub host: u32,
    pub step_ms: f64,
    /// For each step from time zero: bytes received, by the stage's position in the report.
    pub steps: Vec<BTreeMap<usize, u64>>,
}

impl Timeline {
    /// An empty timeline of the workload's busiest downlink.
    pub fn new(workload: &Workload) -> Self {
        let host = workload.busiest_receiver();
        let entries = workload.stages.iter().flat_map(|stage| &stage.receivers);
        let bytes: f64 = entries
            .filter(|r| r.host == host)
            .map(|r| r.bytes as f64)
            .sum();
        let busy_ms = 1e3 * bytes / workload.link_bytes_per_s() as f64;
        let step_ms = (workload.span_ms().max(busy_ms) / STEPS).max(SHORTEST_STEP_MS);
        Self {
            host,
            step_ms,
            steps: Vec::new(),
        }
    }

    /// Notes that `self.host` received bytes of a stage from another host.
    pub fn record(&mut self, at_ms: f64, stage: usize, bytes: u64) {
        let step = (at_ms / self.step_ms) as usize;
        if self.steps.len() <= step {
            self.steps.resize_with(step + 1, BTreeMap::new);
        }
        *self.steps[step].entry(stage).or_default() += bytes;
    }
}
