//! One fault on one host, at the same moment of the workload for every system.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tagflow_api::HostId;
use tagflow_measure::fluid::Slump;

use crate::testbed::{Network, Stage, machine, sleep_until};

/// What a gray link has left of its rate.
const GRAY_SHARE: f64 = 0.1;
/// Well within the time for which Tagflow's calls and coflows wait for a host.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The host's link has a tenth of its rate
    GrayLink,
    /// The host is frozen and its link carries nothing
    DeadHost,
}

pub struct Outage {
    fault: Fault,
    host: HostId,
    during: Range<Duration>,
}

/// The host with the median bytes.
pub fn median_host(hosts: HostId, stages: &[Stage]) -> HostId {
    let mut bytes: Vec<_> = (0..hosts).map(|host| (0, host)).collect();
    for flow in stages.iter().flat_map(|stage| &stage.flows) {
        for host in [flow.from, flow.to] {
            bytes[host as usize].0 += flow.length;
        }
    }
    bytes.sort();
    bytes[bytes.len() / 2].1
}

impl Outage {
    /// It hits the host with the median bytes, for the middle half of the arrivals.
    pub fn plan(fault: Fault, hosts: HostId, stages: &[Stage]) -> Self {
        let quarter = stages
            .last()
            .map_or(Duration::ZERO, |last| last.arrival / 4);
        Self {
            fault,
            host: median_host(hosts, stages),
            during: quarter..quarter + LONGEST.min(2 * quarter),
        }
    }

    /// Whether a stage that arrives during the fault has a flow of its host.
    pub fn involves(&self, stage: &Stage) -> Option<bool> {
        (self.during.contains(&stage.arrival)).then(|| stage.has(self.host))
    }

    pub fn in_the_model(&self) -> Slump {
        Slump {
            host: self.host,
            during: self.during.start.as_secs_f64()..self.during.end.as_secs_f64(),
            share: match self.fault {
                Fault::GrayLink => GRAY_SHARE,
                Fault::DeadHost => 0.0,
            },
        }
    }

    /// Begins and ends it on time. `pids` has each host's process.
    pub fn play(&self, network: &Network, pids: &[u32], start: SystemTime) -> Result<()> {
        let pid = Pid::from_raw(pids[self.host as usize] as i32).context("no process")?;
        machine::hurry();
        for (at, on) in [(self.during.start, true), (self.during.end, false)] {
            sleep_until(start + at);
            match self.fault {
                Fault::GrayLink => {
                    network.set_link_share(self.host, if on { GRAY_SHARE } else { 1.0 })?;
                }
                Fault::DeadHost => {
                    network.set_cut(self.host, on)?;
                    kill_process(pid, if on { Signal::STOP } else { Signal::CONT })?;
                }
            }
        }
        Ok(())
    }
}
