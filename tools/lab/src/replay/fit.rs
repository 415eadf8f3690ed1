//! Whether a workload fits this machine, and a scale at which it would.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tagflow_measure::report::{bytes, count};
use tagflow_measure::workload::{Scale, Stage, Workload};

use crate::pool::Pool;

/// Past this mean rate for each core, a replay would measure the machine and not the policy.
const MOST_BYTES_PER_CORE_S: f64 = 200e6;
/// A scaled run's links, all full at once, add up to this for each core, and to no more in all than
/// one ordinary disk takes.
const EASY_BYTES_PER_CORE_S: f64 = 30e6;
const EASY_BYTES_PER_S: f64 = 500e6;
/// A scaled run's arrivals take no longer than this.
const EASY_SPAN_MS: f64 = 150e3;
/// The most of the free disk that is filled by choice.
const HELD_SHARE_OF_DISK: f64 = 0.6;
/// What a busy host needs, with its share of the fabric and of this process.
const MEMORY_PER_HOST: u64 = 12 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Machine {
    pub cores: usize,
    pub memory_bytes: u64,
    pub free_disk_bytes: u64,
}

impl Machine {
    /// This machine, with its disk at `data_root`.
    pub fn this(data_root: &Path) -> Result<Self> {
        let disk = rustix::fs::statvfs(data_root)
            .with_context(|| format!("cannot use {}", data_root.display()))?;
        let system = rustix::system::sysinfo();
        Ok(Self {
            cores: std::thread::available_parallelism()?.get(),
            memory_bytes: system.totalram as u64 * u64::from(system.mem_unit),
            free_disk_bytes: disk.f_bavail * disk.f_frsize,
        })
    }

    /// A scale that keeps the load, for a workload that is far too large. `None` if it can run as it is.
    pub fn shrink(&self, workload: &Workload) -> Option<Scale> {
        let (cores, link) = (self.cores as f64, workload.link_bytes_per_s() as f64);
        let capacity = link * workload.hosts as f64;
        let alone_ms = |stage: &Stage| stage.arrival_ms + stage.alone_ms(link as u64);
        let least_s = workload.stages.iter().map(alone_ms).fold(1e3, f64::max) / 1e3;
        let mean_rate = capacity.min(workload.nominal_bytes() as f64 / least_s);
        let room = self.free_disk_bytes as f64 / disk_needed(workload, false) as f64;
        if mean_rate <= cores * MOST_BYTES_PER_CORE_S && room >= 1.0 {
            return None;
        }
        let time = round_down(EASY_SPAN_MS / workload.span_ms());
        let easy = (cores * EASY_BYTES_PER_CORE_S).min(EASY_BYTES_PER_S) / capacity;
        let link = round_down(easy.min(room / 2.0 / time));
        Some(Scale {
            bytes: time * link,
            time,
            link,
        })
    }

    /// How many stages, from the first, can stay on disk to the end beside those in flight. Reading
    /// and deleting them any sooner would slow the writes of all hosts, which share one disk.
    pub fn stages_held(&self, workload: &Workload) -> usize {
        let room = (self.free_disk_bytes as f64 * HELD_SHARE_OF_DISK) as u64;
        if disk_needed(workload, true) <= room {
            return workload.stages.len();
        }
        let spare = room.saturating_sub(disk_needed(workload, false));
        let left = workload.stages.iter().scan(spare, |left, stage| {
            *left = left.checked_sub(stage.nominal_bytes())?;
            Some(())
        });
        left.count()
    }

    /// Refuses a run that would exhaust the disk or the memory. The machine has `hosts` of the
    /// workload's hosts, and with `hold_all` no stage is released before the end.
    pub fn admit(&self, workload: &Workload, hosts: usize, hold_all: bool) -> Result<()> {
        let most_hosts = self.memory_bytes / MEMORY_PER_HOST;
        ensure!(
            hosts as u64 <= most_hosts,
            "{} hosts do not fit in this machine's {} of memory, which holds about {}: spread them over several machines, or use `tagflow sim`",
            count(hosts as u64),
            bytes(self.memory_bytes),
            count(most_hosts)
        );
        let needed =
            disk_needed(workload, hold_all) / workload.hosts as u64 * hosts as u64 + Pool::bytes(0);
        ensure!(
            needed <= self.free_disk_bytes,
            "the run needs about {} of disk, and {} is free: scale it down, or give another --data-root",
            bytes(needed),
            bytes(self.free_disk_bytes)
        );
        Ok(())
    }
}

/// Stages are released as they end, so the disk holds only those in flight. Large ones last longest.
fn disk_needed(workload: &Workload, hold_all: bool) -> u64 {
    let mut sizes: Vec<u64> = workload.stages.iter().map(Stage::nominal_bytes).collect();
    sizes.sort_unstable();
    let held = if hold_all {
        sizes.len()
    } else {
        sizes.len().div_ceil(50).max(4)
    };
    sizes
        .into_iter()
        .rev()
        .take(held)
        .fold(1, u64::saturating_add)
}

/// To one significant digit, and at most 1.
fn round_down(factor: f64) -> f64 {
    let factor = factor.min(1.0);
    let per_digit = 10f64.powf(-factor.log10().floor());
    (factor * per_digit).floor() / per_digit
}

#[cfg(test)]
mod tests {
    use tagflow_measure::workload::Shape;

    use super::*;

    const LAPTOP: Machine = Machine {
        cores: 4,
        memory_bytes: 8 << 30,
        free_disk_bytes: 20 << 30,
    };

    fn workload(hosts: usize, link_gbps: f64, seconds: f64) -> Workload {
        Shape {
            hosts,
            link_gbps,
            stages: 200,
            seconds,
            load: 0.4,
            width: 20,
            undeclared: 0.0,
        }
        .generate(1)
    }

    #[test]
    fn only_a_workload_that_does_not_fit_is_scaled_and_it_keeps_its_load() {
        assert_eq!(LAPTOP.shrink(&workload(48, 0.1, 40.0)), None);
        let large = workload(150, 10.0, 3600.0);
        assert!(
            LAPTOP
                .admit(&large, 150, false)
                .unwrap_err()
                .to_string()
                .contains("of disk")
        );
        let scaled = large.clone().scaled(LAPTOP.shrink(&large).unwrap());
        assert!((scaled.offered_load().unwrap() - 0.4).abs() < 1e-3);
        assert!(LAPTOP.shrink(&scaled).is_none() && LAPTOP.admit(&scaled, 150, false).is_ok());
    }

    #[test]
    fn checks_are_put_off_only_while_the_disk_has_room() {
        assert_eq!(LAPTOP.stages_held(&workload(48, 0.1, 40.0)), 200);
        let long = workload(48, 0.1, 70.0);
        let held = &long.stages[..LAPTOP.stages_held(&long)];
        let bytes: u64 = held.iter().map(Stage::nominal_bytes).sum();
        assert!(bytes > 0 && bytes + disk_needed(&long, false) < LAPTOP.free_disk_bytes);
    }

    #[test]
    fn too_many_hosts_are_refused() {
        let refusal = LAPTOP
            .admit(&workload(4000, 0.001, 10.0), 4000, false)
            .unwrap_err();
        assert!(refusal.to_string().starts_with("4,000 hosts do not fit"));
    }
}
