//! The figures of a comparison.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tagflow_measure::report::quantile;

use super::plan::Plan;
use crate::testbed::machine::Load;

/// Stage times, from when a stage was due until its last byte was known to be synced.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Figures {
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// Of the smallest quarter of the stages.
    pub small_mean_ms: f64,
    /// Of the stages that arrive during a fault, without and with its host.
    pub bystander_mean_ms: Option<f64>,
    pub involved_mean_ms: Option<f64>,
    /// User and kernel time of every host, for each 10^9 bytes of flows.
    pub cpu_s_per_gb: Option<f64>,
    /// The mean time of a transfer of the other traffic.
    pub others_mean_ms: Option<f64>,
    /// With cold sources, the bytes that hosts read from a disk, over the bytes of the flows.
    pub disk_read_share: Option<f64>,
    /// Packets that found a queue full.
    pub queue_drops: Option<u64>,
    pub machine: Option<Load>,
}

/// A ratio's name, its column's heading, and its figure.
type Column = (&'static str, &'static str, fn(&Figures) -> Option<f64>);

const COLUMNS: [Column; 10] = [
    ("mean", "mean ms", |f| Some(f.mean_ms)),
    ("p50", "p50 ms", |f| Some(f.p50_ms)),
    ("p99", "p99 ms", |f| Some(f.p99_ms)),
    ("max", "max ms", |f| Some(f.max_ms)),
    ("small_mean", "small ms", |f| Some(f.small_mean_ms)),
    ("bystander_mean", "bystander", |f| f.bystander_mean_ms),
    ("involved_mean", "involved", |f| f.involved_mean_ms),
    ("cpu", "CPU s/GB", |f| f.cpu_s_per_gb),
    ("others_mean", "others ms", |f| f.others_mean_ms),
    ("disk_read", "from disk", |f| f.disk_read_share),
];

/// One system's figures over another's, by name.
pub type Ratios = BTreeMap<&'static str, f64>;

/// One seed.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub seed: u64,
    pub hosts: u32,
    pub link_gbps: f64,
    pub stages: usize,
    pub bytes: u64,
    pub cubic: Option<Figures>,
    pub pooled: Option<Figures>,
    pub tagflow: Option<Figures>,
    /// The fluid model's fair sharing, and its Sincronia.
    pub ideal_fair: Figures,
    pub ideal: Figures,
    /// The figures of the TCP with the lower mean over Tagflow's, so Tagflow is the better above 1.
    pub ratios: Option<Ratios>,
    /// Tagflow's over the ideal's.
    pub over_ideal: Option<Ratios>,
}

/// Each ratio over all seeds.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub median: Ratios,
    pub worst: Ratios,
    #[serde(skip)]
    title: &'static str,
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0u32), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

pub(super) fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

impl Figures {
    /// From the time of each of the plan's stages.
    pub(super) fn of(plan: &Plan, times_ms: &[f64]) -> Self {
        let mut stages: Vec<_> = plan.stages.iter().zip(times_ms.iter().copied()).collect();
        stages.sort_by_key(|(stage, _)| stage.bytes());
        let small = stages[..stages.len().div_ceil(4)].iter();
        let in_fault = |involved| {
            let outage = plan.outage.as_ref()?;
            let chosen =
                (stages.iter()).filter(|(stage, _)| outage.involves(stage) == Some(involved));
            mean(chosen.map(|(_, ms)| *ms))
        };
        let ms = sorted(times_ms.iter().copied());
        Self {
            mean_ms: mean(ms.iter().copied()).unwrap_or_default(),
            p50_ms: quantile(&ms, 0.5),
            p99_ms: quantile(&ms, 0.99),
            max_ms: quantile(&ms, 1.0),
            small_mean_ms: mean(small.map(|(_, ms)| *ms)).unwrap_or_default(),
            bystander_mean_ms: in_fault(false),
            involved_mean_ms: in_fault(true),
            ..Self::default()
        }
    }

    pub(super) fn over(&self, other: &Self) -> Ratios {
        let ratio = |(name, _, figure): &Column| Some((*name, figure(self)? / figure(other)?));
        COLUMNS.iter().filter_map(ratio).collect()
    }
}

impl Summary {
    /// Of the better TCP over Tagflow. `None` unless both ran.
    pub fn of_gains(runs: &[Comparison]) -> Option<Self> {
        Self::of("tcp / tagflow", runs, |run| run.ratios.as_ref(), 0.0)
    }

    pub fn over_ideal(runs: &[Comparison]) -> Option<Self> {
        Self::of("tagflow / ideal", runs, |run| run.over_ideal.as_ref(), 1.0)
    }

    /// `worst` is the quantile at which Tagflow does worst.
    fn of(
        title: &'static str,
        runs: &[Comparison],
        ratios: fn(&Comparison) -> Option<&Ratios>,
        worst: f64,
    ) -> Option<Self> {
        let all: Vec<&Ratios> = runs.iter().filter_map(ratios).collect();
        let at = |share| {
            let values = |name| sorted(all.iter().filter_map(|ratios| ratios.get(name).copied()));
            let names = all.iter().flat_map(|ratios| ratios.keys());
            (names.map(|&name| (name, quantile(&values(name), share)))).collect()
        };
        (!all.is_empty()).then(|| Self {
            median: at(0.5),
            worst: at(worst),
            title,
        })
    }
}

/// Writes a table of the columns that some row has.
fn write_table(f: &mut fmt::Formatter, corner: &str, rows: &[(&str, Ratios)]) -> fmt::Result {
    let in_use = |column: &&Column| rows.iter().any(|(_, row)| row.contains_key(column.0));
    write!(f, "{corner:<16}")?;
    for (_, heading, _) in COLUMNS.iter().filter(in_use) {
        write!(f, "{heading:>10}")?;
    }
    for (title, row) in rows {
        write!(f, "\n{title:<16}")?;
        for (name, ..) in COLUMNS.iter().filter(in_use) {
            match row.get(name) {
                Some(value) => write!(f, "{value:>10.0$}", if *value < 10.0 { 2 } else { 1 })?,
                None => write!(f, "{:>10}", "-")?,
            }
        }
    }
    writeln!(f)
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rows = [
            ("median of seeds", self.median.clone()),
            ("worst", self.worst.clone()),
        ];
        write_table(f, self.title, &rows)
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (seed, hosts, gbps, stages) = (self.seed, self.hosts, self.link_gbps, self.stages);
        let gb = self.bytes as f64 / 1e9;
        writeln!(
            f,
            "seed {seed}: {hosts} hosts at {gbps} Gbps, {stages} stages, {gb:.1} GB"
        )?;
        let cells = |figures: Figures| {
            let cell = |(name, _, figure): &Column| Some((*name, figure(&figures)?));
            COLUMNS.iter().filter_map(cell).collect()
        };
        let rows = [
            ("cubic", self.cubic.map(cells)),
            ("pooled", self.pooled.map(cells)),
            ("tagflow", self.tagflow.map(cells)),
            ("ideal fair", Some(cells(self.ideal_fair))),
            ("ideal", Some(cells(self.ideal))),
            ("tcp / tagflow", self.ratios.clone()),
            ("tagflow / ideal", self.over_ideal.clone()),
        ];
        let rows = rows
            .into_iter()
            .filter_map(|(title, row)| Some((title, row?)));
        write_table(f, "", &Vec::from_iter(rows))?;
        for (name, figures) in [
            ("cubic", self.cubic),
            ("pooled", self.pooled),
            ("tagflow", self.tagflow),
        ] {
            if let Some(load) = figures.and_then(|figures| figures.machine) {
                let [busy, stolen] = [load.busy_share, load.stolen_share].map(|s| s * 100.0);
                writeln!(
                    f,
                    "under {name} the machine was {busy:.0}% busy and {stolen:.1}% stolen"
                )?;
            }
        }
        Ok(())
    }
}
