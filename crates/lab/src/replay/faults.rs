//! The faults of a replay.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tagflow_api::HostId;
use tagflow_measure::history::{Disk, Fault, Plan, Step};
use tagflow_measure::workload::Workload;

use crate::cluster::Cluster;

const DOWN_MS: u64 = 10_000;

/// Kills `share` of the hosts, spread evenly, at the end of the densest twentieth of the arrivals,
/// when the backlog is near its peak. They restart 10 s later.
pub fn kill_at_peak(workload: &Workload, share: f64) -> Plan {
    let window = workload.stages.len().div_ceil(20);
    let spans = workload
        .stages
        .windows(window)
        .map(|stages| (stages[0].arrival_ms, stages[window - 1].arrival_ms));
    let densest = spans.min_by(|a, b| (a.1 - a.0).total_cmp(&(b.1 - b.0)));
    let at_ms = densest.map_or(0, |span| span.1 as u64);
    let count = (workload.hosts as f64 * share).ceil() as usize;
    let victims = (0..count).map(|victim| (victim * workload.hosts / count) as HostId);
    let kills = victims.clone().map(|host| Step {
        at_ms,
        fault: Fault::Crash(host),
    });
    let restarts = victims.map(|host| Step {
        at_ms: at_ms + DOWN_MS,
        fault: Fault::Restart(host, Disk::Intact),
    });
    Plan {
        steps: kills.chain(restarts).collect(),
    }
}

/// Applies the steps that concern this machine's hosts, and records them all.
pub fn inject(
    cluster: &Cluster,
    plan: &Plan,
    start: Instant,
    mut record: impl FnMut(Fault),
) -> Result<()> {
    let local = cluster.options().local_hosts();
    for step in &plan.steps {
        let due = start + Duration::from_millis(step.at_ms);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        record(step.fault.clone());
        match step.fault {
            Fault::Crash(host) | Fault::Restart(host, _) if !local.contains(&host) => {}
            Fault::Crash(host) => cluster.kill(host)?,
            Fault::Restart(host, Disk::Intact) => cluster.begin_restart(host)?,
            ref other => bail!("cannot inject {other:?}"),
        }
    }
    Ok(())
}
