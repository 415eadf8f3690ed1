//! The faults of a replay.

use tagflow_api::HostId;
use tagflow_measure::history::{Disk, Fault, Plan, Step};
use tagflow_measure::workload::Workload;

const DOWN_MS: u64 = 10_000;

/// The end of the densest twentieth of the arrivals, when the backlog is near its peak.
pub fn peak_ms(workload: &Workload) -> u64 {
    let window = workload.stages.len().div_ceil(20);
    let spans = workload
        .stages
        .windows(window)
        .map(|stages| (stages[0].arrival_ms, stages[window - 1].arrival_ms));
    let densest = spans.min_by(|a, b| (a.1 - a.0).total_cmp(&(b.1 - b.0)));
    densest.map_or(0, |span| span.1 as u64)
}

/// Kills `share` of the hosts, spread evenly, at the peak. They restart 10 s later.
pub fn kill_at_peak(workload: &Workload, share: f64) -> Plan {
    let at_ms = peak_ms(workload);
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
