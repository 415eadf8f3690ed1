//! Lets the machines of one replay wait for each other.
//!
//! They have no channel but the cluster, so a meeting is a coflow with one late sender on each
//! machine. It completes when every machine has made its source exist.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tagflow_api::{Flow, HostId, State, Submission};

use super::context::{Clients, Context};
use super::timed::LEASE_MS;

const POLL: Duration = Duration::from_secs(5);
/// A machine that is alive but this far behind the others has lost its replay.
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

/// Returns once every machine has called this with the same `round`. `firsts` has one host of each.
pub async fn meet(
    context: &Context,
    clients: &Clients,
    firsts: &[HostId],
    round: usize,
) -> Result<()> {
    let id = context.id(context.workload.stages.len() + round);
    let path = context.sources.root.join(format!("meeting-{round}"));
    let flow = |&host| Flow {
        late: true,
        ..Flow::file(host, host, path.display().to_string())
    };
    let submission = Submission {
        flows: firsts.iter().map(flow).collect(),
        lease_ms: Some(LEASE_MS),
        ..Submission::default()
    };
    std::fs::write(&path, [])?;
    let meeting = async {
        let mut host = context.local.start;
        let mut status = context
            .call(&mut host, Duration::ZERO, |host| {
                clients.of(host).submit(id, &submission)
            })
            .await?;
        clients.of(context.local.start).ready(id).await.ok();
        while !status.state.is_verdict() {
            status = context
                .call(&mut host, POLL, |host| clients.of(host).poll(id, POLL))
                .await?;
        }
        let failure = status
            .failure
            .map(|problem| problem.message)
            .unwrap_or_default();
        ensure!(status.state == State::Complete, "{failure}");
        Ok(())
    };
    let outcome = tokio::time::timeout(LONGEST_WAIT, meeting)
        .await
        .map_err(anyhow::Error::from);
    outcome
        .flatten()
        .context("the other machines did not finish their parts")
}
