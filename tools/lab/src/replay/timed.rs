//! The timed part of a stage's life: from its arrival to its verdict.

use std::time::Duration;

use futures_util::future::try_join_all;
use tagflow_api::{Batch, Code, Error, Estimate, HostId, State, Status, Submission};
use tagflow_measure::history::Event;
use tagflow_measure::report::Outcome;

use super::context::{Clients, Context};

/// Outlasts any run, so that stages whose check is put off need no renewal.
pub const LEASE_MS: u64 = 6 * 3_600_000;
/// A manifest is built this long before it is due.
pub const LEAD_MS: f64 = 50.0;

pub struct Timing {
    pub outcome: Outcome,
    pub reason: Option<String>,
    /// All three are from the scheduled arrival.
    pub submitted_ms: f64,
    pub admitted_ms: f64,
    pub completion_ms: f64,
}

pub async fn run(context: &Context, clients: &Clients, number: usize) -> Timing {
    let stage = &context.workload.stages[number];
    let (id, coflow) = (context.id(number), number as u64);
    let batch = |senders| Batch {
        shuffles: context.sources.shuffles(number, stage, senders),
        ..Batch::default()
    };
    let mut batches: Vec<_> = stage.batches().map(batch).collect();
    let mut submission = Submission {
        open: stage.open_batches.is_some(),
        lease_ms: Some(LEASE_MS),
        ..Submission::default()
    };
    if !submission.open {
        submission.shuffles = batches.remove(0).shuffles;
    } else if stage.declared {
        let (total_bytes, bottleneck_bytes) = stage.estimate();
        submission.estimate = Some(Estimate {
            total_bytes,
            bottleneck_bytes,
        });
    }
    let elapsed_ms = || context.now_ms() - stage.arrival_ms;
    context.sleep_until(stage.arrival_ms).await;

    let submitted_ms = elapsed_ms();
    context.record([Event::Submitted { coflow }]);
    let mut host = context.home(number);
    let admission = context
        .call(&mut host, Duration::ZERO, |host| {
            clients.of(host).submit(id, &submission)
        })
        .await;
    let admitted_ms = elapsed_ms();
    let (outcome, reason) = match admission {
        Ok(status) => {
            let verdict = async {
                let status = if submission.open {
                    let sealed = fill(context, clients, number, host, batches).await;
                    sealed.map_err(|error| error.to_string())?
                } else {
                    context.record([Event::Added { coflow, batch: 0 }]);
                    status
                };
                await_verdict(context, clients, number, host, status).await
            };
            match verdict.await {
                Ok(status) if status.state == State::Complete => (Outcome::Complete, None),
                Ok(status) => (
                    Outcome::Failed,
                    status.failure.map(|problem| problem.message),
                ),
                Err(reason) => {
                    context.complain(number, format!("no verdict: {reason}"));
                    (Outcome::Failed, Some(reason))
                }
            }
        }
        Err(Error::Refused(problem)) if problem.code != Code::Unavailable => {
            context.record([Event::Refused {
                coflow,
                reason: problem.message.clone(),
            }]);
            if context.faulty {
                context.doubt(number);
            }
            (Outcome::Refused, Some(problem.message))
        }
        Err(error) => {
            context.complain(number, format!("was neither admitted nor refused: {error}"));
            (Outcome::Failed, Some(error.to_string()))
        }
    };
    Timing {
        outcome,
        reason,
        submitted_ms,
        admitted_ms,
        completion_ms: elapsed_ms(),
    }
}

/// Adds an open coflow's batches, all at once, and seals it.
async fn fill(
    context: &Context,
    clients: &Clients,
    number: usize,
    mut host: HostId,
    batches: Vec<Batch>,
) -> Result<Status, Error> {
    let (id, coflow) = (context.id(number), number as u64);
    let add = |(batch, flows): (u32, Batch)| async move {
        let add = |host| clients.of(host).add(id, batch, &flows);
        context.call(&mut { host }, Duration::ZERO, add).await?;
        context.record([Event::Added { coflow, batch }]);
        Ok::<(), Error>(())
    };
    let added = try_join_all(
        (0..)
            .zip(batches)
            .filter(|(_, batch)| !batch.shuffles.is_empty())
            .map(add),
    )
    .await;
    if let Err(error) = added {
        // A batch is refused if the coflow has failed meanwhile, and then that is the outcome.
        let status = |host| clients.of(host).status(id);
        let status = context.call(&mut host, Duration::ZERO, status).await?;
        return status.state.is_verdict().then_some(status).ok_or(error);
    }
    let seal = |host| clients.of(host).seal(id);
    context.call(&mut host, Duration::ZERO, seal).await
}

/// Gives up on a stage that has all its data and saves nothing for [`Context::patience`].
async fn await_verdict(
    context: &Context,
    clients: &Clients,
    number: usize,
    mut host: HostId,
    mut status: Status,
) -> Result<Status, String> {
    let stage = &context.workload.stages[number];
    let id = context.id(number);
    let poll = Duration::from_secs(if context.faulty { 3 } else { 30 });
    let ready_ms = stage
        .senders
        .iter()
        .map(|sender| sender.ready_ms)
        .fold(0.0, f64::max);
    let (mut most_saved, mut advanced_ms) = (0, stage.arrival_ms + ready_ms);
    loop {
        context.record_status(number, host, &status);
        if status.state.is_verdict() {
            return Ok(status);
        }
        if status.bytes_saved + status.flows_saved > most_saved {
            most_saved = status.bytes_saved + status.flows_saved;
            advanced_ms = advanced_ms.max(context.now_ms());
        } else if context.now_ms() - advanced_ms > context.patience().as_millis() as f64 {
            let Status {
                flows_saved,
                flows,
                holdups,
                ..
            } = status;
            return Err(format!(
                "stuck for {:.0?} with {flows_saved} of {flows} flows saved, held up by {holdups:?}",
                context.patience()
            ));
        }
        let answer = context
            .call(&mut host, poll, |host| clients.of(host).poll(id, poll))
            .await;
        if answer
            .as_ref()
            .is_err_and(|error| error.code() == Some(Code::NotFound))
        {
            context.record([Event::Denied {
                coflow: number as u64,
                host,
            }]);
        }
        status = answer.map_err(|error| error.to_string())?;
    }
}

/// Makes a late sender's data exist when it is due, and tells its host.
pub async fn late_sender(context: &Context, clients: &Clients, number: usize, entry: usize) {
    let stage = &context.workload.stages[number];
    let sender = stage.senders[entry];
    context
        .sleep_until(stage.arrival_ms + sender.ready_ms)
        .await;
    if let Err(error) = context.sources.make_ready(number, entry) {
        context.complain(number, format!("cannot make a late source ready: {error}"));
    }
    // A host that is down, or has not heard of the stage yet, finds the file by itself.
    let _ = clients.of(sender.host).ready(context.id(number)).await;
}
