//! One coflow of a misbehaving client, from its files to its release.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tagflow_api::{Client, CoflowId, Error, Flow, HostId, Problem, State, Status, Submission};
use tagflow_measure::draw::Draw;
use tagflow_measure::history::{self, Content, Event};
use tokio::time::Instant;

use super::Mischief;
use crate::replay::context::{Context, cause};
use crate::replay::timed::LEASE_MS;

const POLL: Duration = Duration::from_secs(3);

pub struct Job<'a> {
    all: &'a Mischief<'a>,
    pub context: &'a Context,
    pub rng: Rng,
    pub number: usize,
    pub id: CoflowId,
    pub flows: Vec<Flow>,
    /// It calls as the tenant that has a quota.
    pub limited: bool,
    /// The host that it calls, until that one fails to answer.
    host: HostId,
    admitted: bool,
}

pub fn content(bytes: &[u8]) -> Content {
    let hash = blake3::hash(bytes);
    Content {
        length: bytes.len() as u64,
        digest: u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32")),
    }
}

impl<'a> Job<'a> {
    pub(super) fn new(all: &'a Mischief<'a>, mut rng: Rng) -> Self {
        let (context, number) = (all.context, all.next_number.get());
        all.next_number.set(number + 1);
        Self {
            host: rng.host(context.local.clone()),
            id: context.id(number),
            flows: Vec::new(),
            limited: false,
            admitted: false,
            all,
            context,
            rng,
            number,
        }
    }

    pub fn coflow(&self) -> history::Coflow {
        self.number as u64
    }

    pub fn any_host(&mut self) -> HostId {
        self.rng.host(self.context.local.clone())
    }

    pub fn client(&self, host: HostId) -> &'a Client {
        let all = self.all;
        let clients = if self.limited {
            &all.limited
        } else {
            &all.plain
        };
        &clients[(host - self.context.local.start) as usize]
    }

    /// Notes that something happened, so that a run shows what it has covered.
    pub fn count(&self, what: &'static str) {
        *self.all.tally.borrow_mut().entry(what).or_default() += 1.0;
    }

    pub fn wrong(&self, what: String) {
        let coflow = self.coflow();
        self.context.record([Event::Wrong { coflow, what }]);
    }

    /// Waits up to `most_ms`, evenly on a logarithmic scale.
    pub async fn dawdle(&mut self, most_ms: f64) {
        let ms = most_ms.powf(self.rng.f64());
        tokio::time::sleep(Duration::from_secs_f64(ms / 1e3)).await;
    }

    pub fn path(&self, index: usize) -> PathBuf {
        let name = format!("mischief-{}-{index}", self.number);
        self.context.sources.root.join(name)
    }

    pub fn flow(&self, index: usize) -> history::Flow {
        history::Flow {
            coflow: self.coflow(),
            batch: 0,
            index: index as u32,
        }
    }

    /// Adds a flow of undeclared size from any host, and returns its random bytes.
    pub fn add_flow(&mut self, to: HostId, length: usize) -> Result<Vec<u8>> {
        let (index, mut bytes) = (self.flows.len(), vec![0; length]);
        self.rng.fill(&mut bytes);
        let (from, path) = (self.any_host(), self.path(index));
        fs::write(&path, &bytes)?;
        self.flows
            .push(Flow::file(from, to, path.display().to_string()));
        self.record_version(index, &bytes);
        Ok(bytes)
    }

    /// Call it before the source holds these bytes for a sender to see.
    pub fn record_version(&self, index: usize, bytes: &[u8]) {
        self.context.record([Event::Written {
            flow: self.flow(index),
            from: self.flows[index].from,
            to: self.flows[index].to,
            content: content(bytes),
        }]);
    }

    pub fn submission(&self) -> Submission {
        Submission {
            flows: self.flows.clone(),
            lease_ms: Some(LEASE_MS),
            ..Submission::default()
        }
    }

    /// Makes a call that any host can answer, at one after another until the outcome is known.
    pub async fn call<T, F: Future<Output = Result<T, Error>>>(
        &mut self,
        takes: Duration,
        attempt: impl Fn(&'a Client) -> F,
    ) -> Result<T, Error> {
        let mut host = self.host;
        let attempt = |host| attempt(self.client(host));
        let outcome = self.context.call(&mut host, takes, attempt).await;
        self.host = host;
        outcome
    }

    /// Returns the refusal, if there is one.
    pub async fn try_submit(&mut self) -> Result<Option<Problem>> {
        let (coflow, id, submission) = (self.coflow(), self.id, self.submission());
        self.context.record([Event::Submitted { coflow }]);
        let tries = Cell::new(0);
        let submit = |client: &'a Client| {
            tries.set(tries.get() + 1);
            client.submit(id, &submission)
        };
        match self.call(Duration::ZERO, submit).await {
            Ok(status) => {
                self.admitted = true;
                self.context.record([Event::Added { coflow, batch: 0 }]);
                self.record(&status);
                Ok(None)
            }
            Err(error @ Error::Refused(_)) if error.is_transient() => Err(error.into()),
            Err(Error::Refused(problem)) => {
                let reason = problem.message.clone();
                self.context.record([Event::Refused { coflow, reason }]);
                if tries.get() > 1 {
                    self.context.doubt(self.number);
                }
                Ok(Some(problem))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether it is admitted. A refusal must have a cause that the history shows.
    pub async fn submit(&mut self) -> Result<bool> {
        let refusal = self.try_submit().await?;
        self.context
            .record(refusal.iter().map(|problem| Event::TurnedAway {
                coflow: self.coflow(),
                cause: cause(problem),
            }));
        Ok(refusal.is_none())
    }

    /// Waits for the verdict, and returns whether it is complete.
    pub async fn completes(&mut self) -> Result<bool> {
        let (id, begun) = (self.id, Instant::now());
        loop {
            let status = self.call(POLL, |client| client.poll(id, POLL)).await?;
            self.record(&status);
            if status.state.is_verdict() {
                return Ok(status.state == State::Complete);
            }
            ensure!(
                begun.elapsed() < self.context.patience(),
                "waiting for its verdict"
            );
        }
    }

    fn record(&self, status: &Status) {
        self.context.record_status(self.number, self.host, status);
    }

    /// Releases the coflow and removes its files. An error is a call that never got its answer.
    pub(super) async fn end(mut self, mut done: Result<(), String>) {
        let (coflow, id) = (self.coflow(), self.id);
        self.context.record([Event::Leaving { coflow }]);
        if self.admitted {
            match self.call(Duration::ZERO, |client| client.release(id)).await {
                Ok(status) => self.record(&status),
                Err(error) => done = done.and(Err(format!("its release: {error}"))),
            }
        }
        self.context
            .record(done.err().map(|what| Event::Stuck { coflow, what }));
        for index in 0..self.flows.len() {
            let _ = fs::remove_file(self.path(index));
        }
    }
}
