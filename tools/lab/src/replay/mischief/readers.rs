//! Readers that stall, hang up, and go on from where they were.

use std::time::Duration;

use anyhow::{Result, ensure};
use tagflow_api::{Error, FlowId, Position};
use tagflow_measure::history::Event;
use tokio::time::{Instant, sleep};

use super::job::{Job, content};
use crate::replay::context::{cause, unless_silent};

/// Well past what a socket and the daemon hold for a reader, so that a stall reaches the store.
const LONGEST_FLOW: usize = 4 << 20;
const LONGEST_STALL_MS: f64 = 6_000.0;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub async fn stall(job: &mut Job<'_>) -> Result<()> {
    let (to, length) = (job.any_host(), job.rng.usize(1..LONGEST_FLOW));
    job.add_flow(to, length)?;
    if !job.submit().await? {
        return Ok(());
    }
    // A flow can be read before the verdict.
    if job.rng.bool() {
        read(job, 0, 2).await?;
    }
    if job.completes().await? {
        read(job, 0, 2).await?;
    }
    Ok(())
}

/// Reads a flow to its end, stopping up to `stalls` times on the way, and records what came.
pub async fn read(job: &mut Job<'_>, index: usize, mut stalls: u32) -> Result<()> {
    let (mut bytes, mut position, mut advanced) = (Vec::new(), None, Instant::now());
    let result = loop {
        let before = bytes.len();
        let outcome = read_on(job, index, (&mut bytes, &mut position), &mut stalls).await;
        if bytes.len() > before {
            advanced = Instant::now();
        }
        match outcome {
            Ok(true) => break Ok(content(&bytes)),
            Ok(false) => {}
            Err(Error::Refused(problem)) if problem.retry_after_ms.is_some() => {}
            Err(error) if error.is_transient() => {}
            Err(Error::Refused(problem)) => break Err(cause(&problem)),
            Err(error) => return Err(error.into()),
        }
        ensure!(
            advanced.elapsed() < job.context.patience(),
            "reading flow {index}"
        );
        sleep(RETRY_PAUSE).await;
    };
    let flow = job.flow(index);
    job.context.record([Event::Read { flow, result }]);
    Ok(())
}

/// One call. Returns whether it reached the flow's end, and did not hang up.
async fn read_on(
    job: &mut Job<'_>,
    index: usize,
    (bytes, position): (&mut Vec<u8>, &mut Option<Position>),
    stalls: &mut u32,
) -> Result<bool, Error> {
    let host = job.flows[index].to;
    let (client, batch, index) = (job.client(host), 0, index as u32);
    let flow = FlowId { batch, index };
    let mut reader = match *position {
        None => unless_silent(host, client.read(job.id, flow)).await?,
        Some(position) => {
            job.count("mischief_reads_resumed");
            unless_silent(host, client.resume(job.id, flow, position)).await?
        }
    };
    while let Some(chunk) = unless_silent(host, reader.chunk()).await? {
        bytes.extend_from_slice(&chunk);
        *position = Some(reader.position());
        if *stalls > 0 && job.rng.u8(..4) == 0 {
            *stalls -= 1;
            job.count("mischief_reads_stalled");
            job.dawdle(LONGEST_STALL_MS).await;
            if job.rng.bool() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
