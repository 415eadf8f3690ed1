//! Lets the machines of one replay wait for each other.
//!
//! They have no channel but the cluster, so a meeting is a coflow with one late sender on each
//! machine. It completes when every machine has made its source exist.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tagflow_api::{Flow, HostId, State, Status, Submission};

use super::context::{Clients, Context};
use super::timed::LEASE_MS;
use crate::cluster::Cluster;

const POLL: Duration = Duration::from_secs(5);
/// A machine that is alive but this far behind the others has lost its replay.
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy)]
pub enum Meeting {
    Ready,
    Ended,
    Checked,
}

/// Returns the meeting's verdict, once every machine has come to it.
pub async fn meet(
    context: &Context,
    clients: &Clients,
    cluster: &Cluster,
    meeting: Meeting,
) -> Result<Status> {
    let (options, round) = (cluster.options(), meeting as usize);
    let mut firsts: Vec<HostId> = (0..options.hosts).collect();
    firsts.dedup_by_key(|host| options.machine_of(*host));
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
            .as_ref()
            .map_or("", |problem| &problem.message);
        ensure!(status.state == State::Complete, "{failure}");
        Ok(status)
    };
    let outcome = tokio::time::timeout(LONGEST_WAIT, meeting)
        .await
        .map_err(anyhow::Error::from);
    outcome
        .flatten()
        .context("the other machines did not finish their parts")
}
