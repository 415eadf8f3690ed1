//! Finds the workload's time zero. Hosts that have just started ask each other what they keep, which
//! among thousands takes a minute, and is no part of the workload.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};

use super::census::Used;
use super::context::{Clients, Context, unix_ms};
use super::rendezvous::{self, Meeting};
use crate::cluster::Cluster;

/// Time between the end of set-up and time zero.
const HEAD_START_MS: u64 = 200;
/// The same for several machines, which must all hear that the last is ready.
const SHARED_HEAD_START_MS: u64 = 3_000;
/// They meet this long before the time that was asked for.
const MEETING_LEAD_MS: u64 = 5_000;
/// A host that gets no further for this long is stuck.
const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(50);

pub struct Start {
    pub at_ms: u64,
    /// What it took to get ready.
    pub figures: [(&'static str, f64); 2],
}

/// Waits until every host is ready, and gives a time zero that is the same on all machines. It is no
/// earlier than the context's.
pub fn await_hosts(cluster: &Cluster, context: &Context) -> Result<Start> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (clients, begun) = (Clients::new(cluster), Instant::now());
        let mut cpu_s = await_local(&clients, context).await?;
        let ready_s = begun.elapsed().as_secs_f64();
        let mut at_ms = unix_ms() + HEAD_START_MS;
        if cluster.options().span.is_some() {
            // Hosts do not wait for peers that have yet to start, so they are asked again.
            let early_ms = context.start_ms.saturating_sub(unix_ms() + MEETING_LEAD_MS);
            tokio::time::sleep(Duration::from_millis(early_ms)).await;
            cpu_s = await_local(&clients, context).await?;
            let met = rendezvous::meet(context, &clients, cluster, Meeting::Ready).await?;
            let met_micros = met.ticket.micros + met.duration_micros.unwrap_or(0);
            at_ms = met_micros / 1_000 + SHARED_HEAD_START_MS;
        }
        Ok(Start {
            at_ms: at_ms.max(context.start_ms),
            figures: [("ready_max_s", ready_s), ("hosts_ready_cpu_s", cpu_s)],
        })
    })
}

/// Returns the CPU time that this machine's hosts took.
async fn await_local(clients: &Clients, context: &Context) -> Result<f64> {
    let mut pids = Vec::new();
    for host in context.local.clone() {
        let (mut least, mut since) = (u64::MAX, Instant::now());
        loop {
            let info = clients.of(host).host().await;
            let info = info.with_context(|| format!("host {host} does not answer"))?;
            let left = info.handovers_left;
            if left == 0 {
                break pids.push(info.pid);
            } else if left < least {
                (least, since) = (left, Instant::now());
            }
            ensure!(
                since.elapsed() < PATIENCE,
                "host {host} did not get ready: handovers_left stays at {left}"
            );
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(pids
        .into_iter()
        .filter_map(Used::by)
        .map(|it| it.cpu_s)
        .sum())
}
