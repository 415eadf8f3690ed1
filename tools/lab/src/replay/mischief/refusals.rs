//! Calls that must be refused, each in its own way, and that must cost no one else anything.

use std::fmt::Debug;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Code, Error, new_id};
use tagflow_measure::history::Event;

use super::job::Job;
use super::readers;

const LOOKUPS: usize = 20;

pub async fn make(job: &mut Job<'_>) -> Result<()> {
    let to = job.any_host();
    job.add_flow(to, 1_000)?;
    match job.rng.u8(..5) {
        0 => look_up_strangers(job).await,
        1 => meddle(job).await,
        2 => {
            job.flows[0].to = job.context.local.end;
            let refusal = job.try_submit().await?;
            let outcome = refusal.map_or(Ok(()), |problem| Err(problem.into()));
            expect(job, outcome, Code::BadManifest)
        }
        3 => {
            job.flows[0].bytes = Some(1 << 60);
            job.context.record([Event::Impossible {
                coflow: job.coflow(),
            }]);
            submit_doomed(job).await
        }
        _ => {
            fs::remove_file(job.path(0))?;
            let coflow = job.coflow();
            job.context.record([Event::Impossible { coflow }]);
            submit_doomed(job).await
        }
    }
}

async fn look_up_strangers(job: &mut Job<'_>) -> Result<()> {
    for _ in 0..LOOKUPS {
        let (id, release) = (new_id(), job.rng.bool());
        let outcome = match release {
            true => job.call(Duration::ZERO, |c| c.release(id)).await,
            false => job.call(Duration::ZERO, |c| c.status(id)).await,
        };
        expect(job, outcome, Code::NotFound)?;
    }
    Ok(())
}

/// Calls that must leave a sound coflow as it is.
async fn meddle(job: &mut Job<'_>) -> Result<()> {
    if !job.submit().await? {
        return Ok(());
    }
    let (id, mut other) = (job.id, job.submission());
    other.flows.push(other.flows[0].clone());
    let outcome = job.call(Duration::ZERO, |c| c.submit(id, &other)).await;
    expect(job, outcome, Code::Conflict)?;
    job.limited = true;
    let outcome = job.call(Duration::ZERO, |c| c.release(id)).await;
    job.limited = false;
    expect(job, outcome, Code::Forbidden)?;
    if job.completes().await? {
        readers::read(job, 0, 0).await?;
    }
    Ok(())
}

/// A host that is down cannot refuse its part, so the coflow may be admitted, to fail later.
async fn submit_doomed(job: &mut Job<'_>) -> Result<()> {
    job.count("mischief_calls_refused");
    if job.submit().await? {
        job.completes().await?;
    }
    Ok(())
}

fn expect(job: &Job<'_>, outcome: Result<impl Debug, Error>, code: Code) -> Result<()> {
    match outcome {
        Err(error) if error.code() == Some(code) => job.count("mischief_calls_refused"),
        Err(error) if error.is_transient() => return Err(error.into()),
        other => job.wrong(format!("a call got {other:?} in place of {code:?}")),
    }
    Ok(())
}
