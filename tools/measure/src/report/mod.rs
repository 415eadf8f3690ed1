//! What a run measured. Real and simulated runs fill in the same type.

mod merge;
mod summary;
mod text;
mod timeline;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::workload::{Scale, Stage, Workload};

pub use merge::{MergeError, Part};
pub use summary::{Summary, quantile};
pub(crate) use text::table;
pub use text::{bytes, comparison, count, duration};
pub use timeline::Timeline;

/// The standard datagram: a jumbo frame less its IPv4 and UDP headers.
pub const STANDARD_DATAGRAM_BYTES: u32 = 8972;
/// Added to both sides of a slowdown, so that a tiny stage's is not all noise.
const SLOWDOWN_FLOOR_MS: f64 = 5.0;

/// Prints as text. A new report is unverified and empty: the run fills in the public fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub policy: String,
    pub kind: Kind,
    /// Every byte of every complete stage was checked, and no promise was broken.
    pub verified: bool,
    /// Control bytes as a share of link capacity: worst host, direction and 10 s.
    pub control_share_max: f64,
    /// The same for every UDP payload byte that is not flow data.
    pub overhead_share_max: f64,
    /// The longest gap between durable advances of a stage that had data ready.
    pub longest_wait_ms: f64,
    pub conditions: Conditions,
    /// Wrong bytes and broken promises, in words.
    pub violations: Vec<String>,
    /// Further figures, by a name that ends in its unit.
    pub figures: BTreeMap<String, f64>,
    pub timeline: Option<Timeline>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
    /// In the workload's order.
    pub stages: Vec<StageResult>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Real,
    Simulated,
    /// Of the fluid model, which moves no bytes.
    Fluid,
}

/// What the run was given. Sizes and rates are those after scaling.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub workload: String,
    pub hosts: usize,
    pub link_gbps: f64,
    pub offered_load: Option<f64>,
    pub scale: Scale,
    pub datagram_bytes: u32,
    /// Delay added by the fabric.
    pub round_trip_us: f64,
    /// The capacity of each fabric queue.
    pub queue_bytes: u64,
    /// The share of datagrams dropped at random.
    pub loss: f64,
    pub chaos_seed: Option<u64>,
    /// Conditions that only some runs have, such as `chunk_bytes`, `stale_ms` or `rack_hosts`.
    #[serde(flatten)]
    pub other: BTreeMap<String, serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageResult {
    pub id: String,
    pub outcome: Outcome,
    pub bytes: u64,
    pub flows: u64,
    pub arrival_ms: f64,
    /// From the scheduled arrival until the client had the outcome.
    pub completion_ms: f64,
    pub alone_ms: f64,
    /// Why the stage failed or was refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Complete,
    Failed,
    Refused,
}

impl Conditions {
    /// The standard conditions, with no added delay, for a workload already scaled by `scale`.
    pub fn new(name: &str, workload: &Workload, scale: Scale) -> Self {
        Self {
            workload: name.into(),
            hosts: workload.hosts,
            link_gbps: workload.link_gbps,
            offered_load: workload.offered_load(),
            scale,
            datagram_bytes: STANDARD_DATAGRAM_BYTES,
            round_trip_us: 0.0,
            queue_bytes: 0,
            loss: 0.0,
            chaos_seed: None,
            other: BTreeMap::new(),
        }
    }

    /// Echoes a condition that has no field.
    pub fn set(&mut self, name: &str, value: impl Into<serde_json::Value>) {
        self.other.insert(name.into(), value.into());
    }
}

impl StageResult {
    pub fn new(stage: &Stage, link_bytes_per_s: u64, outcome: Outcome, completion_ms: f64) -> Self {
        Self {
            id: stage.id.clone(),
            outcome,
            bytes: stage.bytes(),
            flows: stage.flows(),
            arrival_ms: stage.arrival_ms,
            completion_ms,
            alone_ms: stage.alone_ms(link_bytes_per_s),
            reason: None,
        }
    }

    pub fn slowdown(&self) -> f64 {
        (self.completion_ms + SLOWDOWN_FLOOR_MS) / (self.alone_ms + SLOWDOWN_FLOOR_MS)
    }
}

impl Report {
    pub fn new(policy: impl ToString, kind: Kind, conditions: Conditions) -> Self {
        Self {
            policy: policy.to_string(),
            kind,
            verified: false,
            control_share_max: 0.0,
            overhead_share_max: 0.0,
            longest_wait_ms: 0.0,
            conditions,
            violations: Vec::new(),
            figures: BTreeMap::new(),
            timeline: None,
            part: None,
            stages: Vec::new(),
        }
    }

    pub fn summary(&self) -> Summary {
        Summary::of(&self.stages)
    }

    pub fn complete_stages(&self) -> impl Iterator<Item = &StageResult> {
        self.stages
            .iter()
            .filter(|stage| stage.outcome == Outcome::Complete)
    }

    /// The other run's mean time over this one's, on the stages that completed in both. Otherwise a
    /// run would gain by failing its slowest stages.
    pub fn gain_over(&self, other: &Report) -> Option<f64> {
        let others: BTreeMap<&str, f64> = (other.complete_stages())
            .map(|stage| (&*stage.id, stage.completion_ms))
            .collect();
        let (mut own_ms, mut other_ms) = (0.0, 0.0);
        for stage in self.complete_stages() {
            if let Some(ms) = others.get(&*stage.id) {
                own_ms += stage.completion_ms;
                other_ms += ms;
            }
        }
        (own_ms > 0.0).then(|| other_ms / own_ms)
    }

    /// A violation, if a real run read back less than its complete stages hold. Under seeded faults
    /// a read may rightly fail, and the history's checkers judge each.
    pub fn unchecked(&self) -> Option<String> {
        let figure = |name| self.figures.get(name).map_or(0, |&count| count as u64);
        let (flows, bytes) = (figure("checked_flows"), figure("checked_bytes"));
        let due = self.summary();
        let is_short = flows < due.flows || bytes < due.bytes;
        (is_short && self.conditions.chaos_seed.is_none()).then(|| {
            format!(
                "only {flows} of {} flows and {bytes} of {} bytes were read back and found right",
                due.flows, due.bytes
            )
        })
    }

    /// Whether the run counts, which decides the exit status. Only injected faults excuse a stage
    /// that is not complete.
    pub fn passed(&self) -> bool {
        let excused = self.conditions.chaos_seed.is_some();
        let all_complete = self.complete_stages().count() == self.stages.len();
        self.verified && self.violations.is_empty() && (excused || all_complete)
    }

    /// Writes the report, with its summary, as one JSON object.
    pub fn write_json(&self, path: &Path) -> io::Result<()> {
        #[derive(Serialize)]
        struct WithSummary<'a> {
            summary: Summary,
            #[serde(flatten)]
            report: &'a Report,
        }
        let whole = WithSummary {
            summary: self.summary(),
            report: self,
        };
        std::fs::write(path, serde_json::to_string(&whole)? + "\n")
    }

    pub fn read_json(path: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    }
}
