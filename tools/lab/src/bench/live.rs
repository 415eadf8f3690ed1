//! What it costs to hold many coflows at once.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tagflow_api::HostId;

use super::Figures;
use super::figures::quantile;
use super::rig::{Bench, HOSTS, Rig};
use super::small::small_stage;
use super::stage::Stage;

const LIVE_IDS: u64 = 50_000;
const FLOW_BYTES: u64 = 1 << 10;
const SPREAD_HOSTS: HostId = 32;
const CLIENTS: usize = 64;
/// Longer than the slowest check that a member makes on each of its coflows.
const WATCH: Duration = Duration::from_secs(35);

/// In the first run, host 0 is the steward, a keeper and the receiver of every coflow.
pub async fn ids(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    hold(bench, "live_ids", HOSTS, |_| 0, figures).await?;
    let spread = |number| (number % u64::from(SPREAD_HOSTS)) as HostId;
    hold(bench, "live_ids_spread", SPREAD_HOSTS, spread, figures).await
}

async fn hold(
    bench: Bench<'_>,
    name: &str,
    hosts: HostId,
    receiver: impl Fn(u64) -> HostId,
    figures: &mut Figures,
) -> Result<()> {
    let rig = &bench.start(hosts, &bench.options.disk_root, 1 << 20, &[])?;
    let count = bench.options.scaled(LIVE_IDS);
    let run = |number| {
        let stage = Stage::listed(
            rig,
            [(fastrand::u32(..hosts), receiver(number), FLOW_BYTES)],
        );
        async move { stage.run(rig).await.map(|_| stage) }
    };
    let start = Instant::now();
    let running = stream::iter(0..count).map(run).buffer_unordered(CLIENTS);
    let stages: Vec<Stage> = running.try_collect().await?;
    figures.add(
        format!("{name}_per_s"),
        count as f64 / start.elapsed().as_secs_f64(),
    );

    figures.add(format!("{name}_held_mib"), rig.memory_mib()?.0);
    let watch = WATCH.mul_f64(bench.options.scale.min(1.0));
    let (before, cpu) = (control_bytes(rig).await?, rig.cpu_seconds()?);
    tokio::time::sleep(watch).await;
    let sent = control_bytes(rig).await?.into_iter().zip(before);
    let most = sent.map(|(now, then)| now - then).max().unwrap_or(0);
    figures.add(format!("{name}_held_mbps"), 1e3 * super::gbps(most, watch));
    let cores = (rig.cpu_seconds()? - cpu) / watch.as_secs_f64();
    figures.add(format!("{name}_held_cores"), cores);

    let mut times = Vec::new();
    while times.len() < 100 {
        times.push(small_stage(rig).await?);
    }
    figures.add(format!("{name}_stage_p50_ms"), quantile(&times, 0.5));
    let end = |stage: Stage| async move {
        stage.check(rig, 1).await?;
        stage.release(rig).await
    };
    let ending = stream::iter(stages).map(end).buffer_unordered(CLIENTS);
    ending.try_collect::<()>().await?;

    let mut worst = 0f64;
    for client in &rig.clients {
        worst = worst.max(client.host().await?.counters.control_share_max);
    }
    figures.add(format!("{name}_control_percent"), 100.0 * worst);
    figures.add(format!("{name}_peak_mib"), rig.memory_mib()?.1);
    rig.cluster.check()
}

/// Control bytes that each host has sent, and that each has received.
async fn control_bytes(rig: &Rig) -> Result<Vec<u64>> {
    let mut bytes = Vec::new();
    for client in &rig.clients {
        let counters = client.host().await?.counters;
        bytes.extend([counters.control_bytes_sent, counters.control_bytes_received]);
    }
    Ok(bytes)
}
