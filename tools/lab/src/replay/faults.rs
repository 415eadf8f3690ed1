//! The faults of a replay.

use tagflow_api::HostId;
use tagflow_fabric::model::Topology;
use tagflow_measure::history::{Disk, Fault, Plan, Step};
use tagflow_measure::report::Conditions;
use tagflow_measure::workload::Workload;

const DOWN_MS: u64 = 10_000;

/// What goes wrong at the workload's peak.
#[derive(Clone, Copy, Debug)]
pub enum Outage {
    /// This share of the hosts, spread evenly, is killed, and restarts 10 s later.
    Kill { share: f64 },
    /// The fabric passes nothing between the last rack and the others.
    CutRack { seconds: u32 },
}

impl Outage {
    pub(super) fn plan(self, workload: &Workload, topology: &Topology) -> Plan {
        match self {
            Self::Kill { share } => kill_at_peak(workload, share),
            Self::CutRack { seconds } => cut_at_peak(workload, topology, seconds),
        }
    }

    pub(super) fn describe(self, workload: &Workload, topology: &Topology, to: &mut Conditions) {
        match self {
            Self::Kill { share } => to.set("killed_at_peak", share),
            Self::CutRack { seconds } => {
                to.set("cut_from_host", last_rack(workload, topology)[0]);
                to.set("cut_at_ms", peak_ms(workload));
                to.set("cut_for_s", seconds);
            }
        }
    }
}

/// The hosts that a plan kills or cuts off.
pub fn victims(plan: &Plan) -> impl Iterator<Item = HostId> {
    let hosts = plan.steps.iter().flat_map(|step| match &step.fault {
        Fault::Crash(host) => std::slice::from_ref(host),
        Fault::Partition { side, .. } => side,
        _ => &[],
    });
    hosts.copied()
}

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

fn last_rack(workload: &Workload, topology: &Topology) -> Vec<HostId> {
    let hosts = 0..workload.hosts as HostId;
    let last = topology.rack_of(hosts.end - 1);
    hosts
        .filter(|&host| topology.rack_of(host) == last)
        .collect()
}

fn cut_at_peak(workload: &Workload, topology: &Topology, seconds: u32) -> Plan {
    let at_ms = peak_ms(workload);
    let cut = Fault::Partition {
        side: last_rack(workload, topology),
        one_way: false,
    };
    let steps = [
        (at_ms, cut),
        (at_ms + 1000 * u64::from(seconds), Fault::Reconnect),
    ];
    Plan {
        steps: steps.map(|(at_ms, fault)| Step { at_ms, fault }).into(),
    }
}

fn kill_at_peak(workload: &Workload, share: f64) -> Plan {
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
