//! The figures of a comparison.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tagflow_measure::report::quantile;

/// Stage times, from when a stage was due until its last byte was known to be synced.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Figures {
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// User and kernel time of every host, for each 10^9 bytes of flows.
    pub cpu_s_per_gb: f64,
    /// The mean time of a transfer of the other traffic.
    pub others_mean_ms: Option<f64>,
    /// With cold sources, the bytes that hosts read from a disk, over the bytes of the flows.
    pub disk_read_share: Option<f64>,
    /// Packets that found a queue full.
    pub queue_drops: u64,
}

/// Cubic's figure over Tagflow's, so Tagflow is the better above 1.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ratios {
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    pub cpu: f64,
    pub others_mean: Option<f64>,
}

/// One seed.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub seed: u64,
    pub hosts: u16,
    pub link_gbps: f64,
    pub stages: usize,
    pub bytes: u64,
    pub cubic: Option<Figures>,
    pub tagflow: Option<Figures>,
    pub ratios: Option<Ratios>,
}

/// Each ratio over all seeds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    pub median: Ratios,
    pub worst: Ratios,
}

pub(super) fn mean_ms(times: &[Duration]) -> f64 {
    times.iter().sum::<Duration>().as_secs_f64() * 1e3 / times.len() as f64
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

impl Figures {
    pub(super) fn of(times: &[Duration]) -> Self {
        let ms = sorted(times.iter().map(|time| time.as_secs_f64() * 1e3));
        Self {
            mean_ms: mean_ms(times),
            p50_ms: quantile(&ms, 0.5),
            p99_ms: quantile(&ms, 0.99),
            max_ms: quantile(&ms, 1.0),
            ..Self::default()
        }
    }
}

impl Ratios {
    pub(super) fn of(cubic: Figures, tagflow: Figures) -> Self {
        let others = cubic.others_mean_ms.zip(tagflow.others_mean_ms);
        Self {
            mean: cubic.mean_ms / tagflow.mean_ms,
            p50: cubic.p50_ms / tagflow.p50_ms,
            p99: cubic.p99_ms / tagflow.p99_ms,
            max: cubic.max_ms / tagflow.max_ms,
            cpu: cubic.cpu_s_per_gb / tagflow.cpu_s_per_gb,
            others_mean: others.map(|(cubic, tagflow)| cubic / tagflow),
        }
    }

    fn write(&self, f: &mut fmt::Formatter, name: &str) -> fmt::Result {
        write!(f, "{name:<16}")?;
        let all = [self.mean, self.p50, self.p99, self.max, self.cpu];
        for ratio in all.into_iter().chain(self.others_mean) {
            write!(f, "{ratio:>10.2}")?;
        }
        writeln!(f)
    }
}

impl Summary {
    /// `None` unless both systems ran.
    pub fn of(runs: &[Comparison]) -> Option<Self> {
        let all: Vec<Ratios> = runs.iter().filter_map(|run| run.ratios).collect();
        let at = |share| {
            let pick = |ratio: fn(&Ratios) -> Option<f64>| {
                let values = sorted(all.iter().filter_map(ratio));
                (!values.is_empty()).then(|| quantile(&values, share))
            };
            Some(Ratios {
                mean: pick(|ratios| Some(ratios.mean))?,
                p50: pick(|ratios| Some(ratios.p50))?,
                p99: pick(|ratios| Some(ratios.p99))?,
                max: pick(|ratios| Some(ratios.max))?,
                cpu: pick(|ratios| Some(ratios.cpu))?,
                others_mean: pick(|ratios| ratios.others_mean),
            })
        };
        Some(Self {
            median: at(0.5)?,
            worst: at(0.0)?,
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "cubic / tagflow over all seeds")?;
        self.median.write(f, "median")?;
        self.worst.write(f, "worst")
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
        let any = self.cubic.or(self.tagflow).unwrap_or_default();
        let always = ["mean ms", "p50 ms", "p99 ms", "max ms", "CPU s/GB"];
        let others = any.others_mean_ms.map(|_| "others ms");
        let disk = any.disk_read_share.map(|_| "from disk");
        write!(f, "{:<16}", "")?;
        for column in always.into_iter().chain(others).chain(disk) {
            write!(f, "{column:>10}")?;
        }
        writeln!(f)?;
        for (name, figures) in [("cubic", self.cubic), ("tagflow", self.tagflow)] {
            let Some(figures) = figures else { continue };
            write!(f, "{name:<16}")?;
            for ms in [
                figures.mean_ms,
                figures.p50_ms,
                figures.p99_ms,
                figures.max_ms,
            ] {
                write!(f, "{ms:>10.1}")?;
            }
            write!(f, "{:>10.2}", figures.cpu_s_per_gb)?;
            if let Some(ms) = figures.others_mean_ms {
                write!(f, "{ms:>10.1}")?;
            }
            if let Some(share) = figures.disk_read_share {
                write!(f, "{:>9.0}%", share * 100.0)?;
            }
            writeln!(f)?;
        }
        (self.ratios.iter()).try_for_each(|ratios| ratios.write(f, "cubic / tagflow"))
    }
}
