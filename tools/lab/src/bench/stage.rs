//! One coflow of a benchmark: its manifest, its timing, and the check of its bytes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tagflow_api::{
    Client, CoflowId, Extent, Flow, FlowId, FlowRange, HostId, Receiver, Sender, Shuffle, State,
    Submission, new_id,
};
use tokio::task::JoinSet;

use super::rig::{Expected, LONGEST_FLOW, Rig};

/// Calls that read one host's flows back at once.
pub const READ_STREAMS: usize = 4;

/// A stage or a read that takes this long has hung.
const PATIENCE: Duration = Duration::from_secs(300);

/// A flow, and where its bytes are in the pool.
#[derive(Clone, Copy)]
pub struct Part {
    pub to: HostId,
    pub offset: u64,
    pub length: u64,
}

pub struct Stage {
    id: CoflowId,
    /// The host that takes the submission.
    home: HostId,
    submission: Submission,
    pub parts: Vec<Part>,
}

/// From the start of the submission.
pub struct Timing {
    pub admitted: Duration,
    pub complete: Duration,
}

impl Stage {
    /// A manifest that lists each flow, given as (from, to, length).
    pub fn listed(rig: &Rig, flows: impl IntoIterator<Item = (HostId, HostId, u64)>) -> Self {
        let draw = fastrand::usize(..);
        let place = |(number, (from, to, length))| {
            let offset = rig.pool.start(draw, number);
            (from, Part { to, offset, length })
        };
        Self::placed(rig, flows.into_iter().enumerate().map(place))
    }

    /// The same, given each flow's sender and its place in the pool.
    pub fn placed(rig: &Rig, flows: impl Iterator<Item = (HostId, Part)>) -> Self {
        let (path, mut stage) = (rig.pool_path.display().to_string(), Self::empty());
        for (from, Part { to, offset, length }) in flows {
            let extents = Some(vec![Extent {
                path: path.clone(),
                offset,
                length: Some(length),
            }]);
            let flow = Flow {
                from,
                to,
                extents,
                bytes: Some(length),
                is_final: true,
                ..Flow::default()
            };
            stage.submission.flows.push(flow);
            stage.parts.push(Part { to, offset, length });
            stage.home = to;
        }
        stage
    }

    /// About `bytes` for each (from, to) pair, in a few long flows.
    pub fn bulk(rig: &Rig, pairs: &[(HostId, HostId)], bytes: u64) -> Self {
        let count = bytes
            .div_ceil(LONGEST_FLOW)
            .max(READ_STREAMS.div_ceil(pairs.len()) as u64);
        let flows = (0..count)
            .flat_map(|_| pairs)
            .map(|&(from, to)| (from, to, bytes / count));
        Self::listed(rig, flows)
    }

    /// `width` mappers, dealt over `senders`, each with a flow of `length` bytes for each of
    /// `width` reducers on host `to`.
    pub fn shuffle(
        rig: &Rig,
        senders: &[HostId],
        to: HostId,
        width: u64,
        length: u64,
    ) -> Result<Self> {
        let (path, draw) = (rig.pool_path.display().to_string(), fastrand::usize(..));
        let bytes = Some(width * length);
        let mut stage = Self {
            home: to,
            ..Self::empty()
        };
        let disk = std::fs::File::open(&rig.pool_path)?;
        let receivers = vec![Receiver { host: to, bytes }; width as usize];
        let mut shuffle = Shuffle {
            partitions: None,
            senders: Vec::new(),
            receivers,
        };
        for (number, &host) in (0..width as usize).zip(senders.iter().cycle()) {
            let offsets = (0..=width).map(|i| rig.pool.start(draw, number) + i * length);
            let index = format!("{path}-{}-{number}", stage.id);
            std::fs::write(
                &index,
                offsets
                    .clone()
                    .flat_map(u64::to_be_bytes)
                    .collect::<Vec<_>>(),
            )?;
            stage
                .parts
                .extend(
                    offsets
                        .take(width as usize)
                        .map(|offset| Part { to, offset, length }),
                );
            let (path, index) = (Some(path.clone()), Some(index));
            shuffle.senders.push(Sender {
                host,
                path,
                index,
                bytes,
                is_final: true,
                ..Sender::default()
            });
        }
        rustix::fs::syncfs(disk)?;
        stage.submission.shuffles.push(shuffle);
        Ok(stage)
    }

    fn empty() -> Self {
        Self {
            id: new_id(),
            home: 0,
            submission: Submission::default(),
            parts: Vec::new(),
        }
    }

    pub fn with_priority(mut self, priority: i32) -> Self {
        self.submission.priority = Some(priority);
        self
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.length).sum()
    }

    /// Submits the stage and waits for it to complete.
    pub async fn run(&self, rig: &Rig) -> Result<Timing> {
        // Its files are left alone until the verdict, so none need be read twice.
        let client = rig.client(self.home).clone().allowing_unbound(true);
        let start = Instant::now();
        client.submit(self.id, &self.submission).await?;
        let admitted = start.elapsed();
        let verdict = tokio::time::timeout(PATIENCE, client.wait(self.id)).await;
        let complete = start.elapsed();
        let status = verdict.context("a stage never ended")??;
        ensure!(
            status.state == State::Complete,
            "a stage failed: {:?}",
            status.failure
        );
        Ok(Timing { admitted, complete })
    }

    /// Reads every flow back, with `streams` calls to each receiver, and returns how long it took.
    pub async fn check(&self, rig: &Rig, streams: usize) -> Result<Duration> {
        let start = Instant::now();
        let mut reads = JoinSet::new();
        for (host, client) in (0..).zip(&rig.clients) {
            let numbered = (0..).zip(self.parts.iter().copied());
            let flows: Vec<_> = numbered.filter(|(_, part)| part.to == host).collect();
            for share in flows.chunks(flows.len().div_ceil(streams).max(1)) {
                let read = read(
                    client.clone(),
                    self.id,
                    rig.expected.clone(),
                    share.to_vec(),
                );
                reads.spawn(tokio::time::timeout(PATIENCE, read));
            }
        }
        for outcome in reads.join_all().await {
            outcome.context("a read never ended")??;
        }
        Ok(start.elapsed())
    }

    /// Reads one flow back through `client`.
    pub async fn check_flow(&self, rig: &Rig, client: Client, index: usize) -> Result<()> {
        read(
            client,
            self.id,
            rig.expected.clone(),
            vec![(index as u32, self.parts[index])],
        )
        .await
    }

    pub async fn release(self, rig: &Rig) -> Result<()> {
        rig.client(self.home).release(self.id).await?;
        Ok(())
    }
}

pub async fn read(
    client: Client,
    id: CoflowId,
    expected: Expected,
    flows: Vec<(u32, Part)>,
) -> Result<()> {
    let name = |index| FlowId { batch: 0, index };
    let ranges: Vec<_> = (flows.chunk_by(|a, b| a.0 + 1 == b.0))
        .map(|run| FlowRange {
            count: run.len() as u32,
            ..FlowRange::single(name(run[0].0))
        })
        .collect();
    let mut reader = client.read_many(id, &ranges).await?;
    for (
        index,
        Part {
            mut offset, length, ..
        },
    ) in flows
    {
        let found = reader.next_flow().await?;
        ensure!(
            found == Some((name(index), length)),
            "asked for flow {index} and got {found:?}"
        );
        while let Some(chunk) = reader.chunk().await? {
            ensure!(expected.has(offset, &chunk), "flow {index} has wrong bytes");
            offset += chunk.len() as u64;
        }
    }
    reader.next_flow().await?;
    Ok(())
}
