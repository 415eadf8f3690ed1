//! A stream of shuffle stages, and what follows from it without running it.

mod exchanges;
mod generate;
mod layout;
mod named;
mod parse;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroU16;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use generate::Shape;
pub use layout::{Group, Numbering};
pub use named::{Mix, Named};
pub use parse::ParseError;

/// Bytes a second on a link of one gigabit.
pub const BYTES_PER_GBIT: f64 = 1.25e8;

#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub hosts: usize,
    pub link_gbps: f64,
    /// In order of arrival.
    pub stages: Vec<Stage>,
}

/// One flow from each sender entry to each receiver entry. A host may have several entries.
#[derive(Clone, Debug, PartialEq)]
pub struct Stage {
    pub id: String,
    pub arrival_ms: f64,
    /// Whether the scheduler is told the sizes.
    pub declared: bool,
    pub senders: Vec<Sender>,
    pub receivers: Vec<Receiver>,
    /// If not empty, what each flow's length is scaled by, sender by sender. At 0 there is no flow.
    pub percents: Vec<u32>,
    /// The stage is submitted as an open coflow, in up to this many batches.
    pub open_batches: Option<NonZeroU16>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sender {
    pub host: u32,
    /// This entry's part of each receiver's bytes, relative to the other senders'.
    pub weight: u64,
    /// How long after the stage's arrival this entry's data exists.
    pub ready_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Receiver {
    pub host: u32,
    /// Before rounding: the flows can add up to a little less.
    pub bytes: u64,
}

/// Factors that fit a workload to a machine. Load is unchanged if `bytes == time * link`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub bytes: f64,
    /// Multiplies arrival and ready times.
    pub time: f64,
    pub link: f64,
}

impl Default for Scale {
    fn default() -> Self {
        Self {
            bytes: 1.0,
            time: 1.0,
            link: 1.0,
        }
    }
}

/// The exact bytes of each of a stage's entries, flows within one host included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Totals {
    pub senders: Vec<u64>,
    pub receivers: Vec<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("cannot read {path}: {cause}")]
    Read { path: String, cause: io::Error },
    #[error("{path}, {cause}")]
    Parse { path: String, cause: ParseError },
}

#[derive(Debug, thiserror::Error)]
#[error("at this scale a stage has over 2^53 bytes, or comes years late")]
pub struct OutOfScale;

impl Workload {
    /// Reads JSON Lines or a coflow-benchmark trace, whichever the first line shows it to be.
    pub fn parse(text: &str) -> Result<Self, ParseError> {
        parse::parse(text)
    }

    pub fn load(file: &Path) -> Result<Self, LoadError> {
        let path = file.display().to_string();
        match std::fs::read_to_string(file) {
            Ok(text) => Self::parse(&text).map_err(|cause| LoadError::Parse { path, cause }),
            Err(cause) => Err(LoadError::Read { path, cause }),
        }
    }

    /// Writes JSON Lines.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        parse::write(self, out)
    }

    pub fn link_bytes_per_s(&self) -> u64 {
        (self.link_gbps * BYTES_PER_GBIT).round() as u64
    }

    pub fn flows(&self) -> u64 {
        self.stages.iter().map(Stage::flows).sum()
    }

    /// The sum of the receivers' bytes, which rounding makes a slight overestimate of the flows'.
    pub fn nominal_bytes(&self) -> u64 {
        let sizes = self.stages.iter().map(Stage::nominal_bytes);
        sizes.fold(0, u64::saturating_add)
    }

    /// The time of the last arrival.
    pub fn span_ms(&self) -> f64 {
        self.stages.last().map_or(0.0, |stage| stage.arrival_ms)
    }

    /// The mean offered share of a link, unless every stage arrives at time zero.
    pub fn offered_load(&self) -> Option<f64> {
        let capacity = self.link_bytes_per_s() as f64 * self.hosts as f64 * self.span_ms() / 1e3;
        (capacity > 0.0).then(|| self.nominal_bytes() as f64 / capacity)
    }

    /// The host that receives the most bytes.
    pub fn busiest_receiver(&self) -> u32 {
        let mut received = vec![0u64; self.hosts];
        for receiver in self.stages.iter().flat_map(|stage| &stage.receivers) {
            let total = &mut received[receiver.host as usize];
            *total = total.saturating_add(receiver.bytes);
        }
        (0..self.hosts)
            .max_by_key(|&host| received[host])
            .unwrap_or(0) as u32
    }

    #[must_use]
    pub fn scaled(mut self, scale: Scale) -> Self {
        self.link_gbps *= scale.link;
        for stage in &mut self.stages {
            stage.arrival_ms *= scale.time;
            for sender in &mut stage.senders {
                sender.ready_ms *= scale.time;
            }
            for receiver in &mut stage.receivers {
                receiver.bytes = (receiver.bytes as f64 * scale.bytes).round() as u64;
            }
        }
        self
    }

    /// Refuses sizes and times that no file may have, which scaling can lead to.
    pub fn check_scale(&self) -> Result<(), OutOfScale> {
        let fits = |stage: &Stage| {
            let ready = stage.senders.iter().map(|sender| sender.ready_ms);
            stage.nominal_bytes() <= parse::MAX_STAGE_BYTES
                && ready.fold(stage.arrival_ms, f64::max) <= parse::MAX_TIME_MS
        };
        self.stages.iter().all(fits).then_some(()).ok_or(OutOfScale)
    }

    /// The same stages, with no size told to the scheduler.
    #[must_use]
    pub fn undeclared(mut self) -> Self {
        self.stages
            .iter_mut()
            .for_each(|stage| stage.declared = false);
        self
    }

    /// The same stages, each submitted as an open coflow in up to so many batches, or else whole.
    #[must_use]
    pub fn in_batches(mut self, batches: Option<NonZeroU16>) -> Self {
        for stage in &mut self.stages {
            stage.open_batches = batches;
        }
        self
    }
}

impl Stage {
    pub fn involves(&self, host: u32) -> bool {
        self.senders.iter().any(|sender| sender.host == host)
            || self.receivers.iter().any(|receiver| receiver.host == host)
    }

    pub fn flows(&self) -> u64 {
        let absent = self.percents.iter().filter(|&&percent| percent == 0);
        self.senders.len() as u64 * self.receivers.len() as u64 - absent.count() as u64
    }

    /// The receivers' bytes, or for a ragged stage the flows'.
    pub fn nominal_bytes(&self) -> u64 {
        if !self.percents.is_empty() {
            return self.bytes();
        }
        self.receivers
            .iter()
            .map(|receiver| receiver.bytes)
            .fold(0, u64::saturating_add)
    }

    /// The lengths of one sender entry's flows, by receiver entry. An absent flow counts as empty.
    pub fn sent_by(&self, sender: usize) -> impl Iterator<Item = u64> + '_ {
        let (weight, weights) = (self.senders[sender].weight, self.weights());
        (self.receivers.iter().enumerate()).map(move |(entry, receiver)| {
            share(receiver.bytes, weight, weights, self.percent(sender, entry))
        })
    }

    /// The lengths of one receiver entry's flows, by sender entry.
    pub fn received_by(&self, receiver: usize) -> impl Iterator<Item = u64> + '_ {
        let (bytes, weights) = (self.receivers[receiver].bytes, self.weights());
        (self.senders.iter().enumerate()).map(move |(entry, sender)| {
            share(bytes, sender.weight, weights, self.percent(entry, receiver))
        })
    }

    pub fn totals(&self) -> Totals {
        Totals {
            senders: (0..self.senders.len())
                .map(|s| self.sent_by(s).sum())
                .collect(),
            receivers: (0..self.receivers.len())
                .map(|r| self.received_by(r).sum())
                .collect(),
        }
    }

    /// The sum of the flows' lengths.
    pub fn bytes(&self) -> u64 {
        (0..self.senders.len())
            .flat_map(|sender| self.sent_by(sender))
            .sum()
    }

    /// The stage's time on an empty ideal fabric. No link can finish before the time at which some
    /// sender is ready, plus all that this sender and the later ones put on that link.
    pub fn alone_ms(&self, link_bytes_per_s: u64) -> f64 {
        let mut latest_first: Vec<usize> = (0..self.senders.len()).collect();
        latest_first.sort_by(|&a, &b| {
            self.senders[b]
                .ready_ms
                .total_cmp(&self.senders[a].ready_ms)
        });
        // Entries of one host share its downlink, so each maps to that host's first entry.
        let mut first_entry = BTreeMap::new();
        let downlink_of: Vec<usize> = (self.receivers.iter().enumerate())
            .map(|(entry, receiver)| *first_entry.entry(receiver.host).or_insert(entry))
            .collect();

        let mut uplinks: BTreeMap<u32, u64> = BTreeMap::new();
        let mut downlinks = vec![0u64; self.receivers.len()];
        let (mut fullest, mut alone_ms) = (0u64, 0f64);
        for entry in latest_first {
            let sender = self.senders[entry];
            let uplink = uplinks.entry(sender.host).or_default();
            for (receiver, bytes) in self.sent_by(entry).enumerate() {
                if self.receivers[receiver].host != sender.host {
                    *uplink += bytes;
                    downlinks[downlink_of[receiver]] += bytes;
                    fullest = fullest.max(*uplink).max(downlinks[downlink_of[receiver]]);
                }
            }
            alone_ms =
                alone_ms.max(sender.ready_ms + 1e3 * fullest as f64 / link_bytes_per_s as f64);
        }
        alone_ms
    }

    fn percent(&self, sender: usize, receiver: usize) -> u32 {
        let at = sender * self.receivers.len() + receiver;
        self.percents.get(at).copied().unwrap_or(100)
    }

    fn weights(&self) -> u128 {
        self.senders
            .iter()
            .map(|sender| u128::from(sender.weight))
            .sum()
    }
}

fn share(bytes: u64, weight: u64, weights: u128, percent: u32) -> u64 {
    let even = u128::from(bytes) * u128::from(weight) / weights;
    match percent {
        100 => even as u64,
        _ => (even * u128::from(percent) / 100) as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stage(senders: &str, receivers: &str) -> Stage {
        let text = format!(
            "{{\"hosts\": 4, \"link_gbps\": 1}}\n{{\"id\": \"s\", \"arrival_ms\": 0, \
             \"senders\": {senders}, \"receivers\": {receivers}}}"
        );
        Workload::parse(&text).unwrap().stages.remove(0)
    }

    #[test]
    fn flows_round_down_and_may_be_empty() {
        let stage = stage("[[0, 1, 0], [1, 2, 0]]", "[[2, 100], [3, 1]]");
        assert_eq!(stage.sent_by(0).collect::<Vec<_>>(), [33, 0]);
        assert_eq!(
            stage.totals(),
            Totals {
                senders: vec![33, 66],
                receivers: vec![99, 0]
            }
        );
        assert_eq!(stage.bytes(), 99);
    }

    #[test]
    fn alone_is_the_fullest_link_and_skips_local_flows() {
        assert_eq!(
            stage("[[0, 1, 0], [1, 1, 0]]", "[[2, 1000]]").alone_ms(1000),
            1000.0
        );
        assert_eq!(
            stage("[[0, 1, 0], [1, 1, 0]]", "[[1, 1000]]").alone_ms(1000),
            500.0
        );
        let twice = stage("[[0, 1, 0], [1, 1, 0]]", "[[2, 1000], [2, 1000]]");
        assert_eq!(twice.alone_ms(1000), 2000.0);
    }

    #[test]
    fn alone_waits_for_late_senders() {
        assert_eq!(
            stage("[[0, 1, 0], [1, 1, 200]]", "[[2, 1000]]").alone_ms(1000),
            1000.0
        );
        assert_eq!(
            stage("[[0, 1, 0], [1, 1, 900]]", "[[2, 1000]]").alone_ms(1000),
            1400.0
        );
        assert_eq!(stage("[[0, 1, 70]]", "[[0, 1000]]").alone_ms(1000), 70.0);
    }
}
