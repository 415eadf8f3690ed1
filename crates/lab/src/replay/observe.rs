//! What the hosts and the fabric say of a run, beside its completion times.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use procfs::process::Process;
use tagflow_api::{CoflowId, Counters};
use tagflow_measure::report::{Report, Timeline};
use tagflow_measure::workload::Stage;
use tokio::time::{sleep, timeout};

use super::context::{Clients, Context};
use crate::cluster::{Cluster, State};

const QUEUE_ENTRIES: usize = 64;
const SHORTEST_POLL_MS: f64 = 25.0;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const HOSTS_AT_ONCE: usize = 8;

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

/// Raises the report's worst-host figures to what the hosts say now, and returns their counters.
pub async fn sweep(context: &Context, clients: &Clients, report: &mut Report) -> Vec<Counters> {
    let ask = async |host| {
        timeout(ANSWER_WITHIN, clients.of(host).host())
            .await
            .ok()?
            .ok()
    };
    let answers = stream::iter(context.local.clone())
        .map(ask)
        .buffer_unordered(HOSTS_AT_ONCE);
    let all: Vec<Counters> = answers
        .filter_map(async |info| Some(info?.counters))
        .collect()
        .await;
    for counters in &all {
        report.control_share_max = report.control_share_max.max(counters.control_share_max);
        report.overhead_share_max = report.overhead_share_max.max(counters.overhead_share_max);
        report.longest_wait_ms = report.longest_wait_ms.max(counters.longest_wait_ms);
    }
    all
}

/// A restart clears a host's counters, so a run with faults reads them as it goes. Never returns.
pub async fn keep_sweeping(context: &Context, clients: &Clients, report: &mut Report) {
    if !context.faulty {
        std::future::pending::<()>().await;
    }
    loop {
        sleep(Duration::from_secs(2)).await;
        sweep(context, clients, report).await;
    }
}

/// What the run has cost so far, and the signs that the machine, not the policy, set its times.
pub fn costs(cluster: &Cluster, hosts: &[Counters]) -> Result<Vec<(&'static str, f64)>> {
    let sum = |counter: fn(&Counters) -> u64| hosts.iter().map(counter).sum::<u64>() as f64;
    let states = cluster.states()?;
    let used: Vec<(f64, f64)> = states.hosts.values().filter_map(usage).collect();
    let mut figures = vec![
        ("hosts_cpu_s", used.iter().map(|used| used.0).sum()),
        (
            "host_cpu_max_s",
            used.iter().map(|used| used.0).fold(0.0, f64::max),
        ),
        (
            "host_memory_max_mib",
            used.iter().map(|used| used.1).fold(0.0, f64::max),
        ),
        ("wire_mb", sum(|counters| counters.wire_bytes_sent) / 1e6),
        (
            "control_mb",
            sum(|counters| counters.control_bytes_sent) / 1e6,
        ),
        ("lost_mb", sum(|counters| counters.bytes_lost) / 1e6),
        (
            "duplicate_mb",
            sum(|counters| counters.bytes_duplicate) / 1e6,
        ),
    ];
    if let Some(state) = &states.fabric {
        let fabric = cluster.fabric_counters()?;
        let drops = fabric.uplinks.drops + fabric.rack_links.drops + fabric.downlinks.drops;
        figures.extend([
            ("fabric_cpu_s", usage(state).map_or(0.0, |used| used.0)),
            ("fabric_queue_drops", drops as f64),
            ("fabric_overruns", fabric.overruns as f64),
            (
                "fabric_mean_lateness_max_ms",
                fabric.late_nanos as f64 / fabric.sent.max(1) as f64 / 1e6,
            ),
        ]);
    }
    Ok(figures)
}

/// CPU seconds, and peak resident MiB.
fn usage(state: &State) -> Option<(f64, f64)> {
    let (State::Running { pid } | State::Paused { pid }) = *state else {
        return None;
    };
    let process = Process::new(pid as i32).ok()?;
    let (stat, status) = (process.stat().ok()?, process.status().ok()?);
    let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    Some((cpu_s, status.vmhwm? as f64 / 1024.0))
}
