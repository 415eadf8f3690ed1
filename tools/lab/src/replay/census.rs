//! Asks every host for its counters and its queue, round after round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use procfs::process::Process;
use tagflow_api::{Counters, HostId, HostInfo, limits};
use tagflow_measure::history::Outages;
use tagflow_measure::report::Report;
use tagflow_protocol::{SECOND, meter};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::context::{Clients, Context};
use super::waits::Waits;

/// So many calls cost about 1% of the machine.
const CALLS_PER_CORE_SECOND: f64 = 30.0;
const SHORTEST_ROUND: Duration = Duration::from_millis(50);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How long the last round goes on asking a host that does not answer.
const LAST_ROUND_PATIENCE: Duration = Duration::from_secs(30);
const HOSTS_AT_ONCE: usize = 8;

pub struct Census<'a> {
    context: &'a Context,
    clients: &'a Clients,
    period: Duration,
    /// The last that was heard from each process, since a restart clears a host's counters.
    boots: BTreeMap<(HostId, u32), Boot>,
    waits: Waits<'a>,
    outages: Outages,
    events_read: usize,
}

#[derive(Default)]
struct Boot {
    counters: Counters,
    peers: u64,
    used: Used,
}

#[derive(Clone, Copy, Default)]
pub struct Used {
    pub cpu_s: f64,
    pub peak_mib: f64,
    threads: f64,
    /// Open descriptors: sockets, sources and the store's files.
    files: f64,
}

impl Used {
    pub fn by(pid: u32) -> Option<Self> {
        let process = Process::new(pid as i32).ok()?;
        let status = process.status().ok()?;
        Some(Self {
            cpu_s: crate::cpu::cpu_seconds(&process).ok()?,
            peak_mib: status.vmhwm? as f64 / 1024.0,
            threads: status.threads as f64,
            files: process.fd_count().ok()? as f64,
        })
    }

    fn max(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s.max(other.cpu_s),
            peak_mib: self.peak_mib.max(other.peak_mib),
            threads: self.threads.max(other.threads),
            files: self.files.max(other.files),
        }
    }
}

impl<'a> Census<'a> {
    pub fn new(context: &'a Context, clients: &'a Clients, cores: usize) -> Self {
        let seconds = context.local.len() as f64 / (CALLS_PER_CORE_SECOND * cores as f64);
        let stages = context.workload.stages.iter().enumerate();
        Self {
            context,
            clients,
            period: Duration::from_secs_f64(seconds).max(SHORTEST_ROUND),
            boots: BTreeMap::new(),
            waits: Waits::new(stages.map(|(number, stage)| (context.id(number), stage))),
            outages: Outages::default(),
            events_read: 0,
        }
    }

    /// Never returns.
    pub async fn watch(&mut self) {
        loop {
            let next = Instant::now() + self.period;
            // A paused host would hold up the round, and so blur every other stage's wait.
            self.follow_faults();
            let mut up = Vec::from_iter(self.context.local.clone());
            up.retain(|&host| !self.outages.is_out(host));
            let hosts = self.ask(up.into_iter()).await;
            self.follow_faults();
            (self.waits).observe(self.context.now_ms(), &hosts, &self.outages);
            sleep_until(next).await;
        }
    }

    fn follow_faults(&mut self) {
        let history = self.context.history.lock().expect("no task panics");
        for entry in &history.entries[self.events_read..] {
            self.outages.note(entry.at_ms, &entry.event);
        }
        self.events_read = history.entries.len();
    }

    /// Asks once more, and fills in the report. Its stages must be there already.
    pub async fn finish(mut self, report: &mut Report) {
        let mut unheard: BTreeSet<HostId> = self.context.local.clone().collect();
        let begun = Instant::now();
        loop {
            for info in self.ask(unheard.iter().copied()).await {
                unheard.remove(&info.host);
            }
            if unheard.is_empty() || begun.elapsed() > LAST_ROUND_PATIENCE {
                break;
            }
            sleep(SHORTEST_ROUND).await;
        }
        let complain = |host| format!("host {host} gave no counters, so the figures omit it");
        report.violations.extend(unheard.into_iter().map(complain));

        self.add_shares(report);
        let queue_wait_ms = self.most(|boot| boot.counters.longest_wait_ms);
        // Seeded faults spare no stage, so there only the time of each outage is left out.
        let is_seeded = report.conditions.chaos_seed.is_some();
        let victims = &self.context.victims;
        report.longest_wait_ms = (self.waits)
            .longest_ms(|stage| is_seeded || !victims.iter().any(|&host| stage.involves(host)));
        let mb = |bytes: fn(&Counters) -> u64| self.sum(|boot| bytes(&boot.counters) as f64) / 1e6;
        let figures = [
            ("queue_wait_max_ms", queue_wait_ms),
            ("wait_step_max_ms", self.waits.step_ms),
            ("hosts_cpu_s", self.sum(|boot| boot.used.cpu_s)),
            ("host_cpu_max_s", self.most(|boot| boot.used.cpu_s)),
            ("hosts_memory_mib", self.sum(|boot| boot.used.peak_mib)),
            ("hosts_peers", self.sum(|boot| boot.peers as f64)),
            ("host_peers_max", self.most(|boot| boot.peers as f64)),
            ("host_threads_max", self.most(|boot| boot.used.threads)),
            ("host_files_max", self.most(|boot| boot.used.files)),
            ("host_memory_max_mib", self.most(|boot| boot.used.peak_mib)),
            ("wire_mb", mb(|counters| counters.wire_bytes_sent)),
            ("control_mb", mb(|counters| counters.control_bytes_sent)),
            ("lost_mb", mb(|counters| counters.bytes_lost)),
            ("duplicate_mb", mb(|counters| counters.bytes_duplicate)),
        ];
        (report.figures).extend(figures.map(|(name, value)| (name.into(), value)));
    }

    /// A daemon knows nothing of the run's length, and spreads a short one over the whole span.
    fn add_shares(&self, report: &mut Report) {
        let ends = (report.stages.iter()).map(|stage| stage.arrival_ms + stage.completion_ms);
        let seconds = ends.fold(1.0, f64::max) / 1e3;
        let capacity = seconds * self.context.workload.link_bytes_per_s() as f64;
        let shares = |counters: &Counters| {
            if seconds >= (meter::SPAN / SECOND) as f64 {
                return [counters.control_share_max, counters.overhead_share_max];
            }
            let control = (counters.control_bytes_sent).max(counters.control_bytes_received);
            // No counter has the overhead alone, but both shares are of the same span.
            let factor = counters.overhead_share_max / counters.control_share_max;
            [1.0, factor].map(|factor| factor * control as f64 / capacity)
        };
        report.control_share_max = self.most(|boot| shares(&boot.counters)[0]);
        report.overhead_share_max = self.most(|boot| shares(&boot.counters)[1]);
    }

    async fn ask(&mut self, hosts: impl Iterator<Item = HostId>) -> Vec<HostInfo> {
        let clients = self.clients;
        let ask = async |host| {
            let call = clients.of(host).host_with_queues(limits::QUEUE_ENTRIES);
            timeout(ANSWER_WITHIN, call).await.ok()?.ok()
        };
        let answers = stream::iter(hosts).map(ask).buffer_unordered(HOSTS_AT_ONCE);
        let answers: Vec<HostInfo> = answers.filter_map(async |info| info).collect().await;
        for info in &answers {
            let boot = self.boots.entry((info.host, info.pid)).or_default();
            boot.counters = info.counters;
            boot.peers = boot.peers.max(info.peers_connected);
            boot.used = boot.used.max(Used::by(info.pid).unwrap_or_default());
        }
        answers
    }

    fn sum(&self, figure: impl Fn(&Boot) -> f64) -> f64 {
        self.boots.values().map(figure).sum()
    }

    fn most(&self, figure: impl Fn(&Boot) -> f64) -> f64 {
        self.boots.values().map(figure).fold(0.0, f64::max)
    }
}
