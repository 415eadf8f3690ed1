//! Reads saved bytes back, compares them with what was sent, and releases the coflow.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tagflow_api::{Code, Error, FlowId, FlowRange, HostId, State};
use tagflow_measure::history::{Cause, Content, Event, Flow};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::context::{Clients, Context, cause, unless_silent};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Checker {
    clients: Clients,
    /// Caps the reads in progress over all stages, which is what keeps checking in the background.
    reads: Semaphore,
    width: usize,
}

/// A flow, and where its bytes are in the pool.
#[derive(Clone, Copy)]
struct Expected {
    id: FlowId,
    from: HostId,
    offset: u64,
    length: u64,
}

/// What was read back and found right.
#[derive(Clone, Copy, Default)]
pub struct Checked {
    pub flows: u64,
    pub bytes: u64,
}

impl std::ops::Add for Checked {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            flows: self.flows + other.flows,
            bytes: self.bytes + other.bytes,
        }
    }
}

impl Checker {
    pub fn new(clients: Clients, width: usize) -> Self {
        Self {
            clients,
            reads: Semaphore::new(width),
            width,
        }
    }

    /// Asks a host other than the stage's own for the verdict, which the history then compares.
    pub async fn is_complete(&self, context: &Context, number: usize) -> bool {
        let (mut host, id) = (context.after(context.home(number)), context.id(number));
        match context
            .call(&mut host, Duration::ZERO, |host| {
                self.clients.of(host).status(id)
            })
            .await
        {
            Ok(status) => {
                context.record_status(number, host, &status);
                if !status.state.is_verdict() {
                    context.complain(number, format!("has no verdict at host {host}"));
                }
                status.state == State::Complete
            }
            // A stage that was refused was never admitted.
            Err(error) if error.code() == Some(Code::NotFound) => {
                context.record([Event::Denied {
                    coflow: number as u64,
                    host,
                }]);
                false
            }
            Err(error) => {
                context.complain(number, format!("cannot be checked: {error}"));
                false
            }
        }
    }

    /// Checks the flows of a complete stage that this machine's hosts received.
    pub async fn read_back(&self, context: &Context, number: usize) -> Checked {
        let stage = &context.workload.stages[number];
        let mut by_receiver = vec![Vec::new(); stage.receivers.len()];
        let numbering = stage.numbering();
        for (entry, sender) in stage.senders.iter().enumerate() {
            let offsets: Vec<u64> = context.sources.offsets(number, stage, entry).collect();
            let (batch, first) = numbering.first(entry);
            for (nth, receiver) in stage.targets(entry).enumerate() {
                if context.local.contains(&stage.receivers[receiver].host) {
                    let index = first + nth as u32;
                    let (offset, end) = (offsets[nth], offsets[nth + 1]);
                    by_receiver[receiver].push(Expected {
                        id: FlowId { batch, index },
                        from: sender.host,
                        offset,
                        length: end - offset,
                    });
                }
            }
        }
        let hosts = stage.receivers.iter().map(|receiver| receiver.host);
        let reads: Vec<_> = (hosts.zip(by_receiver))
            .filter(|(_, flows)| !flows.is_empty())
            .map(|(host, flows)| self.check_entry(context, number, host, flows))
            .collect();
        let results = stream::iter(reads).buffer_unordered(self.width);
        results
            .fold(Checked::default(), async |sum, checked| sum + checked)
            .await
    }

    pub async fn release(&self, context: &Context, number: usize) {
        let (mut host, id) = (context.home(number), context.id(number));
        context.record([Event::Leaving {
            coflow: number as u64,
        }]);
        match context
            .call(&mut host, Duration::ZERO, |host| {
                self.clients.of(host).release(id)
            })
            .await
        {
            Ok(status) => context.record_status(number, host, &status),
            Err(error) => context.complain(number, format!("cannot release: {error}")),
        }
    }

    /// Reads one receiver entry's flows, riding out restarts of its host.
    async fn check_entry(
        &self,
        context: &Context,
        number: usize,
        to: HostId,
        flows: Vec<Expected>,
    ) -> Checked {
        let mut results = Vec::with_capacity(flows.len());
        let mut advanced = Instant::now();
        while results.len() < flows.len() {
            let done = results.len();
            let permit = self.reads.acquire().await;
            let attempt = self
                .read(context, number, to, &flows[done..], &mut results)
                .await;
            drop(permit);
            if results.len() > done {
                advanced = Instant::now();
            }
            match attempt {
                Ok(()) => {}
                Err(error) if error.is_transient() && advanced.elapsed() < context.patience() => {
                    sleep(RETRY_PAUSE).await
                }
                Err(Error::Refused(problem)) if results.len() < flows.len() => {
                    results.push(Err(cause(&problem)))
                }
                Err(error) => results.resize(flows.len(), Err(Cause::Other(error.to_string()))),
            }
        }

        let mut checked = Checked::default();
        let mut events = Vec::with_capacity(2 * flows.len());
        for (
            Expected {
                id: FlowId { batch, index },
                from,
                length,
                ..
            },
            result,
        ) in flows.into_iter().zip(results)
        {
            let flow = Flow {
                coflow: number as u64,
                batch,
                index,
            };
            let content = Content { length, digest: 0 };
            if result == Ok(content) {
                checked = checked
                    + Checked {
                        flows: 1,
                        bytes: length,
                    };
            }
            events.extend([
                Event::Written {
                    flow,
                    from,
                    to,
                    content,
                },
                Event::Read { flow, result },
            ]);
        }
        context.record(events);
        checked
    }

    /// One call. Each flow's digest is the number of its bytes that are wrong.
    async fn read(
        &self,
        context: &Context,
        number: usize,
        host: HostId,
        flows: &[Expected],
        results: &mut Vec<Result<Content, Cause>>,
    ) -> Result<(), Error> {
        let stride = context.workload.stages[number].receivers.len() as u32;
        let follows = |a: &Expected, b: &Expected| {
            (a.id.batch, a.id.index + stride) == (b.id.batch, b.id.index)
        };
        let range = |run: &[Expected]| FlowRange {
            batch: run[0].id.batch,
            index: run[0].id.index,
            count: run.len() as u32,
            stride,
        };
        let ranges: Vec<_> = flows.chunk_by(follows).map(range).collect();
        let call = self.clients.of(host).read_many(context.id(number), &ranges);
        let mut reader = unless_silent(host, call).await?;
        for expected in flows {
            let named = unless_silent(host, reader.next_flow())
                .await?
                .map(|(flow, _)| flow);
            if named != Some(expected.id) {
                return Err(Error::Garbled(format!(
                    "got {named:?} for {:?}",
                    expected.id
                )));
            }
            let mut content = Content {
                length: 0,
                digest: 0,
            };
            while let Some(chunk) = unless_silent(host, reader.chunk()).await? {
                content.digest += context
                    .sources
                    .pool
                    .mismatches(expected.offset + content.length, &chunk);
                content.length += chunk.len() as u64;
            }
            results.push(Ok(content));
        }
        unless_silent(host, reader.next_flow()).await.map(drop)
    }
}
