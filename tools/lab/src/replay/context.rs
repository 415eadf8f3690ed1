//! What every task of one replay shares: the clock, the hosts and the record.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tagflow_api::{Client, Code, CoflowId, Error, HostId, Problem, State, Status};
use tagflow_measure::history::{Cause, Event, History, Outcome};
use tagflow_measure::workload::Workload;
use tokio::time::Instant;

use super::sources::Sources;
use crate::cluster::Cluster;
use crate::pool::mix;

/// How long a call is repeated, at one host after another, before the run gives it up.
const PATIENCE: Duration = Duration::from_secs(150);
/// How long a host gets to answer while faults are injected, before the next is asked.
const PROMPT_ANSWER: Duration = Duration::from_secs(3);
/// The same for starved hosts: the default `call_timeout_ms`, and time to get a core.
const STARVED_ANSWER: Duration = Duration::from_secs(25);
/// A read that is silent for this long is begun again.
const READ_SILENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Context {
    pub workload: Workload,
    pub sources: Sources,
    /// The hosts on this machine, which are the only ones that this process calls.
    pub local: Range<HostId>,
    /// The workload's time zero, on both clocks.
    pub start: Instant,
    pub start_ms: u64,
    /// Faults are being injected, so a host that does not answer soon is passed over.
    pub faulty: bool,
    pub starved: bool,
    /// How far the faults are behind their plan.
    pub fault_lag: Mutex<Duration>,
    /// The hosts that the run's plan kills or cuts off.
    pub victims: BTreeSet<HostId>,
    pub history: Mutex<History>,
    /// What went wrong that the history has no event for.
    pub complaints: Mutex<Vec<String>>,
    /// Refused coflows that an earlier try, which got no answer, may yet admit.
    pub doubtful: Mutex<Vec<usize>>,
}

/// A client for each of this machine's hosts. Connections belong to the runtime that opened them,
/// so each runtime has its own.
pub struct Clients {
    first: HostId,
    clients: Vec<Client>,
}

impl Clients {
    pub fn new(cluster: &Cluster) -> Self {
        let hosts = cluster.options().local_hosts();
        Self {
            first: hosts.start,
            clients: hosts.map(|host| cluster.client(host)).collect(),
        }
    }

    pub fn of(&self, host: HostId) -> &Client {
        &self.clients[(host - self.first) as usize]
    }
}

pub fn unix_ms() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |time| time.as_millis() as u64)
}

impl Context {
    /// Moves time zero.
    pub fn start_at(&mut self, start_ms: u64) {
        let (now, now_ms) = (Instant::now(), unix_ms());
        let apart = Duration::from_millis(start_ms.abs_diff(now_ms));
        self.start = if start_ms < now_ms {
            now - apart
        } else {
            now + apart
        };
        self.start_ms = start_ms;
    }

    pub fn now_ms(&self) -> f64 {
        self.start.elapsed().as_secs_f64() * 1e3
    }

    pub async fn sleep_until(&self, ms: f64) {
        tokio::time::sleep_until(self.start + Duration::from_secs_f64(ms / 1e3)).await;
    }

    /// The same on every machine. Numbers past the last stage are free for other coflows.
    pub fn id(&self, number: usize) -> CoflowId {
        let arrival_ms = self
            .workload
            .stages
            .get(number)
            .map_or(self.workload.span_ms(), |s| s.arrival_ms);
        let mut random = [0; 10];
        random[2..].copy_from_slice(&mix(self.sources.pool.draw(number)).to_be_bytes());
        uuid::Builder::from_unix_timestamp_millis(self.start_ms + arrival_ms as u64, &random)
            .into_uuid()
    }

    /// The host that a stage's client calls first: one of the stage's own if this machine has any.
    /// Otherwise it is one that no fault hits, since the client's host is involved in the stage too.
    pub fn home(&self, number: usize) -> HostId {
        let stage = &self.workload.stages[number];
        let senders = stage.senders.iter().map(|sender| sender.host);
        let all = senders.chain(stage.receivers.iter().map(|receiver| receiver.host));
        let mut hosts: Vec<HostId> = all.filter(|host| self.local.contains(host)).collect();
        if hosts.is_empty() {
            hosts.extend(
                self.local
                    .clone()
                    .filter(|host| !self.victims.contains(host)),
            );
        }
        if hosts.is_empty() {
            hosts.extend(self.local.clone());
        }
        hosts[self.sources.pool.draw(number) as usize % hosts.len()]
    }

    pub fn after(&self, host: HostId) -> HostId {
        if host + 1 < self.local.end {
            host + 1
        } else {
            self.local.start
        }
    }

    /// How long a client waits for anything. Starved processes are slow to die, which draws the
    /// faults out. That must not use up the time that the plan leaves for recovery.
    pub fn patience(&self) -> Duration {
        match self.starved {
            true => PATIENCE + *self.fault_lag.lock().expect("no task panics"),
            false => PATIENCE,
        }
    }

    /// Makes a call that any host can answer, and moves `host` on while the outcome is unknown.
    /// `takes` is how long the call may rightly block.
    pub async fn call<T, F: Future<Output = Result<T, Error>>>(
        &self,
        host: &mut HostId,
        takes: Duration,
        attempt: impl Fn(HostId) -> F,
    ) -> Result<T, Error> {
        let begun = Instant::now();
        let limit = takes
            + match (self.faulty, self.starved) {
                (true, false) => PROMPT_ANSWER,
                (true, true) => STARVED_ANSWER,
                (false, _) => PATIENCE,
            };
        loop {
            match tokio::time::timeout(limit, attempt(*host))
                .await
                .unwrap_or_else(|_| Err(silent(*host)))
            {
                Err(error) if error.is_transient() && begun.elapsed() < self.patience() => {}
                Err(error) if error.is_brief_overload() && begun.elapsed() < self.patience() => {}
                outcome => return outcome,
            }
            *host = self.after(*host);
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    pub fn record(&self, events: impl IntoIterator<Item = Event>) {
        let mut history = self.history.lock().expect("no task panics");
        let now_ms = self.now_ms();
        events
            .into_iter()
            .for_each(|event| history.record(now_ms, event));
    }

    /// Records the ticket that a host gave, and its verdict if it gave one.
    pub fn record_status(&self, number: usize, host: HostId, status: &Status) {
        let coflow = number as u64;
        let ticket = format!("{}@{}", status.ticket.micros, status.ticket.host);
        let outcome = match status.state {
            State::Complete => Some(Outcome::Complete),
            State::Failed => Some(Outcome::Failed(
                status
                    .failure
                    .as_ref()
                    .map_or(Cause::Other("no reason".into()), cause),
            )),
            State::Open | State::Running => None,
        };
        let verdict = outcome.map(|outcome| Event::Verdict {
            coflow,
            host,
            outcome,
        });
        self.record(
            [Event::Admitted {
                coflow,
                host,
                ticket,
            }]
            .into_iter()
            .chain(verdict),
        );
    }

    pub fn doubt(&self, number: usize) {
        self.doubtful.lock().expect("no task panics").push(number);
    }

    pub fn complain(&self, number: usize, what: String) {
        let stage = &self.workload.stages[number].id;
        self.complaints
            .lock()
            .expect("no task panics")
            .push(format!("stage {stage:?}: {what}"));
    }
}

pub fn silent(host: HostId) -> Error {
    Error::Unreachable {
        endpoint: format!("host {host}"),
        cause: "timed out".into(),
    }
}

pub async fn unless_silent<T>(
    host: HostId,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::time::timeout(READ_SILENCE, call)
        .await
        .unwrap_or_else(|_| Err(silent(host)))
}

pub fn cause(problem: &Problem) -> Cause {
    match problem.code {
        Code::HostLost => Cause::HostLost(problem.host),
        Code::SourceMissing | Code::SourceChanged => Cause::Source,
        Code::DataLost => Cause::DataLost,
        Code::NoSpace => Cause::NoSpace,
        Code::OverQuota => Cause::OverQuota,
        Code::Cancelled | Code::Released => Cause::Withdrawn,
        Code::LeaseExpired => Cause::LeaseExpired,
        _ => Cause::Other(problem.message.clone()),
    }
}
