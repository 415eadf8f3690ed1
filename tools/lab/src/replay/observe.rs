//! What one link and the fabric say of a run, beside its completion times.

use std::collections::HashMap;

use anyhow::Result;
use tagflow_api::CoflowId;
use tagflow_measure::report::Timeline;
use tagflow_measure::workload::Stage;

use super::census::Used;
use super::context::{Clients, Context};
use crate::cluster::{Cluster, State};

const QUEUE_ENTRIES: usize = 64;
const SHORTEST_POLL_MS: f64 = 25.0;

/// Builds a timeline by polling one host's queue.
pub struct LinkWatch {
    timeline: Timeline,
    /// By stage: the bytes seen so far, and when it was last in the queue.
    seen: HashMap<usize, (u64, f64)>,
}

impl LinkWatch {
    /// `None` if the busiest receiver is on another machine.
    pub fn new(context: &Context) -> Option<Self> {
        let timeline = Timeline::new(&context.workload);
        context.local.contains(&timeline.host).then(|| Self {
            timeline,
            seen: HashMap::new(),
        })
    }

    /// Never returns.
    pub async fn watch(&mut self, context: &Context, clients: &Clients) {
        let numbers: HashMap<CoflowId, usize> = (0..context.workload.stages.len())
            .map(|n| (context.id(n), n))
            .collect();
        for poll in 1.. {
            let due_ms = f64::from(poll) * self.poll_ms();
            if context.now_ms() > due_ms {
                continue;
            }
            context.sleep_until(due_ms).await;
            let Ok(info) = clients
                .of(self.timeline.host)
                .host_with_queues(QUEUE_ENTRIES)
                .await
            else {
                continue;
            };
            let now_ms = context.now_ms();
            let middle_ms = now_ms - self.poll_ms() / 2.0;
            for queued in info.downlink {
                let Some(&number) = queued.coflow.and_then(|id| numbers.get(&id)) else {
                    continue;
                };
                let seen = self.seen.entry(number).or_default();
                if queued.bytes_moved > seen.0 {
                    self.timeline
                        .record(middle_ms, number, queued.bytes_moved - seen.0);
                }
                *seen = (seen.0.max(queued.bytes_moved), now_ms);
            }
        }
    }

    /// A stage leaves the queue between two polls, so the rest of its bytes came just after the last
    /// one that saw it. One that no poll saw is put at its arrival.
    pub fn finish(mut self, stages: &[Stage], failed: impl Fn(usize) -> bool) -> Timeline {
        let host = self.timeline.host;
        for (number, stage) in stages
            .iter()
            .enumerate()
            .filter(|&(number, _)| !failed(number))
        {
            let entries =
                (0..stage.receivers.len()).filter(|&entry| stage.receivers[entry].host == host);
            let flows = entries.flat_map(|entry| stage.received_by(entry).zip(&stage.senders));
            let bytes: u64 = flows
                .filter(|(_, sender)| sender.host != host)
                .map(|flow| flow.0)
                .sum();
            let (seen, last_ms) = self
                .seen
                .get(&number)
                .copied()
                .unwrap_or((0, stage.arrival_ms));
            if bytes > seen {
                self.timeline
                    .record(last_ms + self.poll_ms() / 2.0, number, bytes - seen);
            }
        }
        self.timeline
    }

    fn poll_ms(&self) -> f64 {
        let step_ms = self.timeline.step_ms;
        step_ms / (step_ms / SHORTEST_POLL_MS).floor().clamp(1.0, 4.0)
    }
}

/// What the fabric has cost so far, and the signs that the machine, not the policy, set the times.
pub fn fabric_costs(cluster: &Cluster) -> Result<Vec<(&'static str, f64)>> {
    let Some(State::Running { pid }) = cluster.states()?.fabric else {
        return Ok(Vec::new());
    };
    let fabric = cluster.fabric_counters()?;
    let drops = fabric.uplinks.drops + fabric.rack_links.drops + fabric.downlinks.drops;
    let lateness_ms = fabric.late_nanos as f64 / fabric.sent.max(1) as f64 / 1e6;
    Ok(vec![
        ("fabric_cpu_s", Used::by(pid).unwrap_or_default().cpu_s),
        ("fabric_queue_drops", drops as f64),
        ("fabric_overruns", fabric.overruns as f64),
        ("fabric_mean_lateness_max_ms", lateness_ms),
    ])
}
