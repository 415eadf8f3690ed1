//! What both systems are asked to move.

use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tagflow_api::HostId;
use tagflow_measure::draw::Draw;
use tagflow_measure::workload::Workload;

use super::Conditions;
use super::outage::Outage;
use crate::testbed::{Flow, Network, Stage};

/// More than a processor caches, or copying would be faster than it is in real use.
const CACHED_SOURCE_BYTES: u64 = 1 << 30;
/// How long one transfer of other traffic needs its link for.
const OTHER_TRANSFER_SECONDS: f64 = 0.02;
const MAX_FLOWS: u64 = 200_000;

pub struct Plan {
    pub hosts: HostId,
    pub seed: u64,
    pub stages: Vec<Stage>,
    /// The same stages, for the fluid model.
    pub workload: Workload,
    pub outage: Option<Outage>,
    /// Other TCP traffic, as stages of one flow.
    pub others: Vec<Stage>,
    /// The length of source that the stages are cut from.
    pub source_bytes: u64,
}

impl Plan {
    /// Leaves out what uses no link, and has every sender ready when its stage arrives. With cold
    /// sources no two flows share a byte, so that none is cached by an earlier read.
    pub fn new(workload: &Workload, conditions: &Conditions, seed: u64) -> Result<Self> {
        ensure!(
            workload.hosts <= Network::MAX_HOSTS as usize && workload.flows() <= MAX_FLOWS,
            "one machine can compare at most {} hosts and {MAX_FLOWS} flows",
            Network::MAX_HOSTS
        );
        let (mut stages, mut total, mut longest) = (Vec::new(), 0u64, 0);
        let mut kept = Vec::new();
        for stage in &workload.stages {
            let mut flows = Vec::new();
            for (entry, sender) in stage.senders.iter().enumerate() {
                for (receiver, length) in stage.receivers.iter().zip(stage.sent_by(entry)) {
                    if sender.host != receiver.host && length > 0 {
                        flows.push(Flow {
                            from: sender.host,
                            to: receiver.host,
                            offset: total,
                            length,
                        });
                        (total, longest) = (total.saturating_add(length), longest.max(length));
                    }
                }
            }
            if !flows.is_empty() {
                let arrival = Duration::try_from_secs_f64(stage.arrival_ms / 1e3)?;
                stages.push(Stage { arrival, flows });
                let mut prompt = stage.clone();
                (prompt.senders.iter_mut()).for_each(|sender| sender.ready_ms = 0.0);
                kept.push(prompt);
            }
        }
        ensure!(total > 0, "no flow of the workload crosses a link");

        let (rng, mut source_bytes) = (&mut Rng::with_seed(seed), total);
        if !conditions.cold {
            source_bytes = total.min(CACHED_SOURCE_BYTES).max(longest);
            for flow in stages.iter_mut().flat_map(|stage| &mut stage.flows) {
                flow.offset = rng.u64(..=source_bytes - flow.length);
            }
        }
        let hosts = workload.hosts as HostId;
        Ok(Self {
            hosts,
            seed,
            outage: (conditions.fault).map(|fault| Outage::plan(fault, hosts, &stages)),
            stages,
            workload: Workload {
                stages: kept,
                ..*workload
            },
            others: other_traffic(workload, conditions.beside, rng),
            source_bytes,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.stages.iter().map(Stage::bytes).sum()
    }
}

/// Transfers between random hosts at random times, like reads from a file system, that offer
/// `share` of every link.
fn other_traffic(workload: &Workload, share: f64, rng: &mut Rng) -> Vec<Stage> {
    let hosts = workload.hosts as HostId;
    let per_second = f64::from(hosts) * share / OTHER_TRANSFER_SECONDS;
    let length = (workload.link_bytes_per_s() as f64 * OTHER_TRANSFER_SECONDS) as u64;
    let (mut transfers, mut now) = (Vec::new(), 0.0);
    loop {
        now += -(1.0 - rng.f64()).ln() / per_second;
        if share == 0.0 || now >= workload.span_ms() / 1e3 {
            return transfers;
        }
        let from = rng.host(..hosts);
        let flow = Flow {
            from,
            to: (from + rng.host(1..hosts)) % hosts,
            offset: 0,
            length,
        };
        transfers.push(Stage {
            arrival: Duration::from_secs_f64(now),
            flows: vec![flow],
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::versus::Case;

    fn plan(cold: bool, beside: f64) -> Plan {
        let conditions = Conditions {
            cold,
            beside,
            ..Conditions::default()
        };
        Plan::new(&Case::Pod.shape().generate(1), &conditions, 1).unwrap()
    }

    fn flows(stages: &[Stage]) -> Vec<Flow> {
        stages
            .iter()
            .flat_map(|stage| stage.flows.clone())
            .collect()
    }

    #[test]
    fn flows_lie_in_the_source_and_cold_ones_share_no_byte() {
        let [cached, cold] = [false, true].map(|cold| plan(cold, 0.0));
        assert_eq!(cached.bytes(), cold.bytes());
        assert!(cached.others.is_empty());
        for plan in [&cached, &cold] {
            let fits = |flow: &Flow| flow.offset + flow.length <= plan.source_bytes;
            assert!(flows(&plan.stages).iter().all(fits));
        }
        let apart = |pair: &[Flow]| pair[0].offset + pair[0].length <= pair[1].offset;
        assert!(flows(&cold.stages).windows(2).all(apart));
    }

    #[test]
    fn other_traffic_offers_its_share() {
        let Plan {
            others, workload, ..
        } = plan(false, 0.2);
        let others = flows(&others);
        assert!(others.iter().all(|flow| flow.from != flow.to));
        let bytes: u64 = others.iter().map(|flow| flow.length).sum();
        let share = bytes as f64 / (8.0 * 12.0 * workload.link_bytes_per_s() as f64);
        assert!((0.18..0.22).contains(&share), "{share}");
    }
}
